//! A least-significant-digit radix sort for the rows of a run.

use std::{array, mem, ops::Range};

const DIGIT_BITS: u32 = 12;
const BUCKET_COUNT: usize = 1 << DIGIT_BITS;
/// One round sorts by two digits, which is enough for 16 million account numbers.
pub(super) const ROUND_BITS: u32 = 2 * DIGIT_BITS;

/// Stably sorts fewer than 2^32 `rows` by `bits` of their first word, rounded up to whole rounds.
pub(super) fn sort_rows<const WIDTH: usize>(rows: &mut [[u64; WIDTH]], bits: Range<u32>) {
    let mut sorted = vec![[0; WIDTH]; rows.len()];
    for low_bit in bits.step_by(ROUND_BITS as usize) {
        let get_digits = |row: &[u64; WIDTH]| -> [usize; 2] {
            array::from_fn(|pass| {
                (row[0] >> low_bit >> (pass as u32 * DIGIT_BITS)) as usize % BUCKET_COUNT
            })
        };
        let mut counts = [[0_u32; BUCKET_COUNT]; 2];
        for [low_digit, high_digit] in rows.iter().map(get_digits) {
            counts[0][low_digit] += 1;
            counts[1][high_digit] += 1;
        }
        let [low_counts, high_counts] = &mut counts;
        scatter_rows(rows, &mut sorted, low_counts, |row| get_digits(row)[0]);
        scatter_rows(&sorted, rows, high_counts, |row| get_digits(row)[1]);
    }
}

/// Copies `rows` to `sorted` in the order of their digits, which occur as often as `counts` says.
fn scatter_rows<Row: Copy>(
    rows: &[Row],
    sorted: &mut [Row],
    counts: &mut [u32; BUCKET_COUNT],
    get_digit: impl Fn(&Row) -> usize,
) {
    let (offsets, mut start) = (counts, 0);
    for offset in offsets.iter_mut() {
        start += mem::replace(offset, start);
    }
    for row in rows {
        let offset = &mut offsets[get_digit(row)];
        sorted[*offset as usize] = *row;
        *offset += 1;
    }
}

#[test]
fn radix_sort_matches_a_stable_sort_for_every_key_width() {
    use rand::{Rng, SeedableRng};
    for unused_bits in 0..64 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(unused_bits);
        let mut rows: Vec<_> =
            (0..1_000).map(|index| [rng.next_u64() >> unused_bits, index]).collect();
        let mut expected = rows.clone();
        expected.sort_by_key(|row| row[0] >> 24);
        sort_rows(&mut rows, 24..u64::BITS - unused_bits as u32);
        assert_eq!(rows, expected, "{unused_bits} unused bits");
    }
}

//! A least-significant-digit radix sort for the rows of a run.

use std::{mem, ops::Range};

use prefetch_index::prefetch_index;

const WORDS_PER_CACHE_LINE: usize = 8;
/// Two passes sort 16 million account numbers.
pub(super) const DIGIT_BITS: u32 = 12;
const BUCKET_COUNT: usize = 1 << DIGIT_BITS;

/// Stably sorts fewer than 2^32 `rows` by `bits` of their first word, rounded up to whole digits.
pub(super) fn sort_rows<const WIDTH: usize>(rows: &mut Vec<[u64; WIDTH]>, bits: Range<u32>) {
    let mut sorted = vec![[0; WIDTH]; rows.len()];
    for shift in bits.step_by(DIGIT_BITS as usize) {
        let get_digit = |row: &[u64; WIDTH]| (row[0] >> shift) as usize % BUCKET_COUNT;
        let mut offsets = [0_u32; BUCKET_COUNT];
        rows.iter().for_each(|row| offsets[get_digit(row)] += 1);
        let mut start = 0;
        for offset in &mut offsets {
            start += mem::replace(offset, start);
        }
        for row in rows.iter() {
            let offset = &mut offsets[get_digit(row)];
            sorted[*offset as usize] = *row;
            *offset += 1;
            // No hardware prefetcher follows this many buckets.
            prefetch_index(&sorted, *offset as usize + WORDS_PER_CACHE_LINE / WIDTH);
        }
        mem::swap(rows, &mut sorted);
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

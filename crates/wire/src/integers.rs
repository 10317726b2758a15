//! A column of integers in as few bits as their range needs (patched frame of reference).
//!
//! | part | content |
//! |---|---|
//! | byte | the width in bits, plus [`DELTA_FLAG`] |
//! | varint | the base |
//! | bits | the low bits of each value's difference from the base, or with the flag from its predecessor |
//! | varint | the number of exceptions, which are the differences that exceed the width |
//! | varints | the index and the high bits of each exception |

use quorumsync_types::InvalidData;

use crate::input::{Input, check_limit, write_varint};

const DELTA_FLAG: u8 = 0x80;
const MAX_WIDTH: usize = u64::BITS as usize;
/// The typical size of an exception, apart from its high bits.
const EXCEPTION_OVERHEAD_BITS: usize = 24;

/// Appends the column of `values`, and overwrites them. The reader must know their number.
pub(crate) fn write_column(output: &mut Vec<u8>, values: &mut [u64]) {
    let is_delta = values.is_sorted();
    let base = if is_delta { values.first() } else { values.iter().min() }.copied().unwrap_or(0);
    let (mut reference, mut counts_by_width) = (base, [0; MAX_WIDTH + 1]);
    if is_delta && values.last() == Some(&base) {
        output.push(0);
        write_varint(output, base);
        return write_varint(output, 0);
    }
    for value in &mut *values {
        let difference = *value - reference;
        reference = if is_delta { *value } else { base };
        *value = difference;
        counts_by_width[MAX_WIDTH - difference.leading_zeros() as usize] += 1;
    }
    let (width, exception_count) = choose_width(&counts_by_width, values.len());
    output.push(width as u8 | if is_delta { DELTA_FLAG } else { 0 });
    write_varint(output, base);
    pack_bits(output, values, width);
    write_varint(output, exception_count as u64);
    let exceptions = (0..).zip(&*values).filter(|&(_, &value)| value > compute_mask(width));
    for (index, value) in exceptions.take(exception_count) {
        write_varint(output, index);
        write_varint(output, value >> width);
    }
}

/// Returns the width with the smallest column, and its number of exceptions.
fn choose_width(counts_by_width: &[usize; MAX_WIDTH + 1], value_count: usize) -> (usize, usize) {
    let max_width = counts_by_width.iter().rposition(|&count| count > 0).unwrap_or(0);
    let (mut best, mut exception_count) = ((value_count * max_width, max_width, 0), 0);
    for width in (0..max_width).rev() {
        exception_count += counts_by_width[width + 1];
        let exception_bits = exception_count * (max_width - width + EXCEPTION_OVERHEAD_BITS);
        best = best.min((value_count * width + exception_bits, width, exception_count));
    }
    (best.1, best.2)
}

fn compute_mask(width: usize) -> u64 {
    ((1_u128 << width) - 1) as u64
}

fn pack_bits(output: &mut Vec<u8>, values: &[u64], width: usize) {
    let (mask, mut pending, mut pending_bits) = (compute_mask(width), 0_u128, 0);
    for value in values {
        pending |= u128::from(value & mask) << pending_bits;
        pending_bits += width;
        if pending_bits >= MAX_WIDTH {
            output.extend_from_slice(&(pending as u64).to_le_bytes());
            (pending, pending_bits) = (pending >> MAX_WIDTH, pending_bits - MAX_WIDTH);
        }
    }
    output.extend_from_slice(&pending.to_le_bytes()[..pending_bits.div_ceil(8)]);
}

/// Fills `values`, which must be zero, from the next column. Sums wrap around.
pub(crate) fn read_column(
    input: &mut Input,
    field: &'static str,
    values: &mut [u64],
) -> Result<(), InvalidData> {
    let format = input.read_byte(field)?;
    let width = check_limit(field, (format & !DELTA_FLAG).into(), MAX_WIDTH)?;
    let base = input.read_varint(field)?;
    let bits_and_rest = input.0;
    input.read_bytes(field, (values.len() * width).div_ceil(8))?;
    if width > 0 {
        unpack_bits(bits_and_rest, width, values);
    }
    for _ in 0..input.read_count(field, values.len())? {
        let index = input.read_count(field, values.len() - 1)?;
        values[index] |= input.read_varint(field)?.unbounded_shl(width as u32);
    }
    if format & DELTA_FLAG == 0 {
        values.iter_mut().for_each(|value| *value = value.wrapping_add(base));
        return Ok(());
    }
    let mut previous = base;
    for value in values {
        previous = previous.wrapping_add(*value);
        *value = previous;
    }
    Ok(())
}

/// `bytes` may extend past the column, which keeps the reads of its last values on the fast path.
fn unpack_bits(bytes: &[u8], width: usize, values: &mut [u64]) {
    let (mask, mut bit_offset) = (compute_mask(width), 0);
    for value in values {
        let rest = &bytes[bit_offset / 8..];
        let word = rest.first_chunk().copied().unwrap_or_else(|| pad_word(rest));
        *value = (u128::from_le_bytes(word) >> (bit_offset % 8)) as u64 & mask;
        bit_offset += width;
    }
}

#[cold]
fn pad_word(bytes: &[u8]) -> [u8; 16] {
    let mut word = [0; 16];
    word[..bytes.len()].copy_from_slice(bytes);
    word
}

//! Variable-length integers (LEB128), and reads of untrusted bytes.

use quorumsync_types::InvalidData;

pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// The bytes that remain to be decoded. Each error names the field that was being read.
pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn read_bytes(
        &mut self,
        field: &'static str,
        length: usize,
    ) -> Result<&'a [u8], InvalidData> {
        self.0.split_off(..length).ok_or_else(|| {
            let detail = format!("expected {length} bytes, but only {} remain", self.0.len());
            InvalidData::malformed(field, detail)
        })
    }

    pub fn read_byte(&mut self, field: &'static str) -> Result<u8, InvalidData> {
        Ok(self.read_bytes(field, 1)?[0])
    }

    pub fn read_varint(&mut self, field: &'static str) -> Result<u64, InvalidData> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.read_byte(field)?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(InvalidData::malformed(field, "the integer has more than 10 bytes"))
    }

    /// Reads a varint of at most `limit`.
    pub fn read_count(&mut self, field: &'static str, limit: usize) -> Result<usize, InvalidData> {
        check_limit(field, self.read_varint(field)?, limit)
    }
}

pub(crate) fn check_limit(
    field: &'static str,
    value: u64,
    limit: usize,
) -> Result<usize, InvalidData> {
    if value > limit as u64 {
        return Err(InvalidData::malformed(field, format!("{value} exceeds the limit of {limit}")));
    }
    Ok(value as usize)
}

pub(crate) fn check_size(
    field: &'static str,
    actual: usize,
    expected: usize,
) -> Result<(), InvalidData> {
    if actual != expected {
        return Err(InvalidData::malformed(field, format!("{actual} bytes, expected {expected}")));
    }
    Ok(())
}

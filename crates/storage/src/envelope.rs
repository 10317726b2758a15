//! The checksummed wrapper with which every file begins: a four-byte kind, the format version,
//! the ledger ID, a Borsh value, and the CRC-32 of all that precedes it.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumsync_types::{FORMAT_VERSION, LedgerId, encode};

use crate::{DataDirectory, StorageError, error::Result};

/// The size of an envelope without its value.
pub(crate) const ENVELOPE_OVERHEAD: usize = 4 + 2 + 32 + 4;

/// The magic number of one kind of file.
pub(crate) type FileKind = [u8; 4];

impl DataDirectory {
    pub(crate) fn encode_envelope(&self, kind: FileKind, value: &impl BorshSerialize) -> Vec<u8> {
        let mut bytes = encode(&(kind, self.format_version, self.get_ledger_id(), value));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// Returns `None` if `bytes`, read from `path`, are damaged. An intact envelope of another
    /// ledger or version is an error, so that it is never overwritten as if it were damage.
    pub(crate) fn decode_envelope<T: BorshDeserialize>(
        &self,
        kind: FileKind,
        path: &str,
        bytes: &[u8],
    ) -> Result<Option<T>> {
        let Some((version, ledger_id, value)) = split_envelope(kind, bytes) else {
            return Ok(None);
        };
        if !(FORMAT_VERSION..=self.format_version).contains(&version) {
            let path = self.describe_path(path);
            return Err(StorageError::UnsupportedVersion {
                path,
                supported: self.format_version,
                found: version,
            });
        }
        if ledger_id != self.get_ledger_id() {
            let path = self.describe_path(path);
            return Err(StorageError::WrongLedger {
                path,
                expected: self.get_ledger_id(),
                found: ledger_id,
            });
        }
        Ok(borsh::from_slice(value).ok())
    }
}

fn split_envelope(expected_kind: FileKind, bytes: &[u8]) -> Option<(u16, LedgerId, &[u8])> {
    let (mut body, checksum) = bytes.split_last_chunk()?;
    if crc32fast::hash(body) != u32::from_le_bytes(*checksum) {
        return None;
    }
    let (kind, version, ledger_id) = <(FileKind, u16, LedgerId)>::deserialize(&mut body).ok()?;
    (kind == expected_kind).then_some((version, ledger_id, body))
}

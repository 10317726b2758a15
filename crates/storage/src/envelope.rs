//! The checksummed wrapper with which every file begins: a four-byte kind, the format version,
//! the ledger ID, a Borsh value, and the CRC-32 of all that precedes it.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumsync_types::{FORMAT_VERSION, LedgerId, encode};

use crate::{
    DataDirectory, StorageError,
    directory::{DataFile, TEMPORARY_SUFFIX},
    error::Result,
    parallel::filter_in_parallel,
};

/// The size of an envelope without its value.
pub(crate) const ENVELOPE_OVERHEAD: usize = 4 + 2 + 32 + 4;

/// No envelope but that of an index run is longer.
const MAX_ENVELOPE_BYTES: u64 = 1024;
/// The kind, the format version and the ledger ID.
const PREFIX_BYTES: usize = ENVELOPE_OVERHEAD - size_of::<u32>();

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

    /// Fails if any file of `subdirectory` is of another ledger or format version. It writes
    /// nothing, whereas opening a log does.
    pub fn check_envelopes(&self, subdirectory: &str) -> Result<()> {
        let mut names = self.list_directory(subdirectory)?;
        names.retain(|name| !name.ends_with(TEMPORARY_SUFFIX));
        let check = |name: &String| self.check_envelope(&format!("{subdirectory}/{name}"));
        filter_in_parallel(&names, |name| check(name).map(|()| false)).map(drop)
    }

    /// Tells whether the envelope at `offset` names this ledger and format version. If so it is
    /// intact or damaged, but no reason to refuse a start.
    pub(crate) fn has_own_envelope(&self, file: &DataFile, offset: u64) -> Result<bool> {
        let prefix = file.read_range(offset, PREFIX_BYTES)?.unwrap_or_default();
        Ok(prefix.ends_with(&encode(&(self.format_version, self.get_ledger_id()))))
    }

    /// Fails if `path` begins with an intact envelope, of any kind, of another ledger or version.
    pub(crate) fn check_envelope(&self, path: &str) -> Result<()> {
        let Some(file) = self.open_readable(path)? else { return Ok(()) };
        if self.has_own_envelope(&file, 0)? {
            return Ok(());
        }
        let length = file.get_length()?.min(MAX_ENVELOPE_BYTES) as usize;
        let bytes = file.read_range(0, length)?.unwrap_or_default();
        let Some(&kind) = bytes.first_chunk() else { return Ok(()) };
        (ENVELOPE_OVERHEAD..=bytes.len())
            .try_for_each(|end| self.decode_envelope::<()>(kind, path, &bytes[..end]).map(drop))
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

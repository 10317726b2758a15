//! One snapshot: an envelope with the checkpoint's header, then the balance column, then the keys
//! opened since genesis. The header's state root is the checksum of both columns.

use parking_lot::Mutex;
use quorumsync_ledger::LedgerState;
use quorumsync_types::{
    CheckpointHeader, Digest, Genesis, PublicKey, SnapshotDigests, SnapshotPart, encoded_len,
    extend_keys_digest, hash_balance_part,
};

use crate::{
    DataDirectory,
    envelope::{ENVELOPE_OVERHEAD, FileKind},
    error::Result,
    store::replay::Replay,
};

const KIND: FileKind = *b"QSSN";

pub(crate) struct SnapshotFile {
    pub(crate) header: CheckpointHeader,
    pub(super) path: String,
    directory: DataDirectory,
    opened_key_count: usize,
    /// Computed by the first offer, so that peers cannot force repeated hashing. The inner `None`
    /// means that the file is damaged.
    part_digests: Mutex<Option<Option<PartDigests>>>,
}

struct PartDigests {
    offered: SnapshotDigests,
    /// The digest that each part of the keys extends.
    key_links: Vec<Digest>,
}

impl SnapshotFile {
    pub(super) fn new(
        directory: &DataDirectory,
        genesis: &Genesis,
        path: String,
        header: CheckpointHeader,
    ) -> Self {
        let opened_key_count = (header.account_count - genesis.account_count) as usize;
        Self {
            header,
            path,
            directory: directory.clone(),
            opened_key_count,
            part_digests: Mutex::default(),
        }
    }

    /// Returns `None` if the envelope is damaged.
    pub(super) fn open(
        directory: &DataDirectory,
        genesis: &Genesis,
        path: &str,
    ) -> Result<Option<Self>> {
        let length = ENVELOPE_OVERHEAD + encoded_len(&genesis.to_header());
        let envelope = directory.read_range(path, 0, length)?.unwrap_or_default();
        let header = directory.decode_envelope(KIND, path, &envelope)?;
        Ok(header.map(|header| Self::new(directory, genesis, path.into(), header)))
    }

    pub(super) fn write_state(&self, state: &LedgerState) -> Result<()> {
        let envelope = self.directory.encode_envelope(KIND, &self.header);
        let balances = bytemuck::cast_slice(state.get_balances());
        let keys = bytemuck::cast_slice(state.get_opened_keys());
        self.directory
            .write_replacement(&self.path, |file| {
                file.write_uncached(&[&envelope, balances, keys])
            })?
            .install()
    }

    /// Returns `None` if the columns are damaged.
    pub(super) fn load_state(&self, genesis: &Genesis) -> Result<Option<Replay>> {
        let Some(file) = self.directory.open_readable(&self.path)? else { return Ok(None) };
        let mut balances = vec![0_u64; self.header.account_count as usize];
        let mut keys = vec![PublicKey::default(); self.opened_key_count];
        let [balances_offset, keys_offset, _] = self.get_column_offsets();
        if !file.read_into(balances_offset as u64, bytemuck::cast_slice_mut(&mut balances))?
            || !file.read_into(keys_offset as u64, bytemuck::cast_slice_mut(&mut keys))?
        {
            return Ok(None);
        }
        let state = LedgerState::from_columns(genesis, &self.header, balances, keys);
        Ok(state.ok().map(|state| Replay::new(self.header, state)))
    }

    /// Returns `None` if the columns are damaged.
    pub(crate) fn read_digests(&self, genesis: &Genesis) -> Result<Option<SnapshotDigests>> {
        let mut cached = self.part_digests.lock();
        let digests = match &mut *cached {
            Some(digests) => digests,
            empty => empty.insert(self.hash_parts(genesis)?),
        };
        Ok(digests.as_ref().map(|digests| digests.offered.clone()))
    }

    /// Returns `None` unless the snapshot was offered and has `part`.
    pub(crate) fn read_part(&self, part: SnapshotPart) -> Result<Option<Vec<u8>>> {
        let link = match (&*self.part_digests.lock(), part) {
            (Some(Some(digests)), SnapshotPart::OpenedKeys(index)) => {
                digests.key_links.get(index as usize).copied()
            }
            (Some(Some(_)), SnapshotPart::Balances(_)) => None,
            _ => return Ok(None),
        };
        let prefix: &[u8] = bytemuck::cast_slice(link.as_slice());
        Ok(self.read_column(part)?.map(|(_, bytes)| [prefix, &bytes].concat()))
    }

    pub(crate) fn is_intact(&self, genesis: &Genesis) -> Result<bool> {
        Ok(Self::open(&self.directory, genesis, &self.path)?.is_some()
            && self.hash_parts(genesis)?.is_some())
    }

    fn hash_parts(&self, genesis: &Genesis) -> Result<Option<PartDigests>> {
        let (mut balance_parts, mut key_links) = (Vec::new(), Vec::new());
        while let Some((offset, bytes)) =
            self.read_column(SnapshotPart::Balances(balance_parts.len() as u32))?
        {
            balance_parts.push(hash_balance_part(&self.header, offset, &bytes));
        }
        let mut keys_digest = genesis.keys_digest;
        while let Some((_, bytes)) =
            self.read_column(SnapshotPart::OpenedKeys(key_links.len() as u32))?
        {
            key_links.push(keys_digest);
            keys_digest =
                bytemuck::cast_slice(&bytes).chunks(1).fold(keys_digest, extend_keys_digest);
        }
        let offered = SnapshotDigests { balance_parts, keys_digest };
        Ok(offered
            .check_state_root(&self.header)
            .is_ok()
            .then_some(PartDigests { offered, key_links }))
    }

    /// Returns the bytes of `part` with their offset in its column.
    fn read_column(&self, part: SnapshotPart) -> Result<Option<(usize, Vec<u8>)>> {
        let ((SnapshotPart::Balances(_), [start, end, _])
        | (SnapshotPart::OpenedKeys(_), [_, start, end])) = (part, self.get_column_offsets());
        let Some(range) = part.get_range(end - start) else { return Ok(None) };
        let bytes =
            self.directory.read_range(&self.path, (start + range.start) as u64, range.len())?;
        Ok(bytes.map(|bytes| (range.start, bytes)))
    }

    /// Returns the file offsets of the balances, the keys and the end.
    fn get_column_offsets(&self) -> [usize; 3] {
        let balances_offset = ENVELOPE_OVERHEAD + encoded_len(&self.header);
        let keys_offset = balances_offset + self.header.account_count as usize * size_of::<u64>();
        [balances_offset, keys_offset, keys_offset + self.opened_key_count * size_of::<PublicKey>()]
    }
}

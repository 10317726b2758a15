//! One snapshot: an envelope with the checkpoint's header, then the balances, the keys opened since
//! genesis, and the key rotations. The header's state root is the checksum of these columns. A legacy
//! root is not, so a second envelope then follows with the complete root that this node computed.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering},
};

use parking_lot::{Mutex, MutexGuard};
use quorumsync_ledger::LedgerState;
use quorumsync_types::{
    AccountId, CheckpointHeader, Digest, Genesis, KeyColumns, KeyRotation, PublicKey,
    SnapshotDigests, SnapshotPart, allocate_column, compute_column_lengths, encoded_len,
};

use crate::{
    DataDirectory,
    directory::{DataFile, UncachedWriter},
    envelope::{ENVELOPE_OVERHEAD, FileKind},
    error::Result,
    store::replay::Replay,
};

const KIND: FileKind = *b"QSSN";
const COMPLETE_ROOT_KIND: FileKind = *b"QSCR";

pub(crate) struct SnapshotFile {
    pub(crate) header: CheckpointHeader,
    /// Held while the file is opened or renamed, so that a read never uses an outdated path.
    location: Mutex<Location>,
    directory: DataDirectory,
    column_lengths: [usize; 3],
    /// Computed for the first request, so that neither peers nor clients can force repeated hashing.
    served_scan: Mutex<Option<SnapshotScan>>,
    is_damaged: AtomicBool,
}

struct Location {
    path: String,
    /// Keeps the columns readable after `path` is removed.
    descriptor: Option<DataFile>,
}

/// The digests of the parts of one snapshot that were read so far.
pub(crate) struct SnapshotScan {
    digests: SnapshotDigests,
    parts: Vec<ScannedPart>,
}

#[derive(Clone, Copy)]
struct ScannedPart {
    part: SnapshotPart,
    /// The digest that a part of the keys extends.
    key_link: Option<Digest>,
    checksum: u32,
}

impl SnapshotScan {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        Self { digests: SnapshotDigests::new(genesis), parts: Vec::new() }
    }
}

impl SnapshotFile {
    pub(super) fn new(
        directory: &DataDirectory,
        genesis: &Genesis,
        path: String,
        header: CheckpointHeader,
    ) -> Self {
        Self {
            header,
            location: Mutex::new(Location { path, descriptor: None }),
            directory: directory.clone(),
            column_lengths: compute_column_lengths(genesis.account_count, &header),
            served_scan: Mutex::default(),
            is_damaged: AtomicBool::new(false),
        }
    }

    /// Returns `None` if the envelope is damaged.
    pub(super) fn open(
        directory: &DataDirectory,
        genesis: &Genesis,
        path: &str,
    ) -> Result<Option<Self>> {
        for length in CheckpointHeader::ENCODED_LENGTHS.map(|length| ENVELOPE_OVERHEAD + length) {
            let envelope = directory.read_range(path, 0, length)?.unwrap_or_default();
            let Some(header) = directory.decode_envelope(KIND, path, &envelope)? else { continue };
            let is_header_only =
                directory.open_readable(path)?.map(|file| file.get_length()).transpose()?
                    == Some(length as u64);
            return Ok(Some(Self {
                is_damaged: is_header_only.into(),
                ..Self::new(directory, genesis, path.into(), header)
            }));
        }
        Ok(None)
    }

    /// Writes the envelope alone. The missing columns count as damaged, without a warning.
    pub(super) fn write_header(&self) -> Result<()> {
        self.is_damaged.store(true, Ordering::Relaxed);
        let envelope = self.directory.encode_envelope(KIND, &self.header);
        self.directory.replace_file(&self.get_path(), &[&envelope])
    }

    pub(super) fn write_state(&self, state: &LedgerState) -> Result<()> {
        self.write_columns(find_complete_root(state), |output| {
            output.append(bytemuck::cast_slice(state.get_balances()))?;
            output.append(bytemuck::cast_slice(&state.get_keys().opened))?;
            output.append(bytemuck::cast_slice(&state.get_keys().rotations))
        })
    }

    /// Durably writes the file, with the balances and keys that `append_columns` supplies.
    pub(super) fn write_columns(
        &self,
        complete_root: Option<Digest>,
        append_columns: impl FnOnce(&mut UncachedWriter<'_>) -> Result<()>,
    ) -> Result<()> {
        let replacement = self.directory.write_replacement(&self.get_path(), |file| {
            let mut output = UncachedWriter::new(file);
            output.append(&self.directory.encode_envelope(KIND, &self.header))?;
            append_columns(&mut output)?;
            if let Some(root) = complete_root {
                output.append(&self.directory.encode_envelope(COMPLETE_ROOT_KIND, &root))?;
            }
            output.finish()
        });
        replacement?.install()
    }

    pub(super) fn get_path(&self) -> String {
        self.location.lock().path.clone()
    }

    /// Durably moves the file to `path`, unless it is there.
    pub(super) fn rename_file(&self, path: String) -> Result<()> {
        let mut location = self.location.lock();
        if location.path != path {
            self.directory.rename_file(&location.path, &path)?;
            location.path = path;
        }
        Ok(())
    }

    pub(super) fn open_descriptor(&self) -> Result<()> {
        let mut location = self.location.lock();
        location.descriptor = self.directory.open_readable(&location.path)?;
        Ok(())
    }

    pub(super) fn close_descriptor(&self) {
        self.location.lock().descriptor = None;
    }

    fn open_readable(&self) -> Result<Option<DataFile>> {
        match &*self.location.lock() {
            Location { descriptor: Some(file), .. } => Ok(Some(file.clone())),
            Location { path, .. } => self.directory.open_readable(path),
        }
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    pub(super) fn report_damage(&self) {
        // A read also fails if it races with the removal of an obsolete snapshot.
        if !self.is_damaged.swap(true, Ordering::Relaxed)
            && !matches!(self.open_readable(), Ok(None))
        {
            tracing::warn!(path = self.get_path(), "ignoring a damaged snapshot");
        }
    }

    pub(super) fn discard_columns(&self) -> Result<()> {
        self.directory.truncate_file(&self.get_path(), self.get_column_offsets()[0] as u64)
    }

    /// Returns `None` if the columns are damaged.
    pub(super) fn load_state(&self, genesis: &Genesis) -> Result<Option<Replay>> {
        if let Some(root) = self.read_complete_root()? {
            let replay = self.load_legacy_state(genesis)?;
            return Ok(replay.filter(|replay| replay.state.get_complete_root() == root));
        }
        self.load_columns(|balances, keys| {
            LedgerState::from_columns(genesis, &self.header, balances, keys).ok()
        })
    }

    /// See [`LedgerState::from_legacy_columns`].
    pub(super) fn load_legacy_state(&self, genesis: &Genesis) -> Result<Option<Replay>> {
        self.load_columns(|balances, keys| {
            LedgerState::from_legacy_columns(genesis, &self.header, balances, keys).ok()
        })
    }

    /// Returns `None` unless this node wrote the file at a legacy root, and the trailer is intact.
    fn read_complete_root(&self) -> Result<Option<Digest>> {
        let length = ENVELOPE_OVERHEAD + size_of::<Digest>();
        let bytes = self.read_range(self.get_column_offsets()[3], length)?.unwrap_or_default();
        self.directory.decode_envelope(COMPLETE_ROOT_KIND, &self.get_path(), &bytes)
    }

    fn load_columns(
        &self,
        create_state: impl FnOnce(Vec<u64>, KeyColumns) -> Option<LedgerState>,
    ) -> Result<Option<Replay>> {
        let Some(file) = self.open_readable()? else { return Ok(None) };
        file.adopt_content()?;
        let mut balances = allocate_column::<u64>(self.header.account_count as usize);
        let mut keys = KeyColumns {
            opened: vec![PublicKey::default(); self.column_lengths[1] / size_of::<PublicKey>()],
            rotations: vec![KeyRotation::default(); self.header.rotation_count as usize],
        };
        let columns: [&mut [u8]; 3] = [
            bytemuck::cast_slice_mut(&mut balances),
            bytemuck::cast_slice_mut(&mut keys.opened),
            bytemuck::cast_slice_mut(&mut keys.rotations),
        ];
        for (column, offset) in columns.into_iter().zip(self.get_column_offsets()) {
            if !file.read_uncached_into(offset as u64, column)? {
                return Ok(None);
            }
        }
        Ok(create_state(balances, keys).map(|state| Replay::new(self.header, state)))
    }

    /// Returns `None` if the file is damaged or has a legacy root.
    pub(crate) fn read_digests(&self, genesis: &Genesis) -> Result<Option<SnapshotDigests>> {
        Ok(self.lock_served_scan(genesis)?.as_ref().map(|scan| scan.digests.clone()))
    }

    /// Returns `None` unless the file was intact at the first request, and `part` is unchanged.
    pub(super) fn read_part(
        &self,
        genesis: &Genesis,
        part: SnapshotPart,
    ) -> Result<Option<Vec<u8>>> {
        let find_part =
            |scan: &SnapshotScan| scan.parts.iter().copied().find(|scanned| scanned.part == part);
        let Some(scanned) = self.lock_served_scan(genesis)?.as_ref().and_then(find_part) else {
            return Ok(None);
        };
        match self.read_column(part)? {
            Some(bytes) if crc32fast::hash(&bytes) == scanned.checksum => {
                Ok(Some([bytemuck::cast_slice(scanned.key_link.as_slice()), &bytes[..]].concat()))
            }
            _ => {
                self.report_damage();
                Ok(None)
            }
        }
    }

    /// Returns the balances of `accounts`, which are sorted and exist at this checkpoint; `None` if
    /// the file is damaged or has a legacy root.
    pub(crate) fn read_balances(
        &self,
        genesis: &Genesis,
        mut accounts: &[AccountId],
    ) -> Result<Option<BTreeMap<AccountId, u64>>> {
        let get_offset = |account: &AccountId| account.0 as usize * size_of::<u64>();
        let mut balances = BTreeMap::new();
        for part in (0..).map(SnapshotPart::Balances) {
            let Some(range) = part.get_range(self.column_lengths[0]) else { break };
            let part_accounts;
            (part_accounts, accounts) = accounts
                .split_at(accounts.partition_point(|account| get_offset(account) < range.end));
            if part_accounts.is_empty() {
                continue;
            }
            let Some(bytes) = self.read_part(genesis, part)? else { return Ok(None) };
            for account in part_accounts {
                let bytes = &bytes[get_offset(account) - range.start..][..size_of::<u64>()];
                balances.insert(*account, bytemuck::pod_read_unaligned(bytes));
            }
        }
        Ok(Some(balances))
    }

    /// The guard holds `None` if the file is damaged, or has a legacy root, which proves too little.
    fn lock_served_scan(&self, genesis: &Genesis) -> Result<MutexGuard<'_, Option<SnapshotScan>>> {
        let mut scan = self.served_scan.lock();
        if self.is_damaged() || (scan.is_none() && self.read_complete_root()?.is_none()) {
            *scan = self.scan_all_parts(genesis)?;
        }
        Ok(scan)
    }

    pub(crate) fn is_intact(&self, genesis: &Genesis) -> Result<bool> {
        Ok(self.scan_all_parts(genesis)?.is_some())
    }

    /// Returns `None` if the file is damaged.
    fn scan_all_parts(&self, genesis: &Genesis) -> Result<Option<SnapshotScan>> {
        let mut scan = SnapshotScan::new(genesis);
        while self.scan_next_part(&mut scan)?.is_some() {}
        Ok((!self.is_damaged()).then_some(scan))
    }

    /// Adds one part to `scan` and returns its size. When no part is left, it checks the envelope
    /// and the state root, reports any damage, and returns `None`.
    pub(crate) fn scan_next_part(&self, scan: &mut SnapshotScan) -> Result<Option<usize>> {
        if self.is_damaged() {
            return Ok(None);
        }
        let SnapshotScan { digests, parts } = scan;
        let part = SnapshotPart::list_all(self.column_lengths).nth(parts.len());
        let bytes = part.map(|part| self.read_column(part)).transpose()?.flatten();
        let Some((part, bytes)) = part.zip(bytes) else {
            let state_root = self.read_complete_root()?.unwrap_or(self.header.state_root);
            let header = CheckpointHeader { state_root, ..self.header };
            if digests.check_state_root(&header).is_err() || !self.has_intact_envelope()? {
                self.report_damage();
            }
            return Ok(None);
        };
        let key_link = digests.add_part(&self.header, part, &bytes);
        parts.push(ScannedPart { part, key_link, checksum: crc32fast::hash(&bytes) });
        Ok(Some(bytes.len()))
    }

    fn has_intact_envelope(&self) -> Result<bool> {
        let expected = self.directory.encode_envelope(KIND, &self.header);
        Ok(self.read_range(0, expected.len())? == Some(expected))
    }

    fn read_range(&self, offset: usize, length: usize) -> Result<Option<Vec<u8>>> {
        self.open_readable()?.map_or(Ok(None), |file| file.read_range(offset as u64, length))
    }

    fn read_column(&self, part: SnapshotPart) -> Result<Option<Vec<u8>>> {
        let index = part.get_column_index();
        let Some(range) = part.get_range(self.column_lengths[index]) else { return Ok(None) };
        self.read_range(self.get_column_offsets()[index] + range.start, range.len())
    }

    /// Returns the file offset of each column, and of their end.
    fn get_column_offsets(&self) -> [usize; 4] {
        let start = ENVELOPE_OVERHEAD + encoded_len(&self.header);
        std::array::from_fn(|index| start + self.column_lengths[..index].iter().sum::<usize>())
    }
}

/// Returns the checksum of the columns of `state`, unless its state root is one.
pub(super) fn find_complete_root(state: &LedgerState) -> Option<Digest> {
    state.has_legacy_root().then(|| state.get_complete_root())
}

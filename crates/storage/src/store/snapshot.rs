//! Copies of the ledger state from which a replay can start.
//!
//! A snapshot is an envelope with the checkpoint's header, then the balance column, then the keys
//! opened since genesis. The header's state root is the checksum of both columns.

use std::{collections::BTreeSet, io, ops::RangeBounds};

use quorumsync_ledger::LedgerState;
use quorumsync_types::{CheckpointHeader, CheckpointNumber, Genesis, PublicKey, encoded_len};

use super::replay::{Replay, get_replay_cost};
use crate::{
    DataDirectory, StorageError,
    directory::{format_numbered_path, parse_numbered_names},
    envelope::{ENVELOPE_OVERHEAD, FileKind},
    error::Result,
};

const DIRECTORY: &str = "snapshots";
const EXTENSION: &str = "snapshot";
const KIND: FileKind = *b"QSSN";
/// Log bytes per snapshot byte. It trades write bandwidth against the replay at a restart.
const LOG_TO_SNAPSHOT_RATIO: u64 = 8;

type BalanceLoader = Box<dyn Fn() -> io::Result<Vec<u64>> + Send + Sync>;

pub(super) struct Snapshots {
    directory: DataDirectory,
    genesis: Genesis,
    load_genesis_balances: BalanceLoader,
    numbers: BTreeSet<CheckpointNumber>,
}

impl Snapshots {
    pub(super) fn open(
        directory: &DataDirectory,
        genesis: &Genesis,
        load_genesis_balances: BalanceLoader,
    ) -> Result<Self> {
        let numbers = parse_numbered_names(&directory.open_subdirectory(DIRECTORY)?, EXTENSION);
        let numbers = numbers.into_iter().map(CheckpointNumber).collect();
        Ok(Self {
            directory: directory.clone(),
            genesis: genesis.clone(),
            load_genesis_balances,
            numbers,
        })
    }

    /// Loads the newest intact snapshot within `numbers`, or else genesis.
    pub(super) fn load_newest(
        &self,
        numbers: impl RangeBounds<CheckpointNumber>,
    ) -> Result<Replay> {
        for &number in self.numbers.range(numbers).rev() {
            let path = format_path(number);
            match self.load_snapshot(&path)?.filter(|replay| replay.header.number == number) {
                Some(replay) => return Ok(replay),
                None => tracing::warn!(path, "ignoring a damaged snapshot"),
            }
        }
        let header = self.genesis.to_header();
        let balances = (self.load_genesis_balances)().map_err(StorageError::Genesis)?;
        Ok(Replay::new(
            header,
            LedgerState::from_columns(&self.genesis, &header, balances, Vec::new())?,
        ))
    }

    /// Writes a snapshot of `replay` if enough log has followed the one at `previous`, and tells
    /// whether it did. `previous` is kept as a fallback, and all others are removed. On a full
    /// disk the snapshot is skipped, which only lengthens the next start.
    pub(super) fn write_if_due(
        &mut self,
        replay: &Replay,
        previous: &CheckpointHeader,
    ) -> Result<bool> {
        let balances: &[u8] = bytemuck::cast_slice(replay.state.get_balances());
        let keys: &[u8] = bytemuck::cast_slice(replay.state.get_opened_keys());
        let replay_cost = get_replay_cost(&replay.header) - get_replay_cost(previous);
        if replay_cost < LOG_TO_SNAPSHOT_RATIO * (balances.len() + keys.len()) as u64 {
            return Ok(false);
        }
        let number = replay.header.number;
        let envelope = self.directory.encode_envelope(KIND, &replay.header);
        match self.directory.replace_file(&format_path(number), &[&envelope, balances, keys]) {
            Err(error) if error.is_disk_full() => return Ok(false),
            result => result?,
        }
        for obsolete in
            self.numbers.extract_if(.., |&other| other != number && other != previous.number)
        {
            self.directory.remove_file(&format_path(obsolete))?;
        }
        self.numbers.insert(number);
        Ok(true)
    }

    fn load_snapshot(&self, path: &str) -> Result<Option<Replay>> {
        let Some(file) = self.directory.open_readable(path)? else { return Ok(None) };
        let balances_offset = ENVELOPE_OVERHEAD + encoded_len(&self.genesis.to_header());
        let envelope = file.read_range(0, balances_offset)?.unwrap_or_default();
        let Some(header) =
            self.directory.decode_envelope::<CheckpointHeader>(KIND, path, &envelope)?
        else {
            return Ok(None);
        };
        let mut balances = vec![0_u64; header.account_count as usize];
        let mut keys = vec![
            PublicKey::default();
            (header.account_count - self.genesis.account_count) as usize
        ];
        let keys_offset = balances_offset + size_of_val(&balances[..]);
        let is_readable = file
            .read_into(balances_offset as u64, bytemuck::cast_slice_mut(&mut balances))?
            && file.read_into(keys_offset as u64, bytemuck::cast_slice_mut(&mut keys))?;
        let state = is_readable
            .then(|| LedgerState::from_columns(&self.genesis, &header, balances, keys).ok());
        Ok(state.flatten().map(|state| Replay::new(header, state)))
    }
}

fn format_path(number: CheckpointNumber) -> String {
    format_numbered_path(DIRECTORY, number.0, EXTENSION)
}

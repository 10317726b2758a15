//! The whole state at an earlier checkpoint, from which its balances are proven.

use std::{collections::BTreeMap, sync::OnceLock};

use quorumsync_ledger::LedgerState;
use quorumsync_types::{
    AccountId, BalanceProof, CheckpointHeader, CheckpointNumber, CheckpointProof, Digest, Genesis,
    KeyColumns, KeyDigests, SnapshotDigests, SnapshotOffer, SnapshotPart,
};

use super::{Balances, StoreReader};
use crate::{StorageError, error::Result};

/// The balances that are copied under one lock, which a commit may be waiting for.
const BALANCES_PER_COPY: usize = 1 << 18;

/// A state that matches its certified root. It takes as much memory as the latest state.
pub struct PastState {
    checkpoint: CheckpointProof,
    state: LedgerState,
    genesis_digests: KeyDigests,
    /// The digests of the snapshot, and the digest that each of its key parts extends.
    digests: OnceLock<(SnapshotDigests, BTreeMap<SnapshotPart, Digest>)>,
}

impl PastState {
    /// Fails unless the columns match the state root of `checkpoint`, which a legacy root never does.
    pub fn from_columns(
        genesis: &Genesis,
        checkpoint: CheckpointProof,
        balances: Vec<u64>,
        keys: KeyColumns,
    ) -> Result<Self> {
        let header = checkpoint.get_header();
        let state = LedgerState::from_columns(genesis, header, balances, keys)
            .map_err(|_| StorageError::Unavailable { part: "state root", number: header.number })?;
        let genesis_digests = KeyDigests::from_genesis(genesis);
        Ok(Self { checkpoint, state, genesis_digests, digests: OnceLock::new() })
    }

    pub fn header(&self) -> &CheckpointHeader {
        self.checkpoint.get_header()
    }

    pub fn prove_balances(&self, accounts: &[AccountId]) -> (Balances, BalanceProof) {
        let balances = accounts.iter().map(|&account| self.state.get_balance(account)).collect();
        let proof = self.state.open_balances(accounts).into_proof(self.checkpoint.clone());
        (Balances { header: *self.header(), balances }, proof)
    }

    /// Describes this state as a snapshot. The first call hashes all of it.
    pub fn create_offer(&self) -> SnapshotOffer {
        SnapshotOffer { checkpoint: self.checkpoint.clone(), digests: self.get_digests().0.clone() }
    }

    /// Returns `None` if the state has no such `part`.
    pub fn encode_part(&self, part: SnapshotPart) -> Option<Vec<u8>> {
        let bytes = self.get_part(part)?;
        Some(match part {
            SnapshotPart::Balances(_) => bytes.to_vec(),
            _ => [&self.get_digests().1[&part].0, bytes].concat(),
        })
    }

    fn get_columns(&self) -> [&[u8]; 3] {
        let KeyColumns { opened, rotations } = self.state.get_keys();
        let balances = bytemuck::cast_slice(self.state.get_balances());
        [balances, bytemuck::cast_slice(opened), bytemuck::cast_slice(rotations)]
    }

    fn get_part(&self, part: SnapshotPart) -> Option<&[u8]> {
        let column = self.get_columns()[part.get_column_index()];
        part.get_range(column.len()).map(|range| &column[range])
    }

    fn get_digests(&self) -> &(SnapshotDigests, BTreeMap<SnapshotPart, Digest>) {
        self.digests.get_or_init(|| {
            let mut digests =
                SnapshotDigests { balance_parts: Vec::new(), keys: self.genesis_digests };
            let key_links = SnapshotPart::list_all(self.get_columns().map(<[u8]>::len))
                .filter_map(|part| {
                    Some((part, digests.add_part(self.header(), part, self.get_part(part)?)?))
                })
                .collect();
            (digests, key_links)
        })
    }
}

impl StoreReader {
    /// Rebuilds the state at the stored checkpoint `number` from a later snapshot or the latest
    /// state, with the index runs of up to two history intervals. A legacy root proves no balance, and
    /// is [`StorageError::Unavailable`].
    pub fn read_past_state(&self, number: CheckpointNumber) -> Result<PastState> {
        if number > self.get_stored_through() {
            return Err(StorageError::NotStored { part: "balances", number });
        }
        let checkpoint = self.prove_checkpoint(number)?;
        let (header, shared) = (checkpoint.get_header(), &*self.shared);
        let file =
            shared.snapshots.find_search_end(number, &self.get_stored_header(), shared.options);
        let snapshot = file.map(|file| shared.snapshots.load_newest(number..=file.header.number));
        let snapshot = snapshot.transpose()?.flatten();
        let snapshot_number = snapshot.as_ref().map(|snapshot| snapshot.header.number);
        let (mut balances, keys) = match snapshot {
            Some(snapshot) => (
                snapshot.state.get_balances()[..header.account_count as usize].to_vec(),
                snapshot.state.get_keys().copy_prefix(&shared.genesis, header),
            ),
            None => self.copy_latest_columns(header),
        };

        // Taken after the copy, so that it covers every change that the copy has seen.
        let index = self.get_index();
        index.check_retained(number.next())?;
        let copied_through = snapshot_number.unwrap_or(index.header.number);
        let is_reverted = |other| number < other && other <= copied_through;
        for executed in index.recent.iter().rev().filter(|executed| is_reverted(executed.number)) {
            for posting in executed.effects.postings.iter().rev() {
                if let Some(balance) = balances.get_mut(posting.account.0 as usize) {
                    *balance = posting.balance_before;
                }
            }
        }
        let runs = index.get_runs_from(number.next()).iter().rev();
        for run in runs.filter(|run| run.span.first <= copied_through) {
            let target = run.span.first.previous().max(number);
            shared.run_files.revert_balances(run, target, 0, &mut balances)?;
        }
        PastState::from_columns(&shared.genesis, checkpoint, balances, keys)
    }

    /// Returns prefixes of the columns. Their parts may be of different checkpoints.
    fn copy_latest_columns(&self, header: &CheckpointHeader) -> (Vec<u64>, KeyColumns) {
        let account_count = header.account_count as usize;
        let mut balances = Vec::with_capacity(account_count);
        while balances.len() < account_count {
            let range = balances.len()..account_count.min(balances.len() + BALANCES_PER_COPY);
            balances.extend_from_slice(&self.shared.published.read().state.get_balances()[range]);
        }
        (
            balances,
            self.shared.published.read().state.get_keys().copy_prefix(&self.shared.genesis, header),
        )
    }
}

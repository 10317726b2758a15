//! The whole state at an earlier checkpoint, from which its balances are proven.

use std::sync::OnceLock;

use quorumsync_ledger::LedgerState;
use quorumsync_types::{
    AccountId, BalanceProof, CheckpointHeader, CheckpointNumber, CheckpointProof, Digest, Genesis,
    PublicKey, SnapshotDigests, SnapshotOffer, SnapshotPart, extend_keys_digest, hash_balance_part,
};

use super::{Balances, StoreReader};
use crate::{StorageError, error::Result};

/// The balances that are copied under one lock, which a commit may be waiting for.
const BALANCES_PER_COPY: usize = 1 << 18;

/// A state that matches its certified root. It takes as much memory as the latest state.
pub struct PastState {
    checkpoint: CheckpointProof,
    state: LedgerState,
    genesis_keys_digest: Digest,
    /// The digests of the snapshot, and the digest that each of its key parts extends.
    digests: OnceLock<(SnapshotDigests, Vec<Digest>)>,
}

impl PastState {
    /// Fails unless the columns match the state root of `checkpoint`, which a legacy root never does.
    pub fn from_columns(
        genesis: &Genesis,
        checkpoint: CheckpointProof,
        balances: Vec<u64>,
        opened_keys: Vec<PublicKey>,
    ) -> Result<Self> {
        let header = checkpoint.get_header();
        let state = LedgerState::from_columns(genesis, header, balances, opened_keys)
            .map_err(|_| StorageError::Unavailable { part: "state root", number: header.number })?;
        let genesis_keys_digest = genesis.keys_digest;
        Ok(Self { checkpoint, state, genesis_keys_digest, digests: OnceLock::new() })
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
        let (_, bytes) = self.get_part(part)?;
        Some(match part {
            SnapshotPart::Balances(_) => bytes.to_vec(),
            SnapshotPart::OpenedKeys(index) => {
                [&self.get_digests().1[index as usize].0, bytes].concat()
            }
        })
    }

    /// Returns the bytes of `part` with their offset in its column.
    fn get_part(&self, part: SnapshotPart) -> Option<(usize, &[u8])> {
        let column: &[u8] = match part {
            SnapshotPart::Balances(_) => bytemuck::cast_slice(self.state.get_balances()),
            SnapshotPart::OpenedKeys(_) => bytemuck::cast_slice(self.state.get_opened_keys()),
        };
        part.get_range(column.len()).map(|range| (range.start, &column[range]))
    }

    fn get_digests(&self) -> &(SnapshotDigests, Vec<Digest>) {
        self.digests.get_or_init(|| {
            let list_parts = |to_part: fn(u32) -> SnapshotPart| {
                (0..).map_while(move |index| self.get_part(to_part(index)))
            };
            let balance_parts = list_parts(SnapshotPart::Balances)
                .map(|(offset, bytes)| hash_balance_part(self.header(), offset, bytes))
                .collect();
            let (mut keys_digest, mut key_links) = (self.genesis_keys_digest, Vec::new());
            for (_, bytes) in list_parts(SnapshotPart::OpenedKeys) {
                key_links.push(keys_digest);
                keys_digest =
                    bytemuck::cast_slice(bytes).chunks(1).fold(keys_digest, extend_keys_digest);
            }
            (SnapshotDigests { balance_parts, keys_digest }, key_links)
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
        let opened_count = (header.account_count - shared.genesis.account_count) as usize;
        let file =
            shared.snapshots.find_search_end(number, &self.get_stored_header(), shared.options);
        let snapshot = file.map(|file| shared.snapshots.load_newest(number..=file.header.number));
        let snapshot = snapshot.transpose()?.flatten();
        let snapshot_number = snapshot.as_ref().map(|snapshot| snapshot.header.number);
        let (mut balances, opened_keys) = match snapshot {
            Some(snapshot) => (
                snapshot.state.get_balances()[..header.account_count as usize].to_vec(),
                snapshot.state.get_opened_keys()[..opened_count].to_vec(),
            ),
            None => self.copy_latest_columns(header.account_count as usize, opened_count),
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
        PastState::from_columns(&shared.genesis, checkpoint, balances, opened_keys)
    }

    /// Returns prefixes of the columns. Their parts may be of different checkpoints.
    fn copy_latest_columns(
        &self,
        account_count: usize,
        opened_count: usize,
    ) -> (Vec<u64>, Vec<PublicKey>) {
        let mut balances = Vec::with_capacity(account_count);
        while balances.len() < account_count {
            let range = balances.len()..account_count.min(balances.len() + BALANCES_PER_COPY);
            balances.extend_from_slice(&self.shared.published.read().state.get_balances()[range]);
        }
        (balances, self.shared.published.read().state.get_opened_keys()[..opened_count].to_vec())
    }
}

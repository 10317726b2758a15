//! The snapshots of the scripted chain. No balance changes, so all have the same real bytes.

use bytes::Bytes;
use quorumsync_storage::StoreOptions;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Genesis, SnapshotDigests, SnapshotPart,
    compute_balances_root, hash_balance_part,
};

use super::HerdPlan;

/// As in the store: the log bytes between two snapshots, per byte of one.
const LOG_TO_SNAPSHOT_RATIO: u64 = 8;
/// The newest one, and a fallback.
const RETAINED_COUNT: usize = 2;

pub(super) struct Snapshots {
    /// It is empty unless a host starts from a snapshot.
    column: Bytes,
    pub digests: SnapshotDigests,
    interval_bytes: u64,
    /// Where every store takes one, each with its cumulative byte count.
    checkpoints: Vec<(CheckpointNumber, u64)>,
}

impl Snapshots {
    /// Sets the root of the balances in `genesis`.
    pub fn create(plan: &HerdPlan, genesis: &mut Genesis) -> Self {
        let is_needed = plan.hosts.iter().any(|host| host.plan.storage.start_from_snapshot);
        let balances = Vec::from_iter(0..plan.account_count * u64::from(is_needed));
        genesis.balances_root = compute_balances_root(&balances);
        let column = Bytes::from_iter(balances.into_iter().flat_map(u64::to_le_bytes));
        let header = genesis.to_header();
        let balance_parts = (0..)
            .map_while(|index| SnapshotPart::Balances(index).get_range(column.len()))
            .map(|range| hash_balance_part(&header, range.start, &column[range]))
            .collect();
        let interval_bytes = (LOG_TO_SNAPSHOT_RATIO * plan.account_count * size_of::<u64>() as u64)
            .next_multiple_of(StoreOptions::default().run_byte_count);
        let digests = SnapshotDigests { balance_parts, ..SnapshotDigests::new(genesis) };
        Self { column, digests, interval_bytes, checkpoints: Vec::new() }
    }

    pub fn observe_header(&mut self, header: &CheckpointHeader) {
        let previous_bytes = self.checkpoints.last().map_or(0, |&(_, byte_count)| byte_count);
        if !self.column.is_empty()
            && header.cumulative_byte_count - previous_bytes >= self.interval_bytes
        {
            self.checkpoints.push((header.number, header.cumulative_byte_count));
        }
    }

    pub fn count_bytes(&self) -> u64 {
        self.column.len() as u64
    }

    /// Lists, newest first, the snapshots of a store that has reached `stored_through`.
    pub fn list_retained(
        &self,
        stored_through: CheckpointNumber,
    ) -> impl Iterator<Item = CheckpointNumber> {
        let numbers = self.checkpoints.iter().rev().map(|&(number, _)| number);
        numbers.filter(move |&number| number <= stored_through).take(RETAINED_COUNT)
    }

    pub fn read_part(&self, part: SnapshotPart) -> Option<Bytes> {
        let SnapshotPart::Balances(_) = part else { return None };
        Some(self.column.slice(part.get_range(self.column.len())?))
    }
}

//! Bounds the time for which leaders can omit an available commitment.
//!
//! Authorities report commitments that stay unordered. Leaders include what f + 1 have reported, and
//! voters refuse a cut without what a quorum has reported. See journal/leaders.md.

use std::time::Duration;

use quorumsync_types::{AuthorityIndex, AuthorityMessage, CutEntry};

use super::{Authority, pulls::MissingData};
use crate::{MAX_CUT_ENTRIES, pull::MissingItem};

/// An available commitment is reported after this time, which covers an honest leader's pacing
/// and the agreement on its cut.
pub const OVERDUE_AGE: Duration = Duration::from_millis(400);
/// The time after a quorum of reports in which a leader can pull the commitment.
pub const INCLUSION_GRACE_PERIOD: Duration = Duration::from_millis(400);

impl Authority {
    /// Skips streams without allowance, whose backlog no leader can order.
    pub(super) fn report_overdue_commitments(&mut self) {
        if self.pacing.is_overloaded() {
            return;
        }
        let now = self.now.monotonic;
        let streams = self.committee.indexes().zip(&self.chain.get_head().allowances);
        let entries: Vec<_> = streams
            .filter(|(_, allowance)| self.limits.covers_any_commitment(allowance))
            .flat_map(|(owner, _)| self.pool.iter_unordered(owner))
            .filter(|held| held.available_time.is_some_and(|time| time + OVERDUE_AGE <= now))
            .map(|held| held.entry)
            .filter(|&entry| self.overdue.add_report(now, self.index, entry))
            .take(MAX_CUT_ENTRIES)
            .collect();
        if !entries.is_empty() {
            self.counters.commitments_overdue += entries.len() as u64;
            self.broadcast_message(AuthorityMessage::Overdue(entries));
        }
    }

    pub(super) fn receive_overdue_report(
        &mut self,
        sender: AuthorityIndex,
        entries: Vec<CutEntry>,
    ) {
        for entry in entries {
            if entry.expires_at_ms > self.heights.certified_time_ms
                && self.chain.find_ordered(&entry).is_none()
            {
                self.overdue.add_report(self.now.monotonic, sender, entry);
            }
        }
        self.advance_chain();
    }

    pub(super) fn list_missing_overdue_commitments(&mut self) -> MissingData {
        // To a lagging authority, the reports name commitments that sync is about to supply.
        if !self.heights.is_ledger_current() {
            return Vec::new();
        }
        let missing = self.overdue.iter_missing(|entry| self.pool.get(&entry.digest).is_some());
        missing.map(|(entry, holders)| MissingItem::for_commitment(entry, holders, None)).collect()
    }

    /// Iterates over the held entries of `owner` that a leader may propose. Some may repeat.
    pub(super) fn iter_proposable_entries(
        &self,
        owner: AuthorityIndex,
    ) -> impl Iterator<Item = CutEntry> {
        let available =
            self.pool.iter_unordered(owner).filter(|held| held.available_time.is_some());
        let overdue = (self.overdue.iter_confirmed())
            .filter(move |entry| entry.owner == owner && self.pool.get(&entry.digest).is_some());
        available.map(|held| held.entry).chain(overdue)
    }

    /// Iterates over the entries that a proposal which arrived at `proposal_time` must not omit.
    /// There are none while cuts are slow or stalled, so the rule can never halt the ledger.
    pub(super) fn iter_required_entries(
        &self,
        proposal_time: Duration,
    ) -> impl Iterator<Item = CutEntry> {
        let cutoff = proposal_time
            .saturating_sub(INCLUSION_GRACE_PERIOD + self.pacing.get_proposal_tolerance());
        self.overdue.iter_due_before(cutoff).filter(|_| !self.pacing.is_overloaded())
    }
}

//! Bounds the time for which leaders can omit an available commitment.
//!
//! Authorities report commitments that stay unordered. Leaders include what f + 1 have reported, and
//! voters refuse a cut without what a quorum has reported. See journal/leaders.md.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::{AuthorityIndex, AuthorityMessage, CommitmentDigest, CutEntry};

use super::{context::Context, pulls::MissingData, replica::Replica};
use crate::{MAX_CUT_ENTRIES, overdue::OverdueReports, pull::MissingItem};

/// An available commitment is reported after this time, which covers an honest leader's pacing
/// and the agreement on its cut.
pub const OVERDUE_AGE: Duration = Duration::from_millis(400);
/// One that a proposal omits is reported at this age, which covers the proposal's transit.
pub const OMISSION_AGE: Duration = Duration::from_millis(30);
/// The time after a quorum of reports in which a leader can pull the commitment, if need be
/// from a second holder.
pub const INCLUSION_GRACE_PERIOD: Duration = Duration::from_millis(300);

pub(super) struct Inclusion {
    overdue: OverdueReports,
}

impl Inclusion {
    pub fn new(context: &Context) -> Self {
        Self { overdue: OverdueReports::new(&context.limits, &context.committee) }
    }

    pub fn record_ordered(&mut self, entry: &CutEntry) {
        self.overdue.remove_entry(entry);
    }

    /// Drops the reports of what has expired at `time_ms`. Returns the commitments that must be kept.
    pub fn prune_reports(&mut self, time_ms: u64) -> BTreeSet<CommitmentDigest> {
        self.overdue.remove_expired(time_ms);
        self.overdue.iter_confirmed().map(|entry| entry.digest).collect()
    }

    pub fn report_overdue_commitments(&mut self, context: &mut Context, replica: &Replica) {
        self.report_commitments(context, replica, OVERDUE_AGE, &BTreeSet::new());
    }

    /// Reports what a valid proposal and its ancestors, which hold `proposed_digests`, have omitted.
    pub fn report_omitted_commitments(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        proposed_digests: &BTreeSet<CommitmentDigest>,
    ) {
        self.report_commitments(context, replica, OMISSION_AGE, proposed_digests);
    }

    /// Skips streams without allowance, whose backlog no leader can order.
    fn report_commitments(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        min_age: Duration,
        proposed_digests: &BTreeSet<CommitmentDigest>,
    ) {
        if replica.pacing.is_overloaded() || !context.is_voter() {
            return;
        }
        let now = context.now.monotonic;
        let has_allowance = |&owner: &AuthorityIndex| {
            let allowance = replica.chain.get_head().find_allowance(&context.eras, owner);
            allowance.is_some_and(|allowance| context.limits.covers_any_commitment(&allowance))
        };
        let entries: Vec<_> = (context.committee.indexes())
            .filter(has_allowance)
            .flat_map(|owner| replica.pool.iter_unordered(owner))
            .filter(|held| held.available_time.is_some_and(|time| time + min_age <= now))
            .filter(|held| !proposed_digests.contains(&held.entry.digest))
            .map(|held| held.entry)
            .filter(|&entry| self.overdue.add_report(now, context.index, entry))
            .take(MAX_CUT_ENTRIES)
            .collect();
        if !entries.is_empty() {
            context.counters.commitments_overdue += entries.len() as u64;
            context.broadcast_message(AuthorityMessage::Overdue(entries));
        }
    }

    pub fn receive_overdue_report(
        &mut self,
        context: &Context,
        replica: &Replica,
        sender: AuthorityIndex,
        entries: Vec<CutEntry>,
    ) {
        for entry in entries {
            if entry.expires_at_ms > replica.heights.certified_time_ms
                && context.accepts_entry(&entry)
                && replica.chain.find_ordered(&entry).is_none()
            {
                self.overdue.add_report(context.now.monotonic, sender, entry);
            }
        }
    }

    pub fn list_missing_overdue_commitments(&mut self, replica: &Replica) -> MissingData {
        // To a lagging authority, the reports name commitments that sync is about to supply.
        if !replica.heights.is_ledger_current() {
            return Vec::new();
        }
        let missing = self.overdue.iter_missing(|entry| replica.pool.get(&entry.digest).is_some());
        missing.map(|(entry, holders)| MissingItem::for_commitment(entry, holders, None)).collect()
    }

    /// Iterates over the held entries of `owner` that a leader may propose. Some may repeat.
    pub fn iter_proposable_entries(
        &self,
        replica: &Replica,
        owner: AuthorityIndex,
    ) -> impl Iterator<Item = CutEntry> {
        let available =
            replica.pool.iter_unordered(owner).filter(|held| held.available_time.is_some());
        let overdue = (self.overdue.iter_confirmed())
            .filter(move |entry| entry.owner == owner && replica.pool.get(&entry.digest).is_some());
        available.map(|held| held.entry).chain(overdue)
    }

    /// Iterates over the entries that a proposal which arrived at `proposal_time` must not omit.
    /// There are none while cuts are slow or stalled, so the rule can never halt the ledger.
    pub fn iter_required_entries(
        &self,
        replica: &Replica,
        proposal_time: Duration,
    ) -> impl Iterator<Item = CutEntry> {
        let cutoff = proposal_time
            .saturating_sub(INCLUSION_GRACE_PERIOD + replica.pacing.get_proposal_tolerance());
        self.overdue.iter_due_before(cutoff).filter(|_| !replica.pacing.is_overloaded())
    }
}

//! What this authority holds and knows: the data on which several parts decide.

mod heights;
mod log;
mod peer;

use std::collections::{BTreeMap, BTreeSet};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, AuthorityProgress, CheckpointNumber, CommitmentDigest,
    CutEntry, FeedBatch, Finalization, Genesis,
};

pub(super) use self::{
    heights::Heights,
    log::Log,
    peer::{Peer, RESPONSIVE_TIMEOUT},
};
use super::context::Context;
use crate::{
    Action, Job, Limits, LogRecord,
    chain::CutChain,
    clock::ClockReadings,
    pacing::Pacing,
    pool::{CommitmentPool, HeldCommitment, Retention},
    recent::RecentUpdates,
    timings::Milestone,
};

/// Stored cuts and their commitments stay available to pulls for this many checkpoints. A peer that
/// is further behind catches up through sync.
const RETAINED_CUTS: u64 = 8;

pub(super) struct Replica {
    pub pool: CommitmentPool,
    pub recent_updates: RecentUpdates,
    pub chain: CutChain,
    pub heights: Heights,
    pub log: Log,
    /// All members but this authority.
    pub peers: BTreeMap<AuthorityIndex, Peer>,
    /// The authorities of any era to which a control connection is open.
    pub connected: BTreeSet<AuthorityIndex>,
    pub clock_readings: ClockReadings,
    pub pacing: Pacing,
}

impl Replica {
    pub fn new(
        context: &Context,
        genesis: &Genesis,
        log: Log,
        stored_through: CheckpointNumber,
    ) -> Self {
        let Context { committee, limits, now, .. } = context;
        let signed_through = log.signing_state.signed_through;
        Self {
            pool: CommitmentPool::new(limits, committee),
            recent_updates: RecentUpdates::default(),
            chain: CutChain::new(genesis),
            heights: Heights { stored_through, signed_through, ..Heights::default() },
            log,
            peers: context.create_peer_map(Peer::default),
            connected: BTreeSet::new(),
            clock_readings: ClockReadings::new(*now, stored_through.0 > 0),
            pacing: Pacing::new(now.monotonic, limits, committee.size()),
        }
    }

    pub fn enter_era(&mut self, context: &Context) {
        let Context { committee, limits, now, .. } = context;
        self.log.era = context.era;
        self.pool.enter_era(limits, committee);
        self.peers = context.create_peer_map(|| Peer { is_entry_pending: true, ..Peer::default() });
        self.clock_readings.retain_members(committee);
        self.pacing.enter_era(now.monotonic, limits, committee.size());
    }

    /// Whether a quorum has entered the era, as far as this authority has to wait for that.
    pub fn has_quorum_entered(&self, context: &Context) -> bool {
        self.peers.values().filter(|peer| peer.is_entry_pending).count()
            <= context.committee.max_faulty()
    }

    pub fn get_progress(&self) -> AuthorityProgress {
        AuthorityProgress {
            finalized_round: self.log.get_finalized_round(),
            certified_through: self.heights.get_certified_through(),
            is_syncing: self.heights.is_syncing,
        }
    }

    /// False on a full or hung disk, where every new record would stay in memory.
    pub fn can_append_records(&self, limits: &Limits) -> bool {
        !self.log.writes.is_disk_full() && !self.log.writes.is_backlogged(limits)
    }

    pub fn record_finalization(&mut self, context: &Context, finalization: Finalization) {
        if finalization.round > self.log.get_finalized_round() {
            self.log.replace_finalization(finalization);
            self.pacing.record_finalization(context.now.monotonic);
        }
    }

    /// Publishes the updates of a commitment that is likely to be ordered, each at most once.
    pub fn publish_to_feed(&mut self, context: &mut Context, digest: CommitmentDigest) {
        let unpublished = self.pool.take_unpublished_updates(&digest).into_iter();
        let new_updates = unpublished.filter(|checked| {
            self.recent_updates.insert(context.now.monotonic, checked.digest, digest)
        });
        let updates = Vec::from_iter(new_updates.map(|checked| (checked.digest, checked.update)));
        if let Some(held) = self.pool.get(&digest).filter(|_| !updates.is_empty()) {
            let batch = FeedBatch::new(held.entry.owner, &held.batch.commitment.body, updates);
            context.push_action(Action::PublishFeed(batch));
        }
    }

    pub fn send_newest_certificate(&self, context: &mut Context, recipient: AuthorityIndex) {
        if let Some(certificate) = &self.heights.newest_certificate {
            let certificate = Box::new(certificate.to_certificate());
            context.send_message(recipient, AuthorityMessage::Certificate(certificate));
        }
    }

    /// Records `milestone` for the finalized cuts after `after` through `through`.
    pub fn record_milestones(
        &self,
        context: &mut Context,
        after: CheckpointNumber,
        through: CheckpointNumber,
        milestone: Milestone,
    ) {
        for cut in self.chain.iter_finalized(after).take_while(|cut| cut.number <= through) {
            context.record_milestone(cut, milestone);
        }
    }

    /// Returns the timestamp of the last cut that both the store and the builder have reached. Every
    /// later cut has a later one, so none names a commitment that has expired by then.
    pub fn find_settled_time_ms(&self) -> Option<u64> {
        Some(self.chain.get_finalized(self.heights.get_settled_through())?.timestamp_ms)
    }

    /// Releases what no unstored cut can need any more, except for the `overdue_digests`. Returns
    /// the released commitments.
    pub fn prune_history(
        &mut self,
        context: &Context,
        settled_time_ms: u64,
        mut overdue_digests: BTreeSet<CommitmentDigest>,
    ) -> Vec<HeldCommitment> {
        let settled_through = self.heights.get_settled_through();
        let released_through = CheckpointNumber(settled_through.0.saturating_sub(RETAINED_CUTS));
        self.chain.prune_finalized(released_through, settled_time_ms);
        overdue_digests.extend(self.chain.collect_candidate_commitments());
        // Until the previous era is settled, one of its cuts may name any commitment.
        let is_previous_era_settled = settled_through >= context.get_era_base();
        let can_order = |entry: &CutEntry| {
            entry.expires_at_ms > settled_time_ms
                && (!is_previous_era_settled || context.accepts_entry(entry))
        };
        self.pool.prune(released_through, can_order, &overdue_digests)
    }

    pub fn start_disk_jobs(&mut self, context: &mut Context) {
        if self.log.writes.is_compaction_due() && self.heights.is_builder_loaded {
            self.log.writes.prepare_compaction(self.collect_needed_records());
        }
        if let Some(batch) = self.log.writes.start_write(context.now.monotonic) {
            context.push_action(Action::Execute(Job::Write(batch)));
        }
        if self.log.writes.start_scrub(context.now.monotonic) {
            context.push_action(Action::Execute(Job::Scrub));
        }
    }

    /// Returns the records from which a restart recovers everything that the store does not hold.
    fn collect_needed_records(&self) -> Vec<LogRecord> {
        let stored_through = self.heights.stored_through;
        let is_stored = |held: &HeldCommitment| matches!(held.retention, Retention::Ordered(number) if number <= stored_through);
        let unstored = self.pool.iter().filter(|held| !is_stored(held));
        let commitments = unstored.map(|held| LogRecord::Commitment(held.batch.clone()));
        let cuts =
            self.chain.iter_unstored(stored_through).map(|cut| LogRecord::Cut(cut.cut.clone()));
        let finalizations =
            self.log.iter_retained_finalizations().cloned().map(LogRecord::Finalization);
        commitments.chain(cuts).chain(finalizations).collect()
    }
}

//! What the machine tells its node about its progress.

use std::time::Duration;

use quorumsync_types::{
    BehindCause, Bottleneck, CheckpointNumber, Now, SyncStatus, VerifiedCertificate,
};

use super::SyncMachine;
use crate::{state::State, tuning::TUNING};

/// Threads that wait for each other leave the rest of the CPU idle.
const MAX_CPU_LOAD: f64 = 0.8;

impl SyncMachine {
    pub fn get_stored_through(&self) -> CheckpointNumber {
        self.state.progress.stored.number
    }

    /// Returns the time of the last input. After an [`crate::is_pause`] from it, the watermark and the
    /// fresh time are void, also before the machine has run again.
    pub fn get_input_time(&self) -> Now {
        self.state.clock.reading
    }

    /// Returns a monotonic time before which no checkpoint beyond the stored one was certified: the
    /// send time of the newest satisfied probe. Authorities send no probes.
    pub fn get_fresh_time(&self) -> Option<Duration> {
        self.freshness.fresh_at().filter(|_| self.may_answer_reads())
    }

    /// Like [`Self::get_fresh_time`], on both clocks. They can both miss a pause, so there is no
    /// reading while the store trails the newest certificate by more than the reading's age.
    pub fn get_fresh_reading(&self) -> Option<Now> {
        let reading = self.freshness.get_fresh_reading()?;
        let age = self.state.clock.reading.monotonic - reading.monotonic;
        let certified_time_ms =
            self.certificates.get_newest().map_or(0, |newest| newest.header.timestamp_ms);
        let lag_ms = certified_time_ms.saturating_sub(self.state.progress.stored.timestamp_ms);
        let is_plausible = Duration::from_millis(lag_ms) <= age + TUNING.probe_timeout;
        (is_plausible && self.may_answer_reads()).then_some(reading)
    }

    /// Returns the newest certificate that a mirror has sent to this authority, for its other machine.
    pub fn get_received_certificate(&self) -> Option<&VerifiedCertificate> {
        self.certificates.get_received()
    }

    fn may_answer_reads(&self) -> bool {
        let (eras, stored) = (&self.state.config.eras, &self.state.progress.stored);
        self.get_forked_at().is_none()
            && !self.repairer.may_lack_history
            && eras.has_era_after(stored)
            // A false branch from the keys of a closed era can exceed every height in a probe reply.
            && !eras.is_beyond_era(stored)
    }

    /// Sets the [`crate::StoreReport::is_history_complete`] that holds until the next report.
    pub fn set_history_complete(&mut self, is_complete: bool) {
        self.repairer.may_lack_history = !is_complete;
    }

    /// Returns a checkpoint of which this replica has met two versions. The node must then answer
    /// no client and cast no vote.
    pub fn get_forked_at(&self) -> Option<CheckpointNumber> {
        self.fork.get_forked_at()
    }

    /// A mirror has no watermark until a probe is satisfied, because its disk may be older than a
    /// watermark that it reported before this start. For that reason an authority never has one.
    ///
    /// A process that resumes from an old memory image needs a new probe if its clocks show the pause.
    /// It also loses its connections, and any later checkpoint that it then hears of may be one that it has reported.
    pub fn get_watermark(&self) -> Option<CheckpointNumber> {
        let stored_through = self.get_stored_through();
        let may_be_old = (self.freshness.continuity)
            .find_height_before_outage(&self.state)
            .is_some_and(|earlier| self.get_known_height() > earlier.max(stored_through));
        self.get_fresh_time().filter(|_| !may_be_old).map(|_| stored_through)
    }

    /// A target just beyond the store may be only signed, and stay so for as long as the ledger is halted.
    pub(super) fn get_known_height(&self) -> CheckpointNumber {
        let progress = &self.state.progress;
        let target = if progress.is_lagging() { progress.target } else { progress.stored.number };
        target.max(self.certificates.get_certified_through())
    }

    pub fn get_status(&self) -> SyncStatus {
        let (now, State { progress, peers, .. }) = (self.state.now(), &self.state);
        SyncStatus {
            watermark: self.get_watermark(),
            stored_through: progress.stored.number,
            oldest_checkpoint: progress.pruned_through.to_oldest_held(),
            verified_through: progress.verified.number,
            target: progress.target,
            behind: self.find_behind_cause().filter(|_| self.get_forked_at().is_none()),
            forked_at: self.get_forked_at(),
            conflicting_era: self.era_exchange.get_conflicting_era(),
            missing_bytes: progress.estimate_bytes(progress.target.0 - progress.stored.number.0),
            bytes_per_second: progress.useful_bytes.get_rate(now) as u64,
            time_left_s: progress.estimate_time_left_s(now),
            bottleneck: progress.is_lagging().then(|| self.find_bottleneck()),
            usable_peer_count: self.state.list_usable_peers().count() as u64,
            feed_parent: self.feed.get_first_parent(),
            feed_parents: self.feed.list_parents().filter(|_| !self.state.is_authority()).collect(),
            feed_child_count: self.feed.collect_children().len() as u64,
            banned_peers: peers.list_banned(),
            damaged_item_count: self.repairer.damaged_item_count as u64,
            probe_latencies: self.freshness.compute_latencies(),
            checkpoint_latencies: self.stages.compute_latencies(),
            counters: self.events.counters,
        }
    }

    /// Takes the share of its CPU capacity that the node uses, from 0 to 1. It only names the bottleneck.
    pub fn set_cpu_load(&mut self, share: f64) {
        self.cpu_load = share;
    }

    /// A lack of CPU time also fills the store's queue, delays polls and limits the pipeline, so it is
    /// ruled out first.
    fn find_bottleneck(&self) -> Bottleneck {
        let is_short_of_cpu = self.cpu_load > MAX_CPU_LOAD || self.state.clock.is_starved();
        if is_short_of_cpu && !self.store_queue.is_disk_full() {
            return Bottleneck::Cpu;
        }
        let has_shared_queue = self.state.peers.estimate_link_delay() > TUNING.live_delay_target
            && self.state.list_usable_peers().nth(2).is_some();
        let is_link_full = self.fetcher.is_link_limited(&self.state) || has_shared_queue;
        let network = if is_link_full { Bottleneck::Link } else { Bottleneck::Peers };
        self.store_queue.find_bottleneck().unwrap_or(network)
    }

    /// Tells whether some peers are ahead, and all of those have pruned the next checkpoint.
    fn is_next_checkpoint_pruned(&self) -> bool {
        let next = self.state.progress.stored.number.next();
        let mut peers = self.state.list_usable_peers();
        peers.clone().any(|peer| peer.pruned_through >= next)
            && !peers.any(|peer| peer.has_checkpoint(next))
    }

    fn find_behind_cause(&self) -> Option<BehindCause> {
        let progress = &self.state.progress;
        let cause = if self.state.is_authority() {
            progress.is_lagging().then_some(BehindCause::CatchingUp)
        } else {
            self.freshness.find_behind_cause(self.state.clock.reading.monotonic)
        };
        let is_gaining =
            || !progress.has_deficit() || progress.estimate_time_left_s(self.state.now()).is_some();
        match cause {
            _ if self.store_queue.is_disk_full() => Some(BehindCause::DiskFull),
            Some(BehindCause::CatchingUp) if self.is_awaiting_snapshot() => {
                Some(BehindCause::AwaitingSnapshot)
            }
            Some(_) if self.is_next_checkpoint_pruned() => Some(BehindCause::PeersPruned),
            Some(BehindCause::CatchingUp) if !is_gaining() => Some(BehindCause::NotGaining),
            None if self.repairer.may_lack_history => Some(BehindCause::IncompleteHistory),
            cause => cause,
        }
    }
}

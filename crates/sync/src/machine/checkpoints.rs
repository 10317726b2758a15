//! A checkpoint's way to the store: its manifest is verified, it is admitted to the reorder window, the
//! live or the range path supplies its chunks, and the store reports it durable.

use std::time::Duration;

use quorumsync_types::{CheckpointHeader, CheckpointProof, VerifiedChunk, VerifiedWindow};

use super::SyncMachine;
use crate::{
    Job, Payload, StoreReport, WriteReport,
    fetch::{Item, SnapshotDownload, WindowDemand},
    live::{Resolution, Stage},
    progress::is_recent,
    timers::{Timer, find_next_deadline},
    tuning::TUNING,
    verification::CertifiedCheckpoint,
};

impl SyncMachine {
    /// Tells whether more manifests fit in memory and on disk.
    pub(super) fn has_manifest_capacity(&self) -> bool {
        let progress = &self.state.progress;
        self.snapshot.as_ref().is_none_or(SnapshotDownload::has_window_capacity)
            && progress.count_pending_checkpoints()
                < TUNING.derive_reorder_window_length() as u64 / 2
            && progress.count_pending_bytes() < 2 * TUNING.reorder_window_bytes
            && self.store_queue.has_space_through(&progress.verified, progress.get_base())
    }

    /// Returns `false`, and drops `window`, unless it extends the verified manifests.
    pub(super) fn extend_manifests(&mut self, window: &VerifiedWindow) -> bool {
        let (now, verified) = (self.state.now(), self.state.progress.verified);
        let next = verified.number.next();
        self.certificates.record_certificate(window.certificate());
        if self.snapshot.as_ref().is_some_and(|download| !download.has_window_capacity())
            || self.fork.get_forked_at().is_some()
            || !self.is_supported(window.last_number())
            || !(window.first_number()..=window.last_number()).contains(&next)
        {
            return false;
        }
        let parent_digest = verified.compute_digest();
        if !window.manifests().iter().any(|child| child.header.parent_digest == parent_digest) {
            let checkpoint = CheckpointProof::build(next, window.manifests(), window.certificate());
            self.fork.record_conflict(&self.state, &mut self.events, checkpoint);
            return false;
        }
        self.state.progress.record_verified(window.certificate().header);
        self.stages.record_manifest(&self.state, &window.certificate().header);
        self.pool.update_capacity(&self.state);
        self.feed.record_window(&self.state, &mut self.events, (window, next));
        self.fetcher.withdraw_verified_windows(&self.state, &mut self.events);
        let checkpoints = CertifiedCheckpoint::list_in_window(window);
        let checkpoints =
            checkpoints.filter(|checkpoint| checkpoint.manifest().header.number >= next);
        self.backlog.extend(checkpoints.map(|checkpoint| (checkpoint, now)));
        self.advertiser.add_window(window);
        if let Some(cache) = self.get_log_cache() {
            cache.add_window(window);
        }
        if !self.is_fetching_snapshot() {
            self.store_queue.push_window(window.clone());
        }
        true
    }

    pub(super) fn store_checkpoint(&mut self, window: VerifiedWindow, chunks: Vec<VerifiedChunk>) {
        self.state.progress.raise_target(window.last_number());
        if self.enter_next_era(&window).is_err()
            || self.store_queue.is_full()
            || self.fork.get_forked_at().is_some()
        {
            return;
        }
        let is_extended = self.has_manifest_capacity() && self.extend_manifests(&window);
        self.admit_checkpoints();
        if is_extended
            && !self.feed.list_first_children().is_empty()
            && let [manifest] = window.manifests()
            && chunks.len() == manifest.chunks.len().max(1)
        {
            let payload = Payload::Chunks(chunks.clone());
            self.events.start_job(Job::CacheUpdates(Box::new(manifest.header), payload));
        }
        let chunks = self.take_missing_chunks(chunks);
        self.accept_chunks(chunks, window.manifests().len() as f64);
    }

    /// Queues chunks that were missing, and that make up `checkpoint_count` checkpoints.
    pub(super) fn accept_chunks(&mut self, chunks: Vec<VerifiedChunk>, checkpoint_count: f64) {
        let padding = self.state.config.update_padding;
        self.record_delivery(
            chunks.iter().map(|chunk| padding.measure_chunk(chunk)).sum(),
            checkpoint_count,
        );
        for chunk in chunks {
            let is_repair = chunk.position().checkpoint <= self.state.progress.stored.number;
            self.events.counters.chunks_repaired += u64::from(is_repair);
            self.store_queue.push_chunk(chunk);
        }
    }

    pub(super) fn record_delivery(&mut self, byte_count: usize, checkpoint_count: f64) {
        let now = self.state.now();
        self.state.progress.record_delivery(byte_count, checkpoint_count, now);
        self.fetcher.retry_budget.record_useful_bytes(byte_count);
    }

    pub(super) fn handle_write_report(&mut self, mut report: WriteReport) {
        self.store_queue.handle_write_report(self.state.now(), &mut report);
        let stored_through = self.state.progress.stored.number;
        self.uploads.cache.record_writes(&report.held_chunks, stored_through, self.state.now());
        for position in
            report.held_chunks.into_iter().filter(|held| held.checkpoint > stored_through)
        {
            self.fetcher.remove_chunk(&mut self.events, position);
            self.advertiser.announce_chunk(position);
        }
    }

    pub(super) fn handle_store_report(&mut self, mut report: StoreReport) {
        self.store_queue.handle_report(&self.state, &mut report);
        if let Some(checkpoint) = report.conflicting_checkpoint.take() {
            self.fork.record_conflict(&self.state, &mut self.events, checkpoint);
        }
        let newly_stored = self.state.progress.stored.number.next()..=report.stored.number;
        self.fetcher.missing.remove_checkpoints(newly_stored);
        for &position in &report.held_chunks {
            self.fetcher.remove_chunk(&mut self.events, position);
        }
        self.state.progress.record_stored(report.stored);
        self.stages.record_stored(&self.state);
        self.advertiser.handle_report(&report);
        self.uploads.cache.record_writes(
            &report.held_chunks,
            report.stored.number,
            self.state.now(),
        );
        self.set_pruned_through(report.pruned_through);
        self.repairer.damaged_item_count = report.damaged_item_count;
        self.set_history_complete(report.is_history_complete);
    }

    pub(super) fn advance_downloads(&mut self) {
        let now = self.state.now();
        self.advance_snapshot();
        self.admit_checkpoints();
        self.pool.evict_batches(now);
        self.advance_reconciliation();
        let awaits_store = !self.backlog.is_empty() && !self.timers.is_running(Timer::Admission);
        self.feed.apply_backpressure(&self.state, awaits_store && self.pool.is_full());
        let (state, budget) = (&self.state, &mut self.fetcher.retry_budget);
        let deadline = (!state.is_authority())
            .then(|| self.feed.advance_subscriptions(state, &mut self.events, budget));
        self.timers.set_deadline(Timer::Subscription, deadline.flatten());
        self.apply_events();
        let deadline = self.repairer.advance(&mut self.events, &self.fetcher.missing, now);
        self.timers.set_deadline(Timer::Repair, deadline);

        let windows = [self.find_window_demand(), self.repairer.get_window_demand()];
        let accepts_chunks = !self.store_queue.is_full() && !self.store_queue.is_disk_full();
        let deadline = self.fetcher.advance(&self.state, &mut self.events, windows, accepts_chunks);
        self.timers.set_deadline(Timer::Fetch, deadline);

        if self.backlog.is_empty() && self.fetcher.is_bulk_herd_member(&self.state) {
            self.state.progress.record_missing_chunks(self.fetcher.missing.count_chunks() as u64);
        }
        let progress = &mut self.state.progress;
        let lacks_manifests = windows[0].is_some() && progress.verified.number < progress.target;
        let lacks_chunks = self.reconciler.has_attempts() || !self.fetcher.missing.is_empty();
        // Reads are still answered in time while the feed is less late.
        let is_overdue =
            |&(_, verified_at): &(_, Duration)| verified_at + TUNING.probe_timeout / 2 <= now;
        let awaits_feed = self.timers.is_running(Timer::Admission)
            && (progress.is_lagging() || self.backlog.front().is_some_and(is_overdue));
        let is_awaiting = accepts_chunks && (lacks_manifests || lacks_chunks || awaits_feed);
        progress.set_awaiting_peers(is_awaiting, now);
        // A parent decides how late its feed is, so it must not cost more than the largest deficit.
        // Missing chunks are older, and keep the authorities busy.
        let is_waiting = accepts_chunks && awaits_feed && !lacks_chunks;
        let backlog =
            self.timers.is_running(Timer::Admission).then_some((&self.backlog, is_waiting));
        let sources = (&self.pool, &mut self.fetcher.retry_budget);
        let deadline = self.feed.advance_refills(&self.state, &mut self.events, sources, backlog);
        self.timers.set_deadline(Timer::Refill, deadline);
        if !self.fetcher.missing.is_empty()
            || self.reconciler.is_slow(now)
            || self.state.progress.is_lagging()
            || self.state.is_authority()
            || self.feed.is_searching(now)
        {
            self.poller.follow_mirrors(&self.state, &mut self.events);
        }
    }

    fn advance_reconciliation(&mut self) {
        if self.reconciler.advance(&self.state, &mut self.events, self.feed.get_first_parent()) {
            self.feed.discard_first_stripe(&mut self.pool);
        }
        while let Some(number) = self.reconciler.poll_failed_guess() {
            self.feed.record_failed_guess(number);
        }
        while let Some(resolution) = self.reconciler.poll_resolution() {
            match resolution {
                Resolution::Complete(chunks, header, updates) => {
                    self.state.progress.prefetched.insert(header.number);
                    self.stages.enter_stage(&self.state, header.number, Stage::Store);
                    // The children then wait neither for this node's disk nor for hashing.
                    if !self.feed.list_first_children().is_empty() {
                        self.events.start_job(Job::CacheUpdates(header, Payload::Hashed(updates)));
                    }
                    self.accept_chunks(chunks, 1.0);
                }
                Resolution::NeedsChunks(checkpoint) => {
                    self.events.counters.checkpoints_from_chunks += 1;
                    let number = checkpoint.manifest().header.number;
                    self.feed.record_fallback(&self.state, &mut self.events, number);
                    self.add_missing_chunks(checkpoint);
                }
            }
        }
        while let Some((mut chunks, header)) =
            self.incomplete.poll_complete(&self.state, &mut self.pool)
        {
            let chunk_count = chunks.len() as f64;
            if self.reconciler.cancel_attempt(header.number) {
                self.events.counters.checkpoints_from_feed += 1;
            } else {
                chunks = self.take_missing_chunks(chunks);
            }
            let share = chunks.len() as f64 / chunk_count;
            self.accept_chunks(chunks, share);
        }
        self.timers
            .set_deadline(Timer::Reconciliation, self.reconciler.find_deadline(self.state.now()));
    }

    fn take_missing_chunks(&mut self, mut chunks: Vec<VerifiedChunk>) -> Vec<VerifiedChunk> {
        chunks.retain(|chunk| self.fetcher.remove_chunk(&mut self.events, chunk.position()));
        chunks
    }

    /// An authority builds each checkpoint itself, and a feed parent pushes it.
    fn find_window_demand(&self) -> Option<WindowDemand> {
        let first = self.state.progress.verified.number.next();
        let delay = if !is_recent(first, self.state.progress.target) {
            Duration::ZERO
        } else if self.state.is_authority() && !self.state.progress.is_lagging() {
            TUNING.probe_timeout / 2
        } else if self.feed.is_push_pending(first) && !self.feed.is_first_parent_silent(&self.state)
        {
            TUNING.timeout_margin + 2 * self.state.peers.estimate_link_delay()
        } else {
            Duration::ZERO
        };
        (self.has_manifest_capacity() && self.is_supported(first)).then_some(WindowDemand {
            first,
            delay,
            feed_parent: self.feed.get_first_parent().filter(|_| !self.state.progress.is_lagging()),
        })
    }

    /// Starts on the checkpoints of the backlog that have come within the reorder window.
    fn admit_checkpoints(&mut self) {
        self.timers.set_deadline(Timer::Admission, None);
        while !self.is_fetching_snapshot()
            && let Some((checkpoint, verified_at)) = self.backlog.front().cloned()
            && self.is_in_reorder_window(&checkpoint.manifest().header)
            && !self.await_feed(&checkpoint, verified_at)
        {
            self.backlog.pop_front();
            let (state, events, manifest) = (&self.state, &mut self.events, checkpoint.manifest());
            self.feed.admit_checkpoint(state, events, &self.pool, (manifest, verified_at));
            self.stages.enter_stage(state, manifest.header.number, Stage::Correction);
            let guess = self.pool.take_guess(&manifest.cut, state.now());
            if manifest.chunks.is_empty() {
                self.record_delivery(0, 1.0);
            } else if state.is_authority() {
                self.add_missing_chunks(checkpoint);
            } else {
                self.incomplete.record_guess(state, &checkpoint, &guess);
                let may_reconcile = !self.feed.is_sketch_slow(state, manifest.header.number);
                self.reconciler.start_attempt(state, events, (checkpoint, guess), may_reconcile);
            }
        }
    }

    /// Returns whether `checkpoint` has to wait for its feed.
    fn await_feed(&mut self, checkpoint: &CertifiedCheckpoint, verified_at: Duration) -> bool {
        let deadline = self.feed.await_checkpoint(
            &self.state,
            &self.pool,
            (checkpoint.manifest(), verified_at),
        );
        // The feed of a lagging mirror may take seconds, in case its link is full. A spare link obtains the
        // chunks before a read fails.
        let latest = verified_at + TUNING.probe_timeout / 2 + self.state.estimate_jitter();
        let deadline = match self.fetcher.has_spare_link(&self.state) {
            true => find_next_deadline(self.state.now(), [deadline.map(|time| time.min(latest))]),
            false => deadline,
        };
        self.timers.set_deadline(Timer::Admission, deadline);
        deadline.is_some()
    }

    fn add_missing_chunks(&mut self, checkpoint: CertifiedCheckpoint) {
        if checkpoint.manifest().header.number > self.state.progress.stored.number {
            let items = checkpoint.list_chunks().map(Item::Chunk);
            self.fetcher.missing.add_items(items, self.state.now());
        }
    }

    /// The next checkpoint always qualifies, whatever its size.
    fn is_in_reorder_window(&self, header: &CheckpointHeader) -> bool {
        let stored = self.state.progress.get_base();
        header.number <= stored.number.next()
            || (!self.store_queue.is_full()
                && !self.fetcher.is_beyond_lookahead(&self.state, header.number)
                && self.store_queue.has_space_through(header, stored)
                && header.cumulative_byte_count - stored.cumulative_byte_count
                    <= TUNING.reorder_window_bytes
                && header.cumulative_chunk_count - stored.cumulative_chunk_count
                    <= TUNING.derive_reorder_window_length() as u64)
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::{CUT_INTERVAL, Now, testing::create_feed_batch};

    use super::*;
    use crate::fetch::tests::create_state;

    /// A mirror with a hung disk admits no checkpoint, and in time receives no batch.
    #[test]
    fn pooled_batch_expires_without_any_input() {
        let state = create_state(&[]);
        let mut machine =
            SyncMachine::new(state.config, state.progress.stored, state.clock.reading);
        let batch = create_feed_batch(1, Vec::new());
        machine.pool.add_batch(&batch, Vec::new(), Duration::ZERO);
        let retention = CUT_INTERVAL * TUNING.feed_horizon as u32;
        let mut now = Duration::ZERO;
        while now < retention {
            assert!(machine.pool.find_batch(batch.commitment).is_some(), "evicted at {now:?}");
            now = machine.get_deadline();
            machine.advance(Now { monotonic: now, unix_ms: 0 });
        }
        assert_eq!(machine.pool.find_batch(batch.commitment), None);
    }
}

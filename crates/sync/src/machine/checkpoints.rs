//! A checkpoint's way to the store: its manifest is verified, it is admitted to the reorder window, the
//! live or the range path supplies its chunks, and the store reports it durable.

use std::time::Duration;

use quorumsync_types::{
    CUT_INTERVAL, CheckpointHeader, CheckpointProof, VerifiedChunk, VerifiedWindow,
};

use super::SyncMachine;
use crate::{
    Job, Payload, StoreReport, WriteReport,
    fetch::{Item, SnapshotDownload, WindowDemand},
    live::{FeedPool, LateFeedDecision, MAX_FEED_WAIT, Resolution},
    progress::is_recent,
    timers::Timer,
    tuning::TUNING,
    verification::CertifiedCheckpoint,
};

impl SyncMachine {
    /// Tells whether more manifests fit in memory and on disk.
    pub(super) fn has_manifest_capacity(&self) -> bool {
        let progress = &self.state.progress;
        self.snapshot.as_ref().is_none_or(SnapshotDownload::has_window_capacity)
            && progress.count_pending_checkpoints() < TUNING.reorder_window_length as u64 / 2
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
            && self.relay.child_count() > 0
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
        self.feed_delay.record_delivery(&self.state, checkpoint_count);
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
        self.feed_delay.set_parent(&self.state, self.subscription.parent());
        self.feed_delay.record_link_rate(&self.state, self.fetcher.take_reply_rate());
        let is_waiting = !self.backlog.is_empty() && self.subscription.parent().is_some();
        let may_hedge = self.fetcher.retry_budget.is_available(&self.state)
            && !self.feed_delay.is_delayed(&self.state);
        self.feed_congestion.observe_link(
            &self.state,
            (is_waiting, !self.fetcher.missing.is_empty()),
            may_hedge,
        );
        self.admit_checkpoints();
        self.advance_reconciliation();
        self.apply_events();
        let deadline = self.repairer.advance(&mut self.events, &self.fetcher.missing, now);
        self.timers.set_deadline(Timer::Repair, deadline);

        let windows = [self.find_window_demand(), self.repairer.get_window_demand()];
        let accepts_chunks = !self.store_queue.is_full() && !self.store_queue.is_disk_full();
        let limit =
            self.feed_delay.limit_downloads(&self.state, self.fetcher.get_in_flight_bytes());
        self.fetcher.limit_chunk_requests(limit);
        let deadline = self.fetcher.advance(&self.state, &mut self.events, windows, accepts_chunks);
        self.timers.set_deadline(Timer::Fetch, deadline);

        let is_held_back =
            accepts_chunks && (limit.is_some() || self.timers.is_running(Timer::Admission));
        let relay_depth =
            (self.relay.child_count() > 0).then(|| self.subscription.get_ancestors().len());
        let parent = self.subscription.parent();
        if self.parent_timeout.review_parent(&self.state, parent, is_held_back, relay_depth) {
            self.subscription.replace_parent(&self.state, &mut self.events);
        }

        let is_link_wide = self.feed_delay.is_link_wide(&self.state);
        let progress = &mut self.state.progress;
        let lacks_manifests = windows[0].is_some() && progress.verified.number < progress.target;
        let lacks_chunks = self.reconciler.has_attempts() || !self.fetcher.missing.is_empty();
        let awaits_feed =
            (is_link_wide || progress.is_lagging()) && self.timers.is_running(Timer::Admission);
        let is_awaiting = accepts_chunks && (lacks_manifests || lacks_chunks || awaits_feed);
        progress.set_awaiting_peers(is_awaiting, now);
        // A parent decides how late its feed is, so it must not cost more than the largest deficit.
        // A narrow link does worse without a feed, and keeps it while it has anything else to download.
        // So does a short gap, which closes only if a feed supplies the new checkpoints.
        let is_gap_long = progress.count_pending_checkpoints() > TUNING.feed_horizon / 2;
        let may_leave = match is_link_wide {
            true => (awaits_feed || limit.is_some()) && (is_gap_long || !lacks_chunks),
            false => {
                awaits_feed
                    && !lacks_chunks
                    && self.feed_delay.estimate_start_time(&self.state).is_zero()
            }
        };
        if is_awaiting && may_leave && self.state.progress.is_deficit_at_cap() {
            self.subscription.suspend_feed(&self.state, &mut self.events);
        }
        if lacks_chunks
            || self.state.progress.is_lagging()
            || self.subscription.get_ancestors().is_empty()
        {
            self.poller.follow_mirrors(&self.state, &mut self.events);
        }
    }

    fn advance_reconciliation(&mut self) {
        if self.reconciler.advance(&self.state, &mut self.events, self.subscription.parent()) {
            self.pool = FeedPool::new(&self.state.config);
            self.relay.discard_retained_frames();
        }
        while let Some(number) = self.reconciler.poll_failed_guess() {
            self.subscription.record_failed_guess(&self.state, &mut self.events, number);
        }
        while let Some(resolution) = self.reconciler.poll_resolution() {
            match resolution {
                Resolution::Complete(chunks, header, updates) => {
                    self.state.progress.prefetched.insert(header.number);
                    // The children then wait neither for this node's disk nor for hashing.
                    if self.relay.child_count() > 0 {
                        self.events.start_job(Job::CacheUpdates(header, Payload::Hashed(updates)));
                    }
                    self.accept_chunks(chunks, 1.0);
                }
                Resolution::NeedsChunks(checkpoint) => {
                    self.events.counters.checkpoints_from_chunks += 1;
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
            TUNING.feed_timeout / 2
        } else if self.subscription.get_pushed_through().is_some_and(|number| number < first) {
            // A narrow link waits for its feed anyway, and each reply would delay another chain.
            let is_chained = self.feed_delay.is_link_narrow(&self.state)
                && self.subscription.is_streaming(self.state.now());
            TUNING.timeout_margin
                + self.state.estimate_jitter()
                + CUT_INTERVAL * u32::from(is_chained)
        } else {
            Duration::ZERO
        };
        (self.has_manifest_capacity() && self.is_supported(first)).then_some(WindowDemand {
            first,
            delay,
            feed_parent: self.subscription.parent(),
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
            if manifest.header.number == checkpoint.window().last_number() {
                self.relay.push_window(state, events, checkpoint.window());
            }
            let guess = self.pool.take_guess(&manifest.cut, state.now());
            // In a chain of narrow links, another peer's manifest often precedes the parent's push.
            let is_complete = guess.update_count() >= manifest.header.update_count as usize;
            let is_link_busy = self.feed_congestion.is_busy(state)
                || self.feed_delay.estimate_start_time(state) > MAX_FEED_WAIT
                || self.feed_delay.is_link_narrow(state)
                    && (is_complete || !self.fetcher.missing.is_empty());
            self.subscription.score_checkpoint(
                state,
                events,
                (manifest, guess.update_count()),
                is_link_busy,
            );
            if manifest.chunks.is_empty() {
                self.record_delivery(0, 1.0);
            } else if state.is_authority() {
                self.add_missing_chunks(checkpoint);
            } else {
                self.incomplete.record_guess(state, &checkpoint, &guess);
                self.reconciler.start_attempt(state, events, checkpoint, guess);
            }
        }
    }

    /// Returns whether `checkpoint` has to wait for its feed.
    fn await_feed(&mut self, checkpoint: &CertifiedCheckpoint, verified_at: Duration) -> bool {
        let (state, manifest) = (&self.state, checkpoint.manifest());
        let (number, update_count) =
            (manifest.header.number, manifest.header.update_count as usize);
        let missing_count = update_count.saturating_sub(self.pool.count_updates(&manifest.cut));
        // Slow start on a long path outlasts the wait, and would begin again with the next parent.
        if missing_count == 0
            || self.feed_delay.estimate_start_time(state) > MAX_FEED_WAIT
            || self.subscription.get_pushed_through().is_none_or(|last| last >= number)
        {
            return false;
        }
        let is_idle = self.fetcher.missing.is_empty() && self.reconciler.is_idle();
        let may_hedge = (is_idle || !self.feed_delay.is_delayed(state))
            && self.fetcher.retry_budget.is_available(state)
            && self.feed_delay.has_room_for_hedge(state, manifest.count_chunk_bytes());
        let is_streaming = self.subscription.is_streaming(state.now());
        match self.feed_congestion.decide_on_checkpoint(
            state,
            (number, verified_at),
            (is_streaming, self.feed_delay.is_link_narrow(state)),
            may_hedge,
        ) {
            LateFeedDecision::Fetch => {}
            LateFeedDecision::Hedge => self
                .fetcher
                .retry_budget
                .charge_bytes((manifest.count_chunk_bytes() * missing_count / update_count) as u64),
            LateFeedDecision::ReplaceParent => {
                self.subscription.replace_parent(state, &mut self.events)
            }
            LateFeedDecision::WaitUntil(deadline) => {
                self.timers.set_deadline(Timer::Admission, deadline);
                return true;
            }
        }
        false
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
                    <= TUNING.reorder_window_length as u64)
    }
}

//! A checkpoint's way to the store: its manifest is verified, it enters the reorder window, the
//! live or the range path supplies its chunks, and the store reports it durable.

use std::time::Duration;

use quorumsync_types::{CheckpointHeader, CheckpointProof, VerifiedChunk, VerifiedWindow};

use super::SyncMachine;
use crate::{
    Job, Payload, StoreReport,
    live::{FeedPool, Resolution},
    range::{REORDER_WINDOW_BYTES, REORDER_WINDOW_CHUNKS},
    store_queue::StoreQueue,
    verification::CertifiedCheckpoint,
};

/// No further manifests are requested while this many are in memory.
const MAX_PENDING_CHECKPOINTS: u64 = 2048;
/// How long a feed parent's push may trail another peer's advertisement.
const PUSH_DELAY: Duration = Duration::from_millis(150);
/// The same for an authority's own builder.
const BUILD_DELAY: Duration = Duration::from_millis(500);

impl SyncMachine {
    /// Tells whether more manifests fit in memory and on disk.
    pub(super) fn has_manifest_capacity(&self) -> bool {
        let progress = &self.context.progress;
        self.bootstrap.is_none()
            && progress.count_pending_checkpoints() < MAX_PENDING_CHECKPOINTS
            && progress.count_pending_bytes() < 2 * REORDER_WINDOW_BYTES
            && self.store_queue.has_space_through(&progress.verified, &progress.stored)
    }

    /// Returns `false`, and drops `window`, unless it extends the verified manifests.
    pub(super) fn extend_manifests(&mut self, window: &VerifiedWindow) -> bool {
        let context = &mut self.context;
        let next = context.progress.verified.number.next();
        if self.bootstrap.is_some()
            || self.fork.get_forked_at().is_some()
            || !(window.first_number()..=window.last_number()).contains(&next)
        {
            return false;
        }
        let parent_digest = context.progress.verified.compute_digest();
        if !window.manifests().iter().any(|child| child.header.parent_digest == parent_digest) {
            let checkpoint = CheckpointProof::build(next, window.manifests(), window.certificate());
            self.fork.record_conflict(context, checkpoint);
            return false;
        }
        context.progress.record_verified(window.certificate().header, context.clock.now);
        self.windows.withdraw_obsolete_requests(context);
        let checkpoints = CertifiedCheckpoint::list_in_window(window);
        self.backlog
            .extend(checkpoints.filter(|checkpoint| checkpoint.manifest().header.number >= next));
        self.relay.push_window(context, window);
        self.store_queue.push_window(window.clone());
        true
    }

    pub(super) fn store_checkpoint(&mut self, window: VerifiedWindow, chunks: Vec<VerifiedChunk>) {
        self.context.progress.raise_target(window.last_number(), self.context.clock.now);
        if self.store_queue.is_full() || self.fork.get_forked_at().is_some() {
            return;
        }
        if self.has_manifest_capacity()
            && self.extend_manifests(&window)
            && self.relay.child_count() > 0
            && let [manifest] = window.manifests()
            && chunks.len() == manifest.chunks.len().max(1)
        {
            self.context.start_job(Job::CacheUpdates(
                Box::new(manifest.header),
                Payload::Chunks(chunks.clone()),
            ));
        }
        self.admit_checkpoints();
        for chunk in chunks {
            if self.downloader.missing.remove_chunk(chunk.position()) {
                self.accept_chunk(chunk);
            }
        }
    }

    pub(super) fn accept_chunk(&mut self, chunk: VerifiedChunk) {
        let context = &mut self.context;
        if chunk.position().checkpoint <= context.progress.stored.number {
            context.counters.chunks_repaired += 1;
        }
        self.store_queue.push_chunk(chunk);
    }

    fn accept_payload(&mut self, chunks: Vec<VerifiedChunk>) {
        for chunk in chunks {
            self.context.progress.record_chunk_bytes(chunk.bytes().len());
            self.accept_chunk(chunk);
        }
    }

    pub(super) fn handle_store_report(&mut self, mut report: StoreReport) {
        let (context, missing) = (&mut self.context, &mut self.downloader.missing);
        self.store_queue.handle_report(context, &mut report);
        if let Some(checkpoint) = report.conflicting_checkpoint.take() {
            self.fork.record_conflict(context, checkpoint);
        }
        missing.remove_checkpoints(context.progress.stored.number.next()..=report.stored.number);
        for &position in &report.held_chunks {
            missing.remove_chunk(position);
        }
        context.progress.record_stored(report.stored, context.clock.now);
        self.advertiser.handle_report(&report);
        self.set_pruned_through(report.pruned_through);
        self.repairer.damaged_item_count = report.damaged_item_count;
    }

    pub(super) fn advance_downloads(&mut self) {
        self.bootstrap
            .take_if(|bootstrap| bootstrap.advance(&mut self.context, &mut self.store_queue));
        self.admit_checkpoints();
        let feed_parent = self.subscription.parent();
        let warm_up_through = self.subscription.get_warm_up_through();
        if self.reconciler.advance(&mut self.context, feed_parent, warm_up_through) {
            self.pool = FeedPool::new(&self.context.config);
            self.relay.discard_retained_frames();
        }
        while let Some(number) = self.reconciler.poll_poor_guess() {
            self.subscription.record_poor_guess(&mut self.context, number);
        }
        while let Some(resolution) = self.reconciler.poll_resolution() {
            match resolution {
                Resolution::Complete(chunks, header, updates) => {
                    // The children then wait neither for this node's disk nor for hashing.
                    if self.relay.child_count() > 0 {
                        self.context.start_job(Job::CacheUpdates(header, Payload::Hashed(updates)));
                    }
                    self.accept_payload(chunks);
                }
                Resolution::NeedsChunks(checkpoint) => {
                    self.context.counters.checkpoints_from_chunks += 1;
                    self.add_missing_chunks(checkpoint);
                }
            }
        }
        self.accept_late_feed();

        let next = self.context.progress.verified.number.next();
        let (first, delay) =
            (self.has_manifest_capacity().then_some(next), self.get_window_delay());
        let context = &mut self.context;
        self.windows.advance(context, first, delay);
        self.downloader.expire_requests(context);
        if !self.store_queue.is_full() && !self.store_queue.is_disk_full() {
            self.repairer.advance(context, &self.downloader.missing);
            self.downloader.send_requests(context, feed_parent);
        }
        if !self.downloader.missing.is_empty() {
            context.progress.lacked_chunks_at = Some(context.clock.now);
        }
        let is_waiting = self.windows.is_waiting_for(next)
            || self.reconciler.has_attempts()
            || !self.downloader.missing.is_empty();
        context.progress.set_waiting_for_peers(is_waiting, context.clock.now);
    }

    fn accept_late_feed(&mut self) {
        while let Some((mut chunks, header)) =
            self.incomplete.poll_complete(&self.context, &mut self.pool)
        {
            if self.reconciler.cancel_attempt(header.number) {
                self.context.counters.checkpoints_from_feed += 1;
            } else {
                chunks.retain(|chunk| self.downloader.missing.remove_chunk(chunk.position()));
            }
            self.accept_payload(chunks);
        }
    }

    /// Returns how long to wait for a checkpoint to arrive unasked.
    fn get_window_delay(&self) -> Duration {
        if self.context.progress.is_lagging() {
            Duration::ZERO
        } else if self.context.is_authority() {
            BUILD_DELAY
        } else if self.subscription.expects_push(self.context.progress.verified.number.next()) {
            PUSH_DELAY
        } else {
            Duration::ZERO
        }
    }

    /// Starts on the checkpoints of the backlog that have come within the reorder window.
    fn admit_checkpoints(&mut self) {
        let stored = self.context.progress.stored;
        while let Some(checkpoint) = self.backlog.pop_front_if(|checkpoint| {
            is_in_reorder_window(&checkpoint.manifest().header, &stored, &self.store_queue)
        }) {
            let (context, manifest) = (&mut self.context, checkpoint.manifest());
            let guess = self.pool.take_guess(&manifest.cut, context.clock.now);
            self.subscription.score_checkpoint(context, manifest, guess.update_count());
            if context.is_authority() {
                self.add_missing_chunks(checkpoint);
            } else if !manifest.chunks.is_empty() {
                self.incomplete.record_guess(context, &checkpoint, &guess);
                self.reconciler.start_attempt(context, checkpoint, guess);
            }
        }
    }

    fn add_missing_chunks(&mut self, checkpoint: CertifiedCheckpoint) {
        if checkpoint.manifest().header.number > self.context.progress.stored.number {
            self.downloader.missing.add_chunks(checkpoint.list_chunks(), self.context.clock.now);
        }
    }
}

/// The next checkpoint always qualifies, whatever its size.
fn is_in_reorder_window(
    header: &CheckpointHeader,
    stored: &CheckpointHeader,
    store_queue: &StoreQueue,
) -> bool {
    header.number <= stored.number.next()
        || (store_queue.has_space_through(header, stored)
            && header.cumulative_byte_count.saturating_sub(stored.cumulative_byte_count)
                <= REORDER_WINDOW_BYTES
            && header.cumulative_chunk_count.saturating_sub(stored.cumulative_chunk_count)
                <= REORDER_WINDOW_CHUNKS as u64)
}

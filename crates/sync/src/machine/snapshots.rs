//! Connects a [`SnapshotDownload`] to the fetcher, the advertiser and the store.

use std::time::Duration;

use bytes::Bytes;
use quorumsync_types::{CheckpointNumber, DataRequest, Lane, NodeId, SnapshotOffer, SnapshotPart};

use super::SyncMachine;
use crate::{
    fetch::{Key, LogCache, SnapshotDownload, SnapshotEvent, locate_snapshot_part},
    live::Reconciler,
};

/// When a mirror may leave history out.
#[derive(Clone, Copy, Debug)]
pub(super) struct SnapshotPolicy {
    /// It skips a gap that is longer than this.
    retention: Option<Duration>,
    /// Whether it has looked for a snapshot since it was last current.
    has_searched: bool,
}

impl SyncMachine {
    /// Makes a mirror start from a peer's snapshot if its store is empty. With a `retention`, it also
    /// skips to a snapshot that is more than that much newer than its store. Call it before any input.
    pub fn start_from_snapshot(&mut self, retention: Option<Duration>) {
        self.snapshot_policy = Some(SnapshotPolicy { retention, has_searched: false });
        self.advance_snapshot();
    }

    /// A used store is not empty, even if damage keeps it at genesis, and its outage began no earlier
    /// than `held_timestamp_ms`. Call it before [`Self::start_from_snapshot`].
    pub fn set_store_used(&mut self, is_used: bool, held_timestamp_ms: u64) {
        self.store_queue.held_timestamp_ms = held_timestamp_ms;
        self.store_queue.is_store_used = is_used;
    }

    pub(super) fn is_awaiting_snapshot(&self) -> bool {
        self.snapshot.as_ref().is_some_and(|download| download.is_blocking(&self.state))
    }

    /// Tells whether the store must not be given any log data yet.
    pub(super) fn is_fetching_snapshot(&self) -> bool {
        self.snapshot.as_ref().is_some_and(SnapshotDownload::is_fetching)
    }

    /// Returns `None` once the store has the snapshot.
    pub(super) fn get_log_cache(&mut self) -> Option<&mut LogCache> {
        let download =
            self.snapshot.as_mut().filter(|download| download.is_blocking(&self.state))?;
        Some(&mut download.log)
    }

    pub(super) fn advance_snapshot(&mut self) {
        self.start_snapshot_search();
        if self.snapshot.take_if(|download| download.has_ended(&self.state)).is_some() {
            self.advertiser.remove_snapshot_parts();
        }
        if let Some(download) = &mut self.snapshot {
            download.advance(&self.state, &mut self.events);
        }
        self.fetcher.headers.snapshot_number =
            self.snapshot.as_ref().and_then(SnapshotDownload::find_unanchored_number);
        self.apply_snapshot_events();
    }

    /// `offer` is `None` for a refusal. Returns whether the reply was requested.
    pub(super) fn handle_snapshot_offer(
        &mut self,
        peer: NodeId,
        mut offer: Option<SnapshotOffer>,
    ) -> bool {
        let Some(download) = &mut self.snapshot else { return false };
        if let Some(proof) = offer.as_ref().and_then(|offer| download.find_conflict(offer)) {
            self.fork.handle_proof(&self.state, &mut self.events, peer, Box::new(proof));
            offer = None;
        }
        download.handle_offer(&self.state, &mut self.events, peer, offer)
    }

    /// `bytes` is `None` for a refusal. Returns whether the reply was requested.
    pub(super) fn handle_snapshot_part(
        &mut self,
        peer: NodeId,
        (number, part): (CheckpointNumber, SnapshotPart),
        bytes: Option<Bytes>,
    ) -> bool {
        let position = locate_snapshot_part(number, part);
        let request = DataRequest::SnapshotPart { checkpoint: number, part };
        let id = (Key::Chunk(position), peer);
        if !self.fetcher.has_exact_request(&request, peer)
            && !self.fetcher.take_expired_request(id, |expired| *expired == request)
        {
            return false;
        }
        let (Some(download), Some(bytes)) = (&mut self.snapshot, bytes) else {
            self.snapshot.iter_mut().for_each(|download| download.remove_source(peer));
            if let Some(peer) = self.state.peers.get_mut(peer) {
                peer.extra_chunks.remove_checkpoint(position.checkpoint);
            }
            return self.fetcher.handle_refusal(
                &self.state,
                &mut self.events,
                Key::Chunk(position),
                peer,
            );
        };
        if self.fetcher.complete_chunk(&self.state, &mut self.events, peer, position)
            && self.fork.get_forked_at().is_none()
        {
            let byte_count = bytes.len();
            download.add_part(&self.state, &mut self.events, peer, part, bytes);
            // For the required pace, a part counts as a checkpoint.
            self.record_delivery(byte_count, 1.0);
            // A complete snapshot must be queued before the next window is.
            self.apply_snapshot_events();
        }
        true
    }

    /// The local clock only suggests a search. Certified timestamps decide whether anything is skipped.
    fn start_snapshot_search(&mut self) {
        let (stored, unix_ms) = (self.state.progress.stored, self.state.clock.reading.unix_ms);
        let Some(policy) = &mut self.snapshot_policy else { return };
        let min_timestamp_ms = match policy.retention {
            _ if stored.number == CheckpointNumber::GENESIS && !self.store_queue.is_store_used => 0,
            Some(retention) => (stored.timestamp_ms.max(self.store_queue.held_timestamp_ms))
                .saturating_add(retention.as_millis() as u64 + 1),
            None => return,
        };
        // Writes that were queued before the search can still advance the store.
        if let Some(download) = &mut self.snapshot {
            return download.set_min_timestamp(min_timestamp_ms);
        }
        let is_outdated = min_timestamp_ms <= unix_ms
            && (min_timestamp_ms == 0 || self.state.progress.is_lagging());
        if is_outdated && !policy.has_searched {
            self.snapshot = Some(SnapshotDownload::new(min_timestamp_ms, self.state.now()));
            self.state.peers.iter().for_each(|peer| self.events.dial_lane(peer.id, Lane::Bulk));
        }
        policy.has_searched = is_outdated;
    }

    fn apply_snapshot_events(&mut self) {
        for event in self.snapshot.as_mut().map(SnapshotDownload::take_events).unwrap_or_default() {
            match event {
                SnapshotEvent::Restart(header) => {
                    self.state.progress.restart_from(header.map(|header| *header));
                    self.fetcher.missing = Default::default();
                    self.reconciler = Reconciler::default();
                    self.backlog.clear();
                    self.advertiser.remove_snapshot_parts();
                }
                SnapshotEvent::Missing(items) => {
                    self.fetcher.missing.add_items(items, self.state.now())
                }
                SnapshotEvent::Offered(id, positions) => {
                    if let Some(peer) = self.state.peers.get_mut(id) {
                        positions
                            .into_iter()
                            .for_each(|position| peer.extra_chunks.insert(position));
                    }
                }
                SnapshotEvent::Verified(position) => self.advertiser.announce_chunk(position),
                SnapshotEvent::Complete(snapshot, windows) => {
                    self.store_queue.push_snapshot(snapshot);
                    windows.into_iter().for_each(|window| self.store_queue.push_window(window));
                }
            }
        }
    }
}

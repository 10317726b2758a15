//! Chooses a peer's snapshot to start from, and verifies its parts.
//!
//! Nodes with equal settings take snapshots at the same checkpoints, so a snapshot usually has many
//! sources, and mirrors that start together choose the same one. Its parts are then fetched, advertised
//! and served like chunks. The manifests after it load meanwhile, so the chunks follow the last part at once.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, ChunkPosition, DataRequest, ForkProof, IncidentKind,
    InvalidData, NodeId, Snapshot, SnapshotAssembler, SnapshotOffer, SnapshotPart, SyncMessage,
    VerifiedWindow,
};

use super::{Item, LogCache, locate_snapshot_part};
use crate::{
    events::{Event, Events},
    state::State,
    tuning::TUNING,
};

/// What the machine has to do for a [`SnapshotDownload`].
#[derive(Debug)]
pub(crate) enum SnapshotEvent {
    /// Drop whatever is missing, stop advertising parts, and continue after this snapshot, if any.
    Restart(Option<Box<CheckpointHeader>>),
    Missing(Vec<Item>),
    /// The peer has these parts.
    Offered(NodeId, Vec<ChunkPosition>),
    /// This part can be served.
    Verified(ChunkPosition),
    /// Store the snapshot, and then the windows.
    Complete(Box<Snapshot>, Vec<VerifiedWindow>),
}

#[derive(Debug)]
struct Candidate {
    assembler: SnapshotAssembler,
    sources: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    CollectingOffers,
    Downloading,
    /// The parts stay in memory while peers request them.
    Complete,
    /// The authorities have no suitable snapshot, so the history is short.
    Unnecessary,
}

#[derive(Debug)]
pub(crate) struct SnapshotDownload {
    /// Older snapshots are of no use.
    min_timestamp_ms: u64,
    phase: Phase,
    /// When the phase began, or a part was last received or served.
    active_at: Duration,
    /// When an honest authority was last among the connected sources.
    vouched_at: Duration,
    failed_round_count: u32,
    /// The verified parts of the last failed round, in case the next one chooses the same snapshot.
    previous_assembler: Option<SnapshotAssembler>,
    /// The peers that were asked for an offer in this round, and whether each has answered.
    has_answered: BTreeMap<NodeId, bool>,
    /// Offers of a closed era that await their anchors. Until then they count as no answer.
    unanchored_offers: BTreeMap<NodeId, SnapshotOffer>,
    /// After the offers are collected, only the chosen one.
    candidates: BTreeMap<CheckpointNumber, Candidate>,
    /// Key parts that arrived before the one that holds their digest, with their senders.
    unverified: BTreeMap<SnapshotPart, (NodeId, Bytes)>,
    /// What arrived before the chosen snapshot was stored.
    pub log: LogCache,
    events: Vec<SnapshotEvent>,
}

impl SnapshotDownload {
    pub fn new(min_timestamp_ms: u64, now: Duration) -> Self {
        Self {
            min_timestamp_ms,
            phase: Phase::CollectingOffers,
            active_at: now,
            vouched_at: now,
            failed_round_count: 0,
            previous_assembler: None,
            has_answered: BTreeMap::new(),
            unanchored_offers: BTreeMap::new(),
            candidates: BTreeMap::new(),
            unverified: BTreeMap::new(),
            log: LogCache::default(),
            events: Vec::new(),
        }
    }

    /// Drops the snapshots before `timestamp_ms`, unless one is already complete.
    pub fn set_min_timestamp(&mut self, timestamp_ms: u64) {
        self.min_timestamp_ms = timestamp_ms;
        if self.is_fetching() {
            self.candidates
                .retain(|_, candidate| candidate.assembler.header().timestamp_ms >= timestamp_ms);
        }
    }

    pub fn take_events(&mut self) -> Vec<SnapshotEvent> {
        std::mem::take(&mut self.events)
    }

    /// Tells whether the store has yet to obtain a snapshot.
    pub fn is_blocking(&self, state: &State) -> bool {
        let stored_through = state.progress.stored.number;
        match self.phase {
            Phase::CollectingOffers | Phase::Downloading => true,
            Phase::Complete => self.candidates.keys().any(|&number| stored_through < number),
            Phase::Unnecessary => false,
        }
    }

    /// Tells whether neither this replica nor a peer has any further use for the download.
    pub fn has_ended(&self, state: &State) -> bool {
        let is_idle = self.active_at + TUNING.request_expiry <= state.now();
        !self.is_blocking(state) && (self.phase == Phase::Unnecessary || is_idle)
    }

    pub fn advance(&mut self, state: &State, events: &mut Events) {
        let (now, eras) = (state.now(), &state.config.eras);
        let is_decided = |_: &NodeId, offer: &mut SnapshotOffer| {
            self.phase != Phase::CollectingOffers
                || !eras.lacks_anchor(offer.checkpoint.get_header())
        };
        for (peer, offer) in Vec::from_iter(self.unanchored_offers.extract_if(.., is_decided)) {
            self.handle_offer(state, events, peer, Some(offer));
        }
        if self.is_vouched(state) {
            self.vouched_at = now;
        }
        let has_stalled = self.compute_stall_deadline() <= now;
        let has_no_source = self.candidates.values().all(|candidate| candidate.sources.is_empty());
        if self.phase == Phase::Downloading && (has_stalled || has_no_source) {
            for &source in self.candidates.values().flat_map(|candidate| &candidate.sources) {
                events.emit(Event::Timeout(source));
            }
            *self = Self {
                failed_round_count: self.failed_round_count + 1,
                previous_assembler: self
                    .candidates
                    .pop_first()
                    .map(|(_, candidate)| candidate.assembler),
                events: vec![SnapshotEvent::Restart(None)],
                ..Self::new(self.min_timestamp_ms, now)
            };
        } else if self.phase == Phase::CollectingOffers {
            self.choose_snapshot(state, has_stalled);
        }
        if self.phase == Phase::CollectingOffers && has_stalled {
            self.has_answered.retain(|_, has_answered| *has_answered);
            self.active_at = now;
        }
        state.list_usable_peers().for_each(|peer| self.request_offer(events, peer.id));
    }

    /// Each failure allows more time, for thin links. An honest source delivers or refuses in the end, so
    /// the short timeout runs only while none is connected.
    fn compute_stall_deadline(&self) -> Duration {
        let factor = 1 + self.failed_round_count;
        (self.active_at.max(self.vouched_at) + TUNING.request_expiry * factor)
            .min(self.active_at + TUNING.long_period * factor)
    }

    /// Tells whether an honest authority is among the connected sources of the chosen snapshot.
    fn is_vouched(&self, state: &State) -> bool {
        let sources = self.candidates.values().flat_map(|candidate| &candidate.sources);
        let sources = sources.filter(|&&id| {
            self.has_answered.get(&id) == Some(&true)
                && state.peers.get(id).is_some_and(|peer| peer.is_usable(state.now()))
        });
        self.phase == Phase::Downloading && includes_honest(state, sources)
    }

    /// Asks `peer` once in each round.
    pub fn request_offer(&mut self, events: &mut Events, peer: NodeId) {
        if self.is_fetching() {
            self.has_answered.entry(peer).or_insert_with(|| {
                events.send_message(peer, SyncMessage::Request(DataRequest::SnapshotOffer));
                false
            });
        }
    }

    /// Returns an unverified proof if an earlier offer has the number of `offer` and another header.
    pub fn find_conflict(&self, offer: &SnapshotOffer) -> Option<ForkProof> {
        let header = offer.checkpoint.get_header();
        let known = self.candidates.get(&header.number)?.assembler.checkpoint();
        (known.get_header() != header).then(|| ForkProof([known.clone(), offer.checkpoint.clone()]))
    }

    /// `offer` is `None` for a refusal. Returns whether the reply was requested.
    pub fn handle_offer(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        offer: Option<SnapshotOffer>,
    ) -> bool {
        let Some(has_answered @ false) = self.has_answered.get_mut(&peer) else { return false };
        *has_answered = true;
        // A source that reconnects offers only its newest snapshot, but may still have the chosen one.
        let chosen_number = (self.candidates.iter())
            .find(|(_, candidate)| {
                self.phase == Phase::Downloading && candidate.sources.contains(&peer)
            })
            .map(|(&number, _)| number);
        self.remove_source(peer);
        let Some(offer) = offer else { return true };
        let header = *offer.checkpoint.get_header();
        if self.phase == Phase::CollectingOffers
            && header.number > state.progress.stored.number
            && header.timestamp_ms >= self.min_timestamp_ms
            && !self.candidates.contains_key(&header.number)
        {
            let eras = &state.config.eras;
            let assembler =
                SnapshotAssembler::new(offer.clone(), eras, state.config.genesis_account_count);
            match assembler.and_then(|assembler| eras.verify_anchor(&header).map(|()| assembler)) {
                Err(InvalidData::MissingAnchor(_)) => {
                    self.has_answered.insert(peer, false);
                    self.unanchored_offers.insert(peer, offer);
                }
                Ok(assembler) => {
                    let candidate = Candidate { assembler, sources: BTreeSet::new() };
                    self.candidates.insert(header.number, candidate);
                }
                Err(error) => events.report_invalid(peer, IncidentKind::UnsignedGarbage, error),
            }
        }
        let number = chosen_number.map_or(header.number, |number| number.min(header.number));
        if let Some(candidate) = self.candidates.get_mut(&number) {
            candidate.sources.insert(peer);
            if self.phase == Phase::Downloading {
                self.events.push(SnapshotEvent::Offered(peer, candidate.list_positions()));
            }
        }
        true
    }

    /// Returns the newest checkpoint of an offer that awaits its anchor, which takes the fewest headers.
    pub fn find_unanchored_number(&self) -> Option<CheckpointNumber> {
        self.unanchored_offers.values().map(|offer| offer.checkpoint.get_header().number).max()
    }

    /// Asks `peer` again once it is back, since its holdings are forgotten.
    pub fn handle_disconnect(&mut self, peer: NodeId) {
        self.has_answered.remove(&peer);
    }

    /// Notes that `peer` has refused a part, and so no longer has the snapshot.
    pub fn remove_source(&mut self, peer: NodeId) {
        for candidate in self.candidates.values_mut() {
            candidate.sources.remove(&peer);
        }
    }

    /// Takes a part that was missing, and verifies all parts that it can.
    pub fn add_part(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        part: SnapshotPart,
        bytes: Bytes,
    ) {
        let Some((&number, candidate)) = self.candidates.iter_mut().next() else { return };
        if !candidate.assembler.can_verify(part) {
            self.active_at = state.now();
        }
        self.unverified.insert(part, (peer, bytes));
        while let Some(&part) =
            self.unverified.keys().find(|&&part| candidate.assembler.can_verify(part))
            && let Some((sender, bytes)) = self.unverified.remove(&part)
        {
            self.events.push(match candidate.assembler.add_part(part, bytes) {
                Ok(()) => {
                    self.active_at = state.now();
                    SnapshotEvent::Verified(locate_snapshot_part(number, part))
                }
                Err(error) => {
                    candidate.sources.remove(&sender);
                    events.report_incident(sender, IncidentKind::UnsignedGarbage, error);
                    SnapshotEvent::Missing(vec![Item::SnapshotPart(number, part)])
                }
            });
        }
        if let Some(snapshot) = candidate.assembler.to_snapshot() {
            tracing::info!(checkpoint = %number, "starting from a snapshot");
            self.events
                .push(SnapshotEvent::Complete(Box::new(snapshot), self.log.windows().to_vec()));
            self.phase = Phase::Complete;
        }
    }

    /// Manifests are of no use until a snapshot is chosen.
    pub fn has_window_capacity(&self) -> bool {
        match self.phase {
            Phase::CollectingOffers => false,
            Phase::Downloading => self.log.has_window_capacity(),
            Phase::Complete | Phase::Unnecessary => true,
        }
    }

    pub fn is_fetching(&self) -> bool {
        matches!(self.phase, Phase::CollectingOffers | Phase::Downloading)
    }

    /// Returns the reply to `request` if it names a verified part or cached manifests.
    pub fn serve_request(&mut self, state: &State, request: &DataRequest) -> Option<SyncMessage> {
        let (checkpoint, part) = match *request {
            DataRequest::SnapshotPart { checkpoint, part } => (checkpoint, part),
            DataRequest::Window { first, .. } => return self.log.serve_window(first),
            _ => return None,
        };
        let bytes = self.candidates.get(&checkpoint)?.assembler.get_part(part)?.clone();
        if self.phase == Phase::Complete {
            self.active_at = state.now();
        }
        Some(SyncMessage::SnapshotPart { checkpoint, part, bytes })
    }

    /// Takes a snapshot as soon as an honest authority is among its sources, since others could offer a
    /// newer one and then deliver it slowly. Failing that, prefers the source that has failed least.
    fn choose_snapshot(&mut self, state: &State, has_stalled: bool) {
        let (eras, now) = (&state.config.eras, state.now());
        let ranks = self.candidates.iter().map(|(&number, Candidate { sources, .. })| {
            let peers = sources.iter().filter_map(|&id| state.peers.get(id));
            let failure_count = peers.map(|peer| peer.count_failures(now)).min();
            (includes_honest(state, sources.iter()), Reverse(failure_count), number)
        });
        let best = ranks.max();
        let answers =
            self.has_answered.iter().filter(|&(&peer, &done)| state.is_member(peer) && done);
        let has_quorum = answers.count() >= eras.get_committee().quorum()
            && self.active_at + TUNING.short_period / 2 <= now;
        // Faulty peers alone must not keep a young ledger's mirror retrying their snapshots.
        let sources = self.candidates.values().flat_map(|candidate| &candidate.sources);
        let is_hopeless = self.failed_round_count > 0 && !includes_honest(state, sources);
        match best {
            _ if has_quorum && (best.is_none() || is_hopeless) => self.phase = Phase::Unnecessary,
            Some((is_vouched, _, number)) if is_vouched || has_quorum || has_stalled => {
                self.start_download(number, now)
            }
            _ => {}
        }
    }

    fn start_download(&mut self, number: CheckpointNumber, now: Duration) {
        self.candidates.retain(|&other, _| other == number);
        (self.phase, self.active_at) = (Phase::Downloading, now);
        let candidate = self.candidates.get_mut(&number).expect("number is that of a candidate");
        let header = *candidate.assembler.header();
        if let Some(previous) =
            self.previous_assembler.take().filter(|previous| *previous.header() == header)
        {
            candidate.assembler = previous;
        }
        let (verified_parts, missing_parts): (Vec<_>, Vec<_>) = (candidate.assembler.list_parts())
            .partition(|&part| candidate.assembler.get_part(part).is_some());
        let items =
            missing_parts.into_iter().map(|part| Item::SnapshotPart(number, part)).collect();
        self.events.extend([
            SnapshotEvent::Restart(Some(Box::new(header))),
            SnapshotEvent::Missing(items),
        ]);
        let positions = verified_parts.into_iter().map(|part| locate_snapshot_part(number, part));
        self.events.extend(positions.map(SnapshotEvent::Verified));
        let offer = |&peer| SnapshotEvent::Offered(peer, candidate.list_positions());
        self.events.extend(candidate.sources.iter().map(offer));
    }
}

fn includes_honest<'a>(state: &State, sources: impl Iterator<Item = &'a NodeId>) -> bool {
    sources.filter(|&&peer| state.is_member(peer)).count()
        > state.config.eras.get_committee().max_faulty()
}

impl Candidate {
    fn list_positions(&self) -> Vec<ChunkPosition> {
        let number = self.assembler.header().number;
        self.assembler.list_parts().map(|part| locate_snapshot_part(number, part)).collect()
    }
}

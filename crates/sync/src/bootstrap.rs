//! Starts an empty mirror from a peer's snapshot instead of from genesis.
//!
//! Each round asks all peers for an offer, chooses one snapshot, and downloads its parts one at a
//! time from the peers that offered it. Nodes with equal settings take snapshots at the same
//! checkpoints, so a snapshot usually has many sources. A round ends when they have all failed.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{
    CheckpointNumber, CheckpointProof, DataRequest, ForkProof, IncidentKind, NodeId,
    SnapshotAssembler, SnapshotOffer, SnapshotPart, SyncMessage,
};

use crate::{context::Context, store_queue::StoreQueue};

/// The time for offers and for each part. It doubles with each failed round, for thin links.
const INITIAL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT: Duration = Duration::from_secs(16);

#[derive(Debug)]
pub(crate) struct Bootstrap {
    genesis_account_count: u64,
    timeout: Duration,
    offers_due_at: Duration,
    /// The peers that were asked for an offer in this round, and whether each has answered.
    has_answered: BTreeMap<NodeId, bool>,
    /// After the offers are collected, only the chosen one.
    candidates: BTreeMap<CheckpointNumber, Candidate>,
    /// How often each peer failed to deliver a part, over all rounds.
    failure_counts: BTreeMap<NodeId, u64>,
    phase: Phase,
}

#[derive(Debug)]
struct Candidate {
    checkpoint: CheckpointProof,
    assembler: SnapshotAssembler,
    sources: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    CollectingOffers,
    NeedsPart,
    AwaitingPart {
        peer: NodeId,
        deadline: Duration,
    },
    Installing,
    /// The authorities have no snapshot yet, so the whole history is short.
    Unnecessary,
}

impl Bootstrap {
    pub fn new(genesis_account_count: u64, now: Duration) -> Self {
        Self::start_round(genesis_account_count, INITIAL_TIMEOUT, now)
    }

    fn start_round(genesis_account_count: u64, timeout: Duration, now: Duration) -> Self {
        Self {
            genesis_account_count,
            timeout,
            offers_due_at: now + timeout,
            has_answered: BTreeMap::new(),
            candidates: BTreeMap::new(),
            failure_counts: BTreeMap::new(),
            phase: Phase::CollectingOffers,
        }
    }

    /// Returns `true` once ordinary sync takes over.
    pub fn advance(&mut self, context: &mut Context, store_queue: &mut StoreQueue) -> bool {
        match self.phase {
            Phase::CollectingOffers => self.collect_offers(context),
            Phase::AwaitingPart { peer, deadline } if context.clock.is_due(deadline) => {
                self.remove_source(peer)
            }
            _ => {}
        }
        if self.phase == Phase::NeedsPart && self.request_part(context, store_queue).is_none() {
            let timeout = MAX_TIMEOUT.min(2 * self.timeout);
            *self = Self {
                failure_counts: std::mem::take(&mut self.failure_counts),
                ..Self::start_round(self.genesis_account_count, timeout, context.clock.now)
            };
            self.collect_offers(context);
        }
        self.phase == Phase::Unnecessary
            || context.progress.stored.number > CheckpointNumber::GENESIS
    }

    /// Returns an unverified proof if an earlier offer has the number of `offer` and another header.
    pub fn find_conflict(&self, offer: &SnapshotOffer) -> Option<ForkProof> {
        let header = offer.checkpoint.get_header();
        let known = &self.candidates.get(&header.number)?.checkpoint;
        (known.get_header() != header).then(|| ForkProof([known.clone(), offer.checkpoint.clone()]))
    }

    /// `offer` is `None` for a refusal. Returns whether the reply was requested.
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        offer: Option<SnapshotOffer>,
    ) -> bool {
        let Some(has_answered @ false) = self.has_answered.get_mut(&peer) else { return false };
        *has_answered = true;
        let Some(offer) = offer.filter(|_| self.phase == Phase::CollectingOffers) else {
            return true;
        };
        let checkpoint = offer.checkpoint.clone();
        match SnapshotAssembler::new(offer, &context.config.committee, self.genesis_account_count) {
            Ok(assembler) => {
                let entry = self.candidates.entry(assembler.header().number);
                entry
                    .or_insert(Candidate { checkpoint, assembler, sources: BTreeSet::new() })
                    .sources
                    .insert(peer);
            }
            Err(error) => context.penalize_peer(peer, IncidentKind::UnsignedGarbage, error),
        }
        true
    }

    /// `bytes` is `None` for a refusal. Returns whether the reply was requested.
    pub fn handle_part(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        (checkpoint, part): (CheckpointNumber, SnapshotPart),
        bytes: Option<&[u8]>,
    ) -> bool {
        let Some(Candidate { assembler, .. }) = self.candidates.get_mut(&checkpoint) else {
            return false;
        };
        if assembler.get_next_part() != Some(part)
            || !matches!(self.phase, Phase::AwaitingPart { peer, .. } if peer == sender)
        {
            return false;
        }
        match bytes.map(|bytes| assembler.add_part(bytes)) {
            Some(Ok(())) => self.phase = Phase::NeedsPart,
            Some(Err(error)) => {
                context.penalize_peer(sender, IncidentKind::UnsignedGarbage, error);
                self.remove_source(sender);
            }
            None => self.remove_source(sender),
        }
        true
    }

    /// Prefers a snapshot that an honest authority offers, since others could offer a newer one and
    /// then deliver it slowly. Otherwise prefers the source that has failed least.
    fn collect_offers(&mut self, context: &mut Context) {
        let peers = context.peers.list_usable(context.clock.now).map(|peer| peer.id);
        for peer in Vec::from_iter(peers.filter(|peer| !self.has_answered.contains_key(peer))) {
            self.has_answered.insert(peer, false);
            context.send_message(peer, SyncMessage::Request(DataRequest::SnapshotOffer));
        }
        let committee = &context.config.committee;
        let answers = self
            .has_answered
            .iter()
            .filter(|&(peer, &has_answered)| peer.is_authority() && has_answered);
        let has_quorum = answers.count() >= committee.quorum();
        // Peers remove old snapshots, so a retry that waited out its longer timeout would be still
        // more likely to find the chosen one gone.
        let is_retry = self.timeout > INITIAL_TIMEOUT;
        let is_complete = (is_retry && has_quorum) || context.clock.is_due(self.offers_due_at);
        if !is_complete {
            return;
        }
        let ranks = self.candidates.iter().map(|(&number, Candidate { sources, .. })| {
            let authority_count = sources.iter().filter(|peer| peer.is_authority()).count();
            let failure_count = sources.iter().map(|peer| self.failure_counts.get(peer)).min();
            (authority_count > committee.max_faulty(), Reverse(failure_count), number)
        });
        // Faulty peers alone must not keep a young ledger's mirror retrying their snapshots.
        let sources = self.candidates.values().flat_map(|candidate| &candidate.sources);
        let has_honest_source =
            sources.filter(|peer| peer.is_authority()).count() > committee.max_faulty();
        let chosen = ranks.max().map(|(.., number)| number);
        self.candidates.retain(|&number, _| Some(number) == chosen);
        let is_unnecessary = has_quorum && (chosen.is_none() || (is_retry && !has_honest_source));
        self.phase = if is_unnecessary { Phase::Unnecessary } else { Phase::NeedsPart };
    }

    /// Requests the next part, or stores the complete snapshot. Returns `None` if no source is left.
    fn request_part(&mut self, context: &mut Context, store_queue: &mut StoreQueue) -> Option<()> {
        let chosen = self.candidates.first_entry()?;
        let checkpoint = *chosen.key();
        self.phase = if let Some(part) = chosen.get().assembler.get_next_part() {
            let peer =
                context.choose_source(false, |peer| chosen.get().sources.contains(&peer.id))?;
            context.send_message(
                peer,
                SyncMessage::Request(DataRequest::SnapshotPart { checkpoint, part }),
            );
            Phase::AwaitingPart { peer, deadline: context.clock.schedule_after(self.timeout) }
        } else {
            tracing::info!(%checkpoint, "starting from a snapshot");
            store_queue.push_snapshot(chosen.remove().assembler.into_snapshot());
            Phase::Installing
        };
        Some(())
    }

    fn remove_source(&mut self, peer: NodeId) {
        *self.failure_counts.entry(peer).or_default() += 1;
        for candidate in self.candidates.values_mut() {
            candidate.sources.remove(&peer);
        }
        self.phase = Phase::NeedsPart;
    }
}

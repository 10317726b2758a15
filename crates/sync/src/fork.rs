//! Detects a fork, halts this replica, and spreads the proof.
//!
//! Poll replies name their sender's last checkpoint. A replica that holds another header at that
//! number sends its certificate, and the recipient then holds both branches. Only verified
//! certificates halt a replica, so f faulty authorities cannot. Nor can the keys of a closed era,
//! whose certificates yield only evidence.
//!
//! Stores lack some certificates, so the two in a proof may differ in number and accuse nobody. A
//! halted replica therefore sends its certificates one by one, newest first, for peers to match.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use quorumsync_types::{
    CUT_INTERVAL, CheckpointNumber, CheckpointProof, CheckpointVote, ForkProof, ForkRecord,
    IncidentKind, InvalidData, NodeId, SyncMessage,
};

use crate::{
    Comparison, Job,
    events::{Event, Events},
    state::State,
    tuning::TUNING,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum CheckKind {
    Head,
    Checkpoint,
    ForkProof,
}

#[derive(Debug, Default)]
pub(crate) struct ForkMonitor {
    record: Option<ForkRecord>,
    needs_save: bool,
    is_saving: bool,
    /// The first proof, and each that accused a further authority. They are announced in turn.
    proofs: VecDeque<ForkProof>,
    /// A checkpoint of the other branch, which is announced while there is no proof.
    conflicting_checkpoint: Option<CheckpointProof>,
    /// The checkpoint whose certificate was announced last.
    announced_number: CheckpointNumber,
    /// The nodes that have polled since the last announcement.
    pollers: BTreeSet<NodeId>,
    recipients: Vec<NodeId>,
    /// `Duration::MAX` while a job runs. At most three entries per certified identity.
    next_check_times: BTreeMap<(NodeId, CheckKind), Duration>,
}

/// Reports the authorities that signed both certificates of `proof`.
pub(crate) fn report_signers(state: &State, events: &mut Events, proof: &ForkProof) {
    for evidence in proof.list_evidence().filter(|evidence| !state.peers.is_proven(evidence)) {
        if let Ok(evidence) = evidence.verify(&state.config.eras) {
            events.emit(Event::Evidence(evidence));
        }
    }
}

impl ForkMonitor {
    pub fn get_forked_at(&self) -> Option<CheckpointNumber> {
        self.record.as_ref().map(|record| record.number)
    }

    /// Halts the replica. The caller has verified `record`.
    pub fn record_fork(&mut self, state: &State, events: &mut Events, record: ForkRecord) {
        if let Some(proof) = record.proof.as_deref().filter(|proof| self.is_new(state, proof)) {
            report_signers(state, events, proof);
            self.proofs.push_front(proof.clone());
        }
        let has_proof = record.proof.is_some();
        if self.record.as_ref().is_none_or(|known| known.proof.is_none() && has_proof) {
            tracing::error!(checkpoint = %record.number, has_proof, "the ledger has forked; halting");
            self.record = Some(record);
            self.needs_save = true;
            self.save_record(events);
        }
    }

    /// Halts the replica, whose chain the verified `checkpoint` contradicts, unless retired keys may
    /// have signed that.
    pub fn record_conflict(
        &mut self,
        state: &State,
        events: &mut Events,
        checkpoint: CheckpointProof,
    ) {
        if !state.is_binding(&checkpoint.certificate.header) {
            return;
        }
        let number = checkpoint.get_header().number;
        self.record_fork(state, events, ForkRecord { number, proof: None });
        self.conflicting_checkpoint = Some(checkpoint);
    }

    pub fn handle_poll(&mut self, peer: NodeId) {
        if self.record.is_some() {
            self.pollers.insert(peer);
        }
    }

    pub fn handle_head(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        head: CheckpointVote,
    ) {
        let stored = state.progress.stored;
        if head.number <= stored.number
            && stored.find_digest(head.number) != Some(head.digest)
            && self.try_start_check(state, peer, CheckKind::Head)
        {
            events.start_job(Job::Compare(Comparison::Head(peer, head)));
        }
    }

    /// Returns `false` if `checkpoint` was dropped.
    pub fn handle_checkpoint(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        checkpoint: Box<CheckpointProof>,
    ) -> bool {
        let is_started = self.try_start_check(state, peer, CheckKind::Checkpoint);
        if is_started {
            events.start_job(Job::Compare(Comparison::Checkpoint(peer, checkpoint)));
        }
        is_started
    }

    pub fn handle_proof(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        proof: Box<ForkProof>,
    ) {
        if !self.try_start_check(state, peer, CheckKind::ForkProof) {
            return;
        }
        let mut error = None;
        if self.is_new(state, &proof) {
            match proof.verify(&state.config.eras) {
                Ok(number) if proof.0.iter().all(|it| state.is_binding(&it.certificate.header)) => {
                    self.record_fork(state, events, ForkRecord { number, proof: Some(proof) })
                }
                Ok(_) => report_signers(state, events, &proof),
                Err(cause) => error = Some(cause),
            }
        }
        self.finish_check(state, events, peer, CheckKind::ForkProof, error);
    }

    /// Takes the result of [`Job::Compare`].
    pub fn handle_compared(
        &mut self,
        state: &State,
        events: &mut Events,
        comparison: Comparison,
        result: Result<Option<Box<CheckpointProof>>, InvalidData>,
    ) {
        let (local, error) = result.map_or_else(|error| (None, Some(error)), |local| (local, None));
        match comparison {
            Comparison::Head(peer, _) => {
                self.finish_check(state, events, peer, CheckKind::Head, error);
                if let Some(local) = local {
                    events.send_message(peer, SyncMessage::Checkpoint(local));
                }
            }
            Comparison::Checkpoint(peer, remote) => {
                self.finish_check(state, events, peer, CheckKind::Checkpoint, error);
                if let Some(local) = local {
                    let number = local.get_header().number.min(remote.get_header().number);
                    let is_binding = state.is_binding(&remote.certificate.header);
                    let proof = Box::new(ForkProof([*local, *remote]));
                    if is_binding {
                        self.record_fork(state, events, ForkRecord { number, proof: Some(proof) });
                    } else {
                        report_signers(state, events, &proof);
                    }
                }
            }
            Comparison::Announcement(_) => {
                self.finish_check(state, events, state.node_id(), CheckKind::Head, error);
                if let Some(mut local) = local {
                    local.ancestors.clear();
                    let message = SyncMessage::Checkpoint(local);
                    events.multicast_message(self.recipients.clone(), message);
                }
            }
        }
    }

    pub fn handle_conflict(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        checkpoint: CheckpointProof,
    ) {
        self.finish_check(state, events, peer, CheckKind::Checkpoint, None);
        self.record_conflict(state, events, checkpoint);
    }

    /// After a full disk, the next announcement repeats the save.
    pub fn handle_saved(&mut self, events: &mut Events, is_saved: bool) {
        self.is_saving = false;
        if is_saved {
            self.save_record(events);
        } else {
            self.needs_save = true;
        }
    }

    /// A halted replica sends its proofs and certificates at each call.
    pub fn announce_fork(&mut self, state: &State, events: &mut Events) {
        if self.record.is_none() {
            return;
        }
        self.save_record(events);
        self.pollers.extend(state.peers.iter().map(|peer| peer.id));
        self.recipients = Vec::from_iter(mem::take(&mut self.pollers));
        if let Some(proof) = self.proofs.front().cloned().map(Box::new) {
            self.proofs.rotate_left(1);
            events.multicast_message(self.recipients.clone(), SyncMessage::Fork(proof));
        } else if let Some(checkpoint) = self.conflicting_checkpoint.clone().map(Box::new) {
            // If this store has no certificate for its side, a peer on the same branch has.
            self.handle_checkpoint(state, events, state.node_id(), checkpoint.clone());
            events.multicast_message(self.recipients.clone(), SyncMessage::Checkpoint(checkpoint));
        }
        if self.try_start_check(state, state.node_id(), CheckKind::Head) {
            self.announced_number = Some(self.announced_number.previous())
                .filter(|&number| number > state.progress.pruned_through)
                .unwrap_or(state.progress.stored.number);
            events.start_job(Job::Compare(Comparison::Announcement(self.announced_number)));
        }
    }

    fn save_record(&mut self, events: &mut Events) {
        if let Some(record) = self.record.as_ref().filter(|_| self.needs_save && !self.is_saving) {
            events.start_job(Job::SaveFork(record.clone()));
            (self.needs_save, self.is_saving) = (false, true);
        }
    }

    /// Tells whether `proof` is the first, or accuses an authority that no earlier one does.
    fn is_new(&self, state: &State, proof: &ForkProof) -> bool {
        self.proofs.is_empty()
            || proof.list_evidence().any(|evidence| !state.peers.is_proven(&evidence))
    }

    fn try_start_check(&mut self, state: &State, peer: NodeId, kind: CheckKind) -> bool {
        let next_time = self.next_check_times.entry((peer, kind)).or_default();
        let is_due = *next_time <= state.now();
        if is_due {
            *next_time = Duration::MAX;
        }
        is_due
    }

    fn finish_check(
        &mut self,
        state: &State,
        events: &mut Events,
        peer: NodeId,
        kind: CheckKind,
        error: Option<InvalidData>,
    ) {
        let is_invalid = !matches!(error, None | Some(InvalidData::UnknownEra(_)));
        let delay = if is_invalid { TUNING.long_period } else { 2 * CUT_INTERVAL };
        self.next_check_times.insert((peer, kind), state.now() + delay);
        if let Some(error) = error {
            events.report_invalid(peer, IncidentKind::InvalidMessage, error);
        }
    }
}

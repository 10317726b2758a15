//! Who this authority is, the time, and its outputs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt::Display,
    sync::Arc,
    time::Duration,
};

use quorumsync_types::{
    AuthorityCounters, AuthorityIndex, AuthorityMessage, CheckpointNumber, Committee,
    ConsensusCommand, Cut, CutEntry, Era, EraNumber, EraTable, Evidence, ForkRecord, Identity,
    Incident, IncidentKind, Message, NodeId, Now, Penalty, Signable, Signed, VerifiedEvidence,
};
use rand_chacha::ChaCha20Rng;

use crate::{
    Action, Limits, compute_leader_schedule,
    timings::{Milestone, StageTimings},
};

/// The least time between incidents about one peer, each of which is a disk write.
pub(super) const INCIDENT_INTERVAL: Duration = Duration::from_secs(5);

/// What every part uses. It holds no state of the protocol.
pub(super) struct Context {
    pub index: AuthorityIndex,
    pub identity: Arc<Identity>,
    pub eras: Arc<EraTable>,
    /// The era that this machine serves.
    pub era: EraNumber,
    /// Of that era, like `limits`.
    pub committee: Arc<Committee>,
    pub limits: Limits,
    /// The members other than this authority.
    pub peers: Vec<NodeId>,
    /// The time of the input that is being handled.
    pub now: Now,
    pub rng: ChaCha20Rng,
    pub counters: AuthorityCounters,
    pub timings: StageTimings,
    actions: VecDeque<Action>,
    /// By offender and kind of evidence. One proof of each is reported per process.
    proven_offences: BTreeSet<(NodeId, &'static str)>,
    next_incident_times: BTreeMap<AuthorityIndex, Duration>,
}

impl Context {
    /// Panics if `identity` is a mirror's.
    pub fn new(identity: Arc<Identity>, eras: Arc<EraTable>, rng: ChaCha20Rng, now: Now) -> Self {
        let era = eras.get_current();
        let index = identity.node_id().as_authority().expect("identity must be an authority's");
        Self {
            index,
            era: era.number(),
            peers: list_peers(era, index),
            committee: era.committee.clone(),
            limits: Limits::new(era),
            identity,
            eras,
            now,
            rng,
            counters: AuthorityCounters::default(),
            timings: StageTimings::default(),
            actions: VecDeque::new(),
            proven_offences: BTreeSet::new(),
            next_incident_times: BTreeMap::new(),
        }
    }

    pub fn enter_era(&mut self, era: &Era) {
        (self.era, self.committee) = (era.number(), era.committee.clone());
        (self.limits, self.peers) = (Limits::new(era), list_peers(era, self.index));
    }

    pub fn get_era(&self) -> &Era {
        self.eras.get_era(self.era).expect("the table only grows")
    }

    /// Returns the checkpoint that closed the previous era, or genesis.
    pub fn get_era_base(&self) -> CheckpointNumber {
        self.get_era().first_checkpoint.previous()
    }

    /// Whether this authority is a member, and implements the era's rules.
    pub fn is_voter(&self) -> bool {
        self.committee.contains(self.index) && self.get_era().is_supported()
    }

    /// Whether this authority is a voter, and `index` is another member.
    pub fn is_peer(&self, index: AuthorityIndex) -> bool {
        index != self.index && self.committee.contains(index) && self.is_voter()
    }

    /// Whether `index` is a member or a standby.
    pub fn is_listed(&self, index: AuthorityIndex) -> bool {
        self.committee.contains(index) || self.get_era().is_standby(index)
    }

    /// Whether a cut of this era may name `entry`, whatever its time and allowances.
    pub fn accepts_entry(&self, entry: &CutEntry) -> bool {
        self.committee.contains(entry.owner) && self.limits.allows_commitment(entry)
    }

    /// Returns the members and the standbys, without this authority.
    pub fn list_other_authorities(&self) -> Vec<AuthorityIndex> {
        let listed = self.get_era().descriptor.iter_authorities().map(|authority| authority.index);
        listed.filter(|&index| index != self.index).collect()
    }

    /// Returns the leaders of `epoch`, unless it belongs to another era.
    pub fn compute_schedule(
        &self,
        epoch: u64,
        penalties: &[Penalty],
    ) -> Option<Vec<AuthorityIndex>> {
        (EraNumber::from_epoch(epoch) == self.era)
            .then(|| compute_leader_schedule(&self.committee, epoch, penalties))
    }

    /// Returns a map with one entry for each other member of the committee.
    pub fn create_peer_map<T>(&self, create_value: impl Fn() -> T) -> BTreeMap<AuthorityIndex, T> {
        let peers = self.committee.indexes().filter(|&index| index != self.index);
        peers.map(|index| (index, create_value())).collect()
    }

    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        Signed::new(body, self.index, self.identity.key(), self.committee.ledger_id())
    }

    pub fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn pop_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn send_message(&mut self, recipient: AuthorityIndex, message: AuthorityMessage) {
        self.push_action(Action::Send(recipient.into(), Message::Authority(message)));
    }

    pub fn broadcast_message(&mut self, message: AuthorityMessage) {
        self.push_action(Action::Broadcast(Message::Authority(message)));
    }

    pub fn send_to_standbys(&mut self, create_message: impl Fn() -> AuthorityMessage) {
        let standbys = self.get_era().descriptor.standbys.iter().map(|standby| standby.index);
        for standby in Vec::from_iter(standbys) {
            self.send_message(standby, create_message());
        }
    }

    pub fn send_consensus_command(&mut self, command: ConsensusCommand) {
        self.push_action(Action::Consensus(command));
    }

    /// Records `milestone` for this authority's commitments in `cut`.
    pub fn record_milestone(&mut self, cut: &Cut, milestone: Milestone) {
        for entry in cut.entries.iter().filter(|entry| entry.owner == self.index) {
            self.timings.record_milestone(self.now.monotonic, &entry.digest, milestone);
        }
    }

    /// Building is deterministic, so every `cause` takes more than f faults, or faulty memory.
    pub fn report_fork(&mut self, number: CheckpointNumber, cause: impl Display) {
        tracing::error!(checkpoint = %number, "a quorum contradicts this authority: {cause}");
        self.push_action(Action::ReportFork(ForkRecord { number, proof: None }));
    }

    /// Reports `evidence` if it verifies and is the first of its kind against its offender.
    pub fn report_evidence(&mut self, evidence: Evidence) {
        if !self.is_proven(&evidence)
            && let Ok(evidence) = evidence.verify(&self.eras)
        {
            self.report_verified_evidence(evidence);
        }
    }

    /// Whether an offence of this kind by this offender is already proven.
    pub fn is_proven(&self, evidence: &Evidence) -> bool {
        self.proven_offences.contains(&(evidence.offender(), evidence.kind()))
    }

    pub fn report_verified_evidence(&mut self, evidence: VerifiedEvidence) {
        if self.proven_offences.insert((evidence.offender(), evidence.kind())) {
            self.push_action(Action::ReportEvidence(evidence));
        }
    }

    /// Whether `index` recently caused an incident. Its own votes still count, but quorums that it
    /// relays are ignored: they are costly to check, and honest peers relay them too.
    pub fn is_backed_off(&self, index: AuthorityIndex) -> bool {
        self.next_incident_times.get(&index).is_some_and(|&time| self.now.monotonic < time)
    }

    pub fn report_incident(
        &mut self,
        offender: AuthorityIndex,
        kind: IncidentKind,
        detail: impl Display,
    ) {
        if offender != self.index && self.is_listed(offender) && !self.is_backed_off(offender) {
            self.next_incident_times.insert(offender, self.now.monotonic + INCIDENT_INTERVAL);
            self.push_action(Action::ReportIncident(Incident {
                peer: offender.into(),
                kind,
                unix_ms: self.now.unix_ms,
                detail: detail.to_string(),
            }));
        }
    }
}

fn list_peers(era: &Era, own_index: AuthorityIndex) -> Vec<NodeId> {
    era.committee.indexes().filter(|&index| index != own_index).map(NodeId::from).collect()
}

//! Checks every safety promise after every step, from a global view of the cluster.

mod disks;
mod eras;
mod fairness;
mod freshness;
mod history;
mod losses;
mod replica;
mod validity;
mod votes;

use std::{collections::BTreeSet, time::Duration};

pub use fairness::FairnessChecker;
pub(crate) use history::History;
use quorumsync_ordering::{VoteBody, decode_vote};
use quorumsync_storage::StoreReader;
use quorumsync_sync::SyncMachine;
use quorumsync_types::{
    AuthorityMessage, CheckpointNumber, Message, NodeId, VerifiedChunk, VerifiedEvidence,
    VerifiedWindow, testing::TestLedger,
};

use self::{
    eras::{EraChecker, EraRecord},
    freshness::FreshnessChecker,
    losses::Losses,
    replica::ReplicaChecker,
    votes::VoteChecker,
};
use crate::{HostAction, HostIndex, Plan, Property, Role, Violation, report::ensure};

pub(crate) struct Checker {
    pub history: History,
    freshness: FreshnessChecker,
    /// When the newest closing checkpoint was certified.
    closing_time: Duration,
    pub handover_pauses: Vec<Duration>,
    /// By host; `None` for one that is not honest.
    hosts: Vec<Option<HonestHost>>,
    faulty_nodes: BTreeSet<NodeId>,
    /// The honest authorities that ever lost disk contents.
    pub rolled_back_hosts: BTreeSet<HostIndex>,
    losses: Losses,
    /// The first one. The run continues, to show whether a promise breaks too.
    vote_violation: Option<Violation>,
    /// The first loss of an unstored checkpoint. The run continues and must converge.
    unstored_violation: Option<Violation>,
}

struct HonestHost {
    node: NodeId,
    replica: ReplicaChecker,
    /// The highest checkpoint that this host has stored since its disk was last replaced.
    max_stored_through: CheckpointNumber,
    /// The newest certificate in this host's store.
    manifests_through: CheckpointNumber,
    /// The highest checkpoint that this host has signed since it last lost its pending log.
    logged_through: CheckpointNumber,
    last_notarize_time: Duration,
    votes: VoteChecker,
}

impl Checker {
    pub fn new(plan: &Plan, ledger: &TestLedger) -> Self {
        let faulty_hosts = plan.hosts.iter().filter(|host| host.role != Role::Honest);
        let faulty_nodes: BTreeSet<_> = faulty_hosts.map(|host| host.node).collect();
        let create_host = |node| HonestHost {
            node,
            replica: ReplicaChecker::default(),
            max_stored_through: CheckpointNumber::GENESIS,
            manifests_through: CheckpointNumber::GENESIS,
            logged_through: CheckpointNumber::GENESIS,
            last_notarize_time: Duration::ZERO,
            votes: VoteChecker::default(),
        };
        let parameters = plan.checked_parameters.as_ref().unwrap_or(&plan.parameters);
        Self {
            history: History::new(
                ledger,
                parameters,
                EraChecker::new(plan),
                plan.allows_unfence_losses,
            ),
            freshness: FreshnessChecker::default(),
            closing_time: Duration::ZERO,
            handover_pauses: Vec::new(),
            hosts: plan
                .hosts
                .iter()
                .map(|host| (host.role == Role::Honest).then(|| create_host(host.node)))
                .collect(),
            faulty_nodes,
            rolled_back_hosts: BTreeSet::new(),
            losses: Losses::default(),
            vote_violation: None,
            unstored_violation: None,
        }
    }

    /// Whether the honest `host` has proposed or accepted a cut after `time`.
    pub fn has_notarized_since(&self, host: HostIndex, time: Duration) -> bool {
        self.hosts[host].as_ref().is_some_and(|host| host.last_notarize_time > time)
    }

    pub fn allow_data_loss(&mut self, index: HostIndex, action: HostAction) {
        let Some(host) = &mut self.hosts[index] else { return };
        host.replica.allow_data_loss();
        if matches!(action, HostAction::WipeDisk | HostAction::RestoreDisk) {
            (host.max_stored_through, host.manifests_through) = Default::default();
        }
        if !matches!(action, HostAction::DeleteFiles("signing/" | "consensus/")) {
            host.logged_through = CheckpointNumber::GENESIS;
        }
        if host.node.is_authority() {
            // An empty disk is always detected, so its authority must still never vote twice.
            host.votes.record_data_loss(matches!(action, HostAction::WipeDisk));
            self.rolled_back_hosts.insert(index);
        }
    }

    pub fn allow_unfence_losses(&mut self, index: HostIndex) {
        let max_buildable = self.find_max_buildable();
        if let Some(host) = &mut self.hosts[index] {
            host.votes.record_unfence(max_buildable);
        }
    }

    /// Includes the disks of stopped hosts.
    fn find_max_stored_through(&self) -> CheckpointNumber {
        self.hosts.iter().flatten().map(|host| host.max_stored_through).max().unwrap_or_default()
    }

    /// Returns the newest checkpoint that a store holds, or the pending log of one of its signers.
    fn find_max_buildable(&self) -> CheckpointNumber {
        let logged = self.hosts.iter().flatten().map(|host| host.logged_through);
        logged.fold(self.find_max_stored_through(), Ord::max)
    }

    /// Iterates over the honest authorities that lost disk contents and are not ready again.
    pub fn iter_recovering(&self) -> impl Iterator<Item = HostIndex> {
        let hosts = self.rolled_back_hosts.iter().copied();
        hosts.filter(|&index| {
            self.hosts[index].as_ref().is_some_and(|host| host.votes.is_recovering)
        })
    }

    pub fn observe_start(&mut self, host: HostIndex) {
        let stored = self.history.get_checkpoint(self.find_max_stored_through());
        if let Some(host) = &mut self.hosts[host] {
            let floor = stored.filter(|_| host.votes.is_unfenced);
            host.votes.record_start(floor.unwrap_or(self.history.get_newest_checkpoint()));
        }
    }

    pub fn observe_readiness(&mut self, host: HostIndex) {
        if let Some(host) = &mut self.hosts[host] {
            (host.votes.is_recovering, host.votes.is_unfenced) = (false, false);
        }
    }

    /// Combines the violation that ended the run, if any, with an earlier inconsistent vote.
    pub fn conclude_run(self, last_violation: Option<Violation>) -> Option<Violation> {
        match (last_violation, self.vote_violation) {
            (Some(Violation { property, detail }), Some(earlier)) => {
                Some(Violation { property, detail: format!("{detail}; earlier, {earlier}") })
            }
            (last, earlier) => last.or(earlier).or(self.unstored_violation),
        }
    }

    pub fn observe_window(
        &mut self,
        now: Duration,
        window: &VerifiedWindow,
        chunks: &[VerifiedChunk],
    ) -> Result<(), Violation> {
        self.freshness.record_certified(now, window.last_number());
        let previous = self.history.get_newest_header();
        self.history.add_window(window, chunks)?;
        let newest = self.history.get_newest_header();
        if newest.era > previous.era {
            self.handover_pauses.push(now - self.closing_time);
        }
        if newest != previous && newest.next_era.is_some() {
            self.closing_time = now;
        }
        Ok(())
    }

    pub fn observe_message(
        &mut self,
        now: Duration,
        sender: HostIndex,
        message: &Message,
    ) -> Result<(), Violation> {
        if let Message::Authority(AuthorityMessage::CheckpointVote(vote)) = message
            && self.hosts[sender].as_ref().is_some_and(|host| host.node == vote.signer.into())
        {
            self.check_replacement(vote.signer, vote.body)?;
        }
        self.check_membership(sender, message)?;
        self.check_votes(now, sender, message);
        Ok(())
    }

    /// An honest authority votes only in an era that has begun, as a member that stored its parent.
    fn check_membership(&self, sender: HostIndex, message: &Message) -> Result<(), Violation> {
        let Some(HonestHost { node, max_stored_through, .. }) = &self.hosts[sender] else {
            return Ok(());
        };
        let is_member =
            |era: &EraRecord| node.as_authority().is_some_and(|index| era.members.contains(&index));
        match message {
            Message::Consensus(message) if let Some(round) = message.get_vote_round() => {
                let era = self.history.eras.get_era(round.get_era());
                let has_entered = era.is_some_and(|era| {
                    is_member(era) && era.first_checkpoint <= max_stored_through.next()
                });
                ensure!(
                    Handover,
                    has_entered,
                    "{node} voted in era {} with checkpoint {max_stored_through} stored",
                    round.get_era()
                );
            }
            Message::Authority(AuthorityMessage::CheckpointVote(vote))
                if *node == vote.signer.into() =>
            {
                let number = vote.body.number;
                ensure!(
                    Handover,
                    is_member(self.history.eras.find_era(number)),
                    "{node} signed checkpoint {number} as a non-member"
                );
            }
            _ => {}
        }
        Ok(())
    }

    fn check_votes(&mut self, now: Duration, sender: HostIndex, message: &Message) {
        let Some(HonestHost { node, votes, last_notarize_time, logged_through, .. }) =
            &mut self.hosts[sender]
        else {
            return;
        };
        let result = match message {
            Message::Consensus(message) => {
                let Some(vote) = decode_vote(message) else { return };
                if let VoteBody::Notarize(_) = vote {
                    *last_notarize_time = now;
                }
                // An unfenced authority votes to finalize the cut of its newest checkpoint again.
                if let VoteBody::Finalize(proposal) = vote
                    && votes.is_unfenced
                    && self.history.is_certified_cut(proposal.round, proposal.digest)
                {
                    return;
                }
                votes.check_consensus_vote(*node, vote)
            }
            Message::Authority(AuthorityMessage::CheckpointVote(vote))
                if *node == vote.signer.into() =>
            {
                let required_count =
                    self.history.eras.find_era(vote.body.number).required_honest_votes;
                self.freshness.record_honest_vote(
                    now,
                    vote.signer,
                    vote.body.number,
                    required_count,
                );
                *logged_through = vote.body.number.max(*logged_through);
                votes.check_checkpoint_vote(*node, vote.body)
            }
            Message::Authority(AuthorityMessage::StartCheckReply { height, .. }) => {
                votes.check_start_check_reply(*node, *height)
            }
            Message::ProbeReply { height, .. } => votes.check_probe_reply(*node, *height),
            _ => return,
        };
        self.vote_violation = self.vote_violation.take().or(result.err());
    }

    pub fn observe_replica(
        &mut self,
        host: HostIndex,
        machine: &SyncMachine,
        store: &StoreReader,
    ) -> Result<(), Violation> {
        let Some(HonestHost { node, replica, max_stored_through, manifests_through, .. }) =
            &mut self.hosts[host]
        else {
            return Ok(());
        };
        replica.check_store(*node, store, &self.history)?;
        let stored_through = store.get_stored_through();
        *max_stored_through = stored_through.max(*max_stored_through);
        *manifests_through = store.get_manifests_through();
        if node.is_authority() {
            return Ok(());
        }
        let watermark = machine.get_watermark().map(|_| stored_through);
        let watermark_result = replica.check_watermark(*node, watermark);
        match self.freshness.check_mirror(*node, machine.get_fresh_time(), stored_through) {
            Err(Violation { detail, .. }) if self.is_unstored(stored_through.next()) => {
                let property = Property::UnstoredCheckpoint;
                self.unstored_violation.get_or_insert(Violation { property, detail });
                self.freshness.forget_checkpoints_above(stored_through);
                watermark_result
            }
            result => result.and(watermark_result),
        }
    }

    /// Takes the height of a proof that a client has verified, from any mirror.
    pub fn observe_proof(
        &self,
        nonce_time: Duration,
        height: CheckpointNumber,
    ) -> Result<(), Violation> {
        self.freshness.check_proof(nonce_time, height)
    }

    pub fn observe_evidence(&self, evidence: &VerifiedEvidence) -> Result<(), Violation> {
        let (offender, kind) = (evidence.offender(), evidence.kind());
        ensure!(
            Evidence,
            self.faulty_nodes.contains(&offender),
            "a proof of {kind} names the honest {offender}"
        );
        Ok(())
    }
}

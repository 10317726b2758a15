//! Checks every safety promise after every step, from a global view of the cluster.

mod fairness;
mod freshness;
mod history;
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
    AuthorityMessage, Message, NodeId, VerifiedChunk, VerifiedEvidence, VerifiedWindow,
    testing::TestLedger,
};

use self::{freshness::FreshnessChecker, replica::ReplicaChecker, votes::VoteChecker};
use crate::{HostIndex, Plan, Role, Violation, report::ensure};

pub(crate) struct Checker {
    pub history: History,
    freshness: FreshnessChecker,
    /// By host; `None` for one that is not honest.
    hosts: Vec<Option<HonestHost>>,
    faulty_nodes: BTreeSet<NodeId>,
}

struct HonestHost {
    node: NodeId,
    replica: ReplicaChecker,
    last_notarize_time: Duration,
    /// `None` once the disk may have lost votes undetectably.
    votes: Option<VoteChecker>,
}

impl Checker {
    pub fn new(plan: &Plan, ledger: &TestLedger) -> Self {
        let faulty_hosts = plan.hosts.iter().filter(|host| host.role != Role::Honest);
        let faulty_nodes: BTreeSet<_> = faulty_hosts.map(|host| host.node).collect();
        let faulty_authority_count = faulty_nodes.iter().filter(|node| node.is_authority()).count();
        // Computed here, so that a wrong quorum in the product is a violation.
        let authority_count = usize::from(plan.count_authorities());
        let quorum = authority_count - (authority_count - 1) / 3;
        let create_host = |node| HonestHost {
            node,
            replica: ReplicaChecker::default(),
            last_notarize_time: Duration::ZERO,
            votes: Some(VoteChecker::default()),
        };
        let parameters = plan.checked_parameters.as_ref().unwrap_or(&plan.parameters);
        Self {
            history: History::new(ledger, parameters, quorum),
            freshness: FreshnessChecker::new(quorum.saturating_sub(faulty_authority_count)),
            hosts: plan
                .hosts
                .iter()
                .map(|host| (host.role == Role::Honest).then(|| create_host(host.node)))
                .collect(),
            faulty_nodes,
        }
    }

    /// Whether the honest `host` has proposed or accepted a cut after `time`.
    pub fn has_notarized_since(&self, host: HostIndex, time: Duration) -> bool {
        self.hosts[host].as_ref().is_some_and(|host| host.last_notarize_time > time)
    }

    pub fn allow_data_loss(&mut self, host: HostIndex, may_be_undetectable: bool) {
        if let Some(host) = &mut self.hosts[host] {
            host.replica.allow_data_loss();
            host.votes.take_if(|_| may_be_undetectable);
            host.votes.iter_mut().for_each(VoteChecker::expect_fence);
        }
    }

    pub fn observe_window(
        &mut self,
        now: Duration,
        window: &VerifiedWindow,
        chunks: &[VerifiedChunk],
    ) -> Result<(), Violation> {
        self.freshness.record_certified(now, window.last_number());
        self.history.add_window(window, chunks)
    }

    pub fn observe_message(
        &mut self,
        now: Duration,
        sender: HostIndex,
        message: &Message,
    ) -> Result<(), Violation> {
        let Some(host) = &mut self.hosts[sender] else { return Ok(()) };
        match (message, &mut host.votes) {
            (Message::Consensus(message), votes) => {
                let Some(vote) = decode_vote(message) else { return Ok(()) };
                if let VoteBody::Notarize(_) = vote {
                    host.last_notarize_time = now;
                }
                votes.as_mut().map_or(Ok(()), |votes| votes.check_consensus_vote(host.node, vote))
            }
            (Message::Authority(AuthorityMessage::CheckpointVote(vote)), votes)
                if host.node == vote.signer.into() =>
            {
                self.freshness.record_honest_vote(now, vote.signer, vote.body.number);
                votes
                    .as_mut()
                    .map_or(Ok(()), |votes| votes.check_checkpoint_vote(host.node, vote.body))
            }
            (Message::ProbeReply { height, .. }, Some(votes)) => {
                votes.check_probe_reply(host.node, *height)
            }
            _ => Ok(()),
        }
    }

    pub fn observe_replica(
        &mut self,
        host: HostIndex,
        machine: &SyncMachine,
        store: &StoreReader,
    ) -> Result<(), Violation> {
        let Some(HonestHost { node, replica, .. }) = &mut self.hosts[host] else { return Ok(()) };
        replica.check_store(*node, store, &self.history)?;
        if !node.is_authority() {
            self.freshness.check_mirror(
                *node,
                machine.get_fresh_time(),
                store.get_stored_through(),
            )?;
            replica.check_watermark(
                *node,
                machine.get_watermark().map(|_| store.get_stored_through()),
            )?;
        }
        Ok(())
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

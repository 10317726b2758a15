//! What the attacks of one node share: its keys, its knowledge of the cluster and its counters.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use quorumsync_types::testing::TestLedger;
use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, CheckpointNumber, EraNumber, Holdings, Identity,
    ManifestWindow, Message, NodeId, Now, PollReply, Stripe, SyncMessage,
};
use quorumsync_wire::Codec;
use rand_chacha::ChaCha8Rng;

use super::attack::Outgoing;
use super::{ActionCounts, ActionKind, AdversaryConfig};
use crate::random::create_rng;
use crate::scenario::Behavior;

pub(super) struct Context {
    pub node: NodeId,
    pub identity: Identity,
    /// Attacks sign only for this node, its colluders and its flood accounts.
    pub ledger: TestLedger,
    pub codec: Codec,
    pub flood_accounts: Range<u64>,
    pub byzantine_nodes: BTreeSet<NodeId>,
    /// In ascending order.
    pub honest_authorities: Vec<NodeId>,
    /// The honest authorities, and the honest mirrors that have sent this node a message.
    pub honest_peers: BTreeSet<NodeId>,
    /// The highest checkpoint that the node has reported as stored.
    pub stored_through: CheckpointNumber,
    /// The last window that the node sent, or received from an honest peer.
    pub latest_window: Option<Box<ManifestWindow>>,
    /// The stripes to which the node itself is subscribed.
    pub feed_parents: BTreeSet<(NodeId, Stripe)>,
    /// Whether any peer has listed this node as an offender.
    pub is_proven_faulty: bool,
    /// How much later than the node intends its proposals leave.
    pub proposal_delay: Duration,
    pub rng: ChaCha8Rng,
    pub now: Now,
    /// Seconds from the start of the load.
    pub time_s: f64,
    /// The behavior of the attack that is being called.
    pub behavior: Behavior,
    pub counts: ActionCounts,
    pub injected: Vec<Outgoing>,
    /// The era of `honest_authorities`.
    era: Option<EraNumber>,
}

impl Context {
    pub fn new(config: AdversaryConfig) -> Self {
        let AdversaryConfig { node, ledger, colluders, flood_accounts, seed, codec, .. } = config;
        let byzantine_nodes: BTreeSet<_> = colluders.into_iter().chain([node]).collect();
        let mut context = Self {
            node,
            identity: ledger.derive_identity(node),
            ledger,
            codec,
            flood_accounts,
            byzantine_nodes,
            era: None,
            honest_peers: BTreeSet::new(),
            honest_authorities: Vec::new(),
            stored_through: CheckpointNumber::GENESIS,
            latest_window: None,
            feed_parents: BTreeSet::new(),
            is_proven_faulty: false,
            proposal_delay: Duration::ZERO,
            rng: create_rng(seed, &format!("adversary {node}")),
            now: Now::default(),
            time_s: f64::NEG_INFINITY,
            behavior: Behavior::Silent,
            counts: ActionCounts::default(),
            injected: Vec::new(),
        };
        context.follow_era();
        context
    }

    /// Aims the attacks at the members of the newest era.
    pub fn follow_era(&mut self) {
        let era = self.ledger.eras.get_current();
        if self.era.replace(era.number()) != Some(era.number()) {
            let members = era.committee.indexes().map(NodeId::from);
            self.honest_authorities = members.filter(|&member| self.is_honest(member)).collect();
            self.honest_peers.retain(|peer| !peer.is_authority());
            self.honest_peers.extend(&self.honest_authorities);
        }
    }

    pub fn is_honest(&self, node: NodeId) -> bool {
        !self.byzantine_nodes.contains(&node)
    }

    pub fn list_byzantine_authorities(&self) -> impl Iterator<Item = AuthorityIndex> + Clone {
        self.byzantine_nodes.iter().filter_map(|node| node.as_authority())
    }

    /// Splits the honest nodes in two, identically on all colluders for one `position`. With f
    /// colluders, the victims are f authorities, and the others form a bare quorum with them.
    pub fn is_victim(&self, node: NodeId, position: u64) -> bool {
        let honest_count = self.honest_authorities.len() as u64;
        match node {
            NodeId::Authority(_) => {
                self.honest_authorities.binary_search(&node).is_ok_and(|index| {
                    position.wrapping_add(index as u64) % honest_count < honest_count / 2
                })
            }
            NodeId::Mirror(id) => self.is_honest(node) && position % 2 == u64::from(id.0 % 2),
        }
    }

    /// A number that changes every `period_s`, at the same time on all colluders.
    pub fn get_period_index(&self, period_s: f64) -> u64 {
        (self.time_s / period_s) as u64
    }

    pub fn count_actions(&mut self, kind: ActionKind, count: usize) {
        self.counts.add_actions(self.behavior, kind, count as u64);
    }

    pub fn inject_message(&mut self, recipients: Vec<NodeId>, message: Message) {
        self.injected.push(Outgoing::new(recipients, message));
    }

    /// `message` is one that the node sends.
    pub fn observe_subscription(&mut self, recipients: &[NodeId], message: &Message) {
        match message {
            Message::Sync(SyncMessage::Subscribe(request)) => {
                self.feed_parents.extend(recipients.iter().map(|&peer| (peer, request.stripe)))
            }
            Message::Sync(SyncMessage::Unsubscribe(stripe)) => {
                self.feed_parents
                    .retain(|(peer, other)| other != stripe || !recipients.contains(peer));
            }
            _ => {}
        }
    }

    pub fn observe_message(&mut self, sender: NodeId, message: &Message) {
        let is_own = sender == self.node;
        if self.is_honest(sender) {
            self.honest_peers.insert(sender);
        }
        if let Message::Sync(SyncMessage::PollReply(reply)) = message {
            self.is_proven_faulty |= reply.offenders.contains(&self.node);
        }
        match message {
            Message::Sync(SyncMessage::Window(window)) if is_own || self.is_honest(sender) => {
                self.latest_window = Some(window.clone());
            }
            Message::Sync(
                SyncMessage::Holdings(Holdings { stored_through, .. })
                | SyncMessage::PollReply(PollReply {
                    holdings: Holdings { stored_through, .. }, ..
                }),
            ) if is_own => self.stored_through = *stored_through,
            Message::Sync(SyncMessage::FeedEnd(stripe)) => {
                self.feed_parents.remove(&(sender, *stripe));
            }
            Message::Authority(AuthorityMessage::Have(have)) if is_own => {
                self.stored_through = have.progress.certified_through;
            }
            _ => {}
        }
    }
}

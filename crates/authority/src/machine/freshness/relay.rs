//! Combines the roots of mirrors, and returns a quorum's statements to each.
//!
//! The first quorum of statements may include false heights. So the relay keeps collecting, and forwards
//! the lowest quorum again whenever a statement lowers it. Any other statement would change no result.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, FreshnessMessage, FreshnessStatement, FreshnessStatements,
    IncidentKind, MAX_TREE_LEAVES, Message, NodeId, NonceDigest, NonceTree, RelayReply, RootTag,
    Signature, Signed, find_invalid_signatures,
};

use super::ROOT_LIFETIME;
use crate::{Action, machine::context::Context};

/// How long a quorum waits for lower statements if at most f signers have its height. Without the wait,
/// f false heights could each cause a reply to every mirror.
const SUSPECT_HEIGHT_DELAY: Duration = Duration::from_millis(50);

/// A statement without what its sender and its recipient know.
type CompactStatement = (RootTag, CheckpointNumber, Signature);

pub(super) fn compact_statement(statement: &Signed<FreshnessStatement>) -> CompactStatement {
    (statement.body.root.into(), statement.body.height, statement.signature)
}

#[derive(Default)]
pub(super) struct Relay {
    /// For the next round.
    requests: Vec<(NodeId, NonceDigest)>,
    /// Oldest first.
    rounds: VecDeque<Round>,
}

struct Round {
    expiry_time: Duration,
    tree: NonceTree,
    /// By leaf.
    mirrors: Vec<NodeId>,
    /// Each member has one attempt.
    senders: Vec<AuthorityIndex>,
    /// Ascending by height. A signature is checked before it is forwarded.
    statements: Vec<Signed<FreshnessStatement>>,
    forwarded_height: Option<CheckpointNumber>,
    /// When a quorum with a suspect height is forwarded all the same.
    forward_time: Option<Duration>,
}

impl Relay {
    pub fn add_request(&mut self, mirror: NodeId, leaf: NonceDigest) {
        if self.requests.len() < MAX_TREE_LEAVES {
            self.requests.push((mirror, leaf));
        }
    }

    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }

    /// Returns the root of the waiting requests, if there are any.
    pub fn start_round(&mut self, now: Duration) -> Option<NonceDigest> {
        if self.requests.is_empty() {
            return None;
        }
        let (mirrors, leaves) = mem::take(&mut self.requests).into_iter().unzip();
        let tree = NonceTree::new(leaves);
        let root = tree.get_root();
        self.rounds.push_back(Round {
            expiry_time: now + ROOT_LIFETIME,
            tree,
            mirrors,
            senders: Vec::new(),
            statements: Vec::new(),
            forwarded_height: None,
            forward_time: None,
        });
        Some(root)
    }

    pub fn add_statement(
        &mut self,
        context: &mut Context,
        signer: AuthorityIndex,
        (tag, height, signature): CompactStatement,
    ) {
        let is_awaited = |round: &&mut Round| {
            RootTag::from(round.tree.get_root()) == tag && !round.senders.contains(&signer)
        };
        if !context.is_backed_off(signer)
            && let Some(round) = self.rounds.iter_mut().rfind(is_awaited)
        {
            let (era, root) = (context.era, round.tree.get_root());
            let body = FreshnessStatement { era, root, height };
            let index = round.statements.partition_point(|other| other.body.height <= height);
            round.statements.insert(index, Signed { signer, body, signature });
            round.senders.push(signer);
            round.forward_quorum(context);
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.rounds.iter().filter_map(|round| round.forward_time).min()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        while self.rounds.pop_front_if(|round| round.expiry_time <= now).is_some() {}
        for round in &mut self.rounds {
            if round.forward_time.is_some_and(|time| time <= now) {
                round.forward_quorum(context);
                round.forward_time = None;
            }
        }
    }
}

impl Round {
    /// Sends the lowest quorum of valid statements to the mirrors, unless they have one that is as low.
    fn forward_quorum(&mut self, context: &mut Context) {
        let (now, committee) = (context.now.monotonic, context.committee.clone());
        while let Some(quorum) = self.statements.get(..committee.quorum()) {
            let height = quorum[quorum.len() - 1].body.height;
            if self.forwarded_height.is_some_and(|forwarded| forwarded <= height) {
                return;
            }
            let honest_index = self.statements.len() - 1 - committee.max_faulty();
            if height > self.statements[honest_index].body.height
                && now < *self.forward_time.get_or_insert(now + SUSPECT_HEIGHT_DELAY)
            {
                return;
            }
            let checks = quorum.iter().map(|statement| statement.to_signature_check(&committee));
            let checks: Result<Vec<_>, _> = checks.collect();
            let invalid_indexes = find_invalid_signatures(&checks.expect("signers are members"));
            if invalid_indexes.is_empty() {
                self.send_replies(context, FreshnessStatements::new(context.era, quorum));
                (self.forwarded_height, self.forward_time) = (Some(height), None);
            }
            for &index in invalid_indexes.iter().rev() {
                let signer = self.statements.remove(index).signer;
                let detail = "its freshness statement has an invalid signature";
                context.report_incident(signer, IncidentKind::InvalidMessage, detail);
            }
        }
    }

    fn send_replies(&self, context: &mut Context, statements: FreshnessStatements) {
        let statements = Arc::new(statements);
        for (index, (&mirror, &leaf)) in self.mirrors.iter().zip(self.tree.get_leaves()).enumerate()
        {
            let (path, statements) = (self.tree.create_path(index), statements.clone());
            let reply = FreshnessMessage::Reply(RelayReply { leaf, path, statements });
            context.push_action(Action::Send(mirror, Message::Freshness(reply)));
        }
    }
}

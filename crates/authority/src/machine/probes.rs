//! Replies to freshness probes.
//!
//! A memory image takes seconds to notice that its connections are dead, but a mirror reaches it only
//! over a new one. So the probes on a new connection wait until f old ones have shown that they are alive.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{AuthorityIndex, AuthorityMessage, Message, NodeId};
use rand::RngExt;

use super::{context::Context, freshness::ProbeDemand, recovery::Recovery, replica::Replica};
use crate::{
    Action,
    continuity::{CHALLENGE_ROUND, CONFIRMATION_TIMEOUT},
};

/// Mirrors that keep reconnecting must not use up what peers admit from this authority.
const MIN_CHALLENGE_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct ProbeResponder {
    pub demand: ProbeDemand,
    by_mirror: BTreeMap<NodeId, NewConnection>,
    /// Its nonce, and the peers that have answered.
    challenge: Option<(u64, BTreeSet<AuthorityIndex>)>,
    next_challenge_time: Duration,
}

struct NewConnection {
    /// By then an image has closed its dead connections, so silent peers cannot withhold replies.
    deadline: Duration,
    precedes_challenge: bool,
    probe_nonce: Option<u64>,
}

impl ProbeResponder {
    pub fn new(max_direct_probes_per_s: u32) -> Self {
        Self {
            demand: ProbeDemand::new(max_direct_probes_per_s),
            by_mirror: BTreeMap::new(),
            challenge: None,
            next_challenge_time: Duration::ZERO,
        }
    }

    /// Applies in every phase, because an image can become active on the replies that it holds.
    pub fn record_mirror_connection(
        &mut self,
        context: &mut Context,
        recovery: &Recovery,
        mirror: NodeId,
    ) {
        if !recovery.get_continuity().get_surviving().is_empty() {
            let deadline = context.now.monotonic + CONFIRMATION_TIMEOUT;
            let connection =
                NewConnection { deadline, precedes_challenge: false, probe_nonce: None };
            self.by_mirror.insert(mirror, connection);
            self.start_challenge(context, recovery);
        }
    }

    /// Any certificate has an honest signer among any quorum of replies, whose height covers it.
    pub fn answer_probe(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        recovery: &Recovery,
        sender: NodeId,
        nonce: u64,
    ) {
        if let Some(connection) = self.by_mirror.get_mut(&sender) {
            connection.probe_nonce = Some(nonce);
        } else if let Some(height) = recovery.find_probe_height(replica) {
            self.demand.add_direct_probe(context.now.monotonic, sender);
            let direct_interval_ms = self.demand.compute_direct_interval_ms();
            let reply = Message::ProbeReply { nonce, height, direct_interval_ms };
            context.push_action(Action::Send(sender, reply));
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (self.challenge.is_none() && !self.by_mirror.is_empty()).then_some(self.next_challenge_time)
    }

    pub fn start_challenge(&mut self, context: &mut Context, recovery: &Recovery) {
        if self.get_deadline().is_some_and(|deadline| deadline <= context.now.monotonic) {
            self.by_mirror.values_mut().for_each(|new| new.precedes_challenge = true);
            self.challenge = Some((context.rng.random(), BTreeSet::new()));
            self.next_challenge_time = context.now.monotonic + MIN_CHALLENGE_INTERVAL;
            self.send_challenge(context, recovery);
        }
    }

    fn send_challenge(&self, context: &mut Context, recovery: &Recovery) {
        let Some((nonce, responders)) = &self.challenge else { return };
        let nonce = *nonce;
        for peer in recovery.get_continuity().get_surviving() - responders {
            let finalized_round = CHALLENGE_ROUND;
            context.send_message(peer, AuthorityMessage::StartCheck { nonce, finalized_round });
        }
    }

    pub fn retry_challenge(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        recovery: &Recovery,
    ) {
        let now = context.now.monotonic;
        self.release_connections(context, replica, recovery, |connection| {
            connection.deadline <= now
        });
        if self.by_mirror.is_empty() {
            self.challenge = None;
        }
        self.send_challenge(context, recovery);
    }

    pub fn record_challenge_reply(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        recovery: &Recovery,
        sender: AuthorityIndex,
        nonce: u64,
    ) {
        let continuity = recovery.get_continuity();
        let (is_old, required_count) =
            (continuity.get_surviving().contains(&sender), continuity.get_required_reply_count());
        if let Some((expected_nonce, responders)) = &mut self.challenge
            && is_old
            && nonce == *expected_nonce
            && responders.insert(sender)
            && responders.len() >= required_count
        {
            self.challenge = None;
            self.release_connections(context, replica, recovery, |connection| {
                connection.precedes_challenge
            });
        }
    }

    fn release_connections(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        recovery: &Recovery,
        is_confirmed: impl Fn(&NewConnection) -> bool,
    ) {
        let released = self.by_mirror.extract_if(.., |_, new| is_confirmed(new));
        let probes = released.filter_map(|(mirror, new)| Some((mirror, new.probe_nonce?)));
        for (mirror, nonce) in Vec::from_iter(probes) {
            self.answer_probe(context, replica, recovery, mirror, nonce);
        }
    }
}

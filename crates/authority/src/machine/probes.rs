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

use super::Authority;
use crate::{
    Action,
    continuity::{CHALLENGE_ROUND, CONFIRMATION_TIMEOUT},
};

/// Mirrors that keep reconnecting must not use up what peers admit from this authority.
const MIN_CHALLENGE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct NewConnections {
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

impl Authority {
    /// Applies in every phase, because an image can become active on the replies that it holds.
    pub(super) fn record_mirror_connection(&mut self, mirror: NodeId) {
        if !self.get_continuity().get_surviving().is_empty() {
            let deadline = self.now.monotonic + CONFIRMATION_TIMEOUT;
            let connection =
                NewConnection { deadline, precedes_challenge: false, probe_nonce: None };
            self.new_connections.by_mirror.insert(mirror, connection);
            self.start_challenge();
        }
    }

    /// Any certificate has an honest signer among any quorum of replies, whose height covers it.
    pub(super) fn answer_probe(&mut self, sender: NodeId, nonce: u64) {
        if let Some(connection) = self.new_connections.by_mirror.get_mut(&sender) {
            connection.probe_nonce = Some(nonce);
        } else if self.is_confirmed_active() {
            let height = self.get_reported_height().max(self.heights.min_probe_height);
            self.actions.push_back(Action::Send(sender, Message::ProbeReply { nonce, height }));
        }
    }

    pub(super) fn get_challenge_deadline(&self) -> Option<Duration> {
        let NewConnections { by_mirror, challenge, next_challenge_time } = &self.new_connections;
        (challenge.is_none() && !by_mirror.is_empty()).then_some(*next_challenge_time)
    }

    pub(super) fn start_challenge(&mut self) {
        if self.get_challenge_deadline().is_some_and(|deadline| deadline <= self.now.monotonic) {
            let connections = &mut self.new_connections;
            connections.by_mirror.values_mut().for_each(|new| new.precedes_challenge = true);
            connections.challenge = Some((self.rng.random(), BTreeSet::new()));
            connections.next_challenge_time = self.now.monotonic + MIN_CHALLENGE_INTERVAL;
            self.send_challenge();
        }
    }

    fn send_challenge(&mut self) {
        let Some((nonce, responders)) = &self.new_connections.challenge else { return };
        let nonce = *nonce;
        for peer in self.get_continuity().get_surviving() - responders {
            let finalized_round = CHALLENGE_ROUND;
            self.send_message(peer, AuthorityMessage::StartCheck { nonce, finalized_round });
        }
    }

    pub(super) fn retry_challenge(&mut self) {
        let now = self.now.monotonic;
        self.release_connections(|connection| connection.deadline <= now);
        if self.new_connections.by_mirror.is_empty() {
            self.new_connections.challenge = None;
        }
        self.send_challenge();
    }

    pub(super) fn record_challenge_reply(&mut self, sender: AuthorityIndex, nonce: u64) {
        let continuity = self.get_continuity();
        let (is_old, required_count) =
            (continuity.get_surviving().contains(&sender), continuity.get_required_reply_count());
        if let Some((expected_nonce, responders)) = &mut self.new_connections.challenge
            && is_old
            && nonce == *expected_nonce
            && responders.insert(sender)
            && responders.len() >= required_count
        {
            self.new_connections.challenge = None;
            self.release_connections(|connection| connection.precedes_challenge);
        }
    }

    fn release_connections(&mut self, is_confirmed: impl Fn(&NewConnection) -> bool) {
        let released = self.new_connections.by_mirror.extract_if(.., |_, new| is_confirmed(new));
        let probes = released.filter_map(|(mirror, new)| Some((mirror, new.probe_nonce?)));
        for (mirror, nonce) in Vec::from_iter(probes) {
            self.answer_probe(mirror, nonce);
        }
    }
}

//! Tells when this process may have resumed from an old memory image.
//!
//! An image's clocks and generators look right, but its TLS sessions do not: only a faulty peer,
//! or one that was reverted with it, can continue one. The image is itself among the f faulty
//! authorities, so f surviving connections show that a process is no image.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_types::{AuthorityIndex, Committee, Round};

/// Faulty peers can keep the last old connections open without answering a challenge.
pub(crate) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The `finalized_round` of a start check whose sender needs no certificate and no finalization.
pub(crate) const CHALLENGE_ROUND: Round = Round { epoch: u64::MAX, view: u64::MAX };

/// Its sets hold the peers of control connections.
pub(crate) struct ContinuityMonitor {
    quorum: usize,
    min_surviving_count: usize,
    connected: BTreeSet<AuthorityIndex>,
    /// Connected since the current start check, or confirmed by a challenge.
    surviving: BTreeSet<AuthorityIndex>,
    /// Set from the loss of more than f connections until a challenge shows that the rest are alive.
    confirmation_deadline: Option<Duration>,
    challenge: Option<Challenge>,
}

/// Shows that enough old connections were still alive after the `candidates` had opened. An image
/// may take seconds to close its dead ones.
struct Challenge {
    nonce: u64,
    candidates: BTreeSet<AuthorityIndex>,
    responders: BTreeSet<AuthorityIndex>,
}

impl ContinuityMonitor {
    pub fn new(committee: &Committee, connected: &BTreeSet<AuthorityIndex>) -> Self {
        let mut monitor = Self {
            quorum: committee.quorum(),
            min_surviving_count: committee.max_faulty().max(1),
            connected: connected.iter().copied().filter(|&peer| committee.contains(peer)).collect(),
            surviving: BTreeSet::new(),
            confirmation_deadline: None,
            challenge: None,
        };
        monitor.track_connected_quorum();
        monitor
    }

    pub fn get_surviving(&self) -> &BTreeSet<AuthorityIndex> {
        &self.surviving
    }

    /// The replies that complete a challenge. Tracking may have begun with fewer than f connections.
    pub fn get_required_reply_count(&self) -> usize {
        self.min_surviving_count.min(self.surviving.len())
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.confirmation_deadline.is_some()
    }

    pub fn has_timed_out(&self, now: Duration) -> bool {
        self.confirmation_deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Prepares for a new start check.
    pub fn reset_tracking(&mut self) {
        (self.surviving, self.confirmation_deadline, self.challenge) = Default::default();
        self.track_connected_quorum();
    }

    fn track_connected_quorum(&mut self) {
        if self.connected.len() + 1 >= self.quorum {
            self.start_tracking();
        }
    }

    /// Starts to track the open connections, on which the current start check rests.
    pub fn start_tracking(&mut self) {
        if self.surviving.is_empty() {
            self.surviving.clone_from(&self.connected);
        }
    }

    /// Records that the connection to `peer` was closed, opened or replaced. Returns whether too few
    /// have survived.
    pub fn record_change(&mut self, now: Duration, peer: AuthorityIndex, is_open: bool) -> bool {
        self.connected.remove(&peer);
        self.connected.extend(is_open.then_some(peer));
        let was_surviving = self.surviving.remove(&peer);
        if was_surviving && self.surviving.len() < self.min_surviving_count {
            return true;
        }
        if was_surviving && self.surviving.len() + 1 < self.quorum {
            self.confirmation_deadline.get_or_insert(now + CONFIRMATION_TIMEOUT);
            self.challenge = None;
        } else if let Some(challenge) = &mut self.challenge {
            challenge.candidates.remove(&peer);
        }
        self.track_connected_quorum();
        false
    }

    /// Returns the recipients and the nonce of the requests that would confirm the open connections.
    pub fn create_challenges(
        &mut self,
        generate_nonce: impl FnOnce() -> u64,
    ) -> Vec<(AuthorityIndex, u64)> {
        let candidates = &self.connected - &self.surviving;
        if (candidates.is_empty() && !self.is_unconfirmed()) || self.surviving.is_empty() {
            self.challenge = None;
            return Vec::new();
        }
        let challenge = self.challenge.get_or_insert_with(|| Challenge {
            nonce: generate_nonce(),
            candidates,
            responders: BTreeSet::new(),
        });
        self.surviving
            .difference(&challenge.responders)
            .map(|&peer| (peer, challenge.nonce))
            .collect()
    }

    pub fn record_reply(&mut self, peer: AuthorityIndex, nonce: u64) {
        let required_count = self.get_required_reply_count();
        if let Some(challenge) =
            self.challenge.as_mut().filter(|challenge| challenge.nonce == nonce)
            && self.surviving.contains(&peer)
            && challenge.responders.insert(peer)
            && challenge.responders.len() >= required_count
        {
            self.surviving.append(&mut challenge.candidates);
            (self.confirmation_deadline, self.challenge) = (None, None);
        }
    }
}

//! The first rate-limit layer: token buckets per authenticated sender and traffic class.
//!
//! A message is charged from its sizes alone, before any hashing or signature check, so duplicates
//! and invalid messages cost their sender as much as useful ones. Buckets outlive connections.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    AuthorityMessage, ConsensusChannel, Envelope, FreshnessMessage, MAX_HAVE_DIGESTS, Message,
    NodeId, compute_control_message_rate, compute_freshness_batch_rate,
};

use crate::{
    Limits,
    budget::{Budget, Cost},
    continuity::CHALLENGE_ROUND,
    limits::RECEIVER_BACKLOG_SECONDS,
    pull::create_reply_budget,
};

/// What a receiver allows a stream, as a percentage of the rate that its owner uses.
const RECEIVER_RATE_PERCENT: u64 = 125;
/// The messages that a message counts as if handling it takes signature checks. One message stands
/// for about the time of one check; journal/message-costs.md lists each cost.
const SIGNED_MESSAGE_WEIGHT: u64 = 50;
/// The same for a message after which the authority scans its open cuts for missing data.
const CHAIN_SCAN_WEIGHT: u64 = 4;
/// The same for a checkpoint vote, which takes two checks if it conflicts with a recorded one.
const CHECKPOINT_VOTE_WEIGHT: u64 = 10;
/// The same for a request to a relay, whose reply holds a quorum's signatures.
const RELAY_REQUEST_WEIGHT: u64 = 3;
/// Delayed messages keep their leases, so the transport stops reading from their sender well
/// before these bounds. Beyond them, a message is dropped.
const MAX_DELAYED_MESSAGES: usize = 8192;
const MAX_DELAYED_BYTES: usize = 32 << 20;

/// Traffic with its own budget, so that a sender's excess in one class does not delay another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum TrafficClass {
    /// Votes, `Have`s, proposals and requests.
    Control,
    Stream,
    PullReply,
    /// Freshness probes, and anything else that a mirror sends.
    Probe,
    /// An authority's batches that ask for a statement about a root.
    FreshnessRequest,
    /// Its other batches, of echoes and statements.
    FreshnessReply,
}

struct SenderAccount {
    budget: Budget,
    delayed_message_count: usize,
    delayed_byte_count: usize,
}

/// Delays each message until its sender's budget is out of debt, keeping each class in order.
pub(crate) struct Ingress {
    limits: Limits,
    authority_count: u64,
    accounts: BTreeMap<(NodeId, TrafficClass), SenderAccount>,
    /// By release time and arrival order.
    delayed: BTreeMap<(Duration, u64), Envelope>,
    next_sequence: u64,
}

impl Ingress {
    pub fn new(limits: Limits, authority_count: usize) -> Self {
        Self {
            limits,
            authority_count: authority_count as u64,
            accounts: BTreeMap::new(),
            delayed: BTreeMap::new(),
            next_sequence: 0,
        }
    }

    /// Applies the limits of another era. Delayed messages keep their release times.
    pub fn enter_era(&mut self, limits: Limits, authority_count: usize) {
        (self.limits, self.authority_count) = (limits, authority_count as u64);
        for (&(_, class), account) in &mut self.accounts {
            account.budget = create_budget(class, &self.limits, self.authority_count);
        }
    }

    /// Charges `envelope`, and returns it if it may be handled at once.
    pub fn admit_message(&mut self, now: Duration, envelope: Envelope) -> Option<Envelope> {
        let class = classify_message(&envelope);
        let account =
            self.accounts.entry((envelope.sender, class)).or_insert_with(|| SenderAccount {
                budget: create_budget(class, &self.limits, self.authority_count),
                delayed_message_count: 0,
                delayed_byte_count: 0,
            });
        if account.delayed_message_count >= MAX_DELAYED_MESSAGES
            || account.delayed_byte_count >= MAX_DELAYED_BYTES
        {
            return None;
        }
        let release_time = account.budget.get_ready_time().max(now);
        account.budget.charge(now, compute_cost(&envelope, self.authority_count));
        if release_time == now && account.delayed_message_count == 0 {
            return Some(envelope);
        }
        account.delayed_message_count += 1;
        account.delayed_byte_count += envelope.byte_count;
        self.delayed.insert((release_time, self.next_sequence), envelope);
        self.next_sequence += 1;
        None
    }

    /// Returns the next delayed message whose release time has come.
    pub fn release_message(&mut self, now: Duration) -> Option<Envelope> {
        let envelope = self.delayed.first_entry().filter(|entry| entry.key().0 <= now)?.remove();
        let account = self.accounts.get_mut(&(envelope.sender, classify_message(&envelope)))?;
        account.delayed_message_count -= 1;
        account.delayed_byte_count -= envelope.byte_count;
        Some(envelope)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.delayed.keys().next().map(|(release_time, _)| *release_time)
    }
}

fn classify_message(envelope: &Envelope) -> TrafficClass {
    match (envelope.sender, &envelope.message) {
        (NodeId::Mirror(_), _) | (_, Message::Probe { .. }) => TrafficClass::Probe,
        (_, Message::Freshness(FreshnessMessage::Batch(batch))) if batch.request.is_some() => {
            TrafficClass::FreshnessRequest
        }
        (_, Message::Freshness(_)) => TrafficClass::FreshnessReply,
        (_, Message::Authority(AuthorityMessage::Commitment(_))) => TrafficClass::Stream,
        (_, Message::Authority(AuthorityMessage::PulledCommitment { .. })) => {
            TrafficClass::PullReply
        }
        _ => TrafficClass::Control,
    }
}

pub(crate) fn has_quorum_signatures(message: &Message) -> bool {
    match message {
        Message::Consensus(message) => {
            matches!(message.channel, ConsensusChannel::Certificate | ConsensusChannel::Resolver)
        }
        Message::Authority(
            AuthorityMessage::Finalization(_)
            | AuthorityMessage::Certificate(_)
            | AuthorityMessage::EraChange(_),
        ) => true,
        _ => false,
    }
}

fn compute_cost(envelope: &Envelope, authority_count: u64) -> Cost {
    use AuthorityMessage::{
        Accusation, CheckpointVote, Commitment, Cut, EraReadiness, Fence, Have, Overdue,
        PulledCommitment, StartCheck, StartCheckReply,
    };
    let (message_count, digest_count) = match &envelope.message {
        Message::Authority(Commitment(batch) | PulledCommitment { batch, .. }) => {
            (1, batch.commitment.body.update_digests.len().max(batch.bodies.len()))
        }
        Message::Authority(Have(have)) => (1, have.digests.len()),
        Message::Authority(Overdue(entries)) => (CHAIN_SCAN_WEIGHT, entries.len()),
        Message::Authority(Cut(_) | StartCheckReply { .. }) => (CHAIN_SCAN_WEIGHT, 0),
        Message::Authority(StartCheck { finalized_round: CHALLENGE_ROUND, .. }) => (1, 0),
        // A certificate may hold a signature of every authority. A request for one costs as much.
        message if has_quorum_signatures(message) => (authority_count, 0),
        Message::Authority(Fence(_) | StartCheck { .. }) => (SIGNED_MESSAGE_WEIGHT, 0),
        Message::Authority(CheckpointVote(_) | EraReadiness(_) | Accusation(_)) => {
            (CHECKPOINT_VOTE_WEIGHT, 0)
        }
        Message::Freshness(FreshnessMessage::Request(_)) => (RELAY_REQUEST_WEIGHT, 0),
        Message::Freshness(FreshnessMessage::Batch(batch)) => {
            (1, batch.echoes.len() + batch.statements.len())
        }
        _ => (1, 0),
    };
    Cost {
        message_count,
        digest_count: digest_count as u64,
        byte_count: envelope.byte_count as u64,
    }
}

/// Each burst covers the backlog that an honest sender has after this node was paused for seconds.
fn create_budget(class: TrafficClass, limits: &Limits, authority_count: u64) -> Budget {
    let stream_rate =
        limits.compute_stream_cost().add_encoding_overhead().scale_percent(RECEIVER_RATE_PERCENT);
    match class {
        TrafficClass::Control => {
            // A peer announces every stream's commitments, may report them as overdue, and repeats
            // some after a reconnect.
            let digest_count =
                4 * authority_count * stream_rate.message_count + MAX_HAVE_DIGESTS as u64;
            let byte_count = (256 << 10) + 32 * digest_count;
            let message_count = compute_control_message_rate(authority_count);
            Budget::new(Cost { message_count, digest_count, byte_count }, 4)
        }
        TrafficClass::Stream => Budget::new(stream_rate, RECEIVER_BACKLOG_SECONDS),
        TrafficClass::PullReply => create_reply_budget(stream_rate, authority_count),
        TrafficClass::FreshnessRequest | TrafficClass::FreshnessReply => {
            // A peer echoes every request that it admits, and answers those of this authority.
            let message_count = compute_freshness_batch_rate(authority_count as usize) * 5 / 4;
            let digest_count = 2 * authority_count * message_count;
            // Each answer is a message in addition to the paced ones.
            let message_count =
                message_count * if class == TrafficClass::FreshnessReply { 2 } else { 1 };
            let byte_count = 256 * message_count + 16 * digest_count;
            Budget::new(Cost { message_count, digest_count, byte_count }, 4)
        }
        TrafficClass::Probe => {
            Budget::new(Cost { message_count: 100, digest_count: 100, byte_count: 16 << 10 }, 10)
        }
    }
}

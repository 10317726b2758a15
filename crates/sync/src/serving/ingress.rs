//! Limits the rate of each sender's messages, before any hashing or signature check.
//!
//! Replies are limited by the requests that this replica sends, so they cost little here unless
//! they turn out to be unsolicited.

use std::collections::BTreeMap;

use quorumsync_types::{
    Envelope, Lease, Message, NodeId, PollReply, SyncMessage, TokenBucket, encoded_len,
};

use crate::context::Clock;

/// A chunk request costs one token, so one peer may request 4 GiB/s.
const TOKENS_PER_SECOND: u64 = 16_000;
const BURST_TOKENS: u64 = 4 * TOKENS_PER_SECOND;
/// The cost of a message that an honest peer sends at most 50 times a second.
const FREQUENT_MESSAGE_COST: u64 = 40;
/// The cost of a message that an honest peer sends a few times a second.
const RARE_MESSAGE_COST: u64 = 200;
/// Evidence may arrive unsolicited, and checking it can take a certificate's worth of signatures.
const EVIDENCE_COST: u64 = 2_000;
const BYTES_PER_TOKEN: usize = 1024;
/// More than a transport lets one peer have outstanding.
const MAX_HELD_LEASES: usize = 16_384;

/// Buckets survive reconnects. There is at most one per certified identity.
#[derive(Debug, Default)]
pub(crate) struct IngressLimiter {
    buckets: BTreeMap<NodeId, TokenBucket>,
    /// The leases of dropped messages. Holding them stops the transport from reading more.
    held_leases: BTreeMap<NodeId, Vec<Lease>>,
}

impl IngressLimiter {
    /// Charges for the message, and returns it unless its sender is over its rate.
    pub fn admit_message(&mut self, clock: &Clock, envelope: Envelope) -> Option<Message> {
        let Envelope { sender, message, byte_count, lease } = envelope;
        let bucket = self.get_bucket(sender);
        if bucket.try_charge(clock.now, compute_cost(&message, byte_count)) {
            return Some(message);
        }
        bucket.charge(clock.now, 1 + count_byte_tokens(byte_count));
        let leases = self.held_leases.entry(sender).or_default();
        if leases.len() < MAX_HELD_LEASES {
            leases.push(lease);
        }
        None
    }

    /// Charges for an admitted message that was of no use.
    pub fn charge_unexpected(&mut self, clock: &Clock, sender: NodeId, byte_count: usize) {
        self.get_bucket(sender)
            .charge(clock.now, FREQUENT_MESSAGE_COST + count_byte_tokens(byte_count));
    }

    /// Charges for a reply that bypasses the server's queues, which caps those at 64 KB/s.
    pub fn charge_reply(&mut self, clock: &Clock, recipient: NodeId, reply: &SyncMessage) {
        self.get_bucket(recipient).charge(clock.now, encoded_len(reply) as u64 / 4);
    }

    pub fn advance(&mut self, clock: &mut Clock) {
        self.held_leases.retain(|sender, _| !clock.is_due(self.buckets[sender].ready_at()));
    }

    fn get_bucket(&mut self, sender: NodeId) -> &mut TokenBucket {
        self.buckets
            .entry(sender)
            .or_insert_with(|| TokenBucket::new(TOKENS_PER_SECOND, BURST_TOKENS))
    }
}

fn count_byte_tokens(byte_count: usize) -> u64 {
    (byte_count / BYTES_PER_TOKEN) as u64
}

fn compute_cost(message: &Message, byte_count: usize) -> u64 {
    let Message::Sync(message) = message else { return 1 };
    let base_cost = match message {
        SyncMessage::Updates(reply) if reply.claim.claim.is_contradictory() => EVIDENCE_COST,
        SyncMessage::Window(_)
        | SyncMessage::Chunk(_)
        | SyncMessage::Sketch { .. }
        | SyncMessage::Updates(_)
        | SyncMessage::DigestList { .. }
        | SyncMessage::SnapshotOffer(_)
        | SyncMessage::SnapshotPart { .. }
        | SyncMessage::Refusal(_)
        | SyncMessage::Feed(_) => return 1,
        SyncMessage::Request(_)
        | SyncMessage::ChunkRequest(_)
        | SyncMessage::AckRequest { .. }
        | SyncMessage::Ack { .. } => 1,
        SyncMessage::Evidence(_) | SyncMessage::Checkpoint(_) | SyncMessage::Fork(_) => {
            EVIDENCE_COST
        }
        SyncMessage::PollReply(PollReply { holdings, offenders, .. }) => {
            FREQUENT_MESSAGE_COST + (holdings.new_chunks.len() + offenders.len()) as u64 / 4
        }
        SyncMessage::Holdings(holdings) => {
            FREQUENT_MESSAGE_COST + holdings.new_chunks.len() as u64 / 4
        }
        SyncMessage::Poll { .. }
        | SyncMessage::Withdrawal(_)
        | SyncMessage::Unsubscribe
        | SyncMessage::SketchOffer(_) => FREQUENT_MESSAGE_COST,
        SyncMessage::Register(_)
        | SyncMessage::PeersRequest { .. }
        | SyncMessage::Peers(_)
        | SyncMessage::Subscribe(_)
        | SyncMessage::FeedPath(_) => RARE_MESSAGE_COST,
    };
    base_cost + count_byte_tokens(byte_count)
}

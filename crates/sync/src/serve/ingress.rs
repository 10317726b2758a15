//! Limits the rate of each sender's messages, before any hashing or signature check.
//!
//! Replies are limited by the requests that this replica sends, so they cost little here unless
//! they turn out to be unsolicited.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    Envelope, Lease, Message, NodeId, PollReply, SyncMessage, TokenBucket, encoded_len,
};

use crate::tuning::TUNING;

/// It runs on the monotonic clock, and buckets survive reconnects. There is at most one per certified identity.
#[derive(Debug, Default)]
pub(crate) struct IngressLimiter {
    buckets: BTreeMap<NodeId, TokenBucket>,
    /// The leases of dropped messages. Holding them stops the transport from reading more.
    held_leases: BTreeMap<NodeId, Vec<Lease>>,
}

impl IngressLimiter {
    /// Charges for the message, and returns it unless its sender is over its rate.
    pub fn admit_message(&mut self, now: Duration, envelope: Envelope) -> Option<Message> {
        let Envelope { sender, message, byte_count, lease, .. } = envelope;
        let bucket = self.get_bucket(sender);
        if bucket.try_charge(now, compute_cost(&message, byte_count)) {
            return Some(message);
        }
        bucket.charge(now, 1 + count_byte_tokens(byte_count));
        let leases = self.held_leases.entry(sender).or_default();
        // A transport lets one peer have fewer outstanding.
        if leases.len() < TUNING.ingress_tokens_per_second as usize {
            leases.push(lease);
        }
        None
    }

    /// Charges for an admitted message that was of no use.
    pub fn charge_unexpected(&mut self, now: Duration, sender: NodeId, byte_count: usize) {
        self.get_bucket(sender)
            .charge(now, count_byte_tokens(TUNING.min_cost_bytes as usize + byte_count));
    }

    /// Charges for a reply that bypasses the server's queues, which caps those at 64 KB/s.
    pub fn charge_reply(&mut self, now: Duration, recipient: NodeId, reply: &SyncMessage) {
        self.get_bucket(recipient).charge(now, encoded_len(reply) as u64 / 4);
    }

    /// Releases the senders that are out of debt, and returns when the next one is.
    pub fn advance(&mut self, now: Duration) -> Option<Duration> {
        self.held_leases.retain(|sender, _| !self.buckets[sender].is_ready(now));
        self.held_leases.keys().map(|sender| self.buckets[sender].ready_at()).min()
    }

    fn get_bucket(&mut self, sender: NodeId) -> &mut TokenBucket {
        let rate = TUNING.ingress_tokens_per_second;
        self.buckets.entry(sender).or_insert_with(|| TokenBucket::new(rate, 4 * rate))
    }
}

/// A token covers 1 KiB.
fn count_byte_tokens(byte_count: usize) -> u64 {
    (byte_count / 1024) as u64
}

fn compute_cost(message: &Message, byte_count: usize) -> u64 {
    let Message::Sync(message) = message else { return 1 };
    // An honest peer sends a frequent message at most 70 times a second, and a rare one a few times.
    // Proofs may arrive unsolicited, and checking one can take a certificate's worth of signatures.
    let [frequent_cost, rare_cost, proof_cost] =
        [1, 16, 128].map(|factor| factor * count_byte_tokens(TUNING.min_cost_bytes as usize));
    let base_cost = match message {
        SyncMessage::Updates(reply) if reply.claim.claim.is_contradictory() => proof_cost,
        SyncMessage::Window(_)
        | SyncMessage::Headers(_)
        | SyncMessage::Chunk(_)
        | SyncMessage::Sketch { .. }
        | SyncMessage::Updates(_)
        | SyncMessage::DigestList { .. }
        | SyncMessage::SnapshotOffer(_)
        | SyncMessage::SnapshotPart { .. }
        | SyncMessage::Outcomes { .. }
        | SyncMessage::Refusal(_)
        | SyncMessage::Busy(_)
        | SyncMessage::Frames { .. }
        | SyncMessage::Feed(_) => return 1,
        SyncMessage::Request(_)
        | SyncMessage::ChunkRequest(_)
        | SyncMessage::AckRequest { .. }
        | SyncMessage::FeedMarker { .. }
        | SyncMessage::Ack { .. } => 1,
        SyncMessage::Evidence(_)
        | SyncMessage::Checkpoint(_)
        | SyncMessage::Fork(_)
        | SyncMessage::Era(_) => proof_cost,
        SyncMessage::PollReply(PollReply { holdings, offenders, .. }) => {
            frequent_cost + (holdings.new_chunks.len() + offenders.len()) as u64 / 4
        }
        SyncMessage::Holdings(holdings) => frequent_cost + holdings.new_chunks.len() as u64 / 4,
        SyncMessage::Poll { .. }
        | SyncMessage::Withdrawal(_)
        | SyncMessage::Unsubscribe(_)
        | SyncMessage::FeedEnd(_)
        | SyncMessage::FeedHeld { .. }
        | SyncMessage::SketchOffer(_) => frequent_cost,
        SyncMessage::Register(_)
        | SyncMessage::EraHead(_)
        | SyncMessage::PeersRequest { .. }
        | SyncMessage::Peers(_)
        | SyncMessage::Subscribe(_) => rare_cost,
    };
    base_cost + count_byte_tokens(byte_count)
}

//! How much memory one peer can occupy.

use quorumsync_types::{Lane, NodeId};

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

/// What the smallest message counts against a budget, so that budgets bound item counts too.
const MIN_MESSAGE_COST: usize = KIB;

/// The limits on one direction of one lane between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneLimits {
    /// The largest encoded message. A sender drops a larger one; a receiver disconnects.
    pub max_message_bytes: usize,
    /// The receiver stops reading while messages of this total cost have live leases.
    pub receive_budget: usize,
    /// The sender drops new messages while messages of this total cost are queued.
    pub send_budget: usize,
}

impl LaneLimits {
    /// The limits on what `sender` sends on `lane`.
    pub const fn new(sender: NodeId, lane: Lane) -> Self {
        Self::for_role(sender.is_authority(), lane)
    }

    /// A retired authority has a mirror's limits.
    pub(crate) const fn for_role(is_authority: bool, lane: Lane) -> Self {
        let (max_message_bytes, receive_budget, send_budget) = match (lane, is_authority) {
            (Lane::Control, true) => (MIB, 512 * KIB, 4 * MIB),
            (Lane::Control, false) => (256 * KIB, 128 * KIB, MIB),
            (Lane::Live | Lane::Bulk, true) => (8 * MIB, 4 * MIB, 32 * MIB),
            (Lane::Live | Lane::Bulk, false) => (5 * MIB, 4 * MIB, 32 * MIB),
        };
        Self { max_message_bytes, receive_budget, send_budget }
    }

    /// What a queued message of `byte_count` bytes counts against `send_budget`.
    pub fn compute_send_cost(byte_count: usize) -> usize {
        byte_count.max(MIN_MESSAGE_COST)
    }

    /// What a leased message counts against `receive_budget`. A larger message takes all of it.
    pub fn compute_receive_cost(&self, byte_count: usize) -> usize {
        byte_count.clamp(MIN_MESSAGE_COST, self.receive_budget)
    }
}

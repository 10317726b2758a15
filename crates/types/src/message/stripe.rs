//! The stripes of the live feed, and the messages by which a mirror obtains a parent for each.

use std::{cmp::Reverse, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AuthorityIndex, CheckpointNumber, CommitmentDigest, NodeId, deserialize_bounded_vec, encode,
};

pub const STRIPE_COUNT: usize = 8;

/// The part of the feed that carries the commitments of every [`STRIPE_COUNT`]th authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Stripe(u8);

impl Stripe {
    /// Its parents also push manifests and serve sketches.
    pub const FIRST: Self = Self(0);

    pub fn from_owner(owner: AuthorityIndex) -> Self {
        Self((owner.as_usize() % STRIPE_COUNT) as u8)
    }

    pub fn list_all() -> impl Iterator<Item = Self> + Clone {
        (0..STRIPE_COUNT as u8).map(Self)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl BorshDeserialize for Stripe {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let index = u8::deserialize_reader(reader)?;
        Self::list_all().nth(index.into()).ok_or_else(|| {
            let detail = format!("stripe is {index}, expected less than {STRIPE_COUNT}");
            io::Error::new(io::ErrorKind::InvalidData, detail)
        })
    }
}

/// What a node has of one stripe: the frames of the checkpoints after `start`, through `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StripePosition {
    pub stripe: Stripe,
    pub start: CheckpointNumber,
    pub end: CheckpointNumber,
    /// The node's distance from its root when `end` last rose.
    pub depth: u8,
}

impl StripePosition {
    /// Ranks `node`, whose position this is. A node learns `end` from its parent and is deeper, so it
    /// outranks all of its descendants. A mirror subscribes only to a higher rank, so no loop forms.
    fn compute_rank(&self, node: NodeId) -> impl Ord + use<> {
        (self.end, Reverse(self.depth), Reverse(node))
    }
}

/// The stripes that a node relays. A load is the bytes that it sends to children, in percent of the feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedOffer {
    /// By class of child, the load of that class and the higher ones. A child replaces lower classes.
    pub loads: [u16; FeedOffer::CLASS_COUNT],
    /// The load that the node expects to deliver in time.
    pub capacity: u16,
    /// Beyond this load, it takes a child only in exchange for others.
    pub max_load: u16,
    /// The lowest [`compute_feed_priority`] among its children.
    pub min_priority: u16,
    #[borsh(deserialize_with = "deserialize_bounded_vec::<STRIPE_COUNT, _>")]
    pub positions: Vec<StripePosition>,
}

impl FeedOffer {
    pub const CLASS_COUNT: usize = 3;

    pub fn find_position(&self, stripe: Stripe) -> Option<StripePosition> {
        self.positions.iter().copied().find(|position| position.stripe == stripe)
    }
}

/// Asks to become a child in one stripe.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedRequest {
    pub stripe: Stripe,
    /// The parent replays the checkpoints after this one. `None` stands for the parent's own `end`.
    pub after: Option<CheckpointNumber>,
    /// The commitments that the replay may leave out.
    #[borsh(deserialize_with = "deserialize_bounded_vec::<{ FeedRequest::MAX_HELD_COUNT }, _>")]
    pub held: Vec<CommitmentDigest>,
    /// The position of the sender, which the parent must outrank. A leaf states the greatest depth.
    pub position: Option<StripePosition>,
    /// The parent refuses if its load would exceed this, since the sender then has a better choice.
    /// `None` allows any load, and lets the sender replace children of a lower priority.
    pub max_load: Option<u16>,
    /// Unset if the sender has a timely parent. It then takes only a free slot.
    pub may_replace: bool,
}

impl FeedRequest {
    pub const MAX_HELD_COUNT: usize = 256;

    /// Asks for `stripe` from now on, at any load.
    pub fn new(stripe: Stripe) -> Self {
        Self {
            stripe,
            after: None,
            held: Vec::new(),
            position: None,
            max_load: None,
            may_replace: true,
        }
    }

    /// Tells whether `parent`, which has `position`, can supply this request of `child`. An authority is
    /// never a descendant.
    pub fn is_met_by(&self, child: NodeId, parent: NodeId, position: StripePosition) -> bool {
        let is_above =
            |own: StripePosition| position.compute_rank(parent) > own.compute_rank(child);
        parent.is_authority() || self.position.is_none_or(is_above)
    }
}

/// Ranks the applicants for the feed slots of `parent`. The operator assigns IDs, so nobody chooses a rank.
pub fn compute_feed_priority(parent: NodeId, child: NodeId, stripe: Stripe) -> u16 {
    let digest = blake3::derive_key("quorumsync feed priority", &encode(&(parent, child, stripe)));
    u16::from_le_bytes([digest[0], digest[1]])
}

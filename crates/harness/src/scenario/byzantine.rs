//! The `[[byzantine]]` table.

use serde::{Deserialize, Serialize};

use super::Selection;

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
#[derive(Deserialize, Serialize, clap::ValueEnum, strum::Display, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Behavior {
    /// Keeps connections open and sends nothing.
    Silent,
    /// Answers data requests just fast enough to avoid a timeout.
    Drip,
    /// Accepts clients' updates and drops them.
    SwallowUpdates,
    /// As leader proposes nothing or too late, and never votes for others.
    WithholdProposals,
    /// Sends its commitments, bodies and signatures to only some honest peers.
    SelectiveSend,
    /// Serves altered data and signs it.
    WrongBytes,
    /// Serves incomplete data and signs it.
    OmitUpdates,
    /// Serves altered data under a signature that does not cover it.
    UnsignedGarbage,
    /// Advertises checkpoints far above or below the real one.
    FalseHeight,
    /// Tells clients that an update is saved when it is not.
    FalseReceipt,
    /// Serves malformed, looping or misleading sketches.
    BadSketch,
    /// As the root of a feed, replaces each update by `rate_multiple` updates that are never saved.
    JunkFeed,
    /// Answers with earlier valid messages.
    ReplayOld,
    /// Commits to updates that are already saved or already in other streams.
    ReplayCommitments,
    /// Fills its stream with new, valid transfers among its own accounts.
    FloodUpdates,
    /// Requests data, sketches and freshness replies without pause.
    FloodRequests,
    /// Signs different commitments, proposals or checkpoints at one position.
    Equivocate,
    /// As leader proposes just before the timeout.
    DelayProposals,
    /// As leader, orders each commitment only just before voters require it.
    CensorUpdates,
    /// As leader, delays its proposal and omits a minority of the streams, as far as that causes no penalty.
    EvadeComplaints,
    /// As leader proposes valid cuts without updates, and accuses the honest leaders.
    EmptyProposals,
    /// Sends bursts of commitments to all but the next honest leaders, whose cuts then omit them.
    WithholdCommitments,
    /// Reveals the notarization of a colluder's proposal only when it can no longer be finalized.
    DelayNotarizations,
    /// Sends bursts of consensus certificates with wrong signatures to one authority after another.
    InvalidCertificates,
    /// Reports the height of the slowest honest mirror, and downloads later history from every peer.
    PoseAsLagging,
    /// Serves each peer at the lowest rate that keeps its requests and its service.
    UploadMinimum,
    /// Occupies every feed slot that a peer advertises, and offers none.
    TakeFeedSlots,
    /// As the root of a feed, omits a few updates, and serves sketches whose difference is too large.
    JunkSketches,
    /// Delays one stripe of the feed until just before its deadline.
    DripStripe,
    /// Drops the frames of one stripe of the feed, and reports them as sent.
    WithholdStripe,
    /// Occupies every slot in one stripe of the feed, and offers none in it.
    TakeStripeSlots,
    /// Relays no probe, and signs and echoes no root.
    DropProbes,
    /// Relays, signs and echoes late.
    DelayProbes,
    /// As a relay, replays and forges statements; as a signer, states false heights.
    FalseFreshness,
    /// Sends requests to every relay or, as an authority, to every signer.
    FloodProbes,
    /// As a mirror, answers reads with a nonce from an earlier checkpoint, or with a false `expired`.
    StaleAnswers,
}

impl Behavior {
    /// Those that have an effect only where probes go through relays.
    pub const OF_RELAYS: [Self; 4] =
        [Self::DropProbes, Self::DelayProbes, Self::FalseFreshness, Self::FloodProbes];
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ByzantineEntry {
    pub behavior: Behavior,
    pub authorities: Option<Selection>,
    pub mirrors: Option<Selection>,
    #[serde(default)]
    pub from_s: f64,
    pub until_s: Option<f64>,
    #[serde(default)]
    pub await_turn: bool,
    pub share: Option<f64>,
    pub rate_multiple: Option<f64>,
}

impl ByzantineEntry {
    pub(super) fn to_window(&self, duration_s: f64) -> BehaviorWindow {
        BehaviorWindow {
            behavior: self.behavior,
            from_s: self.from_s,
            until_s: self.until_s.unwrap_or(duration_s),
            await_turn: self.await_turn,
            share: self.share.unwrap_or(1.0),
            rate_multiple: self.rate_multiple.unwrap_or(1.0),
        }
    }
}

/// One behavior of one node during `from_s..until_s`, in seconds from the start of the load.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct BehaviorWindow {
    pub behavior: Behavior,
    pub from_s: f64,
    pub until_s: f64,
    /// Keeps the window closed until the colluders' longest run of views as leaders is next.
    pub await_turn: bool,
    /// The share of the node's messages that the behavior applies to.
    pub share: f64,
    /// The rate of floods and replays, as a multiple of the fair rate.
    pub rate_multiple: f64,
}

impl BehaviorWindow {
    /// Applies `behavior` to every message of the whole run, at the fair rate.
    pub fn new(behavior: Behavior) -> Self {
        Self {
            behavior,
            from_s: 0.0,
            until_s: f64::INFINITY,
            await_turn: false,
            share: 1.0,
            rate_multiple: 1.0,
        }
    }

    pub fn contains(&self, time_s: f64) -> bool {
        !self.await_turn && (self.from_s..self.until_s).contains(&time_s)
    }
}

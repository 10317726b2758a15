//! Messages between authorities, apart from those of consensus.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Accusation, ApprovedEraChange, Certificate, CheckpointNumber, CheckpointVote, ClockReading,
    CommitmentBatch, CommitmentDigest, Complaint, Cut, CutDigest, CutEntry, EraReadiness,
    FenceNonce, Finalization, Lane, Round, Signed, SignedClaim,
};

/// The most digests in one [`Have`].
pub const MAX_HAVE_DIGESTS: usize = 512;
/// The least that [`compute_control_message_rate`] returns.
pub const MIN_CONTROL_MESSAGES_PER_SECOND: u64 = 1000;
/// An honest peer relays about ten certificates a second.
const CERTIFICATES_PER_SECOND: u64 = 25;

/// Returns how many votes, requests and other control messages an authority admits from each peer
/// per second. A certificate counts as `authority_count` messages.
pub fn compute_control_message_rate(authority_count: u64) -> u64 {
    (CERTIFICATES_PER_SECOND * authority_count).max(MIN_CONTROL_MESSAGES_PER_SECOND)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuthorityMessage {
    /// A batch of the sender's own stream.
    Commitment(Arc<CommitmentBatch>),
    Have(Have),
    /// The sender's proposal, or the reply to a [`Self::Pull`].
    Cut(Arc<Cut>),
    /// Gets no reply from a peer that lacks the target.
    Pull(PullTarget),
    /// The reply to a [`Self::Pull`]. `claim` covers the bodies.
    PulledCommitment {
        batch: Arc<CommitmentBatch>,
        claim: Box<SignedClaim>,
    },
    /// The sender's own vote, or another authority's vote for a header that was not certified.
    CheckpointVote(Signed<CheckpointVote>),
    /// The newest finalization, for a peer whose [`Have`] shows that it lags.
    Finalization(Finalization),
    /// The newest certificate, for a peer whose [`Have`] shows that it lags.
    Certificate(Box<Certificate>),
    /// Asks the leaders to order the sender's nonce.
    Fence(Signed<FenceNonce>),
    /// Asks for the recipient's height, and for its finalization if that is after `finalized_round`.
    StartCheck {
        nonce: u64,
        finalized_round: Round,
    },
    StartCheckReply {
        nonce: u64,
        /// The nonce of the sender's own start.
        incarnation: FenceNonce,
        /// As in the reply to a probe.
        height: CheckpointNumber,
    },
    /// Replaces the sender's previous complaint.
    Complaint(Signed<Complaint>),
    /// Commitments that the sender holds, that a quorum has acknowledged, and that leaders omit.
    Overdue(Vec<CutEntry>),
    /// Precedes each broadcast [`Have`] whose reading is not the sender's wall clock.
    WallClock {
        unix_ms: u64,
    },
    /// Follows the sender's commitments on their lane. `sent_at_ns` is of its monotonic clock.
    StreamMarker {
        sent_at_ns: u64,
    },
    /// The reply to a [`Self::StreamMarker`]: the commitments before it are no longer in flight.
    StreamMarkerReply {
        sent_at_ns: u64,
    },
    /// The pending change, for members and standbys.
    EraChange(Arc<ApprovedEraChange>),
    /// Replaces the sender's previous statement. A standby sends it too.
    EraReadiness(Signed<EraReadiness>),
    Accusation(Signed<Accusation>),
}

impl AuthorityMessage {
    pub fn lane(&self) -> Lane {
        match self {
            // A marker's round trip must show the delay of streams, and not that of votes.
            Self::Commitment(_) | Self::StreamMarker { .. } | Self::StreamMarkerReply { .. } => {
                Lane::Live
            }
            // A vote waits for this reply, so it must not queue behind a throttled stream.
            Self::PulledCommitment { .. } => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}

/// An authority's periodic report to all others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Have {
    /// Commitments that the sender has verified and fsynced.
    pub digests: Vec<CommitmentDigest>,
    pub clock: Signed<ClockReading>,
    pub progress: AuthorityProgress,
}

/// The newest finalization and certificate that an authority knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuthorityProgress {
    /// At least view 0 of the first epoch of the era that the authority has entered.
    pub finalized_round: Round,
    pub certified_through: CheckpointNumber,
    /// Whether the authority is so far behind that it fetches checkpoints instead of building them.
    pub is_syncing: bool,
}

/// Data that an authority can request by digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum PullTarget {
    Cut(CutDigest),
    Commitment(CommitmentDigest),
}

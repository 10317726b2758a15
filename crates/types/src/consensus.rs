//! The plain-data interface between an authority and the consensus engine that orders its cuts.
//!
//! Consensus sees cut digests only. The authority sends and fetches the cuts themselves.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{AuthorityIndex, Committee, CutDigest, EraNumber};

/// A position in consensus, ordered by epoch and then by view. View 0 is the epoch's genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Round {
    pub epoch: u64,
    pub view: u64,
}

impl Round {
    pub fn get_era(self) -> EraNumber {
        EraNumber::from_epoch(self.epoch)
    }
}

/// The kind of a [`ConsensusMessage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ConsensusChannel {
    /// The sender's own vote in `view`. A leader's first vote is its proposal.
    Vote { view: u64 },
    /// A quorum of votes.
    Certificate,
    /// A request for a missed certificate, or the reply.
    Resolver,
}

/// A message between two consensus engines.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConsensusMessage {
    pub epoch: u64,
    pub channel: ConsensusChannel,
    /// In the engine's own encoding.
    pub payload: Bytes,
}

impl ConsensusMessage {
    /// The round that a vote claims, unverified. `None` for any other message.
    pub fn get_vote_round(&self) -> Option<Round> {
        match self.channel {
            ConsensusChannel::Vote { view } => Some(Round { epoch: self.epoch, view }),
            ConsensusChannel::Certificate | ConsensusChannel::Resolver => None,
        }
    }
}

/// A quorum's statement that the cut `digest`, and so each of its ancestors, is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finalization {
    pub round: Round,
    pub digest: CutDigest,
    /// In the engine's own encoding; see [`ConsensusVerifier::verify_finalization`].
    pub proof: Bytes,
}

/// The finalized cut from which an engine starts. The engine votes only in later views.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ConsensusFloor {
    /// View 0 of `epoch`, with `digest` as the parent of the epoch's first cut.
    Genesis {
        epoch: u64,
        digest: CutDigest,
    },
    Finalized(Finalization),
}

impl ConsensusFloor {
    pub fn get_round(&self) -> Round {
        match self {
            Self::Genesis { epoch, .. } => Round { epoch: *epoch, view: 0 },
            Self::Finalized(finalization) => finalization.round,
        }
    }
}

/// The position of a proposal in the chain. The parent is notarized, and may not be final yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProposalContext {
    pub round: Round,
    pub leader: AuthorityIndex,
    pub parent_view: u64,
    pub parent: CutDigest,
}

/// What the authority tells consensus.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConsensusCommand {
    /// Empties the journal without starting an engine. Only valid before the first `Start`.
    DiscardJournal,
    /// Stops the running engine for good. The next `Start` has this committee's votes.
    SetCommittee(Arc<Committee>),
    /// Starts voting, and replaces the running engine if there is one. Until the first `Start`,
    /// only `Refinalize` signs anything.
    Start {
        floor: ConsensusFloor,
        /// The leader of view `v` is `leaders[v % leaders.len()]`. It must not be empty, and all
        /// authorities must use the same schedule for one epoch.
        leaders: Vec<AuthorityIndex>,
        /// Forgets all earlier votes. Safe only when `floor` is past a fence, and required
        /// after [`JournalState::Lost`].
        discard_journal: bool,
    },
    /// Answers [`ConsensusEvent::Propose`]. The cut and its bodies must be durable, because a
    /// leader is never asked to verify its own proposal. `None` gives up the view.
    Proposed { round: Round, digest: Option<CutDigest> },
    /// Answers [`ConsensusEvent::Verify`]. The verdict is final: while data is missing, send none.
    Verified { round: Round, digest: CutDigest, valid: bool },
    /// Votes to finalize the certified cut `digest` again, and reports the finalization if a quorum
    /// of such votes was delivered. Precedes the first `Start`, and is repeated until it succeeds.
    /// It consults no journal, so it needs an operator's consent.
    Refinalize { round: Round, digest: CutDigest },
    /// A message from the authenticated `sender`. The caller limits each sender's rate.
    Deliver { sender: AuthorityIndex, message: ConsensusMessage },
}

/// The state in which the journal of this authority's votes was found at start-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JournalState {
    Intact {
        /// No engine can start in an earlier epoch. The journal may hold no vote of this one.
        epoch: u64,
        newest_vote: Option<Round>,
    },
    /// Missing or damaged: the authority may have cast votes that it no longer knows.
    Lost,
}

/// What consensus tells the authority.
///
/// A `Propose` or `Verify` supersedes every request of an earlier round. Late answers are
/// ignored. A request may be repeated after a `Start`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConsensusEvent {
    /// The first event, which needs no command.
    JournalOpened(JournalState),
    /// The empty journal of a `DiscardJournal` command is durable.
    JournalDiscarded,
    Propose(ProposalContext),
    Verify {
        context: ProposalContext,
        digest: CutDigest,
    },
    /// In increasing rounds, all above the floor. Ancestors may be skipped: walk the parents.
    Finalized(Finalization),
    /// The round was notarized, but no finalization followed in time.
    Stalled(Round),
    /// The factor by which a slow committee or disk stretches the timeouts. It starts at 1.
    SlowdownChanged(u32),
    /// `None` addresses all other authorities. A vote is durable before it appears here.
    Send {
        recipient: Option<AuthorityIndex>,
        message: ConsensusMessage,
    },
    /// `offender` sent an invalid message or conflicting votes. An incident, not a proof.
    Misbehavior {
        offender: AuthorityIndex,
    },
}

/// Checks consensus signatures with no engine running.
pub trait ConsensusVerifier: Send + Sync {
    /// Whether `proof` holds the votes of a quorum of `committee` to finalize `digest` in `round`.
    fn verify_finalization(&self, committee: &Arc<Committee>, finalization: &Finalization) -> bool;
}

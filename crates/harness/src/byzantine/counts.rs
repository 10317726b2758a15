//! What a Byzantine node has really done.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::scenario::Behavior;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
#[derive(Deserialize, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ActionKind {
    DroppedMessages,
    DelayedMessages,
    ReplayedMessages,
    AlteredChunks,
    AlteredBodies,
    AlteredFrames,
    AlteredWindows,
    AlteredSketches,
    UnsolicitedFrames,
    UnsolicitedReplies,
    UnsolicitedSketches,
    InvalidCommitments,
    InvalidProposals,
    FalseAnswers,
    FalseHeights,
    ForgedCertificates,
    ForkedCommitments,
    ForkedProposals,
    ForkedVotes,
    ForkedCheckpoints,
    WithheldProposals,
    WithheldVotes,
    CommittedUpdates,
    DroppedUpdates,
    Requests,
    Subscriptions,
}

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct ActionCounts {
    /// Holds no zero count and no empty map.
    pub by_behavior: BTreeMap<Behavior, BTreeMap<ActionKind, u64>>,
    /// How often the node gave honest nodes all that is needed to prove it faulty.
    pub provable_offence_count: u64,
}

impl ActionCounts {
    pub fn add_actions(&mut self, behavior: Behavior, kind: ActionKind, count: u64) {
        if count > 0 {
            *self.by_behavior.entry(behavior).or_default().entry(kind).or_default() += count;
        }
    }

    pub fn add_counts(&mut self, other: &Self) {
        self.provable_offence_count += other.provable_offence_count;
        for (&behavior, kinds) in &other.by_behavior {
            for (&kind, &count) in kinds {
                self.add_actions(behavior, kind, count);
            }
        }
    }
}

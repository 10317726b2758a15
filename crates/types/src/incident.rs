//! Misbehavior that a node observed but cannot prove to others.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::NodeId;

/// A local record of misbehavior. It causes back-off, never a ban.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Incident {
    pub peer: NodeId,
    pub kind: IncidentKind,
    pub unix_ms: u64,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum IncidentKind {
    /// Wrong data that no valid signature covers.
    UnsignedGarbage,
    /// A message that breaks the protocol.
    InvalidMessage,
    PoorFeed,
    BadSketch,
    /// A refusal of data that the peer advertised.
    Refusal,
    ConflictingVotes,
}

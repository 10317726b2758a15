//! The version of cuts and checkpoint headers.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::InvalidData;

/// The layout of a [`crate::Cut`] or of a header.
///
/// An unknown version has no value, so every decoder rejects it before any verifier can trust it.
/// Each cut and header has the lowest version that can hold its values. So a version follows from
/// what consensus has agreed on, and an authority that is upgraded between two builds of a cut signs
/// the same header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u16", try_from = "u16")]
pub enum CheckpointVersion {
    #[default]
    V1,
    /// Adds accusations and the closure to a cut, and the era, its successor and the rotation count to a header.
    V2,
}

impl From<CheckpointVersion> for u16 {
    fn from(version: CheckpointVersion) -> Self {
        match version {
            CheckpointVersion::V1 => 1,
            CheckpointVersion::V2 => 2,
        }
    }
}

impl TryFrom<u16> for CheckpointVersion {
    type Error = InvalidData;

    fn try_from(version: u16) -> Result<Self, InvalidData> {
        match version {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            _ => Err(InvalidData::UnknownVersion(version)),
        }
    }
}

impl BorshSerialize for CheckpointVersion {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&u16::from(*self), writer)
    }
}

impl BorshDeserialize for CheckpointVersion {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        u16::deserialize_reader(reader)?.try_into().map_err(io::Error::other)
    }
}

//! Newtypes for numbers and digests that must not be mixed.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::InvalidData;

/// Represents a type in JSON, TOML and OpenAPI by its `Display` and `FromStr` form.
macro_rules! serialize_as_string {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                <String as utoipa::PartialSchema>::schema()
            }
        }

        impl utoipa::ToSchema for $name {}
    };
}

/// Defines a fixed-size byte string whose text form is hexadecimal.
macro_rules! define_byte_string {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, bytemuck::Pod, bytemuck::Zeroable)]
        #[repr(transparent)]
        pub struct $name(pub [u8; $length]);

        impl Default for $name {
            fn default() -> Self {
                Self([0; $length])
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self:.12})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::InvalidData;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes).map_err(|_| {
                    let detail = format!("{text:?} is not {} hexadecimal digits", 2 * $length);
                    $crate::InvalidData::malformed(stringify!($name), detail)
                })?;
                Ok(Self(bytes))
            }
        }

        $crate::ids::serialize_as_string!($name);
    };
}

/// Defines an integer newtype.
macro_rules! define_number {
    ($(#[$doc:meta])* $name:ident, $integer:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

pub(crate) use {define_byte_string, serialize_as_string};

define_byte_string!(
    /// The digest of a ledger's genesis.
    LedgerId, 32
);
define_byte_string!(
    /// The digest of all bytes of an update, signature included.
    UpdateDigest, 32
);
define_byte_string!(
    /// The digest of a commitment and its owner.
    CommitmentDigest, 32
);
define_byte_string!(
    /// The digest of a cut: the value that consensus orders.
    CutDigest, 32
);
define_byte_string!(
    /// The digest of a checkpoint header, which covers all history through its parent.
    CheckpointDigest, 32
);
define_byte_string!(
    /// The digest of an era's descriptor, which covers all earlier ones through its parent.
    EraDigest, 32
);
define_byte_string!(
    /// The digest of a chunk's bytes.
    ChunkDigest, 32
);
define_byte_string!(
    /// A BLAKE3 hash whose meaning the containing field gives.
    Digest, 32
);
define_number!(
    /// A checkpoint's position in the chain. Checkpoint 0 is genesis.
    CheckpointNumber, u64
);
define_number!(
    /// An era's position in the chain of eras. Era 0 is that of genesis.
    EraNumber, u32
);
define_number!(
    /// An account's index in the ledger's dense columns.
    AccountId, u64
);
define_number!(
    /// Names one authority key in every era.
    AuthorityIndex, u16
);
define_number!(
    /// The serial number of a mirror's certificate. The operator never reuses one.
    MirrorId, u32
);

impl CheckpointNumber {
    pub const GENESIS: Self = Self(0);

    /// Saturates, so that a number from a peer cannot cause an overflow.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Returns the oldest checkpoint of a store that is pruned through `self`, or `None` if the
    /// store holds all history.
    pub fn to_oldest_held(self) -> Option<Self> {
        (self != Self::GENESIS).then(|| self.next())
    }

    /// Saturates at genesis.
    #[must_use]
    pub const fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

impl AuthorityIndex {
    pub const fn as_usize(self) -> usize {
        self.0 as usize
    }
}

/// An authenticated peer, written `authority-3` or `mirror-17`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum NodeId {
    Authority(AuthorityIndex),
    Mirror(MirrorId),
}

impl NodeId {
    pub const fn is_authority(self) -> bool {
        matches!(self, Self::Authority(_))
    }

    pub const fn as_authority(self) -> Option<AuthorityIndex> {
        match self {
            Self::Authority(index) => Some(index),
            Self::Mirror(_) => None,
        }
    }
}

impl From<AuthorityIndex> for NodeId {
    fn from(index: AuthorityIndex) -> Self {
        Self::Authority(index)
    }
}

impl From<MirrorId> for NodeId {
    fn from(id: MirrorId) -> Self {
        Self::Mirror(id)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Authority(index) => write!(formatter, "authority-{index}"),
            Self::Mirror(id) => write!(formatter, "mirror-{id}"),
        }
    }
}

impl FromStr for NodeId {
    type Err = InvalidData;

    fn from_str(text: &str) -> Result<Self, InvalidData> {
        match text.split_once('-') {
            Some(("authority", index)) => index.parse().ok().map(Self::Authority),
            Some(("mirror", id)) => id.parse().ok().map(Self::Mirror),
            _ => None,
        }
        .ok_or_else(|| {
            InvalidData::malformed("node ID", format!("{text:?} is not authority-N or mirror-N"))
        })
    }
}

serialize_as_string!(NodeId);

/// Names a payment; at most one update is ever saved under it. Written
/// `<expires_at_ms>-<payer>-<nonce>`. The derived order is the order of execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct UpdateId {
    pub expires_at_ms: u64,
    pub payer: AccountId,
    pub nonce: u64,
}

impl fmt::Display for UpdateId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.expires_at_ms, self.payer, self.nonce)
    }
}

impl FromStr for UpdateId {
    type Err = InvalidData;

    fn from_str(text: &str) -> Result<Self, InvalidData> {
        let parts: Result<Vec<u64>, _> = text.splitn(3, '-').map(str::parse).collect();
        match parts.as_deref() {
            Ok(&[expires_at_ms, payer, nonce]) => {
                Ok(Self { expires_at_ms, payer: AccountId(payer), nonce })
            }
            _ => Err(InvalidData::malformed(
                "update ID",
                format!("{text:?} is not <expires_at_ms>-<payer>-<nonce>"),
            )),
        }
    }
}

serialize_as_string!(UpdateId);

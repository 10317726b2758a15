//! The chain of eras.

use quorumsync_types::{AuthorityIndex, CheckpointNumber, Era, EraNumber, EraTransition};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A page of this many of the largest transitions has about 5 MiB.
pub const MAX_ERAS_PER_REPLY: usize = 32;

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ErasQuery {
    /// The newest era that the client knows.
    #[serde(default)]
    #[param(required = false, maximum = 4294967295_u32)]
    pub after: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErasReply {
    /// The node's newest era.
    pub newest: EraNumber,
    /// For up to 32 consecutive eras, the definition and the certificate that closed the one before.
    #[schema(value_type = Vec<Object>)]
    pub transitions: Vec<EraTransition>,
}

/// The newest era that a node knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EraStatus {
    pub number: EraNumber,
    pub first_checkpoint: CheckpointNumber,
    pub members: Vec<AuthorityIndex>,
    pub standbys: Vec<AuthorityIndex>,
    pub quorum: usize,
    pub rules_version: u16,
}

impl From<&Era> for EraStatus {
    fn from(era: &Era) -> Self {
        Self {
            number: era.number(),
            first_checkpoint: era.first_checkpoint,
            members: era.committee.indexes().collect(),
            standbys: era.descriptor.standbys.iter().map(|standby| standby.index).collect(),
            quorum: era.committee.quorum(),
            rules_version: era.descriptor.rules_version,
        }
    }
}

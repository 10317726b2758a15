//! Files of JSON Lines that verify against genesis alone; see docs/formats.md.

mod confirmation;
mod report;
mod statement;
mod verification;

pub use confirmation::{CertifiedFile, describe_trusted_keys};
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, CheckpointProof, EraTable, EraTransition,
    InvalidData, require_match,
};
pub use report::*;
use serde::{Deserialize, Serialize};
pub use verification::*;

use crate::api::{Amount, Base64, CheckpointUpdates, HistoryRecord};

/// A line of a proof file, other than a [`BalanceRow`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ProofLine {
    /// Precedes one [`BalanceRow`] for each account.
    Balances(StateProof),
    /// The first line of a statement.
    Opening(StatementBalance),
    /// A statement's entries of one checkpoint, with their encoded `InclusionProof`.
    Entries { entries: Vec<HistoryRecord>, proof: Base64 },
    /// The last line of a statement.
    Closing(StatementBalance),
    /// A line of the checkpoint stream.
    Checkpoint(CheckpointUpdates),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BalanceRow {
    pub checkpoint: CheckpointNumber,
    pub account: AccountId,
    pub balance: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementBalance {
    pub account: AccountId,
    /// Zero if the account does not exist yet.
    pub balance: Amount,
    #[serde(flatten)]
    pub state: StateProof,
}

/// Opens the state root of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateProof {
    pub checkpoint: CheckpointNumber,
    pub timestamp_ms: u64,
    /// An encoded `BalanceProof`.
    pub proof: Base64,
    /// An encoded `CheckpointProof` of the next checkpoint, which shows until when the state held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_proof: Option<Base64>,
    /// On a file's first line: the changes of the committee since genesis.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub eras: Vec<EraTransition>,
}

impl StateProof {
    /// `header` is what `proof` has proven. Also returns the newest header, which fixes the other.
    fn verify_times(
        &self,
        header: CheckpointHeader,
        eras: &EraTable,
    ) -> Result<(ProvenCheckpoint, CheckpointHeader), InvalidData> {
        let is_same = (self.checkpoint, self.timestamp_ms) == (header.number, header.timestamp_ms);
        require_match(is_same, "checkpoint or timestamp_ms", header.number)?;
        let verify_next = |proof: &Base64| {
            let next = proof.decode_value::<CheckpointProof>()?.verify(eras)?;
            let is_child = next.parent_digest == header.compute_digest();
            require_match(is_child, "next_proof", header.number).map(|()| next)
        };
        let next = self.next_proof.as_ref().map(verify_next).transpose()?;
        let next_timestamp_ms = next.map(|next| next.timestamp_ms);
        Ok((ProvenCheckpoint { header, next_timestamp_ms }, next.unwrap_or(header)))
    }
}

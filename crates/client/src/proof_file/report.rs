//! What a proof file proves, and what it does not.

use std::fmt;

use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, Outcome, UpdateDigest, UpdateId,
};

use crate::api::{HistoryRecord, Timestamp, UpdateRecord};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvenCheckpoint {
    pub header: CheckpointHeader,
    /// The certified time of the next checkpoint, if the file proves it.
    pub next_timestamp_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ProofReport {
    Balances { checkpoint: ProvenCheckpoint, supply: u128 },
    Statement(StatementReport),
    Stream(StreamReport),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementReport {
    pub account: AccountId,
    pub opening: ProvenCheckpoint,
    pub opening_balance: u64,
    pub closing: ProvenCheckpoint,
    pub closing_balance: u64,
    /// In execution order.
    pub entries: Vec<StatementEntry>,
    /// The sums of the applied transfers from and to other accounts.
    pub received: u128,
    pub paid: u128,
    /// Set by a caller that has compared `entries` with all updates of the period.
    pub is_complete: bool,
}

/// What fixes an entry of a statement, other than its `balance_after`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementEntry {
    pub id: UpdateId,
    pub digest: UpdateDigest,
    pub checkpoint: CheckpointNumber,
    pub timestamp_ms: u64,
    pub outcome: Outcome,
}

impl From<&HistoryRecord> for StatementEntry {
    fn from(record: &HistoryRecord) -> Self {
        let UpdateRecord { id, digest, checkpoint, outcome, .. } = record.update;
        Self { id, digest, checkpoint, timestamp_ms: record.timestamp_ms, outcome }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamReport {
    pub first: ProvenCheckpoint,
    pub last: ProvenCheckpoint,
    pub listed_count: u64,
    /// The updates of these checkpoints that the file does not list.
    pub unlisted_count: u64,
}

impl fmt::Display for ProvenCheckpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CheckpointHeader { number, timestamp_ms, .. } = self.header;
        write!(formatter, "checkpoint {number} of {}", Timestamp(timestamp_ms).to_rfc3339())?;
        if let Some(next_ms) = self.next_timestamp_ms {
            write!(formatter, " (the last before {})", Timestamp(next_ms).to_rfc3339())?;
        }
        Ok(())
    }
}

impl fmt::Display for ProofReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let last = match self {
            Self::Balances { checkpoint, supply } => {
                let account_count = checkpoint.header.account_count;
                writeln!(formatter, "balances at {checkpoint}")?;
                writeln!(formatter, "{account_count} accounts, supply {supply}")?;
                writeln!(formatter, "proven: every balance, and that no account is missing")?;
                checkpoint
            }
            Self::Statement(statement) => {
                write!(formatter, "{statement}")?;
                &statement.closing
            }
            Self::Stream(StreamReport { first, last, listed_count, unlisted_count }) => {
                writeln!(formatter, "{listed_count} updates from {first} through {last}")?;
                writeln!(formatter, "proven: each update with its checkpoint and outcome")?;
                match unlisted_count {
                    0 => writeln!(formatter, "proven: that no update is missing")?,
                    _ => writeln!(
                        formatter,
                        "not proven: anything about the {unlisted_count} other updates of these \
                         checkpoints, which may concern the same accounts"
                    )?,
                }
                last
            }
        };
        let (number, digest) = (last.header.number, last.header.compute_digest());
        write!(formatter, "checkpoint {number} has digest {digest}")
    }
}

impl fmt::Display for StatementReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { account, opening, closing, received, paid, .. } = self;
        writeln!(formatter, "statement of account {account}")?;
        writeln!(formatter, "opening balance {} at {opening}", self.opening_balance)?;
        writeln!(formatter, "{} entries: received {received}, paid {paid}", self.entries.len())?;
        writeln!(formatter, "closing balance {} at {closing}", self.closing_balance)?;
        writeln!(
            formatter,
            "proven: both balances; each entry with its checkpoint and outcome; that the entries \
             explain the difference"
        )?;
        if self.is_complete {
            return writeln!(formatter, "proven: that no entry is missing, and each balance_after");
        }
        writeln!(
            formatter,
            "not proven: that no entries are missing whose amounts cancel or are zero, and so the \
             balance_after of each entry"
        )
    }
}

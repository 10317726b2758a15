//! Reads from mirrors, and their replies.

use std::hash::{DefaultHasher, Hasher};

use quorumsync_client::api::{Consistency, ConsistencyLabel, ErrorCode, HistoryCursor};
use quorumsync_types::{
    AccountId, CheckpointDigest, CheckpointNumber, NodeId, Operation, UpdateDigest, UpdateId,
    encode,
};

use super::Inclusion;

/// The `limit` of each history query. An entry can cost the mirror one chunk read.
pub const HISTORY_PAGE_LIMIT: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct Query {
    pub mirror: NodeId,
    pub subject: Subject,
    pub consistency: Consistency,
    /// False for the harness's own queries, which count only in the times to current.
    pub is_in_mix: bool,
    pub scheduled_s: f64,
    pub sent_s: f64,
    pub replied_s: f64,
    /// If this and `error` are both `None`, no reply arrived.
    pub answer: Option<Answer>,
    pub error: Option<ReplyError>,
}

impl Query {
    /// Whether this is a query of the kind `current` or `proved` in the scenario's mix.
    pub fn is_current_balance(&self) -> bool {
        self.consistency.label() == ConsistencyLabel::Current
            && matches!(self.subject, Subject::Balance(_))
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Subject {
    Balance(AccountId),
    Update(UpdateId),
    HistoryPage(AccountId, HistoryCursor),
    /// One line of the checkpoint stream for an account. The query is `as_of` the line's checkpoint.
    StreamLine(AccountId),
}

/// A complete reply that is not an answer.
#[derive(Clone, Copy, Debug)]
pub enum ReplyError {
    Code(ErrorCode),
    /// The reply does not conform to the API.
    Malformed,
}

#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub checkpoint: CheckpointNumber,
    pub checkpoint_digest: CheckpointDigest,
    pub label: ConsistencyLabel,
    pub value: Value,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Value {
    Balance(u64),
    Saved(Inclusion),
    NotFound,
    Expired,
    HistoryPage {
        updates: UpdateList,
        next: HistoryCursor,
        has_more: bool,
    },
    StreamLine(UpdateList),
    /// The fields of the reply contradict each other.
    Contradictory,
}

/// An update in a history page or a stream line, without its memo.
#[derive(Clone, Copy, Debug)]
pub struct ListedUpdate {
    pub id: UpdateId,
    pub digest: UpdateDigest,
    pub payer: AccountId,
    pub operation: Operation,
    pub inclusion: Inclusion,
    /// `None` in a stream line.
    pub balance_after: Option<u64>,
}

/// The length and the hash of a sequence of [`ListedUpdate`], so that a query has a fixed size.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct UpdateList {
    pub length: usize,
    hash: u64,
}

impl FromIterator<ListedUpdate> for UpdateList {
    fn from_iter<T: IntoIterator<Item = ListedUpdate>>(updates: T) -> Self {
        let (mut length, mut hasher) = (0, DefaultHasher::new());
        for ListedUpdate { id, digest, payer, operation, inclusion, balance_after } in updates {
            let Inclusion { checkpoint, outcome } = inclusion;
            let fields = (id, digest, payer, operation, checkpoint, outcome, balance_after);
            hasher.write(&encode(&fields));
            length += 1;
        }
        Self { length, hash: hasher.finish() }
    }
}

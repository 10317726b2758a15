//! Converts mirrors' replies to the form in which the record holds them.

use quorumsync_client::api::{
    HistoryCursor, HistoryQuery, OperationRecord, ReadContext, ReadQuery, UpdateRecord,
    UpdateStatus,
};
use quorumsync_client::{ClientError, NodeClient, Subscription};
use quorumsync_types::{AccountId, EraTable, Operation, UpdateId};

use crate::record::{
    Answer, Consistency, HISTORY_PAGE_LIMIT, Inclusion, ListedUpdate, ReplyError, Value,
};

pub type AnswerResult = Result<Answer, ClientError>;

/// Verifies a read with a nonce, as does [`fetch_update_status`].
pub async fn fetch_balance(
    mirror: &NodeClient,
    account: AccountId,
    consistency: Consistency,
    eras: &EraTable,
) -> AnswerResult {
    if let Consistency::Fresh(_) = consistency {
        let reply = mirror.get_verified_balances(&[account], consistency, eras).await?;
        let value =
            reply.balances[0].balance.map_or(Value::NotFound, |amount| Value::Balance(amount.0));
        return Ok(create_answer(reply.context, value));
    }
    let reply = mirror.get_balance(account, consistency).await?;
    Ok(create_answer(reply.context, Value::Balance(reply.balance.0)))
}

pub async fn fetch_update_status(
    mirror: &NodeClient,
    id: UpdateId,
    consistency: Consistency,
    eras: &EraTable,
) -> AnswerResult {
    let reply = match consistency {
        Consistency::Fresh(_) => mirror.get_verified_update(id, consistency, eras).await?,
        _ => mirror.get_update(id, consistency).await?,
    };
    let value = match (reply.status, reply.update) {
        (UpdateStatus::Saved, Some(UpdateRecord { checkpoint, outcome, .. })) => {
            Value::Saved(Inclusion { checkpoint, outcome })
        }
        (UpdateStatus::NotFound, None) => Value::NotFound,
        (UpdateStatus::Expired, None) => Value::Expired,
        _ => Value::Contradictory,
    };
    Ok(create_answer(reply.context, value))
}

pub async fn fetch_history_page(
    mirror: &NodeClient,
    account: AccountId,
    cursor: HistoryCursor,
    consistency: Consistency,
) -> AnswerResult {
    let ReadQuery { max_staleness_ms, at_least, .. } = consistency.into();
    let (cursor, limit) = (Some(cursor), Some(HISTORY_PAGE_LIMIT));
    let query =
        HistoryQuery { cursor, limit, max_staleness_ms, at_least, ..HistoryQuery::default() };
    let reply = mirror.get_history(account, query).await?;
    let updates = (reply.entries.iter())
        .map(|entry| convert_update(&entry.update, Some(entry.balance_after.0)))
        .collect();
    let value = Value::HistoryPage { updates, next: reply.next, has_more: reply.has_more };
    Ok(create_answer(reply.context, value))
}

pub async fn fetch_stream_line(subscription: &mut Subscription) -> AnswerResult {
    let line = subscription.receive_checkpoint().await?;
    let updates = line.updates.iter().map(|update| convert_update(update, None)).collect();
    Ok(create_answer(line.context, Value::StreamLine(updates)))
}

/// Returns `None` if no complete reply arrived.
pub fn classify_error(error: &ClientError) -> Option<ReplyError> {
    match error {
        ClientError::Api(error) => Some(ReplyError::Code(error.code)),
        ClientError::Http(error) => error.is_status().then_some(ReplyError::Malformed),
        ClientError::Verification(_) => Some(ReplyError::Malformed),
        ClientError::StreamClosed | ClientError::SlowReply { .. } => None,
    }
}

fn create_answer(context: ReadContext, value: Value) -> Answer {
    let ReadContext { checkpoint, checkpoint_digest, consistency: label, .. } = context;
    Answer { checkpoint, checkpoint_digest, label, value }
}

fn convert_update(update: &UpdateRecord, balance_after: Option<u64>) -> ListedUpdate {
    let UpdateRecord { id, digest, checkpoint, outcome, payer, operation, .. } = *update;
    let operation = match operation {
        OperationRecord::Transfer { payee, amount } => {
            Operation::Transfer { payee, amount: amount.0 }
        }
        OperationRecord::OpenAccount { key } => Operation::OpenAccount { key },
        OperationRecord::RotateKey { key } => Operation::RotateKey { key },
    };
    let inclusion = Inclusion { checkpoint, outcome };
    ListedUpdate { id, digest, payer, operation, inclusion, balance_after }
}

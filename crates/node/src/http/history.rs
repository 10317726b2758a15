//! The account history route.

use quorumsync_client::api::{
    Amount, ApiError, HistoryCursor, HistoryQuery, HistoryRecord, HistoryReply, MAX_HISTORY_LIMIT,
    ReadContext,
};
use quorumsync_storage::{HistoryEntry, StoreReader, UpdateLocation};
use quorumsync_types::AccountId;

use super::{
    caller::Caller,
    encoded_json::EncodedJson,
    error::{HttpError, HttpResult},
    extract::{Path, Query},
    updates::create_record,
};

const DEFAULT_LIMIT: usize = 100;

/// Read one page of an account's history.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/history",
    params(("id" = u64, Path, description = "The account number"), HistoryQuery),
    responses((status = 200, body = HistoryReply), (status = "default", body = ApiError)),
)]
pub(super) async fn get_history(
    caller: Caller,
    Path(account): Path<AccountId>,
    Query(query): Query<HistoryQuery>,
) -> HttpResult<EncodedJson> {
    let HistoryQuery { cursor, limit, .. } = query;
    let (cursor, limit) = (cursor.unwrap_or_default(), limit.unwrap_or(DEFAULT_LIMIT));
    if !(1..=MAX_HISTORY_LIMIT).contains(&limit) {
        return Err(ApiError::invalid_field(
            "limit",
            format!("{limit} is outside 1 to {MAX_HISTORY_LIMIT}"),
        )
        .into());
    }
    let consistency = query.to_consistency()?;
    caller.wait_for_consistency(consistency).await?;

    let (checkpoint, index) = cursor.0;
    let read_page = move |store: &StoreReader| {
        let page = store.read_history(account, UpdateLocation { checkpoint, index }, limit)?;
        if account.0 >= page.header.account_count {
            return Ok(Err(HttpError::from_unknown_account(account, page.header.number)));
        }
        let next =
            page.next.map_or((page.header.number.next(), 0), |next| (next.checkpoint, next.index));
        let to_record = |entry: &HistoryEntry| HistoryRecord {
            update: create_record(&entry.saved),
            balance_after: Amount(entry.balance_after),
        };
        Ok(Ok(EncodedJson::new(&HistoryReply {
            context: ReadContext::new(&page.header, consistency.label())
                .with_pruned_through(store.get_pruned_through()),
            account,
            entries: page.entries.iter().map(to_record).collect(),
            has_more: page.next.is_some(),
            // A cursor from a mirror that is further ahead must not move backward.
            next: HistoryCursor(next).max(cursor),
        })))
    };
    caller.read_store(read_page).await?
}

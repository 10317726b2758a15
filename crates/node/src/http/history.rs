//! The account history route.

use quorumsync_client::api::{
    Amount, ApiError, Base64, Consistency, HistoryCursor, HistoryOrder, HistoryQuery,
    HistoryRecord, HistoryReply, ReadContext,
};
use quorumsync_client::repeat_after_handover;
use quorumsync_storage::{HistoryPage, PageLimit, StorageError, StoreReader, UpdateLocation};
use quorumsync_types::{AccountId, CheckpointNumber};

use super::{
    caller::Caller,
    consistency::create_freshness_proof,
    encoded_json::EncodedJson,
    error::{HttpError, HttpResult},
    extract::{Path, Query},
    updates::create_record,
};
use crate::archive::{History, HistoryError};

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
    repeat_after_handover(&caller.context.eras, || read_history_page(&caller, account, query)).await
}

async fn read_history_page(
    caller: &Caller,
    account: AccountId,
    query: HistoryQuery,
) -> HttpResult<EncodedJson> {
    let (HistoryQuery { cursor, order, .. }, proof) = (query, query.needs_proof());
    let (order, limit) = (order.unwrap_or_default(), query.validate_limit()?);
    let consistency = query.to_consistency()?;
    let nonce_proof = caller.wait_for_proof(consistency).await?;

    if let (HistoryOrder::Desc, Some(HistoryCursor((checkpoint, index)))) = (order, cursor) {
        // A mirror that lags behind the cursor would skip the entries in between.
        let newest = CheckpointNumber(checkpoint.0.saturating_sub(u64::from(index == 0)));
        caller.wait_for_consistency(Consistency::AtLeast(newest)).await?;
    }
    let location =
        cursor.map(|HistoryCursor((checkpoint, index))| UpdateLocation { checkpoint, index });
    let limit = PageLimit { entry_count: limit, has_proofs: proof };
    let encode_page = move |history: &History, page: HistoryPage| {
        if account.0 >= page.header.account_count {
            return Ok(Err(HttpError::from_unknown_account(account, page.header.number)));
        }
        let next = page.next.map(|next| HistoryCursor((next.checkpoint, next.index)));
        let next = match order {
            // A cursor from a mirror that is further ahead must not move backward.
            HistoryOrder::Asc => (next.unwrap_or(HistoryCursor((page.header.number.next(), 0))))
                .max(cursor.unwrap_or_default()),
            HistoryOrder::Desc => next.unwrap_or_default(),
        };
        let (mut entries, mut proofs) = (Vec::new(), Vec::new());
        for group in page.entries.chunk_by(|a, b| a.saved.checkpoint == b.saved.checkpoint) {
            let number = group[0].saved.checkpoint;
            if proof {
                let indexes = Vec::from_iter(group.iter().map(|entry| entry.saved.index));
                proofs.push(Base64::from_value(&history.prove_inclusion(number, &indexes)?));
            }
            let timestamp_ms = history.read_header(number)?.timestamp_ms;
            entries.extend(group.iter().map(|entry| HistoryRecord {
                update: create_record(&entry.saved),
                timestamp_ms,
                balance_after: Amount(entry.balance_after),
            }));
        }
        let freshness = create_freshness_proof(nonce_proof.as_ref(), &page.header);
        Ok(freshness.map(|freshness| {
            EncodedJson::new(&HistoryReply {
                context: ReadContext::new(&page.header, consistency.label())
                    .with_pruned_through(history.store.get_pruned_through()),
                account,
                entries,
                proofs,
                has_more: page.next.is_some(),
                next,
                freshness,
            })
        }))
    };
    let encode_stored_page = encode_page.clone();
    let read_page = move |store: &StoreReader| {
        let page = match order {
            HistoryOrder::Asc => store.read_history(account, location.unwrap_or_default(), limit),
            HistoryOrder::Desc => store.read_history_before(account, location, limit),
        };
        Ok(page
            .map_err(Into::into)
            .and_then(|page| encode_stored_page(&History { store, archive: None }, page)))
    };
    let start = location.unwrap_or_default();
    match caller.read_store(read_page).await? {
        // A cursor that follows the base has its descending page in the archive.
        Err(HistoryError::Store(StorageError::Pruned { .. }))
            if caller.is_archived(start.checkpoint.previous())
                && (order == HistoryOrder::Asc || location.is_some()) =>
        {
            let page = caller.read_archived_page(account, (order, start), limit).await?;
            caller.read_archive(move |history| encode_page(history, page)).await?
        }
        result => result.map_err(|error| caller.convert_history_error(error))?,
    }
}

//! The update status route.

use quorumsync_client::api::{
    ApiError, Base64, Consistency, ErrorCode, ReadContext, ReadQuery, UpdateRecord, UpdateReply,
    UpdateStatus, validate_update_id,
};
use quorumsync_client::repeat_after_handover;
use quorumsync_storage::SavedUpdate;
use quorumsync_types::{AccountId, CheckpointHeader, Operation, UpdateId};

use super::{
    caller::Caller,
    consistency::create_freshness_proof,
    encoded_json::EncodedJson,
    error::HttpResult,
    extract::{Path, Query},
    parameters::UpdatePath,
};
use crate::archive::{History, HistoryResult};

/// Read what became of an update.
#[utoipa::path(
    get,
    path = "/v1/updates/{id}",
    params(UpdatePath, ReadQuery),
    responses((status = 200, body = UpdateReply), (status = "default", body = ApiError)),
)]
pub(super) async fn get_update(
    caller: Caller,
    Path(UpdatePath { id }): Path<UpdatePath>,
    Query(query): Query<ReadQuery>,
) -> HttpResult<EncodedJson> {
    repeat_after_handover(&caller.context.eras, || read_update(&caller, id, query)).await
}

async fn read_update(caller: &Caller, id: UpdateId, query: ReadQuery) -> HttpResult<EncodedJson> {
    let consistency = caller.resolve_consistency(query).await?;
    validate_update_id(id, caller.context.genesis.timestamp_ms)?;
    let nonce_proof = caller.wait_for_proof(consistency).await?;
    let encode_reply = move |history: &History, header, saved| {
        let reply = create_reply(history, (header, saved), id, consistency, query.needs_proof())?;
        let freshness = create_freshness_proof(nonce_proof.as_ref(), &header);
        Ok(freshness.map(|freshness| EncodedJson::new(&UpdateReply { freshness, ..reply })))
    };
    let encode_indexed = encode_reply.clone();
    let read_indexed = move |history: &History| {
        let mut search = history.store.find_updates(&[id])?;
        encode_indexed(history, search.header, search.updates.remove(0))
    };
    match caller.read_history(read_indexed).await {
        Err(error) if error.0.code == ErrorCode::Pruned && caller.storage.archive.is_some() => {
            let header = caller.context.store.get_stored_header();
            let saved = caller.scan_for_update(id, header.number).await?;
            caller.read_history(move |history| encode_reply(history, header, saved.clone())).await?
        }
        result => result?,
    }
}

pub(super) fn create_record(saved: &SavedUpdate) -> UpdateRecord {
    UpdateRecord::new(saved.update.view(), saved.checkpoint, saved.outcome)
}

/// `saved` is the result of a search through `searched`.
fn create_reply(
    history: &History,
    (searched, saved): (CheckpointHeader, Option<SavedUpdate>),
    id: UpdateId,
    consistency: Consistency,
    with_proof: bool,
) -> HistoryResult<UpdateReply> {
    let header = match consistency {
        Consistency::AsOf(number) => history.read_header(number)?,
        _ => searched,
    };
    let context = ReadContext::new(&header, consistency.label())
        .with_pruned_through(history.store.get_pruned_through());
    let Some(saved) = saved.filter(|saved| saved.checkpoint <= header.number) else {
        // Timestamps rise, and a checkpoint admits only updates that expire after its own.
        let status = if id.expires_at_ms <= header.timestamp_ms {
            UpdateStatus::Expired
        } else {
            UpdateStatus::NotFound
        };
        return Ok(UpdateReply {
            context,
            status,
            update: None,
            opened_account: None,
            proof: None,
            freshness: None,
        });
    };
    let proof = with_proof
        .then(|| history.prove_inclusion(saved.checkpoint, &[saved.index]))
        .transpose()?;
    let record = create_record(&saved);
    let opened_account =
        record.is_applied_opening().then(|| find_opened_account(history, &saved)).transpose()?;
    Ok(UpdateReply {
        context,
        status: UpdateStatus::Saved,
        update: Some(record),
        opened_account,
        proof: proof.as_ref().map(Base64::from_value),
        freshness: None,
    })
}

/// The payer is the registrar, so each of its openings from `saved` on appended one account.
fn find_opened_account(history: &History, saved: &SavedUpdate) -> HistoryResult<AccountId> {
    let updates =
        history.read_updates(saved.checkpoint, Some(&[saved.update.id().payer].into()))?;
    let later_openings = updates.iter().filter(|other| {
        other.index >= saved.index
            && matches!(other.update.view().operation, Operation::OpenAccount { .. })
    });
    Ok(AccountId(
        history.read_header(saved.checkpoint)?.account_count - later_openings.count() as u64,
    ))
}

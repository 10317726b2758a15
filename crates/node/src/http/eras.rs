//! Routes for the chain of eras.

use axum::{Json, extract::State};
use quorumsync_client::api::{ApiError, EraStatus, ErasQuery, ErasReply, MAX_ERAS_PER_REPLY};
use quorumsync_types::{ApprovedEraChange, EraNumber};

use super::{
    caller::Caller,
    encoded_json::EncodedJson,
    error::HttpResult,
    extract::{JsonBody, Query},
};
use crate::authority::AuthorityHandle;

/// Read the eras that follow a known one. Each verifies against the one before, back to genesis.
#[utoipa::path(
    get,
    path = "/v1/eras",
    params(ErasQuery),
    responses((status = 200, body = ErasReply), (status = "default", body = ApiError)),
)]
pub(super) async fn get_eras(
    caller: Caller,
    Query(ErasQuery { after }): Query<ErasQuery>,
) -> HttpResult<EncodedJson> {
    let eras = caller.context.eras.clone();
    let reply = caller.read_reply(move |_| {
        let transitions =
            eras.iter_transitions(EraNumber(after)).take(MAX_ERAS_PER_REPLY).collect();
        Ok(ErasReply { newest: eras.get_current().number(), transitions })
    });
    reply.await
}

/// Submit a change that a quorum has approved. The reply is the era that the change is to close.
#[utoipa::path(
    post,
    path = "/v1/eras",
    request_body = Object,
    responses((status = 200, body = EraStatus), (status = "default", body = ApiError)),
)]
pub(super) async fn post_era_change(
    caller: Caller,
    State(authority): State<AuthorityHandle>,
    JsonBody(approved): JsonBody<ApprovedEraChange>,
) -> HttpResult<Json<EraStatus>> {
    let reject = |error| ApiError::invalid_field("change", error);
    let (eras, era) = (caller.context.eras.clone(), caller.context.eras.get_current().into());
    // A client's share of the read pool bounds the signature checks that it can cause.
    let verified =
        caller.read_store(move |_| Ok(approved.verify(&eras).map(|()| approved))).await?;
    authority.submit_era_change(verified.map_err(reject)?).await.map_err(reject)?;
    Ok(Json(era))
}

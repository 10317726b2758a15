//! Routes for the chain of eras.

use quorumsync_client::api::{ApiError, ErasQuery, ErasReply, MAX_ERAS_PER_REPLY};
use quorumsync_types::EraNumber;

use super::{caller::Caller, encoded_json::EncodedJson, error::HttpResult, extract::Query};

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

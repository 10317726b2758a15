//! Routes for certified checkpoints and their chunks.

use bytes::Bytes;
use quorumsync_client::api::{
    ApiError, Base64, CheckpointReply, Consistency, ErrorCode, HeadersQuery,
};
use quorumsync_types::{CheckpointNumber, ChunkPosition, HeaderRange, MAX_RANGE_HEADERS, encode};

use super::{
    caller::Caller,
    encoded_json::EncodedJson,
    error::{HttpError, HttpResult},
    extract::{Path, Query},
    parameters::{BinaryReplies, CheckpointPath, PartPath},
};
use crate::archive::{History, HistoryResult};

/// Read a checkpoint's header, chunk list and cut, with its certificate.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}",
    params(CheckpointPath),
    responses((status = 200, body = CheckpointReply), (status = "default", body = ApiError)),
)]
pub(super) async fn get_checkpoint(
    caller: Caller,
    Path(CheckpointPath { number }): Path<CheckpointPath>,
) -> HttpResult<EncodedJson> {
    caller.wait_for_consistency(Consistency::AtLeast(number)).await?;
    caller
        .read_history(move |history| Ok(EncodedJson::new(&read_checkpoint(history, number)?)))
        .await
}

fn read_checkpoint(history: &History, number: CheckpointNumber) -> HistoryResult<CheckpointReply> {
    let manifest = history.require_manifest(number)?;
    Ok(CheckpointReply {
        digest: manifest.header.compute_digest(),
        header: manifest.header,
        chunks: manifest.chunks.clone(),
        cut: Base64::from_value(&manifest.cut),
        proof: Base64::from_value(&history.prove_checkpoint(number)?),
    })
}

/// Read one chunk of a checkpoint in its wire format.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/chunks/{index}",
    params(PartPath),
    responses(BinaryReplies)
)]
pub(super) async fn get_chunk(
    caller: Caller,
    Path(PartPath { number: checkpoint, index }): Path<PartPath>,
) -> HttpResult<Bytes> {
    caller.wait_for_consistency(Consistency::AtLeast(checkpoint)).await?;
    let position = ChunkPosition { checkpoint, index };
    match caller.read_history(move |history| history.read_chunk(position)).await? {
        Some(chunk) => Ok(chunk.bytes().clone()),
        None => Err(HttpError::new(ErrorCode::NotFound, format!("{position} does not exist"))),
    }
}

/// Read one byte for each update of a checkpoint: its outcome.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/outcomes",
    params(CheckpointPath),
    responses(BinaryReplies)
)]
pub(super) async fn get_outcomes(
    caller: Caller,
    Path(CheckpointPath { number }): Path<CheckpointPath>,
) -> HttpResult<Bytes> {
    caller.wait_for_consistency(Consistency::AtLeast(number)).await?;
    caller
        .read_history(move |history| {
            Ok(history.read_outcomes(number)?.iter().map(|&outcome| outcome as u8).collect())
        })
        .await
}

/// Read up to 256 manifests from this checkpoint on with one certificate, as an encoded `Window`.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/window",
    params(CheckpointPath),
    responses(BinaryReplies)
)]
pub(super) async fn get_window(
    caller: Caller,
    Path(CheckpointPath { number }): Path<CheckpointPath>,
) -> HttpResult<Bytes> {
    caller.wait_for_consistency(Consistency::AtLeast(number)).await?;
    caller.read_history(move |history| Ok(encode(&history.read_window(number)?).into())).await
}

/// Read up to 256 headers from this checkpoint on, as an encoded `Vec<Header>`.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/headers",
    params(CheckpointPath, HeadersQuery),
    responses(BinaryReplies)
)]
pub(super) async fn get_headers(
    caller: Caller,
    Path(first): Path<CheckpointNumber>,
    Query(query): Query<HeadersQuery>,
) -> HttpResult<Bytes> {
    if first == CheckpointNumber::GENESIS {
        return Err(
            ApiError::invalid_field("number", "0 is genesis; the first checkpoint is 1").into()
        );
    }
    if !(1..=MAX_RANGE_HEADERS as u64).contains(&query.count) {
        let detail = format!("{}, expected 1 to {MAX_RANGE_HEADERS}", query.count);
        return Err(ApiError::invalid_field("count", detail).into());
    }
    let range =
        HeaderRange { first, last: CheckpointNumber(first.0.saturating_add(query.count - 1)) };
    caller.wait_for_consistency(Consistency::AtLeast(range.last)).await?;
    caller.read_history(move |history| Ok(encode(&history.read_headers(range)?).into())).await
}

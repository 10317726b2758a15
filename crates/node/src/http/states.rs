//! Routes for the whole state at a checkpoint, in the formats of a snapshot.

use bytes::Bytes;
use quorumsync_client::api::{ApiError, Consistency, ErrorCode};
use quorumsync_storage::PastState;
use quorumsync_types::{CheckpointNumber, SnapshotPart, encode};

use super::{
    caller::Caller,
    error::{HttpError, HttpResult},
    extract::Path,
    parameters::{BinaryReplies, CheckpointPath, PartPath},
};

/// Read the certified hashes of the parts of a checkpoint's state, as an encoded `Offer`.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/state",
    params(CheckpointPath),
    responses(BinaryReplies)
)]
pub(super) async fn get_state_offer(
    caller: Caller,
    Path(CheckpointPath { number }): Path<CheckpointPath>,
) -> HttpResult<Bytes> {
    read_state(&caller, number, |state| Some(encode(&state.create_offer()))).await
}

/// Read 32,768 consecutive balances of a checkpoint.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/state/balances/{index}",
    params(PartPath),
    responses(BinaryReplies)
)]
pub(super) async fn get_balance_part(
    caller: Caller,
    Path(PartPath { number, index }): Path<PartPath>,
) -> HttpResult<Bytes> {
    read_state(&caller, number, move |state| state.encode_part(SnapshotPart::Balances(index))).await
}

/// Read the keys of 8,192 consecutive accounts that were opened after genesis.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/state/keys/{index}",
    params(PartPath),
    responses(BinaryReplies)
)]
pub(super) async fn get_key_part(
    caller: Caller,
    Path(PartPath { number, index }): Path<PartPath>,
) -> HttpResult<Bytes> {
    let part = SnapshotPart::OpenedKeys(index);
    read_state(&caller, number, move |state| state.encode_part(part)).await
}

/// Read 6,553 consecutive key rotations.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/state/rotations/{index}",
    params(PartPath),
    responses(BinaryReplies)
)]
pub(super) async fn get_rotation_part(
    caller: Caller,
    Path(PartPath { number, index }): Path<PartPath>,
) -> HttpResult<Bytes> {
    let part = SnapshotPart::Rotations(index);
    read_state(&caller, number, move |state| state.encode_part(part)).await
}

async fn read_state(
    caller: &Caller,
    number: CheckpointNumber,
    encode_reply: impl FnOnce(&PastState) -> Option<Vec<u8>> + Send + 'static,
) -> HttpResult<Bytes> {
    if number == CheckpointNumber::GENESIS {
        let detail = "checkpoint 0 is genesis, which has no proof; see its accounts file";
        return Err(ApiError::invalid_field("number", detail).into());
    }
    caller.wait_for_consistency(Consistency::AsOf(number)).await?;
    let reply = caller.read_past_state(number, |_, state| encode_reply(state)).await?;
    reply.map(Bytes::from).ok_or_else(|| {
        let message = format!("the state of checkpoint {number} has no part with this index");
        HttpError::new(ErrorCode::NotFound, message)
    })
}

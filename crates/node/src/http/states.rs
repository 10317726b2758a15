//! Routes for the whole state at a checkpoint, in the formats of a snapshot.

use bytes::Bytes;
use quorumsync_client::api::{ApiError, Consistency, ErrorCode};
use quorumsync_storage::PastState;
use quorumsync_types::{CheckpointNumber, SnapshotPart, encode};

use super::{
    caller::Caller,
    error::{HttpError, HttpResult},
    extract::Path,
};

/// Read the certified hashes of the parts of a checkpoint's state, as an encoded `Offer`.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/state",
    params(("number" = u64, Path, minimum = 1, maximum = 18_446_744_073_709_551_615_u64)),
    responses(
        (status = 200, content_type = "application/octet-stream"),
        (status = "default", body = ApiError),
    ),
)]
pub(super) async fn get_state_offer(
    caller: Caller,
    Path(number): Path<CheckpointNumber>,
) -> HttpResult<Bytes> {
    read_state(&caller, number, |state| Some(encode(&state.create_offer()))).await
}

/// Read 32,768 consecutive balances of a checkpoint.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/state/balances/{index}",
    params(
        ("number" = u64, Path, minimum = 1, maximum = 18_446_744_073_709_551_615_u64),
        ("index" = u32, Path, maximum = 4_294_967_295_u32),
    ),
    responses(
        (status = 200, content_type = "application/octet-stream"),
        (status = "default", body = ApiError),
    ),
)]
pub(super) async fn get_balance_part(
    caller: Caller,
    Path((number, index)): Path<(CheckpointNumber, u32)>,
) -> HttpResult<Bytes> {
    read_state(&caller, number, move |state| state.encode_part(SnapshotPart::Balances(index))).await
}

/// Read the keys of 8,192 consecutive accounts that were opened after genesis.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/{number}/state/keys/{index}",
    params(
        ("number" = u64, Path, minimum = 1, maximum = 18_446_744_073_709_551_615_u64),
        ("index" = u32, Path, maximum = 4_294_967_295_u32),
    ),
    responses(
        (status = 200, content_type = "application/octet-stream"),
        (status = "default", body = ApiError),
    ),
)]
pub(super) async fn get_key_part(
    caller: Caller,
    Path((number, index)): Path<(CheckpointNumber, u32)>,
) -> HttpResult<Bytes> {
    let part = SnapshotPart::OpenedKeys(index);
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

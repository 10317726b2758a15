//! The route that proves an update's absence.

use futures::{StreamExt, stream};
use quorumsync_client::api::{
    AbsenceQuery, AbsenceReply, ApiError, Base64, Consistency, ErrorCode,
};
use quorumsync_storage::StorageError;
use quorumsync_types::{
    ABSENCE_PAGE_LENGTH, AbsenceProof, AdmissionPhase, CheckpointHeader, CheckpointNumber,
    ChunkPosition, GapProof, UpdateId,
};

use super::{
    caller::Caller,
    encoded_json::EncodedJson,
    error::{HttpError, HttpResult},
    extract::{Path, Query},
    parameters::UpdatePath,
    timestamps::find_first_checkpoint_from,
};
use crate::archive::{History, HistoryResult};

/// Each gap costs a few chunks, so this bounds the time for which a read occupies a worker.
pub(super) const MAX_GAPS_PER_READ: usize = 8;
/// The pages of a proof depend on each other, so only the reads within one can overlap.
const MAX_PARALLEL_READS: usize = 4;

/// Read one page of the proof that an update is not saved.
#[utoipa::path(
    get,
    path = "/v1/updates/{id}/absence",
    params(UpdatePath, AbsenceQuery),
    responses((status = 200, body = AbsenceReply), (status = "default", body = ApiError)),
)]
pub(super) async fn get_absence(
    caller: Caller,
    Path(UpdatePath { id }): Path<UpdatePath>,
    Query(query): Query<AbsenceQuery>,
) -> HttpResult<EncodedJson> {
    let through = CheckpointNumber(query.through);
    if through == CheckpointNumber::GENESIS {
        let detail = "0 is genesis; the first checkpoint is 1";
        return Err(ApiError::invalid_field("through", detail).into());
    }
    caller.wait_for_consistency(Consistency::AtLeast(through)).await?;
    let max_ttl_ms = caller.context.genesis.parameters.max_ttl_ms;
    let get_phase =
        move |header: &CheckpointHeader| AdmissionPhase::new(id, header.timestamp_ms, max_ttl_ms);
    let is_last = move |header: &CheckpointHeader| {
        header.number == CheckpointNumber::GENESIS.next()
            || get_phase(header) == AdmissionPhase::Early
    };
    let read_headers = move |history: &History| {
        let newest = find_first_checkpoint_from(history, id.expires_at_ms, through)?;
        let mut headers = vec![history.require_manifest(newest)?.header];
        while headers.len() < ABSENCE_PAGE_LENGTH
            && let Some(oldest) = headers.last().filter(|header| !is_last(header))
        {
            let parent = history.read_header(oldest.number.previous())?;
            // Only a pruned parent, which the search does not cover, can have expired.
            if get_phase(&parent) == AdmissionPhase::Expired {
                return Err(StorageError::Pruned { through: parent.number }.into());
            }
            headers.push(parent);
        }
        Ok((history.prove_checkpoint(newest)?, headers))
    };
    let (checkpoint, headers) = caller.read_history(read_headers).await?;
    let open_headers = headers
        .iter()
        .filter(|header| header.update_count > 0 && get_phase(header) == AdmissionPhase::Open);
    let numbers = Vec::from_iter(open_headers.map(|header| header.number));
    let reads = numbers.chunks(MAX_GAPS_PER_READ).map(<[_]>::to_vec).map(|group| {
        caller.read_history(move |history| -> HistoryResult<Vec<_>> {
            group.iter().map(|&number| Ok((number, prove_gap(history, number, id)?))).collect()
        })
    });
    let mut groups = stream::iter(Vec::from_iter(reads)).buffered(MAX_PARALLEL_READS);
    let mut gaps = Vec::new();
    while let Some(group) = groups.next().await {
        for (number, gap) in group? {
            gaps.push(gap.ok_or_else(|| {
                let message = format!("update {id} is saved in checkpoint {number}");
                HttpError::new(ErrorCode::NotFound, message)
            })?);
        }
    }
    let next = headers.last().filter(|header| !is_last(header)).map(|last| last.number.previous());
    let proof = AbsenceProof { checkpoint, ancestors: headers[1..].to_vec(), gaps };
    caller.read_reply(move |_| Ok(AbsenceReply { proof: Base64::from_value(&proof), next })).await
}

/// Returns `None` if checkpoint `number`, which has updates, holds `id`.
pub(super) fn prove_gap(
    history: &History,
    number: CheckpointNumber,
    id: UpdateId,
) -> HistoryResult<Option<GapProof>> {
    let manifest = history.require_manifest(number)?;
    GapProof::build(&manifest.chunks, id, |index| {
        let chunk = history.read_chunk(ChunkPosition { checkpoint: number, index })?;
        chunk.ok_or(StorageError::NotStored { part: "chunk", number }.into())
    })
}

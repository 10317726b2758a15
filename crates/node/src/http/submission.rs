//! The route through which updates enter the ledger.

use std::{collections::BTreeMap, time::Duration};

use axum::extract::State;
use bytes::Bytes;
use quorumsync_authority::Rejection;
use quorumsync_client::api::{
    ApiError, Base64, ErrorCode, MAX_UPDATES_PER_REQUEST, SubmitQuery, SubmitReply, SubmitRequest,
    SubmitResult,
};
use quorumsync_storage::{SavedUpdate, UpdateLookup};
use quorumsync_types::{CheckpointNumber, UpdateView, encode};
use tokio::time::{Instant, timeout_at};

use super::{
    caller::Caller,
    encoded_json::EncodedJson,
    error::{HttpError, HttpResult},
    extract::{JsonBody, Query},
};
use crate::authority::AuthorityHandle;

/// How long `wait=true` waits before it reports the unsaved updates as accepted.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);
/// Each lookup can cost a chunk, so this bounds the time for which a read occupies a worker.
const MAX_LOOKUPS_PER_READ: usize = 64;

/// Submit signed updates.
///
/// Each update has its own result. If all are rejected with the same error, that is the reply.
#[utoipa::path(
    post,
    path = "/v1/updates",
    params(SubmitQuery),
    request_body = SubmitRequest,
    responses((status = 200, body = SubmitReply), (status = "default", body = ApiError)),
)]
pub(super) async fn post_updates(
    caller: Caller,
    State(authority): State<AuthorityHandle>,
    Query(query): Query<SubmitQuery>,
    JsonBody(request): JsonBody<SubmitRequest>,
) -> HttpResult<EncodedJson> {
    let bodies: Vec<Bytes> = request.updates.into_iter().map(|update| update.0).collect();
    if bodies.is_empty() {
        return Err(ApiError::invalid_field(
            "updates",
            format!("0 entries, expected 1 to {MAX_UPDATES_PER_REQUEST}"),
        )
        .into());
    }
    caller.check_not_forked()?;
    let verdicts = authority.submit_updates(caller.connection.client, bodies.clone()).await;
    // Refused updates must reach another authority at once, so their result does not wait.
    let is_refused =
        |verdict: &_| matches!(verdict, Err(Rejection::RateLimited | Rejection::Unavailable));
    let should_wait = query.wait && !verdicts.iter().any(is_refused);
    let mut submission = Submission::new(&authority, bodies, verdicts);
    let deadline = Instant::now() + RECEIPT_TIMEOUT;
    let mut searched_through = submission.find_saved_updates(&caller).await?;
    while should_wait && !submission.unsaved.is_empty() {
        let search = async {
            caller.sync.wait_until_stored(searched_through.next()).await;
            submission.find_saved_updates(&caller).await
        };
        let Ok(result) = timeout_at(deadline, search).await else { break };
        searched_through = result?;
    }
    caller.check_not_forked()?;
    let reply = submission.into_reply(&caller).await?;
    // Only proofs make a reply large, and a refusal must not wait for a worker.
    if reply.proofs.is_empty() {
        return Ok(EncodedJson::new(&reply));
    }
    caller.read_reply(|_| Ok(reply)).await
}

/// The progress of one request.
struct Submission {
    bodies: Vec<Bytes>,
    results: Vec<SubmitResult>,
    /// The request index and lookup of each update that the store may yet show as saved.
    unsaved: Vec<(usize, UpdateLookup)>,
    /// The indexes of the saved updates within their checkpoints.
    saved: BTreeMap<CheckpointNumber, Vec<u32>>,
}

impl Submission {
    fn new(
        authority: &AuthorityHandle,
        bodies: Vec<Bytes>,
        verdicts: Vec<Result<(), Rejection>>,
    ) -> Self {
        let (mut results, mut unsaved) = (Vec::new(), Vec::new());
        for (index, (body, verdict)) in bodies.iter().zip(verdicts).enumerate() {
            let id = UpdateView::parse(body).map(|update| update.id).map_err(Rejection::Malformed);
            // A client that resends a saved update late must not hear that it expired.
            if let (Ok(id), Ok(()) | Err(Rejection::Expired { .. })) = (&id, &verdict) {
                unsaved.push((index, authority.create_lookup(*id)));
            }
            results.push(match verdict.and(id) {
                Ok(id) => SubmitResult::Accepted { id },
                Err(rejection) => SubmitResult::Rejected { error: convert_rejection(&rejection) },
            });
        }
        // Chunks are in this order, so the lookups of one read share them.
        unsaved.sort_unstable_by_key(|(_, lookup)| lookup.id);
        Self { bodies, results, unsaved, saved: BTreeMap::new() }
    }

    /// Records the updates that the store holds, and returns a checkpoint that every search covered.
    async fn find_saved_updates(&mut self, caller: &Caller) -> HttpResult<CheckpointNumber> {
        let stored_through = caller.context.store.get_stored_through();
        for group in std::mem::take(&mut self.unsaved).chunks(MAX_LOOKUPS_PER_READ) {
            match self.search_group(caller, group).await {
                Err(HttpError(error)) if error.code == ErrorCode::Pruned => {
                    self.search_separately(caller, group).await?
                }
                result => result?,
            }
        }
        Ok(stored_through)
    }

    /// Only an update that a pruned checkpoint could hold gets the result `pruned`.
    async fn search_separately(
        &mut self,
        caller: &Caller,
        group: &[(usize, UpdateLookup)],
    ) -> HttpResult<()> {
        for &(index, lookup) in group {
            match self.search_group(caller, &[(index, lookup)]).await {
                Err(HttpError(error)) if error.code == ErrorCode::Pruned => {
                    self.results[index] = SubmitResult::Rejected { error }
                }
                result => result?,
            }
        }
        Ok(())
    }

    async fn search_group(
        &mut self,
        caller: &Caller,
        group: &[(usize, UpdateLookup)],
    ) -> HttpResult<()> {
        let lookups: Vec<_> = group.iter().map(|&(_, lookup)| lookup).collect();
        let search = caller.read_store(move |store| store.find_updates_after(&lookups)).await?;
        for (&(index, UpdateLookup { id, .. }), found) in group.iter().zip(search.updates) {
            match found {
                Some(saved) => self.record_saved_update(index, saved),
                None if id.expires_at_ms > search.header.timestamp_ms => {
                    // Intake runs ahead of the store, so only the store can declare an expiry.
                    self.results[index] = SubmitResult::Accepted { id };
                    let absent_through = search.header.number;
                    self.unsaved.push((index, UpdateLookup { id, absent_through }));
                }
                None => {
                    let rejection = Rejection::Expired {
                        expires_at_ms: id.expires_at_ms,
                        certified_time_ms: search.header.timestamp_ms,
                    };
                    self.results[index] =
                        SubmitResult::Rejected { error: convert_rejection(&rejection) };
                }
            }
        }
        Ok(())
    }

    fn record_saved_update(&mut self, request_index: usize, saved: SavedUpdate) {
        let SavedUpdate { checkpoint, index, update, outcome } = saved;
        self.saved.entry(checkpoint).or_default().push(index);
        self.results[request_index] = if *update.bytes() == self.bodies[request_index] {
            SubmitResult::Saved { id: update.id(), checkpoint, outcome }
        } else {
            SubmitResult::Conflict {
                id: update.id(),
                checkpoint,
                saved_digest: update.compute_digest(),
            }
        };
    }

    async fn into_reply(self, caller: &Caller) -> HttpResult<SubmitReply> {
        let Self { results, saved, .. } = self;
        if let [first @ SubmitResult::Rejected { error }, others @ ..] = &results[..]
            && others.iter().all(|other| other == first)
        {
            return Err(error.clone().into());
        }
        let reads = saved.into_iter().map(|(number, indexes)| {
            // The checkpoint of a resent update may have been pruned while the others were awaited.
            caller.read_history(move |history| {
                Ok(encode(&history.prove_inclusion(number, &indexes)?))
            })
        });
        let proofs =
            collect_proofs(reads, |proof, byte_count| caller.charge_buffer(proof, byte_count))
                .await?;
        Ok(SubmitReply { ledger_id: caller.context.eras.ledger_id(), results, proofs })
    }
}

/// Charges each proof before it reads the next, since the proofs can be a hundred times as large as
/// their request. The charge covers its Base64 copy too, which exists before the proof is freed.
async fn collect_proofs(
    reads: impl Iterator<Item = impl Future<Output = HttpResult<Vec<u8>>>>,
    charge_buffer: impl Fn(Bytes, usize) -> HttpResult<Bytes>,
) -> HttpResult<Vec<Base64>> {
    let mut proofs = Vec::new();
    for read in reads {
        let proof = read.await?;
        let byte_count = proof.len() + proof.len().div_ceil(3) * 4;
        proofs.push(Base64(charge_buffer(proof.into(), byte_count)?));
    }
    Ok(proofs)
}

fn convert_rejection(rejection: &Rejection) -> ApiError {
    let (code, field) = match rejection {
        Rejection::Malformed(_) => (ErrorCode::MalformedUpdate, Some("updates")),
        Rejection::InvalidSignature => (ErrorCode::InvalidSignature, Some("signature")),
        Rejection::UnknownPayer { .. } => (ErrorCode::UnknownPayer, Some("payer")),
        Rejection::WrongKey { .. } | Rejection::RetiredKey { .. } => {
            (ErrorCode::WrongKey, Some("signer"))
        }
        Rejection::InvalidRotation(_) => (ErrorCode::InvalidRotation, Some("operation")),
        Rejection::Expired { .. } => (ErrorCode::Expired, Some("expires_at_ms")),
        Rejection::ExpiryTooLate { .. } => (ErrorCode::ExpiryTooLate, Some("expires_at_ms")),
        Rejection::RateLimited => (ErrorCode::RateLimited, None),
        Rejection::Unavailable => (ErrorCode::Unavailable, None),
    };
    ApiError { field: field.map(str::to_owned), ..ApiError::new(code, rejection) }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::http::error::HttpError;

    #[tokio::test]
    async fn no_proof_is_read_beyond_the_share_of_its_client() {
        let (read_count, free_bytes) = (Cell::new(0), Cell::new(500_usize));
        let reads = (0..1_000).map(|_| async {
            read_count.update(|count| count + 1);
            Ok(vec![0; 100])
        });
        let charge_buffer = |proof, byte_count| {
            let remaining = free_bytes.get().checked_sub(byte_count);
            free_bytes
                .set(remaining.ok_or_else(|| HttpError::new(ErrorCode::RateLimited, "full"))?);
            Ok(proof)
        };
        assert!(collect_proofs(reads, charge_buffer).await.is_err());
        assert_eq!(read_count.get(), 3);
    }
}

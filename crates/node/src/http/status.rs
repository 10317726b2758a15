//! Routes that describe the node.

use axum::Json;
use quorumsync_client::api::{
    ApiError, Base64, Consistency, ErrorCode, EvidenceRecord, EvidenceReply, StatusReply,
};
use quorumsync_storage::StoredEvidence;
use quorumsync_types::{Problem, ProblemKind, read_unix_ms};

use super::{
    caller::Caller,
    encoded_json::EncodedJson,
    error::{HttpError, HttpResult},
};
use crate::{
    authority::AuthorityHandle,
    health::{self, HealthInputs},
    log_queue,
};

/// Read the node's progress, warnings and counters.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = StatusReply)))]
pub(super) async fn get_status(caller: Caller) -> Json<StatusReply> {
    Json(collect_status(&caller))
}

pub(super) fn collect_status(caller: &Caller) -> StatusReply {
    let context = &caller.context;
    let sync = caller.sync.get_status();
    let stored_header = context.store.get_stored_header();
    let authority = caller.authority.as_ref().map(AuthorityHandle::get_status);
    let problems = health::list_problems(&HealthInputs {
        context,
        transport: &caller.transport,
        disk: &caller.storage.disk,
        archive: caller.storage.archive.as_ref(),
        tasks: caller.sync.get_monitors(),
        sync: &sync,
        authority: authority.as_ref(),
    });
    StatusReply {
        ledger_id: context.eras.ledger_id(),
        node: context.identity.node_id(),
        zone: context.settings.zone.clone(),
        version: env!("CARGO_PKG_VERSION").to_owned(),
        era: Some(context.eras.get_current().into()),
        watermark: sync.watermark,
        stored_through: stored_header.number,
        lag_ms: read_unix_ms().wrapping_sub(stored_header.timestamp_ms).cast_signed(),
        warnings: problems
            .iter()
            .filter(|problem| problem.kind == ProblemKind::ConnectionRejected)
            .map(|problem| problem.detail.clone())
            .collect(),
        problems,
        dropped_log_line_count: log_queue::count_dropped_lines(),
        sync,
        authority,
        archive: caller.storage.archive.as_ref().map(|archive| archive.get_status(&stored_header)),
        source_archive: caller.storage.source_archive.as_ref().map(|peer| peer.get_status()),
        disk: caller.storage.disk_space.get_status(),
        http: caller.request_meter.get_status(),
    }
}

/// List the saved proofs of misbehavior, and recent incidents.
#[utoipa::path(
    get,
    path = "/v1/evidence",
    responses((status = 200, body = EvidenceReply), (status = "default", body = ApiError)),
)]
pub(super) async fn get_evidence(caller: Caller) -> HttpResult<EncodedJson> {
    let (ledger_id, store) = (caller.context.eras.ledger_id(), caller.context.evidence.clone());
    let to_record = move |StoredEvidence { path, evidence }| EvidenceRecord {
        offender: evidence.offender(),
        kind: evidence.kind().to_owned(),
        path,
        content: Base64(evidence.encode_file(ledger_id).into()),
    };
    let reply = caller.read_reply(move |_| {
        Ok(EvidenceReply {
            ledger_id,
            evidence: store.list_evidence().into_iter().map(to_record).collect(),
            incidents: store.list_incidents(),
        })
    });
    reply.await
}

/// Succeeds while the process serves requests.
#[utoipa::path(get, path = "/livez", responses((status = 200, body = str)))]
pub(super) async fn check_liveness() -> &'static str {
    "ok\n"
}

/// Succeeds on a mirror that is current and on an authority that votes, while the ledger advances.
/// Either reply names the node's problems.
#[utoipa::path(
    get,
    path = "/readyz",
    responses((status = 200, body = str), (status = 503, body = ApiError)),
)]
pub(super) async fn check_readiness(caller: Caller) -> HttpResult<String> {
    let probe_result = match caller.authority {
        None => Some(caller.wait_for_consistency(Consistency::Current).await),
        Some(_) => None,
    };
    let mut status = collect_status(&caller);
    if let Some(Ok(())) = probe_result {
        // A current mirror is briefly catching up after every checkpoint.
        status.problems.retain(|problem| problem.kind != ProblemKind::Behind);
    }
    // This route needs no token, and details name files and addresses.
    let hides_details = caller.access_policy.borrow().token_digests.is_some();
    let describe_problem = |problem: &Problem| {
        if hides_details { problem.kind.to_string() } else { problem.to_string() }
    };
    let causes: Vec<_> = status.problems.iter().map(describe_problem).collect();
    let message = format!("this node is not ready: {}", causes.join("; "));
    let HttpError(error) = match probe_result {
        Some(Err(error)) if status.is_ready() => return Err(error),
        _ if status.is_ready() => {
            return Ok(causes.iter().fold("ok\n".to_owned(), |body, cause| body + cause + "\n"));
        }
        Some(Err(error)) => error,
        Some(Ok(())) | None => HttpError::new(ErrorCode::Unavailable, &message),
    };
    Err(ApiError { message, ..error }.into())
}

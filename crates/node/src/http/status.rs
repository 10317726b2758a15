//! Routes that describe the node.

use axum::Json;
use quorumsync_client::api::{
    ApiError, Base64, Consistency, ErrorCode, EvidenceRecord, EvidenceReply, StatusReply,
};
use quorumsync_storage::StoredEvidence;
use quorumsync_types::read_unix_ms;

use super::{
    caller::Caller,
    error::{HttpError, HttpResult},
};
use crate::authority::AuthorityHandle;

/// Read the node's progress, warnings and counters.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = StatusReply)))]
pub(super) async fn get_status(caller: Caller) -> Json<StatusReply> {
    Json(collect_status(&caller))
}

pub(super) fn collect_status(caller: &Caller) -> StatusReply {
    let context = &caller.context;
    let sync = caller.sync.get_status();
    let stored_header = context.store.get_stored_header();
    let describe_rejection =
        |peer| Some(format!("{peer}: {}", caller.transport.get_rejection(peer)?));
    StatusReply {
        ledger_id: context.committee.ledger_id(),
        node: context.identity.node_id(),
        zone: context.settings.zone.clone(),
        version: env!("CARGO_PKG_VERSION").to_owned(),
        watermark: sync.watermark,
        stored_through: stored_header.number,
        lag_ms: read_unix_ms().wrapping_sub(stored_header.timestamp_ms).cast_signed(),
        warnings: context
            .committee
            .indexes()
            .map(Into::into)
            .filter_map(describe_rejection)
            .collect(),
        sync,
        authority: caller.authority.as_ref().map(AuthorityHandle::get_status),
    }
}

/// List the saved proofs of misbehavior, and recent incidents.
#[utoipa::path(
    get,
    path = "/v1/evidence",
    responses((status = 200, body = EvidenceReply), (status = "default", body = ApiError)),
)]
pub(super) async fn get_evidence(caller: Caller) -> HttpResult<Json<EvidenceReply>> {
    let (ledger_id, store) =
        (caller.context.committee.ledger_id(), caller.context.evidence.clone());
    let to_record = move |StoredEvidence { path, evidence }| EvidenceRecord {
        offender: evidence.offender(),
        kind: evidence.kind().to_owned(),
        path,
        content: Base64(evidence.encode_file(ledger_id).into()),
    };
    let reply = caller.read_store(move |_| {
        Ok(EvidenceReply {
            ledger_id,
            evidence: store.list_evidence().into_iter().map(to_record).collect(),
            incidents: store.list_incidents(),
        })
    });
    reply.await.map(Json)
}

/// Succeeds while the process serves requests.
#[utoipa::path(get, path = "/livez", responses((status = 200, body = str)))]
pub(super) async fn check_liveness() -> &'static str {
    "ok\n"
}

/// Succeeds on a mirror that is current, and on an authority that votes.
#[utoipa::path(
    get,
    path = "/readyz",
    responses((status = 200, body = str), (status = 503, body = ApiError)),
)]
pub(super) async fn check_readiness(caller: Caller) -> HttpResult<&'static str> {
    match caller.authority.as_ref().map(|authority| authority.get_status().describe_inactivity()) {
        None => caller.wait_for_consistency(Consistency::Current).await,
        Some(Some(cause)) => Err(HttpError::new(
            ErrorCode::Unavailable,
            format!("this authority does not vote: {cause}"),
        )),
        Some(None) => Ok(()),
    }
    .map(|()| "ok\n")
}

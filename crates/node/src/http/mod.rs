//! The HTTP API.

mod absence;
mod archived_history;
mod archived_states;
mod archived_updates;
mod authentication;
mod balances;
mod caller;
mod checkpoints;
mod client_input;
mod consistency;
mod drain;
mod encoded_json;
mod eras;
mod error;
mod extract;
mod fair_limit;
mod history;
mod limits;
mod metrics;
mod middleware;
mod parameters;
mod past_states;
mod proxy_headers;
mod read_pool;
mod request_meter;
mod server;
mod shared_lines;
mod state;
mod states;
mod status;
mod stream;
mod submission;
mod throttle;
mod timestamps;
mod updates;
mod waiting;

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::DefaultBodyLimit,
    http::{Method, Uri},
    middleware::{from_fn_with_state, map_response_with_state},
    routing::get,
};
pub use drain::HttpDrain;
use quorumsync_client::api::{ErrorCode, MAX_UPDATES_PER_REQUEST};
use quorumsync_transport::Transport;
use quorumsync_types::MAX_UPDATE_BYTES;
pub(crate) use request_meter::RequestMeter;
pub(crate) use server::HttpServer;
pub(crate) use state::StorageMonitors;
pub(crate) use throttle::Throttle;
use utoipa::openapi::{Info, OpenApi, Paths};
use utoipa_axum::{
    router::{OpenApiRouter, UtoipaMethodRouterExt},
    routes,
};
pub(crate) use waiting::create_waiting_router;

use self::{
    error::HttpError,
    limits::ClientLimits,
    middleware::{limit_body, limit_reply},
    past_states::PastStates,
    shared_lines::SharedLines,
    state::{ApiState, AuthorityState},
};
use crate::{NodeContext, authority::AuthorityHandle, sync::SyncHandle};

/// Holds the largest batch of the largest updates in Base64.
const MAX_BODY_BYTES: usize = MAX_UPDATES_PER_REQUEST * MAX_UPDATE_BYTES * 3 / 2;

/// Returns the routes of an authority if `authority` is given, and else those of a mirror.
pub(crate) fn create_router(
    context: Arc<NodeContext>,
    transport: Arc<Transport>,
    storage: StorageMonitors,
    sync: SyncHandle,
    authority: Option<AuthorityHandle>,
    server: &HttpServer,
) -> Router {
    let state = Arc::new(ApiState {
        context,
        transport,
        storage,
        sync,
        authority: authority.clone(),
        access_policy: server.access_policy.clone(),
        past_states: PastStates::default(),
        archived_state: Default::default(),
        known_balances: Default::default(),
        shared_lines: SharedLines::default(),
        drain: server.drain.clone(),
        limits: ClientLimits::new(server.thread_count, server.throttle.clone()),
        request_meter: server.request_meter.clone(),
    });
    let body_limit = from_fn_with_state(state.clone(), limit_body);
    let role_routes = match authority {
        Some(authority) => OpenApiRouter::new()
            .routes(routes!(eras::post_era_change).layer(body_limit.clone()))
            .routes(routes!(submission::post_updates).layer(body_limit))
            .with_state(AuthorityState { api: state.clone(), authority }),
        None => OpenApiRouter::new()
            .routes(routes!(balances::get_balances).layer(body_limit))
            .routes(routes!(absence::get_absence))
            .routes(routes!(history::get_history))
            .routes(routes!(states::get_state_offer))
            .routes(routes!(states::get_balance_part))
            .routes(routes!(states::get_key_part))
            .routes(routes!(states::get_rotation_part))
            .routes(routes!(stream::stream_checkpoints))
            .routes(routes!(updates::get_update)),
    };
    let document = OpenApi::new(Info::new("Quorumsync", env!("CARGO_PKG_VERSION")), Paths::new());
    let mut router = OpenApiRouter::with_openapi(document)
        .merge(role_routes)
        .routes(routes!(checkpoints::get_checkpoint))
        .routes(routes!(checkpoints::get_chunk))
        .routes(routes!(checkpoints::get_outcomes))
        .routes(routes!(checkpoints::get_window))
        .routes(routes!(checkpoints::get_headers))
        .routes(routes!(eras::get_eras))
        .routes(routes!(status::get_status))
        .routes(routes!(status::get_evidence))
        .routes(routes!(status::check_liveness))
        .routes(routes!(status::check_readiness))
        .routes(routes!(metrics::get_metrics))
        .layer(map_response_with_state(state.clone(), limit_reply));
    if state.authority.is_none() {
        // The busiest route has only small replies, so it omits that layer.
        router = router.routes(routes!(balances::get_balance));
    }
    let (router, document) = router.split_for_parts();
    router
        .route("/openapi.json", get(async || Json(document)))
        .fallback(reject_route)
        .method_not_allowed_fallback(reject_method)
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(state)
}

async fn reject_route(uri: Uri) -> HttpError {
    let hint = "authorities accept updates and mirrors answer reads";
    HttpError::new(ErrorCode::NotFound, format!("this node has no route {:?}; {hint}", uri.path()))
}

async fn reject_method(method: Method) -> HttpError {
    HttpError::new(ErrorCode::MethodNotAllowed, format!("this route has no method {method}"))
}

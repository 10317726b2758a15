//! The routes of a node whose start waits for disk space.

use std::sync::{Arc, OnceLock};

use axum::{Router, extract::Request, routing::get};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use quorumsync_client::api::ErrorCode;

use super::{
    error::HttpError, metrics::get_waiting_metrics, reject_method, status::check_liveness,
};

/// Reports the full disk until `started_router` is set, and then passes every request to that.
pub(crate) fn create_waiting_router(started_router: Arc<OnceLock<Router>>) -> Router {
    let message = "this node is not ready: disk_full; its start resumes when there is space";
    let waiting_router = Router::new()
        .route("/livez", get(check_liveness))
        .route("/metrics", get(get_waiting_metrics))
        .fallback(async move || HttpError::new(ErrorCode::Unavailable, message))
        .method_not_allowed_fallback(reject_method);
    Router::new().fallback(move |request: Request| {
        let router = started_router.get().unwrap_or(&waiting_router).clone();
        TowerToHyperService::new(router).call(request)
    })
}

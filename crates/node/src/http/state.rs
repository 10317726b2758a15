//! What the route handlers share.

use std::sync::Arc;

use axum_macros::FromRef;
use quorumsync_storage::DiskMonitor;
use quorumsync_transport::Transport;
use tokio::sync::watch;

use super::limits::ClientLimits;
use crate::{NodeContext, access::AccessPolicy, authority::AuthorityHandle, sync::SyncHandle};

pub(super) struct ApiState {
    pub context: Arc<NodeContext>,
    pub transport: Arc<Transport>,
    pub disk: DiskMonitor,
    pub sync: SyncHandle,
    pub authority: Option<AuthorityHandle>,
    pub access_policy: watch::Receiver<AccessPolicy>,
    pub limits: ClientLimits,
}

/// The state of the routes that only an authority has.
#[derive(Clone, FromRef)]
pub(super) struct AuthorityState {
    pub api: Arc<ApiState>,
    pub authority: AuthorityHandle,
}

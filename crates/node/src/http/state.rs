//! What the route handlers share.

use std::sync::Arc;

use axum_macros::FromRef;
use quorumsync_storage::DiskMonitor;
use quorumsync_transport::Transport;
use tokio::sync::watch;

use super::{
    HttpDrain, RequestMeter, archived_history::KnownBalances, archived_states::SharedArchivedState,
    limits::ClientLimits, past_states::PastStates, shared_lines::SharedLines,
};
use crate::{
    NodeContext,
    access::AccessPolicy,
    archive::{ArchiveHandle, ArchivePeer},
    authority::AuthorityHandle,
    disk_space::DiskSpaceMonitor,
    sync::SyncHandle,
};

pub(super) struct ApiState {
    pub context: Arc<NodeContext>,
    pub transport: Arc<Transport>,
    pub storage: StorageMonitors,
    pub sync: SyncHandle,
    pub authority: Option<AuthorityHandle>,
    pub access_policy: watch::Receiver<AccessPolicy>,
    pub drain: HttpDrain,
    pub past_states: PastStates,
    pub archived_state: SharedArchivedState,
    pub known_balances: KnownBalances,
    pub shared_lines: SharedLines,
    pub limits: ClientLimits,
    pub request_meter: Arc<RequestMeter>,
}

/// What status reports about the node's disk and archive.
pub(crate) struct StorageMonitors {
    pub disk: DiskMonitor,
    pub disk_space: DiskSpaceMonitor,
    pub archive: Option<ArchiveHandle>,
    pub source_archive: Option<Arc<ArchivePeer>>,
}

/// The state of the routes that only an authority has.
#[derive(Clone, FromRef)]
pub(super) struct AuthorityState {
    pub api: Arc<ApiState>,
    pub authority: AuthorityHandle,
}

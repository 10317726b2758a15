//! What only a node's own host can measure. Host 0 reads it, and sends no commands.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::{Json, Router, routing::get};
use quorumsync_client::Url;
use quorumsync_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::Notify;

use super::Host;
use super::counters::HostCounters;
use crate::byzantine::ActionCounts;
use crate::record::ResourceUsage;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// If host 0 fails, a host stops after the load once it has had no request for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Deserialize, Serialize)]
pub struct HostTelemetry {
    /// Changes when the host's harness is started again.
    pub started_unix_ms: u64,
    /// A reply on a saturated link arrives too late for its arrival to date the sample.
    pub sampled_unix_ms: u64,
    pub nodes: Vec<NodeTelemetry>,
    pub counters: HostCounters,
    /// The first failure of the harness itself on this host.
    pub error: Option<String>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct NodeTelemetry {
    pub node: NodeId,
    pub usage: ResourceUsage,
    pub crashes: Vec<String>,
    pub action_counts: Option<ActionCounts>,
}

pub enum TelemetrySource {
    Local(Arc<Host>),
    Remote(reqwest::Client, Url),
}

impl TelemetrySource {
    /// Tells a remote host that the record is complete.
    pub async fn close(&self) {
        if let Self::Remote(http, url) = self {
            // A host that misses this request stops at its idle timeout.
            let _ = http.delete(url.clone()).timeout(REQUEST_TIMEOUT).send().await;
        }
    }

    /// `None` while a remote host is unreachable.
    pub async fn fetch_telemetry(&self) -> Option<HostTelemetry> {
        match self {
            Self::Local(host) => Some(host.collect_telemetry()),
            Self::Remote(http, url) => {
                http.get(url.clone()).timeout(REQUEST_TIMEOUT).send().await.ok()?.json().await.ok()
            }
        }
    }
}

/// Serves the telemetry of `host` until `load_end` has completed and host 0 needs no more.
pub async fn serve_telemetry(
    host: Arc<Host>,
    address: SocketAddr,
    load_end: impl Future<Output = ()>,
) -> Result<()> {
    let listener =
        TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let requests = Arc::new(Notify::new());
    let handle_request = {
        let requests = requests.clone();
        async move || {
            requests.notify_one();
            Json(host.collect_telemetry())
        }
    };
    let shutdown_requested = Arc::new(Notify::new());
    let handle_shutdown = {
        let shutdown_requested = shutdown_requested.clone();
        async move || shutdown_requested.notify_one()
    };
    let router = Router::new().route("/", get(handle_request).delete(handle_shutdown));
    let wait_until_idle =
        async { while tokio::time::timeout(IDLE_TIMEOUT, requests.notified()).await.is_ok() {} };
    let wait_for_end = async {
        load_end.await;
        tokio::select! {
            () = shutdown_requested.notified() => {}
            () = wait_until_idle => {}
        }
    };
    tokio::select! {
        result = axum::serve(listener, router) => Ok(result?),
        () = wait_for_end => Ok(()),
    }
}

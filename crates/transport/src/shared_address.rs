//! Notices another mirror that advertises this node's address. At most one of them can be reached.

use std::time::Duration;

use quorumsync_types::NodeId;
use tokio::time::Instant;

/// Discovery offers the same peer again well within this time.
const REPORT_DURATION: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct SharedAddressMonitor {
    pub advertised_address: Option<String>,
    latest: Option<(NodeId, Instant)>,
}

impl SharedAddressMonitor {
    pub fn record_address(&mut self, now: Instant, peer: NodeId, address: &str) {
        if !peer.is_authority() && self.advertised_address.as_deref() == Some(address) {
            self.latest = Some((peer, now));
        }
    }

    pub fn find_peer(&self, now: Instant) -> Option<NodeId> {
        self.latest.filter(|&(_, seen_at)| now - seen_at < REPORT_DURATION).map(|(peer, _)| peer)
    }
}

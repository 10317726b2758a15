//! The links of all known peers.

use std::{collections::HashMap, mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumsync_types::{EraTable, Lane, NodeId};
use tokio::time::Instant;

use crate::{
    ConnectionError, FailureKind, PeerFailure, failure::FailureTracker, link::Link,
    resolver::KnownAddresses,
};

/// Mirrors are added and removed all the time, so their entries cannot tell that an error is a repeat.
const MIRROR_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// One peer's links, indexed by [`Lane`].
pub(crate) type Links = [Arc<Link>; Lane::ALL.len()];

struct PeerEntry {
    links: Links,
    /// See [`PeerTable::retain_peer`].
    is_retained: bool,
    failures: FailureTracker,
}

/// Methods return links instead of acting on them, because a link drops leases, whose code may send.
pub(crate) struct PeerTable {
    local: NodeId,
    eras: Arc<EraTable>,
    entries: Mutex<HashMap<NodeId, PeerEntry>>,
    mirror_error_logged_at: Mutex<Option<Instant>>,
}

impl PeerTable {
    pub fn new(local: NodeId, eras: Arc<EraTable>) -> Self {
        Self { local, eras, entries: Mutex::default(), mirror_error_logged_at: Mutex::default() }
    }

    /// Returns `None` for an unknown peer and for the local node.
    pub fn get_link(&self, peer: NodeId, lane: Lane) -> Option<Arc<Link>> {
        let entries = self.entries.lock();
        let entry = entries.get(&peer).filter(|_| peer != self.local)?;
        Some(entry.links[lane as usize].clone())
    }

    /// Adds `peer` unless it is known. Its ID may be invented by a faulty authority.
    pub fn add_peer(&self, peer: NodeId) -> Links {
        self.insert_entry(peer, false)
    }

    /// Adds `peer` permanently, so that its limits and its revocation hold across reconnects.
    /// `peer` is authenticated or revoked, so the operator bounds the number of such entries.
    pub fn retain_peer(&self, peer: NodeId) -> Links {
        self.insert_entry(peer, true)
    }

    /// Replaces the closed links of `peer` by open ones with the same address.
    pub fn reopen_links(&self, peer: NodeId) {
        let mut entries = self.entries.lock();
        let Some(entry) = entries.get_mut(&peer) else { return };
        for link in entry.links.iter_mut().filter(|link| link.is_closed()) {
            self.replace_link(link);
        }
    }

    /// Replaces the links of the authorities that the newest era adds or retires. Returns the old
    /// ones, which the caller closes.
    pub fn replace_outdated_links(&self) -> Vec<Arc<Link>> {
        let (mut entries, era) = (self.entries.lock(), self.eras.get_current());
        let links = entries.values_mut().flat_map(|entry| &mut entry.links);
        let outdated = links.filter(|link| link.is_listed != era.is_listed(link.peer));
        outdated.map(|link| self.replace_link(link)).collect()
    }

    pub fn list_links(&self) -> Vec<Arc<Link>> {
        self.entries.lock().values().flat_map(|entry| entry.links.clone()).collect()
    }

    /// Returns the previous value of `link`.
    fn replace_link(&self, link: &mut Arc<Link>) -> Arc<Link> {
        let open_link = self.create_link(link.peer, link.lane, &link.known_addresses);
        link.get_address().into_iter().for_each(|address| open_link.set_address(address));
        mem::replace(link, open_link)
    }

    fn create_link(
        &self,
        peer: NodeId,
        lane: Lane,
        addresses: &Arc<Mutex<KnownAddresses>>,
    ) -> Arc<Link> {
        let is_listed = self.eras.get_current().is_listed(peer);
        Link::new(self.local, (peer, is_listed), lane, addresses.clone()).into()
    }

    /// Removes `peer` and returns its links, unless it is retained.
    pub fn remove_peer(&self, peer: NodeId) -> Option<Links> {
        let mut entries = self.entries.lock();
        if entries.get(&peer)?.is_retained {
            return None;
        }
        entries.remove(&peer).map(|entry| entry.links)
    }

    pub fn get_failure(&self, peer: NodeId) -> Option<PeerFailure> {
        let is_control_connected = self.get_link(peer, Lane::Control)?.is_connected();
        self.entries.lock().get(&peer)?.failures.get_failure(Instant::now(), is_control_connected)
    }

    pub fn record_handshake(&self, peer: NodeId) {
        if let Some(entry) = self.entries.lock().get_mut(&peer) {
            entry.failures.record_handshake();
        }
    }

    pub fn record_stall(&self, peer: NodeId, connected_at: Instant) {
        if let Some(entry) = self.entries.lock().get_mut(&peer) {
            entry.failures.record_stall(Instant::now(), connected_at);
        }
    }

    /// Records `error` unless `link` has another connection. Logs a misconfiguration once, however
    /// many peers and attempts show it.
    pub fn record_error(&self, link: &Link, error: &ConnectionError) {
        use FailureKind::{DuplicateIdentity, Mismatch, Revoked};
        let (failure, mut entries) = (error.to_failure(), self.entries.lock());
        if link.is_connected() {
            return;
        }
        if matches!(failure.kind, Mismatch | Revoked | DuplicateIdentity)
            && entries.values().all(|entry| entry.failures.get_latest_error() != Some(&failure))
            && (link.is_listed || self.admit_mirror_log_line())
        {
            tracing::error!("cannot connect to {}: {error}", link.peer);
        }
        if let Some(entry) = entries.get_mut(&link.peer) {
            entry.failures.record_error(Instant::now(), failure);
        }
    }

    fn admit_mirror_log_line(&self) -> bool {
        let mut logged_at = self.mirror_error_logged_at.lock();
        let is_due = logged_at.is_none_or(|logged_at| logged_at.elapsed() >= MIRROR_LOG_INTERVAL);
        if is_due {
            *logged_at = Some(Instant::now());
        }
        is_due
    }

    fn insert_entry(&self, peer: NodeId, is_retained: bool) -> Links {
        let mut entries = self.entries.lock();
        let entry = entries.entry(peer).or_insert_with(|| {
            let addresses = Arc::default();
            PeerEntry {
                links: Lane::ALL.map(|lane| self.create_link(peer, lane, &addresses)),
                is_retained,
                failures: FailureTracker::default(),
            }
        });
        entry.is_retained |= is_retained;
        entry.links.clone()
    }
}

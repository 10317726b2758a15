//! The links of all known peers.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use quorumsync_types::{Lane, NodeId};

use crate::link::Link;

/// One peer's links, indexed by [`Lane`].
pub(crate) type Links = [Arc<Link>; Lane::ALL.len()];

struct PeerEntry {
    links: Links,
    /// See [`PeerTable::retain_peer`].
    is_retained: bool,
    /// See [`crate::Transport::get_rejection`].
    rejection: Option<String>,
}

/// Methods return links instead of acting on them, because a link drops leases, whose code may send.
pub(crate) struct PeerTable {
    local: NodeId,
    entries: Mutex<HashMap<NodeId, PeerEntry>>,
}

impl PeerTable {
    pub fn new(local: NodeId) -> Self {
        Self { local, entries: Mutex::default() }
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

    /// Removes `peer` and returns its links, unless it is retained.
    pub fn remove_peer(&self, peer: NodeId) -> Option<Links> {
        let mut entries = self.entries.lock();
        if entries.get(&peer)?.is_retained {
            return None;
        }
        entries.remove(&peer).map(|entry| entry.links)
    }

    pub fn get_rejection(&self, peer: NodeId) -> Option<String> {
        self.entries.lock().get(&peer)?.rejection.clone()
    }

    /// Logs a misconfiguration once, however many peers and attempts show it.
    pub fn set_rejection(&self, peer: NodeId, rejection: Option<String>) {
        let mut entries = self.entries.lock();
        if let Some(reason) = &rejection
            && entries.values().all(|entry| entry.rejection != rejection)
        {
            tracing::error!("cannot connect to {peer}: {reason}");
        }
        if let Some(entry) = entries.get_mut(&peer) {
            entry.rejection = rejection;
        }
    }

    fn insert_entry(&self, peer: NodeId, is_retained: bool) -> Links {
        let mut entries = self.entries.lock();
        let entry = entries.entry(peer).or_insert_with(|| PeerEntry {
            links: Lane::ALL.map(|lane| Arc::new(Link::new(self.local, peer, lane))),
            is_retained,
            rejection: None,
        });
        entry.is_retained |= is_retained;
        entry.links.clone()
    }
}

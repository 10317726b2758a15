//! Admits one process per mirror identity: of those that are connected, the one that started first.
//!
//! Two processes would share one set of links, and each would receive replies to the other's
//! requests. Every node applies the same order, so that one of them keeps a whole quorum. A start time
//! is only compared with those of the same identity, so a false one harms no other mirror.
//!
//! Authorities are exempt, because a restarted one must not wait for its old connections to end.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use quorumsync_types::NodeId;
use tokio_util::sync::CancellationToken;

use crate::{error::Refusal, handshake::AuthenticatedPeer};

/// Each connection of a process holds a reference.
pub(crate) struct PeerProcess {
    started_at_ns: u64,
    address: IpAddr,
    /// Cancelled when a process that started earlier connects.
    pub replaced: CancellationToken,
}

/// Holds at most one entry per certificate that the operator has issued.
#[derive(Default)]
pub(crate) struct ProcessTable(Mutex<HashMap<NodeId, Weak<PeerProcess>>>);

impl ProcessTable {
    pub fn admit_process(&self, peer: &AuthenticatedPeer) -> Result<Arc<PeerProcess>, Refusal> {
        let &AuthenticatedPeer { id, started_at_ns, address, .. } = peer;
        let mut processes = self.0.lock();
        match processes.get(&id).and_then(Weak::upgrade) {
            Some(connected) if connected.started_at_ns == started_at_ns => return Ok(connected),
            Some(connected) if connected.started_at_ns < started_at_ns => {
                return Err(Refusal::DuplicateIdentity { address: connected.address });
            }
            Some(connected) => connected.replaced.cancel(),
            None => {}
        }
        let process =
            Arc::new(PeerProcess { started_at_ns, address, replaced: CancellationToken::new() });
        if !id.is_authority() {
            processes.insert(id, Arc::downgrade(&process));
        }
        Ok(process)
    }
}

//! Admits one process per mirror identity: of those that are connected, the one that started first.
//!
//! Two processes would share one set of links, and each would receive replies to the other's
//! requests. Every node applies the same order, so that one of them keeps a whole quorum. A start time
//! is only compared with those of the same identity, so a false one harms no other mirror.
//!
//! Authorities are exempt, because a restarted one must not wait for its old connections to end.
//! Two processes of one authority are only reported.

use std::{
    cmp::Reverse,
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use quorumsync_types::NodeId;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::{
    FailureKind, PeerFailure, error::Refusal, failure::RECURRENCE_INTERVAL,
    handshake::AuthenticatedPeer, liveness::STALL_TIMEOUT,
};

/// After a power loss, the connections of the previous process remain for [`STALL_TIMEOUT`].
const MIN_DUPLICATE_OVERLAP: Duration = STALL_TIMEOUT.saturating_mul(2);

/// Each connection of a process holds a reference.
pub(crate) struct PeerProcess {
    started_at_ns: u64,
    address: IpAddr,
    /// Cancelled when a process that started earlier connects.
    pub replaced: CancellationToken,
}

impl PeerProcess {
    fn new(&AuthenticatedPeer { started_at_ns, address, .. }: &AuthenticatedPeer) -> Arc<Self> {
        Arc::new(Self { started_at_ns, address, replaced: CancellationToken::new() })
    }
}

/// One process of an authority, during and after its connections.
struct ProcessRecord {
    process: Weak<PeerProcess>,
    started_at_ns: u64,
    address: IpAddr,
    first_handshake_at: Instant,
    last_handshake_at: Instant,
}

impl ProcessRecord {
    fn get_last_seen(&self, now: Instant) -> Instant {
        if self.process.strong_count() > 0 { now } else { self.last_handshake_at }
    }
}

#[derive(Default)]
pub(crate) struct ProcessTable {
    /// Holds at most one entry per certificate that the operator has issued.
    mirrors: Mutex<HashMap<NodeId, Weak<PeerProcess>>>,
    /// The two processes of each authority that were seen last.
    authorities: Mutex<HashMap<NodeId, Vec<ProcessRecord>>>,
}

impl ProcessTable {
    pub fn admit_process(&self, peer: &AuthenticatedPeer) -> Result<Arc<PeerProcess>, Refusal> {
        if peer.id.is_authority() {
            return Ok(self.record_authority(Instant::now(), peer));
        }
        let mut processes = self.mirrors.lock();
        match processes.get(&peer.id).and_then(Weak::upgrade) {
            Some(connected) if connected.started_at_ns == peer.started_at_ns => {
                return Ok(connected);
            }
            Some(connected) if connected.started_at_ns < peer.started_at_ns => {
                return Err(Refusal::DuplicateIdentity { address: connected.address });
            }
            Some(connected) => connected.replaced.cancel(),
            None => {}
        }
        let process = PeerProcess::new(peer);
        processes.insert(peer.id, Arc::downgrade(&process));
        Ok(process)
    }

    pub fn record_authority(&self, now: Instant, peer: &AuthenticatedPeer) -> Arc<PeerProcess> {
        let mut authorities = self.authorities.lock();
        let records = authorities.entry(peer.id).or_default();
        let previous =
            records.extract_if(.., |record| record.started_at_ns == peer.started_at_ns).next();
        let process = previous.as_ref().and_then(|record| record.process.upgrade());
        let process = process.unwrap_or_else(|| PeerProcess::new(peer));
        records.sort_by_key(|record| Reverse(record.get_last_seen(now)));
        records.truncate(1);
        records.push(ProcessRecord {
            process: Arc::downgrade(&process),
            started_at_ns: peer.started_at_ns,
            address: peer.address,
            first_handshake_at: previous.map_or(now, |record| record.first_handshake_at),
            last_handshake_at: now,
        });
        process
    }

    /// Reports two processes of the authority `peer` that both hold or keep opening connections.
    pub fn find_duplicate(&self, now: Instant, peer: NodeId) -> Option<PeerFailure> {
        let authorities = self.authorities.lock();
        let [first, second] = &authorities.get(&peer)?[..] else { return None };
        let both_seen_from = first.first_handshake_at.max(second.first_handshake_at);
        let both_seen_until = first.get_last_seen(now).min(second.get_last_seen(now));
        let is_duplicate = both_seen_until >= both_seen_from + MIN_DUPLICATE_OVERLAP
            && now - both_seen_until < RECURRENCE_INTERVAL;
        is_duplicate.then(|| {
            let (lower, higher) =
                (first.address.min(second.address), first.address.max(second.address));
            let detail = format!(
                "two processes with this authority's key connect, from {lower} and {higher}"
            );
            PeerFailure { kind: FailureKind::DuplicateIdentity, detail }
        })
    }
}

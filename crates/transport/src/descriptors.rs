//! Divides the transport's file descriptors, so that no class of connection can take another's.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quorumsync_types::{Lane, NodeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::link::Direction;

/// Each lane in each direction, and one that overlaps with the connection that it replaces.
const CONNECTIONS_PER_AUTHORITY: usize = 2 * Lane::ALL.len() + 1;
pub(crate) const HANDSHAKES_PER_AUTHORITY: usize = Lane::ALL.len();
/// The file descriptors that the transport reserves for each authority.
pub const DESCRIPTORS_PER_AUTHORITY: usize = CONNECTIONS_PER_AUTHORITY + HANDSHAKES_PER_AUTHORITY;
/// Bounds the memory of unauthenticated connections. It admits all lanes of 600 mirrors at once.
const MAX_SHARED_HANDSHAKES: usize = 2048;
/// Longer than the interval at which a refused mirror retries.
const EXHAUSTION_REPORT_DURATION: Duration = Duration::from_secs(5);

pub(crate) struct DescriptorPools {
    /// Accepted connections that are not authenticated yet.
    pub max_handshakes: usize,
    by_authority: Vec<Arc<Semaphore>>,
    /// Separate, so that other mirrors cannot prevent a mirror from dialing the peers that it chose.
    dialed_mirrors: Arc<Semaphore>,
    accepted_mirrors: Arc<Semaphore>,
    exhausted_at: Mutex<Option<Instant>>,
}

impl DescriptorPools {
    pub fn new(authority_count: usize, shared_descriptor_count: usize) -> Self {
        let create_pool = |count| Arc::new(Semaphore::new(count));
        let handshake_count = MAX_SHARED_HANDSHAKES.min(shared_descriptor_count / 4);
        let mirror_count = shared_descriptor_count - handshake_count;
        Self {
            max_handshakes: handshake_count + authority_count * HANDSHAKES_PER_AUTHORITY,
            by_authority: (0..authority_count)
                .map(|_| create_pool(CONNECTIONS_PER_AUTHORITY))
                .collect(),
            dialed_mirrors: create_pool(mirror_count / 4),
            accepted_mirrors: create_pool(mirror_count - mirror_count / 4),
            exhausted_at: Mutex::default(),
        }
    }

    /// Returns the permit for one socket, which must be closed before the permit is dropped.
    pub fn try_acquire(&self, peer: NodeId, direction: Direction) -> Option<OwnedSemaphorePermit> {
        let pool = match (peer, direction) {
            (NodeId::Authority(index), _) => self.by_authority.get(index.as_usize())?,
            (NodeId::Mirror(_), Direction::Dialed) => &self.dialed_mirrors,
            (NodeId::Mirror(_), Direction::Accepted) => &self.accepted_mirrors,
        };
        let permit = pool.clone().try_acquire_owned().ok();
        if permit.is_none() && !peer.is_authority() {
            *self.exhausted_at.lock() = Some(Instant::now());
        }
        permit
    }

    /// Tells whether a connection with a mirror recently got no permit.
    pub fn is_exhausted(&self) -> bool {
        self.exhausted_at.lock().is_some_and(|time| time.elapsed() < EXHAUSTION_REPORT_DURATION)
    }
}

//! Divides the transport's file descriptors, so that no class of connection can take another's.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quorumsync_types::{Era, Lane, NodeId};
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

struct AuthorityPools {
    /// Of the members and standbys of the newest era.
    pools: HashMap<NodeId, Arc<Semaphore>>,
    /// The number of authorities for which descriptors are reserved. It never falls.
    reserved_count: usize,
}

pub(crate) struct DescriptorPools {
    shared_handshake_count: usize,
    authorities: Mutex<AuthorityPools>,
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
            shared_handshake_count: handshake_count,
            authorities: AuthorityPools { pools: HashMap::new(), reserved_count: authority_count }
                .into(),
            dialed_mirrors: create_pool(mirror_count / 4),
            accepted_mirrors: create_pool(mirror_count - mirror_count / 4),
            exhausted_at: Mutex::default(),
        }
    }

    /// Returns the limit on accepted connections that are not authenticated yet.
    pub fn get_max_handshakes(&self) -> usize {
        let authority_count = self.authorities.lock().reserved_count;
        self.shared_handshake_count + authority_count * HANDSHAKES_PER_AUTHORITY
    }

    /// Gives each authority of `era` its own pool. A larger committee takes the further descriptors
    /// from those that mirrors leave unused.
    pub fn apply_era(&self, era: &Era) {
        let AuthorityPools { pools, reserved_count } = &mut *self.authorities.lock();
        pools.retain(|&node, _| era.is_listed(node));
        for authority in era.descriptor.iter_authorities() {
            let create_pool = || Arc::new(Semaphore::new(CONNECTIONS_PER_AUTHORITY));
            pools.entry(authority.index.into()).or_insert_with(create_pool);
        }
        let added_count = pools.len().saturating_sub(*reserved_count);
        self.accepted_mirrors.forget_permits(added_count * DESCRIPTORS_PER_AUTHORITY);
        *reserved_count += added_count;
    }

    /// Returns the permit for one socket, which must be closed before the permit is dropped.
    pub fn try_acquire(&self, peer: NodeId, direction: Direction) -> Option<OwnedSemaphorePermit> {
        if let Some(pool) = self.authorities.lock().pools.get(&peer) {
            return pool.clone().try_acquire_owned().ok();
        }
        let pool = match direction {
            Direction::Dialed => &self.dialed_mirrors,
            Direction::Accepted => &self.accepted_mirrors,
        };
        let permit = pool.clone().try_acquire_owned().ok();
        if permit.is_none() {
            *self.exhausted_at.lock() = Some(Instant::now());
        }
        permit
    }

    /// Tells whether a connection with a mirror recently got no permit.
    pub fn is_exhausted(&self) -> bool {
        self.exhausted_at.lock().is_some_and(|time| time.elapsed() < EXHAUSTION_REPORT_DURATION)
    }
}

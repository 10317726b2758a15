//! A capacity that no group of clients can exhaust.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use futures::future::AbortHandle;
use parking_lot::Mutex;
use quorumsync_authority::ClientId;

/// A client, and the connection that closes if one of its permits is evicted.
#[derive(Clone)]
pub(super) struct ClientConnection {
    pub client: ClientId,
    pub abort_handle: AbortHandle,
}

/// A client may hold as much as stays free, so at most half of the capacity. It may always hold
/// half as much as the largest holder, whose oldest permits are then evicted as needed. Beside k
/// others, a client so gets at least 1 / (2k + 2) of the capacity.
pub(super) struct FairLimit(Arc<Mutex<Allocations>>);

#[derive(Default)]
struct Allocations {
    free: usize,
    by_client: HashMap<ClientId, Allocation>,
    next_permit_id: u64,
}

#[derive(Default)]
struct Allocation {
    total: usize,
    /// The amount and connection of each permit, oldest first.
    permits: BTreeMap<u64, (usize, AbortHandle)>,
}

/// Returns its amount when it is dropped.
pub(super) struct Permit {
    allocations: Arc<Mutex<Allocations>>,
    client: ClientId,
    id: u64,
}

impl FairLimit {
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Allocations { free: capacity, ..Allocations::default() })))
    }

    pub fn try_acquire(&self, connection: &ClientConnection, amount: usize) -> Option<Permit> {
        let mut allocations = self.0.lock();
        if !allocations.fits_free_capacity(connection.client, amount) {
            let holder = allocations.find_evictable_holder(connection.client, amount)?;
            while allocations.free < amount {
                allocations.evict_oldest_permit(holder).expect("the holder has twice the amount");
            }
        }
        Some(self.add_permit(&mut allocations, connection, amount))
    }

    pub fn try_acquire_without_eviction(
        &self,
        connection: &ClientConnection,
        amount: usize,
    ) -> Option<Permit> {
        let mut allocations = self.0.lock();
        allocations
            .fits_free_capacity(connection.client, amount)
            .then(|| self.add_permit(&mut allocations, connection, amount))
    }

    fn add_permit(
        &self,
        allocations: &mut Allocations,
        connection: &ClientConnection,
        amount: usize,
    ) -> Permit {
        let id = allocations.next_permit_id;
        allocations.next_permit_id += 1;
        allocations.free -= amount;
        let allocation = allocations.by_client.entry(connection.client).or_default();
        allocation.total += amount;
        allocation.permits.insert(id, (amount, connection.abort_handle.clone()));
        Permit { allocations: self.0.clone(), client: connection.client, id }
    }
}

impl Allocations {
    fn get_total(&self, client: ClientId) -> usize {
        self.by_client.get(&client).map_or(0, |allocation| allocation.total)
    }

    /// Tells whether `client` would hold no more than stays free after it acquires `amount`.
    fn fits_free_capacity(&self, client: ClientId, amount: usize) -> bool {
        self.get_total(client) + 2 * amount <= self.free
    }

    /// Returns the largest holder if it has twice what `client` would hold with `amount` more.
    fn find_evictable_holder(&self, client: ClientId, amount: usize) -> Option<ClientId> {
        let (&holder, largest) =
            self.by_client.iter().max_by_key(|(_, allocation)| allocation.total)?;
        (2 * (self.get_total(client) + amount) <= largest.total).then_some(holder)
    }

    fn evict_oldest_permit(&mut self, client: ClientId) -> Option<()> {
        let id = *self.by_client.get(&client)?.permits.keys().next()?;
        self.remove_permit(client, id).map(|abort_handle| abort_handle.abort())
    }

    /// Returns `None` if the permit was already evicted.
    fn remove_permit(&mut self, client: ClientId, id: u64) -> Option<AbortHandle> {
        let allocation = self.by_client.get_mut(&client)?;
        let (amount, abort_handle) = allocation.permits.remove(&id)?;
        allocation.total -= amount;
        self.free += amount;
        if allocation.permits.is_empty() {
            self.by_client.remove(&client);
        }
        Some(abort_handle)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.allocations.lock().remove_permit(self.client, self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Acquires `amount` for a new connection.
    fn acquire_permit(
        limit: &FairLimit,
        client_index: u8,
        amount: usize,
    ) -> Option<(Permit, AbortHandle)> {
        let (client, abort_handle) =
            (ClientId::Token([client_index; 32]), AbortHandle::new_pair().0);
        let connection = ClientConnection { client, abort_handle };
        Some((limit.try_acquire(&connection, amount)?, connection.abort_handle))
    }

    fn acquire_all(limit: &FairLimit, client_index: u8) -> Vec<(Permit, AbortHandle)> {
        std::iter::from_fn(|| acquire_permit(limit, client_index, 1)).collect()
    }

    fn count_open_connections(permits: &[(Permit, AbortHandle)]) -> usize {
        permits.iter().filter(|(_, handle)| !handle.is_aborted()).count()
    }

    #[test]
    fn two_greedy_clients_leave_capacity_and_evict_nothing() {
        let limit = FairLimit::new(64);
        let permits = [0, 1].map(|index| acquire_all(&limit, index));
        assert_eq!(permits.each_ref().map(Vec::len), [32, 16]);
        assert_eq!(permits.each_ref().map(|permits| count_open_connections(permits)), [32, 16]);
    }

    #[test]
    fn a_large_request_evicts_all_that_it_needs_or_nothing() {
        let limit = FairLimit::new(64);
        let permits = [0, 1, 2].map(|index| acquire_all(&limit, index));
        assert!(acquire_permit(&limit, 3, 17).is_none());
        assert_eq!(count_open_connections(&permits[0]), 32);
        assert!(acquire_permit(&limit, 3, 16).is_some());
        assert_eq!(count_open_connections(&permits[0]), 16);
    }

    #[test]
    fn each_of_many_greedy_clients_gets_a_share_and_returns_it() {
        const CAPACITY: usize = 1024;
        let limit = FairLimit::new(CAPACITY);
        let mut permits = Vec::new();
        for index in 0..100 {
            permits.push(acquire_all(&limit, index));
            let open_counts = || permits.iter().map(|permits| count_open_connections(permits));
            assert!(open_counts().sum::<usize>() <= CAPACITY);
            assert!(open_counts().all(|count| count >= CAPACITY / (2 * permits.len())), "{index}");
        }
        drop(permits);
        assert!(limit.0.lock().by_client.is_empty());
        assert_eq!(acquire_all(&limit, 0).len(), CAPACITY / 2);
    }
}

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
pub(super) struct FairLimit(Arc<Mutex<Holdings>>);

#[derive(Default)]
struct Holdings {
    free: usize,
    by_client: HashMap<ClientId, Holding>,
    next_permit_id: u64,
}

#[derive(Default)]
struct Holding {
    total: usize,
    /// The amount and connection of each permit, oldest first.
    permits: BTreeMap<u64, (usize, AbortHandle)>,
}

/// Returns its amount when it is dropped.
pub(super) struct Permit {
    holdings: Arc<Mutex<Holdings>>,
    client: ClientId,
    id: u64,
}

impl FairLimit {
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Holdings { free: capacity, ..Holdings::default() })))
    }

    pub fn try_acquire(&self, connection: &ClientConnection, amount: usize) -> Option<Permit> {
        self.try_acquire_without_eviction(connection, amount).or_else(|| {
            let mut holdings = self.0.lock();
            let total = holdings.get_total(connection.client) + amount;
            loop {
                let (holder, id) = holdings.find_evictable_permit(2 * total)?;
                if holdings.free < amount {
                    holdings.remove_permit(holder, id)?.abort();
                }
                if holdings.free >= amount {
                    return Some(self.add_permit(&mut holdings, connection, amount));
                }
            }
        })
    }

    pub fn try_acquire_without_eviction(
        &self,
        connection: &ClientConnection,
        amount: usize,
    ) -> Option<Permit> {
        let mut holdings = self.0.lock();
        let total = holdings.get_total(connection.client) + amount;
        (total <= holdings.free.checked_sub(amount)?)
            .then(|| self.add_permit(&mut holdings, connection, amount))
    }

    fn add_permit(
        &self,
        holdings: &mut Holdings,
        connection: &ClientConnection,
        amount: usize,
    ) -> Permit {
        let id = holdings.next_permit_id;
        holdings.next_permit_id += 1;
        holdings.free -= amount;
        let holding = holdings.by_client.entry(connection.client).or_default();
        holding.total += amount;
        holding.permits.insert(id, (amount, connection.abort_handle.clone()));
        Permit { holdings: self.0.clone(), client: connection.client, id }
    }
}

impl Holdings {
    fn get_total(&self, client: ClientId) -> usize {
        self.by_client.get(&client).map_or(0, |holding| holding.total)
    }

    /// Returns the largest holder and its oldest permit, if it holds at least `min_total`.
    fn find_evictable_permit(&self, min_total: usize) -> Option<(ClientId, u64)> {
        let (&client, holding) = self.by_client.iter().max_by_key(|(_, holding)| holding.total)?;
        (holding.total >= min_total).then_some((client, *holding.permits.keys().next()?))
    }

    /// Returns `None` if the permit was already evicted.
    fn remove_permit(&mut self, client: ClientId, id: u64) -> Option<AbortHandle> {
        let holding = self.by_client.get_mut(&client)?;
        let (amount, abort_handle) = holding.permits.remove(&id)?;
        holding.total -= amount;
        self.free += amount;
        if holding.permits.is_empty() {
            self.by_client.remove(&client);
        }
        Some(abort_handle)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.holdings.lock().remove_permit(self.client, self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Opens connections with one permit each, until one is refused.
    fn acquire_all(limit: &FairLimit, client_index: u8) -> Vec<(Permit, AbortHandle)> {
        let acquire_one = || {
            let (client, abort_handle) =
                (ClientId::Token([client_index; 32]), AbortHandle::new_pair().0);
            let connection = ClientConnection { client, abort_handle };
            Some((limit.try_acquire(&connection, 1)?, connection.abort_handle))
        };
        std::iter::from_fn(acquire_one).collect()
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

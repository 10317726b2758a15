//! The rules and the state that decide which updates enter a checkpoint.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashSet;
use parking_lot::RwLock;
use prefetch_index::prefetch_index;
use quorumsync_types::{AccountId, GenesisKeys, PublicKey, Update, UpdateId};

/// The range of expiry times that the duplicate filter discards at once.
const BUCKET_MS: u64 = 1024;

/// Account keys and the duplicate filter, as of the last checkpoint that a builder processed.
pub(crate) struct Admission {
    max_ttl_ms: u64,
    timestamp_ms: u64,
    genesis_keys: GenesisKeys,
    opened_keys: Vec<PublicKey>,
    /// The admitted IDs that have not expired, by expiry bucket. An expired ID needs no entry,
    /// because timestamps only rise.
    admitted_ids: BTreeMap<u64, HashSet<UpdateId>>,
}

impl Admission {
    pub(crate) fn new(max_ttl_ms: u64, timestamp_ms: u64, genesis_keys: GenesisKeys) -> Self {
        let (opened_keys, admitted_ids) = Default::default();
        Self { max_ttl_ms, timestamp_ms, genesis_keys, opened_keys, admitted_ids }
    }

    /// Returns the `candidates` that the next checkpoint admits at `timestamp_ms`, in execution
    /// order. The result does not depend on the order of `candidates` or on repeats among them.
    pub(crate) fn select_updates(
        &self,
        timestamp_ms: u64,
        candidates: impl IntoIterator<Item = Update>,
    ) -> Vec<Update> {
        let admissible = candidates
            .into_iter()
            .filter(|update| self.is_admissible(timestamp_ms, &update.id(), update.view().signer));
        let mut updates: Vec<_> = admissible.map(|update| (update.id(), update)).collect();
        updates.sort_unstable_by_key(|(id, _)| *id);
        updates
            .chunk_by(|left, right| left.0 == right.0)
            .filter_map(select_lowest_digest)
            .cloned()
            .collect()
    }

    pub(crate) fn is_admissible(
        &self,
        timestamp_ms: u64,
        id: &UpdateId,
        signer: &PublicKey,
    ) -> bool {
        let ttl_ms = id.expires_at_ms.saturating_sub(timestamp_ms);
        (1..=self.max_ttl_ms).contains(&ttl_ms)
            && self.get_key(id.payer) == Some(signer)
            && !self.is_admitted(id)
    }

    pub(crate) fn prefetch_keys(&self, ids: &[UpdateId]) {
        let keys = &*self.genesis_keys;
        ids.iter().for_each(|id| prefetch_index(keys, id.payer.0 as usize));
    }

    /// Records `ids` as admitted, and discards the buckets that have expired at `timestamp_ms`.
    pub(crate) fn record_ids(&mut self, timestamp_ms: u64, ids: &[UpdateId]) {
        self.timestamp_ms = timestamp_ms;
        for id in ids.iter().filter(|id| id.expires_at_ms > timestamp_ms) {
            self.admitted_ids.entry(id.expires_at_ms / BUCKET_MS).or_default().insert(*id);
        }
        self.admitted_ids = self.admitted_ids.split_off(&(timestamp_ms / BUCKET_MS));
    }

    /// Appends the last of `opened_keys`, so that there are `account_count` keys.
    pub(crate) fn record_keys(&mut self, account_count: u64, opened_keys: &[PublicKey]) {
        let new_key_count =
            account_count as usize - self.genesis_keys.len() - self.opened_keys.len();
        self.opened_keys.extend_from_slice(&opened_keys[opened_keys.len() - new_key_count..]);
    }

    fn get_key(&self, account: AccountId) -> Option<&PublicKey> {
        let index = usize::try_from(account.0).ok()?;
        self.genesis_keys
            .get(index)
            .or_else(|| self.opened_keys.get(index - self.genesis_keys.len()))
    }

    fn is_admitted(&self, id: &UpdateId) -> bool {
        self.admitted_ids.get(&(id.expires_at_ms / BUCKET_MS)).is_some_and(|ids| ids.contains(id))
    }
}

/// Picks among updates with one ID. It hashes only if they differ, which is rare.
fn select_lowest_digest(group: &[(UpdateId, Update)]) -> Option<&Update> {
    let mut updates = group.iter().map(|(_, update)| update);
    if group.windows(2).all(|pair| pair[0] == pair[1]) {
        return updates.next();
    }
    updates.min_by_key(|update| update.compute_digest())
}

/// Lets other threads consult a [`crate::CheckpointBuilder`]'s admission state as it advances.
#[derive(Clone)]
pub struct AdmissionView(pub(crate) Arc<RwLock<Admission>>);

impl AdmissionView {
    /// Starts to load the keys of the payers of `ids` into the cache.
    pub fn prefetch_keys(&self, ids: &[UpdateId]) {
        self.0.read().prefetch_keys(ids);
    }

    /// Returns `None` if `account` does not exist.
    pub fn get_key(&self, account: AccountId) -> Option<PublicKey> {
        self.0.read().get_key(account).copied()
    }

    /// Tells whether a checkpoint has admitted `id`. The answer is exact unless `id` has expired.
    pub fn is_admitted(&self, id: &UpdateId) -> bool {
        self.0.read().is_admitted(id)
    }

    /// Tells whether `id` is certainly in no checkpoint so far. It is `false` for an expired ID.
    pub fn is_absent(&self, id: &UpdateId) -> bool {
        let admission = self.0.read();
        id.expires_at_ms > admission.timestamp_ms && !admission.is_admitted(id)
    }
}

//! The rules and the state that decide which updates enter a checkpoint.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashSet;
use parking_lot::RwLock;
use quorumsync_types::{
    AccountId, CompactOperation, DecodedUpdates, Genesis, GenesisKeys, Operation, PublicKey,
    ROTATION_RULES_VERSION, Update, UpdateId, UpdateView,
};

use crate::account_keys::AccountKeys;

/// The range of expiry times that the duplicate filter discards at once.
const BUCKET_MS: u64 = 1024;
/// Every node keeps every rotation, so an account gets this many, and one more for each period since genesis.
const BASE_ROTATION_LIMIT: u64 = 100;
const ROTATION_PERIOD_MS: u64 = 86_400_000;

/// Why the keys of the last checkpoint do not admit an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionError {
    UnknownPayer,
    /// A later rotation may yet make the signer the payer's key.
    WrongKey,
    /// The payer has replaced the signer, which is final.
    RetiredKey,
    Rotation(RotationError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RotationError {
    #[error(
        "key rotation needs rules version {ROTATION_RULES_VERSION}, but this era has version {0}"
    )]
    Unsupported(u16),
    #[error("the new key {0} has small order or is no curve point")]
    WeakKey(PublicKey),
    #[error("the new key {0} is or was a key of this account")]
    UsedKey(PublicKey),
    #[error("the account has used its {0} key rotations; the limit rises by one each day")]
    LimitReached(u64),
}

/// What decides admission besides the state.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CutRules {
    pub timestamp_ms: u64,
    pub rules_version: u16,
}

/// Account keys and the duplicate filter, as of the last checkpoint that a builder processed.
pub(crate) struct Admission {
    max_ttl_ms: u64,
    genesis_timestamp_ms: u64,
    timestamp_ms: u64,
    pub(crate) keys: AccountKeys,
    /// The admitted IDs that have not expired, by expiry bucket. An expired ID needs no entry,
    /// because timestamps only rise.
    admitted_ids: BTreeMap<u64, HashSet<UpdateId>>,
}

/// The payers that have rotated their keys earlier in the same checkpoint. Only their old keys can have
/// signed its other updates, so those are left out.
#[derive(Default)]
struct RotatedPayers(HashSet<AccountId>);

impl RotatedPayers {
    /// Takes the admissible updates in execution order, and tells which of them stay.
    fn admit_update(&mut self, payer: AccountId, is_rotation: bool) -> bool {
        if is_rotation { self.0.insert(payer) } else { !self.0.contains(&payer) }
    }
}

fn get_new_key(operation: &Operation) -> Option<&PublicKey> {
    match operation {
        Operation::RotateKey { key } => Some(key),
        _ => None,
    }
}

impl Admission {
    pub(crate) fn new(genesis: &Genesis, timestamp_ms: u64, genesis_keys: GenesisKeys) -> Self {
        Self {
            max_ttl_ms: genesis.parameters.max_ttl_ms,
            genesis_timestamp_ms: genesis.timestamp_ms,
            timestamp_ms,
            keys: AccountKeys::new(genesis_keys),
            admitted_ids: BTreeMap::new(),
        }
    }

    /// Returns the `candidates` that the next checkpoint admits under `rules`, in execution
    /// order. The result does not depend on the order of `candidates` or on repeats among them.
    pub(crate) fn select_updates(
        &self,
        rules: CutRules,
        candidates: impl IntoIterator<Item = Update>,
    ) -> Vec<Update> {
        let admissible = candidates.into_iter().filter(|update| {
            let UpdateView { id, signer, operation, .. } = update.view();
            self.is_admissible(rules, &id, signer, get_new_key(&operation))
        });
        let mut updates: Vec<_> = admissible.map(|update| (update.id(), update)).collect();
        updates.sort_unstable_by_key(|(id, _)| *id);
        let mut rotated = RotatedPayers::default();
        updates
            .chunk_by(|left, right| left.0 == right.0)
            .filter_map(select_lowest_digest)
            .filter(|update| {
                let UpdateView { id, operation, .. } = update.view();
                rotated.admit_update(id.payer, get_new_key(&operation).is_some())
            })
            .cloned()
            .collect()
    }

    /// See [`crate::CheckpointBuilder::count_admissible`].
    pub(crate) fn count_admissible(
        &self,
        rules: CutRules,
        chunks: &[Arc<DecodedUpdates>],
        signers: &[PublicKey],
    ) -> usize {
        let chunks = chunks.iter().inspect(|chunk| self.keys.prefetch_keys(&chunk.ids));
        let updates = chunks.flat_map(|chunk| chunk.ids.iter().zip(&chunk.operations));
        let mut rotated = RotatedPayers::default();
        let admissible = updates.zip(signers).filter(|&((id, operation), signer)| {
            let new_key = match operation {
                CompactOperation::RotateKey { key } => Some(&**key),
                _ => None,
            };
            self.is_admissible(rules, id, signer, new_key)
                && rotated.admit_update(id.payer, new_key.is_some())
        });
        admissible.count()
    }

    fn is_admissible(
        &self,
        rules: CutRules,
        id: &UpdateId,
        signer: &PublicKey,
        new_key: Option<&PublicKey>,
    ) -> bool {
        let ttl_ms = id.expires_at_ms.saturating_sub(rules.timestamp_ms);
        (1..=self.max_ttl_ms).contains(&ttl_ms)
            && self.check_keys(rules, id.payer, signer, new_key).is_ok()
            && !self.is_admitted(id)
    }

    #[inline]
    fn check_keys(
        &self,
        rules: CutRules,
        payer: AccountId,
        signer: &PublicKey,
        new_key: Option<&PublicKey>,
    ) -> Result<(), AdmissionError> {
        if self.keys.get_key(payer).ok_or(AdmissionError::UnknownPayer)? != signer {
            let is_retired = self.keys.is_retired(payer, signer);
            return Err(if is_retired {
                AdmissionError::RetiredKey
            } else {
                AdmissionError::WrongKey
            });
        }
        let Some(&key) = new_key else { return Ok(()) };
        let age_ms = rules.timestamp_ms.saturating_sub(self.genesis_timestamp_ms);
        let limit = BASE_ROTATION_LIMIT + age_ms / ROTATION_PERIOD_MS;
        Err(AdmissionError::Rotation(if rules.rules_version < ROTATION_RULES_VERSION {
            RotationError::Unsupported(rules.rules_version)
        } else if key == *signer || self.keys.is_retired(payer, &key) {
            // Its unexpired updates would become valid again.
            RotationError::UsedKey(key)
        } else if self.keys.count_rotations(payer) >= limit {
            RotationError::LimitReached(limit)
        } else if key.is_weak() {
            RotationError::WeakKey(key)
        } else {
            return Ok(());
        }))
    }

    /// Records `ids` as admitted, and discards the buckets that have expired at `timestamp_ms`.
    pub(crate) fn record_ids(&mut self, timestamp_ms: u64, ids: &[UpdateId]) {
        self.timestamp_ms = timestamp_ms;
        for id in ids.iter().filter(|id| id.expires_at_ms > timestamp_ms) {
            self.admitted_ids.entry(id.expires_at_ms / BUCKET_MS).or_default().insert(*id);
        }
        self.admitted_ids = self.admitted_ids.split_off(&(timestamp_ms / BUCKET_MS));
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
        self.0.read().keys.prefetch_keys(ids);
    }

    /// Returns `None` if `account` does not exist.
    pub fn get_key(&self, account: AccountId) -> Option<PublicKey> {
        self.0.read().keys.get_key(account).copied()
    }

    /// Returns whether the ID of `update` is new, or why the keys under `rules_version` refuse it.
    ///
    /// An update that a checkpoint may have saved before its key was replaced is never refused, since its
    /// client would take that for a failed payment. The caller checks the expiry.
    pub fn check_update(
        &self,
        update: &UpdateView,
        rules_version: u16,
    ) -> Result<bool, AdmissionError> {
        let (admission, UpdateView { id, signer, operation, .. }) = (self.0.read(), update);
        let rules = CutRules { timestamp_ms: admission.timestamp_ms, rules_version };
        let is_new = !admission.is_admitted(id);
        match admission.check_keys(rules, id.payer, signer, get_new_key(operation)) {
            Err(AdmissionError::RetiredKey)
                if !is_new || id.expires_at_ms <= rules.timestamp_ms =>
            {
                Ok(is_new)
            }
            result => result.map(|()| is_new),
        }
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

//! The accounts at one checkpoint, and their root.

use quorumsync_types::{
    AccountId, BalanceProof, CheckpointHeader, CheckpointProof, Digest, Genesis, KeyColumns,
    KeyDigests, KeyRotation, PublicKey, SliceProof, allocate_column, compute_state_root,
    get_element_range,
};
use rayon::prelude::*;

use crate::{
    Effects, LedgerError,
    balance_tree::{ACCOUNTS_PER_PAGE, ACCOUNTS_PER_TASK, BalanceTree, MIN_PARALLEL_ACCOUNTS},
};

/// Every balance, and the keys that were added since genesis. Genesis keys enter the state
/// root only through their digest, so a mirror never loads them.
pub struct LedgerState {
    pub(crate) registrar: AccountId,
    pub(crate) balances: Vec<u64>,
    pub(crate) tree: BalanceTree,
    keys: KeyColumns,
    pub(crate) key_digests: KeyDigests,
    /// Between root checks: whether a legacy cut would have given the last checkpoint a legacy root.
    pub(crate) has_legacy_root: bool,
}

impl Clone for LedgerState {
    fn clone(&self) -> Self {
        let mut balances = allocate_column(self.balances.len());
        copy_balances(&mut balances, &self.balances);
        Self { balances, tree: self.tree.clone(), keys: self.keys.clone(), ..*self }
    }
}

/// `target` and `source` have the same length.
fn copy_balances(target: &mut [u64], source: &[u64]) {
    if source.len() < MIN_PARALLEL_ACCOUNTS {
        return target.copy_from_slice(source);
    }
    (target.par_chunks_mut(ACCOUNTS_PER_TASK).zip(source.par_chunks(ACCOUNTS_PER_TASK)))
        .for_each(|(target, source)| target.copy_from_slice(source));
}

/// A [`BalanceProof`] that still lacks the proof of its checkpoint.
pub struct BalanceOpening {
    balances_root: Digest,
    keys_digest: Digest,
    balances: SliceProof,
}

impl BalanceOpening {
    pub fn into_proof(self, checkpoint: CheckpointProof) -> BalanceProof {
        let Self { balances_root, keys_digest, balances } = self;
        BalanceProof { checkpoint, balances_root, keys_digest, balances }
    }
}

impl LedgerState {
    /// Returns the state at `header`, or an error if the columns do not match its state root.
    pub fn from_columns(
        genesis: &Genesis,
        header: &CheckpointHeader,
        balances: Vec<u64>,
        keys: KeyColumns,
    ) -> Result<Self, LedgerError> {
        let mut state = Self::create_unchecked(genesis, balances, keys);
        state.check_state_root(header)?;
        Ok(state)
    }

    /// Like [`Self::from_columns`], but also accepts a legacy root. Only the supply then checks the
    /// first 2,048 balances, until a later checkpoint's complete root does.
    pub fn from_legacy_columns(
        genesis: &Genesis,
        header: &CheckpointHeader,
        balances: Vec<u64>,
        keys: KeyColumns,
    ) -> Result<Self, LedgerError> {
        let supply: u128 = balances.iter().copied().map(u128::from).sum();
        LedgerError::check_match(supply == genesis.supply.into(), "supply", header.number)?;
        let mut state = Self::create_unchecked(genesis, balances, keys);
        state.has_legacy_root = state.balances.len() > ACCOUNTS_PER_PAGE;
        state.check_state_root(header)?;
        Ok(state)
    }

    /// Returns a placeholder that matches no checkpoint.
    pub fn without_accounts(genesis: &Genesis) -> Self {
        Self::create_unchecked(genesis, Vec::new(), KeyColumns::default())
    }

    fn create_unchecked(genesis: &Genesis, balances: Vec<u64>, keys: KeyColumns) -> Self {
        let mut key_digests = KeyDigests::from_genesis(genesis);
        key_digests.add_opened_keys(&keys.opened);
        key_digests.add_rotations(&keys.rotations);
        Self {
            registrar: genesis.registrar,
            tree: BalanceTree::new(balances.len()),
            key_digests,
            balances,
            keys,
            has_legacy_root: false,
        }
    }

    /// Returns `None` if `account` does not exist.
    #[inline]
    pub fn get_balance(&self, account: AccountId) -> Option<u64> {
        self.balances.get(usize::try_from(account.0).ok()?).copied()
    }

    pub fn get_balances(&self) -> &[u64] {
        &self.balances
    }

    pub fn get_keys(&self) -> &KeyColumns {
        &self.keys
    }

    /// Tells whether the last checked root is a legacy root, as docs/formats.md defines it. That
    /// omits the first 2,048 balances, so it supports neither a balance proof nor a snapshot for peers.
    pub fn has_legacy_root(&self) -> bool {
        self.has_legacy_root
    }

    /// Fails unless this is the state at `header`. The cost is that of hashing each 1 KiB leaf
    /// of balances that changed since the previous root.
    pub fn check_state_root(&mut self, header: &CheckpointHeader) -> Result<(), LedgerError> {
        if self.has_legacy_root {
            self.has_legacy_root = self.update_complete_root() != header.state_root;
        }
        LedgerError::check_match(
            self.update_state_root() == header.state_root,
            "state root",
            header.number,
        )
    }

    pub(crate) fn update_state_root(&mut self) -> Digest {
        let complete_root = self.update_complete_root();
        if self.has_legacy_root {
            return compute_state_root(
                self.tree.compute_legacy_root(),
                self.key_digests.compute_root(),
            );
        }
        complete_root
    }

    fn update_complete_root(&mut self) -> Digest {
        self.tree.update_root(&self.balances);
        self.get_complete_root()
    }

    /// Returns the root over every balance. Nothing may have executed since the last root check.
    pub fn get_complete_root(&self) -> Digest {
        compute_state_root(self.tree.get_root(), self.key_digests.compute_root())
    }

    /// Opens the state root at `accounts`. Nothing may have executed since the last root check.
    pub fn open_balances(&self, accounts: &[AccountId]) -> BalanceOpening {
        let column = bytemuck::cast_slice(&self.balances);
        let ranges: Vec<_> =
            accounts.iter().map(|account| get_element_range::<u64>(account.0 as usize)).collect();
        BalanceOpening {
            balances_root: self.tree.get_root(),
            keys_digest: self.key_digests.compute_root(),
            balances: SliceProof::build_with(column, &ranges, |range| {
                self.tree.get_subtree_hash(range)
            }),
        }
    }

    /// Makes this state equal to `newer`, a former copy of it whose executions since had `effects`.
    pub fn copy_changes<'a>(
        &mut self,
        newer: &Self,
        effects: impl IntoIterator<Item = &'a Effects>,
    ) {
        self.tree.mark_appended(self.balances.len()..newer.balances.len());
        self.balances.extend_from_slice(&newer.balances[self.balances.len()..]);
        self.keys.extend_to(&newer.keys);
        for posting in effects.into_iter().flat_map(|effects| &effects.postings) {
            let index = posting.account.0 as usize;
            self.balances[index] = newer.balances[index];
            self.tree.mark_changed(index);
        }
        self.key_digests = newer.key_digests;
        self.has_legacy_root = newer.has_legacy_root;
        self.tree.copy_changes(&newer.tree);
    }

    /// Like [`Self::copy_changes`], but copies every balance, sequentially.
    pub fn copy_all(&mut self, newer: &Self) {
        self.balances.resize(newer.balances.len(), 0);
        copy_balances(&mut self.balances, &newer.balances);
        self.tree.copy_all(&newer.tree);
        self.copy_changes(newer, []);
    }

    pub(crate) fn append_account(&mut self, key: PublicKey) {
        self.tree.mark_appended(self.balances.len()..self.balances.len() + 1);
        self.balances.push(0);
        self.keys.opened.push(key);
        self.key_digests.add_opened_keys(&[key]);
    }

    pub(crate) fn rotate_key(&mut self, account: AccountId, key: PublicKey) {
        let rotation = KeyRotation::new(account, key);
        self.keys.rotations.push(rotation);
        self.key_digests.add_rotations(&[rotation]);
    }
}

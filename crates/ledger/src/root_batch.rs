//! Checks the state roots of many consecutive checkpoints together, on all cores.
//!
//! One checkpoint's root is too little work to divide among many threads. But the versions of a
//! subtree depend only on the changes to its own accounts, so subtrees are independent over a
//! whole batch. See journal/audit.md.

use blake3::hazmat::{
    ChainingValue, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, Digest, Domain, compute_balances_root, compute_state_root,
    hash_at_offset,
};
use rayon::prelude::*;

use crate::{
    Effects, LedgerState,
    balance_tree::{ACCOUNTS_PER_LEAF, MODE},
};

const BALANCE_BYTES: usize = size_of::<u64>();
/// Each check also hashes the unchanged balances, so a batch is large: 32 MiB of changes.
const MAX_CHANGE_COUNT: usize = 1 << 20;
const MAX_CHECKPOINT_COUNT: usize = 1 << 14;

/// The state roots that executed checkpoints claim, and what is needed to undo those checkpoints.
#[derive(Default)]
pub struct RootBatch {
    claims: Vec<RootClaim>,
    changes: Vec<Change>,
}

struct RootClaim {
    number: CheckpointNumber,
    state_root: Digest,
    keys_digest: Digest,
}

struct Change {
    number: CheckpointNumber,
    account_index: usize,
    /// `None` if the change opened the account.
    balance_before: Option<u64>,
}

/// The hash of a subtree from checkpoint `first` until its next version.
#[derive(Clone, Copy)]
struct Version {
    first: CheckpointNumber,
    hash: ChainingValue,
}

impl RootBatch {
    pub fn is_full(&self) -> bool {
        self.changes.len() >= MAX_CHANGE_COUNT || self.claims.len() >= MAX_CHECKPOINT_COUNT
    }

    /// Adds the child of `parent`, whose execution had `effects` and ended in `state`.
    pub(crate) fn add_checkpoint(
        &mut self,
        parent: &CheckpointHeader,
        state_root: Digest,
        effects: &Effects,
        state: &LedgerState,
    ) {
        let number = parent.number.next();
        if !state.has_legacy_root {
            self.claims.push(RootClaim {
                number,
                state_root,
                keys_digest: state.key_digests.compute_root(),
            });
        }
        let openings =
            (parent.account_count as usize..state.balances.len()).map(|index| (index, None));
        let postings = (effects.postings.iter())
            .map(|posting| (posting.account.0 as usize, Some(posting.balance_before)));
        let to_change =
            |(account_index, balance_before)| Change { number, account_index, balance_before };
        self.changes.extend(openings.chain(postings).map(to_change));
    }

    /// Empties the batch, and returns its first checkpoint whose state root is wrong. `state` is
    /// that of its last checkpoint.
    pub fn find_wrong_root(&mut self, state: &LedgerState) -> Option<CheckpointNumber> {
        self.changes.par_sort_by_key(|change| change.account_index / ACCOUNTS_PER_LEAF);
        let (balances, changes) = (&state.balances, &self.changes);
        let versions = Subtree { first_index: 0, balances, changes, is_root: true }.list_versions();
        self.changes.clear();
        let is_wrong = |claim: &RootClaim| {
            let version = versions[versions.partition_point(|later| later.first > claim.number)];
            compute_state_root(Digest(version.hash), claim.keys_digest) != claim.state_root
        };
        self.claims.drain(..).find(is_wrong).map(|claim| claim.number)
    }
}

/// A node of the balance column's BLAKE3 tree.
#[derive(Clone, Copy)]
struct Subtree<'a> {
    first_index: usize,
    /// As of the last checkpoint.
    balances: &'a [u64],
    /// Ordered by leaf, and within a leaf by execution.
    changes: &'a [Change],
    is_root: bool,
}

impl Subtree<'_> {
    /// Lists the versions, newest first. The list ends where the subtree had no account yet.
    fn list_versions(self) -> Vec<Version> {
        if self.changes.is_empty() {
            return vec![self.hash_version(CheckpointNumber::GENESIS, self.balances)];
        }
        if self.balances.len() <= ACCOUNTS_PER_LEAF {
            return self.list_leaf_versions();
        }
        let [left, right] = self.split_children();
        let (left_versions, right_versions) =
            rayon::join(|| left.list_versions(), || right.list_versions());
        let mut versions = Vec::with_capacity(left_versions.len() + right_versions.len());
        let (mut left_index, mut right_index) = (0, 0);
        while let Some(&right_version) = right_versions.get(right_index) {
            let left_version = left_versions[left_index];
            let version = self.merge_versions(left_version, right_version);
            left_index += usize::from(left_version.first == version.first);
            right_index += usize::from(right_version.first == version.first);
            versions.push(version);
        }
        // Before the right child had an account, the left child took the position of this node.
        let earlier_versions = if self.is_root && left_index < left_versions.len() {
            Self { is_root: true, ..left }.list_versions()
        } else {
            left_versions
        };
        versions.extend(&earlier_versions[left_index..]);
        versions
    }

    fn list_leaf_versions(self) -> Vec<Version> {
        let (mut balances, mut versions) = (self.balances.to_vec(), Vec::new());
        for changes in self.changes.chunk_by(|left, right| left.number == right.number).rev() {
            versions.push(self.hash_version(changes[0].number, &balances));
            for change in changes.iter().rev() {
                let index = change.account_index - self.first_index;
                match change.balance_before {
                    Some(balance) => balances[index] = balance,
                    None => balances.truncate(index),
                }
            }
        }
        if !balances.is_empty() {
            versions.push(self.hash_version(CheckpointNumber::GENESIS, &balances));
        }
        versions
    }

    fn split_children(self) -> [Self; 2] {
        let left_count =
            left_subtree_len(size_of_val(self.balances) as u64) as usize / BALANCE_BYTES;
        let middle = self.first_index + left_count;
        let (left_balances, right_balances) = self.balances.split_at(left_count);
        let (left_changes, right_changes) = (self.changes)
            .split_at(self.changes.partition_point(|change| change.account_index < middle));
        [(self.first_index, left_balances, left_changes), (middle, right_balances, right_changes)]
            .map(|(first_index, balances, changes)| Self {
                first_index,
                balances,
                changes,
                is_root: false,
            })
    }

    fn hash_version(self, first: CheckpointNumber, balances: &[u64]) -> Version {
        let hash = if self.is_root {
            compute_balances_root(balances).0
        } else {
            let offset = self.first_index * BALANCE_BYTES;
            hash_at_offset(Domain::BALANCES, offset, bytemuck::cast_slice(balances))
        };
        Version { first, hash }
    }

    fn merge_versions(self, left: Version, right: Version) -> Version {
        let hash = if self.is_root {
            merge_subtrees_root(&left.hash, &right.hash, MODE).into()
        } else {
            merge_subtrees_non_root(&left.hash, &right.hash, MODE)
        };
        Version { first: left.first.max(right.first), hash }
    }
}

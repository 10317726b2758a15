//! The balance column's BLAKE3 tree, cached so that a root costs only the leaves that changed.

use std::ops::Range;

use blake3::{
    CHUNK_LEN,
    hazmat::{ChainingValue, Mode, merge_subtrees_non_root, merge_subtrees_root},
};
use fixedbitset::FixedBitSet;
use prefetch_index::prefetch_index;
use quorumsync_batch_hash::{hash_chunks, hash_parents};
use quorumsync_types::{Digest, Domain, compute_balances_root};
use rayon::prelude::*;

pub(crate) const ACCOUNTS_PER_LEAF: usize = CHUNK_LEN / size_of::<u64>();
/// A legacy root omits the first subtree of this level, which is called a page.
const PAGE_LEVEL: usize = 4;
pub(crate) const ACCOUNTS_PER_PAGE: usize = ACCOUNTS_PER_LEAF << PAGE_LEVEL;
/// Fewer balances take less time to hash or copy than a live checkpoint can wait, and waking other
/// threads would only add CPU time.
pub(crate) const MIN_PARALLEL_ACCOUNTS: usize = 1 << 22;
/// One huge page of balances.
pub(crate) const ACCOUNTS_PER_TASK: usize = 1 << 18;
const KEY: &[u8; 32] = Domain::BALANCES.key();
pub(crate) const MODE: Mode<'static> = Mode::KeyedHash(KEY);

#[derive(Clone)]
pub(crate) struct BalanceTree {
    /// Level 0 has one hash per leaf. Each further level pairs the previous one and carries over an
    /// unpaired last hash, which is the shape of BLAKE3's tree. The last has the root's children, so
    /// a sole leaf has no level.
    levels: Vec<Vec<ChainingValue>>,
    /// Has one bit per leaf.
    dirty_leaves: FixedBitSet,
    root: Digest,
}

impl BalanceTree {
    pub(crate) fn new(account_count: usize) -> Self {
        let (levels, dirty_leaves) = Default::default();
        let mut tree = Self { levels, dirty_leaves, root: compute_balances_root(&[]) };
        tree.mark_appended(0..account_count);
        tree
    }

    #[inline]
    pub(crate) fn mark_changed(&mut self, account_index: usize) {
        self.dirty_leaves.insert(account_index / ACCOUNTS_PER_LEAF);
    }

    pub(crate) fn mark_appended(&mut self, account_indexes: Range<usize>) {
        if account_indexes.is_empty() {
            return;
        }
        let leaf_count = account_indexes.end.div_ceil(ACCOUNTS_PER_LEAF);
        self.dirty_leaves.grow(leaf_count);
        self.dirty_leaves.insert_range(account_indexes.start / ACCOUNTS_PER_LEAF..);
        // The former root becomes the first node of a new level, as an ancestor of the first leaf.
        self.dirty_leaves.insert(0);
        let node_counts = (0..).map(|level| leaf_count.div_ceil(1 << level));
        for (level, node_count) in node_counts.take_while(|&count| count > 1).enumerate() {
            self.levels.resize_with(self.levels.len().max(level + 1), Vec::new);
            self.levels[level].resize(node_count, ChainingValue::default());
        }
    }

    /// Rehashes the changed leaves of `balances` and their ancestors.
    pub(crate) fn update_root(&mut self, balances: &[u64]) {
        if self.dirty_leaves.is_clear() {
            return;
        }
        self.rewrite_dirty_nodes(|lower_levels, nodes, indexes| {
            let hashes = match lower_levels.last() {
                None => hash_leaves(balances, indexes),
                Some(children) => hash_children(children, indexes),
            };
            prefetch_nodes(nodes, indexes);
            indexes.iter().zip(hashes).for_each(|(&index, hash)| nodes[index] = hash);
        });
        self.root = match self.levels.last() {
            Some(top) => Digest(merge_subtrees_root(&top[0], &top[1], MODE).into()),
            None => compute_balances_root(balances),
        };
    }

    /// Makes this tree equal to `newer`. Every difference between their columns must be marked here.
    pub(crate) fn copy_changes(&mut self, newer: &Self) {
        self.rewrite_dirty_nodes(|lower_levels, nodes, indexes| {
            let newer_nodes = &newer.levels[lower_levels.len()];
            prefetch_nodes(nodes, indexes);
            indexes.iter().for_each(|&index| nodes[index] = newer_nodes[index]);
        });
        self.dirty_leaves.clone_from(&newer.dirty_leaves);
        self.root = newer.root;
    }

    /// Makes this tree equal to `newer`, in the memory that it has.
    pub(crate) fn copy_all(&mut self, newer: &Self) {
        self.levels.clone_from(&newer.levels);
        self.dirty_leaves.clone_from(&newer.dirty_leaves);
        self.root = newer.root;
    }

    /// Returns the root as of the last [`Self::update_root`].
    pub(crate) fn get_root(&self) -> Digest {
        self.root
    }

    /// Like [`Self::get_root`], with zeros as the hash of page 0. Requires at least two pages.
    pub(crate) fn compute_legacy_root(&self) -> Digest {
        let (top, lower_levels) =
            self.levels[PAGE_LEVEL..].split_last().expect("two pages form a level");
        let left = lower_levels.iter().fold(ChainingValue::default(), |left, level| {
            merge_subtrees_non_root(&left, &level[1], MODE)
        });
        Digest(merge_subtrees_root(&left, &top[1], MODE).into())
    }

    /// Returns the hash of the non-root subtree that spans the bytes `range` of the unchanged column.
    pub(crate) fn get_subtree_hash(&self, range: Range<usize>) -> ChainingValue {
        let level = range.len().div_ceil(CHUNK_LEN).next_power_of_two().ilog2();
        self.levels[level as usize][(range.start / CHUNK_LEN) >> level]
    }

    /// Replaces the dirty leaves and their ancestors, level by level. `rewrite_level` takes the finished
    /// lower levels, one level, and the ascending indexes of its dirty nodes.
    fn rewrite_dirty_nodes(
        &mut self,
        rewrite_level: impl Fn(&[Vec<ChainingValue>], &mut [ChainingValue], &[usize]),
    ) {
        let mut indexes = Vec::from_iter(self.dirty_leaves.ones());
        self.dirty_leaves.clear();
        for level in 0..self.levels.len() {
            let (lower_levels, upper_levels) = self.levels.split_at_mut(level);
            rewrite_level(lower_levels, &mut upper_levels[0], &indexes);
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
        }
    }
}

/// Stores miss the cache one after another, whereas prefetches overlap.
fn prefetch_nodes(nodes: &[ChainingValue], indexes: &[usize]) {
    indexes.iter().for_each(|&index| prefetch_index(nodes, index));
}

fn hash_leaves(balances: &[u64], indexes: &[usize]) -> Vec<ChainingValue> {
    let hash_part = |indexes: &[usize]| hash_chunks(KEY, bytemuck::cast_slice(balances), indexes);
    if indexes.len() < MIN_PARALLEL_ACCOUNTS / ACCOUNTS_PER_LEAF {
        return hash_part(indexes);
    }
    let parts = indexes.par_chunks(ACCOUNTS_PER_TASK / ACCOUNTS_PER_LEAF).map(hash_part);
    parts.collect::<Vec<_>>().concat()
}

fn hash_children(children: &[ChainingValue], parent_indexes: &[usize]) -> Vec<ChainingValue> {
    let (pairs, unpaired) = children.as_chunks();
    let paired_count = parent_indexes.partition_point(|&index| index < pairs.len());
    let mut hashes = hash_parents(KEY, pairs, &parent_indexes[..paired_count]);
    hashes.extend(&unpaired[..parent_indexes.len() - paired_count]);
    hashes
}

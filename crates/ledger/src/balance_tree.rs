//! The upper levels of the balance column's BLAKE3 tree, cached so that a root costs only the
//! pages that changed.

use std::ops::Range;

use blake3::hazmat::{ChainingValue, Mode, merge_subtrees_non_root, merge_subtrees_root};
use quorumsync_types::{Digest, Domain, compute_balances_root, hash_subtree};

/// The smallest subtree that fills all 16 lanes of BLAKE3's widest SIMD implementation.
const PAGE_BYTES: usize = 16 * blake3::CHUNK_LEN;
pub(crate) const ACCOUNTS_PER_PAGE: usize = PAGE_BYTES / size_of::<u64>();
pub(crate) const MODE: Mode<'static> = Mode::KeyedHash(Domain::BALANCES.key());

#[derive(Clone)]
pub(crate) struct BalanceTree {
    /// Level 0 has one hash per page. Each further level pairs the previous one and carries over
    /// an unpaired last hash, which is the shape of BLAKE3's tree. The last has the root's children.
    levels: Vec<Vec<ChainingValue>>,
    is_page_dirty: Vec<bool>,
    root: Digest,
}

impl BalanceTree {
    pub(crate) fn new(account_count: usize) -> Self {
        let is_page_dirty = vec![true; account_count.div_ceil(ACCOUNTS_PER_PAGE)];
        Self { levels: vec![Vec::new()], is_page_dirty, root: compute_balances_root(&[]) }
    }

    #[inline]
    pub(crate) fn mark_changed(&mut self, account_index: usize) {
        self.is_page_dirty[account_index / ACCOUNTS_PER_PAGE] = true;
    }

    pub(crate) fn mark_appended(&mut self, account_index: usize) {
        // A sole page is hashed as the root, so `levels` lacks its hash as a subtree.
        if account_index == ACCOUNTS_PER_PAGE {
            self.mark_changed(0);
        }
        self.is_page_dirty.resize(account_index / ACCOUNTS_PER_PAGE + 1, true);
        self.mark_changed(account_index);
    }

    /// Rehashes the changed pages of `balances` and all levels above them.
    pub(crate) fn update_root(&mut self, balances: &[u64]) {
        if !self.is_page_dirty.contains(&true) {
            return;
        }
        self.root = if self.is_page_dirty.len() == 1 {
            compute_balances_root(balances)
        } else {
            self.hash_dirty_pages(bytemuck::cast_slice(balances));
            self.merge_levels()
        };
        self.is_page_dirty.fill(false);
    }

    /// Returns the root as of the last [`Self::update_root`].
    pub(crate) fn get_root(&self) -> Digest {
        self.root
    }

    /// Like [`Self::get_root`], with zeros as the hash of page 0. Requires at least two pages.
    pub(crate) fn compute_legacy_root(&self) -> Digest {
        let (top, lower_levels) = self.levels.split_last().expect("level 0 always exists");
        let left = lower_levels.iter().fold(ChainingValue::default(), |left, level| {
            merge_subtrees_non_root(&left, &level[1], MODE)
        });
        Digest(merge_subtrees_root(&left, &top[1], MODE).into())
    }

    /// Returns the hash of the non-root subtree that spans `range` of the unchanged `column`.
    pub(crate) fn get_subtree_hash(&self, column: &[u8], range: Range<usize>) -> ChainingValue {
        if range.len() < PAGE_BYTES {
            return hash_subtree(Domain::BALANCES, column, range);
        }
        let level = range.len().div_ceil(PAGE_BYTES).next_power_of_two().ilog2();
        self.levels[level as usize][(range.start / PAGE_BYTES) >> level]
    }

    fn hash_dirty_pages(&mut self, column: &[u8]) {
        let hashes = &mut self.levels[0];
        hashes.resize(self.is_page_dirty.len(), ChainingValue::default());
        for page in (0..hashes.len()).filter(|&page| self.is_page_dirty[page]) {
            let start = page * PAGE_BYTES;
            hashes[page] =
                hash_subtree(Domain::BALANCES, column, start..column.len().min(start + PAGE_BYTES));
        }
    }

    /// Requires at least two pages.
    fn merge_levels(&mut self) -> Digest {
        self.levels.truncate(1);
        loop {
            let children = &self.levels[self.levels.len() - 1];
            if let [left, right] = &children[..] {
                return Digest(merge_subtrees_root(left, right, MODE).into());
            }
            let (pairs, unpaired) = children.as_chunks();
            let parents =
                pairs.iter().map(|[left, right]| merge_subtrees_non_root(left, right, MODE));
            self.levels.push(parents.chain(unpaired.iter().copied()).collect());
        }
    }
}

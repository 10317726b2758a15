//! A set of authorities.

use fixedbitset::FixedBitSet;
use quorumsync_types::{AuthorityIndex, Committee};

/// A bit per index, up to the highest. So only the index of a listed authority may be inserted.
#[derive(Clone, Debug, Default)]
pub(crate) struct AuthoritySet(FixedBitSet);

impl AuthoritySet {
    pub fn insert(&mut self, index: AuthorityIndex) {
        self.0.grow_and_insert(index.as_usize());
    }

    pub fn remove(&mut self, index: AuthorityIndex) {
        if self.contains(index) {
            self.0.remove(index.as_usize());
        }
    }

    pub fn retain_members(&mut self, committee: &Committee) {
        self.0 =
            self.0.ones().filter(|&bit| committee.contains(AuthorityIndex(bit as u16))).collect();
    }

    pub fn contains(&self, index: AuthorityIndex) -> bool {
        self.0.contains(index.as_usize())
    }

    pub fn len(&self) -> usize {
        self.0.count_ones(..)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_clear()
    }
}

//! A set of authorities.

use quorumsync_types::{AuthorityIndex, MAX_AUTHORITIES};

/// A bit per committee member. Indexes must come from authenticated peers or from the committee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct AuthoritySet([u64; MAX_AUTHORITIES / 64]);

impl AuthoritySet {
    pub fn insert(&mut self, index: AuthorityIndex) {
        self.0[index.as_usize() / 64] |= 1 << (index.0 % 64);
    }

    pub fn remove(&mut self, index: AuthorityIndex) {
        self.0[index.as_usize() / 64] &= !(1 << (index.0 % 64));
    }

    pub fn contains(&self, index: AuthorityIndex) -> bool {
        self.0[index.as_usize() / 64] & (1 << (index.0 % 64)) != 0
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

//! Lets a thread that simulates many nodes skip verifying the signatures that it made itself.
//!
//! A hit needs the same key, digest and signature, so the cache never changes a result. No node
//! enables it: it is unbounded, and a node rarely verifies its own signatures. journal/simulator.md
//! has the gain.

use std::{cell::RefCell, collections::HashSet, marker::PhantomData};

use crate::SignatureCheck;

thread_local! {
    static VALID_SIGNATURES: RefCell<Option<HashSet<SignatureCheck>>> = const { RefCell::new(None) };
}

/// Keeps the current thread's cache enabled until it is dropped.
pub struct SignatureCache(PhantomData<*const ()>);

impl SignatureCache {
    pub fn enable() -> Self {
        VALID_SIGNATURES.set(Some(HashSet::new()));
        Self(PhantomData)
    }

    pub(crate) fn insert(check: SignatureCheck) {
        VALID_SIGNATURES.with_borrow_mut(|cache| cache.as_mut().map(|cache| cache.insert(check)));
    }

    pub(crate) fn contains(check: &SignatureCheck) -> bool {
        VALID_SIGNATURES.with_borrow(|cache| cache.as_ref().is_some_and(|set| set.contains(check)))
    }
}

impl Drop for SignatureCache {
    fn drop(&mut self) {
        VALID_SIGNATURES.set(None);
    }
}

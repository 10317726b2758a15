//! The reads that wait for a freshness proof of their nonce.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use quorumsync_client::api::Base64;
use quorumsync_sync::ProvenNonces;
use quorumsync_types::{MAX_TREE_LEAVES, Nonce, NoncePath, VerifiedFreshness};
use tokio::sync::{Notify, oneshot};

/// The proof of one nonce. All nonces of a probe share the rest, which is so encoded only once.
#[derive(Clone)]
pub struct NonceProof {
    shared: Arc<(ProvenNonces, Base64)>,
    index: usize,
}

impl NonceProof {
    pub fn get_freshness(&self) -> VerifiedFreshness {
        self.shared.0.freshness
    }

    pub fn get_encoded_statements(&self) -> Base64 {
        self.shared.1.clone()
    }

    pub fn create_path(&self) -> NoncePath {
        self.shared.0.create_path(self.index)
    }
}

#[derive(Default)]
pub(super) struct ProofRequests {
    state: Mutex<RequestState>,
    nonce_added: Notify,
}

#[derive(Default)]
struct RequestState {
    /// Those that the sync machine does not have yet.
    new_nonces: Vec<Nonce>,
    /// The number tells apart the reads with one nonce.
    readers: BTreeMap<(Nonce, u64), oneshot::Sender<NonceProof>>,
    next_number: u64,
}

/// Removes a reader that has timed out.
struct ReaderGuard<'a>(&'a ProofRequests, (Nonce, u64));

impl Drop for ReaderGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().readers.remove(&self.1);
    }
}

impl ProofRequests {
    /// Has no timeout: the caller drops the future instead.
    pub async fn wait_for_proof(&self, nonce: Nonce) -> NonceProof {
        let (sender, receiver) = oneshot::channel();
        let _guard = {
            let mut state = self.state.lock();
            let key = (nonce, state.next_number);
            state.next_number += 1;
            state.readers.insert(key, sender);
            if state.new_nonces.len() < MAX_TREE_LEAVES {
                state.new_nonces.push(nonce);
            }
            ReaderGuard(self, key)
        };
        self.nonce_added.notify_one();
        receiver.await.expect("only the guard drops an unused sender")
    }

    /// Waits for new nonces. It is cancel safe.
    pub async fn receive_nonces(&self) -> Vec<Nonce> {
        loop {
            self.nonce_added.notified().await;
            let nonces = std::mem::take(&mut self.state.lock().new_nonces);
            if !nonces.is_empty() {
                return nonces;
            }
        }
    }

    pub fn deliver_proof(&self, proven: ProvenNonces) {
        let statements = Base64::from_value(&proven.statements);
        let shared = Arc::new((proven, statements));
        let mut readers = Vec::new();
        let mut state = self.state.lock();
        for (index, &nonce) in shared.0.nonces.iter().enumerate() {
            let senders = state.readers.extract_if((nonce, 0)..=(nonce, u64::MAX), |_, _| true);
            readers.extend(senders.map(|(_, sender)| (index, sender)));
        }
        drop(state);
        for (index, sender) in readers {
            // The read may have timed out meanwhile.
            let _ = sender.send(NonceProof { shared: shared.clone(), index });
        }
    }
}

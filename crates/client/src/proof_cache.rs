//! Verifies a quorum's signatures once for all the replies that share them.

use std::collections::VecDeque;

use parking_lot::Mutex;
use quorumsync_types::{
    CheckpointHeader, CheckpointProof, EraDigest, EraTable, InvalidData, Nonce, NonceDigest,
    VerifiedFreshness,
};

use crate::api::{Base64, FreshnessProof};

/// Covers the probes and the checkpoints of the replies that can be in flight at once.
const CAPACITY: usize = 8;

/// Each key includes the verifier's newest era, whose digest also fixes the ledger and all earlier eras.
#[derive(Debug, Default)]
pub(crate) struct ProofCache {
    checkpoints: RecentResults<(EraDigest, CheckpointProof), CheckpointHeader>,
    statements: RecentResults<(EraDigest, NonceDigest, Base64), VerifiedFreshness>,
}

impl ProofCache {
    /// See [`CheckpointProof::verify`].
    pub fn verify_checkpoint(
        &self,
        proof: &CheckpointProof,
        eras: &EraTable,
    ) -> Result<CheckpointHeader, InvalidData> {
        let key = (eras.get_current().digest, proof.clone());
        self.checkpoints.get_or_verify(key, || proof.verify(eras))
    }

    /// See [`FreshnessProof::verify`].
    pub fn verify_freshness(
        &self,
        proof: &FreshnessProof,
        nonce: Nonce,
        eras: &EraTable,
    ) -> Result<VerifiedFreshness, InvalidData> {
        let key = (eras.get_current().digest, proof.compute_root(nonce)?, proof.statements.clone());
        self.statements.get_or_verify(key, || proof.verify(nonce, eras))
    }
}

/// Successful results, newest first.
#[derive(Debug)]
struct RecentResults<K, V>(Mutex<VecDeque<(K, V)>>);

impl<K, V> Default for RecentResults<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: PartialEq, V: Copy> RecentResults<K, V> {
    /// Holds the lock while it verifies, because the replies of one probe arrive together.
    fn get_or_verify(
        &self,
        key: K,
        verify: impl FnOnce() -> Result<V, InvalidData>,
    ) -> Result<V, InvalidData> {
        let mut entries = self.0.lock();
        if let Some((_, value)) = entries.iter().find(|(other, _)| *other == key) {
            return Ok(*value);
        }
        let value = verify()?;
        entries.truncate(CAPACITY - 1);
        entries.push_front((key, value));
        Ok(value)
    }
}

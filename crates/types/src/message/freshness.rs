//! Messages that obtain freshness statements through a relay, which is any one authority.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CheckpointNumber, EraNumber, FreshnessStatements, NonceDigest, NoncePath, Signature};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FreshnessMessage {
    /// Asks a relay for statements about a tree that has this root of a mirror's nonces as a leaf.
    Request(NonceDigest),
    /// Another one follows only if later statements lower the quorum's height.
    Reply(RelayReply),
    Batch(FreshnessBatch),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayReply {
    /// The digest in the request.
    pub leaf: NonceDigest,
    pub path: NoncePath,
    pub statements: Arc<FreshnessStatements>,
}

/// All that one authority has to tell another about freshness since its previous batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreshnessBatch {
    pub era: EraNumber,
    /// The root about which the sender, as a relay, needs a statement. It also counts as an echo.
    pub request: Option<NonceDigest>,
    /// The number of mirrors' requests below that root.
    pub leaf_count: u32,
    /// The roots that the sender has received. Each shows the recipient that their connection was alive
    /// after that root existed.
    pub echoes: Vec<RootTag>,
    /// The sender's answers to the recipient's requests.
    pub statements: Vec<(RootTag, CheckpointNumber, Signature)>,
}

/// The first half of a root. Whoever does not know the root cannot find another with the same tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RootTag(u128);

impl From<NonceDigest> for RootTag {
    fn from(root: NonceDigest) -> Self {
        Self(u128::from_le_bytes(root.0.as_chunks().0[0]))
    }
}

/// Returns how many times a second a busy authority sends a paced [`FreshnessBatch`] to each of its peers.
/// That is at most 2,000 messages, whatever the number of mirrors, and as many again for its statements.
pub fn compute_freshness_batch_rate(authority_count: usize) -> u64 {
    (2_000 / authority_count.max(10)) as u64
}

/// Returns a bound on the time for which a request waits for paced batches: its own and the echoes.
pub fn compute_relay_delay(authority_count: usize) -> Duration {
    Duration::from_secs(3) / compute_freshness_batch_rate(authority_count) as u32
}

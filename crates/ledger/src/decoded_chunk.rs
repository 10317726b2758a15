//! The fields of a chunk's updates that execution reads.

use quorumsync_types::{AccountId, Chunk, Operation, PublicKey, UpdateId};

use crate::LedgerError;

/// An [`Operation`] without the space for a key.
pub(crate) enum CompactOperation {
    Transfer { payee: AccountId, amount: u64 },
    OpenAccount { key: Box<PublicKey> },
}

/// A chunk without its signers, memos and signatures, which is about a tenth of its size. Decoding
/// a chunk while it is in the cache saves execution two cache misses per update.
pub struct DecodedChunk {
    pub(crate) updates: Vec<(UpdateId, CompactOperation)>,
}

impl DecodedChunk {
    /// Succeeds for every certified chunk.
    pub fn decode(chunk: &Chunk) -> Result<Self, LedgerError> {
        let mut updates = Vec::with_capacity(chunk.update_count());
        for update in chunk.updates() {
            let update = update?;
            let operation = match update.operation {
                Operation::Transfer { payee, amount } => {
                    CompactOperation::Transfer { payee, amount }
                }
                Operation::OpenAccount { key } => CompactOperation::OpenAccount { key: key.into() },
            };
            updates.push((update.id, operation));
        }
        Ok(Self { updates })
    }

    pub fn decode_all(chunks: &[Chunk]) -> Result<Vec<Self>, LedgerError> {
        chunks.iter().map(Self::decode).collect()
    }
}

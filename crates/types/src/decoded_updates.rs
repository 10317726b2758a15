//! The fields of updates that execution reads.

use crate::{AccountId, InvalidData, Operation, PublicKey, UpdateId, UpdateView};

/// An [`Operation`] without the space for a key.
#[derive(Debug, PartialEq, Eq)]
pub enum CompactOperation {
    Transfer { payee: AccountId, amount: u64 },
    OpenAccount { key: Box<PublicKey> },
    RotateKey { key: Box<PublicKey> },
}

/// The updates of a chunk without their signers, memos and signatures, in about a tenth of its size.
#[derive(Debug, PartialEq, Eq)]
pub struct DecodedUpdates {
    pub ids: Vec<UpdateId>,
    pub operations: Vec<CompactOperation>,
}

impl DecodedUpdates {
    pub(crate) fn decode<'a>(
        bodies: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Result<Self, InvalidData> {
        let (mut ids, mut operations) =
            (Vec::with_capacity(bodies.len()), Vec::with_capacity(bodies.len()));
        for body in bodies {
            let Some(update) = UpdateView::parse_fields(body) else {
                return Err(crate::update::describe_malformed_update(body.len()));
            };
            ids.push(update.id);
            match update.operation {
                Operation::Transfer { payee, amount } => {
                    operations.push(CompactOperation::Transfer { payee, amount })
                }
                Operation::OpenAccount { key } => {
                    operations.push(CompactOperation::OpenAccount { key: key.into() })
                }
                Operation::RotateKey { key } => {
                    operations.push(CompactOperation::RotateKey { key: key.into() })
                }
            }
        }
        Ok(Self { ids, operations })
    }
}

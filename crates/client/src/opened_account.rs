//! Finds the number of an opened account, which follows from its update's position in the ledger.

use futures::{StreamExt, TryStreamExt, stream};
use quorumsync_types::{
    AccountId, CheckpointNumber, Chunk, ChunkDescriptor, ChunkPosition, EraTable, InvalidData,
    Operation, UpdateId, VerifiedChunk,
};

use crate::{ClientError, NodeClient};

const MAX_PARALLEL_REQUESTS: usize = 16;

impl NodeClient {
    /// Returns the account that the applied `OpenAccount` update `id` of checkpoint `number` created.
    /// It downloads and verifies that checkpoint's chunks.
    pub async fn find_opened_account(
        &self,
        id: UpdateId,
        number: CheckpointNumber,
        eras: &EraTable,
    ) -> Result<AccountId, ClientError> {
        let manifest = self.get_verified_manifest(number, eras).await?;
        let downloads = Vec::from_iter(
            (manifest.positions())
                .map(|(position, descriptor)| self.get_verified_chunk(position, descriptor)),
        );
        let mut chunks = stream::iter(downloads).buffer_unordered(MAX_PARALLEL_REQUESTS);
        // The payer is the registrar, so each of its openings from `id` on appended one account.
        let mut appended_count = 0;
        while let Some(chunk) = chunks.try_next().await? {
            for update in chunk.updates() {
                let update = update?;
                let is_opening = matches!(update.operation, Operation::OpenAccount { .. });
                appended_count +=
                    u64::from(is_opening && update.id.payer == id.payer && update.id >= id);
            }
        }
        let account = manifest.header.account_count.checked_sub(appended_count).map(AccountId);
        Ok(account.ok_or(InvalidData::Mismatch { field: "the number of openings", number })?)
    }

    async fn get_verified_chunk(
        &self,
        position: ChunkPosition,
        descriptor: &ChunkDescriptor,
    ) -> Result<VerifiedChunk, ClientError> {
        let chunk = Chunk::parse(self.get_chunk(position).await?)?;
        Ok(VerifiedChunk::new(position, descriptor, chunk)?)
    }
}

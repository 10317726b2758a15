//! Finds the number of an opened account, which follows from its update's position in the ledger.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use quorumsync_client::NodeClient;
use quorumsync_types::{
    AccountId, CheckpointNumber, Chunk, EraTable, Operation, UpdateId, VerifiedChunk,
};

const MAX_PARALLEL_REQUESTS: usize = 16;

/// Returns the account that the applied `OpenAccount` update `id` of checkpoint `number` created.
/// Everything that `node` sends is verified.
pub async fn find_opened_account(
    node: &NodeClient,
    eras: &EraTable,
    number: CheckpointNumber,
    id: UpdateId,
) -> Result<AccountId> {
    let manifest = node.get_verified_manifest(number, eras).await?;
    let downloads = manifest.positions().map(async |(position, descriptor)| {
        let chunk = Chunk::parse(node.get_chunk(position).await?)?;
        anyhow::Ok(VerifiedChunk::new(position, descriptor, chunk)?)
    });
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
    let account = manifest.header.account_count.checked_sub(appended_count);
    account.map(AccountId).context("the checkpoint has more openings than accounts")
}

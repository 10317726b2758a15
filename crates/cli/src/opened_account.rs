//! Finds the number of an opened account, which follows from its update's position in the ledger.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use quorumsync_client::NodeClient;
use quorumsync_types::{AccountId, CheckpointNumber, Chunk, Committee, Operation, UpdateId};

/// Returns the account that the applied `OpenAccount` update `id` of checkpoint `number` created.
/// Everything that `node` sends is verified.
pub async fn find_opened_account(
    node: &NodeClient,
    committee: &Committee,
    number: CheckpointNumber,
    id: UpdateId,
) -> Result<AccountId> {
    let manifest = node.get_checkpoint(number).await?.verify(committee)?;
    let actual = manifest.header.number;
    ensure!(actual == number, "{} sent checkpoint {actual}, expected {number}", node.url());
    let fetch_chunk = async |position| anyhow::Ok(Chunk::parse(node.get_chunk(position).await?)?);
    let chunks = try_join_all(manifest.positions().map(|(position, _)| fetch_chunk(position)));
    // The payer is the registrar, so each of its openings from `id` on appended one account.
    let mut appended_count = 0;
    for chunk in manifest.verify_chunks(chunks.await?)? {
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

//! Finds the number of an opened account, which follows from its update's position in the ledger.

use quorumsync_types::{AccountId, CheckpointNumber, EraTable, InvalidData, Operation, UpdateId};

use crate::{ClientError, NodeClient};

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
        // The payer is the registrar, so each of its openings from `id` on appended one account.
        let mut appended_count = 0;
        for chunk in self.get_verified_chunks(&manifest).await? {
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
}

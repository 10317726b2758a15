//! Proves that a filtered stream line omits nothing, from all chunks of its checkpoint.

use std::collections::HashSet;

use quorumsync_types::{AccountId, CheckpointHeader, Chunk, EraTable, InvalidData, Outcome};

use crate::{ClientError, NodeClient, api::UpdateRecord};

impl NodeClient {
    /// Fails unless `listed`, which are proven updates of `header` in execution order, include all in
    /// the histories of `accounts`.
    pub(crate) async fn verify_completeness(
        &self,
        header: &CheckpointHeader,
        listed: &[UpdateRecord],
        accounts: &HashSet<AccountId>,
        eras: &EraTable,
    ) -> Result<(), ClientError> {
        if listed.len() == header.update_count as usize {
            return Ok(());
        }
        let manifest = self.get_verified_manifest(header.number, eras).await?;
        let chunks = self.get_verified_chunks(&manifest).await?;
        let is_selected = |account| accounts.contains(&account);
        let mut unlisted = Vec::new();
        for (index, update) in chunks.iter().flat_map(Chunk::updates).enumerate() {
            let update = update?;
            if update.is_in_history(Outcome::Applied, is_selected)
                && listed.binary_search_by_key(&update.id, |other| other.id).is_err()
            {
                unlisted.push((index, update));
            }
        }
        if unlisted.is_empty() {
            return Ok(());
        }
        // Only a failed transfer to one of the accounts may be unlisted.
        let outcomes = self.get_verified_outcomes(header).await?;
        for (index, update) in unlisted {
            if update.is_in_history(outcomes[index], is_selected) {
                let detail = format!(
                    "the mirror omitted update {} of checkpoint {}",
                    update.id, header.number
                );
                return Err(InvalidData::malformed("stream", detail).into());
            }
        }
        Ok(())
    }
}

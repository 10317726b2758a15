//! Brings an authority's checkpoint builder up to the certified ledger.

use quorumsync_ledger::{CheckpointBuilder, LedgerState};
use quorumsync_types::{CheckpointHeader, GenesisKeys, UpdateId};

use super::{StoreReader, damage::MAX_REPORT_COUNT};
use crate::error::Result;

impl StoreReader {
    /// Returns a builder at `stored_through`. Its duplicate filter needs the last `max_ttl_ms` of
    /// the log, so this fails until any damage there is repaired. It reads no chunk of a
    /// checkpoint whose update IDs `find_cached_ids` returns.
    pub fn restore_builder(
        &self,
        genesis_keys: impl Into<GenesisKeys>,
        find_cached_ids: impl Fn(&CheckpointHeader) -> Option<Vec<UpdateId>>,
    ) -> Result<CheckpointBuilder> {
        let (header, state) = {
            let published = self.shared.published.read();
            (published.index.header, LedgerState::clone(&published.state))
        };
        let mut builder =
            CheckpointBuilder::from_state(&self.shared.genesis, genesis_keys, header, state);
        let (mut damage, mut missing_count) = (None, 0);
        for manifest in self.read_unexpired_manifests(&header) {
            // Continuing reports all damage at once instead of one checkpoint per attempt.
            let manifest = match manifest {
                Err(error) if !error.is_fatal() && missing_count < MAX_REPORT_COUNT / 4 => {
                    (damage, missing_count) = (Some(error), missing_count + 1);
                    continue;
                }
                result => result?,
            };
            if let Some(ids) = find_cached_ids(&manifest.header) {
                builder.record_admitted_ids(&ids);
                continue;
            }
            match self.read_payload(&manifest) {
                Ok(chunks) => {
                    chunks.iter().try_for_each(|chunk| builder.restore_admitted_ids(chunk))?
                }
                Err(error) if !error.is_fatal() => damage = Some(error),
                Err(error) => return Err(error),
            }
        }
        damage.map_or(Ok(builder), Err)
    }

    /// Advances `builder` over the next checkpoint, or returns `false` if that is not stored.
    pub fn advance_builder(&self, builder: &mut CheckpointBuilder) -> Result<bool> {
        let number = builder.get_header().number.next();
        if number > self.get_stored_through() {
            return Ok(false);
        }
        let manifest = self.require_manifest(number)?;
        builder.advance(&manifest, &self.read_payload(&manifest)?)?;
        Ok(true)
    }
}

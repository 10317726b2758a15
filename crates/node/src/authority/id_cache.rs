//! The update IDs of recent checkpoints, from which a restart rebuilds the duplicate filter.
//!
//! They are a twentieth of the chunks that hold them. Whatever is lost here is read from those.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use quorumsync_ledger::{BuiltCheckpoint, list_decoded};
use quorumsync_storage::{DataDirectory, StorageError, Wal};
use quorumsync_types::{CheckpointDigest, CheckpointHeader, UpdateId, decode, encode};

pub(super) const LOG_NAME: &str = "admitted";
/// The log is written when this much is buffered.
const SYNC_BYTES: usize = 1 << 20;

pub(super) struct IdCache {
    wal: Wal,
    max_ttl_ms: u64,
    /// Each segment, with an upper bound on the ledger time of its first record.
    segment_starts: VecDeque<(u64, u64)>,
    unsynced_byte_count: usize,
    /// The encoded IDs that the log held at start-up.
    recovered: BTreeMap<CheckpointDigest, Bytes>,
}

impl IdCache {
    pub fn open(directory: &DataDirectory, max_ttl_ms: u64) -> Result<Self, StorageError> {
        let (wal, recovery) = Wal::open(directory, LOG_NAME)?;
        // A checkpoint precedes the expiry of each of its updates.
        let segments = recovery.records.chunk_by(|left, right| left.segment == right.segment);
        let segment_starts = VecDeque::from_iter(segments.filter_map(|records| {
            let (_, ids): (CheckpointDigest, Vec<UpdateId>) = decode(&records[0].payload).ok()?;
            Some((records[0].segment, ids.first()?.expires_at_ms))
        }));
        let recovered = recovery.records.into_iter().filter_map(|record| {
            let (digest, ids) = record.payload.split_first_chunk()?;
            Some((CheckpointDigest(*digest), record.payload.slice_ref(ids)))
        });
        Ok(Self {
            wal,
            max_ttl_ms,
            segment_starts,
            unsynced_byte_count: 0,
            recovered: recovered.collect(),
        })
    }

    pub fn find_recovered_ids(&self, header: &CheckpointHeader) -> Option<Vec<UpdateId>> {
        decode(self.recovered.get(&header.compute_digest())?).ok()
    }

    pub fn release_recovered_ids(&mut self) {
        self.recovered.clear();
    }

    pub fn add_checkpoint(&mut self, checkpoint: &BuiltCheckpoint) -> Result<(), StorageError> {
        let header = &checkpoint.manifest.header;
        // The buffer stays over the threshold only while the disk is full.
        if header.update_count > 0 && self.unsynced_byte_count < SYNC_BYTES {
            let decoded = list_decoded(&checkpoint.chunks).expect("built chunks parse");
            let ids: Vec<_> = decoded.iter().flat_map(|chunk| &chunk.ids).copied().collect();
            let payload = encode(&(header.compute_digest(), ids));
            self.wal.append(&payload);
            let segment = self.wal.get_active_segment();
            self.unsynced_byte_count += payload.len();
            if self.segment_starts.back().is_none_or(|&(last, _)| last < segment) {
                self.segment_starts.push_back((segment, header.timestamp_ms));
            }
        }
        if self.unsynced_byte_count < SYNC_BYTES {
            return Ok(());
        }
        self.wal.sync()?;
        self.unsynced_byte_count = 0;
        let expired_ms = header.timestamp_ms.saturating_sub(self.max_ttl_ms);
        while let Some((segment, _)) =
            self.segment_starts.pop_front_if(|(_, start_ms)| *start_ms <= expired_ms)
        {
            self.wal.prune_before(segment)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorumsync_ledger::CheckpointBuilder;
    use quorumsync_storage::MemoryFileSystem;
    use quorumsync_types::{AccountId, Cut, FIRST_RULES_VERSION, Operation, testing::TestLedger};

    use super::*;

    const MAX_TTL_MS: u64 = 300;

    fn create_checkpoint() -> (BuiltCheckpoint, Vec<UpdateId>) {
        let ledger = TestLedger::new(1, 1, 1);
        let timestamp_ms = ledger.genesis.timestamp_ms;
        let ids = (0..256).map(|nonce| UpdateId {
            expires_at_ms: timestamp_ms + 1,
            payer: AccountId(0),
            nonce,
        });
        let operation = Operation::Transfer { payee: AccountId(0), amount: 1 };
        let updates = ids.clone().map(|id| ledger.sign_update(id, operation, b""));
        let mut builder =
            CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts()).unwrap();
        (
            builder.build(Cut { timestamp_ms, ..Cut::default() }, FIRST_RULES_VERSION, updates),
            ids.collect(),
        )
    }

    #[test]
    fn expired_ids_are_pruned_although_no_process_runs_for_max_ttl_ms() {
        let (mut checkpoint, ids) = create_checkpoint();
        let (first_header, disk) = (checkpoint.manifest.header, MemoryFileSystem::new(1));
        for expected in [None, Some(ids.clone()), Some(ids), None] {
            let directory = DataDirectory::open(Arc::new(disk.clone()), first_header.ledger_id);
            let mut cache = IdCache::open(&directory.unwrap(), MAX_TTL_MS).unwrap();
            assert!(cache.find_recovered_ids(&first_header) == expected);
            for _ in 0..200 {
                cache.add_checkpoint(&checkpoint).unwrap();
                checkpoint.manifest.header.timestamp_ms += 1;
            }
        }
    }

    #[test]
    fn synced_ids_survive_a_power_loss_until_they_expire() {
        let (mut checkpoint, ids) = create_checkpoint();
        let first_header = checkpoint.manifest.header;

        let disk = MemoryFileSystem::new(1);
        for (expected, checkpoint_count) in [(None, 200), (Some(ids), 600), (None, 0)] {
            let directory = DataDirectory::open(Arc::new(disk.clone()), first_header.ledger_id);
            let mut cache = IdCache::open(&directory.unwrap(), MAX_TTL_MS).unwrap();
            assert_eq!(cache.find_recovered_ids(&first_header), expected);
            for _ in 0..checkpoint_count {
                cache.add_checkpoint(&checkpoint).unwrap();
                checkpoint.manifest.header.timestamp_ms += 1;
            }
            disk.lose_power();
        }
    }
}

//! What the authorities' disks hold beyond the stores, read without the product's recovery code.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::BorshDeserialize;
use quorumsync_authority::{LogRecord, SigningState};
use quorumsync_storage::{DataDirectory, MemoryFileSystem, Wal};
use quorumsync_types::{CheckpointNumber, Cut, CutDigest, LedgerId, decode};

const SIGNING_FORMAT_VERSION: u16 = 2;

/// The union of several disks' logs.
#[derive(Default)]
pub(super) struct LogContents {
    /// The cuts whose commitments are all logged.
    cuts: Vec<Arc<Cut>>,
    /// The cuts that a logged finalization names.
    pub finalized_cuts: BTreeSet<CutDigest>,
    /// The cuts that a signing state names as signed or finalized.
    pub binding_cuts: BTreeSet<CutDigest>,
    /// The records of the consensus journals, in the engine's own encoding.
    journal_bytes: Vec<u8>,
}

impl LogContents {
    pub fn read_disks<'a>(
        disks: impl Iterator<Item = &'a MemoryFileSystem>,
        ledger_id: LedgerId,
    ) -> Self {
        let (mut contents, mut commitments) = (Self::default(), BTreeSet::new());
        for disk in disks.filter(|disk| !disk.list_files().is_empty()) {
            let directory = DataDirectory::open(Arc::new(disk.create_backup()), ledger_id)
                .expect("a copy has no fault");
            for payload in ["retained", "pending"].iter().flat_map(|log| read_log(&directory, log))
            {
                match decode(&payload).expect("a checksummed record decodes") {
                    LogRecord::Cut(cut) => contents.cuts.push(cut),
                    LogRecord::Commitment(batch) => {
                        commitments.insert(batch.commitment.compute_digest());
                    }
                    LogRecord::Finalization(finalization) => {
                        contents.finalized_cuts.insert(finalization.digest);
                    }
                }
            }
            contents.journal_bytes.extend(read_log(&directory, "consensus").concat());
            let directory = directory.with_format_version(SIGNING_FORMAT_VERSION);
            if let Some(payload) = read_log(&directory, "signing").pop() {
                let state = SigningState::deserialize(&mut &payload[..]);
                let state = state.expect("a checksummed record decodes");
                contents.binding_cuts.insert(state.signed_cut);
                contents.binding_cuts.extend(state.finalization.map(|newest| newest.digest));
            }
        }
        let has_bodies =
            |cut: &Arc<Cut>| cut.entries.iter().all(|entry| commitments.contains(&entry.digest));
        contents.cuts.retain(has_bodies);
        contents.cuts.sort_by_key(|cut| cut.number);
        contents
    }

    pub fn is_in_journal(&self, cut: &CutDigest) -> bool {
        self.journal_bytes.array_windows().any(|bytes| *bytes == cut.0)
    }

    /// Returns the `stored` cuts, and each logged one whose ancestors reach those.
    pub fn collect_buildable_cuts(
        &self,
        mut stored: BTreeMap<CutDigest, CheckpointNumber>,
    ) -> BTreeMap<CutDigest, CheckpointNumber> {
        for cut in &self.cuts {
            if stored.contains_key(&cut.parent_digest) {
                stored.insert(cut.compute_digest(), cut.number);
            }
        }
        stored
    }
}

fn read_log(directory: &DataDirectory, name: &str) -> Vec<Vec<u8>> {
    let (_, recovery) = Wal::open(directory, name).expect("a copy has no fault");
    recovery.records.into_iter().map(|record| record.payload.to_vec()).collect()
}

//! Which cuts an authority can build from its own disk.

use std::collections::{BTreeMap, BTreeSet};

use quorumsync_authority::{LogRecord, SigningState};
use quorumsync_storage::StoreReader;
use quorumsync_types::{CutDigest, Finalization};

/// The cuts of a pending log whose commitments are in that log too.
pub(super) struct LoggedCuts {
    parents: BTreeMap<CutDigest, CutDigest>,
    stored_cut: CutDigest,
}

impl LoggedCuts {
    pub fn new(records: &[LogRecord], store: &StoreReader) -> Self {
        let (mut cuts, mut commitments) = (Vec::new(), BTreeSet::new());
        for record in records {
            match record {
                LogRecord::Cut(cut) => cuts.push(cut),
                LogRecord::Commitment(batch) => {
                    commitments.insert(batch.commitment.compute_digest());
                }
                LogRecord::Finalization(_) => {}
            }
        }
        cuts.retain(|cut| cut.entries.iter().all(|entry| commitments.contains(&entry.digest)));
        Self {
            parents: cuts.iter().map(|cut| (cut.compute_digest(), cut.parent_digest)).collect(),
            stored_cut: store.get_stored_header().cut_digest,
        }
    }

    /// Whether `digest` names the store's last cut, or a descendant that the log links to it.
    pub fn can_build(&self, digest: CutDigest) -> bool {
        std::iter::successors(Some(digest), |digest| self.parents.get(digest).copied())
            .any(|digest| digest == self.stored_cut)
    }
}

/// Returns the newest finalization in `records` that `state` lacks and whose cut can be built.
/// One of a cut that no disk holds would halt every peer.
pub(super) fn find_buildable_finalization(
    records: &[LogRecord],
    store: &StoreReader,
    state: Option<&SigningState>,
) -> Option<Finalization> {
    let known_round = state.and_then(|state| Some(state.finalization.as_ref()?.round));
    let mut newer = (records.iter())
        .filter_map(|record| match record {
            LogRecord::Finalization(logged) if Some(logged.round) > known_round => Some(logged),
            _ => None,
        })
        .peekable();
    newer.peek()?;
    let cuts = LoggedCuts::new(records, store);
    newer.filter(|logged| cuts.can_build(logged.digest)).max_by_key(|logged| logged.round).cloned()
}

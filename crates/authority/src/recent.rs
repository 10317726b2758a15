//! The updates that recently became available for ordering, in any stream.

use std::{
    collections::{VecDeque, hash_map::Entry},
    time::Duration,
};

use foldhash::HashMap;
use quorumsync_types::{CommitmentDigest, UpdateDigest};

/// Longer than ordering normally takes. After that, the ledger's duplicate filter has the update.
const RETENTION: Duration = Duration::from_secs(5);

/// Bounded by [`RETENTION`] times the ingress rate of all streams.
#[derive(Default)]
pub(crate) struct RecentUpdates {
    /// Never iterated, so its random seed does not affect the machine's output.
    first_seen: HashMap<UpdateDigest, (Duration, CommitmentDigest)>,
    arrival_order: VecDeque<(Duration, UpdateDigest)>,
}

impl RecentUpdates {
    /// Returns whether `digest` is new. A repeat does not extend its suppression.
    pub fn insert(
        &mut self,
        now: Duration,
        digest: UpdateDigest,
        commitment: CommitmentDigest,
    ) -> bool {
        let Entry::Vacant(entry) = self.first_seen.entry(digest) else { return false };
        entry.insert((now, commitment));
        self.arrival_order.push_back((now, digest));
        true
    }

    /// Returns when the update `digest` first became available, and in which commitment.
    pub fn find_update(&self, digest: &UpdateDigest) -> Option<(Duration, CommitmentDigest)> {
        self.first_seen.get(digest).copied()
    }

    pub fn remove_expired(&mut self, now: Duration) {
        while let Some((_, digest)) =
            self.arrival_order.pop_front_if(|(first_seen, _)| *first_seen + RETENTION <= now)
        {
            self.first_seen.remove(&digest);
        }
    }
}

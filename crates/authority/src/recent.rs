//! The updates that recently became available for ordering, in any stream.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    time::Duration,
};

use quorumsync_types::UpdateDigest;

/// Longer than ordering normally takes. After that, the ledger's duplicate filter has the update.
const RETENTION: Duration = Duration::from_secs(5);
/// How long intake relies on another authority's commitment. It is short because a Byzantine owner
/// can delay its own commitments by exhausting its allowance.
const SUPPRESSION: Duration = Duration::from_secs(1);

/// Bounded by [`RETENTION`] times the ingress rate of all streams.
#[derive(Default)]
pub(crate) struct RecentUpdates {
    /// Never iterated, so its random seed does not affect the machine's output.
    first_seen: HashMap<UpdateDigest, Duration>,
    arrival_order: VecDeque<(Duration, UpdateDigest)>,
}

impl RecentUpdates {
    /// Returns whether `digest` is new. A repeat does not extend its suppression.
    pub fn insert(&mut self, now: Duration, digest: UpdateDigest) -> bool {
        let Entry::Vacant(entry) = self.first_seen.entry(digest) else { return false };
        entry.insert(now);
        self.arrival_order.push_back((now, digest));
        true
    }

    /// Whether committing to `digest` again would most likely be redundant, while cuts take
    /// `slowdown` times as long as usual.
    pub fn is_suppressed(&self, now: Duration, digest: &UpdateDigest, slowdown: u32) -> bool {
        self.first_seen
            .get(digest)
            .is_some_and(|&first_seen| now < first_seen + SUPPRESSION * slowdown)
    }

    pub fn remove_expired(&mut self, now: Duration) {
        while let Some((_, digest)) =
            self.arrival_order.pop_front_if(|(first_seen, _)| *first_seen + RETENTION <= now)
        {
            self.first_seen.remove(&digest);
        }
    }
}

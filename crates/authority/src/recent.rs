//! The updates that recently became available for ordering, in any stream.

use std::{collections::VecDeque, hash::BuildHasher, time::Duration};

use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use quorumsync_types::{CommitmentDigest, UpdateDigest};

/// Longer than ordering normally takes. After that, the ledger's duplicate filter has the update.
const RETENTION: Duration = Duration::from_secs(5);
/// The state machine stops while a table grows, so none may be large. See
/// journal/peak-on-separate-machines.md.
const SHARD_COUNT: usize = 256;

/// The updates that first became available in one commitment.
struct Arrival {
    time: Duration,
    commitment: CommitmentDigest,
    digests: Vec<UpdateDigest>,
}

/// The position of a digest in [`Arrivals`].
#[derive(Clone, Copy, PartialEq)]
struct Position {
    /// Wraps around.
    arrival_number: u32,
    digest_index: u32,
}

#[derive(Default)]
struct Arrivals {
    first_number: u32,
    queue: VecDeque<Arrival>,
}

impl Arrivals {
    fn get_arrival(&self, position: &Position) -> &Arrival {
        &self.queue[position.arrival_number.wrapping_sub(self.first_number) as usize]
    }

    fn get_digest(&self, position: &Position) -> &UpdateDigest {
        &self.get_arrival(position).digests[position.digest_index as usize]
    }

    fn push_digest(
        &mut self,
        time: Duration,
        commitment: CommitmentDigest,
        digest: UpdateDigest,
    ) -> Position {
        if self.queue.back().is_none_or(|last| (last.time, last.commitment) != (time, commitment)) {
            self.queue.push_back(Arrival { time, commitment, digests: Vec::new() });
        }
        let arrival_index = self.queue.len() - 1;
        let digests = &mut self.queue[arrival_index].digests;
        let digest_index = digests.len() as u32;
        digests.push(digest);
        let arrival_number = self.first_number.wrapping_add(arrival_index as u32);
        Position { arrival_number, digest_index }
    }
}

/// Bounded by [`RETENTION`] times the ingress rate of all streams.
pub(crate) struct RecentUpdates {
    arrivals: Arrivals,
    /// Never iterated, so the random seed of `hasher` does not affect the machine's output.
    shards: Vec<HashTable<Position>>,
    hasher: RandomState,
}

impl Default for RecentUpdates {
    fn default() -> Self {
        let shards = vec![HashTable::new(); SHARD_COUNT];
        Self { arrivals: Arrivals::default(), shards, hasher: RandomState::default() }
    }
}

impl RecentUpdates {
    /// Returns whether `digest` is new. A repeat does not extend its suppression.
    pub fn insert(
        &mut self,
        now: Duration,
        digest: UpdateDigest,
        commitment: CommitmentDigest,
    ) -> bool {
        let Self { arrivals, shards, hasher } = self;
        let hash = hasher.hash_one(digest);
        let entry = shards[select_shard(hash)].entry(
            hash,
            |position| *arrivals.get_digest(position) == digest,
            |position| hasher.hash_one(arrivals.get_digest(position)),
        );
        let Entry::Vacant(entry) = entry else { return false };
        entry.insert(arrivals.push_digest(now, commitment, digest));
        true
    }

    /// Returns when the update `digest` first became available, and in which commitment.
    pub fn find_update(&self, digest: &UpdateDigest) -> Option<(Duration, CommitmentDigest)> {
        let hash = self.hasher.hash_one(digest);
        let position = self.shards[select_shard(hash)]
            .find(hash, |position| self.arrivals.get_digest(position) == digest)?;
        let arrival = self.arrivals.get_arrival(position);
        Some((arrival.time, arrival.commitment))
    }

    pub fn remove_expired(&mut self, now: Duration) {
        let Arrivals { first_number, queue } = &mut self.arrivals;
        while let Some(arrival) = queue.pop_front_if(|arrival| arrival.time + RETENTION <= now) {
            for (digest_index, digest) in (0..).zip(&arrival.digests) {
                let hash = self.hasher.hash_one(digest);
                let position = Position { arrival_number: *first_number, digest_index };
                let entry =
                    self.shards[select_shard(hash)].find_entry(hash, |other| *other == position);
                entry.ok().expect("each queued digest has an entry").remove();
            }
            *first_number = first_number.wrapping_add(1);
        }
    }
}

/// A table uses the lowest and the highest bits of `hash`.
fn select_shard(hash: u64) -> usize {
    (hash >> 32) as usize % SHARD_COUNT
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn first_arrival_is_found_until_it_expires_across_a_wraparound() {
        let mut recent = RecentUpdates::default();
        recent.arrivals.first_number = u32::MAX - 20;
        let mut model = BTreeMap::new();
        let create_digest = |number: u32| UpdateDigest::compute(&number.to_le_bytes());
        for step in 0..60 {
            let (now, commitment) =
                (Duration::from_millis(400) * step, CommitmentDigest([step as u8; 32]));
            recent.remove_expired(now);
            model.retain(|_, (time, _)| *time + RETENTION > now);
            for digest in (0..700).map(|offset| create_digest((step * 500 + offset) % 9000)) {
                assert_eq!(recent.insert(now, digest, commitment), !model.contains_key(&digest));
                model.entry(digest).or_insert((now, commitment));
            }
            for digest in (0..9000).step_by(7).map(create_digest) {
                assert_eq!(recent.find_update(&digest), model.get(&digest).copied());
            }
            assert_eq!(recent.shards.iter().map(HashTable::len).sum::<usize>(), model.len());
        }
    }
}

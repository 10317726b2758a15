//! Keeps received chunks in memory, in the form in which they arrived, for the peers that lack them.
//!
//! A herd's member is asked for a chunk soon after it has announced it. A cached reply needs no job, no
//! disk and no encoding, and is signed once for all peers.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use quorumsync_types::{
    CheckpointNumber, ChunkPosition, ChunkReply, DataClaim, Identity, SignedClaim,
};

use crate::tuning::TUNING;

/// About one cached chunk in twice this many is no longer needed.
const CHECKS_PER_WRITE: usize = 4;

#[derive(Debug)]
struct CachedChunk {
    reply: ChunkReply,
    /// The size of `reply` on a link.
    byte_count: u64,
    /// The true claim, while `reply` still has that of the peer that sent it.
    unsigned_claim: Option<DataClaim>,
}

/// An announced chunk must not be refused, so none is evicted before the store can serve it.
#[derive(Debug)]
pub(crate) struct ChunkCache {
    max_bytes: u64,
    byte_count: u64,
    unwritten: BTreeMap<ChunkPosition, CachedChunk>,
    written: BTreeMap<ChunkPosition, CachedChunk>,
    /// The keys of `written` in the order of eviction, each with its expiry.
    evictions: VecDeque<(ChunkPosition, Duration)>,
    /// The keys of `written` in the order in which the need for them is checked. Both queues may also hold
    /// evicted chunks.
    checks: VecDeque<ChunkPosition>,
    due_check_count: usize,
}

impl ChunkCache {
    pub fn new(max_bytes: u64) -> Self {
        let (byte_count, unwritten, written, evictions, checks, due_check_count) =
            Default::default();
        Self { max_bytes, byte_count, unwritten, written, evictions, checks, due_check_count }
    }

    /// Adds `reply`, for whose content `claim` was verified. Returns `false` if unwritten chunks
    /// leave less than `byte_count` bytes.
    pub fn add_chunk(&mut self, reply: ChunkReply, claim: DataClaim, byte_count: u64) -> bool {
        if self.contains(reply.position) {
            return true;
        }
        while self.byte_count + byte_count > self.max_bytes {
            if !self.evict_oldest() {
                return false;
            }
        }
        self.byte_count += byte_count;
        let chunk = CachedChunk { reply, byte_count, unsigned_claim: Some(claim) };
        self.unwritten.insert(chunk.reply.position, chunk);
        true
    }

    /// Allows the eviction of `positions`, and of all chunks through `stored_through`.
    pub fn record_writes(
        &mut self,
        positions: &[ChunkPosition],
        stored_through: CheckpointNumber,
        now: Duration,
    ) {
        let first_unstored = ChunkPosition { checkpoint: stored_through.next(), index: 0 };
        let unstored = self.unwritten.split_off(&first_unstored);
        let stored = mem::replace(&mut self.unwritten, unstored);
        let held = positions.iter().filter_map(|position| self.unwritten.remove_entry(position));
        for (position, chunk) in stored.into_iter().chain(held) {
            self.written.insert(position, chunk);
            self.evictions.push_back((position, now + TUNING.request_expiry));
            self.checks.push_back(position);
            self.due_check_count += CHECKS_PER_WRITE;
        }
    }

    /// Evicts written chunks that have expired or fail `is_needed`: the oldest, and a few others in turn.
    /// Reusing their memory costs far less than the page faults of a growing cache.
    pub fn evict_unneeded(&mut self, now: Duration, is_needed: impl Fn(ChunkPosition) -> bool) {
        while let Some(&(position, expires_at)) = self.evictions.front()
            && (expires_at <= now || !is_needed(position))
        {
            self.evict_oldest();
        }
        for _ in 0..mem::take(&mut self.due_check_count).min(self.checks.len()) {
            let Some(position) = self.checks.pop_front() else { break };
            match self.written.contains_key(&position) && is_needed(position) {
                true => self.checks.push_back(position),
                false => self.evict_chunk(position),
            }
        }
    }

    pub fn contains(&self, position: ChunkPosition) -> bool {
        self.written.contains_key(&position) || self.unwritten.contains_key(&position)
    }

    /// Returns the reply with the claim of `identity`, and its size on a link.
    pub fn build_reply(
        &mut self,
        position: ChunkPosition,
        identity: &Identity,
    ) -> Option<(ChunkReply, u64)> {
        let chunk =
            self.written.get_mut(&position).or_else(|| self.unwritten.get_mut(&position))?;
        if let Some(claim) = chunk.unsigned_claim.take() {
            chunk.reply.claim = SignedClaim::new(claim, identity);
        }
        Some((chunk.reply.clone(), chunk.byte_count))
    }

    /// Removes the first entry of `evictions` with its chunk, and returns whether there was one.
    fn evict_oldest(&mut self) -> bool {
        self.evictions.pop_front().map(|(position, _)| self.evict_chunk(position)).is_some()
    }

    fn evict_chunk(&mut self, position: ChunkPosition) {
        self.byte_count -= self.written.remove(&position).map_or(0, |chunk| chunk.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::{ChunkDigest, Digest, MirrorId, testing::TestLedger};

    use super::*;

    fn create_true_claim(position: ChunkPosition) -> DataClaim {
        let (digest, chunk_list_root) = (ChunkDigest([7; 32]), Digest([8; 32]));
        DataClaim::ListedChunk { position, digest, chunk_list_root }
    }

    fn locate_chunk(number: u64) -> ChunkPosition {
        ChunkPosition { checkpoint: CheckpointNumber(number), index: 0 }
    }

    /// Adds 100 bytes from a peer that claims another digest than the verified one.
    fn add_chunk(cache: &mut ChunkCache, number: u64) -> bool {
        let (position, ledger) = (locate_chunk(number), TestLedger::new(1, 4, 2));
        let claim = DataClaim::Chunk { position, digest: ChunkDigest::default() };
        let claim = SignedClaim::new(claim, &ledger.derive_identity(MirrorId(1)));
        let reply = ChunkReply { position, claim, checksum: 0, bytes: Default::default() };
        cache.add_chunk(reply, create_true_claim(position), 100)
    }

    fn list_numbers(cache: &ChunkCache) -> Vec<u64> {
        (1..10).filter(|&number| cache.contains(locate_chunk(number))).collect()
    }

    #[test]
    fn chunk_is_evicted_only_after_the_store_has_it() {
        let mut cache = ChunkCache::new(300);
        assert_eq!(
            [1, 2, 3, 4].map(|number| add_chunk(&mut cache, number)),
            [true, true, true, false]
        );
        cache.evict_unneeded(Duration::MAX, |_| false);
        assert_eq!(list_numbers(&cache), [1, 2, 3]);

        cache.record_writes(&[locate_chunk(3)], CheckpointNumber(1), Duration::ZERO);
        assert!(add_chunk(&mut cache, 4));
        assert_eq!(list_numbers(&cache), [2, 3, 4]);
        cache.evict_unneeded(TUNING.request_expiry / 2, |_| true);
        assert_eq!(list_numbers(&cache), [2, 3, 4]);
        cache.evict_unneeded(TUNING.request_expiry, |_| true);
        assert_eq!(list_numbers(&cache), [2, 4]);
        cache.record_writes(&[], CheckpointNumber(4), Duration::ZERO);
        cache.evict_unneeded(Duration::ZERO, |position| position == locate_chunk(4));
        assert_eq!(list_numbers(&cache), [4]);
    }

    #[test]
    fn needed_chunk_keeps_no_later_one_in_memory() {
        let mut cache = ChunkCache::new(300);
        for number in 1..=9 {
            assert!(add_chunk(&mut cache, number));
            cache.record_writes(&[], CheckpointNumber(number), Duration::ZERO);
            cache.evict_unneeded(Duration::ZERO, |position| position == locate_chunk(1));
            assert_eq!(list_numbers(&cache), [1]);
        }
    }

    #[test]
    fn reply_claims_the_verified_digest_under_the_own_identity() {
        let (mut cache, ledger) = (ChunkCache::new(100), TestLedger::new(1, 4, 2));
        let (position, identity) = (locate_chunk(1), ledger.derive_identity(MirrorId(2)));
        add_chunk(&mut cache, 1);
        let expected = SignedClaim::new(create_true_claim(position), &identity);
        for _ in 0..2 {
            assert_eq!(cache.build_reply(position, &identity).unwrap().0.claim, expected);
        }
    }
}

//! Encodes the chunks that are read from disk, except for a peer whose link is faster than the CPU.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumsync_types::NodeId;
use quorumsync_wire::Codec;

const INTERVAL: Duration = Duration::from_millis(100);
/// 2.5 Gbit/s, which one core still reaches while it encodes. See journal/wire-encoding.md.
const FAST_BYTES_PER_INTERVAL: usize = 31_250_000;

/// The payload bytes of each peer. The rate of all peers together would say nothing about their links.
struct PeerRates {
    interval_start: Instant,
    current: BTreeMap<NodeId, usize>,
    previous: BTreeMap<NodeId, usize>,
}

impl PeerRates {
    fn advance_to(&mut self, now: Instant) {
        let elapsed = now - self.interval_start;
        if elapsed >= INTERVAL {
            let ended = std::mem::take(&mut self.current);
            self.previous = if elapsed < 2 * INTERVAL { ended } else { BTreeMap::new() };
            self.interval_start = now;
        }
    }

    fn is_fast(&self, peer: NodeId) -> bool {
        let mut counts = [&self.current, &self.previous].into_iter().flat_map(|map| map.get(&peer));
        counts.any(|&byte_count| byte_count >= FAST_BYTES_PER_INTERVAL)
    }
}

pub(super) struct ChunkEncoder {
    codec: Codec,
    rates: Mutex<PeerRates>,
}

impl ChunkEncoder {
    pub fn new(codec: Codec) -> Self {
        let (current, previous) = Default::default();
        let rates = PeerRates { interval_start: Instant::now(), current, previous };
        Self { codec, rates: Mutex::new(rates) }
    }

    pub fn is_fast(&self, now: Instant, peer: NodeId) -> bool {
        let mut rates = self.rates.lock();
        rates.advance_to(now);
        rates.is_fast(peer)
    }

    /// Returns the payload of a reply to `peer`.
    pub fn encode_chunk(&self, now: Instant, peer: NodeId, chunk: Bytes) -> Bytes {
        let payload = if self.is_fast(now, peer) { chunk } else { self.codec.encode_chunk(&chunk) };
        *self.rates.lock().current.entry(peer).or_default() += payload.len();
        payload
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::{MirrorId, encode, pack_chunks};

    use super::*;

    #[test]
    fn only_a_peer_on_a_fast_link_gets_plain_chunks() {
        let memo = Vec::from_iter((0..3_900).map(|_| rand::random::<u8>()));
        let update = encode(&([0_u8; 73], memo, [0_u8; 64]));
        let chunk = pack_chunks(&[update]).remove(0).bytes().clone();
        let (encoder, origin) = (ChunkEncoder::new(Codec::default()), Instant::now());
        let [slow, fast] = [0, 1].map(|id| NodeId::from(MirrorId(id)));
        let is_plain = |time_us, peer| {
            encoder.encode_chunk(origin + Duration::from_micros(time_us), peer, chunk.clone())
                == chunk
        };
        // About 2.1 and 3.2 Gbit/s.
        for time_us in (0..300_000).step_by(5) {
            assert!(time_us % 15 != 0 || !is_plain(time_us, slow), "{time_us}");
            if time_us % 10 == 0 {
                let actual = is_plain(time_us, fast);
                assert!(
                    (70_000..90_000).contains(&time_us) || actual == (time_us >= 90_000),
                    "{time_us}"
                );
            }
        }
        assert!(!is_plain(600_000, fast));
    }
}

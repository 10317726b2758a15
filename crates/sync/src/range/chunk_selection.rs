//! Which chunk to request from a scarce source, so that a herd imports each one about once.

use quorumsync_types::{ChunkPosition, NodeId};
use rand::RngExt;

use super::{MissingChunks, source_selection::Tier};
use crate::context::Context;

/// The most chunks that one choice examines, for each importer.
const SCAN_LENGTH_PER_IMPORTER: usize = 4;
/// How many of those are tried, from any shard, if this replica's own has no new chunk.
const FALLBACK_SCAN_LENGTH: usize = 16;
/// A prime above any number of mirror peers, so that consecutive checkpoints reach every shard.
const CHECKPOINT_STRIDE: u64 = 101;

/// Chooses a chunk that `source` advertises, preferably one that no cheaper peer has or will import.
///
/// This replica and those peers shard the chunks by their rank in ID order. That is exact while they
/// all know each other. In a larger herd several share a rank, so the scan starts at a random chunk.
pub(super) fn choose_import(
    context: &mut Context,
    missing: &MissingChunks,
    source: NodeId,
) -> Option<ChunkPosition> {
    let node_id = context.node_id();
    let Context { peers, progress, clock, rng, .. } = context;
    let source = peers.get(source)?;
    let tier = Tier::new(source, progress).max(Tier::Leader);
    let cheaper_peers = Vec::from_iter(peers.list_usable(clock.now).filter(|peer| {
        peer.overdue_count == 0 && peer.id != source.id && Tier::new(peer, progress) < tier
    }));
    let importer_count = cheaper_peers.len() + 1;
    let rank = cheaper_peers.iter().filter(|peer| peer.id < node_id).count();

    let available = missing.view_available(source);
    // A uniform start would leave gaps at the head of the window until the window is exhausted.
    let start = (rng.random::<f64>().powi(2) * available.count_positions() as f64) as usize;
    let mut scan = (available.list_positions(start))
        .chain(available.list_positions(0).take(start))
        .take(SCAN_LENGTH_PER_IMPORTER * importer_count);
    let is_own = |position: &ChunkPosition| compute_shard(*position, importer_count) == rank;
    let is_new =
        |position: &ChunkPosition| !cheaper_peers.iter().any(|peer| peer.has_chunk(*position));
    (scan.clone().filter(is_own).find(is_new))
        .or_else(|| scan.clone().take(FALLBACK_SCAN_LENGTH).find(is_new))
        .or_else(|| scan.next())
}

fn compute_shard(position: ChunkPosition, shard_count: usize) -> usize {
    let key = position.checkpoint.0 * CHECKPOINT_STRIDE + u64::from(position.index);
    (key % shard_count as u64) as usize
}

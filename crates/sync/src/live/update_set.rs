//! The set that reconciliation works on.

use std::collections::BTreeMap;

use quorumsync_iblt::{CellCount, Difference, HashKey, Sketch, SketchError};
use quorumsync_types::{
    CheckpointHeader, Chunk, Domain, InvalidData, Manifest, Update, UpdateDigest, VerifiedChunk,
    pack_chunks,
};

/// Derives the hash key of a checkpoint's sketches. It is unknown until the checkpoint's set is
/// fixed, so nobody can choose updates that collide, and all peers can share one cached sketch.
pub fn derive_sketch_key(header: &CheckpointHeader) -> HashKey {
    let hash = const { Domain::new("sketch-key") }.hash_value(&header.compute_digest());
    std::array::from_fn(|index| hash[index])
}

/// Updates by digest: a checkpoint's content, or a guess at it.
#[derive(Clone, Debug, Default)]
pub struct UpdateSet(pub(super) BTreeMap<UpdateDigest, Update>);

impl UpdateSet {
    /// Hashes the updates of `chunk` and adds them without copying.
    pub fn add_chunk(&mut self, chunk: &Chunk) {
        let bodies = chunk.bodies().map(|body| chunk.bytes().slice_ref(body));
        let updates = bodies.filter_map(|body| Update::parse(body).ok());
        self.0.extend(updates.map(|update| (update.compute_digest(), update)));
    }

    pub fn get(&self, digest: &UpdateDigest) -> Option<&Update> {
        self.0.get(digest)
    }

    pub fn encode_sketch(&self, key: HashKey, cell_count: CellCount) -> Vec<u8> {
        let mut sketch = Sketch::new(key, cell_count);
        sketch.extend(self.0.keys().map(|digest| digest.0));
        sketch.to_bytes()
    }

    pub fn list_digests(&self) -> Vec<UpdateDigest> {
        self.0.keys().copied().collect()
    }

    pub fn update_count(&self) -> usize {
        self.0.len()
    }

    /// Subtracts this set from an encoded sketch. `inserted` is then what this set lacks.
    pub(super) fn decode_difference(
        &self,
        key: HashKey,
        cells: &[u8],
    ) -> Result<Difference, SketchError> {
        let mut sketch = Sketch::from_bytes(key, cells)?;
        self.0.keys().for_each(|digest| sketch.remove(&digest.0));
        sketch.decode()
    }

    /// The counterpart of [`Self::decode_difference`]. Returns `None` unless `digests` ascend.
    pub(super) fn compare_with_list(&self, digests: &[UpdateDigest]) -> Option<Difference> {
        if !digests.is_sorted_by(|first, second| first < second) {
            return None;
        }
        let (mut difference, mut held) = (Difference::default(), self.0.keys().peekable());
        for digest in digests {
            while let Some(extra) = held.next_if(|&held| held < digest) {
                difference.removed.push(extra.0);
            }
            if held.next_if_eq(&digest).is_none() {
                difference.inserted.push(digest.0);
            }
        }
        difference.removed.extend(held.map(|extra| extra.0));
        Some(difference)
    }

    /// Packs the set as an authority would, and checks the result against `manifest`.
    pub(super) fn pack_payload(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<VerifiedChunk>, InvalidData> {
        let mut updates: Vec<&Update> = self.0.values().collect();
        updates.sort_by_cached_key(|update| update.id());
        manifest.verify_chunks(pack_chunks(&updates))
    }
}

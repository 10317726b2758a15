//! The set that reconciliation works on.

use quorumsync_iblt::{CellCount, Difference, HashKey, Sketch, SketchError};
use quorumsync_types::{
    CheckpointHeader, Domain, InvalidData, MAX_UPDATE_BYTES, Manifest, Update, UpdateDigest,
    VerifiedChunk, pack_chunks,
};

/// The low bits of a prefix, which [`sort_indexes`] replaces by an index.
const INDEX_BITS: u32 = u32::BITS;

pub(super) type HashedUpdate = (UpdateDigest, Update);

/// Derives the hash key of a checkpoint's sketches. It is unknown until the checkpoint's set is
/// fixed, so nobody can choose updates that collide, and all peers can share one cached sketch.
pub fn derive_sketch_key(header: &CheckpointHeader) -> HashKey {
    let hash = const { Domain::new("sketch-key") }.hash_value(&header.compute_digest());
    std::array::from_fn(|index| hash[index])
}

/// A checkpoint's content, or a guess at it: distinct updates, in the order of their digests.
#[derive(Clone, Debug, Default)]
pub struct UpdateSet(Vec<HashedUpdate>);

impl UpdateSet {
    /// Hashes the updates of `chunks` without copying them.
    pub fn from_chunks(chunks: &[VerifiedChunk]) -> Self {
        let bodies = chunks
            .iter()
            .flat_map(|chunk| chunk.bodies().map(|body| chunk.bytes().slice_ref(body)));
        let updates = bodies.filter_map(|body| Update::parse(body).ok());
        let (updates, mut set) = (Vec::from_iter(updates), Self::default());
        set.add_updates(UpdateDigest::compute_all(&updates).into_iter().zip(updates));
        set
    }

    pub fn get(&self, digest: &UpdateDigest) -> Option<&Update> {
        let index = self.0.binary_search_by(|(held, _)| held.cmp(digest)).ok()?;
        Some(&self.0[index].1)
    }

    pub fn encode_sketch(&self, key: HashKey, cell_count: CellCount) -> Vec<u8> {
        let mut sketch = Sketch::new(key, cell_count);
        sketch.extend(self.digests().map(|digest| digest.0));
        sketch.to_bytes()
    }

    pub fn digests(&self) -> impl Iterator<Item = UpdateDigest> {
        self.0.iter().map(|&(digest, _)| digest)
    }

    pub fn update_count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn add_updates(&mut self, updates: impl IntoIterator<Item = HashedUpdate>) {
        self.0.extend(updates);
        let prefixes = (self.0.iter())
            .map(|(digest, _)| u128::from_be_bytes(std::array::from_fn(|index| digest.0[index])));
        let order = sort_indexes(prefixes, |index| self.0[index].0);
        let mut unsorted = Vec::from_iter(self.0.drain(..).map(Some));
        self.0.extend(order.into_iter().filter_map(|index| unsorted[index].take()));
        self.0.dedup_by_key(|&mut (digest, _)| digest);
    }

    /// Returns `false` unless `digests` are distinct and were all in the set.
    pub(super) fn remove_updates(&mut self, mut digests: Vec<UpdateDigest>) -> bool {
        digests.sort_unstable();
        let mut remaining = digests.iter().peekable();
        self.0.retain(|(digest, _)| remaining.next_if_eq(&digest).is_none());
        remaining.next().is_none()
    }

    /// Subtracts this set from an encoded sketch. The decoded `inserted` is then what this set lacks.
    pub(super) fn subtract_from_sketch(
        &self,
        key: HashKey,
        cells: &[u8],
    ) -> Result<Sketch, SketchError> {
        let mut sketch = Sketch::from_bytes(key, cells)?;
        self.digests().for_each(|digest| sketch.remove(&digest.0));
        Ok(sketch)
    }

    /// Returns what a sketch of `digests` would decode to, or `None` unless `digests` ascend.
    pub(super) fn compare_with_list(&self, digests: &[UpdateDigest]) -> Option<Difference> {
        if !digests.is_sorted_by(|first, second| first < second) {
            return None;
        }
        let (mut difference, mut held) = (Difference::default(), self.digests().peekable());
        for digest in digests {
            while let Some(extra) = held.next_if(|held| held < digest) {
                difference.removed.push(extra.0);
            }
            if held.next_if_eq(digest).is_none() {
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
        let ids = Vec::from_iter(self.0.iter().map(|(_, update)| update.id()));
        let prefixes = ids.iter().map(|id| {
            let payer = id.payer.0.saturating_mul(1 << INDEX_BITS);
            u128::from(id.expires_at_ms) << u64::BITS | u128::from(payer)
        });
        let order = sort_indexes(prefixes, |index| (ids[index], index));
        let updates = Vec::from_iter(order.into_iter().map(|index| &self.0[index].1.bytes()[..]));
        // Following the certified boundaries, and packing any excess too, leaves no update unchecked.
        let mut remaining = &updates[..];
        let parts = (manifest.chunks.iter())
            .map_while(|descriptor| remaining.split_off(..descriptor.update_count as usize));
        let mut chunks: Vec<_> = parts.flat_map(pack_chunks).collect();
        chunks.extend(pack_chunks(remaining));
        manifest.verify_chunks(chunks)
    }
}

/// Returns the indexes of `prefixes` in the order of `get_key`, which no two prefixes may contradict.
/// Sorting integers takes a third of the time of sorting the keys.
fn sort_indexes<K: Ord>(
    prefixes: impl Iterator<Item = u128>,
    get_key: impl Fn(usize) -> K,
) -> Vec<usize> {
    let get_index = |word: u128| word as u32 as usize;
    let words = prefixes
        .zip(0_u32..)
        .map(|(prefix, index)| prefix >> INDEX_BITS << INDEX_BITS | u128::from(index));
    let mut words = Vec::from_iter(words);
    words.sort_unstable();
    for ties in words.chunk_by_mut(|first, second| first >> INDEX_BITS == second >> INDEX_BITS) {
        ties.sort_unstable_by_key(|&word| get_key(get_index(word)));
    }
    words.into_iter().map(get_index).collect()
}

/// Tells whether a server builds this sketch of a checkpoint with `update_count` updates. No honest
/// replica requests one that is larger than the checkpoint can be.
pub fn is_sketch_size_allowed(cell_count: CellCount, update_count: usize) -> bool {
    cell_count.byte_count() <= update_count * MAX_UPDATE_BYTES
}

#[test]
fn indexes_follow_their_keys_also_where_prefixes_are_equal() {
    let keys = Vec::from_iter((0..500_u128).map(|index| (index * 7919 % 503) << 28));
    let mut expected = Vec::from_iter(0..keys.len());
    expected.sort_by_key(|&index| keys[index]);
    assert_eq!(sort_indexes(keys.iter().copied(), |index| keys[index]), expected);
}

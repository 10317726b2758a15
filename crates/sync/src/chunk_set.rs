//! A sparse bitmap of chunk positions.
//!
//! A mirror in a herd records about 50 advertisements for each chunk that it downloads, and
//! intersects them with its missing chunks for each request. So positions are packed into tiles of 8
//! checkpoints by 8 indexes, which are dense whether checkpoints have one chunk or hundreds.

use quorumsync_types::{CheckpointNumber, ChunkPosition};

const TILE_SIDE: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Tile {
    /// The tile's lowest position.
    origin: ChunkPosition,
    /// One byte per checkpoint, so bits ascend with positions.
    bits: u64,
}

impl Tile {
    fn from_position(ChunkPosition { checkpoint, index }: ChunkPosition) -> Self {
        let (row, column) = (checkpoint.0 % u64::from(TILE_SIDE), index % TILE_SIDE);
        let checkpoint = CheckpointNumber(checkpoint.0 - row);
        let origin = ChunkPosition { checkpoint, index: index - column };
        Self { origin, bits: 1 << (row as u32 * TILE_SIDE + column) }
    }

    /// Lists the positions in ascending order.
    fn list_positions(self) -> impl Iterator<Item = ChunkPosition> + Clone {
        let mut bits = self.bits;
        (0..bits.count_ones()).map(move |_| {
            let bit = bits.trailing_zeros();
            bits &= bits - 1;
            self.get_position(bit)
        })
    }

    fn get_position(self, bit: u32) -> ChunkPosition {
        ChunkPosition {
            checkpoint: CheckpointNumber(self.origin.checkpoint.0 + u64::from(bit / TILE_SIDE)),
            index: self.origin.index + bit % TILE_SIDE,
        }
    }

    /// Returns the mask of the checkpoints through `number`.
    fn compute_mask_through(self, number: CheckpointNumber) -> u64 {
        match number.0.checked_sub(self.origin.checkpoint.0) {
            None => 0,
            Some(row) if row >= u64::from(TILE_SIDE - 1) => u64::MAX,
            Some(row) => (1 << ((row as u32 + 1) * TILE_SIDE)) - 1,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ChunkSet {
    /// Sorted by origin. None is empty.
    tiles: Vec<Tile>,
}

impl ChunkSet {
    pub fn insert(&mut self, position: ChunkPosition) {
        let tile = Tile::from_position(position);
        match self.find_tile(tile) {
            Ok(index) => self.tiles[index].bits |= tile.bits,
            Err(index) => self.tiles.insert(index, tile),
        }
    }

    pub fn remove(&mut self, position: ChunkPosition) {
        let tile = Tile::from_position(position);
        if let Ok(index) = self.find_tile(tile) {
            self.tiles[index].bits &= !tile.bits;
            if self.tiles[index].bits == 0 {
                self.tiles.remove(index);
            }
        }
    }

    pub fn remove_checkpoint(&mut self, number: CheckpointNumber) {
        self.tiles.retain_mut(|tile| {
            tile.bits &=
                !tile.compute_mask_through(number) | tile.compute_mask_through(number.previous());
            tile.bits != 0
        });
    }

    pub fn contains(&self, position: ChunkPosition) -> bool {
        let tile = Tile::from_position(position);
        self.find_tile(tile).is_ok_and(|index| self.tiles[index].bits & tile.bits != 0)
    }

    /// Drops the tiles that end before checkpoint `number`, and the oldest beyond `max_tile_count`.
    pub fn trim_tiles(&mut self, number: CheckpointNumber, max_tile_count: usize) {
        let obsolete =
            self.tiles.iter().take_while(|tile| tile.compute_mask_through(number) == u64::MAX);
        self.tiles.drain(..obsolete.count().max(self.tiles.len().saturating_sub(max_tile_count)));
    }

    pub fn is_empty(&self) -> bool {
        self.tiles.is_empty()
    }

    pub fn view_all(&self) -> ChunkView<impl Tiles> {
        ChunkView(self.tiles.iter().copied())
    }

    /// Views the positions that are in `other`, or in a checkpoint of `after + 1..=through`.
    pub fn view_intersection<'a>(
        &'a self,
        other: &'a Self,
        range: (CheckpointNumber, CheckpointNumber),
    ) -> ChunkView<impl Tiles + 'a> {
        let mut compute_mask = other.create_masker(range);
        let intersect_tile =
            move |&tile: &Tile| Tile { bits: tile.bits & compute_mask(tile), ..tile };
        ChunkView(self.tiles.iter().map(intersect_tile).filter(|tile| tile.bits != 0))
    }

    /// Removes the positions that [`Self::view_intersection`] would show.
    pub fn subtract(&mut self, other: &Self, range: (CheckpointNumber, CheckpointNumber)) {
        let mut compute_mask = other.create_masker(range);
        self.tiles.retain_mut(|tile| {
            tile.bits &= !compute_mask(*tile);
            tile.bits != 0
        });
    }

    /// Returns a function from ascending tiles to their bits in this set or in the range.
    fn create_masker(
        &self,
        (after, through): (CheckpointNumber, CheckpointNumber),
    ) -> impl FnMut(Tile) -> u64 + Clone {
        let mut tiles = self.tiles.iter().peekable();
        move |tile| {
            while tiles.next_if(|own| own.origin < tile.origin).is_some() {}
            let listed = tiles.next_if(|own| own.origin == tile.origin);
            let range = tile.compute_mask_through(through) & !tile.compute_mask_through(after);
            range | listed.map_or(0, |own| own.bits)
        }
    }

    fn find_tile(&self, tile: Tile) -> Result<usize, usize> {
        self.tiles.binary_search_by_key(&tile.origin, |other| other.origin)
    }
}

/// Non-empty tiles in ascending order.
pub(crate) trait Tiles: Iterator<Item = Tile> + Clone {}
impl<T: Iterator<Item = Tile> + Clone> Tiles for T {}

/// A subset of a [`ChunkSet`] that is computed on demand.
pub(crate) struct ChunkView<T>(T);

impl<T: Tiles> ChunkView<T> {
    pub fn count_positions(&self) -> usize {
        self.0.clone().map(|tile| tile.bits.count_ones() as usize).sum()
    }

    pub fn find_oldest(&self) -> Option<ChunkPosition> {
        let mut tiles = self.0.clone();
        let first = tiles.next()?;
        let same_rows = tiles.take_while(|tile| tile.origin.checkpoint == first.origin.checkpoint);
        same_rows.chain([first]).map(|tile| tile.get_position(tile.bits.trailing_zeros())).min()
    }

    /// Lists the positions from index `start` in tile order, which is within 8 checkpoints of age order.
    pub fn list_positions(&self, mut start: usize) -> impl Iterator<Item = ChunkPosition> + Clone {
        let mut tiles = self.0.clone().peekable();
        while let Some(tile) = tiles.next_if(|tile| tile.bits.count_ones() as usize <= start) {
            start -= tile.bits.count_ones() as usize;
        }
        tiles.flat_map(Tile::list_positions).skip(start)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn intersection_matches_ordered_sets() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        // Peers choose the positions, so the highest numbers must not overflow.
        for (first_number, first_index) in [(0, 0), (u64::MAX - 29, u32::MAX - 19)] {
            let mut sets: [(ChunkSet, BTreeSet<_>); 2] = Default::default();
            for _ in 0..2000 {
                let [checkpoint, after, through] =
                    [(); 3].map(|()| CheckpointNumber(first_number + rng.random_range(0..30)));
                let position =
                    ChunkPosition { checkpoint, index: first_index + rng.random_range(0..20) };
                let (set, model) = &mut sets[rng.random_range(0..2)];
                assert_eq!(set.contains(position), model.contains(&position));
                if model.insert(position) {
                    set.insert(position);
                } else {
                    set.remove(position);
                    model.remove(&position);
                }
                let [(set, model), (other, other_model)] = &sets;
                let expected = Vec::from_iter(model.iter().copied().filter(|position| {
                    other_model.contains(position)
                        || after < position.checkpoint && position.checkpoint <= through
                }));
                let view = set.view_intersection(other, (after, through));
                let mut actual = Vec::from_iter(view.list_positions(0));
                let start = rng.random_range(0..=actual.len());
                assert_eq!(Vec::from_iter(view.list_positions(start)), actual[start..]);
                actual.sort_unstable();
                assert_eq!(actual, expected);
                assert_eq!(view.count_positions(), expected.len());
                assert_eq!(view.find_oldest(), expected.first().copied());
                let mut rest = set.clone();
                rest.subtract(other, (after, through));
                let is_kept = |position: &ChunkPosition| rest.contains(*position);
                assert!(model.iter().all(|item| is_kept(item) != expected.contains(item)));
            }
        }
    }
}

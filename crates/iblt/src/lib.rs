//! A keyed invertible Bloom lookup table (IBLT) over 32-byte elements.
//!
//! Two parties with nearly equal sets learn the symmetric difference by exchanging a [`Sketch`]
//! whose size depends on the difference, not on the sets:
//!
//! ```
//! use quorumsync_iblt::{CellCount, Sketch};
//!
//! let key = [7; 16];
//! let mut remote = Sketch::new(key, CellCount::MIN);
//! remote.extend([[1; 32], [2; 32]]);
//!
//! let mut sketch = Sketch::from_bytes(key, &remote.to_bytes())?;
//! sketch.remove(&[2; 32]);
//! sketch.remove(&[3; 32]);
//! let difference = sketch.decode()?;
//! assert_eq!(difference.inserted, [[1; 32]]);
//! assert_eq!(difference.removed, [[3; 32]]);
//! # Ok::<(), quorumsync_iblt::SketchError>(())
//! ```
//!
//! A sketch may come from an adversary. Decoding always ends within one step per cell, but its
//! result is a hint that the caller must check by other means. Whoever knows the key in advance can
//! construct a set that does not decode, so derive the key after the set is fixed. Each side must
//! be a set: a repeated element makes decoding fail.

use siphasher::sip128::SipHasher13;

/// A member of a reconciled set, usually a cryptographic digest.
pub type Element = [u8; 32];

/// The SipHash key that selects cells and checksums. Both parties must use the same one.
pub type HashKey = [u8; 16];

/// Each element occupies one cell in each subtable. With three subtables, two elements share all
/// their cells, and so block decoding, too often.
const SUBTABLE_COUNT: usize = 4;

/// The encoded size of a cell: element sum, checksum sum and count.
const CELL_BYTES: usize = 32 + 8 + 4;

/// Why a sketch could not be read or decoded. None of these proves that its sender lied.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SketchError {
    #[error(
        "cell count {0} is not a power of two from {min} to {max}",
        min = CellCount::MIN.0,
        max = CellCount::MAX.0
    )]
    InvalidCellCount(usize),
    #[error("sketch length {0} is not a multiple of the cell size {CELL_BYTES}")]
    InvalidLength(usize),
    #[error("sketch of {cell_count} cells is over capacity or malformed")]
    Undecodable { cell_count: usize },
}

/// The size of a sketch: a power of two, so that a server has few sizes to cache.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CellCount(usize);

impl CellCount {
    pub const MIN: Self = Self(32);
    /// Decodes 10,000 differences.
    pub const MAX: Self = Self(16_384);

    pub fn new(cell_count: usize) -> Result<Self, SketchError> {
        if cell_count.is_power_of_two() && (Self::MIN.0..=Self::MAX.0).contains(&cell_count) {
            Ok(Self(cell_count))
        } else {
            Err(SketchError::InvalidCellCount(cell_count))
        }
    }

    /// Returns the smallest size that decodes `difference_count` differences with high
    /// probability, or `None` if [`Self::MAX`] does not.
    pub fn for_differences(difference_count: usize) -> Option<Self> {
        // Peeling needs 1.3 cells per difference in the limit, and a margin in small tables.
        let required = difference_count.checked_mul(8)? / 5 + 24;
        Self::new(required.checked_next_power_of_two()?).ok()
    }

    pub fn get(self) -> usize {
        self.0
    }

    /// The length of [`Sketch::to_bytes`] for this size.
    pub fn byte_count(self) -> usize {
        self.0 * CELL_BYTES
    }
}

/// The elements that remain in a sketch after insertions and removals have cancelled.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Difference {
    /// Inserted and not removed.
    pub inserted: Vec<Element>,
    /// Removed and not inserted.
    pub removed: Vec<Element>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Cell {
    element_sum: Element,
    checksum_sum: u64,
    count: i32,
}

impl Cell {
    fn from_bytes(bytes: &[u8; CELL_BYTES]) -> Self {
        Self {
            element_sum: std::array::from_fn(|index| bytes[index]),
            checksum_sum: u64::from_le_bytes(std::array::from_fn(|index| bytes[32 + index])),
            count: i32::from_le_bytes(std::array::from_fn(|index| bytes[40 + index])),
        }
    }

    fn add_element(&mut self, element: &Element, checksum: u64, count: i32) {
        for (sum, byte) in self.element_sum.iter_mut().zip(element) {
            *sum ^= byte;
        }
        self.checksum_sum ^= checksum;
        // A received cell may hold any count.
        self.count = self.count.wrapping_add(count);
    }
}

/// An element's checksum and its cell in each subtable.
struct ElementHash {
    checksum: u64,
    cell_indexes: [usize; SUBTABLE_COUNT],
}

/// A fixed-size summary of insertions and removals.
#[derive(Debug, Clone)]
pub struct Sketch {
    hasher: SipHasher13,
    cells: Vec<Cell>,
}

impl Sketch {
    pub fn new(key: HashKey, cell_count: CellCount) -> Self {
        Self {
            hasher: SipHasher13::new_with_key(&key),
            cells: vec![Cell::default(); cell_count.get()],
        }
    }

    /// Reads the encoding that [`Self::to_bytes`] writes.
    pub fn from_bytes(key: HashKey, bytes: &[u8]) -> Result<Self, SketchError> {
        let (cells, []) = bytes.as_chunks::<CELL_BYTES>() else {
            return Err(SketchError::InvalidLength(bytes.len()));
        };
        CellCount::new(cells.len())?;
        Ok(Self {
            hasher: SipHasher13::new_with_key(&key),
            cells: cells.iter().map(Cell::from_bytes).collect(),
        })
    }

    /// Encodes each cell as its element sum, checksum sum and count, little-endian. The key is not
    /// included.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.cells.len() * CELL_BYTES);
        for cell in &self.cells {
            bytes.extend_from_slice(&cell.element_sum);
            bytes.extend_from_slice(&cell.checksum_sum.to_le_bytes());
            bytes.extend_from_slice(&cell.count.to_le_bytes());
        }
        bytes
    }

    pub fn insert(&mut self, element: &Element) {
        self.add_element(element, &self.hash_element(element), 1);
    }

    /// Subtracts `element`, whether or not it was inserted.
    pub fn remove(&mut self, element: &Element) {
        self.add_element(element, &self.hash_element(element), -1);
    }

    /// Estimates the number of remaining elements, also far beyond the capacity. The relative standard
    /// error is about `sqrt(2 / cell_count)`.
    pub fn estimate_difference_count(&self) -> usize {
        // The variance of a cell's count is proportional to that number, whatever the signs are.
        let subtable_size = (self.cells.len() / SUBTABLE_COUNT) as f64;
        let counts = self.cells.iter().map(|cell| f64::from(cell.count));
        let mean = counts.clone().sum::<f64>() / self.cells.len() as f64;
        let square_sum: f64 = counts.map(|count| (count - mean) * (count - mean)).sum();
        (square_sum / SUBTABLE_COUNT as f64 * subtable_size / (subtable_size - 1.0)) as usize
    }

    /// Returns the insertions minus the removals, or `None` if the subtables disagree on that, as
    /// they do only in a malformed sketch.
    pub fn compute_net_count(&self) -> Option<i64> {
        let subtables = self.cells.chunks(self.cells.len() / SUBTABLE_COUNT);
        let mut sums = subtables.map(|cells| cells.iter().map(|cell| i64::from(cell.count)).sum());
        sums.next().filter(|&first| sums.all(|sum| sum == first))
    }

    /// Lists the remaining elements by peeling cells that hold exactly one.
    pub fn decode(mut self) -> Result<Difference, SketchError> {
        let cell_count = self.cells.len();
        let mut difference = Difference::default();
        let mut candidates: Vec<usize> = (0..cell_count).collect();
        // Peeling a well-formed sketch empties one cell permanently at each step. A malformed one
        // can refill cells forever, hence the bound.
        let mut remaining_steps = cell_count;
        while remaining_steps > 0
            && let Some(index) = candidates.pop()
        {
            let cell = self.cells[index];
            let side = match cell.count {
                1 => &mut difference.inserted,
                -1 => &mut difference.removed,
                _ => continue,
            };
            let hash = self.hash_element(&cell.element_sum);
            if hash.checksum == cell.checksum_sum && hash.cell_indexes.contains(&index) {
                side.push(cell.element_sum);
                self.add_element(&cell.element_sum, &hash, -cell.count);
                candidates.extend(hash.cell_indexes);
                remaining_steps -= 1;
            }
        }
        if self.cells.iter().all(|cell| *cell == Cell::default()) {
            Ok(difference)
        } else {
            Err(SketchError::Undecodable { cell_count })
        }
    }

    fn hash_element(&self, element: &Element) -> ElementHash {
        let (checksum, index_bits) = self.hasher.hash(element).as_u64();
        let subtable_size = self.cells.len() / SUBTABLE_COUNT;
        let cell_indexes = std::array::from_fn(|subtable| {
            let offset = (index_bits >> (16 * subtable)) as usize & (subtable_size - 1);
            subtable * subtable_size + offset
        });
        ElementHash { checksum, cell_indexes }
    }

    fn add_element(&mut self, element: &Element, hash: &ElementHash, count: i32) {
        for index in hash.cell_indexes {
            self.cells[index].add_element(element, hash.checksum, count);
        }
    }
}

impl Extend<Element> for Sketch {
    fn extend<I: IntoIterator<Item = Element>>(&mut self, elements: I) {
        for element in elements {
            self.insert(&element);
        }
    }
}

//! The transfer of a certified state, in parts that are each verified on arrival.
//!
//! A balance part is a subtree of the balance column's BLAKE3 tree. A part of either key column is a
//! segment of its hash chain, preceded by the digest that it extends, so those verify from last to first.

use std::{collections::BTreeMap, fmt, ops::Range, thread};

use blake3::hazmat::{ChainingValue, Mode, merge_subtrees_non_root, merge_subtrees_root};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    CheckpointHeader, CheckpointProof, Digest, Domain, EraTable, Genesis, InvalidData, KeyColumns,
    KeyDigests, KeyRotation, MAX_CHUNK_BYTES, PublicKey, allocate_column, compute_state_root,
    hash_at_offset, require_match,
};

const PART_BYTES: usize = MAX_CHUNK_BYTES;
/// Far more than any node can hold, and few enough that each part has an index.
const MAX_ROTATION_COUNT: u64 = 1 << 40;
const COPY_THREAD_COUNT: usize = 8;
const MIN_PARTS_PER_THREAD: usize = 64;
const MODE: Mode<'static> = Mode::KeyedHash(Domain::BALANCES.key());

/// Names up to 256 KiB of one column by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum SnapshotPart {
    Balances(u32),
    OpenedKeys(u32),
    Rotations(u32),
}

impl SnapshotPart {
    /// The constructors, in the order of the columns.
    pub const COLUMNS: [fn(u32) -> Self; 3] = [Self::Balances, Self::OpenedKeys, Self::Rotations];

    /// Returns the position of its column in [`Self::COLUMNS`].
    pub fn get_column_index(self) -> usize {
        match self {
            Self::Balances(_) => 0,
            Self::OpenedKeys(_) => 1,
            Self::Rotations(_) => 2,
        }
    }

    /// Returns this part's bytes within its column, or `None` if it lies beyond `column_length`.
    pub fn get_range(self, column_length: usize) -> Option<Range<usize>> {
        let (index, length) = match self {
            Self::Balances(index) | Self::OpenedKeys(index) => (index, PART_BYTES),
            Self::Rotations(index) => (index, PART_BYTES - PART_BYTES % size_of::<KeyRotation>()),
        };
        let start = index as usize * length;
        (start < column_length).then(|| start..column_length.min(start + length))
    }

    /// Lists the parts of columns with these lengths, in the order of their bytes.
    pub fn list_all(column_lengths: [usize; 3]) -> impl Iterator<Item = Self> {
        Self::COLUMNS.into_iter().zip(column_lengths).flat_map(|(create_part, length)| {
            (0..).map(create_part).take_while(move |part| part.get_range(length).is_some())
        })
    }
}

/// Returns the bytes in each of [`SnapshotPart::COLUMNS`] at `header`.
pub fn compute_column_lengths(genesis_account_count: u64, header: &CheckpointHeader) -> [usize; 3] {
    [
        header.account_count as usize * size_of::<u64>(),
        (header.account_count - genesis_account_count) as usize * size_of::<PublicKey>(),
        header.rotation_count as usize * size_of::<KeyRotation>(),
    ]
}

/// Hashes the part at `offset` of the balance column of `header`. A sole part's hash is the root.
pub fn hash_balance_part(header: &CheckpointHeader, offset: usize, bytes: &[u8]) -> ChainingValue {
    if header.account_count as usize * size_of::<u64>() <= PART_BYTES {
        return Domain::BALANCES.hash_bytes(bytes);
    }
    hash_at_offset(Domain::BALANCES, offset, bytes)
}

/// Describes a snapshot that a peer can serve.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    pub checkpoint: CheckpointProof,
    pub digests: SnapshotDigests,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotDigests {
    /// One result of [`hash_balance_part`] per part.
    pub balance_parts: Vec<ChainingValue>,
    pub keys: KeyDigests,
}

impl SnapshotDigests {
    /// Returns the digests before any part is added.
    pub fn new(genesis: &Genesis) -> Self {
        Self { balance_parts: Vec::new(), keys: KeyDigests::from_genesis(genesis) }
    }

    /// Adds the next part of the state at `header`. Returns the digest that a key part extends.
    pub fn add_part(
        &mut self,
        header: &CheckpointHeader,
        part: SnapshotPart,
        bytes: &[u8],
    ) -> Option<Digest> {
        let link = get_chain_end(&mut self.keys, part).copied();
        match part {
            SnapshotPart::Balances(index) => self.balance_parts.push(hash_balance_part(
                header,
                index as usize * PART_BYTES,
                bytes,
            )),
            SnapshotPart::OpenedKeys(_) => self.keys.add_opened_keys(bytemuck::cast_slice(bytes)),
            SnapshotPart::Rotations(_) => self.keys.add_rotations(bytemuck::cast_slice(bytes)),
        }
        link
    }

    pub fn check_state_root(&self, header: &CheckpointHeader) -> Result<(), InvalidData> {
        // Hashes from another level of the tree would also merge to the root.
        let part_count = (header.account_count as usize).div_ceil(PART_BYTES / size_of::<u64>());
        require_match(
            self.balance_parts.len() == part_count.max(1),
            "snapshot part count",
            header.number,
        )?;
        // The digest of both key columns would also give the root as that of the opened keys alone.
        let has_rotations = self.keys.rotations != Digest::default();
        require_match(
            has_rotations == (header.rotation_count > 0),
            "snapshot rotation digest",
            header.number,
        )?;
        let balances_root = match merge_halves(&self.balance_parts) {
            Some([left, right]) => merge_subtrees_root(&left, &right, MODE).into(),
            None => self.balance_parts[0],
        };
        let state_root = compute_state_root(Digest(balances_root), self.keys.compute_root());
        require_match(state_root == header.state_root, "snapshot state root", header.number)
    }
}

/// Returns `None` for a part of the balances.
fn get_chain_end(digests: &mut KeyDigests, part: SnapshotPart) -> Option<&mut Digest> {
    match part {
        SnapshotPart::Balances(_) => None,
        SnapshotPart::OpenedKeys(_) => Some(&mut digests.opened),
        SnapshotPart::Rotations(_) => Some(&mut digests.rotations),
    }
}

/// Returns the two children of the tree over `hashes`, or `None` for a single hash.
fn merge_halves(hashes: &[ChainingValue]) -> Option<[ChainingValue; 2]> {
    let merge_subtree = |hashes: &[ChainingValue]| match merge_halves(hashes) {
        Some([left, right]) => merge_subtrees_non_root(&left, &right, MODE),
        None => hashes[0],
    };
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    (hashes.len() > 1).then(|| [left, right].map(merge_subtree))
}

/// Verifies and holds the parts of one snapshot.
#[derive(Debug)]
pub struct SnapshotAssembler {
    checkpoint: CheckpointProof,
    header: CheckpointHeader,
    balance_hashes: Vec<ChainingValue>,
    parts: BTreeMap<SnapshotPart, Bytes>,
    column_lengths: [usize; 3],
    /// The digests of the chains through the key parts that are still missing.
    key_digests: KeyDigests,
}

/// The state at a certified checkpoint. Only a [`SnapshotAssembler`] creates one.
pub struct Snapshot {
    checkpoint: CheckpointProof,
    parts: BTreeMap<SnapshotPart, Bytes>,
}

impl SnapshotAssembler {
    /// Verifies `offer`. Nothing is allocated for the columns until parts arrive.
    pub fn new(
        offer: SnapshotOffer,
        eras: &EraTable,
        genesis_account_count: u64,
    ) -> Result<Self, InvalidData> {
        let header = offer.checkpoint.verify(eras)?;
        offer.digests.check_state_root(&header)?;
        require_match(
            header.account_count >= genesis_account_count,
            "account_count",
            header.number,
        )?;
        // Retired keys can certify any count, and the caller checks the anchor only afterwards.
        require_match(
            header.rotation_count <= MAX_ROTATION_COUNT,
            "rotation_count",
            header.number,
        )?;
        Ok(Self {
            checkpoint: offer.checkpoint,
            header,
            balance_hashes: offer.digests.balance_parts,
            parts: BTreeMap::new(),
            column_lengths: compute_column_lengths(genesis_account_count, &header),
            key_digests: offer.digests.keys,
        })
    }

    pub fn header(&self) -> &CheckpointHeader {
        &self.header
    }

    pub fn checkpoint(&self) -> &CheckpointProof {
        &self.checkpoint
    }

    /// Lists all parts, in an order in which each can be verified.
    pub fn list_parts(&self) -> impl Iterator<Item = SnapshotPart> + use<> {
        let mut parts = Vec::from_iter(SnapshotPart::list_all(self.column_lengths));
        parts.rotate_left(self.balance_hashes.len());
        let key_part_count = parts.len() - self.balance_hashes.len();
        parts[..key_part_count].reverse();
        parts.into_iter()
    }

    /// Tells whether the digest of `part` is known. That of a key part comes with the next one.
    pub fn can_verify(&self, part: SnapshotPart) -> bool {
        let next = match part {
            SnapshotPart::Balances(_) => return self.get_range(part).is_some(),
            SnapshotPart::OpenedKeys(index) => SnapshotPart::OpenedKeys(index.saturating_add(1)),
            SnapshotPart::Rotations(index) => SnapshotPart::Rotations(index.saturating_add(1)),
        };
        self.get_range(part).is_some()
            && !self.parts.contains_key(&part)
            && (self.get_range(next).is_none() || self.parts.contains_key(&next))
    }

    /// Fails, and changes nothing, unless `part` can be verified and `bytes` are its content.
    pub fn add_part(&mut self, part: SnapshotPart, bytes: Bytes) -> Result<(), InvalidData> {
        let require = |matches| require_match(matches, "snapshot part", self.header.number);
        require(self.can_verify(part))?;
        let range = self.get_range(part).unwrap_or_default();
        let mut earlier = self.key_digests;
        if let Some(link) = get_chain_end(&mut earlier, part) {
            require(bytes.len() == size_of::<Digest>() + range.len())?;
            let (previous, entries) = bytes.split_at(size_of::<Digest>());
            *link = *bytemuck::from_bytes(previous);
            let mut digests = SnapshotDigests { balance_parts: Vec::new(), keys: earlier };
            digests.add_part(&self.header, part, entries);
            require(digests.keys == self.key_digests)?;
            self.key_digests = earlier;
        } else {
            require(bytes.len() == range.len())?;
            let hash = hash_balance_part(&self.header, range.start, &bytes);
            require(hash == self.balance_hashes[range.start / PART_BYTES])?;
        }
        self.parts.insert(part, bytes);
        Ok(())
    }

    fn get_range(&self, part: SnapshotPart) -> Option<Range<usize>> {
        part.get_range(self.column_lengths[part.get_column_index()])
    }

    pub fn get_part(&self, part: SnapshotPart) -> Option<&Bytes> {
        self.parts.get(&part)
    }

    /// Returns `None` while a part is missing.
    pub fn to_snapshot(&self) -> Option<Snapshot> {
        (self.parts.len() == SnapshotPart::list_all(self.column_lengths).count())
            .then(|| Snapshot { checkpoint: self.checkpoint.clone(), parts: self.parts.clone() })
    }
}

impl Snapshot {
    pub fn header(&self) -> &CheckpointHeader {
        self.checkpoint.get_header()
    }

    pub fn checkpoint(&self) -> &CheckpointProof {
        &self.checkpoint
    }

    /// The first touch of the column's pages costs more than the copy, and divides between threads.
    pub fn to_balances(&self) -> Vec<u64> {
        let mut balances = allocate_column(self.header().account_count as usize);
        let targets = bytemuck::cast_slice_mut::<u64, u8>(&mut balances).chunks_mut(PART_BYTES);
        let mut copies = Vec::from_iter(targets.zip(self.parts.values()));
        let copy_parts = |copies: &mut [(&mut [u8], &Bytes)]| {
            copies.iter_mut().for_each(|(target, bytes)| target.copy_from_slice(bytes));
        };
        let share_length = copies.len().div_ceil(COPY_THREAD_COUNT).max(MIN_PARTS_PER_THREAD);
        let mut shares = copies.chunks_mut(share_length);
        let own_share = shares.next().unwrap_or_default();
        thread::scope(|scope| {
            shares.for_each(|share| drop(scope.spawn(move || copy_parts(share))));
            copy_parts(own_share);
        });
        balances
    }

    pub fn to_keys(&self) -> KeyColumns {
        let mut columns = KeyColumns::default();
        for (part, bytes) in self.parts.range(SnapshotPart::OpenedKeys(0)..) {
            let entries = &bytes[size_of::<Digest>()..];
            match part {
                SnapshotPart::Rotations(_) => {
                    columns.rotations.extend(bytemuck::cast_slice::<_, KeyRotation>(entries))
                }
                _ => columns.opened.extend(bytemuck::cast_slice::<_, PublicKey>(entries)),
            }
        }
        columns
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Snapshot(of checkpoint {})", self.header().number)
    }
}

//! The transfer of a certified state, in parts that are each verified on arrival.
//!
//! A balance part is a subtree of the balance column's BLAKE3 tree. A key part is a segment of the
//! keys' hash chain, preceded by the digest that it extends, so key parts verify from last to first.

use std::{fmt, ops::Range};

use blake3::hazmat::{ChainingValue, Mode, merge_subtrees_non_root, merge_subtrees_root};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    CheckpointHeader, CheckpointProof, Committee, Digest, Domain, InvalidData, MAX_CHUNK_BYTES,
    PublicKey, compute_state_root, extend_keys_digest, hash_at_offset, require_match,
};

const PART_BYTES: usize = MAX_CHUNK_BYTES;
const MODE: Mode<'static> = Mode::KeyedHash(Domain::BALANCES.key());

/// Names up to 256 KiB of one column by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotPart {
    Balances(u32),
    OpenedKeys(u32),
}

impl SnapshotPart {
    /// Returns this part's bytes within its column, or `None` if it lies beyond `column_length`.
    pub fn get_range(self, column_length: usize) -> Option<Range<usize>> {
        let (Self::Balances(index) | Self::OpenedKeys(index)) = self;
        let start = index as usize * PART_BYTES;
        (start < column_length).then(|| start..column_length.min(start + PART_BYTES))
    }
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
    pub keys_digest: Digest,
}

impl SnapshotDigests {
    pub fn check_state_root(&self, header: &CheckpointHeader) -> Result<(), InvalidData> {
        // Hashes from another level of the tree would also merge to the root.
        let part_count = (header.account_count as usize * size_of::<u64>()).div_ceil(PART_BYTES);
        require_match(
            self.balance_parts.len() == part_count,
            "snapshot part count",
            header.number,
        )?;
        let balances_root = match merge_halves(&self.balance_parts) {
            Some([left, right]) => merge_subtrees_root(&left, &right, MODE).into(),
            None => self.balance_parts[0],
        };
        let state_root = compute_state_root(Digest(balances_root), self.keys_digest);
        require_match(state_root == header.state_root, "snapshot state root", header.number)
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

/// Collects the parts of one snapshot.
#[derive(Debug)]
pub struct SnapshotAssembler {
    snapshot: Snapshot,
    balance_parts: Vec<ChainingValue>,
    /// The keys that are still missing, and the digest of the chain through them.
    missing_key_count: usize,
    keys_digest: Digest,
}

/// The state at a certified checkpoint. Only a [`SnapshotAssembler`] creates one.
pub struct Snapshot {
    header: CheckpointHeader,
    balances: Vec<u64>,
    /// From the last to the first.
    opened_keys: Vec<PublicKey>,
}

impl SnapshotAssembler {
    /// Verifies `offer`. Nothing is allocated for the columns until parts arrive.
    pub fn new(
        offer: SnapshotOffer,
        committee: &Committee,
        genesis_account_count: u64,
    ) -> Result<Self, InvalidData> {
        let header = offer.checkpoint.verify(committee)?;
        offer.digests.check_state_root(&header)?;
        Ok(Self {
            snapshot: Snapshot { header, balances: Vec::new(), opened_keys: Vec::new() },
            balance_parts: offer.digests.balance_parts,
            missing_key_count: (header.account_count - genesis_account_count) as usize,
            keys_digest: offer.digests.keys_digest,
        })
    }

    pub fn header(&self) -> &CheckpointHeader {
        &self.snapshot.header
    }

    /// Returns the part that [`Self::add_part`] expects, or `None` if the snapshot is complete.
    pub fn get_next_part(&self) -> Option<SnapshotPart> {
        self.find_next_part().map(|(part, _)| part)
    }

    fn find_next_part(&self) -> Option<(SnapshotPart, Range<usize>)> {
        let key_bytes = self.missing_key_count * size_of::<PublicKey>();
        let (part, column_length) = if key_bytes > 0 {
            (SnapshotPart::OpenedKeys(((key_bytes - 1) / PART_BYTES) as u32), key_bytes)
        } else {
            let index = size_of_val(&self.snapshot.balances[..]).div_ceil(PART_BYTES);
            (
                SnapshotPart::Balances(index as u32),
                self.header().account_count as usize * size_of::<u64>(),
            )
        };
        Some((part, part.get_range(column_length)?))
    }

    /// Fails, and changes nothing, unless `bytes` are the next part.
    pub fn add_part(&mut self, bytes: &[u8]) -> Result<(), InvalidData> {
        let number = self.header().number;
        let require = |matches| require_match(matches, "snapshot part", number);
        match self.find_next_part() {
            None => require(false)?,
            Some((SnapshotPart::Balances(index), range)) => {
                require(bytes.len() == range.len())?;
                require(
                    hash_balance_part(self.header(), range.start, bytes)
                        == self.balance_parts[index as usize],
                )?;
                self.snapshot
                    .balances
                    .extend(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
            }
            Some((SnapshotPart::OpenedKeys(_), range)) => {
                require(bytes.len() == size_of::<Digest>() + range.len())?;
                let (previous, keys) = bytes.split_at(size_of::<Digest>());
                let (previous, keys) =
                    (*bytemuck::from_bytes(previous), bytemuck::cast_slice(keys));
                require(keys.chunks(1).fold(previous, extend_keys_digest) == self.keys_digest)?;
                self.snapshot.opened_keys.extend(keys.iter().rev());
                self.missing_key_count -= keys.len();
                self.keys_digest = previous;
            }
        }
        Ok(())
    }

    /// Panics if a part is missing.
    pub fn into_snapshot(self) -> Snapshot {
        assert_eq!(self.get_next_part(), None, "the snapshot is incomplete");
        self.snapshot
    }
}

impl Snapshot {
    pub fn header(&self) -> &CheckpointHeader {
        &self.header
    }

    pub fn balances(&self) -> &[u64] {
        &self.balances
    }

    pub fn to_opened_keys(&self) -> Vec<PublicKey> {
        self.opened_keys.iter().rev().copied().collect()
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Snapshot(of checkpoint {})", self.header.number)
    }
}

//! The transfer of a certified state, in parts that are each verified on arrival.
//!
//! A balance part is a subtree of the balance column's BLAKE3 tree. A key part is a segment of the
//! keys' hash chain, preceded by the digest that it extends, so key parts verify from last to first.

use std::{collections::BTreeMap, fmt, ops::Range};

use blake3::hazmat::{ChainingValue, Mode, merge_subtrees_non_root, merge_subtrees_root};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    CheckpointHeader, CheckpointProof, Digest, Domain, EraTable, InvalidData, MAX_CHUNK_BYTES,
    PublicKey, compute_state_root, extend_keys_digest, hash_at_offset, require_match,
};

const PART_BYTES: usize = MAX_CHUNK_BYTES;
const MODE: Mode<'static> = Mode::KeyedHash(Domain::BALANCES.key());

/// Names up to 256 KiB of one column by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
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
        let part_count = (header.account_count as usize).div_ceil(PART_BYTES / size_of::<u64>());
        require_match(
            self.balance_parts.len() == part_count.max(1),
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

/// Verifies and holds the parts of one snapshot.
#[derive(Debug)]
pub struct SnapshotAssembler {
    checkpoint: CheckpointProof,
    header: CheckpointHeader,
    balance_hashes: Vec<ChainingValue>,
    parts: BTreeMap<SnapshotPart, Bytes>,
    key_column_length: usize,
    /// The key parts that are still missing, and the digest of the chain through them.
    missing_key_part_count: u32,
    keys_digest: Digest,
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
        let key_column_length =
            (header.account_count - genesis_account_count) as usize * size_of::<PublicKey>();
        Ok(Self {
            checkpoint: offer.checkpoint,
            header,
            balance_hashes: offer.digests.balance_parts,
            parts: BTreeMap::new(),
            key_column_length,
            missing_key_part_count: key_column_length.div_ceil(PART_BYTES) as u32,
            keys_digest: offer.digests.keys_digest,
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
        let key_parts = (0..self.key_column_length.div_ceil(PART_BYTES) as u32).rev();
        let balance_parts = (0..self.balance_hashes.len() as u32).map(SnapshotPart::Balances);
        key_parts.map(SnapshotPart::OpenedKeys).chain(balance_parts)
    }

    /// Tells whether the digest of `part` is known. That of a key part comes with the next one.
    pub fn can_verify(&self, part: SnapshotPart) -> bool {
        match part {
            SnapshotPart::Balances(index) => (index as usize) < self.balance_hashes.len(),
            SnapshotPart::OpenedKeys(index) => {
                Some(index) == self.missing_key_part_count.checked_sub(1)
            }
        }
    }

    /// Fails, and changes nothing, unless `part` can be verified and `bytes` are its content.
    pub fn add_part(&mut self, part: SnapshotPart, bytes: Bytes) -> Result<(), InvalidData> {
        let require = |matches| require_match(matches, "snapshot part", self.header.number);
        require(self.can_verify(part))?;
        let get_range = |column_length| part.get_range(column_length).unwrap_or_default();
        match part {
            SnapshotPart::Balances(index) => {
                let range = get_range(self.header.account_count as usize * size_of::<u64>());
                require(bytes.len() == range.len())?;
                let hash = hash_balance_part(&self.header, range.start, &bytes);
                require(hash == self.balance_hashes[index as usize])?;
            }
            SnapshotPart::OpenedKeys(index) => {
                let range = get_range(self.key_column_length);
                require(bytes.len() == size_of::<Digest>() + range.len())?;
                let (previous, keys) = split_key_part(&bytes);
                require(keys.chunks(1).fold(previous, extend_keys_digest) == self.keys_digest)?;
                (self.missing_key_part_count, self.keys_digest) = (index, previous);
            }
        }
        self.parts.insert(part, bytes);
        Ok(())
    }

    pub fn get_part(&self, part: SnapshotPart) -> Option<&Bytes> {
        self.parts.get(&part)
    }

    /// Returns `None` while a part is missing.
    pub fn to_snapshot(&self) -> Option<Snapshot> {
        (self.parts.len() == self.list_parts().count())
            .then(|| Snapshot { checkpoint: self.checkpoint.clone(), parts: self.parts.clone() })
    }
}

/// Returns the digest that a key part extends, and its keys.
fn split_key_part(bytes: &[u8]) -> (Digest, &[PublicKey]) {
    let (previous, keys) = bytes.split_at(size_of::<Digest>());
    (*bytemuck::from_bytes(previous), bytemuck::cast_slice(keys))
}

impl Snapshot {
    pub fn header(&self) -> &CheckpointHeader {
        self.checkpoint.get_header()
    }

    pub fn checkpoint(&self) -> &CheckpointProof {
        &self.checkpoint
    }

    pub fn to_balances(&self) -> Vec<u64> {
        let mut balances = Vec::with_capacity(self.header().account_count as usize);
        for (_, bytes) in self.parts.range(..SnapshotPart::OpenedKeys(0)) {
            balances.extend(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        }
        balances
    }

    pub fn to_opened_keys(&self) -> Vec<PublicKey> {
        let parts = self.parts.range(SnapshotPart::OpenedKeys(0)..);
        parts.flat_map(|(_, bytes)| split_key_part(bytes).1).copied().collect()
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Snapshot(of checkpoint {})", self.header().number)
    }
}

//! Proofs for byte ranges of a BLAKE3 input.

use std::{io, ops::Range};

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, InvalidData, decode};

/// The BLAKE3 tree of an input, pruned to the 1 KiB leaves that overlap some byte ranges.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct SliceProof {
    /// Fixes the shape of the tree. A false value cannot move a byte, because each leaf's hash
    /// covers its offset.
    input_length: u64,
    /// The pruned tree in pre-order.
    nodes: Vec<Node>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Node {
    Parent,
    Pruned(ChainingValue),
    Leaf(Vec<u8>),
}

/// Returns the chaining value of the non-root subtree that spans `range` of `input`.
pub fn hash_subtree(domain: Domain, input: &[u8], range: Range<usize>) -> ChainingValue {
    hash_at_offset(domain, range.start, &input[range])
}

/// Like [`hash_subtree`], for the `bytes` that start at `offset` of the input.
pub fn hash_at_offset(domain: Domain, offset: usize, bytes: &[u8]) -> ChainingValue {
    domain.create_hasher().set_input_offset(offset as u64).update(bytes).finalize_non_root()
}

/// Returns the children of the subtree that spans `range`, or `None` for a leaf.
fn split_subtree(range: &Range<usize>) -> Option<[Range<usize>; 2]> {
    (range.len() > blake3::CHUNK_LEN).then(|| {
        let middle = range.start + left_subtree_len(range.len() as u64) as usize;
        [range.start..middle, middle..range.end]
    })
}

impl SliceProof {
    /// The largest input, which bounds the recursion depth of [`Self::verify`].
    const MAX_INPUT_LENGTH: u64 = 1 << 48;

    /// Proves `ranges` of `input`, at the cost of hashing all of it.
    pub fn build(domain: Domain, input: &[u8], ranges: &[Range<usize>]) -> Self {
        Self::build_with(input, ranges, |subtree| hash_subtree(domain, input, subtree))
    }

    /// Like [`Self::build`], for callers that cache the results of [`hash_subtree`].
    pub fn build_with(
        input: &[u8],
        ranges: &[Range<usize>],
        get_subtree_hash: impl Fn(Range<usize>) -> ChainingValue,
    ) -> Self {
        let mut sorted_ranges = ranges.to_vec();
        sorted_ranges.sort_unstable_by_key(|range| range.start);
        let (mut remaining, mut nodes) = (sorted_ranges.iter().peekable(), Vec::new());
        let mut stack = Vec::from([Range { start: 0, end: input.len() }]);
        while let Some(subtree) = stack.pop() {
            // Subtrees come in the order of their starts, so no later one overlaps these ranges.
            while remaining.next_if(|range| range.end <= subtree.start).is_some() {}
            let is_root = nodes.is_empty();
            if !is_root && remaining.peek().is_none_or(|range| range.start >= subtree.end) {
                nodes.push(Node::Pruned(get_subtree_hash(subtree)));
            } else if let Some([left, right]) = split_subtree(&subtree) {
                nodes.push(Node::Parent);
                stack.extend([right, left]);
            } else {
                nodes.push(Node::Leaf(input[subtree].to_vec()));
            }
        }
        Self { input_length: input.len() as u64, nodes }
    }

    /// Returns the revealed bytes if the tree hashes to `root`.
    pub fn verify(&self, domain: Domain, root: &[u8; 32]) -> Result<VerifiedSlices, InvalidData> {
        let mut verifier =
            Verifier { domain, nodes: self.nodes.iter(), slices: VerifiedSlices(Vec::new()) };
        if self.input_length <= Self::MAX_INPUT_LENGTH
            && verifier.hash_root(self.input_length as usize) == Some(*root)
            && verifier.nodes.next().is_none()
        {
            return Ok(verifier.slices);
        }
        Err(InvalidData::malformed("slice proof", "the tree does not hash to the certified root"))
    }
}

/// Follows the tree's shape, so that one-byte parents never outnumber the hashes and leaves by more
/// than its depth. A list of them would take 40 times its encoded size.
impl BorshDeserialize for SliceProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (input_length, node_count) = <(u64, u32)>::deserialize_reader(reader)?;
        let create_error = || {
            io::Error::other(format!("the nodes do not fit a tree of input_length {input_length}"))
        };
        let mut nodes = Vec::new();
        let mut stack =
            Vec::from([Range { start: 0, end: input_length.min(Self::MAX_INPUT_LENGTH) as usize }]);
        for _ in 0..node_count {
            let subtree = stack.pop().ok_or_else(create_error)?;
            let node = Node::deserialize_reader(reader)?;
            if node == Node::Parent {
                let [left, right] = split_subtree(&subtree).ok_or_else(create_error)?;
                stack.extend([right, left]);
            }
            nodes.push(node);
        }
        Ok(Self { input_length, nodes })
    }
}

struct Verifier<'a> {
    domain: Domain,
    nodes: std::slice::Iter<'a, Node>,
    slices: VerifiedSlices,
}

impl Verifier<'_> {
    fn hash_root(&mut self, input_length: usize) -> Option<[u8; 32]> {
        match (self.nodes.next()?, split_subtree(&(0..input_length))) {
            (Node::Parent, Some([left, right])) => {
                let (left, right) = (self.hash_node(left)?, self.hash_node(right)?);
                Some(merge_subtrees_root(&left, &right, Mode::KeyedHash(self.domain.key())).into())
            }
            (Node::Leaf(bytes), None) if bytes.len() == input_length => {
                self.slices.append(0, bytes);
                Some(self.domain.hash_bytes(bytes))
            }
            _ => None,
        }
    }

    fn hash_node(&mut self, range: Range<usize>) -> Option<ChainingValue> {
        match (self.nodes.next()?, split_subtree(&range)) {
            (Node::Pruned(hash), _) => Some(*hash),
            (Node::Parent, Some([left, right])) => {
                let (left, right) = (self.hash_node(left)?, self.hash_node(right)?);
                Some(merge_subtrees_non_root(&left, &right, Mode::KeyedHash(self.domain.key())))
            }
            (Node::Leaf(bytes), None) if bytes.len() == range.len() => {
                self.slices.append(range.start, bytes);
                Some(hash_at_offset(self.domain, range.start, bytes))
            }
            _ => None,
        }
    }
}

/// The bytes that a [`SliceProof`] revealed, as maximal runs with their ascending offsets.
#[derive(Debug)]
pub struct VerifiedSlices(Vec<(usize, Vec<u8>)>);

impl VerifiedSlices {
    fn append(&mut self, offset: usize, bytes: &[u8]) {
        match self.0.last_mut() {
            Some((start, run)) if *start + run.len() == offset => run.extend_from_slice(bytes),
            _ => self.0.push((offset, bytes.to_vec())),
        }
    }

    pub fn get_bytes(&self, range: Range<usize>) -> Result<&[u8], InvalidData> {
        let earlier_runs = &self.0[..self.0.partition_point(|(start, _)| *start <= range.start)];
        earlier_runs
            .last()
            .and_then(|(start, run)| run.get(range.start - start..range.end.checked_sub(*start)?))
            .ok_or_else(|| {
                InvalidData::malformed("slice proof", format!("bytes {range:?} are not revealed"))
            })
    }

    /// Decodes element `index` of an input that is an array of `T`.
    pub fn get_element<T: BorshDeserialize + bytemuck::NoUninit>(
        &self,
        index: usize,
    ) -> Result<T, InvalidData> {
        decode(self.get_bytes(get_element_range::<T>(index))?)
    }
}

/// Returns the byte range of element `index` in an array of `T`.
pub fn get_element_range<T>(index: usize) -> Range<usize> {
    let start = index.saturating_mul(size_of::<T>());
    start..start.saturating_add(size_of::<T>())
}

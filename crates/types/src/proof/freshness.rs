//! Proof that no later checkpoint was certified before a nonce was chosen.
//!
//! Mirrors and relays combine nonces into Merkle trees. An authority reads its height after it has
//! received a root, and signs both. Any certificate that was formed before the nonce existed shares an
//! honest signer with a quorum of such statements, so the highest of them covers that certificate.

use std::{cmp::Reverse, collections::BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};

use crate::{
    AuthorityIndex, CheckpointHeader, CheckpointNumber, Domain, Era, EraNumber, InvalidData,
    Signable, Signature, Signed, deserialize_bounded_vec, ids::define_byte_string, verify_batch,
};

/// The most leaves of one [`NonceTree`].
pub const MAX_TREE_LEAVES: usize = 1 << 16;
/// A path leads through a mirror's tree and a relay's.
const MAX_PATH_LENGTH: usize = 2 * MAX_TREE_LEAVES.ilog2() as usize;

define_byte_string!(
    /// A value that nobody could predict before its reader chose it.
    Nonce, 32
);
define_byte_string!(
    /// A leaf, an inner node or the root of a tree of nonces.
    NonceDigest, 32
);

impl Nonce {
    /// Asks the kernel each time. A generator in memory would repeat its values after a `fork`, or in a
    /// memory image of the process, and a recorded proof could then be replayed.
    pub fn generate() -> Self {
        Self(UnwrapErr(SysRng).random())
    }

    pub fn to_leaf(self) -> NonceDigest {
        NonceDigest(const { Domain::new("nonce-leaf") }.hash_bytes(&self.0))
    }
}

fn hash_children(left: NonceDigest, right: NonceDigest) -> NonceDigest {
    NonceDigest(const { Domain::new("nonce-node") }.hash_bytes([left.0, right.0].as_flattened()))
}

/// A Merkle tree. The last node of a level of odd length moves up unchanged.
#[derive(Clone, Debug)]
pub struct NonceTree {
    /// From the leaves to the root.
    levels: Vec<Vec<NonceDigest>>,
}

impl NonceTree {
    /// A leaf may be the root of another tree. Panics without leaves, or with over [`MAX_TREE_LEAVES`].
    pub fn new(leaves: Vec<NonceDigest>) -> Self {
        assert!((1..=MAX_TREE_LEAVES).contains(&leaves.len()), "{} leaves", leaves.len());
        let hash_pair = |pair: &[NonceDigest]| pair.iter().copied().reduce(hash_children);
        let levels = std::iter::successors(Some(leaves), |level| {
            (level.len() > 1).then(|| level.chunks(2).filter_map(hash_pair).collect())
        });
        Self { levels: levels.collect() }
    }

    pub fn get_leaves(&self) -> &[NonceDigest] {
        &self.levels[0]
    }

    pub fn get_root(&self) -> NonceDigest {
        self.levels[self.levels.len() - 1][0]
    }

    pub fn create_path(&self, leaf_index: usize) -> NoncePath {
        let siblings = self.levels.iter().enumerate().filter_map(|(depth, level)| {
            let index = (leaf_index >> depth) ^ 1;
            let to_sibling = if index.is_multiple_of(2) { Sibling::Left } else { Sibling::Right };
            level.get(index).copied().map(to_sibling)
        });
        NoncePath(siblings.collect())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Sibling {
    Left(NonceDigest),
    Right(NonceDigest),
}

/// The siblings from a leaf up to a root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoncePath(
    #[borsh(deserialize_with = "deserialize_bounded_vec::<MAX_PATH_LENGTH, _>")] Vec<Sibling>,
);

impl NoncePath {
    pub fn compute_root(&self, leaf: NonceDigest) -> NonceDigest {
        self.0.iter().fold(leaf, |node, sibling| match *sibling {
            Sibling::Left(left) => hash_children(left, node),
            Sibling::Right(right) => hash_children(node, right),
        })
    }

    /// Tells whether one tree can have this path, so that it can be joined with that of another.
    pub fn is_within_one_tree(&self) -> bool {
        self.0.len() <= MAX_PATH_LENGTH / 2
    }

    /// Continues this path with the one that starts at its root.
    pub fn join(mut self, upper: &Self) -> Self {
        self.0.extend_from_slice(&upper.0);
        self
    }
}

/// What an authority signs: after `root` existed, `height` was the highest checkpoint that it had signed
/// or held. It is never evidence, because a restored disk lowers an honest authority's height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreshnessStatement {
    pub era: EraNumber,
    pub root: NonceDigest,
    pub height: CheckpointNumber,
}

impl Signable for FreshnessStatement {
    const DOMAIN: Domain = Domain::new("sign-freshness");
}

/// A quorum's statements about one root, which the verifier computes from its own nonce.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreshnessStatements {
    pub era: EraNumber,
    /// The signatures for each height.
    pub groups: Vec<(CheckpointNumber, Vec<(AuthorityIndex, Signature)>)>,
}

impl FreshnessStatements {
    /// `statements` must be of `era` and of one root, and sorted by height.
    pub fn new(era: EraNumber, statements: &[Signed<FreshnessStatement>]) -> Self {
        let groups = statements.chunk_by(|left, right| left.body == right.body).map(|group| {
            let signatures = group.iter().map(|statement| (statement.signer, statement.signature));
            (group[0].body.height, signatures.collect())
        });
        Self { era, groups: groups.collect() }
    }

    pub fn iter_statements(
        &self,
        root: NonceDigest,
    ) -> impl Iterator<Item = Signed<FreshnessStatement>> {
        self.groups.iter().flat_map(move |&(height, ref signatures)| {
            let body = FreshnessStatement { era: self.era, root, height };
            signatures.iter().map(move |&(signer, signature)| Signed { signer, body, signature })
        })
    }

    /// Requires a quorum of `era`, which must be the newest era that the verifier knows.
    pub fn verify(&self, root: NonceDigest, era: &Era) -> Result<VerifiedFreshness, InvalidData> {
        if self.era > era.number() {
            return Err(InvalidData::UnknownEra(self.era));
        }
        if self.era < era.number() {
            let detail =
                format!("it is of era {}, which era {} has replaced", self.era, era.number());
            return Err(InvalidData::malformed("freshness proof", detail));
        }
        let (committee, mut signers) = (&era.committee, BTreeSet::new());
        let (mut checks, mut heights) = (Vec::new(), Vec::new());
        for statement in self.iter_statements(root) {
            if !signers.insert(statement.signer) {
                let detail = format!("authority {} has two statements", statement.signer);
                return Err(InvalidData::malformed("freshness proof", detail));
            }
            checks.push(statement.to_signature_check(committee)?);
            heights.push(statement.body.height);
        }
        if checks.len() < committee.quorum() {
            let detail =
                format!("it has {} statements, expected {}", checks.len(), committee.quorum());
            return Err(InvalidData::malformed("freshness proof", detail));
        }
        verify_batch(&checks).map_err(|_| {
            InvalidData::malformed(
                "freshness proof",
                "its statements are not signed for this nonce",
            )
        })?;
        heights.sort_unstable_by_key(|&height| Reverse(height));
        let (height, honest_height) = (heights[0], heights[committee.max_faulty()]);
        Ok(VerifiedFreshness { era: self.era, height, honest_height })
    }
}

/// The result of [`FreshnessStatements::verify`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedFreshness {
    era: EraNumber,
    height: CheckpointNumber,
    honest_height: CheckpointNumber,
}

impl VerifiedFreshness {
    /// The highest stated height. The era had certified no later checkpoint when the nonce was chosen.
    pub fn get_height(&self) -> CheckpointNumber {
        self.height
    }

    /// The (f + 1)-th highest stated height, which an honest authority has reached.
    pub fn get_honest_height(&self) -> CheckpointNumber {
        self.honest_height
    }

    /// Verifies that no checkpoint after `header`, which is certified, existed when the nonce was chosen.
    ///
    /// The members of a closed era state its last height for ever, and know nothing of later eras.
    pub fn verify_current(&self, header: &CheckpointHeader) -> Result<(), InvalidData> {
        let (number, Self { era, height, .. }) = (header.number, self);
        let detail = if header.era != *era {
            format!("checkpoint {number} is of era {}, but the statements of era {era}", header.era)
        } else if header.next_era.is_some() {
            format!("checkpoint {number} closes era {era}")
        } else if number < *height {
            format!("checkpoint {number} is stale: an authority states height {height}")
        } else {
            return Ok(());
        };
        Err(InvalidData::malformed("freshness proof", detail))
    }
}

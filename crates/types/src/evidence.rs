//! Signed claims about served data, and proofs of misbehavior.
//!
//! No proof depends on state or time, and each needs a signature that an honest node never makes.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    CheckpointHeader, CheckpointProof, CheckpointVote, ChunkDescriptor, ChunkDigest, ChunkPosition,
    Commitment, Credential, Digest, Domain, EraTable, FORMAT_VERSION, Identity, InvalidData,
    LedgerId, MAX_CHUNK_BYTES, MAX_UPDATE_BYTES, NodeId, Signable, Signature, Signed, SliceProof,
    UpdateDigest, UpdateView, compute_chunk_list_root, decode, encode, encoded_len, require_match,
};

/// The largest proof that a node accepts from a peer, and so can pass on. Every proof that an honest
/// node makes is smaller.
pub const MAX_EVIDENCE_BYTES: usize = MAX_CHUNK_BYTES;
/// The first byte that no valid update has.
const EXCESS_RANGE: Range<usize> = MAX_UPDATE_BYTES..MAX_UPDATE_BYTES + 1;

/// What a server asserts about the bytes of one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DataClaim {
    /// The certified chunk at `position` has `digest`. Version 0.1.0 signed these, and their evidence
    /// stays valid. An honest node no longer does, because a forged header would refute them.
    Chunk { position: ChunkPosition, digest: ChunkDigest },
    /// The bodies whose digests form the list `served` are the updates of the list `named`. Both are
    /// results of [`compute_list_digest`], and they are equal in every true claim. A feed frame lists
    /// commitments instead; see [`crate::FeedFrame::compute_claim`].
    Updates { named: Digest, served: Digest },
    /// The chunk at `position` has `digest` in the list with `chunk_list_root`. No other list refutes
    /// that, so the leaked keys of a closed era cannot turn it into evidence.
    ListedChunk { position: ChunkPosition, digest: ChunkDigest, chunk_list_root: Digest },
}

impl Signable for DataClaim {
    const DOMAIN: Domain = Domain::new("sign-data");
}

impl DataClaim {
    /// Tells whether the claim is false whatever is certified.
    pub fn is_contradictory(&self) -> bool {
        matches!(self, Self::Updates { named, served } if named != served)
    }

    /// The claim of a server that verified `digest` against the chunk list of `header`.
    pub fn for_verified_chunk(header: &CheckpointHeader, index: u32, digest: ChunkDigest) -> Self {
        let position = ChunkPosition { checkpoint: header.number, index };
        Self::ListedChunk { position, digest, chunk_list_root: header.chunk_list_root }
    }

    /// Returns the position and the digest, if this is a claim about a chunk.
    pub fn get_chunk(&self) -> Option<(ChunkPosition, ChunkDigest)> {
        match *self {
            Self::Chunk { position, digest } | Self::ListedChunk { position, digest, .. } => {
                Some((position, digest))
            }
            Self::Updates { .. } => None,
        }
    }

    /// Tells whether `descriptors`, the chunk list of `header`, show that this claim is false.
    pub fn is_refuted_by(
        &self,
        header: &CheckpointHeader,
        descriptors: &[ChunkDescriptor],
    ) -> bool {
        let names_other_list = matches!(self, Self::ListedChunk { chunk_list_root, .. }
            if *chunk_list_root != header.chunk_list_root);
        !names_other_list
            && self.get_chunk().is_some_and(|(position, digest)| {
                let listed = descriptors.get(position.index as usize).map(|chunk| chunk.digest);
                position.checkpoint == header.number && listed != Some(digest)
            })
    }

    /// The claim of a server that verified its bodies against `digests`.
    pub fn for_verified_updates(digests: &[UpdateDigest]) -> Self {
        let named = compute_list_digest(digests);
        Self::Updates { named, served: named }
    }

    /// The claim that a server makes by sending `bodies` as the updates with `digests`.
    pub fn for_received_updates(digests: &[UpdateDigest], bodies: &[impl AsRef<[u8]>]) -> Self {
        let served: Vec<_> =
            bodies.iter().map(|body| UpdateDigest::compute(body.as_ref())).collect();
        Self::Updates { named: compute_list_digest(digests), served: compute_list_digest(&served) }
    }
}

pub fn compute_list_digest(digests: &[UpdateDigest]) -> Digest {
    Digest(const { Domain::new("update-list") }.hash_bytes(bytemuck::cast_slice(digests)))
}

/// A claim with its server's signature. A receiver verifies it only when the data is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedClaim {
    pub server: Credential,
    pub claim: DataClaim,
    pub signature: Signature,
}

impl SignedClaim {
    pub fn new(claim: DataClaim, identity: &Identity) -> Self {
        Self { server: identity.credential(), claim, signature: identity.sign(&claim) }
    }

    pub fn verify(&self, eras: &EraTable) -> Result<(), InvalidData> {
        self.server
            .verify_in_any_era(eras)?
            .verify(self.claim.compute_signing_digest(eras.ledger_id()), &self.signature)
    }
}

/// A proof that one node is Byzantine.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// A signed chunk contradicts the certified chunk list.
    WrongChunk {
        claim: SignedClaim,
        checkpoint: Box<CheckpointProof>,
        descriptors: Vec<ChunkDescriptor>,
    },
    /// Signed bodies contradict the digests that they name.
    WrongUpdates { claim: SignedClaim },
    /// A committed update has a bad encoding or signature.
    InvalidUpdate { commitment: Signed<Commitment>, body: Bytes },
    /// One owner signed two commitments at one position.
    ConflictingCommitments([Signed<Commitment>; 2]),
    /// One authority signed two headers at one number.
    ConflictingHeaders([Signed<CheckpointVote>; 2]),
    /// The committed update `digest` exceeds [`MAX_UPDATE_BYTES`], since `excess` reveals a later byte.
    OversizedUpdate { commitment: Signed<Commitment>, digest: UpdateDigest, excess: SliceProof },
}

impl Evidence {
    const FILE_MAGIC: [u8; 8] = *b"QSYNCEVD";

    /// The node that this evidence accuses.
    pub fn offender(&self) -> NodeId {
        self.get_credential().node_id()
    }

    /// A stable name for the variant.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::WrongChunk { .. } => "wrong_chunk",
            Self::WrongUpdates { .. } => "wrong_updates",
            Self::InvalidUpdate { .. } | Self::OversizedUpdate { .. } => "invalid_update",
            Self::ConflictingCommitments(_) => "conflicting_commitments",
            Self::ConflictingHeaders(_) => "conflicting_headers",
        }
    }

    /// Links the offender to the key that committed the offence.
    pub fn get_credential(&self) -> Credential {
        match self {
            Self::WrongChunk { claim, .. } | Self::WrongUpdates { claim } => claim.server,
            Self::InvalidUpdate { commitment, .. }
            | Self::OversizedUpdate { commitment, .. }
            | Self::ConflictingCommitments([commitment, _]) => {
                Credential::Authority(commitment.signer)
            }
            Self::ConflictingHeaders([vote, _]) => Credential::Authority(vote.signer),
        }
    }

    /// Returns a proof of the same offence in at most [`MAX_EVIDENCE_BYTES`].
    ///
    /// Unlike [`Self::verify_file`], it refuses a retired operator key. Whoever holds one could
    /// certify keys of their own under every mirror's ID, and then accuse them.
    pub fn verify(self, eras: &EraTable) -> Result<VerifiedEvidence, InvalidData> {
        self.get_credential().verify(eras)?;
        let evidence = self.into_compact();
        let byte_count = encoded_len(&evidence);
        if byte_count > MAX_EVIDENCE_BYTES {
            let detail = format!("{byte_count} bytes exceed the limit of {MAX_EVIDENCE_BYTES}");
            return Err(InvalidData::malformed("evidence", detail));
        }
        evidence.verify_offence(eras)
    }

    /// Replaces an oversized body by the proof of its size.
    pub fn into_compact(self) -> Self {
        match self {
            Self::InvalidUpdate { commitment, body } if body.len() > MAX_UPDATE_BYTES => {
                let excess = SliceProof::build(Domain::UPDATE, &body, &[EXCESS_RANGE]);
                Self::OversizedUpdate { commitment, digest: UpdateDigest::compute(&body), excess }
            }
            other => other,
        }
    }

    fn verify_offence(self, eras: &EraTable) -> Result<VerifiedEvidence, InvalidData> {
        if self.shows_offence(eras)? {
            return Ok(VerifiedEvidence(Box::new(self)));
        }
        Err(InvalidData::malformed(
            "evidence",
            format!("the messages of {} show no {} offence", self.offender(), self.kind()),
        ))
    }

    fn shows_offence(&self, eras: &EraTable) -> Result<bool, InvalidData> {
        Ok(match self {
            Self::WrongChunk { claim, checkpoint, descriptors } => {
                claim.verify(eras)?;
                let header = checkpoint.verify(eras)?;
                require_match(
                    compute_chunk_list_root(descriptors) == header.chunk_list_root,
                    "chunk list",
                    header.number,
                )?;
                claim.claim.is_refuted_by(&header, descriptors)
            }
            Self::WrongUpdates { claim } => {
                claim.verify(eras)?;
                claim.claim.is_contradictory()
            }
            Self::InvalidUpdate { commitment, body } => {
                eras.verify_signature(commitment)?;
                commitment.body.update_digests.contains(&UpdateDigest::compute(body))
                    && UpdateView::parse(body)
                        .and_then(|update| update.to_signature_check(eras.ledger_id()).verify())
                        .is_err()
            }
            Self::ConflictingCommitments(pair) => is_equivocation(pair, eras, |commitment| {
                (commitment.incarnation, commitment.sequence)
            })?,
            Self::ConflictingHeaders(pair) => is_equivocation(pair, eras, |vote| vote.number)?,
            Self::OversizedUpdate { commitment, digest, excess } => {
                eras.verify_signature(commitment)?;
                commitment.body.update_digests.contains(digest)
                    && excess.verify(Domain::UPDATE, &digest.0)?.get_bytes(EXCESS_RANGE).is_ok()
            }
        })
    }

    pub fn compute_digest(&self) -> Digest {
        Digest(const { Domain::new("evidence") }.hash_value(self))
    }

    /// Returns the content of an evidence file. The signatures serve as its checksum.
    pub fn encode_file(&self, ledger_id: LedgerId) -> Vec<u8> {
        encode(&(Self::FILE_MAGIC, FORMAT_VERSION, ledger_id, self))
    }

    /// Decodes and verifies the content of an evidence file, of any size.
    pub fn verify_file(content: &[u8], eras: &EraTable) -> Result<VerifiedEvidence, InvalidData> {
        let Some(rest) = content.strip_prefix(&*encode(&(Self::FILE_MAGIC, FORMAT_VERSION))) else {
            return Err(InvalidData::malformed(
                "file header",
                format!("not an evidence file of format version {FORMAT_VERSION}"),
            ));
        };
        let (ledger_id, evidence): (LedgerId, Self) = decode(rest)?;
        eras.check_ledger_id(ledger_id)?;
        evidence.verify_offence(eras)
    }
}

fn is_equivocation<T: Signable + PartialEq, P: PartialEq>(
    [first, second]: &[Signed<T>; 2],
    eras: &EraTable,
    get_position: impl Fn(&T) -> P,
) -> Result<bool, InvalidData> {
    eras.verify_signature(first)?;
    eras.verify_signature(second)?;
    Ok(first.signer == second.signer
        && get_position(&first.body) == get_position(&second.body)
        && first.body != second.body)
}

/// Evidence that passed [`Evidence::verify`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedEvidence(Box<Evidence>);

impl std::ops::Deref for VerifiedEvidence {
    type Target = Evidence;

    fn deref(&self) -> &Evidence {
        &self.0
    }
}

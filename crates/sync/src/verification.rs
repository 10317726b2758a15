//! Checks of data replies, and the evidence that a failed check yields.

use std::sync::Arc;

use bytes::Bytes;
use quorumsync_types::{
    CheckpointProof, Chunk, ChunkDescriptor, ChunkPosition, ChunkReply, Credential, DataClaim,
    EraTable, Evidence, FeedFrame, Manifest, NodeId, Signed, SignedClaim, Update, UpdateDigest,
    UpdatesReply, VerifiedChunk, VerifiedEvidence, VerifiedWindow,
};
use quorumsync_wire::Codec;

use crate::{Completion, events::DeliveryPath};

/// A reply's content is wrong, which is its sender's fault.
#[derive(Debug)]
pub(crate) enum WrongData {
    Proven(VerifiedEvidence),
    /// No valid signature covers the wrong content.
    Unsigned,
}

impl WrongData {
    fn from_candidate(candidate: Evidence, eras: &EraTable) -> Self {
        candidate.verify(eras).map_or(Self::Unsigned, Self::Proven)
    }
}

/// Checks the root's signature, and that each batch matches the commitment that it names. Returns the
/// digests of the updates of each batch.
pub(crate) fn verify_frame(
    frame: &Signed<FeedFrame>,
    eras: &EraTable,
) -> Result<Vec<Vec<UpdateDigest>>, WrongData> {
    let (server, signature) = (Credential::Authority(frame.signer), frame.signature);
    let update_digests = frame.body.hash_updates();
    let claim = SignedClaim { server, claim: frame.body.compute_claim(&update_digests), signature };
    if claim.claim.is_contradictory() {
        return Err(WrongData::from_candidate(Evidence::WrongUpdates { claim }, eras));
    }
    claim.verify(eras).map(|()| update_digests).map_err(|_| WrongData::Unsigned)
}

/// One checkpoint of a verified window. Cloning is cheap.
#[derive(Clone, Debug)]
pub(crate) struct CertifiedCheckpoint {
    window: VerifiedWindow,
    manifest_index: usize,
}

impl CertifiedCheckpoint {
    pub fn list_in_window(window: &VerifiedWindow) -> impl Iterator<Item = Self> {
        (0..window.manifests().len())
            .map(|manifest_index| Self { window: window.clone(), manifest_index })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.window.manifests()[self.manifest_index]
    }

    pub fn list_chunks(self) -> impl Iterator<Item = ExpectedChunk> {
        (0..self.manifest().chunks.len() as u32)
            .map(move |index| ExpectedChunk { checkpoint: self.clone(), index })
    }
}

/// A certified chunk without its bytes: enough to verify a reply or to prove it wrong.
#[derive(Clone, Debug)]
pub struct ExpectedChunk {
    checkpoint: CertifiedCheckpoint,
    index: u32,
}

impl ExpectedChunk {
    pub fn list_in_window(window: &VerifiedWindow) -> impl Iterator<Item = Self> {
        CertifiedCheckpoint::list_in_window(window).flat_map(CertifiedCheckpoint::list_chunks)
    }

    pub fn position(&self) -> ChunkPosition {
        ChunkPosition { checkpoint: self.checkpoint.manifest().header.number, index: self.index }
    }

    /// Returns which part of its checkpoint this chunk is.
    pub(crate) fn compute_share(&self) -> f64 {
        1.0 / self.checkpoint.manifest().chunks.len() as f64
    }

    pub(crate) fn descriptor(&self) -> &ChunkDescriptor {
        &self.checkpoint.manifest().chunks[self.index as usize]
    }

    pub(crate) fn to_claim(&self) -> DataClaim {
        let header = &self.checkpoint.manifest().header;
        DataClaim::for_verified_chunk(header, self.index, self.descriptor().digest)
    }

    /// Checks the bytes of `reply`. Its signature is verified only if they are wrong.
    fn verify_reply(
        &self,
        reply: ChunkReply,
        codec: &Codec,
        eras: &EraTable,
    ) -> Result<VerifiedChunk, WrongData> {
        let verified = codec
            .decode_chunk(&reply.bytes, self.descriptor().byte_count)
            .and_then(|bytes| Chunk::parse_with_checksum(bytes, reply.checksum))
            .and_then(|chunk| VerifiedChunk::new(self.position(), self.descriptor(), chunk));
        verified.map_err(|_| {
            let (window, manifest) = (&self.checkpoint.window, self.checkpoint.manifest());
            let number = manifest.header.number;
            let proof = CheckpointProof::build(number, window.manifests(), window.certificate());
            let candidate = Evidence::WrongChunk {
                claim: reply.claim,
                checkpoint: Box::new(proof),
                descriptors: manifest.chunks.clone(),
            };
            WrongData::from_candidate(candidate, eras)
        })
    }
}

/// A reply with the chunk that it should hold.
#[derive(Debug)]
pub(crate) struct ReceivedChunk {
    pub peer: NodeId,
    pub reply: ChunkReply,
    /// The size of `reply` on the link.
    pub byte_count: usize,
    pub expected: ExpectedChunk,
    pub path: DeliveryPath,
}

impl ReceivedChunk {
    pub fn verify(self, codec: &Codec, eras: &EraTable) -> CheckedChunk {
        let result = self.expected.verify_reply(self.reply.clone(), codec, eras);
        let smaller_payload = (result.as_ref().ok())
            .and_then(|chunk| codec.remove_genesis_keys(&self.reply.bytes, chunk.bytes()));
        CheckedChunk { received: self, result, smaller_payload }
    }
}

/// A reply with the result of its verification.
#[derive(Debug)]
pub struct CheckedChunk {
    pub(crate) received: ReceivedChunk,
    pub(crate) result: Result<VerifiedChunk, WrongData>,
    /// What to relay instead of the received payload.
    pub(crate) smaller_payload: Option<Bytes>,
}

/// Chunk replies to decode and hash. That takes about a millisecond of CPU time, and never blocks.
#[derive(Debug)]
pub struct VerificationBatch {
    pub(crate) chunks: Vec<ReceivedChunk>,
    pub(crate) codec: Codec,
    pub(crate) eras: Arc<EraTable>,
}

impl VerificationBatch {
    pub fn run(self) -> Completion {
        let chunks = self.chunks.into_iter().map(|chunk| chunk.verify(&self.codec, &self.eras));
        Completion::Verified(chunks.collect())
    }
}

/// Checks that the bodies of `reply` are the updates that one of `pulls` names, in order. Returns
/// them with the index of that pull.
pub(crate) fn verify_updates_reply(
    reply: UpdatesReply,
    pulls: &[Vec<UpdateDigest>],
    eras: &EraTable,
) -> Result<(usize, Vec<Update>), WrongData> {
    let digests: Vec<_> = reply.bodies.iter().map(|body| UpdateDigest::compute(body)).collect();
    if let Some(index) = pulls.iter().position(|pull| *pull == digests)
        && let Ok(updates) = reply.bodies.into_iter().map(Update::parse).collect()
    {
        return Ok((index, updates));
    }
    Err(WrongData::from_candidate(Evidence::WrongUpdates { claim: reply.claim }, eras))
}

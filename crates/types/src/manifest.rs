//! Checkpoint metadata, and runs of it that one certificate covers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, CheckpointHeader, CheckpointNumber, Chunk, ChunkDescriptor, ChunkPosition, Cut,
    EraTable, EraTransition, InvalidData, VerifiedCertificate, VerifiedChunk,
    compute_chunk_list_root, encoded_len, require_match,
};

/// The most manifests in a window.
pub const MAX_WINDOW_MANIFESTS: usize = 256;
/// The largest total encoded size of a window's manifests.
pub const MAX_WINDOW_BYTES: usize = 4 << 20;

/// Everything of a checkpoint except the bytes of its chunks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub header: CheckpointHeader,
    pub chunks: Vec<ChunkDescriptor>,
    pub cut: Cut,
}

impl Manifest {
    /// Checks the chunk list and the cut against the header.
    pub fn check_roots(&self) -> Result<(), InvalidData> {
        let header = &self.header;
        require_match(
            compute_chunk_list_root(&self.chunks) == header.chunk_list_root,
            "chunk list",
            header.number,
        )?;
        require_match(self.cut.compute_digest() == header.cut_digest, "cut", header.number)
    }

    pub fn count_chunk_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.byte_count as usize).sum()
    }

    /// Iterates over the descriptors with their positions.
    pub fn positions(&self) -> impl Iterator<Item = (ChunkPosition, &ChunkDescriptor)> {
        let checkpoint = self.header.number;
        (0..).map(move |index| ChunkPosition { checkpoint, index }).zip(&self.chunks)
    }

    /// Checks that `chunks` are this checkpoint's whole payload.
    pub fn verify_chunks(&self, chunks: Vec<Chunk>) -> Result<Vec<VerifiedChunk>, InvalidData> {
        require_match(chunks.len() == self.chunks.len(), "chunk count", self.header.number)?;
        self.positions()
            .zip(chunks)
            .map(|((position, descriptor), chunk)| VerifiedChunk::new(position, descriptor, chunk))
            .collect()
    }
}

/// Consecutive manifests with the certificate of the last.
///
/// Every suffix of a valid window is valid, so a replica that stores whole windows can serve one
/// from any checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestWindow {
    pub manifests: Vec<Manifest>,
    pub certificate: Certificate,
}

impl ManifestWindow {
    pub fn verify(self, eras: &EraTable) -> Result<VerifiedWindow, InvalidData> {
        VerifiedWindow::new(self.manifests, self.certificate.verify(eras)?, eras)
    }
}

/// One or more consecutive manifests of certified checkpoints. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedWindow {
    manifests: Arc<[Manifest]>,
    certificate: VerifiedCertificate,
}

impl VerifiedWindow {
    /// Verifies `manifests` against the certificate of the last one.
    pub fn new(
        manifests: Vec<Manifest>,
        certificate: VerifiedCertificate,
        eras: &EraTable,
    ) -> Result<Self, InvalidData> {
        let byte_count: usize = manifests.iter().map(encoded_len).sum();
        let within_limits =
            manifests.len() <= MAX_WINDOW_MANIFESTS && byte_count <= MAX_WINDOW_BYTES;
        let Some((last, ancestors)) = manifests.split_last().filter(|_| within_limits) else {
            let detail = format!("{} manifests in {byte_count} bytes", manifests.len());
            return Err(InvalidData::malformed("window size", detail));
        };
        require_match(last.header == certificate.header, "last header", certificate.header.number)?;
        certificate.verify_ancestors(ancestors.iter().map(|manifest| &manifest.header), eras)?;
        manifests.iter().try_for_each(Manifest::check_roots)?;
        Ok(Self { manifests: manifests.into(), certificate })
    }

    pub fn manifests(&self) -> &[Manifest] {
        &self.manifests
    }

    pub fn certificate(&self) -> &VerifiedCertificate {
        &self.certificate
    }

    pub fn first_number(&self) -> CheckpointNumber {
        self.manifests[0].header.number
    }

    pub fn last_number(&self) -> CheckpointNumber {
        self.certificate.header.number
    }

    /// Returns the transition to the next era, if the last checkpoint closes its own.
    pub fn find_transition(&self) -> Option<EraTransition> {
        let next = self.manifests.last()?.cut.closure.as_ref()?.get_next().clone();
        Some(EraTransition { certificate: self.certificate.to_certificate(), next })
    }

    pub fn to_window(&self) -> ManifestWindow {
        ManifestWindow {
            manifests: self.manifests.to_vec(),
            certificate: self.certificate.to_certificate(),
        }
    }
}

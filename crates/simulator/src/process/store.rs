//! The two stores on which a sync task can run.

use quorumsync_node::sync::SyncExecutor;
use quorumsync_storage::{EvidenceStore, StorageError, StoreReader};
use quorumsync_sync::{Completion, Job};
use quorumsync_types::VerifiedChunk;

use crate::SizeOnlyStore;

pub(crate) enum Store {
    Real(Box<RealStore>),
    SizeOnly(Box<SizeOnlyStore>),
}

/// The product's store, on a disk in memory.
pub struct RealStore {
    pub reader: StoreReader,
    pub evidence: EvidenceStore,
    pub executor: SyncExecutor,
}

impl Store {
    pub fn execute_job(&mut self, job: Job) -> Result<Completion, StorageError> {
        match self {
            Self::Real(store) => store.executor.execute(job),
            Self::SizeOnly(store) => Ok(store.execute_job(job)),
        }
    }

    /// Returns the bytes for which `chunks` are charged.
    pub fn measure_chunks(&self, chunks: &[VerifiedChunk]) -> usize {
        let measure_chunk = |chunk: &VerifiedChunk| match self {
            Self::Real(_) => chunk.bytes().len(),
            Self::SizeOnly(store) => store.measure_chunk(chunk),
        };
        chunks.iter().map(measure_chunk).sum()
    }
}

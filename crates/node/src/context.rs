//! What all tasks of a node share.

use std::sync::Arc;

use quorumsync_storage::{DataDirectory, EraStore, EvidenceStore, StoreReader};
use quorumsync_transport::Outbound;
use quorumsync_types::{EraTable, Genesis, Identity};
use quorumsync_wire::Codec;

use crate::{Settings, archive::ArchiveSource};

/// A running node's identity, storage and network.
pub struct NodeContext {
    pub settings: Settings,
    pub genesis: Arc<Genesis>,
    pub eras: Arc<EraTable>,
    pub identity: Arc<Identity>,
    pub codec: Codec,
    pub directory: DataDirectory,
    pub store: StoreReader,
    /// Only on a node with an archive.
    pub archive_source: Option<Arc<ArchiveSource>>,
    /// `storage.start_from_snapshot`, which applies to an authority only while it is fenced.
    pub starts_from_snapshot: bool,
    pub evidence: EvidenceStore,
    pub era_store: EraStore,
    /// Knows the address of every authority.
    pub outbound: Arc<dyn Outbound>,
}

//! What a sync machine knows at its start.

use std::{num::NonZeroU64, sync::Arc};

use quorumsync_types::{Committee, Contact, Identity, MirrorId, Parameters};

/// The fixed inputs of a [`crate::SyncMachine`].
#[derive(Clone, Debug)]
pub struct SyncConfig {
    pub committee: Arc<Committee>,
    pub parameters: Parameters,
    pub genesis_account_count: u64,
    /// Also decides the role.
    pub identity: Arc<Identity>,
    pub contact: Contact,
    /// Mirrors, with their addresses, that are peers whatever the authorities list.
    pub static_peers: Vec<(MirrorId, String)>,
    /// Caps the replies to data requests of all peers together.
    pub served_bytes_per_second: Option<NonZeroU64>,
    /// Must differ at each start, because probe nonces derive from it.
    pub seed: [u8; 32],
}

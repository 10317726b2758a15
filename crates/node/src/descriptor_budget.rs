//! Divides the limit on open files among all of its users.
//!
//! Files and the connections of authorities have fixed reserves. Clients, mirrors and unauthenticated
//! peers each have a part of the rest, so no mix of them can make an `open` or an `accept` fail.

use quorumsync_transport::DESCRIPTORS_PER_AUTHORITY;

use crate::NodeError;

/// Storage, listeners, the main event loop and name resolution.
const PROCESS_DESCRIPTORS: usize = 192;
/// An HTTP thread's event loop, and the files of one read for a client.
const DESCRIPTORS_PER_CORE: usize = 8;
const MIN_SHARED_DESCRIPTORS: usize = 64;
const MAX_HTTP_CONNECTIONS: usize = 16_384;

pub(crate) struct DescriptorBudget {
    pub max_http_connections: usize,
    /// For mirrors and unauthenticated peers.
    pub shared_peer_descriptor_count: usize,
}

impl DescriptorBudget {
    pub fn new(limit: usize, authority_count: usize, core_count: usize) -> Result<Self, NodeError> {
        let reserved_count = PROCESS_DESCRIPTORS
            + core_count * DESCRIPTORS_PER_CORE
            + authority_count * DESCRIPTORS_PER_AUTHORITY;
        let required = reserved_count + MIN_SHARED_DESCRIPTORS;
        if limit < required {
            return Err(NodeError::OpenFileLimit { limit, required });
        }
        let shared_count = limit - reserved_count;
        let max_http_connections = MAX_HTTP_CONNECTIONS.min(shared_count / 2);
        Ok(Self {
            max_http_connections,
            shared_peer_descriptor_count: shared_count - max_http_connections,
        })
    }
}

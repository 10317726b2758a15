//! The reasons to refuse a start, which are checked before the data directory changes.

use std::{io, net::SocketAddr};

use quorumsync_storage::{DataDirectory, EvidenceStore, HistoryFiles, inspect_store};
use quorumsync_transport::{TransportError, create_socket};

use crate::{Node, NodeError, authority, files};

pub(crate) fn check_data_directory(
    node: &Node,
    directory: &DataDirectory,
) -> Result<HistoryFiles, NodeError> {
    let files = inspect_store(directory)?;
    EvidenceStore::check_directory(directory)?;
    if node.identity.node_id().is_authority() {
        authority::check_logs(directory)?;
        if let Some(oldest_checkpoint) = files.get_pruned_through().to_oldest_held()
            && node.settings.archive.is_none()
        {
            let path = node.settings.data_directory.clone();
            return Err(NodeError::PrunedHistory { path, oldest_checkpoint });
        }
    }
    Ok(files)
}

/// Checks the addresses and the file that the node's tasks use only after the store is open.
pub(crate) fn check_resources(node: &Node) -> Result<(), NodeError> {
    let address = node.settings.peer_address;
    check_address(address).map_err(|error| TransportError::Listen { address, error })?;
    let address = node.settings.http_address;
    check_address(address).map_err(|error| NodeError::Listen { address, error })?;
    if node.identity.node_id().is_authority() {
        files::check_accounts(&node.settings.accounts, &node.genesis)?;
    }
    Ok(())
}

/// It does not listen, since connections would then wait for the whole replay.
fn check_address(address: SocketAddr) -> io::Result<()> {
    create_socket(address)?.bind(address)
}

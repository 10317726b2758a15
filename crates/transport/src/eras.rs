//! Makes addresses and privileges follow the newest era, and fetches eras without a credential.

use std::{net::IpAddr, sync::Arc};

use quorumsync_types::{EraNumber, EraTable, SecretKey};
use tokio::net::lookup_host;

use crate::{
    ConnectionError, PeerFailure, dialer::connect_socket, handshake::request_eras,
    transport::Endpoint,
};

impl Endpoint {
    /// Applies the newest era now, and each later one on the thread that appends it.
    pub fn follow_eras(self: &Arc<Self>) {
        let endpoint = Arc::downgrade(self);
        self.eras.add_observer(move |_| endpoint.upgrade().iter().for_each(|it| it.apply_era()));
        self.apply_era();
    }

    fn apply_era(&self) {
        let mut applied_number = self.applied_era.lock();
        let era = self.eras.get_current();
        self.descriptors.apply_era(era);
        self.authority_sources.lock().retain(|&node, _| era.is_listed(node));
        self.peers.replace_outdated_links().iter().for_each(|link| link.close());
        if era.number() == EraNumber::GENESIS {
            return;
        }
        // The members of the previous era may be the only holders of its last checkpoints.
        for recent in self.eras.iter().skip(1).rev().take(2).rev() {
            for authority in recent.descriptor.iter_authorities() {
                for link in self.peers.add_peer(authority.index.into()) {
                    link.set_address(authority.address.clone());
                }
            }
        }
        let mut earlier = self.eras.iter().skip(applied_number.0 as usize);
        if earlier.any(|it| it.descriptor.operator_keys != era.descriptor.operator_keys) {
            self.peers.list_links().iter().for_each(|link| link.disconnect_uncertified(&self.eras));
        }
        *applied_number = era.number();
    }
}

/// Adds to `eras` those that the node at `address` has beyond them. Neither side has to know the
/// other's key, so this serves a node whose own key is in no era that it knows.
pub async fn fetch_eras(
    key: &SecretKey,
    eras: &EraTable,
    source_address: Option<IpAddr>,
    address: &str,
) -> Result<(), PeerFailure> {
    let mut result = Ok(());
    let addresses = lookup_host(address).await.map_err(ConnectionError::Unresolvable);
    for address in addresses.map_err(|error| error.to_failure())? {
        let connect = || connect_socket(source_address, address);
        result = request_eras(key, eras, connect).await;
        if result.is_ok() {
            break;
        }
    }
    result.map_err(|error| error.to_failure())
}

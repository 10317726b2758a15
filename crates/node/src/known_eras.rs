//! The eras that a node knows before it starts.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use quorumsync_storage::{DataDirectory, EraStore, StorageError, file_system::ReadOnlyFileSystem};
use quorumsync_transport::{PeerFailure, fetch_eras};
use quorumsync_types::{EraTable, SecretKey};
use tokio::time::{sleep, timeout};

use crate::Settings;

/// Allows for a connection attempt and a handshake with a peer that is far away.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Adds the eras of the data directory at `path`, without a lock or a write, and without trusting
/// it. Whoever opens the directory later reports why it is unusable.
pub fn load_stored_eras(path: &Path, eras: &EraTable) -> Result<(), StorageError> {
    let file_system = ReadOnlyFileSystem::open(path).ok();
    let open_directory = |it| DataDirectory::open(Arc::new(it), eras.ledger_id()).ok();
    let directory = file_system.and_then(open_directory);
    directory.map_or(Ok(()), |directory| EraStore::read_eras(&directory, eras))
}

/// Asks every known address for later eras, until `is_sufficient` holds or the timeout ends.
pub(crate) async fn fetch_missing_eras(
    settings: &Settings,
    key: &SecretKey,
    eras: &EraTable,
    is_sufficient: impl Fn() -> bool,
) {
    let listed = eras.get_current().descriptor.iter_authorities().map(|it| &it.address);
    let static_peers = settings.sync.peers.iter().map(|peer| &peer.address);
    let addresses = listed.chain(&settings.authority_addresses).chain(static_peers);
    let failures = Mutex::new(BTreeMap::new());
    let fetch_from = async |address: &String| {
        loop {
            match fetch_eras(key, eras, settings.source_address, address).await {
                Ok(()) if is_sufficient() => return,
                Ok(()) => failures.lock().remove(address),
                Err(PeerFailure { detail, .. }) => failures.lock().insert(address.clone(), detail),
            };
            sleep(RETRY_DELAY).await;
        }
    };
    let mut fetches = FuturesUnordered::from_iter(
        addresses.filter(|address| !address.is_empty()).map(fetch_from),
    );
    let fetch_all = async { while !is_sufficient() && fetches.next().await.is_some() {} };
    if timeout(FETCH_TIMEOUT, fetch_all).await.is_err() {
        for (address, detail) in failures.lock().iter() {
            tracing::warn!(address, detail, "cannot fetch later eras");
        }
    }
}

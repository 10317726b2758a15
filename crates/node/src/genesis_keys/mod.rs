//! Loads the genesis keys, which authorities need for admission, and which let peers omit signer keys
//! from what they send.

#[cfg(target_os = "linux")]
mod pinned_keys;

use std::{path::Path, thread};

use quorumsync_types::{Genesis, GenesisKeys, PublicKey};
use quorumsync_wire::Codec;

use crate::{NodeError, files, memory_budget::MemoryBudget};

/// The keys of 16.7 million accounts. They save 5% of the bytes of typical updates.
const MAX_KEY_BYTES: u64 = 512 << 20;

/// Returns the verified keys of the accounts file at `path`. They are its pages in the page cache if
/// the kernel protects those. Otherwise they are a copy, which follows a call of `prepare_copy`.
fn load_keys_with(
    path: &Path,
    genesis: &Genesis,
    prepare_copy: impl FnOnce(),
) -> Result<GenesisKeys, NodeError> {
    #[cfg(target_os = "linux")]
    match pinned_keys::map_keys(path, genesis) {
        Ok(keys) => return Ok(keys),
        Err(error) => tracing::info!(%error, "copying the key column instead of mapping it"),
    }
    prepare_copy();
    files::read_genesis_keys(path, genesis).map(GenesisKeys::from)
}

pub(crate) fn load_keys(path: &Path, genesis: &Genesis) -> Result<GenesisKeys, NodeError> {
    load_keys_with(path, genesis, || {})
}

/// Gives a mirror's codec the keys, unless they take more than half of what they leave of `memory`.
///
/// Returns at once. Peers send the keys with the updates until the load ends, and for ever if it fails.
pub(crate) fn start_loading(path: &Path, genesis: &Genesis, codec: &Codec, memory: MemoryBudget) {
    let account_count = genesis.account_count;
    let byte_count = account_count * size_of::<PublicKey>() as u64;
    if byte_count > MAX_KEY_BYTES.min(memory.get_byte_count() / 2) {
        tracing::info!(account_count, "the genesis keys are too large to hold, so peers send them");
        return;
    }
    let (path, genesis, codec) = (path.to_owned(), genesis.clone(), codec.clone());
    // A copy takes more CPU time than a download can spare.
    let lower_priority = || {
        #[cfg(target_os = "linux")]
        crate::process_limits::lower_thread_priority();
    };
    // The runtime's shutdown would wait for one of its own threads.
    thread::spawn(move || match load_keys_with(&path, &genesis, lower_priority) {
        Ok(keys) => {
            codec.set_genesis_keys(keys);
            tracing::info!(account_count, "loaded the genesis keys");
        }
        Err(error) => tracing::warn!(%error, "cannot load the genesis keys, so peers send them"),
    });
}

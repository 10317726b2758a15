//! Loads a mirror's copy of the genesis keys, which lets peers omit them from what they send.

use std::{sync::Arc, thread};

use quorumsync_types::PublicKey;

use crate::{NodeContext, files, memory_budget::MemoryBudget};

/// The keys of 16.7 million accounts. They save 5% of the bytes of typical updates.
const MAX_KEY_BYTES: u64 = 512 << 20;

/// The keys may take at most half of what they leave of `memory`.
///
/// Returns at once. Peers send the keys with the updates until the load ends, and for ever if it fails.
pub(crate) fn start_loading(context: &NodeContext, memory: MemoryBudget) {
    let account_count = context.genesis.account_count;
    let byte_count = account_count * size_of::<PublicKey>() as u64;
    if byte_count > MAX_KEY_BYTES.min(memory.get_byte_count() / 2) {
        tracing::info!(account_count, "the genesis keys are too large to hold, so peers send them");
        return;
    }
    let (path, genesis) = (context.settings.accounts.clone(), context.genesis.clone());
    let codec = context.codec.clone();
    // The runtime's shutdown would wait for one of its own threads.
    thread::spawn(move || {
        #[cfg(target_os = "linux")]
        crate::process_limits::lower_thread_priority();
        match files::read_genesis_keys(&path, &genesis) {
            Ok(keys) => {
                codec.set_genesis_keys(Arc::new(keys));
                tracing::info!(account_count, "loaded the genesis keys");
            }
            Err(error) => {
                tracing::warn!(%error, "cannot load the genesis keys, so peers send them")
            }
        }
    });
}

//! The CPU time of a replica's work, on one AMD EPYC core. journal/simulator.md has the sources.
//!
//! The constants are in nanoseconds. Those per update are charged for each [`UPDATE_BYTES`].

use std::time::Duration;

use quorumsync_types::{Envelope, FreshnessMessage, Message, NetworkEvent, SyncMessage};

const UPDATE_BYTES: u64 = 512;
/// Encryption or decryption, with the kernel's copies.
const TLS_PER_UPDATE: u64 = 220;
const CHUNK_HASH_PER_UPDATE: u64 = 160;
/// Hashing one update by itself, for reconciliation.
const DIGEST_PER_UPDATE: u64 = 958;
/// Log write, execution and index.
const STORE_PER_UPDATE: u64 = 220 + 110 + 80;
/// Reading, checking and signing a chunk.
const READ_PER_UPDATE: u64 = 140;
/// Two changed balances.
const STATE_ROOT_PER_UPDATE: u64 = 600;
const STATE_ROOT_PER_ACCOUNT: u64 = 3;
/// Loading a snapshot or genesis, and building the state from it.
const STATE_LOAD_PER_ACCOUNT: u64 = 53;
const PROCESS_START: u64 = 20_000_000;
const SIGNATURE_CHECK: u64 = 40_000;
const BATCHED_SIGNATURE_CHECK: u64 = 22_000;
/// A system call and the wake-up of a task.
const MESSAGE: u64 = 5_000;
const HANDSHAKE: u64 = 300_000;
pub(crate) const ADVANCE: Duration = Duration::from_micros(20);

fn scale_to_bytes(cost_per_update: u64, byte_count: usize) -> Duration {
    Duration::from_nanos(cost_per_update * byte_count as u64 / UPDATE_BYTES)
}

pub(crate) fn estimate_start_up(account_count: u64) -> Duration {
    Duration::from_nanos(PROCESS_START) + estimate_state_load(account_count)
}

pub(crate) fn estimate_state_load(account_count: u64) -> Duration {
    Duration::from_nanos(STATE_LOAD_PER_ACCOUNT * account_count)
}

pub(crate) fn estimate_sending(byte_count: usize) -> Duration {
    Duration::from_nanos(MESSAGE) + scale_to_bytes(TLS_PER_UPDATE, byte_count)
}

/// Includes the verification of a message.
pub(crate) fn estimate_event(event: &NetworkEvent) -> Duration {
    use SyncMessage::{Chunk, Feed, Frames, SnapshotPart, Updates, Window};
    let Envelope { message, byte_count, .. } = match event {
        NetworkEvent::Connected { .. } => return Duration::from_nanos(HANDSHAKE),
        NetworkEvent::Disconnected { .. } | NetworkEvent::Receiving { .. } => {
            return Duration::from_nanos(MESSAGE);
        }
        NetworkEvent::Received(envelope) => envelope,
    };
    let (fixed, per_update) = match message {
        Message::Sync(Chunk(_) | SnapshotPart { .. }) => (0, CHUNK_HASH_PER_UPDATE),
        Message::Sync(Feed(_) | Frames { .. } | Updates(_)) => {
            (SIGNATURE_CHECK, DIGEST_PER_UPDATE + CHUNK_HASH_PER_UPDATE)
        }
        Message::Sync(Window(window)) => {
            let signature_count = window.certificate.signatures.len() as u64;
            (signature_count * BATCHED_SIGNATURE_CHECK, CHUNK_HASH_PER_UPDATE)
        }
        Message::Freshness(FreshnessMessage::Reply(reply)) => {
            let signature_count = reply.statements.iter_statements(reply.leaf).count() as u64;
            (signature_count * BATCHED_SIGNATURE_CHECK, 0)
        }
        _ => (0, 0),
    };
    Duration::from_nanos(MESSAGE + fixed) + scale_to_bytes(TLS_PER_UPDATE + per_update, *byte_count)
}

pub(crate) fn estimate_storing(byte_count: usize) -> Duration {
    scale_to_bytes(STORE_PER_UPDATE, byte_count)
}

pub(crate) fn estimate_reading(byte_count: usize) -> Duration {
    scale_to_bytes(READ_PER_UPDATE, byte_count)
}

pub(crate) fn estimate_digests(byte_count: usize) -> Duration {
    scale_to_bytes(DIGEST_PER_UPDATE, byte_count)
}

/// The state root after `byte_count` bytes of updates, which costs at most a rebuild of the tree.
pub(crate) fn estimate_commit(byte_count: usize, account_count: u64) -> Duration {
    let rebuild = Duration::from_nanos(STATE_ROOT_PER_ACCOUNT * account_count);
    scale_to_bytes(STATE_ROOT_PER_UPDATE, byte_count).min(rebuild)
}

/// Returns the bytes per second that `cores` can download and store as chunks, beside a feed of
/// `live_rate` bytes per second.
pub(crate) fn compute_spare_rate(cores: f64, live_rate: f64) -> f64 {
    let to_seconds_per_byte = |per_update: u64| per_update as f64 * 1e-9 / UPDATE_BYTES as f64;
    let chunk_cost = TLS_PER_UPDATE + CHUNK_HASH_PER_UPDATE + STORE_PER_UPDATE;
    let feed_cost = chunk_cost + DIGEST_PER_UPDATE + STATE_ROOT_PER_UPDATE;
    let spare_cores = cores - live_rate * to_seconds_per_byte(feed_cost);
    // One thread stores.
    let store_rate = 1.0 / to_seconds_per_byte(STORE_PER_UPDATE) - live_rate;
    store_rate.min(spare_cores / to_seconds_per_byte(chunk_cost))
}

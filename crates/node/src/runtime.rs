//! The runtime of a node, whose workers can postpone their wake-ups.
//!
//! During a bulk download a message arrives about every 300 us. Each would wake a worker, which on a
//! virtual machine costs more than the message does. See journal/herd-rate.md.

use std::{
    io,
    num::NonZero,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use tokio::runtime::{Builder, Handle, Runtime};

use crate::clock::read_clock;

/// The monotonic time, in nanoseconds, before which an idle worker polls no socket.
static BATCH_END_NS: AtomicU64 = AtomicU64::new(0);

/// Creates the runtime for the one node of a process.
///
/// A mirror gives it half of the cores. Its connections and its sync task need little more than one,
/// and each further worker is woken whenever two tasks are ready. See journal/mirror-cpu.md.
pub fn create_runtime(is_mirror: bool) -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    if is_mirror {
        builder.worker_threads((count_cores() / 2).max(1));
    }
    builder.enable_all().on_thread_park(sleep_until_batch_end).build()
}

/// Tells whether the current runtime has fewer workers than there are cores.
pub(crate) fn has_spare_cores() -> bool {
    count_cores() > Handle::current().metrics().num_workers()
}

/// Returns the number of cores at the first call, since later threads may be confined to fewer.
pub(crate) fn count_cores() -> usize {
    static CORE_COUNT: OnceLock<usize> = OnceLock::new();
    *CORE_COUNT.get_or_init(|| thread::available_parallelism().map_or(1, NonZero::get))
}

/// Lets network events accumulate until the monotonic time `batch_end`.
pub(crate) fn postpone_wake_ups(batch_end: Duration) {
    BATCH_END_NS.store(batch_end.as_nanos() as u64, Ordering::Relaxed);
}

/// Like [`postpone_wake_ups`] for `interval` from now, unless a batch is open already.
pub(crate) fn begin_batch(interval: Duration) {
    let now = read_clock().monotonic;
    if BATCH_END_NS.load(Ordering::Relaxed) <= now.as_nanos() as u64 {
        postpone_wake_ups(now + interval);
    }
}

fn sleep_until_batch_end() {
    let batch_end = Duration::from_nanos(BATCH_END_NS.load(Ordering::Relaxed));
    if let Some(duration) = batch_end.checked_sub(read_clock().monotonic) {
        thread::sleep(duration);
    }
}

//! The operating system's limits for this process.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Huge pages speed up random access to a large balance column, but cost each process about 100 MiB.
/// A column that fits in the cache gains little from them. See journal/catch-up.md.
#[cfg(target_os = "linux")]
pub(crate) fn limit_huge_pages(account_count: u64) {
    const MAX_SMALL_ACCOUNT_COUNT: u64 = 1 << 20;
    if account_count <= MAX_SMALL_ACCOUNT_COUNT
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
}

/// Leaves the calling thread little more than the CPU time that no other wants.
#[cfg(target_os = "linux")]
pub(crate) fn lower_thread_priority() {
    const MAX_NICE_VALUE: i32 = 19;
    let thread = Some(rustix::thread::gettid());
    if let Err(error) = rustix::process::setpriority_process(thread, MAX_NICE_VALUE) {
        tracing::debug!(%error, "cannot lower the thread's priority");
    }
}

/// Raises the soft limit on open files to the hard limit, and returns the limit in force.
pub fn raise_open_file_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into()) as usize
}

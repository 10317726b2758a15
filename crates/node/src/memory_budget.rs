//! Sizes a node's buffers to the memory that it may use.

use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// Two copies of a balance, and a key.
const BYTES_PER_ACCOUNT: u64 = 48;
/// Less would not hold a few checkpoints.
const MIN_BUFFER_BYTES: u64 = 32 << 20;

/// The memory that the accounts leave for buffers.
#[derive(Clone, Copy, Debug)]
pub struct MemoryBudget {
    byte_count: u64,
}

impl MemoryBudget {
    /// Reads the machine's memory, and the limits of this process's control groups and data segment.
    pub fn measure(account_count: u64) -> Self {
        let (mut system, id) = (System::new(), sysinfo::Pid::from_u32(std::process::id()));
        system.refresh_memory();
        let details = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), false, details);
        // A container may see its own group as the root, under another path than the process has.
        let groups =
            [system.process(id).and_then(|own| own.cgroup_limits()), system.cgroup_limits()];
        let limits = groups.into_iter().flatten().map(|limits| limits.total_memory);
        let limits = limits.chain(getrlimit(Resource::Data).current);
        Self::from_limit(limits.fold(system.total_memory(), u64::min), account_count)
    }

    fn from_limit(limit_bytes: u64, account_count: u64) -> Self {
        Self { byte_count: limit_bytes.saturating_sub(account_count * BYTES_PER_ACCOUNT) }
    }

    pub fn get_byte_count(self) -> u64 {
        self.byte_count
    }

    /// Returns `preferred_bytes`, or less if that exceeds a fifth of the budget.
    pub fn fit_buffer(self, preferred_bytes: usize) -> usize {
        preferred_bytes.min((self.byte_count / 5).max(MIN_BUFFER_BYTES) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_shrink_with_the_memory_that_accounts_leave() {
        let fit_mib = |limit_mib: u64| {
            MemoryBudget::from_limit(limit_mib << 20, 10_000_000).fit_buffer(384 << 20) >> 20
        };
        assert_eq!([8192, 1024, 256].map(fit_mib), [384, 113, 32]);
    }

    #[test]
    fn the_measured_limit_is_plausible() {
        assert!((64 << 20..1 << 50).contains(&MemoryBudget::measure(0).byte_count));
    }
}

//! What a client remembers about authorities between submissions.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use tokio::time::Instant;

const SUSPICION_PERIOD: Duration = Duration::from_secs(300);

/// The authorities that took updates and gave no receipt in time. The worst are tried last, so
/// one that drops updates delays a client a few times instead of at every n-th submission.
#[derive(Debug, Default)]
pub(super) struct Suspects {
    /// The number of consecutive timeouts, and the time of the last.
    timeouts: BTreeMap<usize, (u64, Instant)>,
}

impl Suspects {
    pub fn record_timeout(&mut self, authority: usize) {
        let count = self.timeouts.get(&authority).map_or(0, |&(count, _)| count);
        self.timeouts.insert(authority, (count + 1, Instant::now()));
    }

    pub fn record_success(&mut self, authority: usize) {
        self.timeouts.remove(&authority);
    }

    /// A stalled ledger makes every authority time out, so at most `max_faulty` are listed.
    pub fn list_worst(&mut self, max_faulty: usize) -> Vec<usize> {
        self.timeouts.retain(|_, (_, timed_out_at)| timed_out_at.elapsed() < SUSPICION_PERIOD);
        let mut authorities: Vec<_> = self.timeouts.keys().copied().collect();
        authorities.sort_by_key(|authority| Reverse(self.timeouts[authority]));
        authorities.truncate(max_faulty);
        authorities
    }
}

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
    /// The send time of the newest request that each authority answered with receipts.
    newest_saves: BTreeMap<usize, Instant>,
}

impl Suspects {
    pub fn record_timeout(&mut self, authority: usize) {
        let count = self.timeouts.get(&authority).map_or(0, |&(count, _)| count);
        self.timeouts.insert(authority, (count + 1, Instant::now()));
    }

    /// A late receipt excuses no timeout: `authority` may have waited for another to save the updates.
    pub fn record_success(&mut self, authority: usize, sent_at: Instant, timeout: Duration) {
        let newest = self.newest_saves.entry(authority).or_insert(sent_at);
        *newest = sent_at.max(*newest);
        if sent_at.elapsed() < timeout {
            self.timeouts.remove(&authority);
        }
    }

    /// Whether `authority` has saved updates that were sent to it after `time`.
    pub fn has_saved_since(&self, authority: usize, time: Instant) -> bool {
        self.newest_saves.get(&authority) > Some(&time)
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

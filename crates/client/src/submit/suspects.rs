//! What a client remembers about authorities between submissions.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

const SUSPICION_PERIOD: Duration = Duration::from_secs(300);

/// The authorities that most recently took updates and gave no receipt in time. They are tried
/// last, so one that drops updates delays a client once instead of at every n-th submission.
#[derive(Debug)]
pub(super) struct Suspects {
    /// Oldest first, each with the end of its suspicion.
    entries: VecDeque<(usize, Instant)>,
    /// A stalled ledger makes every authority time out, and must not make all of them suspects.
    capacity: usize,
}

impl Suspects {
    pub fn new(authority_count: usize) -> Self {
        Self { entries: VecDeque::new(), capacity: authority_count / 2 }
    }

    pub fn insert(&mut self, authority: usize) {
        self.entries.retain(|&(other, _)| other != authority);
        self.entries.push_back((authority, Instant::now() + SUSPICION_PERIOD));
        if self.entries.len() > self.capacity {
            self.entries.pop_front();
        }
    }

    pub fn contains(&self, authority: usize) -> bool {
        self.entries.iter().any(|&(other, until)| other == authority && Instant::now() < until)
    }
}

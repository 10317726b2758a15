//! What a server remembers of one client, and the weight that follows from it.

use std::time::Duration;

use quorumsync_types::{MAX_WINDOW_BYTES, NodeId, TokenBucket};

use super::{corrections::Corrections, request_history::RequestHistory};
use crate::{state::State, tuning::TUNING};

/// It outlives connections and subscriptions, so that new ones reset nothing.
#[derive(Debug)]
pub(super) struct Client {
    pub history: RequestHistory,
    pub corrections: Corrections,
    /// A client needs the ledger once, so endless requests cannot use up the idle capacity.
    quota_bytes: u64,
    excess: TokenBucket,
}

impl Client {
    pub fn new(state: &State) -> Self {
        let excess_rate = state.config.eras.get_current().parameters.stream_byte_rate;
        Self {
            history: RequestHistory::new(),
            corrections: Corrections::default(),
            quota_bytes: 0,
            excess: TokenBucket::new(excess_rate, MAX_WINDOW_BYTES as u64),
        }
    }

    pub fn record_reply(&mut self, state: &State, byte_count: u64) {
        let (now, header) = (state.now(), &state.progress.verified);
        self.quota_bytes += byte_count;
        let ledger_bytes = header.cumulative_byte_count + header.number.0 * TUNING.min_cost_bytes;
        if self.quota_bytes / u64::from(TUNING.tolerance_factor)
            > ledger_bytes + header.account_count * size_of::<u64>() as u64
        {
            self.excess.charge(now, byte_count);
        }
    }

    pub fn renew_quota(&mut self) {
        self.quota_bytes = 0;
    }

    pub fn get_quota_time(&self) -> Duration {
        self.excess.ready_at()
    }

    /// The weight falls with each failure of the client as a source. What it has uploaded does not count,
    /// because a straggler has nothing to give and would only fall further behind.
    pub fn compute_weight(&self, state: &State, id: NodeId) -> f64 {
        let now = state.now();
        if state.peers.is_faulty(id, now) || self.history.is_flooding(now) {
            return TUNING.min_weight;
        }
        let failure_count =
            state.peers.get_record(id).map_or(0.0, |record| record.count_failures(now));
        (1.0 + failure_count).powi(-2).max(TUNING.min_weight)
    }
}

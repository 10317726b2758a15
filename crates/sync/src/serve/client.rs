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

    /// The weight falls with each invalid reply of the client. Its uploads and its timeouts do not count,
    /// because a straggler is a poor source and would only fall further behind.
    pub fn compute_weight(&self, state: &State, id: NodeId) -> f64 {
        let now = state.now();
        if state.peers.is_faulty(id, now) || self.history.is_flooding(now) {
            return TUNING.min_weight;
        }
        let fault_count =
            state.peers.get_record(id).map_or(0.0, |record| record.faults.get_sum(now));
        (1.0 + fault_count).powi(-2).max(TUNING.min_weight)
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::MirrorId;

    use super::*;
    use crate::fetch::tests::create_state;

    #[test]
    fn faults_lower_the_weight_and_timeouts_do_not() {
        let (mut state, id) = (create_state(&[]), MirrorId(1).into());
        let (client, now) = (Client::new(&state), state.now());
        state.peers.get_mut(id).unwrap().record.timeouts.add_amount(3.0, now);
        assert_eq!(client.compute_weight(&state, id), 1.0);
        state.peers.get_mut(id).unwrap().record.faults.add_amount(1.0, now);
        assert_eq!(client.compute_weight(&state, id), 0.25);
    }
}

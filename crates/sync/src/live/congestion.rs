//! Decides what a mirror does about a checkpoint whose feed is late.
//!
//! The feed still delivers those bytes, so fetching them too is a hedge, and an overloaded link must
//! not carry them twice. The mirror therefore hedges only while reads wait, its link has room and the
//! retry budget lasts. Otherwise it waits for as long as its own link explains the delay or the feed gains,
//! and then leaves its parent before it fetches anything.

use std::time::Duration;

use quorumsync_types::CheckpointNumber;

use crate::{state::State, tuning::TUNING};

/// The longest wait for a feed that delivers, but does not gain.
pub(crate) const MAX_FEED_WAIT: Duration = TUNING.feed_timeout.saturating_mul(4);

/// A narrow link keeps a feed that follows the manifest by less than this, since reads are still
/// answered in time. Each relay of a chain of such links adds the transfer of a frame, so the feed cannot
/// gain, and the next parent would be as deep.
const MAX_STEADY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LateFeedDecision {
    /// The feed is silent, so a fetch causes no duplicates.
    Fetch,
    Hedge,
    WaitUntil(Duration),
    ReplaceParent,
}

#[derive(Debug, Default)]
pub(crate) struct FeedCongestion {
    /// When this replica's own link or CPU was last in full use.
    busy_at: Duration,
    /// When the feed last gained on the ledger, and its lag in checkpoints at that time.
    last_gain: Option<(Duration, u64)>,
}

impl FeedCongestion {
    /// Tells whether a late feed may be due to this replica itself.
    pub fn is_busy(&self, state: &State) -> bool {
        state.progress.is_lagging() || state.now() < self.busy_at + TUNING.feed_timeout
    }

    /// `is_waiting` tells whether a checkpoint awaits the feed, and `is_fetching` whether chunks are missing.
    pub fn observe_link(
        &mut self,
        state: &State,
        (is_waiting, is_fetching): (bool, bool),
        may_hedge: bool,
    ) {
        let (now, progress) = (state.now(), &state.progress);
        let is_burst =
            progress.useful_bytes.get_rate(now) > TUNING.required_pace * progress.get_ledger_rate();
        let is_congested = is_waiting && is_burst && (self.is_busy(state) || !may_hedge);
        if progress.is_lagging() && is_fetching || is_congested {
            self.busy_at = now;
        }
        self.busy_at = self.busy_at.max(state.clock.resumed_at);
        self.last_gain.take_if(|_| !is_waiting);
    }

    /// Decides on checkpoint `number`, which has been known since `verified_at`.
    pub fn decide_on_checkpoint(
        &mut self,
        state: &State,
        (number, verified_at): (CheckpointNumber, Duration),
        (is_streaming, is_link_narrow): (bool, bool),
        may_hedge: bool,
    ) -> LateFeedDecision {
        match (self.is_busy(state), is_streaming) {
            (false, false) => return LateFeedDecision::Fetch,
            (false, true) if may_hedge => return LateFeedDecision::Hedge,
            _ => {}
        }
        let (now, lag) = (state.now(), state.progress.target.0 - number.0);
        let (gained_at, known_lag) = self.last_gain.get_or_insert((verified_at, lag));
        if lag + 1 < *known_lag || self.busy_at > *gained_at {
            (*gained_at, *known_lag) = (now, lag);
        }
        if is_streaming && is_link_narrow && now < verified_at + MAX_STEADY_DELAY {
            *gained_at = now;
        }
        let deadline = *gained_at + if is_streaming { MAX_FEED_WAIT } else { TUNING.feed_timeout };
        if now < deadline {
            return LateFeedDecision::WaitUntil(deadline);
        }
        self.last_gain = None;
        LateFeedDecision::ReplaceParent
    }
}

//! Ends a view before the engine's timeouts when recent views show that it needs less time.
//!
//! The engine's timeouts cover a leader's pacing and a slow network in every view. So f faulty
//! leaders in a row would stall ordering for f seconds. See journal/leaders.md.

use std::time::Duration;

use quorumsync_types::{CUT_INTERVAL, Samples};

/// The time for a proposal after a notarized view: the leader's pacing, and a margin for its disk.
/// A leader does not pace after a failed view, so the time halves with each one in a row.
const FIRST_PROPOSAL_TIMEOUT: Duration = CUT_INTERVAL.saturating_add(Duration::from_millis(200));
const MIN_PROPOSAL_TIMEOUT: Duration = Duration::from_millis(30);
/// The time for the votes, as a multiple of the upper quartile of recent views.
const VOTING_TIME_FACTOR: u32 = 3;
/// The factor is one less from this many failed views in a row, which a failed zone does not cause.
const LONG_RUN_VIEW_COUNT: usize = 3;
const MIN_SAMPLE_COUNT: usize = 8;

pub(crate) struct ViewDeadline {
    max_faulty: usize,
    /// From the proposal of a view to its notarization.
    voting_times: Samples<32>,
    /// The view of the newest proposal, and its arrival time.
    proposal: Option<(u64, Duration)>,
    last_ended_view: u64,
    failed_view_count: usize,
    deadline: Option<Duration>,
}

impl ViewDeadline {
    pub fn new(max_faulty: usize) -> Self {
        Self {
            max_faulty,
            voting_times: Samples::default(),
            proposal: None,
            last_ended_view: 0,
            failed_view_count: 0,
            deadline: None,
        }
    }

    /// Returns `None` if only the engine's timeouts apply to the current view.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Returns `true` once for each deadline that has passed.
    pub fn take_expired(&mut self, now: Duration) -> bool {
        self.deadline.take_if(|deadline| *deadline <= now).is_some()
    }

    /// Keeps the samples for a new engine, whose views may start from 0 again.
    pub fn reset_views(&mut self, now: Duration) {
        (self.proposal, self.last_ended_view, self.failed_view_count) = (None, 0, 0);
        self.start_view(now);
    }

    pub fn record_proposal(&mut self, now: Duration, view: u64) {
        self.proposal = Some((view, now));
    }

    pub fn record_view_end(&mut self, now: Duration, view: u64, is_notarized: bool) {
        if view <= self.last_ended_view {
            return;
        }
        self.last_ended_view = view;
        if is_notarized {
            self.failed_view_count = 0;
            if let Some((_, time)) = self.proposal.filter(|&(proposed, _)| proposed == view) {
                self.voting_times.add_sample(now - time);
            }
        } else {
            self.failed_view_count += 1;
            // The next leader is honest, or an honest one has failed and the samples are obsolete.
            if self.failed_view_count >= self.max_faulty {
                self.voting_times = Samples::default();
            }
        }
        self.start_view(now);
    }

    fn start_view(&mut self, now: Duration) {
        let divisor = 2_u32.saturating_pow(self.failed_view_count as u32);
        let factor = VOTING_TIME_FACTOR - u32::from(self.failed_view_count >= LONG_RUN_VIEW_COUNT);
        let timeout = (FIRST_PROPOSAL_TIMEOUT / divisor).max(MIN_PROPOSAL_TIMEOUT)
            + self.voting_times.compute_percentile(75) * factor;
        self.deadline =
            (self.voting_times.count_samples() >= MIN_SAMPLE_COUNT).then_some(now + timeout);
    }
}

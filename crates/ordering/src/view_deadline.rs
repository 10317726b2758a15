//! Ends a view before the engine's timeouts when recent views show that it needs less time.
//!
//! The engine's timeouts cover a leader's pacing and a slow network in every view. So f faulty
//! leaders in a row would stall ordering for f seconds. Only a finalization ends such a run, because
//! they can also have each view notarized too late for one. See journal/leaders.md.

use std::{collections::VecDeque, ops::Range, time::Duration};

use quorumsync_types::{CUT_INTERVAL, Samples};

/// The time for a proposal after a finalized view: the leader's pacing, and a margin for its disk.
/// A leader does not pace after a failed view, so the time halves with each one in a row.
const FIRST_PROPOSAL_TIMEOUT: Duration = CUT_INTERVAL.saturating_add(Duration::from_millis(200));
const MIN_PROPOSAL_TIMEOUT: Duration = Duration::from_millis(30);
/// The time for the votes, as a multiple of the upper quartile of recent views.
const VOTING_TIME_FACTOR: u32 = 3;
/// The factor is one less from this many failed views in a row, which a failed zone does not cause.
const LONG_RUN_VIEW_COUNT: usize = 3;
/// From this many failed views in a row, the voting time is capped by a median, which faulty leaders
/// cannot inflate with slow views of their own.
const CAPPED_RUN_VIEW_COUNT: usize = 2;
const MIN_SAMPLE_COUNT: usize = 8;
/// The time from the notarization of a view after which it counts as stalled.
const FINALIZATION_TIMEOUT: Duration = Duration::from_millis(600);

struct EndedView {
    view: u64,
    is_notarized: bool,
    /// `None` if the view was skipped, or is already reported as stalled.
    notarization_time: Option<Duration>,
    /// From the proposal to the end of the view.
    voting_period: Option<Range<Duration>>,
}

pub(crate) struct ViewDeadline {
    /// Multiplies the fixed timeouts.
    pub slowdown: u32,
    pub max_faulty: usize,
    /// From the proposal of a finalized view to its notarization.
    voting_times: Samples<32>,
    /// The upper quartile of `voting_times`.
    voting_time: Duration,
    /// From the proposal of a view to its finalization. Unlike the voting time, it depends little on
    /// the leader's zone, so its median is a usable bound.
    finalization_times: Samples<32>,
    /// 1.5 times the median of `finalization_times`.
    max_voting_time: Duration,
    /// The view of the newest proposal, and its arrival time.
    proposal: Option<(u64, Duration)>,
    last_ended_view: u64,
    /// The last f + 1 views, at most, that ended since the newest finalized one. Oldest first.
    unfinalized: VecDeque<EndedView>,
    /// When the current view began; `None` once its deadline has passed.
    start_time: Option<Duration>,
}

impl ViewDeadline {
    pub fn new(max_faulty: usize) -> Self {
        Self {
            slowdown: 1,
            max_faulty,
            voting_times: Samples::default(),
            voting_time: Duration::ZERO,
            finalization_times: Samples::default(),
            max_voting_time: Duration::ZERO,
            proposal: None,
            last_ended_view: 0,
            unfinalized: VecDeque::new(),
            start_time: None,
        }
    }

    /// Returns `None` if only the engine's timeouts apply to the current view. The finalization of
    /// an earlier view may extend the deadline.
    pub fn get_deadline(&self) -> Option<Duration> {
        let has_samples = self.voting_times.count_samples() >= MIN_SAMPLE_COUNT;
        let start_time = self.start_time.filter(|_| has_samples)?;
        let failed_view_count = self.count_failed_views();
        let divisor = 2_u32.saturating_pow(failed_view_count as u32);
        let factor = VOTING_TIME_FACTOR - u32::from(failed_view_count >= LONG_RUN_VIEW_COUNT);
        let proposal_timeout = (FIRST_PROPOSAL_TIMEOUT / divisor).max(MIN_PROPOSAL_TIMEOUT);
        let voting_time = match failed_view_count {
            ..CAPPED_RUN_VIEW_COUNT => self.voting_time,
            _ => self.voting_time.min(self.max_voting_time),
        };
        Some(start_time + proposal_timeout * self.slowdown + voting_time * factor)
    }

    pub fn has_ended(&self, view: u64) -> bool {
        view <= self.last_ended_view
    }

    /// Returns `true` once for each deadline that has passed.
    pub fn take_expired(&mut self, now: Duration) -> bool {
        let is_expired = self.get_deadline().is_some_and(|deadline| deadline <= now);
        self.start_time.take_if(|_| is_expired).is_some()
    }

    /// Returns, once each, the views that no finalization followed in time after their notarization.
    /// A count of views would not do: faulty leaders can end theirs before the slowest voter finalizes.
    pub fn take_stalled_view(&mut self, now: Duration) -> Option<u64> {
        let timeout = FINALIZATION_TIMEOUT * self.slowdown;
        self.unfinalized.iter_mut().find_map(|ended| {
            ended.notarization_time.take_if(|time| *time + timeout <= now).and(Some(ended.view))
        })
    }

    /// Keeps the samples for a new engine, whose views may start from 0 again.
    pub fn reset_views(&mut self, now: Duration) {
        (self.proposal, self.last_ended_view, self.start_time) = (None, 0, Some(now));
        self.unfinalized.clear();
    }

    pub fn record_proposal(&mut self, now: Duration, view: u64) {
        self.proposal = Some((view, now));
    }

    pub fn record_view_end(&mut self, now: Duration, view: u64, is_notarized: bool) {
        if view <= self.last_ended_view {
            return;
        }
        (self.last_ended_view, self.start_time) = (view, Some(now));
        if self.unfinalized.len() > self.max_faulty {
            self.unfinalized.pop_front();
        }
        let proposal = self.proposal.filter(|&(proposed, _)| proposed == view);
        self.unfinalized.push_back(EndedView {
            view,
            is_notarized,
            notarization_time: is_notarized.then_some(now),
            voting_period: proposal.map(|(_, time)| time..now),
        });
        // The next leader is honest, or an honest one has failed and the samples are obsolete.
        if self.count_failed_views() >= self.max_faulty.max(1) {
            self.voting_times = Samples::default();
        }
    }

    /// Returns the time since the proposal of `view` arrived, if it did.
    pub fn record_finalization(&mut self, now: Duration, view: u64) -> Option<Duration> {
        self.record_view_end(now, view, true);
        let finalized = self.unfinalized.iter().find(|ended| ended.view == view);
        let period = finalized.and_then(|ended| ended.voting_period.clone());
        if let Some(period) = &period {
            self.voting_times.add_sample(period.end - period.start);
            self.voting_time = self.voting_times.compute_percentile(75);
            self.finalization_times.add_sample(now - period.start);
            self.max_voting_time = self.finalization_times.compute_percentile(50) * 3 / 2;
        }
        self.unfinalized.retain(|ended| ended.view > view);
        period.map(|period| now - period.start)
    }

    /// A lone notarized view is the normal case: its finalization follows within a message delay.
    fn count_failed_views(&self) -> usize {
        match self.unfinalized.len() {
            1 if self.unfinalized[0].is_notarized => 0,
            count => count,
        }
    }
}

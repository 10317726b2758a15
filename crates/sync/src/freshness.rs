//! Freshness probes: how a mirror learns that it holds the latest certified checkpoint.
//!
//! A probe is satisfied once a quorum of authorities have answered it, or a later probe, with
//! heights that the store has reached. Any certificate formed before the probe was sent shares an
//! honest signer with that quorum, so the store holds its checkpoint.
//!
//! A quorum that has lost its disks reports too little. So the store and at least one reply must
//! also reach the newest certificate that the mirror knew when it sent the probe. With at most f
//! faults, that honest signer's reply does.

use std::{collections::VecDeque, time::Duration};

use quorumsync_types::{
    AuthorityIndex, BehindCause, CheckpointNumber, Message, NodeId, Now, Percentiles,
    ProbeLatencies, Samples, TokenBucket,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::{
    Action,
    continuity::{ContinuityMonitor, is_pause, select_highest},
    events::{Event, Events},
    state::State,
    tuning::TUNING,
};

/// Bounds the remembered probes, and so each authority's pending replies. The oldest are dropped.
const MAX_PROBES: usize = 256;
/// Without reads, probes only keep the status accurate.
const IDLE_PROBE_INTERVAL: Duration = TUNING.probe_timeout.saturating_mul(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Probe {
    /// Unique, so it also identifies and orders probes.
    sent_at: Duration,
    sent_at_unix_ms: u64,
    nonce: u64,
    /// The newest certificate that was known at `sent_at`.
    certified_through: CheckpointNumber,
}

/// One authority's replies.
#[derive(Clone, Debug, Default)]
struct AuthorityReplies {
    /// The send time of the newest answered probe.
    answered_probe: Option<Duration>,
    /// The height in the reply to `answered_probe`.
    height: CheckpointNumber,
    /// The newest probe whose reply the store has reached.
    satisfied_probe: Option<Probe>,
    /// Replies that the store has not reached, ascending in both probe and height.
    pending: VecDeque<(Probe, CheckpointNumber)>,
}

impl AuthorityReplies {
    fn record_reply(&mut self, probe: Probe, height: CheckpointNumber) {
        (self.answered_probe, self.height) = (Some(probe.sent_at), height);
        let height = height.max(probe.certified_through);
        while self.pending.pop_back_if(|(_, pending)| *pending >= height).is_some() {}
        if self.pending.len() == MAX_PROBES {
            self.pending.pop_front();
        }
        self.pending.push_back((probe, height));
    }

    fn release_replies(&mut self, stored_through: CheckpointNumber) {
        while let Some((probe, _)) =
            self.pending.pop_front_if(|(_, height)| *height <= stored_through)
        {
            self.satisfied_probe = Some(probe);
        }
    }
}

/// All of its times are monotonic, so that a pause ages a probe.
#[derive(Debug)]
pub(crate) struct Freshness {
    pub continuity: ContinuityMonitor,
    rng: ChaCha8Rng,
    probes: VecDeque<Probe>,
    responders: Vec<AuthorityReplies>,
    /// A read waits for a probe that is sent after this time.
    requested_after: Option<Duration>,
    /// When a read first needed a later probe than the newest.
    waiting_since: Option<Duration>,
    unpaced_reads: TokenBucket,
    /// The least time between the newest probe and one for the waiting reads.
    read_interval: Duration,
    /// The send time of the newest probe that a quorum has answered.
    answered_at: Option<Duration>,
    /// The newest probe whose `certified_through` is reached by a reply to it or to a later one.
    confirmed_probe: Option<Probe>,
    /// The newest satisfied probe.
    fresh_probe: Option<Probe>,
    /// The last clock reading before the newest pause. Only later probes count.
    paused_at: Option<Duration>,
    /// Whether `answered_at` and `fresh_probe` took longer than a read waits.
    is_answer_late: bool,
    is_satisfaction_late: bool,
    has_new_replies: bool,
    evaluated_through: CheckpointNumber,
    pacing_times: Samples<MAX_PROBES>,
    answer_times: Samples<MAX_PROBES>,
    satisfaction_times: Samples<MAX_PROBES>,
}

impl Freshness {
    pub fn new(authority_count: usize, rng: ChaCha8Rng) -> Self {
        Self {
            continuity: ContinuityMonitor::new(authority_count),
            rng,
            probes: VecDeque::new(),
            responders: vec![AuthorityReplies::default(); authority_count],
            requested_after: None,
            waiting_since: None,
            unpaced_reads: TokenBucket::new(1000 / TUNING.probe_interval.as_millis() as u64, 5),
            read_interval: TUNING.probe_interval,
            answered_at: None,
            confirmed_probe: None,
            fresh_probe: None,
            paused_at: None,
            is_answer_late: false,
            is_satisfaction_late: false,
            has_new_replies: false,
            evaluated_through: CheckpointNumber::GENESIS,
            pacing_times: Samples::default(),
            answer_times: Samples::default(),
            satisfaction_times: Samples::default(),
        }
    }

    /// Takes each pair of consecutive clock readings.
    pub fn record_interval(&mut self, previous: Now, now: Now) {
        if is_pause(previous, now) {
            self.paused_at = Some(previous.monotonic);
            self.request_probe(now.monotonic, previous.monotonic);
        }
    }

    /// The send time of the newest satisfied probe, unless the process was paused after it.
    pub fn fresh_at(&self) -> Option<Duration> {
        self.get_fresh_reading().map(|reading| reading.monotonic)
    }

    /// Like [`Self::fresh_at`], on both clocks.
    pub fn get_fresh_reading(&self) -> Option<Now> {
        self.fresh_probe
            .filter(|probe| Some(probe.sent_at) > self.paused_at)
            .map(|probe| Now { monotonic: probe.sent_at, unix_ms: probe.sent_at_unix_ms })
    }

    pub fn request_probe(&mut self, now: Duration, after: Duration) {
        self.requested_after = self.requested_after.max(Some(after));
        if self.probes.back().is_some_and(|probe| probe.sent_at <= after) {
            self.waiting_since.get_or_insert(now);
            let is_unpaced = self.unpaced_reads.try_charge(now, 1);
            // Reads that arrive together share a probe even within the burst.
            self.read_interval = TUNING.probe_interval / if is_unpaced { 5 } else { 1 };
        }
    }

    pub fn compute_latencies(&self) -> ProbeLatencies {
        let [pacing, answered, satisfied] =
            [&self.pacing_times, &self.answer_times, &self.satisfaction_times]
                .map(Percentiles::from);
        ProbeLatencies { pacing, answered, satisfied }
    }

    /// Returns whether the reply was expected: its nonce is known, and newer than the last one
    /// that `authority` answered.
    pub fn handle_reply(
        &mut self,
        authority: AuthorityIndex,
        nonce: u64,
        height: CheckpointNumber,
    ) -> bool {
        let probe = self.probes.iter().rfind(|probe| probe.nonce == nonce);
        match (probe, self.responders.get_mut(authority.as_usize())) {
            (Some(probe), Some(responder)) if Some(probe.sent_at) > responder.answered_probe => {
                responder.record_reply(*probe, height);
                let answered_probe = (probe.sent_at, probe.certified_through);
                self.continuity.record_reply(authority, answered_probe, height);
                let is_confirmed =
                    |earlier: &&Probe| *earlier <= probe && earlier.certified_through <= height;
                let confirmed_probe = self.probes.iter().rfind(is_confirmed).copied();
                self.confirmed_probe = self.confirmed_probe.max(confirmed_probe);
                self.has_new_replies = true;
                true
            }
            _ => false,
        }
    }

    /// Returns when the next probe is due.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        certified_through: CheckpointNumber,
    ) -> Duration {
        if self.has_new_replies || self.evaluated_through != state.progress.stored.number {
            self.evaluate_replies(state, events);
        }
        if self.get_probe_time(state) <= state.clock.reading.monotonic {
            self.send_probe(state, events, certified_through);
        }
        self.get_probe_time(state)
    }

    /// Explains why reads fail, or returns `None` if probes are being satisfied in time.
    pub fn find_behind_cause(&self, now: Duration) -> Option<BehindCause> {
        let overdue_probe = self
            .probes
            .iter()
            .map(|probe| probe.sent_at)
            .rfind(|&sent_at| sent_at + TUNING.probe_timeout <= now);
        let is_timely = |probe: Option<Duration>| probe.is_some() && probe >= overdue_probe;
        if is_timely(self.fresh_at()) && !self.is_satisfaction_late {
            None
        } else if !is_timely(self.answered_at) || self.is_answer_late {
            Some(BehindCause::NoQuorum)
        } else {
            Some(BehindCause::CatchingUp)
        }
    }

    fn evaluate_replies(&mut self, state: &State, events: &mut Events) {
        let stored_through = state.progress.stored.number;
        (self.has_new_replies, self.evaluated_through) = (false, stored_through);
        for responder in &mut self.responders {
            responder.release_replies(stored_through);
        }
        let eras = &state.config.eras;
        let answered_at =
            select_highest(&self.responders, eras.get_committee().quorum(), |responder| {
                responder.answered_probe
            });
        let fresh_probe =
            select_highest(&self.responders, eras.get_committee().quorum(), |responder| {
                responder.satisfied_probe
            })
            .min(self.confirmed_probe);
        let [previous_fresh_at, fresh_at] =
            [self.fresh_probe, fresh_probe].map(|probe| Some(probe?.sent_at));
        for (previous, newest, samples, is_late) in [
            (self.answered_at, answered_at, &mut self.answer_times, &mut self.is_answer_late),
            (
                previous_fresh_at,
                fresh_at,
                &mut self.satisfaction_times,
                &mut self.is_satisfaction_late,
            ),
        ] {
            if let Some(sent_at) = newest.filter(|_| newest > previous) {
                *is_late = sent_at + TUNING.probe_timeout < state.clock.reading.monotonic;
            }
            let pending =
                self.probes.iter().rev().take_while(|probe| Some(probe.sent_at) > previous);
            for probe in pending.filter(|probe| Some(probe.sent_at) <= newest) {
                samples.add_sample(state.clock.reading.monotonic - probe.sent_at);
            }
        }
        (self.answered_at, self.fresh_probe) = (answered_at, fresh_probe);
        self.continuity.evaluate_replies(state, fresh_at);
        // At least one honest authority reported this height or a greater one.
        let height =
            select_highest(&self.responders, eras.get_committee().max_faulty() + 1, |responder| {
                responder.height
            });
        events.emit(Event::Target(height));
    }

    fn get_probe_time(&self, state: &State) -> Duration {
        let Some(&Probe { sent_at, .. }) = self.probes.back() else { return Duration::ZERO };
        let interval = if self.requested_after >= Some(sent_at) && !state.progress.is_lagging() {
            self.read_interval
        } else if self.continuity.needs_probe_after(sent_at) {
            TUNING.probe_interval
        } else if self.requested_after >= self.fresh_at() {
            // A needed probe or its replies may have been lost.
            TUNING.probe_timeout / 3
        } else if self.fresh_at() < Some(sent_at) {
            TUNING.probe_timeout
        } else {
            IDLE_PROBE_INTERVAL
        };
        sent_at + interval
    }

    fn send_probe(
        &mut self,
        state: &State,
        events: &mut Events,
        certified_through: CheckpointNumber,
    ) {
        if self.probes.len() == MAX_PROBES {
            self.probes.pop_front();
        }
        if let Some(time) = self.waiting_since.take() {
            self.pacing_times.add_sample(state.clock.reading.monotonic - time);
        }
        let nonce = self.rng.next_u64();
        let Now { monotonic: sent_at, unix_ms: sent_at_unix_ms } = state.clock.reading;
        self.probes.push_back(Probe { sent_at, sent_at_unix_ms, nonce, certified_through });
        let authorities = state.config.eras.get_committee().indexes().map(NodeId::from).collect();
        events.actions.push_back(Action::Multicast(authorities, Message::Probe { nonce }));
        events.counters.probes_sent += 1;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn probe_from_before_a_pause_is_not_timely() {
        let mut freshness = Freshness::new(1, ChaCha8Rng::seed_from_u64(1));
        let (sent_at, certified_through) = (Duration::ZERO, CheckpointNumber::GENESIS);
        let probe = Probe { sent_at, sent_at_unix_ms: 0, nonce: 0, certified_through };
        freshness.probes.push_back(probe);
        (freshness.answered_at, freshness.fresh_probe) = (Some(sent_at), Some(probe));
        let find_cause = |time_ms| {
            let now = Now { monotonic: Duration::from_millis(time_ms), unix_ms: time_ms };
            freshness.record_interval(Now::default(), now);
            freshness.find_behind_cause(now.monotonic)
        };
        let behind = Some(BehindCause::CatchingUp);
        assert_eq!([1_000, 1_001, 3_000].map(find_cause), [None, behind, behind]);
    }
}

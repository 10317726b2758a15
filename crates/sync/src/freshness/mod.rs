//! Freshness probes: how a mirror learns that it holds the latest certified checkpoint.
//!
//! A probe is satisfied once a quorum of authorities have answered it, or a later probe, with
//! heights that the store has reached. Any certificate formed before the probe was sent shares an
//! honest signer with that quorum, so the store holds its checkpoint.
//!
//! A quorum that has lost its disks reports too little. So the store and at least one reply must
//! also reach the newest certificate that the mirror knew when it sent the probe. With at most f
//! faults, that honest signer's reply does.
//!
//! A direct probe goes to every authority. Once the authorities receive too many of those, the
//! probes of a mirror that exceeds its share go through a relay, and direct ones remain at the idle
//! rate, after reconnects, and while the relay is late.

mod relayed;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, BehindCause, CheckpointNumber, Era, EraNumber, Message, NodeId, Nonce, Now,
    Percentiles, ProbeLatencies, RelayReply, Samples, TokenBucket,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::relayed::RelayedProbes;
pub use self::relayed::{NonceGenerator, ProvenNonces};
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
/// A mirror may use its share of the direct probes for this long at once.
const SHARE_BURST: Duration = IDLE_PROBE_INTERVAL;
/// A mirror that lacks more checkpoints than this cannot answer a read before that times out.
const MAX_PROBED_LAG: u64 = 4 * TUNING.feed_horizon;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Probe {
    /// Unique among direct probes, so it also identifies and orders them.
    sent_at: Duration,
    sent_at_unix_ms: u64,
    nonce: u64,
    /// The newest certificate that was known at `sent_at`.
    certified_through: CheckpointNumber,
}

/// One authority's replies to direct probes.
#[derive(Clone, Debug, Default)]
struct AuthorityReplies {
    /// The send time of the newest answered probe.
    answered_probe: Option<Duration>,
    /// The height in the reply to `answered_probe`.
    height: CheckpointNumber,
    /// What that reply advised.
    direct_interval_ms: u16,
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
pub(crate) struct Freshness {
    pub continuity: ContinuityMonitor,
    rng: ChaCha8Rng,
    /// The era of `probes`, `responders` and `relayed`.
    era: EraNumber,
    /// Of both kinds.
    probes: VecDeque<Probe>,
    responders: BTreeMap<AuthorityIndex, AuthorityReplies>,
    /// The send time of the newest direct probe.
    direct_probe_time: Duration,
    relayed: RelayedProbes,
    /// This mirror's share of the direct probes, as an honest authority has advised it. Zero is no limit.
    direct_interval: Duration,
    /// Until when the probes of both kinds have used that share.
    share_used_until: Duration,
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
    pub fn new(era: &Era, mut rng: ChaCha8Rng) -> Self {
        Self {
            continuity: ContinuityMonitor::new(era.committee.clone()),
            relayed: RelayedProbes::new(era, ChaCha8Rng::from_rng(&mut rng)),
            rng,
            era: era.number(),
            probes: VecDeque::new(),
            responders: create_responders(era),
            direct_probe_time: Duration::ZERO,
            direct_interval: Duration::ZERO,
            share_used_until: Duration::ZERO,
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

    /// Whether an honest authority receives too many probes to answer each directly.
    pub fn are_relays_preferred(&self) -> bool {
        !self.direct_interval.is_zero()
    }

    pub fn set_nonce_generator(&mut self, generate_nonce: NonceGenerator) {
        self.relayed.generate_nonce = generate_nonce;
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

    pub fn request_proof(&mut self, now: Duration, nonces: Vec<Nonce>) {
        self.relayed.add_client_nonces(nonces);
        self.request_probe(now, now);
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
        direct_interval_ms: u16,
    ) -> bool {
        let probe = self.probes.iter().rfind(|probe| probe.nonce == nonce);
        match (probe, self.responders.get_mut(&authority)) {
            (Some(probe), Some(responder)) if Some(probe.sent_at) > responder.answered_probe => {
                responder.record_reply(*probe, height);
                responder.direct_interval_ms = direct_interval_ms;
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

    /// Returns whether the reply was expected.
    pub fn handle_relay_reply(
        &mut self,
        state: &State,
        events: &mut Events,
        relay: AuthorityIndex,
        reply: RelayReply,
    ) -> bool {
        let era = self.follow_era(state);
        self.has_new_replies = true;
        self.relayed.handle_reply(events, era, relay, reply)
    }

    /// Returns when the next probe is due, or late.
    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        certified_through: CheckpointNumber,
    ) -> Duration {
        let era = self.follow_era(state);
        // A member that has yet to learn of the closing certificate reports a lower height.
        let certified_through = certified_through.max(era.first_checkpoint.previous());
        if is_far_behind(state) {
            self.relayed.discard_client_nonces();
        }
        self.relayed.advance(state, events, era, certified_through);
        if self.has_new_replies || self.evaluated_through != state.progress.stored.number {
            self.evaluate_replies(state, events, era);
        }
        if self.get_probe_time(state) <= state.clock.reading.monotonic {
            self.send_probe(state, events, era, certified_through);
        }
        self.get_probe_time(state).min(self.relayed.get_deadline())
    }

    /// Returns the newest era, after voiding every open probe and reply of an earlier one. The members of
    /// a closed era report its last height for ever. The table has the next era before the store has the
    /// closing checkpoint, so that height satisfies no probe.
    fn follow_era<'a>(&mut self, state: &'a State) -> &'a Era {
        let era = state.config.eras.get_current();
        if era.number() != self.era {
            (self.era, self.responders) = (era.number(), create_responders(era));
            (self.probes, self.confirmed_probe) = Default::default();
            self.relayed.void_probes();
            self.continuity.set_committee(era.committee.clone());
        }
        era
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

    fn evaluate_replies(&mut self, state: &State, events: &mut Events, era: &Era) {
        let stored_through = state.progress.stored.number;
        (self.has_new_replies, self.evaluated_through) = (false, stored_through);
        for responder in self.responders.values_mut() {
            responder.release_replies(stored_through);
        }
        let (quorum, honest_count) = (era.committee.quorum(), era.committee.max_faulty() + 1);
        let answered_at =
            select_highest(&self.responders, quorum, |responder| responder.answered_probe)
                .max(self.relayed.answered_at)
                .max(self.answered_at);
        let fresh_probe =
            select_highest(&self.responders, quorum, |responder| responder.satisfied_probe)
                .min(self.confirmed_probe)
                .max(self.relayed.satisfied_probe)
                .max(self.fresh_probe);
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
        self.continuity.evaluate_replies(fresh_at);
        let interval_ms = select_highest(&self.responders, honest_count, |responder| {
            responder.direct_interval_ms
        });
        self.direct_interval = Duration::from_millis(interval_ms.into());
        // At least one honest authority reported this height or a greater one.
        let height = select_highest(&self.responders, honest_count, |responder| responder.height);
        events.emit(Event::Target(height));
    }

    fn get_probe_time(&self, state: &State) -> Duration {
        self.get_direct_probe_time(state)
            .min(self.get_read_probe_time(state).unwrap_or(Duration::MAX))
    }

    /// Returns `None` unless a read waits for a probe that the store could soon satisfy.
    fn get_read_probe_time(&self, state: &State) -> Option<Duration> {
        let sent_at = self.probes.back()?.sent_at;
        (self.requested_after >= Some(sent_at) && !state.progress.is_lagging())
            .then_some(sent_at + self.read_interval)
    }

    /// Returns when a probe is due that must not depend on a relay.
    fn get_direct_probe_time(&self, state: &State) -> Duration {
        let Some(&Probe { sent_at, .. }) = self.probes.back() else { return Duration::ZERO };
        let idle_time = self.direct_probe_time + IDLE_PROBE_INTERVAL;
        let is_relay_late =
            self.relayed.late_probe_time > self.fresh_at().max(Some(self.direct_probe_time));
        if is_relay_late || self.continuity.needs_probe_after(self.direct_probe_time) {
            self.direct_probe_time + TUNING.probe_interval
        } else if is_far_behind(state) {
            idle_time
        } else if self.requested_after >= self.fresh_at() {
            // A needed probe or its replies may have been lost.
            idle_time.min(sent_at + TUNING.probe_timeout / 3)
        } else if self.fresh_at() < Some(sent_at) {
            idle_time.min(sent_at + TUNING.probe_timeout)
        } else {
            idle_time
        }
    }

    /// Returns whether this mirror's recent probes are within its share. Relayed ones count too, so a
    /// mirror that stays above it sends no further direct ones.
    fn charge_direct_share(&mut self, now: Duration) -> bool {
        let used_until = self.share_used_until.max(now) + self.direct_interval;
        self.share_used_until = used_until.min(now + 2 * SHARE_BURST);
        !self.are_relays_preferred() || used_until <= now + SHARE_BURST
    }

    fn send_probe(
        &mut self,
        state: &State,
        events: &mut Events,
        era: &Era,
        certified_through: CheckpointNumber,
    ) {
        let Now { monotonic: sent_at, unix_ms: sent_at_unix_ms } = state.clock.reading;
        // A relay adds a batch interval, which must not delay the first answer of a mirror.
        let is_direct = self.charge_direct_share(sent_at)
            || self.fresh_at().is_none()
            || self.get_direct_probe_time(state) <= sent_at;
        if self.probes.len() == MAX_PROBES {
            self.probes.pop_front();
        }
        if let Some(time) = self.waiting_since.take() {
            self.pacing_times.add_sample(sent_at - time);
        }
        let nonce = self.rng.next_u64();
        let probe = Probe { sent_at, sent_at_unix_ms, nonce, certified_through };
        self.probes.push_back(probe);
        events.counters.probes_sent += 1;
        if is_direct {
            self.direct_probe_time = sent_at;
            let authorities = era.committee.indexes().map(NodeId::from).collect();
            events.actions.push_back(Action::Multicast(authorities, Message::Probe { nonce }));
        }
        if !is_direct || self.relayed.has_client_nonces() {
            self.relayed.send_probe(state, events, era, probe);
        }
    }
}

fn create_responders(era: &Era) -> BTreeMap<AuthorityIndex, AuthorityReplies> {
    era.committee.indexes().map(|index| (index, AuthorityReplies::default())).collect()
}

fn is_far_behind(state: &State) -> bool {
    state.progress.target.0.saturating_sub(state.progress.stored.number.0) > MAX_PROBED_LAG
}

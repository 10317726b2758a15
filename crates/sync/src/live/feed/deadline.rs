//! What a mirror does about a certified checkpoint that lacks batches.
//!
//! 1. A late stripe gets another parent, if one is ahead and has room.
//! 2. At its deadline it is fetched from a mirror, and then from an authority. The parent may yet deliver
//!    those bytes, so that draws on the retry budget, and waits while this mirror's own link is busy.
//! 3. If both fail, the checkpoint is left to a sketch or to chunks.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, Manifest, Stripe};

use super::Feed;
use crate::{
    events::Events,
    fetch::RetryBudget,
    live::{
        FeedPool,
        score::{Supply, Verdict},
        subscription::Subscription,
    },
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
};

/// The oldest checkpoint that waits for the feed.
#[derive(Clone, Copy)]
struct Wait<'a> {
    pool: &'a FeedPool,
    manifest: &'a Manifest,
    verified_at: Duration,
    /// When its stripes became due. A stripe is late only if it is well behind the others.
    due_at: Option<Duration>,
    is_link_busy: bool,
    /// Without any part of the checkpoint, chunks cost no more than frames.
    is_refillable: bool,
}

impl Feed {
    /// Returns until when the oldest waiting checkpoint, which was verified at `verified_at`, waits at least.
    pub fn await_checkpoint(
        &mut self,
        state: &State,
        events: &mut Events,
        (pool, budget): (&FeedPool, &mut RetryBudget),
        (manifest, verified_at): (&Manifest, Duration),
    ) -> Option<Duration> {
        let (header, received_count) = (&manifest.header, pool.count_updates(&manifest.cut));
        // A full pool would evict this checkpoint's batches while it waits, and then those of the next.
        if received_count >= header.update_count as usize || state.is_authority() || pool.is_full()
        {
            return None;
        } else if 2 * received_count < header.update_count as usize {
            self.link_use.record_mostly_late_checkpoint(state.now());
        }
        let supplies =
            Stripe::list_all().map(|stripe| (stripe, Supply::measure(pool, &manifest.cut, stripe)));
        let absent = Vec::from_iter(supplies.filter(|(_, supply)| supply.lacks_batch));
        let is_starting = |(stripe, _): &(Stripe, Supply)| {
            let parent = self.subscriptions[stripe.index()].parent.as_ref();
            parent.is_some_and(|parent| parent.is_starting(state))
        };
        if absent.iter().any(is_starting) {
            return None;
        }
        let is_expected = |(stripe, _): &(Stripe, Supply)| {
            self.subscriptions[stripe.index()].is_expecting(header.number)
        };
        let is_refillable = received_count > 0 || absent.iter().any(is_expected);
        let is_link_busy = self.is_link_busy(state);
        let due_at = find_median_arrival(pool, manifest).map(|time| time.max(verified_at));
        let wait = Wait { pool, manifest, verified_at, due_at, is_link_busy, is_refillable };
        let deadlines =
            absent.into_iter().map(|part| self.await_stripe(state, events, (wait, budget), part));
        deadlines.flatten().min()
    }

    /// Returns until when the checkpoint of `wait` waits at least for `stripe`.
    fn await_stripe(
        &mut self,
        state: &State,
        events: &mut Events,
        (wait, budget): (Wait, &mut RetryBudget),
        (stripe, supply): (Stripe, Supply),
    ) -> Option<Duration> {
        let Wait { pool, manifest, verified_at, is_link_busy, .. } = wait;
        let (now, number) = (state.now(), manifest.header.number);
        let (subscription, part) = (&mut self.subscriptions[stripe.index()], (number, stripe));
        let (parent, active_at) =
            (subscription.get_parent_id(), subscription.active_at.unwrap_or_default());
        let round_trip = parent.or(subscription.get_candidate()).map(|id| state.get_round_trip(id));
        let path_time = 2 * round_trip.unwrap_or_default() + state.estimate_jitter();
        let (is_expected, is_requested) =
            (subscription.is_expecting(number), self.refills.is_requested(part));
        let supplier =
            subscription.parent.as_ref().filter(|_| is_expected && subscription.is_working());
        let (is_hedge, mut late_at) = (supplier.is_some(), None);
        let refill_at = if let Some(supplier) = supplier {
            let silent_at = subscription.compute_silence_time(verified_at) + path_time;
            // The mirrors nearest to a failure act first, which repairs the stripe for their descendants.
            let depth = self.log.get_position(stripe).depth.clamp(1, 4);
            let delay = TUNING.frame_delay * (1 + u32::from(depth)) + path_time;
            let time = wait.due_at.map_or(silent_at, |time| silent_at.min(time + delay));
            late_at = Some(time.max(supplier.estimate_settling_time(state)));
            subscription.late_number = (late_at <= Some(now)).then_some(number);
            let is_allowed = is_requested || !is_link_busy && budget.is_available(state);
            is_allowed.then(|| silent_at.min(verified_at + TUNING.stripe_deadline + path_time))
        } else if is_expected {
            // The next parent replays it.
            let search_time =
                if is_link_busy { TUNING.feed_timeout } else { TUNING.timeout_margin };
            Some(verified_at.max(active_at + search_time) + path_time)
        } else if wait.is_refillable && supply.is_short() {
            subscription.withheld_number = number;
            Some(now)
        } else {
            return None;
        };
        // Authorities that do not answer must not keep a checkpoint from the mirrors that have its chunks.
        let expires_at = verified_at.max(active_at) + TUNING.request_expiry + path_time;
        let refusal_count = self.refills.count_refusals(part);
        if expires_at <= now || refusal_count > state.config.eras.get_committee().max_faulty() {
            return None;
        } else if refill_at.is_none_or(|time| now < time) {
            return find_next_deadline(now, [late_at, refill_at.or(Some(expires_at))]);
        }
        if is_hedge && !is_requested {
            let missing_count = supply.listed_count.saturating_sub(supply.received_count);
            let share = (missing_count as f64 / f64::from(manifest.header.update_count)).min(1.0);
            budget.charge_bytes((share * manifest.count_chunk_bytes() as f64) as u64);
        }
        // Mirrors that start together trade chunks, whereas each would ask an authority for frames.
        let is_before_start =
            subscription.parent.as_ref().is_some_and(|parent| number <= parent.position.start);
        // A parent that still delivers is often late because its root is busy.
        let authority_at =
            subscription.compute_silence_time(verified_at).min(verified_at + TUNING.feed_timeout)
                + path_time;
        let is_deferred = is_hedge && now < authority_at;
        let allows_authority = subscription.active_at.is_some() && !is_before_start && !is_deferred;
        let overdue_at = self.refills.request_in_turn(
            state,
            events,
            (pool, manifest, stripe),
            (parent, allows_authority),
        );
        let may_arrive = is_expected || allows_authority && refusal_count == 0;
        let ends_at = overdue_at
            .or(is_deferred.then_some(authority_at))
            .or((is_link_busy && may_arrive).then_some(expires_at))?;
        find_next_deadline(now, [late_at, Some(ends_at)])
    }

    /// Forgets which stripes are late, before they are judged again.
    pub fn clear_late_stripes(&mut self) {
        self.subscriptions.iter_mut().for_each(|subscription| subscription.late_number = None);
    }

    /// Scores the parents on a checkpoint that has stopped waiting, before its batches leave `pool`.
    pub fn admit_checkpoint(&mut self, state: &State, pool: &FeedPool, manifest: &Manifest) {
        let number = manifest.header.number;
        (self.admitted_through, self.admitted_at) = (number, state.now());
        self.clear_late_stripes();
        let is_short = pool.count_updates(&manifest.cut) < manifest.header.update_count as usize;
        let is_link_busy = self.is_link_busy(state);
        for subscription in &mut self.subscriptions {
            let (stripe, Some(parent)) = (subscription.stripe, &mut subscription.parent) else {
                continue;
            };
            let supply = Supply::measure(pool, &manifest.cut, stripe);
            let is_refilled = self.refills.was_delivered((number, stripe));
            let is_push_late = stripe == Stripe::FIRST && self.pushed_through < number;
            let verdict = Verdict {
                has_failed: parent.position.depth >= TUNING.max_feed_depth
                    || is_short && supply.is_short()
                    || is_push_late && !is_link_busy && parent.position.end >= number
                    || is_refilled && subscription.withheld_number == number,
                is_late: !is_link_busy && (is_push_late || is_refilled),
            };
            let verdict = if parent.is_starting(state) { Verdict::default() } else { verdict };
            parent.score.record_checkpoint(state, (manifest, supply), verdict);
        }
        self.refills.close_checkpoint(pool, manifest, state.now());
    }

    /// Tells whether chunks would complete checkpoint `number` sooner than a sketch. That is so while the
    /// feed is forming, and if the first stripe's parent has marked the checkpoint without pushing it.
    pub fn is_sketch_slow(&self, state: &State, number: CheckpointNumber) -> bool {
        let is_forming = |subscription: &Subscription| {
            self.shares.get(subscription.stripe) > 0
                && subscription.parent.as_ref().map_or(subscription.active_at.is_none(), |parent| {
                    number <= parent.position.start
                })
        };
        self.subscriptions.iter().any(is_forming)
            || self.subscriptions[Stripe::FIRST.index()].parent.as_ref().is_some_and(|parent| {
                let is_marked = parent.position.start < number && number <= parent.position.end;
                parent.is_starting(state) || is_marked && self.pushed_through < number
            })
    }

    /// Notes that the guess for checkpoint `number` had enough updates, but proved useless. Any root may be
    /// the cause, and the parent in the first stripe has also supplied the sketch.
    pub fn record_failed_guess(&mut self, number: CheckpointNumber) {
        for subscription in &mut self.subscriptions {
            if let Some(parent) = &mut subscription.parent {
                parent.score.record_failed_guess(number, subscription.stripe == Stripe::FIRST);
            }
        }
    }
}

/// Returns when half of the batches of `manifest` had arrived, if they have.
fn find_median_arrival(pool: &FeedPool, manifest: &Manifest) -> Option<Duration> {
    let entries = &manifest.cut.entries;
    let mut times =
        Vec::from_iter(entries.iter().filter_map(|entry| Some(pool.find_batch(entry.digest)?.1)));
    times.sort_unstable();
    times.get(entries.len() / 2).copied()
}

//! Judges the parents by each checkpoint that has stopped waiting for them.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, Manifest, Stripe};

use super::Feed;
use crate::{
    events::Events,
    live::{
        FeedPool,
        score::{Supply, Verdict, find_due_time, is_gap_large},
        subscription::Subscription,
    },
    state::State,
    tuning::TUNING,
};

impl Feed {
    /// Takes a checkpoint that was verified at `verified_at`, before its batches leave `pool`.
    pub fn admit_checkpoint(
        &mut self,
        state: &State,
        events: &mut Events,
        pool: &FeedPool,
        (manifest, verified_at): (&Manifest, Duration),
    ) {
        let (now, number) = (state.now(), manifest.header.number);
        (self.admitted_through, self.admitted_at) = (number, now);
        let has_large_gap = is_gap_large(manifest, pool.count_updates(&manifest.cut));
        let due_at = find_due_time(pool, (manifest, verified_at));
        // If most of the feed is late, any other parent would be too.
        let is_delay_judged =
            due_at < verified_at + TUNING.stripe_deadline && !self.burst.is_overloaded(state);
        let are_throttled =
            Vec::from_iter(self.subscriptions.iter().map(|it| self.is_throttled(state, it)));
        for (subscription, is_throttled) in self.subscriptions.iter_mut().zip(are_throttled) {
            let (stripe, is_starting) = (subscription.stripe, subscription.is_starting(state));
            let late_at = due_at + TUNING.stripe_deadline + subscription.estimate_path_time(state);
            let is_refilled = self.refills.has_delivered(manifest, stripe);
            if is_refilled && pool.list_absent(&manifest.cut).next().is_none() {
                self.last_refilled = number;
            }
            let Some(parent) = &mut subscription.parent else { continue };
            let supply = Supply::measure(pool, &manifest.cut, stripe);
            let is_awaited = supply.lacks_batch && parent.position.end < number;
            let is_late = late_at < if is_awaited { now } else { supply.arrived_at };
            // A manifest follows its marker on the same connection, so no queue can part them.
            let is_push_late = stripe == Stripe::FIRST
                && self.pushed_through < number
                && (is_delay_judged || number <= parent.position.end)
                && !state.progress.is_lagging();
            let verdict = if is_starting {
                Verdict::Timely
            } else if has_large_gap && supply.is_short() || parent.position.depth == u8::MAX {
                Verdict::Wrong
            } else if is_refilled || is_push_late || is_throttled || is_late && is_delay_judged {
                Verdict::Late
            } else {
                Verdict::Timely
            };
            parent.score.record_checkpoint(state, (manifest, supply), verdict);
        }
        self.refills.close_checkpoint(events, number, now);
    }

    /// Tells whether a replay trails another stripe's because it shares its connection. A full uplink is divided by
    /// connection, so two stripes from one parent may together get less than they grow by.
    fn is_throttled(&self, state: &State, subscription: &Subscription) -> bool {
        let Some(parent) = &subscription.parent else { return false };
        let mut parents = self.subscriptions.iter().filter_map(|other| other.parent.as_ref());
        state.progress.is_lagging()
            && parents.clone().filter(|other| other.id == parent.id).count() > 1
            && parents.any(|other| {
                other.id != parent.id
                    && other.position.end.min(state.progress.target).0
                        > parent.position.end.0.saturating_add(TUNING.derive_feed_window())
            })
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
            || self.subscriptions[Stripe::FIRST.index()].is_starting(state)
            || self.subscriptions[Stripe::FIRST.index()].parent.as_ref().is_some_and(|parent| {
                let is_marked = parent.position.start < number && number <= parent.position.end;
                is_marked && self.pushed_through < number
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

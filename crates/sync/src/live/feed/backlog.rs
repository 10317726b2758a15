//! What keeps the bound on catching up, whatever the parents do: during a deficit, the authorities supply
//! the waiting checkpoints beside the feed.
//!
//! They supply frames, not chunks. A chunk mixes all stripes, so it would waste the stripes that have
//! arrived, and leave this mirror's children without theirs.

use std::{collections::VecDeque, time::Duration};

use quorumsync_types::{CheckpointNumber, CutEntry, Stripe};

use super::Feed;
use crate::{
    events::Events, live::FeedPool, progress::is_recent, state::State, tuning::TUNING,
    verification::CertifiedCheckpoint,
};

impl Feed {
    /// Keeps a request open at each authority, as the range path would. `backlog` holds the checkpoints that
    /// await admission, and `is_waiting` tells whether only the feed holds them up.
    pub fn refill_backlog(
        &mut self,
        state: &State,
        events: &mut Events,
        pool: &FeedPool,
        (backlog, is_waiting): (&VecDeque<(CertifiedCheckpoint, Duration)>, bool),
    ) {
        let (now, next) = (state.now(), self.admitted_through.next());
        let is_refilling = self.trial.decide(state);
        self.refills.withdraw_requests(events, |number, commitments| {
            (number == next || number > next && is_refilling)
                && commitments.iter().any(|&digest| pool.find_batch(digest).is_none())
        });
        if is_waiting && now < self.refills.distrusted_until {
            return self.abandon_backlog(state, events);
        } else if !is_waiting || !is_refilling {
            return;
        }
        let is_stuck = self.admitted_at + TUNING.feed_timeout <= now;
        let is_due = |number: CheckpointNumber, entry: &CutEntry| {
            // The parent may send the next few checkpoints before it hears that they were fetched.
            let subscription = &self.subscriptions[Stripe::from_owner(entry.owner).index()];
            let is_in_flight = subscription.is_expecting(number)
                && subscription
                    .parent
                    .as_ref()
                    .is_some_and(|parent| is_recent(parent.position.end, number));
            is_stuck && number == next || !is_in_flight
        };
        let list_demands = || {
            let manifests = backlog.iter().map(|(checkpoint, _)| checkpoint.manifest());
            let demands = manifests.filter_map(|manifest| {
                let (header, absent) = (&manifest.header, pool.list_absent(&manifest.cut));
                let entries = Vec::from_iter(absent.filter(|entry| is_due(header.number, entry)));
                let is_short = pool.count_updates(&manifest.cut) < header.update_count as usize;
                (is_short && !entries.is_empty()).then_some((manifest, entries))
            });
            demands.take(2 * state.config.eras.get_committee().size()).collect()
        };
        self.refills.request_from_authorities(state, events, list_demands);
    }

    /// Notes that checkpoint `number` needs chunks. If refills had completed its batches, faulty authorities
    /// may have left updates out of them. The range path then takes over at each deficit's cap for a while.
    pub fn record_fallback(
        &mut self,
        state: &State,
        events: &mut Events,
        number: CheckpointNumber,
    ) {
        if self.refills.completed.contains(&number) && state.progress.is_deficit_at_cap() {
            self.refills.distrusted_until = state.now() + TUNING.long_period;
            self.abandon_backlog(state, events);
        }
    }

    /// At the deficit's cap, leaves every parent. The next ones supply only later checkpoints.
    fn abandon_backlog(&mut self, state: &State, events: &mut Events) {
        if !state.progress.is_deficit_at_cap() {
            return;
        }
        for subscription in &mut self.subscriptions {
            if subscription.is_expecting(self.admitted_through.next()) {
                subscription.replace_parent(state, events, &mut self.search);
            }
            subscription.reset(events, state.now());
        }
    }
}

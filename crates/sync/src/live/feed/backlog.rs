//! What keeps the bound on catching up, whatever the parents do: during a deficit, the authorities supply
//! the waiting checkpoints beside the feed.
//!
//! They supply frames, not chunks. A chunk mixes all stripes, so it would waste the stripes that have
//! arrived, and leave this mirror's children without theirs.

use quorumsync_types::{CheckpointNumber, CutEntry, Stripe};

use super::{Backlog, Feed};
use crate::{
    events::Events,
    live::{FeedPool, refill::Demand},
    progress::is_recent,
    state::State,
    tuning::TUNING,
};

impl Feed {
    /// Keeps a request open at each authority, as the range path would.
    pub(super) fn refill_backlog(
        &mut self,
        state: &State,
        events: &mut Events,
        pool: &FeedPool,
        backlog: &Backlog,
    ) {
        let (next, timeout) = (self.admitted_through.next(), TUNING.probe_timeout);
        let is_stuck = self.admitted_at + timeout <= state.now();
        let committee_size = state.config.eras.get_committee().size();
        let mut demand_count = 0;
        for (checkpoint, _) in backlog {
            if demand_count == 2 * committee_size || !self.refills.has_idle_member(state) {
                return;
            }
            let (manifest, header) = (checkpoint.manifest(), checkpoint.manifest().header);
            let is_due = |entry: &&CutEntry| {
                // The parent may send the next few checkpoints before it hears that they were fetched.
                let subscription = &self.subscriptions[Stripe::from_owner(entry.owner).index()];
                let is_in_flight = subscription.is_expecting(header.number)
                    && (subscription.parent.as_ref())
                        .is_some_and(|parent| is_recent(parent.position.end, header.number));
                let attempts = self.refills.get_attempts(header.number, entry);
                match header.number == next {
                    true => is_stuck || !is_in_flight,
                    false => !is_in_flight && attempts.is_none_or(|it| it.overdue_at.is_zero()),
                }
            };
            let entries = Vec::from_iter(pool.list_absent(&manifest.cut).filter(is_due));
            if !entries.is_empty()
                && pool.count_updates(&manifest.cut) < header.update_count as usize
            {
                let demand = Demand { manifest, entries, max_attempts: committee_size, timeout };
                self.refills
                    .request_batches(state, events, demand, |peer| state.is_member(peer.id));
                demand_count += 1;
            }
        }
    }

    /// Notes that checkpoint `number` needs chunks. If refills had completed its batches, faulty authorities
    /// may have left updates out of them. The range path then takes over at each deficit's cap for a while.
    pub fn record_fallback(
        &mut self,
        state: &State,
        events: &mut Events,
        number: CheckpointNumber,
    ) {
        let is_refilled = number <= self.last_refilled && is_recent(number, self.last_refilled);
        if is_refilled && state.progress.is_deficit_at_cap() {
            self.distrusted_until = state.now() + TUNING.long_period;
            self.abandon_backlog(state, events);
        }
    }

    /// At the deficit's cap, leaves every parent. The next ones supply only later checkpoints.
    pub(super) fn abandon_backlog(&mut self, state: &State, events: &mut Events) {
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

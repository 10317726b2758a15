//! What a mirror does about certified checkpoints that lack batches: it refills them from other nodes.
//!
//! | the stripe's parent | refill |
//! |---|---|
//! | has marked the checkpoint | at once, unless a sketch can close the gap |
//! | is gone or does not answer, so nothing is in flight | as soon as its successor is late |
//! | answers | once the stripe is well behind the others, within the retry budget |
//!
//! If that fails, the checkpoint is left to a sketch or to chunks.

use std::time::Duration;

use quorumsync_types::{CutEntry, Manifest, Stripe};

use super::{Backlog, Feed};
use crate::{
    events::Events,
    fetch::RetryBudget,
    live::{
        FeedPool,
        refill::Demand,
        score::{find_due_time, is_gap_large},
        search::renew_offers,
        subscription::Subscription,
    },
    peers::Peer,
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
};

/// The absent batches of one stripe in one checkpoint.
struct Part<'a> {
    stripe: Stripe,
    entries: Vec<&'a CutEntry>,
    /// From then on a refill may race the parent.
    late_at: Duration,
    /// From then on the feed is not expected to deliver them.
    lost_at: Duration,
    /// Whether the checkpoint precedes the subscription. Mirrors that start together trade its chunks, whereas
    /// each would ask an authority for frames.
    is_before_start: bool,
}

impl Feed {
    /// Returns until when the oldest waiting checkpoint, which was verified at `verified_at`, waits at least.
    pub fn await_checkpoint(
        &mut self,
        state: &State,
        pool: &FeedPool,
        (manifest, verified_at): (&Manifest, Duration),
    ) -> Option<Duration> {
        if 2 * pool.count_updates(&manifest.cut) < manifest.header.update_count as usize {
            self.burst.record_mostly_late_checkpoint(state.now());
        }
        // A full pool would evict this checkpoint's batches while it waits, and then those of the next.
        if state.is_authority() || pool.is_full() {
            return None;
        }
        let max_faulty = state.config.eras.get_committee().max_faulty();
        let offer_time = TUNING.timeout_margin
            + state.peers.get_max_round_trip()
            + state.peers.estimate_link_delay();
        let parts = self.list_parts(state, pool, (manifest, verified_at));
        let refills = &self.refills;
        let may_arrive = |part: &&Part| {
            let subscription = &self.subscriptions[part.stripe.index()];
            subscription.is_expecting(manifest.header.number)
                || (state.list_usable_peers())
                    .any(|peer| Some(peer.id) != subscription.get_parent_id())
        };
        let end_times = parts.iter().filter(may_arrive).flat_map(|part| {
            let ends_at = match part.is_before_start {
                true => verified_at + TUNING.timeout_margin,
                false => part.lost_at.max(self.admitted_at) + offer_time,
            };
            part.entries.iter().map(move |entry| {
                match refills.get_attempts(manifest.header.number, entry) {
                    Some(attempts) if attempts.refusal_count > max_faulty => None,
                    // The next request precedes the end.
                    Some(attempts) => Some(ends_at.max(attempts.overdue_at + TUNING.frame_delay)),
                    None => Some(ends_at),
                }
            })
        });
        find_next_deadline(state.now(), end_times)
    }

    /// Requests the batches that are due, if the oldest checkpoint of a `backlog` waits for the feed. Its flag
    /// tells whether that is all that the mirror waits for. Returns the next deadline.
    pub fn advance_refills(
        &mut self,
        state: &State,
        events: &mut Events,
        (pool, budget): (&FeedPool, &mut RetryBudget),
        backlog: Option<(&Backlog, bool)>,
    ) -> Option<Duration> {
        let (now, admitted_through) = (state.now(), self.admitted_through);
        let has_deficit = self.trial.decide(state);
        self.refills.withdraw_requests(events, |number, commitments| {
            number > admitted_through
                && (has_deficit || number.0 <= admitted_through.0 + TUNING.derive_feed_window())
                && commitments.iter().any(|&digest| pool.find_batch(digest).is_none())
        });
        let (backlog, is_waiting) = backlog?;
        if is_waiting && now < self.distrusted_until {
            self.abandon_backlog(state, events);
        } else if is_waiting && has_deficit {
            self.refill_backlog(state, events, pool, backlog);
        }
        let mut deadline = None;
        for &(ref checkpoint, verified_at) in
            backlog.iter().take(TUNING.derive_feed_window() as usize)
        {
            let manifest = checkpoint.manifest();
            for part in self.list_parts(state, pool, (manifest, verified_at)) {
                let subscription = &self.subscriptions[part.stripe.index()];
                let quiet_at = subscription.active_at.unwrap_or_default() + 2 * TUNING.frame_delay;
                let poll_at = subscription.poll_parent(state, events, quiet_at.max(verified_at));
                // No read waits for an older checkpoint, so only another parent would help.
                let may_hedge = now < verified_at + 2 * TUNING.probe_timeout
                    && !self.burst.is_overloaded(state)
                    && budget.is_available(state);
                let due_at = if may_hedge { part.late_at.min(part.lost_at) } else { part.lost_at };
                let refill_at = match due_at <= now {
                    true => self.refill_part(state, events, budget, (manifest, part, due_at)),
                    false => Some(due_at),
                };
                deadline = find_next_deadline(now, [deadline, poll_at, refill_at]);
            }
        }
        deadline
    }

    /// Lists what the checkpoint of `manifest` lacks, as far as it is worth waiting for.
    fn list_parts<'a>(
        &self,
        state: &State,
        pool: &FeedPool,
        (manifest, verified_at): (&'a Manifest, Duration),
    ) -> Vec<Part<'a>> {
        let (number, received_count) = (manifest.header.number, pool.count_updates(&manifest.cut));
        if received_count >= manifest.header.update_count as usize {
            return Vec::new();
        }
        let absent = Vec::from_iter(pool.list_absent(&manifest.cut));
        let get_subscription =
            |entry: &CutEntry| &self.subscriptions[Stripe::from_owner(entry.owner).index()];
        let is_expected = |entry: &CutEntry| get_subscription(entry).is_expecting(number);
        // Without any part of the checkpoint, chunks cost no more than frames.
        if absent.iter().any(|entry| get_subscription(entry).is_starting(state))
            || received_count == 0 && !absent.iter().any(|entry| is_expected(entry))
        {
            return Vec::new();
        }
        // A commitment of duplicates has no batch, so only the certified count shows that one is missing.
        let expected = absent.iter().filter(|entry| is_expected(entry));
        let expected_count: usize = expected.map(|entry| entry.update_count as usize).sum();
        let is_needed = |entry: &CutEntry| match is_expected(entry) {
            true => {
                let attempts = self.refills.get_attempts(number, entry);
                is_gap_large(manifest, received_count)
                    || attempts.is_none_or(|attempts| !attempts.overdue_at.is_zero())
            }
            false => is_gap_large(manifest, received_count + expected_count),
        };
        // Liars can delay all stripes alike.
        let late_at = find_due_time(pool, (manifest, verified_at)) + TUNING.stripe_deadline;
        let parts = self.subscriptions.iter().filter_map(|subscription| {
            let stripe = subscription.stripe;
            let entries = (absent.iter().copied())
                .filter(|entry| Stripe::from_owner(entry.owner) == stripe && is_needed(entry));
            let entries = Some(Vec::from_iter(entries)).filter(|entries| !entries.is_empty())?;
            let path_time = subscription.estimate_path_time(state);
            let lost_at = match subscription.is_expecting(number) {
                true => (self.find_loss_time(state, subscription, verified_at) + path_time)
                    .max(verified_at),
                false => verified_at,
            };
            let is_before_start = subscription.active_at.is_none()
                || subscription.parent.as_ref().is_some_and(|it| number <= it.position.start);
            Some(Part { stripe, entries, late_at: late_at + path_time, lost_at, is_before_start })
        });
        parts.collect()
    }

    /// Asks the mirrors of the zone for `part`, then its authorities, and then others. Returns the next deadline.
    fn refill_part(
        &mut self,
        state: &State,
        events: &mut Events,
        budget: &mut RetryBudget,
        (manifest, part, due_at): (&Manifest, Part, Duration),
    ) -> Option<Duration> {
        let Part { stripe, entries, lost_at, is_before_start, .. } = part;
        let (now, number) = (state.now(), manifest.header.number);
        let (subscription, is_hedge) = (&self.subscriptions[stripe.index()], now < lost_at);
        // A parent that answers is often late because its root is busy.
        let near_at = due_at + if is_hedge { TUNING.timeout_margin } else { TUNING.frame_delay };
        let far_at = near_at + TUNING.frame_delay;
        let is_allowed = |peer: &Peer, far_at: Duration| match peer.id.is_authority() {
            true => !is_before_start && now >= if peer.is_in_zone { near_at } else { far_at },
            false => peer.is_in_zone,
        };
        let parent = subscription.get_parent_id();
        // An offer of a new checkpoint also shows that the peer has not failed with the parent.
        let is_source = |peer: &Peer| {
            let position = peer.feed_offer.as_ref().and_then(|offer| offer.find_position(stripe));
            is_allowed(peer, far_at)
                && Some(peer.id) != parent
                && position.is_some_and(|position| {
                    position.start < number && number <= position.end.max(peer.stored_through)
                })
        };
        // No read is waiting for a lagging mirror, whose link may be full.
        let is_lagging = state.progress.is_lagging();
        let timeout = if is_lagging { 2 * TUNING.probe_timeout } else { TUNING.timeout_margin };
        let demand = Demand { manifest, entries: entries.clone(), max_attempts: 2, timeout };
        let byte_count = self.refills.request_batches(state, events, demand, is_source);
        budget.charge_bytes(byte_count as u64 * u64::from(is_hedge));
        let overdue_times =
            entries.iter().map(|entry| Some(self.refills.get_attempts(number, entry)?.overdue_at));
        if overdue_times.clone().any(|time| time <= Some(now)) {
            renew_offers(state, events, due_at, |peer| is_allowed(peer, near_at));
        }
        find_next_deadline(now, overdue_times.chain([near_at, far_at, lost_at].map(Some)))
    }

    /// Returns when `subscription` has failed to deliver a checkpoint that was verified at `verified_at`, unless it
    /// delivers something before: its parent has failed and has no successor, or has long sent nothing.
    fn find_loss_time(
        &self,
        state: &State,
        subscription: &Subscription,
        verified_at: Duration,
    ) -> Duration {
        let search_time =
            if self.burst.is_overloaded(state) { TUNING.probe_timeout } else { TUNING.frame_delay };
        let quiet_time = TUNING.probe_timeout * (1 + u32::from(state.progress.is_lagging()));
        let quiet_at = subscription.active_at.unwrap_or_default().max(verified_at) + quiet_time;
        subscription
            .find_silence_time(state)
            .map_or(quiet_at, |time| quiet_at.min(time + search_time))
    }
}

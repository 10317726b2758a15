//! When, and from how many peers, missing cuts and commitments are requested.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    AuthorityIndex, CutDigest, CutEntry, MIN_CONTROL_MESSAGES_PER_SECOND, PullTarget, TokenBucket,
};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    arrivals::SlowArrivals,
    authority_set::AuthoritySet,
    budget::{Budget, Cost},
};

/// What one peer may pull from another, as a multiple of one stream's rate.
pub(crate) const PULL_RATE_MULTIPLE: u64 = 2;

/// Missing data is most often already in flight.
const FIRST_PULL_DELAY: Duration = Duration::from_millis(40);
const RETRY_STEP: Duration = Duration::from_millis(150);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// For this long, a holder that did not reply in time is asked only if there is no other.
const FAILURE_RETENTION: Duration = Duration::from_secs(60);
/// At least a third of the committee is honest and holds any notarized cut and its commitments.
const MAX_FAN_OUT: u32 = 4;
/// The most bytes that are being requested at once. An authority that lacks much is usually behind
/// a congested link, on which the data is already queued.
const WINDOW_BYTES: u64 = 2 << 20;
/// The same for one owner whose stream is arriving slowly, since the first replies take time to show
/// congestion.
const SLOW_STREAM_WINDOW_BYTES: u64 = 256 << 10;
/// The requests to one peer. A faulty leader chooses the number of targets, and the peer charges
/// requests and votes to one budget, so requests get an eighth of it.
const REQUESTS_PER_SECOND: u64 = MIN_CONTROL_MESSAGES_PER_SECOND / 8;
const REQUEST_BURST: u64 = 2 * REQUESTS_PER_SECOND;
/// The wait of a request whose recipients have no budget left, or that would add to congestion.
const DEFERRAL_DELAY: Duration = Duration::from_millis(40);

/// Returns the budget for the replies to one peer's pulls. Its burst holds a whole cut, which is at
/// most one second of every stream. It covers as many messages as the peer may request: faulty
/// leaders can have more commitments ordered than honest streams make.
pub(crate) fn create_reply_budget(stream_rate: Cost, authority_count: u64) -> Budget {
    let rate = stream_rate.multiply(PULL_RATE_MULTIPLE);
    let raise_message_count =
        |cost: Cost, minimum| Cost { message_count: cost.message_count.max(minimum), ..cost };
    Budget::with_burst(
        raise_message_count(rate, REQUESTS_PER_SECOND),
        raise_message_count(rate.multiply(authority_count), REQUEST_BURST),
    )
}

pub(crate) struct MissingItem {
    pub target: PullTarget,
    /// `None` for a cut.
    pub owner: Option<AuthorityIndex>,
    /// The peers that claim to hold the target.
    pub holders: AuthoritySet,
    /// The leader that proposed the target, which holds it if it is honest.
    pub leader: Option<AuthorityIndex>,
    pub byte_count: u32,
    /// No request is sent once the pull has made this many attempts.
    pub max_attempt_count: u32,
}

impl MissingItem {
    pub fn for_commitment(
        entry: &CutEntry,
        mut holders: AuthoritySet,
        leader: Option<AuthorityIndex>,
    ) -> Self {
        // The owner has withheld the commitment, or its link is congested.
        holders.remove(entry.owner);
        let target = PullTarget::Commitment(entry.digest);
        let (owner, byte_count) = (Some(entry.owner), entry.byte_count);
        Self { target, owner, holders, leader, byte_count, max_attempt_count: u32::MAX }
    }

    pub fn for_cut(digest: CutDigest, leader: Option<AuthorityIndex>) -> Self {
        Self {
            target: PullTarget::Cut(digest),
            owner: None,
            holders: AuthoritySet::default(),
            leader,
            byte_count: 0,
            max_attempt_count: u32::MAX,
        }
    }
}

struct Pull {
    owner: Option<AuthorityIndex>,
    /// The holder whose reply is awaited.
    asked_holder: Option<AuthorityIndex>,
    holders: AuthoritySet,
    leader: Option<AuthorityIndex>,
    is_in_window: bool,
    /// The lowest is the most urgent.
    priority: usize,
    attempt_count: u32,
    max_attempt_count: u32,
    deadline: Duration,
}

impl Pull {
    fn is_active(&self) -> bool {
        self.is_in_window && self.attempt_count < self.max_attempt_count
    }
}

/// The open pulls. Their number is bounded, since only valid cuts and overdue reports name targets.
#[derive(Default)]
pub(crate) struct Puller {
    pulls: BTreeMap<PullTarget, Pull>,
    /// When each peer last failed to supply in time what it claimed to hold.
    failure_times: BTreeMap<AuthorityIndex, Duration>,
    request_budgets: BTreeMap<AuthorityIndex, TokenBucket>,
    pub arrivals: SlowArrivals,
}

impl Puller {
    pub fn is_empty(&self) -> bool {
        self.pulls.is_empty()
    }

    pub fn is_missing(&self, target: PullTarget) -> bool {
        self.pulls.contains_key(&target)
    }

    /// Replaces the targets by `items`, most urgent first. Open pulls keep their schedules. No
    /// request is sent for a target that `has_arrived` and only waits for its check.
    pub fn set_targets(
        &mut self,
        now: Duration,
        items: Vec<MissingItem>,
        has_arrived: impl Fn(PullTarget) -> bool,
    ) {
        let mut previous = std::mem::take(&mut self.pulls);
        let mut window_byte_count = 0;
        let mut slow_stream_byte_counts = BTreeMap::new();
        for (index, item) in (1..).zip(items) {
            let MissingItem { target, owner, holders, leader, byte_count, max_attempt_count } =
                item;
            let priority = if matches!(target, PullTarget::Cut(_)) { 0 } else { index };
            let slow_owner = owner.filter(|&owner| self.arrivals.is_stream_arriving(now, owner));
            let is_in_window = !has_arrived(target)
                && (byte_count == 0 || window_byte_count < WINDOW_BYTES)
                && slow_owner.is_none_or(|owner| {
                    let total: &mut u64 = slow_stream_byte_counts.entry(owner).or_default();
                    let is_first = std::mem::replace(total, *total + u64::from(byte_count)) == 0;
                    is_first || *total <= SLOW_STREAM_WINDOW_BYTES
                });
            if is_in_window {
                window_byte_count += u64::from(byte_count);
            }
            let new_pull = Pull {
                owner,
                asked_holder: None,
                holders,
                leader,
                is_in_window,
                max_attempt_count,
                priority,
                attempt_count: 0,
                deadline: now + FIRST_PULL_DELAY,
            };
            let pull = match previous.remove(&target) {
                Some(pull) => Pull {
                    is_in_window,
                    priority,
                    holders: new_pull.holders,
                    max_attempt_count,
                    ..pull
                },
                None => new_pull,
            };
            self.pulls.entry(target).or_insert(pull);
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.pulls.values().filter(|pull| pull.is_active()).map(|pull| pull.deadline).min()
    }

    /// Returns the requests that are due. The first goes to a random holder, since the leader's
    /// uplink could not serve every voter in time. Most holders may be Byzantine, so the second goes
    /// to the leader, or without one to several holders. Later ones go in turn to a random
    /// sample of `peers` and to several holders.
    ///
    /// A commitment is not requested from a peer whose reply is arriving slowly, nor from any while
    /// more than `max_slow_sender_count` may be sending it.
    pub fn collect_due_requests(
        &mut self,
        now: Duration,
        peers: &[AuthorityIndex],
        max_slow_sender_count: usize,
        rng: &mut impl Rng,
    ) -> Vec<(AuthorityIndex, PullTarget)> {
        let is_due = |pull: &Pull| pull.is_active() && pull.deadline <= now;
        let mut due_pulls: Vec<_> =
            self.pulls.iter_mut().filter(|(_, pull)| is_due(pull)).collect();
        due_pulls.sort_by_key(|(_, pull)| pull.priority);
        let mut requests = Vec::new();
        for (&target, pull) in due_pulls {
            let mut peers = peers.to_vec();
            if let Some(owner) = pull.owner.filter(|_| !peers.is_empty()) {
                peers.retain(|&peer| !self.arrivals.is_reply_arriving(now, peer));
                if peers.is_empty()
                    || self.arrivals.count_senders(now, owner) > max_slow_sender_count
                {
                    pull.deadline = now + DEFERRAL_DELAY;
                    continue;
                }
            }
            let attempt_count = pull.attempt_count.saturating_add(1);
            self.failure_times.extend(pull.asked_holder.take().map(|holder| (holder, now)));
            let has_failed_recently = |peer: &AuthorityIndex| {
                self.failure_times.get(peer).is_some_and(|&time| now < time + FAILURE_RETENTION)
            };
            let has_budget = |peer: &AuthorityIndex| {
                self.request_budgets.get(peer).is_none_or(|budget| budget.is_ready(now))
            };
            let mut holders: Vec<_> =
                peers.iter().copied().filter(|&peer| pull.holders.contains(peer)).collect();
            holders.sort_by_cached_key(|peer| {
                (!has_budget(peer), has_failed_recently(peer), rng.next_u32())
            });
            let holder = holders.first().copied().filter(|_| attempt_count == 1);
            let mut recipients =
                match holder.or(pull.leader.filter(|leader| peers.contains(leader))) {
                    Some(peer) => vec![peer],
                    None if attempt_count.is_multiple_of(2) && holders.len() > 1 => {
                        holders.into_iter().take(MAX_FAN_OUT as usize).collect()
                    }
                    None => {
                        let fan_out = attempt_count.clamp(2, MAX_FAN_OUT) as usize;
                        peers.sample(rng, fan_out).copied().collect()
                    }
                };
            recipients.retain(|&peer| {
                let create_budget = || TokenBucket::new(REQUESTS_PER_SECOND, REQUEST_BURST);
                self.request_budgets.entry(peer).or_insert_with(create_budget).try_charge(now, 1)
            });
            if recipients.is_empty() && !peers.is_empty() {
                pull.deadline = now + DEFERRAL_DELAY;
                continue;
            }
            (pull.attempt_count, pull.asked_holder) = (attempt_count, holder);
            pull.leader = holder.and(pull.leader);
            pull.deadline = now + (RETRY_STEP * attempt_count).min(MAX_RETRY_DELAY);
            requests.extend(recipients.into_iter().map(|peer| (peer, target)));
        }
        requests
    }
}

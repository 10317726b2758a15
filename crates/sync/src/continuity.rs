//! Tells when a mirror may have resumed from an old memory image, and so may have reported a higher
//! watermark than its store has.
//!
//! Its clocks usually show the time for which it did not run; see [`is_pause`]. They can both miss it.
//!
//! But an image cannot continue its connections to honest peers. So it loses those to more than
//! f authorities, and hears of later checkpoints only over new ones. A connection is *old* if it was
//! opened before a probe that is satisfied, or that f + 1 authorities answered over old connections.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use quorumsync_types::{AuthorityIndex, CheckpointNumber, Committee, Lane, NodeId, Now};

use crate::state::State;

/// For this long after the start of an outage, a certificate on an old connection counts as one that was
/// in flight. Without a limit, a faulty peer that continues its connection could keep updating an image.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_secs(1);

/// The longest interval between two inputs of a running machine, whose tick is a quarter of this.
const MAX_INPUT_INTERVAL: Duration = Duration::from_secs(1);

/// Tells whether either clock shows that a machine, whose last input came at `previous`, has not been
/// running. A copy of the process may then have reported a higher watermark in the meantime.
pub fn is_pause(previous: Now, now: Now) -> bool {
    let wall_interval = Duration::from_millis(now.unix_ms.saturating_sub(previous.unix_ms));
    now.monotonic.saturating_sub(previous.monotonic).max(wall_interval) > MAX_INPUT_INTERVAL
}

#[derive(Clone, Copy, Debug, Default)]
struct AuthorityRecord {
    /// When a control connection was last closed or replaced, and the newest checkpoint that was known
    /// at the first such event since a satisfied probe.
    disconnection: Option<(Duration, CheckpointNumber)>,
    /// The send time of the newest probe that it answered over an old connection, and the newest
    /// certificate that was known then.
    answered_probe: Option<(Duration, CheckpointNumber)>,
    /// The height in that reply.
    height: CheckpointNumber,
}

/// All of its times are monotonic.
#[derive(Debug)]
pub(crate) struct ContinuityMonitor {
    committee: Arc<Committee>,
    /// One for each member.
    authorities: BTreeMap<AuthorityIndex, AuthorityRecord>,
    /// By open connection.
    open_times: BTreeMap<(NodeId, Lane), Duration>,
    /// The send time of the newest satisfied probe.
    fresh_at: Option<Duration>,
    /// The connections from before this time are old.
    confirmed_at: Option<Duration>,
    /// The newest certificate and the highest target that an image knew before it was taken.
    certified_through: CheckpointNumber,
    target: CheckpointNumber,
    /// When the newest connection was opened that awaits confirmation of its certificate.
    unconfirmed_since: Option<Duration>,
    /// The time of the last connection event that found no outage. It began the current one, if any.
    outage_start_time: Duration,
}

impl ContinuityMonitor {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            authorities: committee.indexes().map(|index| (index, Default::default())).collect(),
            committee,
            open_times: BTreeMap::new(),
            fresh_at: None,
            confirmed_at: None,
            certified_through: CheckpointNumber::GENESIS,
            target: CheckpointNumber::GENESIS,
            unconfirmed_since: None,
            outage_start_time: Duration::ZERO,
        }
    }

    /// Keeps the records of the members that stay.
    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        let get_record = |index| (index, self.authorities.get(&index).copied().unwrap_or_default());
        (self.authorities, self.committee) =
            (committee.indexes().map(get_record).collect(), committee);
    }

    /// Records that a connection was closed, opened or replaced.
    pub fn record_connection(
        &mut self,
        state: &State,
        (peer, lane): (NodeId, Lane),
        is_open: bool,
        known_through: CheckpointNumber,
    ) {
        let now = state.clock.reading.monotonic;
        if self.find_height_before_outage(state).is_none() {
            self.outage_start_time = now;
        }
        let was_open = self.open_times.remove(&(peer, lane)).is_some();
        self.open_times.extend(is_open.then_some(((peer, lane), now)));
        if was_open
            && lane == Lane::Control
            && let Some(index) = peer.as_authority()
            && let Some(record) = self.authorities.get_mut(&index)
        {
            let earlier = record.disconnection.filter(|&(time, _)| Some(time) > self.fresh_at);
            record.disconnection = Some((now, earlier.map_or(known_through, |(_, height)| height)));
        }
    }

    /// Takes the send time of the answered probe, with the newest certificate that was known then.
    pub fn record_reply(
        &mut self,
        authority: AuthorityIndex,
        probe: (Duration, CheckpointNumber),
        height: CheckpointNumber,
    ) {
        if self.is_old((authority.into(), Lane::Control))
            && let Some(record) = self.authorities.get_mut(&authority)
        {
            (record.answered_probe, record.height) = (Some(probe), height);
        }
    }

    /// Takes the send time of the newest satisfied probe. Call it after each batch of replies.
    pub fn evaluate_replies(&mut self, fresh_at: Option<Duration>) {
        let count = self.committee.max_faulty() + 1;
        let (confirmed_at, certified_through) =
            select_highest(&self.authorities, count, |record| record.answered_probe).unzip();
        let height = select_highest(&self.authorities, count, |record| record.height);
        self.fresh_at = fresh_at;
        self.confirmed_at = self.confirmed_at.max(confirmed_at).max(fresh_at);
        self.certified_through = self.certified_through.max(certified_through.unwrap_or_default());
        self.target = self.target.max(height);
    }

    /// Records that the certificate of checkpoint `number` arrived over `connection`.
    pub fn record_certificate(
        &mut self,
        state: &State,
        connection: (NodeId, Lane),
        number: CheckpointNumber,
    ) {
        let is_outage = self.find_height_before_outage(state).is_some();
        if is_outage && self.outage_start_time + IN_FLIGHT_TIMEOUT <= state.clock.reading.monotonic
        {
            return;
        }
        if self.is_old(connection) {
            self.certified_through = self.certified_through.max(number);
        } else if !is_outage && self.iter_disconnection_heights().next().is_some() {
            let open_time = self.open_times.get(&connection).copied();
            self.unconfirmed_since = self.unconfirmed_since.max(open_time);
        }
    }

    /// Whether an outage would end the watermark, unless a later probe than that of `sent_at` is
    /// answered first. Each new connection causes at most one such probe.
    pub fn needs_probe_after(&self, sent_at: Duration) -> bool {
        self.unconfirmed_since >= Some(sent_at)
    }

    /// If more than f control connections to authorities have ended since the newest satisfied probe
    /// was sent, and fewer than a quorum are old, returns the newest checkpoint that was known before.
    pub fn find_height_before_outage(&self, state: &State) -> Option<CheckpointNumber> {
        let heights = self.iter_disconnection_heights();
        let old_indexes =
            self.committee.indexes().filter(|&index| self.is_old((index.into(), Lane::Control)));
        let is_outage = heights.clone().count() > self.committee.max_faulty()
            && old_indexes.count() < self.committee.quorum();
        let height = heights.min().filter(|_| is_outage)?.max(self.certified_through);
        // A target just beyond the store may have been only signed.
        Some(if state.progress.is_lagging() { height.max(self.target) } else { height })
    }

    fn iter_disconnection_heights(&self) -> impl Iterator<Item = CheckpointNumber> + Clone {
        let disconnections = self.authorities.values().filter_map(|record| record.disconnection);
        disconnections
            .filter(|&(time, _)| Some(time) > self.fresh_at)
            .map(|(_, known_through)| known_through)
    }

    fn is_old(&self, connection: (NodeId, Lane)) -> bool {
        self.open_times.get(&connection).is_some_and(|&time| Some(time) < self.confirmed_at)
    }
}

/// Returns the greatest value that `count` of `records` reach.
pub(crate) fn select_highest<R, T: Ord + Copy>(
    records: &BTreeMap<AuthorityIndex, R>,
    count: usize,
    get: impl Fn(&R) -> T,
) -> T {
    let mut values: Vec<T> = records.values().map(get).collect();
    *values.select_nth_unstable(records.len() - count).1
}

//! The committee's latest signed clock readings, and how its wall clocks compare.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, ClockReading, Committee, Now, Signed, verify_batch,
};

use crate::{
    cut_rules::compute_supported_time,
    local_clock::{LocalClock, PeerTimes},
};

/// The most by which two clocks may differ and still count as equal.
pub const MAX_CLOCK_OFFSET_MS: u64 = 5000;
/// A running peer reports its clock four times a second.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);

/// An authority's time at its arrival here.
#[derive(Clone, Copy)]
struct ClockSample {
    unix_ms: u64,
    arrival: Now,
}

impl ClockSample {
    fn is_fresh(&self, now: Now) -> bool {
        now.monotonic < self.arrival.monotonic + SAMPLE_LIFETIME
    }
}

/// Signatures are checked only when this authority proposes, and only for the readings that it uses.
#[derive(Default)]
pub(crate) struct ClockReadings {
    local_clock: LocalClock,
    readings: BTreeMap<AuthorityIndex, Signed<ClockReading>>,
    reading_samples: BTreeMap<AuthorityIndex, ClockSample>,
    /// The wall clocks that differ from their authorities' readings.
    wall_clock_samples: BTreeMap<AuthorityIndex, ClockSample>,
}

impl ClockReadings {
    pub fn new(now: Now, is_restart: bool) -> Self {
        Self { local_clock: LocalClock::new(now, is_restart), ..Self::default() }
    }

    pub fn record_reading(&mut self, now: Now, reading: Signed<ClockReading>) {
        let sample = ClockSample { unix_ms: reading.body.unix_ms, arrival: now };
        self.reading_samples.insert(reading.signer, sample);
        self.readings.insert(reading.signer, reading);
    }

    pub fn retain_members(&mut self, committee: &Committee) {
        self.readings.retain(|&index, _| committee.contains(index));
        self.reading_samples.retain(|&index, _| committee.contains(index));
        self.wall_clock_samples.retain(|&index, _| committee.contains(index));
    }

    pub fn record_wall_clock(&mut self, now: Now, index: AuthorityIndex, unix_ms: u64) {
        self.wall_clock_samples.insert(index, ClockSample { unix_ms, arrival: now });
    }

    /// Returns the time that this authority, `own_index`, signs.
    pub fn compute_own_reading(
        &mut self,
        now: Now,
        committee: &Committee,
        own_index: AuthorityIndex,
        certified_time_ms: u64,
    ) -> u64 {
        self.record_wall_clock(now, own_index, now.unix_ms);
        let collect_peer_times =
            |samples: &mut dyn Iterator<Item = (AuthorityIndex, ClockSample)>| {
                let peers =
                    samples.filter(|(index, sample)| *index != own_index && sample.is_fresh(now));
                Vec::from_iter(peers.map(|(_, sample)| sample.unix_ms))
            };
        let wall_clocks_ms = collect_peer_times(&mut self.iter_wall_clocks(now));
        let readings_ms = collect_peer_times(
            &mut self.reading_samples.iter().map(|(&index, &sample)| (index, sample)),
        );
        let find_reached_time = |times_ms: &[u64]| {
            find_nth_highest(times_ms.iter().copied(), committee.max_faulty() + 1).unwrap_or(0)
        };
        let running_count = readings_ms.len() + 1;
        let has_quorum = running_count >= committee.quorum();
        let lowest_ms = wall_clocks_ms.iter().chain(&readings_ms).min().copied();
        let peers = PeerTimes {
            wall_clock_ms: find_reached_time(&wall_clocks_ms),
            reading_ms: find_reached_time(&readings_ms),
            lowest_ms: lowest_ms.filter(|_| has_quorum),
            is_own_reading_required: has_quorum
                && running_count == committee.majority()
                && readings_ms.len() > 1,
        };
        self.local_clock.compute_reading(now, certified_time_ms, &peers)
    }

    pub fn end_synchronization_period(&mut self) {
        self.local_clock.end_synchronization_period();
    }

    pub fn get_ignored_step_ms(&self) -> u64 {
        self.local_clock.get_ignored_step_ms()
    }

    /// Iterates over the wall clocks of the running authorities, this one included.
    fn iter_wall_clocks(&self, now: Now) -> impl Iterator<Item = (AuthorityIndex, ClockSample)> {
        let running = self.reading_samples.iter().filter(move |(_, sample)| sample.is_fresh(now));
        running.map(move |(&index, reading)| {
            let wall_clock =
                self.wall_clock_samples.get(&index).filter(|sample| sample.is_fresh(now));
            (index, *wall_clock.unwrap_or(reading))
        })
    }

    /// Returns the highest valid readings that the child of cut `parent` needs, sorted by signer,
    /// if there are enough.
    pub fn select_readings(
        &mut self,
        committee: &Committee,
        parent: CheckpointNumber,
    ) -> Option<Vec<Signed<ClockReading>>> {
        let highest = self.collect_highest(committee, parent)?;
        let checks: Result<Vec<_>, _> =
            highest.iter().map(|reading| reading.to_signature_check(committee)).collect();
        if checks.and_then(|checks| verify_batch(&checks)).is_ok() {
            return Some(highest);
        }
        self.readings.retain(|_, reading| reading.verify(committee).is_ok());
        self.collect_highest(committee, parent)
    }

    fn collect_highest(
        &self,
        committee: &Committee,
        parent: CheckpointNumber,
    ) -> Option<Vec<Signed<ClockReading>>> {
        let mut readings: Vec<_> = self.readings.values().copied().collect();
        readings.sort_by_key(|reading| {
            Reverse(compute_supported_time(committee, reading.body, parent))
        });
        let mut highest = readings.get(..committee.majority())?.to_vec();
        highest.sort_by_key(|reading| reading.signer);
        Some(highest)
    }

    /// The local wall clock minus the running authorities' median, including one network delay.
    pub fn compute_offset_ms(&self, now: Now) -> i64 {
        let offsets_ms = Vec::from_iter(
            self.iter_wall_clocks(now)
                .map(|(_, sample)| subtract_times(sample.arrival.unix_ms, sample.unix_ms)),
        );
        find_nth_highest(offsets_ms.iter().copied(), offsets_ms.len().div_ceil(2)).unwrap_or(0)
    }

    /// Returns the timestamp that an honest leader would now give the child of a cut at
    /// `parent_time_ms`, minus the median wall clock. Unlike the age of a cut, it grows neither in
    /// a halt nor while this authority lags. Without a quorum, faulty clocks could set the median.
    pub fn compute_certified_time_offset_ms(
        &self,
        now: Now,
        committee: &Committee,
        parent_time_ms: u64,
    ) -> Option<i64> {
        let mut times_ms =
            Vec::from_iter(self.iter_wall_clocks(now).map(|(_, sample)| sample.unix_ms));
        if times_ms.len() < committee.quorum() {
            return None;
        }
        times_ms.sort_unstable();
        // The local clock breaks a tie between two halves of the committee.
        let median_ms =
            now.unix_ms.clamp(times_ms[(times_ms.len() - 1) / 2], times_ms[times_ms.len() / 2]);
        let readings = self.reading_samples.values().filter(|sample| sample.is_fresh(now));
        let supported_ms =
            find_nth_highest(readings.map(|sample| sample.unix_ms), committee.majority())?;
        Some(subtract_times(supported_ms.max(parent_time_ms), median_ms))
    }
}

/// The highest value has `rank` 1.
fn find_nth_highest<T: Ord>(values: impl Iterator<Item = T>, rank: usize) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(rank.checked_sub(1)?)
}

/// Saturates, since a faulty peer chooses its time.
fn subtract_times(left_ms: u64, right_ms: u64) -> i64 {
    left_ms.checked_signed_diff(right_ms).unwrap_or(if left_ms < right_ms {
        i64::MIN
    } else {
        i64::MAX
    })
}

//! Virtual time, the queue of future events, and the run's only source of randomness.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::mpsc, time::Duration};

use quorumsync_types::Lease;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{FaultAction, HostIndex, network::NetworkStep, process::Input};

pub(crate) enum Event {
    Network(NetworkStep),
    /// Dropped if the process has ended.
    Input(ProcessId, Input),
    Fault(FaultAction),
}

/// One run of a node's program on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProcessId {
    pub host: HostIndex,
    pub start_count: u32,
}

/// A queue of future events.
pub(crate) struct Scheduler {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    /// Keyed by time in nanoseconds and then by order of scheduling.
    events: BTreeMap<(u64, u64), Box<Event>>,
    scheduled_count: u64,
    lease_sender: mpsc::Sender<Event>,
    released_leases: mpsc::Receiver<Event>,
}

impl Scheduler {
    pub fn new(seed: u64) -> Self {
        let (lease_sender, released_leases) = mpsc::channel();
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Stream 0 generates the plan.
        rng.set_stream(1);
        let events = BTreeMap::new();
        Self { now: Duration::ZERO, rng, events, scheduled_count: 0, lease_sender, released_leases }
    }

    pub fn schedule_at(&mut self, time: Duration, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((to_nanoseconds(time), self.scheduled_count), Box::new(event));
    }

    /// Returns a uniformly random duration below `limit`.
    pub fn draw_delay(&mut self, limit: Duration) -> Duration {
        Duration::from_nanos(self.rng.random_range(0..=limit.as_nanos() as u64))
    }

    pub fn draw_latency(&mut self, range: RangeInclusive<Duration>) -> Duration {
        let (min, max) = range.into_inner();
        if min == max { min } else { min + self.draw_delay(max - min) }
    }

    /// Returns a lease that schedules `event` when it is dropped.
    pub fn create_lease(&self, event: Event) -> Lease {
        Lease::new(LeaseGuard { event: Some(event), sender: self.lease_sender.clone() })
    }

    /// Advances time to the next event, or to `limit` if that is earlier. No two events see the same
    /// time, as on a real clock.
    pub fn pop_event(&mut self, limit: Duration) -> Option<Event> {
        while let Ok(event) = self.released_leases.try_recv() {
            self.schedule_at(self.now, event);
        }
        let next = self.events.first_entry().filter(|next| next.key().0 <= to_nanoseconds(limit));
        let Some(((time, _), event)) = next.map(|next| next.remove_entry()) else {
            self.now = self.now.max(limit);
            return None;
        };
        self.now = Duration::from_nanos(time).max(self.now + Duration::from_nanos(1));
        Some(*event)
    }
}

fn to_nanoseconds(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}

struct LeaseGuard {
    event: Option<Event>,
    sender: mpsc::Sender<Event>,
}

impl Drop for LeaseGuard {
    fn drop(&mut self) {
        if let Some(event) = self.event.take() {
            // The channel is closed once the simulation has ended.
            let _ = self.sender.send(event);
        }
    }
}

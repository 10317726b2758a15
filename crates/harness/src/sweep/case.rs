//! An honest cluster with one overload, and the targets that it must meet.

use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Result, ensure};
use quorumsync_simulator::{
    FaultAction, HERD_WARM_UP, HerdHost, HerdPlan, HostAction, HostPlan, NetworkConditions,
    run_herd_simulation,
};
use quorumsync_types::{AuthorityIndex, CUT_INTERVAL, MAX_AUTHORITIES, MAX_CHUNK_BYTES, MirrorId};
use serde::{Deserialize, Serialize};

use crate::bench::herd::{HerdFigures, READ_TIMEOUT, create_network};
use crate::scenario::BYTES_PER_MBIT;

/// Up to this round trip a mirror must answer `current` reads, and do so in time after an overload.
const MAX_CURRENT_ROUND_TRIP: Duration = Duration::from_millis(300);
const MAX_FLOOR_RATIO: f64 = 1.5;
const TIME_ALLOWANCE_S: f64 = 3.0;
const MAX_DUPLICATE_SHARE: f64 = 0.05;
/// A token bucket passes its burst beside its rate.
const MAX_BUDGET_SHARE: f64 = 1.05;

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct OverloadCase {
    pub seed: u64,
    pub authority_count: u16,
    pub mirror_count: u32,
    /// The first mirrors, to which the overload applies. A burst applies to all.
    pub affected_count: u32,
    /// The nodes are assigned to the zones in turn.
    pub zone_count: usize,
    /// Whether the affected mirrors are in a further zone, which has no other node.
    pub is_remote: bool,
    /// Between zones.
    pub round_trip_ms: u64,
    pub loss_probability: f64,
    pub live_mbit_s: f64,
    pub link_mbit_s: f64,
    /// What the commitment streams leave.
    pub authority_link_mbit_s: f64,
    pub authority_serve_mbit_s: f64,
    pub cpu_cores: f64,
    /// From the overload on, each process waits up to this long for a core whenever it wakes.
    pub max_cpu_wait_ms: u64,
    pub account_count: u64,
    pub overload: Overload,
    pub duration_s: u64,
}

/// Each `live_multiple` is relative to the live rate.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Overload {
    /// The mirrors start with empty disks. It lasts at least ten seconds.
    Outage,
    /// The same with `start_from_snapshot`.
    StartFromSnapshot,
    Pause,
    SlowDisk {
        live_multiple: f64,
    },
    SlowLink {
        live_multiple: f64,
    },
    SlowCpu {
        cores: f64,
    },
    /// The clients submit nothing for `stall_s` before it.
    Burst {
        stall_s: u64,
        live_multiple: f64,
    },
}

impl OverloadCase {
    /// The design's rates and round trip, in a small cluster.
    pub const DEFAULT: Self = Self {
        seed: 1,
        authority_count: 4,
        mirror_count: 24,
        affected_count: 24,
        zone_count: 3,
        is_remote: false,
        round_trip_ms: 50,
        loss_probability: 0.0,
        live_mbit_s: 81.92,
        link_mbit_s: 1000.0,
        authority_link_mbit_s: 1000.0,
        authority_serve_mbit_s: 100.0,
        cpu_cores: 3.0,
        max_cpu_wait_ms: 0,
        account_count: 1_000_000,
        overload: Overload::Outage,
        duration_s: 10,
    };

    /// The same case always gives the same figures.
    pub fn simulate(&self) -> HerdFigures {
        simulate_honest_plan(&self.create_plan())
    }

    pub(super) fn validate(&self) -> Result<()> {
        let live_rate = self.live_mbit_s;
        let overload_rate = match self.overload {
            Overload::SlowDisk { live_multiple }
            | Overload::SlowLink { live_multiple }
            | Overload::Burst { live_multiple, .. } => live_multiple,
            Overload::SlowCpu { cores } => cores,
            _ => 1.0,
        };
        let min_duration_s = if self.is_outage() { HERD_WARM_UP.as_secs_f64() } else { 1.0 };
        for (field, value, range) in [
            ("authority_count", self.authority_count.into(), 1.0..=MAX_AUTHORITIES as f64),
            ("mirror_count", self.mirror_count.into(), 1.0..=100_000.0),
            ("affected_count", self.affected_count.into(), 1.0..=100_000.0),
            ("zone_count", self.zone_count as f64, 1.0..=100.0),
            ("round_trip_ms", self.round_trip_ms as f64, 1.0..=10_000.0),
            ("loss_probability", self.loss_probability, 0.0..=0.5),
            ("live_mbit_s", live_rate, 0.1..=10_000.0),
            ("link_mbit_s", self.link_mbit_s, 1.01 * live_rate..=1e6),
            ("authority_link_mbit_s", self.authority_link_mbit_s, live_rate..=1e6),
            ("authority_serve_mbit_s", self.authority_serve_mbit_s, 0.1..=1e6),
            ("cpu_cores", self.cpu_cores, 1e-4..=1024.0),
            ("max_cpu_wait_ms", self.max_cpu_wait_ms as f64, 0.0..=1000.0),
            ("account_count", self.account_count as f64, 16.0..=1e9),
            ("overload", overload_rate, 1e-4..=1024.0),
            ("duration_s", self.duration_s as f64, min_duration_s..=86_400.0),
        ] {
            ensure!(range.contains(&value), "{field} {value} is outside {range:?}");
        }
        Ok(())
    }

    /// Describes each target that `figures` miss.
    pub fn list_missed_targets(&self, figures: &HerdFigures) -> Vec<String> {
        let slowest_s = figures.time_to_current_max_s.unwrap_or(f64::INFINITY);
        let floor_s = figures.floor_median_s.unwrap_or_default();
        let is_late = self.get_round_trip() <= MAX_CURRENT_ROUND_TRIP
            && !figures.meets_time_target(MAX_FLOOR_RATIO, TIME_ALLOWANCE_S);
        let [duplicate_share, budget_share] =
            [figures.duplicate_byte_share, figures.authority_budget_share]
                .map(Option::unwrap_or_default);
        let (relapse_count, penalty_count) = (figures.relapse_count, figures.honest_penalty_count);
        let behind_count = figures.behind_at_end_count;
        let targets = [
            (behind_count > 0, format!("{behind_count} mirrors behind at the end")),
            (
                behind_count == 0 && is_late,
                format!(
                    "current after {slowest_s:.1} s (median floor {floor_s:.1} s, {relapse_count} relapses)"
                ),
            ),
            (penalty_count > 0, format!("{penalty_count} penalties of honest peers")),
            (
                duplicate_share >= MAX_DUPLICATE_SHARE,
                format!("{:.1}% duplicate bytes", 100.0 * duplicate_share),
            ),
            (
                budget_share > MAX_BUDGET_SHARE,
                format!("an authority served {:.0}% of its budget", 100.0 * budget_share),
            ),
        ];
        targets.into_iter().filter_map(|(is_missed, text)| is_missed.then_some(text)).collect()
    }

    pub fn get_round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms)
    }

    pub fn create_plan(&self) -> HerdPlan {
        let (duration, round_trip) = (Duration::from_secs(self.duration_s), self.get_round_trip());
        let authorities = (0..self.authority_count).map(|index| self.create_authority(index));
        let mirrors = (0..self.mirror_count).map(|index| self.create_mirror(index));
        let mut plan = HerdPlan {
            seed: self.seed,
            hosts: authorities.chain(mirrors).collect(),
            network: create_network(
                to_bytes(self.link_mbit_s),
                10,
                round_trip,
                self.loss_probability,
            ),
            live_bytes_per_second: to_bytes(self.live_mbit_s),
            checkpoint_interval: CUT_INTERVAL,
            bursts: Vec::new(),
            account_count: self.account_count,
            max_chunk_bytes: MAX_CHUNK_BYTES,
            outage: if self.is_outage() { duration } else { HERD_WARM_UP },
            faults: self.list_cpu_waits().chain(self.list_faults()).collect(),
            era_length: None,
            overload_end: (!self.is_outage()).then_some(duration),
            reads_per_second: 2.0,
            // On a longer path, an answered read only shows that the mirror satisfies its probes.
            read_timeout: if round_trip <= MAX_CURRENT_ROUND_TRIP {
                READ_TIMEOUT
            } else {
                2 * READ_TIMEOUT + 4 * round_trip
            },
            time_limit: Duration::ZERO,
        };
        let mut backlog_s = self.duration_s as f64;
        if let Overload::Burst { stall_s, live_multiple } = self.overload {
            let stall = Duration::from_secs(stall_s);
            plan.bursts =
                vec![(Duration::ZERO..stall, 0.0), (stall..stall + duration, live_multiple)];
            plan.overload_end = Some(stall + duration);
            backlog_s *= live_multiple;
        }
        let link_floor_s = backlog_s * self.live_mbit_s / (self.link_mbit_s - self.live_mbit_s);
        plan.time_limit = plan.overload_end.unwrap_or_default()
            + Duration::from_secs_f64(2.0 * link_floor_s.max(backlog_s) + 30.0)
            + 60 * round_trip;
        plan
    }

    fn is_outage(&self) -> bool {
        matches!(self.overload, Overload::Outage | Overload::StartFromSnapshot)
    }

    fn create_authority(&self, index: u16) -> HerdHost {
        let (zone, link_rate) =
            (usize::from(index) % self.zone_count, to_bytes(self.authority_link_mbit_s));
        let plan = HostPlan {
            cpu_cores: Some(Self::DEFAULT.cpu_cores),
            served_bytes_per_second: NonZeroU64::new(to_bytes(self.authority_serve_mbit_s)),
            ..HostPlan::new(AuthorityIndex(index).into(), zone, link_rate)
        };
        HerdHost { plan, returns_at: None, loses_power_at: None }
    }

    fn create_mirror(&self, index: u32) -> HerdHost {
        let is_affected = index < self.affected_count;
        let is_remote = is_affected && self.is_remote;
        let zone = if is_remote { self.zone_count } else { index as usize % self.zone_count };
        let mut plan = HostPlan::new(MirrorId(index).into(), zone, to_bytes(self.link_mbit_s));
        plan.cpu_cores = Some(self.cpu_cores);
        plan.storage.start_from_snapshot =
            is_affected && matches!(self.overload, Overload::StartFromSnapshot);
        let returns_at = (is_affected && self.is_outage()).then_some(Duration::ZERO);
        HerdHost { plan, returns_at, loses_power_at: None }
    }

    fn list_cpu_waits(&self) -> impl Iterator<Item = (Duration, FaultAction)> {
        let max_wait = Duration::from_millis(self.max_cpu_wait_ms);
        // The tasks of each connection wait too, which a simulated process does not have.
        let conditions = NetworkConditions { max_jitter: 4 * max_wait, ..Default::default() };
        let hosts = 0..usize::from(self.authority_count) + self.mirror_count as usize;
        let waits =
            hosts.map(move |host| FaultAction::Host(host, HostAction::SetMaxCpuWait(max_wait)));
        let actions = waits.chain([FaultAction::SetConditions(conditions)]);
        actions.filter(move |_| !max_wait.is_zero()).map(|action| (Duration::ZERO, action))
    }

    fn list_faults(&self) -> Vec<(Duration, FaultAction)> {
        use HostAction::{SetCpuCores, SetDiskRate, SetLinkRate, SetPaused};
        let normal = self.create_mirror(0).plan;
        let scale_live_rate = |multiple: f64| to_bytes(multiple * self.live_mbit_s);
        let [begin, undo] = match self.overload {
            Overload::Outage | Overload::StartFromSnapshot | Overload::Burst { .. } => {
                return Vec::new();
            }
            Overload::Pause => [true, false].map(SetPaused),
            Overload::SlowDisk { live_multiple } => {
                [scale_live_rate(live_multiple), normal.disk_bytes_per_second]
                    .map(|bytes_per_second| SetDiskRate { bytes_per_second })
            }
            Overload::SlowLink { live_multiple } => {
                [scale_live_rate(live_multiple), normal.link_bytes_per_second]
                    .map(|bytes_per_second| SetLinkRate { bytes_per_second })
            }
            Overload::SlowCpu { cores } => [cores, self.cpu_cores].map(SetCpuCores),
        };
        let hosts = (usize::from(self.authority_count)..)
            .take(self.affected_count.min(self.mirror_count) as usize);
        let actions = [(Duration::ZERO, begin), (Duration::from_secs(self.duration_s), undo)];
        let list_actions =
            |host| actions.map(|(time, action)| (time, FaultAction::Host(host, action)));
        hosts.flat_map(list_actions).collect()
    }
}

/// Panics if a host of `plan` is Byzantine.
pub fn simulate_honest_plan(plan: &HerdPlan) -> HerdFigures {
    let reports = run_herd_simulation(plan, &|_| unreachable!("every host is honest"));
    HerdFigures::new("overload".into(), plan, &reports)
}

fn to_bytes(mbit: f64) -> u64 {
    (mbit * BYTES_PER_MBIT) as u64
}

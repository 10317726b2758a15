//! Draws a plan from a seed.
//!
//! Each plan enables only a random subset of the kinds of fault (swarm testing). A run then repeats
//! a few kinds often enough to make them overlap, which a uniform mix of all kinds rarely does.

use std::{num::NonZeroU32, ops::RangeInclusive, time::Duration};

use quorumsync_node::StorageSettings;
use quorumsync_storage::{Corruption, Fault};
use quorumsync_types::{AuthorityIndex, Lane, MirrorId, NodeId, Parameters};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use super::{
    DriverPlan, FaultAction, HostAction, HostIndex, HostPlan, LoadPlan, NetworkConditions,
    NetworkPlan, Plan, Role,
    rollbacks::{add_rollbacks, draw_partial_restore},
};
use crate::TcpPlan;

const BYTES_PER_MBIT: u64 = 125_000;
/// The share of plans that are six times as long, and the share with five times the mirrors.
const LARGE_PLAN_PROBABILITY: f64 = 0.02;
/// The share of plans that follow the schedule of [`add_rollbacks`].
const ROLLBACK_PLAN_PROBABILITY: f64 = 0.2;
/// The share of faults that affect many hosts at the same instant.
const CORRELATED_FAULT_PROBABILITY: f64 = 0.15;

#[derive(Clone, Copy, VariantArray)]
enum FaultKind {
    Crash,
    CrashAtWrite,
    ClusterPowerLoss,
    Pause,
    FullDisk,
    WipedDisk,
    OldDisk,
    LostVotes,
    CorruptDisk,
    ClockStep,
    Partition,
    CutLinks,
    SlowNetwork,
    LossyNetwork,
    ConnectionReset,
    StalledStreams,
    StalledDisk,
}

impl Plan {
    /// Draws a cluster and its load, with no fault and no Byzantine node.
    pub fn generate_fault_free(seed: u64, authority_count: u16, mirror_count: u32) -> Self {
        draw_cluster(&mut ChaCha8Rng::seed_from_u64(seed), seed, authority_count, mirror_count)
    }

    /// Draws a plan under which every promise must hold: the authorities that are Byzantine, have
    /// a twin, never return, or have lost disk contents and are not ready again, are never more than f.
    pub fn generate(seed: u64, authority_counts: RangeInclusive<u16>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let authority_count = rng.random_range(authority_counts);
        let mirror_count =
            rng.random_range(2..=4) * if rng.random_bool(LARGE_PLAN_PROBABILITY) { 5 } else { 1 };
        let mut plan = draw_cluster(&mut rng, seed, authority_count, mirror_count);
        if rng.random_bool(LARGE_PLAN_PROBABILITY) {
            plan.heal_time *= 6;
        }
        let mut generator = FaultGenerator::new(rng, plan);
        if authority_count >= 4 && generator.rng.random_bool(ROLLBACK_PLAN_PROBABILITY) {
            use HostAction::{RestoreDisk, TruncateVoteLogs, WipeDisk};
            let partial_restore = draw_partial_restore(&mut generator.rng);
            let actions =
                [&[RestoreDisk][..], &[RestoreDisk, partial_restore, TruncateVoteLogs, WipeDisk]];
            let actions = choose_value(&mut generator.rng, &actions);
            add_rollbacks(&mut generator.rng, &mut generator.plan, actions);
            if generator.rng.random() {
                generator.add_faults();
            }
        } else {
            generator.assign_roles();
            generator.add_faults();
            generator.add_twin_routes();
        }
        generator.finish_plan()
    }

    /// Draws a plan in which `action` rolls back one authority after another, across a partition.
    ///
    /// Panics if `authority_count` is below 4.
    pub fn generate_rollbacks(seed: u64, authority_count: u16, action: HostAction) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut plan = draw_cluster(&mut rng, seed, authority_count, 2);
        add_rollbacks(&mut rng, &mut plan, &[action]);
        FaultGenerator::new(rng, plan).finish_plan()
    }
}

pub(super) fn choose_value<T: Copy>(rng: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(rng).expect("values is not empty")
}

fn draw_cluster(rng: &mut ChaCha8Rng, seed: u64, authority_count: u16, mirror_count: u32) -> Plan {
    let zone_count = rng.random_range(1..=3);
    let authorities = (0..authority_count).map(|index| NodeId::from(AuthorityIndex(index)));
    let nodes = authorities.chain((0..mirror_count).map(|id| MirrorId(id).into()));
    // An authority sends everything to every other one, so its link scales with the committee.
    let min_link_rate = u64::from(authority_count) * 3 * BYTES_PER_MBIT;
    let draw_host = |node| {
        // Small runs make a short history span several index runs and snapshots.
        let index_run_kib = choose_value(rng, &[64, 256, 1 << 10, 128 << 10]);
        let zone = rng.random_range(0..zone_count);
        let link_rate = min_link_rate * choose_value(rng, &[1, 10, 100]);
        let disk_bytes_per_second = choose_value(rng, &[10, 100, 1_000]) << 20;
        let latency = Duration::ZERO..=Duration::from_millis(choose_value(rng, &[1, 1, 5, 10, 50]));
        HostPlan {
            storage: StorageSettings { index_run_kib, ..StorageSettings::default() },
            disk_bytes_per_second,
            read_latency: latency.clone(),
            write_latency: latency,
            ..HostPlan::new(node, zone, link_rate)
        }
    };
    Plan {
        seed,
        hosts: nodes.map(draw_host).collect(),
        parameters: Parameters {
            max_ttl_ms: choose_value(rng, &[9_000, 30_000, 180_000]),
            ..Parameters::with_stream_rate(choose_value(rng, &[20, 50, 100, 500]))
        },
        checked_parameters: None,
        joiner_count: 0,
        eras: Vec::new(),
        network: NetworkPlan {
            local_delay: Duration::from_micros(rng.random_range(100..2_000)),
            zone_delay: Duration::from_millis(rng.random_range(5..80)),
            zone_bytes_per_second: min_link_rate * choose_value(rng, &[10, 100]),
            segment_bytes: 16 << 10,
            zone_loss_probability: 0.0,
            tcp: TcpPlan::LINUX,
        },
        driver: DriverPlan::default(),
        load: LoadPlan {
            interval: Duration::from_millis(choose_value(rng, &[100, 250, 1_000])),
            max_batch_updates: choose_value(rng, &[1, 4, 8]),
            max_memo_bytes: choose_value(rng, &[0, 700]),
            burst_probability: choose_value(rng, &[0.0, 0.0, 0.02]),
            avoids_byzantine: false,
        },
        faults: Vec::new(),
        max_recovering_count: None,
        allows_unfence_losses: false,
        waits_for_certificates: true,
        uses_relays: false,
        heal_time: Duration::from_millis(rng.random_range(4_000..16_000)),
    }
}

struct FaultGenerator {
    rng: ChaCha8Rng,
    plan: Plan,
    /// The hosts whose disks may be wiped, restored or corrupted.
    unreliable_disks: Vec<HostIndex>,
    /// Further hosts whose disks may be wiped or restored.
    replaced_disks: Vec<HostIndex>,
    unreliable_clocks: Vec<HostIndex>,
    /// The hosts that stay down after healing, so that progress needs every other authority.
    lost_hosts: Vec<HostIndex>,
}

impl FaultGenerator {
    fn new(rng: ChaCha8Rng, plan: Plan) -> Self {
        let mirrors: Vec<_> = (plan.count_authorities().into()..plan.hosts.len()).collect();
        Self {
            rng,
            plan,
            unreliable_disks: mirrors.clone(),
            replaced_disks: Vec::new(),
            unreliable_clocks: mirrors,
            lost_hosts: Vec::new(),
        }
    }

    fn finish_plan(mut self) -> Plan {
        self.add_healing();
        self.plan.faults.sort_by_key(|(time, _)| *time);
        self.plan
    }

    fn assign_roles(&mut self) {
        let authority_count = usize::from(self.plan.count_authorities());
        // The first mirror is always honest and keeps all history.
        for mirror in &mut self.plan.hosts[authority_count + 1..] {
            if self.rng.random_bool(0.2) {
                mirror.role = Role::Byzantine;
            }
            mirror.storage.start_from_snapshot = self.rng.random_bool(0.3);
            mirror.storage.retention_s =
                NonZeroU32::new(choose_value(&mut self.rng, &[0, 0, 0, 1, 4]));
        }
        let mut authorities: Vec<_> = (0..authority_count).collect();
        authorities.shuffle(&mut self.rng);
        // Wrong clocks and Byzantine authorities together must not be a majority.
        self.unreliable_clocks.extend(&authorities[..authority_count / 2]);
        let mut max_recovering_count = 0;
        for &host in &authorities[..(authority_count - 1) / 3] {
            let earlier_count = max_recovering_count;
            match self.rng.random_range(0..13) {
                0..4 => self.plan.hosts[host].role = Role::Byzantine,
                4..6 => _ = self.plan.add_twin(host),
                6..9 => {
                    max_recovering_count += 1;
                    self.unreliable_disks.extend([host; 3]);
                }
                // This one of the f faults moves from one authority to the next.
                9..12 => {
                    max_recovering_count += 1;
                    self.replaced_disks.extend(&authorities);
                    continue;
                }
                _ => self.lost_hosts.push(host),
            }
            // A faulty authority may help to finalize a cut, and then leave with the data.
            if self.rng.random_bool(0.25) {
                self.lost_hosts.push(host);
                // It keeps this one of the f faults to the end, so no other authority may use that.
                max_recovering_count = earlier_count;
            }
        }
        self.plan.max_recovering_count = Some(max_recovering_count);
    }

    fn add_faults(&mut self) {
        let kind_count = self.rng.random_range(1..=6);
        let mut kinds: Vec<_> =
            FaultKind::VARIANTS.sample(&mut self.rng, kind_count).copied().collect();
        kinds.extend((!self.replaced_disks.is_empty()).then_some(FaultKind::OldDisk));
        for _ in 0..self.rng.random_range(2..=2 * self.plan.hosts.len()) {
            let kind = choose_value(&mut self.rng, &kinds);
            let start = self.draw_duration(self.plan.heal_time);
            let max_duration = self.plan.heal_time / choose_value(&mut self.rng, &[1, 5, 50]);
            let end = self.plan.heal_time.min(start + self.draw_duration(max_duration));
            let is_correlated = self.rng.random_bool(CORRELATED_FAULT_PROBABILITY);
            for _ in 0..if is_correlated { self.plan.hosts.len() } else { 1 } {
                self.add_fault(kind, start, end);
            }
        }
    }

    fn add_twin_routes(&mut self) {
        if self.plan.hosts.iter().any(|host| matches!(host.role, Role::Twin { .. })) {
            let mut time = Duration::ZERO;
            while time < self.plan.heal_time {
                let routes = FaultAction::RouteTwins(self.draw_hosts(0.5));
                self.plan.faults.push((time, routes));
                time += self.draw_duration(Duration::from_secs(4));
            }
        }
    }

    fn add_fault(&mut self, kind: FaultKind, start: Duration, end: Duration) {
        use HostAction::*;
        let host = match kind {
            FaultKind::WipedDisk | FaultKind::OldDisk | FaultKind::LostVotes => choose_value(
                &mut self.rng,
                &[&self.unreliable_disks[..], &self.replaced_disks].concat(),
            ),
            FaultKind::CorruptDisk => choose_value(&mut self.rng, &self.unreliable_disks),
            FaultKind::ClockStep => choose_value(&mut self.rng, &self.unreliable_clocks),
            _ => self.rng.random_range(0..self.plan.hosts.len()),
        };
        let address_host =
            |begin, undo| [begin, undo].map(|action| FaultAction::Host(host, action));
        let degrade_network =
            |conditions| [conditions, NetworkConditions::default()].map(FaultAction::SetConditions);
        let [begin, undo] = match kind {
            FaultKind::Crash => {
                address_host(choose_value(&mut self.rng, &[Kill, LosePower]), Start)
            }
            FaultKind::CrashAtWrite => {
                let fault =
                    choose_value(&mut self.rng, &[Fault::Crash, Fault::Crash, Fault::IoError]);
                address_host(self.draw_disk_failure(fault), Start)
            }
            FaultKind::ClusterPowerLoss => {
                self.add_to_all_hosts(start, LosePower);
                return self.add_to_all_hosts(end.min(start + Duration::from_secs(1)), Start);
            }
            FaultKind::Pause => address_host(SetPaused(true), SetPaused(false)),
            FaultKind::FullDisk => {
                address_host(self.draw_disk_failure(Fault::DiskFull), RepairDisk)
            }
            FaultKind::WipedDisk => address_host(WipeDisk, Start),
            FaultKind::OldDisk => {
                let backup_time = self.draw_duration(start);
                self.plan.faults.push((backup_time, FaultAction::Host(host, BackUpDisk)));
                let restores = [RestoreDisk, draw_partial_restore(&mut self.rng)];
                address_host(choose_value(&mut self.rng, &restores), Start)
            }
            FaultKind::LostVotes => address_host(TruncateVoteLogs, Start),
            FaultKind::CorruptDisk => {
                let modes = [Corruption::Flip, Corruption::Truncate, Corruption::Delete];
                address_host(CorruptDisk(choose_value(&mut self.rng, &modes)), Start)
            }
            FaultKind::ClockStep => {
                let limit = choose_value(&mut self.rng, &[1_000, 600_000, 100_000_000_000]);
                let milliseconds = self.rng.random_range(-limit..=limit);
                address_host(SetClockOffset { milliseconds }, SetClockOffset { milliseconds: 0 })
            }
            FaultKind::ConnectionReset => address_host(ResetConnections, ResetConnections),
            FaultKind::StalledDisk => {
                address_host(StallDisk(end - start), StallDisk(Duration::ZERO))
            }
            FaultKind::StalledStreams => {
                [self.draw_streams(), Vec::new()].map(FaultAction::StallStreams)
            }
            FaultKind::Partition => {
                let share = choose_value(&mut self.rng, &[0.2, 0.5]);
                [self.draw_hosts(share), Vec::new()].map(FaultAction::Partition)
            }
            FaultKind::CutLinks => {
                let share = choose_value(&mut self.rng, &[0.05, 0.2, 0.5]);
                let links = self.plan.iter_links().filter(|_| self.rng.random_bool(share));
                [links.collect(), Vec::new()].map(FaultAction::CutLinks)
            }
            FaultKind::SlowNetwork => degrade_network(NetworkConditions {
                extra_delay: self.draw_duration(self.plan.heal_time / 15),
                max_jitter: self.draw_duration(Duration::from_millis(700)),
                ..NetworkConditions::default()
            }),
            FaultKind::LossyNetwork => degrade_network(NetworkConditions {
                loss_probability: self.rng.random_range(0.0..0.2),
                drop_probability: choose_value(&mut self.rng, &[0.01, 0.1, 0.3]),
                ..NetworkConditions::default()
            }),
        };
        self.plan.faults.extend([(start, begin), (end, undo)]);
    }

    /// Byzantine nodes and twins continue.
    fn add_healing(&mut self) {
        use HostAction::*;
        let time = self.plan.heal_time;
        if self.rng.random_bool(0.25) {
            self.add_to_all_hosts(time, LosePower);
        }
        for action in [RepairDisk, SetClockOffset { milliseconds: 0 }, SetPaused(false), Start] {
            self.add_to_all_hosts(time, action);
        }
        let network = [
            FaultAction::Partition(Vec::new()),
            FaultAction::CutLinks(Vec::new()),
            FaultAction::StallStreams(Vec::new()),
            FaultAction::SetConditions(NetworkConditions::default()),
        ];
        let kills = self.lost_hosts.iter().map(|&host| FaultAction::Host(host, Kill));
        self.plan.faults.extend(kills.chain(network).map(|action| (time, action)));
    }

    fn add_to_all_hosts(&mut self, time: Duration, action: HostAction) {
        let hosts = 0..self.plan.hosts.len();
        self.plan.faults.extend(hosts.map(|host| (time, FaultAction::Host(host, action))));
    }

    fn draw_disk_failure(&mut self, fault: Fault) -> HostAction {
        HostAction::FailDisk { after_mutation_count: self.rng.random_range(0..60), fault }
    }

    fn draw_hosts(&mut self, share: f64) -> Vec<HostIndex> {
        (0..self.plan.hosts.len()).filter(|_| self.rng.random_bool(share)).collect()
    }

    /// Selects streams one by one, or all that some hosts receive.
    fn draw_streams(&mut self) -> Vec<([HostIndex; 2], Lane)> {
        let lanes = choose_value(
            &mut self.rng,
            &[&Lane::ALL[..], &[Lane::Control], &[Lane::Live], &[Lane::Live, Lane::Bulk]],
        );
        let (receiver_share, sender_share) =
            choose_value(&mut self.rng, &[(1.0, 0.15), (1.0, 0.4), (0.3, 1.0), (0.7, 1.0)]);
        let mut streams = Vec::new();
        for receiver in self.draw_hosts(receiver_share) {
            for sender in self.draw_hosts(sender_share) {
                streams.extend(lanes.iter().map(|&lane| ([sender, receiver], lane)));
            }
        }
        streams
    }

    fn draw_duration(&mut self, limit: Duration) -> Duration {
        Duration::from_millis(self.rng.random_range(0..=limit.as_millis() as u64))
    }
}

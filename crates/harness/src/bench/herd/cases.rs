//! The clusters, outages and attacks that the benchmark simulates.

use std::time::Duration;

use clap::value_parser;
use quorumsync_simulator::{
    HERD_WARM_UP, HerdHost, HerdPlan, HostPlan, NetworkPlan, Role, TcpPlan,
};
use quorumsync_types::{AuthorityIndex, CUT_INTERVAL, MAX_AUTHORITIES, MirrorId, NodeId};
use serde::Serialize;

use crate::bench::history::UPDATE_BYTES;
use crate::scenario::{BYTES_PER_MBIT, Behavior, BehaviorWindow};

/// The zone that holds half of the mirrors.
const HERD_ZONE: usize = 2;
const WAVE_COUNT: u32 = 6;
/// A node answers `behind` after this long.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
pub struct HerdSize {
    #[arg(long, default_value_t = HerdSize::DEFAULT.authorities, value_parser = value_parser!(u16).range(4..=MAX_AUTHORITIES as i64))]
    pub authorities: u16,
    #[arg(long, default_value_t = HerdSize::DEFAULT.mirrors, value_parser = value_parser!(u32).range(8..=100_000))]
    pub mirrors: u32,
    /// Of 512 bytes each.
    #[arg(long, default_value_t = HerdSize::DEFAULT.updates_per_s, value_parser = value_parser!(u32).range(100..))]
    pub updates_per_s: u32,
    /// Of each node, in each direction.
    #[arg(long, default_value_t = HerdSize::DEFAULT.link_mbit_s)]
    pub link_mbit_s: u32,
    /// What one whole zone can send to another, in node links.
    #[arg(long, default_value_t = HerdSize::DEFAULT.zone_link_multiple, value_parser = value_parser!(u16).range(1..))]
    pub zone_link_multiple: u16,
    #[arg(long, default_value_t = HerdSize::DEFAULT.outage_s, value_parser = value_parser!(u64).range(10..=86_400))]
    pub outage_s: u64,
    /// Chunks larger than the product's 256 KiB simulate faster, and trade worse.
    #[arg(long, default_value_t = HerdSize::DEFAULT.chunk_kib, value_parser = value_parser!(u16).range(16..=4096))]
    pub chunk_kib: u16,
    /// Between zones.
    #[arg(long, default_value_t = HerdSize::DEFAULT.round_trip_ms, value_parser = value_parser!(u64).range(1..=10_000))]
    pub round_trip_ms: u64,
    /// Of the packets between zones.
    #[arg(long, default_value_t = HerdSize::DEFAULT.loss_percent)]
    pub loss_percent: f64,
    /// Of each node. It may be a fraction.
    #[arg(long, default_value_t = HerdSize::DEFAULT.cores)]
    pub cores: f64,
    #[arg(long, default_value_t = HerdSize::DEFAULT.accounts, value_parser = value_parser!(u64).range(16..=1_000_000_000))]
    pub accounts: u64,
    /// The `current` reads of each mirror.
    #[arg(long, default_value_t = HerdSize::DEFAULT.reads_per_s, value_parser = value_parser!(u8).range(1..=20))]
    pub reads_per_s: u8,
    /// Closes the first era this long after the mirrors return, or before it if negative.
    #[arg(long, allow_negative_numbers = true, value_parser = value_parser!(i64).range(-9..=86_400))]
    pub era_change_s: Option<i64>,
}

impl HerdSize {
    /// The main job.
    pub const DEFAULT: Self = Self {
        authorities: 40,
        mirrors: 600,
        updates_per_s: 20_000,
        link_mbit_s: 1000,
        zone_link_multiple: 10,
        outage_s: 600,
        chunk_kib: 256,
        round_trip_ms: 50,
        loss_percent: 0.0,
        cores: 3.0,
        accounts: 10_000_000,
        reads_per_s: 2,
        era_change_s: None,
    };

    pub(super) fn get_link_bytes_per_second(&self) -> u64 {
        u64::from(self.link_mbit_s) * BYTES_PER_MBIT as u64
    }

    pub(super) fn get_live_bytes_per_second(&self) -> u64 {
        u64::from(self.updates_per_s) * UPDATE_BYTES as u64
    }
}

/// Unless a case says otherwise, one zone's mirrors return together, and f authorities drip and,
/// from that moment, serve wrong bytes.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum HerdCase {
    /// One zone returns: half of the mirrors.
    Zone,
    /// Every mirror returns.
    All,
    /// The zone returns in six waves, over a twentieth of the outage.
    Waves,
    /// The zone returns one mirror at a time, over a twentieth of the outage.
    Staggered,
    /// A fifth of the mirrors serve wrong bytes, half of them without signing those.
    WrongData,
    /// A fifth of the mirrors drip.
    Drip,
    /// A fifth of the mirrors flood requests.
    Flood,
    /// A fifth of the mirrors in the other zones drip and flood requests.
    HostileSurvivors,
    /// A fifth of each zone's mirrors stay up, pose as lagging, upload just enough and take feed slots.
    Adaptive,
    /// The zone returns with its authorities, almost half of f. The rest of f drip, and a fifth of the
    /// mirrors drip, flood or pose as lagging.
    ZoneOutage,
    /// The zone's mirrors are new, and start from a snapshot. Each holds 8 bytes per account meanwhile.
    Snapshot,
    /// A third of the mirrors have half the link rate, and a third twice the rate.
    MixedLinks,
    /// A tenth of the mirrors have a fifteenth of the cores, too little for their links.
    SlowCpus,
    /// A fifth of the zone's mirrors lack the CPU time to fill their links in both directions.
    BusyHosts,
    /// A third of the mirrors of every zone lose power midway.
    SourcesDie,
    /// One mirror returns.
    Single,
    /// The only mirror returns, and there are no authorities but the honest ones.
    HonestSources,
    /// The only mirror returns, and the f drip.
    DrippingSources,
    /// The only mirror returns, and the f are silent.
    SilentSources,
    /// The only mirror returns, and the f serve wrong bytes, half of them without signing those.
    WrongDataSources,
}

impl HerdCase {
    /// The multiple of the floor that the time to current, less the allowance, should not exceed.
    pub fn get_target_ratio(self) -> f64 {
        match self {
            Self::Flood | Self::HostileSurvivors | Self::Adaptive => 1.45,
            Self::Zone | Self::All | Self::Waves | Self::Staggered | Self::Snapshot => 1.15,
            Self::ZoneOutage => 1.3,
            _ => 1.25,
        }
    }

    pub(super) fn get_allowance_s(self) -> f64 {
        if self == Self::Snapshot { 3.0 } else { 2.0 }
    }

    pub(super) fn create_plan(self, size: &HerdSize, seed: u64) -> HerdPlan {
        let mirror_count = if self.has_one_mirror() { 1 } else { size.mirrors };
        let authorities = (0..size.authorities).map(|index| self.create_authority(size, index));
        let mirrors = (0..mirror_count).map(|index| self.create_mirror(size, index));
        HerdPlan {
            seed,
            hosts: authorities.chain(mirrors).collect(),
            network: create_network(
                size.get_link_bytes_per_second(),
                size.zone_link_multiple,
                Duration::from_millis(size.round_trip_ms),
                size.loss_percent / 100.0,
            ),
            live_bytes_per_second: size.get_live_bytes_per_second(),
            checkpoint_interval: CUT_INTERVAL,
            bursts: Vec::new(),
            account_count: size.accounts,
            max_chunk_bytes: usize::from(size.chunk_kib) << 10,
            outage: Duration::from_secs(size.outage_s),
            time_limit: 4 * compute_floor(size) + Duration::from_secs(20),
            faults: Vec::new(),
            era_length: (size.era_change_s)
                .map(|time_s| Duration::from_secs(size.outage_s.saturating_add_signed(time_s))),
            overload_end: None,
            reads_per_second: size.reads_per_s.into(),
            read_timeout: READ_TIMEOUT,
        }
    }

    pub(super) fn list_behavior_windows(self, node: NodeId) -> Vec<BehaviorWindow> {
        use Behavior::{
            Drip, FloodRequests, PoseAsLagging, Silent, TakeFeedSlots, UnsignedGarbage,
            UploadMinimum, WrongBytes,
        };
        let choose_forgery =
            |index: u32| if index.is_multiple_of(2) { WrongBytes } else { UnsignedGarbage };
        let behaviors = match (self, node) {
            (Self::WrongData, NodeId::Mirror(id)) => vec![choose_forgery(id.0)],
            (Self::WrongDataSources, NodeId::Authority(index)) => {
                vec![choose_forgery(index.0.into())]
            }
            (Self::Flood, NodeId::Mirror(_)) => vec![FloodRequests],
            (Self::HostileSurvivors, NodeId::Mirror(_)) => vec![Drip, FloodRequests],
            (Self::Adaptive, NodeId::Mirror(_)) => {
                vec![TakeFeedSlots, PoseAsLagging, UploadMinimum]
            }
            (Self::ZoneOutage, NodeId::Mirror(id)) => {
                vec![[Drip, FloodRequests, PoseAsLagging][id.0 as usize % 3]]
            }
            (Self::SilentSources, _) => vec![Silent],
            (Self::DrippingSources | Self::ZoneOutage, _) | (_, NodeId::Mirror(_)) => vec![Drip],
            _ => vec![Drip, WrongBytes],
        };
        let create_window = |behavior| BehaviorWindow {
            // Earlier wrong data would get its node banned before the mirrors return.
            from_s: if matches!(behavior, Drip | TakeFeedSlots) {
                0.0
            } else {
                HERD_WARM_UP.as_secs_f64()
            },
            ..BehaviorWindow::new(behavior)
        };
        behaviors.into_iter().map(create_window).collect()
    }

    fn has_one_mirror(self) -> bool {
        use HerdCase::{DrippingSources, HonestSources, SilentSources, WrongDataSources};
        matches!(self, HonestSources | DrippingSources | SilentSources | WrongDataSources)
    }

    fn create_authority(self, size: &HerdSize, index: u16) -> HerdHost {
        let fault_count = (size.authorities - 1) / 3;
        let is_returning = self == Self::ZoneOutage && index < fault_count / 2;
        let is_faulty = index < fault_count && !is_returning;
        // The commitment streams, which are not simulated, take one live rate in each direction.
        let link_rate = size.get_link_bytes_per_second() - size.get_live_bytes_per_second();
        let zone = match self {
            _ if is_returning => HERD_ZONE,
            Self::ZoneOutage => usize::from(index) % HERD_ZONE,
            _ => usize::from(index) % (HERD_ZONE + 1),
        };
        HerdHost {
            plan: create_host(size, AuthorityIndex(index).into(), is_faulty, zone, link_rate),
            returns_at: is_returning.then_some(Duration::ZERO),
            loses_power_at: (is_faulty && self == Self::HonestSources).then_some(Duration::ZERO),
        }
    }

    fn create_mirror(self, size: &HerdSize, index: u32) -> HerdHost {
        let herd_size = size.mirrors / 2;
        let zone =
            if index < herd_size { HERD_ZONE } else { usize::from(index < herd_size * 3 / 2) };
        let has_attackers = matches!(
            self,
            Self::WrongData | Self::Drip | Self::Flood | Self::Adaptive | Self::ZoneOutage
        ) || (self == Self::HostileSurvivors && zone != HERD_ZONE);
        let is_faulty = has_attackers && index % 5 == 4;
        let link_rate = match self {
            Self::MixedLinks => (size.get_link_bytes_per_second() / 2) << (index % 3),
            _ => size.get_link_bytes_per_second(),
        };
        let spread = Duration::from_secs(size.outage_s) / 20;
        let returns_at = match self {
            Self::All => Some(Duration::ZERO),
            Self::Adaptive if is_faulty => None,
            _ if zone != HERD_ZONE || (self == Self::Single && index > 0) => None,
            Self::Waves => Some(spread * (index % WAVE_COUNT) / (WAVE_COUNT - 1)),
            Self::Staggered => Some(spread * index / herd_size),
            _ => Some(Duration::ZERO),
        };
        let mut plan = create_host(size, MirrorId(index).into(), is_faulty, zone, link_rate);
        if self == Self::SlowCpus && zone == HERD_ZONE && index % 10 == 9 {
            plan.cpu_cores = Some(size.cores / 15.0);
        }
        if self == Self::BusyHosts && zone == HERD_ZONE && index % 5 == 2 {
            // Both directions together need 135% of the link's rate.
            let percent = 100 + 5 * u64::from(index / 5 % 6);
            plan.processed_bytes_per_second = Some(link_rate * percent / 100);
        }
        plan.storage.start_from_snapshot = self == Self::Snapshot && returns_at.is_some();
        HerdHost {
            plan,
            returns_at,
            loses_power_at: (self == Self::SourcesDie && index % 3 == 2)
                .then(|| compute_floor(size) / 2),
        }
    }
}

/// Returns the least time in which a link can carry the backlog beside the live rate.
fn compute_floor(size: &HerdSize) -> Duration {
    let (link_rate, live_rate) =
        (size.get_link_bytes_per_second(), size.get_live_bytes_per_second());
    Duration::from_secs(size.outage_s).mul_f64(live_rate as f64 / (link_rate - live_rate) as f64)
}

fn create_host(
    size: &HerdSize,
    node: NodeId,
    is_faulty: bool,
    zone: usize,
    link_rate: u64,
) -> HostPlan {
    HostPlan {
        role: if is_faulty { Role::Byzantine } else { Role::Honest },
        cpu_cores: Some(size.cores),
        ..HostPlan::new(node, zone, link_rate)
    }
}

/// Returns zones whose nodes have `link_rate` bytes per second. The other arguments apply between zones.
pub(crate) fn create_network(
    link_rate: u64,
    zone_link_multiple: u16,
    round_trip: Duration,
    loss_probability: f64,
) -> NetworkPlan {
    NetworkPlan {
        local_delay: Duration::from_micros(500),
        zone_delay: round_trip / 2,
        zone_bytes_per_second: u64::from(zone_link_multiple) * link_rate,
        // About five milliseconds of a link, and at least one packet.
        segment_bytes: (link_rate as usize / 190).max(1500),
        zone_loss_probability: loss_probability,
        tcp: TcpPlan::LINUX,
    }
}

//! `bench leaders`: the latencies of updates and reads around an attack, in the simulator.
//!
//! Virtual time makes the figures exact for a seed. They include network and disk delays, and no
//! CPU time.

use std::{iter::once, time::Duration};

use anyhow::{Result, bail};
use quorumsync_authority::compute_leader_schedule;
use quorumsync_simulator::{
    DriverPlan, HostPlan, Latencies, LoadPlan, NetworkPlan, Plan, Role, TcpPlan,
};
use quorumsync_types::{
    AuthorityIndex, CUT_INTERVAL, MirrorId, NodeId, Parameters, testing::TestLedger,
};

use crate::{
    metrics::compute_quantile,
    scenario::{Behavior, BehaviorWindow, Selection},
    simulate::{enable_logging, simulate_behaviors},
};

const GIGABIT_BYTES: u64 = 125_000_000;
/// The rates of all streams together, which is eight times the load.
const TOTAL_STREAM_RATE: u64 = 4000;
const WARM_UP_S: u64 = 4;
const ATTACK_START_S: u64 = 12;
/// Requests are reported apart by the period of the attack in which they were first sent.
const PERIOD_S: u64 = 30;

#[derive(Debug, clap::Args)]
pub struct LeadersArguments {
    /// A behavior of the attackers, by its name in scenario files. Repeat it to combine several.
    #[arg(long = "behavior")]
    behaviors: Vec<Behavior>,
    /// Start each behavior this much later than the one before it.
    #[arg(long, default_value_t = 0)]
    stagger_ms: u16,
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..=100))]
    authorities: u16,
    #[arg(long, default_value_t = 12)]
    mirrors: u16,
    /// The indexes of the attacking authorities [default: the first f].
    #[arg(long, value_parser = |text: &str| Selection::try_from(text.to_owned()))]
    attackers: Option<Selection>,
    /// Let the leaders of the first f views of the attack be the attackers.
    #[arg(long, conflicts_with = "attackers")]
    consecutive: bool,
    /// Submit and resend to random authorities, instead of only to honest ones.
    #[arg(long)]
    random_clients: bool,
    /// The updates per second that each stream may order [default: 4000 / authorities].
    #[arg(long, value_parser = clap::value_parser!(u64).range(10..=100_000))]
    stream_rate: Option<u64>,
    /// How long the attack lasts.
    #[arg(long, default_value_t = 60)]
    duration_s: u32,
    /// The number of zones, between which a round trip takes 50 ms.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=40))]
    zones: u16,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Print the nodes' logs that pass this filter, such as `info`.
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
}

pub fn run_leaders(arguments: &LeadersArguments) -> Result<()> {
    enable_logging(arguments.log.as_deref())?;
    let create_window = |(&behavior, index): (_, u32)| BehaviorWindow {
        from_s: ATTACK_START_S as f64 + f64::from(index * u32::from(arguments.stagger_ms)) / 1000.0,
        ..BehaviorWindow::new(behavior)
    };
    let windows: Vec<_> = arguments.behaviors.iter().zip(0..).map(create_window).collect();
    let plan = create_plan(arguments);
    let report = simulate_behaviors(&plan, |_| windows.clone());
    if let Some(violation) = report.violation {
        bail!("{violation}");
    }
    print_latencies(&report.latencies, plan.heal_time.as_secs());
    println!("refusals of cuts, by all voters: {}", report.statistics.0["cuts_rejected"]);
    Ok(())
}

fn print_latencies(Latencies { saved, visible, current, .. }: &Latencies, end_s: u64) {
    println!(
        "{:<20}{:>22}{:>22}{:>22}",
        "p50 / p99 / max, ms", "certified", "visible", "current read"
    );
    let attack_periods = (ATTACK_START_S..end_s).step_by(PERIOD_S as usize).map(|from_s| {
        (format!("attack from {} s", from_s - ATTACK_START_S), from_s..end_s.min(from_s + PERIOD_S))
    });
    let whole_attack = ("whole attack".into(), ATTACK_START_S..end_s);
    for (name, period) in once(("before".into(), WARM_UP_S..ATTACK_START_S - 1))
        .chain(attack_periods)
        .chain([whole_attack])
    {
        let [saved, visible, current] = [saved, visible, current].map(|samples| {
            let latencies_ms = (samples.iter())
                .filter(|(send_time, _)| period.contains(&send_time.as_secs()))
                .map(|(_, latency)| latency.as_secs_f64() * 1000.0);
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| {
                compute_quantile(latencies_ms.clone(), quantile).unwrap_or(f64::NAN)
            });
            format!("{p50:.0} / {p99:.0} / {max:.0}")
        });
        println!("{name:<20}{saved:>22}{visible:>22}{current:>22}");
    }
}

fn list_attackers(arguments: &LeadersArguments) -> Vec<AuthorityIndex> {
    let eras = TestLedger::new(arguments.seed, arguments.authorities, 1).eras;
    match &arguments.attackers {
        Some(selection) => eras
            .get_committee()
            .indexes()
            .filter(|index| selection.contains(index.0.into()))
            .collect(),
        None if arguments.consecutive => {
            let first_view = (ATTACK_START_S * 1000) as usize / CUT_INTERVAL.as_millis() as usize;
            let leaders = compute_leader_schedule(eras.get_committee(), 0, &[]).into_iter().cycle();
            leaders.skip(first_view).take(eras.get_committee().max_faulty()).collect()
        }
        None => eras.get_committee().indexes().take(eras.get_committee().max_faulty()).collect(),
    }
}

fn create_plan(arguments: &LeadersArguments) -> Plan {
    let LeadersArguments { authorities, mirrors, zones, .. } = *arguments;
    let attackers = list_attackers(arguments);
    let create_host = |node: NodeId, index: u16, node_count: u16| HostPlan {
        role: if attackers.iter().any(|&attacker| node == attacker.into()) {
            Role::Byzantine
        } else {
            Role::Honest
        },
        read_latency: Duration::ZERO..=Duration::from_millis(4),
        write_latency: Duration::ZERO..=Duration::from_millis(4),
        ..HostPlan::new(
            node,
            usize::from(index) * usize::from(zones) / usize::from(node_count),
            GIGABIT_BYTES,
        )
    };
    let authority_hosts =
        (0..authorities).map(|index| create_host(AuthorityIndex(index).into(), index, authorities));
    let mirror_hosts =
        (0..mirrors).map(|index| create_host(MirrorId(index.into()).into(), index, mirrors));
    let stream_rate = arguments.stream_rate.unwrap_or(TOTAL_STREAM_RATE / u64::from(authorities));
    Plan {
        checked_parameters: None,
        joiner_count: 0,
        eras: Vec::new(),
        seed: arguments.seed,
        // Clients draw expiries up to the limit, and one next to it is refused at first.
        parameters: Parameters {
            max_ttl_ms: 3_600_000,
            ..Parameters::with_stream_rate(stream_rate)
        },
        hosts: authority_hosts.chain(mirror_hosts).collect(),
        network: NetworkPlan {
            local_delay: Duration::from_micros(250),
            zone_delay: Duration::from_millis(25),
            zone_bytes_per_second: 10 * GIGABIT_BYTES,
            segment_bytes: 16 << 10,
            zone_loss_probability: 0.0,
            tcp: TcpPlan::UNLIMITED,
        },
        driver: DriverPlan::default(),
        // Enough to keep most streams busy in every view.
        load: LoadPlan {
            interval: Duration::from_millis(2),
            max_batch_updates: 1,
            max_memo_bytes: 0,
            burst_probability: 0.0,
            avoids_byzantine: !arguments.random_clients,
        },
        faults: Vec::new(),
        max_recovering_count: None,
        allows_unfence_losses: false,
        waits_for_certificates: true,
        uses_relays: false,
        heal_time: Duration::from_secs(ATTACK_START_S + u64::from(arguments.duration_s)),
    }
}

//! `bench leaders`: the time until an update is certified, in the simulator, around an attack.
//!
//! Virtual time makes the figures exact for a seed. They include network and disk delays, and no
//! CPU time.

use std::time::Duration;

use anyhow::{Result, bail};
use quorumsync_node::StorageSettings;
use quorumsync_simulator::{HostPlan, LoadPlan, NetworkPlan, Plan, Role};
use quorumsync_types::{AuthorityIndex, Parameters};

use crate::{
    metrics::compute_quantile,
    scenario::{Behavior, BehaviorWindow, Selection},
    simulate::{enable_logging, simulate_behaviors},
};

const AUTHORITY_COUNT: u16 = 40;
const GIGABIT_BYTES: u64 = 125_000_000;
const ATTACK_START_S: u64 = 12;
const END_S: u64 = 72;
/// Each period is reported apart, by the time at which an update was first sent.
const PERIODS: [(&str, u64, u64); 3] = [
    ("before", 2, ATTACK_START_S - 1),
    ("first 30 s", ATTACK_START_S, ATTACK_START_S + 30),
    ("next 30 s", ATTACK_START_S + 30, END_S),
];

#[derive(Debug, clap::Args)]
pub struct LeadersArguments {
    /// A behavior of the attackers, by its name in scenario files. Repeat it to combine several.
    #[arg(long = "behavior")]
    behaviors: Vec<Behavior>,
    /// The indexes of the attackers among the 40 authorities.
    #[arg(long, default_value = "0-12", value_parser = |text: &str| Selection::try_from(text.to_owned()))]
    attackers: Selection,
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
    let create_window = |&behavior| BehaviorWindow {
        behavior,
        from_s: ATTACK_START_S as f64,
        until_s: f64::INFINITY,
        share: 1.0,
        rate_multiple: 1.0,
    };
    let windows: Vec<_> = arguments.behaviors.iter().map(create_window).collect();
    let report = simulate_behaviors(&create_plan(arguments), |_| windows.clone());
    if let Some(violation) = report.violation {
        bail!("{violation}");
    }
    println!("{:<12}{:>8}{:>8}{:>8}", "period", "p50_ms", "p99_ms", "max_ms");
    for (name, from_s, until_s) in PERIODS {
        let latencies_ms = (report.save_latencies.iter())
            .filter(|(send_time, _)| (from_s..until_s).contains(&send_time.as_secs()))
            .map(|(_, latency)| latency.as_secs_f64() * 1000.0);
        let [p50, p99, max] = [0.5, 0.99, 1.0]
            .map(|quantile| compute_quantile(latencies_ms.clone(), quantile).unwrap_or(f64::NAN));
        println!("{name:<12}{p50:>8.0}{p99:>8.0}{max:>8.0}");
    }
    let message_rate = report.statistics.0["messages_sent"] as f64 / report.end_time.as_secs_f64();
    println!("messages per authority and second: {:.0}", message_rate / f64::from(AUTHORITY_COUNT));
    Ok(())
}

fn create_plan(arguments: &LeadersArguments) -> Plan {
    let create_host = |index: u16| HostPlan {
        node: AuthorityIndex(index).into(),
        role: if arguments.attackers.contains(index.into()) {
            Role::Byzantine
        } else {
            Role::Honest
        },
        zone: (index * arguments.zones / AUTHORITY_COUNT).into(),
        storage: StorageSettings::default(),
        link_bytes_per_second: GIGABIT_BYTES,
        disk_bytes_per_second: 500 << 20,
        max_disk_latency: Duration::from_millis(4),
    };
    Plan {
        checked_parameters: None,
        seed: arguments.seed,
        // Clients draw expiries up to the limit, and one next to it is refused at first.
        parameters: Parameters { max_ttl_ms: 3_600_000, ..Parameters::with_stream_rate(100) },
        hosts: (0..AUTHORITY_COUNT).map(create_host).collect(),
        network: NetworkPlan {
            local_delay: Duration::from_micros(250),
            zone_delay: Duration::from_millis(25),
            zone_bytes_per_second: 10 * GIGABIT_BYTES,
            segment_bytes: 16 << 10,
        },
        // Enough to keep most streams busy in every view.
        load: LoadPlan {
            interval: Duration::from_millis(2),
            max_batch_updates: 1,
            max_memo_bytes: 0,
            burst_probability: 0.0,
        },
        faults: Vec::new(),
        heal_time: Duration::from_secs(END_S),
    }
}

//! `bench herd`: mirrors that return together, simulated with the product's sync machines.

mod cases;
mod figures;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use quorumsync_simulator::{InterceptorContext, TRACE_TARGET, run_herd_simulation};
use rayon::prelude::*;

pub use self::cases::{HerdCase, HerdSize};
pub(crate) use self::cases::{READ_TIMEOUT, create_network};
pub use self::figures::HerdFigures;
use crate::simulate::{create_adversary, enable_logging};

#[derive(Debug, clap::Args)]
pub struct HerdArguments {
    /// The cases to run, each on one core [default: all but `snapshot`].
    #[arg(long, value_delimiter = ',')]
    cases: Vec<HerdCase>,
    #[arg(long, value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    #[command(flatten)]
    size: HerdSize,
    /// Also write the figures to this file.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Print a trace: `info` for each second, `debug` for each node and for incidents too.
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
}

pub fn run_herd(arguments: &HerdArguments) -> Result<()> {
    let HerdArguments { cases, seeds, size, json, log } = arguments;
    ensure!(
        size.get_link_bytes_per_second() > 2 * size.get_live_bytes_per_second(),
        "--link-mbit-s {} is not above twice the rate of --updates-per-s {}",
        size.link_mbit_s,
        size.updates_per_s
    );
    ensure!(
        size.cores > 0.0 && size.cores <= 1024.0,
        "--cores {} is outside (0, 1024]",
        size.cores
    );
    ensure!(
        (0.0..=50.0).contains(&size.loss_percent),
        "--loss-percent {} is outside 0 to 50",
        size.loss_percent
    );
    enable_trace(log.as_deref())?;
    let mut default_cases = HerdCase::value_variants().to_vec();
    default_cases.retain(|&case| case != HerdCase::Snapshot);
    let cases = if cases.is_empty() { &default_cases } else { cases };
    let runs: Vec<_> =
        cases.iter().flat_map(|&case| seeds.iter().map(move |&seed| (case, seed))).collect();
    println!("{}", HerdFigures::TABLE_HEADER);
    let results: Vec<_> = (runs.into_par_iter().with_max_len(1))
        .map(|(case, seed)| {
            let figures = simulate_herd(case, size, seed);
            let is_met = figures.meets_time_target(case.get_target_ratio(), case.get_allowance_s());
            println!("{figures}{}", if is_met { "" } else { "  time MISSED" });
            figures
        })
        .collect();
    if let Some(path) = json {
        fs::write(path, serde_json::to_vec_pretty(&results)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// At `info`, prints only the trace of each second.
pub(crate) fn enable_trace(filter: Option<&str>) -> Result<()> {
    let trace_filter = format!("{TRACE_TARGET}=info");
    enable_logging(if filter == Some("info") { Some(&trace_filter) } else { filter })
}

/// The same arguments always give the same figures.
pub fn simulate_herd(case: HerdCase, size: &HerdSize, seed: u64) -> HerdFigures {
    let plan = case.create_plan(size, seed);
    let create_interceptor = |context: InterceptorContext| {
        let windows = case.list_behavior_windows(context.node);
        create_adversary(plan.hosts.iter().map(|host| &host.plan), windows, context)
    };
    HerdFigures::new(case.to_string(), &plan, &run_herd_simulation(&plan, &create_interceptor))
}

//! `bench herd`: mirrors that return together, simulated with the product's sync machines.

mod cases;
mod figures;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use quorumsync_simulator::{InterceptorContext, run_herd_simulation};
use rayon::prelude::*;

pub use self::cases::{HerdCase, HerdSize};
pub use self::figures::HerdFigures;
use crate::simulate::create_adversary;

#[derive(Debug, clap::Args)]
pub struct HerdArguments {
    /// The cases to run, each on one core [default: all].
    #[arg(long, value_delimiter = ',')]
    cases: Vec<HerdCase>,
    #[arg(long, value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    #[command(flatten)]
    size: HerdSize,
    /// Also write the figures to this file.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Log to standard error: `info` for each second's progress, `debug` for incidents too.
    #[arg(long, value_name = "LEVEL")]
    log: Option<tracing::Level>,
}

pub fn run_herd(arguments: &HerdArguments) -> Result<()> {
    let HerdArguments { cases, seeds, size, json, log } = arguments;
    ensure!(
        size.get_link_bytes_per_second() > 2 * size.get_live_bytes_per_second(),
        "--link-mbit-s {} is not above twice the rate of --updates-per-s {}",
        size.link_mbit_s,
        size.updates_per_s
    );
    if let &Some(level) = log {
        let subscriber =
            tracing_subscriber::fmt().with_max_level(level).with_writer(std::io::stderr);
        subscriber.without_time().with_target(false).with_ansi(false).init();
    }
    let cases = if cases.is_empty() { HerdCase::value_variants() } else { cases };
    let runs: Vec<_> =
        cases.iter().flat_map(|&case| seeds.iter().map(move |&seed| (case, seed))).collect();
    println!("{}", HerdFigures::TABLE_HEADER);
    let results: Vec<_> = (runs.into_par_iter().with_max_len(1))
        .map(|(case, seed)| simulate_herd(case, size, seed))
        .inspect(|figures| println!("{figures}"))
        .collect();
    if let Some(path) = json {
        fs::write(path, serde_json::to_vec_pretty(&results)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// The same arguments always give the same figures.
pub fn simulate_herd(case: HerdCase, size: &HerdSize, seed: u64) -> HerdFigures {
    let plan = case.create_plan(size, seed);
    let create_interceptor = |context: InterceptorContext| {
        let windows = case.list_behavior_windows(context.node);
        create_adversary(plan.hosts.iter().map(|host| &host.plan), windows, context)
    };
    HerdFigures::new(case, &plan, &run_herd_simulation(&plan, &create_interceptor))
}

//! `quorumsync-harness sweep`: simulates overloads of honest clusters that derive from seeds.

mod case;
mod random;

use std::time::Instant;

use anyhow::{Context, Result};
use serde_json::{Map, Value, json};

pub use self::case::{Overload, OverloadCase, simulate_honest_plan};
use crate::bench::herd::{HerdFigures, enable_trace};
use crate::report::Verdict;
use crate::simulate::SeedRange;

#[derive(Debug, clap::Args)]
pub struct SweepArguments {
    #[command(flatten)]
    seeds: SeedRange,
    /// Replace these parameters of each seed, such as `{"round_trip_ms": 300}`.
    #[arg(long, value_name = "JSON", default_value = "{}")]
    set: String,
    /// Print the seed's figures and a trace: `info` for each second, `debug` for each node too.
    #[arg(long, value_name = "FILTER", conflicts_with = "count")]
    log: Option<String>,
}

pub fn run_sweep(arguments: &SweepArguments) -> Result<Verdict> {
    enable_trace(arguments.log.as_deref())?;
    let overrides: Map<_, _> = serde_json::from_str(&arguments.set).context("--set")?;
    for seed in arguments.seeds.list_seeds() {
        create_case(seed, &overrides).with_context(|| format!("--set, with seed {seed}"))?;
    }
    let started_at = Instant::now();
    let results = arguments.seeds.run_seeds(|seed| {
        let case = create_case(seed, &overrides).expect("every case was validated");
        let figures = case.simulate();
        if arguments.log.is_some() {
            println!("{}\n{}\n{figures}", json!(case), HerdFigures::TABLE_HEADER);
        }
        let missed_targets = case.list_missed_targets(&figures).join(", ");
        let has_failed = !missed_targets.is_empty();
        (
            has_failed,
            has_failed.then(|| format!("--seed {seed}: {missed_targets}; {}", json!(case))),
        )
    })?;
    let failure_count = results.iter().filter(|&&has_failed| has_failed).count();
    println!("{} seeds, {failure_count} failed, in {:.1?}", results.len(), started_at.elapsed());
    Ok(if failure_count == 0 { Verdict::Passed } else { Verdict::PromiseViolated })
}

fn create_case(seed: u64, overrides: &Map<String, Value>) -> Result<OverloadCase> {
    let mut fields: Map<_, _> = serde_json::from_value(json!(OverloadCase::generate(seed)))?;
    fields.extend(overrides.clone());
    let case: OverloadCase = serde_json::from_value(fields.into())?;
    case.validate().map(|()| case)
}

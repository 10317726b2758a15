//! `quorumsync-harness simulate`: runs seeds of the simulator with the Byzantine behaviors.

use std::{
    io::IsTerminal,
    ops::{Range, RangeInclusive},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use quorumsync_simulator::{
    HostPlan, Interceptor, InterceptorContext, Plan, Report, Role, Statistics, run_simulation,
};
use quorumsync_types::{MAX_AUTHORITIES, NodeId};
use rand::prelude::*;
use rayon::prelude::*;
use strum::VariantArray;
use tracing_subscriber::EnvFilter;

use crate::{
    byzantine::Adversary,
    random::create_rng,
    report::Verdict,
    scenario::{Behavior, BehaviorWindow},
};

#[derive(Debug, clap::Args)]
pub(crate) struct SeedRange {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many seeds run at once. The default is one per core.
    #[arg(long)]
    jobs: Option<usize>,
}

impl SeedRange {
    pub fn list_seeds(&self) -> Range<u64> {
        self.seed..self.seed.saturating_add(self.count)
    }

    /// `run_seed` returns its result, and the description of a failure, which is printed at once.
    pub fn run_seeds<T: Send>(
        &self,
        run_seed: impl Fn(u64) -> (T, Option<String>) + Sync,
    ) -> Result<Vec<T>> {
        let progress = ProgressBar::new(self.count);
        let report_seed = |seed| {
            let (result, failure) = run_seed(seed);
            failure.inspect(|failure| progress.suspend(|| println!("FAILED {failure}")));
            progress.inc(1);
            result
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(self.jobs.unwrap_or(0)).build()?;
        let results = pool.install(|| self.list_seeds().par_bridge().map(report_seed).collect());
        progress.finish_and_clear();
        Ok(results)
    }
}

#[derive(Debug, clap::Args)]
pub struct SimulateArguments {
    #[command(flatten)]
    seeds: SeedRange,
    /// The committee size, or a range from which each seed draws one.
    #[arg(long, default_value = "4-7", value_parser = parse_authority_counts)]
    authorities: RangeInclusive<u16>,
    /// Send the probes of reads through relays, give half of the reads a nonce, and attack both.
    #[arg(long)]
    relays: bool,
    /// Every seed that is a multiple of this also changes the committee up to four times; 0 means none.
    #[arg(long, default_value_t = 3, value_name = "PERIOD")]
    eras: u64,
    /// Print the plan, the faults and the nodes' logs that pass this filter, such as `info`.
    #[arg(long, value_name = "FILTER", conflicts_with = "count")]
    log: Option<String>,
}

pub fn run_simulations(arguments: &SimulateArguments) -> Result<Verdict> {
    let SimulateArguments { seeds, authorities, relays, eras, log } = arguments;
    enable_logging(log.as_deref())?;
    let started_at = Instant::now();
    let results = seeds.run_seeds(|seed| {
        let mut plan = Plan { uses_relays: *relays, ..Plan::generate(seed, authorities.clone()) };
        if seed.checked_rem(*eras) == Some(0) {
            plan = plan.with_random_eras();
        }
        let report = simulate_plan(&plan);
        let (min, max, time) = (authorities.start(), authorities.end(), report.end_time);
        let failure = report.violation.as_ref().map(|violation| {
            let option = if *relays { " --relays" } else { "" };
            let options = format!("--authorities {min}-{max} --eras {eras}{option}");
            format!("--seed {seed} {options} at {time:.3?}: {violation}")
        });
        ((seed, time.saturating_sub(plan.heal_time), report), failure)
    })?;
    print_totals(&results);
    let failure_count = results.iter().filter(|(.., report)| report.violation.is_some()).count();
    println!("{} seeds, {failure_count} failed, in {:.1?}", results.len(), started_at.elapsed());
    Ok(if failure_count == 0 { Verdict::Passed } else { Verdict::PromiseViolated })
}

/// Prints the logs that pass the filter `log`, which carry virtual time.
pub fn enable_logging(log: Option<&str>) -> Result<()> {
    if let Some(filter) = log {
        let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::try_new(filter)?);
        subscriber.with_ansi(std::io::stdout().is_terminal()).without_time().init();
    }
    Ok(())
}

/// Runs `plan`, with behaviors for its Byzantine hosts that derive from its seed.
pub fn simulate_plan(plan: &Plan) -> Report {
    simulate_behaviors(plan, |node| draw_behaviors(plan, node))
}

/// Runs `plan`, with the behaviors that `create_windows` gives each Byzantine host.
pub fn simulate_behaviors(
    plan: &Plan,
    create_windows: impl Fn(NodeId) -> Vec<BehaviorWindow>,
) -> Report {
    tracing::info!("{plan:?}");
    run_simulation(plan, &|context| {
        create_adversary(plan.hosts.iter(), create_windows(context.node), context)
    })
}

pub(crate) fn create_adversary<'a>(
    hosts: impl Iterator<Item = &'a HostPlan>,
    windows: Vec<BehaviorWindow>,
    context: InterceptorContext,
) -> Box<dyn Interceptor> {
    let node = context.node;
    tracing::info!("{node} has {windows:?}");
    let colluders = hosts.filter(|host| host.role != Role::Honest && host.node != node);
    Box::new(Adversary::for_simulation(context, windows, colluders.map(|host| host.node).collect()))
}

/// In half of the plans all Byzantine nodes act alike. No behavior ends, not even after healing.
fn draw_behaviors(plan: &Plan, node: NodeId) -> Vec<BehaviorWindow> {
    let mut rng = create_rng(plan.seed, "behaviors");
    if rng.random() {
        rng = create_rng(plan.seed, &format!("behaviors of {node}"));
    }
    let behavior_count = rng.random_range(1..=4);
    let mut candidates = Behavior::VARIANTS.to_vec();
    // These need longer runs of victims or of faulty leaders than a committee of the usual size has.
    candidates.retain(|behavior| {
        !matches!(
            behavior,
            Behavior::WithholdCommitments
                | Behavior::DelayNotarizations
                | Behavior::EvadeComplaints
        )
    });
    // This one needs checkpoints of thousands of updates.
    candidates.retain(|&behavior| behavior != Behavior::JunkSketches);
    // These need more mirrors than a plan has, or no stripe has a relay to attack.
    candidates.retain(|behavior| {
        !matches!(
            behavior,
            Behavior::DripStripe | Behavior::WithholdStripe | Behavior::TakeStripeSlots
        )
    });
    // Simulated clients make no HTTP requests.
    candidates.retain(|&behavior| behavior != Behavior::StaleAnswers);
    candidates.retain(|behavior| !Behavior::OF_RELAYS.contains(behavior));
    let mut behaviors = Vec::from_iter(candidates.sample(&mut rng, behavior_count));
    if plan.uses_relays {
        behaviors.extend(Behavior::OF_RELAYS.choose(&mut rng));
    }
    let draw_window = |&behavior| BehaviorWindow {
        from_s: plan.heal_time.as_secs_f64() * rng.random_range(-1.0..1.0f64).max(0.0),

        share: if rng.random_bool(0.7) { 1.0 } else { rng.random_range(0.1..1.0) },
        rate_multiple: if rng.random_bool(0.8) { 1.0 } else { 3.0 },
        ..BehaviorWindow::new(behavior)
    };
    behaviors.into_iter().map(draw_window).collect()
}

/// Takes each seed with its time from healing to its end.
fn print_totals(results: &[(u64, Duration, Report)]) {
    let (mut totals, mut trace_hash) = (Statistics::default(), 0);
    for (.., report) in results {
        report.statistics.0.iter().for_each(|(name, &count)| totals.add_count(name, count));
        totals.add_count("virtual_milliseconds", report.end_time.as_millis() as u64);
        trace_hash ^= report.trace_hash;
    }
    for (name, count) in totals.0 {
        println!("{name:<26}{count:>16}");
    }
    println!("{:<26}{trace_hash:016x}", "trace_hash");
    if let Some((seed, duration, _)) =
        results.iter().max_by_key(|(seed, duration, _)| (duration, seed))
    {
        println!("longest run after healing: {duration:.2?} of virtual time, seed {seed}");
    }
}

fn parse_authority_counts(text: &str) -> Result<RangeInclusive<u16>> {
    let (min, max) = text.split_once('-').unwrap_or((text, text));
    let (min, max): (u16, u16) = (min.parse()?, max.parse()?);
    ensure!(
        1 <= min && min <= max && usize::from(max) <= MAX_AUTHORITIES,
        "expected N or MIN-MAX within 1-{MAX_AUTHORITIES}"
    );
    Ok(min..=max)
}

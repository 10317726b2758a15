//! Benchmarks. A run with a wrong answer fails and reports no figure.

mod authorities;
mod catch_up;
mod catch_up_herd;
mod committee;
pub mod herd;
mod history;
mod leaders;
mod mirror;
mod probes;
mod proved_reads;
mod reads;
mod reconcile;

use anyhow::Result;
pub use catch_up::CatchUpArguments;
pub use reconcile::ReconcileArguments;

#[derive(Debug, clap::Subcommand)]
pub enum Benchmark {
    /// Simulate 40 authorities, and time updates until their certificate, before and under attack.
    Leaders(leaders::LeadersArguments),
    /// Time a new mirror, syncing from one other mirror, until its first right `current` answer.
    CatchUp(CatchUpArguments),
    /// Time new mirrors that sync together, and report the CPU time of each.
    CatchUpHerd(catch_up_herd::CatchUpHerdArguments),
    /// Simulate mirrors that return together from an outage, on virtual time.
    Herd(herd::HerdArguments),
    /// Measure an authority's load from the freshness probes of constantly read mirrors.
    Probes(probes::ProbesArguments),
    /// Measure the rate at which one mirror serves verified `current` reads.
    ProvedReads(proved_reads::ProvedReadsArguments),
    /// Compare reconciliation with chunks over the size of a mirror's gap.
    Reconcile(ReconcileArguments),
}

pub fn run_benchmark(benchmark: &Benchmark) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    match benchmark {
        Benchmark::Leaders(arguments) => leaders::run_leaders(arguments),
        Benchmark::CatchUp(arguments) => runtime.block_on(catch_up::run_catch_up(arguments)),
        Benchmark::CatchUpHerd(arguments) => {
            tokio::runtime::Runtime::new()?.block_on(catch_up_herd::run_catch_up_herd(arguments))
        }
        Benchmark::Herd(arguments) => herd::run_herd(arguments),
        Benchmark::Probes(arguments) => {
            tokio::runtime::Runtime::new()?.block_on(probes::run_probes(arguments))
        }
        Benchmark::ProvedReads(arguments) => {
            tokio::runtime::Runtime::new()?.block_on(proved_reads::run_proved_reads(arguments))
        }
        // The source and the proxy run in this process, and must not wait for each other.
        Benchmark::Reconcile(arguments) => {
            tokio::runtime::Runtime::new()?.block_on(reconcile::run_reconcile(arguments))
        }
    }
}

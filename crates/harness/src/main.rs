//! The `quorumsync-harness` command.

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use quorumsync_harness::bench::{Benchmark, run_benchmark};
use quorumsync_harness::byzantine::{ByzantineNodeArguments, run_byzantine_node};
use quorumsync_harness::host::child::{ExecChildArguments, exec_child};
use quorumsync_harness::proxy::{ProxyWorkerArguments, run_proxy_worker};
use quorumsync_harness::report::Verdict;
use quorumsync_harness::run::{RunArguments, run_scenario};
use quorumsync_harness::simulate::{SimulateArguments, run_simulations};
use quorumsync_harness::sweep::{SweepArguments, run_sweep};

/// The product's allocator, without the huge pages that slow the simulator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Tests and measures Quorumsync clusters.
#[derive(Debug, Parser)]
#[command(version)]
enum Command {
    /// Run a scenario on real processes, and check the clients' record against the promises.
    ///
    /// Exit status: 0 if everything holds, 1 if a promise is violated, 2 for a bad file or a
    /// failed set-up, 3 if only an expectation is missed.
    Run(RunArguments),
    /// Run whole clusters on virtual time, under faults that derive from a seed.
    ///
    /// Exit status: 0 if every seed keeps every promise and converges after healing, otherwise 1.
    Simulate(SimulateArguments),
    /// Simulate overloads of honest clusters that derive from a seed, and check the recovery.
    ///
    /// Exit status: 0 if every seed meets every target, otherwise 1.
    Sweep(SweepArguments),
    /// Measure real processes.
    #[command(subcommand)]
    Bench(Benchmark),
    /// Run a node with Byzantine behaviors. `run` starts such nodes itself.
    #[command(hide = true)]
    ByzantineNode(ByzantineNodeArguments),
    /// Run a program that is killed when its parent exits. The harness starts nodes this way.
    #[command(hide = true)]
    ExecChild(ExecChildArguments),
    /// Carry a part of the proxy's connections. `run` starts such processes itself.
    #[command(hide = true)]
    ProxyWorker(ProxyWorkerArguments),
}

fn main() -> ExitCode {
    let verdict = execute_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        Verdict::SetUpFailed
    });
    ExitCode::from(verdict as u8)
}

fn execute_command(command: Command) -> Result<Verdict> {
    match command {
        Command::Run(arguments) => run_scenario(&arguments),
        Command::Bench(benchmark) => run_benchmark(&benchmark).map(|()| Verdict::Passed),
        Command::ByzantineNode(arguments) => {
            run_byzantine_node(&arguments).map(|()| Verdict::Passed)
        }
        Command::ProxyWorker(arguments) => run_proxy_worker(&arguments).map(|()| Verdict::Passed),
        Command::Simulate(arguments) => run_simulations(&arguments),
        Command::Sweep(arguments) => run_sweep(&arguments),
        Command::ExecChild(arguments) => match exec_child(arguments)? {},
    }
}

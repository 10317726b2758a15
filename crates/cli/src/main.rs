//! The `quorumsync` command.

// `println!` panics on a closed pipe or a full disk.
#![deny(clippy::print_stdout)]

mod accounts_csv;
mod allocator;
mod audit;
mod commands;
mod node_url;

use std::{
    io::{self, IsTerminal, Write},
    process::ExitCode,
};

use clap::Parser;
use quorumsync_node::log_queue::{self, LogWriter};
use tracing_subscriber::EnvFilter;

use crate::commands::Command;

/// Keeps ledger mirrors provably complete and fresh while their peers crash, lie or stall.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let command = Arguments::parse().command;
    // A node must never wait for standard error, and any other command must never drop a line.
    let is_node = matches!(command, Command::Authority(_) | Command::Mirror(_));
    let open_log = move || -> Box<dyn Write> {
        if is_node { Box::new(LogWriter) } else { Box::new(io::stderr()) }
    };
    if is_node {
        log_queue::install_panic_hook();
    }
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_from_default_env().unwrap_or_else(|_| command.get_log_filter().into()),
        )
        .with_writer(open_log)
        .with_ansi(io::stderr().is_terminal())
        // Reporting a failed log write to a full disk would panic.
        .log_internal_errors(false)
        .init();
    let exit_code = match run_command(command) {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of the output, such as `head`, has ended.
        Err(error)
            if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            ExitCode::FAILURE
        }
        Err(error) => {
            let _ = open_log().write_all(format!("error: {error:#}\n").as_bytes());
            commands::get_exit_code(&error)
        }
    };
    log_queue::flush_lines();
    exit_code
}

fn run_command(command: Command) -> anyhow::Result<()> {
    let runtime = quorumsync_node::create_runtime(matches!(command, Command::Mirror(_)))?;
    let result = runtime.block_on(command.run());
    // Storage survives a stop at any point, so the exit does not wait for blocking jobs.
    runtime.shutdown_background();
    result
}

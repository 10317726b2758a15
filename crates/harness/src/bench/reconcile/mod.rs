//! Sweeps the size of a mirror's gap, and compares the ways of closing it.
//!
//! The mirror is the shipped binary. Its only peer is this process, which runs the product's sync
//! task as the single authority, decides what the feed loses, and so selects the method.

mod chain;
mod cluster;
mod plot;
mod source;

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use quorumsync_node::files::read_json;
use serde::{Deserialize, Serialize};

use self::cluster::Cluster;
use crate::scenario::Network;

/// More updates in one checkpoint would overflow a mirror's feed pool.
const MAX_CHECKPOINT_UPDATES: usize = 50_000;

#[derive(Debug, clap::Args)]
pub struct ReconcileArguments {
    /// The number of 512-byte updates in the checkpoint whose feed is lossy.
    #[arg(long, default_value = "20000")]
    checkpoint_updates: NonZeroUsize,
    /// The numbers of updates that the feed loses at random.
    #[arg(long, num_args = 0.., value_delimiter = ',', default_value = "0,10,100,1000,3000,6000,10000,11000,14000,17000,19000")]
    lost: Vec<usize>,
    /// The numbers of updates that the feed replaces with uncertified ones. The certified count
    /// hides such a gap, so a large one makes the sketch fail.
    #[arg(long, num_args = 0.., value_delimiter = ',', default_value = "8000")]
    replaced: Vec<usize>,
    /// The numbers of updates in whole missing checkpoints.
    #[arg(long, num_args = 0.., value_delimiter = ',', default_value = "5000,50000,500000,12000000")]
    missing: Vec<NonZeroUsize>,
    /// The runs of each method at each gap. They alternate, and the median is reported.
    #[arg(long, default_value = "3")]
    repeats: NonZeroUsize,
    #[arg(long, default_value = "1000")]
    link_mbit_s: NonZeroUsize,
    #[arg(long, default_value_t = 2)]
    rtt_ms: u8,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Write the results to this file.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Measure nothing, and take the results from a file that --json wrote.
    #[arg(long, value_name = "FILE", requires = "plot")]
    from_json: Option<PathBuf>,
    /// Plot time and bytes to this SVG file.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
enum GapKind {
    Lost,
    Replaced,
    Missing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
enum Method {
    /// The mirror chooses: an IBLT wherever one can decode, then a digest list, then chunks.
    Product,
    /// The source sends no feed.
    Chunks,
    /// The source corrupts its sketches and digest lists.
    HostileSketch,
}

impl GapKind {
    fn list_methods(self) -> &'static [Method] {
        match self {
            Self::Lost => &[Method::Product, Method::Chunks, Method::HostileSketch],
            Self::Replaced => &[Method::Product, Method::Chunks],
            // With no guess to correct, a summary only adds bytes to those of the chunks.
            Self::Missing => &[Method::Product],
        }
    }
}

/// One run. The counts are increments of the mirror's own counters.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Measurement {
    kind: GapKind,
    gap: usize,
    method: Method,
    /// From the source's having stored the last checkpoint to the mirror's right answer at it.
    elapsed_ms: f64,
    /// Encoded messages in both directions, from the certificate on.
    byte_count: u64,
    sketches_decoded: u64,
    sketches_failed: u64,
    updates_pulled: u64,
    checkpoints_from_chunks: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct ResultRow {
    #[serde(flatten)]
    median: Measurement,
    slowest_ms: f64,
}

pub(super) async fn run_reconcile(arguments: &ReconcileArguments) -> Result<()> {
    let rows = match &arguments.from_json {
        Some(path) => read_json(path)?,
        None => measure_gaps(arguments).await?,
    };
    write_output(arguments.json.as_ref(), || Ok(serde_json::to_string_pretty(&rows)?))?;
    write_output(arguments.plot.as_ref(), || plot::render_plot(&rows))
}

async fn measure_gaps(arguments: &ReconcileArguments) -> Result<Vec<ResultRow>> {
    let gaps = arguments.list_gaps()?;
    let network = Network {
        node_mbit_s: Some(arguments.link_mbit_s.get() as f64),
        zone_rtt_ms: arguments.rtt_ms.into(),
        zone_mbit_s: None,
    };
    println!("kind          gap method          median ms slowest ms        bytes  path");
    let mut rows = Vec::new();
    for (kind, gap) in gaps {
        // A new mirror for each run, so that none profits from what an earlier one learned.
        let methods = kind.list_methods();
        let starts = (arguments.seed..).take(arguments.repeats.get()).flat_map(|seed| {
            methods.iter().map(move |&method| Cluster::start(seed, network, method))
        });
        let mut runs = vec![Vec::new(); methods.len()];
        for (index, mut cluster) in try_join_all(starts).await?.into_iter().enumerate() {
            let run = cluster.measure_gap(kind, gap, arguments.checkpoint_updates.get()).await?;
            runs[index % methods.len()].push(run);
        }
        rows.extend(runs.into_iter().map(summarize_runs).inspect(print_row));
    }
    Ok(rows)
}

impl ReconcileArguments {
    fn list_gaps(&self) -> Result<Vec<(GapKind, usize)>> {
        let limit = self.checkpoint_updates.get();
        ensure!(
            limit <= MAX_CHECKPOINT_UPDATES,
            "--checkpoint-updates {limit} exceeds {MAX_CHECKPOINT_UPDATES}"
        );
        let mut gaps = Vec::new();
        for (kind, counts) in [(GapKind::Lost, &self.lost), (GapKind::Replaced, &self.replaced)] {
            for &gap in counts {
                ensure!(gap <= limit, "--{kind} {gap} exceeds --checkpoint-updates {limit}");
                gaps.push((kind, gap));
            }
        }
        gaps.extend(self.missing.iter().map(|gap| (GapKind::Missing, gap.get())));
        Ok(gaps)
    }
}

fn summarize_runs(mut runs: Vec<Measurement>) -> ResultRow {
    runs.sort_by(|left, right| left.elapsed_ms.total_cmp(&right.elapsed_ms));
    ResultRow {
        slowest_ms: runs[runs.len() - 1].elapsed_ms,
        median: runs.swap_remove(runs.len() / 2),
    }
}

fn print_row(ResultRow { median, slowest_ms }: &ResultRow) {
    let Measurement { kind, gap, method, elapsed_ms, byte_count, .. } = median;
    let path = match median {
        Measurement { sketches_failed: 1.., checkpoints_from_chunks: 0, .. } => {
            "IBLT, then digest list"
        }
        Measurement { sketches_failed: 1.., .. } => "IBLT, then chunks",
        Measurement { checkpoints_from_chunks: 1.., .. } => "chunks",
        Measurement { sketches_decoded: 1.., .. } => "IBLT",
        Measurement { updates_pulled: 1.., .. } => "digest list",
        _ => "feed",
    };
    println!(
        "{kind:<8} {gap:>8} {method:<14} {elapsed_ms:>10.1} {slowest_ms:>10.1} {byte_count:>12}  {path}"
    );
}

fn write_output(path: Option<&PathBuf>, render: impl FnOnce() -> Result<String>) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    fs::write(path, render()? + "\n").with_context(|| format!("cannot write {}", path.display()))
}

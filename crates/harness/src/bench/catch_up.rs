//! Times one mirror that syncs a whole history from another.

use std::num::{NonZeroU64, NonZeroUsize};
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::{env, fs, io};

use anyhow::{Context, Result, ensure};
use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_node::Settings;
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{Contact, MirrorId};
use serde::Serialize;

use super::authorities::MockAuthority;
use super::history::{History, UPDATE_BYTES, Workload};
use super::mirror::{CpuList, Mirror};
use super::reads::{check_other_reads, compute_p99_ms, time_as_of_reads, time_update_status_reads};
use crate::disk::{copy_directory, list_files};
use crate::host::child::find_product_binary;

const AUTHORITY_COUNT: u16 = 40;
pub(super) const SOURCE: MirrorId = MirrorId(0);
const REPLICA: MirrorId = MirrorId(1);

#[derive(Debug, clap::Args)]
pub struct CatchUpArguments {
    /// The number of 512-byte updates that the replica lacks.
    #[arg(long, default_value = "2000000")]
    updates: NonZeroUsize,
    /// The number of earlier updates that both mirrors hold.
    #[arg(long, default_value_t = 0)]
    history: usize,
    #[arg(long, default_value = "10000000")]
    accounts: NonZeroU64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The CPUs of the source mirror, such as 0-3,6 [default: all].
    #[arg(long, value_name = "LIST")]
    source_cpus: Option<CpuList>,
    /// The CPUs of the mirror that catches up [default: all].
    #[arg(long, value_name = "LIST")]
    replica_cpus: Option<CpuList>,
    /// Also write the result to this file.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Where both mirrors keep their temporary data [default: the system's temporary directory].
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
    /// Keep the generated history here, so that later runs with the same sizes and seed reuse it.
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// Only fill --cache-dir, so that several histories can be generated in parallel.
    #[arg(long, requires = "cache_dir")]
    generate_only: bool,
    /// Time the first catch-up. By default an untimed one precedes it, with a replica of its own,
    /// because a virtual machine's first use of its memory and disk is slower.
    #[arg(long)]
    no_warm_up: bool,
    /// A shell command, such as a load generator, to run against the replica after the measurement.
    /// It gets QUORUMSYNC_MIRROR (the URL), QUORUMSYNC_GENESIS and DATA_DIRECTORY.
    #[arg(long, value_name = "COMMAND")]
    after: Option<String>,
}

#[derive(Serialize)]
struct CatchUpResult {
    updates: usize,
    history: usize,
    accounts: u64,
    seed: u64,
    warm_up_elapsed_s: Option<f64>,
    elapsed_s: f64,
    updates_per_s: f64,
    /// From the start of the replica until it has opened its store and answers HTTP.
    start_up_s: f64,
    updates_per_s_after_start_up: f64,
    replica_cpu_ns_per_update: f64,
    source_cpu_ns_per_update: f64,
    /// The replica's peak resident memory.
    rss_max_mib: f64,
    /// The replica's allocated disk space without snapshots, over the bytes of the updates.
    disk_to_update_bytes: f64,
    as_of_p99_ms: Option<f64>,
    update_status_p99_ms: Option<f64>,
    /// From a new start of the killed replica to its first right `current` answer.
    restart_s: f64,
}

pub(super) async fn run_catch_up(arguments: &CatchUpArguments) -> Result<()> {
    let (work_directory, layout) =
        create_layout(arguments.work_dir.clone(), arguments.seed, arguments.accounts)?;
    let history = History::load_or_generate(
        &Workload::new(layout.ledger(), arguments.seed),
        [arguments.history, arguments.updates.get()],
        arguments.cache_dir.as_deref().unwrap_or(work_directory.path()),
    )?;
    if arguments.generate_only {
        return Ok(());
    }
    let _port_reservations = set_up_network(&layout, &history)?;

    let mut warm_up_elapsed_s = None;
    if !arguments.no_warm_up {
        eprintln!("warming up");
        warm_up_elapsed_s =
            Some(measure_catch_up(arguments, &layout, &history, None).await?.elapsed_s);
    }
    eprintln!("syncing");
    let result = measure_catch_up(arguments, &layout, &history, arguments.after.as_deref()).await?;
    let result = serde_json::to_string_pretty(&CatchUpResult { warm_up_elapsed_s, ..result })?;
    println!("{result}");
    if let Some(path) = &arguments.json {
        fs::write(path, result + "\n")
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// Writes the genesis files to a new temporary directory in `parent_directory`, or in the system's.
pub(super) fn create_layout(
    parent_directory: Option<PathBuf>,
    seed: u64,
    account_count: NonZeroU64,
) -> Result<(tempfile::TempDir, Layout)> {
    find_product_binary()?;
    let parent_directory = parent_directory.unwrap_or_else(env::temp_dir);
    fs::create_dir_all(&parent_directory)?;
    let work_directory = tempfile::TempDir::with_prefix_in("quorumsync-bench-", parent_directory)?;
    let ledger = TestLedger::new(seed, AUTHORITY_COUNT, account_count.get());
    let layout = Layout::create(work_directory.path(), ledger)?;
    Ok((work_directory, layout))
}

/// Starts the mock authorities and writes both mirrors' settings. Returns their reserved ports.
fn set_up_network(layout: &Layout, history: &History) -> Result<ReservedPorts> {
    let mut ports = ReservedPorts::default();
    let (source, replica) = (ports.create_settings()?, ports.create_settings()?);
    let source = Settings { data_directory: path::absolute(&history.source_directory)?, ..source };
    let height = history.expected.latest.checkpoint;
    let contact = Contact { address: source.get_advertised_address(), zone: source.zone.clone() };
    let addresses = MockAuthority { height, mirrors: vec![(SOURCE, contact)] }
        .start_committee(layout.ledger())?;
    for (id, settings) in [(SOURCE, source), (REPLICA, replica)] {
        layout.write_node(
            id.into(),
            Settings { authority_addresses: addresses.clone(), ..settings },
        )?;
    }
    Ok(ports)
}

async fn measure_catch_up(
    arguments: &CatchUpArguments,
    layout: &Layout,
    history: &History,
    after_command: Option<&str>,
) -> Result<CatchUpResult> {
    let (replica_directory, expected) =
        (layout.get_data_directory(REPLICA.into()), &history.expected);
    copy_directory(&history.replica_directory, &replica_directory)?;
    // The write-back of the copy and of the genesis accounts must not overlap with the measurement.
    rustix::fs::syncfs(fs::File::open(&replica_directory)?)?;
    load_page_cache(&history.source_directory)?;
    let start_replica = || Mirror::start(layout, REPLICA.into(), arguments.replica_cpus.as_ref());
    let mut source = Mirror::start(layout, SOURCE.into(), arguments.source_cpus.as_ref())?;
    source.wait_until_current(expected).await.context("source")?;
    let source_start_up_cpu = source.process.read_cpu_time()?;

    let mut replica = start_replica()?;
    let start_up_s = replica.wait_until_listening().await.as_secs_f64();
    let elapsed_s = replica.wait_until_current(expected).await.context("replica")?.as_secs_f64();
    let replica_cpu = replica.process.read_cpu_time()?;
    let source_cpu = source.process.read_cpu_time()? - source_start_up_cpu;

    // With the source gone, the replica can pass the remaining checks only if it deferred nothing.
    drop(source);
    let as_of_p99_ms = compute_p99_ms(time_as_of_reads(&replica.client, expected).await?);
    let update_status_p99_ms =
        compute_p99_ms(time_update_status_reads(&replica.client, expected).await?);
    check_other_reads(&replica.client, &layout.ledger().eras, expected).await?;
    let rss_max_mib = replica.process.read_resource_usage().peak_rss_mib;
    drop(replica);
    let mut replica = start_replica()?;
    let restart_s = replica.wait_until_current(expected).await.context("restart")?.as_secs_f64();
    if let Some(command) = after_command {
        run_beside_replica(layout, command).await?;
    }

    let update_count = arguments.updates.get() as f64;
    let disk_bytes = measure_disk_bytes(&replica_directory)?;
    Ok(CatchUpResult {
        updates: arguments.updates.get(),
        history: arguments.history,
        accounts: arguments.accounts.get(),
        seed: arguments.seed,
        warm_up_elapsed_s: None,
        elapsed_s,
        updates_per_s: update_count / elapsed_s,
        start_up_s,
        updates_per_s_after_start_up: update_count / (elapsed_s - start_up_s),
        replica_cpu_ns_per_update: replica_cpu.as_nanos() as f64 / update_count,
        source_cpu_ns_per_update: source_cpu.as_nanos() as f64 / update_count,
        rss_max_mib,
        disk_to_update_bytes: disk_bytes as f64
            / ((arguments.history + arguments.updates.get()) * UPDATE_BYTES) as f64,
        as_of_p99_ms,
        update_status_p99_ms,
        restart_s,
    })
}

async fn run_beside_replica(layout: &Layout, command: &str) -> Result<()> {
    let settings = Settings::load(&layout.get_settings_path(REPLICA.into()))?;
    let status = tokio::process::Command::new("sh")
        .args(["-c", command])
        .env("QUORUMSYNC_MIRROR", format!("http://{}", settings.http_address))
        .env("QUORUMSYNC_GENESIS", settings.genesis)
        .env("DATA_DIRECTORY", settings.data_directory)
        .status()
        .await?;
    ensure!(status.success(), "the --after command failed with {status}");
    Ok(())
}

/// Both mirrors share one disk, so an uncached source would compete with the replica's writes.
pub(super) fn load_page_cache(directory: &Path) -> Result<()> {
    for path in list_files(directory)? {
        io::copy(&mut fs::File::open(path)?, &mut io::sink())?;
    }
    Ok(())
}

fn measure_disk_bytes(directory: &Path) -> Result<u64> {
    const STAT_BLOCK_BYTES: u64 = 512;
    let paths = list_files(directory)?
        .into_iter()
        .filter(|path| !path.starts_with(directory.join("snapshots")));
    paths.map(|path| Ok(fs::metadata(path)?.blocks() * STAT_BLOCK_BYTES)).sum()
}

//! Times empty mirrors that sync one history together, from a source in another zone and from each other.

use std::fs;
use std::net::Ipv4Addr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{self, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use futures::future::try_join_all;
use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_node::Settings;
use quorumsync_types::{Bottleneck, Contact, MirrorId};
use serde::Serialize;
use tokio::net::TcpListener;

use super::authorities::MockAuthority;
use super::catch_up::{SOURCE, create_layout, load_page_cache};
use super::history::{ExpectedAnswers, History, UPDATE_BYTES, Workload};
use super::mirror::{CpuList, Mirror};
use crate::disk::copy_directory;
use crate::metrics::compute_quantile;
use crate::proxy::{Endpoint, ListenerKind, Proxy, Route};
use crate::scenario::Network;

/// Behind the proxy, the mirror with ID i dials from this address plus i.
const FIRST_SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

#[derive(Debug, clap::Args)]
pub struct CatchUpHerdArguments {
    /// The number of mirrors that catch up.
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..=1000))]
    mirrors: u32,
    /// The number of 512-byte updates that each of them lacks.
    #[arg(long, default_value = "2000000")]
    updates: NonZeroUsize,
    #[arg(long, default_value = "10000000")]
    accounts: NonZeroU64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Caps each of their links, in each direction. The source's link has no cap.
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    link_mbit_s: Option<u32>,
    /// The CPUs of one mirror, such as 0-3. Repeat it for further mirrors, which use the lists in turn
    /// [default: all].
    #[arg(long, value_name = "LIST")]
    cpus: Vec<CpuList>,
    /// Where the mirrors keep their temporary data [default: the system's temporary directory].
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
    /// Keep the generated history here, so that later runs with the same sizes and seed reuse it.
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
}

/// One mirror, from its start until its first right `current` answer.
#[derive(Serialize)]
struct MirrorResult {
    elapsed_s: f64,
    start_up_s: f64,
    cpu_ns_per_update: f64,
    rss_max_mib: f64,
    /// These three are multiples of the bytes of the updates.
    received_share: f64,
    share_from_source: f64,
    served_share: f64,
    overdue_request_count: u64,
    /// What its status named once half of the history was stored.
    bottleneck: Option<Bottleneck>,
}

#[derive(Serialize)]
struct Summary {
    median_elapsed_s: Option<f64>,
    max_elapsed_s: Option<f64>,
    median_cpu_ns_per_update: Option<f64>,
}

/// Prints one line of JSON for each mirror, and a summary.
pub(super) async fn run_catch_up_herd(arguments: &CatchUpHerdArguments) -> Result<()> {
    let (work_directory, layout) =
        create_layout(arguments.work_dir.clone(), arguments.seed, arguments.accounts)?;
    let history = History::load_or_generate(
        &Workload::new(layout.ledger(), arguments.seed),
        [0, arguments.updates.get()],
        arguments.cache_dir.as_deref().unwrap_or(work_directory.path()),
    )?;
    let _port_reservations = set_up_network(arguments, &layout, &history).await?;
    let ids = (1..=arguments.mirrors).map(MirrorId);
    for id in ids.clone() {
        copy_directory(&history.replica_directory, &layout.get_data_directory(id.into()))?;
    }
    rustix::fs::syncfs(fs::File::open(work_directory.path())?)?;
    load_page_cache(&history.source_directory)?;
    let mut source = Mirror::start(&layout, SOURCE.into(), None)?;
    source.wait_until_current(&history.expected).await.context("source")?;

    eprintln!("syncing");
    let mut cpu_lists = arguments.cpus.iter().cycle();
    let mirrors = ids.map(|id| Mirror::start(&layout, id.into(), cpu_lists.next()));
    let mut mirrors = mirrors.collect::<Result<Vec<_>>>()?;
    let measure = |mirror| measure_mirror(mirror, &history.expected, arguments.updates.get());
    let results = try_join_all(mirrors.iter_mut().map(measure)).await?;
    for result in &results {
        println!("{}", serde_json::to_string(result)?);
    }
    let times_s = results.iter().map(|result| result.elapsed_s);
    let cpu_times_ns = results.iter().map(|result| result.cpu_ns_per_update);
    let summary = Summary {
        median_elapsed_s: compute_quantile(times_s.clone(), 0.5),
        max_elapsed_s: compute_quantile(times_s, 1.0),
        median_cpu_ns_per_update: compute_quantile(cpu_times_ns, 0.5),
    };
    println!("{}", serde_json::to_string(&summary)?);
    Ok(())
}

/// Starts the mock authorities and any proxy, and writes all mirrors' settings. Returns their
/// reserved ports.
async fn set_up_network(
    arguments: &CatchUpHerdArguments,
    layout: &Layout,
    history: &History,
) -> Result<ReservedPorts> {
    let (mut ports, mut mirrors) = (ReservedPorts::default(), Vec::new());
    let (mut endpoints, mut listeners) = (Vec::new(), Vec::new());
    for id in (0..=arguments.mirrors).map(MirrorId) {
        let mut settings = ports.create_settings()?;
        if id == SOURCE {
            settings.zone = "source".into();
            settings.data_directory = path::absolute(&history.source_directory)?;
        }
        if let Some(link_mbit_s) = arguments.link_mbit_s {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            let source_address = Ipv4Addr::from(FIRST_SOURCE_ADDRESS.to_bits() + id.0).into();
            settings.advertised_address = Some(listener.local_addr()?.to_string());
            settings.source_address = Some(source_address);
            listeners.push(listener);
            endpoints.push(Endpoint {
                node: id.into(),
                zone_index: 0,
                zone_rtt_ms: None,
                link_mbit_s: (id != SOURCE).then_some(link_mbit_s.into()),
                source_address,
                route: Route::Local(settings.peer_address),
            });
        }
        mirrors.push((id, settings));
    }
    let proxy = Proxy::new(Network::default(), endpoints);
    for (index, listener) in listeners.into_iter().enumerate() {
        tokio::spawn(proxy.clone().serve_listener(listener, ListenerKind::Advertised(index)));
    }
    let contacts = mirrors.iter().map(|(id, settings)| {
        (*id, Contact { address: settings.get_advertised_address(), zone: settings.zone.clone() })
    });
    let authority =
        MockAuthority { height: history.expected.latest.checkpoint, mirrors: contacts.collect() };
    let addresses = authority.start_committee(layout.ledger())?;
    for (id, settings) in mirrors {
        let settings = Settings { authority_addresses: addresses.clone(), ..settings };
        layout.write_node(id.into(), settings)?;
    }
    Ok(ports)
}

async fn measure_mirror(
    mirror: &mut Mirror,
    expected: &ExpectedAnswers,
    update_count: usize,
) -> Result<MirrorResult> {
    let start_up_s = mirror.wait_until_listening().await.as_secs_f64();
    let midpoint = expected.latest.checkpoint.0 / 2;
    let bottleneck = mirror.wait_until_stored(midpoint).await?.bottleneck;
    let elapsed_s = mirror.wait_until_current(expected).await?.as_secs_f64();
    let usage = mirror.process.read_resource_usage();
    let counters = mirror.client.get_status().await?.sync.counters;
    ensure!(counters.incidents == 0, "{} incidents among honest mirrors", counters.incidents);
    let to_share = |byte_count: u64| byte_count as f64 / (update_count * UPDATE_BYTES) as f64;
    Ok(MirrorResult {
        elapsed_s,
        start_up_s,
        cpu_ns_per_update: usage.cpu_s * 1e9 / update_count as f64,
        rss_max_mib: usage.peak_rss_mib,
        received_share: to_share(counters.update_bytes),
        share_from_source: to_share(counters.update_bytes_from_other_zones),
        served_share: to_share(counters.bytes_served),
        overdue_request_count: counters.chunk_requests_overdue,
        bottleneck,
    })
}

//! Measures what constantly read mirrors cost one authority of a real, idle committee.
//!
//! The mirrors are stand-ins that use the real transport and messages. Each connects only to the measured
//! authority and to its relay, so that thousands fit on one machine, and that authority gets the traffic
//! of all of them.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::NodeClient;
use quorumsync_node::{Node, Settings};
use quorumsync_transport::{Outbound, Transport};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{
    AuthorityIndex, FreshnessMessage, Message, MirrorId, NetworkEvent, NodeId, Nonce, NonceDigest,
    SyncMessage,
};
use serde::Serialize;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, sleep};

use super::authorities::start_transport;
use crate::host::child::{ChildProcess, create_child_command, find_product_binary};
use crate::host::sockets::{SocketTable, TrafficCounter};
use crate::metrics::compute_quantile;
use crate::scenario::BYTES_PER_MBIT;

const MEASURED: NodeId = NodeId::Authority(AuthorityIndex(0));
/// The paces of a real mirror: of reads' probes, of idle probes, and of its polls of one authority.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBES_PER_IDLE_PROBE: u64 = 40;
const PROBES_PER_POLL: u64 = 360;
const FOLLOWED_AUTHORITY_COUNT: u32 = 4;
const WARM_UP: Duration = Duration::from_secs(6);
const START_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, clap::Args)]
pub struct ProbesArguments {
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..=256))]
    authorities: u16,
    /// The ascending numbers of mirrors to measure.
    #[arg(long, default_value = "0,200,2000", value_delimiter = ',')]
    mirrors: Vec<u32>,
    /// How long each is measured.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// The authorities' `sync.max_direct_probes_per_s` [default: the product's].
    #[arg(long, value_name = "RATE")]
    max_direct_probes_per_s: Option<u32>,
    /// The CPUs of the measured authority. Keep the rest off them with `taskset`.
    #[arg(long, default_value = "0-3", value_name = "LIST")]
    cpus: String,
    /// Where the authorities keep their temporary data [default: the system's temporary directory].
    #[arg(long, value_name = "DIR")]
    work_dir: Option<PathBuf>,
}

/// The measured authority's load, and the time from a probe to its answer. A direct probe is answered by
/// that authority alone, and a relayed one by a quorum.
#[derive(Serialize)]
struct Measurement {
    mirrors: u32,
    cores: f64,
    /// Of TCP payload.
    sent_mbit_s: f64,
    received_mbit_s: f64,
    answers_per_mirror_s: f64,
    answer_p50_ms: Option<f64>,
    answer_p99_ms: Option<f64>,
}

/// What the stand-ins share.
#[derive(Default)]
struct Answers {
    latencies_ms: Vec<f64>,
    /// The replies of one round have the same statements.
    verified_roots: HashSet<NonceDigest>,
}

/// Prints one line of JSON for each number of mirrors.
pub(super) async fn run_probes(arguments: &ProbesArguments) -> Result<()> {
    ensure!(arguments.mirrors.is_sorted(), "--mirrors {:?} is not ascending", arguments.mirrors);
    let parent_directory = arguments.work_dir.clone().unwrap_or_else(std::env::temp_dir);
    let work_directory = tempfile::tempdir_in(parent_directory)?;
    let ledger = TestLedger::new(1, arguments.authorities, 2);
    let (layout, mut ports) =
        (Layout::create(work_directory.path(), ledger.clone())?, ReservedPorts::default());
    let settings = (0..arguments.authorities).map(|_| ports.create_settings());
    let settings = settings.collect::<Result<Vec<_>, _>>()?;
    let processes = start_authorities(arguments, &layout, &settings).await?;

    let (answers, mut stand_ins) = (Arc::new(Mutex::new(Answers::default())), JoinSet::new());
    for &mirror_count in &arguments.mirrors {
        for id in stand_ins.len() as u32..mirror_count {
            let relay = AuthorityIndex((id % u32::from(arguments.authorities)) as u16);
            let (transport, events) = start_transport(&ledger, MirrorId(id).into())?;
            for index in [AuthorityIndex(0), relay] {
                let address = settings[index.as_usize()].get_advertised_address();
                transport.set_address(index.into(), address);
            }
            let (ledger, answers) = (ledger.clone(), answers.clone());
            stand_ins.spawn(StandIn { ledger, transport, relay, answers }.run(events));
        }
        sleep(WARM_UP).await;
        let http_port = settings[0].http_address.port();
        let duration = Duration::from_secs(arguments.seconds);
        let measurement =
            measure_authority(&processes[0], http_port, duration, mirror_count, &answers);
        let measurement = measurement.await?;
        if let Some(result) = stand_ins.try_join_next() {
            result??;
        }
        println!("{}", serde_json::to_string(&measurement)?);
    }
    Ok(())
}

/// Returns once all are ready.
async fn start_authorities(
    arguments: &ProbesArguments,
    layout: &Layout,
    settings: &[Settings],
) -> Result<Vec<ChildProcess>> {
    let addresses = Vec::from_iter(settings.iter().map(Settings::get_advertised_address));
    let mut processes = Vec::new();
    for (node, settings) in (0..).map(|index| NodeId::from(AuthorityIndex(index))).zip(settings) {
        let mut settings = Settings { authority_addresses: addresses.clone(), ..settings.clone() };
        settings.sync.max_direct_probes_per_s = arguments.max_direct_probes_per_s;
        let path = layout.write_node(node, settings)?;
        Node::load(&path)?.initialize_in_new_ledger()?;
        let mut command = create_child_command(&find_product_binary()?);
        if node == MEASURED {
            command = create_child_command("taskset".as_ref());
            command.args(["--cpu-list", &arguments.cpus]).arg(find_product_binary()?);
        }
        let log = File::create(layout.get_node_directory(node).join("node.log"))?;
        command.args(["authority", "--settings"]).arg(path).stderr(log);
        processes.push(ChildProcess::spawn(&mut command)?);
    }
    let deadline = Instant::now() + START_TIMEOUT;
    for settings in settings {
        let client = NodeClient::new(format!("http://{}", settings.http_address).parse()?)?;
        while !client.get_status().await.is_ok_and(|status| status.is_ready()) {
            ensure!(
                Instant::now() < deadline,
                "{} is not ready after {START_TIMEOUT:?}",
                client.url()
            );
            sleep(PROBE_INTERVAL).await;
        }
    }
    Ok(processes)
}

async fn measure_authority(
    process: &ChildProcess,
    http_port: u16,
    duration: Duration,
    mirror_count: u32,
    answers: &Mutex<Answers>,
) -> Result<Measurement> {
    let mut traffic = TrafficCounter::default();
    let mut read_totals = || -> Result<_> {
        let (sent, received) =
            traffic.add_sample(&SocketTable::read()?, process.list_socket_inodes(), http_port);
        let totals = [process.read_cpu_time()?.as_secs_f64(), sent as f64, received as f64];
        Ok((Instant::now(), totals, std::mem::take(&mut *answers.lock()).latencies_ms))
    };
    let (start_time, start_totals, _) = read_totals()?;
    sleep(duration).await;
    let (end_time, end_totals, latencies_ms) = read_totals()?;
    let elapsed_s = (end_time - start_time).as_secs_f64();
    let [cores, sent, received] =
        std::array::from_fn(|index| (end_totals[index] - start_totals[index]) / elapsed_s);
    Ok(Measurement {
        mirrors: mirror_count,
        cores,
        sent_mbit_s: sent / BYTES_PER_MBIT,
        received_mbit_s: received / BYTES_PER_MBIT,
        answers_per_mirror_s: latencies_ms.len() as f64
            / elapsed_s
            / f64::from(mirror_count.max(1)),
        answer_p50_ms: compute_quantile(latencies_ms.iter().copied(), 0.5),
        answer_p99_ms: compute_quantile(latencies_ms.iter().copied(), 0.99),
    })
}

struct StandIn {
    ledger: TestLedger,
    transport: Arc<Transport>,
    relay: AuthorityIndex,
    answers: Arc<Mutex<Answers>>,
}

impl StandIn {
    /// Returns only after a wrong answer.
    async fn run(self, mut events: UnboundedReceiver<NetworkEvent>) -> Result<()> {
        let authority_count = self.ledger.eras.get_committee().size() as u32;
        let follow =
            rand::random_ratio(FOLLOWED_AUTHORITY_COUNT.min(authority_count), authority_count);
        sleep(PROBE_INTERVAL.mul_f64(rand::random_range(0.0..20.0))).await;
        let mut timer = tokio::time::interval(PROBE_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut direct_times, mut relayed_times) = (HashMap::new(), HashMap::new());
        let (mut number, mut uses_relay) = (rand::random_range(0..PROBES_PER_POLL), false);
        self.send_message(MEASURED, Message::Sync(SyncMessage::Poll { follow }));
        loop {
            let message = tokio::select! {
                _ = timer.tick() => {
                    number += 1;
                    if number.is_multiple_of(PROBES_PER_POLL) {
                        self.send_message(MEASURED, Message::Sync(SyncMessage::Poll { follow }));
                    }
                    if uses_relay && !number.is_multiple_of(PROBES_PER_IDLE_PROBE) {
                        let leaf = Nonce(rand::random()).to_leaf();
                        relayed_times.insert(leaf, Instant::now());
                        let request = Message::Freshness(FreshnessMessage::Request(leaf));
                        self.send_message(self.relay.into(), request);
                    } else {
                        direct_times.insert(number, Instant::now());
                        self.send_message(MEASURED, Message::Probe { nonce: number });
                    }
                    continue;
                }
                event = events.recv() => match event {
                    Some(NetworkEvent::Received(envelope)) => envelope.message,
                    Some(_) => continue,
                    None => bail!("the transport has stopped"),
                },
            };
            let sent_at = match message {
                Message::ProbeReply { nonce, prefers_relays, .. } => {
                    uses_relay = prefers_relays;
                    direct_times.remove(&nonce)
                }
                Message::Freshness(FreshnessMessage::Reply(reply)) => {
                    let root = reply.path.compute_root(reply.leaf);
                    if self.answers.lock().verified_roots.insert(root) {
                        reply.statements.verify(root, self.ledger.eras.get_current())?;
                    }
                    relayed_times.remove(&reply.leaf)
                }
                _ => None,
            };
            let latency_ms = sent_at.map(|time| time.elapsed().as_secs_f64() * 1e3);
            self.answers.lock().latencies_ms.extend(latency_ms);
        }
    }

    fn send_message(&self, recipient: NodeId, message: Message) {
        self.transport.send(recipient, message, Default::default());
    }
}

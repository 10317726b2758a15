//! Measures what constantly read mirrors cost one authority of a real, idle committee.
//!
//! The mirrors are stand-ins that use the real transport and messages. Each connects only to the measured
//! authority and to its relay, so that thousands fit on one machine, and that authority gets the traffic
//! of all of them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use quorumsync_transport::{Outbound, Transport};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{
    AuthorityIndex, FreshnessMessage, Lane, Message, MirrorId, NetworkEvent, NodeId, Nonce,
    NonceDigest, SyncMessage,
};
use serde::Serialize;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, sleep};

use super::authorities::start_transport;
use super::committee::{CommitteeArguments, RunningCommittee};
use crate::host::sockets::{SocketTable, TrafficCounter};
use crate::metrics::compute_quantile;
use crate::scenario::BYTES_PER_MBIT;

const MEASURED: NodeId = NodeId::Authority(AuthorityIndex(0));
/// The paces of a real mirror: of reads' probes, of idle probes, and of its polls of one authority.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBES_PER_IDLE_PROBE: u64 = 40;
const PROBES_PER_POLL: u64 = 360;
const FOLLOWED_AUTHORITY_COUNT: u32 = 4;
/// One in this many mirrors that use relays audits an authority, and so keeps a second connection to it.
const AUDITOR_SHARE_DIVISOR: u32 = 8;
const WARM_UP: Duration = Duration::from_secs(6);

#[derive(Debug, clap::Args)]
pub struct ProbesArguments {
    #[command(flatten)]
    committee: CommitteeArguments,
    /// The ascending numbers of mirrors to measure.
    #[arg(long, default_value = "0,200,2000", value_delimiter = ',')]
    mirrors: Vec<u32>,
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
    let committee = RunningCommittee::start(&arguments.committee, 2, MEASURED).await?;
    let RunningCommittee { ledger, authority_addresses, .. } = &committee;
    let (answers, mut stand_ins) = (Arc::new(Mutex::new(Answers::default())), JoinSet::new());
    for &mirror_count in &arguments.mirrors {
        for id in stand_ins.len() as u32..mirror_count {
            let relay = AuthorityIndex((id % authority_addresses.len() as u32) as u16);
            let (transport, events) = start_transport(ledger, MirrorId(id).into())?;
            for index in [AuthorityIndex(0), relay] {
                transport.set_address(index.into(), authority_addresses[index.as_usize()].clone());
            }
            let (ledger, answers) = (ledger.clone(), answers.clone());
            stand_ins.spawn(StandIn { ledger, transport, relay, answers }.run(events));
        }
        sleep(WARM_UP).await;
        let duration = Duration::from_secs(arguments.committee.seconds);
        let measurement = measure_authority(&committee, duration, mirror_count, &answers).await?;
        if let Some(result) = stand_ins.try_join_next() {
            result??;
        }
        println!("{}", serde_json::to_string(&measurement)?);
    }
    Ok(())
}

async fn measure_authority(
    committee: &RunningCommittee,
    duration: Duration,
    mirror_count: u32,
    answers: &Mutex<Answers>,
) -> Result<Measurement> {
    let (process, http_port) =
        (&committee.measured_process, committee.measured_settings.http_address.port());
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
        if rand::random_ratio(1, AUDITOR_SHARE_DIVISOR) {
            let request = SyncMessage::AckRequest { lane: Lane::Bulk, nonce: 0 };
            self.send_message(MEASURED, Message::Sync(request));
        }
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
                Message::ProbeReply { nonce, direct_interval_ms, .. } => {
                    uses_relay = Duration::from_millis(direct_interval_ms.into()) > PROBE_INTERVAL;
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

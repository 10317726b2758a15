//! Sends chunks from several transports to one over loopback, and prints each side's CPU time per
//! chunk and the receiver's wake-ups. Each side has one thread. journal/transport-cpu.md shows how to
//! give loopback the packets and the rate of a real link.

use std::{collections::BTreeMap, env, error::Error, net::Ipv4Addr, sync::Arc, time::Instant};

use quorumsync_transport::{Inbound, Outbound, Transport, TransportConfig};
use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, ChunkDigest, ChunkPosition, ChunkReply, DataClaim, Lease,
    Message, MirrorId, NetworkEvent, NodeId, SignedClaim, SyncMessage, testing::TestLedger,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    runtime::Builder,
    sync::mpsc::{UnboundedSender, unbounded_channel},
};

/// The product's allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const CHUNKS_IN_FLIGHT_PER_SENDER: usize = 2;
const RECEIVER: NodeId = NodeId::Authority(AuthorityIndex(0));

/// Reports the sender of each chunk, which may then send another.
struct SenderQueue(UnboundedSender<NodeId>);

impl Inbound for SenderQueue {
    fn deliver(&self, event: NetworkEvent) {
        if let NetworkEvent::Received(envelope) = event {
            let _ = self.0.send(envelope.sender);
        }
    }
}

fn read_cpu_us(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<usize> =
        env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let [chunk_bytes, chunk_count, sender_count] = arguments[..] else {
        return Err("usage: throughput CHUNK_BYTES CHUNK_COUNT SENDER_COUNT".into());
    };
    let ledger = TestLedger::new(1, 4, 1);
    let (queue, mut idle_senders) = unbounded_channel();
    let queue = Arc::new(SenderQueue(queue));
    let start_transport = |node: NodeId| {
        let config = TransportConfig {
            identity: Arc::new(ledger.derive_identity(node)),
            eras: ledger.eras.clone(),
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            source_address: None,
            shared_descriptor_count: 1024,
            codec: Default::default(),
        };
        Transport::start(config, queue.clone())
    };
    let receiving = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let receiver = receiving.block_on(async { start_transport(RECEIVER) })?;

    let position = ChunkPosition { checkpoint: CheckpointNumber(1), index: 0 };
    let claim = DataClaim::Chunk { position, digest: ChunkDigest::default() };
    let claim = SignedClaim::new(claim, &ledger.derive_identity(RECEIVER));
    let reply = ChunkReply { position, claim, checksum: 0, bytes: vec![0; chunk_bytes].into() };
    let message = Message::Sync(SyncMessage::Chunk(Box::new(reply)));
    let started_at = Instant::now();
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut senders = BTreeMap::new();
        for id in (0..sender_count as u32).map(|id| MirrorId(id).into()) {
            let sender = senders.entry(id).or_insert(start_transport(id)?);
            sender.set_address(RECEIVER, receiver.get_local_address().to_string());
            (0..CHUNKS_IN_FLIGHT_PER_SENDER).try_for_each(|_| queue.0.send(id))?;
        }
        for _ in 0..chunk_count + sender_count * CHUNKS_IN_FLIGHT_PER_SENDER {
            let id = idle_senders.recv().await.ok_or("the queue is closed")?;
            senders[&id].send(RECEIVER, message.clone(), Lease::default());
        }
        Ok::<_, Box<dyn Error>>(())
    })?;
    let mbit_s = (8 * chunk_bytes * chunk_count) as f64 / started_at.elapsed().as_micros() as f64;
    let (send_us, count) = (read_cpu_us(ClockId::ThreadCPUTime), chunk_count as f64);
    let receive_us = read_cpu_us(ClockId::ProcessCPUTime) - send_us;
    let wake_up_count = receiving.metrics().worker_park_count(0) as f64;
    println!(
        "{mbit_s:.0} Mbit/s; per chunk {:.1} us to send, {:.1} us to receive, {:.1} wake-ups",
        send_us / count,
        receive_us / count,
        wake_up_count / count
    );
    Ok(())
}

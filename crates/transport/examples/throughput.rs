//! Sends chunks from one transport to another over loopback, and prints the CPU time per byte of
//! both sides together. The arguments are the size of a chunk in bytes and the number of chunks.

use std::{env, error::Error, net::Ipv4Addr, sync::Arc};

use quorumsync_transport::{Inbound, Outbound, Transport, TransportConfig};
use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, ChunkDigest, ChunkPosition, ChunkReply, DataClaim, Lease,
    Message, NetworkEvent, NodeId, SignedClaim, SyncMessage, testing::TestLedger,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Semaphore;

/// The product's allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const CHUNKS_IN_FLIGHT: u32 = 16;

/// Has a permit for each chunk that may be sent.
struct SendWindow(Semaphore);

impl Inbound for SendWindow {
    fn deliver(&self, event: NetworkEvent) {
        self.0.add_permits(matches!(event, NetworkEvent::Received(_)).into());
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<usize> =
        env::args().skip(1).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let [chunk_bytes, chunk_count] = arguments[..] else {
        return Err("usage: throughput CHUNK_BYTES CHUNK_COUNT".into());
    };
    let ledger = TestLedger::new(1, 4, 1);
    let window = Arc::new(SendWindow(Semaphore::new(CHUNKS_IN_FLIGHT as usize)));
    let start_transport = |node: NodeId| {
        let config = TransportConfig {
            identity: Arc::new(ledger.derive_identity(node)),
            eras: ledger.eras.clone(),
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            source_address: None,
            shared_descriptor_count: 64,
            codec: Default::default(),
        };
        Transport::start(config, window.clone())
    };
    let [sender_id, receiver_id] = [0, 1].map(|index| AuthorityIndex(index).into());
    let (sender, receiver) = (start_transport(sender_id)?, start_transport(receiver_id)?);
    sender.set_address(receiver_id, receiver.get_local_address().to_string());

    let position = ChunkPosition { checkpoint: CheckpointNumber(1), index: 0 };
    let claim = DataClaim::Chunk { position, digest: ChunkDigest::default() };
    let claim = SignedClaim::new(claim, &ledger.derive_identity(sender_id));
    let reply = ChunkReply { position, claim, checksum: 0, bytes: vec![1; chunk_bytes].into() };
    let message = Message::Sync(SyncMessage::Chunk(Box::new(reply)));
    for _ in 0..chunk_count {
        window.0.acquire().await?.forget();
        sender.send(receiver_id, message.clone(), Lease::default());
    }
    window.0.acquire_many(CHUNKS_IN_FLIGHT).await?.forget();
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    let cpu_ns = cpu_time.tv_sec as f64 * 1e9 + cpu_time.tv_nsec as f64;
    println!("{:.3} ns per byte", cpu_ns / (chunk_bytes * chunk_count) as f64);
    Ok(())
}

//! The downloader and the window fetcher against scripted peers.

use std::{sync::Arc, time::Duration};

use quorumsync_ledger::testing::TestChain;
use quorumsync_types::{
    AccountId, AuthorityIndex, CheckpointHeader, CheckpointNumber, ChunkPosition, Contact, Cut,
    Holdings, MirrorId, NodeId, Now, Operation, UpdateId, testing::TestLedger,
};

use super::{Downloader, MissingChunks};
use crate::{ExpectedChunk, SyncConfig, context::Context, repair::Repairer};

const PEER: NodeId = NodeId::Mirror(MirrorId(1));
const NUMBER: CheckpointNumber = CheckpointNumber(1);

fn create_context(ledger: &TestLedger) -> Context {
    let config = SyncConfig {
        committee: ledger.committee.clone(),
        parameters: ledger.genesis.parameters.clone(),
        identity: Arc::new(ledger.derive_identity(MirrorId(0))),
        contact: Contact { address: String::new(), zone: String::new() },
        static_peers: Vec::new(),
        served_bytes_per_second: None,
        seed: [0; 32],
    };
    Context::new(config, ledger.genesis.to_header(), Now::default())
}

fn add_source(context: &mut Context, id: NodeId) {
    context.peers.add_peer(id);
    let holdings = Holdings { stored_through: NUMBER, ..Holdings::default() };
    let peer = context.peers.get_mut(id).unwrap();
    peer.is_in_zone = true;
    peer.record_holdings(holdings, CheckpointNumber::GENESIS);
}

/// Returns the only chunk of each of the first `N` checkpoints.
fn create_chunks<const N: usize>(ledger: &TestLedger) -> [ExpectedChunk; N] {
    let cuts: [_; N] = std::array::from_fn(|index| {
        let number = CheckpointNumber(index as u64 + 1);
        let timestamp_ms = ledger.genesis.to_header().timestamp_ms + number.0;
        let id = UpdateId { expires_at_ms: timestamp_ms + 1000, payer: AccountId(0), nonce: 0 };
        let update =
            ledger.sign_update(id, Operation::Transfer { payee: AccountId(1), amount: 1 }, &[]);
        (Cut { number, timestamp_ms, ..Cut::default() }, vec![update])
    });
    let (window, _) = TestChain::new(ledger.clone()).certify_cuts(cuts);
    Vec::from_iter(ExpectedChunk::list_in_window(&window)).try_into().unwrap()
}

/// Returns a downloader that lacks one chunk.
fn create_downloader() -> (Downloader, Context, ChunkPosition) {
    let ledger = TestLedger::new(1, 1, 2);
    let (context, [chunk]) = (create_context(&ledger), create_chunks(&ledger));
    let (mut downloader, position) = (Downloader::default(), chunk.position());
    downloader.missing.add_chunks([chunk], context.clock.now);
    (downloader, context, position)
}

#[test]
fn overtaken_request_is_not_repeated_to_the_same_peer() {
    const AUTHORITY: NodeId = NodeId::Authority(AuthorityIndex(0));
    let (mut downloader, mut context, position) = create_downloader();
    context.progress.raise_target(CheckpointNumber(100), context.clock.now);
    add_source(&mut context, AUTHORITY);
    downloader.send_requests(&mut context, None);
    // The mirror's offer makes the chunk unrequested before the request is overdue.
    add_source(&mut context, PEER);
    context.clock.now += Duration::from_millis(500);
    downloader.expire_requests(&mut context);
    assert_eq!(
        (downloader.missing.count_unrequested(), context.counters.chunk_requests_overdue),
        (1, 0)
    );
    context.peers.remove_peer(PEER);
    downloader.send_requests(&mut context, None);
    assert!(downloader.cancel_request(&mut context, AUTHORITY, position));
    assert!(!downloader.is_using(AUTHORITY), "bytes in flight have leaked");
}

#[test]
fn peer_that_keeps_refusing_on_withdrawal_is_withholding() {
    let (mut downloader, mut context, position) = create_downloader();
    add_source(&mut context, PEER);
    for is_withholding in [false, true] {
        downloader.send_requests(&mut context, None);
        assert!(downloader.has_request(PEER, position));
        while !downloader.is_withdrawn(PEER, position) {
            context.clock.now += Duration::from_millis(100);
            assert!(context.clock.now.as_secs() < 10, "the request was never withdrawn");
            downloader.expire_requests(&mut context);
        }
        downloader.confirm_withdrawal(&mut context, PEER, position);
        assert_eq!(context.peers.is_distrusted(PEER, context.clock.now), is_withholding);
    }
}

#[test]
fn repair_timeout_adapts_to_the_latency_of_long_windows() {
    let (mut context, height) = (create_context(&TestLedger::new(1, 1, 2)), CheckpointNumber(1000));
    let header = CheckpointHeader { number: height, ..context.progress.stored };
    context.progress.record_stored(header, context.clock.now);
    add_source(&mut context, PEER);
    context.peers.get_mut(PEER).unwrap().manifests_through = height;
    let (mut repairer, mut first) = (Repairer::default(), NUMBER);
    repairer.damaged_item_count = 1;
    let failure_counts = [(16, 100), (64, 600), (256, 1500)].map(|(length, latency_ms)| {
        repairer.first_manifest = Some(first);
        repairer.advance(&mut context, &MissingChunks::default());
        context.clock.now += Duration::from_millis(latency_ms);
        repairer.advance(&mut context, &MissingChunks::default());
        assert!(repairer.windows.has_request(PEER, first));
        repairer.handle_window(&mut context, PEER, first, length);
        first.0 += length as u64;
        context.peers.get(PEER).unwrap().count_failures(context.clock.now)
    });
    assert_eq!(failure_counts, [0, 0, 0]);
}

#[test]
fn first_request_to_another_zone_is_repeated_only_to_a_fast_idle_source() {
    const DISTANT_PEER: NodeId = NodeId::Mirror(MirrorId(2));
    for (latency_ms, is_repeated) in [(10, true), (150, false)] {
        let (mut downloader, mut context, position) = create_downloader();
        add_source(&mut context, DISTANT_PEER);
        context.peers.get_mut(DISTANT_PEER).unwrap().is_in_zone = false;
        downloader.send_requests(&mut context, None);
        add_source(&mut context, PEER);
        let source = downloader.sources.entry(PEER).or_default();
        source.is_connected = true;
        source.record_latency(Duration::from_millis(latency_ms), context.clock.now);
        for expected in [false, is_repeated] {
            context.clock.now += Duration::from_millis(50);
            downloader.expire_requests(&mut context);
            downloader.send_requests(&mut context, None);
            assert_eq!(downloader.has_request(PEER, position), expected, "{latency_ms} ms");
        }
    }
}

/// A lagging mirror that lacks two chunks. [`PEER`] is a busy member of its herd, and has the first.
struct HerdMember {
    context: Context,
    downloader: Downloader,
    chunks: [ExpectedChunk; 2],
}

impl HerdMember {
    fn new() -> Self {
        let ledger = TestLedger::new(1, 1, 2);
        let (mut context, chunks) = (create_context(&ledger), create_chunks(&ledger));
        let header = CheckpointHeader { number: CheckpointNumber(100), ..context.progress.stored };
        context.progress.record_verified(header, context.clock.now);
        let mut downloader = Downloader::default();
        downloader.missing.add_chunks(chunks.clone(), context.clock.now);
        add_source(&mut context, PEER);
        downloader.sources.entry(PEER).or_default().limit.acquire_bytes(1 << 20);
        context.clock.now += Duration::from_secs(1);
        Self { context, downloader, chunks }
    }

    /// Returns which chunks are requested from `source`, which is outside the zone and has stored `height`.
    fn list_imports(mut self, (source, height): (NodeId, u64)) -> [bool; 2] {
        add_source(&mut self.context, source);
        let peer = self.context.peers.get_mut(source).unwrap();
        (peer.is_in_zone, peer.stored_through) = (false, CheckpointNumber(height));
        self.downloader.send_requests(&mut self.context, None);
        self.chunks.map(|chunk| self.downloader.has_request(source, chunk.position()))
    }
}

/// An authority and a lagging mirror, with their heights.
const SCARCE_SOURCES: [(NodeId, u64); 2] =
    [(NodeId::Authority(AuthorityIndex(0)), 100), (NodeId::Mirror(MirrorId(2)), 2)];

#[test]
fn herd_without_current_mirrors_imports_only_new_chunks_unless_starved() {
    for source in SCARCE_SOURCES {
        assert_eq!(HerdMember::new().list_imports(source), [false, true], "{source:?}");
        let mut member = HerdMember::new();
        member.context.progress.is_starved = true;
        assert_eq!(member.list_imports(source), [true, true], "{source:?}, starved");
    }
}

#[test]
fn current_mirror_is_asked_for_chunks_that_a_busy_herd_member_has() {
    assert_eq!(HerdMember::new().list_imports((MirrorId(2).into(), 100)), [true, true]);
}

#[test]
fn slow_lagging_peer_that_advertises_every_chunk_prevents_no_import() {
    for source in SCARCE_SOURCES {
        for (latency_ms, is_imported) in [(100, false), (900, true)] {
            let mut member = HerdMember::new();
            member.context.peers.get_mut(PEER).unwrap().stored_through = CheckpointNumber(91);
            (member.downloader.sources.entry(PEER).or_default())
                .record_latency(Duration::from_millis(latency_ms), member.context.clock.now);
            assert_eq!(
                member.list_imports(source),
                [is_imported; 2],
                "{source:?}, {latency_ms} ms"
            );
        }
    }
}

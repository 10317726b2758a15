//! The downloader against one scripted mirror.

use std::{sync::Arc, time::Duration};

use quorumsync_ledger::testing::TestChain;
use quorumsync_types::{
    AccountId, CheckpointNumber, Contact, Cut, Holdings, MirrorId, NodeId, Now, Operation,
    UpdateId, testing::TestLedger,
};

use super::Downloader;
use crate::{ExpectedChunk, SyncConfig, context::Context};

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
    let mut context = Context::new(config, ledger.genesis.to_header(), Now::default());
    context.peers.add_peer(PEER);
    let holdings = Holdings { stored_through: NUMBER, ..Holdings::default() };
    context.peers.get_mut(PEER).unwrap().record_holdings(holdings, CheckpointNumber::GENESIS);
    context
}

fn create_chunk(ledger: &TestLedger) -> ExpectedChunk {
    let timestamp_ms = ledger.genesis.to_header().timestamp_ms + 1;
    let id = UpdateId { expires_at_ms: timestamp_ms + 1000, payer: AccountId(0), nonce: 0 };
    let update =
        ledger.sign_update(id, Operation::Transfer { payee: AccountId(1), amount: 1 }, &[]);
    let cut = Cut { number: NUMBER, timestamp_ms, ..Cut::default() };
    let (window, _) = TestChain::new(ledger.clone()).certify_cuts([(cut, vec![update])]);
    ExpectedChunk::list_in_window(&window).next().unwrap()
}

#[test]
fn peer_that_keeps_refusing_on_withdrawal_is_withholding() {
    let ledger = TestLedger::new(1, 1, 2);
    let (mut context, chunk) = (create_context(&ledger), create_chunk(&ledger));
    let (mut downloader, position) = (Downloader::default(), chunk.position());
    downloader.missing.add_chunks([chunk], context.clock.now);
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

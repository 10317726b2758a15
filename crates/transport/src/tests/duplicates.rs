//! Two processes with the identity of one node.

use quorumsync_types::{Credential, EraNumber, Lane};

use super::*;
use crate::{handshake::AuthenticatedPeer, processes::ProcessTable};

/// Returns [`SERVER`], and the older and the newer process of [`MIRROR`].
fn start_nodes() -> [TestNode; 3] {
    let ledger = create_ledger();
    let server = TestNode::start(&ledger, SERVER);
    let [older, newer] = [(); 2].map(|()| TestNode::start_client(&ledger, MIRROR, &server));
    [server, older, newer]
}

#[tokio::test]
async fn newer_process_is_refused_until_the_older_one_stops() {
    let [mut server, mut older, newer] = start_nodes();
    older.send_probe(SERVER, 1);
    server.expect_probe(MIRROR, 1).await;
    let failure = newer.expect_failure(SERVER, FailureKind::DuplicateIdentity);
    let detail = newer.send_probes_during(failure).await;
    assert!(detail.ends_with("is connected from 127.0.0.1"), "{detail}");
    assert!(server.events.is_empty());
    server.send_probe(MIRROR, 2);
    older.expect_probe(SERVER, 2).await;

    drop(older);
    newer.send_probes_during(server.expect_probe(MIRROR, 0)).await;
    assert_eq!(newer.transport.get_failure(SERVER), None);
}

#[tokio::test]
async fn older_process_replaces_a_newer_one_on_every_lane() {
    let [mut server, older, mut newer] = start_nodes();
    let live_message =
        Message::Sync(quorumsync_types::SyncMessage::SketchOffer(Default::default()));
    newer.transport.send(SERVER, live_message, Lease::default());
    server.receive_envelope().await;
    older.send_probe(SERVER, 1);
    server.expect_probe(MIRROR, 1).await;
    while !matches!(newer.receive_event().await, NetworkEvent::Disconnected { .. }) {}
}

#[tokio::test]
async fn second_process_of_an_authority_is_reported_but_a_restart_is_not() {
    let ledger = create_ledger();
    let [mut server, mut other_server] = [(); 2].map(|()| TestNode::start(&ledger, SERVER));
    let mut restarted = None;
    for nonce in 0..2 {
        drop(restarted.take());
        let process = restarted.insert(TestNode::start_client(&ledger, AUTHORITY, &other_server));
        process.send_probe(SERVER, nonce);
        other_server.expect_probe(AUTHORITY, nonce).await;
    }

    // The server has dialed the real process, which so has no reason to connect again.
    let real = TestNode::start(&ledger, AUTHORITY);
    server.transport.set_address(AUTHORITY, real.transport.get_local_address().to_string());
    server.send_probe(AUTHORITY, 1);
    assert!(matches!(server.receive_event().await, NetworkEvent::Connected { .. }));
    let second = TestNode::start_client(&ledger, AUTHORITY, &server);
    second.send_probe(SERVER, 2);
    let detail = server.expect_failure(AUTHORITY, FailureKind::DuplicateIdentity).await;
    assert!(detail.ends_with("from 127.0.0.1 and 127.0.0.1"), "{detail}");
    assert_eq!(other_server.transport.get_failure(AUTHORITY), None);
}

#[test]
fn processes_of_an_authority_that_evict_each_other_are_reported_until_one_stops() {
    let (table, origin) = (ProcessTable::default(), tokio::time::Instant::now());
    let mut _connection = None;
    for second in 0..30 {
        let (now, started_at_ns) = (origin + Duration::from_secs(second), second % 2);
        if second < 12 {
            let (id, address) = (AUTHORITY, Ipv4Addr::LOCALHOST.into());
            let (credential, verified_in) =
                (Credential::Authority(AuthorityIndex(1)), EraNumber(0));
            let lane = Lane::Control;
            let peer =
                AuthenticatedPeer { id, credential, verified_in, lane, started_at_ns, address };
            _connection = Some(table.record_authority(now, &peer));
        }
        let is_reported = table.find_duplicate(now, AUTHORITY).is_some();
        assert_eq!(is_reported, (10..19).contains(&second), "{second}");
    }
}

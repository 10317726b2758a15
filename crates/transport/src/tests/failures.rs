//! What a node reports about a peer that it cannot use.

use std::collections::BTreeSet;

use rand::prelude::*;
use tokio::{
    net::{TcpListener, TcpSocket},
    time::Instant,
};

use super::*;
use crate::{PeerFailure, dialer::draw_redial_delay, failure::FailureTracker};

/// Dials [`SERVER`] at `address` until the failure is reported, and then at its real address.
/// Returns the detail of the first report.
async fn assert_failure_begins_and_ends(address: String, expected: FailureKind) -> String {
    let ledger = create_ledger();
    let [server, client] = [SERVER, MIRROR].map(|node| TestNode::start(&ledger, node));
    client.transport.set_address(SERVER, address);
    let detail = client.send_probes_during(client.expect_failure(SERVER, expected)).await;
    client.transport.set_address(SERVER, server.transport.get_local_address().to_string());
    client.send_probes_during(wait_until(|| client.transport.get_failure(SERVER).is_none())).await;
    detail
}

#[tokio::test]
async fn closed_port_is_unreachable() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    assert_failure_begins_and_ends(address, FailureKind::Unreachable).await;
}

#[tokio::test]
async fn invalid_host_name_is_unresolvable() {
    // The resolver rejects an empty label without a query.
    assert_failure_begins_and_ends("authority..invalid:7400".into(), FailureKind::Unresolvable)
        .await;
}

#[tokio::test]
async fn listener_that_never_answers_is_stalled_before_the_handshake_times_out() {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let detail = assert_failure_begins_and_ends(address, FailureKind::Stalled).await;
    assert_eq!(detail, "the connection opened, but its handshake stalled for 4s");
}

#[tokio::test]
async fn connected_mirror_learns_of_its_revocation() {
    let ledger = create_ledger();
    let mut server = TestNode::start(&ledger, SERVER);
    let mirror = TestNode::start_client(&ledger, MIRROR, &server);
    mirror.send_probe(SERVER, 1);
    server.expect_probe(MIRROR, 1).await;
    server.transport.revoke_mirror(MirrorId(0));
    mirror.send_probes_during(mirror.expect_failure(SERVER, FailureKind::Revoked)).await;
}

#[test]
fn errors_of_a_data_lane_are_reported_only_while_they_recur() {
    let (mut tracker, origin) = (FailureTracker::default(), Instant::now());
    let to_time = |seconds| origin + Duration::from_secs(seconds);
    let failure = PeerFailure { kind: FailureKind::Unreachable, detail: "refused".into() };
    tracker.record_error(to_time(0), failure.clone());
    assert_eq!(tracker.get_failure(to_time(2), true), None);
    tracker.record_error(to_time(2), failure.clone());
    assert_eq!(tracker.get_failure(to_time(3), true), Some(failure.clone()));
    assert_eq!(tracker.get_failure(to_time(12), true), None);
    assert_eq!(tracker.get_failure(to_time(12), false), Some(failure));
}

#[test]
fn redials_are_spread_over_the_backoff_after_quick_and_slow_attempts() {
    let (backoff, mut rng) = (Duration::from_millis(500), StdRng::seed_from_u64(1));
    for (attempt_duration, expected) in [(Duration::ZERO, 5..15), (Duration::from_secs(7), 0..10)] {
        let delays = (0..600).map(|_| draw_redial_delay(backoff, attempt_duration, &mut rng));
        let buckets: BTreeSet<_> = delays.map(|delay| delay.as_millis() / 50).collect();
        assert_eq!(buckets, expected.collect());
    }
}

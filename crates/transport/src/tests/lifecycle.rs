//! What remains of a peer after `disconnect` and `revoke_mirror`.

use super::*;

const MIRROR_ID: MirrorId = MirrorId(0);

fn count_tasks() -> usize {
    tokio::runtime::Handle::current().metrics().num_alive_tasks()
}

/// Returns whether the probe was queued. The runtime has one thread, so nothing is written before
/// the next await.
fn try_send_probe(node: &TestNode, recipient: NodeId) -> bool {
    let guard = Arc::new(());
    node.transport.send(recipient, Message::Probe { nonce: 0 }, Lease::new(guard.clone()));
    Arc::strong_count(&guard) > 1
}

/// Starts [`SERVER`], which knows the address of [`MIRROR`], and that mirror.
fn start_pair() -> [TestNode; 2] {
    let ledger = create_ledger();
    let [node, mirror] = [SERVER, MIRROR].map(|id| TestNode::start(&ledger, id));
    node.transport.set_address(MIRROR, mirror.transport.get_local_address().to_string());
    [node, mirror]
}

#[tokio::test]
async fn disconnect_frees_peers_that_never_authenticated() {
    let [node, mirror] = start_pair();
    let idle_task_count = count_tasks();
    for peer in (1..=20).map(MirrorId).map(NodeId::from) {
        node.transport.set_address(peer, mirror.transport.get_local_address().to_string());
        assert!(try_send_probe(&node, peer));
        node.expect_failure(peer, FailureKind::Mismatch).await;
        node.transport.disconnect(peer);
        assert_eq!(node.transport.get_failure(peer), None);
        assert!(!try_send_probe(&node, peer));
    }
    wait_until(|| count_tasks() == idle_task_count).await;
}

#[tokio::test]
async fn disconnect_retains_a_peer_that_authenticated() {
    let [mut node, mut mirror] = start_pair();
    node.send_probe(MIRROR, 1);
    mirror.expect_probe(SERVER, 1).await;
    node.transport.disconnect(MIRROR);
    while !matches!(node.receive_event().await, NetworkEvent::Disconnected { .. }) {}
    node.send_probe(MIRROR, 2);
    mirror.expect_probe(SERVER, 2).await;
}

#[tokio::test]
async fn revocation_ends_the_dialer() {
    let [node, mut mirror] = start_pair();
    let idle_task_count = count_tasks();
    node.send_probe(MIRROR, 1);
    mirror.expect_probe(SERVER, 1).await;
    node.transport.revoke_mirror(MIRROR_ID);
    assert!(!try_send_probe(&node, MIRROR));
    wait_until(|| count_tasks() == idle_task_count).await;
}

#[tokio::test]
async fn revocation_of_a_peer_that_never_authenticated_survives_disconnect() {
    let [node, mirror] = start_pair();
    node.transport.revoke_mirror(MIRROR_ID);
    node.transport.disconnect(MIRROR);
    node.transport.set_address(MIRROR, mirror.transport.get_local_address().to_string());
    assert!(!try_send_probe(&node, MIRROR));
}

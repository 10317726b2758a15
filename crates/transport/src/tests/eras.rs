//! Nodes that know different eras, and connections that outlive an era.

use quorumsync_types::{
    AuthorityMessage, CheckpointHeader, CheckpointNumber, EraDescriptor, EraNumber, Lane,
    MirrorCertificate, SecretKey,
};

use super::*;
use crate::fetch_eras;

const JOINER: NodeId = NodeId::Authority(AuthorityIndex(4));

fn append_era(ledger: &TestLedger, next: EraDescriptor) {
    let number = CheckpointNumber(10 * u64::from(next.number.0));
    let header = CheckpointHeader { number, ..ledger.genesis.to_header() };
    ledger.append_transition(ledger.create_transition(next, header));
}

/// Lists [`SERVER`] at the address of `server`, and the other `members` where nothing listens.
fn describe_era(ledger: &TestLedger, members: &[u16], server: &TestNode) -> EraDescriptor {
    let mut next = ledger.describe_era(members, &[]);
    next.members[0].address = server.transport.get_local_address().to_string();
    next
}

async fn expect_disconnect(node: &mut TestNode, expected: NodeId) {
    loop {
        match node.receive_event().await {
            NetworkEvent::Disconnected { peer, lane: Lane::Control } if peer == expected => return,
            NetworkEvent::Received(envelope) => panic!("received {envelope:?}"),
            _ => {}
        }
    }
}

#[tokio::test]
async fn listener_learns_the_era_that_lists_its_dialer() {
    let (old_ledger, ledger) = (create_ledger(), create_ledger());
    let mut server = TestNode::start(&old_ledger, SERVER);
    append_era(&ledger, describe_era(&ledger, &[0, 1, 2, 4], &server));
    let joiner = TestNode::start(&ledger, JOINER);
    joiner.send_probe(SERVER, 1);
    server.expect_probe(JOINER, 1).await;
    assert_eq!(old_ledger.eras.get_current().digest, ledger.eras.get_current().digest);
}

#[tokio::test]
async fn dialer_learns_where_an_authority_moved_from_the_node_at_its_old_address() {
    let (old_ledger, ledger) = (create_ledger(), create_ledger());
    let (mut server, other) =
        (TestNode::start(&ledger, SERVER), TestNode::start(&ledger, AUTHORITY));
    append_era(&ledger, describe_era(&ledger, &[0, 1, 2, 3], &server));
    let mirror = TestNode::start_client(&old_ledger, MIRROR, &other);
    mirror.send_probes_during(server.expect_probe(MIRROR, 0)).await;
}

#[tokio::test]
async fn configured_address_is_dialed_if_the_era_has_a_wrong_one() {
    let ledger = create_ledger();
    let (mut server, other) =
        (TestNode::start(&ledger, SERVER), TestNode::start(&ledger, AUTHORITY));
    append_era(&ledger, describe_era(&ledger, &[0, 1, 2, 3], &other));
    let mirror = TestNode::start(&ledger, MIRROR);
    mirror.transport.set_default_address(SERVER, server.transport.get_local_address().to_string());
    mirror.send_probes_during(server.expect_probe(MIRROR, 0)).await;
}

#[tokio::test]
async fn node_without_a_credential_fetches_a_chain_of_several_pages() {
    let (old_ledger, ledger) = (create_ledger(), create_ledger());
    let server = TestNode::start(&ledger, SERVER);
    (0..70).for_each(|_| append_era(&ledger, ledger.describe_era(&[0, 1, 2, 3], &[])));
    let address = server.transport.get_local_address().to_string();
    fetch_eras(&SecretKey::from_seed([1; 32]), &old_ledger.eras, None, &address).await.unwrap();
    assert_eq!(old_ledger.eras.get_current().number(), EraNumber(70));
    assert!(server.events.is_empty());
}

#[tokio::test]
async fn retired_authority_loses_its_privileges_on_an_open_connection() {
    let (old_ledger, ledger) = (create_ledger(), create_ledger());
    let mut server = TestNode::start(&ledger, SERVER);
    let leaver = TestNode::start_client(&old_ledger, AUTHORITY, &server);
    let message = Message::Authority(AuthorityMessage::Overdue(Vec::new()));
    leaver.transport.send(SERVER, message.clone(), Lease::default());
    assert_eq!(server.receive_envelope().await.message, message);

    append_era(&ledger, describe_era(&ledger, &[0, 2, 3], &server));
    expect_disconnect(&mut server, AUTHORITY).await;
    leaver.send_probes_during(server.expect_probe(AUTHORITY, 0)).await;
    assert_eq!(old_ledger.eras.get_current().number(), EraNumber(1));
    leaver.transport.send(SERVER, message, Lease::default());
    while !matches!(server.receive_event().await, NetworkEvent::Disconnected { .. }) {}
}

#[tokio::test]
async fn mirror_needs_a_new_certificate_once_its_operator_key_is_retired() {
    let (ledger, new_key) = (create_ledger(), SecretKey::from_seed([1; 32]));
    let mut server = TestNode::start(&ledger, SERVER);
    let (config, (sender, events)) = (create_config(&ledger, MIRROR, 1024), unbounded_channel());
    let identity = config.identity.clone();
    let mirror =
        TestNode { transport: Transport::start(config, Arc::new(sender)).unwrap(), events };
    let set_operator_keys = |operator_keys, server: &TestNode| {
        let next = describe_era(&ledger, &[0, 1, 2, 3], server);
        append_era(&ledger, EraDescriptor { operator_keys, ..next });
    };
    set_operator_keys(vec![ledger.genesis.operator_key, new_key.public_key()], &server);
    mirror.send_probe(SERVER, 1);
    server.expect_probe(MIRROR, 1).await;

    set_operator_keys(vec![new_key.public_key()], &server);
    expect_disconnect(&mut server, MIRROR).await;
    mirror.send_probes_during(wait_until(|| mirror.transport.get_failure(SERVER).is_some())).await;
    assert!(server.events.is_empty());

    let (key, ledger_id) = (identity.key().public_key(), ledger.eras.ledger_id());
    let certificate = MirrorCertificate::issue(MirrorId(0), key, &new_key, ledger_id);
    identity.check_certificate(certificate, &ledger.eras).unwrap();
    identity.replace_certificate(certificate);
    mirror.send_probes_during(server.expect_probe(MIRROR, 0)).await;

    // With the overlap used as intended, the connection stays open.
    let newest_key = SecretKey::from_seed([2; 32]);
    set_operator_keys(vec![new_key.public_key(), newest_key.public_key()], &server);
    identity.replace_certificate(MirrorCertificate::issue(
        MirrorId(0),
        key,
        &newest_key,
        ledger_id,
    ));
    for nonce in [2, 3, 4] {
        if nonce == 4 {
            set_operator_keys(vec![newest_key.public_key()], &server);
        }
        mirror.send_probe(SERVER, nonce);
        loop {
            match server.receive_event().await {
                NetworkEvent::Received(it) if it.message == (Message::Probe { nonce }) => break,
                NetworkEvent::Received(_) => {}
                event => panic!("{event:?}"),
            }
        }
    }
}

//! Replicas that learn eras from peers, and keys of closed eras that have leaked.

use quorumsync_storage::FileSystem;
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, CheckpointProof, ChunkPosition, DataRequest, Digest,
    EraNumber, Evidence, ForkProof, MAX_RULES_VERSION, Message, NodeId, SecretKey, SyncMessage,
    compute_chunk_list_root,
};

use crate::{SECOND, authority, cluster::Cluster, evidence::create_proof, mirror};

fn list_nodes(cluster: &Cluster) -> Vec<NodeId> {
    cluster.replicas.keys().copied().collect()
}

fn restart_node(cluster: &mut Cluster, id: NodeId) {
    cluster.stop_node(id);
    cluster.start_node(id);
}

fn assert_no_incidents(cluster: &Cluster) {
    for id in list_nodes(cluster) {
        assert_eq!(cluster.get_process(id).evidence.list_incidents(), [], "{id}");
    }
}

/// Sends `message` to every authority in the name of mirror 1.
fn broadcast_forgery(cluster: &mut Cluster, message: SyncMessage) {
    cluster.impersonate_node(mirror(1));
    for id in (0..4).map(authority) {
        cluster.send_message(mirror(1), id, Message::Sync(message.clone()));
    }
    cluster.run_for(3 * SECOND);
}

/// Returns proofs of the certified header `number`, and of another one that its quorum has signed.
fn create_rivals(cluster: &Cluster, number: u64) -> [CheckpointProof; 2] {
    let header =
        cluster.get_process(mirror(0)).store.read_header(CheckpointNumber(number)).unwrap();
    [header, CheckpointHeader { state_root: Digest::default(), ..header }].map(|header| {
        CheckpointProof { ancestors: Vec::new(), certificate: cluster.chain.ledger.certify(header) }
    })
}

#[test]
fn mirror_that_missed_several_eras_catches_up_and_blames_nobody() {
    let mut cluster = Cluster::start_with_feed(1, 2);
    cluster.stop_node(mirror(0));
    for _ in 0..5 {
        cluster.run_load(2, 5);
        cluster.close_era(|_| {});
    }
    cluster.run_load(2, 5);
    cluster.start_node(mirror(0));
    cluster.wait_until_current(mirror(0), 10 * SECOND);
    assert_eq!(cluster.get_status(mirror(0)).stored_through, cluster.chain.get_header().number);
    assert_no_incidents(&cluster);
}

#[test]
fn replica_that_lost_its_era_file_recovers_it_from_its_store() {
    let mut cluster = Cluster::start_with_feed(1, 1);
    for _ in 0..3 {
        cluster.close_era(|_| {});
        cluster.run_load(2, 5);
    }
    list_nodes(&cluster).into_iter().for_each(|id| cluster.stop_node(id));
    let disk = cluster.get_replica(mirror(0)).disk.clone();
    let list_files = || disk.list_directory("").unwrap();
    disk.remove_file("eras").unwrap();
    cluster.start_node(mirror(0));
    cluster.run_for(SECOND);
    assert!(list_files().contains(&"eras".to_owned()), "{:?}", list_files());
}

#[test]
fn fork_of_a_closed_era_is_only_evidence() {
    for is_whole_proof in [false, true] {
        let mut cluster = Cluster::start_with_feed(1, 2);
        cluster.close_era(|_| {});
        cluster.run_load(2, 5);
        let [certified, rival] = create_rivals(&cluster, 3);
        let message = match is_whole_proof {
            true => SyncMessage::Fork(Box::new(ForkProof([certified, rival]))),
            false => SyncMessage::Checkpoint(Box::new(rival)),
        };
        broadcast_forgery(&mut cluster, message);
        for id in [authority(3), mirror(0)] {
            let status = cluster.get_status(id);
            assert_eq!((status.forked_at, status.banned_peers.len()), (None, 3), "{id}");
        }
        cluster.run_load(2, 5);
        cluster.wait_until_current(mirror(0), 10 * SECOND);
    }
}

#[test]
fn fork_of_the_newest_era_still_halts() {
    let mut cluster = Cluster::start_with_feed(1, 2);
    cluster.close_era(|_| {});
    cluster.run_load(2, 5);
    let number = cluster.chain.get_header().number;
    let proof = ForkProof(create_rivals(&cluster, number.0));
    broadcast_forgery(&mut cluster, SyncMessage::Fork(Box::new(proof)));
    assert_eq!(cluster.get_status(mirror(0)).forked_at, Some(number));
}

#[test]
fn second_closing_checkpoint_raises_a_lasting_alert_and_halts_nobody() {
    let mut cluster = Cluster::start_with_feed(1, 2);
    let (ledger, header) = (cluster.chain.ledger.with_own_table(), cluster.chain.get_header());
    let rival = ledger.create_transition(ledger.describe_era(&[0], &[]), header);
    cluster.close_era(|_| {});
    broadcast_forgery(&mut cluster, SyncMessage::Era(Box::new(rival)));
    restart_node(&mut cluster, authority(3));
    assert_eq!(cluster.get_status(authority(3)).conflicting_era, Some(EraNumber(1)));
    cluster.run_load(2, 5);
    cluster.wait_until_current(mirror(0), 10 * SECOND);
}

#[test]
fn ban_of_a_mirror_ends_with_the_operator_key_that_certified_the_offending_key() {
    let mut cluster = Cluster::start_with_feed(1, 2);
    let proofs = [mirror(7), authority(0)].map(|offender| create_proof(&cluster, offender));
    let send_proofs = |cluster: &mut Cluster| {
        for proof in proofs.clone() {
            cluster.send_message(mirror(1), authority(1), proof);
        }
        cluster.run_for(10 * SECOND);
        cluster.get_status(authority(1)).banned_peers
    };
    assert_eq!(send_proofs(&mut cluster), [authority(0), mirror(7)]);
    cluster.close_era(|era| era.operator_keys = vec![SecretKey::from_seed([1; 32]).public_key()]);
    assert_eq!(cluster.get_status(authority(1)).banned_peers, [authority(0)]);
    restart_node(&mut cluster, authority(1));
    assert_eq!(send_proofs(&mut cluster), [authority(0)]);
    assert_eq!(cluster.get_process(authority(1)).evidence.list_evidence().len(), 2);
}

#[test]
fn replica_stops_before_unknown_rules_without_a_fault() {
    let mut cluster = Cluster::start_with_feed(1, 1);
    cluster.close_era(|era| era.rules_version = MAX_RULES_VERSION + 1);
    let last = cluster.chain.get_header().number;
    cluster.run_load(8, 5);
    assert_eq!(cluster.read_current(mirror(0), 3 * SECOND), None);
    let status = cluster.get_status(mirror(0));
    assert_eq!((status.stored_through, status.forked_at), (last, None));
    assert_no_incidents(&cluster);
}

#[test]
fn standbys_are_no_roots_of_the_feed() {
    let mut cluster = Cluster::start_with_feed(1, 4);
    let count_children = |cluster: &Cluster| -> u64 {
        (1..4).map(|index| cluster.get_status(authority(index)).feed_child_count).sum()
    };
    assert!(count_children(&cluster) > 0);
    cluster.close_era(|next| next.standbys = next.members.split_off(1));
    cluster.run_load(20, 5);
    assert_eq!(count_children(&cluster), 0);
    for id in (0..4).map(mirror) {
        assert!(cluster.get_status(id).feed_parent.is_some(), "{id} has no feed parent");
    }
    assert_no_incidents(&cluster);
}

#[test]
fn mirror_whose_store_continues_a_closed_era_is_not_current() {
    for closing_number in [3, 6] {
        let mut cluster = Cluster::start(1, 4, 2);
        cluster.create_history(6, 1);
        cluster.wait_until_current(mirror(0), 10 * SECOND);
        let store = cluster.get_process(mirror(0)).store;
        let header = store.read_header(CheckpointNumber(closing_number)).unwrap();
        let ledger = &cluster.chain.ledger;
        let transition = ledger.create_transition(ledger.describe_era(&[0, 1, 2, 3], &[]), header);
        let message = Message::Sync(SyncMessage::Era(Box::new(transition)));
        cluster.send_message(authority(0), mirror(0), message);
        cluster.run_for(SECOND);
        assert_eq!(cluster.read_current(mirror(0), 3 * SECOND), None, "{closing_number}");
    }
}

#[test]
fn closed_era_cannot_turn_a_true_chunk_claim_into_evidence() {
    let mut cluster = Cluster::start_with_feed(1, 2);
    cluster.run_load(2, 5);
    let header = cluster.chain.get_header();
    cluster.close_era(|_| {});
    let request = DataRequest::Chunk(ChunkPosition { checkpoint: header.number, index: 0 });
    let reply = cluster.get_process(authority(3)).executor.build_reply(mirror(1), request);
    let Ok(SyncMessage::Chunk(reply)) = reply else { panic!("unexpected {reply:?}") };
    let forged = CheckpointHeader { chunk_list_root: compute_chunk_list_root(&[]), ..header };
    let certificate = cluster.chain.ledger.certify(forged);
    let checkpoint = Box::new(CheckpointProof { ancestors: Vec::new(), certificate });
    let evidence = Evidence::WrongChunk { claim: reply.claim, checkpoint, descriptors: Vec::new() };
    let file = evidence.encode_file(header.ledger_id);
    broadcast_forgery(&mut cluster, SyncMessage::Evidence(Box::new(evidence)));
    assert_eq!(cluster.get_status(authority(0)).banned_peers, []);
    assert!(Evidence::verify_file(&file, &cluster.chain.ledger.eras).is_err());
}

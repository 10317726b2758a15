use std::time::Duration;

use quorumsync_ordering::{OrderingError, create_invalid_certificate, spawn_consensus_thread};
use quorumsync_types::{
    AuthorityIndex, CUT_INTERVAL, ConsensusChannel, ConsensusCommand, ConsensusEvent,
    ConsensusFloor, ConsensusMessage, CutDigest, Round, testing::TestLedger,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, GENESIS, initialize_disk, open_consensus};

#[test]
fn same_inputs_give_same_finalizations() {
    let run_cluster = || {
        let mut cluster = Cluster::start(1);
        cluster.finalize_views(10);
        cluster.restart_node(2);
        cluster.finalize_views(10);
        assert!(cluster.offenders.is_empty());
        (cluster.now, cluster.finalizations)
    };
    assert_eq!(run_cluster(), run_cluster());
}

#[test]
fn progress_needs_exactly_a_quorum() {
    let mut cluster = Cluster::start(2);
    cluster.nodes[3].consensus = None;
    cluster.finalize_views(20);
    assert_eq!(cluster.get_consensus(0).get_timeout_multiplier(), 1);

    cluster.nodes[2].consensus = None;
    cluster.run_for(Duration::from_secs(1));
    let finalized_count = cluster.finalizations.len();
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.finalizations.len(), finalized_count);

    cluster.restart_node(3);
    cluster.finalize_views(3);
}

#[test]
fn timeouts_grow_on_a_slow_network_and_shrink_again() {
    let mut cluster = Cluster::start(3);
    cluster.delay = Duration::from_secs(3);
    cluster.finalize_views(10);
    assert_eq!(cluster.get_consensus(0).get_timeout_multiplier(), 8);

    cluster.delay = Duration::from_millis(20);
    cluster.finalize_views(15);
    assert_eq!(cluster.get_consensus(0).get_timeout_multiplier(), 1);
}

/// Each rotation has one view that times out and three fast ones, which halve the multiplier.
#[test]
fn longest_timeouts_shrink_again_beside_a_leader_that_never_proposes() {
    let mut cluster = Cluster::start(3);
    cluster.processing_times.fill(Duration::from_secs(1000));
    let get_multipliers = |cluster: &Cluster| {
        let running = cluster.nodes.iter().flat_map(|node| &node.consensus);
        Vec::from_iter(running.map(|consensus| consensus.get_timeout_multiplier()))
    };
    cluster.run_until(|cluster| get_multipliers(cluster) == [32; 4]);
    cluster.processing_times[..3].fill(Duration::ZERO);
    let start_time = cluster.now;
    cluster.run_until(|cluster| get_multipliers(cluster) == [1; 4]);
    let duration = cluster.now - start_time;
    // Two views of 32 s may precede the first fast one, and 31 s of timeouts follow it.
    assert!(duration < Duration::from_secs(100), "the recovery took {duration:?}");
}

#[test]
fn slow_leaders_in_a_row_cannot_keep_the_timeouts_long() {
    let mut cluster = Cluster::start_with_size(3, 13);
    cluster.processing_times.fill(Duration::from_secs(1000));
    while cluster.get_consensus(0).get_timeout_multiplier() < 8 {
        cluster.run_for(Duration::from_millis(500));
    }
    cluster.processing_times.fill(Duration::ZERO);
    let start_time = cluster.now;
    while let multiplier @ 2.. = cluster.get_consensus(0).get_timeout_multiplier() {
        // Their views end just before the timeout.
        cluster.processing_times[9..].fill(Duration::from_millis(450) * multiplier);
        cluster.run_for(Duration::from_millis(100));
        // One view may have begun before, and each of the four leads once.
        assert!(cluster.now - start_time < Duration::from_secs(5 * 8 + 5));
    }
}

#[test]
fn four_failed_leaders_in_a_row_cost_less_than_two_timeouts_of_virtual_time() {
    let mut cluster = Cluster::start_with_size(7, 13);
    cluster.delay = Duration::from_millis(5);
    cluster.finalize_views(13);
    cluster.nodes[4..8].iter_mut().for_each(|node| node.consensus = None);
    let start_time = cluster.now;
    cluster.run_until(|cluster| cluster.get_newest_finalization().round.view >= 13 + 8);
    assert!(cluster.now - start_time < Duration::from_millis(1200));
}

#[test]
fn views_that_are_notarized_but_not_finalized_shorten_the_deadline() {
    let mut cluster = Cluster::start_with_size(9, 19);
    cluster.delay = Duration::from_millis(5);
    cluster.finalize_views(12);
    cluster.unfinalizable_views = 14..18;
    cluster.nodes[18].consensus = None;
    let start_time = cluster.now;
    cluster.run_until(|cluster| cluster.get_newest_finalization().round.view > 18);
    assert!(cluster.now - start_time < CUT_INTERVAL);
    assert_eq!(cluster.stalled_views, [].into());
}

#[test]
fn notarized_view_is_reported_as_stalled_when_no_finalization_follows_in_time() {
    let mut cluster = Cluster::start_with_size(10, 19);
    cluster.delay = Duration::from_millis(100);
    cluster.unfinalizable_views = 3..7;
    cluster.finalize_views(6);
    // The finalization of view 7 follows the notarization of view 5 by 500 ms.
    assert_eq!(cluster.stalled_views, [3, 4].into());
}

#[test]
fn slow_views_of_a_minority_do_not_stretch_a_run_of_failed_views() {
    let mut cluster = Cluster::start_with_size(11, 40);
    cluster.delay = Duration::from_millis(25);
    cluster.finalize_views(20);
    cluster.delay = Duration::from_millis(240);
    cluster.finalize_views(9);
    cluster.delay = Duration::from_millis(25);
    cluster.nodes[31..].iter_mut().for_each(|node| node.consensus = None);
    let start_time = cluster.now;
    cluster.run_until(|cluster| cluster.get_newest_finalization().round.view >= 40);
    let elapsed = cluster.now - start_time;
    assert!(elapsed < Duration::from_millis(4500), "{elapsed:?} of virtual time");
}

#[test]
fn progress_resumes_when_a_fast_network_becomes_slow() {
    let mut cluster = Cluster::start_with_size(8, 7);
    cluster.delay = Duration::from_millis(1);
    cluster.finalize_views(40);
    cluster.delay = Duration::from_millis(400);
    cluster.finalize_views(20);
    let failed_view_count =
        cluster.get_newest_finalization().round.view - cluster.finalizations.len() as u64;
    assert!(failed_view_count <= 4, "{failed_view_count} views failed");
}

#[test]
fn staggered_epoch_change_loses_no_view() {
    let mut cluster = Cluster::start(4);
    cluster.finalize_views(3);
    let floor =
        ConsensusFloor::Genesis { epoch: 1, digest: cluster.get_newest_finalization().digest };
    // Authority 1 leads the first view, and proposes before any other engine has started.
    for (index, delay_ms) in [(1, 0), (0, 100), (2, 150), (3, 200)] {
        let command = cluster.create_start_command(floor.clone(), false);
        cluster.schedule_command(Duration::from_millis(delay_ms), index, command);
    }
    cluster.finalize_views(10);
    let first_round = cluster.finalizations.keys().find(|round| round.epoch == 1).unwrap();
    assert_eq!(first_round.view, 1);
    assert!(cluster.offenders.is_empty());

    cluster.reopen_node(0);
    let (now, command) = (cluster.now, cluster.create_start_command(GENESIS, false));
    let error = cluster.get_consensus(0).handle_command(now, command).unwrap_err();
    assert!(matches!(error, OrderingError::ObsoleteEpoch { requested: 0, current: 1 }));
}

#[test]
fn random_payloads_are_reported_and_stop_nothing() {
    let (mut cluster, mut rng) = (Cluster::start(5), ChaCha8Rng::seed_from_u64(5));
    let sender = AuthorityIndex(3);
    let channels = [
        ConsensusChannel::Vote { view: 1 },
        ConsensusChannel::Certificate,
        ConsensusChannel::Resolver,
    ];
    for index in 0..3_000 {
        // Small values are valid tags and lengths, so that some payloads decode.
        let payload = (0..rng.random_range(0..120)).map(|_| rng.random_range(0..4u8)).collect();
        let message = ConsensusMessage { epoch: 0, channel: channels[index % 3], payload };
        cluster.schedule_command(
            Duration::ZERO,
            index % 2,
            ConsensusCommand::Deliver { sender, message },
        );
    }
    cluster.finalize_views(5);
    assert_eq!(cluster.offenders, [sender].into());
}

#[test]
fn only_the_first_invalid_certificate_of_a_burst_is_verified() {
    let (mut cluster, sender) = (Cluster::start(12), AuthorityIndex(3));
    cluster.finalize_views(2);
    let key = cluster.ledger.derive_identity(sender).key().clone();
    let round = Round { epoch: 0, view: 10_000 };
    let message =
        create_invalid_certificate(cluster.ledger.eras.get_committee(), &key, round).unwrap();
    // Progress now needs the votes of the blocked sender.
    cluster.nodes[2].consensus = None;
    for _ in 0..2 {
        let (now, consensus) = (cluster.now, cluster.get_consensus(0));
        for message in vec![message.clone(); 92] {
            consensus.handle_command(now, ConsensusCommand::Deliver { sender, message }).unwrap();
        }
        // The engine reports each certificate that it has verified and found invalid.
        let expected = ConsensusEvent::Misbehavior { offender: sender };
        assert_eq!(consensus.take_events().unwrap(), [expected]);
        cluster.finalize_views(2);
        assert!(cluster.now < now + Duration::from_secs(5), "the sender's votes were dropped");
        cluster.run_for(Duration::from_secs(7));
    }
}

#[tokio::test]
async fn thread_finalizes_a_proposal_after_a_timeout_and_reports_errors() {
    let ledger = TestLedger::new(6, 1, 1);
    let consensus = open_consensus(&ledger, 0, &initialize_disk(&ledger, 0, 6));
    let mut handle = spawn_consensus_thread(consensus).unwrap();
    let create_start =
        |leaders| ConsensusCommand::Start { floor: GENESIS, leaders, discard_journal: false };
    handle.send_command(create_start(vec![AuthorityIndex(0)]));
    let digest = CutDigest([7; 32]);
    let finalization = loop {
        match handle.receive_event().await.unwrap() {
            ConsensusEvent::Propose(context) if context.round.view > 1 => {
                let (round, digest) = (context.round, Some(digest));
                handle.send_command(ConsensusCommand::Proposed { round, digest });
            }
            ConsensusEvent::Finalized(finalization) => break finalization,
            _ => {}
        }
    };
    assert_eq!(finalization.digest, digest);

    handle.send_command(create_start(vec![AuthorityIndex(1)]));
    let error = loop {
        if let Err(error) = handle.receive_event().await {
            break error;
        }
    };
    assert!(matches!(error, OrderingError::InvalidLeaders(_)), "{error}");
}

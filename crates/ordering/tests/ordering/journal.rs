use std::time::Duration;

use quorumsync_ordering::{OrderingError, VoteBody};
use quorumsync_storage::{Corruption, Fault, FileSystem, file_system::OpenMode};
use quorumsync_types::{ConsensusFloor, JournalState};

use crate::cluster::{Cluster, GENESIS, Node};

fn assert_journal_covers_votes(node: &Node) {
    let Some(JournalState::Intact { newest_vote, .. }) = node.journal_state else {
        panic!("the journal is {:?}", node.journal_state);
    };
    assert!(newest_vote >= node.votes.iter().map(VoteBody::get_round).max());
}

#[test]
fn votes_survive_power_loss_at_every_write() {
    for mutation_count in 0..40 {
        let mut cluster = Cluster::start(mutation_count);
        cluster.nodes[1].disk.fail_after(mutation_count, Fault::Crash);
        cluster.run_until(|cluster| cluster.nodes[1].consensus.is_none());
        for index in 0..4 {
            cluster.restart_node(index);
            assert_journal_covers_votes(&cluster.nodes[index]);
        }
        cluster.finalize_views(3);
        assert!(cluster.offenders.is_empty(), "mutation_count {mutation_count}");
    }
}

#[test]
fn damaged_journal_is_lost_until_discarded() {
    for corruption in [Corruption::Flip, Corruption::Truncate, Corruption::Delete] {
        let mut cluster = Cluster::start(1);
        cluster.finalize_views(50);
        let disk = cluster.nodes[0].disk.clone();
        for path in disk.list_files().iter().filter(|path| path.ends_with(".wal")) {
            disk.corrupt_file(path, corruption).unwrap();
        }
        cluster.reopen_node(0);
        assert_eq!(cluster.nodes[0].journal_state, Some(JournalState::Lost), "{corruption:?}");
        let (now, command) = (cluster.now, cluster.create_start_command(GENESIS, false));
        let result = cluster.get_consensus(0).handle_command(now, command);
        assert!(matches!(result, Err(OrderingError::JournalLost)));

        cluster.run_for(Duration::from_secs(3));
        let floor = ConsensusFloor::Finalized(cluster.get_newest_finalization());
        cluster.start_engine(0, floor, true);
        cluster.nodes[1].consensus = None;
        cluster.finalize_views(5);
        cluster.reopen_node(0);
        assert_journal_covers_votes(&cluster.nodes[0]);
    }
}

#[test]
fn journal_reports_an_epoch_in_which_it_holds_no_vote() {
    let mut cluster = Cluster::start(4);
    cluster.finalize_views(3);
    let digest = cluster.get_newest_finalization().digest;
    cluster.start_engine(0, ConsensusFloor::Genesis { epoch: 1, digest }, false);
    cluster.run_for(Duration::from_millis(1));
    cluster.reopen_node(0);
    let Some(JournalState::Intact { epoch, newest_vote }) = cluster.nodes[0].journal_state else {
        panic!("the journal is lost");
    };
    assert_eq!((epoch, newest_vote.map(|round| round.epoch)), (1, Some(0)));
}

#[test]
fn full_disk_suspends_voting_until_space_is_freed() {
    let mut cluster = Cluster::start(2);
    cluster.finalize_views(3);
    cluster.nodes[0].disk.set_disk_full(true);
    let vote_count = cluster.nodes[0].votes.len();
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.nodes[0].votes.len(), vote_count);

    cluster.nodes[0].disk.set_disk_full(false);
    cluster.nodes[1].consensus = None;
    cluster.finalize_views(5);
}

#[test]
fn journal_size_is_bounded() {
    let mut cluster = Cluster::start(3);
    cluster.finalize_views(600);
    let disk = &cluster.nodes[0].disk;
    let get_length = |path: &String| disk.open_file(path, OpenMode::Read)?.get_length();
    let byte_count: u64 = disk.list_files().iter().map(|path| get_length(path).unwrap()).sum();
    assert!(byte_count < 400 << 10, "the journal has {byte_count} bytes");
    cluster.restart_node(0);
    assert_journal_covers_votes(&cluster.nodes[0]);
    cluster.finalize_views(3);
}

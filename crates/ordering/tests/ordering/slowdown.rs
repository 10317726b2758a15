//! All durations are virtual.

use std::time::Duration;

use quorumsync_types::AuthorityIndex;

use crate::cluster::Cluster;

/// Finalizes `view_count` more views, and returns how many failed meanwhile.
fn count_failed_views(cluster: &mut Cluster, view_count: usize) -> u64 {
    let count_all = |cluster: &Cluster| {
        cluster.get_newest_finalization().round.view - cluster.finalizations.len() as u64
    };
    let initial_count = count_all(cluster);
    cluster.finalize_views(view_count);
    count_all(cluster) - initial_count
}

#[test]
fn slow_committee_loses_no_view_once_it_is_measured() {
    let mut cluster = Cluster::start_with_size(1, 7);
    // Only single views exceed the base timeouts, which therefore never double.
    cluster.processing_times =
        [350, 350, 550, 350, 350, 550, 350].map(Duration::from_millis).into();
    cluster.finalize_views(7);
    assert_eq!(count_failed_views(&mut cluster, 21), 0);
}

#[test]
fn slow_fsyncs_stretch_the_timeouts_at_once() {
    for commit_time in [100, 300].map(Duration::from_millis) {
        let mut cluster = Cluster::start_with_size(2, 7);
        cluster.finalize_views(32);
        cluster.processing_times.fill(commit_time * 5);
        for index in (0..7).chain(0..7) {
            cluster.get_consensus(index).record_commit_time(commit_time);
        }
        assert_eq!(count_failed_views(&mut cluster, 14), 0);
    }
}

#[test]
fn slow_faulty_leaders_cause_no_slowdown_even_as_most_of_the_schedule() {
    let mut cluster = Cluster::start_with_size(3, 13);
    cluster.leaders.truncate(7);
    (0..13).for_each(|index| cluster.restart_node(index));
    cluster.processing_times[..4].fill(Duration::from_millis(400));
    cluster.finalize_views(21);
    assert_eq!(cluster.max_slowdown, 1);
}

#[test]
fn rejected_proposal_ends_its_view_before_any_timeout() {
    let mut cluster = Cluster::start(4);
    cluster.invalid_leader = Some(AuthorityIndex(1));
    cluster.finalize_views(1);
    assert_eq!(cluster.get_newest_finalization().round.view, 2);
    assert!(cluster.now <= cluster.delay * 6, "{:?}", cluster.now);
}

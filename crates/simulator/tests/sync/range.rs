//! Catching up through manifests and chunks.

use std::time::Duration;

use quorumsync_types::{Bottleneck, IncidentKind, NodeId};

use crate::{Fault, MILLISECOND, SECOND, authority, cluster::Cluster, mirror};

const LAGGING: NodeId = mirror(0);

/// Returns a cluster in which `LAGGING` is stopped and lacks 10 MB, which `source_count` other
/// mirrors hold. Every node uploads 1 MB/s.
fn create_backlog(seed: u64, source_count: u32) -> Cluster {
    let mut cluster = Cluster::start(seed, 4, source_count + 1);
    cluster.stop_node(LAGGING);
    cluster.create_history(200, 100);
    cluster.run_for(3 * SECOND);
    cluster.replicas.values_mut().for_each(|replica| replica.uplink_bytes_per_second = 1_000_000);
    cluster
}

fn measure_catch_up(cluster: &mut Cluster) -> Duration {
    cluster.start_node(LAGGING);
    cluster.wait_until_current(LAGGING, 60 * SECOND)
}

#[test]
fn backlog_comes_once_and_from_all_mirrors() {
    let mut cluster = create_backlog(1, 4);
    let elapsed = measure_catch_up(&mut cluster);
    assert!(elapsed < 3 * SECOND, "four uplinks need 2.6 s, but it took {elapsed:?}");
    let (counters, header) = (cluster.get_counters(LAGGING), cluster.chain.get_header());
    assert_eq!(counters.update_bytes_by_range, header.cumulative_byte_count);
    assert!(counters.update_bytes_from_authorities * 20 < counters.update_bytes, "{counters:?}");
    assert_eq!(cluster.get_process(LAGGING).store.get_stored_header(), header);
}

#[test]
fn faulty_sources_cost_less_than_a_tenth_of_the_time() {
    let baseline = measure_catch_up(&mut create_backlog(2, 2));
    let faults = [
        Fault::Silent,
        Fault::Drip(SECOND / 2),
        Fault::Drip(30 * SECOND),
        Fault::FalseHeight(1 << 60),
        Fault::RefuseChunks,
        Fault::WrongBytes,
        Fault::UnsignedGarbage,
    ];
    for fault in faults {
        let mut cluster = create_backlog(2, 3);
        cluster.set_fault([mirror(3), authority(0)], fault);
        let elapsed = measure_catch_up(&mut cluster);
        assert!(elapsed < baseline * 11 / 10, "{fault:?}: {elapsed:?}, baseline {baseline:?}");
    }
}

#[test]
fn false_height_never_becomes_the_target() {
    let mut cluster = Cluster::start_with_feed(3, 3);
    cluster.set_fault([mirror(1), authority(0)], Fault::FalseHeight(1 << 60));
    cluster.run_load(12, 10);
    cluster.stop_node(mirror(1));
    cluster.run_load(12, 10);
    let status = cluster.get_status(LAGGING);
    assert_eq!(
        (status.target, status.behind, status.missing_bytes),
        (cluster.chain.get_header().number, None, 0)
    );
}

#[test]
fn authorities_supply_a_mirror_whose_peers_are_all_faulty() {
    let faults = [
        Fault::Silent,
        Fault::TrickleManifests,
        Fault::Drip(700 * MILLISECOND),
        Fault::Drip(30 * SECOND),
        Fault::RefuseChunks,
        Fault::UnsignedGarbage,
    ];
    for fault in faults {
        let mut cluster = Cluster::start(4, 4, 13);
        cluster.stop_node(LAGGING);
        cluster.create_history(100, 20);
        cluster.run_for(3 * SECOND);
        cluster.set_fault((1..13).map(mirror).chain([authority(0)]), fault);
        cluster.start_node(LAGGING);
        cluster.run_load(60, 20);
        for _ in 0..80 {
            cluster.run_load(1, 20);
            let (status, latest) = (cluster.get_status(LAGGING), cluster.chain.get_header().number);
            assert!(latest.0 - status.stored_through.0 <= 3, "{fault:?} at {latest}: {status:?}");
        }
    }
}

#[test]
fn trickling_mirror_among_seemingly_lagging_ones_cannot_hide_the_authorities() {
    let mut cluster = Cluster::start(10, 4, 13);
    cluster.stop_node(LAGGING);
    cluster.create_history(2000, 1);
    cluster.run_for(3 * SECOND);
    cluster.set_fault((2..13).map(mirror), Fault::FalseHeight(0));
    cluster.set_fault([mirror(1)], Fault::TrickleManifests);
    cluster.start_node(LAGGING);
    cluster.wait_until_current(LAGGING, 10 * SECOND);
}

#[test]
fn window_that_ends_before_its_first_manifest_is_penalized() {
    let [baseline, elapsed] = [Fault::Silent, Fault::WrongCertificateNumber].map(|fault| {
        let mut cluster = Cluster::start(11, 4, 2);
        cluster.stop_node(LAGGING);
        cluster.create_history(5000, 0);
        cluster.run_for(3 * SECOND);
        cluster.set_fault([mirror(1)], fault);
        // The faulty mirror is discovered before the authorities have delivered every window.
        cluster.set_fault((0..4).map(authority), Fault::Drip(100 * MILLISECOND));
        let elapsed = measure_catch_up(&mut cluster);
        let has_incident = cluster.has_incident(LAGGING, mirror(1), IncidentKind::UnsignedGarbage);
        assert_eq!(has_incident, fault != Fault::Silent, "{fault:?} took {elapsed:?}");
        elapsed
    });
    assert!(elapsed < baseline + SECOND / 2, "{elapsed:?}, baseline {baseline:?}");
}

#[test]
fn ever_slower_valid_windows_cannot_keep_the_gap_open() {
    let mut cluster = Cluster::start(11, 1, 13);
    cluster.stop_node(LAGGING);
    cluster.create_history(3000, 0);
    cluster.run_for(3 * SECOND);
    cluster.set_fault([authority(0)], Fault::Drip(200 * MILLISECOND));
    cluster.start_node(LAGGING);
    for second in 0..120 {
        // The delay grows slowly enough for the adaptive timeout to follow it.
        cluster.set_fault((1..13).map(mirror), Fault::ShortenWindows((4 + second) * SECOND / 8));
        cluster.run_load(4, 0);
    }
    cluster.wait_until_current(LAGGING, 10 * SECOND);
}

#[test]
fn empty_checkpoints_sync_in_seconds_and_penalize_no_peer() {
    let mut cluster = Cluster::start(5, 1, 1);
    cluster.stop_node(LAGGING);
    cluster.create_history(100_000, 0);
    cluster.start_node(LAGGING);
    cluster.wait_until_current(LAGGING, 5 * SECOND);
    assert_eq!(cluster.get_counters(LAGGING).incidents, 0);
}

#[test]
fn slow_disk_bounds_the_downloaded_bytes() {
    let mut cluster = Cluster::start(6, 1, 1);
    cluster.stop_node(LAGGING);
    (0..6).for_each(|_| cluster.create_history(10, 5000));
    cluster.get_replica(LAGGING).disk_bytes_per_second = 1_000;
    cluster.start_node(LAGGING);
    cluster.run_for(20 * SECOND);
    let downloaded = cluster.get_counters(LAGGING).update_bytes;
    assert!((32 << 20..100 << 20).contains(&downloaded), "{downloaded} of 154 MB were downloaded");
}

#[test]
fn status_names_the_bottleneck() {
    for expected in [Bottleneck::Link, Bottleneck::Peers, Bottleneck::Disk] {
        let mut cluster = Cluster::start(6, 7, 1);
        cluster.stop_node(LAGGING);
        (0..4).for_each(|_| cluster.create_history(10, 5000));
        match expected {
            Bottleneck::Link => {
                cluster.get_replica(LAGGING).downlink_bytes_per_second = Some(1_000_000)
            }
            Bottleneck::Peers => (1..7).for_each(|index| cluster.stop_node(authority(index))),
            _ => cluster.get_replica(LAGGING).disk_bytes_per_second = 1_000_000,
        }
        if expected == Bottleneck::Peers {
            cluster.get_replica(authority(0)).uplink_bytes_per_second = 1_000_000;
        }
        cluster.start_node(LAGGING);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_status(LAGGING).bottleneck, Some(expected));
    }
}

#[test]
fn status_names_the_disk_while_it_writes_a_complete_download() {
    let mut cluster = Cluster::start(6, 4, 1);
    cluster.stop_node(LAGGING);
    cluster.create_history(20, 1000);
    cluster.get_replica(LAGGING).disk_bytes_per_second = 1_000_000;
    cluster.start_node(LAGGING);
    cluster.run_for(2 * SECOND);
    for _ in 0..4 {
        let status = cluster.get_status(LAGGING);
        assert!(status.counters.update_bytes >= 20 * 1000 * 512);
        assert_eq!(status.bottleneck, Some(Bottleneck::Disk));
        cluster.run_for(SECOND / 2);
    }
}

#[test]
fn mirror_that_keeps_losing_power_keeps_half_of_its_progress() {
    let mut cluster = Cluster::start(9, 4, 1);
    cluster.stop_node(LAGGING);
    cluster.create_history(1000, 20);
    // An uninterrupted catch-up takes 10 s.
    cluster.get_replica(LAGGING).downlink_bytes_per_second = Some(1_200_000);
    cluster.start_node(LAGGING);
    for _ in 0..8 {
        cluster.run_for(5 * SECOND / 2);
        cluster.stop_node(LAGGING);
        cluster.start_node(LAGGING);
    }
    assert_eq!(cluster.get_status(LAGGING).stored_through, cluster.chain.get_header().number);
}

/// Runs for `duration`, and returns the times between the commits of `LAGGING`. The last one is the
/// time since its last commit.
fn measure_commit_intervals(cluster: &mut Cluster, duration: Duration) -> Vec<Duration> {
    let get_stored = |cluster: &Cluster| cluster.get_process(LAGGING).store.get_stored_through();
    let (deadline, mut intervals) = (cluster.now + duration, Vec::new());
    while cluster.now < deadline {
        let (stored, timeout) = (get_stored(cluster), deadline - cluster.now);
        let interval = cluster.run_until(timeout, |cluster| get_stored(cluster) > stored);
        intervals.push(interval.unwrap_or(timeout));
    }
    intervals
}

#[test]
fn mirror_that_keeps_losing_power_while_commits_are_postponed_keeps_half_of_its_progress() {
    /// Regular commits are 0.5 s apart.
    const MIN_POSTPONED_INTERVAL: Duration = Duration::from_millis(800);
    let mut cluster = Cluster::start(9, 1, 1);
    cluster.stop_node(LAGGING);
    cluster.create_history(1300, 500);
    let replica = cluster.get_replica(LAGGING);
    // Commits are postponed above 16 MiB/s. The end of an index run could force an earlier one.
    replica.downlink_bytes_per_second = Some(40_000_000);
    replica.run_byte_count = 1 << 30;
    cluster.start_node(LAGGING);
    let get_header = |cluster: &Cluster| cluster.get_process(LAGGING).store.get_stored_header();
    for _ in 0..3 {
        let initial = get_header(&cluster);
        let intervals = measure_commit_intervals(&mut cluster, 3 * SECOND);
        let (published, downloaded_bytes) =
            (get_header(&cluster), cluster.get_counters(LAGGING).update_bytes);
        let published_bytes = published.cumulative_byte_count - initial.cumulative_byte_count;
        // One postponed commit has completed, and the power fails while the next is postponed.
        assert!(
            matches!(intervals[..], [.., completed, pending] if completed.min(pending) > MIN_POSTPONED_INTERVAL),
            "expected two postponed commits at the end of {intervals:?}"
        );
        assert!(
            2 * published_bytes >= downloaded_bytes,
            "published {published_bytes} of {downloaded_bytes} downloaded bytes"
        );
        cluster.stop_node(LAGGING);
        cluster.start_node(LAGGING);
        let recovered = get_header(&cluster).number;
        assert!(
            recovered >= published.number,
            "recovered {recovered}, but published {}",
            published.number
        );
    }
    cluster.wait_until_current(LAGGING, 5 * SECOND);
    assert_eq!(get_header(&cluster), cluster.chain.get_header());
}

#[test]
fn status_names_the_cpu_while_the_process_waits_for_cores() {
    let mut cluster = Cluster::start(6, 7, 1);
    cluster.stop_node(LAGGING);
    cluster.create_history(60, 800);
    cluster.get_replica(LAGGING).downlink_bytes_per_second = Some(1_000_000);
    cluster.start_node(LAGGING);
    for (max_wait_ms, expected) in [(40, Bottleneck::Cpu), (0, Bottleneck::Link)] {
        cluster.set_max_cpu_wait(LAGGING, max_wait_ms * MILLISECOND);
        cluster.run_for(8 * SECOND);
        assert_eq!(cluster.get_status(LAGGING).bottleneck, Some(expected));
    }
}

#[test]
fn mirror_with_a_hung_disk_uploads_the_chunks_that_it_has_verified() {
    let mut cluster = Cluster::start(8, 4, 2);
    (0..2).for_each(|id| cluster.stop_node(mirror(id)));
    cluster.create_history(200, 100);
    (0..4)
        .for_each(|index| cluster.get_replica(authority(index)).uplink_bytes_per_second = 500_000);
    (0..2).for_each(|id| cluster.start_node(mirror(id)));
    cluster.stall_disk(mirror(0), 60 * SECOND);
    cluster.wait_until_current(mirror(1), 30 * SECOND);
    let (status, counters) = (cluster.get_status(mirror(0)), cluster.get_counters(mirror(1)));
    assert_eq!(status.stored_through.0, 0);
    assert!(4 * status.counters.bytes_served > counters.update_bytes, "{status:?}, {counters:?}");
    assert_eq!(counters.incidents, 0);
}

#[test]
fn herd_takes_few_copies_from_the_authorities() {
    let mut cluster = Cluster::start(7, 4, 12);
    (0..12).for_each(|id| cluster.stop_node(mirror(id)));
    cluster.create_history(400, 100);
    cluster.replicas.values_mut().for_each(|replica| replica.uplink_bytes_per_second = 2_000_000);
    (0..4)
        .for_each(|index| cluster.get_replica(authority(index)).uplink_bytes_per_second = 500_000);
    (0..12).for_each(|id| cluster.start_node(mirror(id)));
    let mut authority_bytes = 0;
    for id in (0..12).map(mirror) {
        cluster.wait_until_current(id, 30 * SECOND);
        authority_bytes += cluster.get_counters(id).update_bytes_from_authorities;
    }
    let ledger_bytes = cluster.chain.get_header().cumulative_byte_count;
    assert!(
        authority_bytes < 3 * ledger_bytes,
        "{authority_bytes} bytes for a ledger of {ledger_bytes}"
    );
}

#[test]
fn authorities_of_the_zone_cannot_hold_a_mirror_back_with_short_windows() {
    let mut cluster = Cluster::start(9, 40, 1);
    cluster.stop_node(LAGGING);
    for id in (0..13).map(authority) {
        cluster.stop_node(id);
        cluster.get_replica(id).zone = "east";
        cluster.start_node(id);
    }
    cluster.create_history(20, 20);
    cluster.set_fault((0..13).map(authority), Fault::TrickleManifests);
    cluster.get_replica(LAGGING).zone = "east";
    cluster.start_node(LAGGING);
    cluster.run_load(12, 20);
    let (status, latest) = (cluster.get_status(LAGGING), cluster.chain.get_header().number);
    assert!(latest.0 - status.stored_through.0 <= 3, "at {latest}: {status:?}");
}

#[test]
fn congested_authorities_serve_their_minimum_rate_on_a_long_path() {
    let mut cluster = create_backlog(20, 0);
    // To the authorities this is a queueing delay of their live traffic, so their windows close.
    cluster.one_way_delay = 150 * MILLISECOND;
    cluster.run_for(5 * SECOND);
    cluster.start_node(LAGGING);
    cluster
        .run_until(30 * SECOND, |cluster| cluster.get_counters(LAGGING).update_bytes > 2_000_000)
        .unwrap();
    let initial_bytes = cluster.get_counters(LAGGING).update_bytes;
    cluster.run_for(2 * SECOND);
    let rate = (cluster.get_counters(LAGGING).update_bytes - initial_bytes) / 2;
    let expected = 4 * cluster.chain.ledger.genesis.parameters.stream_byte_rate;
    assert!(rate > expected * 2 / 3, "{rate} of {expected} bytes per second");
}

#[test]
fn lag_adds_no_polls_and_no_discovery() {
    let [current, lagging] = [None, Some(Fault::Drip(600 * SECOND))].map(|fault| {
        let mut cluster = create_backlog(21, 4);
        cluster.replicas.values_mut().for_each(|replica| replica.fault = fault);
        cluster.start_node(LAGGING);
        cluster.run_for(10 * SECOND);
        *cluster.get_observations(LAGGING) = Default::default();
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.get_status(LAGGING).behind.is_some(), fault.is_some());
        let observations = cluster.get_observations(LAGGING);
        [observations.sent_poll_count, observations.sent_peers_request_count]
    });
    for (current, lagging) in current.into_iter().zip(lagging) {
        assert!((1..=current + 1).contains(&lagging), "{lagging} messages instead of {current}");
    }
}

/// Returns the time to fetch 10 MB from 40 authorities, over a link that needs 10.4 s for them.
/// Without a fault, 13 authorities are stopped.
fn measure_download(seed: u64, fault: Option<Fault>) -> Duration {
    let mut cluster = Cluster::start(seed, 40, 1);
    cluster.stop_node(mirror(0));
    cluster.create_history(200, 100);
    for id in (0..13).map(authority) {
        match fault {
            Some(fault) => cluster.set_fault([id], fault),
            None => cluster.stop_node(id),
        }
    }
    cluster.get_replica(mirror(0)).downlink_bytes_per_second = Some(1_000_000);
    cluster.start_node(mirror(0));
    cluster.wait_until_current(mirror(0), 60 * SECOND)
}

#[test]
fn thirteen_faulty_sources_of_forty_cost_less_than_a_tenth() {
    let faults = [
        Fault::Silent,
        Fault::Drip(190 * MILLISECOND),
        Fault::Drip(SECOND),
        Fault::Drip(7500 * MILLISECOND),
        Fault::WrongBytes,
        Fault::UnsignedGarbage,
    ];
    // A miss must not hide a later download that never ends.
    let mut misses = Vec::new();
    for seed in 1..=3 {
        let baseline = measure_download(seed, None);
        for fault in faults {
            let ratio = measure_download(seed, Some(fault)).div_duration_f64(baseline);
            if ratio > 1.1 {
                misses.push(format!("{fault:?} costs {ratio:.2} times with seed {seed}"));
            }
        }
    }
    assert!(misses.is_empty(), "missed target: {misses:?}");
}

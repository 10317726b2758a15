//! The tables of where the time goes, for records whose figures are known.

use quorumsync_harness::metrics::{Gauge, Phase};
use quorumsync_harness::random::create_rng;
use quorumsync_harness::record::*;
use quorumsync_harness::report::Summary;
use quorumsync_harness::scenario::Scenario;
use quorumsync_types::{Bottleneck, CheckpointNumber, MirrorId};
use rand::prelude::*;

use crate::fixture::*;
use crate::metrics::{compute_metric, create_outage, create_report};

const RESTART_S: f64 = 14.25;
const MBIT: f64 = 125_000.0;

/// In the 5.5 s of its catch-up, mirror 0 uses 0.5 of 2 cores, receives 3 Mbit/s and sends 1.5.
/// Its machine loses a quarter of a core throughout. Both are sampled at every full second.
fn create_sampled_outage(extra_faults: &str) -> Fixture {
    let mut fixture = create_outage(extra_faults);
    for second in 0..40 {
        let time_s = f64::from(second);
        let uptime_s = (time_s - RESTART_S).max(0.0);
        let threads = ThreadUsage {
            run_queue_s: 2.0 * uptime_s,
            is_runnable: second == 17,
            awaits_disk: second == 18,
        };
        let usage = ResourceUsage {
            rss_mib: time_s,
            peak_rss_mib: time_s,
            cpu_s: 0.5 * uptime_s,
            egress_bytes: Some((1.5 * MBIT * uptime_s) as u64),
            ingress_bytes: Some((3.0 * MBIT * uptime_s.min(6.0)) as u64),
            threads: Some(threads),
            machine: MachineUsage { core_count: 2, stolen_s: time_s / 4.0, ..Default::default() },
            ..ResourceUsage::default()
        };
        fixture.record.resources.push(ResourceSample { node: MIRROR_0, time_s, usage });
    }
    for (time_s, received_mbit, bottleneck) in [
        (15.0, 0.0, Bottleneck::Peers),
        (16.0, 4.0, Bottleneck::Cpu),
        (17.0, 8.0, Bottleneck::Cpu),
        (18.5, 14.0, Bottleneck::Cpu),
    ] {
        let status = fixture.add_status(time_s, None);
        status.stored_through = CheckpointNumber(4);
        status.received.total = (received_mbit * MBIT) as u64;
        status.bottleneck = Some(bottleneck);
    }
    fixture
}

#[test]
fn herd_has_its_limit_and_the_times_of_its_phases() {
    let report = create_report(&create_sampled_outage(""));
    let [herd] = &report.herds[..] else { panic!("{:?}", report.herds) };
    assert_eq!((herd.from_s, herd.limit.missing_bytes), (RESTART_S, 10.0 * MBIT));
    assert_eq!((herd.limit.live_mbit_s, herd.limit.floor_s), (1.0, Some(2.0)));
    let times_s: Vec<_> = herd.phases.values().map(|times| times.last_s).collect();
    assert_eq!(times_s, [1.75, 4.25, 5.5, 5.5]);
    let [survivor] = &herd.survivors.mirrors[..] else { panic!("{:?}", herd.survivors) };
    assert_eq!((survivor.mirror, survivor.current_share), (MIRROR_1, Some(1.0)));
}

#[test]
fn catch_up_is_divided_into_computing_transfers_and_waits() {
    let report = create_report(&create_sampled_outage(""));
    for (gauge, expected) in [
        (Gauge::ComputingShare, 0.25),
        (Gauge::ReceivingShare, 0.5),
        (Gauge::SendingShare, 0.25),
        (Gauge::RunQueueThreads, 2.0),
        (Gauge::StolenCores, 0.25),
        (Gauge::DiskWaitShare, 0.18),
        (Gauge::PeerWaitShare, 0.64),
    ] {
        assert_eq!(report.herds[0].gauges[&gauge], expected, "{gauge:?}");
    }
    let mirror = &report.herds[0].mirrors[0].activity;
    let totals = [mirror.cpu_s, mirror.run_queue_wait_s, mirror.stolen_s, mirror.peak_rss_mib];
    assert_eq!(totals, [2.75, 11.0, 1.38, 19.0].map(Some));
    assert_eq!(mirror.bottlenecks, [(Bottleneck::Cpu, 0.75), (Bottleneck::Peers, 0.25)]);
    let series = mirror.series.as_ref().unwrap();
    assert_eq!(series.gauges[&Gauge::CpuCores], [Some(0.5); 6]);
    assert_eq!(series.bottleneck[..2], [Some(Bottleneck::Peers), Some(Bottleneck::Cpu)]);
}

#[test]
fn catch_up_has_metrics_of_cost_and_spread() {
    let mut fixture = create_sampled_outage("");
    for (metric, scope, expected) in [
        ("catch_up_cpu_us_per_update", "", 2.75e6 / 15.0),
        ("mirror_cpu_us_per_update", "from_s = 25\nuntil_s = 35", 5e5),
        ("link_byte_share", "from_s = 14\nuntil_s = 25", 18.0 / 20.0),
        ("time_to_current_p90_s", "", 5.5),
        ("slowest_to_median_ratio", "", 5.5 / 1.75),
    ] {
        assert_eq!(compute_metric(&mut fixture, metric, scope), Some(expected), "{metric}");
    }
}

#[test]
fn mirror_that_is_killed_while_behind_never_finishes() {
    let fixture = create_sampled_outage(
        "{at_s = 17.5, action = 'kill', mirrors = '0'}, {at_s = 18, action = 'restart', mirrors = '0'}",
    );
    let report = create_report(&fixture);
    let times_s = report.herds.iter().map(|herd| herd.phases[&Phase::Current].last_s);
    assert_eq!(Vec::from_iter(times_s), [f64::INFINITY, 1.75]);
    assert_eq!(report.herds[0].mirrors[0].activity.until_s, 17.5);
}

#[test]
fn summary_shows_how_the_limit_was_counted_and_why_a_mirror_was_last() {
    let report = create_report(&create_sampled_outage(""));
    let path = "unused".as_ref();
    let text = Summary { report: &report, product_binary: path, genesis_path: path }.to_string();
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    for expected in [
        "limit 2.0 s = 1.2 MB of whole updates / (6 Mbit/s of link - 1.0 of live load)",
        "current 5.5 5.5 5.5 0.0",
        "mirror-0 - 5.5 3 2 0.50 2.00 0.25 - 18 64",
        "CPU 75%, peers 25%",
    ] {
        assert!(text.contains(expected), "{expected:?} is not in {text}");
    }
}

/// No mirror ever becomes current, so the herd's series have nearly the most points of one second.
#[test]
fn report_of_600_mirrors_stays_under_20_mb() {
    let mut fixture = Fixture::new("");
    let text = "name = 'large'\nduration_s = 200\ncluster = {authorities = 4, mirrors = 600}
        fault = [{at_s = 1, action = 'restart', mirrors = 'all'}]";
    fixture.scenario = Scenario::parse(text).unwrap();
    fixture.record.faults.clone_from(&fixture.scenario.schedule);
    let mut rng = create_rng(1, "test");
    for (index, second) in (0..600).flat_map(|index| (0..=200).map(move |second| (index, second))) {
        let (node, time_s) = (MirrorId(index).into(), f64::from(second));
        let total = (time_s + rng.random::<f64>()) * 0.7;
        let byte_count = (total * 1e8) as u64;
        let usage = ResourceUsage {
            rss_mib: 1000.0,
            peak_rss_mib: 1000.0,
            cpu_s: total,
            disk_write_bytes: byte_count,
            egress_bytes: Some(byte_count),
            ingress_bytes: Some(byte_count),
            threads: Some(ThreadUsage { run_queue_s: total, ..Default::default() }),
            machine: MachineUsage {
                core_count: 3,
                cpu_s: total,
                stolen_s: total,
                core_wait_s: Some(total),
                disk_busy_s: Some(total),
            },
        };
        fixture.record.resources.push(ResourceSample { node, time_s, usage });
        let status = fixture.add_status(time_s, None);
        (status.node, status.received.total) = (node, byte_count);
        status.bottleneck = Some(Bottleneck::Peers);
    }
    let report = create_report(&fixture);
    let series = report.herds[0].mirrors[599].activity.series.as_ref().unwrap();
    assert_eq!((series.interval_s, series.rss_mib.len()), (1.0, 199));
    let size = serde_json::to_string(&report).unwrap().len();
    assert!(size < 20_000_000, "{size}");
}

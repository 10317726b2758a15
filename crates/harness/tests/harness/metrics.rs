//! Metrics and reports of records whose figures are known.

use quorumsync_harness::byzantine::{ActionCounts, ActionKind};
use quorumsync_harness::metrics::Metrics;
use quorumsync_harness::record::*;
use quorumsync_harness::report::{Report, Summary, Verdict, create_charts, render_html};
use quorumsync_harness::scenario::Behavior;

use crate::fixture::*;

pub fn create_report(fixture: &Fixture) -> Report {
    let checker = fixture.create_checker();
    Report::new(&checker, &Metrics::new(&checker, None))
}

/// `scope` holds further keys of the expectation.
pub fn compute_metric(fixture: &mut Fixture, metric: &str, scope: &str) -> Option<f64> {
    let lines = format!("[[expect]]\nmetric = '{metric}'\nmax = 1e9\n{scope}");
    fixture.scenario.expectations = parse_scenario(&lines).unwrap().expectations;
    create_report(fixture).expectations[0].value
}

/// Mirror 0 holds checkpoint 4 when it is killed, restarts at checkpoint 14, and answers again
/// 5.5 s later. Its link has 5 Mbit/s more than the live rate.
pub fn create_outage(extra_faults: &str) -> Fixture {
    let mut fixture = Fixture::new(&format!(
        "network = {{node_mbit_s = 6}}
        fault = [{{at_s = 5, action = 'kill', mirrors = '0'}},
                 {{at_s = 14.25, action = 'restart', mirrors = '0'}}, {extra_faults}]"
    ));
    (5..19).for_each(|number| fixture.get_query(number).answer = None);
    fixture
}

#[test]
fn time_to_current_runs_from_restart_to_a_stable_period() {
    let mut fixture = create_outage("");
    assert_eq!(compute_metric(&mut fixture, "time_to_current_max_s", ""), Some(5.5));
    assert_eq!(compute_metric(&mut fixture, "time_to_current_max_s", "from_s = 16"), Some(3.75));
    assert_eq!(compute_metric(&mut fixture, "time_to_current_max_s", "mirrors = '1'"), Some(1.75));
    fixture.get_query(25).answer = None;
    assert_eq!(compute_metric(&mut fixture, "time_to_current_max_s", ""), Some(12.5));
    fixture.get_query(33).answer.as_mut().unwrap().value = Value::Balance(0);
    assert_eq!(compute_metric(&mut fixture, "time_to_current_max_s", ""), Some(f64::INFINITY));
}

#[test]
fn times_to_current_have_a_minimum_a_median_and_a_maximum() {
    let mut fixture = create_outage("");
    for (statistic, expected) in [("min", 1.75), ("median", 1.75), ("max", 5.5)] {
        let metric = format!("time_to_current_{statistic}_s");
        assert_eq!(compute_metric(&mut fixture, &metric, ""), Some(expected));
    }
}

#[test]
fn poll_between_queries_ends_the_catch_up_but_is_not_in_the_share() {
    let mut fixture = create_outage("");
    let expected_share = compute_metric(&mut fixture, "current_share", "");
    let poll = Query {
        is_in_mix: false,
        scheduled_s: 19.125,
        sent_s: 19.125,
        replied_s: 19.25,
        ..*fixture.get_query(19)
    };
    fixture.record.queries.push(poll);
    assert_eq!(compute_metric(&mut fixture, "time_to_current_max_s", ""), Some(5.0));
    assert_eq!(compute_metric(&mut fixture, "current_share", ""), expected_share);
}

#[test]
fn relapse_counts_at_any_time_in_the_window() {
    let mut fixture = Fixture::new("");
    assert_eq!(compute_metric(&mut fixture, "relapse_count", ""), Some(0.0));
    [15, 16, 27].into_iter().for_each(|number| fixture.get_query(number).answer = None);
    for (scope, expected_s, expected_count) in
        [("", 28.75, 2.0), ("until_s = 16", 28.75, 1.0), ("until_s = 15", 1.75, 0.0)]
    {
        assert_eq!(
            compute_metric(&mut fixture, "time_to_current_max_s", scope),
            Some(expected_s),
            "{scope}"
        );
        assert_eq!(
            compute_metric(&mut fixture, "relapse_count", scope),
            Some(expected_count),
            "{scope}"
        );
    }
}

#[test]
fn later_outage_is_no_relapse() {
    let mut fixture = create_outage("{at_s = 35, action = 'kill', mirrors = '0'}");
    (35..=41).for_each(|number| fixture.get_query(number).answer = None);
    assert_eq!(compute_metric(&mut fixture, "time_to_current_max_s", ""), Some(5.5));
    assert_eq!(compute_metric(&mut fixture, "relapse_count", ""), Some(0.0));
}

#[test]
fn floor_multiple_is_subtracted_from_each_mirrors_time() {
    let mut fixture = create_outage("");
    for (mirror, expected) in [(0, 5.5 - 1.5 * 2.0), (1, 1.75)] {
        let scope = format!("mirrors = '{mirror}'\nfloor_multiple = 1.5");
        assert_eq!(compute_metric(&mut fixture, "time_to_current_max_s", &scope), Some(expected));
    }
}

/// The link can carry the backlog of 10 Mbit and the live load by second 30, or by 32 after the early step.
#[test]
fn floor_includes_only_load_steps_before_its_end() {
    for (step_number, live_mbit_s) in [(35, 15.0 / 15.75), (25, 18.75 / 17.75)] {
        let mut fixture = create_outage("");
        fixture.scenario.network.node_mbit_s = Some(1.625);
        for checkpoint in &mut fixture.record.history[step_number - 1..] {
            checkpoint.update_byte_count += checkpoint.update_byte_count / 4;
        }
        let ratio = compute_metric(&mut fixture, "catch_up_floor_ratio", "").unwrap();
        assert!((3.5 / ratio - 10.0 / (1.625 - live_mbit_s)).abs() < 1e-9, "{step_number}");
    }
}

#[test]
fn mirror_on_a_link_below_the_live_rate_misses_every_floor_bound() {
    let mut fixture = create_outage("");
    fixture.scenario.network.node_mbit_s = Some(0.5);
    for (metric, scope) in
        [("catch_up_floor_ratio", ""), ("time_to_current_max_s", "floor_multiple = 1")]
    {
        assert_eq!(compute_metric(&mut fixture, metric, scope), Some(f64::INFINITY));
    }
}

#[test]
fn reads_of_a_stalled_ledger_are_not_current() {
    let mut fixture = Fixture::new("");
    fixture.record.submissions.truncate(20);
    let last_answer = fixture.get_query(20).answer;
    (40..82).for_each(|index| fixture.record.queries[index].answer = last_answer);
    for metric in ["current_share", "worst_current_share"] {
        assert_eq!(compute_metric(&mut fixture, metric, "from_s = 20\nuntil_s = 30"), Some(0.5));
    }
}

#[test]
fn load_delay_is_the_maximum_within_the_window() {
    let mut fixture = Fixture::new("");
    fixture.record.load_delays_s.extend([(3, 4.0), (7, 0.25), (8, 0.125)]);
    assert_eq!(compute_metric(&mut fixture, "load_delay_max_s", "from_s = 4"), Some(0.25));
    assert_eq!(create_report(&fixture).max_load_delay_s, 4.0);
}

#[test]
fn lag_is_the_age_of_the_first_missing_checkpoint() {
    let mut fixture = Fixture::new("");
    for (time_s, stored_through) in [(9.5, 2), (12.5, 11), (13.5, 13)] {
        fixture.add_status(time_s, Some(stored_through));
    }
    for (from_s, expected) in [(0, 6.5), (10, 0.5), (13, 0.0)] {
        assert_eq!(
            compute_metric(&mut fixture, "lag_max_s", &format!("from_s = {from_s}")),
            Some(expected)
        );
    }
}

#[test]
fn duplicate_bytes_are_those_neither_stored_nor_audited() {
    let mut fixture = Fixture::new("");
    for (stored_through, total, by_audit) in [(4, 500_000, 0), (7, 1_100_000, 100_000)] {
        fixture.add_status(stored_through as f64, Some(stored_through)).received =
            ReceivedBytes { total, by_audit, ..ReceivedBytes::default() };
    }
    assert_eq!(compute_metric(&mut fixture, "duplicate_byte_share", "until_s = 5"), Some(0.0));
    assert_eq!(compute_metric(&mut fixture, "duplicate_byte_share", "from_s = 5"), Some(0.25));
}

#[test]
fn only_incidents_about_honest_peers_are_counted() {
    let mut fixture = Fixture::new(BYZANTINE_AUTHORITY_3);
    for (peer, time_s) in [(AUTHORITY_3, 9.0), (AUTHORITY_0, 1.0), (MIRROR_1, 9.0)] {
        fixture.record.incidents.push(ReportedIncident { reporter: MIRROR_0, peer, time_s });
    }
    for (scope, expected) in [("", 2.0), ("from_s = 2", 1.0), ("mirrors = '1'", 0.0)] {
        assert_eq!(
            compute_metric(&mut fixture, "honest_peer_incident_count", scope),
            Some(expected)
        );
    }
}

#[test]
fn catch_up_floor_counts_what_the_disk_lacks() {
    let restore = "{at_s = 3, action = 'backup_disk', mirrors = '0'},
                   {at_s = 6, action = 'restore_disk', mirrors = '0'}";
    let wipe = "{at_s = 6, action = 'wipe_disk', mirrors = '0'}";
    for (faults, missing_mbit) in [("", 10.0), (restore, 12.0), (wipe, 14.0)] {
        let ratio = compute_metric(&mut create_outage(faults), "catch_up_floor_ratio", "");
        assert_eq!(ratio, Some(3.5 / (missing_mbit / 5.0)), "{faults}");
    }
}

#[test]
fn failed_reads_lower_the_share_and_have_infinite_latency() {
    let mut fixture = create_outage("");
    assert_eq!(compute_metric(&mut fixture, "current_share", "until_s = 9"), Some(0.75));
    assert_eq!(compute_metric(&mut fixture, "worst_current_share", "until_s = 9"), Some(0.5));
    assert_eq!(compute_metric(&mut fixture, "current_read_p99_ms", ""), Some(f64::INFINITY));
    assert_eq!(compute_metric(&mut fixture, "current_read_p99_ms", "mirrors = '1'"), Some(250.0));
}

#[test]
fn saved_share_counts_ids_in_the_history() {
    let mut fixture = Fixture::with_updates("", |checkpoints| checkpoints[4].clear());
    assert_eq!(compute_metric(&mut fixture, "saved_share", "until_s = 10"), Some(0.9));
}

#[test]
fn checkpoint_gap_includes_a_stall_at_the_end() {
    let mut fixture = Fixture::new("");
    assert_eq!(compute_metric(&mut fixture, "checkpoint_gap_max_ms", ""), Some(1000.0));
    fixture.record.submissions.truncate(33);
    fixture.record.queries.truncate(0);
    assert_eq!(compute_metric(&mut fixture, "checkpoint_gap_max_ms", ""), Some(7000.0));
}

#[test]
fn byte_shares_allow_for_counters_that_restart() {
    let mut fixture = create_outage("");
    for (time_s, total, from_authorities) in [(4.0, 100, 100), (15.0, 200, 100), (16.0, 400, 100)] {
        fixture.add_status(time_s, None).received = ReceivedBytes {
            total,
            from_authorities,
            from_other_zones: total / 2,
            ..Default::default()
        };
    }
    assert_eq!(compute_metric(&mut fixture, "authority_byte_share", ""), Some(0.4));
    assert_eq!(compute_metric(&mut fixture, "authority_byte_share", "from_s = 10"), Some(0.25));
    assert_eq!(compute_metric(&mut fixture, "cross_zone_byte_share", ""), Some(0.5));
}

#[test]
fn progress_gap_is_the_longest_time_at_one_stored_checkpoint() {
    let mut fixture = Fixture::new("");
    for (time_s, stored_through) in [(1.0, 1), (2.0, 2), (3.0, 2), (4.5, 3), (5.0, 3)] {
        fixture.add_status(time_s, Some(stored_through));
    }
    for (until_s, expected_ms) in [(5.5, 2500.0), (8.0, 3500.0)] {
        let scope = format!("mirrors = '0'\nuntil_s = {until_s}");
        assert_eq!(compute_metric(&mut fixture, "progress_gap_max_ms", &scope), Some(expected_ms));
    }
}

#[test]
fn resource_metrics_cover_only_their_window() {
    let mut fixture = Fixture::new("");
    for (time_s, peak_rss_mib, egress_mbit) in [(0.0, 10.0, 0), (1.0, 90.0, 10), (2.0, 90.0, 12)] {
        let usage = ResourceUsage {
            rss_mib: 10.0,
            peak_rss_mib,
            cpu_s: time_s / 4.0,
            egress_bytes: Some(egress_mbit * 125_000),
            ..ResourceUsage::default()
        };
        fixture.record.resources.push(ResourceSample { node: AUTHORITY_0, time_s, usage });
    }
    assert_eq!(compute_metric(&mut fixture, "authority_cpu_mean_cores", ""), Some(0.25));
    let relative = "until_s = 1\nrelative_to_s = [1, 2]";
    assert_eq!(compute_metric(&mut fixture, "authority_egress_max_mbit_s", relative), Some(5.0));
    assert_eq!(compute_metric(&mut fixture, "authority_rss_max_mib", ""), Some(90.0));
    assert_eq!(compute_metric(&mut fixture, "authority_rss_max_mib", "from_s = 2"), Some(10.0));
    assert_eq!(compute_metric(&mut fixture, "authority_egress_max_mbit_s", ""), Some(6.0));
    assert_eq!(
        compute_metric(&mut fixture, "authority_egress_max_mbit_s", "from_s = 1"),
        Some(2.0)
    );
}

#[test]
fn expectation_without_samples_fails() {
    let mut fixture = Fixture::new("");
    assert_eq!(compute_metric(&mut fixture, "visible_p99_ms", ""), None);
    assert_eq!(create_report(&fixture).get_verdict(), Verdict::ExpectationMissed);
}

#[test]
fn attack_that_never_happened_fails() {
    let mut fixture = Fixture::new(BYZANTINE_AUTHORITY_3);
    assert_eq!(create_report(&fixture).get_verdict(), Verdict::ExpectationMissed);
    let mut counts = ActionCounts::default();
    counts.add_actions(Behavior::WrongBytes, ActionKind::AlteredChunks, 1);
    fixture.record.action_counts.insert(AUTHORITY_3, counts);
    assert_eq!(create_report(&fixture).get_verdict(), Verdict::Passed);
}

#[test]
fn proven_peers_are_counted_once() {
    let mut fixture = Fixture::new(BYZANTINE_AUTHORITY_3);
    fixture.add_evidence(AUTHORITY_3);
    fixture.add_evidence(AUTHORITY_3);
    assert_eq!(compute_metric(&mut fixture, "proven_peer_count", ""), Some(1.0));
    assert_eq!(compute_metric(&mut fixture, "proven_peer_count", "until_s = 4"), Some(0.0));
}

#[test]
fn html_report_escapes_the_name_and_marks_faults() {
    let mut fixture = create_outage("");
    fixture.scenario.name = "<script>".into();
    let (checker, report) = (fixture.create_checker(), create_report(&fixture));
    let summary = Summary {
        report: &report,
        product_binary: "quorumsync".as_ref(),
        genesis_path: "genesis.json".as_ref(),
    };
    let page = render_html(&summary, &create_charts(&checker, &Metrics::new(&checker, None)), 40.0)
        .unwrap();
    assert!(!page.contains("<script") && page.contains("&lt;script&gt;"));
    assert!(page.contains("<polyline") && page.contains("restart\n</text>"));
}

#[test]
fn time_behind_runs_from_the_first_unanswered_query_to_the_next_right_answer() {
    let mut fixture = create_outage("");
    assert_eq!(compute_metric(&mut fixture, "behind_max_ms", ""), Some(14_250.0));
    assert_eq!(compute_metric(&mut fixture, "behind_max_ms", "mirrors = '1'"), Some(250.0));
}

#[test]
fn time_to_sign_ends_at_the_first_signature_of_a_recent_checkpoint() {
    let mut fixture = create_outage("");
    for (time_s, signed_through) in [(15.5, 4), (17.5, 12), (20.5, 20), (22.5, 22)] {
        let status = fixture.add_status(time_s, None);
        status.node = quorumsync_types::AuthorityIndex(0).into();
        status.signed_through = Some(quorumsync_types::CheckpointNumber(signed_through));
    }
    for (authority, expected_s) in [(0, 5.5), (1, f64::INFINITY)] {
        let scope = format!("authorities = '{authority}'\nfrom_s = 15");
        assert_eq!(compute_metric(&mut fixture, "time_to_sign_max_s", &scope), Some(expected_s));
    }
}

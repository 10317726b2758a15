//! Parsing and validation of scenario files.

use std::collections::BTreeSet;

use proptest::prelude::*;
use quorumsync_harness::disk::list_files;
use quorumsync_harness::scenario::{Action, ClusterState, Scenario};

use crate::fixture::{MIRROR_0, MIRROR_1, parse_scenario};

pub const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

#[test]
fn shipped_scenarios_are_valid_with_any_line_ending() {
    for path in list_files(SCENARIO_DIRECTORY.as_ref()).unwrap() {
        let text = std::fs::read_to_string(&path).unwrap();
        for text in [format!("\u{feff}{}", text.replace('\n', "\r\n")), text] {
            Scenario::parse(&text).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
        }
    }
}

#[test]
fn errors_name_the_field_and_the_value() {
    for (lines, expected) in [
        ("colour = 1", "unknown field `colour`"),
        ("load = {sizes = [[100, 1]]}", "load.sizes: 100 is outside the range 256 to 4096"),
        ("load = {invalid_share = nan}", "load.invalid_share: NaN is outside"),
        ("load = {rate = [[5, 1], [2, 1]]}", "load.rate: from_s does not ascend"),
        ("queries = {mix = {}}", "queries.mix: no share is above 0"),
        ("fault = [{at_s = 1, action = 'melt'}]", "unknown variant `melt`"),
        ("fault = [{at_s = 1, action = 'kill'}]", "select authorities, mirrors or both"),
        ("fault = [{at_s = 41, action = 'heal'}]", "fault[0].at_s: 41 is outside"),
        (
            "fault = [{at_s = 1, action = 'heal', count = 1}]",
            "applies to corrupt_disk and corrupt_archive only",
        ),
        ("fault = [{at_s = 1, action = 'kill', mirrors = '2'}]", "index 2 is out of range"),
        ("fault = [{at_s = 1, action = 'kill', mirrors = '1-0'}]", "invalid selection \"1-0\""),
        ("fault = [{at_s = 1, action = 'wipe_disk', mirrors = '1'}]", "mirror-1 is not stopped"),
        ("expect = [{metric = 'saved_share'}]", "needs min, max or both"),
        ("expect = [{metric = 'saved_share', min = nan}]", "NaN is outside the range"),
        ("expect = [{metric = 'saved_share', floor_multiple = 1}]", "not to saved_share"),
        ("storage = [{mirrors = '2'}]", "storage[0].mirrors: index 2 is out of range"),
        ("machine = [{mirrors = '0', cores = 0}]", "machine[0].cores: 0 is outside"),
        ("slowdown = [{mirrors = '0'}]", "set it, disk_mb_s or fsync_ms"),
        ("slowdown = [{mirrors = '1', stolen_share = 0.5}]", "needs machine.cores for mirror-1"),
        (
            "slowdown = [{mirrors = 'all', fsync_ms = 1}, {mirrors = '1', from_s = 3, fsync_ms = 2}]",
            "slowdown[1].from_s: 3 lies within another slowdown of mirror-1",
        ),
        ("zone = [{name = 'a', rtt_ms = 200}]", "zone[0].rtt_ms: needs network.zone_rtt_ms"),
        ("zone = [{name = 'a', mirrors = 'all'}, {name = 'b', mirrors = '1'}]", "already in zone"),
    ] {
        let message = parse_scenario(lines).expect_err(lines).to_string();
        assert!(message.contains(expected), "{lines} gave {message}");
    }
}

#[test]
fn spread_fault_hits_nodes_at_even_steps() {
    let scenario =
        parse_scenario("fault = [{at_s = 4, action = 'kill', mirrors = 'ALL', spread_s = 6}]");
    let events: Vec<_> =
        scenario.unwrap().schedule.into_iter().map(|event| (event.at_s, event.nodes)).collect();
    assert_eq!(events, [(4.0, vec![MIRROR_0]), (7.0, vec![MIRROR_1])]);
}

#[test]
fn stream_rate_defaults_to_twice_the_equal_share() {
    let scenario = parse_scenario("load = {rate = [[0, 100], [5, 2000], [9, 0]]}").unwrap();
    assert_eq!(scenario.get_stream_rate(), 1000);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn random_faults_are_reproducible_and_leave_a_quorum(seed: u32) {
        let lines = format!("seed = {seed}\nrandom_faults = {{mean_gap_s = 1, max_outage_s = 1}}");
        let scenario = parse_scenario(&lines).unwrap();
        prop_assert_eq!(&scenario.schedule, &parse_scenario(&lines).unwrap().schedule);
        prop_assert_eq!(ClusterState::list_finally_live_nodes(&scenario).len(), 6);
        let actions: BTreeSet<Action> = scenario.schedule.iter().map(|event| event.action).collect();
        prop_assert!(actions.len() >= 5);
    }
}

#[test]
fn impossible_eras_are_refused() {
    for (lines, expected) in [
        ("era = [{at_s = 1, members = '0-4'}]", "era[0].members: 4 is outside"),
        ("era = [{at_s = 1, members = '0-2', standbys = '2'}]", "one is also a member"),
        ("era = [{at_s = 1, members = 'all', ready_count = 2}]", "era[0].ready_count: 2"),
        ("era = [{at_s = 1, members = '0-2'}, {at_s = 2, members = 'all'}]", "is 4, not 3"),
        ("leak_genesis_keys_at_s = 1", "the last era keeps a member of genesis"),
    ] {
        let error = parse_scenario(lines).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

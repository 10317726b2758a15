//! Scenarios on real processes.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use quorumsync_client::create_http_builder;
use quorumsync_node::Settings;
use quorumsync_types::read_unix_ms;
use serde_json::{Value, json};

use crate::sandbox::Sandbox;
use crate::scenario::SCENARIO_DIRECTORY;

const SMALL_SCENARIO: &str = "name = 'small'\ncluster = {authorities = 4, mirrors = 1}\n";

#[track_caller]
pub fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after the timeout");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn assert_scenario_passes(name: &str) {
    let mut sandbox = Sandbox::new();
    sandbox
        .run_harness(&fs::read_to_string(format!("{SCENARIO_DIRECTORY}/{name}.toml")).unwrap(), 0);
    let report = sandbox.read_report();
    assert!(
        report["checked_answers"].as_u64() > Some(0)
            && report["checked_receipts"].as_u64() > Some(0)
    );
}

#[test]
fn promises_hold_through_kills_and_pauses() {
    assert_scenario_passes("faults/kill-and-pause");
}

#[test]
fn promises_hold_while_the_whole_committee_is_replaced() {
    assert_scenario_passes("faults/committee-change");
}

#[test]
fn stale_answers_are_refused_and_faulty_relays_only_delay() {
    assert_scenario_passes("faults/relays");
}

#[test]
fn saved_updates_survive_power_loss_on_all_nodes() {
    assert_scenario_passes("faults/power-loss");
}

#[test]
fn watermark_survives_empty_and_old_disks() {
    assert_scenario_passes("faults/wipe-and-restore");
}

#[test]
fn corrupted_files_never_reach_an_answer() {
    assert_scenario_passes("faults/corruption");
}

#[test]
fn partitioned_mirrors_answer_behind() {
    assert_scenario_passes("faults/partition");
}

#[test]
fn authorities_and_mirrors_replace_stalled_connections() {
    assert_scenario_passes("faults/stalled-connections");
}

#[test]
fn servers_of_wrong_bytes_are_proven_faulty() {
    assert_scenario_passes("faults/wrong-bytes");
}

#[test]
fn flooding_stream_is_held_to_its_rate() {
    assert_scenario_passes("faults/flood");
}

#[test]
fn one_authority_runs_without_mirrors_or_load() {
    let scenario = "name = 'empty'\nduration_s = 1\ncluster = {authorities = 1, mirrors = 0}";
    Sandbox::new().run_harness(&format!("{scenario}\nload = {{rate = 0}}"), 0);
}

/// Returns the first of `port_count` consecutive ports, which the operating system cannot allocate.
fn find_free_ports(port_count: u16) -> u16 {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut candidates = std::iter::repeat_with(|| rand::random_range(10_000..30_000));
    candidates.find(|&first| (first..first + port_count).all(is_free)).unwrap()
}

#[tokio::main(flavor = "current_thread")]
async fn is_ready(http_address: SocketAddr) -> bool {
    let http = create_http_builder().no_proxy().build().unwrap();
    let reply = http.get(format!("http://{http_address}/readyz")).send().await;
    reply.is_ok_and(|reply| reply.status().is_success())
}

#[test]
fn hosts_run_one_scenario_together() {
    let mut sandbox = Sandbox::new();
    sandbox.write_scenario(&format!(
        "{SMALL_SCENARIO}duration_s = 3
        load = {{rate = 50}}
        network = {{node_mbit_s = 100}}
        byzantine = [{{behavior = 'silent', authorities = '3'}}]
        expect = [{{metric = 'saved_share', min = 1}},
                  {{metric = 'authority_egress_max_mbit_s', min = 0.01}}]"
    ));
    // --start-at precedes any knowledge of how long the start-up takes. Only a cluster that misses
    // it, and then does become ready, gets a later one.
    for start_delay_s in [12, 48, 192] {
        let (base_port, start_s) = (find_free_ports(32), read_unix_ms() / 1000 + start_delay_s);
        let [mut first_host, other_hosts @ ..] = [0, 1, 2].map(|index| {
            sandbox.start_harness(&format!(
                "--hosts 127.0.0.1,127.0.0.2,127.0.0.3 --host-index {index} --start-at {start_s} \
                 --base-port {base_port} --work-dir {start_s}/host-{index}"
            ))
        });
        let is_set_up = first_host.wait().unwrap().code() != Some(2);
        let output = sandbox.wait_for_harness(first_host, if is_set_up { 0 } else { 2 });
        if is_set_up {
            for host in other_hosts {
                sandbox.wait_for_harness(host, 0);
            }
            let report = fs::read(sandbox.get_path(&format!("{start_s}/host-0/report.json")));
            let report: Value = serde_json::from_slice(&report.unwrap()).unwrap();
            let mirror = &report["activity"]["mirrors"][0];
            assert_eq!(mirror["host_index"], 1);
            for gauge in ["received_mbit_s", "machine_cpu_cores"] {
                assert!(mirror["gauges"][gauge].as_f64() > Some(0.0), "{gauge}: {mirror}");
            }
            return;
        }
        assert!(output.contains("are not ready by the start of the load"), "{output}");
        let path = sandbox.get_path(&format!("{start_s}/host-1/cluster/mirror-0/settings.toml"));
        wait_until(|| Settings::load(&path).is_ok_and(|settings| is_ready(settings.http_address)));
        for mut host in other_hosts {
            host.kill().unwrap();
            host.wait().unwrap();
        }
    }
    panic!("the cluster missed every start time");
}

#[test]
fn proxy_processes_share_each_link_and_every_partition() {
    let mut sandbox = Sandbox::new();
    sandbox.write_scenario(
        "name = 'pool'
        duration_s = 10
        cluster = {authorities = 4, mirrors = 2}
        load = {rate = [[0, 500], [2, 0]]}
        network = {node_mbit_s = 100}
        link = [{mirrors = '0', mbit_s = 1}]
        fault = [{at_s = 0, action = 'partition', mirrors = '0'}, {at_s = 4, action = 'heal'}]
        expect = [{metric = 'current_share', mirrors = '0', from_s = 1, until_s = 4, max = 0}]",
    );
    let harness = sandbox.start_harness("--work-dir . --proxy-processes 4");
    sandbox.wait_for_harness(harness, 0);
    let mirror = &sandbox.read_report()["herds"][0]["mirrors"][0];
    let rate_mbit_s = mirror["gauges"]["received_mbit_s"].as_f64().unwrap();
    assert!(rate_mbit_s > 0.0 && rate_mbit_s < 1.2, "{mirror}");
}

#[test]
fn bad_file_exits_with_status_2() {
    let output = Sandbox::new().run_harness(&format!("{SMALL_SCENARIO}duration_s = -1"), 2);
    assert!(output.contains("scenario.toml: duration_s: -1 is outside"), "{output}");
}

#[test]
fn missed_expectation_exits_with_status_3() {
    let mut sandbox = Sandbox::new();
    let expectation = "expect = [{metric = 'proven_peer_count', min = 1}]";
    sandbox.run_harness(&format!("{SMALL_SCENARIO}duration_s = 1\n{expectation}"), 3);
    let report = sandbox.read_report();
    let [result] = &report["expectations"].as_array().unwrap()[..] else { panic!("{report}") };
    let fields = ["metric", "value", "min", "max", "passed"].map(|key| result.get(key).unwrap());
    assert_eq!(json!(fields), json!(["proven_peer_count", 0.0, 1.0, null, false]));
}

#[test]
fn nodes_do_not_outlive_a_killed_harness() {
    let sandbox = Sandbox::new();
    sandbox.write_scenario(&format!("{SMALL_SCENARIO}duration_s = 120"));
    let mut harness = sandbox.start_harness("--work-dir .");
    wait_until(|| sandbox.get_path("report.json").exists() && sandbox.count_processes() == 5);
    harness.kill().unwrap();
    harness.wait().unwrap();
    wait_until(|| sandbox.count_processes() == 0);
}

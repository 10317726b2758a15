//! A mirror whose boot clock misses a pause.

use std::{fs, time::Duration};

use quorumsync::testnet::Layout;
use quorumsync_client::{
    NodeClient,
    api::{Consistency, ErrorCode},
};
use quorumsync_types::{AccountId, ProblemKind, testing::TestLedger};
use tempfile::TempDir;

use crate::{
    fixture::{
        AUTHORITY, MIRROR, compile_preload_library, create_node_command, initialize_nodes,
        retry_while_behind, wait_for_problem, wait_for_status, wait_until_ready,
    },
    processes::NodeProcesses,
};

#[tokio::test]
async fn bounded_read_needs_a_new_probe_after_a_pause_that_only_the_wall_clock_shows() {
    let directory = TempDir::new().unwrap();
    let layout = Layout::create(directory.path(), TestLedger::new(5, 1, 100)).unwrap();
    let ([_, mirror_url], _ports) =
        initialize_nodes(&layout, [AUTHORITY, MIRROR].map(|node| (node, Default::default())));
    let trigger_path = directory.path().join("clock-step");
    let mut authority = create_node_command(&layout, AUTHORITY).spawn().unwrap();
    let _mirror = create_node_command(&layout, MIRROR)
        .env("LD_PRELOAD", compile_preload_library("clock_step", directory.path()))
        .env("CLOCK_STEP_PATH", &trigger_path)
        .spawn()
        .unwrap();
    wait_until_ready(&mirror_url).await;
    let mirror = NodeClient::new(mirror_url).unwrap();
    let read_balance = |hour_count| {
        mirror.get_balance(AccountId(1), Consistency::Bounded(Duration::from_hours(hour_count)))
    };

    authority.kill().await.unwrap();
    read_balance(1).await.unwrap();
    fs::write(trigger_path, "").unwrap();
    assert_eq!(read_balance(1).await.unwrap_err().code(), Some(ErrorCode::Behind));
    // The mirror may be a memory image, whose checkpoint is below one that it has reported.
    assert_eq!(read_balance(25).await.unwrap_err().code(), Some(ErrorCode::Behind));

    let _authority = create_node_command(&layout, AUTHORITY).spawn().unwrap();
    retry_while_behind(|| read_balance(1)).await;
}

#[tokio::test]
async fn backward_step_of_the_wall_clock_counts_against_the_bound_of_a_read() {
    let mut processes =
        NodeProcesses::create(TestLedger::new(5, 1, 100), &[(MIRROR, Default::default())]);
    processes.initialize_nodes();
    processes.start_nodes(&[AUTHORITY]);
    let trigger_path = processes.directory.path().join("clock-step");
    fs::write(&trigger_path, "").unwrap();
    let _mirror = create_node_command(&processes.layout, MIRROR)
        .env("LD_PRELOAD", compile_preload_library("clock_step", processes.directory.path()))
        .env("CLOCK_STEP_PATH", &trigger_path)
        .spawn()
        .unwrap();
    wait_for_status(&processes.urls[&MIRROR], |status| status.watermark.is_some()).await;
    let mirror = processes.connect_to(MIRROR);
    let read_balance = |hour_count| {
        mirror.get_balance(AccountId(1), Consistency::Bounded(Duration::from_hours(hour_count)))
    };

    processes.kill_nodes(&[AUTHORITY]).await;
    read_balance(1).await.unwrap();
    fs::remove_file(trigger_path).unwrap();
    assert_eq!(read_balance(1).await.unwrap_err().code(), Some(ErrorCode::Behind));
    read_balance(25).await.unwrap();
}

#[tokio::test]
async fn mirror_reports_its_wrong_clock_until_it_is_corrected() {
    let directory = TempDir::new().unwrap();
    let layout = Layout::create(directory.path(), TestLedger::new(5, 1, 100)).unwrap();
    let ([_, url], _ports) =
        initialize_nodes(&layout, [AUTHORITY, MIRROR].map(|node| (node, Default::default())));
    let trigger_path = directory.path().join("clock-step");
    fs::write(&trigger_path, "").unwrap();
    let _authority = create_node_command(&layout, AUTHORITY).spawn().unwrap();
    let _mirror = create_node_command(&layout, MIRROR)
        .env("LD_PRELOAD", compile_preload_library("clock_step", directory.path()))
        .env("CLOCK_STEP_PATH", &trigger_path)
        .spawn()
        .unwrap();
    wait_for_problem(&url, ProblemKind::ClockSkewed).await;
    fs::remove_file(trigger_path).unwrap();
    wait_for_status(&url, |status| {
        status.is_ready() && !status.has_problem(ProblemKind::ClockSkewed)
    })
    .await;
}

//! Commands and authorities whose wall clock is a day ahead.

use std::fs;

use quorumsync::testnet::Layout;
use quorumsync_types::{ProblemKind, read_unix_ms, testing::TestLedger};
use tempfile::TempDir;

use crate::fixture::{
    AUTHORITY, compile_preload_library, create_command, create_node_command, fetch_status_code,
    initialize_nodes, run_command, wait_for_problem, wait_until_ready,
};

#[test]
fn init_refuses_a_genesis_from_the_future() {
    let directory = TempDir::new().unwrap();
    let layout = Layout::create(directory.path(), TestLedger::new(5, 1, 100)).unwrap();
    initialize_nodes(&layout, [(AUTHORITY, Default::default())]);
    let settings_path = layout.get_settings_path(AUTHORITY);
    let data_directory = layout.get_data_directory(AUTHORITY);
    fs::remove_dir_all(&data_directory).unwrap();
    let genesis_path = layout.get_genesis_path();
    let mut genesis: serde_json::Value =
        serde_json::from_slice(&fs::read(&genesis_path).unwrap()).unwrap();
    genesis["timestamp_ms"] = (read_unix_ms() + 86_400_000).into();
    fs::write(genesis_path, genesis.to_string()).unwrap();

    let error = run_command(create_command("init --settings").arg(settings_path)).unwrap_err();
    assert!(error.contains("ahead of this machine's clock"), "{error}");
    assert!(!data_directory.exists());
}

#[tokio::test]
async fn authority_is_not_ready_while_certified_time_is_in_the_future() {
    let directory = TempDir::new().unwrap();
    let layout = Layout::create(directory.path(), TestLedger::new(5, 1, 100)).unwrap();
    let ([url], _ports) = initialize_nodes(&layout, [(AUTHORITY, Default::default())]);
    let trigger_path = directory.path().join("clock-step");
    fs::write(&trigger_path, "").unwrap();
    let _authority = create_node_command(&layout, AUTHORITY)
        .env("LD_PRELOAD", compile_preload_library("clock_step", directory.path()))
        .env("CLOCK_STEP_PATH", &trigger_path)
        .spawn()
        .unwrap();
    wait_until_ready(&url).await;

    fs::remove_file(trigger_path).unwrap();
    let detail = wait_for_problem(&url, ProblemKind::CertifiedTimeSkewed).await;
    assert!(detail.contains("ms ahead of"), "{detail}");
    assert_eq!(fetch_status_code(&url, "readyz").await, Some(503));
}

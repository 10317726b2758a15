use std::{fs, process::Stdio};

use quorumsync::testnet::{Layout, generate_load};
use quorumsync_client::Client;
use quorumsync_types::testing::TestLedger;
use tempfile::TempDir;
use tokio::time::timeout;

use crate::fixture::{
    AUTHORITY, MIRROR, TIMEOUT, compile_preload_library, create_node_command, initialize_nodes,
    wait_until_ready,
};

#[tokio::test]
async fn one_failed_fsync_of_any_log_stops_the_node_with_status_74() {
    let root = TempDir::new().unwrap();
    let (library_path, ledger) =
        (compile_preload_library("failed_fsync", root.path()), TestLedger::new(5, 1, 100));
    for (failing_node, other_node, log_name) in [
        (AUTHORITY, MIRROR, "signing"),
        (AUTHORITY, MIRROR, "pending"),
        (AUTHORITY, MIRROR, "consensus"),
        (AUTHORITY, MIRROR, "chunks"),
        (MIRROR, AUTHORITY, "chunks"),
        (MIRROR, AUTHORITY, "manifests"),
    ] {
        let directory = root.path().join(format!("{failing_node}-{log_name}"));
        let layout = Layout::create(&directory, ledger.clone()).unwrap();
        let ([authority_url, mirror_url], _ports) =
            initialize_nodes(&layout, [AUTHORITY, MIRROR].map(|node| (node, Default::default())));
        let [failing_process, _other_process] = [failing_node, other_node].map(|node| {
            let mut command = create_node_command(&layout, node);
            command.env("LD_PRELOAD", &library_path).stderr(Stdio::piped()).spawn().unwrap()
        });
        wait_until_ready(&mirror_url).await;

        let log_directory = layout.get_data_directory(failing_node).join(log_name);
        fs::write(log_directory.join("fail-fsync"), "").unwrap();
        let client = Client::new(&ledger.genesis, vec![authority_url]).unwrap();
        let output = tokio::select! {
            output = timeout(TIMEOUT, failing_process.wait_with_output()) => output,
            never = generate_load(&ledger, &client, 20) => never,
        };
        let output =
            output.unwrap_or_else(|_| panic!("{failing_node} survived in {log_name}")).unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(74), "{failing_node}, {log_name}: {log}");
        assert!(log.contains("fsync of "), "{log}");
    }
}

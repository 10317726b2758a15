//! A node whose standard error nobody reads.

use std::process::Stdio;

use quorumsync::testnet::Layout;
use quorumsync_client::NodeClient;
use quorumsync_node::Settings;
use quorumsync_types::{ProblemKind, testing::TestLedger};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::timeout,
};

use crate::fixture::{
    AUTHORITY, TIMEOUT, create_node_command, initialize_nodes, wait_for_problem, wait_for_status,
    wait_until_ready,
};

#[tokio::test]
async fn node_with_blocked_standard_error_progresses_counts_dropped_lines_and_exits() {
    let directory = TempDir::new().unwrap();
    let layout = Layout::create(directory.path(), TestLedger::new(5, 1, 100)).unwrap();
    let ([url], _ports) = initialize_nodes(&layout, [(AUTHORITY, Default::default())]);
    let mut command = create_node_command(&layout, AUTHORITY);
    let mut process =
        command.env("RUST_LOG", "quorumsync=debug").stderr(Stdio::piped()).spawn().unwrap();
    wait_until_ready(&url).await;

    let peer_address = Settings::load(&layout.get_settings_path(AUTHORITY)).unwrap().peer_address;
    let node = NodeClient::new(url.clone()).unwrap();
    let count_dropped_lines = async || node.get_status().await.unwrap().dropped_log_line_count;
    let overflow_log = async || {
        let initial_count = count_dropped_lines().await;
        while count_dropped_lines().await == initial_count {
            // Each failed handshake logs one line.
            for _ in 0..100 {
                let mut stream = TcpStream::connect(peer_address).await.unwrap();
                stream.shutdown().await.unwrap();
                stream.read_to_end(&mut Vec::new()).await.unwrap();
            }
        }
    };
    timeout(TIMEOUT, overflow_log()).await.expect("the node stopped accepting connections");
    wait_for_problem(&url, ProblemKind::LogOutputBlocked).await;
    let blocked_at = node.get_status().await.unwrap().stored_through;
    wait_for_status(&url, |status| status.stored_through > blocked_at.next()).await;

    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let read_notice =
        async { while !lines.next_line().await.unwrap().unwrap().contains("log lines dropped") {} };
    timeout(TIMEOUT, read_notice).await.expect("the log does not report the dropped lines");
    wait_for_status(&url, |status| !status.has_problem(ProblemKind::LogOutputBlocked)).await;

    timeout(TIMEOUT, overflow_log()).await.unwrap();
    kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(timeout(TIMEOUT, process.wait()).await.expect("the exit blocked").unwrap().success());
}

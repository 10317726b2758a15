use std::process::Stdio;

use axum::{Router, routing::get};
use quorumsync_client::api::StreamEvent;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpListener,
    process::Command,
    task::block_in_place,
};

use crate::fixture::{AUTHORITY, Cluster, MIRROR};

#[tokio::test(flavor = "multi_thread")]
async fn commands_pass_over_nodes_that_hang_lie_or_refuse() {
    let cluster = Cluster::start();
    let hung_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let lying_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mirrors = format!(
        "--mirror http://{},http://{},{},{}",
        hung_listener.local_addr().unwrap(),
        lying_listener.local_addr().unwrap(),
        cluster.get_url(AUTHORITY),
        cluster.get_url(MIRROR)
    );
    tokio::spawn(
        axum::serve(lying_listener, Router::new().fallback(async || "{}\n")).into_future(),
    );
    let run_read = |command: &str| {
        block_in_place(|| cluster.run_read(&format!("{command} --verify {mirrors}")))
    };

    let receipt =
        cluster.run_command("submit --key account-0.key --from 0 --to 1 --amount 5 --json");
    let receipt: serde_json::Value = serde_json::from_str(&receipt.unwrap()).unwrap();
    let (id, number) = (receipt["id"].as_str().unwrap(), receipt["checkpoint"].as_u64().unwrap());
    assert!(run_read("balance 1").ends_with("account 1: 1000000005\n"));
    assert!(run_read(&format!("update {id}")).ends_with("(verified): applied\n"));

    // It answers every check of its liveness, so only the proof of the 404 can end the read.
    let selective_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let selective_address = selective_listener.local_addr().unwrap();
    let router = Router::new().route("/v1/accounts/100/history", get(std::future::pending::<()>));
    tokio::spawn(axum::serve(selective_listener, router).into_future());
    let url = cluster.get_url(MIRROR);
    let arguments = format!("history 100 --verify --mirror http://{selective_address},{url}");
    let error = block_in_place(|| cluster.run_command(&arguments)).unwrap_err();
    assert!(error.contains("account 100 does not exist"), "{error}");

    let output = run_read(&format!("stream --from 1 --through {} --accounts 1,2", number + 1));
    let count_updates = |line| match serde_json::from_str(line).unwrap() {
        StreamEvent::Checkpoint(line) => (line.context.checkpoint.0, line.updates.len()),
        StreamEvent::Error(error) => panic!("{error}"),
    };
    let expected = (1..=number + 1).map(|other| (other, usize::from(other == number)));
    assert!(output.lines().map(count_updates).eq(expected), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_reports_an_empty_range_and_a_lasting_outage() {
    let mut cluster = Cluster::start();
    let error = cluster.run_command("stream --from 5 --through 3").unwrap_err();
    assert!(error.contains("--from 5 is after --through 3"), "{error}");

    cluster.interrupt();
    let mut command = Command::from(cluster.create_command("stream --from 7"));
    let mut child = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let line = lines.next_line().await.unwrap().unwrap();
    assert!(line.contains("retrying") && line.contains("checkpoint=7"), "{line}");
}

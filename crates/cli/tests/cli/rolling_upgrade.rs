//! This build and the next release in one cluster. `tests/next-release/run` builds that one.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use quorumsync_client::{Client, MirrorClient, api::Consistency};
use quorumsync_types::{testing::TestLedger, *};

use crate::{committee_change::Operator, fixture::*, processes::NodeProcesses};

/// Keeps this build's binary when the new rules begin.
const LATE_MIRROR: NodeId = NodeId::Mirror(MirrorId(2));
/// What the next release logs on a connection that has its further capability.
const CAPABILITY_MESSAGE: &str = "the peer has protocol version 8";
const CLIENT_COUNT: u64 = 8;

/// Saves a transfer and reads its effect until `is_stopped`. Panics at the first failed request.
async fn run_client(
    ledger: TestLedger,
    (client, mirrors): (Client, MirrorClient),
    payer: u64,
    is_stopped: Arc<AtomicBool>,
) -> u64 {
    let (eras, mut nonce) = (ledger.genesis.to_era_table(), 0);
    while !is_stopped.load(Ordering::Relaxed) {
        nonce += 1;
        let update = ledger.sign_update(create_update_id(payer, nonce), create_transfer(9, 1), b"");
        client.submit(&[update]).await.remove(0).unwrap();
        let accounts = [AccountId(payer)];
        let reply = mirrors.get_verified_balances(&accounts, Consistency::Current, &eras).await;
        assert_eq!(reply.unwrap().balances[0].balance.unwrap().0, testing::INITIAL_BALANCE - nonce);
    }
    nonce
}

/// `None` stands for this build.
async fn replace_binaries(processes: &mut NodeProcesses, nodes: &[NodeId], path: Option<&Path>) {
    processes.binary_path = path.map(Path::to_owned);
    for &node in nodes {
        processes.stop_node(node).await;
        processes.start_nodes(&[node]);
        wait_until_ready(&processes.urls[&node]).await;
        let version = wait_for_status(&processes.urls[&node], |_| true).await.version;
        assert_eq!(version == env!("CARGO_PKG_VERSION"), path.is_none(), "{node} has {version}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a second build: run `make test-upgrade`"]
async fn nodes_upgrade_and_roll_back_under_load_and_new_rules_start_at_an_agreed_checkpoint() {
    let path = PathBuf::from(std::env::var_os("QUORUMSYNC_NEXT_RELEASE").unwrap());
    let (next_release, mirrors) = (Some(path.as_path()), [MIRROR, NEW_MIRROR, LATE_MIRROR]);
    let mut operator = Operator::create(4, &mirrors);
    operator.processes.initialize_nodes();
    operator.start_nodes().await;
    let processes = &mut operator.processes;
    let (nodes, authorities) = (processes.list_nodes(), processes.list_authorities());
    for url in processes.urls.values() {
        wait_until_ready(url).await;
    }
    let (ledger, is_stopped) = (processes.layout.ledger(), Arc::new(AtomicBool::new(false)));
    let list_urls =
        |nodes: &[NodeId]| nodes.iter().map(|node| processes.urls[node].clone()).collect();
    let clients = Vec::from_iter((0..CLIENT_COUNT).map(|payer| {
        let client = Client::new(&ledger.genesis, list_urls(&authorities)).unwrap();
        let clients = (client, MirrorClient::new(list_urls(&mirrors)).unwrap());
        tokio::spawn(run_client(ledger.clone(), clients, payer, is_stopped.clone()))
    }));

    replace_binaries(processes, &authorities[..1], next_release).await;
    assert!(!processes.read_log(AUTHORITY).contains(CAPABILITY_MESSAGE));
    replace_binaries(processes, &nodes[1..], next_release).await;
    assert!(processes.read_log(AUTHORITY).contains(CAPABILITY_MESSAGE));
    replace_binaries(processes, &nodes, None).await;
    replace_binaries(processes, &[&mirrors[..2], &authorities[..3]].concat(), next_release).await;

    let next_version = MAX_RULES_VERSION + 1;
    let (name, _) = operator.propose_change(&format!("--rules-version {next_version}")).unwrap();
    (0..3).for_each(|index| drop(operator.approve_change(&name, index).unwrap()));
    let error = operator.run_command(&format!("era submit {name} --timeout 5s")).unwrap_err();
    assert!(error.contains("no new era after 5s") && error.contains("not ready: 3"), "{error}");
    replace_binaries(&mut operator.processes, &authorities[3..], next_release).await;
    let output = operator.run_command(&format!("era submit {name}")).unwrap();
    assert!(output.contains(&format!("rules version: {next_version}")), "{output}");

    let url = operator.processes.urls[&LATE_MIRROR].clone();
    wait_for_problem(&url, ProblemKind::UpgradeRequired).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let status = wait_for_status(&url, |_| true).await;
    assert_eq!(status.stored_through.next(), status.era.unwrap().first_checkpoint);
    assert_eq!((status.sync.forked_at, status.sync.counters.incidents), (None, 0));
    replace_binaries(&mut operator.processes, &[LATE_MIRROR], next_release).await;
    operator.read_current(LATE_MIRROR, status.stored_through.next()).await;

    is_stopped.store(true, Ordering::Relaxed);
    for client in clients {
        let request_count = client.await.unwrap();
        println!("{request_count} transfers and reads, none failed");
        assert!(request_count > 0);
    }
}

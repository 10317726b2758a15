use std::fs;

use futures::future::join_all;
use quorumsync::testnet::Layout;
use quorumsync_client::{Client, MirrorClient, NodeClient, api::*};
use quorumsync_node::StorageSettings;
use quorumsync_types::{testing::*, *};
use tempfile::TempDir;

use crate::fixture::{
    AUTHORITY, MIRROR, create_command, create_node_command, create_transfer, create_update_id,
    initialize_nodes, limit_to_one_http_thread, retry_while_behind, run_command, wait_until_ready,
};

const ACCOUNT_COUNT: u64 = 20_500;

#[tokio::test]
async fn all_balances_are_proven_at_one_checkpoint_while_the_ledger_advances() {
    let (directory, ledger) = (TempDir::new().unwrap(), TestLedger::new(1, 1, ACCOUNT_COUNT));
    let layout = Layout::create(directory.path(), ledger.clone()).unwrap();
    let nodes = [AUTHORITY, MIRROR];
    let ([authority_url, url], _ports) =
        initialize_nodes(&layout, nodes.map(|node| (node, StorageSettings::default())));
    let _processes = nodes.map(|node| create_node_command(&layout, node).spawn().unwrap());
    wait_until_ready(&url).await;
    let client = Client::new(&ledger.genesis, vec![authority_url]).unwrap();
    let mirrors = MirrorClient::new(vec![url.clone()]).unwrap();
    let accounts = Vec::from_iter((0..ACCOUNT_COUNT).map(AccountId));

    // The payer is in the first request, and the payee in the last.
    let mut numbers = Vec::new();
    for nonce in 0..3 {
        let operation = create_transfer(ACCOUNT_COUNT - 1, 1);
        let update = ledger.sign_update(create_update_id(0, nonce), operation, b"");
        let updates = [update];
        let read = || mirrors.get_verified_balances(&accounts, Consistency::Current, &ledger.eras);
        let (mut results, reply) = tokio::join!(client.submit(&updates), retry_while_behind(read));
        let sum: u64 = reply.balances.iter().map(|entry| entry.balance.unwrap().0).sum();
        assert_eq!(
            (sum, reply.context.consistency),
            (ledger.genesis.supply, ConsistencyLabel::Current)
        );
        numbers.push(results.remove(0).unwrap().checkpoint);
    }

    let last = Consistency::AtLeast(numbers[2]);
    retry_while_behind(|| mirrors.get_balances(&accounts, last)).await;
    let run_balance = |number| {
        let arguments = format!("balance 0-{} --as-of {number} --verify", ACCOUNT_COUNT - 1);
        let mut command = create_command(&format!("{arguments} --mirror {url} --genesis"));
        run_command(command.arg(directory.path().join("genesis.json")))
    };
    for (number, amount) in numbers.into_iter().zip(1..) {
        let output = run_balance(number).unwrap();
        let lines = Vec::from_iter(output.lines());
        assert!(lines[0].starts_with(&format!("verified at checkpoint {number},")), "{}", lines[0]);
        assert_eq!(lines[1], format!("account 0: {}", INITIAL_BALANCE - amount));
        let expected = format!("account {}: {}", ACCOUNT_COUNT - 1, INITIAL_BALANCE + amount);
        assert_eq!(lines[ACCOUNT_COUNT as usize..], [expected]);
    }
    assert!(run_balance(CheckpointNumber::GENESIS).unwrap_err().contains("0 is genesis"));
}

#[tokio::test]
async fn queued_reads_do_not_keep_evicted_states_in_memory() {
    let directory = TempDir::new().unwrap();
    let layout = Layout::create(directory.path(), TestLedger::new(1, 1, 400_000)).unwrap();
    let nodes = [AUTHORITY, MIRROR];
    let ([_, url], _ports) =
        initialize_nodes(&layout, nodes.map(|node| (node, StorageSettings::default())));
    limit_to_one_http_thread(&layout);
    let processes = nodes.map(|node| create_node_command(&layout, node).spawn().unwrap());
    wait_until_ready(&url).await;
    let mirror = NodeClient::new(url).unwrap();
    let at_least = Consistency::AtLeast(CheckpointNumber(10));
    retry_while_behind(|| mirror.get_balance(AccountId(0), at_least)).await;
    let read_peak_memory_mib = || {
        let status = fs::read_to_string(format!("/proc/{}/status", processes[1].id().unwrap()));
        let status = status.unwrap();
        let mut fields = status.split_whitespace().skip_while(|&field| field != "VmHWM:");
        fields.nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    let initial_mib = read_peak_memory_mib();

    // The batches occupy the read worker, and their replies have 140 MB. The states have 1 GB.
    let accounts = Vec::from_iter((0..1_000).map(|index| AccountId(index * 399)));
    let read_batch =
        |_| retry_while_behind(|| mirror.get_balances(&accounts, at_least.with_proof()));
    let read_past_balance = |index: u64| {
        let (mirror, as_of) = (&mirror, Consistency::AsOf(CheckpointNumber(1 + index % 10)));
        retry_while_behind(move || mirror.get_balance(AccountId(0), as_of.with_proof()))
    };
    tokio::join!(join_all((0..100).map(read_batch)), join_all((0..300).map(read_past_balance)));
    let growth_mib = read_peak_memory_mib() - initial_mib;
    assert!(growth_mib < 300, "the mirror's peak memory grew by {growth_mib} MiB");
}

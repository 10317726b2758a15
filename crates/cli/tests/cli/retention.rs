//! Pruning and the start from a snapshot, between real processes.

use std::time::{Duration, Instant};

use quorumsync::testnet::Layout;
use quorumsync_client::{Client, ClientError, NodeClient, api::*};
use quorumsync_node::StorageSettings;
use quorumsync_types::{testing::*, *};
use tempfile::TempDir;

use crate::fixture::{
    AUTHORITY, MIRROR, NEW_MIRROR, TIMEOUT, create_command, create_node_command, create_transfer,
    initialize_nodes, retry_while_behind, run_command, wait_until_ready,
};

/// Waits until `mirror` answers without checkpoint `number`, and returns its oldest checkpoint.
async fn wait_until_pruned(mirror: &NodeClient, number: CheckpointNumber) -> CheckpointNumber {
    let started_at = Instant::now();
    while started_at.elapsed() < TIMEOUT {
        if let Ok(reply) = mirror.get_balance(AccountId(2), Consistency::Current).await
            && let Some(oldest) = reply.context.oldest_checkpoint.filter(|&oldest| oldest > number)
        {
            return oldest;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    panic!("the mirror still holds checkpoint {number} after {TIMEOUT:?}");
}

#[tokio::test]
async fn mirrors_without_old_history_give_proven_balances_and_refuse_reads_of_that_history() {
    let (directory, ledger) = (TempDir::new().unwrap(), TestLedger::new(5, 1, 100));
    let layout = Layout::create(directory.path(), ledger.clone()).unwrap();
    let storage = StorageSettings { index_run_kib: 128, ..StorageSettings::default() };
    let nodes = [
        (AUTHORITY, storage.clone()),
        (MIRROR, StorageSettings { retention_s: 1.try_into().ok(), ..storage }),
        (NEW_MIRROR, StorageSettings { start_from_snapshot: true, ..storage }),
    ];
    let ([authority_url, mirror_urls @ ..], _ports) = initialize_nodes(&layout, nodes);
    let client = Client::new(&ledger.genesis, vec![authority_url.clone()]).unwrap();
    let _authority = create_node_command(&layout, AUTHORITY).spawn().unwrap();
    let save_transfer = async |nonce| {
        let update = ledger.sign_update(
            crate::fixture::create_update_id(1, nonce),
            create_transfer(2, 40),
            b"",
        );
        client.submit(&[update]).await.remove(0).unwrap()
    };
    let old = save_transfer(0).await;

    let mut processes = Vec::new();
    for (node, url) in [MIRROR, NEW_MIRROR].into_iter().zip(&mirror_urls) {
        let (mirror, mut process) = (
            NodeClient::new(url.clone()).unwrap(),
            create_node_command(&layout, node).spawn().unwrap(),
        );
        let oldest = wait_until_pruned(&mirror, old.checkpoint).await;
        process.kill().await.unwrap();
        processes.push(create_node_command(&layout, node).spawn().unwrap());
        assert!(wait_until_pruned(&mirror, CheckpointNumber::GENESIS).await >= oldest);

        let reply = retry_while_behind(|| {
            mirror.get_balance(AccountId(2), Consistency::AtLeast(oldest).with_proof())
        })
        .await;
        assert_eq!((reply.verify(&ledger.eras), reply.balance.0), (Ok(()), INITIAL_BALANCE + 40));
        for error in [
            mirror.get_update(old.id, Consistency::AtLeast(oldest)).await.unwrap_err(),
            mirror
                .get_balance(AccountId(2), Consistency::AsOf(old.checkpoint.previous()))
                .await
                .unwrap_err(),
            mirror.get_checkpoint(old.checkpoint).await.unwrap_err(),
        ] {
            let ClientError::Api(error) = error else { panic!("{error}") };
            assert!(
                error.code == ErrorCode::Pruned && error.oldest_checkpoint >= Some(oldest),
                "{error:?}"
            );
        }
    }
    let (new, mirror) = (save_transfer(1).await, NodeClient::new(mirror_urls[1].clone()).unwrap());
    let reply =
        retry_while_behind(|| mirror.get_update(new.id, Consistency::Current.with_proof())).await;
    assert_eq!(reply.verify(&ledger.eras).unwrap().checkpoint, new.checkpoint);

    let number = new.checkpoint;
    let sources = format!("{},{authority_url}", mirror_urls[1]);
    let mut command =
        create_command(&format!("verify {sources} --genesis genesis.json --through {number}"));
    assert!(run_command(command.current_dir(&directory)).unwrap().contains("\n2 updates"));
    for source in [mirror_urls[1].as_str(), "mirror-1/data"] {
        let run_verify = |options: &str| {
            let arguments = format!("verify {source} --genesis genesis.json --through {number}");
            run_command(create_command(&(arguments + options)).current_dir(&directory))
        };
        assert!(run_verify("").unwrap_err().contains("--from names a later checkpoint"));
        let output = run_verify(&format!(" --from {number}")).unwrap();
        assert!(output.contains("\n1 updates, 100 accounts"), "{output}");
        assert!(output.contains("repeats an ID of the pruned checkpoints"), "{output}");
    }
}

#[tokio::test]
async fn only_a_mirror_with_both_settings_skips_an_outage_longer_than_its_retention() {
    let (directory, ledger) = (TempDir::new().unwrap(), TestLedger::new(6, 1, 100));
    let layout = Layout::create(directory.path(), ledger.clone()).unwrap();
    let create_settings = |start_from_snapshot, retention_s: u32| StorageSettings {
        start_from_snapshot,
        retention_s: retention_s.try_into().ok(),
        index_run_kib: 128,
    };
    let skipping_mirror = NodeId::from(MirrorId(0));
    let nodes = [
        (AUTHORITY, create_settings(false, 0)),
        (skipping_mirror, create_settings(true, 1)),
        (MirrorId(1).into(), create_settings(true, 3600)),
        (MirrorId(2).into(), create_settings(true, 0)),
        (MirrorId(3).into(), create_settings(false, 1)),
    ];
    let ([authority_url, mirror_urls @ ..], _ports) = initialize_nodes(&layout, nodes.clone());
    let mirrors = nodes[1..].iter().map(|&(node, _)| node).zip(&mirror_urls);
    let client = Client::new(&ledger.genesis, vec![authority_url.clone()]).unwrap();
    let _authority = create_node_command(&layout, AUTHORITY).spawn().unwrap();
    let wait_for_checkpoint = async |number| {
        let authority = NodeClient::new(authority_url.clone()).unwrap();
        let poll_status = async {
            while !authority
                .get_status()
                .await
                .is_ok_and(|status| status.stored_through.0 >= number)
            {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll_status).await.unwrap();
    };
    wait_for_checkpoint(1).await;
    for (node, url) in mirrors.clone() {
        let mut process = create_node_command(&layout, node).spawn().unwrap();
        wait_until_ready(url).await;
        process.kill().await.unwrap();
    }

    let update =
        ledger.sign_update(crate::fixture::create_update_id(1, 0), create_transfer(2, 40), b"");
    let missed = client.submit(&[update]).await.remove(0).unwrap();
    // The authority takes a snapshot after every four checkpoints.
    wait_for_checkpoint(missed.checkpoint.0 + 20).await;

    for (node, url) in mirrors {
        let mut process = create_node_command(&layout, node).spawn().unwrap();
        wait_until_ready(url).await;
        let mirror = NodeClient::new(url.clone()).unwrap();
        let reply = retry_while_behind(|| {
            mirror.get_balance(AccountId(2), Consistency::Current.with_proof())
        })
        .await;
        assert_eq!((reply.verify(&ledger.eras), reply.balance.0), (Ok(()), INITIAL_BALANCE + 40));
        // The counters are published periodically, so only a change shows that they follow the reply.
        let get_counters = async || mirror.get_status().await.unwrap().sync.counters;
        let probe_count = get_counters().await.probes_sent;
        let poll_counters = async {
            while get_counters().await.probes_sent == probe_count {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll_counters).await.unwrap();
        let has_skipped = get_counters().await.update_bytes == 0;
        assert_eq!(has_skipped, node == skipping_mirror, "{node}");
        if has_skipped {
            let error = mirror.get_checkpoint(missed.checkpoint).await.unwrap_err();
            assert_eq!(error.code(), Some(ErrorCode::Pruned));
        }
        process.kill().await.unwrap();
    }
}

#[test]
fn an_authority_refuses_to_prune() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("settings.toml");
    std::fs::write(&path, "[storage]\nretention_s = 60\n").unwrap();
    let error = run_command(create_command("authority --settings").arg(path)).unwrap_err();
    assert!(error.contains("cannot set retention_s"), "{error}");
}

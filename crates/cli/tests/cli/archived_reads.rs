//! Clients' reads of checkpoints that a mirror holds only in its archive.

use std::{
    fs,
    path::{Path, PathBuf},
};

use quorumsync_client::{Client, api::*};
use quorumsync_types::{testing::TestLedger, *};
use serde_json::Value;

use crate::{
    archive::{add_directory_archive, edit_settings},
    fixture::*,
    processes::NodeProcesses,
    pruned_authorities::wait_until_pruned,
};

const MAX_TTL_MS: u64 = 6_000;

/// Returns the first line of the reply to `route`.
async fn fetch_line(processes: &NodeProcesses, node: NodeId, route: &str) -> Value {
    let url = processes.urls[&node].join(route).unwrap();
    let (mut response, mut line) = (reqwest::get(url).await.unwrap(), Vec::new());
    assert_eq!(response.status(), 200, "{route}: {:?}", response.text().await);
    while !line.contains(&b'\n')
        && let Some(bytes) = response.chunk().await.unwrap()
    {
        line.extend(bytes);
    }
    serde_json::from_slice(line.split(|&byte| byte == b'\n').next().unwrap()).unwrap()
}

async fn assert_equal_replies(processes: &NodeProcesses, route: &str) {
    let mut replies = Vec::new();
    for node in [MIRROR, NEW_MIRROR] {
        let mut reply = fetch_line(processes, node, route).await;
        // Nodes may hold different certificates.
        let fields = reply.as_object_mut().unwrap();
        fields.retain(|name, _| name != "proof" && name != "oldest_checkpoint");
        replies.push(reply);
    }
    assert_eq!(replies[0], replies[1], "{route}");
}

/// Returns the entries of all pages of a history, and checks their proofs if `query` asks for them.
async fn fetch_history(
    (processes, eras): (&NodeProcesses, &EraTable),
    node: NodeId,
    account: AccountId,
    mut query: HistoryQuery,
) -> Vec<HistoryRecord> {
    let (client, mut entries) = (processes.connect_to(node), Vec::new());
    loop {
        let page = match query.proof {
            true => retry_while_behind(|| client.get_verified_history(account, query, eras)).await,
            false => retry_while_behind(|| client.get_history(account, query)).await,
        };
        entries.extend(page.entries);
        if !page.has_more {
            return entries;
        }
        query.cursor = Some(page.next);
    }
}

fn remove_segments(path: &Path) {
    for entry in fs::read_dir(path.join("segments/00000000")).unwrap() {
        let _ = fs::remove_file(entry.unwrap().path());
    }
}

/// Removes the one segment that holds checkpoint `number`.
fn remove_segment(path: &Path, number: CheckpointNumber) {
    let entries = fs::read_dir(path.join("segments/00000000")).unwrap();
    let (matching_paths, other_paths): (Vec<_>, Vec<_>) =
        entries.map(|entry| entry.unwrap().path()).partition(|path| {
            let (first, last) =
                path.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap();
            (first.parse::<u64>().unwrap()..=last.parse().unwrap()).contains(&number.0)
        });
    assert!(matching_paths.len() == 1 && !other_paths.is_empty(), "{matching_paths:?}");
    fs::remove_file(&matching_paths[0]).unwrap();
}

/// Returns the status code of the first page of a history that fails, or 200 if none does.
async fn fetch_history_status_code(processes: &NodeProcesses, account: u64, order: &str) -> u16 {
    let route = format!("/v1/accounts/{account}/history?at_least=1&order={order}");
    let mut page_route = route.clone();
    loop {
        let reply = reqwest::get(processes.urls[&MIRROR].join(&page_route).unwrap()).await.unwrap();
        if reply.status() != 200 {
            return reply.status().as_u16();
        }
        let page: Value = serde_json::from_slice(&reply.bytes().await.unwrap()).unwrap();
        if !page["has_more"].as_bool().unwrap() {
            return 200;
        }
        page_route = format!("{route}&cursor={}", page["next"].as_str().unwrap());
    }
}

/// Adds a snapshot to the archive at `path` that has a valid certificate, in which every balance is 0.
fn forge_snapshot(ledger: &TestLedger, path: &Path, header: CheckpointHeader) {
    let account_count = ledger.genesis.account_count;
    let (balances, bytes) =
        (vec![0; account_count as usize], vec![0u8; 8 * account_count as usize]);
    let state_root =
        compute_state_root(compute_balances_root(&balances), ledger.genesis.keys_digest);
    let header = CheckpointHeader { account_count, state_root, ..header };
    let mut digests = SnapshotDigests::new(&ledger.genesis);
    digests.add_part(&header, SnapshotPart::Balances(0), &bytes);
    let checkpoint = CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(header) };
    let prefix = format!("{}/snapshots/00000000/{:012}", path.display(), header.number.0);
    fs::create_dir_all(&prefix).unwrap();
    fs::write(format!("{prefix}/000000.parts"), encode(&bytes)).unwrap();
    fs::write(format!("{prefix}.offer"), encode(&SnapshotOffer { checkpoint, digests })).unwrap();
}

/// [`MIRROR`] prunes into the archive whose path is returned, and [`NEW_MIRROR`] keeps all history.
async fn start_pruned_and_full_mirror() -> (TestLedger, NodeProcesses, PathBuf) {
    let parameters = Parameters { max_ttl_ms: MAX_TTL_MS, ..Parameters::default() };
    let ledger = TestLedger::with_parameters(9, 1, 100, parameters).unwrap();
    let mirrors = [MIRROR, NEW_MIRROR].map(|node| (node, Default::default()));
    let mut processes = NodeProcesses::create(ledger.clone(), &mirrors);
    let path = add_directory_archive(&processes, MIRROR);
    fs::create_dir(&path).unwrap();
    edit_settings(&processes, MIRROR, |settings| {
        (settings.storage.index_run_kib, settings.storage.retention_s) = (128, 1.try_into().ok());
    });
    processes.initialize_nodes();
    processes.start_nodes(&processes.list_nodes());
    processes.wait_until_active(&[AUTHORITY]).await;
    (ledger, processes, path)
}

#[tokio::test]
async fn pruned_balances_and_account_histories_equal_those_of_a_mirror_with_all_history() {
    let (ledger, mut processes, path) = start_pruned_and_full_mirror().await;
    let client = Client::new(&ledger.genesis, vec![processes.urls[&AUTHORITY].clone()]).unwrap();
    let (registrar, eras, mut numbers) = (ledger.genesis.registrar, &ledger.eras, vec![0]);
    for round in 0..6 {
        // Some fail, pay their payer, or pay an account of this or an earlier round.
        let mut operations = Vec::from_iter((0..400).map(|index| {
            let amount = if index % 7 == 0 { u64::MAX } else { 1 + index };
            (
                AccountId(index % 40),
                create_transfer([1, 2, 100, 103, 50][index as usize % 5], amount),
            )
        }));
        operations.push((registrar, Operation::OpenAccount { key: PublicKey([round; 32]) }));
        let expires_at_ms = read_unix_ms() + MAX_TTL_MS;
        let updates = operations.into_iter().zip(0..).map(|((payer, operation), nonce)| {
            ledger.sign_update(UpdateId { expires_at_ms, payer, nonce }, operation, &[7; 1_500])
        });
        let receipts = client.submit(&Vec::from_iter(updates)).await;
        numbers.extend(receipts.into_iter().map(|receipt| receipt.unwrap().checkpoint.0).max());
    }
    let last = CheckpointNumber(numbers[6]);
    wait_until_pruned(&processes, &[MIRROR], last.next()).await;
    for node in [MIRROR, NEW_MIRROR] {
        wait_for_status(&processes.urls[&node], |status| status.watermark > Some(last)).await;
    }

    // The keys of a closed era can certify such a snapshot.
    let manifest =
        processes.connect_to(NEW_MIRROR).get_checkpoint(CheckpointNumber(numbers[3])).await;
    forge_snapshot(&ledger, &path, manifest.unwrap().verify(eras).unwrap().header);

    // The state moves in both directions.
    let (accounts, mirror) =
        (Vec::from_iter((0..110).map(AccountId)), processes.connect_to(MIRROR));
    for number in [3, 6, 1, 0, 5, 2, 4].map(|index| CheckpointNumber(numbers[index])) {
        let (consistency, reference) =
            (Consistency::AsOf(number), processes.connect_to(NEW_MIRROR));
        let expected = reference.get_balances(&accounts, consistency).await.unwrap();
        let actual = mirror.get_balances(&accounts, consistency).await.unwrap();
        assert_eq!(actual.balances, expected.balances, "checkpoint {number}");
        if number != CheckpointNumber::GENESIS {
            let proven = mirror.get_verified_balances(&accounts, consistency, eras).await.unwrap();
            assert_eq!(proven.balances, expected.balances, "checkpoint {number}");
            let time_ms = proven.context.timestamp_ms;
            assert_equal_replies(&processes, &format!("/v1/accounts/1/balance?at={time_ms}")).await;
        }
    }

    for (account, limit, proof) in
        [(1, 150, false), (3, 7, true), (103, 1_000, false), (99, 1, false)]
    {
        for order in [HistoryOrder::Desc, HistoryOrder::Asc] {
            let (limit, order, account) = (Some(limit), Some(order), AccountId(account));
            let query = HistoryQuery { limit, order, proof, ..HistoryQuery::default() };
            let expected = fetch_history((&processes, eras), NEW_MIRROR, account, query).await;
            assert_eq!(expected.is_empty(), account == AccountId(99));
            let actual = fetch_history((&processes, eras), MIRROR, account, query).await;
            assert_eq!(actual, expected, "account {account} in order {order:?}");
        }
    }

    // A lost segment is never taken for one without entries. The restart empties the mirror's caches.
    let entries =
        fetch_history((&processes, eras), NEW_MIRROR, AccountId(1), HistoryQuery::default()).await;
    processes.kill_nodes(&[MIRROR]).await;
    processes.start_nodes(&[MIRROR]);
    wait_for_status(&processes.urls[&MIRROR], |status| status.watermark > Some(last)).await;
    processes.kill_nodes(&[AUTHORITY]).await;
    remove_segment(&path, entries[entries.len() / 2].update.checkpoint);
    // A page of account 99 has no entries, so it fails in the scan and not in the replay of a balance.
    for (account, order) in [(1, "desc"), (1, "asc"), (99, "desc"), (99, "asc")] {
        let status_code = fetch_history_status_code(&processes, account, order).await;
        assert_eq!(status_code, 410, "account {account} in order {order}");
    }
    remove_segments(&path);
    let url = &processes.urls[&MIRROR];
    assert_eq!(fetch_status_code(url, "/v1/accounts/99/history?at_least=1").await, Some(410));
}

#[tokio::test]
async fn pruned_mirror_answers_from_its_archive_like_one_with_all_history() {
    let (ledger, mut processes, path) = start_pruned_and_full_mirror().await;
    let eras = &ledger.eras;

    // The updates fill several chunks, and those to account 100 fail.
    let client = Client::new(&ledger.genesis, vec![processes.urls[&AUTHORITY].clone()]).unwrap();
    let expires_at_ms = read_unix_ms() + MAX_TTL_MS;
    let create_id = |payer, nonce| UpdateId { expires_at_ms, payer: AccountId(payer), nonce };
    let updates = Vec::from_iter((0..100).map(|payer| {
        ledger.sign_update(create_id(payer, 0), create_transfer(99 + payer % 2, 1), &[7; 3_500])
    }));
    let number = client.submit(&updates).await.remove(90).unwrap().checkpoint;
    let (saved_id, absent_id) = (create_id(90, 0), create_id(90, 1));
    let authority = processes.connect_to(AUTHORITY);
    let mut last = number;
    while authority.get_checkpoint(last).await.unwrap().header.timestamp_ms <= expires_at_ms {
        last = last.next();
        wait_for_status(&processes.urls[&AUTHORITY], |status| status.stored_through >= last).await;
    }
    wait_until_pruned(&processes, &[MIRROR], last.next()).await;
    for node in [MIRROR, NEW_MIRROR] {
        wait_for_status(&processes.urls[&node], |status| status.watermark > Some(last)).await;
    }

    let time_ms = authority.get_checkpoint(number).await.unwrap().header.timestamp_ms;
    let stream_route = format!("/v1/checkpoints/stream?from={number}&proof=true");
    let filtered_route = format!("{stream_route}&accounts=90,99");
    for route in [
        format!("/v1/checkpoints/{number}"),
        format!("/v1/updates/{saved_id}?at={time_ms}"),
        format!("/v1/updates/{saved_id}?as_of={}", number.previous()),
        format!("/v1/updates/{absent_id}?as_of={last}"),
        stream_route.clone(),
        filtered_route.clone(),
    ] {
        assert_equal_replies(&processes, &route).await;
    }
    for route in [&stream_route, &filtered_route] {
        let line = fetch_line(&processes, MIRROR, route).await;
        let line: CheckpointUpdates = serde_json::from_value(line).unwrap();
        assert_eq!(line.verify(eras).unwrap().number, number);
        assert!(line.updates.iter().any(|record| record.id == saved_id));
    }
    let mirror = processes.connect_to(MIRROR);
    for (id, expected) in [(saved_id, UpdateStatus::Saved), (absent_id, UpdateStatus::Expired)] {
        let read = || mirror.get_verified_update(id, Consistency::AtLeast(last), eras);
        assert_eq!(retry_while_behind(read).await.status, expected);
    }
    let manifest = mirror.get_checkpoint(number).await.unwrap().verify(eras).unwrap();
    for (position, descriptor) in manifest.positions() {
        let bytes = mirror.get_chunk(position).await.unwrap();
        assert_eq!(ChunkDigest::compute(&bytes), descriptor.digest);
    }

    // A lost segment is never taken for an absent update.
    let (url, route) = (processes.urls[&MIRROR].clone(), format!("/v1/updates/{saved_id}"));
    let before = mirror.get_status().await.unwrap().http.counters;
    processes.kill_nodes(&[AUTHORITY]).await;
    remove_segments(&path);
    let route = format!("{route}?at_least=1");
    assert_eq!(fetch_status_code(&url, &route).await, Some(410));
    let after = mirror.get_status().await.unwrap().http.counters;
    assert_eq!(after.requests, before.requests + 2);
    assert_eq!(after.client_errors, before.client_errors + 1);
    assert!(after.request_time_us > before.request_time_us);
}

#[tokio::test]
async fn pruned_reads_are_unavailable_exactly_while_the_archive_is() {
    let (ledger, processes, path) = start_pruned_and_full_mirror().await;
    let client = Client::new(&ledger.genesis, vec![processes.urls[&AUTHORITY].clone()]).unwrap();
    let id = UpdateId { expires_at_ms: read_unix_ms() + MAX_TTL_MS, payer: AccountId(1), nonce: 0 };
    let update = ledger.sign_update(id, create_transfer(2, 1), &[]);
    let number = client.submit(&[update]).await.remove(0).unwrap().checkpoint;
    wait_until_pruned(&processes, &[MIRROR], CheckpointNumber(number.0 + 2)).await;
    wait_for_status(&processes.urls[&MIRROR], |status| {
        let has_snapshot = |archive: &ArchiveStatus| archive.counters.snapshots_written > 0;
        status.watermark > Some(number) && status.archive.as_ref().is_some_and(has_snapshot)
    })
    .await;
    let assert_status_codes = async |expected: u16| {
        for route in [
            format!("/v1/accounts/1/balance?as_of={number}"),
            format!("/v1/checkpoints/{number}/chunks/0"),
            format!("/v1/updates/{id}?as_of={number}"),
            "/v1/accounts/1/history?at_least=1&order=asc".into(),
        ] {
            let status_code = fetch_status_code(&processes.urls[&MIRROR], &route).await;
            assert_eq!(status_code, Some(expected), "{route}");
        }
    };

    let detached_path = path.with_extension("detached");
    fs::rename(&path, &detached_path).unwrap();
    assert_status_codes(503).await;
    // With a file in place of the directory, accesses fail with another error than a missing object.
    fs::write(&path, []).unwrap();
    assert_status_codes(503).await;
    fs::remove_file(&path).unwrap();
    fs::rename(&detached_path, &path).unwrap();
    assert_status_codes(200).await;
}

//! Reads of old balances that end at a snapshot, compared with the naive ledger.

use std::{
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use quorumsync_storage::{
    Corruption, FileSystem, FlushTarget, MemoryFileSystem, StorageError, file_system::OpenMode,
};
use quorumsync_types::{AccountId, CheckpointNumber, SnapshotPart};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    ALL_CORRUPTIONS,
    history::{History, Shape},
    node::Node,
    observed::open_observed_directory,
    open_directory,
};

/// Accounts with high numbers stay dormant for hundreds of checkpoints.
const SHAPE: Shape = Shape {
    account_count: 200,
    checkpoint_count: 700,
    max_update_count: 2,
    max_memo_bytes: 20,
    window_length: 10,
};
/// One run per checkpoint, so that a snapshot is kept for about every 64 checkpoints.
const RUN_BYTES: u64 = 1 << 15;

fn open_node<'a>(disk: &MemoryFileSystem, history: &'a History) -> Node<'a> {
    let directory = open_directory(disk, history.ledger.eras.ledger_id()).unwrap();
    Node::open_with_run_bytes(&directory, history, RUN_BYTES).unwrap()
}

fn open_synced_node<'a>(disk: &MemoryFileSystem, history: &'a History) -> Node<'a> {
    let mut node = open_node(disk, history);
    node.sync_all().unwrap();
    node
}

fn list_snapshots(disk: &MemoryFileSystem) -> Vec<String> {
    disk.list_files().into_iter().filter(|path| path.ends_with(".snapshot")).collect()
}

fn parse_snapshot_number(path: &str) -> CheckpointNumber {
    CheckpointNumber(path.trim_matches(|char: char| !char.is_ascii_digit()).parse().unwrap())
}

fn get_expected_balances(
    history: &History,
    number: u64,
    accounts: &[AccountId],
) -> Vec<Option<u64>> {
    let balances = &history.balances[number as usize];
    accounts.iter().map(|account| balances.get(account.0 as usize).copied()).collect()
}

#[track_caller]
fn assert_balances_match(node: &Node<'_>, number: u64, accounts: &[AccountId]) {
    let read = node.reader.read_balances_as_of(CheckpointNumber(number), accounts).unwrap();
    let expected = get_expected_balances(node.history, number, accounts);
    assert_eq!((read.header.number.0, read.balances), (number, expected));
}

#[test]
fn balances_are_proven_at_every_checkpoint() {
    let history = History::generate(1, SHAPE);
    let accounts = list_accounts(&history);
    // With the larger runs, checkpoints lie within runs and in the index in memory.
    for run_bytes in [RUN_BYTES, 9 * RUN_BYTES] {
        let disk = MemoryFileSystem::new(1);
        let directory = open_directory(&disk, history.ledger.eras.ledger_id()).unwrap();
        let mut node = Node::open_with_run_bytes(&directory, &history, run_bytes).unwrap();
        node.sync_all().unwrap();
        let last = node.reader.get_stored_through();
        for number in 1..=last.0 {
            let state = node.reader.read_past_state(CheckpointNumber(number)).unwrap();
            let (read, proof) = state.prove_balances(&accounts);
            let expected = get_expected_balances(&history, number, &accounts);
            assert_eq!((read.header.number.0, &read.balances), (number, &expected));
            assert_eq!(proof.verify(&history.ledger.eras, &accounts), Ok((read.header, expected)));
        }
        let result = node.reader.read_past_state(last.next());
        assert!(matches!(result, Err(StorageError::NotStored { .. })));
    }
}

/// Includes accounts that are opened later or never.
fn list_accounts(history: &History) -> Vec<AccountId> {
    (0..=history.balances.last().unwrap().len() as u64).map(AccountId).collect()
}

#[test]
fn old_balances_match_the_model_through_pruning_restarts_and_damaged_snapshots() {
    for seed in 0..6 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let retention_ms = (seed % 2 == 1).then_some(100_000);
        let history = History { retention_ms, ..History::generate(seed, SHAPE) };
        let (disk, all_accounts) = (MemoryFileSystem::new(seed), list_accounts(&history));
        let snapshot_open_count = Arc::new(AtomicUsize::new(0));
        let open_counting_node = || {
            let count = snapshot_open_count.clone();
            let directory = open_observed_directory(&disk, &history, move |path, _| {
                count.fetch_add(path.ends_with(".snapshot").into(), Ordering::Relaxed);
            });
            Node::open_with_run_bytes(&directory, &history, RUN_BYTES).unwrap()
        };
        let (mut node, mut snapshot_read_count) = (open_counting_node(), 0);
        for last in (50..=700).step_by(50) {
            node.sync_through(CheckpointNumber(last)).unwrap();
            let paths = list_snapshots(&disk);
            if let Some(path) = paths[..paths.len() - 1].choose(&mut random)
                && random.random_ratio(1, 3)
            {
                disk.corrupt_file(path, *ALL_CORRUPTIONS.choose(&mut random).unwrap()).unwrap();
            }
            if random.random_ratio(1, 4) {
                drop(node);
                disk.lose_power();
                node = open_counting_node();
                node.sync_through(CheckpointNumber(last)).unwrap();
            }
            let base = node.reader.get_pruned_through().0;
            let snapshot_numbers = paths.iter().map(|path| parse_snapshot_number(path).0);
            let mut numbers = vec![base, last];
            numbers.extend(snapshot_numbers.flat_map(|number| number - 1..=number + 1));
            numbers.extend((0..10).map(|_| random.random_range(base..=last)));
            for number in numbers.into_iter().filter(|number| (base..=last).contains(number)) {
                let account_count = *[1, 5, 5, 100].choose(&mut random).unwrap();
                let choose_account = |_| *all_accounts.choose(&mut random).unwrap();
                let accounts: Vec<_> = (0..account_count).map(choose_account).collect();
                snapshot_open_count.store(0, Ordering::Relaxed);
                assert_balances_match(&node, number, &accounts);
                snapshot_read_count += snapshot_open_count.load(Ordering::Relaxed).min(1);
            }
        }
        assert!(snapshot_read_count > 50, "seed {seed}: {snapshot_read_count} used a snapshot");
        let base = node.reader.get_pruned_through();
        assert_eq!(base.0 > 200, retention_ms.is_some(), "seed {seed}: the base is {base}");
    }
}

#[test]
fn old_balances_come_from_every_part_of_a_large_snapshot() {
    // The parts have 32,768 balances. A snapshot is kept for every 128 MiB of replay cost.
    let shape =
        Shape { account_count: 33_000, checkpoint_count: 8_400, window_length: 200, ..SHAPE };
    let (history, disk) = (History::generate(1, shape), MemoryFileSystem::new(1));
    let directory = open_directory(&disk, history.ledger.eras.ledger_id()).unwrap();
    let mut node = Node::open_with_run_bytes(&directory, &history, 50 * RUN_BYTES).unwrap();
    node.sync_all().unwrap();
    let last_run = disk.list_files().into_iter().rfind(|path| path.ends_with(".run")).unwrap();
    disk.corrupt_file(&last_run, Corruption::Delete).unwrap();
    let accounts = list_accounts(&history);
    assert_balances_match(&node, parse_snapshot_number(&list_snapshots(&disk)[0]).0 - 1, &accounts);
}

#[test]
fn a_search_that_pruning_overtakes_gives_no_wrong_balance() {
    let history = History { retention_ms: Some(100_000), ..History::generate(1, SHAPE) };
    let (disk, accounts) = (MemoryFileSystem::new(1), list_accounts(&history));
    let mut node = open_node(&disk, &history);
    node.sync_through(CheckpointNumber(400)).unwrap();
    let start_search = |number| {
        let step = node.reader.start_balance_search(CheckpointNumber(number), &accounts).unwrap();
        Some((number, step.continue_value()?))
    };
    let numbers = (node.reader.get_pruned_through().0..400).step_by(7);
    let searches: Vec<_> = numbers.filter_map(start_search).collect();
    node.sync_through(CheckpointNumber(550)).unwrap();
    let flusher = node.writer.get_flusher();
    while flusher.is_flush_due(FlushTarget::ObsoleteFiles) {
        flusher.flush(FlushTarget::ObsoleteFiles).unwrap();
    }
    let (mut answer_count, mut refusal_count) = (0, 0);
    for (number, search) in searches {
        let mut step = node.reader.continue_balance_search(search);
        while let Ok(ControlFlow::Continue(search)) = step {
            step = node.reader.continue_balance_search(search);
        }
        match step.map(ControlFlow::break_value) {
            Err(StorageError::Pruned { through }) if through.0 > number => refusal_count += 1,
            result => {
                let expected = get_expected_balances(&history, number, &accounts);
                assert_eq!(result.unwrap().unwrap().balances, expected);
                answer_count += 1;
            }
        }
    }
    assert!(answer_count > 0 && refusal_count > 0, "{answer_count}, {refusal_count}");
}

#[test]
fn a_balance_that_changes_in_a_verified_snapshot_is_not_returned() {
    let history = History::generate(2, Shape { checkpoint_count: 200, ..SHAPE });
    let (disk, accounts) = (MemoryFileSystem::new(2), list_accounts(&history));
    let node = open_synced_node(&disk, &history);
    assert_balances_match(&node, 1, &accounts);
    let file = disk.open_file(&list_snapshots(&disk)[0], OpenMode::Write).unwrap();
    file.write_at(1_000, &[1; 400]).unwrap();
    assert_balances_match(&node, 1, &accounts);
}

#[test]
fn a_snapshot_of_another_branch_gives_no_balance() {
    let [history, branch] = [2, 3].map(|max_update_count| {
        History::generate(3, Shape { checkpoint_count: 200, max_update_count, ..SHAPE })
    });
    let [disk, branch_disk] = [3, 4].map(MemoryFileSystem::new);
    open_synced_node(&disk, &history);
    open_synced_node(&branch_disk, &branch);
    let path = &list_snapshots(&branch_disk)[0];
    let number = parse_snapshot_number(path).0 as usize;
    assert!(history.balances[number] != branch.balances[number]);
    let source = branch_disk.open_file(path, OpenMode::Read).unwrap();
    let bytes = source.read_range(0, source.get_length().unwrap() as usize).unwrap();
    disk.open_file(path, OpenMode::Truncate).unwrap().write_at(0, &bytes).unwrap();
    assert_balances_match(&open_node(&disk, &history), 1, &list_accounts(&history));
}

#[test]
fn one_snapshot_per_interval_is_kept_and_peers_get_only_the_newest_twelve() {
    let shape = Shape { checkpoint_count: 1_000, max_update_count: 0, ..SHAPE };
    let (history, disk) = (History::generate(4, shape), MemoryFileSystem::new(4));
    let node = open_synced_node(&disk, &history);
    let numbers =
        Vec::from_iter(list_snapshots(&disk).iter().map(|path| parse_snapshot_number(path)));
    let expected = (64..1_000).step_by(64).chain([999, 1_000]).map(CheckpointNumber);
    assert_eq!(numbers, Vec::from_iter(expected));
    for (index, &number) in numbers.iter().rev().enumerate() {
        let part = node.reader.read_snapshot_part(number, SnapshotPart::Balances(0)).unwrap();
        assert_eq!(part.is_some(), index < 12, "snapshot {number}");
    }
}

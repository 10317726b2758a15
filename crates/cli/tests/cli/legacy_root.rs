//! A ledger in which a release certified legacy state roots, and then could not start again.
//! `tests/released/generate-legacy-root` describes its history.

use std::{fs, sync::Arc};

use quorumsync_client::api::Consistency;
use quorumsync_node::StorageSettings;
use quorumsync_storage::{
    DataDirectory, DiskFileSystem, OfflineStore, StoreOptions, StoreReader, StoreWriter, open_store,
};
use quorumsync_types::{testing::*, *};

use crate::{
    fixture::{
        AUTHORITY, MIRROR, create_command, retry_while_behind, run_command, wait_for_status,
        wait_until_ready,
    },
    processes::{NodeProcesses, replace_directory},
    released_data::{PRUNED_MIRROR, extract_archive},
};

const EMPTY_MIRROR: NodeId = NodeId::Mirror(MirrorId(2));
const SNAPSHOT_MIRROR: NodeId = NodeId::Mirror(MirrorId(3));
const ACCOUNT: AccountId = AccountId(2);
const BALANCE: u64 = INITIAL_BALANCE + 7;

#[tokio::test]
async fn ledger_with_legacy_roots_verifies_syncs_and_continues() {
    let storage = StorageSettings { index_run_kib: 128, ..StorageSettings::default() };
    let mirrors = [MIRROR, PRUNED_MIRROR, EMPTY_MIRROR, SNAPSHOT_MIRROR];
    let settings = mirrors.map(|node| {
        (node, StorageSettings { start_from_snapshot: node == SNAPSHOT_MIRROR, ..storage.clone() })
    });
    let mut processes = NodeProcesses::create(TestLedger::new(9, 4, 2_047), &settings);
    extract_archive("legacy-root", &processes);
    let root = processes.directory.path().to_owned();
    let verify_node = |node: NodeId| {
        let mut command = create_command(&format!("verify {node}/data --genesis genesis.json"));
        run_command(command.current_dir(&root)).unwrap();
    };
    let authorities = processes.list_authorities();
    authorities.iter().copied().chain([MIRROR]).for_each(verify_node);

    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    // No transfer is needed to end the legacy roots.
    for node in mirrors {
        processes.start_nodes(&[node]);
        wait_until_ready(&processes.urls[&node]).await;
        let mirror = processes.connect_to(node);
        let read_balance = || mirror.get_balance(ACCOUNT, Consistency::Current.with_proof());
        let reply = retry_while_behind(read_balance).await;
        assert_eq!(reply.verify(&processes.layout.ledger().eras), Ok(()));
        assert_eq!(reply.balance.0, BALANCE);
    }
    processes.save_transfer(5).await;
    authorities.iter().copied().chain([MIRROR, EMPTY_MIRROR]).for_each(verify_node);
}

pub fn extract_legacy_root_data() -> NodeProcesses {
    let storage = StorageSettings { index_run_kib: 128, ..StorageSettings::default() };
    let processes =
        NodeProcesses::create(TestLedger::new(9, 4, 2_047), &[(PRUNED_MIRROR, storage)]);
    extract_archive("legacy-root", &processes);
    processes
}

/// Leaves the pruned mirror one state, of a legacy root, to whose first balances it adds `changes`.
fn keep_only_legacy_snapshot(processes: &NodeProcesses, changes: [i64; 3]) {
    let directory = processes.layout.get_data_directory(PRUNED_MIRROR).join("snapshots");
    // Further pruning leaves a base that holds only its header.
    let base = fs::read(directory.join("000000000012.base")).unwrap();
    let envelope_length = base.len() - 2_047 * size_of::<u64>();
    fs::write(directory.join("000000000012.base"), &base[..envelope_length]).unwrap();
    let mut snapshot = fs::read(directory.join("000000000028.snapshot")).unwrap();
    for (balance, change) in snapshot[envelope_length..].as_chunks_mut().0.iter_mut().zip(changes) {
        *balance = (i64::from_le_bytes(*balance) + change).to_le_bytes();
    }
    fs::write(directory.join("000000000028.snapshot"), snapshot).unwrap();
}

#[tokio::test]
async fn pruned_mirror_whose_only_snapshot_has_a_legacy_root_keeps_its_history() {
    let mut processes = extract_legacy_root_data();
    keep_only_legacy_snapshot(&processes, [0; 3]);
    let index_directory = processes.layout.get_data_directory(PRUNED_MIRROR).join("index");
    fs::remove_dir_all(index_directory).unwrap();
    processes.start_nodes(&[PRUNED_MIRROR]);
    let status = wait_for_status(&processes.urls[&PRUNED_MIRROR], |_| true).await;
    assert!(status.sync.stored_through.0 >= 28, "the pruned mirror started empty");

    let authorities = processes.list_authorities();
    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    let mirror = processes.connect_to(PRUNED_MIRROR);
    let read_balance = || mirror.get_balance(ACCOUNT, Consistency::AsOf(CheckpointNumber(12)));
    processes.wait_until("the index is rebuilt", async |_| read_balance().await.is_ok()).await;
    let reply = read_balance().await.unwrap();
    assert_eq!(reply.balance.0, BALANCE);
    assert_eq!(reply.context.oldest_checkpoint, Some(CheckpointNumber(13)));
}

fn open_node_store(processes: &NodeProcesses, node: NodeId) -> (StoreWriter, StoreReader) {
    open_store_with_options(processes, node, StoreOptions::default())
}

fn open_store_with_options(
    processes: &NodeProcesses,
    node: NodeId,
    options: StoreOptions,
) -> (StoreWriter, StoreReader) {
    let ledger = processes.layout.ledger();
    let disk = DiskFileSystem::new(processes.layout.get_data_directory(node)).unwrap();
    let directory = DataDirectory::open(Arc::new(disk), ledger.eras.ledger_id());
    let balances = ledger.create_accounts().balances;
    open_store(&directory.unwrap(), &ledger.genesis, move || Ok(balances.clone()), options).unwrap()
}

/// Returns an empty checkpoint with a complete root, which follows the last one of `source`.
fn certify_next_checkpoint(processes: &NodeProcesses, source: &StoreReader) -> VerifiedWindow {
    let ledger = processes.layout.ledger();
    let mut builder = source.restore_builder(ledger.create_accounts().keys, |_| None).unwrap();
    let cut = Cut {
        number: builder.get_header().number.next(),
        timestamp_ms: builder.get_header().timestamp_ms + 1,
        allowances: vec![Allowance::default(); 5],
        ..Cut::default()
    };
    ledger.certify_window(vec![builder.build(cut, FIRST_RULES_VERSION, []).manifest])
}

#[test]
fn balances_that_a_legacy_root_omits_are_withheld_until_a_complete_root_confirms_them() {
    // The supply reveals the first damage, and only a complete root the second.
    for (changes, is_loaded) in [([0, 0, 1], false), ([0, -1, 1], true), ([0; 3], true)] {
        let processes = extract_legacy_root_data();
        keep_only_legacy_snapshot(&processes, changes);
        let ledger = processes.layout.ledger();
        let open_node_store = |node| open_node_store(&processes, node);
        let (mut writer, reader) = open_node_store(PRUNED_MIRROR);
        assert_eq!(reader.get_stored_through().0 >= 28, is_loaded);
        if !is_loaded {
            continue;
        }
        assert!(!writer.is_history_complete());

        let source = open_node_store(MIRROR).1;
        while let Some(window) = source.read_window(reader.get_manifests_through().next()).unwrap()
        {
            writer.append_window(&window.verify(&ledger.eras).unwrap()).unwrap();
        }
        writer.append_window(&certify_next_checkpoint(&processes, &source)).unwrap();
        let is_intact = changes == [0; 3];
        assert_eq!(writer.commit().is_ok(), is_intact);
        assert_eq!(writer.is_history_complete(), is_intact);
        drop((writer, reader));
        assert_eq!(open_node_store(PRUNED_MIRROR).1.get_stored_through().0 > 28, is_intact);
    }
}

#[test]
fn unfence_accepts_a_whole_history_whose_newest_snapshot_has_a_legacy_root() {
    let processes = extract_legacy_root_data();
    let [source, destination] =
        [MIRROR, AUTHORITY].map(|node| processes.layout.get_data_directory(node));
    fs::remove_dir_all(source.join("snapshots")).unwrap();
    // With a retention period a mirror writes such snapshots, also before anything has expired.
    let options = StoreOptions {
        run_byte_count: 128 << 10,
        retention_ms: Some(1 << 40),
        ..Default::default()
    };
    let header = open_store_with_options(&processes, MIRROR, options).1.get_stored_header();
    replace_directory(&source, &destination);
    let store = OfflineStore::open(
        Arc::new(DiskFileSystem::new(&destination).unwrap()),
        &processes.layout.ledger().genesis,
        || Ok(Vec::new()),
    );
    assert!(store.unwrap().load_snapshot(header.number).unwrap().1.has_legacy_root());

    let mut command = create_command(&format!(
        "unfence --settings {AUTHORITY}/settings.toml --checkpoint {} --digest {}",
        header.number,
        header.compute_digest()
    ));
    run_command(command.current_dir(&processes.directory)).unwrap();
}

fn run_export(processes: &NodeProcesses, arguments: &str) -> Result<String, String> {
    let mut command = create_command(&format!("export {arguments} --genesis genesis.json"));
    run_command(command.current_dir(&processes.directory))
}

#[test]
fn pruned_mirror_exports_the_history_that_has_only_legacy_snapshots() {
    let processes = extract_legacy_root_data();
    keep_only_legacy_snapshot(&processes, [0; 3]);
    for (kind, range) in [
        ("updates", "--from 13 --through 32"),
        ("balances", "--as-of 12"),
        ("balances", "--as-of 30"),
    ] {
        let [expected, actual] = [MIRROR, PRUNED_MIRROR]
            .map(|node| run_export(&processes, &format!("{kind} {node}/data {range}")).unwrap());
        assert!(expected.lines().count() > 1 && actual == expected, "{kind} {range}");
    }
    let error = run_export(&processes, "updates mirror-1/data --from 12").unwrap_err();
    assert!(error.contains("holds no history before checkpoint 13"), "{error}");
}

#[test]
fn export_prints_no_balance_that_only_legacy_roots_cover() {
    for changes in [[0; 3], [0, -1, 1]] {
        let (processes, is_intact) = (extract_legacy_root_data(), changes == [0; 3]);
        let export_balances =
            |node: NodeId| run_export(&processes, &format!("balances {node}/data --as-of 30"));
        let expected = export_balances(MIRROR).unwrap();
        let check_export = || match export_balances(PRUNED_MIRROR) {
            Ok(actual) => assert!(is_intact && actual == expected),
            Err(error) => assert!(!is_intact && error.contains("state root"), "{error}"),
        };
        // The base has a complete root.
        keep_only_legacy_snapshot(&processes, changes);
        check_export();

        let directory = processes.layout.get_data_directory(PRUNED_MIRROR);
        let get_path = |name| directory.join("snapshots").join(name);
        fs::remove_file(get_path("000000000012.base")).unwrap();
        fs::rename(get_path("000000000028.snapshot"), get_path("000000000028.base")).unwrap();
        let error = export_balances(PRUNED_MIRROR).unwrap_err();
        assert!(error.contains("have legacy roots"), "{error}");
        run_export(&processes, "updates mirror-1/data --from 29").unwrap();

        // The first checkpoint after the upgrade has a complete root.
        let (mut writer, source) = open_node_store(&processes, MIRROR);
        writer.append_window(&certify_next_checkpoint(&processes, &source)).unwrap();
        writer.commit().unwrap();
        for path in ["manifests/000000000000.manifests", "committed"] {
            fs::copy(processes.layout.get_data_directory(MIRROR).join(path), directory.join(path))
                .unwrap();
        }
        check_export();
    }
}

use std::{fs, os::unix::fs::FileExt, sync::Arc};

use quorumsync::testnet::Layout;
use quorumsync_client::{
    api::{Amount, Base64, HistoryRecord, UpdateRecord},
    proof_file::{ProofLine, StateProof, StatementBalance},
};
use quorumsync_ledger::{BuiltCheckpoint, CheckpointBuilder};
use quorumsync_storage::{
    DataDirectory, DiskFileSystem, EraStore, StateFile, StoreOptions, StoreWriter, open_store,
};
use quorumsync_types::{
    testing::{GENESIS_TIMESTAMP_MS, TestLedger},
    *,
};
use tempfile::TempDir;

use crate::fixture::{create_command, create_transfer, run_command};

fn sign_transfer(ledger: &TestLedger, nonce: u64) -> Update {
    let id = UpdateId { expires_at_ms: GENESIS_TIMESTAMP_MS + 1_000, payer: AccountId(0), nonce };
    ledger.sign_update(id, create_transfer(1, 10), b"=1")
}

/// Stores one checkpoint per update.
fn store_history(ledger: &TestLedger, updates: &[Update]) -> TempDir {
    store_payloads(ledger, updates.chunks(1).map(pack_chunks).collect())
}

/// Certifies and stores one checkpoint per payload, whether or not its updates are admissible.
fn store_payloads(ledger: &TestLedger, payloads: Vec<Vec<Chunk>>) -> TempDir {
    store_checkpoints(ledger, build_checkpoints(ledger, payloads))
}

fn build_checkpoints(ledger: &TestLedger, payloads: Vec<Vec<Chunk>>) -> Vec<BuiltCheckpoint> {
    let mut builder =
        CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts()).unwrap();
    let build_checkpoint = |chunks: Vec<Chunk>| {
        let cut = Cut { timestamp_ms: builder.get_header().timestamp_ms + 1, ..Cut::default() };
        builder.build_from_chunks(cut, chunks.clone(), describe_chunks(&chunks))
    };
    payloads.into_iter().map(build_checkpoint).collect()
}

fn store_checkpoints(ledger: &TestLedger, checkpoints: Vec<BuiltCheckpoint>) -> TempDir {
    store_selected_chunks(ledger, checkpoints, 1, |_| true)
}

fn store_selected_chunks(
    ledger: &TestLedger,
    checkpoints: Vec<BuiltCheckpoint>,
    window_length: usize,
    is_downloaded: fn(&VerifiedChunk) -> bool,
) -> TempDir {
    let certify_window = |window: &[BuiltCheckpoint]| {
        ledger.certify_window(window.iter().map(|built| built.manifest.clone()).collect())
    };
    let windows = Vec::from_iter(checkpoints.chunks(window_length).map(certify_window));
    store_windows(ledger, checkpoints, &windows, is_downloaded)
}

fn store_windows(
    ledger: &TestLedger,
    checkpoints: Vec<BuiltCheckpoint>,
    windows: &[VerifiedWindow],
    is_downloaded: fn(&VerifiedChunk) -> bool,
) -> TempDir {
    let root = TempDir::new().unwrap();
    Layout::create(root.path(), ledger.clone()).unwrap();
    let file_system = Arc::new(DiskFileSystem::new(root.path().join("data")).unwrap());
    drop(DataDirectory::create(file_system, ledger.eras.ledger_id()).unwrap());
    let mut writer = open_writer(ledger, &root, StoreOptions::default());
    windows.iter().for_each(|window| writer.append_window(window).unwrap());
    for built in checkpoints {
        for chunk in
            built.manifest.verify_chunks(built.chunks).unwrap().into_iter().filter(is_downloaded)
        {
            writer.write_chunk(chunk).unwrap();
        }
    }
    writer.commit().unwrap();
    root
}

fn open_writer(ledger: &TestLedger, root: &TempDir, options: StoreOptions) -> StoreWriter {
    let file_system = Arc::new(DiskFileSystem::new(root.path().join("data")).unwrap());
    let directory = DataDirectory::open(file_system, ledger.eras.ledger_id()).unwrap();
    let balances = ledger.create_accounts().balances;
    open_store(&directory, &ledger.genesis, move || Ok(balances.clone()), options).unwrap().0
}

fn run_audit(root: &TempDir, arguments: &str) -> Result<String, String> {
    run_command(
        create_command(arguments).args(["data", "--genesis", "genesis.json"]).current_dir(root),
    )
}

#[test]
fn verify_names_the_first_damaged_checkpoint() {
    let ledger = TestLedger::new(1, 4, 2);
    let root = store_history(&ledger, &[0, 1, 2].map(|nonce| sign_transfer(&ledger, nonce)));
    assert!(
        run_audit(&root, "verify").unwrap().ends_with("3 updates, 2 accounts, supply 2000000000\n")
    );
    assert!(
        run_audit(&root, "verify --through 4").unwrap_err().contains("checkpoint 4 is missing")
    );

    let path = root.path().join("data/chunks/000000000000.chunks");
    let file = fs::File::options().write(true).open(path).unwrap();
    for number in [3, 2] {
        file.write_all_at(b"damage", number * 4096 + 50).unwrap();
        for command in ["verify", "export balances"] {
            let error = run_audit(&root, command).unwrap_err();
            assert!(error.contains(&format!("checkpoint {number} is damaged: chunk 0")), "{error}");
        }
    }
}

#[test]
fn verify_accepts_the_checkpoints_before_the_one_that_it_names() {
    let ledger = TestLedger::new(1, 4, 2);
    let payloads = (0..6).map(|nonce| pack_chunks(&[sign_transfer(&ledger, nonce)])).collect();
    let checkpoints = build_checkpoints(&ledger, payloads);
    let fifth_header = encode(&checkpoints[4].manifest.header);
    let root = store_selected_chunks(&ledger, checkpoints, 3, |_| true);
    let assert_first_damaged = |command: &str, number: u64| {
        let error = run_audit(&root, command).unwrap_err();
        assert!(error.contains(&format!("checkpoint {number} is damaged")), "{error}");
        run_audit(&root, &format!("verify --through {}", number - 1)).unwrap();
    };

    let path = root.path().join("data/manifests/000000000000.manifests");
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(fifth_header.len()).position(|part| part == fifth_header);
    bytes[offset.unwrap()] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_first_damaged("verify", 4);

    let path = root.path().join("data/chunks/000000000000.chunks");
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"damage", 2 * 4096).unwrap();
    assert_first_damaged("verify --through 7", 2);
}

#[test]
fn export_from_a_snapshot_needs_either_its_own_manifest_or_the_next() {
    let ledger = TestLedger::new(1, 4, 2);
    for (damaged_index, command) in [
        (3, "export balances --as-of 3"),
        (2, "export balances --as-of 3"),
        (2, "export updates --from 4"),
    ] {
        let payloads = (0..4).map(|nonce| pack_chunks(&[sign_transfer(&ledger, nonce)])).collect();
        let checkpoints = build_checkpoints(&ledger, payloads);
        let header = encode(&checkpoints[damaged_index].manifest.header);
        let root = store_checkpoints(&ledger, checkpoints);
        let expected = run_audit(&root, command).unwrap();
        // This start replays the log, and keeps the snapshots of the last two checkpoints.
        open_writer(&ledger, &root, StoreOptions { run_byte_count: 1, ..StoreOptions::default() });
        assert!(root.path().join("data/snapshots/000000000003.snapshot").exists());

        let path = root.path().join("data/manifests/000000000000.manifests");
        let mut bytes = fs::read(&path).unwrap();
        let offset = bytes.windows(header.len()).position(|part| part == header);
        bytes[offset.unwrap()] ^= 1;
        fs::write(path, bytes).unwrap();
        assert_eq!(run_audit(&root, command), Ok(expected));
    }
}

#[test]
fn an_unfinished_catch_up_is_no_damage_but_a_truncated_log_is() {
    let ledger = TestLedger::new(1, 4, 2);
    for (path, length, expected) in [
        ("chunks/000000000000.chunks", 2 * 4096, "checkpoint 2 is damaged"),
        ("manifests/000000000000.manifests", 0, "checkpoint 1 is missing"),
        ("committed", 0, "checkpoint 3 is damaged"),
    ] {
        let payloads = [0, 1, 2, 3].map(|nonce| pack_chunks(&[sign_transfer(&ledger, nonce)]));
        let checkpoints = build_checkpoints(&ledger, payloads.into());
        let root = store_selected_chunks(&ledger, checkpoints, 1, |chunk| {
            chunk.position().checkpoint.0 != 3
        });
        assert!(run_audit(&root, "verify").unwrap().starts_with("verified through checkpoint 2 "));
        assert!(run_audit(&root, "export balances").unwrap().ends_with("2,1,1000000020\n"));
        let error = run_audit(&root, "verify --through 4").unwrap_err();
        assert!(error.contains("checkpoint 3 is damaged"), "{error}");

        let file = fs::File::options().write(true).open(root.path().join("data").join(path));
        file.unwrap().set_len(length).unwrap();
        let error = run_audit(&root, "verify").unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn verify_rejects_a_history_that_a_faulty_quorum_certified() {
    let ledger = TestLedger::new(1, 4, 2);
    let [saved, second, third] = [0, 1, 2].map(|nonce| sign_transfer(&ledger, nonce));
    let ascending = [second.clone(), third.clone()];
    let first_payload = pack_chunks(&[saved]);
    for (invalid, expected) in [
        (first_payload.clone(), "only 0 of its 1 updates are unique"),
        (pack_chunks(&[sign_transfer(&TestLedger::new(1, 4, 3), 1)]), "invalid signature"),
        (pack_chunks(&[second.clone(), second.clone()]), "IDs repeat or are not ascending"),
        (pack_chunks(&[third, second]), "IDs repeat or are not ascending"),
        (ascending.chunks(1).flat_map(pack_chunks).collect(), "not the canonical packing"),
    ] {
        let root = store_payloads(&ledger, vec![first_payload.clone(), invalid]);
        for command in ["verify", "verify --from 2"] {
            let error = run_audit(&root, command).unwrap_err();
            assert!(
                error.contains("checkpoint 2 is damaged") && error.contains(expected),
                "{error}"
            );
        }
    }
}

/// A store checks the state root only where it commits, so it accepts this history.
#[test]
fn verify_rejects_a_wrong_state_root_between_right_ones() {
    let ledger = TestLedger::new(1, 4, 2);
    let payloads = [0, 1, 2].map(|nonce| pack_chunks(&[sign_transfer(&ledger, nonce)]));
    let mut checkpoints = build_checkpoints(&ledger, payloads.into());
    checkpoints[1].manifest.header.state_root = Digest::default();
    checkpoints[2].manifest.header.parent_digest = checkpoints[1].manifest.header.compute_digest();
    let error = run_audit(&store_checkpoints(&ledger, checkpoints), "verify").unwrap_err();
    assert!(error.contains("checkpoint 2 is damaged") && error.contains("state root"), "{error}");
}

#[test]
fn exports_cover_the_requested_checkpoints() {
    let ledger = TestLedger::new(1, 4, 2);
    let updates = [0, 1, 2].map(|nonce| sign_transfer(&ledger, nonce));
    let root = store_history(&ledger, &updates);
    assert_eq!(
        run_audit(&root, "export balances --as-of 2").unwrap(),
        "checkpoint,account,balance\n2,0,999999980\n2,1,1000000020\n"
    );

    let row: serde_json::Value = serde_json::from_str(
        &run_audit(&root, "export updates --from 2 --through 2 --format jsonl").unwrap(),
    )
    .unwrap();
    assert_eq!(
        (&row["id"], &row["memo_hex"]),
        (&updates[1].id().to_string().into(), &"3d31".into())
    );
    let csv = run_audit(&root, "export updates --from 2").unwrap();
    let [columns, first_row, _] = csv.lines().collect::<Vec<_>>()[..] else { panic!("{csv}") };
    let expected: Vec<_> = columns
        .split(',')
        .map(|name| row.get(name).unwrap().to_string().replace("null", "").replace('"', ""))
        .collect();
    assert_eq!(first_row, expected.join(","));
}

#[test]
fn export_names_the_account_of_each_applied_opening() {
    let ledger = TestLedger::new(1, 4, 2);
    let operation = Operation::OpenAccount { key: ledger.genesis.operator_key };
    // Only account 0, the registrar, can open accounts.
    let updates = [(0, 1), (0, 2), (1, 3)].map(|(payer, nonce)| {
        let id = UpdateId { payer: AccountId(payer), ..sign_transfer(&ledger, nonce).id() };
        ledger.sign_update(id, operation, b"")
    });
    let root = store_payloads(&ledger, vec![pack_chunks(&updates)]);
    let csv = run_audit(&root, "export updates").unwrap();
    let last_cells = Vec::from_iter(csv.lines().filter_map(|row| row.rsplit(',').next()));
    assert_eq!(last_cells, ["opened_account", "2", "3", ""]);
}

#[test]
fn history_that_retired_keys_have_forged_fails_although_its_certificates_are_valid() {
    let ledger = TestLedger::new(1, 4, 2);
    let [updates, forged] = [0, 10]
        .map(|first| Vec::from_iter((first..first + 5).map(|nonce| sign_transfer(&ledger, nonce))));
    let checkpoints = build_checkpoints(&ledger, updates.chunks(1).map(pack_chunks).collect());
    let transition =
        ledger.create_transition(ledger.describe_era(&[4], &[]), checkpoints[4].manifest.header);
    let run_audit = |updates: &[Update], arguments: &str| {
        let root = store_history(&ledger, updates);
        let era_file = serde_json::to_vec(&[&transition]).unwrap();
        fs::write(root.path().join("eras.json"), era_file).unwrap();
        let mut command = create_command(&format!("{arguments} --genesis genesis.json"));
        run_command(command.current_dir(root.path()))
    };
    for command in ["verify data --through 2", "export balances data --as-of 2"] {
        run_audit(&updates[..4], command).unwrap();
        for updates in [&forged[..4], &forged[..2]] {
            let error = run_audit(updates, command).unwrap_err();
            assert!(error.contains("retired keys may have signed it"), "{error}");
        }
        run_audit(&updates[..2], &format!("{command} --trust-closed-eras")).unwrap();
    }
}

/// Returns five checkpoints of one transfer each, and an era file in which the last closes era 0.
fn build_closed_era(ledger: &TestLedger) -> (Vec<BuiltCheckpoint>, Vec<u8>) {
    let payloads = (0..5).map(|nonce| pack_chunks(&[sign_transfer(ledger, nonce)])).collect();
    let checkpoints = build_checkpoints(ledger, payloads);
    let transition =
        ledger.create_transition(ledger.describe_era(&[4], &[]), checkpoints[4].manifest.header);
    (checkpoints, serde_json::to_vec(&[transition]).unwrap())
}

/// Builds one checkpoint of a transfer of `amount` for each of `cuts`.
fn build_branch(
    ledger: &TestLedger,
    cuts: impl Iterator<Item = (Cut, u64)>,
) -> Vec<BuiltCheckpoint> {
    let mut builder =
        CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts()).unwrap();
    let build_checkpoint = |((cut, amount), nonce)| {
        let id = sign_transfer(ledger, nonce).id();
        let chunks = pack_chunks(&[ledger.sign_update(id, create_transfer(1, amount), b"=1")]);
        builder.build_from_chunks(cut, chunks.clone(), describe_chunks(&chunks))
    };
    cuts.zip(0..).map(build_checkpoint).collect()
}

fn create_cut(elapsed_ms: u64) -> Cut {
    Cut { timestamp_ms: GENESIS_TIMESTAMP_MS + elapsed_ms, ..Cut::default() }
}

#[test]
fn retired_keys_cannot_certify_a_snapshot_of_the_newest_era_as_the_parent_of_their_checkpoint() {
    let ledger = TestLedger::new(1, 4, 2);
    // Checkpoint 3 names era 1, and its certificate is invalid for the auditor. Its child's is valid.
    let other_chain = ledger.with_own_table();
    let epoch = other_chain.append_era(CheckpointNumber(2), &[4]).number().to_first_epoch();
    let cuts = [0, 0, epoch, 0].into_iter().zip(1..);
    let forged =
        build_branch(&ledger, cuts.map(|(epoch, ms)| (Cut { epoch, ..create_cut(ms) }, 99)));
    let certify = |(certifier, built): (&TestLedger, &BuiltCheckpoint)| {
        certifier.certify_window(vec![built.manifest.clone()])
    };
    let certifiers = [&ledger, &ledger, &other_chain, &ledger];
    let windows = Vec::from_iter(certifiers.into_iter().zip(&forged).map(certify));
    let root = store_windows(&ledger, forged, &windows, |_| true);
    open_writer(&ledger, &root, StoreOptions { run_byte_count: 1, ..StoreOptions::default() });
    assert!(root.path().join("data/snapshots/000000000003.snapshot").exists());
    fs::write(root.path().join("eras.json"), build_closed_era(&ledger).1).unwrap();
    for command in ["export balances --as-of 3", "export accounts --as-of 3"] {
        let error = run_audit(&root, command).unwrap_err();
        assert!(error.contains("retired keys may have signed it"), "{error}");
    }
}

#[test]
fn retired_keys_cannot_select_the_checkpoint_of_a_time() {
    let ledger = TestLedger::new(1, 4, 2);
    // Only the time of the fifth checkpoint is false, so the fourth has the anchor of the closing header.
    let forged =
        build_branch(&ledger, [1, 2, 3, 4, 9_000].map(|ms| (create_cut(ms), 10)).into_iter());
    let (checkpoints, era_file) = build_closed_era(&ledger);
    assert_eq!(forged[..4], checkpoints[..4]);
    let root = store_checkpoints(&ledger, forged);
    fs::write(root.path().join("eras.json"), era_file).unwrap();
    let error = run_audit(&root, "export balances --at 2026-01-01T00:00:05Z").unwrap_err();
    assert!(error.contains("retired keys may have signed it"), "{error}");
}

#[test]
fn export_prints_no_update_that_retired_keys_have_forged() {
    let ledger = TestLedger::new(1, 4, 2);
    let forged = build_branch(&ledger, (1..5).map(|elapsed_ms| (create_cut(elapsed_ms), 99)));
    let root = store_checkpoints(&ledger, forged);
    fs::write(root.path().join("eras.json"), build_closed_era(&ledger).1).unwrap();
    let mut command = create_command("export updates data --genesis genesis.json --format jsonl");
    let output = command.current_dir(&root).output().unwrap();
    assert_eq!((output.status.code(), str::from_utf8(&output.stdout)), (Some(1), Ok("")));
}

#[test]
fn audit_ignores_the_anchors_that_its_data_directory_has_saved() {
    let ledger = TestLedger::new(1, 4, 2);
    let forged = build_branch(&ledger, (1..5).map(|elapsed_ms| (create_cut(elapsed_ms), 99)));
    let anchors = Vec::from_iter(forged.iter().map(|built| built.manifest.header.to_vote()));
    let (root, era_file) = (store_checkpoints(&ledger, forged), build_closed_era(&ledger).1);
    let transitions: Vec<EraTransition> = serde_json::from_slice(&era_file).unwrap();
    fs::write(root.path().join("eras.json"), era_file).unwrap();
    let file_system = Arc::new(DiskFileSystem::new(root.path().join("data")).unwrap());
    let directory = DataDirectory::open(file_system, ledger.eras.ledger_id()).unwrap();
    let record = (transitions, None::<EraTransition>, anchors);
    StateFile::new(&directory, "eras").store(&record).unwrap();
    // The node itself trusts its file.
    let own_eras = ledger.with_own_table().eras;
    EraStore::load(&directory, own_eras.clone()).unwrap();
    assert_eq!(own_eras.list_missing_headers(CheckpointNumber(1)..=CheckpointNumber(4), 1), []);

    for command in ["verify --through 3", "export balances --as-of 3"] {
        let error = run_audit(&root, command).unwrap_err();
        assert!(error.contains("retired keys may have signed it"), "{error}");
    }
}

/// Returns the balance of account 1 and its entry in each checkpoint of a branch with these `transfers`,
/// each of which is a nonce and an amount.
fn prove_branch(
    ledger: &TestLedger,
    transfers: &[(u64, u64)],
) -> Vec<(StatementBalance, ProofLine)> {
    let mut builder =
        CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts()).unwrap();
    let prove_transfer = |(&(nonce, amount), elapsed_ms): (&(u64, u64), u64)| {
        let (id, account) = (sign_transfer(ledger, nonce).id(), AccountId(1));
        let update = ledger.sign_update(id, create_transfer(1, amount), b"=1");
        let BuiltCheckpoint { manifest, chunks, outcomes } =
            builder.build(create_cut(elapsed_ms), FIRST_RULES_VERSION, [update.clone()]);
        let CheckpointHeader { number, timestamp_ms, .. } = manifest.header;
        let certificate = ledger.certify(manifest.header);
        let checkpoint = CheckpointProof { ancestors: Vec::new(), certificate };
        let proof = builder.get_state().open_balances(&[account]).into_proof(checkpoint.clone());
        let (proof, next_proof, eras) = (Base64::from_value(&proof), None, Vec::new());
        let state = StateProof { checkpoint: number, timestamp_ms, proof, next_proof, eras };
        let balance = Amount(builder.get_state().get_balance(account).unwrap());
        let slice = ChunkSlice::build(&manifest.verify_chunks(chunks).unwrap()[0], vec![0]);
        let proof = InclusionProof::build(checkpoint, &manifest.chunks, &outcomes, vec![slice]);
        let update = UpdateRecord::new(update.view(), number, outcomes[0]);
        let entries = vec![HistoryRecord { update, timestamp_ms, balance_after: balance }];
        let line = ProofLine::Entries { entries, proof: Base64::from_value(&proof) };
        (StatementBalance { account, balance, state }, line)
    };
    transfers.iter().zip(1..).map(prove_transfer).collect()
}

#[test]
fn statement_of_a_closed_era_passes_only_if_the_history_confirms_each_line() {
    let ledger = TestLedger::new(1, 4, 2);
    let (checkpoints, era_file) = build_closed_era(&ledger);
    let child = CheckpointHeader {
        timestamp_ms: checkpoints[4].manifest.header.timestamp_ms,
        ..checkpoints[3].manifest.header
    };
    let root = store_checkpoints(&ledger, checkpoints);
    fs::write(root.path().join("eras.json"), era_file).unwrap();
    fs::create_dir(root.path().join("unaware")).unwrap();
    fs::copy(root.path().join("genesis.json"), root.path().join("unaware/genesis.json")).unwrap();
    let genuine = prove_branch(&ledger, &[(0, 10), (1, 10), (2, 10)]);
    let compare =
        |opening: &StatementBalance, entries: &[&ProofLine], closing: &StatementBalance| {
            let ends = [ProofLine::Opening(opening.clone()), ProofLine::Closing(closing.clone())];
            let lines = [&[&ends[0]], entries, &[&ends[1]]].concat();
            let lines = lines.iter().map(|line| serde_json::to_string(line).unwrap() + "\n");
            fs::write(root.path().join("statement.jsonl"), String::from_iter(lines)).unwrap();
            let verify_offline = |genesis_path| {
                let arguments = format!("verify statement.jsonl --genesis {genesis_path}");
                run_command(create_command(&arguments).current_dir(&root))
            };
            verify_offline("unaware/genesis.json").unwrap();
            let error = verify_offline("genesis.json").unwrap_err();
            assert!(error.contains("unconfirmed") || error.contains("end of the era"), "{error}");
            let [linked, compared] = ["--proof-file", "--statement"]
                .map(|option| run_audit(&root, &format!("verify {option} statement.jsonl")).err());
            assert_eq!(linked, compared);
            linked.unwrap_or_default()
        };
    let (opening, closing, entries) =
        (&genuine[0].0, &genuine[2].0, [&genuine[1].1, &genuine[2].1]);
    assert_eq!(compare(opening, &entries, closing), "");

    let other_opening = prove_branch(&ledger, &[(0, 5), (1, 15)]);
    let other_amounts = prove_branch(&ledger, &[(0, 10), (1, 1), (2, 19)]);
    let extra = prove_branch(&ledger, &[(0, 10), (1, 20), (9, 0)]);
    let next = CheckpointProof { ancestors: Vec::new(), certificate: ledger.certify(child) };
    let mut later_closing = closing.clone();
    later_closing.state.next_proof = Some(Base64::from_value(&next));
    let errors = [
        compare(&other_opening[0].0, &[&other_opening[1].1, entries[1]], closing),
        compare(opening, &[&other_amounts[1].1, &other_amounts[2].1], closing),
        compare(opening, &[entries[0], entries[1], &extra[2].1], closing),
        compare(opening, &entries, &later_closing),
        compare(&prove_branch(&ledger, &[(7, 10)])[0].0, &entries, closing),
        compare(opening, &entries, &other_amounts[2].0),
    ];
    for (error, number) in errors.iter().zip([2, 3, 3, 4, 1, 3]) {
        assert!(error.contains(&format!("checkpoint {number} does not lead to")), "{errors:?}");
    }
}

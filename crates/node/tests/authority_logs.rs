//! What an authority concludes from its disk at start-up.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use quorumsync_authority::{
    Action, Authority, AuthorityConfig, FenceState, Job, LogRecord, SigningState, WriteBatch,
    WriteId,
};
use quorumsync_ledger::testing::TestChain;
use quorumsync_node::authority::{
    AuthorityExecutor, UnfenceError, UnfenceOptions, initialize, unfence,
};
use quorumsync_ordering::{Consensus, ConsensusConfig, FinalizationVerifier};
use quorumsync_storage::{
    Corruption, DataDirectory, FileSystem, MemoryFileSystem, StorageError, StoreOptions,
    StoreReader, StoreWriter, Wal, file_system::OpenMode, open_store,
};
use quorumsync_types::{testing::TestLedger, *};

/// The disk of the only authority of a ledger, whose start check needs no peer.
struct Fixture {
    ledger: TestLedger,
    disk: MemoryFileSystem,
}

impl Fixture {
    fn new() -> Self {
        Self { ledger: TestLedger::new(1, 1, 2), disk: MemoryFileSystem::new(1) }
    }

    fn with_one_run() -> Self {
        let fixture = Self::new();
        initialize(&fixture.open_directory(), AuthorityIndex(0)).unwrap();
        assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Active);
        fixture
    }

    fn open_directory(&self) -> DataDirectory {
        DataDirectory::open(Arc::new(self.disk.clone()), self.ledger.eras.ledger_id()).unwrap()
    }

    fn corrupt_log(&self, name: &str, corruption: Corruption) {
        let mut paths = self.disk.list_files().into_iter();
        let path = paths.rfind(|path| path.starts_with(name) && path.ends_with(".wal")).unwrap();
        self.disk.corrupt_file(&path, corruption).unwrap();
    }

    /// Returns the paths and contents of the files whose path has `prefix`.
    fn read_files(&self, prefix: &str) -> Vec<(String, Vec<u8>)> {
        let read_file = |path: String| {
            let file = self.disk.open_file(&path, OpenMode::Read).unwrap();
            (path, file.read_range(0, file.get_length().unwrap() as usize).unwrap())
        };
        let paths = self.disk.list_files().into_iter().filter(|path| path.starts_with(prefix));
        paths.map(read_file).collect()
    }

    fn write_file(&self, path: &str, bytes: &[u8]) {
        let file = self.disk.open_file(path, OpenMode::Truncate).unwrap();
        file.write_at(0, bytes).and_then(|()| file.sync()).unwrap();
    }

    fn open_store(&self, directory: &DataDirectory) -> (StoreWriter, StoreReader) {
        let balances = self.ledger.create_accounts().balances;
        let load_balances = move || Ok(balances.clone());
        // Snapshots are taken between index runs.
        let options = StoreOptions { run_byte_count: 1, ..StoreOptions::default() };
        open_store(directory, &self.ledger.genesis, load_balances, options).unwrap()
    }

    fn unfence_at(&self, head: CheckpointVote) -> Result<(), UnfenceError> {
        let (directory, CheckpointVote { number, digest }) = (self.open_directory(), head);
        let options = UnfenceOptions { checkpoint: number, digest, absent_authorities: Vec::new() };
        let (mut writer, store) = self.open_store(&directory);
        unfence(&directory, &mut writer, &store, &self.ledger.eras, AuthorityIndex(0), options)
    }

    fn unfence_at_genesis(&self) {
        self.unfence_at(self.ledger.genesis.to_header().to_vote()).unwrap();
    }

    fn read_signed_through(&self) -> u64 {
        self.create_machine(&self.open_directory()).1.get_status().signed_through.0
    }

    fn create_machine(&self, directory: &DataDirectory) -> (AuthorityExecutor, Authority) {
        let TestLedger { genesis, eras, .. } = &self.ledger;
        let (accounts, (_, store)) = (self.ledger.create_accounts(), self.open_store(directory));
        let config = AuthorityConfig {
            genesis: genesis.clone(),
            eras: eras.clone(),
            identity: Arc::new(self.ledger.derive_identity(AuthorityIndex(0))),
            verifier: Arc::new(FinalizationVerifier),
            generate_seed: Box::new(|| [1; 32]),
            certificate_timeout: Duration::ZERO,
            core_count: NonZeroUsize::MIN,
            max_direct_probes_per_s: 1,
        };
        let load_keys = move || Ok(accounts.keys.clone().into());
        AuthorityExecutor::create_with_machine(config, directory, store, load_keys, Now::default())
            .unwrap()
    }

    /// Returns the phase that the authority reaches once its jobs are done.
    fn start_and_lose_power(&self) -> AuthorityPhase {
        let directory = self.open_directory();
        let (executor, mut machine) = self.create_machine(&directory);
        let config = ConsensusConfig {
            committee: self.ledger.eras.get_committee().clone(),
            index: AuthorityIndex(0),
            key: self.ledger.derive_identity(AuthorityIndex(0)).key().clone(),
            seed: [2; 32],
        };
        for event in Consensus::open(&directory, config).unwrap().take_events().unwrap() {
            machine.handle_consensus_event(Now::default(), event);
        }
        while let Some(action) = machine.poll_action() {
            if let Action::Execute(job) = action {
                machine.handle_completion(Now::default(), executor.execute(job).unwrap());
            }
        }
        self.disk.lose_power();
        machine.get_status().phase
    }
}

#[test]
fn unfence_holds_for_one_era_and_refuses_a_closed_one() {
    let fixture = Fixture::new();
    let ledger = &fixture.ledger;
    fixture.unfence_at_genesis();
    let cut = Cut {
        number: CheckpointNumber(1),
        timestamp_ms: ledger.genesis.timestamp_ms + 1,
        parent_digest: ledger.genesis.to_header().cut_digest,
        ..Cut::default()
    };
    let cut = ledger.create_closing_cut(cut, ledger.describe_era(&[0], &[]));
    let (window, _) = TestChain::new(ledger.clone()).certify_cuts([(cut, Vec::new())]);
    ledger.append_transition(window.find_transition().unwrap());
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Fenced);
    let error = fixture.unfence_at(ledger.genesis.to_header().to_vote()).err();
    assert!(matches!(error, Some(UnfenceError::WrongEra { named: EraNumber(0), .. })), "{error:?}");

    let (mut writer, store) = fixture.open_store(&fixture.open_directory());
    writer.append_window(&window).unwrap();
    writer.commit().unwrap();
    drop((writer, store));
    fixture.unfence_at(window.certificate().header.to_vote()).unwrap();
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Active);
}

#[test]
fn damage_raises_a_fence_only_in_the_logs_of_signatures() {
    for (name, expected_phase) in [
        ("signing", AuthorityPhase::Fenced),
        ("consensus", AuthorityPhase::Fenced),
        ("pending", AuthorityPhase::Active),
    ] {
        for corruption in [Corruption::Flip, Corruption::Truncate, Corruption::Delete] {
            let fixture = Fixture::with_one_run();
            fixture.corrupt_log(name, corruption);
            for _ in 0..2 {
                assert_eq!(fixture.start_and_lose_power(), expected_phase, "{corruption:?} {name}");
            }
        }
    }
}

#[test]
fn empty_disk_is_fenced_until_an_operator_lifts_the_fence() {
    let fixture = Fixture::new();
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Fenced);
    fixture.unfence_at_genesis();
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Active);
}

#[test]
fn lifting_a_fence_replaces_a_damaged_signing_log() {
    let fixture = Fixture::with_one_run();
    fixture.corrupt_log("signing", Corruption::Flip);
    fixture.unfence_at_genesis();
    for _ in 0..2 {
        assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Active);
    }
}

fn record_signature(executor: &AuthorityExecutor, number: u64, signed_cut: CutDigest) {
    let signed_through = CheckpointNumber(number);
    let state = SigningState { signed_through, signed_cut, ..SigningState::new(FenceState::Clear) };
    let batch = WriteBatch {
        id: WriteId::default(),
        records: Vec::new(),
        starts_generation: false,
        signing_state: Some(state),
    };
    executor.execute(Job::Write(batch.into())).unwrap();
}

fn append_record(fixture: &Fixture, log_name: &str, payload: &[u8]) {
    let (mut wal, _) = Wal::open(&fixture.open_directory(), log_name).unwrap();
    wal.append(payload);
    wal.sync().unwrap();
}

#[test]
fn copied_files_raise_a_fence_and_a_block_level_copy_does_not() {
    let Fixture { ledger, disk } = Fixture::with_one_run();
    for (disk, expected_phase) in [
        (disk.copy_files(), AuthorityPhase::Fenced),
        (disk.create_backup(), AuthorityPhase::Active),
    ] {
        let fixture = Fixture { ledger: ledger.clone(), disk };
        for _ in 0..2 {
            assert_eq!(fixture.start_and_lose_power(), expected_phase);
        }
    }
}

#[test]
fn old_content_in_the_original_files_raises_a_fence() {
    let fixture = Fixture::with_one_run();
    let (executor, _) = fixture.create_machine(&fixture.open_directory());
    record_signature(&executor, 1, CutDigest::default());
    let backup = fixture.read_files("signing/");
    record_signature(&executor, 2, CutDigest::default());
    drop(executor);
    for (path, bytes) in backup.iter().filter(|(_, bytes)| !bytes.is_empty()) {
        fixture.write_file(path, bytes);
    }
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Fenced);
}

#[test]
fn damage_before_the_newest_signing_record_loses_nothing() {
    for (offset_percent, expected) in [(25, 8), (75, 8), (99, 0)] {
        let fixture = Fixture::with_one_run();
        let (executor, _) = fixture.create_machine(&fixture.open_directory());
        (1..=8).for_each(|number| record_signature(&executor, number, CutDigest::default()));
        drop(executor);
        let mut files = fixture.read_files("signing/").into_iter();
        let (path, mut bytes) = files.rfind(|(path, _)| path.ends_with(".wal")).unwrap();
        let offset = bytes.len() * offset_percent / 100;
        bytes[offset] ^= 1;
        fixture.write_file(&path, &bytes);
        assert_eq!(fixture.read_signed_through(), expected, "offset {offset}");
    }
}

/// Returns a disk whose signing log has format version 1, and names `owner`.
fn create_version_1_disk(owner: u16) -> Fixture {
    let fixture = Fixture::new();
    Consensus::initialize(&fixture.open_directory(), AuthorityIndex(owner)).unwrap();
    append_record(&fixture, "signing", &encode(&(SigningState::new(FenceState::Clear), owner)));
    fixture
}

#[test]
fn signing_log_of_version_1_continues_and_is_then_refused_by_a_reader_of_version_1() {
    let fixture = create_version_1_disk(0);
    for _ in 0..2 {
        assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Active);
        let error = Wal::open(&fixture.open_directory(), "signing").err();
        assert!(matches!(error, Some(StorageError::UnsupportedVersion { found: 2, .. })));
    }
}

#[test]
fn signing_log_of_another_authority_is_untouched_while_fenced_and_then_set_aside() {
    let fixture = create_version_1_disk(1);
    let read_segments = |prefix| {
        let files = fixture.read_files(prefix).into_iter();
        Vec::from_iter(files.filter(|(path, _)| path.ends_with(".wal")).map(|(_, bytes)| bytes))
    };
    let expected = read_segments("signing/");
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Fenced);
    assert_eq!(read_segments("signing/"), expected);
    fixture.unfence_at_genesis();
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Active);
    assert_eq!(read_segments("signing-rejected-"), expected);
}

#[test]
fn unfence_keeps_a_copied_signing_state_only_if_its_cuts_can_be_built() {
    for is_cut_logged in [false, true] {
        let mut fixture = Fixture::with_one_run();
        let parent_digest = fixture.ledger.genesis.to_header().cut_digest;
        let cut = Cut { number: CheckpointNumber(1), parent_digest, ..Cut::default() };
        record_signature(
            &fixture.create_machine(&fixture.open_directory()).0,
            1,
            cut.compute_digest(),
        );
        if is_cut_logged {
            append_record(&fixture, "pending", &encode(&LogRecord::Cut(cut.into())));
        }
        fixture.disk = fixture.disk.copy_files();
        assert_eq!(fixture.read_signed_through(), 0);
        fixture.unfence_at_genesis();
        assert_eq!(fixture.read_signed_through(), u64::from(is_cut_logged));
    }
}

#[test]
fn unfence_requires_the_store_to_end_exactly_at_the_given_checkpoint() {
    let fixture = Fixture::new();
    let (ledger, mut chain) = (&fixture.ledger, TestChain::new(fixture.ledger.clone()));
    let mut append_manifest = |number, updates| {
        let timestamp_ms = ledger.genesis.timestamp_ms + number;
        let cut = Cut { number: CheckpointNumber(number), timestamp_ms, ..Cut::default() };
        let (window, _) = chain.certify_cuts([(cut, updates)]);
        let (mut writer, _) = fixture.open_store(&fixture.open_directory());
        writer.append_window(&window).unwrap();
        writer.commit().unwrap();
        window.certificate().header.to_vote()
    };
    let first = append_manifest(1, Vec::new());
    let result = fixture.unfence_at(CheckpointVote { digest: Default::default(), ..first });
    assert!(matches!(result, Err(UnfenceError::WrongDigest { .. })), "{result:?}");

    let id = UpdateId {
        expires_at_ms: ledger.genesis.timestamp_ms + 1_000,
        payer: AccountId(0),
        nonce: 0,
    };
    let transfer = Operation::Transfer { payee: AccountId(1), amount: 1 };
    let without_chunks = append_manifest(2, vec![ledger.sign_update(id, transfer, b"")]);
    let result = fixture.unfence_at(first);
    assert!(matches!(result, Err(UnfenceError::LaterCertificate { .. })), "{result:?}");
    let result = fixture.unfence_at(without_chunks);
    assert!(matches!(result, Err(UnfenceError::NotStored { .. })), "{result:?}");
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Fenced);
    let status = fixture.create_machine(&fixture.open_directory()).1.get_status();
    assert_eq!(status.certified_through, without_chunks.number);
}

#[test]
fn unfence_refuses_a_store_with_a_gap_below_its_snapshot() {
    let fixture = Fixture::new();
    let (ledger, mut chain) = (&fixture.ledger, TestChain::new(fixture.ledger.clone()));
    let (mut writer, store) = fixture.open_store(&fixture.open_directory());
    for number in 1..=20 {
        let timestamp_ms = ledger.genesis.timestamp_ms + number;
        let cut = Cut { number: CheckpointNumber(number), timestamp_ms, ..Cut::default() };
        let id = UpdateId { expires_at_ms: timestamp_ms + 1_000, payer: AccountId(0), nonce: 0 };
        let transfer = Operation::Transfer { payee: AccountId(1), amount: 1 };
        let updates = Vec::from_iter((number == 1).then(|| ledger.sign_update(id, transfer, b"")));
        let (window, chunks) = chain.certify_cuts([(cut, updates)]);
        writer.append_window(&window).unwrap();
        chunks.into_iter().for_each(|chunk| writer.write_chunk(chunk).unwrap());
        while writer.has_uncommitted() {
            writer.commit().unwrap();
        }
    }
    let head = store.get_stored_header().to_vote();
    drop((writer, store));
    let [(path, chunks)] = &fixture.read_files("chunks/")[..] else { panic!("expected one file") };

    fixture.write_file(path, &vec![0; chunks.len()]);
    let result = fixture.unfence_at(head);
    assert!(matches!(result, Err(UnfenceError::IncompleteHistory)), "{result:?}");
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Fenced);
    fixture.write_file(path, chunks);
    fixture.unfence_at(head).unwrap();
}

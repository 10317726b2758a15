//! What an authority concludes from its disk at start-up.

use std::sync::Arc;

use quorumsync_authority::{Action, Authority, AuthorityConfig};
use quorumsync_node::authority::{AuthorityExecutor, initialize, unfence};
use quorumsync_ordering::{Consensus, ConsensusConfig, SimplexVerifier};
use quorumsync_storage::{Corruption, DataDirectory, MemoryFileSystem, StoreOptions, open_store};
use quorumsync_types::{AuthorityIndex, AuthorityPhase, Now, testing::TestLedger};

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
        DataDirectory::open(Arc::new(self.disk.clone()), self.ledger.committee.ledger_id()).unwrap()
    }

    fn corrupt_log(&self, name: &str, corruption: Corruption) {
        let mut paths = self.disk.list_files().into_iter();
        let path = paths.rfind(|path| path.starts_with(name) && path.ends_with(".wal")).unwrap();
        self.disk.corrupt_file(&path, corruption).unwrap();
    }

    fn create_machine(&self, directory: &DataDirectory) -> (AuthorityExecutor, Authority) {
        let TestLedger { genesis, committee, .. } = &self.ledger;
        let accounts = self.ledger.create_accounts();
        let load_balances = move || Ok(accounts.balances.clone());
        let (_, store) =
            open_store(directory, genesis, load_balances, StoreOptions::default()).unwrap();
        let config = AuthorityConfig {
            genesis: genesis.clone(),
            identity: Arc::new(self.ledger.derive_identity(AuthorityIndex(0))),
            verifier: Arc::new(SimplexVerifier::new(committee.clone())),
            seed: [1; 32],
        };
        let load_keys = move || Ok(accounts.keys.clone());
        AuthorityExecutor::create_with_machine(config, directory, store, load_keys, Now::default())
            .unwrap()
    }

    /// Returns the phase that the authority reaches once its jobs are done.
    fn start_and_lose_power(&self) -> AuthorityPhase {
        let directory = self.open_directory();
        let (executor, mut machine) = self.create_machine(&directory);
        let config = ConsensusConfig {
            committee: self.ledger.committee.clone(),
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
    unfence(&fixture.open_directory(), AuthorityIndex(0)).unwrap();
    assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Active);
}

#[test]
fn lifting_a_fence_replaces_a_damaged_signing_log() {
    let fixture = Fixture::with_one_run();
    fixture.corrupt_log("signing", Corruption::Flip);
    unfence(&fixture.open_directory(), AuthorityIndex(0)).unwrap();
    for _ in 0..2 {
        assert_eq!(fixture.start_and_lose_power(), AuthorityPhase::Active);
    }
}

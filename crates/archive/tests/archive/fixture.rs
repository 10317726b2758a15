//! A store with an archiver, which a test drives in simulated time.

use std::{
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use quorumsync_archive::{
    ArchiveError, ArchiveProgress, ArchiveReader, Archiver, ArchiverOptions, Backfill,
    HistorySource, Objects,
};
use quorumsync_ledger::testing::TestChain;
use quorumsync_storage::{
    DataDirectory, MemoryFileSystem, StorageError, StoreOptions, StoreReader, StoreWriter,
    open_store,
};
use quorumsync_types::{testing::TestLedger, *};
use tempfile::NamedTempFile;

use crate::faulty_store::FaultyStore;

/// Checkpoints are 250 ms apart and segments span 1 s, so these are 1 to 3, 4 to 7, and so on.
pub const LAST: u64 = 42;
/// The checkpoints after this one are in a segment that is still open.
pub const LAST_SEALED: u64 = 39;
pub const RETENTION_MS: Option<u64> = Some(2_000);
/// Windows do not end where segments do.
const WINDOW_LENGTH: u64 = 6;

pub static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::generate(0, LAST));

pub struct Chain {
    pub ledger: TestLedger,
    windows: Vec<(VerifiedWindow, Vec<VerifiedChunk>)>,
}

impl Chain {
    /// Chains with different `nonce`s are forks of one ledger. The ledger halts for a minute after
    /// checkpoint `halt_number`.
    pub fn generate(nonce: u64, halt_number: u64) -> Self {
        let parameters = Parameters { max_ttl_ms: 1_000, ..Parameters::default() };
        let ledger = TestLedger::with_parameters(1, 1, 100, parameters).unwrap();
        let create_cut = |number: u64| {
            let timestamp_ms = ledger.genesis.timestamp_ms
                + 250 * number
                + 60_000 * u64::from(number > halt_number);
            let sign_update = |payer| {
                let id =
                    UpdateId { expires_at_ms: timestamp_ms + 500, payer: AccountId(payer), nonce };
                // Payees from 100 on do not exist, so outcomes differ.
                let operation =
                    Operation::Transfer { payee: AccountId(98 + payer), amount: number };
                ledger.sign_update(id, operation, &[7; 3_500])
            };
            // Some checkpoints are empty, and one has two chunks.
            let update_count = if number == 5 { 90 } else { number % 4 };
            let cut = Cut { number: CheckpointNumber(number), timestamp_ms, ..Cut::default() };
            (cut, (0..update_count).map(sign_update).collect())
        };
        let mut chain = TestChain::new(ledger.clone());
        let windows = (1..=LAST)
            .step_by(WINDOW_LENGTH as usize)
            .map(|first| chain.certify_cuts((first..first + WINDOW_LENGTH).map(create_cut)))
            .collect();
        Self { ledger, windows }
    }

    pub fn create_reader(&self, objects: &Objects) -> ArchiveReader {
        ArchiveReader::new(objects.clone(), self.ledger.genesis.clone(), self.ledger.eras.clone())
    }

    /// Reads checkpoints 1 through `last` in every way, and panics if an answer is wrong.
    pub fn compare_archive(&self, objects: &Objects, last: u64) -> Result<(), ArchiveError> {
        let reader = self.create_reader(objects);
        (1..=last).try_for_each(|number| self.compare_checkpoint(&reader, CheckpointNumber(number)))
    }

    pub fn compare_checkpoint(
        &self,
        reader: &ArchiveReader,
        number: CheckpointNumber,
    ) -> Result<(), ArchiveError> {
        let (window, chunks) = &self.windows[((number.0 - 1) / WINDOW_LENGTH) as usize];
        let manifest = &window.manifests()[((number.0 - 1) % WINDOW_LENGTH) as usize];
        let archived = reader.read_window(number)?.verify(&self.ledger.eras).unwrap();
        assert_eq!(&archived.manifests()[0], manifest);
        let mut chunks = chunks.clone();
        chunks.retain(|chunk| chunk.position().checkpoint == number);
        assert_eq!(reader.read_payload(number)?.chunks, chunks);
        for index in 0..=chunks.len() {
            let position = ChunkPosition { checkpoint: number, index: index as u32 };
            assert_eq!(reader.read_chunk(position)?.as_ref(), chunks.get(index));
        }
        let outcomes = reader.read_outcomes(number)?;
        assert_eq!(compute_outcomes_root(&outcomes), manifest.header.outcomes_root);
        Ok(())
    }
}

pub fn create_archive() -> (Arc<FaultyStore>, Objects) {
    let bucket = Arc::new(FaultyStore::default());
    (bucket.clone(), Objects::from_store(bucket, "test://archive"))
}

pub fn format_segment_path(first: u64, last: u64) -> String {
    format!("segments/00000000/{first:012}-{last:012}.segment")
}

pub fn to_numbers(first: u64, last: u64) -> RangeInclusive<CheckpointNumber> {
    CheckpointNumber(first)..=CheckpointNumber(last)
}

/// Does what an authority does with its store at a start.
pub fn restore_builder(node: &Node) {
    let builder = node.store.restore_builder(CHAIN.ledger.create_accounts().keys, |_| None);
    assert_eq!(*builder.unwrap().get_header(), node.store.get_stored_header());
}

pub struct Node {
    pub disk: MemoryFileSystem,
    pub store: StoreReader,
    pub options: ArchiverOptions,
    pub writer: StoreWriter,
    archiver: Archiver,
    objects: Objects,
    now: Instant,
    accounts_file: Arc<NamedTempFile>,
}

impl Node {
    pub fn create(objects: &Objects, retention_ms: Option<u64>) -> Self {
        let (ledger, accounts_file) = (&CHAIN.ledger, NamedTempFile::new().unwrap());
        ledger.create_accounts().write(&ledger.genesis, &accounts_file).unwrap();
        let options = ArchiverOptions {
            genesis: ledger.genesis.clone(),
            eras: ledger.eras.clone(),
            owner: AuthorityIndex(0).into(),
            accounts_path: accounts_file.path().into(),
            interval: Duration::from_secs(1),
            retention_ms,
            scrub_bytes_per_second: 1 << 30,
            starts_from_snapshot: false,
        };
        Self::open(MemoryFileSystem::new(1), objects.clone(), options, accounts_file.into())
            .unwrap()
    }

    /// Returns a node that has stored and archived the whole chain.
    pub fn create_archived(objects: &Objects, retention_ms: Option<u64>) -> Self {
        let mut node = Self::create(objects, retention_ms);
        node.store_chain(&CHAIN, LAST).unwrap();
        node.run_for_seconds(3).unwrap();
        assert_eq!(node.get_archived_through(), Some(LAST_SEALED));
        node
    }

    fn open(
        disk: MemoryFileSystem,
        objects: Objects,
        options: ArchiverOptions,
        accounts_file: Arc<NamedTempFile>,
    ) -> Result<Self, StorageError> {
        let ledger = &CHAIN.ledger;
        let directory = DataDirectory::open(Arc::new(disk.clone()), ledger.eras.ledger_id())?;
        let store_options = StoreOptions {
            run_byte_count: 128 << 10,
            retention_ms: options.retention_ms,
            has_archive: true,
            ..StoreOptions::default()
        };
        let load_balances = || Ok(ledger.create_accounts().balances);
        let (writer, store) =
            open_store(&directory, &ledger.genesis, load_balances, store_options)?;
        let archiver = Archiver::new(objects.clone(), store.clone(), options.clone());
        let now = Instant::now();
        Ok(Self { disk, store, options, writer, archiver, objects, now, accounts_file })
    }

    /// Starts again after a power loss.
    pub fn restart(self) -> Result<Self, StorageError> {
        let Self { disk, store, options, writer, archiver, objects, accounts_file, .. } = self;
        drop((store, writer, archiver));
        disk.lose_power();
        Self::open(disk, objects, options, accounts_file)
    }

    /// Stores the windows through the one that holds `last`.
    pub fn store_chain(&mut self, chain: &Chain, last: u64) -> Result<(), StorageError> {
        for (window, chunks) in &chain.windows[..last.div_ceil(WINDOW_LENGTH) as usize] {
            if window.last_number() > self.store.get_stored_through() {
                self.writer.append_window(window)?;
                let first = self.store.get_stored_through().next();
                for chunk in chunks.iter().filter(|chunk| chunk.position().checkpoint >= first) {
                    self.writer.write_chunk(chunk.clone())?;
                }
                while self.writer.has_uncommitted() {
                    self.writer.commit()?;
                }
            }
        }
        Ok(())
    }

    /// Runs one step of the archiver and one of the store, as a node's threads do.
    pub fn run_step(&mut self) -> Result<bool, StorageError> {
        let has_more = self.archiver.run_step(self.now);
        self.store.set_pruning_limit(self.get_progress().pruning_limit);
        self.writer.run_maintenance().map(|_| has_more)
    }

    pub fn create_backfill<S: HistorySource>(&self, source: S) -> Backfill<S> {
        Backfill::new(self.objects.clone(), self.options.clone(), source)
    }

    /// Returns an error of the store, or the failure that the archiver reports at the end.
    pub fn run_for_seconds(&mut self, second_count: usize) -> Result<(), String> {
        for _ in 0..second_count {
            self.now += Duration::from_secs(1);
            while self.run_step().map_err(|error| error.to_string())? {}
        }
        self.get_progress().failure.map_or(Ok(()), Err)
    }

    pub fn get_progress(&self) -> ArchiveProgress {
        self.archiver.get_progress()
    }

    pub fn get_archived_through(&self) -> Option<u64> {
        self.get_progress().archived_through.map(|number| number.0)
    }

    pub fn get_pruned_through(&self) -> u64 {
        self.store.get_pruned_through().0
    }
}

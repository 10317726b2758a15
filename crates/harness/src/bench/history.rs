//! Generates certified history with the product's checkpoint builder, and the answers to expect.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::{panic, thread};

use anyhow::{Result, ensure};
use indicatif::ProgressIterator;
use quorumsync_ledger::{BuiltCheckpoint, CheckpointBuilder};
use quorumsync_node::files::{read_json, write_json};
use quorumsync_storage::{DataDirectory, DiskFileSystem, StoreOptions, StoreWriter, open_store};
use quorumsync_types::testing::{INITIAL_BALANCE, LedgerModel, TestLedger};
use quorumsync_types::{
    AccountId, Allowance, CheckpointNumber, ClockReading, CommitmentDigest, Cut, CutEntry,
    FIRST_RULES_VERSION, MIN_UPDATE_BYTES, ManifestWindow, Operation, Outcome, Update, UpdateId,
};
use rand::{Rng, RngExt};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::clients::distributions::AccountDistribution;
use crate::disk::clear_directory;
use crate::random::create_rng;

pub(super) const UPDATE_BYTES: usize = 512;
pub(super) const UPDATES_PER_CHECKPOINT: usize = 5_000;
const UPDATES_PER_COMMITMENT: usize = 50;
const CHECKPOINT_INTERVAL_MS: u64 = 250;
const TTL_MS: u64 = 120_000;
/// The checkpoints that may wait between two stages of the generator.
const PIPELINE_DEPTH: usize = 32;
const SAMPLED_ACCOUNT_COUNT: usize = 1_000;
const ZIPF_EXPONENT: f64 = 1.0;

/// The balances of [`ExpectedAnswers::accounts`] at one checkpoint.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ExpectedBalances {
    pub checkpoint: CheckpointNumber,
    pub balances: Vec<u64>,
}

/// Samples of the history, computed without the product's execution code.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ExpectedAnswers {
    /// Drawn like payers, so they range from the busiest account to cold ones.
    pub accounts: Vec<AccountId>,
    pub latest: ExpectedBalances,
    /// A tenth of the way into the backlog.
    pub early: ExpectedBalances,
    /// One update of each checkpoint, with its index there.
    pub updates: Vec<(CheckpointNumber, u32, UpdateId, Outcome)>,
}

pub(super) struct Workload<'a> {
    ledger: &'a TestLedger,
    seed: u64,
    accounts: AccountDistribution,
}

/// Two data directories: the replica's with the shared updates, and the source's with the backlog too.
pub(super) struct History {
    pub replica_directory: PathBuf,
    pub source_directory: PathBuf,
    pub expected: ExpectedAnswers,
}

impl History {
    /// Generates the history in a subdirectory of `cache_directory`, unless an earlier run did.
    pub(super) fn load_or_generate(
        workload: &Workload<'_>,
        [shared_count, backlog_count]: [usize; 2],
        cache_directory: &Path,
    ) -> Result<Self> {
        let ledger_id = workload.ledger.eras.ledger_id();
        let directory =
            cache_directory.join(format!("{ledger_id:.12}-{shared_count}-{backlog_count}"));
        let [replica_directory, source_directory, expected_path] =
            ["replica", "source", "expected.json"].map(|name| directory.join(name));
        if !expected_path.exists() {
            eprintln!("generating {} updates", shared_count + backlog_count);
            clear_directory(&directory)?;
            let replica = create_store(workload.ledger, &replica_directory)?;
            let source = create_store(workload.ledger, &source_directory)?;
            let stores = [(replica, shared_count), (source, shared_count + backlog_count)];
            write_json(&expected_path, &generate_history(workload, stores)?)?;
        }
        Ok(Self { replica_directory, source_directory, expected: read_json(&expected_path)? })
    }
}

/// Fills each of `stores` with its number of updates. Signing, building and storing overlap.
fn generate_history(
    workload: &Workload<'_>,
    stores: [(StoreWriter, usize); 2],
) -> Result<ExpectedAnswers> {
    let [(_, shared_count), (_, update_count)] = stores;
    let boundaries = [0..shared_count, shared_count..update_count]
        .map(|range| range.step_by(UPDATES_PER_CHECKPOINT));
    let boundaries: Vec<_> = boundaries.into_iter().flatten().chain([update_count]).collect();
    let (cut_sender, cuts) = mpsc::sync_channel(PIPELINE_DEPTH);
    let (checkpoint_sender, checkpoints) = mpsc::sync_channel(PIPELINE_DEPTH);
    thread::scope(|scope| {
        scope.spawn(move || {
            let mut ranges = boundaries.array_windows().progress().zip(1..);
            ranges.all(|(&[first_nonce, end_nonce], number)| {
                let nonces: Vec<_> = (first_nonce as u64..end_nonce as u64).collect();
                let cut = workload.create_cut(CheckpointNumber(number), nonces.len());
                let mut updates: Vec<_> = (nonces.par_chunks(UPDATES_PER_COMMITMENT))
                    .flat_map_iter(|nonces| workload.sign_transfers(cut.timestamp_ms, nonces))
                    .collect();
                updates.sort_by_cached_key(Update::id);
                cut_sender.send((cut, updates)).is_ok()
            })
        });
        let storing = scope.spawn(|| store_checkpoints(workload.ledger, checkpoints, stores));
        let early_count = shared_count + (update_count - shared_count) / 10;
        let expected = build_checkpoints(workload, cuts, early_count as u64, checkpoint_sender);
        storing.join().unwrap_or_else(|payload| panic::resume_unwind(payload))?;
        expected
    })
}

/// Samples the early balances at the checkpoint that holds update number `early_count`.
fn build_checkpoints(
    workload: &Workload<'_>,
    cuts: mpsc::Receiver<(Cut, Vec<Update>)>,
    early_count: u64,
    checkpoints: mpsc::SyncSender<BuiltCheckpoint>,
) -> Result<ExpectedAnswers> {
    let accounts = workload.ledger.create_accounts();
    let mut model = LedgerModel::new(&workload.ledger.genesis);
    let mut builder = CheckpointBuilder::from_genesis(&workload.ledger.genesis, accounts)?;
    let mut rng = create_rng(workload.seed, "sampled accounts");
    let accounts = (0..SAMPLED_ACCOUNT_COUNT).map(|_| workload.draw_account(&mut rng)).collect();
    let mut expected = ExpectedAnswers { accounts, ..Default::default() };
    for (cut, updates) in cuts {
        let outcomes: Vec<_> = (updates.iter().map(Update::view))
            .map(|update| model.execute_operation(update.id.payer, update.operation))
            .collect();
        let index = rng.random_range(0..updates.len());
        expected.updates.push((cut.number, index as u32, updates[index].id(), outcomes[index]));
        expected.latest = expected.sample_balances(cut.number, model.get_balances());
        if builder.get_header().cumulative_update_count <= early_count {
            expected.early = expected.sample_balances(cut.number, model.get_balances());
        }
        let checkpoint = builder.build(cut, FIRST_RULES_VERSION, updates);
        let (admitted_count, update_count) = (checkpoint.outcomes.len(), outcomes.len());
        ensure!(
            admitted_count == update_count,
            "the builder admitted {admitted_count} of {update_count} updates"
        );
        checkpoints.send(checkpoint)?;
    }
    Ok(expected)
}

fn create_store(ledger: &TestLedger, path: &Path) -> Result<StoreWriter> {
    let directory =
        DataDirectory::create(Arc::new(DiskFileSystem::new(path)?), ledger.eras.ledger_id())?;
    let account_count = ledger.genesis.account_count as usize;
    let load_balances = move || Ok(vec![INITIAL_BALANCE; account_count]);
    Ok(open_store(&directory, &ledger.genesis, load_balances, StoreOptions::default())?.0)
}

/// Gives each checkpoint its own certificate, as a mirror that followed the ledger live has.
fn store_checkpoints(
    ledger: &TestLedger,
    checkpoints: mpsc::Receiver<BuiltCheckpoint>,
    mut stores: [(StoreWriter, usize); 2],
) -> Result<()> {
    for BuiltCheckpoint { manifest, chunks, .. } in checkpoints {
        let (header, chunks) = (manifest.header, manifest.verify_chunks(chunks)?);
        let window =
            ManifestWindow { manifests: vec![manifest], certificate: ledger.certify(header) };
        let window = window.verify(&ledger.eras)?;
        let stored_count = header.cumulative_update_count as usize;
        for (writer, update_count) in stores.iter_mut().filter(|store| stored_count <= store.1) {
            writer.append_window(&window)?;
            chunks.iter().try_for_each(|chunk| writer.write_chunk(chunk.clone()))?;
            let is_commit_due = stored_count == *update_count
                || header.number.0.is_multiple_of(PIPELINE_DEPTH as u64);
            while is_commit_due && writer.has_uncommitted() {
                writer.commit()?;
            }
        }
    }
    Ok(())
}

impl ExpectedAnswers {
    fn sample_balances(
        &self,
        checkpoint: CheckpointNumber,
        all_balances: &[u64],
    ) -> ExpectedBalances {
        let balances =
            self.accounts.iter().map(|account| all_balances[account.0 as usize]).collect();
        ExpectedBalances { checkpoint, balances }
    }
}

impl<'a> Workload<'a> {
    pub(super) fn new(ledger: &'a TestLedger, seed: u64) -> Self {
        let accounts = AccountDistribution::new(ledger.genesis.account_count, ZIPF_EXPONENT);
        Self { ledger, seed, accounts }
    }

    fn draw_account(&self, rng: &mut impl Rng) -> AccountId {
        self.accounts.draw_account(0.0, rng)
    }

    /// Signs one transfer with an incompressible memo for each of `nonces`.
    pub(super) fn sign_transfers(&self, timestamp_ms: u64, nonces: &[u64]) -> Vec<Update> {
        let mut rng = create_rng(self.seed, &format!("transfers from nonce {}", nonces[0]));
        let sign_transfer = |&nonce: &u64| {
            let expires_at_ms = timestamp_ms + TTL_MS - rng.random_range(0..CHECKPOINT_INTERVAL_MS);
            let id = UpdateId { expires_at_ms, payer: self.draw_account(&mut rng), nonce };
            let amount = rng.random_range(1..=INITIAL_BALANCE / 100);
            let operation = Operation::Transfer { payee: self.draw_account(&mut rng), amount };
            let mut memo = [0_u8; UPDATE_BYTES - MIN_UPDATE_BYTES];
            rng.fill(&mut memo);
            self.ledger.sign_update(id, operation, &memo)
        };
        nonces.iter().map(sign_transfer).collect()
    }

    /// Returns a cut of realistic size. A mirror that catches up stores cuts without reading them.
    pub(super) fn create_cut(&self, number: CheckpointNumber, update_count: usize) -> Cut {
        let eras = &self.ledger.eras;
        let timestamp_ms = self.ledger.genesis.timestamp_ms + number.0 * CHECKPOINT_INTERVAL_MS;
        let mut rng = create_rng(self.seed, &format!("cut {number}"));
        let sign_reading = |signer| {
            self.ledger.sign_as_authority(signer, ClockReading { unix_ms: timestamp_ms, number })
        };
        let create_entry = |owner| CutEntry {
            digest: CommitmentDigest(rng.random()),
            owner,
            update_count: UPDATES_PER_COMMITMENT as u32,
            byte_count: (UPDATES_PER_COMMITMENT * UPDATE_BYTES) as u32,
            expires_at_ms: timestamp_ms + TTL_MS,
        };
        let owners = eras
            .get_committee()
            .indexes()
            .cycle()
            .take(update_count.div_ceil(UPDATES_PER_COMMITMENT));
        Cut {
            number,
            timestamp_ms,
            clock_readings: eras
                .get_committee()
                .indexes()
                .take(eras.get_committee().size() / 2 + 1)
                .map(sign_reading)
                .collect(),
            entries: owners.map(create_entry).collect(),
            allowances: vec![Allowance::default(); eras.get_committee().size()],
            ..Cut::default()
        }
    }
}

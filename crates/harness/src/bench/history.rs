//! Generates certified history with the product's checkpoint builder, and the answers to expect.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use indicatif::ProgressIterator;
use quorumsync_ledger::{BuiltCheckpoint, CheckpointBuilder};
use quorumsync_storage::{DataDirectory, DiskFileSystem, StoreOptions, StoreWriter, open_store};
use quorumsync_types::testing::{INITIAL_BALANCE, TestLedger};
use quorumsync_types::{
    AccountId, Allowance, CheckpointNumber, ClockReading, CommitmentDigest, Cut, CutEntry,
    MIN_UPDATE_BYTES, ManifestWindow, Operation, Outcome, Update, UpdateId,
};
use rand::RngExt;
use rand_distr::Zipf;
use rayon::prelude::*;

use crate::random::create_rng;

pub(super) const UPDATE_BYTES: usize = 512;
pub(super) const UPDATES_PER_CHECKPOINT: usize = 5_000;
const UPDATES_PER_COMMITMENT: usize = 50;
const CHECKPOINT_INTERVAL_MS: u64 = 250;
const TTL_MS: u64 = 120_000;
const SAMPLED_ACCOUNT_COUNT: usize = 1_000;
/// A prime that scatters the popular accounts over the whole balance column.
const RANK_MULTIPLIER: u128 = (1 << 61) - 1;

/// The balances of [`ExpectedAnswers::accounts`] at one checkpoint.
#[derive(Default)]
pub(super) struct ExpectedBalances {
    pub checkpoint: CheckpointNumber,
    pub balances: Vec<u64>,
}

/// Samples of the history, computed without the product's execution code.
#[derive(Default)]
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
    ranks: Zipf<f64>,
}

/// Fills two new data directories: the replica's with `shared_count` certified updates, and the
/// source's with `backlog_count` more.
pub(super) fn generate_history(
    ledger: &TestLedger,
    seed: u64,
    [shared_count, backlog_count]: [usize; 2],
    [replica_path, source_path]: [&Path; 2],
) -> Result<ExpectedAnswers> {
    let workload = Workload::new(ledger, seed)?;
    let update_count = shared_count + backlog_count;
    let mut source = create_store(ledger, source_path)?;
    let mut replica = create_store(ledger, replica_path)?;
    let accounts = ledger.create_accounts();
    let mut balances = accounts.balances.clone();
    let mut builder = CheckpointBuilder::from_genesis(&ledger.genesis, accounts)?;
    let mut rng = create_rng(seed, "sampled accounts");
    let accounts = (0..SAMPLED_ACCOUNT_COUNT).map(|_| workload.draw_account(&mut rng)).collect();
    let mut expected = ExpectedAnswers { accounts, ..Default::default() };

    let boundaries = [0..shared_count, shared_count..update_count]
        .map(|range| range.step_by(UPDATES_PER_CHECKPOINT));
    let boundaries: Vec<_> = boundaries.into_iter().flatten().chain([update_count]).collect();
    for &[first_nonce, end_nonce] in boundaries.array_windows().progress() {
        let nonces: Vec<_> = (first_nonce as u64..end_nonce as u64).collect();
        let cut = workload.create_cut(builder.get_header().number.next(), nonces.len());
        let batches = nonces.par_chunks(UPDATES_PER_COMMITMENT);
        let mut updates: Vec<_> = batches
            .flat_map_iter(|nonces| workload.sign_transfers(cut.timestamp_ms, nonces))
            .collect();
        updates.sort_by_cached_key(Update::id);

        let outcomes: Vec<_> =
            updates.iter().map(|update| apply_transfer(&mut balances, update)).collect();
        let sampled_index = rng.random_range(0..updates.len());
        expected.updates.push((
            cut.number,
            sampled_index as u32,
            updates[sampled_index].id(),
            outcomes[sampled_index],
        ));
        expected.latest = expected.sample_balances(cut.number, &balances);
        if first_nonce <= shared_count + backlog_count / 10 {
            expected.early = expected.sample_balances(cut.number, &balances);
        }
        let checkpoint = builder.build(cut, updates);
        if first_nonce < shared_count {
            store_checkpoint(ledger, &mut replica, checkpoint.clone())?;
        }
        store_checkpoint(ledger, &mut source, checkpoint)?;
    }
    let admitted_count = builder.get_header().cumulative_update_count;
    ensure!(
        admitted_count == update_count as u64,
        "the builder admitted {admitted_count} of {update_count} updates"
    );
    Ok(expected)
}

fn create_store(ledger: &TestLedger, path: &Path) -> Result<StoreWriter> {
    let directory =
        DataDirectory::create(Arc::new(DiskFileSystem::new(path)?), ledger.committee.ledger_id())?;
    let account_count = ledger.genesis.account_count as usize;
    let load_balances = move || Ok(vec![INITIAL_BALANCE; account_count]);
    Ok(open_store(&directory, &ledger.genesis, load_balances, StoreOptions::default())?.0)
}

/// Gives each checkpoint its own certificate, as a mirror that followed the ledger live has.
fn store_checkpoint(
    ledger: &TestLedger,
    writer: &mut StoreWriter,
    checkpoint: BuiltCheckpoint,
) -> Result<()> {
    let chunks = checkpoint.manifest.verify_chunks(checkpoint.chunks)?;
    let certificate = ledger.certify(checkpoint.manifest.header);
    let window = ManifestWindow { manifests: vec![checkpoint.manifest], certificate };
    writer.append_window(&window.verify(&ledger.committee)?)?;
    chunks.into_iter().try_for_each(|chunk| writer.write_chunk(chunk))?;
    writer.commit()?;
    Ok(())
}

pub(super) fn apply_transfer(balances: &mut [u64], update: &Update) -> Outcome {
    let payer = update.id().payer.0 as usize;
    match update.view().operation {
        Operation::Transfer { payee, amount } if amount <= balances[payer] => {
            balances[payer] -= amount;
            balances[payee.0 as usize] += amount;
            Outcome::Applied
        }
        _ => Outcome::InsufficientFunds,
    }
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
    pub(super) fn new(ledger: &'a TestLedger, seed: u64) -> Result<Self> {
        Ok(Self { ledger, seed, ranks: Zipf::new(ledger.genesis.account_count as f64, 1.0)? })
    }

    fn draw_account(&self, rng: &mut impl RngExt) -> AccountId {
        let rank = rng.sample(self.ranks) as u128;
        AccountId((rank * RANK_MULTIPLIER % u128::from(self.ledger.genesis.account_count)) as u64)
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
        let committee = &self.ledger.committee;
        let timestamp_ms = self.ledger.genesis.timestamp_ms + number.0 * CHECKPOINT_INTERVAL_MS;
        let mut rng = create_rng(self.seed, &format!("cut {number}"));
        let sign_reading =
            |signer| self.ledger.sign_as_authority(signer, ClockReading { unix_ms: timestamp_ms });
        let create_entry = |owner| CutEntry {
            digest: CommitmentDigest(rng.random()),
            owner,
            update_count: UPDATES_PER_COMMITMENT as u32,
            byte_count: (UPDATES_PER_COMMITMENT * UPDATE_BYTES) as u32,
            expires_at_ms: timestamp_ms + TTL_MS,
        };
        let owners =
            committee.indexes().cycle().take(update_count.div_ceil(UPDATES_PER_COMMITMENT));
        Cut {
            number,
            timestamp_ms,
            clock_readings: committee
                .indexes()
                .take(committee.size() / 2 + 1)
                .map(sign_reading)
                .collect(),
            entries: owners.map(create_entry).collect(),
            allowances: vec![Allowance::default(); committee.size()],
            ..Cut::default()
        }
    }
}

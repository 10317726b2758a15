//! A seeded certified history, with the answers that a naive ledger gives for it.

use quorumsync_ledger::{BuiltCheckpoint, CheckpointBuilder};
use quorumsync_storage::{HistoryEntry, SavedUpdate};
use quorumsync_types::{
    AccountId, CheckpointNumber, ChunkPosition, Cut, ManifestWindow, Operation, Outcome,
    Parameters, Update, UpdateId, VerifiedChunk, VerifiedWindow,
    testing::{INITIAL_BALANCE, TestLedger},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MAX_TTL_MS: u64 = 2_000;

pub struct Shape {
    pub account_count: u64,
    pub checkpoint_count: usize,
    pub max_update_count: usize,
    pub max_memo_bytes: usize,
    pub window_length: usize,
}

impl Shape {
    /// Small enough to repeat for every write and every file.
    pub const SMALL: Self = Self {
        account_count: 6,
        checkpoint_count: 14,
        max_update_count: 8,
        max_memo_bytes: 900,
        window_length: 3,
    };
    /// Several chunks per checkpoint and several blocks per index array.
    pub const LARGE: Self = Self {
        account_count: 40,
        checkpoint_count: 30,
        max_update_count: 500,
        max_memo_bytes: 3_900,
        window_length: 4,
    };
}

pub struct History {
    pub ledger: TestLedger,
    /// The setting of the nodes that sync this history.
    pub retention_ms: Option<u64>,
    /// Checkpoint k is at index k - 1.
    pub checkpoints: Vec<BuiltCheckpoint>,
    pub windows: Vec<VerifiedWindow>,
    /// All balances, by checkpoint number.
    pub balances: Vec<Vec<u64>>,
    pub updates: Vec<SavedUpdate>,
    pub entries: Vec<(AccountId, HistoryEntry)>,
}

impl History {
    pub fn generate(seed: u64, shape: Shape) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let parameters = Parameters { max_ttl_ms: MAX_TTL_MS, ..Parameters::default() };
        let ledger = TestLedger::with_parameters(seed, 1, shape.account_count, parameters).unwrap();
        let mut builder =
            CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts()).unwrap();
        let checkpoints: Vec<_> = (0..shape.checkpoint_count)
            .map(|_| build_checkpoint(&mut random, &ledger, &shape, &mut builder))
            .collect();
        let windows = checkpoints
            .chunks(shape.window_length)
            .map(|window| certify_window(&ledger, window))
            .collect();
        let balances = vec![ledger.create_accounts().balances];
        let mut history = Self {
            ledger,
            retention_ms: None,
            checkpoints: checkpoints.clone(),
            windows,
            balances,
            updates: Vec::new(),
            entries: Vec::new(),
        };
        checkpoints.iter().for_each(|checkpoint| history.execute_naively(checkpoint));
        history
    }

    pub fn get_last_number(&self) -> CheckpointNumber {
        CheckpointNumber(self.checkpoints.len() as u64)
    }

    pub fn get_checkpoint(&self, number: CheckpointNumber) -> &BuiltCheckpoint {
        &self.checkpoints[number.0 as usize - 1]
    }

    pub fn get_chunk(&self, position: ChunkPosition) -> VerifiedChunk {
        let (checkpoint, index) =
            (self.get_checkpoint(position.checkpoint), position.index as usize);
        VerifiedChunk::new(
            position,
            &checkpoint.manifest.chunks[index],
            checkpoint.chunks[index].clone(),
        )
        .unwrap()
    }

    pub fn list_positions(&self) -> Vec<ChunkPosition> {
        self.checkpoints
            .iter()
            .flat_map(|checkpoint| checkpoint.manifest.positions())
            .map(|(position, _)| position)
            .collect()
    }

    fn execute_naively(&mut self, checkpoint: &BuiltCheckpoint) {
        let mut balances = self.balances.last().unwrap().clone();
        for (index, body) in (0..).zip(checkpoint.chunks.iter().flat_map(|chunk| chunk.bodies())) {
            let update = Update::parse(body.to_vec().into()).unwrap();
            let payer = update.id().payer.0 as usize;
            let mut accounts = vec![payer];
            let outcome = match update.view().operation {
                Operation::OpenAccount { .. } if payer != 0 => Outcome::NotRegistrar,
                Operation::OpenAccount { .. } => {
                    balances.push(0);
                    Outcome::Applied
                }
                Operation::Transfer { payee, .. } if payee.0 >= balances.len() as u64 => {
                    Outcome::UnknownPayee
                }
                Operation::Transfer { amount, .. } if amount > balances[payer] => {
                    Outcome::InsufficientFunds
                }
                Operation::Transfer { payee, amount } => {
                    balances[payer] -= amount;
                    balances[payee.0 as usize] += amount;
                    accounts.push(payee.0 as usize);
                    Outcome::Applied
                }
            };
            let saved = SavedUpdate {
                checkpoint: checkpoint.manifest.header.number,
                index,
                update,
                outcome,
            };
            accounts.dedup();
            for account in accounts {
                let entry = HistoryEntry { saved: saved.clone(), balance_after: balances[account] };
                self.entries.push((AccountId(account as u64), entry));
            }
            self.updates.push(saved);
        }
        self.balances.push(balances);
    }
}

fn certify_window(ledger: &TestLedger, checkpoints: &[BuiltCheckpoint]) -> VerifiedWindow {
    let manifests: Vec<_> =
        checkpoints.iter().map(|checkpoint| checkpoint.manifest.clone()).collect();
    let certificate = ledger.certify(manifests.last().unwrap().header);
    ManifestWindow { manifests, certificate }.verify(&ledger.committee).unwrap()
}

/// One checkpoint in five is empty. Low account numbers are the busiest.
fn build_checkpoint(
    random: &mut ChaCha8Rng,
    ledger: &TestLedger,
    shape: &Shape,
    builder: &mut CheckpointBuilder,
) -> BuiltCheckpoint {
    let parent = *builder.get_header();
    let timestamp_ms = parent.timestamp_ms + random.random_range(1..600);
    let update_count =
        if random.random_ratio(1, 5) { 0 } else { random.random_range(0..=shape.max_update_count) };
    let generate_update = |_| {
        let [payer, payee] = [(); 2].map(|()| {
            let highest = random.random_range(0..=parent.account_count + 1);
            AccountId(random.random_range(0..=highest))
        });
        let ttl_ms =
            [1, MAX_TTL_MS, random.random_range(1..=MAX_TTL_MS)][random.random_range(0..3)];
        let id = UpdateId { expires_at_ms: timestamp_ms + ttl_ms, payer, nonce: random.random() };
        let operation = if random.random_ratio(1, shape.max_update_count as u32 + 1) {
            Operation::OpenAccount {
                key: ledger.get_account_key(AccountId(parent.account_count)).public_key(),
            }
        } else {
            Operation::Transfer { payee, amount: random.random_range(0..INITIAL_BALANCE) }
        };
        ledger.sign_update(
            id,
            operation,
            &vec![random.random(); random.random_range(0..=shape.max_memo_bytes)],
        )
    };
    let cut = Cut { number: parent.number.next(), timestamp_ms, ..Cut::default() };
    builder.build(cut, (0..update_count).map(generate_update))
}

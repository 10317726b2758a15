//! A seeded certified history, with the answers that a naive ledger gives for it.

use std::sync::LazyLock;

use quorumsync_ledger::{BuiltCheckpoint, CheckpointBuilder};
use quorumsync_storage::{HistoryEntry, SavedUpdate};
use quorumsync_types::{
    AccountId, CheckpointNumber, ChunkPosition, Cut, MAX_RULES_VERSION, Operation, Outcome,
    Parameters, Update, UpdateId, VerifiedChunk, VerifiedWindow,
    testing::{INITIAL_BALANCE, LedgerModel, TestLedger},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MAX_TTL_MS: u64 = 2_000;

/// Fills one chunk segment and two manifest segments, all before its last snapshot.
pub static MULTI_SEGMENT_HISTORY: LazyLock<History> = LazyLock::new(|| {
    let shape =
        Shape { checkpoint_count: 2_700, max_update_count: 44, window_length: 100, ..Shape::LARGE };
    History::generate(1, shape)
});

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
        Self::generate_with_rotations(seed, shape, 0)
    }

    /// The last `rotating_count` accounts of genesis rotate their keys in every checkpoint.
    pub fn generate_with_rotations(seed: u64, shape: Shape, rotating_count: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let parameters = Parameters { max_ttl_ms: MAX_TTL_MS, ..Parameters::default() };
        let ledger = TestLedger::with_parameters(seed, 1, shape.account_count, parameters).unwrap();
        let mut builder =
            CheckpointBuilder::from_genesis(&ledger.genesis, ledger.create_accounts()).unwrap();
        let checkpoints: Vec<_> = (0..shape.checkpoint_count)
            .map(|_| build_checkpoint(&mut random, &ledger, &shape, rotating_count, &mut builder))
            .collect();
        let windows = checkpoints
            .chunks(shape.window_length)
            .map(|window| window.iter().map(|checkpoint| checkpoint.manifest.clone()).collect())
            .map(|manifests| ledger.certify_window(manifests))
            .collect();
        let mut model = LedgerModel::new(&ledger.genesis);
        let balances = vec![model.get_balances().to_vec()];
        let mut history = Self {
            ledger,
            retention_ms: None,
            checkpoints: checkpoints.clone(),
            windows,
            balances,
            updates: Vec::new(),
            entries: Vec::new(),
        };
        checkpoints.iter().for_each(|checkpoint| history.record_answers(&mut model, checkpoint));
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

    pub fn list_chunks(&self) -> Vec<VerifiedChunk> {
        self.list_positions().into_iter().map(|position| self.get_chunk(position)).collect()
    }

    fn record_answers(&mut self, model: &mut LedgerModel, checkpoint: &BuiltCheckpoint) {
        for (index, body) in (0..).zip(checkpoint.chunks.iter().flat_map(|chunk| chunk.bodies())) {
            let update = Update::parse(body.to_vec().into()).unwrap();
            let (payer, operation) = (update.id().payer, update.view().operation);
            let outcome = model.execute_operation(payer, operation);
            let mut accounts = vec![payer];
            if let (Operation::Transfer { payee, .. }, Outcome::Applied) = (operation, outcome) {
                accounts.push(payee);
            }
            let saved = SavedUpdate {
                checkpoint: checkpoint.manifest.header.number,
                index,
                update,
                outcome,
            };
            accounts.dedup();
            for account in accounts {
                let balance_after = model.get_balance(account).unwrap();
                self.entries.push((account, HistoryEntry { saved: saved.clone(), balance_after }));
            }
            self.updates.push(saved);
        }
        self.balances.push(model.get_balances().to_vec());
    }
}

/// One checkpoint in five is empty. Low account numbers are the busiest.
fn build_checkpoint(
    random: &mut ChaCha8Rng,
    ledger: &TestLedger,
    shape: &Shape,
    rotating_count: u64,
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
    let sign_rotation = |index| {
        let id = UpdateId {
            expires_at_ms: timestamp_ms + MAX_TTL_MS,
            payer: AccountId(index),
            nonce: 0,
        };
        let [old, new] =
            [0, 1].map(|offset| ledger.derive_rotated_key(id.payer, parent.number.0 + offset));
        let operation = Operation::RotateKey { key: new.public_key() };
        Update::sign(id, operation, b"", &old, ledger.eras.ledger_id()).unwrap()
    };
    let rotations = (shape.account_count - rotating_count..shape.account_count).map(sign_rotation);
    builder.build(cut, MAX_RULES_VERSION, (0..update_count).map(generate_update).chain(rotations))
}

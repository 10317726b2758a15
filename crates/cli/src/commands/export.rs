//! `export`.

use std::{
    io::{Write, stdout},
    thread,
};

use anyhow::{Result, ensure};
use pariter::IteratorExt;
use quorumsync_client::{
    api::{Amount, Base64, Timestamp},
    proof_file::{BalanceRow, ProofLine, StateProof},
};
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, Chunk, EraNumber, Operation, Outcome, PublicKey,
    UpdateDigest, UpdateId, UpdateView,
};
use serde::Serialize;
use tokio::task::block_in_place;

use super::{source::Source, statement};
use crate::audit::{CertifiedLog, Checkpoint, Replay};

/// Balances are encoded on all cores, this many at a time.
const BALANCES_PER_BLOCK: usize = 1 << 14;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print every balance at one checkpoint
    Balances {
        #[command(flatten)]
        source: Source,
        /// The checkpoint [default: the last one committed]
        #[arg(long, value_name = "CHECKPOINT")]
        as_of: Option<CheckpointNumber>,
        /// The last checkpoint until this time instead, such as 2027-03-31T23:59:59.999Z
        #[arg(long, value_name = "TIME", conflicts_with = "as_of")]
        at: Option<Timestamp>,
        #[arg(long, value_enum, default_value_t, ignore_case = true)]
        format: Format,
        /// Print JSON Lines with the proof that `verify` checks offline
        #[arg(long, conflicts_with = "format")]
        proof: bool,
    },
    /// Print every balance and current key at one checkpoint, as `genesis --accounts` reads them
    Accounts {
        #[command(flatten)]
        source: Source,
        /// The checkpoint [default: the last one committed]
        #[arg(long, value_name = "CHECKPOINT")]
        as_of: Option<CheckpointNumber>,
        #[arg(long, value_enum, default_value_t, ignore_case = true)]
        format: Format,
    },
    /// Print an account's opening balance, updates and closing balance for a period, from a mirror
    Statement(statement::Arguments),
    /// Print the updates of a range of checkpoints, in execution order
    Updates {
        #[command(flatten)]
        source: Source,
        /// The first checkpoint
        #[arg(long, value_name = "CHECKPOINT", default_value = "1")]
        from: CheckpointNumber,
        /// The last checkpoint [default: the last one committed]
        #[arg(long, value_name = "CHECKPOINT")]
        through: Option<CheckpointNumber>,
        #[arg(long, value_enum, default_value_t, ignore_case = true)]
        format: Format,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        if let Self::Balances { source, at: Some(time), .. } = &self {
            source.wait_for_checkpoint_after(*time).await?;
        }
        match self {
            Self::Balances { source, as_of, at, format, proof } => block_in_place(|| {
                let (log, last) = source.open_log(as_of)?;
                let number = at.map_or(Ok(last), |time| find_checkpoint_at(&log, time, last))?;
                let replay = Replay::load(&log, number)?;
                if proof {
                    return export_proven_balances(&log, replay, at.is_some());
                }
                let balances = replay.confirm_balances()?;
                format.print_header("checkpoint,account,balance")?;
                print_balances(number, balances, format)
            }),
            Self::Accounts { source, as_of, format } => {
                block_in_place(|| export_accounts(&source, as_of, format))
            }
            Self::Statement(arguments) => arguments.run().await,
            Self::Updates { source, from, through, format } => {
                block_in_place(|| export_updates(&source, from, through, format))
            }
        }
    }
}

/// Returns the last checkpoint whose certified time is not after `time`.
fn find_checkpoint_at(
    log: &CertifiedLog,
    time: Timestamp,
    last: CheckpointNumber,
) -> Result<CheckpointNumber> {
    let next = log.find_first_after(time.0, last.next())?;
    ensure!(next <= last, "no checkpoint through {last} is later than --at {} ms", time.0);
    let number = next.previous();
    let is_held = match number {
        CheckpointNumber::GENESIS => log.genesis.timestamp_ms <= time.0,
        _ => number > log.history.get_pruned_through(),
    };
    ensure!(is_held, "--at {} ms precedes the history, which starts at checkpoint {next}", time.0);
    // The search has read certified headers, which retired keys may have signed.
    for number in [number, next].into_iter().filter(|&number| number != CheckpointNumber::GENESIS) {
        let header = log.read_header(number)?;
        log.verify_anchor(&header)?;
        let is_consistent = (header.timestamp_ms > time.0) == (number == next);
        ensure!(is_consistent, "the source has given two times for checkpoint {number}");
    }
    Ok(number)
}

fn export_proven_balances(log: &CertifiedLog, replay: Replay, proves_next: bool) -> Result<()> {
    let (header, state) = replay.into_state();
    let checkpoint = header.number;
    ensure!(checkpoint.0 > 0, "checkpoint 0 is genesis, which has no proof; see its accounts file");
    ensure!(!state.has_legacy_root(), "checkpoint {checkpoint} has a legacy root, and no proof");
    let proof = state.open_balances(&[]).into_proof(log.prove_checkpoint(checkpoint)?);
    let next_proof = proves_next.then(|| log.prove_checkpoint(checkpoint.next())).transpose()?;
    let line = ProofLine::Balances(StateProof {
        checkpoint,
        timestamp_ms: header.timestamp_ms,
        proof: Base64::from_value(&proof),
        next_proof: next_proof.as_ref().map(Base64::from_value),
        eras: log.eras.iter_transitions(EraNumber::GENESIS).collect(),
    });
    print_block(Format::Jsonl.encode_rows([line].iter())?)?;
    print_balances(checkpoint, state.get_balances(), Format::Jsonl)
}

fn print_balances(checkpoint: CheckpointNumber, balances: &[u64], format: Format) -> Result<()> {
    print_accounts(balances, format, |account, balance| BalanceRow { checkpoint, account, balance })
}

fn print_accounts<T: Serialize>(
    balances: &[u64],
    format: Format,
    create_row: impl Fn(AccountId, Amount) -> T + Sync,
) -> Result<()> {
    let encode_block = |(balances, first_account): (&[u64], u64)| {
        let entries = (first_account..).zip(balances);
        format.encode_rows(
            entries.map(|(index, &balance)| create_row(AccountId(index), Amount(balance))),
        )
    };
    let blocks = balances.chunks(BALANCES_PER_BLOCK).zip((0..).step_by(BALANCES_PER_BLOCK));
    thread::scope(|scope| {
        blocks.parallel_map_scoped(scope, encode_block).try_for_each(|block| print_block(block?))
    })
}

#[derive(Serialize)]
struct AccountRow {
    checkpoint: CheckpointNumber,
    account: AccountId,
    balance: Amount,
    public_key: PublicKey,
}

fn export_accounts(source: &Source, as_of: Option<CheckpointNumber>, format: Format) -> Result<()> {
    let (log, checkpoint) = source.open_log(as_of)?;
    let (replay, mut keys) = (Replay::load(&log, checkpoint)?, log.history.read_accounts()?.keys);
    replay.confirm_balances()?;
    let (_, state) = replay.into_state();
    keys.extend(&state.get_keys().opened);
    for rotation in &state.get_keys().rotations {
        keys[rotation.get_account().0 as usize] = rotation.key;
    }
    format.print_header("checkpoint,account,balance,public_key")?;
    print_accounts(state.get_balances(), format, |account, balance| AccountRow {
        checkpoint,
        account,
        balance,
        public_key: keys[account.0 as usize],
    })
}

fn export_updates(
    source: &Source,
    first: CheckpointNumber,
    last: Option<CheckpointNumber>,
    format: Format,
) -> Result<()> {
    let (log, last) = source.open_log(last)?;
    ensure!((1..=last.0).contains(&first.0), "--from {first} is outside 1 to {last}");
    let mut replay = Replay::load(&log, first.previous())?;
    format.print_header(UpdateRow::COLUMNS)?;
    let encode_checkpoint = |Checkpoint { manifest, chunks }: &Checkpoint, outcomes: &[Outcome]| {
        let updates = chunks.iter().flat_map(Chunk::updates).collect::<Result<Vec<_>, _>>()?;
        let create_row = |(update, &outcome)| UpdateRow::new(&manifest.header, update, outcome);
        let mut rows = Vec::from_iter(updates.into_iter().zip(outcomes).map(create_row));
        // Each applied opening appends one account, and the header counts them all.
        let openings = rows.iter_mut().filter(|row| row.is_applied_opening());
        for (row, account) in openings.rev().zip((0..manifest.header.account_count).rev()) {
            row.opened_account = Some(AccountId(account));
        }
        format.encode_rows(rows.into_iter())
    };
    replay.advance_through(last, encode_checkpoint, print_block)
}

fn print_block(block: Vec<u8>) -> Result<()> {
    Ok(stdout().write_all(&block)?)
}

#[derive(Serialize)]
struct UpdateRow {
    checkpoint: CheckpointNumber,
    timestamp_ms: u64,
    id: UpdateId,
    digest: UpdateDigest,
    outcome: Outcome,
    payer: AccountId,
    operation: &'static str,
    payee: Option<AccountId>,
    amount: Option<Amount>,
    key: Option<PublicKey>,
    /// Hexadecimal, because a memo is any bytes, and a spreadsheet may run text or Base64 that
    /// starts with `=` or `+` as a formula.
    memo_hex: String,
    opened_account: Option<AccountId>,
}

impl UpdateRow {
    const COLUMNS: &str = "checkpoint,timestamp_ms,id,digest,outcome,payer,operation,payee,amount,\
                           key,memo_hex,opened_account";

    fn is_applied_opening(&self) -> bool {
        self.operation == "open_account" && self.outcome == Outcome::Applied
    }

    fn new(header: &CheckpointHeader, update: UpdateView<'_>, outcome: Outcome) -> Self {
        let (operation, payee, amount, key) = match update.operation {
            Operation::Transfer { payee, amount } => {
                ("transfer", Some(payee), Some(Amount(amount)), None)
            }
            Operation::OpenAccount { key } => ("open_account", None, None, Some(key)),
            Operation::RotateKey { key } => ("rotate_key", None, None, Some(key)),
        };
        Self {
            checkpoint: header.number,
            timestamp_ms: header.timestamp_ms,
            id: update.id,
            digest: update.compute_digest(),
            outcome,
            payer: update.id.payer,
            operation,
            payee,
            amount,
            key,
            memo_hex: hex::encode(update.memo),
            opened_account: None,
        }
    }
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum Format {
    #[default]
    Csv,
    /// JSON Lines
    Jsonl,
}

impl Format {
    pub fn print_header(self, columns: &str) -> Result<()> {
        if let Self::Csv = self {
            writeln!(stdout(), "{columns}")?;
        }
        Ok(())
    }

    pub fn encode_rows(self, mut rows: impl Iterator<Item = impl Serialize>) -> Result<Vec<u8>> {
        let mut block = Vec::new();
        match self {
            Self::Csv => {
                // Every field is a number, hexadecimal or a fixed word, so none needs quotes.
                let mut writer = csv::WriterBuilder::new()
                    .has_headers(false)
                    .quote_style(csv::QuoteStyle::Never)
                    .from_writer(&mut block);
                rows.try_for_each(|row| writer.serialize(row))?;
                writer.flush()?;
            }
            Self::Jsonl => {
                for row in rows {
                    serde_json::to_writer(&mut block, &row)?;
                    block.push(b'\n');
                }
            }
        }
        Ok(block)
    }
}

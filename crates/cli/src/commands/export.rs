//! `export`.

use std::{
    io::{Write, stdout},
    thread,
};

use anyhow::{Result, ensure};
use pariter::IteratorExt;
use quorumsync_client::api::Amount;
use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, Chunk, Operation, Outcome, PublicKey,
    UpdateDigest, UpdateId, UpdateView,
};
use serde::Serialize;

use super::source::Source;
use crate::audit::{Checkpoint, Replay};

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
        #[arg(long, value_enum, default_value_t, ignore_case = true)]
        format: Format,
    },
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
    pub fn run(self) -> Result<()> {
        match self {
            Self::Balances { source, as_of, format } => export_balances(&source, as_of, format),
            Self::Updates { source, from, through, format } => {
                export_updates(&source, from, through, format)
            }
        }
    }
}

fn export_balances(source: &Source, as_of: Option<CheckpointNumber>, format: Format) -> Result<()> {
    let (log, checkpoint) = source.open_log(as_of)?;
    let replay = Replay::load(&log, checkpoint)?;
    let balances = replay.confirm_balances()?;
    format.print_header(BalanceRow::COLUMNS)?;
    let encode_block =
        |(balances, first_account): (&[u64], u64)| {
            format.encode_rows((first_account..).zip(balances).map(|(account, &balance)| {
                BalanceRow { checkpoint, account: AccountId(account), balance: Amount(balance) }
            }))
        };
    let blocks = balances.chunks(BALANCES_PER_BLOCK).zip((0..).step_by(BALANCES_PER_BLOCK));
    thread::scope(|scope| {
        blocks.parallel_map_scoped(scope, encode_block).try_for_each(|block| print_block(block?))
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
struct BalanceRow {
    checkpoint: CheckpointNumber,
    account: AccountId,
    balance: Amount,
}

impl BalanceRow {
    const COLUMNS: &str = "checkpoint,account,balance";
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
    fn print_header(self, columns: &str) -> Result<()> {
        if let Self::Csv = self {
            writeln!(stdout(), "{columns}")?;
        }
        Ok(())
    }

    fn encode_rows(self, mut rows: impl Iterator<Item = impl Serialize>) -> Result<Vec<u8>> {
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

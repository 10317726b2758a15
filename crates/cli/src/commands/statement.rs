//! `export statement`.

use std::{
    io::{BufWriter, Write, stdout},
    path::PathBuf,
};

use anyhow::Result;
use quorumsync_client::{
    MirrorClient, Url,
    api::{Amount, Consistency, HistoryRecord, OperationRecord, Timestamp},
    proof_file::{ProofLine, StatementBalance},
};
use quorumsync_node::files::read_ledger;
use quorumsync_types::{AccountId, CheckpointNumber, Outcome, UpdateId};
use serde::Serialize;

use super::{era_trust::EraTrust, export::Format};
use crate::node_url::NodeUrlParser;

#[derive(clap::Args)]
pub struct Arguments {
    /// The mirrors' URLs, separated by commas
    #[arg(value_name = "URLS", value_parser = NodeUrlParser, value_delimiter = ',', required = true)]
    urls: Vec<Url>,
    /// The account's number
    #[arg(long)]
    account: AccountId,
    /// The first checkpoint
    #[arg(long, value_name = "CHECKPOINT", default_value = "1")]
    from: CheckpointNumber,
    /// The first instant instead, such as 2027-01-01T00:00:00Z
    #[arg(long, value_name = "TIME", conflicts_with = "from")]
    since: Option<Timestamp>,
    /// The last checkpoint [default: the latest]
    #[arg(long, value_name = "CHECKPOINT")]
    through: Option<CheckpointNumber>,
    /// The last instant instead, such as 2027-03-31T23:59:59.999Z
    #[arg(long, value_name = "TIME", conflicts_with = "through")]
    until: Option<Timestamp>,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    #[arg(long, value_enum, default_value_t, ignore_case = true)]
    format: Format,
    /// Print JSON Lines with the proofs that `verify` checks offline
    #[arg(long, conflicts_with = "format")]
    proof: bool,
    #[command(flatten)]
    era_trust: EraTrust,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let eras = self.era_trust.apply_to(read_ledger(&self.genesis)?.1);
        let opening = match self.since {
            Some(time) => Consistency::At(Timestamp(time.0.saturating_sub(1))),
            None => Consistency::AsOf(self.from.previous()),
        };
        let closing = self.until.map(Consistency::At).or(self.through.map(Consistency::AsOf));
        let mut output = BufWriter::new(stdout());
        let print_line = |line: ProofLine| -> Result<()> {
            if self.proof {
                return Ok(output.write_all(&Format::Jsonl.encode_rows([line].iter())?)?);
            }
            let rows = match &line {
                ProofLine::Opening(balance) => {
                    self.format.print_header(StatementRow::COLUMNS)?;
                    vec![StatementRow::from_balance("opening", balance)]
                }
                ProofLine::Closing(balance) => vec![StatementRow::from_balance("closing", balance)],
                ProofLine::Entries { entries, .. } => {
                    entries.iter().map(StatementRow::from_entry).collect()
                }
                _ => unreachable!("a statement has no other lines"),
            };
            Ok(output.write_all(&self.format.encode_rows(rows.iter())?)?)
        };
        let mirrors = MirrorClient::new(self.urls.clone())?;
        let period = [opening, closing.unwrap_or_default()];
        mirrors.read_statement(self.account, period, &eras, print_line).await?;
        Ok(output.flush()?)
    }
}

#[derive(Default, Serialize)]
struct StatementRow {
    kind: &'static str,
    checkpoint: CheckpointNumber,
    timestamp_ms: u64,
    id: Option<UpdateId>,
    outcome: Option<Outcome>,
    payer: Option<AccountId>,
    payee: Option<AccountId>,
    amount: Option<Amount>,
    memo_hex: Option<String>,
    balance: Option<Amount>,
}

impl StatementRow {
    const COLUMNS: &str =
        "kind,checkpoint,timestamp_ms,id,outcome,payer,payee,amount,memo_hex,balance";

    fn from_balance(kind: &'static str, line: &StatementBalance) -> Self {
        let (checkpoint, timestamp_ms) = (line.state.checkpoint, line.state.timestamp_ms);
        Self { kind, checkpoint, timestamp_ms, balance: Some(line.balance), ..Self::default() }
    }

    fn from_entry(HistoryRecord { update, timestamp_ms, balance_after }: &HistoryRecord) -> Self {
        let (kind, payee, amount) = match update.operation {
            OperationRecord::Transfer { payee, amount } => ("transfer", Some(payee), Some(amount)),
            OperationRecord::OpenAccount { .. } => ("open_account", None, None),
            OperationRecord::RotateKey { .. } => ("rotate_key", None, None),
        };
        Self {
            kind,
            checkpoint: update.checkpoint,
            timestamp_ms: *timestamp_ms,
            id: Some(update.id),
            outcome: Some(update.outcome),
            payer: Some(update.payer),
            payee,
            amount,
            memo_hex: Some(hex::encode(&update.memo.0)),
            balance: Some(*balance_after),
        }
    }
}

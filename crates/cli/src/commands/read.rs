//! `balance`, `update` and `history`.

use std::{
    io::{BufWriter, Write, stdout},
    ops::RangeInclusive,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use quorumsync_client::api::{
    Consistency, ConsistencyLabel, HistoryCursor, HistoryOrder, HistoryQuery, HistoryRecord,
    OperationRecord, ReadContext, Timestamp, UpdateStatus,
};
use quorumsync_node::files::open_ledger;
use quorumsync_types::{AccountId, CheckpointNumber, EraTable, Nonce, UpdateId, read_unix_ms};
use serde::Serialize;
use serde_json::Value;

use super::{era_trust::EraTrust, options::Mirrors, print_json};

/// Bounds the memory of `balance` to about 1 GiB without `--json`.
const MAX_ACCOUNTS: usize = 1 << 24;

pub fn parse_account_range(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.parse()?..=last.parse()?;
    ensure!(!range.is_empty(), "the range ends before it starts");
    Ok(range)
}

#[derive(clap::Args)]
pub struct PageOptions {
    /// The `next` of an earlier page, or CHECKPOINT-0 [default: the oldest entry, or with desc the newest]
    #[arg(long)]
    cursor: Option<HistoryCursor>,
    /// `asc` for the oldest entry first, or `desc`
    #[arg(long, default_value = "asc")]
    order: HistoryOrder,
    /// The most entries, from 1 to 1,000
    #[arg(long, default_value_t = 100)]
    limit: usize,
}

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    mirrors: Mirrors,
    /// Accept an answer that was the latest this long ago, such as 500ms
    #[arg(
        long,
        group = "consistency",
        value_name = "DURATION",
        value_parser = humantime::parse_duration
    )]
    max_staleness: Option<Duration>,
    /// Accept an answer at this checkpoint or any later one
    #[arg(long, group = "consistency", value_name = "CHECKPOINT")]
    at_least: Option<CheckpointNumber>,
    /// Read at exactly this checkpoint
    #[arg(long, group = "consistency", value_name = "CHECKPOINT")]
    as_of: Option<CheckpointNumber>,
    /// Read at the last checkpoint until this time, such as 2027-03-31T23:59:59.999Z
    #[arg(long, group = "consistency", value_name = "TIME")]
    at: Option<Timestamp>,
    /// Request a proof that the answer is no older than these 64 hexadecimal digits, which nobody may
    /// know in advance. Only --verify checks it [default with --verify: random]
    #[arg(long, group = "consistency", value_name = "HEX")]
    nonce: Option<Nonce>,
    /// Verify against genesis that the answer holds at its checkpoint and, for a current read, that
    /// no later checkpoint existed
    #[arg(long, requires = "genesis")]
    verify: bool,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
    #[command(flatten)]
    era_trust: EraTrust,
    /// Print the reply as JSON
    #[arg(long)]
    json: bool,
}

impl Options {
    pub async fn print_balances(self, ranges: &[RangeInclusive<u64>]) -> Result<()> {
        let numbers = ranges.iter().cloned().flatten().take(MAX_ACCOUNTS + 1);
        let accounts = &Vec::from_iter(numbers.map(AccountId));
        ensure!(accounts.len() <= MAX_ACCOUNTS, "the ranges hold over {MAX_ACCOUNTS} accounts");
        let (mirrors, consistency) = (self.mirrors.connect()?, self.get_consistency());
        let reply = match self.load_eras()? {
            Some(eras) => mirrors.get_verified_balances(accounts, consistency, &eras).await?,
            None => mirrors.get_balances(accounts, consistency).await?,
        };
        if self.json {
            return print_json(&self.convert_to_json(&reply, &reply.context, &[])?);
        }
        self.print_context(&reply.context)?;
        let mut output = BufWriter::new(stdout());
        for entry in reply.balances {
            let balance = entry.balance.with_context(|| {
                format!(
                    "account {} does not exist at checkpoint {}",
                    entry.account, reply.context.checkpoint
                )
            })?;
            writeln!(output, "account {}: {}", entry.account, balance.0)?;
        }
        Ok(output.flush()?)
    }

    pub async fn print_update(self, id: UpdateId) -> Result<()> {
        let (mirrors, consistency) = (self.mirrors.connect()?, self.get_consistency());
        let eras = self.load_eras()?;
        let reply = match &eras {
            Some(eras) => mirrors.get_verified_update(id, consistency, eras).await?,
            None => mirrors.get_update(id, consistency).await?,
        };
        if self.json {
            return print_json(&self.convert_to_json(&reply, &reply.context, &[])?);
        }
        self.print_context(&reply.context)?;
        let suffix = if self.verify { " (verified)" } else { "" };
        let Some(update) = &reply.update else {
            let line = match (reply.status, self.verify) {
                (UpdateStatus::Expired, true) => "expired (verified): it will never be saved",
                (UpdateStatus::Expired, false) => {
                    "expired, says the mirror: repeat with --verify before you pay again"
                }
                (_, true) => "not found (verified): a later checkpoint may save it",
                (_, false) => "not found: it may still be saved",
            };
            return Ok(writeln!(stdout(), "{line}")?);
        };
        writeln!(
            stdout(),
            "saved in checkpoint {}{suffix}: {}",
            update.checkpoint,
            update.outcome
        )?;
        if let Some(account) = reply.opened_account {
            writeln!(stdout(), "opened account {account}")?;
        }
        Ok(())
    }

    pub async fn print_history(self, account: AccountId, page: PageOptions) -> Result<()> {
        ensure!(
            self.as_of.is_none() && self.at.is_none(),
            "history takes neither --as-of nor --at; use --cursor, or `export statement` for a period"
        );
        let (mirrors, PageOptions { cursor, order, limit }) = (self.mirrors.connect()?, page);
        let (order, limit) = (Some(order), Some(limit));
        let query = HistoryQuery { cursor, order, limit, ..HistoryQuery::default() };
        let query = query.with_consistency(self.get_consistency());
        let reply = match self.load_eras()? {
            Some(eras) => mirrors.get_verified_history(account, query, &eras).await?,
            None => mirrors.get_history(account, query).await?,
        };
        let ReadContext { checkpoint, consistency, .. } = reply.context;
        let is_current = consistency == ConsistencyLabel::Current;
        if self.json {
            let mut fields = vec!["balance_after", "has_more", "next"];
            if !is_current {
                fields.extend(["checkpoint", "checkpoint_digest", "timestamp_ms"]);
            }
            return print_json(&self.convert_to_json(&reply, &reply.context, &fields)?);
        }
        let mut output = BufWriter::new(stdout());
        if is_current {
            self.print_context(&reply.context)?;
        } else {
            writeln!(output, "checkpoint {checkpoint} ({consistency})")?;
        }
        for entry in &reply.entries {
            writeln!(output, "{}", describe_entry(entry))?;
        }
        if self.verify {
            writeln!(
                output,
                "verified: each entry. Not verified: the balances, and that no entry is missing; \
                 `export statement` checks the sums"
            )?;
        }
        let label = if reply.has_more { "more entries follow" } else { "no more entries" };
        writeln!(output, "{label}; next --cursor {}", reply.next)?;
        Ok(output.flush()?)
    }

    fn get_consistency(&self) -> Consistency {
        (self.max_staleness.map(Consistency::Bounded))
            .or(self.at_least.map(Consistency::AtLeast))
            .or(self.as_of.map(Consistency::AsOf))
            .or(self.at.map(Consistency::At))
            .or(self.nonce.map(Consistency::Fresh))
            .unwrap_or_default()
    }

    /// Returns `None` unless the answer is to be verified.
    fn load_eras(&self) -> Result<Option<Arc<EraTable>>> {
        let path = self.genesis.as_deref().filter(|_| self.verify);
        Ok(path.map(open_ledger).transpose()?.map(|(_, eras)| self.era_trust.apply_to(eras)))
    }

    fn print_context(&self, context: &ReadContext) -> Result<()> {
        let ReadContext { checkpoint, consistency, timestamp_ms, .. } = *context;
        if !self.verify {
            return Ok(writeln!(stdout(), "checkpoint {checkpoint} ({consistency})")?);
        }
        let time = Timestamp(timestamp_ms).to_rfc3339();
        writeln!(stdout(), "verified at checkpoint {checkpoint}, of certified time {time}")?;
        if consistency == ConsistencyLabel::Current {
            writeln!(stdout(), "verified as current: a quorum knew no later checkpoint")?;
        }
        if is_label_unproved(context) {
            let age_s = read_unix_ms().wrapping_sub(timestamp_ms).cast_signed() as f64 / 1e3;
            writeln!(
                stdout(),
                "not verified: the mirror calls it {consistency}; \
                 it is {age_s:.1} s old by the local clock"
            )?;
        }
        Ok(())
    }

    /// With `--verify`, adds the list of the fields that no proof covers: `own_fields`, and those of `context`.
    fn convert_to_json(
        &self,
        reply: &impl Serialize,
        context: &ReadContext,
        own_fields: &[&str],
    ) -> Result<Value> {
        let mut output = serde_json::to_value(reply)?;
        if self.verify {
            let fields = [
                is_label_unproved(context).then_some("consistency"),
                context.oldest_checkpoint.map(|_| "oldest_checkpoint"),
            ];
            output["unverified_fields"] =
                fields.iter().flatten().chain(own_fields).copied().collect();
        }
        Ok(output)
    }
}

fn describe_entry(HistoryRecord { update, timestamp_ms, balance_after }: &HistoryRecord) -> String {
    let operation = match update.operation {
        OperationRecord::Transfer { payee, amount } => {
            format!("{} from {} to {payee}", amount.0, update.payer)
        }
        OperationRecord::OpenAccount { key } => format!("open an account for {key}"),
        OperationRecord::RotateKey { key } => format!("rotate the key to {key}"),
    };
    let time = Timestamp(*timestamp_ms).to_rfc3339();
    format!("{time} {}: {operation}, {}, balance {}", update.id, update.outcome, balance_after.0)
}

/// A freshness proof covers `current`, and the other labels follow from the checkpoint's number.
fn is_label_unproved(context: &ReadContext) -> bool {
    context.consistency == ConsistencyLabel::Bounded
}

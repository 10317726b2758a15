//! The CSV file of genesis accounts.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use quorumsync_types::GenesisAccounts;

/// Reads the columns `account`, `public_key` and `balance`, and ignores any others. Rows may be in
/// any order, and must number the accounts from 0 without a gap.
pub fn read_accounts_csv(path: &Path, delimiter: u8) -> Result<GenesisAccounts> {
    let mut reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All)
        .from_path(path)?;
    let mut records = reader
        .byte_records()
        .map(|record| record.map(StringRecord::from_byte_record_lossy))
        .filter(|record| !record.as_ref().is_ok_and(|record| record.iter().all(str::is_empty)))
        .zip(1..);
    let header = records.next().context("the file is empty")?.0?;
    let [account, key, balance] =
        ["account", "public_key", "balance"].map(|name| Column::find(&header, name));
    let (account, key, balance) = (account?, key?, balance?);

    let parse_row = |record: StringRecord| {
        ensure!(
            record.iter().skip(header.len()).all(str::is_empty),
            "{} fields, but the header has {}",
            record.len(),
            header.len()
        );
        Ok((
            account.parse_field::<usize>(&record)?,
            balance.parse_field(&record)?,
            key.parse_field(&record)?,
        ))
    };
    let mut rows = records
        .map(|(record, row_number): (_, usize)| {
            parse_row(record?).with_context(|| format!("row {row_number}"))
        })
        .collect::<Result<Vec<_>>>()?;
    rows.sort_unstable_by_key(|&(account, ..)| account);

    let mut accounts = GenesisAccounts::default();
    for (expected, (account, balance, key)) in rows.into_iter().enumerate() {
        ensure!(account >= expected, "account {account} occurs twice");
        ensure!(
            account == expected,
            "account {expected} is missing; accounts are numbered from 0 without a gap"
        );
        accounts.balances.push(balance);
        accounts.keys.push(key);
    }
    Ok(accounts)
}

struct Column {
    name: &'static str,
    index: usize,
}

impl Column {
    fn find(header: &StringRecord, name: &'static str) -> Result<Self> {
        let mut indexes = (0..header.len())
            .filter(|&index| header[index].replace([' ', '-'], "_").eq_ignore_ascii_case(name));
        let index = indexes.next().with_context(|| {
            let columns: Vec<_> = header.iter().collect();
            format!(
                "the header {columns:?} has no column {name:?}; \
                 the file must be UTF-8, and --delimiter must name its separator"
            )
        })?;
        ensure!(indexes.next().is_none(), "column {name:?} occurs twice");
        Ok(Self { name, index })
    }

    fn parse_field<T: std::str::FromStr<Err: std::error::Error + Send + Sync + 'static>>(
        &self,
        record: &StringRecord,
    ) -> Result<T> {
        let text = record.get(self.index).unwrap_or_default().trim();
        text.parse().with_context(|| format!("invalid {} {text:?}", self.name))
    }
}

//! The CSV file of genesis accounts.

use std::{error::Error, fs::File, os::unix::fs::FileExt, path::Path, str::FromStr};

use anyhow::{Context, Result, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder};
use quorumsync_types::{GenesisAccounts, PublicKey};
use rayon::prelude::*;

use crate::public_key::validate_public_key;

/// Reads the columns `account`, `public_key` and `balance`, and ignores any others. Rows may be in
/// any order, and must number the accounts from 0 without a gap.
pub fn read_accounts_csv(path: &Path, delimiter: u8) -> Result<GenesisAccounts> {
    let mut reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_path(path)?;
    let mut record = ByteRecord::new();
    ensure!(read_nonempty_record(&mut reader, &mut record)?, "the file is empty");
    let header: Vec<_> =
        record.iter().map(|field| String::from_utf8_lossy(field).trim().to_owned()).collect();
    let [account, key, balance] =
        ["account", "public_key", "balance"].map(|name| Column::find(&header, name));
    let (account, key, balance) = (account?, key?, balance?);

    let parse_row = |record: &ByteRecord| {
        ensure!(
            record.iter().skip(header.len()).all(is_blank),
            "{} fields, but the header has {}",
            record.len(),
            header.len()
        );
        Ok((
            account.parse_field::<usize>(record)?,
            balance.parse_field::<u64>(record)?,
            key.parse_field::<PublicKey>(record)?,
        ))
    };
    let mut rows = Vec::new();
    while read_nonempty_record(&mut reader, &mut record)? {
        rows.push(parse_row(&record).with_context(|| describe_position(&reader))?);
    }
    ensure!(!rows.is_empty(), "the file has a header, but no account");
    rows.par_iter().try_for_each(|&(account, _, key)| {
        validate_public_key(key)
            .with_context(|| format!("account {account}: invalid public_key {key}"))
    })?;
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

/// Returns `false` at the end of the file.
fn read_nonempty_record(reader: &mut Reader<File>, record: &mut ByteRecord) -> Result<bool> {
    while reader.read_byte_record(record)? {
        if !record.iter().all(is_blank) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_blank(field: &[u8]) -> bool {
    field.trim_ascii().is_empty()
}

/// Names the line on which the last record ended. The reader has counted the record's own line
/// break only if that is a bare LF.
fn describe_position(reader: &Reader<File>) -> String {
    let (position, mut last_byte) = (reader.position(), [0]);
    let is_read = reader.get_ref().read_exact_at(&mut last_byte, position.byte() - 1).is_ok();
    format!("line {}", position.line() - u64::from(is_read && last_byte == *b"\n"))
}

struct Column {
    name: &'static str,
    index: usize,
}

impl Column {
    fn find(header: &[String], name: &'static str) -> Result<Self> {
        let mut indexes = (0..header.len())
            .filter(|&index| header[index].replace([' ', '-'], "_").eq_ignore_ascii_case(name));
        let index = indexes.next().with_context(|| {
            format!(
                "the header {header:?} has no column {name:?}; \
                 the file must be UTF-8, and --delimiter must name its separator"
            )
        })?;
        ensure!(indexes.next().is_none(), "column {name:?} occurs twice");
        Ok(Self { name, index })
    }

    fn parse_field<T: FromStr<Err: Error + Send + Sync + 'static>>(
        &self,
        record: &ByteRecord,
    ) -> Result<T> {
        let text = String::from_utf8_lossy(record.get(self.index).unwrap_or_default());
        text.trim().parse().with_context(|| format!("invalid {} {text:?}", self.name))
    }
}

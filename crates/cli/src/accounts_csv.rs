//! The CSV file of genesis accounts.

use std::{error::Error, fs::File, os::unix::fs::FileExt, path::Path, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder};
use quorumsync_client::validate_public_key;
use quorumsync_types::{GenesisAccounts, PublicKey};
use rayon::prelude::*;

/// What people write between groups of digits, or before decimals.
const DIGIT_SEPARATORS: &[u8] = b",.'_ ";

/// Reads the columns `account`, `public_key` and `balance`, and ignores any others. Rows may be in
/// any order, and must number the accounts from 0 without a gap.
///
/// A row whose balance the delimiter may have split is refused, unless `is_supply_checked`.
pub fn read_accounts_csv(
    path: &Path,
    delimiter: u8,
    is_supply_checked: bool,
) -> Result<GenesisAccounts> {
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

    // A split balance shifts the later fields, which cannot go unnoticed if one is the key.
    let may_split_balance = DIGIT_SEPARATORS.contains(&delimiter) && key.index < balance.index;
    let first_ignored_index = balance.index.max(account.index) + 1;

    let parse_row = |record: &ByteRecord| {
        ensure!(
            record.iter().skip(header.len()).all(is_blank),
            "{} fields, but the header has {}",
            record.len(),
            header.len()
        );
        if may_split_balance
            && !is_supply_checked
            && let Some(field) = record.get(first_ignored_index).filter(|field| is_numeric(field))
        {
            bail!(
                "ambiguous balance {:?}: the number {:?} in column {:?} may come from a separator \
                 in it; write balances as plain digits, or confirm them with --expected-supply",
                String::from_utf8_lossy(&record[balance.index]),
                String::from_utf8_lossy(field),
                header[first_ignored_index]
            );
        }
        Ok((
            account.parse_field::<usize>(record)?,
            balance.parse_field::<u64>(record)?,
            key.parse_field::<PublicKey>(record)?,
        ))
    };
    let mut rows = Vec::new();
    while read_nonempty_record(&mut reader, &mut record)? {
        rows.push(parse_row(&record).with_context(|| describe_position(&reader, &record))?);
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
        // A stray quote makes one field of all rows up to the next quote or the end of the file.
        ensure!(
            !record.as_slice().iter().any(is_line_break),
            "{}: a quoted field continues on the next line, which could hide accounts; \
             close the quote, or remove the line break",
            describe_position(reader, record)
        );
        if !record.iter().all(is_blank) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_blank(field: &[u8]) -> bool {
    field.trim_ascii().is_empty()
}

fn is_line_break(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

/// Tells whether `field` starts like the rest of a number, as `000`, `000.50` and `000 USD` do.
fn is_numeric(field: &[u8]) -> bool {
    let digits = field.trim_ascii().split(|byte| DIGIT_SEPARATORS.contains(byte)).next();
    digits.is_some_and(|digits| !digits.is_empty() && digits.iter().all(u8::is_ascii_digit))
}

/// Names the line on which `record` starts. Its position precedes any line breaks before it.
fn describe_position(reader: &Reader<File>, record: &ByteRecord) -> String {
    let position = record.position().expect("the reader sets the position");
    let read_byte = |offset| {
        let mut byte = [0];
        reader.get_ref().read_exact_at(&mut byte, offset).ok().map(|()| byte[0])
    };
    let skipped_bytes = (position.byte()..).map_while(read_byte).take_while(is_line_break);
    format!("line {}", position.line() + skipped_bytes.filter(|&byte| byte == b'\n').count() as u64)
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

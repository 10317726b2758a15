//! `genesis`.

use std::{
    io::{Write, stdout},
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use quorumsync_client::parse_public_key;
use quorumsync_node::{MAX_CLOCK_OFFSET_MS, files};
use quorumsync_types::{AccountId, Genesis, Parameters, PublicKey, read_unix_ms};

use crate::accounts_csv::read_accounts_csv;

#[derive(clap::Args)]
pub struct Arguments {
    /// The authorities' public keys, separated by commas; their order fixes their indexes
    #[arg(
        long,
        value_name = "PUBLIC_KEYS",
        value_parser = parse_public_key,
        value_delimiter = ',',
        num_args = 1..,
        required = true
    )]
    authority_keys: Vec<PublicKey>,
    /// The public key that issues and revokes mirror certificates
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
    operator_key: PublicKey,
    /// A CSV file with the columns account, public_key and balance
    #[arg(long, value_name = "FILE")]
    accounts: PathBuf,
    /// The CSV file's separator: one character, or `tab`
    #[arg(long, default_value = ",", value_parser = parse_delimiter)]
    delimiter: u8,
    /// Fail unless the balances add up to this amount
    #[arg(long, value_name = "AMOUNT")]
    expected_supply: Option<u64>,
    /// Fail unless the file has this many accounts
    #[arg(long, value_name = "COUNT")]
    expected_account_count: Option<u64>,
    /// The only account that may open accounts
    #[arg(long, value_name = "ACCOUNT", default_value = "0")]
    registrar: AccountId,
    /// Updates per second that each authority may order; use twice the peak load over the number of authorities
    #[arg(long, value_name = "RATE", default_value_t = Parameters::default().stream_rate)]
    stream_rate: u64,
    /// Where to write genesis.json and accounts.bin
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    output_directory: PathBuf,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let accounts =
            read_accounts_csv(&self.accounts, self.delimiter, self.expected_supply.is_some())
                .with_context(|| self.accounts.display().to_string())?;
        let parameters = Parameters::with_stream_rate(self.stream_rate);
        let genesis = Genesis::new(
            read_unix_ms(),
            self.authority_keys,
            self.operator_key,
            self.registrar,
            parameters,
            &accounts,
        )?;
        for (option, expected, found) in [
            ("--expected-account-count", self.expected_account_count, genesis.account_count),
            ("--expected-supply", self.expected_supply, genesis.supply),
        ] {
            if let Some(expected) = expected {
                let path = self.accounts.display();
                ensure!(found == expected, "{option} is {expected}, but {path} has {found}");
            }
        }
        files::write_genesis(&self.output_directory, &genesis, &accounts)?;
        let eras = genesis.to_era_table();
        writeln!(stdout(), "ledger {}", eras.ledger_id())?;
        writeln!(
            stdout(),
            "{} authorities, of which {} may be faulty; {} accounts; supply {}",
            eras.get_committee().size(),
            eras.get_committee().max_faulty(),
            genesis.account_count,
            genesis.supply
        )?;
        Ok(())
    }
}

/// Certified time starts at the genesis and never decreases, so a ledger with a genesis from the
/// future would refuse every update as expired.
pub(super) fn check_genesis_time(genesis: &Genesis) -> Result<()> {
    let offset_ms = genesis.timestamp_ms.saturating_sub(read_unix_ms());
    ensure!(
        offset_ms <= MAX_CLOCK_OFFSET_MS,
        "timestamp_ms {} of the genesis is {offset_ms} ms ahead of this machine's clock; correct \
         this clock, or run `genesis` again on a machine with a correct one",
        genesis.timestamp_ms
    );
    Ok(())
}

fn parse_delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        b"tab" | br"\t" => Ok(b'\t'),
        &[byte] => Ok(byte),
        _ => bail!("expected one ASCII character, or `tab`"),
    }
}

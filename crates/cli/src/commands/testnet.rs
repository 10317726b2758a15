//! `testnet`.

use std::{
    io::{Write, stdout},
    net::Ipv4Addr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use quorumsync::testnet::{Layout, Testnet, generate_load};
use quorumsync_client::{Client, NodeClient, Url, api::StatusReply};
use quorumsync_node::files::write_key;
use quorumsync_types::{
    AccountId, CheckpointNumber, MAX_AUTHORITIES, Parameters, testing::TestLedger,
};

use super::run_until_signal;

/// This many of the first accounts get a key file.
const KEY_FILE_COUNT: u64 = 10;
const ENVIRONMENT_FILE: &str = "environment.sh";

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of authorities
    #[arg(
        long,
        default_value_t = 4,
        value_parser = clap::value_parser!(u16).range(1..=MAX_AUTHORITIES as i64)
    )]
    authorities: u16,
    /// The number of mirrors
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=5_000))]
    mirrors: u32,
    /// The number of genesis accounts, each with a balance of 1,000,000,000
    #[arg(
        long,
        default_value_t = 10_000,
        value_parser = clap::value_parser!(u64).range(2..=100_000_000)
    )]
    accounts: u64,
    /// Submit this many random transfers per second
    #[arg(long, default_value_t = 0, value_name = "RATE")]
    load: u32,
    /// Keep keys, data and logs in this new directory instead of a temporary one
    #[arg(long)]
    directory: Option<PathBuf>,
    /// The loopback address of the nodes. On 127.0.0.1, an outgoing connection can take the port of
    /// a stopped node once this command has ended
    #[arg(long, default_value_t = Ipv4Addr::LOCALHOST)]
    host: Ipv4Addr,
    /// Derive all keys from this number instead of a random one
    #[arg(long)]
    seed: Option<u64>,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        ensure!(self.host.is_loopback(), "--host {} is not a loopback address", self.host);
        let temporary_directory = tempfile::TempDir::with_prefix("quorumsync-testnet-")?;
        let directory =
            std::path::absolute(self.directory.as_deref().unwrap_or(temporary_directory.path()))?;
        let layout = self.create_layout(&directory)?;
        let mut testnet = Testnet::start(&layout, self.mirrors, self.host)?;
        let (authority_urls, mirror_urls) =
            (testnet.list_authority_urls(), testnet.list_mirror_urls());
        write_environment(
            &directory.join(ENVIRONMENT_FILE),
            &layout,
            &authority_urls,
            &mirror_urls,
        )?;
        let serve = async {
            wait_until_ready(authority_urls.iter().chain(&mirror_urls)).await?;
            print_instructions(&directory, &layout, &authority_urls, &mirror_urls)?;
            let client = Client::new(&layout.ledger().genesis, authority_urls.clone())?;
            generate_load(layout.ledger(), &client, self.load).await
        };
        let result = run_until_signal(async {
            tokio::select! {
                result = serve => result,
                result = testnet.supervise_nodes() => result,
            }
        })
        .await;
        testnet.stop().await?;
        result
    }

    fn create_layout(&self, directory: &Path) -> Result<Layout> {
        let stream_rate = Parameters::default()
            .stream_rate
            .max(2 * u64::from(self.load) / u64::from(self.authorities));
        let seed = self.seed.unwrap_or_else(rand::random);
        let ledger = TestLedger::with_parameters(
            seed,
            self.authorities,
            self.accounts,
            Parameters::with_stream_rate(stream_rate),
        )?;
        let layout = Layout::create(directory, ledger)?;
        write_key(&directory.join("operator.key"), &layout.ledger().derive_operator_key())?;
        for account in (0..self.accounts.min(KEY_FILE_COUNT)).map(AccountId) {
            write_key(
                &directory.join(format!("account-{account}.key")),
                layout.ledger().get_account_key(account),
            )?;
        }
        Ok(layout)
    }
}

/// Completes when every node holds a checkpoint, every authority is ready and every mirror is current.
async fn wait_until_ready(urls: impl Iterator<Item = &Url>) -> Result<()> {
    let is_ready = |status: StatusReply| {
        let has_recovered = status.authority.is_some_and(|status| status.recovery_step.is_none());
        status.stored_through > CheckpointNumber::GENESIS
            && (has_recovered || status.watermark.is_some())
    };
    for node in NodeClient::from_urls(urls.cloned())? {
        while !node.get_status().await.is_ok_and(is_ready) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}

/// Writes the shell commands that point the other subcommands at this network.
fn write_environment(
    path: &Path,
    layout: &Layout,
    authority_urls: &[Url],
    mirror_urls: &[Url],
) -> Result<()> {
    let join_urls = |urls: &[Url]| {
        urls.iter().map(|url| url.as_str().trim_end_matches('/')).collect::<Vec<_>>().join(",")
    };
    let variables = [
        ("GENESIS", quote_path(&layout.get_genesis_path())),
        ("AUTHORITIES", join_urls(authority_urls)),
        ("MIRROR", join_urls(&mirror_urls[..1])),
        ("NODES", join_urls(&[authority_urls, mirror_urls].concat())),
    ];
    let lines = variables.map(|(name, value)| format!("export QUORUMSYNC_{name}={value}\n"));
    Ok(std::fs::write(path, lines.concat())?)
}

fn quote_path(path: &Path) -> String {
    format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"))
}

fn print_instructions(
    directory: &Path,
    layout: &Layout,
    authority_urls: &[Url],
    mirror_urls: &[Url],
) -> std::io::Result<()> {
    writeln!(stdout(), "Ledger {}", layout.ledger().eras.ledger_id())?;
    writeln!(stdout(), "Keys, data and logs are in {}\n", directory.display())?;
    for (role, urls) in [("authority", authority_urls), ("mirror", mirror_urls)] {
        for (index, url) in urls.iter().enumerate() {
            writeln!(stdout(), "  {:<14} {url}", format!("{role}-{index}"))?;
        }
    }
    writeln!(
        stdout(),
        "
In another terminal:

  curl {mirror}v1/accounts/1/balance

  source {environment}
  quorumsync submit --key {key} --from 0 --to 1 --amount 25
  quorumsync balance 0 1 --verify
  quorumsync status --watch

Ready. Press Ctrl-C to stop.",
        mirror = mirror_urls[0],
        environment = quote_path(&directory.join(ENVIRONMENT_FILE)),
        key = quote_path(&directory.join("account-0.key")),
    )
}

//! `submit`.

use std::{
    io::{Write, stdout},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quorumsync_client::{Client, DEFAULT_TTL, MirrorClient, Receipt, RetryPolicy, Url};
use quorumsync_node::files::{open_ledger, read_key};
use quorumsync_types::{
    AccountId, CheckpointNumber, EraTable, Operation, Outcome, PublicKey, Update, UpdateId,
    read_unix_ms,
};
use serde_json::json;
use tokio::time::timeout;

use crate::{node_url::NodeUrlParser, public_key::parse_public_key};

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// The payer's account number
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The payee's account number
    #[arg(long, value_name = "ACCOUNT")]
    to: Option<AccountId>,
    /// The amount to transfer
    #[arg(long)]
    amount: Option<u64>,
    /// Open an account for this public key instead; the payer must be the registrar
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
    open_account: Option<PublicKey>,
    /// Text that is saved with the update
    #[arg(long, default_value = "")]
    memo: String,
    /// The payer's private key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The time after which the update expires if it is not saved
    #[arg(long, value_name = "DURATION", default_value_t = DEFAULT_TTL.into())]
    ttl: humantime::Duration,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    /// The authorities' URLs, separated by commas
    #[arg(
        long,
        env = "QUORUMSYNC_AUTHORITIES",
        hide_env_values = true,
        value_parser = NodeUrlParser,
        value_name = "URLS",
        value_delimiter = ',',
        required = true
    )]
    authorities: Vec<Url>,
    /// Print the receipt as JSON
    #[arg(long)]
    json: bool,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let operation = match (self.to, self.amount, self.open_account) {
            (Some(payee), Some(amount), None) => Operation::Transfer { payee, amount },
            (None, None, Some(key)) => Operation::OpenAccount { key },
            _ => bail!("give either --to with --amount, or --open-account"),
        };
        let (genesis, eras) = open_ledger(&self.genesis)?;
        let max_ttl = Duration::from_millis(genesis.parameters.max_ttl_ms);
        ensure!(
            *self.ttl <= max_ttl,
            "--ttl {} exceeds the ledger's limit of {}",
            self.ttl,
            humantime::format_duration(max_ttl)
        );
        let id = UpdateId {
            expires_at_ms: read_unix_ms() + self.ttl.as_millis() as u64,
            payer: self.from,
            nonce: rand::random(),
        };
        let update = Update::sign(
            id,
            operation,
            self.memo.as_bytes(),
            &read_key(&self.key)?,
            genesis.compute_ledger_id(),
        )?;
        // After an interruption, only this ID can tell whether the payment was made.
        eprintln!("submitting update {id}");

        let policy = RetryPolicy { timeout: *self.ttl, ..RetryPolicy::default() };
        let client = Client::new(&genesis, self.authorities.clone())?;
        let client = client.with_eras(eras.clone()).with_retry_policy(policy);
        let Receipt { digest, checkpoint, outcome, .. } =
            client.submit(&[update]).await.remove(0)?;
        let mut reply =
            json!({ "id": id, "digest": digest, "checkpoint": checkpoint, "outcome": outcome });
        let mut text = format!("saved in checkpoint {checkpoint} (receipt verified): {outcome}");
        if self.open_account.is_some() && outcome == Outcome::Applied {
            let account = self.find_account(&eras, checkpoint, id).await;
            let account = account.with_context(|| {
                format!(
                    "the account is open; get its number with `quorumsync update {id} --verify`"
                )
            })?;
            reply["opened_account"] = json!(account);
            text += &format!("\nopened account {account}");
        }
        let output = if self.json { format!("{reply:#}") } else { text.clone() };
        // A bare I/O error would read as a failed payment.
        writeln!(stdout(), "{output}")
            .map_err(|error| anyhow!("{text}; cannot print the receipt: {error}"))?;
        ensure!(outcome == Outcome::Applied, "the update is saved, but had no effect: {outcome}");
        Ok(())
    }

    /// Any authority may be down or faulty, and each has the routes that this needs.
    async fn find_account(
        &self,
        eras: &EraTable,
        checkpoint: CheckpointNumber,
        id: UpdateId,
    ) -> Result<AccountId> {
        let authorities = MirrorClient::new(self.authorities.clone())?;
        let lookup = authorities.read_any(|node| node.find_opened_account(id, checkpoint, eras));
        Ok(timeout(LOOKUP_TIMEOUT, lookup).await??)
    }
}

//! `submit`.

use std::{
    io::{Write, stdout},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use quorumsync_client::{Client, MirrorClient, Receipt, RetryPolicy};
use quorumsync_node::files::open_ledger;
use quorumsync_types::{
    AccountId, CheckpointNumber, EraTable, Operation, Outcome, UpdateId, read_unix_ms,
};
use serde_json::json;
use tokio::time::timeout;

use super::{
    era_trust::EraTrust,
    options::Authorities,
    sign::{UpdateArguments, read_signed_update},
};

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
/// An authority still returns the receipt of a saved update that has expired.
const MIN_SIGNED_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Arguments {
    /// Send the update that `sign` wrote to this file. It is saved at most once, however often it is sent
    #[arg(long, value_name = "FILE", conflicts_with = "UpdateArguments")]
    signed: Option<PathBuf>,
    #[command(flatten)]
    update: Option<UpdateArguments>,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    authorities: Authorities,
    #[command(flatten)]
    era_trust: EraTrust,
    /// Print the receipt as JSON
    #[arg(long)]
    json: bool,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let (genesis, eras) = open_ledger(&self.genesis)?;
        let eras = self.era_trust.apply_to(eras);
        let (update, min_timeout) = match &self.signed {
            Some(path) => (read_signed_update(path)?, MIN_SIGNED_TIMEOUT),
            None => {
                let update = self.update.as_ref().context("give --signed, or --from and --key")?;
                (update.sign_update(&genesis)?, Duration::ZERO)
            }
        };
        let id = update.id();
        let is_opening = matches!(update.view().operation, Operation::OpenAccount { .. });
        // After an interruption, only this ID can tell whether the payment was made.
        eprintln!("submitting update {id}");

        let ttl_ms = id.expires_at_ms.saturating_sub(read_unix_ms());
        let ttl = Duration::from_millis(ttl_ms.min(genesis.parameters.max_ttl_ms));
        let policy = RetryPolicy { timeout: ttl.max(min_timeout), ..RetryPolicy::default() };
        let client = Client::new(&genesis, self.authorities.urls.clone())?;
        let client = client.with_eras(eras.clone()).with_retry_policy(policy);
        let Receipt { digest, checkpoint, outcome, .. } =
            client.submit(&[update]).await.remove(0)?;
        let mut reply =
            json!({ "id": id, "digest": digest, "checkpoint": checkpoint, "outcome": outcome });
        let mut text = format!("saved in checkpoint {checkpoint} (receipt verified): {outcome}");
        if is_opening && outcome == Outcome::Applied {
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
        let authorities = MirrorClient::new(self.authorities.urls.clone())?;
        let lookup = authorities.read_any(|node| node.find_opened_account(id, checkpoint, eras));
        Ok(timeout(LOOKUP_TIMEOUT, lookup).await??)
    }
}

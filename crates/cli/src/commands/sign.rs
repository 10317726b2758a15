//! `sign`, and the file that it writes.

use std::{
    fs::File,
    io::{Write, stdout},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use quorumsync_client::{
    DEFAULT_TTL, Expiry, Signer,
    api::{Base64, Timestamp},
    parse_public_key,
};
use quorumsync_node::files::{read_genesis, read_json, read_key};
use quorumsync_types::{AccountId, Genesis, Operation, PublicKey, Update, UpdateId};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

#[derive(clap::Args)]
pub struct UpdateArguments {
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
    /// Replace the payer's key by the key in this private key file instead
    #[arg(long, value_name = "FILE")]
    rotate_key: Option<PathBuf>,
    /// Like --rotate-key, for a private key that is on another machine. A wrong value locks the account for ever
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key, conflicts_with = "rotate_key")]
    rotate_to_public_key: Option<PublicKey>,
    /// Text that is saved with the update
    #[arg(long, default_value = "")]
    memo: String,
    /// The payer's private key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The time after which the update expires if it is not saved
    #[arg(long, value_name = "DURATION", default_value_t = DEFAULT_TTL.into())]
    ttl: humantime::Duration,
    /// Expire at this time instead, such as 2027-03-31T12:00:00Z. The ledger admits the update only
    /// during its max_ttl_ms before that
    #[arg(long, value_name = "TIME", conflicts_with = "ttl")]
    expires_at: Option<Timestamp>,
}

impl UpdateArguments {
    pub fn sign_update(&self, genesis: &Genesis) -> Result<Update> {
        let held_key = self.rotate_key.as_deref().map(read_key).transpose()?;
        let new_key = held_key.map(|key| key.public_key()).or(self.rotate_to_public_key);
        let operation = match (self.to, self.amount, self.open_account, new_key) {
            (Some(payee), Some(amount), None, None) => Operation::Transfer { payee, amount },
            (None, None, Some(key), None) => Operation::OpenAccount { key },
            (None, None, None, Some(key)) => Operation::RotateKey { key },
            _ => bail!("give either --to with --amount, or --open-account, or --rotate-key"),
        };
        let expiry = self.expires_at.map_or(Expiry::After(*self.ttl), Expiry::At);
        let signer = Signer::new(genesis, self.from, read_key(&self.key)?);
        Ok(signer.sign_update(operation, self.memo.as_bytes(), expiry)?)
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    update: UpdateArguments,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
    /// Create this file atomically and durably instead of printing; fails if it exists
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignedUpdate {
    id: UpdateId,
    update: Base64,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let update = self.update.sign_update(&read_genesis(&self.genesis)?)?;
        let signed = SignedUpdate { id: update.id(), update: Base64(update.bytes().clone()) };
        let line = serde_json::to_string(&signed)? + "\n";
        match &self.output {
            Some(path) => create_atomically(path, &line)
                .with_context(|| format!("cannot create {}", path.display())),
            None => Ok(stdout().write_all(line.as_bytes())?),
        }
    }
}

/// After a crash, `path` is either absent or complete.
fn create_atomically(path: &Path, content: &str) -> Result<()> {
    let directory = path.with_file_name(".");
    let mut file = NamedTempFile::new_in(&directory)?;
    file.write_all(content.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path).map_err(|failure| failure.error)?;
    Ok(File::open(directory)?.sync_all()?)
}

pub fn read_signed_update(path: &Path) -> Result<Update> {
    let SignedUpdate { id, update } = read_json(path)?;
    let update = Update::parse(update.0).with_context(|| path.display().to_string())?;
    // A caller asks a mirror about `id`, and signs again if that has expired.
    ensure!(
        update.id() == id,
        "{}: id is {id}, but the update has {}",
        path.display(),
        update.id()
    );
    Ok(update)
}

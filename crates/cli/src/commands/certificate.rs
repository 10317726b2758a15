//! `certificate`.

use std::{
    io::{Write, stdout},
    path::PathBuf,
};

use anyhow::{Result, ensure};
use quorumsync_client::parse_public_key;
use quorumsync_node::{
    ARCHIVE_PEER_ID,
    files::{edit_json, read_key, read_ledger, write_json},
};
use quorumsync_types::{LedgerId, MirrorCertificate, MirrorId, PublicKey, Revocation, SecretKey};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Admit a mirror to the network
    Issue {
        #[command(flatten)]
        subject: Subject,
        /// The mirror's public key
        #[arg(long, value_parser = parse_public_key)]
        public_key: PublicKey,
        /// The certificate file, which must not exist
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Add a mirror to a revocation list, which nodes read at start and on SIGHUP
    Revoke {
        #[command(flatten)]
        subject: Subject,
        /// The existing revocation list; a file that holds `[]` is an empty one
        #[arg(long, value_name = "FILE")]
        list: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Subject {
    /// The mirror's number; never give one number to two keys
    #[arg(long)]
    id: MirrorId,
    /// The operator's private key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The ledger's genesis file
    #[arg(long, env = "QUORUMSYNC_GENESIS", value_name = "FILE")]
    genesis: PathBuf,
}

impl Subject {
    fn load_operator_key(&self) -> Result<(SecretKey, LedgerId)> {
        let (key, (_, eras)) = (read_key(&self.key)?, read_ledger(&self.genesis)?);
        let (actual, era) = (key.public_key(), &eras.get_current().descriptor);
        ensure!(
            era.operator_keys.contains(&actual),
            "{} has public key {actual}, but the operator's is {} in era {}",
            self.key.display(),
            Vec::from_iter(era.operator_keys.iter().map(ToString::to_string)).join(" or "),
            era.number
        );
        Ok((key, eras.ledger_id()))
    }
}

impl Command {
    pub fn run(self) -> Result<()> {
        let (Self::Issue { subject, .. } | Self::Revoke { subject, .. }) = &self;
        let (id, (operator_key, ledger_id)) = (subject.id, subject.load_operator_key()?);
        match self {
            Self::Issue { public_key, output, .. } => {
                ensure!(id != ARCHIVE_PEER_ID, "--id {id} is reserved for a mirror's archive");
                write_json(
                    &output,
                    &MirrorCertificate::issue(id, public_key, &operator_key, ledger_id),
                )?;
                writeln!(stdout(), "wrote the certificate of mirror-{id} to {}", output.display())?;
            }
            Self::Revoke { list, .. } => {
                let revocation = Revocation::issue(id, &operator_key, ledger_id);
                edit_json(&list, |revocations: &mut Vec<Revocation>| {
                    if !revocations.contains(&revocation) {
                        revocations.push(revocation);
                    }
                })?;
                writeln!(stdout(), "revoked mirror-{id}; give {} to every node", list.display())?;
            }
        }
        Ok(())
    }
}

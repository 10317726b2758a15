//! `key`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use quorumsync_node::files::{read_key, write_key};
use quorumsync_types::{PublicKey, SecretKey};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new private key that only its owner can read, and print its public key
    Generate {
        /// The private key file, which must not exist
        file: PathBuf,
    },
    /// Print the public key of a private key
    Public {
        /// The private key file
        file: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> Result<()> {
        let key = match self {
            Self::Generate { file } => {
                let key = SecretKey::generate();
                write_key(&file, &key)?;
                key
            }
            Self::Public { file } => read_key(&file)?,
        };
        println!("{}", key.public_key());
        Ok(())
    }
}

/// Rejects the all-zero key, which people use as a placeholder. It is a point of small order, so
/// under ZIP 215 the all-zero signature is valid for it and any message.
pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let key = text.parse()?;
    ensure!(key != PublicKey::default(), "anyone can sign for the all-zero key");
    Ok(key)
}

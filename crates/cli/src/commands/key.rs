//! `key`.

use std::{
    io::{Write, stdout},
    path::PathBuf,
};

use anyhow::Result;
use quorumsync_node::files::{read_key, write_key};
use quorumsync_types::SecretKey;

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
        writeln!(stdout(), "{}", key.public_key())?;
        Ok(())
    }
}

//! The files of a test network.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::Result;
use quorumsync_node::{Settings, files};
use quorumsync_types::{Credential, NodeId, testing::TestLedger};

/// A directory with the genesis files and one subdirectory per node.
#[derive(Clone, Debug)]
pub struct Layout {
    directory: PathBuf,
    ledger: TestLedger,
}

impl Layout {
    /// Creates `directory` and writes the genesis files. Fails if they exist.
    pub fn create(directory: &Path, ledger: TestLedger) -> Result<Self> {
        files::write_genesis(directory, &ledger.genesis, &ledger.create_accounts())?;
        Ok(Self::open(directory, ledger))
    }

    /// Refers to a directory that [`Self::create`] made for `ledger`.
    pub fn open(directory: &Path, ledger: TestLedger) -> Self {
        Self { directory: directory.to_owned(), ledger }
    }

    pub fn ledger(&self) -> &TestLedger {
        &self.ledger
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join("genesis.json")
    }

    pub fn get_settings_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("settings.toml")
    }

    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("data")
    }

    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join(node.to_string())
    }

    /// Writes the key, certificate and settings of `node`, and returns the settings file's path.
    /// The layout supplies the paths in `settings`. The data directory still needs `init`.
    pub fn write_node(&self, node: NodeId, settings: Settings) -> Result<PathBuf> {
        let directory = self.get_node_directory(node);
        files::access_file(&directory, || Ok(fs::create_dir_all(&directory)?))?;
        let mut settings = Settings {
            genesis: "../genesis.json".into(),
            accounts: "../accounts.bin".into(),
            ..settings
        };
        // No era may list the authority yet.
        let (key, credential) = match node {
            NodeId::Authority(index) => {
                (self.ledger.derive_authority_key(index), Credential::Authority(index))
            }
            NodeId::Mirror(_) => {
                let identity = self.ledger.derive_identity(node);
                (identity.key().clone(), identity.credential())
            }
        };
        files::write_key(&directory.join(&settings.key), &key)?;
        if let Credential::Mirror(certificate) = credential {
            files::write_json(
                &directory.join(settings.certificate.insert("certificate.json".into())),
                &certificate,
            )?;
        }
        let (path, text) = (self.get_settings_path(node), toml::to_string_pretty(&settings)?);
        files::create_file(&path, 0o644, |file| file.write_all(text.as_bytes()))?;
        Ok(path)
    }
}

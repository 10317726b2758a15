//! The settings file of one node.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::NonZero,
    path::{Path, PathBuf},
    thread::available_parallelism,
};

use quorumsync_storage::StoreOptions;
use quorumsync_types::InvalidData;
use serde::{Deserialize, Serialize};

use crate::{
    ArchiveSettings, NodeError, StorageSettings,
    files::{access_file, read_text},
    sync::SyncSettings,
};

const MAX_ZONE_BYTES: usize = 64;
const MAX_ADDRESS_BYTES: usize = 255;

/// What one node needs besides genesis. Relative paths start at the settings file's directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    /// The file from which these settings were loaded.
    #[serde(skip)]
    pub path: PathBuf,
    pub genesis: PathBuf,
    /// The genesis accounts file.
    pub accounts: PathBuf,
    /// This node's private key.
    pub key: PathBuf,
    /// The operator's certificate for `key`. A mirror has one, an authority does not.
    pub certificate: Option<PathBuf>,
    /// The operator's list of revoked mirror certificates.
    pub revocations: Option<PathBuf>,
    pub data_directory: PathBuf,
    /// Nodes prefer peers with the same zone name.
    pub zone: String,
    /// Where this node listens for peers.
    pub peer_address: SocketAddr,
    /// The `host:port` at which peers reach this node, if not `peer_address`.
    pub advertised_address: Option<String>,
    /// The local address of outgoing peer connections, if not the operating system's choice.
    pub source_address: Option<IpAddr>,
    /// Where this node listens for clients.
    pub http_address: SocketAddr,
    /// The peer `host:port` of every authority, in the order of the keys in genesis.
    pub authority_addresses: Vec<String>,
    pub http: HttpSettings,
    pub sync: SyncSettings,
    pub storage: StorageSettings,
    pub archive: Option<ArchiveSettings>,
}

/// The `[http]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct HttpSettings {
    /// A file of bearer tokens, one of which every request must carry.
    pub tokens: Option<PathBuf>,
    pub tls: Option<TlsSettings>,
    /// Permits an `http_address` beyond loopback without `tokens` or `tls`.
    pub allow_insecure: bool,
    /// The most event loops, and read workers of one client. No more than one per core are used.
    pub max_threads: Option<NonZero<usize>>,
}

impl HttpSettings {
    pub(crate) fn count_threads(&self) -> usize {
        let core_count = available_parallelism().map_or(1, NonZero::get);
        self.max_threads.map_or(core_count, |limit| core_count.min(limit.get()))
    }
}

/// The PEM files of the HTTP server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsSettings {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            path: PathBuf::new(),
            genesis: "genesis.json".into(),
            accounts: "accounts.bin".into(),
            key: "node.key".into(),
            certificate: None,
            revocations: None,
            data_directory: "data".into(),
            zone: "default".into(),
            peer_address: (Ipv4Addr::LOCALHOST, 7400).into(),
            advertised_address: None,
            source_address: None,
            http_address: (Ipv4Addr::LOCALHOST, 7480).into(),
            authority_addresses: Vec::new(),
            http: HttpSettings::default(),
            sync: SyncSettings::default(),
            storage: StorageSettings::default(),
            archive: None,
        }
    }
}

impl Settings {
    /// Reads and validates a settings file, and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        access_file(path, || {
            let mut settings: Self = toml::from_str(&read_text(path)?)?;
            settings.validate()?;
            settings.resolve_paths(path.parent().unwrap_or(path));
            Ok(Self { path: path.to_owned(), ..settings })
        })
    }

    /// Returns these settings with those of `edited` that a running node can change. It removes none,
    /// since a truncated file would then admit everyone.
    pub(crate) fn with_access_settings(&self, edited: &Self) -> Self {
        let (mut settings, edited) = (self.clone(), edited.clone());
        settings.revocations = edited.revocations.or(settings.revocations);
        settings.http.tokens = edited.http.tokens.or(settings.http.tokens);
        settings.http.tls = edited.http.tls.or(settings.http.tls);
        settings
    }

    /// The `host:port` that this node tells its peers.
    pub fn get_advertised_address(&self) -> String {
        self.advertised_address.clone().unwrap_or_else(|| self.peer_address.to_string())
    }

    pub(crate) fn to_store_options(&self) -> StoreOptions {
        StoreOptions { has_archive: self.archive.is_some(), ..self.storage.to_options() }
    }

    fn validate(&self) -> Result<(), InvalidData> {
        self.storage.validate(self.certificate.is_some(), self.archive.is_some())?;
        if self.sync.archive.is_some() && self.certificate.is_none() {
            return Err(InvalidData::malformed("sync.archive", "only a mirror can set it"));
        }
        if !(1..=MAX_ZONE_BYTES).contains(&self.zone.len()) {
            return Err(InvalidData::malformed(
                "zone",
                format!("{:?} is not 1 to {MAX_ZONE_BYTES} bytes long", self.zone),
            ));
        }
        // A node would create a directory named `~`, and start there as if it had lost its disk.
        if self.data_directory.starts_with("~") {
            let detail = format!("the ~ in {:?} is not expanded", self.data_directory);
            return Err(InvalidData::malformed("data_directory", detail));
        }
        if self.certificate.is_some()
            && let Ok(address) = self.get_advertised_address().parse::<SocketAddr>()
            && address.ip().is_unspecified()
        {
            let detail = format!("peers cannot connect to {address}; set this mirror's host:port");
            return Err(InvalidData::malformed("advertised_address", detail));
        }
        let is_secured = self.http.tokens.is_some() && self.http.tls.is_some();
        if !(self.http_address.ip().is_loopback() || is_secured || self.http.allow_insecure) {
            let detail = format!(
                "{} is beyond loopback: set http.tokens and http.tls, or http.allow_insecure",
                self.http_address
            );
            return Err(InvalidData::malformed("http_address", detail));
        }
        self.advertised_address
            .iter()
            .try_for_each(|address| validate_address("advertised_address", address))?;
        self.sync
            .peers
            .iter()
            .try_for_each(|peer| validate_address("sync.peers", &peer.address))?;
        self.authority_addresses
            .iter()
            .try_for_each(|address| validate_address("authority_addresses", address))
    }

    fn resolve_paths(&mut self, directory: &Path) {
        let paths =
            [&mut self.genesis, &mut self.accounts, &mut self.key, &mut self.data_directory];
        let optional_paths = [&mut self.certificate, &mut self.revocations, &mut self.http.tokens];
        let optional_paths = optional_paths
            .into_iter()
            .chain(self.archive.iter_mut().map(|archive| &mut archive.credentials))
            .chain(self.sync.archive.iter_mut().map(|archive| &mut archive.credentials));
        let tls_paths =
            self.http.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        for path in paths.into_iter().chain(optional_paths.flatten()).chain(tls_paths) {
            *path = directory.join(&path);
        }
    }
}

/// Checks that `address` is a `host:port`.
pub fn validate_address(field: &'static str, address: &str) -> Result<(), InvalidData> {
    match address.rsplit_once(':') {
        Some((host, port))
            if !host.is_empty()
                && !host.contains(['/', ' ', ','])
                && port.parse::<u16>().is_ok()
                && address.len() <= MAX_ADDRESS_BYTES =>
        {
            Ok(())
        }
        _ => Err(InvalidData::malformed(field, format!("{address:?} is not host:port"))),
    }
}

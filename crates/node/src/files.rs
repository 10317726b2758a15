//! The files that an operator gives to a node: genesis, accounts, keys and certificates.

use std::{
    error::Error,
    fs::{self, File},
    io::{IoSliceMut, Read, Seek, SeekFrom, Write},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown},
    path::Path,
    sync::Arc,
};

use quorumsync_archive::Credentials;
pub use quorumsync_client::files::{read_secret, read_text};
use quorumsync_client::{locate_era_file, open_era_file, read_era_file};
use quorumsync_types::{EraTable, Genesis, GenesisAccounts, PublicKey, SecretKey};
use rayon::prelude::*;
use rustix::io::{ReadWriteFlags, preadv2};
use serde::{Serialize, de::DeserializeOwned};

use crate::NodeError;

/// Runs `operation`, and adds `path` to its error.
pub fn access_file<T>(
    path: &Path,
    operation: impl FnOnce() -> Result<T, Box<dyn Error + Send + Sync>>,
) -> Result<T, NodeError> {
    operation().map_err(|error| NodeError::File { path: path.to_owned(), error })
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, NodeError> {
    access_file(path, || Ok(serde_json::from_str(&read_text(path)?)?))
}

/// Fails if `path` exists.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), NodeError> {
    create_file(path, 0o644, |file| serialize_json(file, value))
}

pub fn read_genesis(path: &Path) -> Result<Genesis, NodeError> {
    access_file(path, || Ok(quorumsync_client::files::read_genesis(path)?))
}

/// Returns the genesis at `path`, with the eras of the file beside it, which saves any later ones.
pub fn open_ledger(path: &Path) -> Result<(Genesis, Arc<EraTable>), NodeError> {
    let (genesis, era_path) = (read_genesis(path)?, locate_era_file(path));
    let eras = access_file(&era_path, || Ok(open_era_file(&genesis, &era_path)?))?;
    Ok((genesis, eras))
}

/// Like [`open_ledger`], for a caller that must write nothing.
pub fn read_ledger(path: &Path) -> Result<(Genesis, Arc<EraTable>), NodeError> {
    let genesis = read_genesis(path)?;
    let eras = genesis.to_era_table();
    read_pinned_eras(path, &eras)?;
    Ok((genesis, eras.into()))
}

/// Adds the eras of the file beside `genesis_path`, if there is one.
pub(crate) fn read_pinned_eras(genesis_path: &Path, eras: &EraTable) -> Result<(), NodeError> {
    let path = locate_era_file(genesis_path);
    access_file(&path, || Ok(read_era_file(&path, eras)?))
}

/// Fills a large buffer on all cores, since the first touch of its pages costs more than the read.
struct ParallelReader {
    file: File,
    offset: u64,
}

impl ParallelReader {
    const PART_BYTES: usize = 2 << 20;

    fn open(path: &Path) -> std::io::Result<Self> {
        Ok(Self { file: File::open(path)?, offset: 0 })
    }
}

impl Read for ParallelReader {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let Self { file, offset } = &*self;
        if buffer.len() <= Self::PART_BYTES {
            file.read_exact_at(buffer, *offset)?;
        } else {
            buffer.par_chunks_mut(Self::PART_BYTES).enumerate().try_for_each(|(index, part)| {
                read_once_at(file, part, offset + (index * Self::PART_BYTES) as u64)
            })?;
        }
        self.offset += buffer.len() as u64;
        Ok(buffer.len())
    }
}

/// Uses the page cache, but adds nothing to it if the kernel has `RWF_DONTCACHE`.
fn read_once_at(file: &File, buffer: &mut [u8], offset: u64) -> std::io::Result<()> {
    let flags = ReadWriteFlags::from_bits_retain(libc::RWF_DONTCACHE as u32);
    let count = preadv2(file, &mut [IoSliceMut::new(buffer)], offset, flags).unwrap_or(0);
    file.read_exact_at(&mut buffer[count..], offset + count as u64)
}

pub fn read_accounts(path: &Path, genesis: &Genesis) -> Result<GenesisAccounts, NodeError> {
    access_file(path, || Ok(GenesisAccounts::read(genesis, ParallelReader::open(path)?)?))
}

pub(crate) fn check_accounts(path: &Path, genesis: &Genesis) -> Result<(), NodeError> {
    access_file(path, || Ok(GenesisAccounts::check_file(genesis, File::open(path)?)?))
}

pub fn read_genesis_keys(path: &Path, genesis: &Genesis) -> Result<Vec<PublicKey>, NodeError> {
    access_file(path, || {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(GenesisAccounts::locate_keys(genesis)))?;
        Ok(GenesisAccounts::read_keys(genesis, file)?)
    })
}

/// Returns a function that reads the balances of the genesis accounts file at `path`.
pub fn create_balance_loader(
    path: &Path,
    genesis: &Genesis,
) -> impl Fn() -> std::io::Result<Vec<u64>> + use<> {
    let (path, genesis) = (path.to_owned(), genesis.clone());
    move || {
        let read = || Ok(GenesisAccounts::read_balances(&genesis, ParallelReader::open(&path)?)?);
        access_file(&path, read).map_err(std::io::Error::other)
    }
}

/// Creates `directory`, and in it `genesis.json` and `accounts.bin`. Writes neither if one exists.
pub fn write_genesis(
    directory: &Path,
    genesis: &Genesis,
    accounts: &GenesisAccounts,
) -> Result<(), NodeError> {
    access_file(directory, || Ok(fs::create_dir_all(directory)?))?;
    let accounts_path = directory.join("accounts.bin");
    if accounts_path.exists() {
        return access_file(&accounts_path, || Err("File exists".into()));
    }
    write_json(&directory.join("genesis.json"), genesis)?;
    create_file(&accounts_path, 0o644, |file| accounts.write(genesis, file))
}

/// Reads the credentials of a bucket. An error quotes no line, which could hold the secret.
pub fn read_credentials(path: &Path) -> Result<Credentials, NodeError> {
    access_file(path, || {
        let expected = r#"expected the lines access_key_id = "..." and secret_access_key = "...""#;
        Ok(toml::from_str(&read_secret(path)?).map_err(|_| expected)?)
    })
}

pub fn read_key(path: &Path) -> Result<SecretKey, NodeError> {
    access_file(path, || Ok(quorumsync_client::files::read_key(path)?))
}

/// Fails if `path` exists.
pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), NodeError> {
    create_file(path, 0o600, |file| writeln!(file, "{}", hex::encode(key.to_seed())))
}

/// Creates a new file with `mode`, fills it through `write`, and syncs it and its directory.
pub fn create_file(
    path: &Path,
    mode: u32,
    write: impl FnOnce(&mut File) -> std::io::Result<()>,
) -> Result<(), NodeError> {
    access_file(path, || {
        let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
        write(&mut file)?;
        file.sync_all()?;
        Ok(open_parent_directory(path)?.sync_all()?)
    })
}

/// Replaces a JSON file atomically and durably by what `edit` makes of it. If `path` is a symbolic
/// link, its target is replaced.
pub fn edit_json<T: Serialize + DeserializeOwned>(
    path: &Path,
    edit: impl FnOnce(&mut T),
) -> Result<(), NodeError> {
    access_file(path, || {
        let path = path.canonicalize()?;
        let directory = open_parent_directory(&path)?;
        // Concurrent edits would otherwise overwrite each other.
        directory.lock()?;
        let mut value = serde_json::from_str(&read_text(&path)?)?;
        edit(&mut value);
        let temporary_path = path.with_added_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        let metadata = fs::metadata(&path)?;
        file.set_permissions(metadata.permissions())?;
        // Only root can change the owner, but any member can set the group.
        let (owner, group) = (metadata.uid(), metadata.gid());
        if let Err(error) = fchown(&file, None, Some(group)).and(fchown(&file, Some(owner), None)) {
            tracing::warn!(
                "{}: cannot keep owner {owner} and group {group}: {error}",
                path.display()
            );
        }
        serialize_json(&mut file, &value)?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        Ok(directory.sync_all()?)
    })
}

fn serialize_json(file: &mut File, value: &impl Serialize) -> std::io::Result<()> {
    writeln!(file, "{}", serde_json::to_string_pretty(value)?)
}

fn open_parent_directory(path: &Path) -> std::io::Result<File> {
    File::open(path.with_file_name("."))
}

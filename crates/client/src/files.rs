//! Reads a genesis file and a private key file.

use std::{fs, io, os::unix::fs::PermissionsExt, path::Path};

use quorumsync_types::{Genesis, SecretKey};

/// Reads UTF-8 text, without its byte order mark.
pub fn read_text(path: &Path) -> io::Result<String> {
    Ok(fs::read_to_string(path)?.trim_start_matches('\u{feff}').to_owned())
}

/// Like [`read_text`], but refuses a file that others than its owner can access.
pub fn read_secret(path: &Path) -> io::Result<String> {
    let mode = fs::metadata(path)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(io::Error::other(format!(
            "a file with a secret must have mode 600, not {mode:o}"
        )));
    }
    read_text(path)
}

pub fn read_genesis(path: &Path) -> io::Result<Genesis> {
    let genesis: Genesis = serde_json::from_str(&read_text(path)?)?;
    genesis.validate().map_err(io::Error::other)?;
    Ok(genesis)
}

/// Reads a private key: its 32-byte seed in hexadecimal.
pub fn read_key(path: &Path) -> io::Result<SecretKey> {
    let mut seed = [0; 32];
    hex::decode_to_slice(read_secret(path)?.trim(), &mut seed)
        .map_err(|_| io::Error::other("a private key must be 64 hexadecimal digits"))?;
    Ok(SecretKey::from_seed(seed))
}

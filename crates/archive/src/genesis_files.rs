//! The archive's copies of `genesis.json` and of the accounts file, which is split into parts.

use std::{
    fs::File,
    io::{self, Read, Seek},
    path::Path,
};

use bytes::{Buf, Bytes};
use quorumsync_types::{Genesis, GenesisAccounts};

use crate::{
    ArchiveError, Objects,
    error::Result,
    layout::{GENESIS_PATH, format_accounts_path},
    marker::encode_json,
};

const PART_BYTES: u64 = 64 << 20;

/// Compares both copies with the node's own, and writes what is missing or differs.
pub(crate) fn write_genesis_files(
    objects: &Objects,
    genesis: &Genesis,
    accounts_path: &Path,
) -> Result<()> {
    objects.ensure_content(GENESIS_PATH, &encode_json(genesis).into())?;
    let describe_error =
        |error| ArchiveError::AccountsFile { path: accounts_path.display().to_string(), error };
    let mut file = File::open(accounts_path).map_err(describe_error)?;
    // A damaged file must not replace an intact copy.
    (GenesisAccounts::check_file(genesis, &file).and_then(|()| file.rewind()))
        .map_err(describe_error)?;
    for index in 0.. {
        let mut part = Vec::new();
        if (&file).take(PART_BYTES).read_to_end(&mut part).map_err(describe_error)? == 0 {
            break;
        }
        objects.ensure_content(&format_accounts_path(index), &part.into())?;
    }
    Ok(())
}

/// Reads the parts of the accounts file in order, and fails after the last.
pub(crate) struct AccountsReader<'a> {
    objects: &'a Objects,
    next_index: u64,
    unread_bytes: Bytes,
}

impl<'a> AccountsReader<'a> {
    pub fn new(objects: &'a Objects) -> Self {
        Self { objects, next_index: 0, unread_bytes: Bytes::new() }
    }
}

impl Read for AccountsReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread_bytes.is_empty() {
            let path = format_accounts_path(self.next_index);
            self.unread_bytes =
                self.objects.read_object(&path, PART_BYTES).map_err(io::Error::other)?;
            self.next_index += 1;
        }
        (&mut self.unread_bytes).reader().read(buffer)
    }
}

//! Reads the undo log that `preload.c` writes, and finds the changes that are not durable.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

const HEADER_SIZE: u64 = 48;

/// The inode of a sync record that covers every file.
const ALL_INODES: u64 = 0;

#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::FromRepr)]
#[repr(u64)]
pub enum Kind {
    Write = 1,
    Resize,
    Create,
    Unlink,
    Rename,
    Sync,
}

/// `struct record` of `preload.c`, which documents the fields.
pub struct Change {
    pub position: u64,
    pub kind: Kind,
    pub inode: u64,
    pub range: Range<u64>,
    pub old_size: u64,
    pub payload: Vec<u8>,
    /// Set on a synchronous write, which is durable although earlier changes are not.
    pub is_durable: bool,
}

impl Change {
    /// The changed directory entry and, for a rename, its source.
    pub fn get_paths(&self) -> [&Path; 2] {
        let mut parts = self.payload.split(|&byte| byte == 0);
        [(); 2].map(|()| Path::new(OsStr::from_bytes(parts.next().unwrap_or_default())))
    }
}

pub struct UndoLog {
    /// The changes of each inode from its first that no sync covers, oldest first.
    pub volatile_changes: Vec<Change>,
    /// The size of the log without the partial record that a kill may leave at its end.
    pub valid_size: u64,
}

pub fn read_undo_log(file: &File) -> io::Result<UndoLog> {
    let mut reader = BufReader::new(file);
    let mut changes_by_inode: BTreeMap<u64, Vec<Change>> = BTreeMap::new();
    let mut valid_size = 0;
    loop {
        let record = match read_record(&mut reader, valid_size) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
            result => result?,
        };
        valid_size += HEADER_SIZE + record.payload.len() as u64;
        if record.kind != Kind::Sync {
            changes_by_inode.entry(record.inode).or_default().push(record);
            continue;
        }
        let last_inode = if record.inode == ALL_INODES { u64::MAX } else { record.inode };
        for (_, changes) in changes_by_inode.range_mut(record.inode..=last_inode) {
            mark_durable(changes, &record.range);
        }
    }
    let mut volatile_changes: Vec<_> = changes_by_inode.into_values().flatten().collect();
    volatile_changes.sort_by_key(|change| change.position);
    Ok(UndoLog { volatile_changes, valid_size })
}

fn mark_durable(changes: &mut Vec<Change>, positions: &Range<u64>) {
    for change in changes.iter_mut().rev().take_while(|change| change.position >= positions.start) {
        change.is_durable |= change.position < positions.end;
    }
    let durable_count = changes.iter().take_while(|change| change.is_durable).count();
    changes.drain(..durable_count);
}

fn read_record(reader: &mut impl Read, position: u64) -> io::Result<Change> {
    let mut header = [[0; 8]; HEADER_SIZE as usize / 8];
    reader.read_exact(header.as_flattened_mut())?;
    let [kind, inode, start, end, old_size, payload_size] = header.map(u64::from_ne_bytes);
    let kind = Kind::from_repr(kind).ok_or_else(|| {
        io::Error::other(format!("undo record at position {position} has unknown kind {kind}"))
    })?;
    let mut payload = vec![0; payload_size as usize];
    reader.read_exact(&mut payload)?;
    Ok(Change { position, kind, inode, range: start..end, old_size, payload, is_durable: false })
}

//! The content of one simulated file, as the page cache and as the device hold it.

use std::{collections::BTreeSet, io, ops::Range};

use rand::{Rng, RngExt};

use crate::file_system::BLOCK_SIZE;

/// The unit in which a power loss keeps or drops part of a write.
const SECTOR_SIZE: usize = 512;

#[derive(Clone)]
pub(super) enum Modification {
    Write { offset: usize, bytes: Vec<u8> },
    Truncate { length: usize },
}

#[derive(Clone, Default)]
pub(super) struct Inode {
    pub(super) content: Vec<u8>,
    /// Rises with each modification, from a value that no other file of the disk has.
    pub(super) changed_at: u64,
    durable_content: Vec<u8>,
    unsynced: Vec<Modification>,
    /// The last deallocated range, until a modification touches it.
    hole: Range<usize>,
    pub(super) unreadable_blocks: BTreeSet<usize>,
}

impl Inode {
    /// Fails with `EIO` if the byte `range` touches an unreadable block.
    pub(super) fn check_readable(&self, range: Range<usize>) -> io::Result<()> {
        match self.unreadable_blocks.range(get_blocks(range)).next() {
            Some(_) => Err(io::Error::from_raw_os_error(libc::EIO)),
            None => Ok(()),
        }
    }

    /// A write has to read the blocks that it covers only in part.
    pub(super) fn check_writable(&self, range: Range<usize>) -> io::Result<()> {
        [range.start, range.end].into_iter().try_for_each(|end| self.check_readable(end..end))
    }

    pub(super) fn get_used_bytes(&self) -> usize {
        self.content.len().saturating_sub(self.hole.len())
    }

    pub(super) fn deallocate_range(&mut self, range: Range<usize>) {
        let hole = range.start..range.end.min(self.content.len());
        if !hole.is_empty() {
            self.modify(Modification::Write { offset: hole.start, bytes: vec![0; hole.len()] });
            self.hole = hole;
        }
    }

    pub(super) fn modify(&mut self, modification: Modification) {
        let (Modification::Write { offset, .. } | Modification::Truncate { length: offset }) =
            modification;
        if self.hole.contains(&offset) {
            self.hole.end = offset;
        }
        self.unreadable_blocks.retain(|block| match &modification {
            Modification::Write { offset, bytes } => {
                !get_blocks(*offset..offset + bytes.len()).contains(block)
            }
            Modification::Truncate { length } => block * BLOCK_SIZE < *length,
        });
        modification.apply(&mut self.content);
        self.changed_at += 1;
        self.unsynced.push(modification);
    }

    pub(super) fn sync(&mut self) {
        for modification in self.unsynced.drain(..) {
            modification.apply(&mut self.durable_content);
        }
    }

    /// Drops, keeps or tears each unsynced modification, independently of the others.
    pub(super) fn lose_power(&mut self, random: &mut impl Rng) {
        for modification in self.unsynced.drain(..) {
            match (random.random_range(0..3), &modification) {
                (0, _) => modification.apply(&mut self.durable_content),
                (1, Modification::Write { offset, bytes }) => {
                    for (index, sector) in bytes.chunks(SECTOR_SIZE).enumerate() {
                        if random.random() {
                            write_bytes(
                                &mut self.durable_content,
                                offset + index * SECTOR_SIZE,
                                sector,
                            );
                        }
                    }
                }
                _ => {}
            }
        }
        self.content.clone_from(&self.durable_content);
    }

    /// Changes the cached and the durable content alike, as a media error does.
    pub(super) fn corrupt(&mut self, change: impl Fn(&mut Vec<u8>)) {
        change(&mut self.content);
        change(&mut self.durable_content);
    }
}

impl Modification {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write_bytes(content, *offset, bytes),
            Self::Truncate { length } => content.truncate(*length),
        }
    }
}

fn get_blocks(bytes: Range<usize>) -> Range<usize> {
    bytes.start / BLOCK_SIZE..bytes.end.div_ceil(BLOCK_SIZE)
}

fn write_bytes(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    content.resize(end.max(content.len()), 0);
    content[offset..end].copy_from_slice(bytes);
}

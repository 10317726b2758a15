//! Reverts changes that were not durable, in the ways that POSIX allows a disk to lose them.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::prelude::*;

use super::undo_log::{Change, Kind};

const SECTOR_SIZE: u64 = 512;

/// Reverts a random suffix of `changes` to directory entries.
pub fn revert_entries(
    changes: &[Change],
    undo_directory: &Path,
    rng: &mut impl Rng,
) -> io::Result<()> {
    let kept_count = if rng.random() { 0 } else { rng.random_range(0..=changes.len()) };
    for change in changes[kept_count..].iter().rev() {
        let [path, source_path] = change.get_paths();
        match change.kind {
            Kind::Create => ignore_not_found(fs::remove_file(path))?,
            Kind::Rename => ignore_not_found(fs::rename(path, source_path))?,
            _ => {}
        }
        let retained_path = undo_directory.join(change.position.to_string());
        ignore_not_found(fs::rename(retained_path, path))?;
    }
    Ok(())
}

/// A logged change may have failed or been cut short by the kill, and so left no file.
fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Reverts `changes` to the contents of `file`: all of them, a suffix that starts with a torn
/// write, or an arbitrary subset, as when the kernel writes pages back out of order.
pub fn revert_contents(file: &File, changes: &[&Change], rng: &mut impl Rng) -> io::Result<()> {
    // Changes before this range are kept, those after it are dropped.
    let random_indexes = match rng.random_range(0..4) {
        0 => 0..changes.len(),
        1 => {
            let index = rng.random_range(0..changes.len());
            index..index + 1
        }
        _ => 0..0,
    };
    let mut reverter = Reverter { file, kept_ranges: Vec::new() };
    for (index, change) in changes.iter().enumerate().skip(random_indexes.start).rev() {
        let kept_end = if change.is_durable {
            change.range.end
        } else if random_indexes.contains(&index) {
            draw_kept_end(change, rng)
        } else {
            change.range.start
        };
        reverter.revert_change(change, kept_end)?;
    }
    Ok(())
}

/// Draws the offset up to which `change` reached the disk.
fn draw_kept_end(change: &Change, rng: &mut impl Rng) -> u64 {
    let Range { start, end } = change.range;
    match rng.random_range(0..4) {
        0 => start,
        1 | 2 if change.kind == Kind::Write => {
            (rng.random_range(start..=end) / SECTOR_SIZE * SECTOR_SIZE).max(start)
        }
        _ => end,
    }
}

/// Walks the changes of one file from newest to oldest.
struct Reverter<'a> {
    file: &'a File,
    /// Bytes that a newer, surviving change determines. Reverting must not touch them.
    kept_ranges: Vec<Range<u64>>,
}

impl Reverter<'_> {
    fn revert_change(&mut self, change: &Change, mut kept_end: u64) -> io::Result<()> {
        if change.kind == Kind::Resize {
            // File systems journal a resize before any later write to the file.
            if !self.kept_ranges.is_empty() {
                kept_end = change.range.end;
            } else if kept_end < change.range.end {
                self.file.set_len(change.old_size)?;
            }
        }
        if kept_end > change.range.start {
            self.kept_ranges.push(change.range.start..kept_end);
        }
        let mut size = self.file.metadata()?.len();
        if change.range.end > change.old_size {
            let kept_ends = self.kept_ranges.iter().map(|range| range.end);
            size = size.min(kept_ends.fold(change.old_size, u64::max));
            self.file.set_len(size)?;
        }
        self.restore_old_bytes(change, change.range.end.min(size))
    }

    fn restore_old_bytes(&self, change: &Change, end: u64) -> io::Result<()> {
        let start = change.range.start;
        let mut bytes = change.payload.clone();
        bytes.resize(end.saturating_sub(start) as usize, 0);
        for kept in &self.kept_ranges {
            let overlap = kept.start.max(start)..kept.end.min(end);
            if !overlap.is_empty() {
                let indexes = (overlap.start - start) as usize..(overlap.end - start) as usize;
                self.file.read_exact_at(&mut bytes[indexes], overlap.start)?;
            }
        }
        self.file.write_all_at(&bytes, start)
    }
}

//! Faults on a data directory: wiping, copying and corrupting it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use quorumsync_storage::Anchor;
use rand::prelude::*;
use walkdir::WalkDir;

use crate::scenario::{Corruption, CorruptionMode};

/// The regular files under `directory`, in a reproducible order.
pub fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in WalkDir::new(directory).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() {
            paths.push(entry.into_path());
        }
    }
    Ok(paths)
}

/// Leaves `directory` existing and empty.
pub fn clear_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir_all(directory)
}

/// Replaces the content of `target` with a copy of `source`. As in a block-level copy, an anchor
/// keeps its identity, so a restored authority cannot tell that its disk is old.
pub fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    clear_directory(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target_path = target.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target_path)?;
        } else if target_path.extension() == Some(Anchor::EXTENSION.as_ref()) {
            fs::hard_link(entry.path(), target_path)?;
        } else {
            fs::copy(entry.path(), target_path)?;
        }
    }
    Ok(())
}

/// Damages `corruption.count` random non-empty files under `directory`, and returns their paths.
/// A file may be drawn more than once.
pub fn corrupt_files(
    directory: &Path,
    corruption: Corruption,
    rng: &mut impl Rng,
) -> io::Result<Vec<PathBuf>> {
    let mut damaged_paths = Vec::new();
    for _ in 0..corruption.count {
        let mut paths = list_files(directory)?;
        paths.retain(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 0));
        let Some(path) = paths.choose(rng) else { break };
        corrupt_file(path, corruption.mode, rng)?;
        damaged_paths.push(path.clone());
    }
    Ok(damaged_paths)
}

fn corrupt_file(path: &Path, mode: CorruptionMode, rng: &mut impl Rng) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let offset = rng.random_range(0..file.metadata()?.len());
    match mode {
        CorruptionMode::Flip => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)
        }
        CorruptionMode::Truncate => file.set_len(offset),
        CorruptionMode::Delete => fs::remove_file(path),
    }
}

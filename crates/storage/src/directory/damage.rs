//! Finds and tracks damage in the files that a node repairs from its own memory.

use bytes::Bytes;

use super::DataDirectory;
use crate::error::{Result, ignore_disk_full};

impl DataDirectory {
    /// Returns the full locations of the damaged files that are not repaired yet.
    pub fn list_damaged_files(&self) -> Vec<String> {
        self.shared.damaged_paths.lock().iter().map(|path| self.describe_path(path)).collect()
    }

    pub(crate) fn is_damaged(&self, path: &str) -> bool {
        self.shared.damaged_paths.lock().contains(path)
    }

    pub(crate) fn report_damage(&self, path: &str) {
        if self.shared.damaged_paths.lock().insert(path.into()) {
            tracing::warn!(path = self.describe_path(path), "a file is damaged or missing");
        }
    }

    pub(super) fn clear_damage(&self, path: &str) {
        if self.shared.damaged_paths.lock().remove(path) {
            tracing::info!(path = self.describe_path(path), "replaced a damaged file");
        }
    }

    /// Like [`Self::read_range`], but the page cache cannot hide damage until the next reboot.
    /// `offset` is a multiple of the block size.
    pub(crate) fn read_from_device(
        &self,
        path: &str,
        offset: u64,
        length: usize,
    ) -> Result<Option<Bytes>> {
        let Some(file) = self.open_readable(path)? else { return Ok(None) };
        file.read_from_device(offset, length)
    }

    /// Replaces `path` unless its content is `expected`. A full disk leaves that to the next call.
    pub(crate) fn scrub_file(&self, path: &str, expected: &[u8]) -> Result<()> {
        let is_intact = self.read_from_device(path, 0, expected.len())?.as_deref()
            == Some(expected)
            && self.read_range(path, expected.len() as u64, 1)?.is_none();
        if is_intact {
            self.clear_damage(path);
            return Ok(());
        }
        self.report_damage(path);
        ignore_disk_full(self.replace_file(path, &[expected]))
    }
}

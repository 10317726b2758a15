//! Open files of a data directory.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumsync_types::align_end;

use super::DataDirectory;
use crate::{
    error::Result,
    file_system::{BLOCK_SIZE, File, get_parent},
    parallel::check_all_in_parallel,
};

/// The size at which one direct write at a time keeps a disk busy.
const DIRECT_WRITE_BYTES: usize = 1024 * BLOCK_SIZE;
/// One huge page.
const DIRECT_READ_BYTES: usize = 512 * BLOCK_SIZE;
/// Keeps a disk busy while a few cores fault in the pages that were read.
const DIRECT_READ_THREAD_COUNT: usize = 6;

/// Whether bytes stay in the page cache. Filling new pages costs more than the read or write itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Caching {
    Keep,
    Bypass,
}

/// All bytes of a file, with zeros in the blocks that the device cannot read.
#[derive(Default)]
pub(crate) struct FileContent {
    pub(crate) bytes: Vec<u8>,
    pub(crate) has_unreadable_block: bool,
}

/// An open file of a [`DataDirectory`].
#[derive(Clone)]
pub(crate) struct DataFile {
    pub(super) directory: DataDirectory,
    pub(super) path: String,
    pub(super) file: Arc<dyn File>,
}

impl DataFile {
    /// Returns `None` if the file is too short or the device cannot read the range.
    pub(crate) fn read_range(&self, offset: u64, length: usize) -> Result<Option<Vec<u8>>> {
        self.directory.check_read(&self.path, self.file.read_range(offset, length))
    }

    /// Fills `buffer`, and tells whether the whole range was readable.
    pub(crate) fn read_into(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        Ok(self.directory.check_read(&self.path, self.file.read_at(offset, buffer))?.is_some())
    }

    /// See [`DataDirectory::read_from_device`].
    pub(crate) fn read_from_device(&self, offset: u64, length: usize) -> Result<Option<Bytes>> {
        self.directory.check_read(&self.path, self.file.read_from_device(offset, length))
    }

    /// Like [`Self::read_into`] for a large range that is read once. It does not fill the page cache.
    pub(crate) fn read_uncached_into(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        let padding = offset as usize % BLOCK_SIZE;
        let parts = buffer.chunks_mut(DIRECT_READ_BYTES).enumerate();
        check_all_in_parallel(parts, DIRECT_READ_THREAD_COUNT, |(index, part)| {
            let block_offset = offset + (index * DIRECT_READ_BYTES) as u64 - padding as u64;
            let bytes = self.read_from_device(block_offset, padding + part.len())?;
            Ok(bytes.map(|bytes| part.copy_from_slice(&bytes[padding..])).is_some())
        })
    }

    pub(super) fn read_all(&self) -> Result<FileContent> {
        let length = self.get_length()? as usize;
        if let Some(bytes) = self.read_range(0, length)? {
            return Ok(FileContent { bytes, has_unreadable_block: false });
        }
        let mut content = FileContent { bytes: vec![0; length], has_unreadable_block: false };
        for (index, block) in content.bytes.chunks_mut(BLOCK_SIZE).enumerate() {
            if !self.read_into((index * BLOCK_SIZE) as u64, block)? {
                block.fill(0);
                content.has_unreadable_block = true;
            }
        }
        Ok(content)
    }

    pub(crate) fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.directory.check_io(&self.path, self.file.write_at(offset, bytes))
    }

    pub(crate) fn write_blocks_at(&self, offset: u64, blocks: &[&[u8]]) -> Result<()> {
        self.directory.check_io(&self.path, self.file.write_blocks_at(offset, blocks))
    }

    /// Writes the concatenation of `parts` from offset 0.
    pub(crate) fn write_parts(&self, parts: &[&[u8]], caching: Caching) -> Result<()> {
        if caching == Caching::Bypass {
            let mut output = UncachedWriter::new(self);
            parts.iter().try_for_each(|part| output.append(part))?;
            return output.finish();
        }
        let mut offset = 0;
        parts
            .iter()
            .try_for_each(|part| self.write_at(offset, part).map(|()| offset += part.len() as u64))
    }

    pub(crate) fn deallocate_range(&self, range: Range<u64>) -> Result<()> {
        self.directory.check_io(&self.path, self.file.deallocate_range(range))
    }

    pub(crate) fn get_length(&self) -> Result<u64> {
        self.directory.check_io(&self.path, self.file.get_length())
    }

    pub(crate) fn sync(&self) -> Result<()> {
        self.directory.check_sync(&self.path, self.file.sync())
    }

    /// Syncs what a crashed process or a copy left unsynced. It then evicts the cached pages, since
    /// those of a failed fsync count as clean although the device lacks them.
    pub(crate) fn adopt_content(&self) -> Result<()> {
        self.sync()?;
        self.file.evict_cached_content();
        Ok(())
    }
}

/// Fills a file from offset 0. All except the last block bypasses the page cache.
pub(crate) struct UncachedWriter<'a> {
    file: &'a DataFile,
    offset: u64,
    /// The unwritten bytes, from index `start` on, which is aligned.
    buffer: Vec<u8>,
    start: usize,
}

impl<'a> UncachedWriter<'a> {
    pub(crate) fn new(file: &'a DataFile) -> Self {
        let mut buffer = Vec::new();
        let start = align_end(&mut buffer, DIRECT_WRITE_BYTES);
        Self { file, offset: 0, buffer, start }
    }

    pub(crate) fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        let Self { file, offset, buffer, start } = self;
        while let Some(piece) = bytes.split_off(..*start + DIRECT_WRITE_BYTES - buffer.len()) {
            buffer.extend_from_slice(piece);
            file.write_blocks_at(*offset, &[&buffer[*start..]])?;
            buffer.truncate(*start);
            *offset += DIRECT_WRITE_BYTES as u64;
        }
        buffer.extend_from_slice(bytes);
        Ok(())
    }

    pub(crate) fn finish(self) -> Result<()> {
        let rest = &self.buffer[self.start..];
        let (blocks, end) = rest.split_at(rest.len() - rest.len() % BLOCK_SIZE);
        if !blocks.is_empty() {
            self.file.write_blocks_at(self.offset, &[blocks])?;
        }
        self.file.write_at(self.offset + blocks.len() as u64, end)
    }
}

/// A complete file under a temporary name. The next start removes it unless it is installed.
pub(crate) struct Replacement {
    pub(crate) file: DataFile,
    pub(super) target_path: String,
}

impl Replacement {
    /// Durably and atomically gives the file its name.
    pub(crate) fn install(&self) -> Result<()> {
        self.file.sync()?;
        self.file.directory.rename_file(&self.file.path, &self.target_path)
    }

    /// Gives a synced file its name, unless the file is lost. The rename is not yet durable.
    pub(crate) fn rename_if_present(&self) -> Result<()> {
        let DataFile { directory, path, .. } = &self.file;
        match directory.shared.file_system.rename_file(path, &self.target_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => directory.check_io(&self.target_path, result),
        }
    }
}

/// Complete files that any thread may sync before the writer has to.
#[derive(Default)]
pub(crate) struct SyncQueue {
    files: Mutex<VecDeque<DataFile>>,
    /// Held by the thread that syncs.
    sync_lock: Mutex<()>,
}

impl SyncQueue {
    pub(crate) fn push_file(&self, file: DataFile) {
        self.files.lock().push_back(file);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.files.lock().is_empty()
    }

    /// A file leaves the queue only after its sync, so every caller sees a failure.
    pub(crate) fn sync_files(&self) -> Result<()> {
        let _sync_guard = self.sync_lock.lock();
        loop {
            let Some(file) = self.files.lock().front().cloned() else { return Ok(()) };
            file.sync()?;
            self.files.lock().pop_front();
        }
    }
}

/// The files of one subdirectory that were written since the last sync.
#[derive(Default)]
pub(crate) struct UnsyncedFiles {
    /// The first descriptor of each path stays open, so that its fsync reports a write-back error.
    files: BTreeMap<String, DataFile>,
    is_directory_changed: bool,
}

impl UnsyncedFiles {
    pub(crate) fn add_file(&mut self, file: DataFile) {
        self.files.entry(file.path.clone()).or_insert(file);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub(crate) fn mark_directory_changed(&mut self) {
        self.is_directory_changed = true;
    }

    pub(crate) fn sync(&mut self) -> Result<()> {
        self.files.values().try_for_each(DataFile::sync)?;
        if let Some(file) = self.files.values().next().filter(|_| self.is_directory_changed) {
            file.directory.sync_directory(get_parent(&file.path))?;
            self.is_directory_changed = false;
        }
        self.files.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::LedgerId;

    use super::*;
    use crate::{DiskFileSystem, file_system::OpenMode};

    #[test]
    fn uncached_writes_and_reads_keep_every_byte_at_any_alignment() {
        let root = tempfile::tempdir().unwrap();
        let file_system = Arc::new(DiskFileSystem::new(root.path()).unwrap());
        let directory = DataDirectory::create(file_system, LedgerId::default()).unwrap();
        let content = Vec::from_iter((0..=250).cycle().take(DIRECT_WRITE_BYTES + 10_000));
        for length in [0, 100, BLOCK_SIZE, DIRECT_WRITE_BYTES, content.len()] {
            let file = directory.open_writable("data", OpenMode::Truncate).unwrap();
            let (head, tail) = content[..length].split_at(length / 3);
            file.write_parts(&[head, tail], Caching::Bypass).unwrap();
            assert_eq!(file.get_length().unwrap(), length as u64);
            for offset in [0, 77, BLOCK_SIZE + 1].map(|offset| offset.min(length)) {
                let mut actual = vec![0; length - offset];
                assert!(file.read_uncached_into(offset as u64, &mut actual).unwrap());
                assert!(actual == content[offset..length], "offset {offset} of {length}");
                actual.push(0);
                assert!(!file.read_uncached_into(offset as u64, &mut actual).unwrap());
            }
        }
    }
}

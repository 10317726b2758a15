//! The key column of the accounts file, mapped with the guarantees of a private copy.
//!
//! A plain mapping would follow changes of the file, fault after its truncation, and read evicted
//! pages from a disk that may hang or be damaged. Here the pages are locked in memory, and a read lease
//! makes any writer of the file wait until they are replaced by a copy. journal/start.md has the gain.

#![expect(unsafe_code)]

use std::{
    ffi::c_int,
    fs::File,
    io, mem,
    os::fd::AsRawFd,
    path::Path,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use memmap2::{Advice, Mmap, MmapMut, MmapOptions};
use quorumsync_types::{Genesis, GenesisAccounts, GenesisKeys, PublicKey};

/// `libc` defines it for few targets.
const F_SETSIG: c_int = 10;
/// The kernel lets a writer wait for 45 s by default.
const LEASE_POLL_INTERVAL: Duration = Duration::from_secs(1);

struct PinnedKeys {
    /// Starts at a page boundary of the file, at or before the keys.
    mapping: Arc<Mmap>,
    keys_offset: usize,
}

impl AsRef<[PublicKey]> for PinnedKeys {
    fn as_ref(&self) -> &[PublicKey] {
        bytemuck::cast_slice(&self.mapping[self.keys_offset..])
    }
}

/// Fails unless the keys match `genesis`, this process may lease the file, and it may lock the pages.
pub(super) fn map_keys(path: &Path, genesis: &Genesis) -> io::Result<GenesisKeys> {
    let file = File::open(path)?;
    // The default signal for a waiting writer would end the process. This one is ignored.
    control_file(&file, F_SETSIG, libc::SIGURG)?;
    control_file(&file, libc::F_SETLEASE, libc::F_RDLCK).map_err(add_context("lease"))?;
    let start = GenesisAccounts::locate_keys(genesis);
    let end = start + genesis.account_count * size_of::<PublicKey>() as u64;
    if file.metadata()?.len() < end {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let keys_offset = start as usize % rustix::param::page_size();
    let mut options = MmapOptions::new();
    options.offset(start - keys_offset as u64).len((end - start) as usize + keys_offset);
    // SAFETY: the lease keeps the file unchanged until `replace_pages` has detached the mapping from it.
    // docs/wire-encoding.md names the two cases in which the operator has to ensure that instead.
    let mapping = unsafe { options.map(&file) }?;
    // A kernel without huge pages refuses the advice, which only makes lookups faster.
    let _ = mapping.advise(Advice::HugePage);
    mapping.lock().map_err(add_context("lock the pages of"))?;
    let keys = PinnedKeys { mapping: Arc::new(mapping), keys_offset };
    GenesisAccounts::check_keys(genesis, keys.as_ref())?;
    let (mapping, genesis) = (Arc::downgrade(&keys.mapping), genesis.clone());
    thread::spawn(move || watch_lease(&file, &mapping, keys_offset, &genesis));
    Ok(GenesisKeys::new(keys))
}

fn add_context(action: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::other(format!("cannot {action} the accounts file: {error}"))
}

fn control_file(file: &File, command: c_int, argument: c_int) -> io::Result<c_int> {
    // SAFETY: the descriptor is open, and the commands of this module take an integer.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result),
    }
}

/// Returns once `mapping` is dropped or detached from `file`. Closing `file` then ends the lease.
fn watch_lease(file: &File, mapping: &Weak<Mmap>, keys_offset: usize, genesis: &Genesis) {
    while control_file(file, libc::F_GETLEASE, 0).is_ok_and(|lease| lease == libc::F_RDLCK) {
        if mapping.strong_count() == 0 {
            return;
        }
        thread::sleep(LEASE_POLL_INTERVAL);
    }
    let Some(mapping) = mapping.upgrade() else { return };
    // The check fails only if this process was paused for so long that the kernel ended the lease.
    let result = replace_pages(&mapping).and_then(|()| {
        GenesisAccounts::check_keys(genesis, bytemuck::cast_slice(&mapping[keys_offset..]))
    });
    if let Err(error) = result {
        tracing::error!(%error, "stopping, since the keys were not copied before a write to the accounts file");
        crate::log_queue::flush_lines();
        std::process::exit(1);
    }
    tracing::info!("copied the key column, since another process opened its file for writing");
}

/// Atomically replaces the pages of `mapping` by private ones with the same content.
fn replace_pages(mapping: &Mmap) -> io::Result<()> {
    let (length, flags) = (mapping.len(), libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED);
    let mut copy = MmapMut::map_anon(length)?;
    let _ = copy.advise(Advice::HugePage);
    copy.copy_from_slice(mapping);
    // SAFETY: both ranges are whole mappings of `length` bytes. Readers of `mapping` see equal bytes
    // before and after, and its destructor unmaps the moved pages.
    let address =
        unsafe { libc::mremap(copy.as_mut_ptr().cast(), length, length, flags, mapping.as_ptr()) };
    if address == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    mem::forget(copy);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use quorumsync_types::testing::TestLedger;

    use super::*;

    /// The keys fit in the smallest common limit on locked memory, 64 KiB.
    fn create_accounts_file() -> (tempfile::NamedTempFile<()>, Arc<Genesis>, Vec<PublicKey>) {
        let ledger = TestLedger::new(1, 1, 600);
        let (accounts, mut bytes) = (ledger.create_accounts(), Vec::new());
        accounts.write(&ledger.genesis, &mut bytes).unwrap();
        let file = tempfile::Builder::new().make(|path| fs::write(path, &bytes)).unwrap();
        (file, ledger.genesis, accounts.keys)
    }

    #[test]
    fn mapped_keys_outlast_the_truncation_and_the_overwriting_of_their_file() {
        for new_content in [Vec::new(), vec![7; 1 << 15]] {
            let (file, genesis, expected) = create_accounts_file();
            let keys = map_keys(file.path(), &genesis).unwrap();
            assert_eq!(*keys, expected);
            fs::write(file.path(), new_content).unwrap();
            assert_eq!(*keys, expected);
        }
    }

    #[test]
    fn a_file_that_is_open_for_writing_is_copied() {
        let (file, genesis, expected) = create_accounts_file();
        let writer = File::options().write(true).open(file.path()).unwrap();
        let error = map_keys(file.path(), &genesis).unwrap_err().to_string();
        assert!(error.starts_with("cannot lease the accounts file"), "{error}");
        let keys = super::super::load_keys(file.path(), &genesis).unwrap();
        writer.set_len(0).unwrap();
        assert_eq!(*keys, expected);
    }
}

//! The state of a host's links, in memory that its proxy processes share.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU64;

/// Maps `slot_count` counters of `file`, which is extended with zeros, for the rest of the process.
/// Every process that maps the same file must pass the same count.
#[allow(unsafe_code)]
pub fn map_link_table(file: &File, slot_count: usize) -> io::Result<&'static [AtomicU64]> {
    let size = slot_count * size_of::<AtomicU64>();
    file.set_len(size as u64)?;
    let (protection, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
    // SAFETY: the kernel chooses the address, so the call replaces no existing mapping.
    let address =
        unsafe { libc::mmap(std::ptr::null_mut(), size, protection, libc::MAP_SHARED, fd, 0) };
    if address == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the mapping is page-aligned, has `size` initialized bytes and is never unmapped. Any
    // bytes are a valid `AtomicU64`, and other processes access them only through this function.
    Ok(unsafe { std::slice::from_raw_parts(address.cast(), slot_count) })
}

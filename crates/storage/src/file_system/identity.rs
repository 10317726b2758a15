//! Tells a file from its copies.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use borsh::{BorshDeserialize, BorshSerialize};

/// The attributes of a file that a rename and a reboot keep, and that a copy does not. The device
/// number is not among them, because it can change at a reboot.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct FileIdentity {
    inode: u64,
    version: InodeVersion,
}

/// Distinguishes the files that have had one inode number. Signing logs store the order of the variants.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
enum InodeVersion {
    Unknown,
    BirthTimeNs(u64),
    Generation(u64),
}

impl FileIdentity {
    pub(super) fn from_inode(inode: u64) -> Self {
        Self { inode, version: InodeVersion::Unknown }
    }

    pub(super) fn read(path: &Path) -> io::Result<Self> {
        let metadata = fs::metadata(path)?;
        Ok(Self { inode: metadata.ino(), version: read_version(path, metadata.created().ok()) })
    }

    /// A new kernel may report another kind of version for the same file.
    pub fn is_same_file(&self, other: &Self) -> bool {
        let is_same_kind =
            std::mem::discriminant(&self.version) == std::mem::discriminant(&other.version);
        self.inode == other.inode && (!is_same_kind || self.version == other.version)
    }
}

fn read_version(path: &Path, birth_time: Option<SystemTime>) -> InodeVersion {
    match birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()) {
        Some(time) => InodeVersion::BirthTimeNs(time.as_nanos() as u64),
        None => read_generation(path).map_or(InodeVersion::Unknown, InodeVersion::Generation),
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code)]
fn read_generation(path: &Path) -> Option<u64> {
    use std::ffi::c_long;

    use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

    const FS_IOC_GETVERSION: Opcode = opcode::read::<c_long>(b'v', 1);
    let (file, mut generation): (_, c_long) = (fs::File::open(path).ok()?, 0);
    // SAFETY: this request writes at most one `long`, through the pointer to `generation`.
    unsafe { ioctl(file, Updater::<FS_IOC_GETVERSION, _>::new(&mut generation)) }.ok()?;
    Some(generation as u64)
}

#[cfg(not(target_os = "linux"))]
fn read_generation(_: &Path) -> Option<u64> {
    None
}

#[cfg(test)]
mod tests {
    use quorumsync_types::{decode, encode};

    use super::*;

    #[test]
    fn copy_with_a_reused_inode_number_and_no_birth_time_is_another_file() {
        let directory = tempfile::TempDir::new().unwrap();
        let [path, new_path] = ["first", "second"].map(|name| directory.path().join(name));
        let read_identity = |path| FileIdentity { inode: 1, version: read_version(path, None) };
        fs::write(&path, []).unwrap();
        let original = read_identity(&path);
        fs::rename(&path, &new_path).unwrap();
        fs::write(&path, []).unwrap();
        assert!(original.is_same_file(&read_identity(&new_path)));
        // Some file systems, such as tmpfs, report no generation.
        const EXT4_MAGIC: u64 = 0xEF53;
        let is_ext4 = rustix::fs::statfs(&path).unwrap().f_type as u64 == EXT4_MAGIC;
        let has_generation = is_ext4 || read_generation(&path).is_some();
        assert_eq!(original.is_same_file(&read_identity(&path)), !has_generation);
    }

    #[test]
    fn stored_birth_times_are_compared_only_with_birth_times() {
        let decode_identity =
            |time_ns: Option<u64>| -> FileIdentity { decode(&encode(&(1_u64, time_ns))).unwrap() };
        let stored = decode_identity(Some(5));
        assert_eq!(stored.version, InodeVersion::BirthTimeNs(5));
        assert!(!stored.is_same_file(&decode_identity(Some(6))));
        assert!(stored.is_same_file(&decode_identity(None)));
        assert!(
            stored.is_same_file(&FileIdentity { inode: 1, version: InodeVersion::Generation(6) })
        );
    }
}

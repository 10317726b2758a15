use std::{
    io::{Read, Write},
    os::unix::{net::UnixStream, process::CommandExt},
    process::Command,
    sync::Arc,
    thread,
};

use quorumsync_storage::{
    Corruption, DataDirectory, DiskFileSystem, Fault, MemoryFileSystem, OfflineStore, StateFile,
    StorageError, Stored, file_system::ReadOnlyFileSystem,
};
use quorumsync_types::{CheckpointNumber, LedgerId, testing::TestLedger};

use crate::{
    ALL_CORRUPTIONS,
    history::{History, Shape},
    node::Node,
    open_directory,
};

const LEDGER_ID: LedgerId = LedgerId([1; 32]);

#[test]
fn a_directory_is_locked_and_initialized_once() {
    let root = tempfile::tempdir().unwrap();
    let file_system = Arc::new(DiskFileSystem::new(root.path().join("nested/data")).unwrap());
    let directory = DataDirectory::create(file_system.clone(), LEDGER_ID).unwrap();
    assert!(matches!(
        DataDirectory::open(file_system.clone(), LEDGER_ID),
        Err(StorageError::Locked { .. })
    ));
    drop(directory);
    assert!(matches!(
        DataDirectory::create(file_system.clone(), LEDGER_ID),
        Err(StorageError::AlreadyInitialized { .. })
    ));
    assert!(DataDirectory::open(file_system, LEDGER_ID).is_ok());
}

#[test]
fn initialization_refuses_any_subdirectory_but_that_of_a_new_volume() {
    let initialize_beside = |subdirectory| {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join(subdirectory)).unwrap();
        DataDirectory::create(Arc::new(DiskFileSystem::new(&root).unwrap()), LEDGER_ID).map(drop)
    };
    initialize_beside("lost+found").unwrap();
    let message = initialize_beside("signing").unwrap_err().to_string();
    assert!(message.contains("init found \"signing\""), "{message}");
}

#[test]
fn another_ledgers_directory_is_refused_with_both_ids_and_left_usable() {
    let [own, other] = [1, 2].map(|seed| History::generate(seed, Shape::SMALL));
    for is_identity_deleted in [false, true] {
        let disk = MemoryFileSystem::new(0);
        Node::open_synced(&disk, &own);
        if is_identity_deleted {
            disk.corrupt_file("identity", Corruption::Delete).unwrap();
        }
        let message = Node::open(&disk, &other).err().unwrap().to_string();
        for history in [&own, &other] {
            assert!(message.contains(&history.ledger.eras.ledger_id().to_string()), "{message}");
        }
        assert_eq!(
            Node::open(&disk, &own).unwrap().reader.get_stored_through(),
            own.get_last_number()
        );
    }
}

fn open_state_file(disk: &MemoryFileSystem) -> StateFile<Vec<u8>> {
    StateFile::new(&open_directory(disk, LEDGER_ID).unwrap(), "state")
}

#[test]
fn a_state_file_holds_the_old_or_the_new_value_after_power_loss() {
    let (old, new) = (vec![1; 3_000], vec![2; 2_000]);
    for seed in 0..120 {
        let disk = MemoryFileSystem::new(seed);
        let file = open_state_file(&disk);
        file.store(&old).unwrap();
        disk.fail_after(seed % 6, Fault::Crash);
        let is_confirmed = file.store(&new).is_ok();
        disk.lose_power();
        let Stored::Present(actual) = open_state_file(&disk).load().unwrap() else {
            panic!("seed {seed}")
        };
        assert!(actual == new || (actual == old && !is_confirmed), "seed {seed}");
    }
}

#[test]
fn a_damaged_state_file_is_not_mistaken_for_a_missing_one() {
    for (corruption, expected) in ALL_CORRUPTIONS.into_iter().zip([
        Stored::Damaged,
        Stored::Damaged,
        Stored::Missing,
        Stored::Damaged,
    ]) {
        let disk = MemoryFileSystem::new(0);
        let file = open_state_file(&disk);
        file.store(&vec![1; 10]).unwrap();
        disk.corrupt_file("state", corruption).unwrap();
        assert_eq!(file.load().unwrap(), expected);
    }
}

#[test]
fn an_archive_opens_on_media_that_refuse_fsync() {
    let root = tempfile::tempdir().unwrap();
    std::fs::create_dir(root.path().join("manifests")).unwrap();
    // An fsync of this device fails with `EINVAL`, as on squashfs and ISO 9660.
    let segment = root.path().join("manifests/000000000000.manifests");
    std::os::unix::fs::symlink("/dev/null", segment).unwrap();
    let file_system = Arc::new(ReadOnlyFileSystem::open(root.path()).unwrap());
    let genesis = TestLedger::new(1, 4, 1).genesis;
    let store = OfflineStore::open(file_system, &genesis, || Ok(Vec::new())).unwrap();
    assert_eq!(store.get_manifests_through(), CheckpointNumber::GENESIS);
}

#[test]
#[expect(unsafe_code)]
fn a_directory_is_unlocked_although_a_forked_child_still_has_its_descriptor() {
    let root = tempfile::tempdir().unwrap();
    let file_system = Arc::new(DiskFileSystem::new(&root).unwrap());
    let directory = DataDirectory::create(file_system.clone(), LEDGER_ID).unwrap();
    let (mut parent_socket, mut child_socket) = UnixStream::pair().unwrap();
    let wait_before_exec = move || {
        child_socket.write_all(&[0])?;
        child_socket.read_exact(&mut [0])
    };
    let mut command = Command::new("true");
    // SAFETY: the closure only writes to and reads from a socket, which is async-signal-safe.
    unsafe { command.pre_exec(wait_before_exec) };
    let spawner = thread::spawn(move || command.status());
    parent_socket.read_exact(&mut [0]).unwrap();

    drop(directory);
    let result = DataDirectory::open(file_system, LEDGER_ID).map(drop);
    parent_socket.write_all(&[0]).unwrap();
    assert!(spawner.join().unwrap().unwrap().success());
    result.unwrap();
}

use quorumsync_storage::{Corruption, EvidenceStore, MAX_PROOFS_PER_OFFENDER, MemoryFileSystem};
use quorumsync_types::{
    AuthorityIndex, CheckpointDigest, CheckpointNumber, CheckpointVote, Evidence, Incident,
    IncidentKind, MirrorId, VerifiedEvidence, testing::TestLedger,
};

use crate::{ALL_CORRUPTIONS, open_directory};

fn open_after_restart(disk: &MemoryFileSystem, ledger: &TestLedger) -> EvidenceStore {
    EvidenceStore::open(&open_directory(disk, ledger.eras.ledger_id()).unwrap(), &ledger.eras)
        .unwrap()
}

fn create_evidence(ledger: &TestLedger, offender: u16, number: u64) -> VerifiedEvidence {
    let votes = [1, 2].map(|byte| CheckpointVote {
        number: CheckpointNumber(number),
        digest: CheckpointDigest([byte; 32]),
    });
    let signed_votes = votes.map(|vote| ledger.sign_as_authority(AuthorityIndex(offender), vote));
    Evidence::ConflictingHeaders(signed_votes).verify(&ledger.eras).unwrap()
}

#[test]
fn proofs_are_durable_and_bounded_per_offender() {
    let (disk, ledger) = (MemoryFileSystem::new(0), TestLedger::new(1, 4, 1));
    let store = open_after_restart(&disk, &ledger);
    for number in 0..10 {
        let is_new = store.save_evidence(&create_evidence(&ledger, 1, number)).unwrap();
        assert_eq!(is_new, number < MAX_PROOFS_PER_OFFENDER as u64);
        assert_eq!(store.save_evidence(&create_evidence(&ledger, 2, 0)).unwrap(), number == 0);
    }
    disk.lose_power();
    assert_eq!(
        open_after_restart(&disk, &ledger).list_evidence().len(),
        MAX_PROOFS_PER_OFFENDER + 1
    );

    let path = disk
        .list_files()
        .into_iter()
        .find(|path| path.starts_with("evidence/authority-2-"))
        .unwrap();
    disk.corrupt_file(&path, Corruption::Flip).unwrap();
    assert_eq!(open_after_restart(&disk, &ledger).list_evidence().len(), MAX_PROOFS_PER_OFFENDER);
}

#[test]
fn one_peers_incidents_do_not_displace_those_of_another() {
    let (disk, ledger) = (MemoryFileSystem::new(0), TestLedger::new(1, 4, 1));
    let store = open_after_restart(&disk, &ledger);
    for unix_ms in 0..5_000 {
        let peer = MirrorId(u32::from(unix_ms > 0)).into();
        store
            .save_incident(Incident {
                peer,
                kind: IncidentKind::BadSketch,
                unix_ms,
                detail: "€".repeat(300),
            })
            .unwrap();
    }
    let incidents = store.list_incidents();
    assert_eq!(incidents.iter().map(|incident| incident.unix_ms).collect::<Vec<_>>(), [0, 4_999]);
    drop(store);
    assert_eq!(open_after_restart(&disk, &ledger).list_incidents(), incidents);
}

#[test]
fn unreadable_proofs_and_incidents_can_be_saved_again() {
    let (disk, ledger) = (MemoryFileSystem::new(0), TestLedger::new(1, 4, 1));
    let save_all = |store: EvidenceStore| {
        assert!(store.save_evidence(&create_evidence(&ledger, 1, 0)).unwrap());
        for peer in (0..24).map(|index| MirrorId(index).into()) {
            let kind = IncidentKind::BadSketch;
            store
                .save_incident(Incident { peer, kind, unix_ms: 0, detail: String::new() })
                .unwrap();
        }
    };
    let count_saved =
        |store: EvidenceStore| (store.list_evidence().len(), store.list_incidents().len());
    save_all(open_after_restart(&disk, &ledger));
    for path in disk.list_files() {
        disk.corrupt_file(&path, Corruption::UnreadableBlock).unwrap();
    }
    assert_eq!(count_saved(open_after_restart(&disk, &ledger)), (0, 16));
    save_all(open_after_restart(&disk, &ledger));
    assert_eq!(count_saved(open_after_restart(&disk, &ledger)), (1, 24));
}

#[test]
fn the_scrub_writes_damaged_proofs_again_once_there_is_space() {
    let (disk, ledger) = (MemoryFileSystem::new(0), TestLedger::new(1, 4, 1));
    let directory = open_directory(&disk, ledger.eras.ledger_id()).unwrap();
    let store = EvidenceStore::open(&directory, &ledger.eras).unwrap();
    for number in 0..12 {
        store.save_evidence(&create_evidence(&ledger, number as u16 % 4, number)).unwrap();
    }
    store.save_fork(&Default::default()).unwrap();
    for (path, corruption) in disk.list_files().iter().zip(ALL_CORRUPTIONS.into_iter().cycle()) {
        disk.corrupt_file(path, corruption).unwrap();
    }
    for (is_disk_full, expected_count) in [(true, 13), (false, 0)] {
        disk.set_disk_full(is_disk_full);
        (0..2).for_each(|_| store.scrub_proofs().unwrap());
        assert_eq!(directory.list_damaged_files().len(), expected_count);
    }
    disk.lose_power();
    assert_eq!(open_after_restart(&disk, &ledger).list_evidence().len(), 12);
    assert!(open_after_restart(&disk, &ledger).get_recovered_fork().is_some());
}

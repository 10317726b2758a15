use quorumsync_storage::{
    Corruption, Fault, MemoryFileSystem, StorageError, Wal, WalRecord, WalRecovery,
};
use quorumsync_types::LedgerId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{ALL_CORRUPTIONS, Result, open_directory};

fn open_wal(disk: &MemoryFileSystem) -> Result<(Wal, WalRecovery)> {
    Wal::open(&open_directory(disk, LedgerId([1; 32]))?, "wal")
}

/// What a log must contain.
#[derive(Default)]
struct Model {
    records: Vec<WalRecord>,
    synced_count: usize,
    first_segment: u64,
}

impl Model {
    fn run_random_operations(&mut self, wal: &mut Wal, random: &mut ChaCha8Rng) -> Result<()> {
        for _ in 0..40 {
            match random.random_range(0..12) {
                0 => assert_eq!(wal.start_segment(), wal.get_active_segment()),
                1 => {
                    self.first_segment =
                        self.first_segment.max(wal.get_active_segment().saturating_sub(2));
                    wal.prune_before(self.first_segment)?;
                }
                2..5 => self.sync_wal(wal)?,
                _ => {
                    let payload = vec![random.random(); random.random_range(0..1_500)];
                    wal.append(&payload);
                    self.records.push(WalRecord {
                        segment: wal.get_active_segment(),
                        payload: payload.into(),
                    });
                }
            }
        }
        self.sync_wal(wal)
    }

    fn sync_wal(&mut self, wal: &mut Wal) -> Result<()> {
        wal.sync()?;
        self.synced_count = self.records.len();
        Ok(())
    }

    fn select_unpruned(&self, records: &[WalRecord]) -> Vec<WalRecord> {
        records.iter().filter(|record| record.segment >= self.first_segment).cloned().collect()
    }

    fn check_and_adopt(&mut self, recovery: WalRecovery) {
        assert!(!recovery.is_damaged);
        let recovered = self.select_unpruned(&recovery.records);
        assert!(recovered.starts_with(&self.select_unpruned(&self.records[..self.synced_count])));
        assert!(self.select_unpruned(&self.records).starts_with(&recovered));
        (self.synced_count, self.records) = (recovered.len(), recovered);
    }
}

#[test]
fn crashes_keep_every_synced_record_and_are_never_reported_as_damage() {
    for seed in 0..400 {
        println!("seed {seed}");
        let (disk, mut random) = (MemoryFileSystem::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let mut model = Model::default();
        for _ in 0..8 {
            let (mut wal, recovery) = open_wal(&disk).unwrap();
            model.check_and_adopt(recovery);
            disk.fail_after(
                random.random_range(0..30),
                if random.random() { Fault::Crash } else { Fault::DiskFull },
            );
            let result = model.run_random_operations(&mut wal, &mut random);
            disk.clear_faults();
            if result.is_err_and(|error| error.is_disk_full()) && random.random() {
                model.sync_wal(&mut wal).unwrap();
            }
            if random.random() {
                disk.lose_power();
            }
        }
    }
}

#[test]
fn damage_to_any_segment_is_reported_until_it_is_pruned() {
    for seed in 0..40 {
        let (intact_disk, mut model) = (MemoryFileSystem::new(seed), Model::default());
        let mut write_log = |disk: &MemoryFileSystem| {
            model = Model::default();
            model
                .run_random_operations(
                    &mut open_wal(disk).unwrap().0,
                    &mut ChaCha8Rng::seed_from_u64(seed),
                )
                .unwrap();
            model.select_unpruned(&model.records)
        };
        let records = write_log(&intact_disk);
        for path in intact_disk.list_files() {
            for corruption in ALL_CORRUPTIONS {
                println!("seed {seed}, {corruption:?} of {path}");
                let disk = MemoryFileSystem::new(seed);
                write_log(&disk);
                disk.corrupt_file(&path, corruption).unwrap();
                for _ in 0..2 {
                    let (mut wal, recovery) = open_wal(&disk).unwrap();
                    assert_eq!(recovery.is_damaged, path.ends_with(".wal"));
                    assert!(recovery.records.iter().all(|record| records.contains(record)));
                    assert!(recovery.is_damaged || recovery.records == records);
                    wal.sync().unwrap();
                }
                open_wal(&disk).unwrap().0.prune_before(u64::MAX).unwrap();
                assert!(!open_wal(&disk).unwrap().1.is_damaged);
            }
        }
    }
}

#[test]
fn a_failed_fsync_is_fatal_and_never_succeeds_on_retry() {
    let disk = MemoryFileSystem::new(0);
    let (mut wal, _) = open_wal(&disk).unwrap();
    wal.sync().unwrap();
    wal.append(b"record");
    disk.fail_after(1, Fault::IoError);
    for _ in 0..2 {
        let error = wal.sync().unwrap_err();
        assert!(error.is_fatal() && matches!(error, StorageError::SyncFailed { .. }));
    }
}

fn append_synced(wal: &mut Wal, payload: &[u8]) -> Result<()> {
    wal.append(payload);
    wal.sync()
}

/// Damages each segment that holds one of `records` in turn, after a power loss.
fn assert_damage_is_reported(disk: &MemoryFileSystem, records: &[WalRecord]) {
    for WalRecord { segment, .. } in records {
        for corruption in ALL_CORRUPTIONS {
            let disk = disk.create_backup();
            disk.corrupt_file(&format!("wal/{segment:012}.wal"), corruption).unwrap();
            let (_, recovery) = open_wal(&disk).unwrap();
            assert!(
                recovery.is_damaged || recovery.records.starts_with(records),
                "{corruption:?} of segment {segment}"
            );
        }
    }
}

#[test]
fn damage_is_reported_after_a_fault_at_any_write_of_a_new_segment() {
    for seed in 0..600 {
        println!("seed {seed}");
        let (disk, mut random) = (MemoryFileSystem::new(seed), ChaCha8Rng::seed_from_u64(seed));
        append_synced(&mut open_wal(&disk).unwrap().0, b"first vote").unwrap();
        let (mut wal, _) = open_wal(&disk).unwrap();
        let fault = if random.random() { Fault::Crash } else { Fault::DiskFull };
        disk.fail_after(random.random_range(0..10), fault);
        let result = append_synced(&mut wal, b"second vote");
        disk.clear_faults();
        if result.is_ok() || fault == Fault::DiskFull {
            wal.sync().unwrap();
            let record = WalRecord { segment: 2, payload: "second vote".into() };
            assert_damage_is_reported(&disk, &[record]);
        }
        drop(wal);
        if random.random() {
            disk.lose_power();
        }
        let (mut wal, recovery) = open_wal(&disk).unwrap();
        assert!(!recovery.is_damaged);
        assert_damage_is_reported(&disk, &recovery.records);
        append_synced(&mut wal, b"third vote").unwrap();
        assert_damage_is_reported(&disk, &recovery.records);
    }
}

#[test]
fn an_unreadable_block_is_never_taken_for_a_torn_tail() {
    for seed in 0..200 {
        let disk = MemoryFileSystem::new(seed);
        let (mut wal, _) = open_wal(&disk).unwrap();
        (0..8).for_each(|byte| append_synced(&mut wal, &[byte; 1_500]).unwrap());
        disk.lose_power();
        disk.corrupt_file("wal/000000000001.wal", Corruption::UnreadableBlock).unwrap();
        let (_, recovery) = open_wal(&disk).unwrap();
        assert!(recovery.is_damaged, "seed {seed}");
    }
}

#[test]
fn an_open_log_finds_damage_in_any_file_and_survives_it() {
    for (seed, corruption) in (0..60).zip(ALL_CORRUPTIONS.into_iter().cycle()) {
        let disk = MemoryFileSystem::new(seed);
        // One segment is recovered, and the other is written by the process that scrubs.
        let open_and_append = || {
            let (mut wal, _) = open_wal(&disk).unwrap();
            for byte in 0..7 {
                wal.append(&vec![byte; 100_000]);
                wal.sync().unwrap();
            }
            wal
        };
        drop(open_and_append());
        let mut wal = open_and_append();
        assert!(!(0..2).any(|_| wal.find_damage().unwrap()));

        let paths = disk.list_files();
        let path = &paths[seed as usize % paths.len()];
        println!("seed {seed}: {corruption:?} of {path}");
        disk.corrupt_file(path, corruption).unwrap();
        let has_damage = (0..2).any(|_| wal.find_damage().unwrap());
        assert_eq!(has_damage, path.ends_with(".wal"));
        if has_damage {
            let segment = wal.start_segment();
            wal.append(b"needed");
            wal.prune_before(segment).unwrap();
            assert!(!wal.find_damage().unwrap());
        } else {
            // Only the repaired head shows that the last segment existed.
            disk.corrupt_file("wal/000000000002.wal", Corruption::Delete).unwrap();
        }
        disk.lose_power();
        assert_eq!(open_wal(&disk).unwrap().1.is_damaged, !has_damage);
    }
}

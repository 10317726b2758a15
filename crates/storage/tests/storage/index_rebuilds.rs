//! A store that lacks a recent index run, as a copy of a running node can.

use quorumsync_storage::{
    Corruption, Damage, FileSystem, MaintenanceStatus, MemoryFileSystem, file_system::OpenMode,
};
use quorumsync_types::{AccountId, CheckpointNumber};

use crate::{
    history::History,
    retention_changes::{SHAPE, list_runs, open_node},
};

#[test]
fn a_missing_recent_run_is_reported_and_needs_either_the_early_log_or_its_outcomes() {
    let (history, copied_disk) = (History::generate(1, SHAPE), MemoryFileSystem::new(1));
    open_node(&copied_disk, &history).sync_all().unwrap();
    let runs = list_runs(&copied_disk);
    copied_disk.corrupt_file(&runs[runs.len() - 5], Corruption::Delete).unwrap();

    for has_early_log in [true, false] {
        let disk = copied_disk.create_backup();
        let mut node = open_node(&disk, &history);
        assert_eq!(node.writer.count_damaged_items(), 1);
        if !has_early_log {
            let file = disk.open_file("chunks/000000000000.chunks", OpenMode::Write).unwrap();
            file.write_at(4096, &[0; 4096]).unwrap();
        }
        for _ in 0..2 {
            while node.writer.run_maintenance().unwrap() != MaintenanceStatus::Finished {}
            for damage in node.reader.list_damage() {
                if !has_early_log && matches!(damage, Damage::Outcomes(_)) {
                    node.repair_item(damage).unwrap();
                }
            }
        }
        assert_eq!(list_runs(&disk), runs);
        assert_eq!(node.writer.count_damaged_items(), usize::from(!has_early_log));
        let accounts = [0, 1, 2].map(AccountId);
        for (number, expected) in (0..).map(CheckpointNumber).zip(&history.balances) {
            let actual = node.reader.read_balances_as_of(number, &accounts).unwrap().balances;
            assert_eq!(actual, [0, 1, 2].map(|index| Some(expected[index])));
        }
    }
}

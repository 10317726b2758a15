//! Damage to the files of running authorities, and a later restart of all of them.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use quorumsync_types::testing::TestLedger;

use crate::processes::{FENCE_MESSAGE, NodeProcesses};

const LOG_NAMES: [&str; 4] = ["signing", "consensus", "pending", "retained"];

fn open_writable(path: &Path) -> std::io::Result<fs::File> {
    fs::OpenOptions::new().read(true).write(true).open(path)
}

fn flip_bit(path: &Path) -> std::io::Result<()> {
    let (file, mut byte) = (open_writable(path)?, [0]);
    file.read_exact_at(&mut byte, 40)?;
    file.write_all_at(&[byte[0] ^ 1], 40)
}

fn truncate_file(path: &Path) -> std::io::Result<()> {
    open_writable(path)?.set_len(40)
}

fn remove_file(path: &Path) -> std::io::Result<()> {
    fs::remove_file(path)
}

/// Unlike a recursive removal, a rename does not race with the node's writes.
fn remove_parent_directory(path: &Path) -> std::io::Result<()> {
    let parent = path.parent().unwrap();
    fs::rename(parent, parent.with_extension("removed"))
}

fn list_segments(log_directory: &Path) -> Vec<PathBuf> {
    let paths =
        fs::read_dir(log_directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some("wal".as_ref())).collect()
}

#[tokio::test]
async fn damaged_logs_of_running_authorities_are_repaired_before_a_restart_of_all() {
    let mut processes = NodeProcesses::create(TestLedger::new(5, 4, 100), &[]);
    let authorities = processes.list_authorities();
    processes.initialize_nodes();
    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    let first_checkpoint = processes.save_transfer(1).await;

    let mut damaged_paths = Vec::new();
    let corruptions = [flip_bit, truncate_file, remove_file, remove_parent_directory];
    for (&node, corrupt_file) in authorities.iter().zip(corruptions) {
        for name in LOG_NAMES {
            let log_directory = processes.layout.get_data_directory(node).join(name);
            // The node may be creating or pruning the segment.
            let corrupt_segment = async |_: &_| {
                let path = list_segments(&log_directory).into_iter().max();
                path.filter(|path| corrupt_file(path).is_ok())
                    .map(|path| damaged_paths.push(path))
                    .is_some()
            };
            processes.wait_until(&format!("{name} has a segment"), corrupt_segment).await;
        }
    }
    for path in &damaged_paths {
        let is_replaced =
            async |_: &_| list_segments(path.parent().unwrap()).iter().min() > Some(path);
        processes.wait_until(&format!("{} is replaced", path.display()), is_replaced).await;
    }
    // A node logs a repair when it is durable, which is later for a deleted segment.
    for &node in &authorities {
        let is_repaired = async |processes: &NodeProcesses| {
            let log = processes.read_log(node);
            let damage_count = log.matches("is damaged or missing").count();
            damage_count > 0 && damage_count == log.matches("replaced a damaged file").count()
        };
        processes.wait_until(&format!("{node} logs every repair"), is_repaired).await;
    }

    processes.kill_nodes(&authorities).await;
    processes.start_nodes(&authorities);
    processes.wait_until_active(&authorities).await;
    assert!(processes.save_transfer(1).await > first_checkpoint);
    for node in authorities {
        let log = processes.read_log(node);
        assert!(!log.contains(FENCE_MESSAGE) && !log.contains("damaged"), "{node}: {log}");
    }
}

//! Damaged files that the node has yet to write again from its memory.

use quorumsync_storage::DataDirectory;
use quorumsync_types::{Problem, ProblemKind};

pub(super) fn list_problems(directory: &DataDirectory) -> Vec<Problem> {
    let to_problem = |path| {
        Problem::new(ProblemKind::DamagedData, format!("{path} is damaged and awaits repair"))
    };
    directory.list_damaged_files().into_iter().map(to_problem).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorumsync_storage::{Corruption, MemoryFileSystem, Wal};
    use quorumsync_types::LedgerId;

    use super::*;

    #[test]
    fn a_damaged_segment_is_named_until_it_is_replaced() {
        const PATH: &str = "signing/000000000001.wal";
        let disk = MemoryFileSystem::new(1);
        let directory = DataDirectory::open(Arc::new(disk.clone()), LedgerId([1; 32])).unwrap();
        let (mut wal, _) = Wal::open(&directory, "signing").unwrap();
        wal.sync().unwrap();
        disk.corrupt_file(PATH, Corruption::Flip).unwrap();
        assert!(wal.find_damage().unwrap());
        assert!(
            matches!(&list_problems(&directory)[..], [problem] if problem.detail.contains(PATH))
        );
        let segment = wal.start_segment();
        wal.prune_before(segment).unwrap();
        assert_eq!(list_problems(&directory), []);
    }
}

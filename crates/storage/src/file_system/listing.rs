//! Lists a large ext4 directory on several threads. One thread takes about a second per million names.
//!
//! A position in an indexed ext4 directory is the hash of a name, and a listing is in the order of those
//! hashes. So each thread can seek to the start of its own range of positions.

use std::{fs::File, io, ops::Range, path::Path, thread};

use rustix::fs::{Dir, FileType, SeekFrom, fstatfs, seek};

const END_POSITION: i64 = i64::MAX;
const MAX_THREAD_COUNT: u64 = 16;
/// The size of a directory with about 25,000 names.
const MIN_BYTES_PER_THREAD: u64 = 1 << 20;

/// Visits the names of the files in `path`. Returns `false`, without a visit, unless that is a large
/// directory whose positions are hashes.
pub(super) fn visit_in_parallel(path: &Path, visit: &mut dyn FnMut(&str)) -> io::Result<bool> {
    let directory = File::open(path)?;
    let thread_count = (directory.metadata()?.len() / MIN_BYTES_PER_THREAD).min(MAX_THREAD_COUNT);
    if thread_count < 2 || !has_hashed_positions(&directory)? {
        return Ok(false);
    }
    visit_ranges(&directory, thread_count as i64, visit).map(|()| true)
}

fn has_hashed_positions(directory: &File) -> io::Result<bool> {
    Ok(fstatfs(directory)?.f_type == libc::EXT4_SUPER_MAGIC
        && seek(directory, SeekFrom::End(0))? == END_POSITION as u64)
}

fn visit_ranges(directory: &File, count: i64, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
    // The last range also takes the remainder of the division.
    let get_start = |index| if index < count { END_POSITION / count * index } else { END_POSITION };
    let listings = thread::scope(|scope| {
        let ranges = (0..count).map(|index| get_start(index)..get_start(index + 1));
        let threads =
            Vec::from_iter(ranges.map(|range| scope.spawn(|| list_range(directory, range))));
        let results = threads.into_iter().map(|thread| thread.join().expect("a listing panicked"));
        results.collect::<io::Result<Vec<_>>>()
    })?;
    let mut previous = "";
    for name in listings.iter().flat_map(|names| names.split_terminator('/')) {
        if std::mem::replace(&mut previous, name) != name {
            visit(name);
        }
    }
    Ok(())
}

/// Returns the names of the files at `positions`, each followed by `/`. An entry states only the position
/// of its successor, so a range without entries yields the first one of a later range.
fn list_range(directory: &File, positions: Range<i64>) -> io::Result<String> {
    let (mut entries, mut names) = (Dir::read_from(directory)?, String::new());
    entries.seek(positions.start)?;
    for entry in entries {
        let entry = entry?;
        if entry.file_type() != FileType::Directory
            && let Ok(name) = entry.file_name().to_str()
        {
            names.extend([name, "/"]);
        }
        if entry.offset() >= positions.end {
            break;
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn ranges_list_each_file_once_whether_they_are_empty_or_span_many_blocks() {
        let root = tempfile::tempdir().unwrap();
        let directory = File::open(root.path()).unwrap();
        if !has_hashed_positions(&directory).unwrap() {
            return eprintln!("skipped: {} is not on ext4", root.path().display());
        }
        fs::create_dir(root.path().join("subdirectory")).unwrap();
        for file_count in [0, 1, 5, 3_000] {
            let expected = Vec::from_iter((0..file_count).map(|index| format!("{index:012}")));
            expected.iter().for_each(|name| fs::write(root.path().join(name), []).unwrap());
            for range_count in [2, 7, 16] {
                let mut names = Vec::new();
                visit_ranges(&directory, range_count, &mut |name| names.push(name.to_owned()))
                    .unwrap();
                names.sort_unstable();
                assert_eq!(names, expected, "{range_count} ranges");
            }
        }
    }
}

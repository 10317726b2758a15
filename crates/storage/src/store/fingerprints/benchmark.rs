//! The start of a store with the files of a year at 20,000 updates/s. The files are empty, and only the
//! snapshot and the fingerprints are real, which is all that such a start reads.

use std::{env, fs, path::Path, sync::Arc, time::Instant};

use parking_lot::Mutex;
use quorumsync_types::testing::TestLedger;

use super::*;
use crate::{
    DiskFileSystem, StoreOptions, inspect_store, open_inspected_store, store::index::RunSpan,
};

const CHECKPOINT_COUNT: u64 = 123_000 * 1024;
const CHUNK_SEGMENT_COUNT: u64 = 5_400_000;
const CHECKPOINTS_PER_RUN: u64 = 48;
const SNAPSHOT_COUNT: u64 = 10_000;

fn create_files<F: HistoryFile>(
    (root, directory): (&Path, &DataDirectory),
    fingerprints: &Mutex<Fingerprints>,
    (log, keys): (Log, Range<u64>),
    find_file: impl Fn(u64) -> Option<F>,
) {
    fs::create_dir(root.join(F::DIRECTORY)).unwrap();
    for file in keys.clone().filter_map(&find_file) {
        fs::File::create(root.join(F::DIRECTORY).join(file.format_name())).unwrap();
    }
    cover_files(directory, &mut fingerprints.lock(), (log, keys), find_file);
}

fn cover_files<F: HistoryFile>(
    directory: &DataDirectory,
    fingerprints: &mut Fingerprints,
    (log, keys): (Log, Range<u64>),
    find_file: impl Fn(u64) -> Option<F>,
) {
    while fingerprints.find_incomplete(log, keys.clone()).is_some() {
        let (range, list_files) =
            ((log, keys.clone(), CheckpointNumber::GENESIS), |keys: Range<u64>| {
                keys.filter_map(&find_file)
            });
        fingerprints.extend_log(directory, range, list_files, |_| Ok(true)).unwrap();
    }
}

fn create_store(root: &Path, directory: &DataDirectory, ledger: &TestLedger) {
    let fingerprints = Mutex::default();
    let (location, fingerprints) = ((root, directory), &fingerprints);
    let find_run = |first: u64| {
        let name = format!("{first}-{}-{first}-{first}.run", first + CHECKPOINTS_PER_RUN - 1);
        RunSpan::parse_name(&name)
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let log = (Log::Chunks, 0..CHUNK_SEGMENT_COUNT);
            create_files(location, fingerprints, log, |key| Some(Segment::<true>(key)));
        });
        let log = (Log::Manifests, 0..CHECKPOINT_COUNT / 1024);
        create_files(location, fingerprints, log, |key| Some(Segment::<false>(key)));
        create_files(location, fingerprints, (Log::Index, 1..CHECKPOINT_COUNT + 1), |key| {
            (key % CHECKPOINTS_PER_RUN == 1).then(|| find_run(key))?
        });
    });
    fs::create_dir(root.join("snapshots")).unwrap();
    let balances = ledger.create_accounts().balances;
    for number in (1..=SNAPSHOT_COUNT).map(|index| index * CHECKPOINT_COUNT / SNAPSHOT_COUNT) {
        let header = CheckpointHeader {
            number: CheckpointNumber(number),
            cumulative_chunk_count: 1,
            cumulative_byte_count: (CHUNK_SEGMENT_COUNT << 26) - BLOCK_SIZE as u64,
            ..ledger.genesis.to_header()
        };
        let envelope = directory.encode_envelope(*b"QSSN", &header);
        let content = [&envelope, bytemuck::cast_slice(&balances)].concat();
        fs::write(root.join(format!("snapshots/{number:012}.snapshot")), content).unwrap();
    }
}

#[test]
#[ignore = "creates eight million files in the directory YEAR_STORE"]
fn measure_start_with_a_year_of_files() {
    let (root, ledger) = (env::var("YEAR_STORE").unwrap(), TestLedger::new(1, 1, 100));
    let (root, is_new) = (Path::new(&root), !Path::new(&root).exists());
    let file_system = Arc::new(DiskFileSystem::new(root).unwrap());
    let directory = DataDirectory::open(file_system, ledger.eras.ledger_id()).unwrap();
    if is_new {
        create_store(root, &directory, &ledger);
    }
    let measure_start = || {
        let (started_at, options) = (Instant::now(), StoreOptions::default());
        let files = inspect_store(&directory).unwrap();
        let inspection_time = started_at.elapsed();
        let (writer, reader) =
            open_inspected_store(&directory, files, &ledger.genesis, || unreachable!(), options)
                .unwrap();
        println!("inspected after {inspection_time:.2?}, open after {:.2?}", started_at.elapsed());
        assert_eq!(reader.get_stored_through().0, CHECKPOINT_COUNT);
        writer.is_history_complete()
    };
    assert!((0..3).all(|_| measure_start()));
    let path = root.join("chunks/000001234567.chunks");
    fs::remove_file(&path).unwrap();
    assert!(!measure_start(), "the start missed a gap");

    // The next run finds a complete store.
    fs::File::create(path).unwrap();
    let (mut files, log) =
        (inspect_store(&directory).unwrap(), (Log::Chunks, 0..CHUNK_SEGMENT_COUNT));
    cover_files(&directory, &mut files.fingerprints, log, |key| Some(Segment::<true>(key)));
}

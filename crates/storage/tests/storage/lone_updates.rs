//! A history page that reads single updates never returns a damaged one.

use quorumsync_storage::{
    Damage, FileSystem, MemoryFileSystem, StorageError, UpdateLocation, file_system::OpenMode,
};
use quorumsync_types::{ChunkPosition, MIN_UPDATE_BYTES};

use crate::{
    history::{History, Shape},
    node::Node,
};

/// The first chunk of the ledger follows the header block of this file.
const PATH: &str = "chunks/000000000000.chunks";
const CHUNK_OFFSET: usize = 4096;

#[test]
fn damage_fails_a_page_only_if_it_alters_the_entry() {
    let shape = Shape {
        account_count: 3_000,
        max_update_count: 3_000,
        max_memo_bytes: 0,
        checkpoint_count: 70,
        ..Shape::LARGE
    };
    let history = History::generate(1, shape);
    assert!(
        history.updates.len() * MIN_UPDATE_BYTES > 9 << 20,
        "the cache could hold the first chunk"
    );
    let position = history.list_positions()[0];
    let chunk = history.get_chunk(position);
    let (account, entry) =
        history.entries.iter().find(|(_, entry)| entry.saved.index == 1).unwrap();
    let (range, next_range) = (chunk.get_update_range(1), chunk.get_update_range(2));
    assert!(chunk.bytes().len() > 64 << 10 && range.len() == MIN_UPDATE_BYTES);
    let next_offsets =
        [next_range.start, next_range.end].map(|offset| (offset as u32).to_le_bytes());
    let identity_and_zeros = [vec![1], vec![0; range.len() - 25]].concat();

    for (description, offset, bytes, is_affected) in [
        ("another update", next_range.start, vec![7; 100], false),
        ("the amount", range.start + 72, vec![0xff], true),
        ("zeros after the ID", range.start + 24, vec![0; range.len() - 24], true),
        ("the identity as key, then zeros", range.start + 24, identity_and_zeros, true),
        ("the offsets of the next update", 4, next_offsets.concat(), true),
        ("offsets beyond the file", 4, vec![0xf0, 0xff, 0xff, 0x7f, 0xff, 0xff, 0xff, 0x7f], true),
    ] {
        let disk = MemoryFileSystem::new(1);
        let Node { reader, .. } = Node::open_synced(&disk, &history);
        let file = disk.open_file(PATH, OpenMode::Write).unwrap();
        file.write_at((CHUNK_OFFSET + offset) as u64, &bytes).unwrap();
        let ChunkPosition { checkpoint, .. } = position;
        let result = reader.read_history(*account, UpdateLocation { checkpoint, index: 1 }, 1);
        if is_affected {
            assert!(matches!(result, Err(StorageError::Unavailable { .. })), "{description}");
            assert_eq!(reader.list_damage(), [Damage::Chunk(position)], "{description}");
        } else {
            assert_eq!(result.unwrap().entries, std::slice::from_ref(entry));
            assert!(reader.read_chunk(position).is_err());
        }
    }
}

//! What must hold for any input to each decoder. The seeded tests and the fuzzer both run these.

use std::sync::{Arc, LazyLock};

use quorumsync_iblt::{CellCount, Sketch};
use quorumsync_storage::{
    FileSystem, MaintenanceStatus, MemoryFileSystem, StorageError, StoreReader, UpdateLocation,
    Wal, file_system::OpenMode,
};
use quorumsync_types::*;
use quorumsync_wire::{Codec, PackedHeader, chunk_needs_genesis_keys};

use crate::sample::{ACCOUNTS, SAMPLE, WAL_PAYLOADS, open_sample_store};

pub struct Decoder {
    pub name: &'static str,
    /// Returns valid inputs from which to mutate.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
    /// Panics if a property is violated. Returns `None` if the input was rejected.
    pub check_input: fn(&[u8]) -> Option<()>,
}

pub const DECODERS: [Decoder; 8] = [
    Decoder { name: "frames", create_seeds: create_frames, check_input: check_frame },
    Decoder { name: "sketches", create_seeds: create_sketches, check_input: check_sketch },
    Decoder { name: "chunks", create_seeds: create_chunks, check_input: check_chunk },
    Decoder { name: "chunk_payloads", create_seeds: create_payloads, check_input: check_payload },
    Decoder { name: "packed_messages", create_seeds: create_packed, check_input: check_packed },
    Decoder { name: "log_files", create_seeds: create_edits, check_input: check_log_files },
    Decoder { name: "evidence", create_seeds: create_evidence, check_input: check_evidence },
    Decoder { name: "proofs", create_seeds: create_proofs, check_input: check_proof },
];

fn create_frames() -> Vec<Vec<u8>> {
    let (chunk, body) = (&SAMPLE.chunks[0], SAMPLE.updates[0].bytes());
    let position = chunk.position();
    let claim = SAMPLE.sign_claim(DataClaim::Chunk { position, digest: chunk.digest() });
    let commitment = SAMPLE.sign_commitment(body);
    let batch = testing::create_feed_batch(0, SAMPLE.updates[..2].to_vec());
    let feed =
        SAMPLE.ledger.sign_as_authority(AuthorityIndex(0), FeedFrame { batches: vec![batch] });
    let batch = Arc::new(CommitmentBatch { commitment, bodies: vec![body.clone()] });
    let tree = create_nonce_tree();
    let (leaf, path) = (tree.get_leaves()[1], tree.create_path(1));
    let statements = Arc::new(SAMPLE.ledger.sign_heights(tree.get_root(), &[1, 2, 2]));
    let messages = [
        Message::Probe { nonce: 1 },
        Message::Freshness(FreshnessMessage::Reply(RelayReply { leaf, path, statements })),
        Message::Authority(AuthorityMessage::Commitment(batch)),
        Message::Sync(SyncMessage::Request(DataRequest::Chunk(position))),
        Message::Sync(SyncMessage::Chunk(Box::new(ChunkReply {
            position,
            claim,
            checksum: chunk.checksum(),
            bytes: chunk.bytes().clone(),
        }))),
        Message::Sync(SyncMessage::Window(Box::new(SAMPLE.window.to_window()))),
        Message::Sync(SyncMessage::Feed(Arc::new(feed))),
    ];
    messages.iter().map(encode).collect()
}

fn create_nonce_tree() -> NonceTree {
    NonceTree::new([0, 1, 2].map(|byte| Nonce([byte; 32]).to_leaf()).into())
}

/// A message has one encoding, both decoders agree on it, and only certified manifests and signed
/// heights verify.
pub fn check_frame(input: &[u8]) -> Option<()> {
    let message = decode::<Message>(input).ok();
    assert_eq!(Message::decode_shared(&input.to_vec().into()).ok(), message);
    let message = message?;
    let payload_offset = message.get_payload().map(|payload| input.len() - payload.len());
    assert_eq!(Message::find_payload_offset(input), payload_offset);
    assert_eq!(encode(&message), input);
    if let Message::Freshness(FreshnessMessage::Reply(reply)) = &message {
        let root = reply.path.compute_root(reply.leaf);
        let freshness = reply.statements.verify(root, SAMPLE.ledger.eras.get_current()).ok()?;
        assert_eq!((root, freshness.get_height().0), (create_nonce_tree().get_root(), 2));
    }
    if let Message::Sync(SyncMessage::Window(window)) = message {
        let window = window.verify(&SAMPLE.ledger.eras).ok()?;
        assert!(SAMPLE.window.manifests().ends_with(window.manifests()));
    }
    Some(())
}

fn create_sketches() -> Vec<Vec<u8>> {
    let mut sketch = Sketch::new([7; 16], CellCount::MIN);
    sketch.extend(SAMPLE.updates[..6].iter().map(|update| update.compute_digest().0));
    vec![sketch.to_bytes()]
}

/// Peeling terminates, and a decoded difference encodes to the input.
pub fn check_sketch(input: &[u8]) -> Option<()> {
    let mut sketch = Sketch::from_bytes([7; 16], input).ok()?;
    let difference = sketch.clone().decode().ok()?;
    difference.inserted.iter().for_each(|element| sketch.remove(element));
    sketch.extend(difference.removed);
    assert_eq!(sketch.to_bytes(), vec![0; input.len()]);
    Some(())
}

fn create_chunks() -> Vec<Vec<u8>> {
    vec![SAMPLE.chunks[0].bytes().to_vec(), pack_chunks(&SAMPLE.updates[..1])[0].bytes().to_vec()]
}

/// A chunk and each update in it have one encoding.
pub fn check_chunk(input: &[u8]) -> Option<()> {
    let chunk = Chunk::parse(input.to_vec().into()).ok()?;
    for update in chunk.updates().flatten() {
        let (message, _signature) = update.as_bytes().split_last_chunk::<64>().unwrap();
        assert_eq!(encode(&(update.id, update.signer, update.operation, update.memo)), message);
    }
    assert_eq!(pack_chunks(&chunk.bodies().collect::<Vec<_>>()), [chunk]);
    Some(())
}

/// With and without the genesis keys.
static CODECS: LazyLock<[Codec; 2]> = LazyLock::new(|| {
    let codec = Codec::default();
    codec.set_genesis_keys(SAMPLE.ledger.create_accounts().keys.into());
    [codec, Codec::default()]
});

fn create_payloads() -> Vec<Vec<u8>> {
    let operation = Operation::OpenAccount { key: PublicKey([7; 32]) };
    let opening =
        SAMPLE.ledger.sign_update(SAMPLE.updates[0].id(), operation, &b"memo ".repeat(99));
    let chunk = pack_chunks(&[&SAMPLE.updates[..], &[opening]].concat()).remove(0);
    let chunks = [SAMPLE.chunks[0].bytes(), chunk.bytes()];
    CODECS.iter().flat_map(|codec| chunks.map(|chunk| codec.encode_chunk(chunk).to_vec())).collect()
}

/// A decoded chunk is within its limit, and survives every encoding. Keys only decide whether a
/// payload can be decoded, and only if it says so.
pub fn check_payload(input: &[u8]) -> Option<()> {
    let [result, keyless_result] =
        CODECS.each_ref().map(|codec| codec.decode_unsized_chunk(&input.to_vec().into()).ok());
    assert!(
        keyless_result == result || keyless_result.is_none() && chunk_needs_genesis_keys(input)
    );
    let chunk = result?;
    assert!(chunk == input || input.len().max(chunk.len()) <= MAX_CHUNK_BYTES);
    for codec in CODECS.iter().filter(|_| split_chunk(&chunk).is_some()) {
        let payload = codec.encode_chunk(&chunk);
        assert_eq!(codec.decode_chunk(&payload, chunk.len() as u32).as_ref(), Ok(&chunk));
    }
    Some(())
}

fn create_packed() -> Vec<Vec<u8>> {
    let batches =
        SAMPLE.updates.chunks(4).map(|updates| testing::create_feed_batch(0, updates.into()));
    let frame = FeedFrame { batches: batches.collect() };
    let frame = SAMPLE.ledger.sign_as_authority(AuthorityIndex(0), frame);
    let message = Message::Sync(SyncMessage::Feed(Arc::new(frame)));
    CODECS.iter().map(|codec| codec.encode_message(&message)).collect()
}

/// A message unpacks to the size and tag that its header states, and survives being packed again.
pub fn check_packed(input: &[u8]) -> Option<()> {
    const MAX_BYTES: usize = 1 << 20;
    let plain = CODECS[0].unpack_message(input, MAX_BYTES).ok()?;
    let header = PackedHeader::parse(input).unwrap();
    assert_eq!((plain[0], plain.len()), (header.tag, header.byte_count));
    assert!(input.len() <= plain.len() && plain.len() <= MAX_BYTES);
    if !header.needs_genesis_keys {
        assert_eq!(CODECS[1].unpack_message(input, MAX_BYTES).as_ref(), Ok(&plain));
    }
    let message: Message = decode(&plain).ok()?;
    for codec in &*CODECS {
        let encoded = codec.encode_message(&message);
        assert_eq!(codec.unpack_message(&encoded, MAX_BYTES).unwrap_or(encoded), plain);
    }
    Some(())
}

fn create_evidence() -> Vec<Vec<u8>> {
    SAMPLE
        .create_evidence()
        .map(|evidence| evidence.encode_file(SAMPLE.ledger.eras.ledger_id()))
        .into()
}

/// No proof verifies against an honest node, although the seeds hold honest signatures.
pub fn check_evidence(input: &[u8]) -> Option<()> {
    let evidence = Evidence::verify_file(input, &SAMPLE.ledger.eras).ok()?;
    assert!([MirrorId(7).into(), AuthorityIndex(3).into()].contains(&evidence.offender()));
    Some(())
}

fn create_proofs() -> Vec<Vec<u8>> {
    vec![encode(&SAMPLE.prove_balances()), encode(&SAMPLE.prove_inclusion())]
}

/// A proof that verifies states only what is in the ledger.
pub fn check_proof(input: &[u8]) -> Option<()> {
    let (eras, store) = (&SAMPLE.ledger.eras, &SAMPLE.store);
    if let Ok(proof) = decode::<BalanceProof>(input) {
        let (header, balances) = proof.verify(eras, &ACCOUNTS).ok()?;
        let expected = store.read_balances_as_of(header.number, &ACCOUNTS).unwrap();
        assert_eq!((header, balances), (expected.header, expected.balances));
        return Some(());
    }
    let (header, updates) = decode::<InclusionProof>(input).ok()?.verify(eras).ok()?;
    for ProvenUpdate { update, outcome, .. } in updates {
        let saved = store.find_updates(&[update.id()]).unwrap().updates.remove(0).unwrap();
        assert_eq!(
            (header.number, update, outcome),
            (saved.checkpoint, saved.update, saved.outcome)
        );
    }
    Some(())
}

fn create_edits() -> Vec<Vec<u8>> {
    (0..16).map(|index| vec![index, index, 60, 0, 1, 2]).collect()
}

/// The input is a list of edits to a data directory. After them the directory opens, and each read
/// is right or unavailable.
pub fn check_log_files(input: &[u8]) -> Option<()> {
    let disk = SAMPLE.disk.create_backup();
    input.as_chunks().0.iter().take(16).for_each(|&edit| apply_edit(&disk, edit));
    let (directory, mut writer, store) = open_sample_store(&SAMPLE.ledger, &disk).unwrap();
    check_reads(&store);
    while writer.run_maintenance().unwrap() == MaintenanceStatus::Unfinished {}
    check_reads(&store);
    let (_, recovery) = Wal::open(&directory, "wal").unwrap();
    assert!(recovery.records.iter().all(|record| WAL_PAYLOADS.contains(&&record.payload[..])));
    Some(())
}

fn apply_edit(
    disk: &MemoryFileSystem,
    [file_index, kind, offset_low, offset_high, value, length]: [u8; 6],
) {
    let paths = disk.list_files();
    let path = &paths[usize::from(file_index) % paths.len()];
    let mut content = read_file(disk, path);
    let start = usize::from(u16::from_le_bytes([offset_low, offset_high])) % (content.len() + 1);
    let end = content.len().min(start + usize::from(length));
    match kind % 5 {
        0 => content[start..end].fill(value),
        1 => content.truncate(start),
        2 => content.extend_from_within(start..end),
        3 => drop(content.drain(start..end)),
        _ => {
            drop(content.splice(start.., read_file(disk, &paths[usize::from(value) % paths.len()])))
        }
    }
    disk.open_file(path, OpenMode::Truncate).unwrap().write_at(0, &content).unwrap();
}

pub fn read_file(disk: &MemoryFileSystem, path: &str) -> Vec<u8> {
    let file = disk.open_file(path, OpenMode::Read).unwrap();
    let mut content = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    content
}

fn check_reads(store: &StoreReader) {
    for (number, updates) in (1..=store.get_stored_through().0).zip(SAMPLE.updates.chunks(4)) {
        let (number, ids) =
            (CheckpointNumber(number), Vec::from_iter(updates.iter().map(Update::id)));
        compare_read(store, |store| store.read_window(number));
        compare_read(store, |store| store.read_balances_as_of(number, &ACCOUNTS));
        compare_read(store, |store| store.prove_inclusion(number, &[0, 3]));
        compare_read(store, |store| Ok(store.find_updates(&ids)?.updates));
        let start = UpdateLocation { checkpoint: number, index: 0 };
        compare_read(store, |store| Ok(store.read_history(ACCOUNTS[0], start, 1)?.entries));
    }
}

fn compare_read<T: PartialEq + std::fmt::Debug>(
    store: &StoreReader,
    read: impl Fn(&StoreReader) -> Result<T, StorageError>,
) {
    match read(store) {
        Err(StorageError::Unavailable { .. }) => {}
        actual => assert_eq!(actual.unwrap(), read(&SAMPLE.store).unwrap()),
    }
}

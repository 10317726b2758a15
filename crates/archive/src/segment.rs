//! A segment: the manifests, chunks and outcomes of consecutive checkpoints in one object.
//!
//! It is a prefix, the windows that certify its checkpoints, and then the chunks and outcomes of each
//! checkpoint. Every offset after the windows follows from certified sizes.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use object_store::PutPayload;
use quorumsync_storage::{StorageError, StoreReader};
use quorumsync_types::{
    CheckpointHeader, CheckpointNumber, CheckpointProof, Chunk, ChunkDigest, ChunkPosition,
    EraTable, InvalidData, Manifest, ManifestWindow, Outcome, VerifiedChunk, VerifiedWindow,
    compute_outcomes_root, decode, encode, require_match,
};

use crate::{
    ARCHIVE_FORMAT_VERSION, Objects,
    error::Result,
    layout::{ListedSegment, SegmentName},
};

const KIND: [u8; 4] = *b"QSAS";
const PREFIX_BYTES: u64 = 10;
/// Exceeds the largest manifests of a segment's checkpoints.
const MAX_WINDOWS_BYTES: u64 = 128 << 20;
/// Verification reads whole checkpoints, about this much at a time.
const BLOCK_BYTES: u64 = 16 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
struct Prefix {
    kind: [u8; 4],
    format_version: u16,
    windows_byte_count: u32,
}

/// All chunks and outcomes of one checkpoint.
pub struct CheckpointPayload {
    pub chunks: Vec<VerifiedChunk>,
    pub outcomes: Vec<Outcome>,
}

/// Returns the content of the segment `name`, whose checkpoints are stored.
pub(crate) fn encode_segment(store: &StoreReader, name: SegmentName) -> Result<PutPayload> {
    let report_absence = |part, number| StorageError::NotStored { part, number };
    let (mut windows, mut payload, mut first) = (Vec::new(), Vec::new(), name.first);
    while first <= name.last {
        let window = store.read_window_prefix(first, (name.last.next().0 - first.0) as usize)?;
        let window = window.ok_or(report_absence("manifest", first))?;
        for manifest in window.manifests.iter().filter(|item| name.contains(item.header.number)) {
            let number = manifest.header.number;
            for (position, _) in manifest.positions() {
                let chunk = store.read_chunk_for_peer(position)?;
                payload.push(chunk.ok_or(report_absence("chunk", number))?.bytes);
            }
            let outcomes = store.read_outcomes(number)?;
            payload.push(Bytes::copy_from_slice(bytemuck::cast_slice(&outcomes)));
        }
        first = window.certificate.header.number.next();
        windows.push(window);
    }
    Ok(assemble_segment(&windows, payload))
}

/// `payload` has the chunks and then the outcomes of each checkpoint.
pub(crate) fn assemble_segment(windows: &[ManifestWindow], payload: Vec<Bytes>) -> PutPayload {
    let windows = encode(&windows);
    let prefix = Prefix {
        kind: KIND,
        format_version: ARCHIVE_FORMAT_VERSION,
        windows_byte_count: windows.len() as u32,
    };
    [encode(&prefix).into(), windows.into()].into_iter().chain(payload).collect()
}

/// A segment whose windows and length are verified. Methods panic on a checkpoint outside its name.
pub(crate) struct Segment {
    pub name: SegmentName,
    objects: Objects,
    /// The last one may extend beyond `name.last`, to reach a certificate.
    windows: Vec<VerifiedWindow>,
    /// The offset of each checkpoint's first chunk, and the length of the object.
    offsets: Vec<u64>,
}

impl Segment {
    pub fn load(objects: &Objects, eras: &EraTable, listed: ListedSegment) -> Result<Self> {
        let ListedSegment { name, byte_count, .. } = listed;
        let path = name.format_path();
        let describe_damage = |error: InvalidData| objects.describe_damage(&path, error);
        let read_through = |start, end| match end <= byte_count {
            true => objects.read_range(&path, start..end),
            false => Err(objects.describe_damage(&path, "it is truncated")),
        };
        let windows_end = PREFIX_BYTES
            + parse_prefix(&read_through(0, PREFIX_BYTES)?).map_err(describe_damage)?;
        let windows = verify_windows(&read_through(PREFIX_BYTES, windows_end)?, eras, name)
            .map_err(describe_damage)?;
        let mut offsets = vec![windows_end];
        for manifest in list_manifests(&windows).take(name.to_range().count()) {
            let length =
                manifest.count_chunk_bytes() as u64 + u64::from(manifest.header.update_count);
            offsets.push(offsets[offsets.len() - 1] + length);
        }
        let expected = offsets[offsets.len() - 1];
        if byte_count != expected {
            let detail = format!("it has {byte_count} bytes, expected {expected}");
            return Err(objects.describe_damage(&path, detail));
        }
        Ok(Self { name, objects: objects.clone(), windows, offsets })
    }

    pub fn get_last_header(&self) -> CheckpointHeader {
        self.get_manifest(self.name.last).header
    }

    pub fn get_manifest(&self, number: CheckpointNumber) -> &Manifest {
        &self.find_manifests(number).0[0]
    }

    /// Returns the manifests from `first` through the next certificate.
    pub fn get_window(&self, first: CheckpointNumber) -> ManifestWindow {
        let (manifests, window) = self.find_manifests(first);
        let certificate = window.certificate().to_certificate();
        ManifestWindow { manifests: manifests.to_vec(), certificate }
    }

    pub fn prove_checkpoint(&self, number: CheckpointNumber) -> CheckpointProof {
        let (manifests, window) = self.find_manifests(number);
        CheckpointProof::build(number, manifests, window.certificate())
    }

    /// Returns `None` if the checkpoint has no such chunk.
    pub fn read_chunk(&self, position: ChunkPosition) -> Result<Option<VerifiedChunk>> {
        let (descriptors, index) =
            (&self.get_manifest(position.checkpoint).chunks, position.index as usize);
        let Some(descriptor) = descriptors.get(index) else { return Ok(None) };
        let start = self.get_byte_range(position.checkpoint).start
            + descriptors[..index].iter().map(|chunk| u64::from(chunk.byte_count)).sum::<u64>();
        let bytes = self.read_range(start..start + u64::from(descriptor.byte_count))?;
        let chunk =
            Chunk::parse(bytes).and_then(|chunk| VerifiedChunk::new(position, descriptor, chunk));
        self.check_result(chunk).map(Some)
    }

    pub fn read_outcomes(&self, number: CheckpointNumber) -> Result<Vec<Outcome>> {
        let (header, end) = (&self.get_manifest(number).header, self.get_byte_range(number).end);
        let bytes = self.read_range(end - u64::from(header.update_count)..end)?;
        self.check_result(verify_outcomes(header, &bytes))
    }

    pub fn read_payload(&self, number: CheckpointNumber) -> Result<CheckpointPayload> {
        let manifest = self.get_manifest(number);
        let mut bytes = self.read_range(self.get_byte_range(number))?;
        let outcomes = bytes.split_off(manifest.count_chunk_bytes());
        let outcomes = self.check_result(verify_outcomes(&manifest.header, &outcomes))?;
        let chunks = (manifest.chunks.iter())
            .map(|descriptor| Chunk::parse(bytes.split_to(descriptor.byte_count as usize)))
            .collect::<Result<_, _>>();
        let chunks = self.check_result(chunks.and_then(|chunks| manifest.verify_chunks(chunks)))?;
        Ok(CheckpointPayload { chunks, outcomes })
    }

    /// Reads every chunk and outcome, and compares them with the certified digests.
    pub fn verify_payload(&self) -> Result<()> {
        let mut block = Bytes::new();
        for (manifest, &start) in
            list_manifests(&self.windows).zip(&self.offsets[..self.offsets.len() - 1])
        {
            if block.is_empty() {
                let end_index = self.offsets.partition_point(|&end| end < start + BLOCK_BYTES);
                block =
                    self.read_range(start..self.offsets[end_index.min(self.offsets.len() - 1)])?;
            }
            for descriptor in &manifest.chunks {
                let digest = ChunkDigest::compute(&block.split_to(descriptor.byte_count as usize));
                let number = manifest.header.number;
                self.check_result(require_match(
                    digest == descriptor.digest,
                    "chunk digest",
                    number,
                ))?;
            }
            let outcomes = block.split_to(manifest.header.update_count as usize);
            self.check_result(verify_outcomes(&manifest.header, &outcomes))?;
        }
        Ok(())
    }

    fn find_manifests(&self, first: CheckpointNumber) -> (&[Manifest], &VerifiedWindow) {
        let window = &self.windows[self.windows.partition_point(|item| item.last_number() < first)];
        (&window.manifests()[(first.0 - window.first_number().0) as usize..], window)
    }

    fn get_byte_range(&self, number: CheckpointNumber) -> Range<u64> {
        let index = (number.0 - self.name.first.0) as usize;
        self.offsets[index]..self.offsets[index + 1]
    }

    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        self.objects.read_range(&self.name.format_path(), range)
    }

    fn check_result<T>(&self, result: Result<T, InvalidData>) -> Result<T> {
        result.map_err(|error| self.objects.describe_damage(&self.name.format_path(), error))
    }
}

/// Returns the length of the windows.
fn parse_prefix(bytes: &[u8]) -> Result<u64, InvalidData> {
    let prefix: Prefix = decode(bytes)?;
    let byte_count = u64::from(prefix.windows_byte_count);
    if (prefix.kind, prefix.format_version) != (KIND, ARCHIVE_FORMAT_VERSION)
        || byte_count > MAX_WINDOWS_BYTES
    {
        return Err(InvalidData::malformed("segment prefix", format!("{bytes:02x?}")));
    }
    Ok(byte_count)
}

/// The windows must form one chain from `name.first`, of which only the last reaches `name.last`.
fn verify_windows(
    bytes: &[u8],
    eras: &EraTable,
    name: SegmentName,
) -> Result<Vec<VerifiedWindow>, InvalidData> {
    let (mut windows, mut first) = (Vec::<VerifiedWindow>::new(), name.first);
    for window in decode::<Vec<ManifestWindow>>(bytes)? {
        let window = window.verify(eras)?;
        let parent_digest = window.manifests()[0].header.parent_digest;
        let is_linked = (windows.last())
            .is_none_or(|parent| parent.certificate().header.compute_digest() == parent_digest);
        let is_next = window.first_number() == first && first <= name.last;
        require_match(is_linked && is_next, "window", first)?;
        first = window.last_number().next();
        windows.push(window);
    }
    require_match(first > name.last, "last window", name.last)?;
    Ok(windows)
}

fn list_manifests(windows: &[VerifiedWindow]) -> impl Iterator<Item = &Manifest> {
    windows.iter().flat_map(VerifiedWindow::manifests)
}

fn verify_outcomes(header: &CheckpointHeader, bytes: &[u8]) -> Result<Vec<Outcome>, InvalidData> {
    let outcomes = bytes.iter().map(|&byte| decode(&[byte])).collect::<Result<Vec<_>, _>>()?;
    require_match(
        compute_outcomes_root(&outcomes) == header.outcomes_root,
        "outcomes",
        header.number,
    )?;
    Ok(outcomes)
}

//! Prints the size and the CPU time of the wire encoding and of plain zstd, for chunks of transfers
//! between 10 million Zipf-distributed accounts that all have their own key.

use std::hint::black_box;

use bytes::Bytes;
use quorumsync_types::{MAX_CHUNK_BYTES, pack_chunks};
use quorumsync_wire::Codec;
use rustix::time::{ClockId, clock_gettime};

#[path = "../tests/wire/workload.rs"]
mod workload;
use workload::{MemoKind, Workload};

/// The product's allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ACCOUNT_COUNT: u64 = 10_000_000;
const CHECKPOINT_COUNT: usize = 40;
const UPDATES_PER_CHECKPOINT: usize = 5_000;
const UPDATE_COUNT: usize = CHECKPOINT_COUNT * UPDATES_PER_CHECKPOINT;

fn main() {
    let mut workload = Workload::new(1, ACCOUNT_COUNT);
    let codec = Codec::default();
    codec.set_genesis_keys(workload.genesis_keys.clone());
    println!("| memos | encoding | size | encode, ns per update | decode |\n|---|---|---|---|---|");
    for kind in [MemoKind::Random, MemoKind::Text, MemoKind::Empty] {
        let checkpoints =
            (0..CHECKPOINT_COUNT).map(|_| workload.create_updates(UPDATES_PER_CHECKPOINT, kind));
        let chunks = checkpoints.flat_map(|updates| pack_chunks(&updates));
        let chunks = Vec::from_iter(chunks.map(|chunk| chunk.bytes().clone()));
        for (name, codec) in [("columns", &codec), ("columns without keys", &Codec::default())] {
            measure_encoding(
                &format!("{kind:?} | {name}"),
                &chunks,
                |chunk| codec.encode_chunk(chunk),
                |payload| codec.decode_unsized_chunk(payload).expect("the payload is valid"),
            );
        }
        for level in [1, 3] {
            measure_encoding(
                &format!("{kind:?} | zstd level {level}"),
                &chunks,
                |chunk| zstd::bulk::compress(chunk, level).expect("the level is valid").into(),
                |frame| zstd::bulk::decompress(frame, MAX_CHUNK_BYTES).expect("it is valid").into(),
            );
        }
    }
}

fn measure_encoding(
    label: &str,
    chunks: &[Bytes],
    encode: impl Fn(&Bytes) -> Bytes,
    decode: impl Fn(&Bytes) -> Bytes,
) {
    let payloads = Vec::from_iter(chunks.iter().map(&encode));
    assert!(payloads.iter().map(&decode).eq(chunks.iter().cloned()), "{label}");
    let count_bytes = |list: &[Bytes]| list.iter().map(Bytes::len).sum::<usize>();
    let update_bytes = count_bytes(chunks) - 4 * (UPDATE_COUNT + chunks.len());
    let percentage = 100.0 * count_bytes(&payloads) as f64 / update_bytes as f64;
    let (encode_ns, decode_ns) =
        (measure_cpu_time(chunks, encode), measure_cpu_time(&payloads, decode));
    println!("| {label} | {percentage:.2}% | {encode_ns:.0} | {decode_ns:.0} |");
}

/// Returns the median of five passes in ns per update. No pass finds its input in the CPU's cache.
fn measure_cpu_time(inputs: &[Bytes], convert: impl Fn(&Bytes) -> Bytes) -> f64 {
    let read_ns = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    let mut times = [(); 5].map(|()| {
        let start = read_ns();
        inputs.iter().for_each(|input| drop(black_box(convert(input))));
        (read_ns() - start) / UPDATE_COUNT as f64
    });
    times.sort_by(f64::total_cmp);
    times[2]
}

//! A mirror process behind a lossy feed. Each run also checks every balance that the mirror gives.

use std::process::Command;
use std::{env, fs};

use serde_json::Value;

/// Runs one gap in a checkpoint of `update_count` updates. Returns the increments of the mirror's
/// counters: sketches decoded, sketches failed, updates pulled, and checkpoints from chunks.
fn run_gap(update_count: &str, gap_arguments: [&str; 3]) -> [u64; 4] {
    let output_directory = tempfile::tempdir().unwrap();
    let path = output_directory.path().join("result.json");
    let output = Command::new(env::var_os("CARGO_BIN_EXE_quorumsync-harness").unwrap())
        .args([
            "bench",
            "reconcile",
            "--missing",
            "--repeats",
            "1",
            "--checkpoint-updates",
            update_count,
        ])
        .args(gap_arguments)
        .arg("--json")
        .arg(&path)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let rows: Vec<Value> = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let row = rows.iter().find(|row| row["method"] == "product").unwrap();
    ["sketches_decoded", "sketches_failed", "updates_pulled", "checkpoints_from_chunks"]
        .map(|counter| row[counter].as_u64().unwrap())
}

#[test]
fn mirror_process_recovers_exactly_the_lost_updates_through_a_sketch() {
    assert_eq!(run_gap("2000", ["--replaced", "--lost", "700"]), [1, 0, 700, 0]);
}

/// No later checkpoint is certified, so nothing but the fallback can complete this one.
#[test]
fn mirror_process_falls_back_to_chunks_when_an_honest_sketch_is_over_capacity() {
    assert_eq!(run_gap("2000", ["--lost", "--replaced", "700"]), [0, 1, 0, 1]);
}

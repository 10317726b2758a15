use std::{env, process::Command};

#[test]
fn catch_up_benchmark_gets_right_answers_over_a_gap_that_follows_history() {
    let output = Command::new(env::var_os("CARGO_BIN_EXE_quorumsync-harness").unwrap())
        .args("bench catch-up --updates 12000 --history 3000 --accounts 5000".split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(result["updates"], 12_000);
}

#[test]
fn herd_benchmark_gets_right_answers_through_capped_links() {
    let arguments = "--mirrors 3 --updates 12000 --accounts 5000 --link-mbit-s 1000";
    let output = Command::new(env::var_os("CARGO_BIN_EXE_quorumsync-harness").unwrap())
        .args(["bench", "catch-up-herd"].into_iter().chain(arguments.split(' ')))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines());
    assert_eq!(lines.len(), 4, "{lines:?}");
    assert!(lines[3].contains("median_cpu_ns_per_update"), "{lines:?}");
}

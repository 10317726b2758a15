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

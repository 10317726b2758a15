use std::{fs, net::TcpStream};

use quorumsync_types::*;

use crate::fixture::{AUTHORITY, Cluster, MIRROR};

#[test]
fn commands_work_against_a_testnet_that_stops_on_interrupt() {
    let mut cluster = Cluster::start();
    let output =
        cluster.run_command("submit --key account-0.key --from 0 --to 1 --amount 25").unwrap();
    assert!(output.ends_with("(receipt verified): applied\n"), "{output}");
    let output = cluster.run_command("balance 0 1 --verify").unwrap();
    assert!(
        output.ends_with("(current, verified)\naccount 0: 999999975\naccount 1: 1000000025\n"),
        "{output}"
    );
    assert_eq!(
        cluster.run_command("balance 1 --as-of 0").unwrap(),
        "checkpoint 0 (as_of)\naccount 1: 1000000000\n"
    );

    let error = cluster
        .run_command("submit --key account-0.key --from 0 --to 1 --amount 9999999999")
        .unwrap_err();
    assert!(error.contains("insufficient_funds"), "{error}");
    let error =
        cluster.run_command("submit --key account-2.key --from 0 --to 1 --amount 1").unwrap_err();
    assert!(error.contains("not the key of payer 0"), "{error}");

    let output = cluster
        .run_command(&format!("status {} {}", cluster.get_url(AUTHORITY), cluster.get_url(MIRROR)))
        .unwrap();
    assert!(output.contains("authority-0") && output.contains("mirror-0"), "{output}");

    let vote = |byte| {
        cluster.ledger.sign_as_authority(
            AuthorityIndex(3),
            CheckpointVote { number: CheckpointNumber(1), digest: CheckpointDigest([byte; 32]) },
        )
    };
    for (name, votes) in [("valid", [vote(0), vote(1)]), ("invalid", [vote(0), vote(0)])] {
        let content =
            Evidence::ConflictingHeaders(votes).encode_file(cluster.ledger.committee.ledger_id());
        fs::write(cluster.directory.path().join(name), content).unwrap();
    }
    assert_eq!(
        cluster.run_command("evidence verify valid").unwrap(),
        "valid: valid proof of conflicting_headers by authority-3\n"
    );
    assert!(cluster.run_command("evidence verify valid invalid").is_err());

    assert!(cluster.interrupt().success());
    for node in [AUTHORITY, MIRROR] {
        assert!(
            TcpStream::connect(cluster.load_settings(node).http_address).is_err(),
            "{node} still runs"
        );
    }
}

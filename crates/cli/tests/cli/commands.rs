use std::{fs, net::TcpStream};

use quorumsync_types::*;

use crate::fixture::{AUTHORITY, Cluster, MIRROR, create_update_id, run_command};

#[test]
fn commands_work_against_a_testnet_that_stops_on_interrupt() {
    let mut cluster = Cluster::start();
    let output =
        cluster.run_command("submit --key account-0.key --from 0 --to 1 --amount 25").unwrap();
    assert!(output.ends_with("(receipt verified): applied\n"), "{output}");
    let operator_key = cluster.run_command("key public operator.key").unwrap();
    assert_eq!(operator_key.trim(), cluster.ledger.genesis.operator_key.to_string());
    let output = cluster.run_read("balance 0 1 --verify");
    let lines = Vec::from_iter(output.lines());
    assert!(lines[0].starts_with("verified at checkpoint "), "{output}");
    assert!(lines[1].starts_with("verified as current: "), "{output}");
    assert_eq!(lines[2..], ["account 0: 999999975", "account 1: 1000000025"]);
    let output = cluster.run_read("balance 0 --verify --max-staleness 1s --json");
    let reply: serde_json::Value = serde_json::from_str(&output).unwrap();
    assert_eq!(reply["unverified_fields"], serde_json::json!(["consistency"]));
    assert_eq!(
        cluster.run_read("balance 1 --as-of 0"),
        "checkpoint 0 (as_of)\naccount 1: 1000000000\n"
    );

    let error = cluster
        .run_command("submit --key account-0.key --from 0 --to 1 --amount 9999999999")
        .unwrap_err();
    assert!(error.contains("insufficient_funds"), "{error}");
    let error =
        cluster.run_command("submit --key account-2.key --from 0 --to 1 --amount 1").unwrap_err();
    assert!(error.contains("not the key of payer 0"), "{error}");
    let mut command =
        cluster.create_command("submit --key account-0.key --from 0 --to 1 --amount 1");
    let error = run_command(command.stdout(fs::File::create("/dev/full").unwrap())).unwrap_err();
    assert!(error.contains("applied; cannot print the receipt"), "{error}");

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
            Evidence::ConflictingHeaders(votes).encode_file(cluster.ledger.eras.ledger_id());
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

#[test]
fn signed_file_is_paid_once_however_often_it_is_submitted() {
    let cluster = Cluster::start();
    let sign = "sign --key account-0.key --from 0 --to 1 --amount 25 --output signed.json";
    assert_eq!(cluster.run_command(sign), Ok(String::new()));
    assert!(cluster.run_command(sign).unwrap_err().contains("signed.json: File exists"));
    let receipt = cluster.run_command("submit --signed signed.json --json").unwrap();
    assert_eq!(cluster.run_command("submit --signed signed.json --json"), Ok(receipt));
    assert!(cluster.run_read("balance 1").ends_with("account 1: 1000000025\n"));

    let path = cluster.directory.path().join("signed.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("-0-", "-1-")).unwrap();
    for (arguments, expected) in [
        ("submit --signed signed.json".to_owned(), "but the update has"),
        ("submit --signed signed.json --amount 1".to_owned(), "cannot be used with"),
        ("submit --json".to_owned(), "--from"),
        (format!("{sign} --ttl 1h"), "1h exceeds the ledger's limit of 3m"),
        (format!("{sign} --expires-at 2020-01-01T00:00:00Z"), "is in the past"),
    ] {
        let error = cluster.run_command(&arguments).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn opened_accounts_are_reported_with_their_numbers() {
    let (cluster, key) = (Cluster::start(), SecretKey::from_seed([1; 32]).public_key());
    // Payer 1 is not the registrar, so its opening, which sorts last, takes no number.
    let first_id = create_update_id(0, 0);
    let ids = [(0, 0), (0, 1), (0, 2), (1, 0)].map(|(payer, nonce)| UpdateId {
        payer: AccountId(payer),
        nonce,
        ..first_id
    });
    let updates = ids.map(|id| cluster.ledger.sign_update(id, Operation::OpenAccount { key }, b""));
    let results = cluster.create_client().submit(&updates).await;
    let mut receipts: Vec<_> = results.into_iter().map(Result::unwrap).collect();
    receipts[..3].sort_by_key(|receipt| (receipt.checkpoint, receipt.id));

    let read_update = |id| cluster.run_read(&format!("update {id} --verify"));
    for (receipt, account) in receipts.iter().zip(100..103) {
        let output = read_update(receipt.id);
        assert!(output.ends_with(&format!("applied\nopened account {account}\n")), "{output}");
    }
    let output = cluster.run_read(&format!("update {} --verify --json", receipts[0].id));
    assert!(output.contains(r#""opened_account": 100"#), "{output}");
    let output = cluster.run_read(&format!("update {}", receipts[1].id));
    assert!(output.ends_with("applied\nopened account 101\n"), "{output}");
    assert!(read_update(ids[3]).ends_with("(verified): not_registrar\n"));
    assert!(read_update(UpdateId { nonce: 9, ..first_id }).contains("not found (verified)"));
    let output =
        cluster.run_command(&format!("submit --key account-0.key --from 0 --open-account {key}"));
    assert!(output.unwrap().ends_with("applied\nopened account 103\n"));
}

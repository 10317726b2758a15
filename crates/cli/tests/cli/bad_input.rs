use std::{io::Write, net::TcpStream};

use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::{Client, DEFAULT_TTL, Expiry, Signer, api::*};
use quorumsync_node::files::write_key;
use quorumsync_types::{testing::TestLedger, *};

use crate::fixture::{
    AUTHORITY, Cluster, MIRROR, create_command, create_transfer, create_update_id, run_command,
};

#[tokio::test]
async fn bad_requests_and_frames_get_errors_and_do_not_affect_valid_updates() {
    let cluster = Cluster::start();
    for node in [AUTHORITY, MIRROR] {
        TcpStream::connect(cluster.load_settings(node).peer_address)
            .unwrap()
            .write_all(&[0xff; 512])
            .unwrap();
    }

    let http = reqwest::Client::new();
    let get = |path: &str| http.get(cluster.get_url(MIRROR).join(path).unwrap());
    let post = |body: &str| {
        http.post(cluster.get_url(AUTHORITY).join("v1/updates").unwrap())
            .header("content-type", "application/json")
            .body(body.to_owned())
    };
    for (request, status, expected) in [
        (get("v1/accounts/-1/balance"), 400, "-1"),
        (get("v1/accounts/1/balance?as_of=x"), 400, "as_of"),
        (get("v1/accounts/1/balance?as_of=1800000000"), 400, "give a time as `at`"),
        (get("v1/accounts/1/balance?as_of=1800000000000"), 400, "give a time as `at`"),
        (get("v1/accounts/1/balance?at=2027-03-31"), 400, "2027-03-31T23:59:59Z"),
        (get("v1/accounts/1/balance?at=9999-01-01T00:00:00Z"), 400, "is in the future"),
        (get("v1/checkpoints/0/state"), 400, "0 is genesis"),
        (get("v1/accounts/1/balance?at=1800000000"), 400, "precedes this ledger's genesis"),
        (get("v1/accounts/1/history?order=newest"), 400, "expected `asc` or `desc`"),
        (get("v1/accounts/1/balance?asof=1"), 400, "unknown field `asof`"),
        (get("v1/accounts/1/balance?as_of=1&at_least=1"), 400, "exclude each other"),
        (get("v1/accounts/100/balance?at_least=1"), 404, "account 100 does not exist"),
        (get("v1/updates/12"), 400, "<expires_at_ms>-<payer>-<nonce>"),
        (get("v1/checkpoints/1/chunks/9"), 404, "checkpoint 1"),
        (get("v2"), 404, "no route"),
        (post("{"), 400, "EOF"),
        (post(r#"{"updates": []}"#), 400, "0 entries"),
        (post(&format!(r#"{{"updates": [{}"#, r#""","#.repeat(1001))), 400, "limit of 1000"),
        (post(r#"{"updates": ["?"]}"#), 400, "updates[0]"),
        (post(r#"{"updates": ["AAAA"]}"#), 400, "size is 3 bytes"),
    ] {
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), status, "{expected}");
        let message = response.json::<ApiError>().await.unwrap().message;
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }

    let (ledger, id, operation) = (&cluster.ledger, create_update_id(1, 0), create_transfer(2, 1));
    let sign = |id| ledger.sign_update(id, operation, b"");
    let (updates, expected): (Vec<_>, Vec<_>) = [
        (
            TestLedger::new(5, 4, 99).sign_update(create_update_id(1, 1), operation, b""),
            Err(ErrorCode::InvalidSignature),
        ),
        (
            Update::sign(
                create_update_id(1, 2),
                operation,
                b"",
                &SecretKey::generate(),
                ledger.eras.ledger_id(),
            )
            .unwrap(),
            Err(ErrorCode::WrongKey),
        ),
        (sign(create_update_id(100, 0)), Err(ErrorCode::UnknownPayer)),
        (sign(UpdateId { expires_at_ms: 0, ..id }), Err(ErrorCode::Expired)),
        (sign(UpdateId { expires_at_ms: u64::MAX, ..id }), Err(ErrorCode::ExpiryTooLate)),
        (sign(id), Ok(Outcome::Applied)),
    ]
    .into_iter()
    .unzip();
    let summarize = |result: Result<quorumsync_client::Receipt, _>| match result {
        Ok(receipt) => Ok(receipt.outcome),
        Err(quorumsync_client::SubmitError::Rejected(error)) => Err(error.code),
        Err(error) => panic!("{error}"),
    };
    assert_eq!(
        cluster
            .create_client()
            .submit(&updates)
            .await
            .into_iter()
            .map(summarize)
            .collect::<Vec<_>>(),
        expected
    );
}

#[test]
fn errors_do_not_show_the_token_of_a_url() {
    let mut ports = ReservedPorts::default();
    let address = ports.reserve_address().unwrap().to_string();
    for prefix in ["secret", "htps://secret", "http://secret", "http://user:secret"] {
        let output = create_command(&format!("status {prefix}@{address}")).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains(&address) && !text.contains("secret"), "{text}");
    }
}

#[test]
fn an_authority_url_cannot_occur_twice() {
    let urls = ["http://token@127.0.0.1:1", "http://127.0.0.1:1/"].map(|url| url.parse().unwrap());
    let error = Client::new(&TestLedger::new(1, 4, 2).genesis, urls.into()).unwrap_err();
    assert!(error.to_string().ends_with("http://127.0.0.1:1/ occurs twice"), "{error}");
}

#[test]
fn rotation_takes_the_new_private_key_file_and_refuses_most_mistyped_public_keys() {
    let (ledger, root) = (TestLedger::new(1, 4, 2), tempfile::tempdir().unwrap());
    Layout::create(root.path(), ledger.clone()).unwrap();
    let [old_key, new_key] = [0, 1].map(|count| ledger.derive_rotated_key(AccountId(1), count));
    write_key(&root.path().join("old.key"), &old_key).unwrap();
    write_key(&root.path().join("new.key"), &new_key).unwrap();
    let sign_rotation = |option: &str| {
        let arguments = format!("sign --genesis genesis.json --key old.key --from 1 {option}");
        let line = run_command(create_command(&arguments).current_dir(&root))?;
        let signed: serde_json::Value = serde_json::from_str(&line).unwrap();
        let bytes: Base64 = serde_json::from_value(signed["update"].clone()).unwrap();
        Ok::<_, String>(Update::parse(bytes.0).unwrap().view().operation)
    };
    let key = new_key.public_key();
    for option in ["--rotate-key new.key", &format!("--rotate-to-public-key {key}")] {
        assert_eq!(sign_rotation(option), Ok(Operation::RotateKey { key }));
    }
    sign_rotation(&format!("--rotate-key {key}")).unwrap_err();

    let signer = Signer::new(&ledger.genesis, AccountId(1), old_key);
    let flip_bit = |index: usize| {
        let mut mistyped = key;
        mistyped.0[index / 8] ^= 1 << (index % 8);
        mistyped
    };
    let is_accepted = |&key: &PublicKey| {
        signer.sign_update(Operation::RotateKey { key }, b"", Expiry::After(DEFAULT_TTL)).is_ok()
    };
    // Half of these are curve points, and one in eight of those has the order of a generated key.
    let accepted_count = (0..256).map(flip_bit).filter(is_accepted).count();
    assert!(accepted_count < 32, "{accepted_count} of 256");
}

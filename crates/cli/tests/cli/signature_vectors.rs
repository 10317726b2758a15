use quorumsync_types::{Domain, SignatureCheck, SigningDigest, verify_batch};
use serde_json::Value;

/// The tests of the Python example read the same vectors.
#[test]
fn single_and_batch_verdicts_match_the_signature_vectors() {
    let vectors: Value = include_str!("../../../../docs/signature-vectors.json").parse().unwrap();
    let get_text = |object: &Value, field: &str| object[field].as_str().unwrap().to_owned();
    let digest = SigningDigest::new(
        Domain::new(&get_text(&vectors, "domain")),
        get_text(&vectors, "ledger_id").parse().unwrap(),
        &hex::decode(get_text(&vectors, "message")).unwrap(),
    );
    for (name, case) in vectors["cases"].as_object().unwrap() {
        let check = SignatureCheck {
            key: get_text(case, "key").parse().unwrap(),
            digest,
            signature: get_text(case, "signature").parse().unwrap(),
        };
        assert_eq!(check.verify().is_ok(), case["is_valid"], "{name}");
        assert_eq!(verify_batch(&[check; 2]).is_ok(), case["is_valid"], "{name}");
    }
}

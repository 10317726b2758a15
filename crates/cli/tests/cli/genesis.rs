use std::fs;

use quorumsync_node::files::{read_accounts, read_genesis};
use quorumsync_types::{Domain, LedgerId, PublicKey, SecretKey, Signature, SigningDigest};
use tempfile::TempDir;

use crate::fixture::{create_command, run_command};

/// Returns the balances of a ledger made from `csv`, in which `KEY` stands for a public key.
fn create_genesis(csv: &str) -> Result<Vec<u64>, String> {
    let (directory, key) = (TempDir::new().unwrap(), SecretKey::generate().public_key());
    fs::write(directory.path().join("accounts.csv"), csv.replace("KEY", &key.to_string())).unwrap();
    let arguments =
        format!("genesis --authority-keys {key} --operator-key {key} --accounts accounts.csv");
    run_command(create_command(&arguments).current_dir(&directory))?;
    let genesis = read_genesis(&directory.path().join("genesis.json")).unwrap();
    Ok(read_accounts(&directory.path().join("accounts.bin"), &genesis).unwrap().balances)
}

#[test]
fn accounts_load_as_spreadsheets_save_them() {
    for csv in [
        "account,public_key,balance\n0,KEY,5\n1,KEY,7",
        "\u{feff}Balance,Name,Public Key,ACCOUNT\r\n\r\n\"7\",\"a, b\", KEY ,1\r\n5,,KEY,0,\r\n,,,\r\n",
    ] {
        assert_eq!(create_genesis(csv), Ok(vec![5, 7]));
    }
}

#[test]
fn bad_accounts_fail_with_the_cause() {
    for (rows, expected) in [
        ("0,KEY,1,000", "line 2: 4 fields"),
        ("0,KEY,1E+12", "line 2: invalid balance \"1E+12\""),
        ("\n,,\n0,KEY,x\n", "line 4: invalid balance"),
        ("\r\n,,\r\n0,KEY,x\r\n", "line 4: invalid balance"),
        ("", "no account"),
        ("0,abc,1", "invalid public_key \"abc\""),
        (&format!("0,{:0<64},1", "02"), "not an Ed25519 curve point"),
        ("0,KEY,1\n0,KEY,1", "account 0 occurs twice"),
        ("0,KEY,1\n2,KEY,1", "account 1 is missing"),
        ("0,KEY,1\n1,KEY,18446744073709551615", "exceeds 2^64 - 1"),
    ] {
        let error = create_genesis(&format!("account,public_key,balance\n{rows}")).unwrap_err();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
    assert!(
        create_genesis("account;public_key;balance\n0;KEY;1").unwrap_err().contains("--delimiter")
    );
}

#[test]
fn keys_of_small_order_are_rejected_because_anyone_can_sign_for_them() {
    for first_byte in ["00", "01"] {
        let key: PublicKey = format!("{first_byte:0<64}").parse().unwrap();
        let digest = SigningDigest::new(Domain::new("sign-update"), LedgerId::default(), b"any");
        assert_eq!(key.verify(digest, &Signature::default()), Ok(()));
        let error = create_genesis(&format!("account,public_key,balance\n0,{key},1")).unwrap_err();
        assert!(error.contains("anyone can sign for it"), "{error}");
    }
}

use std::fs;

use quorumsync_node::files::{read_accounts, read_genesis};
use quorumsync_types::{Domain, LedgerId, PublicKey, SecretKey, Signature, SigningDigest};
use tempfile::TempDir;

use crate::fixture::{create_command, run_command};

/// Returns the balances of a ledger made from `csv`, in which `KEY` stands for a public key.
fn create_genesis(csv: &str) -> Result<Vec<u64>, String> {
    create_genesis_with_options(csv, &[])
}

fn create_genesis_with_options(csv: &str, options: &[&str]) -> Result<Vec<u64>, String> {
    let (directory, key) = (TempDir::new().unwrap(), SecretKey::generate().public_key());
    fs::write(directory.path().join("accounts.csv"), csv.replace("KEY", &key.to_string())).unwrap();
    let arguments =
        format!("genesis --authority-keys {key} --operator-key {key} --accounts accounts.csv");
    let result = run_command(create_command(&arguments).args(options).current_dir(&directory));
    assert_eq!(directory.path().join("genesis.json").exists(), result.is_ok());
    result?;
    let genesis = read_genesis(&directory.path().join("genesis.json")).unwrap();
    Ok(read_accounts(&directory.path().join("accounts.bin"), &genesis).unwrap().balances)
}

#[test]
fn accounts_load_as_spreadsheets_save_them() {
    for csv in [
        "account,public_key,balance\n0,KEY,5\n1,KEY,7",
        "account,public_key,balance,opened\n0,KEY,5,2026-01-31\n1,KEY,7\n",
        "balance,branch,account,public_key\n5,100,0,KEY\n7,200,1,KEY\n",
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

#[test]
fn rows_that_could_lose_an_account_or_digits_are_refused() {
    for (rows, expected) in [
        ("0,KEY,1,A\n1,KEY,20,\"Acme\n2,KEY,3,X\n", "line 3: a quoted field"),
        ("0,KEY,1,A\r\n\r\n1,KEY,20,\"Acme\r\n2,KEY,3,\"X\"\r\n", "line 4: a quoted field"),
        ("0,KEY,1,\"\r1,KEY,2,\"", "line 2: a quoted field"),
        ("0,KEY,1,000", "line 2: ambiguous balance \"1\""),
        ("0,KEY,1,000,", "line 2: ambiguous balance"),
        ("0,KEY,1,A\n1,KEY,12,345.00", "line 3: ambiguous balance"),
        ("0,KEY,1000,5", "line 2: ambiguous balance"),
    ] {
        let error =
            create_genesis(&format!("account,public_key,balance,name\n{rows}")).unwrap_err();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
    let error = create_genesis("public_key,balance,account,name\nKEY,1,000,0").unwrap_err();
    assert!(error.contains("ambiguous balance"), "{error}");
}

#[test]
fn expected_totals_are_checked_and_resolve_an_ambiguous_balance() {
    let csv = "account,public_key,balance,branch\n0,KEY,1,200\n1,KEY,2,A";
    let options = ["--expected-supply=3", "--expected-account-count=2"];
    assert_eq!(create_genesis_with_options(csv, &options), Ok(vec![1, 2]));
    for (options, expected) in [
        (
            ["--expected-supply=1202", options[1]],
            "--expected-supply is 1202, but accounts.csv has 3",
        ),
        ([options[0], "--expected-account-count=3"], "count is 3, but accounts.csv has 2"),
    ] {
        let error = create_genesis_with_options(csv, &options).unwrap_err();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
}

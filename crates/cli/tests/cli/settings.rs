use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use quorumsync::testnet::Layout;
use quorumsync_node::{Settings, files};
use quorumsync_types::{testing::TestLedger, *};
use tempfile::TempDir;

use crate::fixture::{AUTHORITY, create_command, run_command};

fn write_authority(directory: &Path, ledger: TestLedger, data_directory: PathBuf) -> PathBuf {
    let settings = Settings {
        authority_addresses: vec!["127.0.0.1:0".into()],
        data_directory,
        ..Settings::default()
    };
    Layout::create(directory, ledger).unwrap().write_node(AUTHORITY, settings).unwrap()
}

fn run_with_settings(command: &str, path: &Path) -> Result<String, String> {
    run_command(create_command(command).arg("--settings").arg(path))
}

#[test]
fn bad_settings_fail_with_the_field_and_value() {
    let directory = TempDir::new().unwrap();
    let path = write_authority(directory.path(), TestLedger::new(1, 1, 2), "data".into());
    let valid = fs::read_to_string(&path).unwrap();
    for (from, to, expected) in [
        ("zone =", "zome =", "unknown field `zome`"),
        ("127.0.0.1:7400", "7400", "peer_address"),
        ("127.0.0.1:0", "example", "authority_addresses: \"example\" is not host:port"),
        ("\"127.0.0.1:0\"", "", "0 entries, but genesis has 1 authorities"),
        ("127.0.0.1:0", "a:1,b:1", "\"a:1,b:1\" is not host:port"),
        ("\"data\"", "'~/data'", "data_directory: the ~ in \"~/data\" is not expanded"),
        (
            "127.0.0.1:7400\"",
            "0.0.0.0:7400\"\ncertificate = 'unread'",
            "invalid advertised_address",
        ),
        ("127.0.0.1:7480", "0.0.0.0:7480", "0.0.0.0:7480 is beyond loopback"),
        ("genesis.json", "missing.json", "missing.json: No such file"),
    ] {
        fs::write(&path, valid.replace(from, to)).unwrap();
        let error = run_with_settings("init", &path).unwrap_err();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }

    fs::write(&path, format!("\u{feff}{}", valid.replace('\n', "\r\n"))).unwrap();
    run_with_settings("init", &path).unwrap();
    assert!(run_with_settings("init", &path).unwrap_err().contains("already in use"));
    fs::remove_file(path.with_file_name("data/identity")).unwrap();
    assert!(run_with_settings("init", &path).unwrap_err().contains("already in use"));
    assert!(run_with_settings("mirror", &path).unwrap_err().contains("belongs to authority-0"));
    fs::set_permissions(path.with_file_name("node.key"), PermissionsExt::from_mode(0o644)).unwrap();
    assert!(run_with_settings("init", &path).unwrap_err().contains("mode 600, not 644"));
}

#[test]
fn data_directory_of_another_ledger_fails_with_both_ids() {
    let directory = TempDir::new().unwrap();
    let ledgers = [1, 2].map(|seed| TestLedger::new(seed, 1, 2));
    let [first, second] = [0, 1].map(|index: usize| {
        write_authority(
            &directory.path().join(index.to_string()),
            ledgers[index].clone(),
            directory.path().join("data"),
        )
    });
    run_with_settings("init", &first).unwrap();
    let error = run_with_settings("authority", &second).unwrap_err();
    assert!(
        ledgers.iter().all(|ledger| error.contains(&ledger.eras.ledger_id().to_string())),
        "{error}"
    );
}

#[test]
fn revocation_reaches_the_target_of_a_symbolic_link_after_an_interrupted_one() {
    let (directory, ledger) = (TempDir::new().unwrap(), TestLedger::new(1, 1, 2));
    let (key, path) = (SecretKey::generate(), directory.path());
    let genesis = Genesis { operator_key: key.public_key(), ..Genesis::clone(&ledger.genesis) };
    files::write_json(&path.join("genesis.json"), &genesis).unwrap();
    files::write_key(&path.join("operator.key"), &key).unwrap();
    fs::write(path.join("list.json"), "[]").unwrap();
    fs::write(path.join("list.json.tmp"), "[{").unwrap();
    symlink("list.json", path.join("link")).unwrap();
    let arguments =
        "certificate revoke --genesis genesis.json --key operator.key --id 7 --list link";
    run_command(create_command(arguments).current_dir(path)).unwrap();
    let [revocation]: [Revocation; 1] = files::read_json(&path.join("list.json")).unwrap();
    assert_eq!(revocation.verify(&genesis.to_era_table()), Ok(MirrorId(7)));
}

#[test]
fn no_certificate_is_issued_for_the_number_of_the_archive() {
    let (directory, ledger) = (TempDir::new().unwrap(), TestLedger::new(1, 1, 2));
    let (key, path) = (SecretKey::generate(), directory.path());
    let genesis = Genesis { operator_key: key.public_key(), ..Genesis::clone(&ledger.genesis) };
    files::write_json(&path.join("genesis.json"), &genesis).unwrap();
    files::write_key(&path.join("operator.key"), &key).unwrap();
    let issue_certificate = |id: u32| {
        let arguments = format!(
            "certificate issue --genesis genesis.json --key operator.key --id {id} --public-key {} --output {id}.json",
            key.public_key()
        );
        run_command(create_command(&arguments).current_dir(path))
    };
    issue_certificate(u32::MAX - 1).unwrap();
    assert!(issue_certificate(u32::MAX).unwrap_err().contains("--id 4294967295 is reserved"));
    assert!(!path.join("4294967295.json").exists());
}

#[test]
fn genesis_is_not_written_beside_existing_accounts() {
    let (directory, ledger) = (TempDir::new().unwrap(), TestLedger::new(1, 1, 2));
    fs::write(directory.path().join("accounts.bin"), "other").unwrap();
    files::write_genesis(directory.path(), &ledger.genesis, &ledger.create_accounts()).unwrap_err();
    assert!(!directory.path().join("genesis.json").exists());
}

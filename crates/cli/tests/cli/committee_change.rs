//! `era`, on node processes.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use quorumsync_client::{Client, Receipt, api::Consistency};
use quorumsync_node::{Settings, StorageSettings, files};
use quorumsync_types::{testing::TestLedger, *};
use rustix::process::Signal;

use crate::{
    fixture::*,
    processes::NodeProcesses,
    released_data::{PRUNED_MIRROR, extract_archive},
};

fn to_node(index: u16) -> NodeId {
    AuthorityIndex(index).into()
}

/// Runs the commands in a directory of their own, so that no node reads their `eras.json`.
pub struct Operator {
    pub processes: NodeProcesses,
    directory: PathBuf,
    members: Vec<u16>,
    change_count: usize,
}

impl Operator {
    pub fn new(processes: NodeProcesses) -> Self {
        let members =
            processes.layout.ledger().eras.get_committee().indexes().map(|it| it.0).collect();
        let directory = processes.directory.path().join("operator");
        let operator = Self { processes, directory, members, change_count: 0 };
        operator.forget_eras();
        operator
    }

    pub fn create(authority_count: u16, mirrors: &[NodeId]) -> Self {
        let mirrors =
            Vec::from_iter(mirrors.iter().map(|&node| (node, StorageSettings::default())));
        Self::new(NodeProcesses::create(TestLedger::new(3, authority_count, 10), &mirrors))
    }

    pub async fn start_nodes(&mut self) {
        let (nodes, authorities) = (self.processes.list_nodes(), self.processes.list_authorities());
        self.processes.start_nodes(&nodes);
        self.processes.wait_until_active(&authorities).await;
    }

    /// Follows the runbook for a cluster whose directories were all copied.
    async fn unfence_authorities(&mut self) {
        let (nodes, mut checkpoint) = (self.processes.list_nodes(), CheckpointNumber::GENESIS);
        self.processes.start_nodes(&nodes);
        for url in self.processes.urls.values() {
            checkpoint = checkpoint.max(wait_for_status(url, |_| true).await.sync.verified_through);
        }
        for url in self.processes.urls.values() {
            wait_for_status(url, |status| status.stored_through >= checkpoint).await;
        }
        let reply = self.processes.connect_to(to_node(0)).get_checkpoint(checkpoint).await;
        let options = format!("--checkpoint {checkpoint} --digest {}", reply.unwrap().digest);
        self.processes.kill_nodes(&nodes).await;
        for index in 0..3 {
            let arguments =
                format!("unfence --settings ../authority-{index}/settings.toml {options}");
            self.run_command(&arguments).unwrap();
        }
    }

    /// Leaves only the genesis files.
    fn forget_eras(&self) {
        let _ = fs::remove_dir_all(&self.directory);
        fs::create_dir(&self.directory).unwrap();
        for name in ["genesis.json", "accounts.bin"] {
            fs::copy(self.directory.with_file_name(name), self.directory.join(name)).unwrap();
        }
    }

    pub fn run_command(&self, arguments: &str) -> Result<String, String> {
        let urls = self.members.iter().map(|&index| self.processes.urls[&to_node(index)].as_str());
        let mut command = create_command(arguments);
        command
            .current_dir(&self.directory)
            .env("QUORUMSYNC_GENESIS", "genesis.json")
            .env("QUORUMSYNC_AUTHORITIES", Vec::from_iter(urls).join(","))
            .envs(self.processes.urls.get(&MIRROR).map(|url| ("QUORUMSYNC_MIRROR", url.as_str())));
        run_command(&mut command)
    }

    fn load_settings(&self, node: NodeId) -> Settings {
        Settings::load(&self.processes.layout.get_settings_path(node)).unwrap()
    }

    fn save_settings(&self, node: NodeId, settings: &Settings) {
        let path = self.processes.layout.get_settings_path(node);
        fs::write(path, toml::to_string(settings).unwrap()).unwrap();
    }

    /// Writes the files of a further authority, and returns its `KEY@HOST:PORT`.
    fn create_authority(&mut self, index: u16) -> String {
        let (node, new) = (to_node(index), self.processes.ports.create_settings().unwrap());
        let directory = self.processes.layout.get_node_directory(node);
        let key = self.processes.layout.ledger().derive_authority_key(AuthorityIndex(index));
        fs::create_dir(&directory).unwrap();
        files::write_key(&directory.join("node.key"), &key).unwrap();
        let Settings { genesis, accounts, authority_addresses, .. } =
            self.load_settings(to_node(0));
        self.processes.urls.insert(node, format!("http://{}", new.http_address).parse().unwrap());
        let joiner = format!("{}@{}", key.public_key(), new.peer_address);
        self.save_settings(node, &Settings { genesis, accounts, authority_addresses, ..new });
        joiner
    }

    fn start_new_authority(&mut self, index: u16) {
        self.run_command(&format!("init --settings ../authority-{index}/settings.toml")).unwrap();
        self.processes.start_nodes(&[to_node(index)]);
    }

    /// Returns the name of the change file, and the output.
    pub fn propose_change(&mut self, options: &str) -> Result<(String, String), String> {
        self.change_count += 1;
        let name = format!("change-{}.json", self.change_count);
        let mut arguments = format!("era propose --output {name} {options}");
        if !self.directory.join("eras.json").exists() {
            let addresses = self.load_settings(to_node(0)).authority_addresses;
            arguments += &format!(" --addresses {}", addresses.join(","));
        }
        Ok((name, self.run_command(&arguments)?))
    }

    pub fn approve_change(&self, name: &str, index: u16) -> Result<String, String> {
        self.run_command(&format!("era approve {name} --key ../authority-{index}/node.key"))
    }

    pub fn change_era(&mut self, options: &str, joiners: &[u16]) -> String {
        let (name, _) = self.propose_change(options).unwrap();
        for &index in self.members.iter().chain(joiners) {
            self.approve_change(&name, index).unwrap();
        }
        self.run_command(&format!("era submit {name} --timeout 2min")).unwrap()
    }

    fn replace_authority(&mut self, leaver: u16, index: u16) {
        let joiner = self.create_authority(index);
        self.change_era(&format!("--add-standby {joiner}"), &[index]);
        self.start_new_authority(index);
        self.change_era(&format!("--replace {leaver}={index}"), &[]);
        self.members.retain(|&member| member != leaver);
        self.members.push(index);
    }

    /// Starts the rules that allow it, and replaces the key of account 3. Returns the last checkpoint.
    async fn rotate_account_key(&mut self) -> CheckpointNumber {
        let old_key = self.processes.layout.ledger().get_account_key(AccountId(3)).clone();
        files::write_key(&self.directory.join("old.key"), &old_key).unwrap();
        self.run_command("key generate new.key").unwrap();
        let rotation = "submit --key old.key --from 3 --rotate-key new.key";
        let error = self.run_command(rotation).unwrap_err();
        assert!(error.contains("needs rules version 2, but this era has version 1"), "{error}");
        self.change_era("--rules-version 2", &[]);
        for name in ["saved", "unsent"] {
            let arguments =
                format!("sign --key old.key --from 3 --to 2 --amount 1 --output {name}.json");
            self.run_command(&arguments).unwrap();
        }
        let receipt = self.run_command("submit --signed saved.json").unwrap();
        self.run_command(rotation).unwrap();
        assert_eq!(self.run_command("submit --signed saved.json").unwrap(), receipt);
        let error = self.run_command("submit --signed unsent.json").unwrap_err();
        assert!(error.contains("payer 3 has rotated its key"), "{error}");
        self.run_command("submit --key new.key --from 3 --to 2 --amount 1").unwrap();
        self.save_transfer(2).await.checkpoint
    }

    /// Submits with a client that has only genesis.
    async fn save_transfer(&self, nonce: u64) -> Receipt {
        let ledger = self.processes.layout.ledger();
        let urls = self.members.iter().map(|&index| self.processes.urls[&to_node(index)].clone());
        let update = ledger.sign_update(create_update_id(1, nonce), create_transfer(2, 1), b"");
        let client = Client::new(&ledger.genesis, urls.collect()).unwrap();
        client.submit(&[update]).await.remove(0).unwrap()
    }

    /// Returns the eras that a client with only genesis has after a verified `current` read.
    pub async fn read_current(&self, mirror: NodeId, at_least: CheckpointNumber) -> EraTable {
        wait_until_ready(&self.processes.urls[&mirror]).await;
        let eras = self.processes.layout.ledger().genesis.to_era_table();
        let node = self.processes.connect_to(mirror);
        let read_balance =
            || node.get_verified_balances(&[AccountId(2)], Consistency::Current, &eras);
        assert!(retry_while_behind(read_balance).await.context.checkpoint >= at_least);
        eras
    }
}

/// With `is_anchored`, the release's signing states show that the extracted files are copies.
async fn replace_authority_of_release(archive: &str, account_count: u64, is_anchored: bool) {
    let storage = StorageSettings { index_run_kib: 128, ..StorageSettings::default() };
    let mirrors = [MIRROR, PRUNED_MIRROR].map(|node| (node, storage.clone()));
    let processes = NodeProcesses::create(TestLedger::new(9, 4, account_count), &mirrors);
    extract_archive(archive, &processes);
    let mut operator = Operator::new(processes);
    if is_anchored {
        operator.unfence_authorities().await;
    }
    operator.start_nodes().await;
    let old_receipt = operator.save_transfer(0).await;
    operator.replace_authority(0, 4);
    let rotated_at = operator.rotate_account_key().await;
    // The joiner's vote is needed from here on.
    operator.processes.kill_nodes(&[to_node(0), to_node(1)]).await;
    let checkpoint = operator.save_transfer(1).await.checkpoint;
    for mirror in [MIRROR, PRUNED_MIRROR] {
        let eras = operator.read_current(mirror, checkpoint).await;
        assert_eq!(eras.get_current().number(), EraNumber(3));
        assert_eq!(old_receipt.proof.verify(&eras).unwrap().0.era, EraNumber::GENESIS);
    }
    let key = operator.run_command("key public new.key").unwrap();
    operator.forget_eras();
    operator.run_command(&format!("verify ../{MIRROR}/data --through {checkpoint}")).unwrap();
    let url = &operator.processes.urls[&PRUNED_MIRROR];
    let accounts =
        operator.run_command(&format!("export accounts {url} --as-of {rotated_at}")).unwrap();
    assert!(accounts.lines().nth(4).unwrap().ends_with(key.trim()), "{accounts:.500}");
    let arguments = format!(
        "export statement {url} --account 3 --from {} --through {rotated_at}",
        old_receipt.checkpoint
    );
    assert!(operator.run_command(&arguments).unwrap().contains("\nrotate_key,"));
}

#[tokio::test]
async fn ledger_of_release_ab818bb_replaces_an_authority() {
    replace_authority_of_release("0.1.0", 74, false).await;
}

#[tokio::test]
async fn ledger_of_release_c4975ef_replaces_an_authority() {
    replace_authority_of_release("legacy-root", 2_047, false).await;
}

#[tokio::test]
async fn ledger_of_release_c8a83d6_replaces_an_authority() {
    replace_authority_of_release("c8a83d6", 74, true).await;
}

#[tokio::test]
async fn stopped_mirrors_and_new_clients_follow_a_replaced_committee() {
    let mut operator = Operator::create(1, &[MIRROR, NEW_MIRROR]);
    operator.processes.initialize_nodes();
    operator.start_nodes().await;
    let old_receipt = operator.save_transfer(0).await;
    let key = operator.processes.layout.ledger().get_account_key(AccountId(3)).clone();
    files::write_key(&operator.directory.join("payer.key"), &key).unwrap();
    operator
        .run_command("sign --key payer.key --from 3 --to 4 --amount 1 --output signed.json")
        .unwrap();
    let printed_receipt = operator.run_command("submit --signed signed.json").unwrap();
    operator.processes.kill_nodes(&[MIRROR, NEW_MIRROR]).await;
    operator.replace_authority(0, 1);
    assert_eq!(operator.run_command("submit --signed signed.json").unwrap(), printed_receipt);
    let trusted = operator.run_command("submit --signed signed.json --trust-closed-eras");
    assert_eq!(trusted.unwrap(), printed_receipt);
    let checkpoint = operator.save_transfer(1).await.checkpoint;

    // The retired authority is the only node that this mirror knows.
    operator.processes.start_nodes(&[MIRROR]);
    operator.read_current(MIRROR, checkpoint).await;
    operator.processes.kill_nodes(&[to_node(0), MIRROR]).await;
    operator.processes.start_nodes(&[MIRROR, NEW_MIRROR]);
    operator.read_current(MIRROR, checkpoint).await;
    let status = wait_for_status(&operator.processes.urls[&NEW_MIRROR], |_| true).await;
    assert_eq!((status.era.unwrap().number, status.watermark), (EraNumber::GENESIS, None));
    let era_path = operator.directory.join("eras.json");
    fs::copy(&era_path, operator.directory.with_file_name("eras.json")).unwrap();
    operator.processes.signal_nodes(&[NEW_MIRROR], Signal::HUP);
    operator.read_current(NEW_MIRROR, checkpoint).await;

    operator.forget_eras();
    let output = operator
        .run_command(&format!("update {} --verify --at-least {checkpoint}", old_receipt.id));
    assert!(output.unwrap().contains("(verified): applied"));
    assert!(operator.run_command("era show").unwrap().starts_with("era 2 "));
    let url = operator.processes.urls[&MIRROR].to_string();
    operator.forget_eras();
    let arguments = format!("export statement {url} --account 1 --through {checkpoint} --proof");
    let statement = operator.run_command(&arguments).unwrap();
    operator.forget_eras();
    fs::write(operator.directory.join("statement.jsonl"), statement).unwrap();
    let error = operator.run_command("verify statement.jsonl").unwrap_err();
    assert!(error.contains("unconfirmed: checkpoint"), "{error}");
    for source in [
        "statement.jsonl --trust-closed-eras",
        &format!("{url} --proof-file statement.jsonl"),
        "../authority-1/data --proof-file statement.jsonl",
        "../authority-1/data",
        &format!("{url} --through {checkpoint}"),
    ] {
        operator.run_command(&format!("verify {source}")).unwrap();
    }

    // A stream's file holds no eras, so each kind of source has to supply them.
    let arguments =
        format!("stream --from {} --through {checkpoint} --verify", old_receipt.checkpoint);
    let lines = operator.run_command(&arguments).unwrap();
    fs::write(operator.directory.join("stream.jsonl"), lines).unwrap();
    let output = operator.run_command("verify stream.jsonl").unwrap();
    assert!(output.contains("assumed: no leak of a quorum's keys of era 2,"), "{output}");
    fs::remove_file(operator.directory.join("eras.json")).unwrap();
    let authority_url = operator.processes.urls[&to_node(1)].to_string();
    for source in [&url, &authority_url, "../authority-1/data"] {
        let output = operator.run_command(&format!("verify {source} --proof-file stream.jsonl"));
        assert!(output.unwrap().contains("assumed: no leak of a quorum's keys of era 0,"));
    }
    operator.run_command(&format!("verify {authority_url} --proof-file statement.jsonl")).unwrap();
}

#[tokio::test]
async fn new_standby_retries_unreachable_authorities_and_names_them() {
    let mut operator = Operator::create(1, &[]);
    operator.processes.initialize_nodes();
    operator.start_nodes().await;
    let joiner = operator.create_authority(1);
    operator.change_era(&format!("--add-standby {joiner}"), &[1]);
    operator.processes.kill_nodes(&[to_node(0)]).await;
    let started_at = Instant::now();
    let error = operator.run_command("init --settings ../authority-1/settings.toml").unwrap_err();
    assert!(started_at.elapsed() >= Duration::from_secs(5));
    let address = operator.load_settings(to_node(0)).peer_address.to_string();
    assert!(error.contains("cannot fetch later eras") && error.contains(&address), "{error}");
}

#[tokio::test]
async fn authorities_move_and_rotate_their_keys_in_place() {
    let mut operator = Operator::create(4, &[MIRROR]);
    operator.processes.initialize_nodes();
    operator.start_nodes().await;
    let peer_address = operator.processes.ports.reserve_address().unwrap();
    operator.change_era(&format!("--move 1={peer_address}"), &[]);
    operator.processes.kill_nodes(&[to_node(1)]).await;
    operator.save_settings(
        to_node(1),
        &Settings { peer_address, ..operator.load_settings(to_node(1)) },
    );
    operator.processes.start_nodes(&[to_node(1)]);

    let joiner = operator.create_authority(4);
    operator.change_era(&format!("--rotate-key 2={}", joiner.split('@').next().unwrap()), &[4]);
    operator.processes.kill_nodes(&[to_node(2)]).await;
    let key = operator.load_settings(to_node(4)).key;
    operator.save_settings(to_node(2), &Settings { key, ..operator.load_settings(to_node(2)) });
    operator.processes.start_nodes(&[to_node(2)]);
    wait_until_ready(&operator.processes.urls[&to_node(2)]).await;

    // Both are now needed for a quorum, and the mirror must reach them at their new identities.
    operator.processes.kill_nodes(&[to_node(3)]).await;
    let checkpoint = operator.save_transfer(0).await.checkpoint;
    operator.read_current(MIRROR, checkpoint).await;
    let urls = [0, 1, 2, 3].map(|index| operator.processes.urls[&to_node(index)].to_string());
    let arguments = format!("status {} paris-3={}", urls[..3].join(" "), urls[3]);
    let output = create_command(&arguments).output().unwrap();
    let output = String::from_utf8(output.stdout).unwrap();
    for expected in [
        "era 2: members 4, standbys 0, quorum 3, ready ",
        "members without a reply: authority-3\n",
        &format!("\nparis-3 at {}: ", urls[3]),
        "/3 members and 0/0 mirrors ready\n",
        concat!("versions: ", env!("CARGO_PKG_VERSION"), " (3)\n"),
    ] {
        assert!(output.contains(expected), "{output}");
    }
}

#[tokio::test]
async fn mirror_reports_that_the_operator_key_of_its_certificate_is_retired() {
    let mut operator = Operator::create(1, &[MIRROR]);
    operator.processes.initialize_nodes();
    operator.start_nodes().await;
    let key = operator.run_command("key generate new.key").unwrap();
    operator.change_era(&format!("--operator-keys {}", key.trim()), &[]);
    let expected = "the operator key that signed it is retired in era 1";
    wait_for_status(&operator.processes.urls[&MIRROR], |status| {
        status.warnings.iter().any(|detail| detail.contains(expected))
    })
    .await;
    operator.processes.kill_nodes(&[MIRROR]).await;
    let error = operator.run_command(&format!("mirror --settings ../{MIRROR}/settings.toml"));
    assert!(error.unwrap_err().contains(expected));
}

#[tokio::test]
async fn hung_member_is_removed_and_a_closed_era_refuses_a_change() {
    let mut operator = Operator::create(4, &[]);
    operator.processes.initialize_nodes();
    operator.start_nodes().await;
    let (stale, _) = operator.propose_change("--stream-rate 5").unwrap();
    (0..3).for_each(|index| drop(operator.approve_change(&stale, index).unwrap()));
    operator.processes.signal_nodes(&[to_node(3)], Signal::STOP);
    let (name, _) = operator.propose_change("--remove 3").unwrap();
    (0..3).for_each(|index| {
        drop(operator.approve_change(&format!("{name} --supersede"), index).unwrap())
    });
    let output = operator.run_command(&format!("era submit {name}")).unwrap();
    assert!(output.contains("members: 3, f: 0, quorum: 3"), "{output}");
    fs::remove_file(operator.directory.join("eras.json")).unwrap();
    let error = operator.run_command(&format!("era submit {stale}")).unwrap_err();
    assert!(error.contains("another change has begun era 1"), "{error}");
}

#[test]
fn offline_commands_refuse_unsafe_and_mistyped_changes() {
    let mut operator = Operator::create(4, &[]);
    let joiners = [4, 5, 6].map(|index| operator.create_authority(index));
    let old_key = operator.processes.layout.ledger().genesis.authority_keys[0];
    for (options, expected) in [
        ("--remove 7".to_owned(), "--remove: 7 is neither a member nor a standby"),
        ("--promote 1".to_owned(), "authority 1 is not a standby"),
        ("--remove 0,1,2,3".to_owned(), "0 members"),
        ("--move 1=example".to_owned(), "\"example\" is not host:port"),
        ("--move 1=0.0.0.0:7400".to_owned(), "peers cannot dial \"0.0.0.0:7400\""),
        ("--move 1=[::]:7400".to_owned(), "peers cannot dial"),
        ("--move 1=example:0".to_owned(), "peers cannot dial"),
        ("--move 1=first:1 --move 1=second:1".to_owned(), "--move: 1 occurs twice"),
        (format!("--operator-keys {old_key},{old_key}"), "occurs twice"),
        ("--stream-rate 0".to_owned(), "stream_rate: 0 is outside"),
        ("--valid-for 8days".to_owned(), "expires_at_ms"),
        ("--ready-count 2".to_owned(), "--ready-count 2 is outside 3 to 4"),
        (format!("--rotate-key 0={old_key}"), "was already authority 0"),
        (format!("--add {}", joiners.join(" --add ")), "only 4 members of the next era can run"),
    ] {
        let error = operator.propose_change(&options).unwrap_err();
        assert!(error.contains(expected), "{options}: {error}");
    }
    let (first, output) = operator.propose_change("--remove 3").unwrap();
    assert!(output.contains("warning: the ledger will tolerate 0 faulty"), "{output}");
    let error = operator.approve_change(&first, 4).unwrap_err();
    assert!(error.contains("is neither a member of era 0 nor added"), "{error}");
    for (index, is_complete) in [(0, false), (0, false), (1, false), (2, true)] {
        let output = operator.approve_change(&first, index).unwrap();
        assert_eq!(output.contains("ready to submit"), is_complete, "{output}");
    }
    let mut altered: ApprovedEraChange =
        files::read_json(&operator.directory.join(&first)).unwrap();
    altered.change.next.stream_rate += 1;
    altered.approvals.truncate(1);
    files::write_json(&operator.directory.join("altered.json"), &altered).unwrap();
    for result in
        [operator.run_command("era show altered.json"), operator.approve_change("altered.json", 3)]
    {
        assert!(result.unwrap_err().contains("authority 0 has not signed this change"));
    }
    let (second, _) = operator.propose_change("--remove 2").unwrap();
    let error = operator.approve_change(&second, 0).unwrap_err();
    assert!(error.contains("has approved another change of the same era"), "{error}");
    operator.approve_change(&format!("{second} --supersede"), 0).unwrap();
    let error = operator.run_command(&format!("era submit {first} {second}")).unwrap_err();
    assert!(error.contains("it holds another change"), "{error}");
}

//! Peer connections between real processes: their limits, and what status says when they fail.

use std::{fs, net::SocketAddr, process::Command, thread::available_parallelism};

use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::{NodeClient, Url, api::Consistency};
use quorumsync_node::{Settings, files, raise_open_file_limit};
use quorumsync_types::{testing::TestLedger, *};
use tempfile::TempDir;
use tokio::net::{TcpSocket, TcpStream};

use crate::fixture::{
    AUTHORITY, MIRROR, create_node_command, initialize_nodes, retry_while_behind, run_command,
    wait_for_problem, wait_for_status, wait_until_ready,
};
use crate::scripted_peers::send_repeatedly;

/// The files of one authority and one mirror.
struct NodePair {
    layout: Layout,
    authority_url: Url,
    mirror_url: Url,
    ports: ReservedPorts,
    directory: TempDir,
}

impl NodePair {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let layout = Layout::create(directory.path(), TestLedger::new(5, 1, 100)).unwrap();
        let ([authority_url, mirror_url], ports) =
            initialize_nodes(&layout, [AUTHORITY, MIRROR].map(|node| (node, Default::default())));
        Self { layout, authority_url, mirror_url, ports, directory }
    }

    fn load_settings(&self, node: NodeId) -> Settings {
        Settings::load(&self.layout.get_settings_path(node)).unwrap()
    }

    fn create_limited_command(&self, open_file_limit: usize) -> Command {
        let node = create_node_command(&self.layout, AUTHORITY).into_std();
        let mut command = Command::new("sh");
        command.args(["-c", &format!(r#"ulimit -n {open_file_limit} && exec "$0" "$@""#)]);
        command.arg(node.get_program()).args(node.get_args());
        command
    }
}

/// Waits until the mirror at `url` is current, and then until it has stored further checkpoints.
async fn wait_for_progress(url: &Url) {
    wait_until_ready(url).await;
    let mirror = NodeClient::new(url.clone()).unwrap();
    let expected = CheckpointNumber(mirror.get_status().await.unwrap().stored_through.0 + 4);
    retry_while_behind(|| mirror.get_balance(AccountId(1), Consistency::AtLeast(expected))).await;
}

/// Each connection has its own source address, so no limit per client applies.
async fn open_idle_connections(address: SocketAddr, count: u16) -> Vec<TcpStream> {
    let mut streams = Vec::new();
    for [high, low] in (0..count).map(u16::to_be_bytes) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 2, high, low], 0).into()).unwrap();
        streams.push(socket.connect(address).await.unwrap());
    }
    streams
}

#[tokio::test]
async fn idle_connections_beyond_the_open_file_limit_stop_neither_the_ledger_nor_a_new_peer() {
    raise_open_file_limit();
    let pair = NodePair::new();
    let mut command = tokio::process::Command::from(pair.create_limited_command(1024));
    let mut authority = command.kill_on_drop(true).spawn().unwrap();
    wait_until_ready(&pair.authority_url).await;
    let settings = pair.load_settings(AUTHORITY);
    let _clients = open_idle_connections(settings.http_address, 1100).await;
    let _peers = open_idle_connections(settings.peer_address, 1100).await;

    let _mirror = create_node_command(&pair.layout, MIRROR).spawn().unwrap();
    tokio::select! {
        () = wait_for_progress(&pair.mirror_url) => {}
        status = authority.wait() => panic!("the authority exited with {status:?}"),
    }
}

#[tokio::test]
async fn ready_authority_reports_that_mirrors_exceed_their_descriptors() {
    let (pair, core_count) = (NodePair::new(), available_parallelism().unwrap().get());
    let min_open_file_limit = 256 + 8 * core_count + 10;
    let command = pair.create_limited_command(min_open_file_limit);
    let _authority = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
    wait_until_ready(&pair.authority_url).await;
    let mirrors: Vec<_> = (0..32).map(|id| MirrorId(id).into()).collect();
    let check_status = async {
        wait_for_problem(&pair.authority_url, ProblemKind::ConnectionLimit).await;
        wait_until_ready(&pair.authority_url).await;
    };
    tokio::select! {
        () = check_status => {}
        never = send_repeatedly(&pair.layout, &mirrors, Message::Probe { nonce: 0 }) => never,
    }
}

#[test]
fn open_file_limit_below_the_reserves_is_refused_at_the_start() {
    let error = run_command(&mut NodePair::new().create_limited_command(200)).unwrap_err();
    assert!(error.contains("the limit on open files is 200, but this node needs"), "{error}");
}

#[tokio::test]
async fn second_process_of_a_mirror_names_the_cause_and_takes_over_only_when_the_first_stops() {
    let mut pair = NodePair::new();
    let [_authority, mut first] =
        [AUTHORITY, MIRROR].map(|node| create_node_command(&pair.layout, node).spawn().unwrap());
    wait_until_ready(&pair.mirror_url).await;

    let layout =
        Layout::create(&pair.directory.path().join("copy"), pair.layout.ledger().clone()).unwrap();
    let authority_addresses = pair.load_settings(MIRROR).authority_addresses;
    let settings = Settings { authority_addresses, ..pair.ports.create_settings().unwrap() };
    let second_url: Url = format!("http://{}", settings.http_address).parse().unwrap();
    layout.write_node(MIRROR, settings).unwrap();
    let _second = create_node_command(&layout, MIRROR).spawn().unwrap();
    let detail = wait_for_problem(&second_url, ProblemKind::DuplicateIdentity).await;
    assert!(
        detail.starts_with("authority-0: ") && detail.contains("same mirror certificate"),
        "{detail}"
    );
    wait_for_progress(&pair.mirror_url).await;
    assert_eq!(wait_for_status(&second_url, |_| true).await.watermark, None);

    first.kill().await.unwrap();
    wait_for_progress(&second_url).await;
    wait_for_status(&second_url, |status| !status.has_problem(ProblemKind::DuplicateIdentity))
        .await;
}

#[tokio::test]
async fn mirror_names_an_unreachable_authority_and_then_its_own_revocation() {
    let pair = NodePair::new();
    let _mirror = create_node_command(&pair.layout, MIRROR).spawn().unwrap();
    let mut settings = pair.load_settings(AUTHORITY);
    let detail = wait_for_problem(&pair.mirror_url, ProblemKind::AuthorityUnreachable).await;
    assert!(detail.starts_with("authority-0: Connection refused"), "{detail}");
    assert!(detail.contains(&settings.peer_address.to_string()), "{detail}");

    let ledger = pair.layout.ledger();
    let revocation =
        Revocation::issue(MirrorId(0), &ledger.derive_operator_key(), ledger.eras.ledger_id());
    let list_path = settings.revocations.insert(pair.directory.path().join("revocations.json"));
    files::write_json(list_path, &[revocation]).unwrap();
    fs::write(pair.layout.get_settings_path(AUTHORITY), toml::to_string(&settings).unwrap())
        .unwrap();
    let _authority = create_node_command(&pair.layout, AUTHORITY).spawn().unwrap();
    let detail = wait_for_problem(&pair.mirror_url, ProblemKind::ConnectionRejected).await;
    assert!(detail.starts_with("authority-0: ") && detail.contains("is revoked"), "{detail}");
}

//! A committee of real processes, with a proxy on each link.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use quorumsync::testnet::{Layout, ReservedPorts};
use quorumsync_client::{Client, NodeClient, Receipt, Url, api::StatusReply};
use quorumsync_node::Node;
use quorumsync_storage::Anchor;
use quorumsync_types::{testing::TestLedger, *};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tempfile::TempDir;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    process::Child,
    sync::watch,
    time::{sleep, timeout},
};

use crate::fixture::*;

/// Two authorities reach each other if one group holds both.
pub type Groups = Vec<Vec<u16>>;

pub struct ProxiedCommittee {
    processes: Vec<Option<Child>>,
    pub layout: Layout,
    urls: Vec<Url>,
    groups: watch::Sender<Groups>,
    _ports: ReservedPorts,
    _directory: TempDir,
}

async fn run_proxy(
    listener: TcpListener,
    target: SocketAddr,
    link: [u16; 2],
    groups: watch::Receiver<Groups>,
) {
    let is_cut = move |groups: &Groups| {
        !groups.iter().any(|group| link.iter().all(|index| group.contains(index)))
    };
    loop {
        let (mut inbound, mut groups) = (listener.accept().await.unwrap().0, groups.clone());
        tokio::spawn(async move {
            let forward_bytes = async {
                let mut outbound = TcpStream::connect(target).await?;
                inbound.set_nodelay(true).and(outbound.set_nodelay(true))?;
                copy_bidirectional(&mut inbound, &mut outbound).await
            };
            tokio::select! {
                biased;
                _ = async { groups.wait_for(is_cut).await.is_ok() } => {}
                _ = forward_bytes => {}
            }
        });
    }
}

/// As in a block-level copy, the anchor keeps its identity, so a restore raises no fence.
fn copy_directory(source: &Path, destination: &Path) {
    run_command(Command::new("cp").arg("-a").args([source, destination])).unwrap();
    for entry in fs::read_dir(destination.join("signing")).unwrap().map(Result::unwrap) {
        if entry.path().extension() == Some(Anchor::EXTENSION.as_ref()) {
            fs::remove_file(entry.path()).unwrap();
            fs::hard_link(source.join("signing").join(entry.file_name()), entry.path()).unwrap();
        }
    }
}

impl ProxiedCommittee {
    pub async fn start(authority_count: u16) -> Self {
        let (directory, mut ports) = (TempDir::new().unwrap(), ReservedPorts::default());
        let layout =
            Layout::create(directory.path(), TestLedger::new(5, authority_count, 4)).unwrap();
        let indexes: Vec<_> = (0..authority_count).collect();
        let settings: Vec<_> = indexes.iter().map(|_| ports.create_settings().unwrap()).collect();
        let groups = watch::Sender::new(vec![indexes.clone()]);
        for (index, mut own) in (0..).zip(settings.clone()) {
            for (peer_index, peer) in (0..).zip(&settings) {
                let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
                own.authority_addresses.push(listener.local_addr().unwrap().to_string());
                let link = [index, peer_index];
                tokio::spawn(run_proxy(listener, peer.peer_address, link, groups.subscribe()));
            }
            let path = layout.write_node(AuthorityIndex(index).into(), own).unwrap();
            Node::load(&path).unwrap().initialize_in_new_ledger().unwrap();
        }
        let urls = settings.iter().map(|node| format!("http://{}", node.http_address));
        let mut eras = Self {
            processes: indexes.iter().map(|_| None).collect(),
            layout,
            urls: urls.map(|url| url.parse().unwrap()).collect(),
            groups,
            _ports: ports,
            _directory: directory,
        };
        eras.start_authorities(&indexes);
        eras.wait_until_ready(&indexes).await;
        eras
    }

    pub fn start_authorities(&mut self, indexes: &[u16]) {
        for &index in indexes {
            let mut command = create_node_command(&self.layout, AuthorityIndex(index).into());
            self.processes[usize::from(index)] = Some(command.spawn().unwrap());
        }
    }

    pub async fn stop_authorities(&mut self, indexes: &[u16]) {
        for &index in indexes {
            self.processes[usize::from(index)].take().unwrap().kill().await.unwrap();
        }
    }

    /// Pauses the running authority, so that the copy is that of one instant.
    pub fn back_up_disk(&self, index: u16) {
        let process = self.processes[usize::from(index)].as_ref().unwrap();
        let pid = Pid::from_raw(process.id().unwrap() as i32).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
        waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        let data_directory = self.get_data_directory(index);
        copy_directory(&data_directory, &data_directory.with_file_name("backup"));
        kill_process(pid, Signal::CONT).unwrap();
    }

    pub fn restore_disk(&self, index: u16) {
        let data_directory = self.get_data_directory(index);
        fs::remove_dir_all(&data_directory).unwrap();
        copy_directory(&data_directory.with_file_name("backup"), &data_directory);
    }

    pub fn set_groups(&self, groups: Groups) {
        self.groups.send_replace(groups);
    }

    pub fn get_data_directory(&self, index: u16) -> PathBuf {
        self.layout.get_data_directory(AuthorityIndex(index).into())
    }

    pub fn connect_to(&self, index: u16) -> NodeClient {
        NodeClient::new(self.urls[usize::from(index)].clone()).unwrap()
    }

    pub async fn is_ready(&self, index: u16) -> bool {
        fetch_status_code(&self.urls[usize::from(index)], "readyz").await == Some(200)
    }

    pub async fn wait_until_ready(&self, indexes: &[u16]) {
        for &index in indexes {
            wait_until_ready(&self.urls[usize::from(index)]).await;
        }
    }

    pub async fn wait_for_status(
        &self,
        index: u16,
        is_expected: impl Fn(&StatusReply) -> bool,
    ) -> StatusReply {
        let client = self.connect_to(index);
        let poll_status = async {
            loop {
                match client.get_status().await {
                    Ok(status) if is_expected(&status) => return status,
                    _ => sleep(Duration::from_millis(5)).await,
                }
            }
        };
        timeout(TIMEOUT, poll_status).await.expect("the authority did not reach the status")
    }

    pub async fn wait_for_phase(&self, index: u16, phase: AuthorityPhase) -> StatusReply {
        self.wait_for_status(index, |status| status.authority.as_ref().unwrap().phase == phase)
            .await
    }

    /// Submits a new transfer to authority `index` alone.
    pub async fn submit_transfer(&self, index: u16) -> Receipt {
        let (ledger, url) = (self.layout.ledger(), self.urls[usize::from(index)].clone());
        let updates = [ledger.sign_update(create_update_id(1, 0), create_transfer(2, 1), b"")];
        let client = Client::new(&ledger.genesis, vec![url]).unwrap();
        let receipts = timeout(TIMEOUT, client.submit(&updates)).await;
        receipts.expect("the ledger is halted").remove(0).unwrap()
    }

    /// Waits until authority `index` has stored the checkpoint of `receipt`, and compares the two.
    /// Returns the checkpoint's cut.
    pub async fn assert_holds_receipt(&self, index: u16, receipt: &Receipt) -> Cut {
        self.wait_for_status(index, |status| status.stored_through >= receipt.checkpoint).await;
        let stored = self.connect_to(index).get_checkpoint(receipt.checkpoint).await.unwrap();
        assert_eq!(stored.digest, receipt.checkpoint_digest, "the ledger forked");
        stored.cut.decode_value().unwrap()
    }
}

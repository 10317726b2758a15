//! An archive on a real S3-compatible server, which listens on loopback.

use std::{fs, io::Write, net::SocketAddr, path::PathBuf, process::Stdio};

use quorumsync::testnet::ReservedPorts;
use quorumsync_node::{ArchiveSettings, files::create_file};
use quorumsync_types::{CheckpointNumber, ProblemKind};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::{
    archive::*,
    fixture::{AUTHORITY, MIRROR, wait_for_problem, wait_for_status},
    pruned_authorities,
};

/// SeaweedFS, which creates a bucket at the first write of an `Admin`.
struct Server {
    address: SocketAddr,
    arguments: Vec<String>,
    directory: TempDir,
    _ports: ReservedPorts,
}

impl Server {
    fn create() -> Self {
        let (directory, mut ports) = (TempDir::new().unwrap(), ReservedPorts::default());
        let identities =
            [("writer", vec!["Admin", "Read", "List", "Write"]), ("reader", vec!["Read", "List"])]
                .map(|(name, actions)| {
                    let credentials =
                        json!([{ "accessKey": name, "secretKey": format!("{name}-secret") }]);
                    json!({ "name": name, "credentials": credentials, "actions": actions })
                });
        fs::write(
            directory.path().join("s3.json"),
            json!({ "identities": identities }).to_string(),
        )
        .unwrap();
        let fixed = "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
            -master.volumeSizeLimitMB=64 -volume.max=64 -volume.minFreeSpace=0 -s3 -s3.config=s3.json \
            -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock";
        let mut arguments: Vec<_> = fixed.split(' ').map(String::from).collect();
        let [.., address] = ["master", "volume", "filer", "s3"].map(|service| {
            let [address, grpc_address] = [(); 2].map(|()| ports.reserve_address().unwrap());
            arguments.push(format!("-{service}.port={}", address.port()));
            arguments.push(format!("-{service}.port.grpc={}", grpc_address.port()));
            address
        });
        Self { address, arguments, directory, _ports: ports }
    }

    /// The server is killed when its process handle is dropped.
    fn start(&self) -> Child {
        let mut command = Command::new("weed");
        command.args(&self.arguments).current_dir(&self.directory).kill_on_drop(true);
        command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().expect("weed is not on PATH")
    }

    fn create_archive_settings(&self, url: &str) -> ArchiveSettings {
        ArchiveSettings {
            endpoint: Some(format!("http://{}", self.address)),
            credentials: Some(self.write_credentials("writer", "writer-secret")),
            ..create_archive_settings(url)
        }
    }

    fn write_credentials(&self, name: &str, secret: &str) -> PathBuf {
        let path = self.directory.path().join(secret);
        let text = format!("access_key_id = {name:?}\nsecret_access_key = {secret:?}\n");
        create_file(&path, 0o600, |file| file.write_all(text.as_bytes())).unwrap();
        path
    }
}

#[tokio::test]
#[ignore = "needs SeaweedFS, which `make test-s3` installs"]
async fn bucket_is_written_audited_and_resumed_after_an_outage() {
    let (server, mut processes) = (Server::create(), create_processes());
    let (endpoint, url) = (format!("http://{}", server.address), "s3://history/ledger/authority-0");
    let archive = server.create_archive_settings(url);
    for node in [AUTHORITY, MIRROR] {
        edit_settings(&processes, node, |settings| settings.archive = Some(archive.clone()));
    }
    processes.start_nodes(&[AUTHORITY]);
    let saved = processes.save_transfer(40).await;
    wait_for_problem(&processes.urls[&AUTHORITY], ProblemKind::ArchiveFailed).await;
    let process = server.start();
    let last = CheckpointNumber(saved.0 + 8);
    wait_until_archived(&processes, AUTHORITY, last).await;

    let format_source = |name, secret| {
        let credentials = server.write_credentials(name, secret);
        format!("{url} --endpoint {endpoint} --credentials {}", credentials.display())
    };
    let source = format_source("reader", "reader-secret");
    compare_audits(&processes, &source, last);
    let error =
        run_audit(&processes, &format!("verify {}", format_source("reader", "wrong"))).unwrap_err();
    assert!(error.contains("403") && !error.contains("damaged"), "{error}");

    processes.start_nodes(&[MIRROR]);
    let detail = wait_for_problem(&processes.urls[&MIRROR], ProblemKind::ArchiveFailed).await;
    assert!(detail.contains("belongs to authority-0"), "{detail}");

    let pid = Pid::from_raw(process.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let has_lag = |status: &quorumsync_client::api::StatusReply| {
        status.archive.as_ref().unwrap().lag_ms > Some(3_000)
    };
    let last = wait_for_status(&processes.urls[&AUTHORITY], has_lag).await.stored_through;
    processes.kill_nodes(&[AUTHORITY]).await;
    kill_process(pid, Signal::CONT).unwrap();
    processes.start_nodes(&[AUTHORITY]);
    wait_until_archived(&processes, AUTHORITY, last).await;
    compare_audits(&processes, &source, last);
}

#[tokio::test]
#[ignore = "needs SeaweedFS, which `make test-s3` installs"]
async fn pruned_authority_serves_a_new_mirror_from_its_bucket() {
    let (server, (mut processes, _)) = (Server::create(), pruned_authorities::create_processes(1));
    let (_process, archive) = (server.start(), server.create_archive_settings("s3://history"));
    edit_settings(&processes, AUTHORITY, |settings| settings.archive = Some(archive));
    processes.start_nodes(&[AUTHORITY]);
    processes.wait_until_active(&[AUTHORITY]).await;
    let saved = pruned_authorities::save_transfer(&processes).await;
    pruned_authorities::wait_until_pruned(&processes, &[AUTHORITY], saved.1).await;
    processes.start_nodes(&[MIRROR]);
    pruned_authorities::check_mirror_holds(&processes, &[saved]).await;
}

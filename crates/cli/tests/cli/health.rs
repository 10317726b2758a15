//! What status, `/readyz`, the metrics and the `status` command say about a halted or degraded node.

use std::fs;

use quorumsync_node::Settings;
use quorumsync_types::{testing::TestLedger, *};
use rustix::process::Signal;

use crate::{
    fixture::{
        AUTHORITY, MIRROR, compile_preload_library, wait_for_problem, wait_for_status,
        wait_until_ready,
    },
    processes::NodeProcesses,
    scripted_peers::send_repeatedly,
};

const AUTHORITIES: [NodeId; 4] = [
    AUTHORITY,
    NodeId::Authority(AuthorityIndex(1)),
    NodeId::Authority(AuthorityIndex(2)),
    NodeId::Authority(AuthorityIndex(3)),
];

fn create_processes() -> NodeProcesses {
    let mut processes =
        NodeProcesses::create(TestLedger::new(5, 4, 100), &[(MIRROR, Default::default())]);
    processes.preload_path =
        Some(compile_preload_library("disk_faults", processes.directory.path()));
    processes.initialize_nodes();
    processes
}

async fn start_processes() -> NodeProcesses {
    let mut processes = create_processes();
    processes.start_nodes(&processes.list_nodes());
    wait_until_all_ready(&processes).await;
    processes
}

async fn wait_until_all_ready(processes: &NodeProcesses) {
    for url in processes.urls.values() {
        wait_until_ready(url).await;
    }
}

#[tokio::test]
async fn ledger_that_silent_connections_halt_is_reported_until_it_resumes() {
    let processes = start_processes().await;
    processes.signal_nodes(&AUTHORITIES[2..], Signal::STOP);
    for url in [AUTHORITY, MIRROR].map(|node| &processes.urls[&node]) {
        wait_for_problem(url, ProblemKind::LedgerStalled).await;
        let detail = wait_for_problem(url, ProblemKind::AuthorityUnreachable).await;
        assert!(detail.starts_with("authority-2") || detail.starts_with("authority-3"), "{detail}");
    }
    processes.signal_nodes(&AUTHORITIES[2..], Signal::CONT);
    wait_until_all_ready(&processes).await;
}

/// The authorities still answer probes, so only the missing progress tells the mirror of the halt.
#[tokio::test]
async fn hung_disks_are_named_and_so_is_the_halt_that_they_cause() {
    let processes = start_processes().await;
    let get_directory = |node| processes.layout.get_node_directory(node);
    let faults = [
        (AUTHORITIES[3], get_directory(AUTHORITIES[3])),
        (AUTHORITIES[2], processes.layout.get_data_directory(AUTHORITIES[2]).join("pending")),
    ];
    for (node, directory) in &faults {
        // The ledger advances during the first fault.
        wait_until_ready(&processes.urls[&AUTHORITY]).await;
        fs::write(directory.join("hang-fsync"), "").unwrap();
        let detail = wait_for_problem(&processes.urls[node], ProblemKind::DiskHung).await;
        assert!(detail.starts_with(&format!("fsync of {}", directory.display())), "{detail}");
    }
    for node in [AUTHORITY, MIRROR] {
        wait_for_problem(&processes.urls[&node], ProblemKind::LedgerStalled).await;
    }
    for (_, directory) in faults {
        fs::remove_file(directory.join("hang-fsync")).unwrap();
    }
    wait_until_all_ready(&processes).await;

    fs::write(get_directory(MIRROR).join("hang-fsync"), "").unwrap();
    wait_for_problem(&processes.urls[&MIRROR], ProblemKind::DiskHung).await;
}

#[tokio::test]
async fn full_disk_is_named_until_it_has_space() {
    let processes = start_processes().await;
    let nodes = [AUTHORITY, MIRROR];
    let get_trigger_path = |node| processes.layout.get_node_directory(node).join("full-disk");
    nodes.into_iter().for_each(|node| fs::write(get_trigger_path(node), "").unwrap());
    for node in nodes {
        wait_for_problem(&processes.urls[&node], ProblemKind::DiskFull).await;
        fs::remove_file(get_trigger_path(node)).unwrap();
    }
    wait_until_all_ready(&processes).await;
}

#[tokio::test]
async fn nodes_with_slow_disks_name_them_and_are_ready() {
    let processes = start_processes().await;
    fs::write(processes.directory.path().join("slow-fsync"), "").unwrap();
    for url in processes.urls.values() {
        wait_for_problem(url, ProblemKind::DiskSlow).await;
        wait_for_status(url, |status| {
            status.has_problem(ProblemKind::DiskSlow) && status.is_ready()
        })
        .await;
    }
    wait_until_all_ready(&processes).await;
}

#[tokio::test]
async fn authorities_without_signing_state_report_their_fences_and_the_halt() {
    let mut processes = start_processes().await;
    processes.kill_nodes(&AUTHORITIES).await;
    for node in AUTHORITIES {
        fs::remove_dir_all(processes.layout.get_data_directory(node).join("signing")).unwrap();
    }
    processes.start_nodes(&AUTHORITIES);
    for url in processes.urls.values() {
        wait_for_problem(url, ProblemKind::LedgerStalled).await;
    }
    let detail = wait_for_problem(&processes.urls[&AUTHORITY], ProblemKind::NotVoting).await;
    assert!(detail.starts_with("fenced"), "{detail}");
}

#[tokio::test]
async fn ready_mirror_names_an_authority_that_is_unresolvable_or_has_moved() {
    let mut processes = create_processes();
    processes.start_nodes(&AUTHORITIES);
    let path = processes.layout.get_settings_path(MIRROR);
    let mut settings = Settings::load(&path).unwrap();
    for (address, kind, expected) in [
        // The resolver rejects an empty label without a query.
        ("authority..invalid:7400".into(), ProblemKind::AuthorityUnreachable, "cannot resolve"),
        (settings.authority_addresses[0].clone(), ProblemKind::ConnectionRejected, "authority-0"),
    ] {
        settings.authority_addresses[3] = address;
        fs::write(&path, toml::to_string(&settings).unwrap()).unwrap();
        processes.start_nodes(&[MIRROR]);
        wait_until_ready(&processes.urls[&MIRROR]).await;
        wait_for_problem(&processes.urls[&MIRROR], kind).await;
        let names_cause = |problem: &Problem| {
            let cause = problem.detail.strip_prefix("authority-3: ");
            problem.kind == kind && cause.is_some_and(|cause| cause.contains(expected))
        };
        wait_for_status(&processes.urls[&MIRROR], |status| status.problems.iter().any(names_cause))
            .await;
        processes.kill_nodes(&[MIRROR]).await;
    }
}

#[tokio::test]
async fn proven_offender_is_named_by_a_node_that_got_the_evidence_from_a_peer() {
    let mut processes = create_processes();
    let ledger = processes.layout.ledger();
    let votes = [0, 1].map(|byte| {
        let vote =
            CheckpointVote { number: CheckpointNumber(1), digest: CheckpointDigest([byte; 32]) };
        ledger.sign_as_authority(AuthorityIndex(3), vote)
    });
    let directory = processes.layout.get_data_directory(AUTHORITY).join("evidence");
    fs::create_dir_all(&directory).unwrap();
    let content = Evidence::ConflictingHeaders(votes).encode_file(ledger.eras.ledger_id());
    fs::write(directory.join("authority-3.evidence"), content).unwrap();
    processes.start_nodes(&processes.list_nodes());
    let detail = wait_for_problem(&processes.urls[&MIRROR], ProblemKind::ProvenOffender).await;
    assert_eq!(detail, "evidence against authority-3");
    wait_until_ready(&processes.urls[&MIRROR]).await;
}

#[tokio::test]
async fn ready_authority_names_the_sender_of_an_invalid_certificate() {
    let mut processes = create_processes();
    processes.start_nodes(&AUTHORITIES[..3]);
    let url = &processes.urls[&AUTHORITY];
    wait_until_ready(url).await;
    let round = Round { epoch: 1_000, view: 1 };
    let finalization = Finalization { round, digest: CutDigest([0; 32]), proof: "junk".into() };
    let message = Message::Authority(AuthorityMessage::Finalization(finalization));
    let detail = tokio::select! {
        detail = wait_for_problem(url, ProblemKind::InvalidMessages) => detail,
        never = send_repeatedly(&processes.layout, &AUTHORITIES[3..], message) => never,
    };
    assert_eq!(detail, "authority-3: finalization of view 1 does not verify");
    wait_until_ready(url).await;
}

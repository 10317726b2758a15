//! A stopped process is indistinguishable from a memory image, whose successor may have reported a
//! higher watermark.

use std::time::Duration;

use quorumsync_client::api::{Consistency, ErrorCode};
use quorumsync_types::{AccountId, CheckpointNumber, testing::TestLedger};
use rustix::process::Signal;

use crate::{
    fixture::{AUTHORITY, MIRROR, wait_until_ready},
    processes::NodeProcesses,
};

const PAUSE_DURATION: Duration = Duration::from_millis(1_500);

#[tokio::test]
async fn paused_mirror_has_no_watermark_until_a_new_probe_is_satisfied() {
    let ledger = TestLedger::new(5, 1, 100);
    let mut processes = NodeProcesses::create(ledger, &[(MIRROR, Default::default())]);
    processes.initialize_nodes();
    processes.start_nodes(&[AUTHORITY, MIRROR]);
    wait_until_ready(&processes.urls[&MIRROR]).await;
    let mirror = processes.connect_to(MIRROR);
    processes.kill_nodes(&[AUTHORITY]).await;

    processes.signal_nodes(&[MIRROR], Signal::STOP);
    tokio::time::sleep(PAUSE_DURATION).await;
    let consistencies = [
        Consistency::AtLeast(CheckpointNumber::GENESIS),
        Consistency::AsOf(CheckpointNumber::GENESIS),
        Consistency::Bounded(Duration::from_hours(1)),
    ];
    // These requests await the process, so its HTTP threads race with its sync task.
    let reads = consistencies.map(|consistency| mirror.get_balance(AccountId(1), consistency));
    let resume_mirror = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        processes.signal_nodes(&[MIRROR], Signal::CONT);
    };
    let (status, results, ()) =
        tokio::join!(mirror.get_status(), futures::future::join_all(reads), resume_mirror);
    assert_eq!(status.unwrap().watermark, None);
    for result in results {
        assert_eq!(result.unwrap_err().code(), Some(ErrorCode::Behind));
    }

    processes.start_nodes(&[AUTHORITY]);
    wait_until_ready(&processes.urls[&MIRROR]).await;
    assert!(mirror.get_status().await.unwrap().watermark.is_some());
}

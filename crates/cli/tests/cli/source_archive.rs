//! Mirrors that catch up from another node's archive.

use std::fs;

use quorumsync_client::{Client, api::*};
use quorumsync_node::ArchiveAddress;
use quorumsync_types::{testing::TestLedger, *};

use crate::{
    archive::{add_directory_archive, edit_settings, wait_until_archived},
    fixture::*,
    processes::NodeProcesses,
};

#[tokio::test]
async fn mirror_catches_up_from_an_archive_alone_and_gets_a_damaged_segment_from_a_peer() {
    let ledger = TestLedger::new(11, 1, 100);
    let mirrors = [MIRROR, NEW_MIRROR].map(|node| (node, Default::default()));
    let mut processes = NodeProcesses::create(ledger.clone(), &mirrors);
    let path = add_directory_archive(&processes, AUTHORITY);
    fs::create_dir(&path).unwrap();
    for node in [MIRROR, NEW_MIRROR] {
        let archive = ArchiveAddress { url: "../authority-0/archive".into(), ..Default::default() };
        edit_settings(&processes, node, |settings| settings.sync.archive = Some(archive));
    }
    processes.initialize_nodes();
    processes.start_nodes(&[AUTHORITY]);
    processes.wait_until_active(&[AUTHORITY]).await;
    let client = Client::new(&ledger.genesis, vec![processes.urls[&AUTHORITY].clone()]).unwrap();
    let updates = Vec::from_iter((0..100).map(|payer| {
        ledger.sign_update(create_update_id(payer, 0), create_transfer(2, 1), &[7; 3_500])
    }));
    let receipts = client.submit(&updates).await.into_iter();
    let saved = receipts.map(|receipt| receipt.unwrap().checkpoint).max().unwrap();
    let last = CheckpointNumber(saved.0 + 20);
    wait_until_archived(&processes, AUTHORITY, last).await;
    processes.kill_nodes(&[AUTHORITY]).await;

    processes.start_nodes(&[MIRROR]);
    let url = processes.urls[&MIRROR].clone();
    let status = wait_for_status(&url, |status| status.stored_through >= last).await;
    // An archive proves nothing about freshness.
    assert_eq!(status.watermark, None);
    assert!(status.source_archive.unwrap().counters.bytes_read > 100 * 3_500);
    processes.kill_nodes(&[MIRROR]).await;

    let entries = fs::read_dir(path.join("segments/00000000")).unwrap();
    let segments = entries.map(|entry| entry.unwrap().path());
    let segment = segments.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    fs::write(&segment, bytes).unwrap();
    // The authority must not repair the segment.
    edit_settings(&processes, AUTHORITY, |settings| settings.archive = None);
    processes.start_nodes(&[NEW_MIRROR]);
    let url = processes.urls[&NEW_MIRROR].clone();
    let has_failed =
        |status: &StatusReply| status.source_archive.as_ref().unwrap().counters.failures > 0;
    assert!(wait_for_status(&url, has_failed).await.stored_through < saved);
    processes.start_nodes(&[AUTHORITY]);
    wait_until_ready(&url).await;
    let mirror = processes.connect_to(NEW_MIRROR);
    let read = || mirror.get_verified_update(updates[50].id(), Consistency::Current, &ledger.eras);
    assert_eq!(retry_while_behind(read).await.status, UpdateStatus::Saved);
    assert_eq!(mirror.get_status().await.unwrap().sync.banned_peers, []);
}

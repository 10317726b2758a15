//! The memory of an authority whose disk does not return while the ledger advances.

use std::sync::Arc;

use quorumsync_authority::*;
use quorumsync_types::*;

use crate::{fixture::*, peers::*};

#[test]
fn hung_log_retains_a_bounded_number_of_bytes_and_the_authority_resumes() {
    let [mut hung, mut healthy] =
        [(); 2].map(|()| Node::with_peers(Peers::with_stream_rate(4, 2000)));
    let updates = Vec::from_iter((0..60).map(|nonce| {
        let id = UpdateId { expires_at_ms: EXPIRY_MS, payer: AccountId(1), nonce };
        let operation = Operation::Transfer { payee: AccountId(2), amount: 1 };
        healthy.peers.ledger.sign_update(id, operation, &[0; 3900])
    }));
    hung.set_disk_mode(DiskMode::Stalled);
    let mut batches = Vec::new();
    for _ in 0..250 {
        let batch = healthy.peers.commit_updates(1, &updates);
        for node in [&mut hung, &mut healthy] {
            node.receive_commitment(&batch);
            node.advance_ms(230);
        }
        batches.push(Arc::downgrade(&batch));
        healthy.store_checkpoint(&[batch]);
        let (manifest, chunks) = healthy.disk.store.last().unwrap().clone();
        hung.finalize_cut(manifest.cut.clone());
        hung.append_to_store(manifest, chunks);
    }
    drop(healthy);
    let retained = batches.iter().filter_map(|batch| batch.upgrade());
    let byte_count: u32 = retained.map(|batch| batch.commitment.body.byte_count).sum();
    assert!(byte_count < 36 << 20, "{byte_count} bytes are retained");

    hung.set_disk_mode(DiskMode::Working);
    let batches = [hung.peers.create_commitment(2, 1)];
    hung.receive_commitment(&batches[0]);
    hung.request_verdict(&hung.create_cut(&batches));
    assert_eq!(hung.list_verdicts(), [true]);
    hung.store_checkpoint(&batches);
}

#[test]
fn hung_store_retains_a_bounded_number_of_cuts_and_the_authority_resumes() {
    let (mut hung, mut healthy) = (Node::new(), Node::new());
    // Without this commitment, `hung` builds and so stores nothing.
    let mut batches = vec![healthy.peers.create_commitment(1, 1)];
    healthy.receive_commitment(&batches[0]);
    let mut cuts = Vec::new();
    for _ in 0..200 {
        [&mut hung, &mut healthy].into_iter().for_each(|node| node.advance_ms(250));
        healthy.store_checkpoint(&std::mem::take(&mut batches));
        let manifest = healthy.disk.store.last().unwrap().0.clone();
        let cut = Arc::new(manifest.cut.clone());
        cuts.push(Arc::downgrade(&cut));
        hung.receive_from(1, AuthorityMessage::Cut(cut));
        hung.finalize_cut(manifest.cut.clone());
        let window = healthy.peers.ledger.certify_window(vec![manifest]);
        let certificate = Box::new(window.certificate().to_certificate());
        hung.receive_from(1, AuthorityMessage::Certificate(certificate));
    }
    let cut_count = cuts.iter().filter_map(|cut| cut.upgrade()).count();
    assert!(cut_count <= 66, "{cut_count} cuts are retained");

    for (manifest, chunks) in healthy.disk.store.drain(1..) {
        hung.append_to_store(manifest, chunks);
    }
    hung.request_verdict(&hung.create_cut(&[]));
    assert_eq!(hung.list_verdicts(), [true]);
    assert_eq!(collect_actions!(hung, Action::ReportFork(record) => record.number), []);
}

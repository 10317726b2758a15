use std::sync::Arc;

use proptest::prelude::*;
use quorumsync_authority::*;
use quorumsync_types::*;

use crate::fixture::*;

#[test]
fn signature_waits_for_the_disk_and_raises_the_probe_height() {
    let mut node = Node::new();
    node.set_disk_mode(DiskMode::Stalled);
    node.finalize_cut(node.create_cut(&[]));
    node.advance_ms(1000);
    assert_eq!((node.list_checkpoint_votes().len(), node.probe_height()), (0, Some(1)));
    node.set_disk_mode(DiskMode::Working);
    assert_eq!((node.list_checkpoint_votes().len(), node.probe_height()), (1, Some(2)));
}

#[test]
fn signed_checkpoint_is_rebuilt_from_the_disk_alone_after_a_power_loss() {
    let mut node = Node::new();
    let batch = node.peers.create_commitment(1, 7);
    node.receive_commitment(&batch);
    node.finalize_cut(node.create_cut(&[batch]));
    let vote = node.list_checkpoint_votes()[0];

    let mut node = node.restart();
    node.pass_start_check();
    assert_eq!(node.probe_height(), Some(2));
    node.advance_ms(1500);
    assert_eq!(node.list_checkpoint_votes()[..2], [vote; 2], "the signature must be resent");
    (1..=2).for_each(|sender| node.receive_vote(sender, vote));
    let header = node.disk.store[1].0.header;
    assert_eq!((header.to_vote(), header.update_count), (vote, 7));
}

#[test]
fn authority_that_lost_its_signed_cut_signs_no_other_at_that_number() {
    let mut node = Node::new();
    let batch = node.peers.create_commitment(1, 7);
    node.receive_commitment(&batch);
    node.finalize_cut(node.create_cut(&[batch]));
    (node.disk.state.records, node.disk.generation_start) = (Vec::new(), 0);

    // The other authorities have forgotten that cut, and finalize another after `unfence`.
    node.peers = Node::new().peers;
    let mut node = node.restart();
    node.pass_start_check();
    node.finalize_cut(node.peers.create_cut(1, node.now.unix_ms, Vec::new(), Vec::new()));
    assert_eq!(node.get_status().built_through.0, 2);
    assert_eq!(node.list_checkpoint_votes(), []);
}

#[test]
fn repeated_forged_and_relayed_votes_make_no_certificate() {
    let mut node = Node::new();
    node.finalize_cut(node.create_cut(&[]));
    let vote = node.list_checkpoint_votes()[0];
    node.receive_vote(1, vote);
    node.receive_vote(1, vote);
    for signer in [2, 3].map(AuthorityIndex) {
        let forged = Signed { signer, ..node.peers.sign(1, vote) };
        node.receive_from(2, AuthorityMessage::CheckpointVote(forged));
    }
    assert_eq!(node.get_status().certified_through.0, 1);
    node.receive_vote(3, vote);
    assert_eq!(node.get_status().certified_through.0, 2);
}

#[test]
fn lagging_peer_gets_the_newest_finalization_and_certificate() {
    let mut node = Node::new();
    node.advance_ms(400);
    node.receive_have(3, &[]);
    node.store_checkpoint(&[]);
    node.advance_ms(700);
    assert_eq!(collect_sent!(node, AuthorityMessage::Finalization(sent) => sent.round.view), [2]);
    assert_eq!(
        collect_sent!(node, AuthorityMessage::Certificate(sent) => sent.header.number.0),
        [2]
    );
}

#[test]
fn lagging_authority_votes_again_once_sync_has_filled_its_store() {
    let (mut leading, mut lagging) = (Node::new(), Node::new());
    for _ in 0..50 {
        let batch = leading.peers.create_commitment(1, 1);
        leading.receive_commitment(&batch);
        leading.store_checkpoint(&[batch]);
    }
    let certificate = leading.peers.ledger.certify(leading.disk.store[50].0.header);
    lagging.receive_from(1, AuthorityMessage::Certificate(certificate.into()));
    assert_eq!(
        collect_actions!(lagging, Action::ObserveCertificate(seen) => seen.header.number.0),
        [51]
    );
    let updates = leading.peers.create_updates(1);
    let id = lagging.submit_updates(1, &updates);
    assert_eq!(lagging.wait_for_results(id), [Err(Rejection::Unavailable)]);

    for (manifest, chunks) in leading.disk.store[1..].iter().cloned() {
        lagging.append_to_store(manifest, chunks);
    }
    let cut = leading.create_cut(&[]);
    leading.finalize_cut(cut.clone());
    lagging.finalize_cut(cut);
    assert_eq!(lagging.list_checkpoint_votes().last(), leading.list_checkpoint_votes().last());
}

#[test]
fn invalid_finalization_is_ignored_and_its_sender_backed_off() {
    let mut node = Node::new();
    let cut = node.create_cut(&[]);
    node.receive_from(1, AuthorityMessage::Cut(Arc::new(cut.clone())));
    let valid = node.peers.finalize_cut(cut);
    let forged = Finalization { proof: "forged".into(), ..valid.clone() };
    node.receive_from(3, AuthorityMessage::Finalization(forged));
    node.receive_from(3, AuthorityMessage::Finalization(valid.clone()));
    assert_eq!(node.get_status().finalized_through.0, 1);
    node.receive_from(2, AuthorityMessage::Finalization(valid));
    assert_eq!(node.get_status().finalized_through.0, 2);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// A step below 7 delivers one message; the others stall the disk or cut the power.
    #[test]
    fn no_order_of_messages_and_power_losses_changes_a_signed_header(
        steps in proptest::collection::vec(0..9_usize, 0..40),
    ) {
        let (mut reference, mut node) = (Node::new(), Node::new());
        let mut messages = Vec::new();
        for owner in 1..=3 {
            let batch = reference.peers.create_commitment(owner, 2);
            reference.receive_commitment(&batch);
            messages.push((owner, AuthorityMessage::Commitment(batch.clone())));
            reference.finalize_cut(reference.create_cut(&[batch]));
            messages.push((owner, AuthorityMessage::Cut(Arc::new(reference.peers.head.clone()))));
        }
        let finalization = reference.peers.finalize_cut(reference.peers.head.clone());
        messages.push((1, AuthorityMessage::Finalization(finalization)));
        let expected = reference.list_checkpoint_votes();

        let mut signed_count = 0;
        for step in steps.into_iter().chain([8]).chain(0..7) {
            match messages.get(step).cloned() {
                Some((sender, message)) => node.receive_from(sender, message),
                None if step == 7 => node.set_disk_mode(DiskMode::Stalled),
                None => {
                    node = node.restart();
                    node.pass_start_check();
                }
            }
            node.advance_ms(10);
            let votes = node.list_checkpoint_votes();
            prop_assert!(expected.starts_with(&votes));
            prop_assert!(votes.len() >= signed_count, "a signed checkpoint was not durable");
            signed_count = votes.len();
        }
        prop_assert_eq!(signed_count, 3);
    }
}

#[test]
fn certified_checkpoints_that_exceed_one_window_are_stored_in_several() {
    let mut node = Node::new();
    // Padding stands in for the entries and chunk lists of many checkpoints at the largest rates.
    let fences = vec![node.peers.sign(1, FenceNonce(0)); MAX_WINDOW_BYTES / 150];
    for _ in 0..3 {
        let cut = Cut { fences: fences.clone(), ..node.create_cut(&[]) };
        node.disk.state.records.push(LogRecord::Cut(cut.clone().into()));
        let signing_state = node.disk.state.signing_state.as_mut().unwrap();
        signing_state.finalization = Some(node.peers.finalize_cut(cut));
    }
    let mut node = node.restart();
    node.pass_start_check();
    for vote in node.list_checkpoint_votes().into_iter().rev() {
        (1..=2).for_each(|sender| node.receive_vote(sender, vote));
    }
    node.advance_ms(500);
    assert!(collect_actions!(node, Action::ReportFork(record) => record).is_empty());
    assert_eq!(node.disk.state.stored_through.0, 4);
}

#[test]
fn authority_whose_last_signature_is_far_beyond_its_store_signs_the_cuts_before_it() {
    let mut node = Node::new();
    for _ in 0..40 {
        let cut = node.create_cut(&[]);
        let signing_state = node.disk.state.signing_state.as_mut().unwrap();
        (signing_state.signed_through, signing_state.signed_cut) =
            (cut.number, cut.compute_digest());
        node.disk.state.records.push(LogRecord::Cut(cut.clone().into()));
        node.peers.finalize_cut(cut);
    }
    let mut node = node.restart();
    node.open_intact_journal();
    assert_eq!(node.list_checkpoint_votes().first().map(|vote| vote.number.0), Some(2));
}

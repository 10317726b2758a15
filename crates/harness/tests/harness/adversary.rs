//! The adversary alone: its forgeries are of the kind that each behavior promises.

use std::time::Duration;

use bytes::Bytes;
use quorumsync_client::Receipt;
use quorumsync_harness::byzantine::{Adversary, AdversaryConfig};
use quorumsync_harness::scenario::{Behavior, BehaviorWindow};
use quorumsync_simulator::{Interceptor, InterceptorOutput};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::*;

use crate::fixture::{AUTHORITY_0, AUTHORITY_3, MIRROR_0, MIRROR_1};

/// Authority 3 of 4, with mirror 1 as its colluder. Its behavior lasts from 1 s to 10 s.
struct Attacker {
    ledger: TestLedger,
    adversary: Adversary,
    now: Now,
}

impl Attacker {
    fn new(behavior: Behavior, share: f64, rate_multiple: f64) -> Self {
        Self::with_behaviors(&[behavior], share, rate_multiple)
    }

    fn with_behaviors(behaviors: &[Behavior], share: f64, rate_multiple: f64) -> Self {
        let windows = behaviors.iter().map(|&behavior| BehaviorWindow {
            share,
            rate_multiple,
            ..create_window(behavior)
        });
        Self::with_windows(AUTHORITY_3, windows.collect(), 4, vec![MIRROR_1])
    }

    fn with_windows(
        node: NodeId,
        windows: Vec<BehaviorWindow>,
        authority_count: u16,
        colluders: Vec<NodeId>,
    ) -> Self {
        let ledger = TestLedger::new(1, authority_count, 16);
        let mut adversary = Adversary::new(AdversaryConfig {
            codec: Default::default(),
            node,
            ledger: ledger.clone(),
            windows,
            colluders,
            flood_accounts: 8..16,
            seed: 1,
        });
        let now = Now::default();
        adversary.set_scenario_time(now, 1.0);
        Self { ledger, adversary, now }
    }

    /// Returns what each recipient gets when the node sends `message`.
    fn send_message(&mut self, recipients: &[NodeId], message: Message) -> Vec<(NodeId, Message)> {
        self.adversary.handle_outbound(self.now, recipients, message, Lease::default());
        self.take_messages()
    }

    fn take_messages(&mut self) -> Vec<(NodeId, Message)> {
        let mut messages = Vec::new();
        while let Some(InterceptorOutput::Send { recipients, message, .. }) =
            self.adversary.poll_output()
        {
            messages.extend(recipients.into_iter().map(|recipient| (recipient, message.clone())));
        }
        messages
    }

    fn create_bodies(&self) -> Vec<Bytes> {
        let operation = Operation::Transfer { payee: AccountId(2), amount: 5 };
        let ids = (0..3).map(|nonce| UpdateId { expires_at_ms: 1, payer: AccountId(1), nonce });
        ids.map(|id| self.ledger.sign_update(id, operation, &[]).bytes().clone()).collect()
    }

    /// Returns whether `recipient` gets the right bodies, and whether the reply is evidence.
    fn serve_updates(&mut self, recipient: NodeId) -> (bool, bool) {
        let bodies = self.create_bodies();
        let digests: Vec<_> = bodies.iter().map(|body| UpdateDigest::compute(body)).collect();
        let identity = self.ledger.derive_identity(AUTHORITY_3);
        let claim = SignedClaim::new(DataClaim::for_verified_updates(&digests), &identity);
        let reply = Box::new(UpdatesReply { checkpoint: CheckpointNumber(1), claim, bodies });
        let sent = self.send_message(&[recipient], Message::Sync(SyncMessage::Updates(reply)));
        let [(_, Message::Sync(SyncMessage::Updates(reply)))] = &sent[..] else {
            panic!("{sent:?}")
        };
        let evidence = Evidence::WrongUpdates { claim: reply.claim }.verify(&self.ledger.eras);
        (reply.bodies == self.create_bodies(), evidence.is_ok())
    }
}

fn create_window(behavior: Behavior) -> BehaviorWindow {
    BehaviorWindow { from_s: 1.0, until_s: 10.0, ..BehaviorWindow::new(behavior) }
}

#[test]
fn behavior_applies_to_its_share_of_messages_within_its_window() {
    let mut attacker = Attacker::new(Behavior::Silent, 0.25, 1.0);
    for (time_s, expected) in [(0.9, 1000..=1000), (1.0, 700..=800), (10.0, 1000..=1000)] {
        attacker.adversary.set_scenario_time(attacker.now, time_s);
        let sent = (0..1000)
            .flat_map(|nonce| attacker.send_message(&[AUTHORITY_0], Message::Probe { nonce }));
        let sent_count = sent.count();
        assert!(expected.contains(&sent_count), "{sent_count} messages at {time_s} s");
    }
}

#[test]
fn behavior_that_awaits_its_turn_starts_before_the_longest_run_of_colluders() {
    let window = BehaviorWindow { await_turn: true, ..create_window(Behavior::Silent) };
    // Authorities 3 and 0 lead views 9 and 10 of each 10, and authority 1 leads view 3.
    let colluders = vec![AUTHORITY_0, AuthorityIndex(1).into()];
    for (view_at_from_s, expected_view) in [(1, 8), (8, 8), (9, 18), (10, 18)] {
        let mut attacker = Attacker::with_windows(AUTHORITY_3, vec![window], 10, colluders.clone());
        attacker.now.unix_ms = view_at_from_s;
        let last_view_before_onset = (1..30).find(|&view| {
            let cut = Cut { view, timestamp_ms: view, ..Cut::default() };
            let message = Message::Authority(AuthorityMessage::Cut(cut.into()));
            let envelope = Envelope {
                sender: AuthorityIndex(2).into(),
                message,
                byte_count: 0,
                link_byte_count: 0,
                lease: Lease::default(),
            };
            attacker.adversary.handle_inbound(attacker.now, NetworkEvent::Received(envelope));
            attacker.take_messages();
            attacker.send_message(&[MIRROR_0], Message::Probe { nonce: view }).is_empty()
        });
        assert_eq!(last_view_before_onset, Some(expected_view), "from view {view_at_from_s}");
    }
}

#[test]
fn altered_data_is_evidence_exactly_when_it_is_signed() {
    for (behavior, is_signed) in [
        (Behavior::WrongBytes, true),
        (Behavior::OmitUpdates, true),
        (Behavior::UnsignedGarbage, false),
    ] {
        let mut attacker = Attacker::new(behavior, 1.0, 1.0);
        for _ in 0..10 {
            assert_eq!(attacker.serve_updates(MIRROR_0), (false, is_signed), "{behavior}");
            assert_eq!(attacker.serve_updates(MIRROR_1), (true, false), "{behavior}");
        }
        assert_eq!(
            attacker.adversary.action_counts().provable_offence_count,
            10 * u64::from(is_signed)
        );
    }
}

#[test]
fn equivocation_gives_f_honest_authorities_another_header() {
    let mut attacker = Attacker::new(Behavior::Equivocate, 1.0, 1.0);
    let vote = attacker
        .ledger
        .sign_as_authority(AuthorityIndex(3), attacker.ledger.genesis.to_header().to_vote());
    let recipients = [0, 1, 2].map(|index| AuthorityIndex(index).into());
    let message = Message::Authority(AuthorityMessage::CheckpointVote(vote));
    let mut sent = attacker.send_message(&recipients, message.clone());
    assert_eq!(sent.len(), 3);
    sent.retain(|(_, other)| *other != message);
    let [(_, Message::Authority(AuthorityMessage::CheckpointVote(other)))] = sent[..] else {
        panic!("{sent:?}")
    };
    Evidence::ConflictingHeaders([vote, other]).verify(&attacker.ledger.eras).unwrap();
}

#[test]
fn flood_commits_valid_updates_at_its_multiple_of_the_fair_rate() {
    let mut attacker = Attacker::new(Behavior::FloodUpdates, 1.0, 3.0);
    attacker.adversary.handle_timeout(Now { monotonic: Duration::from_millis(500), unix_ms: 0 });
    let mut checks = Vec::new();
    for message in attacker.take_messages() {
        if let (AUTHORITY_0, Message::Authority(AuthorityMessage::Commitment(batch))) = message {
            let updates = batch.bodies.iter().map(|body| UpdateView::parse(body).unwrap());
            checks.extend(
                updates.map(|update| update.to_signature_check(attacker.ledger.eras.ledger_id())),
            );
        }
    }
    assert!((1500..=1501).contains(&checks.len()), "{} updates", checks.len());
    verify_batch(&checks).unwrap();
}

#[test]
fn client_rejects_every_kind_of_false_receipt() {
    let mut attacker = Attacker::new(Behavior::FalseReceipt, 1.0, 1.0);
    let (bodies, mut errors) = (attacker.create_bodies(), std::collections::BTreeSet::new());
    for _ in 0..30 {
        let reply = attacker.adversary.intercept_submission(attacker.now, &bodies).unwrap().reply;
        let receipts =
            Receipt::from_proof(reply.proofs[0].decode_value().unwrap(), &attacker.ledger.eras);
        errors.insert(receipts.unwrap_err().to_string());
    }
    assert_eq!(errors.len(), 3, "{errors:?}");
}

#[test]
fn attack_answers_one_submission_before_its_share_applies() {
    let mut attacker = Attacker::new(Behavior::FalseReceipt, 1e-9, 1.0);
    let bodies = attacker.create_bodies();
    assert!(attacker.adversary.intercept_submission(attacker.now, &bodies).is_some());
    assert!(attacker.adversary.intercept_submission(attacker.now, &bodies).is_none());
}

#[test]
fn each_attack_of_a_combination_answers_one_of_the_first_submissions() {
    let behaviors = [Behavior::Silent, Behavior::SwallowUpdates, Behavior::FalseReceipt];
    let mut attacker = Attacker::with_behaviors(&behaviors, 1e-9, 1.0);
    let bodies = attacker.create_bodies();
    for behavior in behaviors {
        attacker.adversary.intercept_submission(attacker.now, &bodies);
        assert!(
            attacker.adversary.action_counts().by_behavior.contains_key(&behavior),
            "{behavior}"
        );
    }
}

#[test]
fn relay_forges_junk_feed_only_below_a_colluding_root() {
    let windows = vec![create_window(Behavior::JunkFeed)];
    let mut relay = Attacker::with_windows(MIRROR_1, windows, 4, vec![AUTHORITY_3]);
    let updates = relay.create_bodies().into_iter().flat_map(Update::parse).collect();
    let body = FeedFrame { batches: vec![testing::create_feed_batch(0, updates)] };
    for (root, expects_junk) in [(AuthorityIndex(0), false), (AuthorityIndex(3), true)] {
        let frame = relay.ledger.sign_as_authority(root, body.clone());
        let sent = relay.send_message(&[MIRROR_0], Message::Sync(SyncMessage::Feed(frame.into())));
        let [(_, Message::Sync(SyncMessage::Feed(frame)))] = &sent[..] else { panic!("{sent:?}") };
        frame.verify(relay.ledger.eras.get_committee()).unwrap();
        assert_eq!((frame.signer, frame.body != body), (root, expects_junk));
    }
}

#[test]
fn junk_feed_is_pushed_once_a_peer_holds_any_proof() {
    let mut attacker = Attacker::new(Behavior::JunkFeed, 1.0, 1.0);
    for (offenders, expected_recipients) in [(vec![], vec![]), (vec![AUTHORITY_3], vec![MIRROR_0])]
    {
        let reply = PollReply {
            era: Default::default(),
            zone: String::new(),
            holdings: Holdings::default(),
            offenders,
            head: None,
        };
        let message = Message::Sync(SyncMessage::PollReply(reply));
        let envelope = Envelope {
            sender: MIRROR_0,
            message,
            byte_count: 0,
            link_byte_count: 0,
            lease: Lease::default(),
        };
        attacker.adversary.handle_inbound(attacker.now, NetworkEvent::Received(envelope));
        assert!(matches!(attacker.adversary.poll_output(), Some(InterceptorOutput::Deliver(_))));
        attacker.now.monotonic += Duration::from_secs(1);
        attacker.adversary.handle_timeout(attacker.now);
        let (recipients, _): (Vec<_>, Vec<_>) = attacker.take_messages().into_iter().unzip();
        assert_eq!(recipients, expected_recipients);
    }
}

//! The adaptive attacks against scripted peers, whose limits the attacker does not know.

use std::time::Duration;

use bytes::Bytes;
use quorumsync_harness::byzantine::{Adversary, AdversaryConfig};
use quorumsync_harness::scenario::{Behavior, BehaviorWindow};
use quorumsync_simulator::{Interceptor, InterceptorOutput};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::*;

use crate::fixture::{AUTHORITY_0, MIRROR_0, MIRROR_1};

const STEP: Duration = Duration::from_millis(10);
const LATEST: CheckpointNumber = CheckpointNumber(2000);

/// Mirror 1, with one behavior.
struct Attacker {
    ledger: TestLedger,
    adversary: Adversary,
    now: Now,
    /// How many messages have reached the node behind the adversary.
    delivered_count: usize,
}

impl Attacker {
    fn new(behavior: Behavior) -> Self {
        let ledger = TestLedger::new(1, 4, 16);
        let window = BehaviorWindow::new(behavior);
        let mut adversary = Adversary::new(AdversaryConfig {
            codec: Default::default(),
            node: MIRROR_1,
            ledger: ledger.clone(),
            windows: vec![window],
            colluders: Vec::new(),
            flood_accounts: 0..0,
            seed: 1,
        });
        adversary.set_scenario_time(Now::default(), 0.0);
        Self { ledger, adversary, now: Now::default(), delivered_count: 0 }
    }

    fn receive_message(&mut self, sender: NodeId, message: SyncMessage) {
        let envelope = Envelope {
            sender,
            message: Message::Sync(message),
            byte_count: 0,
            link_byte_count: 0,
            lease: Lease::default(),
        };
        self.adversary.handle_inbound(self.now, NetworkEvent::Received(envelope));
    }

    fn send_message(&mut self, recipient: NodeId, message: SyncMessage) {
        self.adversary.handle_outbound(
            self.now,
            &[recipient],
            Message::Sync(message),
            Lease::default(),
        );
    }

    /// Returns the messages that `peer` gets by then, apart from polls.
    fn advance_time(&mut self, duration: Duration, peer: NodeId) -> Vec<SyncMessage> {
        self.now.monotonic += duration;
        self.adversary.handle_timeout(self.now);
        let mut messages = Vec::new();
        while let Some(output) = self.adversary.poll_output() {
            match output {
                InterceptorOutput::Deliver(_) => self.delivered_count += 1,
                InterceptorOutput::Send { recipients, message: Message::Sync(message), .. }
                    if recipients.contains(&peer)
                        && !matches!(message, SyncMessage::Poll { .. }) =>
                {
                    messages.push(message)
                }
                InterceptorOutput::Send { .. } => {}
            }
        }
        messages
    }

    fn create_chunk(&self, position: ChunkPosition) -> SyncMessage {
        let claim = DataClaim::Chunk { position, digest: ChunkDigest::default() };
        let claim = SignedClaim::new(claim, &self.ledger.derive_identity(MIRROR_1));
        SyncMessage::Chunk(Box::new(ChunkReply {
            position,
            claim,
            checksum: 0,
            bytes: Bytes::new(),
        }))
    }

    /// Makes the node store all checkpoints through [`LATEST`], of four chunks each.
    fn store_history(&mut self) {
        let header = self.ledger.genesis.to_header();
        let create_manifest = |number| Manifest {
            header: CheckpointHeader { number: CheckpointNumber(number), ..header },
            chunks: vec![
                ChunkDescriptor {
                    digest: ChunkDigest::default(),
                    byte_count: 1,
                    first_update_index: 0,
                    update_count: 1
                };
                4
            ],
            cut: Cut::default(),
        };
        let manifests = (1..=LATEST.0).map(create_manifest).collect();
        let window = ManifestWindow {
            manifests,
            certificate: Certificate { header, signatures: Vec::new() },
        };
        self.receive_message(AUTHORITY_0, SyncMessage::Window(Box::new(window)));
        self.send_message(AUTHORITY_0, create_holdings(LATEST.0, None));
    }
}

fn create_position(depth: u8) -> StripePosition {
    let [start, end] = [CheckpointNumber::GENESIS; 2];
    StripePosition { stripe: Stripe::FIRST, start, end, depth }
}

fn create_holdings(stored_through: u64, feed_depth: Option<u8>) -> SyncMessage {
    let stored_through = CheckpointNumber(stored_through);
    SyncMessage::Holdings(Holdings {
        stored_through,
        feed_offer: feed_depth
            .map(|depth| FeedOffer {
                max_load: 100,
                positions: vec![create_position(depth)],
                ..FeedOffer::default()
            })
            .map(Box::new),
        ..Holdings::default()
    })
}

#[test]
fn false_lag_reports_the_height_of_the_slowest_mirror() {
    let mut attacker = Attacker::new(Behavior::PoseAsLagging);
    attacker.store_history();
    for (peer_height, expected) in [(100, 100), (700, 700), (LATEST.0 - 1, 700)] {
        attacker.receive_message(AUTHORITY_0, create_holdings(LATEST.0, None));
        attacker.receive_message(MIRROR_0, create_holdings(peer_height, None));
        attacker.advance_time(10 * STEP, MIRROR_0);
        attacker.send_message(MIRROR_0, create_holdings(LATEST.0, None));
        let sent = attacker.advance_time(Duration::ZERO, MIRROR_0);
        let [SyncMessage::Holdings(holdings)] = &sent[..] else { panic!("{sent:?}") };
        assert_eq!(holdings.stored_through.0, expected);
        assert!(!holdings.new_chunks.is_empty());
    }
}

#[test]
fn false_lag_fills_the_queue_of_a_server_with_ascending_requests() {
    for queue_limit in [4, 24] {
        let mut attacker = Attacker::new(Behavior::PoseAsLagging);
        attacker.store_history();
        let (mut queue, mut requests) = (std::collections::VecDeque::new(), Vec::new());
        let (mut max_length, mut refusal_count, step_count) = (0, 0, 2000);
        for _ in 0..step_count {
            attacker.receive_message(MIRROR_0, create_holdings(LATEST.0, None));
            for message in attacker.advance_time(STEP, MIRROR_0) {
                let SyncMessage::Request(request @ DataRequest::Chunk(position)) = message else {
                    panic!("{message:?}")
                };
                requests.push(position);
                if queue.len() < queue_limit {
                    queue.push_back(position);
                } else {
                    refusal_count += 1;
                    attacker.receive_message(MIRROR_0, SyncMessage::Refusal(request));
                }
            }
            max_length = max_length.max(queue.len());
            if let Some(position) = queue.pop_front() {
                attacker.receive_message(MIRROR_0, attacker.create_chunk(position));
            }
        }
        assert!(requests.is_sorted_by(|earlier, later| earlier < later));
        assert_eq!(max_length, queue_limit);
        assert!(requests.len() - refusal_count > step_count * 9 / 10, "{}", requests.len());
        assert!(refusal_count < requests.len() / 5, "{refusal_count} refusals");
        // The node sees the window and the holdings, and no reply.
        assert_eq!(attacker.delivered_count, 1 + step_count);
    }
}

#[test]
fn minimum_upload_settles_near_the_deadline_of_its_victim() {
    for deadline in [Duration::from_millis(200), Duration::from_secs(3)] {
        let mut attacker = Attacker::new(Behavior::UploadMinimum);
        let position = ChunkPosition { checkpoint: CheckpointNumber::GENESIS, index: 0 };
        let mut latencies = Vec::new();
        for _ in 0..100 {
            attacker.receive_message(MIRROR_0, SyncMessage::ChunkRequest(position));
            attacker.send_message(MIRROR_0, attacker.create_chunk(position));
            let mut latency = STEP;
            while attacker.advance_time(STEP, MIRROR_0).is_empty() {
                if latency == deadline {
                    attacker.receive_message(
                        MIRROR_0,
                        SyncMessage::Withdrawal(DataRequest::Chunk(position)),
                    );
                }
                latency += STEP;
            }
            latencies.push(latency);
        }
        let settled = &mut latencies[50..];
        settled.sort();
        assert!((deadline / 2..=deadline).contains(&settled[25]), "{settled:?}");
    }
}

#[test]
fn feed_slots_are_taken_when_advertised_and_never_released() {
    let mut attacker = Attacker::new(Behavior::TakeFeedSlots);
    let subscription = || vec![SyncMessage::Subscribe(Box::new(FeedRequest::new(Stripe::FIRST)))];
    let marker = SyncMessage::FeedMarker { position: create_position(1), nonce: 7 };
    for (message, expected, is_delivered) in [
        (create_holdings(1, None), vec![], true),
        (create_holdings(1, Some(1)), subscription(), true),
        (SyncMessage::FeedEnd(Stripe::FIRST), vec![], true),
        (create_holdings(1, Some(1)), subscription(), true),
        (marker, vec![SyncMessage::Ack { lane: Lane::Live, nonce: 7 }], false),
        (create_holdings(1, Some(1)), vec![], true),
    ] {
        attacker.delivered_count = 0;
        attacker.receive_message(MIRROR_0, message.clone());
        assert_eq!(attacker.advance_time(10 * STEP, MIRROR_0), expected, "{message:?}");
        assert_eq!(attacker.delivered_count == 1, is_delivered, "{message:?}");
    }
    attacker.send_message(MIRROR_0, SyncMessage::Unsubscribe(Stripe::FIRST));
    attacker.send_message(MIRROR_0, create_holdings(1, Some(2)));
    assert_eq!(attacker.advance_time(STEP, MIRROR_0), [create_holdings(1, None)]);
}

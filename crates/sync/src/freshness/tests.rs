//! A mirror's probes, for which the test plays a committee of four.

use std::sync::Arc;

use quorumsync_types::{FreshnessMessage, NonceDigest, NoncePath, testing::TestLedger};

use super::*;
use crate::{clock::Clock, fetch::tests::create_state};

struct Mirror {
    ledger: TestLedger,
    state: State,
    freshness: Freshness,
    time_ms: u64,
    /// What the authorities advise.
    direct_interval_ms: u16,
}

/// What a mirror has sent in one step.
#[derive(Debug, Default)]
struct Output {
    direct_nonce: Option<u64>,
    requests: Vec<(NodeId, NonceDigest)>,
    proven_nonces: Vec<Nonce>,
}

impl Mirror {
    /// Its first probe is satisfied, by authorities that prefer relays.
    fn new() -> Self {
        let (ledger, mut state) = (TestLedger::new(1, 4, 2), create_state(&[]));
        state.config.eras = ledger.eras.clone();
        let freshness = Freshness::new(ledger.eras.get_current(), ChaCha8Rng::seed_from_u64(1));
        let mut mirror =
            Self { ledger, state, freshness, time_ms: 0, direct_interval_ms: u16::MAX };
        for index in 0..4 {
            let (id, now) = (AuthorityIndex(index).into(), Duration::ZERO);
            mirror.state.peers.get_mut(id).unwrap().record_poll(now);
            mirror.state.peers.record_poll_reply(id, 1, now);
        }
        let nonce = mirror.advance_ms(1).direct_nonce.unwrap();
        mirror.answer_probe(nonce, 0);
        assert!(mirror.is_fresh_since(1));
        mirror
    }

    fn advance_ms(&mut self, milliseconds: u64) -> Output {
        self.time_ms += milliseconds;
        let monotonic = Duration::from_millis(self.time_ms);
        self.state.clock = Clock::new(Now { monotonic, unix_ms: self.time_ms });
        let (mut events, mut output) = (Events::default(), Output::default());
        self.freshness.advance(&self.state, &mut events, CheckpointNumber::GENESIS);
        for action in events.actions {
            match action {
                Action::Multicast(_, Message::Probe { nonce }) => output.direct_nonce = Some(nonce),
                Action::Send(relay, Message::Freshness(FreshnessMessage::Request(leaf))) => {
                    output.requests.push((relay, leaf))
                }
                Action::DeliverProof(proven) => output.proven_nonces.extend(proven.nonces),
                other => panic!("unexpected {other:?}"),
            }
        }
        output
    }

    /// Passes a read, and advances until its probe is due.
    fn start_read(&mut self, nonces: &[Nonce]) -> Output {
        self.freshness.request_proof(self.state.clock.reading.monotonic, nonces.to_vec());
        self.advance_ms(50)
    }

    fn answer_probe(&mut self, nonce: u64, height: u64) {
        for index in (0..3).map(AuthorityIndex) {
            self.freshness.handle_reply(
                index,
                nonce,
                CheckpointNumber(height),
                self.direct_interval_ms,
            );
        }
    }

    /// Answers the request for `leaf` with a quorum's statements about `signed_root`.
    fn answer_request(
        &mut self,
        (relay, leaf): (NodeId, NonceDigest),
        signed_root: NonceDigest,
        heights: &[u64],
    ) {
        let statements = Arc::new(self.ledger.sign_heights(signed_root, heights));
        let (reply, relay) = (
            RelayReply { leaf, path: NoncePath::default(), statements },
            relay.as_authority().unwrap(),
        );
        self.freshness.handle_relay_reply(&self.state, &mut Events::default(), relay, reply);
    }

    fn is_fresh_since(&mut self, time_ms: u64) -> bool {
        self.advance_ms(0);
        self.freshness.fresh_at() >= Some(Duration::from_millis(time_ms))
    }
}

#[test]
fn probe_from_before_a_pause_is_not_timely() {
    let ledger = TestLedger::new(0, 1, 1);
    let mut freshness = Freshness::new(ledger.eras.get_current(), ChaCha8Rng::seed_from_u64(1));
    let (sent_at, certified_through) = (Duration::ZERO, CheckpointNumber::GENESIS);
    let probe = Probe { sent_at, sent_at_unix_ms: 0, nonce: 0, certified_through };
    freshness.probes.push_back(probe);
    (freshness.answered_at, freshness.fresh_probe) = (Some(sent_at), Some(probe));
    let find_cause = |time_ms| {
        let now = Now { monotonic: Duration::from_millis(time_ms), unix_ms: time_ms };
        freshness.record_interval(Now::default(), now);
        freshness.find_behind_cause(now.monotonic)
    };
    let behind = Some(BehindCause::CatchingUp);
    assert_eq!([1_000, 1_001, 3_000].map(find_cause), [None, behind, behind]);
}

#[test]
fn reads_use_one_relay_and_direct_probes_continue_at_the_idle_rate() {
    let (mut mirror, mut direct_count) = (Mirror::new(), 0);
    for _ in 0..100 {
        match mirror.start_read(&[]) {
            Output { direct_nonce: Some(nonce), requests, .. } if requests.is_empty() => {
                direct_count += 1;
                mirror.answer_probe(nonce, 0);
            }
            Output { direct_nonce: None, requests, .. } if requests.len() == 1 => {
                mirror.answer_request(requests[0], requests[0].1, &[0; 3])
            }
            other => panic!("unexpected {other:?}"),
        }
        assert!(mirror.is_fresh_since(mirror.time_ms));
    }
    assert_eq!(direct_count, 2);
}

#[test]
fn only_a_mirror_above_its_share_of_direct_probes_uses_a_relay() {
    let mut mirror = Mirror::new();
    mirror.direct_interval_ms = 200;
    let mut count_direct_probes = |read_interval_ms: u64| {
        let is_direct = |_: &u32| {
            let idle_nonce = mirror.advance_ms(read_interval_ms - 50).direct_nonce;
            let Output { direct_nonce, requests, .. } = mirror.start_read(&[]);
            idle_nonce
                .into_iter()
                .chain(direct_nonce)
                .for_each(|nonce| mirror.answer_probe(nonce, 0));
            requests.iter().for_each(|&request| mirror.answer_request(request, request.1, &[0; 3]));
            assert!(mirror.is_fresh_since(mirror.time_ms));
            requests.is_empty()
        };
        // The first half lets the mirror adapt to the rate.
        (0..200).filter(is_direct).filter(|&index| index >= 100).count()
    };
    let [rare, frequent, rare_again] = [250, 100, 250].map(&mut count_direct_probes);
    assert_eq!((rare, rare_again), (100, 100));
    assert!(frequent <= 5, "{frequent} direct probes in 10 s");
}

#[test]
fn silent_relay_or_a_false_height_causes_a_direct_probe_and_further_relays() {
    for heights in [None, Some([0, 0, 1 << 60])] {
        let (mut mirror, nonce) = (Mirror::new(), Nonce([1; 32]));
        let first = mirror.start_read(&[nonce]).requests[0];
        heights.inspect(|heights| mirror.answer_request(first, first.1, heights));
        let early = mirror.advance_ms(100);
        assert!(early.direct_nonce.is_none() && early.requests.is_empty());
        let late = mirror.advance_ms(50);
        assert!(late.direct_nonce.is_some() && late.requests.len() == 3);
        mirror.answer_request(late.requests[0], first.1, &[0; 3]);
        assert_eq!(mirror.advance_ms(0).proven_nonces, [nonce]);
        assert_eq!(mirror.start_read(&[]).requests[0].0, late.requests[0].0);
    }
}

#[test]
fn late_relays_add_only_a_budget_of_requests_and_direct_probes() {
    let mut mirror = Mirror::new();
    let outputs = Vec::from_iter((0..400).map(|_| mirror.start_read(&[Nonce([1; 32])])));
    let request_count: usize = outputs.iter().map(|output| output.requests.len()).sum();
    let direct_count = outputs.iter().filter(|output| output.direct_nonce.is_some()).count();
    assert!((500..=550).contains(&request_count), "{request_count} requests");
    assert!((80..=120).contains(&direct_count), "{direct_count} direct probes");
}

#[test]
fn memory_image_refuses_the_statements_of_its_original() {
    // Both have the same seed, inputs and clocks.
    let [mut original, mut image] = [Mirror::new(), Mirror::new()];
    let [original_request, image_request] = [&mut original, &mut image].map(|mirror| {
        mirror.freshness.set_nonce_generator(Box::new(Nonce::generate));
        mirror.start_read(&[]).requests[0]
    });
    for (mirror, request, expected) in
        [(&mut original, original_request, true), (&mut image, image_request, false)]
    {
        mirror.answer_request(request, original_request.1, &[0; 3]);
        assert_eq!(mirror.is_fresh_since(mirror.time_ms), expected);
    }
}

#[test]
fn closing_checkpoint_satisfies_no_probe_of_its_era() {
    let (mut mirror, nonce) = (Mirror::new(), Nonce([1; 32]));
    let request = mirror.start_read(&[nonce]).requests[0];
    mirror.answer_request(request, request.1, &[1; 3]);
    let (read_time_ms, direct_nonce) =
        (mirror.time_ms, mirror.advance_ms(400).direct_nonce.unwrap());
    mirror.answer_probe(direct_nonce, 1);

    mirror.ledger.append_era(CheckpointNumber(1), &[0, 1, 2, 4]);
    mirror.state.progress.stored.number = CheckpointNumber(1);
    let output = mirror.advance_ms(1);
    mirror.answer_probe(direct_nonce, 1);
    assert!(output.proven_nonces.is_empty() && !mirror.is_fresh_since(read_time_ms));

    // The new era answers the same read.
    mirror.answer_request(output.requests[0], output.requests[0].1, &[1; 3]);
    assert_eq!(mirror.advance_ms(0).proven_nonces, [nonce]);
    assert!(mirror.is_fresh_since(read_time_ms));
}

#[test]
fn mirror_that_is_far_behind_probes_only_at_the_idle_rate() {
    let mut mirror = Mirror::new();
    mirror.state.progress.raise_target(CheckpointNumber(MAX_PROBED_LAG + 1));
    let outputs = Vec::from_iter((0..100).map(|_| mirror.start_read(&[Nonce([1; 32])])));
    assert_eq!(outputs.iter().filter(|output| output.direct_nonce.is_some()).count(), 2);
    assert!(outputs.iter().all(|output| output.requests.is_empty()));
}

#[test]
fn members_that_have_not_entered_the_era_satisfy_no_probe_below_its_start() {
    let mut mirror = Mirror::new();
    mirror.ledger.append_era(CheckpointNumber(5), &[0]);
    let nonce = mirror.advance_ms(1).direct_nonce.unwrap();
    mirror.answer_probe(nonce, 0);
    assert!(!mirror.is_fresh_since(mirror.time_ms));
}

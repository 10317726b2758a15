mod support;

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{Json, Router, http::StatusCode, routing::post};
use quorumsync_client::{Client, RetryPolicy, SubmitError, api::*};
use quorumsync_types::{testing::TestLedger, *};
use support::{create_transfer, prove_updates};
use tokio::net::TcpListener;

#[derive(Clone, Copy)]
enum Behavior {
    Save,
    SaveDifferentUpdate,
    ForgeReceipt,
    ForgeReceiptAfter(Duration),
    Hang,
    Reject(ErrorCode),
    /// Accepts that many updates of a longer request and refuses the rest. Saves a shorter one.
    AcceptAtMost(usize),
}

struct MockCommittee {
    ledger: TestLedger,
    client: Client,
    /// The authority index and nonce of each update received.
    received: Arc<Mutex<Vec<(usize, u64)>>>,
}

async fn create_reply(ledger: &TestLedger, behavior: Behavior, updates: &[Update]) -> SubmitReply {
    let reject = |code| SubmitResult::Rejected { error: ApiError::new(code, "refused") };
    let save = |update: &Update| SubmitResult::Saved {
        id: update.id(),
        checkpoint: CheckpointNumber(7),
        outcome: Outcome::Applied,
    };
    let saved = updates.iter().map(save).collect();
    let accepted_count = match behavior {
        Behavior::AcceptAtMost(count) => count.min(updates.len()),
        _ => updates.len(),
    };
    let mut proof = prove_updates(ledger, &updates[..accepted_count]);
    if let Behavior::ForgeReceiptAfter(delay) = behavior {
        tokio::time::sleep(delay).await;
    }
    let (results, proof) = match behavior {
        Behavior::Hang => std::future::pending().await,
        Behavior::Reject(code) => (vec![reject(code); updates.len()], None),
        Behavior::AcceptAtMost(count) if updates.len() > count => {
            let accept = |update: &Update| SubmitResult::Accepted { id: update.id() };
            let mut results = Vec::from_iter(updates[..count].iter().map(accept));
            results.resize(updates.len(), reject(ErrorCode::RateLimited));
            (results, None)
        }
        Behavior::Save | Behavior::AcceptAtMost(_) => (saved, Some(proof)),
        Behavior::SaveDifferentUpdate => {
            (saved, Some(prove_updates(ledger, &[create_transfer(ledger, 0, 2)])))
        }
        Behavior::ForgeReceipt | Behavior::ForgeReceiptAfter(_) => {
            proof.checkpoint.certificate.signatures.pop();
            (saved, Some(proof))
        }
    };
    SubmitReply {
        ledger_id: ledger.eras.ledger_id(),
        results,
        proofs: proof.iter().map(Base64::from_value).collect(),
    }
}

impl MockCommittee {
    async fn start<const N: usize>(behaviors: [Behavior; N], policy: RetryPolicy) -> Self {
        let (ledger, received) = (TestLedger::new(1, 4, 2), Arc::new(Mutex::new(Vec::new())));
        let mut urls = Vec::new();
        for (index, behavior) in behaviors.into_iter().enumerate() {
            let (ledger, received) = (ledger.clone(), received.clone());
            let handle_request = async move |Json(request): Json<SubmitRequest>| {
                let updates: Vec<_> = request
                    .updates
                    .into_iter()
                    .map(|body| Update::parse(body.0).unwrap())
                    .collect();
                received
                    .lock()
                    .unwrap()
                    .extend(updates.iter().map(|update| (index, update.id().nonce)));
                Json(create_reply(&ledger, behavior, &updates).await)
            };
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            urls.push(format!("http://{}", listener.local_addr().unwrap()).parse().unwrap());
            tokio::spawn(
                axum::serve(listener, Router::new().route("/v1/updates", post(handle_request)))
                    .into_future(),
            );
        }
        let client = Client::new(&ledger.genesis, urls).unwrap().with_retry_policy(policy);
        Self { ledger, client, received }
    }

    async fn submit(&self, update_count: u64) -> Vec<Result<u64, SubmitError>> {
        let updates: Vec<_> =
            (0..update_count).map(|nonce| create_transfer(&self.ledger, nonce, 1)).collect();
        let results = self.client.submit_starting_at(0, &updates).await;
        results.into_iter().map(|result| result.map(|receipt| receipt.id.nonce)).collect()
    }
}

const NO_TIMED_RESEND: RetryPolicy =
    RetryPolicy { resend_after: Duration::from_secs(600), timeout: Duration::from_secs(60) };

#[tokio::test]
async fn one_faulty_authority_does_not_prevent_a_receipt() {
    let policy = RetryPolicy { resend_after: Duration::from_millis(50), ..NO_TIMED_RESEND };
    for fault in
        [Behavior::Hang, Behavior::ForgeReceipt, Behavior::Reject(ErrorCode::InvalidSignature)]
    {
        let committee =
            MockCommittee::start([fault, Behavior::Save, Behavior::Save, Behavior::Save], policy)
                .await;
        assert_eq!(committee.submit(2).await, [Ok(0), Ok(1)]);
    }
}

#[tokio::test]
async fn authority_that_fails_just_before_the_resend_is_tried_last() {
    let policy = RetryPolicy { resend_after: Duration::from_secs(1), ..NO_TIMED_RESEND };
    let fault = Behavior::ForgeReceiptAfter(Duration::from_millis(600));
    let committee =
        MockCommittee::start([fault, Behavior::Save, Behavior::Save, Behavior::Save], policy).await;
    for _ in 0..2 {
        assert_eq!(committee.submit(1).await, [Ok(0)]);
    }
    let received = committee.received.lock().unwrap();
    assert_eq!(received.iter().filter(|&&(index, _)| index == 0).count(), 1);
}

#[tokio::test]
async fn refusals_move_the_update_on_and_are_never_final() {
    let refuse = Behavior::Reject(ErrorCode::RateLimited);
    let committee =
        MockCommittee::start([refuse, refuse, refuse, Behavior::Save], NO_TIMED_RESEND).await;
    assert_eq!(committee.submit(1).await, [Ok(0)]);
}

#[tokio::test]
async fn policy_may_have_the_longest_durations() {
    let policy = RetryPolicy { resend_after: Duration::MAX, timeout: Duration::MAX };
    let committee = MockCommittee::start([Behavior::Save; 4], policy).await;
    assert_eq!(committee.submit(1).await, [Ok(0)]);
}

#[tokio::test]
async fn retries_in_an_overload_do_not_grow_with_the_backlog() {
    const SUBMISSION_COUNT: usize = 100;
    let start_time = std::time::Instant::now();
    let policy = RetryPolicy { timeout: Duration::from_secs(2), ..NO_TIMED_RESEND };
    let committee =
        MockCommittee::start([Behavior::Reject(ErrorCode::RateLimited); 4], policy).await;
    futures::future::join_all((0..SUBMISSION_COUNT).map(|_| committee.submit(1))).await;
    // Each submission brings three attempts. All share a burst of 51 more, and 5 per second.
    let max_count = 3 * SUBMISSION_COUNT + 51 + start_time.elapsed().as_millis() as usize / 200;
    let request_count = committee.received.lock().unwrap().len();
    assert!(request_count <= max_count, "{request_count} requests, expected at most {max_count}");
}

#[tokio::test]
async fn retries_of_a_partly_refused_batch_draw_on_the_budget() {
    let start_time = std::time::Instant::now();
    let policy = RetryPolicy { timeout: Duration::from_secs(3), ..NO_TIMED_RESEND };
    let committee = MockCommittee::start([Behavior::AcceptAtMost(1); 4], policy).await;
    // Each request, with its follow-up, saves one update.
    let request_count = committee.submit(150).await.into_iter().flatten().count();
    let max_count = 3 + 51 + start_time.elapsed().as_millis() as usize / 200;
    assert!(
        (1..=max_count).contains(&request_count),
        "{request_count} requests, expected at most {max_count}"
    );
}

/// Saves 800 updates with authorities that accept `share_count` of a request, and returns the
/// number of copies sent.
async fn count_copies(share_count: usize) -> f64 {
    let policy = RetryPolicy { timeout: Duration::from_secs(20), ..NO_TIMED_RESEND };
    let committee = MockCommittee::start([Behavior::AcceptAtMost(share_count); 4], policy).await;
    assert_eq!(committee.submit(800).await.into_iter().flatten().count(), 800);
    committee.received.lock().unwrap().len() as f64 / 800.0
}

#[tokio::test]
async fn small_share_of_each_stream_costs_neither_the_budget_nor_many_copies() {
    // The budget would allow only about 150 of the 200 requests before the timeout.
    let copy_count = count_copies(4).await;
    // Two whole requests, resends of twice the share, and follow-ups.
    assert!(copy_count <= 5.0, "sent {copy_count} copies");
}

#[tokio::test]
#[should_panic(expected = "copies exceed the uplink")]
async fn submission_beyond_the_streams_fits_an_uplink_of_three_times_their_rate() {
    let copy_count = count_copies(40).await;
    assert!(copy_count <= 3.0, "{copy_count} copies exceed the uplink");
}

#[tokio::test]
async fn batch_of_an_unknown_payer_does_not_hold_back_later_batches() {
    let ledger = TestLedger::new(1, 4, 2);
    let updates = Vec::from_iter(
        (0..=MAX_UPDATES_PER_REQUEST as u64).map(|nonce| create_transfer(&ledger, nonce, 1)),
    );
    let server_ledger = ledger.clone();
    let handle_request = async move |Json(request): Json<SubmitRequest>| {
        let [body] = &request.updates[..] else {
            let error = ApiError::new(ErrorCode::UnknownPayer, "refused");
            return Err((StatusCode::SERVICE_UNAVAILABLE, Json(error)));
        };
        let update = Update::parse(body.0.clone()).unwrap();
        Ok(Json(create_reply(&server_ledger, Behavior::Save, &[update]).await))
    };
    // One URL is less than a quorum, so the refusal never becomes final.
    let node =
        support::start_mirror(Router::new().route("/v1/updates", post(handle_request))).await;
    let policy = RetryPolicy { timeout: Duration::from_secs(3), ..NO_TIMED_RESEND };
    let client = Client::new(&ledger.genesis, vec![node.url().clone()]).unwrap();
    let mut results = client.with_retry_policy(policy).submit(&updates).await;
    results.pop().unwrap().unwrap();
}

#[tokio::test]
async fn forged_receipts_are_never_returned() {
    let policy = RetryPolicy { timeout: Duration::from_millis(500), ..NO_TIMED_RESEND };
    let committee = MockCommittee::start([Behavior::ForgeReceipt; 4], policy).await;
    assert!(matches!(committee.submit(1).await[..], [Err(SubmitError::TimedOut { .. })]));
}

#[tokio::test]
async fn rejection_is_final_after_f_plus_one_authorities() {
    assert_eq!(count_attempts_until_rejected(ErrorCode::InvalidSignature).await, 2);
}

#[tokio::test]
async fn rejection_of_a_key_needs_a_quorum_because_an_authority_may_lack_a_rotation() {
    for code in [ErrorCode::WrongKey, ErrorCode::InvalidRotation] {
        assert_eq!(count_attempts_until_rejected(code).await, 3, "{code:?}");
    }
}

async fn count_attempts_until_rejected(code: ErrorCode) -> usize {
    let committee = MockCommittee::start([Behavior::Reject(code); 4], NO_TIMED_RESEND).await;
    assert!(matches!(committee.submit(1).await[..], [Err(SubmitError::Rejected(_))]));
    committee.received.lock().unwrap().len()
}

#[tokio::test]
async fn proof_of_another_update_with_the_same_id_is_a_conflict() {
    let committee = MockCommittee::start([Behavior::SaveDifferentUpdate; 4], NO_TIMED_RESEND).await;
    assert!(matches!(committee.submit(1).await[..], [Err(SubmitError::Conflict(_))]));
}

#[tokio::test]
async fn only_the_refused_part_of_a_batch_goes_to_another_authority() {
    let behaviors = [Behavior::AcceptAtMost(1), Behavior::Save, Behavior::Save, Behavior::Save];
    let committee = MockCommittee::start(behaviors, NO_TIMED_RESEND).await;
    assert_eq!(committee.submit(2).await, [Ok(0), Ok(1)]);
    let received = committee.received.lock().unwrap();
    let resent_nonces: Vec<_> =
        received.iter().filter(|(authority, _)| *authority != 0).map(|(_, nonce)| *nonce).collect();
    assert_eq!(resent_nonces, [1]);
}

#[tokio::test]
async fn an_authority_that_timed_out_is_tried_last() {
    let policy = RetryPolicy { resend_after: Duration::from_secs(2), ..NO_TIMED_RESEND };
    let committee = MockCommittee::start(
        [Behavior::Hang, Behavior::Save, Behavior::Save, Behavior::Save],
        policy,
    )
    .await;
    assert_eq!(committee.submit(1).await, [Ok(0)]);
    committee.received.lock().unwrap().clear();
    assert_eq!(committee.submit(1).await, [Ok(0)]);
    assert_ne!(committee.received.lock().unwrap()[0], (0, 0));
}

#[tokio::test]
async fn a_resend_goes_to_an_authority_that_has_saved_a_later_submission() {
    let policy = RetryPolicy { resend_after: Duration::from_secs(3), ..NO_TIMED_RESEND };
    let behaviors = [Behavior::Hang, Behavior::Hang, Behavior::Save, Behavior::Hang];
    let MockCommittee { ledger, client, received } = MockCommittee::start(behaviors, policy).await;
    let submit = async |first_index, nonce| {
        client.submit_starting_at(first_index, &[create_transfer(&ledger, nonce, 1)]).await
    };
    tokio::join!(submit(0, 0), submit(0, 1), submit(0, 2), submit(0, 3), submit(2, 4));
    let mut authorities: Vec<_> =
        received.lock().unwrap().iter().map(|&(index, _)| index).collect();
    authorities.sort();
    assert_eq!(authorities, [0, 0, 0, 0, 2, 2, 2, 2, 2]);
}

#[tokio::test]
async fn unknown_payer_is_final_only_from_a_quorum() {
    let behavior = Behavior::Reject(ErrorCode::UnknownPayer);
    let committee = MockCommittee::start([behavior; 3], NO_TIMED_RESEND).await;
    assert!(matches!(committee.submit(1).await[..], [Err(SubmitError::Rejected(_))]));

    let policy = RetryPolicy { timeout: Duration::from_secs(1), ..NO_TIMED_RESEND };
    let committee = MockCommittee::start([behavior; 2], policy).await;
    assert!(matches!(committee.submit(1).await[..], [Err(SubmitError::TimedOut { .. })]));
}

#[tokio::test]
async fn a_wrong_token_is_final_only_from_every_authority() {
    let refuse = Behavior::Reject(ErrorCode::Unauthorized);
    let committee = MockCommittee::start([refuse; 4], NO_TIMED_RESEND).await;
    assert!(matches!(committee.submit(1).await[..], [Err(SubmitError::Rejected(_))]));

    let committee =
        MockCommittee::start([refuse, refuse, refuse, Behavior::Save], NO_TIMED_RESEND).await;
    assert_eq!(committee.submit(1).await, [Ok(0)]);
}

#[tokio::test]
async fn receipts_arrive_while_other_updates_of_their_request_are_pending() {
    let behaviors = [Behavior::AcceptAtMost(2), Behavior::Hang];
    let MockCommittee { ledger, client, .. } =
        MockCommittee::start(behaviors, NO_TIMED_RESEND).await;
    let updates = Vec::from_iter((0..5).map(|nonce| create_transfer(&ledger, nonce, 1)));
    let (sender, mut replies) = tokio::sync::mpsc::unbounded_channel();
    let results = tokio::select! {
        () = client.submit_with_callback(Some(0), &updates, |part| sender.send(part).unwrap()) => {
            panic!("the submission ended although an authority hangs")
        }
        results = replies.recv() => results.unwrap(),
    };
    let nonces = results.into_iter().map(|(index, result)| (index, result.unwrap().id.nonce));
    assert_eq!(Vec::from_iter(nonces), [(0, 0), (1, 1)]);
}

#[tokio::test]
async fn second_request_waits_for_the_first_only_until_the_link_has_carried_two() {
    let behaviors = [Behavior::Hang, Behavior::Save, Behavior::Save, Behavior::Save];
    let MockCommittee { ledger, client, received } =
        MockCommittee::start(behaviors, NO_TIMED_RESEND).await;
    let updates = Vec::from_iter((0..3000).map(|nonce| create_transfer(&ledger, nonce, 1)));
    let submit_behind_hung_request = async |timeout| {
        let (sender, mut results) = tokio::sync::mpsc::unbounded_channel();
        let send_results = move |results: Vec<_>| sender.send(results.len()).unwrap();
        tokio::select! {
            () = client.submit_with_callback(Some(0), &updates[..1001], send_results) => None,
            result_count = tokio::time::timeout(timeout, results.recv()) => result_count.ok()?,
        }
    };
    assert_eq!(submit_behind_hung_request(Duration::from_millis(500)).await, None);
    assert!(received.lock().unwrap().iter().all(|&(authority, _)| authority == 0));
    assert!(client.submit_starting_at(1, &updates).await.iter().all(Result::is_ok));
    assert_eq!(submit_behind_hung_request(NO_TIMED_RESEND.timeout).await, Some(1));
}

#[tokio::test]
async fn results_of_several_requests_are_in_the_order_of_their_updates() {
    let committee = MockCommittee::start([Behavior::Save; 4], NO_TIMED_RESEND).await;
    assert!(committee.submit(2_500).await.into_iter().eq((0..2_500).map(Ok)));
}

//! A client of a faulty mirror and a healthy one notices nothing.

mod support;

use std::{
    future::pending,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{
    Json, Router,
    body::Body,
    extract::Query,
    http::StatusCode,
    response::IntoResponse,
    routing::{get, post},
};
use futures::{StreamExt, future::join_all, stream};
use quorumsync_client::{ClientError, MirrorClient, Subscription, Url, api::*};
use quorumsync_types::{testing::TestLedger, *};
use support::{create_balances_reply, encode_empty_line_at, start_mirror};
use tokio::time::{Instant, sleep};

const MAX_LATENCY: Duration = Duration::from_secs(1);
const ACCOUNTS: [AccountId; 1] = [AccountId(0)];
const LATEST: CheckpointNumber = CheckpointNumber(9);
const INTERVAL_MS: u64 = 250;
const CONSISTENCIES: [Consistency; 3] = [
    Consistency::Current,
    Consistency::Bounded(Duration::from_secs(5)),
    Consistency::AtLeast(CheckpointNumber(1)),
];

static LEDGER: LazyLock<TestLedger> = LazyLock::new(|| TestLedger::new(1, 1, 2));

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Healthy,
    /// Closes its stream, and refuses reads.
    Fails,
    Hangs,
    /// Has checkpoints late, and answers `bounded` reads from an earlier one.
    Lags,
    /// Sends its stream at two thirds of the ledger's speed.
    Drips,
    /// Sends a wrong balance, and skips a line.
    Lies,
    /// Answers all reads from an earlier checkpoint, and repeats a line.
    Replays,
    /// Answers one read as `Lies` does, and then `Fails`.
    LiesThenFails,
    /// Answers one read as `Lies` does, and then `Hangs`.
    LiesThenHangs,
}

struct Mirror {
    url: Url,
    request_count: Arc<AtomicU64>,
}

/// Starts a mirror that is healthy for `healthy_count` reads, or through that line of its stream.
/// Checkpoint k has the timestamp `start_ms` + k intervals.
async fn start_mock(behavior: Behavior, healthy_count: u64, start_ms: u64) -> Mirror {
    let request_count = Arc::new(AtomicU64::new(0));
    let (read_count, stream_count) = (request_count.clone(), request_count.clone());
    let read_balances = async move |Query(query): Query<ReadQuery>| {
        let consistency = query.to_consistency().unwrap();
        let behavior = match (behavior, read_count.fetch_add(1, SeqCst).checked_sub(healthy_count))
        {
            (_, None) => Behavior::Healthy,
            (Behavior::LiesThenFails | Behavior::LiesThenHangs, Some(0)) => Behavior::Lies,
            (Behavior::LiesThenFails, _) => Behavior::Fails,
            (Behavior::LiesThenHangs, _) => Behavior::Hangs,
            (behavior, _) => behavior,
        };
        let create_reply =
            |number| create_balances_reply(&LEDGER, number, read_unix_ms(), consistency);
        let mut reply = create_reply(LATEST);
        match (behavior, consistency) {
            (Behavior::Fails, _) => return StatusCode::BAD_GATEWAY.into_response(),
            (Behavior::Hangs, _) => pending().await,
            (Behavior::Lags, Consistency::Bounded(_)) | (Behavior::Replays, _) => {
                reply = create_reply(LATEST.previous());
            }
            (Behavior::Lies, _) => {
                reply.balances[0].balance = Some(Amount(6));
                reply.context.checkpoint = CheckpointNumber(u64::MAX);
            }
            (_, Consistency::AtLeast(number)) if number > LATEST => {
                let error = ApiError::new(ErrorCode::Behind, "no such checkpoint yet");
                return (StatusCode::SERVICE_UNAVAILABLE, Json(error)).into_response();
            }
            _ => {}
        }
        Json(reply).into_response()
    };
    let create_line = move |mut number: u64| async move {
        let mut delay_ms = 0;
        match if number <= healthy_count { Behavior::Healthy } else { behavior } {
            Behavior::Healthy => {}
            Behavior::Fails => return Err("failure"),
            Behavior::Hangs => pending().await,
            Behavior::Lags => delay_ms = 5_000,
            Behavior::Drips => delay_ms = (number - healthy_count) * INTERVAL_MS / 2,
            Behavior::Lies | Behavior::LiesThenFails | Behavior::LiesThenHangs => number += 1,
            Behavior::Replays => number -= 1,
        }
        let timestamp_ms = start_ms + number * INTERVAL_MS;
        sleep(Duration::from_millis((timestamp_ms + delay_ms).saturating_sub(read_unix_ms())))
            .await;
        Ok(encode_empty_line_at(&LEDGER, number, timestamp_ms))
    };
    let stream_lines = async move |Query(query): Query<StreamQuery>| {
        stream_count.fetch_add(1, SeqCst);
        let lines = stream::iter(query.from..).then(create_line);
        Body::from_stream(lines)
    };
    let router = Router::new()
        .route("/v1/balances", post(read_balances))
        .route("/v1/checkpoints/stream", get(stream_lines));
    Mirror { url: start_mirror(router).await.url().clone(), request_count }
}

/// The first mirror is healthy for `healthy_count` reads or lines.
async fn connect_to_mocks(
    behaviors: &[Behavior],
    healthy_count: u64,
    start_ms: u64,
) -> (MirrorClient, Vec<Mirror>) {
    let healthy_counts = std::iter::once(healthy_count).chain(std::iter::repeat(0));
    let mocks = behaviors.iter().zip(healthy_counts);
    let mirrors = join_all(mocks.map(|(&behavior, count)| start_mock(behavior, count, start_ms)));
    let mirrors = mirrors.await;
    (MirrorClient::new(mirrors.iter().map(|mirror| mirror.url.clone()).collect()).unwrap(), mirrors)
}

fn list_faulty_setups() -> Vec<Vec<Behavior>> {
    use Behavior::*;
    let pairs = [Fails, Hangs, Lags, Drips, Lies, Replays].map(|fault| vec![fault, Healthy]);
    pairs.into_iter().chain([vec![Hangs, Lies, Hangs, Fails, Healthy]]).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_are_right_fast_and_monotonic_when_mirrors_fail() {
    let check_reads = async |behaviors: Vec<Behavior>, consistency| {
        let (client, mirrors) = connect_to_mocks(&behaviors, 2, 0).await;
        for _ in 0..6 {
            let sent_at = Instant::now();
            let reply = client.get_verified_balances(&ACCOUNTS, consistency, &LEDGER.eras);
            let reply = reply.await.unwrap();
            let answer = (reply.context.checkpoint, reply.balances[0].balance);
            assert_eq!(answer, (LATEST, Some(Amount(5))), "{behaviors:?} {consistency:?}");
            assert!(sent_at.elapsed() < MAX_LATENCY, "{behaviors:?} {consistency:?}");
        }
        if !matches!(behaviors[0], Behavior::Lags | Behavior::Drips) {
            assert!(mirrors[0].request_count.load(SeqCst) <= 4, "{behaviors:?} was not demoted");
        }
    };
    for consistency in CONSISTENCIES {
        join_all(list_faulty_setups().into_iter().map(|setup| check_reads(setup, consistency)))
            .await;
    }
}

#[tokio::test]
async fn bounded_read_from_the_only_mirror_that_lags_becomes_current() {
    let (client, _) = connect_to_mocks(&[Behavior::Lags], 1, 0).await;
    for label in [ConsistencyLabel::Bounded, ConsistencyLabel::Current] {
        let reply =
            client.get_balances(&ACCOUNTS, Consistency::Bounded(MAX_LATENCY)).await.unwrap();
        assert_eq!((reply.context.checkpoint, reply.context.consistency), (LATEST, label));
    }
}

#[tokio::test]
async fn unverified_answer_cannot_block_verified_reads() {
    let (client, _) = connect_to_mocks(&[Behavior::Lies, Behavior::Healthy], 0, 0).await;
    client.get_balances(&ACCOUNTS, Consistency::Current).await.unwrap();
    client.get_verified_balances(&ACCOUNTS, Consistency::Current, &LEDGER.eras).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn false_checkpoint_number_cannot_block_unverified_reads() {
    let check_reads = async |fault, consistency| {
        let (client, mirrors) = connect_to_mocks(&[fault, Behavior::Healthy], 0, 0).await;
        let reply = client.get_balances(&ACCOUNTS, consistency).await.unwrap();
        assert_eq!(reply.context.checkpoint.0, u64::MAX);
        for _ in 0..4 {
            let sent_at = Instant::now();
            let reply = client.get_balances(&ACCOUNTS, consistency).await.unwrap();
            assert_eq!(reply.context.checkpoint, LATEST, "{fault:?} {consistency:?}");
            assert!(sent_at.elapsed() < MAX_LATENCY, "{fault:?} {consistency:?}");
        }
        assert!(mirrors[0].request_count.load(SeqCst) <= 3, "{fault:?} was not demoted");
    };
    let cases = [Behavior::LiesThenFails, Behavior::LiesThenHangs]
        .into_iter()
        .flat_map(|fault| CONSISTENCIES.map(|consistency| check_reads(fault, consistency)));
    join_all(cases).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_checkpoint_is_refused_after_a_verified_answer_or_one_of_the_same_mirror() {
    for consistency in CONSISTENCIES {
        let (client, _) = connect_to_mocks(&[Behavior::Replays], 1, 0).await;
        client.get_balances(&ACCOUNTS, consistency).await.unwrap();
        let error = client.get_balances(&ACCOUNTS, consistency).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::Behind));

        let (client, _) = connect_to_mocks(&[Behavior::Fails, Behavior::Replays], 1, 0).await;
        client.get_verified_balances(&ACCOUNTS, consistency, &LEDGER.eras).await.unwrap();
        client.get_balances(&ACCOUNTS, consistency).await.unwrap_err();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unverified_read_prefers_a_mirror_that_has_reached_the_earlier_answer() {
    use Behavior::*;
    let check_reads = async |behaviors: &[Behavior], consistency| {
        let (client, _) = connect_to_mocks(behaviors, 1, 0).await;
        for _ in 0..3 {
            let reply = client.get_balances(&ACCOUNTS, consistency).await.unwrap();
            assert_eq!(reply.context.checkpoint, LATEST, "{behaviors:?} {consistency:?}");
        }
    };
    let cases = [&[Fails, Replays, Healthy][..], &[Fails, Lags]]
        .into_iter()
        .flat_map(|setup| CONSISTENCIES.map(|consistency| check_reads(setup, consistency)));
    join_all(cases).await;
}

#[tokio::test]
async fn read_fails_if_every_mirror_does_and_is_transient_if_any_error_is() {
    for (other, is_transient) in [(Behavior::Lies, false), (Behavior::Fails, true)] {
        let (client, _) = connect_to_mocks(&[Behavior::Lies, other], 0, 0).await;
        let read = client.get_verified_balances(&ACCOUNTS, Consistency::Current, &LEDGER.eras);
        assert_eq!(read.await.unwrap_err().is_transient(), is_transient);
    }
}

fn subscribe(client: MirrorClient) -> Subscription {
    let query = StreamQuery { from: 1, accounts: None, proof: true };
    Subscription::new(client, LEDGER.eras.clone(), query)
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_has_no_gap_repeat_or_pause_when_mirrors_fail() {
    // A start in the past makes the stream catch up, and meet the fault, before it is live.
    let check_stream = async |behaviors: Vec<Behavior>, backlog_ms: u64| {
        let start_ms = read_unix_ms() - backlog_ms;
        let mut subscription = subscribe(connect_to_mocks(&behaviors, 3, start_ms).await.0);
        let last = (backlog_ms + 8_000) / INTERVAL_MS;
        for number in 1..=last {
            let started_at = Instant::now();
            let context = subscription.receive_checkpoint().await.unwrap().context;
            assert_eq!(context.checkpoint.0, number, "{behaviors:?}");
            assert!(started_at.elapsed() < MAX_LATENCY, "{behaviors:?} at {number}");
        }
        let lag_ms = read_unix_ms() - (start_ms + last * INTERVAL_MS);
        assert!(lag_ms < 1_000, "{behaviors:?} ended {lag_ms} ms behind");
    };
    let cases = list_faulty_setups()
        .into_iter()
        .flat_map(|setup| [0, 20_000].map(|backlog_ms| check_stream(setup.clone(), backlog_ms)));
    join_all(cases).await;
}

#[tokio::test]
async fn stream_that_catches_up_uses_one_mirror() {
    let (client, mirrors) = connect_to_mocks(&[Behavior::Healthy; 2], 0, 0).await;
    let mut subscription = subscribe(client);
    for _ in 0..200 {
        subscription.receive_checkpoint().await.unwrap();
    }
    assert_eq!(mirrors[1].request_count.load(SeqCst), 0);
}

#[tokio::test]
async fn failed_mirror_does_not_keep_two_streams_on_a_thin_link() {
    const LINE_COUNT: u64 = 40;
    // The link carries twice the ledger's rate, and counts its lines.
    let link = Arc::new(tokio::sync::Mutex::new(0));
    let start_linked_mock = async |first_delay_ms| {
        let link = link.clone();
        let stream_lines = async move |Query(query): Query<StreamQuery>| {
            sleep(Duration::from_millis(first_delay_ms)).await;
            let send_line = move |number| {
                let link = link.clone();
                async move {
                    let mut sent_count = link.lock().await;
                    sleep(Duration::from_millis(INTERVAL_MS / 2)).await;
                    *sent_count += 1;
                    Ok::<_, &str>(encode_empty_line_at(&LEDGER, number, number * INTERVAL_MS))
                }
            };
            Body::from_stream(stream::iter(query.from..).then(send_line))
        };
        let router = Router::new().route("/v1/checkpoints/stream", get(stream_lines));
        start_mirror(router).await.url().clone()
    };
    let failed_url = start_mock(Behavior::Fails, 0, 0).await.url;
    let urls = vec![start_linked_mock(650).await, failed_url, start_linked_mock(150).await];
    let mut subscription = subscribe(MirrorClient::new(urls).unwrap());
    for _ in 0..LINE_COUNT {
        subscription.receive_checkpoint().await.unwrap();
    }
    let sent_count = *link.lock().await;
    assert!(sent_count < LINE_COUNT * 3 / 2, "the link carried {sent_count} lines");
}

#[tokio::test]
async fn stream_fails_if_every_mirror_lies() {
    let (client, _) = connect_to_mocks(&[Behavior::Lies; 2], 0, 0).await;
    let result = subscribe(client).receive_checkpoint().await;
    assert!(matches!(result, Err(ClientError::Verification(_))), "{result:?}");
}

#[tokio::test]
async fn refusal_waits_for_a_slow_mirror_but_not_for_a_hung_one() {
    let refuse = async || (StatusCode::NOT_FOUND, Json(ApiError::new(ErrorCode::NotFound, "none")));
    let answer_slowly = async || {
        sleep(2 * MAX_LATENCY).await;
        Json(create_balances_reply(&LEDGER, LATEST, read_unix_ms(), Consistency::Current))
    };
    let routers = [
        Router::new().fallback(refuse),
        Router::new().fallback(pending::<()>),
        Router::new().route("/v1/balances", post(answer_slowly)),
        Router::new().route("/livez", get("ok")).fallback(pending::<()>),
    ];
    let mirrors = join_all(routers.map(start_mirror)).await;
    let read_balances = async |indexes: [usize; 2]| {
        let client = MirrorClient::new(indexes.map(|index| mirrors[index].url().clone()).into());
        client.unwrap().get_balances(&ACCOUNTS, Consistency::Current).await
    };
    for indexes in [[0, 1], [1, 0], [0, 3], [3, 0]] {
        // The hung request would end after 15 s, with a transient error that takes precedence.
        assert_eq!(read_balances(indexes).await.unwrap_err().code(), Some(ErrorCode::NotFound));
    }
    assert_eq!(read_balances([0, 2]).await.unwrap().context.checkpoint, LATEST);
}

/// Starts a mirror that refuses every read with `code`, except for the first `hung_count`. It answers
/// the requests that test its liveness.
async fn start_refusing_mirror(code: ErrorCode, hung_count: u64) -> Url {
    let request_count = Arc::new(AtomicU64::new(0));
    let refuse = async move || {
        if request_count.fetch_add(1, SeqCst) < hung_count {
            pending::<()>().await;
        }
        (StatusCode::from_u16(code.http_status()).unwrap(), Json(ApiError::new(code, "refused")))
    };
    let router = Router::new().route("/livez", get("ok"));
    let router = router.route("/v1/accounts/0/balance", get("{}")).fallback(refuse);
    start_mirror(router).await.url().clone()
}

/// Expects `code` within the latency limit from each order of a mirror that hangs and one that refuses.
async fn assert_quick_refusal(
    code: ErrorCode,
    hung_count: u64,
    read: impl AsyncFn(MirrorClient) -> Option<ClientError>,
) {
    for hung_counts in [[hung_count, 0], [0, hung_count]] {
        let urls = join_all(hung_counts.map(|count| start_refusing_mirror(code, count))).await;
        let (client, sent_at) = (MirrorClient::new(urls).unwrap(), Instant::now());
        assert_eq!(read(client).await.unwrap().code(), Some(code), "{hung_counts:?}");
        assert!(sent_at.elapsed() < MAX_LATENCY, "{code:?} {hung_counts:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_does_not_wait_for_one_hung_request_of_a_live_mirror() {
    let read = async |client: MirrorClient| {
        client.get_verified_balances(&ACCOUNTS, Consistency::Current, &LEDGER.eras).await.err()
    };
    let codes = [ErrorCode::InvalidRequest, ErrorCode::NotFound, ErrorCode::Pruned];
    join_all(codes.map(|code| assert_quick_refusal(code, 1, read))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn credible_refusal_does_not_wait_for_a_mirror_that_hangs_on_every_such_request() {
    let (invalid, eras) = (ErrorCode::InvalidRequest, &LEDGER.eras);
    let (future_time, old_id) =
        (Consistency::At(Timestamp(u64::MAX / 2)), "0-0-0".parse().unwrap());
    let empty_page = HistoryQuery { limit: Some(0), ..Default::default() };
    tokio::join!(
        assert_quick_refusal(ErrorCode::NotFound, u64::MAX, async |client| {
            client.get_history(AccountId(7), HistoryQuery::default()).await.err()
        }),
        assert_quick_refusal(invalid, u64::MAX, async |client| {
            client.get_balances(&ACCOUNTS, future_time).await.err()
        }),
        assert_quick_refusal(invalid, u64::MAX, async |client| {
            client.get_verified_balances(&ACCOUNTS, future_time, eras).await.err()
        }),
        assert_quick_refusal(invalid, u64::MAX, async |client| {
            client.get_verified_update(old_id, Consistency::Current, eras).await.err()
        }),
        assert_quick_refusal(invalid, u64::MAX, async |client| {
            client.get_verified_history(AccountId(0), empty_page, eras).await.err()
        }),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn false_refusal_of_a_verified_read_does_not_beat_a_slow_mirror() {
    let answer_slowly = async |Query(query): Query<ReadQuery>| {
        sleep(2 * MAX_LATENCY).await;
        let consistency = query.to_consistency().unwrap();
        Json(create_balances_reply(&LEDGER, LATEST, read_unix_ms(), consistency))
    };
    let slow = &start_mirror(Router::new().route("/v1/balances", post(answer_slowly))).await;
    let check_read = async |code| {
        let urls = vec![start_refusing_mirror(code, 0).await, slow.url().clone()];
        let client = MirrorClient::new(urls).unwrap();
        let reply = client.get_verified_balances(&ACCOUNTS, Consistency::Current, &LEDGER.eras);
        assert_eq!(reply.await.unwrap().context.checkpoint, LATEST, "{code:?}");
    };
    join_all([ErrorCode::InvalidRequest, ErrorCode::NotFound, ErrorCode::Pruned].map(check_read))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn mirror_that_was_behind_is_asked_again_while_another_hangs() {
    let request_count = Arc::new(AtomicU64::new(0));
    let read_balances = async move || {
        if request_count.fetch_add(1, SeqCst) < 2 {
            let error = ApiError::new(ErrorCode::Behind, "catching up");
            return (StatusCode::SERVICE_UNAVAILABLE, Json(error)).into_response();
        }
        Json(create_balances_reply(&LEDGER, LATEST, read_unix_ms(), Consistency::Current))
            .into_response()
    };
    let lagging = start_mirror(Router::new().route("/v1/balances", post(read_balances))).await;
    let urls = vec![start_mock(Behavior::Hangs, 0, 0).await.url, lagging.url().clone()];
    let client = MirrorClient::new(urls).unwrap();
    let reply = client.get_balances(&ACCOUNTS, Consistency::Current).await.unwrap();
    assert_eq!(reply.context.checkpoint, LATEST);
}

#[tokio::test(flavor = "multi_thread")]
async fn false_invalid_request_does_not_fail_an_unverified_read_of_a_slow_mirror() {
    let answer_slowly = async || {
        sleep(2 * MAX_LATENCY).await;
        Json(create_balances_reply(&LEDGER, LATEST, read_unix_ms(), Consistency::Current))
    };
    let slow = start_mirror(Router::new().route("/v1/balances", post(answer_slowly))).await;
    let urls = vec![start_refusing_mirror(ErrorCode::InvalidRequest, 0).await, slow.url().clone()];
    let reply =
        MirrorClient::new(urls).unwrap().get_balances(&ACCOUNTS, Consistency::Current).await;
    assert_eq!(reply.unwrap().context.checkpoint, LATEST);
}

//! A client that starts with only genesis, and the leaked keys of a closed era.

mod support;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::{
    Json, Router,
    extract::{Path, Query},
    routing::{get, post},
};
use quorumsync_client::{
    Client, MirrorClient, NodeClient, Receipt, RetryPolicy, api::*, open_era_file, proof_file::*,
};
use quorumsync_types::{testing::TestLedger, *};
use support::*;

const CLOSING: CheckpointNumber = CheckpointNumber(10);

/// Returns a ledger whose first era closed at `timestamp_ms`, with `era_count` later ones.
fn create_ledger(timestamp_ms: u64, era_count: u64) -> TestLedger {
    let ledger = TestLedger::new(1, 4, 2);
    for offset in 0..era_count {
        let number = CheckpointNumber(CLOSING.0 + offset);
        let header = CheckpointHeader { number, timestamp_ms, ..ledger.genesis.to_header() };
        let next = ledger.describe_era(&[4, 5, 6, 7], &[]);
        ledger.append_transition(ledger.create_transition(next, header));
    }
    ledger
}

fn route_eras(eras: Arc<EraTable>) -> Router {
    let get_eras = async move |Query(ErasQuery { after })| {
        let transitions =
            eras.iter_transitions(EraNumber(after)).take(MAX_ERAS_PER_REPLY).collect();
        Json(ErasReply { newest: eras.get_current().number(), transitions })
    };
    Router::new().route("/v1/eras", get(get_eras))
}

/// Answers at checkpoint 5 with the keys of genesis, whose holders pretend that their era goes on.
async fn serve_forged_balances(timestamp_ms: u64) -> NodeClient {
    let read_balances = async move |Query(query): Query<ReadQuery>| {
        let (ledger, consistency) = (TestLedger::new(1, 4, 2), query.to_consistency().unwrap());
        Json(create_balances_reply(&ledger, CheckpointNumber(5), timestamp_ms, consistency))
    };
    start_mirror(Router::new().route("/v1/balances", post(read_balances))).await
}

#[tokio::test]
async fn era_file_keeps_a_chain_of_several_pages_and_never_shrinks() {
    let (ledger, directory) = (create_ledger(read_unix_ms(), 40), tempfile::tempdir().unwrap());
    let path = directory.path().join("eras.json");
    let [first, second] = [(); 2].map(|()| open_era_file(&ledger.genesis, &path).unwrap());
    start_mirror(route_eras(ledger.eras.clone())).await.update_eras(&first).await.unwrap();
    second.add_transitions(ledger.eras.iter_transitions(EraNumber::GENESIS).take(1)).unwrap();
    let reopened = open_era_file(&ledger.genesis, &path).unwrap();
    assert_eq!(reopened.get_current().digest, ledger.eras.get_current().digest);

    let error = open_era_file(&TestLedger::new(2, 4, 2).genesis, &path).unwrap_err();
    assert!(error.to_string().contains("ledger ID"), "{error}");
}

#[tokio::test]
async fn closed_era_gives_no_fresh_answer_and_proves_nothing_after_its_end() {
    let closed_at_ms = read_unix_ms();
    let ledger = create_ledger(closed_at_ms, 1);
    // These limits hold without anchors.
    ledger.eras.trust_closed_eras();
    let bounded = Consistency::Bounded(Duration::from_secs(60));
    let as_of = Consistency::AsOf(CheckpointNumber(5));
    for (timestamp_ms, consistency, is_accepted) in [
        (closed_at_ms, Consistency::Current, false),
        (closed_at_ms, bounded, false),
        (closed_at_ms, as_of, true),
        (closed_at_ms + 1, as_of, false),
    ] {
        let mirror = serve_forged_balances(timestamp_ms).await;
        let read_with =
            async |eras| mirror.get_verified_balances(&[AccountId(0)], consistency, eras).await;
        let unaware_eras = ledger.genesis.to_era_table();
        read_with(&unaware_eras).await.unwrap();
        let result = read_with(&ledger.eras).await;
        assert_eq!(result.is_ok(), is_accepted, "{consistency:?}: {result:?}");
    }
}

#[test]
fn closed_era_cannot_certify_an_update_that_was_signed_after_its_end() {
    let old_ledger = TestLedger::new(1, 4, 2);
    let (genesis_ms, max_ttl_ms) = (old_ledger.genesis.timestamp_ms, old_ledger.eras.max_ttl_ms());
    let ledger = create_ledger(genesis_ms + 1_000, 1);
    for (lifetime_ms, is_accepted) in [(max_ttl_ms, true), (2 * max_ttl_ms, false)] {
        let id =
            UpdateId { expires_at_ms: genesis_ms + lifetime_ms, payer: AccountId(0), nonce: 0 };
        let operation = Operation::Transfer { payee: AccountId(1), amount: 1 };
        let proof = prove_updates(&old_ledger, &[old_ledger.sign_update(id, operation, b"")]);
        proof.verify(&old_ledger.eras).unwrap();
        assert_eq!(proof.verify(&ledger.eras).is_ok(), is_accepted);
    }
}

#[tokio::test]
async fn read_that_races_a_handover_is_repeated() {
    let now_ms = read_unix_ms();
    let (ledger, eras) = (create_ledger(now_ms, 1), TestLedger::new(1, 4, 2).eras);
    let (client_eras, request_count) = (eras.clone(), Arc::new(AtomicUsize::new(0)));
    let counter = request_count.clone();
    let read_balances = async move |Query(query): Query<ReadQuery>| {
        counter.fetch_add(1, Ordering::Relaxed);
        client_eras.add_transitions(ledger.eras.iter_transitions(EraNumber::GENESIS)).unwrap();
        let (old_ledger, consistency) = (ledger.with_own_table(), query.to_consistency().unwrap());
        Json(create_balances_reply(&old_ledger, CheckpointNumber(5), now_ms, consistency))
    };
    let mirror = start_mirror(Router::new().route("/v1/balances", post(read_balances))).await;
    // Only the first answer of the closed era could be honest.
    mirror.get_verified_balances(&[AccountId(0)], Consistency::Current, &eras).await.unwrap_err();
    assert_eq!(request_count.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn closed_era_cannot_prove_a_current_header_as_the_ancestor_of_its_own() {
    let closed_at_ms = read_unix_ms();
    let ledger = create_ledger(closed_at_ms, 1);
    let eras = ledger.eras.clone();
    let read_balances = async move |Query(query): Query<ReadQuery>| {
        let (number, consistency) = (CheckpointNumber(50), query.to_consistency().unwrap());
        // The honest members of era 1 sign the freshness statements.
        let mut reply = create_balances_reply(&ledger, number, closed_at_ms, consistency);
        let mut proof: BalanceProof = reply.proof.unwrap().decode_value().unwrap();
        let forged = proof.checkpoint.certificate.header.with_era(EraNumber(1), None);
        let parent_digest = forged.compute_digest();
        let child =
            CheckpointHeader { number: CLOSING, parent_digest, ..ledger.genesis.to_header() };
        proof.checkpoint =
            CheckpointProof { ancestors: vec![forged], certificate: ledger.certify(child) };
        reply.context = ReadContext::new(&forged, consistency.label());
        reply.proof = Some(Base64::from_value(&proof));
        Json(reply)
    };
    let mirror = start_mirror(Router::new().route("/v1/balances", post(read_balances))).await;
    let result = mirror.get_verified_balances(&[AccountId(0)], Consistency::Current, &eras).await;
    let error = result.unwrap_err();
    assert!(format!("{error:?}").contains("parent header"), "{error:?}");
}

/// Returns the headers from `first` through checkpoint 1,000.
fn extend_chain(first: CheckpointHeader) -> Vec<CheckpointHeader> {
    extend_chain_through(first, 1_000)
}

fn extend_chain_through(first: CheckpointHeader, last: u64) -> Vec<CheckpointHeader> {
    let create_child = |parent: &CheckpointHeader| {
        let (number, parent_digest) = (parent.number.next(), parent.compute_digest());
        (number.0 <= last).then_some(CheckpointHeader { number, parent_digest, ..*parent })
    };
    std::iter::successors(Some(first), create_child).collect()
}

/// Returns a ledger whose first era ends with the last of `headers`.
fn close_chain(headers: &[CheckpointHeader]) -> TestLedger {
    let ledger = TestLedger::new(1, 4, 2);
    let (next, closing) = (ledger.describe_era(&[4], &[]), *headers.last().unwrap());
    ledger.append_transition(ledger.create_transition(next, closing));
    ledger
}

fn route_headers(headers: Vec<CheckpointHeader>) -> Router {
    let get_headers = async move |Path(first): Path<u64>, Query(HeadersQuery { count })| {
        encode(&headers[(first - headers[0].number.0) as usize..][..count as usize].to_vec())
    };
    Router::new().route("/v1/checkpoints/{first}/headers", get(get_headers))
}

#[tokio::test]
async fn closed_era_gives_only_the_receipt_that_precedes_its_closing_header() {
    let old_ledger = TestLedger::new(1, 4, 2);
    let updates = [1, 2].map(|nonce| [create_transfer(&old_ledger, nonce, 1)]);
    let proofs = updates.each_ref().map(|updates| prove_updates(&old_ledger, updates));
    let headers = extend_chain(*proofs[0].checkpoint.get_header());
    for (index, is_genuine) in [(0, true), (1, false)] {
        let ledger = close_chain(&headers);
        let offline = Receipt::from_proof(proofs[index].clone(), &ledger.eras);
        assert_eq!(offline, Err(InvalidData::MissingAnchor(headers[0].number)));

        let reply = SubmitReply {
            ledger_id: ledger.eras.ledger_id(),
            results: Vec::new(),
            proofs: vec![Base64::from_value(&proofs[index])],
        };
        let router =
            route_headers(headers.clone()).route("/v1/updates", post(async move || Json(reply)));
        let client = Client::new(&ledger.genesis, vec![start_mirror(router).await.url().clone()]);
        let timeout = Duration::from_secs(if is_genuine { 120 } else { 1 });
        let policy = RetryPolicy { timeout, ..RetryPolicy::default() };
        let client = client.unwrap().with_eras(ledger.eras.clone()).with_retry_policy(policy);
        let result = client.submit(&updates[index]).await.remove(0);
        assert_eq!(result.is_ok(), is_genuine, "{result:?}");
    }
}

/// `verify_reply` checks a reply at `header`, which the keys of genesis have certified.
fn assert_anchor_is_required(
    header: CheckpointHeader,
    verify_reply: impl Fn(&EraTable) -> Result<(), InvalidData>,
) {
    let other = CheckpointHeader { timestamp_ms: header.timestamp_ms + 1, ..header };
    for (first, is_genuine) in [(header, true), (other, false)] {
        let headers = extend_chain(first);
        let eras = close_chain(&headers).eras;
        assert_eq!(verify_reply(&eras), Err(InvalidData::MissingAnchor(header.number)));
        eras.add_headers(&headers[..headers.len() - 1]).unwrap();
        assert_eq!(verify_reply(&eras).is_ok(), is_genuine);
    }
}

#[test]
fn verify_method_of_each_reply_requires_the_anchor_of_a_closed_era() {
    let (ledger, number) = (TestLedger::new(1, 4, 2), CheckpointNumber(5));
    let balances = create_balances_reply(&ledger, number, 1, Consistency::AsOf(number));
    let proof: BalanceProof = balances.proof.as_ref().unwrap().decode_value().unwrap();
    let header = *proof.checkpoint.get_header();
    assert_anchor_is_required(header, |eras| balances.verify(eras));
    let mut fields = serde_json::json!(balances);
    let entry = fields["balances"][0].as_object().unwrap().clone();
    fields.as_object_mut().unwrap().extend(entry);
    let balance: BalanceReply = serde_json::from_value(fields).unwrap();
    assert_anchor_is_required(header, |eras| balance.verify(eras));

    let update = create_transfer(&ledger, 1, 1);
    let proof = prove_updates(&ledger, std::slice::from_ref(&update));
    let (header, proof) = (*proof.checkpoint.get_header(), Base64::from_value(&proof));
    let record = UpdateRecord::new(update.view(), header.number, Outcome::Applied);
    let context = ReadContext::new(&header, ConsistencyLabel::AsOf);
    let line =
        CheckpointUpdates { context, updates: vec![record.clone()], proof: Some(proof.clone()) };
    assert_anchor_is_required(header, |eras| line.verify(eras).map(drop));
    let saved = UpdateReply {
        context,
        status: UpdateStatus::Saved,
        update: Some(record.clone()),
        opened_account: None,
        proof: Some(proof.clone()),
        freshness: None,
    };
    assert_anchor_is_required(header, |eras| saved.verify(eras).map(drop));
    let timestamp_ms = header.timestamp_ms;
    let page = HistoryReply {
        context,
        account: record.payer,
        entries: vec![HistoryRecord { update: record, timestamp_ms, balance_after: Amount(0) }],
        proofs: vec![proof],
        has_more: false,
        next: HistoryCursor((header.number.next(), 0)),
        freshness: None,
    };
    assert_anchor_is_required(header, |eras| page.verify(HistoryQuery::default(), eras));

    let checkpoint = create_checkpoint_reply(&ledger, header, Vec::new());
    assert_anchor_is_required(checkpoint.header, |eras| checkpoint.verify(eras).map(drop));
}

#[tokio::test]
async fn proof_file_of_a_closed_era_is_unconfirmed_until_a_mirror_links_it() {
    let (old_ledger, number) = (TestLedger::new(1, 4, 2), 5);
    let create_balances = |timestamp_ms| {
        let checkpoint = CheckpointNumber(number);
        let reply =
            create_balances_reply(&old_ledger, checkpoint, timestamp_ms, Consistency::Current);
        let mut proof: BalanceProof = reply.proof.unwrap().decode_value().unwrap();
        let header = CheckpointHeader { account_count: 1, ..*proof.checkpoint.get_header() };
        proof.checkpoint.certificate = old_ledger.certify(header);
        let (proof, next_proof, eras) = (Base64::from_value(&proof), None, Vec::new());
        let line =
            ProofLine::Balances(StateProof { checkpoint, timestamp_ms, proof, next_proof, eras });
        let row = BalanceRow { checkpoint, account: AccountId(0), balance: Amount(5) };
        format!("{}\n{}\n", serde_json::json!(line), serde_json::json!(row))
    };
    let create_stream = |timestamp_ms| encode_empty_line_at(&old_ledger, number, timestamp_ms);
    for [genuine, forged] in [[2, 1].map(create_balances), [2, 1].map(create_stream)] {
        let report = verify_proof_file(genuine.as_bytes(), &old_ledger.eras).unwrap();
        let headers = extend_chain(match &report {
            ProofReport::Balances { checkpoint, .. } => checkpoint.header,
            ProofReport::Stream(stream) => stream.last.header,
            ProofReport::Statement(_) => unreachable!(),
        });
        let ledger = close_chain(&headers);
        let router = route_headers(headers).merge(route_eras(ledger.eras.clone()));
        let mirrors = MirrorClient::from(start_mirror(router).await);
        for (text, expected) in [(genuine, Some(report)), (forged, None)] {
            let error = verify_proof_file(text.as_bytes(), &ledger.eras).unwrap_err();
            assert!(matches!(error, ProofFileError::Unconfirmed { .. }), "{error}");

            let eras = ledger.genesis.to_era_table();
            let file = verify_file_certificates(text.as_bytes(), &eras).unwrap();
            assert_eq!(mirrors.confirm_file(file, &eras).await.ok(), expected);
        }
    }
}

#[tokio::test]
async fn closed_era_proves_only_the_balance_that_precedes_its_closing_header() {
    let (number, now_ms) = (CheckpointNumber(5), read_unix_ms());
    let replies = [5, 6].map(|balance| {
        let (ledger, consistency) = (TestLedger::new(1, 4, 2), Consistency::AsOf(number));
        create_balances_reply_with(&ledger, number, now_ms, consistency, balance)
    });
    let chains = replies.each_ref().map(|reply| {
        let proof: BalanceProof = reply.proof.as_ref().unwrap().decode_value().unwrap();
        extend_chain(proof.checkpoint.certificate.header)
    });
    for (reply_index, chain_index) in [(0, 0), (1, 0), (1, 1)] {
        let ledger = close_chain(&chains[0]);
        let (reply, headers) = (replies[reply_index].clone(), chains[chain_index].clone());
        let router = route_headers(headers).route("/v1/balances", post(async move || Json(reply)));
        let (mirror, consistency) = (start_mirror(router).await, Consistency::AsOf(number));
        match mirror.get_verified_balances(&[AccountId(0)], consistency, &ledger.eras).await {
            Ok(_) => assert_eq!(reply_index, 0),
            Err(error) => {
                assert!(
                    reply_index == 1 && format!("{error:?}").contains("end of the era"),
                    "{error:?}"
                )
            }
        }
    }
}

/// As those of a hedged read or of a resent update do.
#[tokio::test]
async fn concurrent_downloads_of_one_anchor_do_not_each_fetch_every_header() {
    const RANGE_COUNT: usize = 400;
    let first = TestLedger::new(1, 4, 2).genesis.to_header();
    let headers = extend_chain_through(first, (RANGE_COUNT * MAX_RANGE_HEADERS) as u64);
    let (ledger, header) = (close_chain(&headers), headers[1]);
    let request_count = Arc::new(AtomicUsize::new(0));
    let (counter, headers) = (request_count.clone(), Arc::new(headers));
    let get_headers = async move |Path(first): Path<usize>, Query(HeadersQuery { count })| {
        counter.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_millis(20)).await;
        encode(&headers[first..][..count as usize].to_vec())
    };
    let router = Router::new().route("/v1/checkpoints/{first}/headers", get(get_headers));
    let mirror = start_mirror(router).await;
    let downloads = (0..4).map(|_| mirror.verify_anchor(&header, &ledger.eras));
    futures::future::try_join_all(downloads).await.unwrap();
    let request_count = request_count.load(Ordering::Relaxed);
    assert!(request_count < 2 * RANGE_COUNT, "{request_count} requests");
}

#[test]
fn anchors_outlast_their_process_but_not_their_ledger() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("eras.json");
    for (timestamp_ms, expected_header_count) in [(1, 9_000), (1, 4_096), (2, 9_000)] {
        let ledger = TestLedger::new(1, 4, 2);
        let mut headers = vec![ledger.genesis.to_header()];
        for number in (1..=9_001).map(CheckpointNumber) {
            let parent = headers[headers.len() - 1];
            headers.push(CheckpointHeader {
                number,
                timestamp_ms,
                parent_digest: parent.compute_digest(),
                ..parent
            });
        }
        let transition = ledger.create_transition(ledger.describe_era(&[4], &[]), headers[9_001]);
        std::fs::write(&path, serde_json::to_vec(&[transition]).unwrap()).unwrap();
        let mut header_count = 0;
        let eras = open_era_file(&ledger.genesis, &path).unwrap();
        let result = eras.verify_anchor_with(&headers[1], |range| {
            header_count += range.iter_numbers().count();
            Ok::<_, InvalidData>(headers[range.first.0 as usize..=range.last.0 as usize].to_vec())
        });
        assert_eq!((result, header_count + 1), (Ok(()), expected_header_count));
    }
}

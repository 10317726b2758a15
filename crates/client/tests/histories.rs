//! A mirror cannot repeat an entry of a history, and one that omits an entry causes a failover.

mod support;

use std::{
    io::{self, BufReader, Read},
    sync::Arc,
};

use axum::{
    Json, Router,
    extract::Query,
    routing::{get, post},
};
use quorumsync_client::{ClientError, MirrorClient, NodeClient, api::*, proof_file::*};
use quorumsync_types::{testing::TestLedger, *};
use support::{create_balances_reply_with, prove_updates_at, start_mirror};

const ACCOUNT: AccountId = AccountId(0);

/// From checkpoint 2 on, each has `update_count` deposits of 1 to an account that starts empty.
struct Deposits {
    ledger: TestLedger,
    update_count: u64,
    last: CheckpointNumber,
    memo: Vec<u8>,
}

type AlterPage = fn(HistoryQuery, &mut HistoryReply);

impl Deposits {
    fn new(last: u64, update_count: u64, memo_length: usize) -> Arc<Self> {
        let (ledger, last) = (TestLedger::new(1, 1, 2), CheckpointNumber(last));
        Arc::new(Self { ledger, update_count, last, memo: vec![0; memo_length] })
    }

    fn compute_balance(&self, number: CheckpointNumber) -> u64 {
        (number.0 - 1) * self.update_count
    }

    fn create_balances_reply(&self, number: CheckpointNumber) -> BalancesReply {
        let (balance, consistency) = (self.compute_balance(number), Consistency::AsOf(number));
        create_balances_reply_with(&self.ledger, number, 0, consistency, balance)
    }

    /// Each checkpoint has two pages: its first entry, and the others.
    fn create_page(&self, query: HistoryQuery) -> HistoryReply {
        let HistoryCursor((number, first_index)) =
            query.cursor.unwrap_or_default().max(create_cursor(2, 0));
        let sign_deposit = |index| {
            let nonce = number.0 * self.update_count + index;
            let id = UpdateId { expires_at_ms: 1, payer: AccountId(1), nonce };
            self.ledger.sign_update(
                id,
                Operation::Transfer { payee: ACCOUNT, amount: 1 },
                &self.memo,
            )
        };
        let updates = Vec::from_iter((0..self.update_count).map(sign_deposit));
        let (indexes, next) = match first_index {
            0 => (0..1, create_cursor(number.0, 1)),
            _ => (first_index..updates.len() as u32, create_cursor(number.0 + 1, 0)),
        };
        let create_entry = |index: u32| HistoryRecord {
            update: UpdateRecord::new(updates[index as usize].view(), number, Outcome::Applied),
            timestamp_ms: self.ledger.genesis.timestamp_ms,
            balance_after: Amount(self.compute_balance(number.previous()) + u64::from(index) + 1),
        };
        let proof = prove_updates_at(&self.ledger, number, &updates, indexes.clone().collect());
        HistoryReply {
            context: ReadContext {
                consistency: ConsistencyLabel::AtLeast,
                ..self.create_balances_reply(self.last).context
            },
            account: ACCOUNT,
            entries: indexes.map(create_entry).collect(),
            proofs: vec![Base64::from_value(&proof)],
            has_more: next.0.0 <= self.last,
            next,
            freshness: None,
        }
    }

    async fn start_mirror(self: &Arc<Self>, alter_page: AlterPage) -> NodeClient {
        let (balances, history) = (self.clone(), self.clone());
        let read_balances = async move |Query(query): Query<ReadQuery>| {
            Json(balances.create_balances_reply(CheckpointNumber(query.as_of.unwrap())))
        };
        let read_history = async move |Query(query): Query<HistoryQuery>| {
            let mut page = history.create_page(query);
            alter_page(query, &mut page);
            Json(page)
        };
        let router = Router::new().route("/v1/balances", post(read_balances));
        start_mirror(router.route("/v1/accounts/0/history", get(read_history))).await
    }

    /// Returns the statement's file, which is partial after an error.
    async fn read_statement(&self, mirrors: &[&NodeClient]) -> (Vec<u8>, Result<(), ClientError>) {
        let client =
            MirrorClient::new(mirrors.iter().map(|it| it.url().clone()).collect()).unwrap();
        let (period, mut file) =
            ([CheckpointNumber(1), self.last].map(Consistency::AsOf), Vec::new());
        let write_line = |line| {
            serde_json::to_writer(&mut file, &line).unwrap();
            file.push(b'\n');
            Ok(())
        };
        let result = client.read_statement(ACCOUNT, period, &self.ledger.eras, write_line).await;
        (file, result.map(drop))
    }

    async fn check_failover(self: &Arc<Self>, alter_page: AlterPage) {
        let (liar, honest) =
            (self.start_mirror(alter_page).await, self.start_mirror(|_, _| {}).await);
        let (file, result) = self.read_statement(&[&liar]).await;
        assert!(matches!(result, Err(ClientError::Verification(_))), "{result:?}");
        assert_eq!(
            file.split_inclusive(|&byte| byte == b'\n').count(),
            1,
            "only the opening is true"
        );

        let (file, result) = self.read_statement(&[&liar, &honest]).await;
        result.unwrap();
        let report = verify_proof_file(&file[..], &self.ledger.eras).unwrap();
        let ProofReport::Statement(statement) = report else { panic!("{report}") };
        assert_eq!(statement.entries.len() as u64, self.compute_balance(self.last));
    }
}

fn create_cursor(number: u64, index: u32) -> HistoryCursor {
    HistoryCursor((CheckpointNumber(number), index))
}

fn remove_entries(page: &mut HistoryReply) {
    (page.entries, page.proofs) = Default::default();
}

/// Omits the first `UPDATE_COUNT` deposits, and lowers each later `balance_after` to match.
fn hide_first_checkpoint<const UPDATE_COUNT: u64>(query: HistoryQuery, page: &mut HistoryReply) {
    skip_first_checkpoint(query, page);
    page.entries.iter_mut().for_each(|entry| entry.balance_after.0 -= UPDATE_COUNT);
}

fn skip_first_checkpoint(query: HistoryQuery, page: &mut HistoryReply) {
    if query.cursor == Some(create_cursor(2, 0)) {
        remove_entries(page);
        page.next = create_cursor(3, 0);
    }
}

#[test]
fn page_lies_between_its_cursor_and_next() {
    let deposits = Deposits::new(4, 3, 0);
    let query = HistoryQuery { cursor: Some(create_cursor(3, 1)), ..HistoryQuery::default() };
    let page = deposits.create_page(query);
    // The entries are at 3-1 and 3-2.
    for (start, end, expected) in [
        ((3, 1), (3, 3), true),
        ((1, 7), (9, 0), true),
        ((3, 2), (4, 0), false),
        ((4, 0), (5, 0), false),
        ((3, 1), (3, 2), false),
        ((3, 1), (2, 0), false),
    ] {
        let (start, end) = (create_cursor(start.0, start.1), create_cursor(end.0, end.1));
        let query = HistoryQuery { cursor: Some(start), ..query };
        let mut page = HistoryReply { next: end, ..page.clone() };
        assert_eq!(page.verify(query, &deposits.ledger.eras).is_ok(), expected, "{start} to {end}");

        let query = HistoryQuery { cursor: Some(end), order: Some(HistoryOrder::Desc), ..query };
        page.entries.reverse();
        page.next = start;
        assert_eq!(page.verify(query, &deposits.ledger.eras).is_ok(), expected, "{end} to {start}");
    }
}

#[tokio::test]
async fn verified_history_refuses_a_page_of_another_consistency_or_an_earlier_checkpoint() {
    let deposits = Deposits::new(4, 3, 0);
    let alterations: [AlterPage; 2] = [
        |_, page| page.context.consistency = ConsistencyLabel::Current,
        |_, page| page.context.checkpoint = CheckpointNumber(3),
    ];
    for alter_page in alterations {
        let query = HistoryQuery { at_least: Some(4), ..HistoryQuery::default() };
        let mirror = deposits.start_mirror(alter_page).await;
        let result = mirror.get_verified_history(ACCOUNT, query, &deposits.ledger.eras).await;
        assert!(matches!(result, Err(ClientError::Verification(_))), "{result:?}");
    }
}

#[tokio::test]
async fn verified_history_refuses_a_page_that_repeats_a_deposit() {
    let deposits = Deposits::new(4, 3, 0);
    let replay_first_page: AlterPage =
        |_, page| *page = Deposits::new(4, 3, 0).create_page(HistoryQuery::default());
    let (mirror, eras) = (deposits.start_mirror(replay_first_page).await, &deposits.ledger.eras);
    let query = HistoryQuery { at_least: Some(4), ..HistoryQuery::default() };
    let page = mirror.get_verified_history(ACCOUNT, query, eras).await.unwrap();
    let query = HistoryQuery { cursor: Some(page.next), ..query };
    let result = mirror.get_verified_history(ACCOUNT, query, eras).await;
    assert!(matches!(result, Err(ClientError::Verification(_))), "{result:?}");
}

#[tokio::test]
async fn statement_fails_over_from_a_mirror_that_falsifies_balance_after() {
    Deposits::new(4, 2, 0).check_failover(hide_first_checkpoint::<2>).await;
}

#[tokio::test]
async fn statement_fails_over_from_a_mirror_that_skips_entries_with_its_cursor() {
    Deposits::new(4, 2, 0).check_failover(skip_first_checkpoint).await;
}

#[tokio::test]
async fn statement_fails_over_from_a_mirror_that_sends_endless_empty_pages() {
    let advance_by_one_index: AlterPage = |query, page| {
        remove_entries(page);
        let HistoryCursor((number, index)) = query.cursor.unwrap();
        page.next = create_cursor(number.0, index + 1);
    };
    Deposits::new(4, 2, 0).check_failover(advance_by_one_index).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_of_several_segments_fails_over_before_it_yields_a_false_line() {
    Deposits::new(160, 60, 3_900).check_failover(hide_first_checkpoint::<60>).await;
}

#[tokio::test]
async fn proof_file_with_an_endless_or_very_dense_line_is_refused() {
    let deposits = Deposits::new(2, 2, 0);
    let (file, _) = deposits.read_statement(&[&deposits.start_mirror(|_, _| {}).await]).await;
    let verify_input = |input: &mut dyn Read| {
        verify_proof_file(BufReader::new(input), &deposits.ledger.eras).unwrap_err().to_string()
    };
    for prefix in [&[], &file[..]] {
        let error = verify_input(&mut prefix.chain(io::repeat(0).take(600 << 20)));
        assert!(error.contains("a line is longer than 536870912 bytes"), "{error}");
    }
    let dense_line = format!("{{\"padding\":[{}0]}}", "0,".repeat(1 << 24));
    let error = verify_input(&mut dense_line.as_bytes());
    assert!(error.contains("JSON tokens"), "{error}");
}

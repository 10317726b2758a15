//! Each validator is fed the history that a specific bug would leave.

use std::ops::Range;
use std::time::Duration;

use quorumsync_client::api::{ErrorCode, HistoryCursor};
use quorumsync_harness::byzantine::ActionCounts;
use quorumsync_harness::checker::Promise::{self, *};
use quorumsync_harness::metrics::Metrics;
use quorumsync_harness::record::*;
use quorumsync_harness::report::{Report, Summary};
use quorumsync_types::testing::INITIAL_BALANCE;
use quorumsync_types::{AuthorityIndex, CheckpointNumber, CutEntry, Digest, Operation, Outcome};

use crate::fixture::*;

#[track_caller]
fn assert_violation(fixture: &Fixture, promise: Promise, expected_text: &str) {
    let violations = fixture.create_checker().find_violations();
    assert!(
        violations
            .iter()
            .any(|found| found.promise == promise && found.detail.contains(expected_text)),
        "expected {promise} with {expected_text:?}, found {violations:#?}"
    );
}

#[track_caller]
fn assert_no_violation(fixture: &Fixture) {
    assert_eq!(fixture.create_checker().find_violations(), []);
}

/// Makes the query after checkpoint 10 a `consistency` query that is answered at `number`.
fn create_answer_at(consistency: Consistency, number: usize) -> Fixture {
    let mut fixture = Fixture::new("");
    let answer = Answer { label: consistency.label(), ..fixture.get_query(number).answer.unwrap() };
    let query = fixture.get_query(10);
    (query.consistency, query.answer) = (consistency, Some(answer));
    fixture
}

/// The update that checkpoint `number` adds to the history of [`PAYEE`].
fn create_listed_update(fixture: &Fixture, number: u64) -> ListedUpdate {
    let checkpoint = CheckpointNumber(number);
    let SavedUpdate { id, digest, operation, .. } =
        fixture.record.get_checkpoint(checkpoint).unwrap().updates[0];
    let inclusion = Inclusion { checkpoint, outcome: Outcome::Applied };
    let balance_after = Some(INITIAL_BALANCE + number);
    ListedUpdate { id, digest, payer: id.payer, operation, inclusion, balance_after }
}

/// Makes the answer at checkpoint 20 a history page from checkpoint `numbers.start`, which lists
/// the updates of `numbers` after `edit_updates` and continues at `numbers.end`.
fn create_history_page(
    numbers: Range<u64>,
    has_more: bool,
    edit_updates: fn(&mut Vec<ListedUpdate>),
) -> Fixture {
    let mut fixture = Fixture::new("");
    let [cursor, next] =
        [numbers.start, numbers.end].map(|number| HistoryCursor((CheckpointNumber(number), 0)));
    let mut updates = numbers.map(|number| create_listed_update(&fixture, number)).collect();
    edit_updates(&mut updates);
    let (query, updates) = (fixture.get_query(20), UpdateList::from_iter(updates));
    query.subject = Subject::HistoryPage(PAYEE, cursor);
    query.answer.as_mut().unwrap().value = Value::HistoryPage { updates, next, has_more };
    fixture
}

fn format_summary(fixture: &Fixture) -> String {
    let checker = fixture.create_checker();
    let report = Report::new(&checker, &Metrics::new(&checker, None));
    Summary { report: &report, product_binary: "".as_ref(), genesis_path: "".as_ref() }.to_string()
}

#[test]
fn correct_history_passes() {
    let fixture = Fixture::new("");
    assert_no_violation(&fixture);
    assert_eq!(fixture.create_checker().count_checked_answers(), 82);
}

#[test]
fn summary_lists_the_checks_skipped_without_a_final_quorum() {
    let summary = format_summary(&Fixture::new(""));
    assert!(summary.contains("P1 to P7") && !summary.contains("SKIPPED"), "{summary}");

    let mut fixture = Fixture::new("fault = [{at_s = 39, action = 'kill', authorities = '0-1'}]");
    fixture.record.history.truncate(38);
    fixture.add_status(42.0, Some(41));
    assert_no_violation(&fixture);
    let summary = format_summary(&fixture);
    assert!(summary.contains("PASSED") && !summary.contains("P1 to P7"), "{summary}");
    for expected in ["P1: 1 watermarks", "P1: 6 answers", "P2: 3 receipts", "P4: that mirrors"] {
        assert!(summary.contains(&format!("SKIPPED check of {expected}")), "{summary}");
    }
}

#[test]
fn p1_catches_certificate_below_quorum() {
    let mut fixture = Fixture::new("");
    fixture.record.history[4].signer_count = 2;
    assert_violation(&fixture, P1, "2 valid signatures, expected 3");
}

#[test]
fn p1_catches_content_that_does_not_match_its_root() {
    let mut fixture = Fixture::new("");
    fixture.record.history[4].matches_roots = false;
    assert_violation(&fixture, P1, "does not certify");
}

#[test]
fn p1_catches_fork() {
    let mut fixture = Fixture::new("");
    fixture.record.history[4].header.timestamp_ms += 1;
    fixture.record.history[40].header.timestamp_ms += 1;
    assert_violation(&fixture, P1, "checkpoint 6 does not extend");
    assert_violation(&fixture, P1, "uncertified digest");
    assert_violation(&fixture, P1, "holds a different checkpoint 41");
}

#[test]
fn p1_catches_wrong_balance() {
    let mut fixture = Fixture::new("");
    fixture.get_query(7).answer.as_mut().unwrap().value = Value::Balance(1_000_000_006);
    assert_violation(&fixture, P1, "expected Balance(1000000007)");
}

#[test]
fn p1_catches_wrong_update_status() {
    for (submission_index, value, expected) in
        [(3, Value::NotFound, "Saved"), (8, Value::Expired, "NotFound")]
    {
        let mut fixture = Fixture::new("");
        fixture.get_query(7).subject =
            Subject::Update(fixture.record.submissions[submission_index].id);
        fixture.get_query(7).answer.as_mut().unwrap().value = value;
        assert_violation(&fixture, P1, &format!("expected {expected}"));
    }
}

#[test]
fn p1_catches_every_error_except_behind_and_rate_limited() {
    let create_fixture = |error| {
        let mut fixture = Fixture::new("");
        let query = fixture.get_query(7);
        (query.answer, query.error) = (None, error);
        fixture
    };
    assert_no_violation(&create_fixture(None));
    for code in [ErrorCode::Behind, ErrorCode::RateLimited] {
        assert_no_violation(&create_fixture(Some(ReplyError::Code(code))));
    }
    for (error, expected) in [
        (ReplyError::Code(ErrorCode::NotFound), "error 404"),
        (ReplyError::Code(ErrorCode::Pruned), "error 410"),
        (ReplyError::Code(ErrorCode::Internal), "error 500"),
        (ReplyError::Malformed, "malformed"),
    ] {
        assert_violation(&create_fixture(Some(error)), P1, expected);
    }
}

#[test]
fn p1_accepts_pruned_only_for_history_that_the_mirror_is_set_not_to_hold() {
    let create_fixture = |mirrors, consistency| {
        let mut fixture =
            Fixture::new(&format!("storage = [{{mirrors = '{mirrors}', retention_s = 1}}]"));
        let query = fixture.get_query(7);
        (query.answer, query.error) = (None, Some(ReplyError::Code(ErrorCode::Pruned)));
        query.consistency = consistency;
        fixture
    };
    let as_of = Consistency::AsOf(CheckpointNumber(1));
    assert_no_violation(&create_fixture(0, as_of));
    assert_violation(&create_fixture(1, as_of), P1, "error 410");
    assert_violation(&create_fixture(0, Consistency::Current), P1, "error 410");
}

#[test]
fn p1_accepts_last_full_short_and_empty_history_pages() {
    for (numbers, has_more) in [(15..21, false), (3..11, true), (3..5, true), (30..30, false)] {
        assert_no_violation(&create_history_page(numbers, has_more, |_| {}));
    }
}

#[test]
fn p1_catches_wrong_history_entries() {
    let edits: [fn(&mut Vec<ListedUpdate>); 5] = [
        |updates| updates.truncate(5),
        |updates| updates.swap(1, 2),
        |updates| updates[1].balance_after = Some(0),
        |updates| updates[1].inclusion.outcome = Outcome::InsufficientFunds,
        |updates| updates[1].operation = Operation::Transfer { payee: PAYEE, amount: 2 },
    ];
    for edit in edits {
        assert_violation(&create_history_page(15..21, false, edit), P1, "expected HistoryPage");
    }
}

#[test]
fn p1_catches_history_page_that_ends_early_or_late_or_does_not_advance() {
    for (numbers, has_more) in [(15..18, false), (15..22, false), (3..12, true), (3..3, true)] {
        let fixture = create_history_page(numbers, has_more, |_| {});
        assert_violation(&fixture, P1, "expected HistoryPage");
    }
}

#[test]
fn p1_catches_stream_line_with_a_missing_or_extra_update() {
    let create_fixture = |numbers: &[u64]| {
        let mut fixture = create_answer_at(Consistency::AsOf(CheckpointNumber(9)), 9);
        let updates = (numbers.iter().map(|&number| create_listed_update(&fixture, number)))
            .map(|update| ListedUpdate { balance_after: None, ..update })
            .collect();
        let query = fixture.get_query(10);
        query.subject = Subject::StreamLine(PAYEE);
        query.answer.as_mut().unwrap().value = Value::StreamLine(updates);
        fixture
    };
    assert_no_violation(&create_fixture(&[9]));
    assert_violation(&create_fixture(&[]), P1, "expected StreamLine");
    assert_violation(&create_fixture(&[8, 9]), P1, "expected StreamLine");
}

#[test]
fn p1_catches_watermark_without_certificate() {
    let mut fixture = Fixture::new("");
    fixture.add_status(42.0, Some(1 << 60));
    assert_violation(&fixture, P1, "uncertified watermark");
}

#[test]
fn p2_catches_dropped_update() {
    let fixture = Fixture::with_updates("", |checkpoints| checkpoints[4].clear());
    assert_violation(&fixture, P2, "the history holds None");
}

#[test]
fn p2_catches_checkpoints_lost_on_all_nodes() {
    let mut fixture = Fixture::new("");
    fixture.record.final_headers = [(MIRROR_0, fixture.record.history[30].header)].into();
    assert_violation(&fixture, P2, "no node holds it");
}

#[test]
fn p3_catches_watermark_of_an_old_disk() {
    let mut fixture = Fixture::new("");
    fixture.add_status(11.0, None);
    assert_no_violation(&fixture);
    fixture.add_status(11.1, Some(9));
    assert_violation(&fixture, P3, "mirror-0 reported checkpoint 10 at 10.750 s, then 9");
}

#[test]
fn p3_accepts_concurrent_replies_in_either_order() {
    let mut fixture = Fixture::new("");
    fixture.add_status(11.1, Some(9)).sent_s = 9.9;
    assert_no_violation(&fixture);
}

#[test]
fn p4_catches_answers_staler_than_requested() {
    for consistency in [
        Consistency::Current,
        Consistency::Bounded(Duration::from_millis(400)),
        Consistency::AtLeast(CheckpointNumber(10)),
        Consistency::AsOf(CheckpointNumber(8)),
    ] {
        assert_violation(&create_answer_at(consistency, 9), P4, "at checkpoint 9, but");
    }
}

#[test]
fn p4_accepts_staleness_that_the_query_allows() {
    assert_no_violation(&create_answer_at(Consistency::Bounded(Duration::from_millis(600)), 9));
    assert_no_violation(&create_answer_at(Consistency::AtLeast(CheckpointNumber(2)), 9));
    assert_no_violation(&create_answer_at(Consistency::AsOf(CheckpointNumber(2)), 2));
}

#[test]
fn p4_catches_bounded_answer_labelled_current() {
    let mut fixture = Fixture::new("");
    fixture.get_query(10).consistency = Consistency::Bounded(Duration::from_secs(1));
    assert_violation(&fixture, P4, "wrong consistency label");
}

#[test]
fn p4_requires_recovery_only_with_an_honest_quorum() {
    let create_stalled_fixture = |fault: &str| {
        let mut fixture = Fixture::new(&format!("fault = [{{at_s = 39, {fault}}}]"));
        let queries = std::mem::take(&mut fixture.record.queries).into_iter();
        fixture.record.queries =
            queries.filter(|query| query.sent_s < 39.0 || query.mirror != MIRROR_0).collect();
        fixture
    };
    let fixture = create_stalled_fixture("action = 'kill', authorities = '0'");
    assert_violation(&fixture, P4, "mirror-0 reaches an honest quorum");
    assert_no_violation(&create_stalled_fixture("action = 'kill', authorities = '0-1'"));
    assert_no_violation(&create_stalled_fixture("action = 'partition', mirrors = '0'"));
}

#[test]
fn p4_catches_stalled_ledger() {
    let mut fixture = Fixture::new("");
    fixture.record.history.truncate(39);
    assert_violation(&fixture, P4, "no checkpoint follows 39");
}

#[test]
fn p4_catches_crash_of_honest_node() {
    let mut fixture = Fixture::new("");
    fixture.record.crashes.insert(Crash { node: AUTHORITY_0, detail: "panic".into() });
    assert_violation(&fixture, P4, "authority-0 exited");
}

#[test]
fn p5_catches_proof_against_honest_node() {
    let mut fixture = Fixture::new(BYZANTINE_AUTHORITY_3);
    fixture.add_evidence(AUTHORITY_0);
    assert_violation(&fixture, P5, "against honest authority-0");
}

#[test]
fn p5_catches_proof_that_does_not_verify() {
    let mut fixture = Fixture::new(BYZANTINE_AUTHORITY_3);
    fixture.add_evidence(AUTHORITY_3).verification_error = Some("bad signature".into());
    assert_violation(&fixture, P5, "does not verify");
}

#[test]
fn p5_catches_offender_without_proof() {
    let mut fixture = Fixture::new(BYZANTINE_AUTHORITY_3);
    let counts = ActionCounts { provable_offence_count: 50, ..ActionCounts::default() };
    fixture.record.action_counts.insert(AUTHORITY_3, counts);
    assert_violation(&fixture, P5, "no proof was saved");
    fixture.add_evidence(AUTHORITY_3);
    assert_no_violation(&fixture);
}

#[test]
fn p6_catches_duplicate() {
    let fixture = Fixture::with_updates("", |checkpoints| {
        checkpoints[5].insert(0, checkpoints[4][0].clone())
    });
    assert_violation(&fixture, P6, "a second time");
}

#[test]
fn p6_catches_expired_update() {
    let fixture = Fixture::with_updates("", |checkpoints| checkpoints.swap(0, 5));
    assert_violation(&fixture, P6, "checkpoint 6 with timestamp");
}

#[test]
fn p6_catches_invalid_and_forged_updates() {
    let mut fixture = Fixture::new("");
    fixture.record.submissions[3].kind = SubmissionKind::Invalid(Defect::WrongKey);
    fixture.record.submissions.remove(8);
    assert_violation(&fixture, P6, "is invalid: WrongKey");
    assert_violation(&fixture, P6, "its payer never signed");
}

#[test]
fn p6_catches_update_of_a_replaced_key() {
    let fixture = Fixture::with_updates("", |checkpoints| {
        checkpoints[0][0].operation = Operation::RotateKey { key: Default::default() };
        checkpoints[5][0].id.payer = checkpoints[0][0].id.payer;
    });
    assert_violation(&fixture, P6, "whose key was replaced");
}

#[test]
fn p6_catches_execution_that_differs_from_the_model() {
    let mut fixture = Fixture::new("");
    let header = &mut fixture.record.history[40].header;
    (header.state_root, header.outcomes_root) = (Digest::default(), Digest::default());
    assert_violation(&fixture, P6, "other balances");
    assert_violation(&fixture, P6, "other outcomes");
}

#[test]
fn p7_catches_stream_above_its_rate() {
    let create_fixture = |update_count, byte_count| {
        let mut fixture = Fixture::new("load = {rate = [[0, 200]]}");
        let (digest, owner) = (Default::default(), AuthorityIndex(3));
        for checkpoint in &mut fixture.record.history {
            checkpoint.cut_entries.push(CutEntry {
                digest,
                owner,
                update_count,
                byte_count,
                expires_at_ms: 0,
            });
        }
        fixture
    };
    assert_no_violation(&create_fixture(100, 64_000));
    assert_violation(&create_fixture(150, 64_000), P7, "digests beyond its rate of 100/s");
    assert_violation(&create_fixture(100, 96_000), P7, "bytes beyond its rate of 64000/s");
}

#[test]
fn history_must_pass_through_the_eras_of_the_scenario() {
    let mut fixture = Fixture::new("era = [{at_s = 1, members = '0-2'}]");
    assert_violation(&fixture, P1, "the history ends in era 0, expected 1");
    fixture.record.history[4].next_era = Some(fixture.ledger.describe_era(&[0, 1, 3], &[]));
    assert_violation(&fixture, P1, "the header and the cut of checkpoint 5 name different eras");
    assert_violation(&fixture, P1, "([0, 1, 3], []), expected ([0, 1, 2], [])");
    assert_violation(
        &fixture,
        P1,
        "checkpoint 6 names era 0 and is certified by era 0, expected 1",
    );
}

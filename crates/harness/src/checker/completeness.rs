//! P1: a mirror reports a checkpoint only when it holds exactly what a quorum certified, so all
//! honest mirrors give identical answers at that checkpoint.

use quorumsync_client::api::ErrorCode;
use quorumsync_types::{CheckpointHeader, CheckpointNumber, UpdateId};

use super::Checker;
use crate::record::{CertifiedCheckpoint, Query, ReplyError, Subject, Value};
use crate::scenario::compute_quorum;

pub fn validate_completeness(checker: &Checker) -> Vec<String> {
    let record = checker.record;
    let chain = (1..).map(CheckpointNumber).zip(&record.history);
    (chain.filter_map(|(number, checkpoint)| check_certification(checker, number, checkpoint)))
        .chain(check_final_headers(checker))
        .chain(check_watermarks(checker))
        .chain((0..record.queries.len()).filter_map(|index| check_answer(checker, index)))
        .chain(record.queries.iter().filter_map(|query| check_error(checker, query)))
        .collect()
}

fn check_certification(
    checker: &Checker,
    number: CheckpointNumber,
    checkpoint: &CertifiedCheckpoint,
) -> Option<String> {
    let CertifiedCheckpoint { header, signer_count, certifying_era, .. } = checkpoint;
    let quorum = compute_quorum(checker.scenario.list_members(*certifying_era).len().max(1));
    let parent = checker.get_header(number.previous())?;
    if *signer_count < quorum {
        Some(format!("checkpoint {number} has {signer_count} valid signatures, expected {quorum}"))
    } else if header.number != number || header.parent_digest != parent.compute_digest() {
        Some(format!("checkpoint {number} does not extend checkpoint {}", parent.number))
    } else if !checkpoint.matches_roots {
        Some(format!("an honest node served content that checkpoint {number} does not certify"))
    } else {
        None
    }
}

fn check_final_headers(checker: &Checker) -> impl Iterator<Item = String> {
    (checker.record.final_headers.iter())
        .filter(|(_, header)| {
            checker.get_header(header.number).is_some_and(|known| known != *header)
        })
        .map(|(node, header)| format!("{node} holds a different checkpoint {}", header.number))
}

fn check_watermarks(checker: &Checker) -> impl Iterator<Item = String> {
    checker.record.statuses.iter().filter_map(|status| {
        let watermark = status.watermark?;
        (checker.get_header(watermark).is_none() && checker.has_final_quorum())
            .then(|| format!("{} reported uncertified watermark {watermark}", status.node))
    })
}

/// The harness queries only existing accounts. Under every fault, disk damage included, an honest
/// mirror may refuse only because it is behind, overloaded or set to hold less history.
fn check_error(checker: &Checker, query: &Query) -> Option<String> {
    let Query { mirror, subject, consistency, replied_s, .. } = query;
    let reply = match query.error? {
        _ if checker.is_pruned_by_setting(query) || !checker.scenario.is_honest(*mirror) => {
            return None;
        }
        ReplyError::Code(ErrorCode::Behind | ErrorCode::RateLimited) => return None,
        ReplyError::Code(code) => format!("error {} {code:?}", code.http_status()),
        ReplyError::Malformed => "a malformed reply".to_owned(),
    };
    Some(format!(
        "{mirror} answered {subject:?} ({consistency:?}) with {reply} at {replied_s:.3} s"
    ))
}

pub(super) fn check_answer(checker: &Checker, query_index: usize) -> Option<String> {
    let query = &checker.record.queries[query_index];
    let answer = query.answer?;
    let describe = |problem: String| {
        format!(
            "{} answered {:?} with {:?} at checkpoint {} at {:.3} s, {problem}",
            query.mirror, query.subject, answer.value, answer.checkpoint, query.replied_s
        )
    };
    let Some(header) = checker.get_header(answer.checkpoint) else {
        return checker.has_final_quorum().then(|| describe("which is not certified".into()));
    };
    if answer.checkpoint_digest != header.compute_digest() {
        return Some(describe(format!(
            "under the uncertified digest {}",
            answer.checkpoint_digest
        )));
    }
    let (record, histories) = (checker.record, &checker.replay.account_histories);
    let expected = match query.subject {
        Subject::Balance(_) => {
            checker.replay.expected_balances[query_index].map_or(Value::NotFound, Value::Balance)
        }
        Subject::Update(id) => get_update_status(checker, id, header),
        Subject::HistoryPage(account, cursor) => {
            histories.compute_page(record, account, cursor, header.number, answer.value)
        }
        Subject::StreamLine(account) => {
            histories.compute_stream_line(record, account, header.number)
        }
    };
    // "Not found through k" is true of an expired update too.
    let is_weaker_truth = (expected, answer.value) == (Value::Expired, Value::NotFound);
    (answer.value != expected && !is_weaker_truth)
        .then(|| describe(format!("expected {expected:?}")))
}

fn get_update_status(checker: &Checker, id: UpdateId, header: &CheckpointHeader) -> Value {
    match checker.saved_updates.find_by_id(id).map(|update| checker.get_inclusion(update)) {
        Some(inclusion) if inclusion.checkpoint <= header.number => Value::Saved(inclusion),
        // The next checkpoint's timestamp is at least one millisecond later.
        _ if id.expires_at_ms <= header.timestamp_ms + 1 => Value::Expired,
        _ => Value::NotFound,
    }
}

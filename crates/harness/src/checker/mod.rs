//! Checks a [`Record`] against the promises, with one validator for each.
//!
//! The checker shares encodings, hashes and signature verification with the product. The quorum
//! size, admission and execution are its own.

mod account_history;
mod completeness;
mod durability;
mod eras;
mod evidence;
mod fairness;
mod freshness;
mod monotonicity;
mod replay;
mod update_index;
mod validity;

use quorumsync_client::api::ErrorCode;
use quorumsync_types::{CheckpointHeader, CheckpointNumber, Genesis, NodeId};
use rayon::prelude::*;
use serde::Serialize;

use self::replay::Replay;
use self::update_index::{IndexedUpdate, UpdateIndex};
use crate::record::{Consistency, Frontier, Inclusion, Query, Record, ReplyError, Subject};
use crate::scenario::{ClusterState, Scenario};

/// One bug usually affects thousands of answers; the report lists this many for each promise.
const MAX_VIOLATIONS_PER_PROMISE: usize = 20;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, strum::Display)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
}

/// Returns a description of each violation.
type Validator = fn(&Checker) -> Vec<String>;

const VALIDATORS: [(Promise, Validator); 8] = [
    (Promise::P1, completeness::validate_completeness),
    (Promise::P1, eras::validate_eras),
    (Promise::P2, durability::validate_durability),
    (Promise::P3, monotonicity::validate_monotonicity),
    (Promise::P4, freshness::validate_freshness),
    (Promise::P5, evidence::validate_evidence),
    (Promise::P6, validity::validate_saved_updates),
    (Promise::P7, fairness::validate_fairness),
];

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

/// A check that the run's record is insufficient for.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SkippedCheck {
    pub promise: Promise,
    pub detail: String,
}

/// A record together with what the validators and the metrics derive from it.
pub struct Checker<'a> {
    pub scenario: &'a Scenario,
    pub record: &'a Record,
    pub frontier: Frontier,
    pub saved_updates: UpdateIndex<'a>,
    replay: Replay,
    genesis: &'a Genesis,
    genesis_header: CheckpointHeader,
    /// The honest nodes that reach an honest quorum after the last fault.
    live_nodes: Vec<NodeId>,
}

impl<'a> Checker<'a> {
    pub fn new(scenario: &'a Scenario, genesis: &'a Genesis, record: &'a Record) -> Self {
        let (frontier, (replay, saved_updates)) = rayon::join(
            || Frontier::new(record),
            || rayon::join(|| Replay::new(genesis, record), || UpdateIndex::new(record)),
        );
        Self {
            scenario,
            record,
            frontier,
            saved_updates,
            replay,
            genesis,
            genesis_header: genesis.to_header(),
            live_nodes: ClusterState::list_finally_live_nodes(scenario),
        }
    }

    pub fn find_violations(&self) -> Vec<Violation> {
        let mut violations = Vec::new();
        let results: Vec<_> =
            VALIDATORS.par_iter().map(|&(promise, validate)| (promise, validate(self))).collect();
        for (promise, mut details) in results {
            if details.len() > MAX_VIOLATIONS_PER_PROMISE {
                let omitted_count = details.split_off(MAX_VIOLATIONS_PER_PROMISE).len();
                details.push(format!("{omitted_count} more violations are not listed"));
            }
            violations.extend(details.into_iter().map(|detail| Violation { promise, detail }));
        }
        violations
    }

    /// Lists what the validators omit for lack of a final quorum.
    pub fn list_skipped_checks(&self) -> Vec<SkippedCheck> {
        if self.has_final_quorum() {
            return Vec::new();
        }
        let Record { statuses, queries, submissions, .. } = self.record;
        let last = self.record.get_last_checkpoint_number();
        let describe_unchecked = |kind, numbers: &mut dyn Iterator<Item = CheckpointNumber>| {
            let count = numbers.filter(|&number| number > last).count();
            (count > 0).then(|| format!("{count} {kind} after checkpoint {last}, the last fetched"))
        };
        let mut watermarks = statuses.iter().filter_map(|status| status.watermark);
        let mut answers = queries.iter().filter_map(|query| Some(query.answer?.checkpoint));
        let mut receipts = (submissions.iter())
            .filter_map(|submission| Some(submission.receipt?.inclusion.checkpoint));
        let checks = [
            (Promise::P1, describe_unchecked("watermarks", &mut watermarks)),
            (Promise::P1, describe_unchecked("answers", &mut answers)),
            (Promise::P2, describe_unchecked("receipts", &mut receipts)),
            (Promise::P2, Some("that a node still holds the history after the run".into())),
            (Promise::P4, Some("that a checkpoint is certified after the load".into())),
            (Promise::P4, Some("that mirrors become current after the load".into())),
        ];
        (checks.into_iter())
            .filter_map(|(promise, detail)| Some(SkippedCheck { promise, detail: detail? }))
            .collect()
    }

    /// The number of answers that were compared with the model.
    pub fn count_checked_answers(&self) -> usize {
        let answers = self.record.queries.iter().filter_map(|query| query.answer);
        answers.filter(|answer| self.get_header(answer.checkpoint).is_some()).count()
    }

    /// Whether the query with this index got an answer that is both correct and fresh enough.
    pub fn has_right_answer(&self, query_index: usize) -> bool {
        let query = &self.record.queries[query_index];
        query.answer.is_some()
            && completeness::check_answer(self, query_index).is_none()
            && freshness::check_answer(self, query).is_none()
    }

    /// Whether `query` needs history that its mirror is set not to hold, and was refused for that.
    pub fn is_pruned_by_setting(&self, query: &Query) -> bool {
        let needs_history = !matches!(query.subject, Subject::Balance(_))
            || matches!(query.consistency, Consistency::AsOf(_));
        matches!(query.error, Some(ReplyError::Code(ErrorCode::Pruned)))
            && needs_history
            && !self.scenario.keeps_all_history(query.mirror)
    }

    /// Where the history holds `update`, and what it did there.
    fn get_inclusion(&self, update: &IndexedUpdate) -> Inclusion {
        let outcome = self.replay.outcomes[update.history_index as usize][update.index as usize];
        Inclusion { checkpoint: update.get_checkpoint(), outcome }
    }

    pub fn get_header(&self, number: CheckpointNumber) -> Option<&CheckpointHeader> {
        if number == CheckpointNumber::GENESIS {
            return Some(&self.genesis_header);
        }
        self.record.get_checkpoint(number).map(|checkpoint| &checkpoint.header)
    }

    /// Without a final quorum, the newest checkpoints may exist only on stopped nodes, so a
    /// checkpoint's absence from the history proves nothing. Each check that depends on this must
    /// be in [`Self::list_skipped_checks`].
    fn has_final_quorum(&self) -> bool {
        !self.live_nodes.is_empty()
    }
}

//! Where each sampled update spent its time until it was visible.

use quorumsync_types::CheckpointNumber;
use serde::Serialize;

use crate::checker::Checker;
use crate::record::VisibilitySample;

/// The times are in milliseconds from `scheduled_s`, and `null` for a step that never happened.
#[derive(Debug, Serialize)]
pub struct VisibilityTrace {
    pub scheduled_s: f64,
    /// The authority that the workload assigns. The client library may have tried another first.
    pub authority: usize,
    pub mirror: String,
    pub checkpoint: Option<CheckpointNumber>,
    pub sent_ms: f64,
    /// The first reply of any node that named `checkpoint` or a later one.
    pub certified_ms: Option<f64>,
    pub receipt_ms: Option<f64>,
    pub visible_ms: f64,
}

pub fn list_visibility_traces(checker: &Checker) -> Vec<VisibilityTrace> {
    let create_trace = |sample: &VisibilitySample| {
        let submission = &checker.record.submissions[sample.submission_index];
        let checkpoint =
            checker.saved_updates.find_by_id(submission.id).map(|saved| saved.get_checkpoint());
        let to_ms = |time_s: f64| ((time_s - sample.scheduled_s) * 1000.0).round();
        let certified_s = checkpoint.and_then(|number| checker.frontier.find_first_time(number));
        VisibilityTrace {
            scheduled_s: sample.scheduled_s,
            authority: sample.authority_index,
            mirror: sample.mirror.to_string(),
            checkpoint,
            sent_ms: to_ms(sample.sent_s),
            certified_ms: certified_s.map(to_ms),
            receipt_ms: submission.receipt.map(|receipt| to_ms(receipt.received_s)),
            visible_ms: to_ms(sample.visible_s),
        }
    };
    checker.record.visibility_samples.iter().map(create_trace).collect()
}

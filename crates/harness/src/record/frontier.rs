//! The highest checkpoint known to be certified, as a function of time.

use foldhash::HashMap;
use quorumsync_types::CheckpointNumber;

use super::Record;

/// A lower bound on the true height: a checkpoint counts from the first reply that names it.
pub struct Frontier {
    /// Ascending in both time and checkpoint.
    steps: Vec<(f64, CheckpointNumber)>,
}

impl Frontier {
    pub fn new(record: &Record) -> Self {
        let receipts = (record.submissions.iter().filter_map(|submission| submission.receipt))
            .map(|receipt| (receipt.received_s, receipt.inclusion.checkpoint));
        let answers = (record.queries.iter())
            .filter_map(|query| Some((query.replied_s, query.answer?.checkpoint)));
        let statuses =
            record.statuses.iter().map(|status| (status.replied_s, status.stored_through));
        let mut first_times_s = HashMap::default();
        for (time_s, number) in receipts.chain(answers).chain(statuses) {
            let first_s = first_times_s.entry(number).or_insert(time_s);
            *first_s = time_s.min(*first_s);
        }
        let mut steps: Vec<_> =
            first_times_s.into_iter().map(|(number, time_s)| (time_s, number)).collect();
        steps.sort_by(|left, right| left.0.total_cmp(&right.0).then(right.1.cmp(&left.1)));
        steps.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self { steps }
    }

    /// The highest checkpoint that a reply named strictly before `time_s`.
    pub fn get_checkpoint_before(&self, time_s: f64) -> CheckpointNumber {
        self.find_step_before(time_s).1
    }

    /// How long the height had not risen at `time_s`.
    pub fn compute_stall_s(&self, time_s: f64) -> f64 {
        time_s - self.find_step_before(time_s).0
    }

    fn find_step_before(&self, time_s: f64) -> (f64, CheckpointNumber) {
        let count = self.steps.partition_point(|&(step_s, _)| step_s < time_s);
        self.steps[..count].last().copied().unwrap_or((0.0, CheckpointNumber::GENESIS))
    }

    /// The time of the first reply that named checkpoint `number` or a later one.
    pub fn find_first_time(&self, number: CheckpointNumber) -> Option<f64> {
        let index = self.steps.partition_point(|&(_, step)| step < number);
        self.steps.get(index).map(|&(time_s, _)| time_s)
    }

    /// The times at which the height rose.
    pub fn list_step_times(&self) -> impl Iterator<Item = f64> {
        self.steps.iter().map(|&(time_s, _)| time_s)
    }
}

//! How long a mirror takes to become current, and how that compares with its link's limit.

use quorumsync_types::{CheckpointNumber, NodeId};

use super::{CheckedQuery, Metrics, Scope, compute_share};
use crate::scenario::{Action, BYTES_PER_MBIT};

/// A mirror is current from an answer that begins this long a period of right answers.
const STABLE_PERIOD_S: f64 = 10.0;
const STABLE_SHARE: f64 = 0.99;

/// The time for a process's start and first probe, which the floor ratio leaves out.
pub(crate) const START_UP_ALLOWANCE_S: f64 = 2.0;

impl Metrics<'_> {
    pub(super) fn compute_time_to_current(&self, mirror: NodeId, scope: &Scope) -> Option<f64> {
        let queries = self.queries.get(&mirror)?;
        let start_s = self.find_catch_up_start(mirror, scope);
        // The window selects the start only. The stable period must lie within the load.
        let last_s = self.checker.scenario.duration_s - STABLE_PERIOD_S;
        let mut answer_times_s: Vec<_> = (queries.iter())
            .filter(|checked| checked.is_right && checked.query.is_current_balance())
            .map(|checked| checked.query.replied_s)
            .filter(|replied_s| (start_s..=last_s).contains(replied_s))
            .collect();
        answer_times_s.sort_by(f64::total_cmp);
        let current_s = answer_times_s.into_iter().find(|&time_s| is_stable_from(queries, time_s));
        Some(current_s.unwrap_or(f64::INFINITY) - start_s)
    }

    pub(super) fn compute_floor_ratio(&self, mirror: NodeId, scope: &Scope) -> Option<f64> {
        let link_rate =
            self.checker.scenario.find_link_mbit_s(mirror).or(self.link_mbit_s)? * BYTES_PER_MBIT;
        let time_to_current_s = self.compute_time_to_current(mirror, scope)?;
        let start_s = self.find_catch_up_start(mirror, scope);
        // Checkpoints are too coarse to give the live rate over a shorter period.
        let end_s = (start_s + time_to_current_s.max(STABLE_PERIOD_S))
            .min(self.checker.scenario.duration_s);
        let [start, end] =
            [start_s, end_s].map(|time_s| self.checker.frontier.get_checkpoint_before(time_s));
        let live_rate = self.count_update_bytes(start, end) / (end_s - start_s);
        let missing_bytes = self.count_update_bytes(self.find_disk_height(mirror, start_s), start);
        let floor_s = missing_bytes / (link_rate - live_rate);
        (floor_s > 0.0).then(|| (time_to_current_s - START_UP_ALLOWANCE_S).max(0.0) / floor_s)
    }

    fn find_catch_up_start(&self, mirror: NodeId, scope: &Scope) -> f64 {
        let actions = [Action::Restart, Action::Resume, Action::Heal];
        (self.find_last_fault(mirror, &actions, scope.until_s.next_down()))
            .map_or(scope.from_s, |(at_s, _)| at_s.max(scope.from_s))
    }

    /// The last of `actions` that hit `mirror` no later than `time_s`.
    fn find_last_fault(
        &self,
        mirror: NodeId,
        actions: &[Action],
        time_s: f64,
    ) -> Option<(f64, Action)> {
        (self.checker.record.faults.iter())
            .rfind(|event| {
                event.at_s <= time_s && actions.contains(&event.action) && event.affects(mirror)
            })
            .map(|event| (event.at_s, event.action))
    }

    /// The highest checkpoint that the disk of `mirror` is known to hold at `time_s`.
    fn find_disk_height(&self, mirror: NodeId, time_s: f64) -> CheckpointNumber {
        let replacement =
            self.find_last_fault(mirror, &[Action::WipeDisk, Action::RestoreDisk], time_s);
        let restored_height = (replacement.filter(|&(_, action)| action == Action::RestoreDisk))
            .and_then(|(at_s, _)| self.find_last_fault(mirror, &[Action::BackupDisk], at_s))
            .map(|(backup_s, _)| self.find_disk_height(mirror, backup_s.next_down()));
        let since_s = replacement.map_or(f64::NEG_INFINITY, |(at_s, _)| at_s);
        let statuses = (self.checker.record.statuses.iter().filter(|status| status.node == mirror))
            .map(|status| (status.sent_s, status.replied_s, status.stored_through));
        let answers = (self.queries[&mirror].iter().map(|checked| checked.query))
            .filter_map(|query| Some((query.sent_s, query.replied_s, query.answer?.checkpoint)));
        (statuses.chain(answers))
            .filter(|&(sent_s, replied_s, _)| sent_s > since_s && replied_s < time_s)
            .map(|(_, _, checkpoint)| checkpoint)
            .fold(restored_height.unwrap_or_default(), CheckpointNumber::max)
    }

    /// The size of the updates in the checkpoints after `after` up to and including `through`.
    fn count_update_bytes(&self, after: CheckpointNumber, through: CheckpointNumber) -> f64 {
        (self.checker.record.history.iter().take(through.0 as usize).skip(after.0 as usize))
            .map(|checkpoint| checkpoint.update_byte_count as f64)
            .sum()
    }
}

fn is_stable_from(queries: &[CheckedQuery], start_s: f64) -> bool {
    let [first, end] = [start_s, start_s + STABLE_PERIOD_S]
        .map(|time_s| queries.partition_point(|checked| checked.query.scheduled_s < time_s));
    compute_share(queries[first..end].iter().map(|checked| checked.is_right))
        .is_some_and(|share| share >= STABLE_SHARE)
}

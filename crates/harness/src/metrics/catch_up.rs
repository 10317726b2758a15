//! How long a mirror takes to become current, and how that compares with its link's limit.

use quorumsync_types::{CheckpointNumber, NodeId};

use super::{HistorySize, Limit, Metrics, Scope, compute_quantile};
use crate::record::Query;
use crate::scenario::{Action, BYTES_PER_MBIT};

/// A mirror counts as current only if no query fails for this long, even beyond the window.
const STABLE_PERIOD_S: f64 = 10.0;

/// The time for a process's start and first probe, which the floor ratio leaves out.
const START_UP_ALLOWANCE_S: f64 = 2.0;

impl Metrics<'_> {
    /// A quantile of the mirrors' times to current, less the scope's multiple of their floors.
    pub(super) fn compute_time_quantile(&self, scope: &Scope, quantile: f64) -> Option<f64> {
        let compute_excess_s = |&mirror: &NodeId| {
            let time_s = self.compute_time_to_current(mirror, scope)?;
            let Some(multiple) = scope.floor_multiple else { return Some(time_s) };
            let floor_s = self.compute_limit(mirror, scope).floor_s?;
            Some(if floor_s.is_finite() { time_s - multiple * floor_s } else { f64::INFINITY })
        };
        compute_quantile(scope.mirrors.iter().filter_map(compute_excess_s), quantile)
    }

    pub(super) fn compute_floor_ratio(&self, mirror: NodeId, scope: &Scope) -> Option<f64> {
        let time_s = self.compute_time_to_current(mirror, scope)?;
        match self.compute_limit(mirror, scope).floor_s? {
            0.0 => None,
            f64::INFINITY => Some(f64::INFINITY),
            floor_s => Some((time_s - START_UP_ALLOWANCE_S).max(0.0) / floor_s),
        }
    }

    /// How often a query fails although `mirror` had become current since the previous failure.
    pub(super) fn count_relapses(&self, mirror: NodeId, scope: &Scope) -> Option<f64> {
        let start_s = self.find_catch_up_start(mirror, scope);
        let answer_times_s = self.list_current_answer_times(mirror, start_s)?;
        let outage_s = self.find_next_outage(mirror, start_s);
        let mut earlier_answer_counts: Vec<_> = (self.list_failures(mirror))
            .filter(|query| query.sent_s < scope.until_s && query.replied_s < outage_s)
            .map(|query| answer_times_s.partition_point(|&time_s| time_s <= query.sent_s))
            .filter(|&count| count > 0)
            .collect();
        earlier_answer_counts.dedup();
        Some(earlier_answer_counts.len() as f64)
    }

    /// Ends at the first `current` answer after the last failure of the window. Failures that a
    /// later outage of `mirror` causes do not count, unless they cut the stable period short.
    pub(super) fn compute_time_to_current(&self, mirror: NodeId, scope: &Scope) -> Option<f64> {
        let start_s = self.find_catch_up_start(mirror, scope);
        let outage_s = self.find_next_outage(mirror, start_s);
        let answer_times_s = self.list_current_answer_times(mirror, start_s)?;
        let find_answer_after = |time_s: f64| {
            let index = answer_times_s.partition_point(|&answer_s| answer_s <= time_s);
            answer_times_s.get(index).copied().unwrap_or(f64::INFINITY)
        };
        let mut current_s = find_answer_after(f64::NEG_INFINITY);
        for query in self.list_failures(mirror) {
            let is_in_window = query.sent_s < scope.until_s && query.replied_s < outage_s;
            if query.sent_s >= current_s
                && (is_in_window || query.sent_s < current_s + STABLE_PERIOD_S)
            {
                current_s = find_answer_after(query.sent_s);
            }
        }
        let is_within_load = current_s + STABLE_PERIOD_S <= self.checker.scenario.duration_s;
        Some(if is_within_load { current_s - start_s } else { f64::INFINITY })
    }

    pub(super) fn find_link_mbit_s(&self, mirror: NodeId) -> Option<f64> {
        self.checker.scenario.find_link_mbit_s(mirror).or(self.link_mbit_s)
    }

    /// The live rate is the mean over the shortest period in which the link can carry the backlog and
    /// that period's checkpoints. So under a changing load, a slow mirror does not alter its own floor.
    pub(super) fn compute_limit(&self, mirror: NodeId, scope: &Scope) -> Limit {
        let (frontier, duration_s) = (&self.checker.frontier, self.checker.scenario.duration_s);
        let start_s = self.find_catch_up_start(mirror, scope);
        let start = frontier.get_checkpoint_before(start_s);
        let disk_height = self.find_disk_height(mirror, start_s);
        let missing_bytes = self.measure_history(disk_height, start).byte_count;
        let link_mbit_s = self.find_link_mbit_s(mirror);
        let compute_limit_until = |end_s: f64| {
            let live = self.measure_history(start, frontier.get_checkpoint_before(end_s));
            let live_rate = live.byte_count / (end_s - start_s);
            let floor_s = link_mbit_s.map(|link_mbit_s| {
                let spare_rate = link_mbit_s * BYTES_PER_MBIT - live_rate;
                if spare_rate > 0.0 { missing_bytes / spare_rate } else { f64::INFINITY }
            });
            Limit { missing_bytes, live_mbit_s: live_rate / BYTES_PER_MBIT, link_mbit_s, floor_s }
        };
        // Checkpoints are too coarse to give the live rate over a shorter period.
        let min_end_s = start_s + STABLE_PERIOD_S;
        let step_times_s = frontier.list_step_times().filter(|&time_s| time_s > min_end_s);
        let end_s = (std::iter::once(min_end_s).chain(step_times_s))
            .take_while(|&end_s| end_s < duration_s)
            .find(|&end_s| compute_limit_until(end_s).floor_s <= Some(end_s - start_s));
        compute_limit_until(end_s.unwrap_or(duration_s))
    }

    /// The times from `start_s` of the right answers to `current` balance reads, in ascending order.
    pub(super) fn list_current_answer_times(
        &self,
        mirror: NodeId,
        start_s: f64,
    ) -> Option<Vec<f64>> {
        let mut times_s: Vec<_> = (self.queries.get(&mirror)?.iter())
            .filter(|checked| checked.is_right && checked.query.is_current_balance())
            .map(|checked| checked.query.replied_s)
            .filter(|&replied_s| replied_s >= start_s)
            .collect();
        times_s.sort_by(f64::total_cmp);
        Some(times_s)
    }

    fn list_failures(&self, mirror: NodeId) -> impl Iterator<Item = &Query> {
        self.queries[&mirror]
            .iter()
            .filter(|checked| !checked.is_right)
            .map(|checked| checked.query)
    }

    fn find_catch_up_start(&self, mirror: NodeId, scope: &Scope) -> f64 {
        (self.checker.record.faults.iter())
            .rfind(|event| {
                event.at_s < scope.until_s && event.action.ends_outage() && event.affects(mirror)
            })
            .map_or(scope.from_s, |event| event.at_s.max(scope.from_s))
    }

    pub(super) fn find_next_outage(&self, mirror: NodeId, time_s: f64) -> f64 {
        (self.checker.record.faults.iter())
            .find(|event| {
                event.at_s > time_s && event.action.starts_outage() && event.affects(mirror)
            })
            .map_or(f64::INFINITY, |event| event.at_s)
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
    pub(super) fn find_disk_height(&self, mirror: NodeId, time_s: f64) -> CheckpointNumber {
        let replacement =
            self.find_last_fault(mirror, &[Action::WipeDisk, Action::RestoreDisk], time_s);
        let restored_height = (replacement.filter(|&(_, action)| action == Action::RestoreDisk))
            .and_then(|(at_s, _)| self.find_last_fault(mirror, &[Action::BackupDisk], at_s))
            .map(|(backup_s, _)| self.find_disk_height(mirror, backup_s.next_down()));
        let since_s = replacement.map_or(f64::NEG_INFINITY, |(at_s, _)| at_s);
        let statuses = (self.statuses.get(&mirror).into_iter().flatten())
            .map(|status| (status.sent_s, status.replied_s, status.stored_through));
        let answers =
            (self.queries.get(&mirror).into_iter().flatten().map(|checked| checked.query))
                .filter_map(|query| {
                    Some((query.sent_s, query.replied_s, query.answer?.checkpoint))
                });
        (statuses.chain(answers))
            .filter(|&(sent_s, replied_s, _)| sent_s > since_s && replied_s < time_s)
            .map(|(_, _, checkpoint)| checkpoint)
            .fold(restored_height.unwrap_or_default(), CheckpointNumber::max)
    }

    /// The size of the checkpoints after `after` up to and including `through`.
    pub(super) fn measure_history(
        &self,
        after: CheckpointNumber,
        through: CheckpointNumber,
    ) -> HistorySize {
        let sizes = &self.history_sizes;
        let [start, end] = [after, through.max(after)]
            .map(|number| sizes[(number.0 as usize).min(sizes.len() - 1)]);
        HistorySize {
            update_count: end.update_count - start.update_count,
            byte_count: end.byte_count - start.byte_count,
        }
    }
}

//! P3: a mirror's watermark never moves backward, across restarts and old or empty disks too.

use std::collections::BTreeMap;

use quorumsync_types::{CheckpointNumber, NodeId};

use super::Checker;
use crate::record::Consistency;

#[derive(Clone, Copy)]
struct Observation {
    sent_s: f64,
    replied_s: f64,
    checkpoint: CheckpointNumber,
    /// An `as_of` answer shows only that the watermark is at least `checkpoint`.
    is_lower_bound: bool,
}

pub fn validate_monotonicity(checker: &Checker) -> Vec<String> {
    let mut observations: BTreeMap<NodeId, Vec<Observation>> = BTreeMap::new();
    let mut add_observation = |node, sent_s, replied_s, checkpoint, is_lower_bound| {
        if let Some(checkpoint) = checkpoint {
            let observation = Observation { sent_s, replied_s, checkpoint, is_lower_bound };
            observations.entry(node).or_default().push(observation);
        }
    };
    for status in checker.record.statuses.iter() {
        add_observation(status.node, status.sent_s, status.replied_s, status.watermark, false);
    }
    for query in checker.record.queries.iter() {
        let checkpoint = query.answer.map(|answer| answer.checkpoint);
        let is_lower_bound = matches!(query.consistency, Consistency::AsOf(_));
        add_observation(query.mirror, query.sent_s, query.replied_s, checkpoint, is_lower_bound);
    }
    observations.into_iter().flat_map(|(node, list)| find_regressions(node, list)).collect()
}

/// Compares each observation with the highest that was complete before it began. Concurrent
/// requests may be answered in either order.
fn find_regressions(node: NodeId, mut observations: Vec<Observation>) -> Vec<String> {
    observations.sort_by(|left, right| left.replied_s.total_cmp(&right.replied_s));
    let mut maxima = observations.clone();
    maxima.dedup_by(|later, earlier| later.checkpoint <= earlier.checkpoint);
    let check_observation = |later: &Observation| {
        let earlier_count = maxima.partition_point(|earlier| earlier.replied_s < later.sent_s);
        let earlier = maxima[..earlier_count].last()?;
        (!later.is_lower_bound && later.checkpoint < earlier.checkpoint).then(|| {
            format!(
                "{node} reported checkpoint {} at {:.3} s, then {} at {:.3} s",
                earlier.checkpoint, earlier.replied_s, later.checkpoint, later.replied_s
            )
        })
    };
    observations.iter().filter_map(check_observation).collect()
}

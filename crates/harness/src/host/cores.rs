//! Which cores the nodes of a `[[machine]]` get.

use std::collections::BTreeMap;
use std::io;

use anyhow::{Result, ensure};
use quorumsync_types::NodeId;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::scenario::Scenario;

pub type CoreAssignment = BTreeMap<NodeId, Vec<usize>>;

/// A node with CPU contention gets its cores alone: the calling thread, and every thread and
/// process that it starts later, leave them if any others remain. The other confined nodes take
/// the remaining cores in turn.
pub fn assign_cores(
    scenario: &Scenario,
    nodes: impl Iterator<Item = NodeId>,
) -> Result<CoreAssignment> {
    let allowed = sched_getaffinity(None)?;
    let mut free: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let mut requests: Vec<_> =
        nodes.filter_map(|node| Some((node, scenario.find_core_count(node)?))).collect();
    requests.sort_by_key(|&(node, _)| !scenario.has_cpu_contention(node));
    let mut assignment = CoreAssignment::new();
    for (node, core_count) in requests {
        ensure!(
            core_count <= free.len(),
            "machine.cores = {core_count} for {node} exceeds the {} cores that this host has left",
            free.len()
        );
        let cores = free.split_off(free.len() - core_count);
        if !scenario.has_cpu_contention(node) {
            free.splice(..0, cores.iter().copied());
        }
        assignment.insert(node, cores);
    }
    if !free.is_empty() {
        set_thread_cores(None, &free)?;
    }
    Ok(assignment)
}

/// `None` means the calling thread.
pub(super) fn set_thread_cores(thread_id: Option<Pid>, cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(thread_id, &set)?)
}

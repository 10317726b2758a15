//! Problems of the connections to authorities.

use quorumsync_types::{NodeId, Problem, ProblemKind};

use super::HealthInputs;

pub(super) fn list_problems(inputs: &HealthInputs) -> Vec<Problem> {
    let find_rejection = |peer: NodeId| {
        let reason = inputs.transport.get_rejection(peer)?;
        Some(Problem::new(ProblemKind::ConnectionRejected, format!("{peer}: {reason}")))
    };
    inputs.context.committee.indexes().map(NodeId::from).filter_map(find_rejection).collect()
}

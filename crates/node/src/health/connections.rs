//! Problems of peer connections.

use quorumsync_transport::{FailureKind, PeerFailure};
use quorumsync_types::{NodeId, Problem, ProblemKind};

use super::HealthInputs;

/// Failures of mirrors are left out: any number of them may be faulty, and sync replaces them.
pub(super) fn list_problems(inputs: &HealthInputs) -> Vec<Problem> {
    let HealthInputs { context, transport, .. } = inputs;
    let find_problem = |peer: NodeId| {
        let PeerFailure { kind, detail } = transport.get_failure(peer)?;
        let address = transport.get_address(peer)?;
        Some(Problem::new(to_problem_kind(kind), format!("{peer}: {detail} (address {address})")))
    };
    let authorities = context.eras.get_committee().indexes().map(NodeId::from);
    let mut problems: Vec<_> = authorities.filter_map(find_problem).collect();
    // Peers close such a mirror's connections without a reason.
    if !problems.is_empty()
        && let Err(error) = context.identity.credential().verify_own(&context.eras)
    {
        problems = vec![Problem::new(ProblemKind::ConnectionRejected, error)];
    }
    if let Some(peer) = transport.find_peer_with_same_address() {
        let address = context.settings.get_advertised_address();
        let detail = format!(
            "{peer} also advertises {address}; give each mirror its own advertised_address"
        );
        problems.push(Problem::new(ProblemKind::SharedAddress, detail));
    }
    if transport.lacks_descriptors() {
        let detail =
            "connections with mirrors exceed their file descriptors; raise the limit on open files";
        problems.push(Problem::new(ProblemKind::ConnectionLimit, detail));
    }
    problems
}

fn to_problem_kind(kind: FailureKind) -> ProblemKind {
    match kind {
        FailureKind::Unresolvable | FailureKind::Unreachable | FailureKind::Stalled => {
            ProblemKind::AuthorityUnreachable
        }
        FailureKind::Mismatch | FailureKind::Revoked => ProblemKind::ConnectionRejected,
        FailureKind::DuplicateIdentity => ProblemKind::DuplicateIdentity,
    }
}

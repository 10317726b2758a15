//! Plans that break the protocol's assumptions, which the checkers must then notice.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use quorumsync_simulator::{
    FaultAction, HostAction, Interceptor, InterceptorOutput, Plan, Property, Report, Role,
    run_simulation,
};
use quorumsync_types::{
    CheckpointNumber, Lane, Lease, Message, NetworkEvent, NodeId, Now, Parameters,
};

const MIRROR: usize = 4;

/// Answers every freshness probe with height 0.
#[derive(Default)]
struct StaleHeights(VecDeque<InterceptorOutput>);

impl Interceptor for StaleHeights {
    fn handle_inbound(&mut self, _now: Now, event: NetworkEvent) {
        self.0.push_back(InterceptorOutput::Deliver(event));
    }

    fn handle_outbound(
        &mut self,
        _now: Now,
        recipients: &[NodeId],
        mut message: Message,
        lease: Lease,
    ) {
        if let Message::ProbeReply { height, .. } = &mut message {
            *height = CheckpointNumber::GENESIS;
        }
        self.0.push_back(InterceptorOutput::Send { recipients: recipients.into(), message, lease });
    }

    fn handle_submission(&mut self, _now: Now, _updates: &[Bytes]) -> bool {
        true
    }

    fn handle_timeout(&mut self, _now: Now) {}

    fn get_deadline(&self) -> Duration {
        Duration::MAX
    }

    fn poll_output(&mut self) -> Option<InterceptorOutput> {
        self.0.pop_front()
    }
}

fn run_plan(edit_plan: impl FnOnce(&mut Plan)) -> Report {
    let mut plan = Plan::generate_fault_free(1, 4, 1);
    plan.heal_time = Duration::from_secs(10);
    edit_plan(&mut plan);
    run_simulation(&plan, &|_| Box::new(StaleHeights::default()))
}

fn assert_violation(expected: Property, edit_plan: impl FnOnce(&mut Plan)) {
    let violation = run_plan(edit_plan).violation.expect("the run must fail");
    assert_eq!(violation.property, expected, "{violation}");
}

#[test]
fn fault_free_cluster_converges_and_replays_exactly() {
    let report = run_plan(|_| {});
    assert_eq!(report.violation, None);
    assert!(report.statistics.0["updates_saved"] > 0);
    assert_eq!(report, run_plan(|_| {}));
    assert_ne!(report.trace_hash, run_plan(|plan| plan.seed += 1).trace_hash);
}

#[test]
fn more_than_f_twins_fork_the_ledger() {
    assert_violation(Property::Durability, |plan| {
        plan.hosts.truncate(MIRROR);
        let twins = [0, 1].map(|host| plan.add_twin(host));
        let split =
            [FaultAction::RouteTwins(vec![3]), FaultAction::Partition(vec![3, twins[0], twins[1]])];
        plan.faults.extend(split.map(|action| (Duration::ZERO, action)));
    });
}

#[test]
fn quorum_of_false_probe_replies_makes_a_stale_answer_current() {
    assert_violation(Property::Freshness, |plan| {
        plan.hosts[..3].iter_mut().for_each(|host| host.role = Role::Byzantine);
        // The mirror receives probe replies and no checkpoints, so it is certain to be stale.
        let streams = (0..MIRROR).map(|authority| ([authority, MIRROR], Lane::Live)).collect();
        plan.faults.push((Duration::ZERO, FaultAction::StallStreams(streams)));
    });
}

/// Applies `actions` to `hosts`, which then cannot learn of later views and heights for 5 s.
fn add_isolated_actions(plan: &mut Plan, hosts: &[usize], actions: &[HostAction]) {
    let time = Duration::from_secs(5);
    plan.parameters = Parameters::default();
    plan.faults.push((time, FaultAction::Partition([hosts, &[MIRROR]].concat())));
    for &action in actions {
        plan.faults.extend(hosts.iter().map(|&host| (time, FaultAction::Host(host, action))));
    }
    plan.faults.push((plan.heal_time, FaultAction::Partition(Vec::new())));
}

#[test]
fn wiped_quorum_without_a_fence_contradicts_its_votes() {
    use HostAction::{Start, Unfence, UnfenceWithout, WipeDisk};
    // Without a mirror there is no probe, so only the consensus votes show the missing fence.
    for (host_count, expected) in
        [(MIRROR, "lost its votes"), (MIRROR + 1, "reported height 0, but checkpoint")]
    {
        let find_violation = |hosts: &[usize], actions: &[HostAction]| {
            let report = run_plan(|plan| {
                plan.hosts.truncate(host_count);
                plan.load.interval = Duration::from_millis(20);
                // The mirror's certificates would otherwise stop the quorum.
                for action in [WipeDisk, Start].into_iter().filter(|_| host_count > MIRROR) {
                    plan.faults.push((Duration::from_secs(5), FaultAction::Host(MIRROR, action)));
                }
                add_isolated_actions(plan, hosts, actions);
            });
            report.violation
        };
        assert_eq!(find_violation(&[0], &[WipeDisk, Start]), None);
        assert_eq!(find_violation(&[0], &[WipeDisk, Unfence, Start]), None);
        let violation =
            find_violation(&[0, 2, 3], &[WipeDisk, UnfenceWithout { absent: 1 }, Start])
                .expect("the run must fail");
        assert!(violation.detail.contains(expected), "{violation}");
    }
}

#[test]
fn wiped_quorum_with_fences_only_stalls_the_cluster() {
    let actions = [HostAction::WipeDisk, HostAction::Start];
    let report = run_plan(|plan| add_isolated_actions(plan, &[0, 2, 3], &actions));
    let violation = report.violation.expect("the run must fail");
    assert_eq!(violation.property, Property::Liveness, "{violation}");
    assert!(!violation.detail.contains("VoteConsistency"), "{violation}");
}

#[test]
fn stream_above_the_checked_rate_is_unfair() {
    for (stream_rate, stream_byte_rate) in [(1, 1 << 30), (1 << 30, 100)] {
        assert_violation(Property::Fairness, |plan| {
            plan.load.interval = Duration::from_millis(50);
            plan.checked_parameters =
                Some(Parameters { stream_rate, stream_byte_rate, ..plan.parameters });
        });
    }
}

#[test]
fn update_beyond_the_checked_ttl_is_invalid() {
    assert_violation(Property::Validity, |plan| {
        plan.checked_parameters = Some(Parameters { max_ttl_ms: 1, ..plan.parameters });
    });
}

#[test]
fn more_than_f_stopped_authorities_stall_the_cluster() {
    assert_violation(Property::Liveness, |plan| {
        let kills = [0, 1].map(|host| (plan.heal_time, FaultAction::Host(host, HostAction::Kill)));
        plan.faults.extend(kills);
    });
}

#[test]
fn host_link_below_the_live_rate_stalls_its_mirror() {
    assert_violation(Property::Liveness, |plan| plan.hosts[MIRROR].link_bytes_per_second = 100);
}

#[test]
fn zone_link_below_the_live_rate_stalls_its_mirror() {
    assert_violation(Property::Liveness, |plan| {
        plan.hosts.iter_mut().for_each(|host| host.zone = host.node.is_authority().into());
        plan.network.zone_bytes_per_second = 100;
    });
}

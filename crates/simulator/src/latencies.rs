//! The latencies that the clients observe.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use quorumsync_types::CheckpointNumber;

use crate::{HostIndex, Plan, Role};

/// For each request that completed, its send time and its latency.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Latencies {
    /// From a submission until a checkpoint certifies it.
    pub saved: Vec<(Duration, Duration)>,
    /// From a submission until one of the honest mirrors, chosen in turn, has stored it.
    pub visible: Vec<(Duration, Duration)>,
    /// From a `current` read until an honest mirror may answer it.
    pub current: Vec<(Duration, Duration)>,
    /// From a read with a nonce until any mirror has its proof.
    pub proved: Vec<(Duration, Duration)>,
    /// The send times of all reads with a nonce, completed or not.
    pub nonces: Vec<Duration>,
}

/// The requests that wait for one mirror, oldest first, by their send times.
#[derive(Default)]
struct PendingRequests {
    submissions: VecDeque<(Duration, CheckpointNumber)>,
    reads: VecDeque<Duration>,
}

pub(crate) struct LatencyRecorder {
    pub latencies: Latencies,
    mirrors: BTreeMap<HostIndex, PendingRequests>,
}

impl LatencyRecorder {
    pub fn new(plan: &Plan) -> Self {
        let mirrors = (plan.hosts.iter().enumerate())
            .filter(|(_, host)| !host.node.is_authority() && host.role == Role::Honest)
            .map(|(index, _)| (index, PendingRequests::default()));
        Self { latencies: Latencies::default(), mirrors: mirrors.collect() }
    }

    pub fn record_save(&mut self, now: Duration, send_time: Duration, number: CheckpointNumber) {
        self.latencies.saved.push((send_time, now - send_time));
        let index = self.latencies.saved.len() % self.mirrors.len().max(1);
        if let Some(pending) = self.mirrors.values_mut().nth(index) {
            pending.submissions.push_back((send_time, number));
        }
    }

    pub fn record_read(&mut self, now: Duration, mirror: HostIndex) {
        self.mirrors.entry(mirror).and_modify(|pending| pending.reads.push_back(now));
    }

    pub fn observe_replica(
        &mut self,
        now: Duration,
        host: HostIndex,
        fresh_time: Option<Duration>,
        stored_through: CheckpointNumber,
    ) {
        let Some(PendingRequests { submissions, reads }) = self.mirrors.get_mut(&host) else {
            return;
        };
        while let Some((time, _)) =
            submissions.pop_front_if(|(_, number)| *number <= stored_through)
        {
            self.latencies.visible.push((time, now - time));
        }
        while let Some(time) = reads.pop_front_if(|time| Some(*time) < fresh_time) {
            self.latencies.current.push((time, now - time));
        }
    }
}

//! Connects the scripted chain and the measurements to the simulation.

use std::{rc::Rc, time::Duration};

use foldhash::HashMap;
use quorumsync_types::{CheckpointNumber, Envelope, Identity, Message, NodeId};

use super::{
    HERD_WARM_UP, HerdPlan, SizeOnlyStore, Traffic, chain::Chain, measurements::Measurements,
};
use crate::{
    Effect, HostIndex, HostPlan, Interceptor, InterceptorContext, InterceptorFactory, Process,
    Role, Violation, Workload,
};

pub(super) struct HerdWorkload<'a> {
    pub plan: &'a HerdPlan,
    pub chain: Rc<Chain>,
    pub measurements: Vec<Measurements>,
    create_interceptor: InterceptorFactory<'a>,
    /// It is never iterated, so its order has no effect.
    hosts: HashMap<NodeId, &'a HostPlan>,
}

impl<'a> HerdWorkload<'a> {
    pub fn new(plan: &'a HerdPlan, chain: Chain, factory: InterceptorFactory<'a>) -> Self {
        Self {
            plan,
            chain: Rc::new(chain),
            measurements: plan.hosts.iter().map(|_| Measurements::default()).collect(),
            create_interceptor: factory,
            hosts: plan.hosts.iter().map(|host| (host.plan.node, &host.plan)).collect(),
        }
    }

    fn record_penalty(&mut self, now: Duration, host: HostIndex, peer: NodeId) {
        let is_honest = self.hosts.get(&peer).is_some_and(|peer| peer.role == Role::Honest);
        self.measurements[host].report.honest_penalty_count +=
            u64::from(is_honest && now >= HERD_WARM_UP);
    }
}

impl Workload for HerdWorkload<'_> {
    /// Authorities sign one delay before certification.
    fn get_scripted_height(&self, now: Duration) -> Option<CheckpointNumber> {
        Some(self.chain.get_certified_through(now + self.plan.network.zone_delay))
    }

    fn create_interceptor(&self, context: InterceptorContext) -> Option<Box<dyn Interceptor>> {
        (self.plan.hosts[context.host].plan.role == Role::Byzantine)
            .then(|| (self.create_interceptor)(context))
    }

    fn open_size_only_store(
        &self,
        now: Duration,
        host: HostIndex,
        identity: &Identity,
    ) -> Option<SizeOnlyStore> {
        let initial = match self.plan.hosts[host].returns_at {
            Some(_) => CheckpointNumber::GENESIS,
            None => self.chain.get_certified_through(now),
        };
        let stored_through = self.measurements[host].stored_through.unwrap_or(initial);
        Some(SizeOnlyStore::new(self.chain.clone(), identity, stored_through))
    }

    fn measure_message(&self, message: &Message) -> usize {
        self.chain.compute_nominal_size(message)
    }

    fn observe_delivery(&mut self, now: Duration, host: HostIndex, envelope: &Envelope) {
        let measurements = &mut self.measurements[host];
        let (received, duplicate) = measurements.count_received_bytes(envelope, &self.chain);
        if received > 0 {
            let is_remote = self.hosts[&envelope.sender].zone != self.plan.hosts[host].plan.zone;
            let traffic = Traffic {
                received,
                duplicate,
                from_authorities: received * u64::from(envelope.sender.is_authority()),
                from_other_zones: received * u64::from(is_remote),
                ..Traffic::default()
            };
            measurements.record_traffic(now, traffic);
        }
    }

    fn observe_effect(
        &mut self,
        now: Duration,
        host: HostIndex,
        effect: &Effect,
    ) -> Result<(), Violation> {
        match effect {
            Effect::Send { recipients, message, is_reply, .. } => {
                let sent = (self.measure_message(message) * recipients.len()) as u64;
                let served = sent * u64::from(*is_reply);
                let measurements = &mut self.measurements[host];
                measurements.record_traffic(now, Traffic { sent, served, ..Traffic::default() });
                if let (Message::Sync(message), &[peer]) = (message, &recipients[..]) {
                    measurements.observe_request(now, peer, message, &self.chain);
                }
            }
            Effect::SaveEvidence(evidence) => self.record_penalty(now, host, evidence.offender()),
            Effect::SaveIncidents(incidents) => {
                incidents.iter().for_each(|incident| self.record_penalty(now, host, incident.peer))
            }
            _ => {}
        }
        Ok(())
    }

    fn observe_process(
        &mut self,
        now: Duration,
        host: HostIndex,
        process: &Process,
    ) -> Result<(), Violation> {
        let (measurements, machine) = (&mut self.measurements[host], &process.sync.machine);
        measurements.record_stored(now, machine.get_stored_through(), &self.chain);
        measurements.finish_reads(now, machine.get_fresh_time(), self.plan.read_timeout);
        Ok(())
    }
}

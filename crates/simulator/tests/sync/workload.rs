//! Checks after every input that no watermark has fallen, and that no mirror considers itself
//! fresher than it is.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_harness::byzantine::{Adversary, FaultSwitch};
use quorumsync_simulator::{
    Effect, HostIndex, Interceptor, InterceptorContext, Process, Violation, Workload,
};
use quorumsync_types::{CheckpointNumber, Message, SyncMessage};

#[derive(Default)]
pub struct ScriptedWorkload {
    pub certified_at: BTreeMap<Duration, CheckpointNumber>,
    /// By host.
    pub observations: Vec<Observations>,
    pub faults: Vec<FaultSwitch>,
}

#[derive(Clone, Default)]
pub struct Observations {
    pub highest_watermark: Option<CheckpointNumber>,
    /// Counts each copy of a feed frame.
    pub sent_frame_count: usize,
    pub sent_poll_count: usize,
    pub sent_holdings_count: usize,
    pub sent_peers_request_count: usize,
}

impl Workload for ScriptedWorkload {
    fn get_scripted_height(&self, _: Duration) -> Option<CheckpointNumber> {
        Some(self.certified_at.values().next_back().copied().unwrap_or_default())
    }

    fn create_interceptor(&self, context: InterceptorContext) -> Option<Box<dyn Interceptor>> {
        let switch = self.faults[context.host].clone();
        Some(Box::new(Adversary::with_fixed_fault(context, switch)))
    }

    fn observe_effect(
        &mut self,
        _: Duration,
        host: HostIndex,
        effect: &Effect,
    ) -> Result<(), Violation> {
        if let Effect::Send { recipients, message: Message::Sync(message), .. } = effect {
            let observations = &mut self.observations[host];
            match message {
                SyncMessage::Feed(_) => observations.sent_frame_count += recipients.len(),
                SyncMessage::Poll { .. } => observations.sent_poll_count += recipients.len(),
                SyncMessage::Holdings(_) => observations.sent_holdings_count += recipients.len(),
                SyncMessage::PeersRequest { .. } => {
                    observations.sent_peers_request_count += recipients.len()
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn observe_process(
        &mut self,
        now: Duration,
        host: HostIndex,
        process: &Process,
    ) -> Result<(), Violation> {
        let (machine, observations) = (&process.sync.machine, &mut self.observations[host]);
        assert!(machine.get_deadline() > now, "host {host} would busy-loop");
        if let watermark @ Some(_) = machine.get_watermark() {
            assert!(
                watermark >= observations.highest_watermark,
                "the watermark of host {host} fell"
            );
            observations.highest_watermark = watermark;
        }
        let fresh_time = machine.get_fresh_time().unwrap_or_default();
        if let Some((_, &certified)) = self.certified_at.range(..fresh_time).next_back() {
            assert!(
                machine.get_stored_through() >= certified,
                "host {host} reports a stale state as fresh"
            );
        }
        Ok(())
    }
}

//! What distinguishes one kind of simulation from another.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, Envelope, Identity, Message, encoded_len};

use crate::{
    Effect, Host, HostAction, HostIndex, Interceptor, InterceptorContext, Process, SizeOnlyStore,
    Violation,
};

/// When a [`Workload`] sees the disks of all hosts.
#[derive(Clone, Copy, Debug)]
pub enum DiskInspection {
    BeforeLoss,
    AfterLoss,
    /// Also if `unfence` then refuses.
    BeforeUnfence,
}

/// Selects the source of checkpoints, the store and the attackers of a [`crate::Simulation`], and
/// observes it. All times are virtual.
pub trait Workload {
    /// Returns the height with which a scripted authority answers a probe at `now`, or `None` if
    /// authorities run consensus. A scripted authority gets its checkpoints as commands.
    fn get_scripted_height(&self, now: Duration) -> Option<CheckpointNumber>;

    /// Is called at each start of a process. Returns `None` for an honest one.
    fn create_interceptor(&self, context: InterceptorContext) -> Option<Box<dyn Interceptor>>;

    /// Returns `None` if the process opens the real store on its host's disk.
    fn open_size_only_store(
        &self,
        _now: Duration,
        _host: HostIndex,
        _identity: &Identity,
    ) -> Option<SizeOnlyStore> {
        None
    }

    /// Returns the bytes that links are charged for `message`.
    fn measure_message(&self, message: &Message) -> usize {
        encoded_len(message)
    }

    /// Tells whether a fault may remove data from the disk of `host` now.
    fn can_lose_data(&self, _host: HostIndex) -> bool {
        true
    }

    fn observe_data_loss(&mut self, _host: HostIndex, _action: HostAction) {}

    fn inspect_disks(&mut self, _occasion: DiskInspection, _hosts: &[Host]) {}

    fn observe_unfence(&mut self, _host: HostIndex) {}

    fn observe_start(&mut self, _host: HostIndex) {}

    /// Sees a message that the transport passes to the process of `host`.
    fn observe_delivery(&mut self, _now: Duration, _host: HostIndex, _envelope: &Envelope) {}

    /// Sees an effect before any interceptor does.
    fn observe_effect(
        &mut self,
        now: Duration,
        host: HostIndex,
        effect: &Effect,
    ) -> Result<(), Violation>;

    /// Sees a process after each of its inputs.
    fn observe_process(
        &mut self,
        now: Duration,
        host: HostIndex,
        process: &Process,
    ) -> Result<(), Violation>;
}

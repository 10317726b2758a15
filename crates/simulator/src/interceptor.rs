//! The interface through which a test makes a node Byzantine.

use std::time::Duration;

use bytes::Bytes;
use quorumsync_types::{Lease, Message, NetworkEvent, NodeId, Now, testing::TestLedger};

use crate::HostIndex;

/// Creates the interceptor of a [`crate::Role::Byzantine`] host, at each start of its process.
pub type InterceptorFactory<'a> = &'a dyn Fn(InterceptorContext) -> Box<dyn Interceptor>;

pub struct InterceptorContext<'a> {
    pub host: HostIndex,
    pub node: NodeId,
    pub ledger: &'a TestLedger,
    /// Its monotonic part is the time since the simulation began.
    pub now: Now,
    /// Differs at each start.
    pub seed: u64,
}

/// A sans-IO state machine between an unmodified node and its network.
///
/// Nothing passes unless the interceptor outputs it, so the driver must drain
/// [`Self::poll_output`] after every other call. An implementation reads no clock, and takes its
/// randomness from a seed.
pub trait Interceptor: Send {
    /// Takes an event on its way to the node.
    fn handle_inbound(&mut self, now: Now, event: NetworkEvent);

    /// Takes a message that the node sends to each of `recipients`. A broadcast must be one call.
    fn handle_outbound(&mut self, now: Now, recipients: &[NodeId], message: Message, lease: Lease);

    /// Returns whether a client's encoded `updates` reach the node.
    fn handle_submission(&mut self, now: Now, updates: &[Bytes]) -> bool;

    /// Must be called once [`Self::get_deadline`] has passed. An earlier call is harmless.
    fn handle_timeout(&mut self, now: Now);

    /// The next timeout, on the monotonic clock.
    fn get_deadline(&self) -> Duration;

    fn poll_output(&mut self) -> Option<InterceptorOutput>;
}

#[derive(Debug)]
pub enum InterceptorOutput {
    /// For the node.
    Deliver(NetworkEvent),
    /// For the network. `lease` is the default one unless there is exactly one recipient.
    Send { recipients: Vec<NodeId>, message: Message, lease: Lease },
}

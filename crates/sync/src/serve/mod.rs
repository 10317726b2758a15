//! What a replica does for other replicas, within limits that are kept per authenticated identity.

mod advertiser;
mod chunk_cache;
mod client;
mod corrections;
mod ingress;
mod live_delay;
mod request_history;
mod scheduler;
mod shedding;
mod spare_uplink;
mod window;

pub(crate) use advertiser::Advertiser;
pub(crate) use ingress::IngressLimiter;
use quorumsync_types::{Lane, NodeId};
pub(crate) use scheduler::UploadScheduler;

/// One peer's replies on one lane. Lanes are separate flows, so that chunks never delay the same
/// peer's manifests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FlowId {
    pub peer: NodeId,
    pub lane: Lane,
}

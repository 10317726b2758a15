//! What a replica does for other replicas, within limits that are kept per authenticated identity.

mod advertiser;
mod ingress;
mod server;
mod surplus;

pub(crate) use advertiser::Advertiser;
pub(crate) use ingress::IngressLimiter;
pub(crate) use server::Server;

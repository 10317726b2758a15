//! The points at which an embedding program can wrap a node.

use std::sync::Arc;

use axum::Router;
use quorumsync_transport::{Inbound, Outbound};

/// Wraps a node's peer traffic and HTTP routes. Each method is called once, in this order, inside
/// the node's tokio runtime. `()` wraps nothing.
pub trait Middleware {
    fn wrap_inbound(&mut self, inbound: Arc<dyn Inbound>) -> Arc<dyn Inbound> {
        inbound
    }

    fn wrap_outbound(&mut self, outbound: Arc<dyn Outbound>) -> Arc<dyn Outbound> {
        outbound
    }

    fn wrap_router(&mut self, router: Router) -> Router {
        router
    }
}

impl Middleware for () {}

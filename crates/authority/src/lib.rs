//! The authority's state machine: streams, rate limits, cuts and certification.

mod client;

pub use client::{ClientId, Rejection};

//! The peers from which this replica downloads: how they are found, polled and replaced.
//!
//! All of this runs at fixed rates, which no lag raises.

mod directory;
mod discovery;
mod polling;
mod table;

pub(crate) use directory::Directory;
pub(crate) use discovery::{Discovery, register_with};
pub(crate) use polling::Poller;
pub(crate) use table::{Peer, PeerTable};

//! The sync machine with its real executor and store, on virtual time.
//!
//! Authorities are scripted, so each test decides what is certified and what the feed delivers.
//! Every duration here is simulated, and no result depends on the speed of the host.

mod audits;
mod base_damage;
mod chain;
mod closed_eras;
mod cluster;
mod disks;
mod eras;
mod evidence;
mod fairness;
mod fallback;
mod feed_children;
mod feed_frames;
mod fork;
mod freshness;
mod holdings;
mod known_certificates;
mod live;
mod measurements;
mod minimum_rate;
mod omitted_updates;
mod peer_delays;
mod proof_sizes;
mod random;
mod range;
mod remote_sources;
mod replica;
mod restarted_herd;
mod resumption;
mod retention;
mod slow_links;
mod workload;

use std::time::Duration;

use quorumsync_harness::byzantine::Fault;
use quorumsync_types::{AuthorityIndex, MirrorId, NodeId};

const fn authority(index: u16) -> NodeId {
    NodeId::Authority(AuthorityIndex(index))
}

const fn mirror(id: u32) -> NodeId {
    NodeId::Mirror(MirrorId(id))
}

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

//! Keeps the requests and the sockets of host 0 within its means, whatever the number of mirrors.

use std::time::Duration;

use quorumsync_client::create_http_builder;
use quorumsync_node::raise_open_file_limit;

use crate::scenario::Cluster;

/// Larger clusters are polled at the total rate of this many mirrors.
const MAX_FULL_RATE_MIRROR_COUNT: u32 = 600;

/// Returns the time between two polls of one mirror, which is `min_interval` in a small cluster.
pub fn scale_poll_interval(min_interval: Duration, cluster: &Cluster) -> Duration {
    min_interval * cluster.mirrors.max(MAX_FULL_RATE_MIRROR_COUNT) / MAX_FULL_RATE_MIRROR_COUNT
}

/// A pool keeps each mirror's peak number of connections by default. This one limits the idle ones
/// to a quarter of the process's file descriptors.
pub fn create_mirror_http_client(cluster: &Cluster) -> reqwest::Result<reqwest::Client> {
    let idle_count = raise_open_file_limit() / 4 / cluster.mirrors.max(1) as usize;
    create_http_builder().pool_max_idle_per_host(idle_count.max(1)).build()
}

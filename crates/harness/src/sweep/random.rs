//! Draws an [`OverloadCase`] from a seed.

use quorumsync_simulator::TcpPlan;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::{Overload, OverloadCase};
use crate::random::create_rng;
use crate::scenario::BYTES_PER_MBIT;

/// The share of any capacity that the live traffic may use.
const MAX_UTILIZATION: f64 = 0.75;
/// Manifests, audits, probes and polls, beside the updates.
const CONTROL_MBIT_S: f64 = 1.0;

impl OverloadCase {
    /// Outside of the overload, every link, disk, CPU and connection has a quarter to spare.
    pub fn generate(seed: u64) -> Self {
        let rng = &mut create_rng(seed, "overload case");
        let mirror_count = choose_value(rng, &[3, 8, 12, 24, 24, 40]);
        let live_mbit_s = choose_value(rng, &[4.0, 8.0, 8.0, 20.0, 40.0]);
        let payload_mbit_s = live_mbit_s + CONTROL_MBIT_S;
        let wire_mbit_s = TcpPlan::LINUX.add_headers((payload_mbit_s * 1e6) as usize) as f64 / 1e6;
        let utilization = choose_value(rng, &[0.1, 0.1, 0.25, 0.25, 0.5, MAX_UTILIZATION]);
        let link_mbit_s = (wire_mbit_s / utilization).ceil();
        let authority_link_mbit_s = link_mbit_s * choose_value(rng, &[1.0, 4.0]);
        let overload = draw_overload(rng, live_mbit_s, link_mbit_s);
        let mut case = Self {
            seed,
            authority_count: choose_value(rng, &[4, 4, 7, 10, 16, 40]),
            mirror_count,
            affected_count: choose_value(rng, &[1, mirror_count / 2, mirror_count]),
            zone_count: rng.random_range(1..=3),
            round_trip_ms: choose_value(rng, &[2, 20, 50, 50, 150, 300, 600, 1000]),
            loss_probability: choose_value(rng, &[0.0, 0.0, 0.0, 0.001, 0.01]),
            live_mbit_s,
            link_mbit_s,
            authority_link_mbit_s,
            authority_serve_mbit_s: (live_mbit_s * choose_value(rng, &[1.25, 4.0]))
                .min(authority_link_mbit_s),
            overload,
            duration_s: match overload {
                Overload::Outage => rng.random_range(10..=30),
                _ => rng.random_range(2..=12),
            },
            ..Self::DEFAULT
        };
        // A zone without an authority needs a connection that carries the feed.
        let tcp_rate = TcpPlan::LINUX.estimate_rate(case.get_round_trip(), case.loss_probability);
        case.is_remote =
            rng.random_bool(0.3) && payload_mbit_s * BYTES_PER_MBIT <= MAX_UTILIZATION * tcp_rate;
        case
    }
}

fn draw_overload(rng: &mut ChaCha8Rng, live_mbit_s: f64, link_mbit_s: f64) -> Overload {
    let live_multiple = choose_value(rng, &[0.3, 0.7, 1.1]);
    let burst_multiple = choose_value(rng, &[2.0, (1.5 * link_mbit_s / live_mbit_s).min(6.0)]);
    let overloads = [
        Overload::Outage,
        Overload::Pause,
        Overload::SlowDisk { live_multiple },
        Overload::SlowLink { live_multiple },
        // The feed path takes about a core for 1,500 Mbit/s.
        Overload::SlowCpu { cores: live_multiple * live_mbit_s / 1500.0 },
        Overload::Burst { stall_s: choose_value(rng, &[0, 4]), live_multiple: burst_multiple },
    ];
    choose_value(rng, &overloads)
}

fn choose_value<T: Copy>(rng: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(rng).expect("values is not empty")
}

//! The simulated figures of journal/reconciliation.md and journal/freshness.md.
//! Run them with `--ignored --nocapture`.

use std::time::Duration;

use crate::{
    Fault, MILLISECOND, SECOND, authority,
    cluster::{CHECKPOINT_INTERVAL, Cluster},
    mirror,
};

const MIRROR_COUNT: u32 = 30;

/// Returns the median time from a certificate until the last mirror has stored its checkpoint.
/// Load and links are a fiftieth of 20,000 updates/s on 1 Gbit/s.
fn measure_live_latency(fault: Option<Fault>, extra_count: usize) -> Duration {
    let mut cluster = Cluster::start(1, 4, MIRROR_COUNT);
    for replica in cluster.replicas.values_mut() {
        (replica.fault, replica.fsync_latency) = (fault, 30 * MILLISECOND);
        replica.uplink_bytes_per_second /= 50;
    }
    cluster.run_load(24, 10);
    let measure_checkpoint = |_| {
        let certified = cluster.chain.create_batch(100);
        let mut published = certified.clone();
        published.updates.extend(cluster.chain.create_batch(extra_count).updates);
        cluster.publish_batch(&published);
        cluster.run_for(CHECKPOINT_INTERVAL);
        cluster.certify_batches(vec![certified]);
        let is_stored_everywhere = |cluster: &Cluster| {
            (0..MIRROR_COUNT).all(|id| {
                cluster.get_process(mirror(id)).machine.get_stored_through()
                    == cluster.chain.get_header().number
            })
        };
        cluster.run_until(5 * SECOND, is_stored_everywhere).unwrap()
    };
    let mut latencies: Vec<_> = (0..21).map(measure_checkpoint).collect();
    latencies.sort_unstable();
    let counters = (0..MIRROR_COUNT).map(|id| cluster.get_counters(mirror(id)));
    let authority_percent = 100
        * counters.clone().map(|counters| counters.update_bytes_from_authorities).sum::<u64>()
        / counters.map(|counters| counters.update_bytes).sum::<u64>();
    let (median, max) = (latencies[10], latencies[20]);
    println!(
        "{fault:?}, {extra_count} extra: median {median:?}, max {max:?}, {authority_percent}% from authorities"
    );
    median
}

#[test]
#[ignore = "a measurement"]
fn prefetch_beats_pulling_chunks() {
    let exact = measure_live_latency(None, 0);
    let corrected = measure_live_latency(None, 2);
    let corrected_after_fsync = measure_live_latency(Some(Fault::DropSketchOffers), 2);
    let pulled = measure_live_latency(Some(Fault::OfferNoFeed), 0);
    assert!(exact < corrected && corrected < corrected_after_fsync.min(pulled));
}

#[test]
#[ignore = "prints measurements"]
fn measure_lag_below_a_slow_relay_at_60000_updates_per_second() {
    const LINK_BYTES_PER_SECOND: u32 = 90_000_000;
    for (slow_rate, slow_steps) in [(40_000_000, 1..5), (10_000_000, 1..4)] {
        for seed in 1..=3 {
            let mut cluster = Cluster::start_with_feed(seed, 8);
            for (id, replica) in &mut cluster.replicas {
                replica.uplink_bytes_per_second = LINK_BYTES_PER_SECOND;
                replica.downlink_bytes_per_second =
                    (!id.is_authority()).then_some(LINK_BYTES_PER_SECOND);
                replica.fsync_latency = 20 * MILLISECOND;
            }
            for id in (0..4).map(authority) {
                cluster.stop_node(id);
                cluster.get_replica(id).served_bytes_per_second =
                    std::num::NonZero::new(40_000_000);
                cluster.start_node(id);
            }
            cluster.run_load(24, 0);
            let relay = cluster.find_busiest_root_relay();
            let others = (0..8).map(mirror).filter(|&id| id != relay);
            let lags = Vec::from_iter((0..15).map(|step| {
                cluster.get_replica(relay).uplink_bytes_per_second =
                    if slow_steps.contains(&step) { slow_rate } else { LINK_BYTES_PER_SECOND };
                cluster.run_streamed_checkpoint(30, 500);
                let lowest = others.clone().map(|id| cluster.get_status(id).stored_through).min();
                cluster.chain.get_header().number.0 - lowest.unwrap().0
            }));
            println!("uplink {slow_rate} B/s, seed {seed}: checkpoints behind {lags:?}");
        }
    }
}

//! The rate that an authority serves to lagging mirrors, whatever else it is asked for.

use std::{num::NonZeroU64, time::Duration};

use quorumsync_types::{DataRequest, Message, NodeId, Parameters, SyncMessage};

use crate::{Fault, MILLISECOND, authority, chain::UPDATE_BYTES, cluster::Cluster, mirror};

const SERVER: NodeId = authority(0);
const LAGGING: NodeId = mirror(0);
const CHILDREN: [NodeId; 2] = [mirror(1), mirror(2)];
const UPDATES_PER_CHECKPOINT: usize = 2000;
const SMALL_UPDATE_COUNT: usize = 250;
const LEDGER_RATE: u64 = (4 * UPDATES_PER_CHECKPOINT * UPDATE_BYTES) as u64;

#[test]
fn corrections_and_slow_reads_leave_a_lagging_mirror_half_of_the_ledger_rate() {
    for read_latency in [Duration::from_micros(100), 100 * MILLISECOND] {
        let mut cluster = Cluster::start(1, 1, 3);
        [SERVER, LAGGING].into_iter().for_each(|id| cluster.stop_node(id));
        // The children advertise nothing, so the authority is the only source.
        cluster.set_fault(CHILDREN, Fault::DelayAcks(Duration::ZERO));
        cluster.get_replica(SERVER).served_bytes_per_second = NonZeroU64::new(LEDGER_RATE * 5 / 4);
        cluster.get_replica(SERVER).read_latency = read_latency;
        cluster.start_node(SERVER);
        cluster.run_load(20, UPDATES_PER_CHECKPOINT);
        pull_every_update(&mut cluster, 4);
        assert_eq!(cluster.get_status(SERVER).feed_child_count, 2);
        cluster.start_node(LAGGING);
        pull_every_update(&mut cluster, 8);
        let initial_bytes = cluster.get_counters(LAGGING).update_bytes_by_range;
        pull_every_update(&mut cluster, 16);
        let rate = (cluster.get_counters(LAGGING).update_bytes_by_range - initial_bytes) / 4;
        assert!(rate > LEDGER_RATE * 45 / 100, "{rate} B/s with reads of {read_latency:?}");
    }
}

/// Returns what the authority serves while its child acknowledges late. One stream's rate exceeds
/// half of the ledger's.
fn measure_rate_with_late_child(uplink_bytes_per_second: u32) -> u64 {
    let mut cluster = Cluster::start(1, 1, 2);
    cluster.stop_node(LAGGING);
    cluster.get_replica(SERVER).uplink_bytes_per_second = uplink_bytes_per_second;
    cluster.set_fault([CHILDREN[0]], Fault::DelayAcks(Duration::ZERO));
    cluster.run_load(100, SMALL_UPDATE_COUNT);
    assert_eq!(cluster.get_status(SERVER).feed_child_count, 1);
    cluster.set_fault([CHILDREN[0]], Fault::DelayAcks(70 * MILLISECOND));
    cluster.start_node(LAGGING);
    cluster.run_load(8, SMALL_UPDATE_COUNT);
    let initial_bytes = cluster.get_counters(SERVER).bytes_served;
    cluster.run_load(32, SMALL_UPDATE_COUNT);
    (cluster.get_counters(SERVER).bytes_served - initial_bytes) / 8
}

#[test]
fn child_that_reports_delay_does_not_lower_the_minimum_rate() {
    let ledger_rate = (4 * SMALL_UPDATE_COUNT * UPDATE_BYTES) as u64;
    let stream_rate = Parameters::default().stream_byte_rate;
    // The first uplink has no room for a second child, and the second carries eight streams.
    for (uplink_rate, min_rate) in [(1_250_000, ledger_rate / 2), (5_120_000, stream_rate)] {
        let rate = measure_rate_with_late_child(uplink_rate);
        assert!(rate > min_rate * 9 / 10, "{rate} B/s on an uplink of {uplink_rate} B/s");
    }
}

#[test]
fn small_checkpoints_do_not_lower_the_minimum_rate_of_a_wide_uplink() {
    const UPDATE_COUNT: usize = 25;
    let mut cluster = Cluster::start(1, 1, 2);
    cluster.stop_node(LAGGING);
    cluster.one_way_delay = 50 * MILLISECOND;
    cluster.set_fault([CHILDREN[0]], Fault::DelayAcks(Duration::ZERO));
    cluster.run_load(400, UPDATE_COUNT);
    assert_eq!(cluster.get_status(SERVER).feed_child_count, 1);
    cluster.set_fault([CHILDREN[0]], Fault::DelayAcks(70 * MILLISECOND));
    cluster.start_node(LAGGING);
    cluster.run_load(12, UPDATE_COUNT);
    let initial_bytes = cluster.get_counters(SERVER).bytes_served;
    cluster.run_load(12, UPDATE_COUNT);
    let rate = (cluster.get_counters(SERVER).bytes_served - initial_bytes) / 3;
    assert!(rate > Parameters::default().stream_byte_rate * 2 / 3, "{rate} B/s");
}

fn pull_every_update(cluster: &mut Cluster, checkpoint_count: u32) {
    for _ in 0..checkpoint_count {
        let batch = cluster.chain.create_batch(UPDATES_PER_CHECKPOINT);
        let mut digests =
            Vec::from_iter(batch.updates.iter().map(|update| update.compute_digest()));
        digests.sort();
        cluster.run_checkpoint(&batch.clone(), batch);
        let checkpoint = cluster.chain.get_header().number;
        let pulls = digests.chunks(DataRequest::MAX_PULLED_UPDATES).map(|digests| {
            SyncMessage::Request(DataRequest::Updates { checkpoint, digests: digests.to_vec() })
        });
        for message in pulls {
            for child in CHILDREN {
                cluster.send_message(child, SERVER, Message::Sync(message.clone()));
            }
        }
    }
}

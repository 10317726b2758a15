//! Seeded runs under random faults. Safety is checked at every step, and progress at the end.

use proptest::prelude::{ProptestConfig, any, proptest};
use quorumsync_storage::{Corruption, MemoryFileSystem};
use quorumsync_types::NodeId;
use rand::{RngExt, seq::IndexedRandom};

use crate::{
    Fault, MILLISECOND, SECOND, authority, cluster::Cluster, disks::assert_store_intact, mirror,
};

const HONEST: [NodeId; 4] = [mirror(0), mirror(1), mirror(2), mirror(3)];
const BYZANTINE: [NodeId; 3] = [mirror(4), mirror(5), authority(0)];
const FAULTS: [Fault; 12] = [
    Fault::TrickleManifests,
    Fault::Silent,
    Fault::Drip(std::time::Duration::from_millis(250)),
    Fault::Drip(SECOND),
    Fault::FalseHeight(0),
    Fault::FalseHeight(u64::MAX),
    Fault::RefuseChunks,
    Fault::WrongBytes,
    Fault::UnsignedGarbage,
    Fault::BadSketch,
    Fault::DropFeed,
    Fault::ForgeFeed,
];

/// A run is long, so there are 16 times fewer than `PROPTEST_CASES`. A seed cannot be shrunk.
fn create_config() -> ProptestConfig {
    let default = ProptestConfig::default();
    ProptestConfig {
        cases: default.cases / 16,
        failure_persistence: None,
        max_shrink_iters: 0,
        ..default
    }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn honest_mirrors_recover_from_random_faults(seed in any::<u64>()) {
        run_random_faults(seed);
    }
}

fn run_random_faults(seed: u64) {
    let mut cluster = Cluster::start(seed, 4, 6);
    cluster.one_way_delay = cluster.rng.random_range(1..40) * MILLISECOND;
    cluster.create_history(200, 1);
    for _ in 0..150 {
        inject_fault(&mut cluster);
        run_lossy_checkpoint(&mut cluster);
    }
    HONEST.into_iter().for_each(|id| restore_node(&mut cluster, id));
    (0..120).for_each(|_| run_lossy_checkpoint(&mut cluster));
    for id in HONEST {
        cluster.wait_until_current(id, 2 * SECOND);
        let status = cluster.get_status(id);
        assert_store_intact(&cluster, id);
        assert!(
            status.banned_peers.iter().all(|peer| BYZANTINE.contains(peer)),
            "{id}: {status:?}"
        );
    }
}

fn run_lossy_checkpoint(cluster: &mut Cluster) {
    let certified = cluster.chain.create_batch(cluster.rng.random_range(0..30));
    let mut published = certified.clone();
    published.updates.retain(|_| cluster.rng.random_ratio(29, 30));
    published.updates.extend(cluster.chain.create_batch(cluster.rng.random_range(0..2)).updates);
    cluster.run_checkpoint(&published, certified);
}

fn restore_node(cluster: &mut Cluster, id: NodeId) {
    let replica = cluster.get_replica(id);
    replica.partition_side = 0;
    replica.disk.set_disk_full(false);
    if cluster.find_process(id).is_none() {
        cluster.start_node(id);
    }
}

fn inject_fault(cluster: &mut Cluster) {
    let id = *HONEST.choose(&mut cluster.rng).unwrap();
    match cluster.rng.random_range(0..20) {
        0 => cluster.stop_node(id),
        1 => cluster.get_replica(id).partition_side = 1,
        2 => cluster.get_replica(id).disk.set_disk_full(true),
        3 => {
            cluster.stop_node(id);
            cluster.get_replica(id).disk = MemoryFileSystem::new(cluster.rng.random());
        }
        4 | 5 => {
            cluster.stop_node(id);
            let disk = &cluster.replicas[&id].disk;
            let corruptions = [Corruption::Flip, Corruption::Truncate, Corruption::Delete];
            if let Some(path) = disk.list_files().choose(&mut cluster.rng) {
                disk.corrupt_file(path, *corruptions.choose(&mut cluster.rng).unwrap()).unwrap();
            }
        }
        6 | 7 => {
            let (offender, fault) =
                (BYZANTINE.choose(&mut cluster.rng), FAULTS.choose(&mut cluster.rng));
            cluster.set_fault(offender.copied(), *fault.unwrap());
        }
        8..14 => restore_node(cluster, id),
        _ => {}
    }
}

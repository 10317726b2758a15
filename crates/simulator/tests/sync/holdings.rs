//! Who receives pushes of a mirror's holdings. Each push costs both ends CPU time.

use crate::{chain::UPDATE_BYTES, cluster::Cluster, mirror};

const MIRROR_COUNT: u32 = 30;

/// Returns a cluster whose feed has supplied every checkpoint for 15 s.
fn start_fed_cluster() -> Cluster {
    let mut cluster = Cluster::start_with_feed(1, MIRROR_COUNT);
    cluster.run_load(60, 5);
    cluster
}

#[test]
fn mirror_with_a_working_feed_follows_no_other_mirror_than_its_parent() {
    let mut cluster = start_fed_cluster();
    let ids = || (0..MIRROR_COUNT).map(mirror);
    ids().for_each(|id| *cluster.get_observations(id) = Default::default());
    cluster.run_load(20, 5);
    let push_count: usize = ids().map(|id| cluster.get_observations(id).sent_holdings_count).sum();
    assert!(push_count <= 2 * 20 * MIRROR_COUNT as usize, "{push_count} pushes of 20 checkpoints");
}

#[test]
fn mirrors_trade_the_first_checkpoints_that_their_feed_omits() {
    let mut cluster = start_fed_cluster();
    let count_authority_bytes = |cluster: &Cluster| -> u64 {
        let ids = (0..MIRROR_COUNT).map(mirror);
        ids.map(|id| cluster.get_counters(id).update_bytes_from_authorities).sum()
    };
    let initial_bytes = count_authority_bytes(&cluster);
    for _ in 0..2 {
        let (published, certified) =
            (cluster.chain.create_batch(0), cluster.chain.create_batch(500));
        cluster.run_checkpoint(&published, certified);
    }
    cluster.run_load(2, 0);
    for id in (0..MIRROR_COUNT).map(mirror) {
        assert_eq!(
            cluster.get_status(id).stored_through,
            cluster.chain.get_header().number,
            "{id}"
        );
    }
    let copy_count =
        (count_authority_bytes(&cluster) - initial_bytes) / (1000 * UPDATE_BYTES as u64);
    assert!(copy_count <= 4, "authorities sent {copy_count} copies");
}

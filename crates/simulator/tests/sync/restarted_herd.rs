//! Mirrors that restart together beside a faulty authority.

use crate::{Fault, SECOND, authority, cluster::Cluster, disks::assert_store_intact, mirror};

#[test]
fn authority_that_serves_wrong_bytes_to_a_restarted_herd_is_proven_faulty() {
    let mut cluster = Cluster::start(2, 4, 8);
    let herd = Vec::from_iter((0..8).map(mirror));
    herd.iter().for_each(|&id| cluster.stop_node(id));
    cluster.create_history(200, 10);
    cluster.set_fault([authority(0)], Fault::WrongBytes);
    herd.iter().for_each(|&id| cluster.start_node(id));
    cluster.run_load(20, 10);
    for id in herd {
        cluster.wait_until_current(id, SECOND);
        assert_store_intact(&cluster, id);
        assert_eq!(cluster.get_status(id).banned_peers, [authority(0)], "{id}");
    }
}

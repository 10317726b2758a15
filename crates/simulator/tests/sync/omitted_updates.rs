//! Feed batches that omit most updates of their commitments.

use quorumsync_types::{
    AuthorityIndex, Commitment, FeedBatch, MAX_COMMITMENT_UPDATES, UpdateDigest,
};

use crate::{SECOND, cluster::Cluster, mirror};

#[test]
fn digests_of_omitted_updates_count_toward_the_size_of_a_frame() {
    // Their digests take 11 MB, and a message has at most 8 MiB.
    const BATCH_COUNT: u64 = 300;
    let mut cluster = Cluster::start_with_feed(1, 1);
    let root = cluster.get_status(mirror(0)).feed_parent.unwrap();
    let omitted_digests = (1..MAX_COMMITMENT_UPDATES)
        .map(|index| UpdateDigest::compute(&index.to_le_bytes()))
        .collect::<Vec<_>>();
    let mut update_bytes = 0;
    for sequence in 0..BATCH_COUNT {
        let update = cluster.chain.create_overdraft();
        let digest = update.compute_digest();
        let commitment = Commitment {
            incarnation: 1,
            sequence,
            update_digests: [&omitted_digests[..], &[digest]].concat(),
            byte_count: (MAX_COMMITMENT_UPDATES * update.bytes().len()) as u32,
            expires_at_ms: update.id().expires_at_ms,
        };
        update_bytes += update.bytes().len() as u64;
        cluster.publish_committed_batch(
            root,
            FeedBatch::new(AuthorityIndex(0), &commitment, [(digest, update)]),
        );
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_counters(mirror(0)).update_bytes_by_feed, update_bytes);
}

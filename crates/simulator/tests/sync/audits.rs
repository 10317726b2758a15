//! What a faulty server can do against audits.

use quorumsync_types::{
    CheckpointNumber, ChunkDigest, ChunkPosition, ChunkReply, DataClaim, Message, NodeId,
    SignedClaim, SyncMessage,
};

use crate::{Fault, SECOND, authority, cluster::Cluster, mirror};

const AUDITOR: NodeId = mirror(0);

#[test]
fn trickling_authority_does_not_suspend_the_audits_of_others() {
    let mut cluster = Cluster::start_with_segments(1, 4, 1, 1448);
    cluster.create_history(4, 500);
    cluster.wait_until_current(AUDITOR, 5 * SECOND);
    // Each chunk then takes over 100 s.
    cluster.get_replica(authority(0)).uplink_bytes_per_second = 2_500;
    cluster.run_for(800 * SECOND);
    // The audit timer expires about 100 times.
    let audit_count = cluster.get_counters(AUDITOR).audits_passed;
    assert!(audit_count >= 75, "{audit_count} audits passed");
}

#[test]
fn unsolicited_replies_do_not_displace_the_proof_of_a_late_wrong_chunk() {
    let mut cluster = Cluster::start(2, 1, 1);
    cluster.run_load(16, 1);
    cluster.set_fault([authority(0)], Fault::LateWrongBytes(15 * SECOND));
    let position = ChunkPosition { checkpoint: CheckpointNumber(1000), index: 0 };
    let claim = SignedClaim::new(
        DataClaim::Chunk { position, digest: ChunkDigest([0; 32]) },
        &cluster.chain.ledger.derive_identity(authority(0)),
    );
    let reply = ChunkReply { position, claim, checksum: 0, bytes: Default::default() };
    // Audits are at most 14 s apart. The replies stay within the sender's rate limit.
    for _ in 0..30 * 20 {
        for _ in 0..16 {
            let message = Message::Sync(SyncMessage::Chunk(Box::new(reply.clone())));
            cluster.send_message(authority(0), AUDITOR, message);
        }
        cluster.run_for(SECOND / 20);
    }
    assert_eq!(cluster.get_counters(AUDITOR).messages_rate_limited, 0);
    assert_eq!(cluster.get_status(AUDITOR).banned_peers, [authority(0)]);
}

//! Lists whose elements are much larger in memory than on the wire.

use std::sync::Arc;

use bytes::Bytes;
use quorumsync_types::{testing::TestLedger, *};

#[test]
fn message_with_an_overlong_list_does_not_decode() {
    let ledger = TestLedger::new(1, 4, 1);
    let commitment = ledger.sign_as_authority(
        AuthorityIndex(0),
        Commitment {
            incarnation: 0,
            sequence: 0,
            update_digests: Vec::new(),
            byte_count: 0,
            expires_at_ms: 0,
        },
    );
    let claim = SignedClaim::new(
        DataClaim::for_verified_updates(&[]),
        &ledger.derive_identity(MirrorId(0)),
    );
    let check_limit = |limit: usize, create_message: &dyn Fn(usize) -> Message| {
        assert_eq!(decode(&encode(&create_message(limit))), Ok(create_message(limit)));
        assert!(decode::<Message>(&encode(&create_message(limit + 1))).is_err(), "limit {limit}");
    };
    check_limit(MAX_COMMITMENT_UPDATES, &|length| {
        let batch =
            CommitmentBatch { commitment: commitment.clone(), bodies: vec![Bytes::new(); length] };
        Message::Authority(AuthorityMessage::Commitment(Arc::new(batch)))
    });
    check_limit(DataRequest::MAX_PULLED_UPDATES, &|length| {
        let (checkpoint, bodies) = (CheckpointNumber(1), vec![Bytes::new(); length]);
        Message::Sync(SyncMessage::Updates(Box::new(UpdatesReply { checkpoint, claim, bodies })))
    });
    check_limit(256, &|length| {
        let contact = Contact { address: String::new(), zone: String::new() };
        Message::Sync(SyncMessage::Peers(vec![(MirrorId(0), contact); length]))
    });
    check_limit(FeedRequest::MAX_HELD_COUNT, &|length| {
        let held = vec![CommitmentDigest::default(); length];
        let request = FeedRequest { held, ..FeedRequest::new(Stripe::FIRST) };
        Message::Sync(SyncMessage::Subscribe(Box::new(request)))
    });
}

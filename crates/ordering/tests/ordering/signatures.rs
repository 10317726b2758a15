use quorumsync_ordering::{
    FinalizationVerifier, SimplexVerifier, VoteBody, VotedProposal, decode_vote, sign_vote,
};
use quorumsync_types::{
    AuthorityIndex, ConsensusChannel, ConsensusMessage, ConsensusVerifier, CutDigest, Finalization,
    Round, testing::TestLedger,
};

use crate::cluster::Cluster;

fn flip_each_byte(bytes: &[u8]) -> impl Iterator<Item = bytes::Bytes> {
    (0..bytes.len()).map(|index| {
        let mut changed = bytes.to_vec();
        changed[index] ^= 2;
        changed.into()
    })
}

#[test]
fn vote_verifies_only_for_its_signer_round_content_and_ledger() {
    let (ledger, signer) = (TestLedger::new(1, 4, 1), AuthorityIndex(2));
    let verifier = SimplexVerifier::new(ledger.eras.get_committee().clone());
    // The same authority keys under another genesis.
    let other_verifier =
        SimplexVerifier::new(TestLedger::new(1, 4, 2).eras.get_committee().clone());
    let round = Round { epoch: 1, view: 9 };
    let proposal = VotedProposal { round, parent_view: 8, digest: CutDigest([3; 32]) };
    for body in
        [VoteBody::Notarize(proposal), VoteBody::Nullify(round), VoteBody::Finalize(proposal)]
    {
        let vote =
            sign_vote(ledger.eras.get_committee(), ledger.derive_identity(signer).key(), body)
                .unwrap();
        assert_eq!(decode_vote(&vote), Some(body));
        assert_eq!(verifier.verify_vote(signer, &vote), Some(round));
        assert_eq!(verifier.verify_vote(AuthorityIndex(1), &vote), None);
        assert_eq!(other_verifier.verify_vote(signer, &vote), None);
        for payload in flip_each_byte(&vote.payload) {
            assert_eq!(verifier.verify_vote(signer, &ConsensusMessage { payload, ..vote }), None);
        }
        let channel = ConsensusChannel::Vote { view: 10 };
        assert_eq!(verifier.verify_vote(signer, &ConsensusMessage { channel, ..vote }), None);
    }
}

#[test]
fn finalization_verifies_only_unchanged() {
    let mut cluster = Cluster::start(2);
    cluster.finalize_views(2);
    let committee = cluster.ledger.eras.get_committee();
    let valid = cluster.get_newest_finalization();
    assert!(FinalizationVerifier.verify_finalization(committee, &valid));
    for proof in flip_each_byte(&valid.proof) {
        assert!(
            !FinalizationVerifier.verify_finalization(committee, &Finalization { proof, ..valid })
        );
    }
    let (digest, round) = (CutDigest([1; 32]), Round { epoch: 0, view: 99 });
    assert!(
        !FinalizationVerifier
            .verify_finalization(committee, &Finalization { digest, ..valid.clone() })
    );
    assert!(!FinalizationVerifier.verify_finalization(committee, &Finalization { round, ..valid }));
}

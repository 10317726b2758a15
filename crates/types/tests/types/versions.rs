use quorumsync_types::{testing::TestLedger, *};
use serde::{
    Deserialize,
    de::value::{Error, U32Deserializer},
};

#[test]
fn header_of_an_unknown_version_is_rejected_although_a_quorum_signed_it() {
    let ledger = TestLedger::new(1, 4, 4);
    let create_proof = |version: u16| {
        let mut header = encode(&ledger.genesis.to_header());
        header[..2].copy_from_slice(&version.to_le_bytes());
        let digest = CheckpointDigest(Domain::new("checkpoint").hash_bytes(&header));
        let vote = CheckpointVote { number: CheckpointNumber::GENESIS, digest };
        let sign_vote = |signer| (signer, ledger.sign_as_authority(signer, vote).signature);
        let signatures = Vec::from_iter(ledger.eras.get_committee().indexes().map(sign_vote));
        [encode(&0_u32), header, encode(&signatures)].concat()
    };
    let verify_proof =
        |version| decode::<CheckpointProof>(&create_proof(version))?.verify(&ledger.eras);
    assert_eq!(verify_proof(1), Ok(ledger.genesis.to_header()));
    for version in [0, 2, u16::MAX] {
        assert_eq!(verify_proof(version), Err(InvalidData::UnknownVersion(version)));
    }
}

#[test]
fn last_byte_of_a_cut_holds_its_version() {
    for ends_epoch in [false, true] {
        let cut = Cut { ends_epoch, view: 7, ..Cut::default() };
        let mut bytes = encode(&cut);
        assert_eq!(decode(&bytes), Ok(cut));
        assert_eq!(bytes.pop(), Some(ends_epoch.into()));
        bytes.push(2 + u8::from(ends_epoch));
        assert_eq!(decode::<Cut>(&bytes), Err(InvalidData::UnknownVersion(2)));
    }
}

#[test]
fn cut_has_one_encoding() {
    let mut bytes = encode(&Cut::default());
    for last_byte in 0..=u8::MAX {
        *bytes.last_mut().unwrap() = last_byte;
        let expected = match last_byte / 2 {
            0 => Ok(bytes.clone()),
            version_offset => Err(InvalidData::UnknownVersion(u16::from(version_offset) + 1)),
        };
        assert_eq!(decode::<Cut>(&bytes).map(|cut| encode(&cut)), expected);
    }
}

#[test]
fn serde_rejects_an_unknown_version() {
    for version in [0, 1, 2, 257, 65_537] {
        let actual = CheckpointVersion::deserialize(U32Deserializer::<Error>::new(version)).ok();
        assert_eq!(actual, (version == 1).then_some(CheckpointVersion::V1), "version {version}");
    }
}

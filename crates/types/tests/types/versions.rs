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
    for version in [0, 3, u16::MAX] {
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
        bytes.push(4 + u8::from(ends_epoch));
        assert_eq!(decode::<Cut>(&bytes), Err(InvalidData::UnknownVersion(3)));
    }
}

#[test]
fn cut_has_one_encoding() {
    let mut bytes = encode(&Cut::default());
    for last_byte in (0..=1).chain(4..=u8::MAX) {
        *bytes.last_mut().unwrap() = last_byte;
        let expected = match last_byte / 2 {
            0 => Ok(bytes.clone()),
            version_offset => Err(InvalidData::UnknownVersion(u16::from(version_offset) + 1)),
        };
        assert_eq!(decode::<Cut>(&bytes).map(|cut| encode(&cut)), expected);
    }
    *bytes.last_mut().unwrap() = 2;
    bytes.extend(encode(&(Vec::<Signed<Accusation>>::new(), None::<EraClosure>)));
    assert!(matches!(decode::<Cut>(&bytes), Err(InvalidData::Malformed { field: "cut", .. })));
}

#[test]
fn closing_cut_has_version_2_and_its_child_the_first_epoch_of_the_next_era() {
    let ledger = TestLedger::new(1, 4, 4);
    let next = ledger.describe_era(&[0, 1, 2, 3], &[4]);
    let cut = ledger.create_closing_cut(Cut { epoch: 9, ..Cut::default() }, next);
    assert_eq!(cut.get_version(), CheckpointVersion::V2);
    assert_eq!(cut.get_child_epoch(), 1 << 32);
    assert_eq!(decode(&encode(&cut)), Ok(cut));
}

#[test]
fn header_has_version_2_from_the_first_closing_checkpoint() {
    let first = TestLedger::new(1, 4, 4).genesis.to_header();
    let closing = first.with_era(EraNumber(0), Some(EraDigest([1; 32])));
    let [first_length, second_length] = CheckpointHeader::ENCODED_LENGTHS;
    for (header, version, length) in [
        (closing.with_era(EraNumber(0), None), CheckpointVersion::V1, first_length),
        (closing, CheckpointVersion::V2, second_length),
        (first.with_era(EraNumber(1), None), CheckpointVersion::V2, second_length),
    ] {
        assert_eq!((header.format_version, encoded_len(&header)), (version, length));
        assert_eq!(decode(&encode(&header)), Ok(header));
    }
}

#[test]
fn digest_covers_an_era_that_version_1_cannot_hold() {
    let header = TestLedger::new(1, 4, 4).genesis.to_header();
    for forged in [
        CheckpointHeader { era: EraNumber(1), ..header },
        CheckpointHeader { next_era: Some(EraDigest([1; 32])), ..header },
    ] {
        assert_ne!(forged.compute_digest(), header.compute_digest());
    }
}

#[test]
fn serde_rejects_an_unknown_version() {
    for version in [0, 1, 2, 3, 257, 65_537] {
        let actual = CheckpointVersion::deserialize(U32Deserializer::<Error>::new(version)).ok();
        let expected = (1..=2).contains(&version).then_some(version as u16);
        assert_eq!(actual.map(u16::from), expected, "version {version}");
    }
}

use quorumsync_types::{testing::TestLedger, *};

use crate::fixture::{create_checkpoint, create_transfer};

#[test]
fn certificate_needs_27_distinct_valid_signatures_of_40() {
    let ledger = TestLedger::new(1, 40, 4);
    let valid = ledger.certify(ledger.genesis.to_header());
    assert_eq!(valid.signatures.len(), 27);
    let verify_altered = |alter: fn(&mut Certificate)| {
        let mut certificate = valid.clone();
        alter(&mut certificate);
        certificate.verify(&ledger.eras).map(drop)
    };
    assert_eq!(verify_altered(|_| {}), Ok(()));
    assert_eq!(
        verify_altered(|it| it.signatures.truncate(26)),
        Err(InvalidData::BelowQuorum { actual: 26, required: 27 })
    );
    assert!(verify_altered(|it| it.signatures[1] = it.signatures[0]).is_err());
    assert_eq!(
        verify_altered(|it| it.signatures[26].0 = AuthorityIndex(40)),
        Err(InvalidData::UnknownAuthority(AuthorityIndex(40)))
    );
    assert_eq!(
        verify_altered(|it| it.signatures[26].0 = AuthorityIndex(39)),
        Err(InvalidData::Signature)
    );
    assert_eq!(verify_altered(|it| it.header.update_count += 1), Err(InvalidData::Signature));
}

#[test]
fn signatures_of_the_same_keys_do_not_carry_over_to_another_ledger() {
    let (ledger, other) = (TestLedger::new(1, 4, 4), TestLedger::new(1, 4, 5));
    assert_eq!(ledger.genesis.authority_keys, other.genesis.authority_keys);
    let certificate = other.certify(ledger.genesis.to_header());
    assert_eq!(certificate.verify(&ledger.eras), Err(InvalidData::Signature));
}

#[test]
fn one_certificate_covers_every_part_of_a_window() {
    let ledger = TestLedger::new(1, 4, 4);
    let (mut parent, mut manifests) = (ledger.genesis.to_header(), Vec::new());
    for nonce in 0..3 {
        let manifest =
            create_checkpoint(&ledger, &parent, &[create_transfer(&ledger, nonce, b"")]).manifest;
        parent = manifest.header;
        manifests.push(manifest);
    }
    let is_valid_after = |alter: fn(&mut Vec<Manifest>)| {
        let mut window =
            ManifestWindow { manifests: manifests.clone(), certificate: ledger.certify(parent) };
        alter(&mut window.manifests);
        window.verify(&ledger.eras).is_ok()
    };
    assert!(is_valid_after(|_| {}));
    assert!(is_valid_after(|manifests| drop(manifests.remove(0))));
    assert!(!is_valid_after(|manifests| drop(manifests.remove(1))));
    assert!(!is_valid_after(|manifests| drop(manifests.remove(2))));
    assert!(!is_valid_after(Vec::clear));
    assert!(!is_valid_after(|manifests| manifests[0].header.timestamp_ms += 1));
    assert!(!is_valid_after(|manifests| manifests[0].chunks[0].byte_count += 1));
    assert!(!is_valid_after(|manifests| manifests[1].cut.view += 1));
}

#[test]
fn mirror_certificate_binds_id_and_key() {
    let ledger = TestLedger::new(1, 4, 4);
    let identity = ledger.derive_identity(MirrorId(7));
    let Credential::Mirror(certificate) = identity.credential() else { panic!("not a mirror") };
    assert_eq!(identity.credential().verify(&ledger.eras), Ok(identity.key().public_key()));
    for forged in [
        MirrorCertificate { id: MirrorId(8), ..certificate },
        MirrorCertificate { key: ledger.genesis.authority_keys[0], ..certificate },
    ] {
        assert!(Credential::Mirror(forged).verify(&ledger.eras).is_err());
    }
}

#[test]
fn batch_verification_finds_exactly_the_invalid_signatures() {
    let ledger = TestLedger::new(1, 4, 4);
    let create_check = |nonce| {
        create_transfer(&ledger, nonce, b"").view().to_signature_check(ledger.eras.ledger_id())
    };
    let mut checks: Vec<_> = (0..10).map(create_check).collect();
    assert_eq!(find_invalid_signatures(&checks), [0; 0]);
    checks[3].signature.0[0] ^= 1;
    checks[8].digest = checks[0].digest;
    assert_eq!(find_invalid_signatures(&checks), [3, 8]);
}

#[test]
fn signature_checks_of_many_updates_equal_those_of_each() {
    let ledger = TestLedger::new(1, 4, 4);
    let ledger_id = ledger.eras.ledger_id();
    // The signed input of 915 memo bytes fills one BLAKE3 chunk exactly.
    let memo_lengths = (0..40).chain(900..930).chain([MAX_UPDATE_BYTES - MIN_UPDATE_BYTES]);
    let updates =
        Vec::from_iter(memo_lengths.map(|length| create_transfer(&ledger, 0, &vec![7; length])));
    let views = Vec::from_iter(updates.iter().map(Update::view));
    let expected = Vec::from_iter(views.iter().map(|view| view.to_signature_check(ledger_id)));
    assert_eq!(UpdateView::create_signature_checks(&views, ledger_id), expected);
}

use std::sync::mpsc;

use quorumsync_types::{testing::TestLedger, *};

const CLOSING_NUMBER: CheckpointNumber = CheckpointNumber(9);

/// Has the authorities 0 to 3 through [`CLOSING_NUMBER`], and then 1 and 4 to 6.
fn create_two_eras() -> TestLedger {
    let ledger = TestLedger::new(0, 4, 1);
    ledger.append_era(CLOSING_NUMBER, &[1, 4, 5, 6]);
    ledger
}

fn create_header(ledger: &TestLedger, number: u64) -> CheckpointHeader {
    CheckpointHeader { number: CheckpointNumber(number), ..ledger.genesis.to_header() }
}

fn get_invalid_field(result: Result<(), InvalidData>) -> &'static str {
    match result {
        Err(InvalidData::Malformed { field, .. } | InvalidData::Mismatch { field, .. }) => field,
        other => panic!("expected an invalid field, found {other:?}"),
    }
}

#[test]
fn certificate_needs_a_quorum_of_the_era_of_its_checkpoint() {
    let ledger = create_two_eras();
    let verify_certificate = |number, era, signers: [u16; 3]| {
        let header = create_header(&ledger, number).with_era(EraNumber(era), None);
        let sign_header =
            |signer| (signer, ledger.sign_as_authority(signer, header.to_vote()).signature);
        let signatures = signers.map(AuthorityIndex).map(sign_header).into();
        Certificate { header, signatures }.verify(&ledger.eras).map(drop)
    };
    let to_unknown = |index| Err(InvalidData::UnknownAuthority(AuthorityIndex(index)));
    assert_eq!(verify_certificate(9, 0, [0, 1, 2]), Ok(()));
    assert_eq!(verify_certificate(10, 1, [0, 1, 2]), to_unknown(0));
    assert_eq!(verify_certificate(9, 0, [1, 4, 6]), to_unknown(4));
    assert_eq!(verify_certificate(10, 1, [1, 4, 6]), Ok(()));
    assert_eq!(get_invalid_field(verify_certificate(10, 0, [0, 1, 2])), "era");
    assert_eq!(get_invalid_field(verify_certificate(9, 1, [1, 4, 6])), "era");
    assert_eq!(verify_certificate(10, 2, [1, 4, 6]), Err(InvalidData::UnknownEra(EraNumber(2))));
}

#[test]
fn signature_of_a_retired_authority_is_attributed_but_not_counted() {
    let (ledger, retired) = (create_two_eras(), AuthorityIndex(0));
    let message = ledger.sign_as_authority(retired, FenceNonce(1));
    assert_eq!(ledger.eras.verify_signature(&message), Ok(()));
    let expected = Err(InvalidData::UnknownAuthority(retired));
    assert_eq!(message.verify(ledger.eras.get_committee()), expected);
}

#[test]
fn table_follows_transitions_in_order_and_reports_each_once() {
    let ledger = create_two_eras();
    ledger.append_era(CheckpointNumber(10), &[4, 5, 6, 7]);
    let transitions = Vec::from_iter(ledger.eras.iter().filter_map(Era::to_transition));
    let (table, (sender, receiver)) = (ledger.genesis.to_era_table(), mpsc::channel());
    table.add_observer(move |era| sender.send(era.first_checkpoint.0).unwrap());
    let append = |index: usize| {
        let transition = decode(&encode(&transitions[index]))?;
        table.append(table.verify_transition(transition)?)
    };
    assert_eq!(append(1), Err(InvalidData::UnknownEra(EraNumber(1))));
    assert_eq!([0, 0, 1, 0].map(append), [true, false, true, false].map(Ok));
    assert_eq!(Vec::from_iter(receiver.try_iter()), [10, 11]);
    assert_eq!(table.get_current().digest, ledger.eras.get_current().digest);
    assert_eq!(table.get_next_index(), Some(AuthorityIndex(8)));
}

#[test]
fn second_closing_certificate_of_an_era_is_a_conflict() {
    let ledger = create_two_eras();
    for number in [8, 9, 20] {
        let other = ledger.with_own_table();
        let transition = other.append_era(CheckpointNumber(number), &[0, 1, 2]).to_transition();
        let result = ledger.eras.verify_transition(transition.unwrap());
        assert_eq!(result, Err(InvalidData::ConflictingEra(EraNumber(1))));
    }
}

#[test]
fn transition_needs_a_quorum_on_a_header_that_names_its_descriptor() {
    let ledger = create_two_eras();
    let next = ledger.describe_era(&[1, 4, 5], &[]);
    let create_transition =
        |number| ledger.create_transition(next.clone(), create_header(&ledger, number));
    let verify = |transition| ledger.eras.verify_transition(transition).map(drop);
    assert_eq!(verify(create_transition(10)), Ok(()));
    assert_eq!(get_invalid_field(verify(create_transition(9))), "next era");
    let mut transition = create_transition(10);
    transition.next.stream_rate += 1;
    assert_eq!(get_invalid_field(verify(transition)), "next era");
    let mut transition = create_transition(10);
    transition.certificate.signatures.pop();
    assert_eq!(verify(transition), Err(InvalidData::BelowQuorum { actual: 2, required: 3 }));
}

#[test]
fn era_with_later_rules_is_verified_but_not_supported() {
    let ledger = TestLedger::new(0, 4, 1);
    let rules_version = MAX_RULES_VERSION + 1;
    let next = EraDescriptor { rules_version, ..ledger.describe_era(&[0, 1, 2, 3], &[]) };
    let era = ledger.append_transition(ledger.create_transition(next, create_header(&ledger, 5)));
    assert!(!era.is_supported());
}

#[test]
fn invalid_successor_is_rejected_with_its_field() {
    let ledger = create_two_eras();
    let valid = ledger.describe_era(&[1, 4, 5, 7], &[6, 8]);
    assert_eq!(ledger.eras.check_successor(&valid), Ok(()));
    let retired_key = ledger.eras.get_key(AuthorityIndex(0)).unwrap();
    let identity_point = PublicKey(std::array::from_fn(|index| u8::from(index == 0)));
    let check = |expected, modify: &dyn Fn(&mut EraDescriptor)| {
        let mut next = valid.clone();
        modify(&mut next);
        assert_eq!(get_invalid_field(ledger.eras.check_successor(&next)), expected, "{next:?}");
    };
    check("number", &|next| next.number = EraNumber(0));
    check("parent_digest", &|next| next.parent_digest = EraDigest::default());
    check("rules_version", &|next| next.rules_version = 0);
    check("members", &|next| next.members.clear());
    check("members", &|next| next.members.swap(0, 1));
    check("standbys", &|next| next.standbys.swap(0, 1));
    check("key", &|next| next.standbys[0] = next.members[2].clone());
    check("key", &|next| next.standbys[1].key = retired_key);
    check("key", &|next| next.standbys[1].key = identity_point);
    check("key", &|next| *next = ledger.describe_era(&[0, 1, 4, 5], &[]));
    check("index", &|next| next.standbys[1].index = AuthorityIndex(9));
    check("index", &|next| next.standbys[1].index = AuthorityIndex(7));
    check("index", &|next| next.members[0].key = SecretKey::from_seed([1; 32]).public_key());
    check("address", &|next| next.members[0].address.clear());
    check("address", &|next| next.members[0].address = next.members[1].address.clone());
    check("operator_keys", &|next| next.operator_keys.clear());
    check("operator_keys", &|next| next.operator_keys.push(identity_point));
    check("stream_rate", &|next| next.stream_rate = 0);
}

#[test]
fn change_needs_a_quorum_of_the_members_and_every_new_key() {
    let ledger = create_two_eras();
    let change = TestLedger::create_change(ledger.describe_era(&[1, 4, 5, 7], &[8]), 1000);
    let verify = |signers: &[u16], signed: &EraChange| {
        let sign = |&signer| ledger.sign_as_authority(AuthorityIndex(signer), signed.to_approval());
        let approvals = signers.iter().map(sign).collect();
        ApprovedEraChange { change: change.clone(), approvals }.verify(&ledger.eras)
    };
    assert_eq!(ledger.approve_change(change.clone()).verify(&ledger.eras), Ok(()));
    assert_eq!(verify(&[1, 5, 6, 7, 8], &change), Ok(()));
    for signers in [&[1, 5, 7, 8][..], &[0, 1, 5, 7, 8], &[1, 5, 6, 7], &[1, 1, 5, 7, 8]] {
        assert_eq!(get_invalid_field(verify(signers, &change)), "approvals", "{signers:?}");
    }
    let other = EraChange { required_ready_count: 3, ..change.clone() };
    assert_eq!(get_invalid_field(verify(&[1, 5, 6, 7, 8], &other)), "approvals");
}

#[test]
fn change_has_a_bounded_lifetime_and_requires_a_ready_quorum() {
    let ledger = create_two_eras();
    let change = TestLedger::create_change(ledger.describe_era(&[1, 4, 5, 6], &[]), 1_000_000);
    let validate = |change: EraChange| get_invalid_field(change.validate(&ledger.eras));
    for expires_at_ms in [change.created_at_ms, change.expires_at_ms + 1] {
        assert_eq!(validate(EraChange { expires_at_ms, ..change.clone() }), "expires_at_ms");
    }
    for required_ready_count in [2, 5] {
        let change = EraChange { required_ready_count, ..change.clone() };
        assert_eq!(validate(change), "required_ready_count");
    }
    assert_eq!(change.check_time(change.expires_at_ms - 1), Ok(()));
    assert_eq!(get_invalid_field(change.check_time(change.expires_at_ms)), "expires_at_ms");
    assert_eq!(get_invalid_field(change.check_time(0)), "created_at_ms");
}

#[test]
fn ancestor_is_of_the_certifying_era_or_is_the_known_closing_header() {
    let ledger = create_two_eras();
    let closing = ledger.eras.get_current().to_transition().unwrap().certificate.header;
    let to_header = |number, era| create_header(&ledger, number).with_era(EraNumber(era), None);
    let rival = CheckpointHeader { state_root: Digest::default(), ..closing };
    let early_closing = CheckpointHeader { number: CheckpointNumber(4), ..closing };
    for (ancestor, child, is_valid) in [
        (to_header(4, 0), to_header(5, 0), true),
        (to_header(10, 1), to_header(11, 1), true),
        (closing, to_header(10, 1), true),
        (to_header(50, 1), to_header(5, 0), false),
        (to_header(50, 0), to_header(5, 0), false),
        (to_header(3, 0), to_header(5, 0), false),
        (to_header(4, 1), to_header(5, 0), false),
        (early_closing, to_header(5, 0), false),
        (rival, to_header(10, 1), false),
        (to_header(9, 1), to_header(10, 1), false),
        (to_header(0, 0), to_header(0, 0), false),
    ] {
        let child = CheckpointHeader { parent_digest: ancestor.compute_digest(), ..child };
        let proof =
            CheckpointProof { ancestors: vec![ancestor], certificate: ledger.certify(child) };
        assert_eq!(proof.verify(&ledger.eras).is_ok(), is_valid, "{ancestor:?} before {child:?}");
    }
}

#[test]
fn window_of_a_closed_era_cannot_hold_a_later_checkpoint() {
    let (ledger, cut) = (create_two_eras(), Cut::default());
    let create_manifest = |number, parent_digest| {
        let (cut_digest, chunk_list_root) = (cut.compute_digest(), compute_chunk_list_root(&[]));
        let header = create_header(&ledger, number);
        let header = CheckpointHeader { parent_digest, cut_digest, chunk_list_root, ..header };
        Manifest { header, chunks: Vec::new(), cut: cut.clone() }
    };
    for (first_number, is_valid) in [(4, true), (50, false)] {
        let first = create_manifest(first_number, CheckpointDigest::default());
        let last = create_manifest(5, first.header.compute_digest());
        let certificate = ledger.certify(last.header);
        let window = ManifestWindow { manifests: vec![first, last], certificate };
        assert_eq!(window.verify(&ledger.eras).is_ok(), is_valid, "{first_number}");
    }
}

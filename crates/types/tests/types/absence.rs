use std::convert::Infallible;

use quorumsync_types::{testing::TestLedger, *};

use crate::fixture::{Checkpoint, create_checkpoint, create_transfer};

/// That of [`create_transfer`].
const EXPIRY_MS: u64 = 1_800_000_000_000;
const MAX_TTL_MS: u64 = 180_000;

fn create_id(nonce: u64) -> UpdateId {
    UpdateId { expires_at_ms: EXPIRY_MS, payer: AccountId(1), nonce }
}

/// Returns checkpoints from 1 on, each with a timestamp and the nonces of its large updates.
fn create_chain(
    ledger: &TestLedger,
    contents: impl IntoIterator<Item = (u64, Vec<u64>)>,
) -> Vec<Checkpoint> {
    let mut parent = ledger.genesis.to_header();
    let append_checkpoint = |(timestamp_ms, nonces): (u64, Vec<u64>)| {
        let sign_update = |nonce| create_transfer(ledger, nonce, &[0; 3_900]);
        let updates = Vec::from_iter(nonces.into_iter().map(sign_update));
        let mut checkpoint = create_checkpoint(ledger, &parent, &updates);
        let update_count = updates.len() as u32;
        parent = CheckpointHeader { timestamp_ms, update_count, ..checkpoint.manifest.header };
        (checkpoint.manifest.header, checkpoint.proof.certificate) =
            (parent, ledger.certify(parent));
        checkpoint
    };
    contents.into_iter().map(append_checkpoint).collect()
}

fn build_gap(checkpoint: &Checkpoint, id: UpdateId) -> Option<GapProof> {
    let read_chunk = |index| Ok::<_, Infallible>(checkpoint.chunks[index as usize].clone());
    GapProof::build(&checkpoint.manifest.chunks, id, read_chunk).unwrap()
}

/// Omits the gap of a checkpoint that holds `id`.
fn build_page(checkpoints: &[Checkpoint], id: UpdateId) -> AbsenceProof {
    let (newest, ancestors) = checkpoints.split_last().unwrap();
    let with_updates = checkpoints.iter().rev().filter(|checkpoint| !checkpoint.chunks.is_empty());
    AbsenceProof {
        checkpoint: newest.proof.clone(),
        ancestors: ancestors.iter().rev().map(|checkpoint| checkpoint.manifest.header).collect(),
        gaps: with_updates.filter_map(|checkpoint| build_gap(checkpoint, id)).collect(),
    }
}

#[test]
fn every_absent_id_has_a_gap_and_no_gap_hides_a_saved_one() {
    let ledger = TestLedger::new(1, 1, 4);
    let saved_nonces = Vec::from_iter((0..270).map(|index| 2 * index + 1));
    let chain = create_chain(&ledger, [(EXPIRY_MS - 1, saved_nonces.clone())]);
    assert_eq!(chain[0].chunks.len(), 5);
    let verify_page = |page: &AbsenceProof, nonce| {
        page.verify(&ledger.eras, create_id(nonce), CheckpointNumber(1).into())
    };
    for nonce in (0..=540).step_by(2) {
        let page = build_page(&chain, create_id(nonce));
        assert_eq!(verify_page(&page, nonce), Ok(None), "{nonce}");
        for other in [nonce.wrapping_sub(1), nonce + 1].into_iter().filter(|&other| other < 540) {
            assert!(verify_page(&page, other).is_err(), "the gap at {nonce} hides {other}");
        }
    }
    assert!(saved_nonces.iter().all(|&nonce| build_gap(&chain[0], create_id(nonce)).is_none()));

    // Nonce 3 has index 1.
    for indexes in [vec![], vec![0], vec![2], vec![0, 2], vec![0, 2, 3]] {
        let mut page = build_page(&chain, create_id(3));
        assert!(verify_page(&page, 3).is_err());
        let slice = ChunkSlice::build(&chain[0].chunks[0], indexes.clone());
        page.gaps.push(GapProof::from_slices(&chain[0].manifest.chunks, vec![slice]));
        assert!(verify_page(&page, 3).is_err(), "{indexes:?}");
    }
}

#[test]
fn pages_must_cover_every_checkpoint_that_can_admit_the_id() {
    let ledger = TestLedger::new(1, 1, 4);
    // Checkpoints 3 to 202 can admit the ID. The first and the last of them are at the limits.
    let open = (0..199).map(|index| (EXPIRY_MS - MAX_TTL_MS + index, vec![index]));
    let contents = ([2, 1].map(|offset| (EXPIRY_MS - MAX_TTL_MS - offset, vec![])).into_iter())
        .chain(open)
        .chain([(EXPIRY_MS - 1, vec![199]), (EXPIRY_MS, vec![]), (EXPIRY_MS + 1, vec![])]);
    let chain = create_chain(&ledger, contents);
    let verify_range = |nonce, first: usize, last, through| {
        let page = build_page(&chain[first - 1..last], create_id(nonce));
        let next = page.verify(&ledger.eras, create_id(nonce), CheckpointNumber(through).into());
        next.map(|next| next.map(|cursor| cursor.through.0)).ok()
    };
    assert_eq!(verify_range(500, 76, 203, 204), Some(Some(75)));
    assert_eq!(verify_range(500, 2, 75, 75), Some(None));
    for (nonce, first, last, through, fault) in [
        (500, 75, 202, 204, "starts before the expiry"),
        (500, 77, 204, 204, "starts after the first expired checkpoint"),
        (500, 2, 74, 75, "skips a checkpoint"),
        (500, 2, 76, 75, "starts after `through`"),
        (500, 3, 75, 75, "ends within the time to live"),
        (199, 76, 203, 204, "omits the gap of the last checkpoint"),
        (0, 2, 75, 75, "omits the gap of the first checkpoint"),
    ] {
        assert_eq!(verify_range(nonce, first, last, through), None, "the page {fault}");
    }

    let mut page = build_page(&chain[1..75], create_id(0));
    page.ancestors.iter_mut().rev().nth(1).unwrap().update_count = 0;
    assert!(page.verify(&ledger.eras, create_id(0), CheckpointNumber(75).into()).is_err());
}

/// Returns 200 checkpoints that can admit the ID of `create_id`, and one after its expiry. The tenth
/// holds `nonces`.
fn create_expired_chain(ledger: &TestLedger, nonces: &[u64]) -> Vec<Checkpoint> {
    let list_nonces = |number| if number == 10 { nonces.to_vec() } else { Vec::new() };
    create_chain(ledger, (1..=201).map(|number| (EXPIRY_MS - 201 + number, list_nonces(number))))
}

#[test]
fn later_page_must_have_the_digest_that_the_previous_page_names() {
    let (ledger, id) = (TestLedger::new(1, 1, 4), create_id(7));
    let [chain, forged] = [&[1], &[2]].map(|nonces| create_expired_chain(&ledger, nonces));
    let first_page = build_page(&chain[73..], id);
    let next = first_page.verify(&ledger.eras, id, CheckpointNumber(201).into()).unwrap().unwrap();
    assert_eq!(build_page(&chain[..73], id).verify(&ledger.eras, id, next), Ok(None));
    let error = build_page(&forged[..73], id).verify(&ledger.eras, id, next).unwrap_err();
    assert_eq!(error.to_string(), "the previous page does not match checkpoint 73");
}

#[test]
fn closed_era_cannot_prove_the_absence_of_a_saved_update() {
    let (ledger, id, through) = (TestLedger::new(1, 1, 4), create_id(7), CheckpointNumber(201));
    let [chain, forged] = [&[7][..], &[]].map(|nonces| create_expired_chain(&ledger, nonces));
    let mut headers = vec![chain[200].manifest.header];
    for _ in 0..5 {
        let parent = headers[headers.len() - 1];
        let (number, parent_digest) = (parent.number.next(), parent.compute_digest());
        headers.push(CheckpointHeader { number, parent_digest, ..parent });
    }
    let transition =
        ledger.create_transition(ledger.describe_era(&[0], &[]), headers.pop().unwrap());
    ledger.append_transition(transition);
    let verify_page = |chain: &[Checkpoint]| {
        build_page(&chain[73..], id).verify(&ledger.eras, id, through.into())
    };
    assert_eq!(verify_page(&forged), Err(InvalidData::MissingAnchor(through)));
    ledger.eras.add_headers(&headers[1..]).unwrap();
    assert!(matches!(verify_page(&forged), Err(InvalidData::Mismatch { .. })));
    assert!(verify_page(&chain).is_ok());
}

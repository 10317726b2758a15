use proptest::prelude::*;
use quorumsync_types::{testing::TestLedger, *};

const ROOT: NonceDigest = NonceDigest([7; 32]);

fn create_tree(seed: u8, leaf_count: usize) -> NonceTree {
    let create_leaf = |index| Nonce(Domain::new("test").hash_value(&(seed, index))).to_leaf();
    NonceTree::new((0..leaf_count as u64).map(create_leaf).collect())
}

fn create_header(ledger: &TestLedger, number: u64) -> CheckpointHeader {
    CheckpointHeader { number: CheckpointNumber(number), ..ledger.genesis.to_header() }
}

proptest! {
    #[test]
    fn joined_paths_lead_from_their_own_leaf_to_the_upper_root(
        (leaf_count, index) in (1..70_usize).prop_flat_map(|count| (Just(count), 0..count)),
        upper_index in 0..5_usize,
    ) {
        let lower = create_tree(0, leaf_count);
        let mut leaves = create_tree(1, 4).get_leaves().to_vec();
        leaves.insert(upper_index, lower.get_root());
        let upper = NonceTree::new(leaves);
        let path = lower.create_path(index).join(&upper.create_path(upper_index));
        let path: NoncePath = decode(&encode(&path)).unwrap();
        for (other_index, &leaf) in lower.get_leaves().iter().enumerate() {
            prop_assert_eq!(path.compute_root(leaf) == upper.get_root(), other_index == index);
        }
    }
}

#[test]
fn path_through_two_full_trees_is_the_longest_that_decodes() {
    let full = create_tree(0, MAX_TREE_LEAVES).create_path(0);
    let longest = full.clone().join(&full);
    assert!(full.is_within_one_tree() && !longest.is_within_one_tree());
    assert_eq!(decode(&encode(&longest)), Ok(longest.clone()));
    let too_long = longest.join(&create_tree(0, 2).create_path(0));
    assert!(decode::<NoncePath>(&encode(&too_long)).is_err());
}

#[test]
fn header_must_reach_the_highest_statement() {
    let ledger = TestLedger::new(0, 7, 1);
    let statements = ledger.sign_heights(ROOT, &[0, 3, 4, 5, 9]);
    let freshness = statements.verify(ROOT, ledger.eras.get_current()).unwrap();
    assert_eq!((freshness.get_height().0, freshness.get_honest_height().0), (9, 4));
    let is_current = |number| freshness.verify_current(&create_header(&ledger, number)).is_ok();
    assert_eq!([8, 9, 10].map(is_current), [false, true, true]);
}

#[test]
fn statements_need_a_quorum_of_distinct_members_that_signed_this_root_and_height() {
    let ledger = TestLedger::new(0, 4, 1);
    let era = ledger.eras.get_current();
    let valid = ledger.sign_heights(ROOT, &[1, 1, 2]);
    assert!(valid.verify(ROOT, era).is_ok() && valid.verify(NonceDigest::default(), era).is_err());
    assert!(valid.verify(ROOT, TestLedger::new(1, 4, 1).eras.get_current()).is_err());
    let alterations: [fn(&mut FreshnessStatements); 4] = [
        |statements| statements.groups.truncate(1),
        |statements| statements.groups[1] = statements.groups[0].clone(),
        |statements| statements.groups[1].0 = CheckpointNumber(1),
        |statements| statements.groups[1].1[0].0 = AuthorityIndex(4),
    ];
    for (index, alter_statements) in alterations.into_iter().enumerate() {
        let mut statements = valid.clone();
        alter_statements(&mut statements);
        assert!(statements.verify(ROOT, era).is_err(), "alteration {index}");
    }
}

#[test]
fn statements_prove_only_a_header_of_their_era_that_does_not_close_it() {
    let ledger = TestLedger::new(0, 4, 1);
    let old_statements = ledger.sign_freshness(ROOT, 5);
    let old = old_statements.verify(ROOT, ledger.eras.get_current()).unwrap();
    let sleeping_client = ledger.with_own_table();
    let era = ledger.append_era(CheckpointNumber(5), &[0, 1, 2, 4]);
    let closing = create_header(&ledger, 5).with_era(EraNumber::GENESIS, Some(era.digest));
    let later = create_header(&ledger, 6).with_era(era.number(), None);
    assert!(old.verify_current(&closing).is_err() && old.verify_current(&later).is_err());
    assert!(old_statements.verify(ROOT, era).is_err());
    // The same keys are a quorum of both eras, so only the signed era tells their statements apart.
    let relabelled = FreshnessStatements { era: era.number(), ..old_statements };
    assert!(relabelled.verify(ROOT, era).is_err());

    let new_statements = ledger.sign_freshness(ROOT, 5);
    let new = new_statements.verify(ROOT, era).unwrap();
    assert!(new.verify_current(&closing).is_err() && new.verify_current(&later).is_ok());
    let result = new_statements.verify(ROOT, sleeping_client.eras.get_current());
    assert_eq!(result, Err(InvalidData::UnknownEra(era.number())));
}

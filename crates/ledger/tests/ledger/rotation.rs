use quorumsync_ledger::{AdmissionError, CheckpointBuilder, LedgerState, RotationError};
use quorumsync_types::{testing::LedgerModel, *};

use crate::{Fixture, list_updates, make_id};

const ACCOUNT: AccountId = AccountId(1);
const TRANSFER: Operation = Operation::Transfer { payee: AccountId(2), amount: 1 };

impl Fixture {
    /// Signs with the key that `ACCOUNT` has after `generation` rotations.
    fn sign_with(&self, generation: u64, expiry_ms: u64, operation: Operation) -> Update {
        let (id, key) =
            (make_id(expiry_ms, ACCOUNT.0, 0), self.ledger.derive_rotated_key(ACCOUNT, generation));
        Update::sign(id, operation, b"", &key, self.ledger.eras.ledger_id()).unwrap()
    }

    fn sign_rotation(&self, [old, new]: [u64; 2], expiry_ms: u64) -> Update {
        let key = self.ledger.derive_rotated_key(ACCOUNT, new).public_key();
        self.sign_with(old, expiry_ms, Operation::RotateKey { key })
    }

    fn check_update(&self, update: &Update) -> Result<bool, AdmissionError> {
        self.builder.get_admission_view().check_update(&update.view(), self.rules_version)
    }

    #[track_caller]
    fn assert_refused(&mut self, elapsed_ms: u64, update: Update, error: RotationError) {
        assert_eq!(self.check_update(&update), Err(AdmissionError::Rotation(error)));
        assert_eq!(self.build_at(elapsed_ms, &[update]).outcomes, []);
    }

    /// Continues from the columns, as after a restart or from a snapshot.
    fn restore_builder(&mut self) {
        let (genesis, header, state) =
            (&self.ledger.genesis, *self.builder.get_header(), self.builder.get_state());
        let (balances, keys) = (state.get_balances().to_vec(), state.get_keys().clone());
        let state = LedgerState::from_columns(genesis, &header, balances, keys).unwrap();
        self.builder = CheckpointBuilder::from_state(
            genesis,
            self.ledger.create_accounts().keys,
            header,
            state,
        );
    }
}

#[test]
fn old_key_signs_nothing_after_its_rotation_even_in_the_same_checkpoint() {
    let mut fixture = Fixture::new(4);
    let saved = [fixture.sign_with(0, 5_000, TRANSFER), fixture.sign_rotation([0, 1], 6_000)];
    let late = [fixture.sign_with(0, 7_000, TRANSFER), fixture.sign_rotation([0, 2], 8_000)];
    let by_new_key = fixture.sign_with(1, 9_000, TRANSFER);
    let updates = [&saved[..], &late, std::slice::from_ref(&by_new_key)].concat();
    assert_eq!(fixture.check_update(&by_new_key), Err(AdmissionError::WrongKey));
    let checkpoint = fixture.build_at(1, &updates);
    assert_eq!(list_updates(&checkpoint), saved);
    let mut model = LedgerModel::new(&fixture.ledger.genesis);
    let outcomes = saved.map(|update| model.execute_operation(ACCOUNT, update.view().operation));
    assert_eq!(checkpoint.outcomes, outcomes);
    let header = checkpoint.manifest.header;
    assert_eq!((header.state_root, header.rotation_count), (model.compute_state_root(), 1));
    assert_eq!(decode::<CheckpointHeader>(&encode(&header)), Ok(header));

    fixture.restore_builder();
    late.iter().for_each(|update| {
        assert_eq!(fixture.check_update(update), Err(AdmissionError::RetiredKey))
    });
    assert_eq!(list_updates(&fixture.build_at(2, &updates)), [by_new_key]);
}

#[test]
fn audit_counts_no_update_after_a_rotation_of_its_payer() {
    let fixture = Fixture::new(4);
    let updates = [fixture.sign_rotation([0, 1], 6_000), fixture.sign_with(0, 7_000, TRANSFER)];
    let chunks = quorumsync_ledger::list_decoded(&pack_chunks(&updates)).unwrap();
    let (signers, timestamp_ms) =
        ([*updates[0].view().signer; 2], fixture.ledger.genesis.timestamp_ms + 1);
    let counts = [1, 2]
        .map(|version| fixture.builder.count_admissible(timestamp_ms, version, &chunks, &signers));
    // Under version 1 it is the rotation that is inadmissible.
    assert_eq!(counts, [1, 1]);
}

#[test]
fn resend_of_a_saved_update_is_not_refused_for_its_retired_key() {
    let mut fixture = Fixture::new(4);
    let saved = [fixture.sign_with(0, 5_000, TRANSFER), fixture.sign_rotation([0, 1], 6_000)];
    fixture.build_at(1, &saved);
    assert_eq!(saved.each_ref().map(|update| fixture.check_update(update)), [Ok(false); 2]);
    // The duplicate filter forgets expired IDs, so only the store can tell whether they were saved.
    assert_eq!(fixture.build_at(10_000, &saved).outcomes, []);
    assert!(saved.iter().all(|update| fixture.check_update(update).is_ok()));
}

#[test]
fn rotation_needs_its_rules_and_an_unused_strong_key() {
    let mut fixture = Fixture::new(4);
    let get_key = |generation| fixture.ledger.derive_rotated_key(ACCOUNT, generation).public_key();
    let [first_key, second_key] = [0, 1].map(get_key);
    fixture.rules_version = FIRST_RULES_VERSION;
    fixture.assert_refused(1, fixture.sign_rotation([0, 1], 5_000), RotationError::Unsupported(1));
    fixture.rules_version = ROTATION_RULES_VERSION;
    assert_eq!(
        fixture.build_at(2, &[fixture.sign_rotation([0, 1], 5_000)]).outcomes,
        [Outcome::Applied]
    );
    fixture.assert_refused(
        3,
        fixture.sign_rotation([1, 0], 6_000),
        RotationError::UsedKey(first_key),
    );
    fixture.assert_refused(
        4,
        fixture.sign_rotation([1, 1], 6_000),
        RotationError::UsedKey(second_key),
    );
    let key = PublicKey::default();
    fixture.assert_refused(
        5,
        fixture.sign_with(1, 6_000, Operation::RotateKey { key }),
        RotationError::WeakKey(key),
    );
}

#[test]
fn account_gets_a_hundred_rotations_and_one_more_each_day() {
    const DAY_MS: u64 = 86_400_000;
    let mut fixture = Fixture::new(4);
    for index in 0..100 {
        fixture.build_at(1 + index, &[fixture.sign_rotation([index, index + 1], 5_000 + index)]);
    }
    fixture.restore_builder();
    let update = fixture.sign_rotation([100, 101], DAY_MS + 1_000);
    fixture.assert_refused(DAY_MS - 1, update.clone(), RotationError::LimitReached(100));
    assert_eq!(fixture.build_at(DAY_MS, &[update]).manifest.header.rotation_count, 101);
}

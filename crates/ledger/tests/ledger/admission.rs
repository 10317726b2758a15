use quorumsync_types::{AccountId, Operation, SecretKey, Update};

use crate::{Fixture, list_updates, make_id};

fn sign_with_key(fixture: &Fixture, payer: u64, key: &SecretKey, amount: u64) -> Update {
    let operation = Operation::Transfer { payee: AccountId(0), amount };
    Update::sign(make_id(9_000, payer, 0), operation, b"", key, fixture.ledger.eras.ledger_id())
        .unwrap()
}

#[test]
fn expiry_must_lie_after_the_timestamp_and_within_max_ttl() {
    let mut fixture = Fixture::new(4);
    let updates = [999, 1_000, 1_001, 181_000, 181_001]
        .map(|expiry_ms| fixture.sign_transfer(make_id(expiry_ms, 1, 0), 2, 1));
    assert_eq!(list_updates(&fixture.build_at(1_000, &updates)), updates[2..4]);
}

#[test]
fn an_id_is_admitted_once_at_every_timestamp() {
    let mut fixture = Fixture::new(4);
    let updates: Vec<_> = (2_000..4_100)
        .step_by(100)
        .map(|expiry_ms| fixture.sign_transfer(make_id(expiry_ms, 1, 0), 2, 1))
        .collect();
    assert!(fixture.builder.get_admission_view().is_absent(&updates[0].id()));
    assert_eq!(list_updates(&fixture.build_at(1, &[&updates[..], &updates].concat())), updates);
    assert!(fixture.builder.get_admission_view().is_admitted(&updates[0].id()));
    for elapsed_ms in 2..6_000 {
        assert_eq!(fixture.build_at(elapsed_ms, &updates).outcomes, [], "at {elapsed_ms} ms");
    }
    let view = fixture.builder.get_admission_view();
    assert!(
        !updates.iter().any(|update| view.is_admitted(&update.id())),
        "expired IDs are discarded"
    );
    assert!(!updates.iter().any(|update| view.is_absent(&update.id())));
}

#[test]
fn the_lowest_digest_among_admissible_updates_wins_in_any_order() {
    let (mut first, mut second) = (Fixture::new(4), Fixture::new(4));
    let mut updates: Vec<_> =
        (0..5).map(|amount| first.sign_transfer(make_id(9_000, 1, 0), 2, amount)).collect();
    let expected = updates.iter().min_by_key(|update| update.compute_digest()).unwrap().clone();
    let wrong_key = SecretKey::from_seed([7; 32]);
    updates.extend((0..50).map(|amount| sign_with_key(&first, 1, &wrong_key, amount)));

    let checkpoint = first.build_at(1, &updates);
    updates.reverse();
    assert_eq!(second.build_at(1, &updates), checkpoint);
    assert_eq!(list_updates(&checkpoint), [expected]);
}

#[test]
fn an_opened_account_can_pay_from_the_next_checkpoint_on() {
    let mut fixture = Fixture::new(4);
    let key = SecretKey::from_seed([7; 32]);
    let operation = Operation::OpenAccount { key: key.public_key() };
    let updates = [
        fixture.ledger.sign_update(make_id(8_000, 0, 0), operation, b""),
        sign_with_key(&fixture, 4, &key, 0),
    ];
    assert_eq!(list_updates(&fixture.build_at(1, &updates)), updates[..1]);
    assert_eq!(fixture.builder.get_admission_view().get_key(AccountId(4)), Some(key.public_key()));
    assert_eq!(list_updates(&fixture.build_at(2, &updates)), updates[1..]);
}

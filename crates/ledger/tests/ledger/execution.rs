use proptest::{prelude::*, test_runner::RngSeed};
use quorumsync_types::{Operation, Outcome, PublicKey, testing::INITIAL_BALANCE};

use crate::{Fixture, make_id};

#[test]
fn updates_execute_in_id_order_and_failures_change_nothing() {
    let mut fixture = Fixture::new(3);
    let open_account = |expiry_ms, payer| {
        fixture.ledger.sign_update(
            make_id(expiry_ms, payer, 0),
            Operation::OpenAccount { key: PublicKey([1; 32]) },
            b"",
        )
    };
    let (mut updates, expected): (Vec<_>, Vec<_>) = [
        (
            fixture.sign_transfer(make_id(11, 1, 0), 2, INITIAL_BALANCE + 1),
            Outcome::InsufficientFunds,
        ),
        (fixture.sign_transfer(make_id(12, 1, 0), 3, u64::MAX), Outcome::UnknownPayee),
        (open_account(13, 1), Outcome::NotRegistrar),
        (open_account(14, 0), Outcome::Applied),
        (fixture.sign_transfer(make_id(15, 1, 0), 3, INITIAL_BALANCE), Outcome::Applied),
        (fixture.sign_transfer(make_id(16, 1, 0), 1, 1), Outcome::InsufficientFunds),
        (fixture.sign_transfer(make_id(17, 2, 0), 2, 5), Outcome::Applied),
    ]
    .into_iter()
    .unzip();
    updates.reverse();
    assert_eq!(fixture.build_at(1, &updates).outcomes, expected);
    assert_eq!(
        fixture.builder.get_state().get_balances(),
        [INITIAL_BALANCE, 0, INITIAL_BALANCE, INITIAL_BALANCE]
    );
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn supply_is_constant_and_a_follower_reaches_the_same_state(
        transfers in prop::collection::vec((0..6_u64, 0..7_u64, 0..2 * INITIAL_BALANCE, 0..20_u64), 0..120),
    ) {
        let (mut leader, mut follower) = (Fixture::new(5), Fixture::new(5));
        let sign = |&(payer, payee, amount, nonce): &_| leader.sign_transfer(make_id(9_000, payer, nonce), payee, amount);
        let updates: Vec<_> = transfers.iter().map(sign).collect();
        for (elapsed_ms, updates) in (1..).zip(updates.chunks(25)) {
            let checkpoint = leader.build_at(elapsed_ms, updates);
            follower.builder.advance(&checkpoint.manifest, &checkpoint.chunks)?;
            prop_assert_eq!(leader.builder.get_state().get_balances().iter().sum::<u64>(), leader.ledger.genesis.supply);
        }
        prop_assert_eq!(follower.build_at(100, &updates), leader.build_at(100, &[]));
    }
}

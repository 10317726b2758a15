//! Every way to reach a state gives the root of a plain model, as the accounts cross the boundaries
//! of BLAKE3 leaves, cached pages, tree levels and snapshot parts.

use blake3::hazmat::{
    ChainingValue, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};
use proptest::{collection::vec, prelude::*, sample::select};
use quorumsync_ledger::*;
use quorumsync_types::{testing::*, *};

use crate::make_id;

const PAGE_ACCOUNT_COUNT: u64 = 2_048;

/// One checkpoint, and what replicas do after it.
#[derive(Clone, Debug)]
struct Step {
    opening_count: u64,
    /// Whether the payer and the payee are the newest account, instead of accounts 0 and 1.
    transfer: Option<(bool, bool)>,
    ends_batch: bool,
    restarts_builder: bool,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let opening_counts = select(&[0, 0, 1, 1, 1, 2, 130][..]);
    (opening_counts, prop::option::weighted(0.25, any::<(bool, bool)>()), any::<[bool; 2]>())
        .prop_map(|(opening_count, transfer, [ends_batch, restarts_builder])| Step {
            opening_count,
            transfer,
            ends_batch,
            restarts_builder,
        })
}

/// A ledger in which every account has the registrar's key.
struct Ledger {
    signer: TestLedger,
    genesis: Genesis,
    accounts: GenesisAccounts,
}

impl Ledger {
    fn new(account_count: u64) -> Self {
        let signer = TestLedger::new(1, 4, 1);
        let accounts = GenesisAccounts {
            balances: vec![INITIAL_BALANCE; account_count as usize],
            keys: vec![signer.create_accounts().keys[0]; account_count as usize],
        };
        let genesis = Genesis {
            account_count,
            balances_root: compute_balances_root(&accounts.balances),
            keys_digest: extend_keys_digest(Digest::default(), &accounts.keys),
            ..Genesis::clone(&signer.genesis)
        };
        Self { signer, genesis, accounts }
    }

    fn create_builder(&self) -> CheckpointBuilder {
        CheckpointBuilder::from_genesis(&self.genesis, self.accounts.clone()).unwrap()
    }

    fn list_operations(&self, step: &Step, account_count: u64) -> Vec<(u64, Operation)> {
        let opening = (0, Operation::OpenAccount { key: self.accounts.keys[0] });
        let transfer = step.transfer.map(|(is_payer_newest, is_payee_newest)| {
            let payer = if is_payer_newest { account_count - 1 } else { 0 };
            let payee = AccountId(if is_payee_newest { account_count - 1 } else { 1 });
            (payer, Operation::Transfer { payee, amount: 3 })
        });
        std::iter::repeat_n(opening, step.opening_count as usize).chain(transfer).collect()
    }

    fn build_checkpoint(
        &self,
        builder: &mut CheckpointBuilder,
        operations: &[(u64, Operation)],
        is_legacy: bool,
    ) -> BuiltCheckpoint {
        let number = builder.get_header().number.next();
        let updates = (1_000..).zip(operations).map(|(expiry_ms, &(payer, operation))| {
            let (id, key) =
                (make_id(expiry_ms, payer, number.0), self.signer.get_account_key(AccountId(0)));
            Update::sign(id, operation, b"", key, self.genesis.compute_ledger_id()).unwrap()
        });
        let allowances = vec![Allowance::default(); if is_legacy { 4 } else { 5 }];
        let timestamp_ms = GENESIS_TIMESTAMP_MS + number.0;
        let built = builder.build(
            Cut { number, timestamp_ms, allowances, ..Cut::default() },
            FIRST_RULES_VERSION,
            updates,
        );
        assert_eq!(built.outcomes.len(), operations.len());
        built
    }
}

/// Hashes the first `length` bytes of `column`, with zeros as the hash of the first page.
fn hash_without_first_page(column: &[u8], length: usize) -> ChainingValue {
    if length == 8 * PAGE_ACCOUNT_COUNT as usize {
        return ChainingValue::default();
    }
    let middle = left_subtree_len(length as u64) as usize;
    let left = hash_without_first_page(column, middle);
    let right = hash_subtree(Domain::BALANCES, column, middle..length);
    let mode = Mode::KeyedHash(Domain::BALANCES.key());
    if length == column.len() {
        return merge_subtrees_root(&left, &right, mode).into();
    }
    merge_subtrees_non_root(&left, &right, mode)
}

fn compute_legacy_root(ledger: &Ledger, state: &LedgerState) -> Digest {
    let column = bytemuck::cast_slice(state.get_balances());
    let keys = state.get_keys().opened.chunks(1);
    compute_state_root(
        Digest(hash_without_first_page(column, column.len())),
        keys.fold(ledger.genesis.keys_digest, extend_keys_digest),
    )
}

/// Compares proofs that together contain nodes of every level, on both edges of the tree.
fn assert_same_proofs(header: CheckpointHeader, states: [&LedgerState; 2]) {
    let certificate = Certificate { header, signatures: Vec::new() };
    let checkpoint = CheckpointProof { ancestors: Vec::new(), certificate };
    let count = header.account_count;
    for account in [0, 128, count / 2, count.saturating_sub(129), count - 1].map(AccountId) {
        let [actual, expected] =
            states.map(|state| state.open_balances(&[account]).into_proof(checkpoint.clone()));
        assert_eq!(actual, expected, "account {account}");
    }
}

/// The first `legacy_count` of `steps` have legacy cuts.
fn check_history(account_count: u64, steps: &[Step], legacy_count: usize) {
    let ledger = Ledger::new(account_count);
    let mut model = LedgerModel::new(&ledger.genesis);
    let [mut leader, mut follower, mut auditor] = [(); 3].map(|()| ledger.create_builder());
    let [mut batched, mut published] = [(); 2].map(|()| leader.get_state().clone());
    let (mut incremental_copy, mut uncopied_effects) = (published.clone(), Vec::new());
    let (mut roots, mut has_legacy_root) = (RootBatch::default(), false);
    for (index, step) in steps.iter().enumerate() {
        let parent = *leader.get_header();
        let operations = ledger.list_operations(step, parent.account_count);
        has_legacy_root |= parent.account_count == PAGE_ACCOUNT_COUNT && step.opening_count > 0;
        has_legacy_root &= index < legacy_count;
        for &(payer, operation) in &operations {
            if model.execute_operation(AccountId(payer), operation) == Outcome::Applied
                && let Operation::Transfer { payee, .. } = operation
            {
                has_legacy_root &= payer == payee.0 || payer.min(payee.0) >= PAGE_ACCOUNT_COUNT;
            }
        }

        let built = ledger.build_checkpoint(&mut leader, &operations, index < legacy_count);
        let (header, state) = (built.manifest.header, leader.get_state());
        assert_eq!(state.get_balances(), model.get_balances());
        let expected_root = match has_legacy_root {
            true => compute_legacy_root(&ledger, state),
            false => model.compute_state_root(),
        };
        assert_eq!(header.state_root, expected_root, "checkpoint {}", header.number);
        let (balances, keys) = (state.get_balances().to_vec(), state.get_keys().clone());
        let snapshot = LedgerState::from_columns(&ledger.genesis, &header, balances, keys);
        assert_eq!(snapshot.is_err(), has_legacy_root);

        follower.advance(&built.manifest, &built.chunks).unwrap();
        let decoded = list_decoded(&built.chunks).unwrap();
        auditor.rebuild_checkpoint(&built.manifest, &decoded, &mut roots);
        assert_eq!(*auditor.get_header(), header);
        uncopied_effects.push(batched.execute_checkpoint(&parent, &header, &built.chunks).unwrap());
        if step.ends_batch {
            assert_eq!(roots.find_wrong_root(auditor.get_state()), None);
            batched.check_state_root(&header).unwrap();
            published.copy_all(&batched);
            assert_eq!(published.has_legacy_root(), has_legacy_root);
            incremental_copy.copy_changes(&batched, &std::mem::take(&mut uncopied_effects));
            assert_same_proofs(header, [&incremental_copy, &published]);
        }
        let restored = if step.ends_batch { Some(published.clone()) } else { snapshot.ok() };
        if let Some(state) = restored.filter(|_| step.restarts_builder) {
            let keys = ledger.accounts.keys.clone();
            leader = CheckpointBuilder::from_state(&ledger.genesis, keys, header, state);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn roots_match_the_model_across_boundaries(
        boundary in select(&[128_u64, 2_048, 2_048, 4_096, 6_144, 8_192, 32_768, 65_536][..]),
        distance in 0_u64..4,
        steps in vec(generate_step(), 1..10),
    ) {
        check_history(boundary - distance, &steps, 0);
    }

    #[test]
    fn legacy_cuts_keep_the_headers_that_earlier_releases_signed(
        distance in 0_u64..3,
        steps in vec(generate_step(), 1..10),
        legacy_count in 1_usize..10,
    ) {
        check_history(PAGE_ACCOUNT_COUNT - distance, &steps, legacy_count);
    }
}

#[test]
fn legacy_root_spans_further_pages() {
    let step =
        Step { opening_count: 2_100, transfer: None, ends_batch: true, restarts_builder: true };
    check_history(PAGE_ACCOUNT_COUNT, &vec![step; 5], 4);
}

#[test]
fn legacy_root_is_refused_where_no_release_produced_it() {
    for (account_count, transfer) in [(2_047, None), (2_049, None), (2_048, Some((false, false)))] {
        let ledger = Ledger::new(account_count);
        let step = Step { opening_count: 2, transfer, ends_batch: true, restarts_builder: false };
        let (mut leader, operations) =
            (ledger.create_builder(), ledger.list_operations(&step, account_count));
        let mut built = ledger.build_checkpoint(&mut leader, &operations, true);
        built.manifest.header.state_root = compute_legacy_root(&ledger, leader.get_state());
        let result = ledger.create_builder().advance(&built.manifest, &built.chunks);
        let error = LedgerError::Mismatch { field: "state root", number: CheckpointNumber(1) };
        assert_eq!(result, Err(error));
    }
}

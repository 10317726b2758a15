//! The seeded sequence of updates that a scenario submits.
//!
//! Drawing an [`UpdatePlan`] is cheap and sequential; signing it is independent of all others.

use std::collections::BTreeMap;
use std::iter::Peekable;

use bytes::Bytes;
use quorumsync_client::DEFAULT_TTL;
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{AccountId, LedgerId, MIN_UPDATE_BYTES, Operation, Update, UpdateId};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use super::distributions::{AccountDistribution, OMNIBUS_ACCOUNT, ZipfIndex, draw_arrival_times};
use super::memos::create_memo;
use crate::random::create_rng;
use crate::record::{Defect, SubmissionKind};
use crate::scenario::{Load, MemoKind, Scenario};

const MAX_DUPLICATE_DELAY_S: f64 = 60.0;
const MAX_AMOUNT: u64 = 10_000;
/// More than the supply of any scenario.
const OVERDRAFT_AMOUNT: u64 = 1 << 62;

#[derive(Clone, Copy, Debug)]
pub struct UpdatePlan {
    pub scheduled_s: f64,
    pub kind: SubmissionKind,
    /// The authority that the client tries first.
    pub authority_index: usize,
    pub id: UpdateId,
    pub payee: AccountId,
    pub amount: u64,
    pub size: usize,
    pub memo_kind: MemoKind,
}

impl UpdatePlan {
    /// Depends only on the plan's content, so a duplicate has the bytes of its original.
    pub fn sign_update(&self, ledger: &TestLedger) -> Bytes {
        let has_defect = |defect| self.kind == SubmissionKind::Invalid(defect);
        let memo = create_memo(self.memo_kind, self.id, self.payee, self.size - MIN_UPDATE_BYTES);
        let signer = AccountId(self.id.payer.0 + u64::from(has_defect(Defect::WrongKey)));
        let ledger_id = if has_defect(Defect::WrongLedger) {
            LedgerId::default()
        } else {
            ledger.eras.ledger_id()
        };
        let operation = Operation::Transfer { payee: self.payee, amount: self.amount };
        let update =
            Update::sign(self.id, operation, &memo, ledger.get_account_key(signer), ledger_id);
        let mut bytes = update.expect("the scenario's sizes are validated").bytes().to_vec();
        if has_defect(Defect::BadSignature) {
            bytes[self.size - 32] ^= 1;
        } else if has_defect(Defect::Truncated) {
            bytes.truncate(self.id.nonce as usize % self.size);
        }
        bytes.into()
    }
}

pub struct Workload {
    load: Load,
    authority_count: usize,
    start_unix_ms: u64,
    /// Two thirds of `max_ttl_ms`, as with the defaults.
    ttl_s: f64,
    rng: ChaCha8Rng,
    arrival_times_s: Peekable<Box<dyn Iterator<Item = f64> + Send>>,
    accounts: AccountDistribution,
    authorities: ZipfIndex,
    sizes: WeightedIndex<f64>,
    /// Keyed by the scheduled microsecond and the nonce.
    duplicates: BTreeMap<(u64, u64), UpdatePlan>,
}

impl Workload {
    pub fn new(scenario: &Scenario, start_unix_ms: u64) -> Self {
        let load = scenario.load.clone();
        let arrival_rng = create_rng(scenario.seed, "update arrivals");
        let arrival_times_s: Box<dyn Iterator<Item = f64> + Send> =
            Box::new(draw_arrival_times(load.rate.clone(), scenario.duration_s, arrival_rng));
        Self {
            authority_count: scenario.cluster.authorities.into(),
            start_unix_ms,
            ttl_s: (scenario.cluster.max_ttl_ms)
                .map_or(DEFAULT_TTL.as_secs_f64(), |max_ttl_ms| f64::from(max_ttl_ms) / 1500.0),
            rng: create_rng(scenario.seed, "updates"),
            arrival_times_s: arrival_times_s.peekable(),
            accounts: AccountDistribution::from_load(&load),
            authorities: ZipfIndex::new(scenario.cluster.authorities.into(), load.authority_zipf),
            sizes: WeightedIndex::new(load.sizes.iter().map(|&(_, share)| share))
                .expect("the scenario is validated"),
            duplicates: BTreeMap::new(),
            load,
        }
    }

    /// The plans scheduled before `until_s` that no earlier call returned. Duplicates and
    /// conflicts come on top of the scenario's rate; invalid updates and overdrafts are part of it.
    pub fn draw_plans(&mut self, until_s: f64) -> Vec<UpdatePlan> {
        let mut plans = Vec::new();
        while let Some(time_s) = self.arrival_times_s.next_if(|&time_s| time_s < until_s) {
            let original = self.draw_original(time_s);
            if self.rng.random_bool(self.load.invalid_share) {
                plans.push(self.draw_invalid(original));
                continue;
            }
            plans.push(original);
            if self.rng.random_bool(self.load.conflict_share) {
                plans.push(self.draw_conflict(original));
            }
            if self.rng.random_bool(self.load.duplicate_share) {
                let duplicate = self.draw_duplicate(original);
                self.duplicates
                    .insert(((duplicate.scheduled_s * 1e6) as u64, original.id.nonce), duplicate);
            }
        }
        let due = self.duplicates.extract_if(..((until_s * 1e6) as u64, 0), |_, _| true);
        plans.extend(due.map(|(_, plan)| plan));
        plans
    }

    fn draw_original(&mut self, scheduled_s: f64) -> UpdatePlan {
        let rng = &mut self.rng;
        let mut parties = [(); 2].map(|()| self.accounts.draw_account(scheduled_s, rng));
        if rng.random_bool(self.load.hot_account_share) {
            parties[rng.random_range(0..2)] = OMNIBUS_ACCOUNT;
        }
        let [payer, payee] = parties;
        let is_overdraft = rng.random_bool(self.load.overdraft_share);
        let expires_at_ms = self.start_unix_ms + ((scheduled_s + self.ttl_s) * 1000.0) as u64;
        UpdatePlan {
            scheduled_s,
            kind: SubmissionKind::Original,
            authority_index: self.authorities.draw_index(rng) as usize,
            id: UpdateId { expires_at_ms, payer, nonce: rng.random() },
            payee,
            amount: if is_overdraft { OVERDRAFT_AMOUNT } else { rng.random_range(1..=MAX_AMOUNT) },
            size: self.load.sizes[self.sizes.sample(rng)].0,
            memo_kind: self.load.memos,
        }
    }

    fn draw_invalid(&mut self, mut plan: UpdatePlan) -> UpdatePlan {
        let defect = Defect::VARIANTS[self.rng.random_range(0..Defect::VARIANTS.len())];
        if defect == Defect::Expired {
            // Certified time lags during a stall, so only a time before the run is surely past.
            plan.id.expires_at_ms = self.start_unix_ms - DEFAULT_TTL.as_millis() as u64;
        }
        UpdatePlan { kind: SubmissionKind::Invalid(defect), ..plan }
    }

    fn draw_conflict(&mut self, original: UpdatePlan) -> UpdatePlan {
        let offset = self.rng.random_range(1..self.authority_count.max(2));
        UpdatePlan {
            kind: SubmissionKind::Conflict,
            authority_index: (original.authority_index + offset) % self.authority_count,
            payee: self.accounts.draw_account(original.scheduled_s, &mut self.rng),
            amount: original.amount + 1,
            ..original
        }
    }

    fn draw_duplicate(&mut self, original: UpdatePlan) -> UpdatePlan {
        UpdatePlan {
            kind: SubmissionKind::Duplicate,
            scheduled_s: original.scheduled_s + self.rng.random_range(0.0..MAX_DUPLICATE_DELAY_S),
            authority_index: self.rng.random_range(0..self.authority_count),
            ..original
        }
    }
}

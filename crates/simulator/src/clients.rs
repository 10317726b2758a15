//! Clients that submit valid, conflicting and invalid updates, and read from mirrors.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use quorumsync_sync::{Command, ProvenNonces};
use quorumsync_types::{
    AccountId, CheckpointNumber, LedgerId, NodeId, Nonce, Operation, ROTATION_RULES_VERSION,
    SecretKey, Update, UpdateId, UpdateView,
    testing::{INITIAL_BALANCE, TestLedger},
};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    HostIndex, LoadPlan, Plan, Property, Role, Violation,
    checker::History,
    host::to_unix_ms,
    latencies::LatencyRecorder,
    process::{Input, SyncInput},
    scheduler::Scheduler,
};

const REGISTRAR: AccountId = AccountId(0);
/// The accounts that rotate their keys, in a plan whose rules ever allow that.
const ROTATING_ACCOUNTS: Range<u64> = 0..4;
const ROTATION_PROBABILITY: f64 = 0.3;
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// Together these exceed one chunk.
const BURST_UPDATE_COUNT: usize = 80;
const BURST_MEMO_BYTES: usize = 3_500;
/// The share of submissions that are accompanied by one irregular update.
const IRREGULAR_PROBABILITY: f64 = 0.3;

/// Valid updates that are resent together until each is saved or has expired.
struct PendingBatch {
    updates: Vec<Update>,
    created_at: Duration,
    resend_time: Duration,
}

pub(crate) struct Clients {
    ledger: TestLedger,
    load: LoadPlan,
    authorities: Vec<(HostIndex, NodeId)>,
    mirrors: Vec<HostIndex>,
    /// Oldest first.
    pending: Vec<PendingBatch>,
    created_updates: Vec<Update>,
    /// The creation time of the newest update that is saved.
    newest_saved_time: Option<Duration>,
    /// The current key of each of [`ROTATING_ACCOUNTS`] with its rotation count; empty if they never rotate.
    rotated_keys: Vec<(u64, SecretKey)>,
    sends_nonces: bool,
    /// When each nonce that has no proof yet was chosen.
    nonce_times: BTreeMap<Nonce, Duration>,
    pub recorder: LatencyRecorder,
}

impl Clients {
    pub fn new(plan: &Plan, ledger: TestLedger) -> Self {
        let (mut authorities, mirrors): (Vec<_>, _) =
            (0..plan.hosts.len()).partition(|&host| plan.hosts[host].node.is_authority());
        authorities
            .retain(|&host| !plan.load.avoids_byzantine || plan.hosts[host].role == Role::Honest);
        let rotates_keys = plan.eras.iter().any(|era| era.rules_version >= ROTATION_RULES_VERSION);
        let rotated_keys = (ROTATING_ACCOUNTS.filter(|_| rotates_keys))
            .map(|index| (0, ledger.get_account_key(AccountId(index)).clone()))
            .collect();
        Self {
            rotated_keys,
            ledger,
            load: plan.load.clone(),
            authorities: authorities
                .into_iter()
                .map(|host| (host, plan.hosts[host].node))
                .collect(),
            mirrors,
            pending: Vec::new(),
            created_updates: Vec::new(),
            newest_saved_time: None,
            sends_nonces: plan.uses_relays,
            nonce_times: BTreeMap::new(),
            recorder: LatencyRecorder::new(plan),
        }
    }

    /// Whether every update from before `time` is saved or expired, and a later one is saved.
    pub fn are_settled_through(&self, time: Duration) -> bool {
        self.newest_saved_time > Some(time)
            && self.pending.first().is_none_or(|batch| batch.created_at > time)
    }

    /// Returns this tick's requests.
    pub fn run_tick(
        &mut self,
        scheduler: &mut Scheduler,
        history: &History,
    ) -> Vec<(HostIndex, Input)> {
        let (now, rng) = (scheduler.now, &mut scheduler.rng);
        self.remove_settled_updates(now, history);
        self.follow_rotations(history);
        self.create_batch(now, history.get_newest_header().account_count, rng);

        let mut submissions = Vec::new();
        for batch in self.pending.iter_mut().filter(|batch| batch.resend_time <= now) {
            batch.resend_time = now + RESEND_INTERVAL;
            submissions.push(batch.updates.iter().map(|update| update.bytes().clone()).collect());
        }
        if rng.random_bool(IRREGULAR_PROBABILITY) {
            submissions.extend(self.create_irregular_update(rng).map(|body| vec![body]));
        }
        if !self.rotated_keys.is_empty() && rng.random_bool(ROTATION_PROBABILITY) {
            submissions.extend(self.create_rotations(now, rng).map(|body| vec![body]));
        }
        let mut members = self.authorities.clone();
        members.retain(|&(_, node)| self.ledger.eras.is_member(node));
        let mut requests = Vec::new();
        for bodies in submissions {
            requests
                .extend(members.choose(rng).map(|&(host, _)| (host, Input::Submission(bodies))));
        }
        if let Some(&host) = self.mirrors.choose(rng) {
            self.recorder.record_read(now, host);
            let command = if self.sends_nonces && rng.random() {
                let nonce = Nonce(rng.random());
                self.nonce_times.insert(nonce, now);
                self.recorder.latencies.nonces.push(now);
                Command::RequestProof(vec![nonce])
            } else {
                Command::RequestProbe { after: now }
            };
            requests.push((host, Input::Sync(SyncInput::Command(command))));
        }
        requests
    }

    /// Verifies the proof of each nonce as its client would. Returns when it was chosen, and its height.
    pub fn verify_proofs(
        &mut self,
        now: Duration,
        proven: &ProvenNonces,
    ) -> Result<Vec<(Duration, CheckpointNumber)>, Violation> {
        let create_violation = |detail| Violation { property: Property::Freshness, detail };
        let era = self.ledger.eras.get_era(proven.statements.era);
        let era = era.ok_or_else(|| create_violation("a proof has an unknown era".into()))?;
        let verify_proof = |(index, nonce): (usize, &Nonce)| {
            let time = (self.nonce_times.remove(nonce))
                .ok_or_else(|| create_violation(format!("no read waits for {nonce:?}")))?;
            let root = proven.create_path(index).compute_root(nonce.to_leaf());
            let freshness = (proven.statements.verify(root, era))
                .map_err(|error| create_violation(format!("the proof of {nonce:?}: {error}")))?;
            self.recorder.latencies.proved.push((time, now - time));
            Ok((time, freshness.get_height()))
        };
        proven.nonces.iter().enumerate().map(verify_proof).collect()
    }

    fn remove_settled_updates(&mut self, now: Duration, history: &History) {
        let header = history.get_newest_header();
        self.pending.retain_mut(|batch| {
            if batch.updates.extract_if(.., |update| history.is_saved(update.id())).count() > 0 {
                self.newest_saved_time = self.newest_saved_time.max(Some(batch.created_at));
                self.recorder.record_save(now, batch.created_at, header.number);
            }
            // An update whose key is replaced can never be saved.
            batch.updates.retain(|update| {
                let UpdateView { id, signer, .. } = update.view();
                let rotated = self.rotated_keys.get(id.payer.0 as usize);
                id.expires_at_ms > header.timestamp_ms
                    && rotated.is_none_or(|(_, key)| key.public_key() == *signer)
            });
            !batch.updates.is_empty()
        });
    }

    fn create_batch(&mut self, now: Duration, account_count: u64, rng: &mut ChaCha8Rng) {
        // One burst at a time, or bursts alone could exceed the capacity of slow streams.
        let (update_count, memo_bytes) =
            if rng.random_bool(self.load.burst_probability) && !self.has_pending_burst() {
                (BURST_UPDATE_COUNT, BURST_MEMO_BYTES)
            } else {
                (
                    rng.random_range(1..=self.load.max_batch_updates),
                    rng.random_range(0..=self.load.max_memo_bytes),
                )
            };
        let max_ttl_ms = self.ledger.genesis.parameters.max_ttl_ms;
        let create_update = |_| {
            let id = UpdateId {
                expires_at_ms: to_unix_ms(now) + rng.random_range(1..=max_ttl_ms),
                payer: AccountId(rng.random_range(0..account_count)),
                nonce: rng.random(),
            };
            let operation = if id.payer == REGISTRAR || rng.random_bool(0.02) {
                Operation::OpenAccount { key: self.get_key(AccountId(account_count)).public_key() }
            } else {
                draw_transfer(account_count, rng)
            };
            let ledger_id = self.ledger.eras.ledger_id();
            Update::sign(id, operation, &vec![0; memo_bytes], self.get_key(id.payer), ledger_id)
                .expect("the memo fits in an update")
        };
        let updates: Vec<_> = (0..update_count).map(create_update).collect();
        self.created_updates.extend_from_slice(&updates);
        self.pending.push(PendingBatch { updates, created_at: now, resend_time: now });
    }

    fn follow_rotations(&mut self, history: &History) {
        for (account, entry) in ROTATING_ACCOUNTS.map(AccountId).zip(&mut self.rotated_keys) {
            let count = history.count_rotations(account);
            if count != entry.0 {
                *entry = (count, self.ledger.derive_rotated_key(account, count));
            }
        }
    }

    /// Returns a rotation, one that races it or returns to an earlier key, and a transfer by an earlier
    /// or the next key. The other pending updates of the account race it too.
    fn create_rotations(&self, now: Duration, rng: &mut ChaCha8Rng) -> [Bytes; 3] {
        let payer = AccountId(rng.random_range(ROTATING_ACCOUNTS));
        let count = self.rotated_keys[payer.0 as usize].0;
        let derive_key = |count| self.ledger.derive_rotated_key(payer, count);
        let rotate_to = |count| Operation::RotateKey { key: derive_key(count).public_key() };
        let updates = [
            (count, rotate_to(count + 1)),
            (count, rotate_to(rng.random_range(0..=count + 1))),
            (rng.random_range(0..=count + 1), draw_transfer(ROTATING_ACCOUNTS.end, rng)),
        ];
        updates.map(|(signer_count, operation)| {
            let ttl_ms = rng.random_range(1..=self.ledger.genesis.parameters.max_ttl_ms);
            let id =
                UpdateId { expires_at_ms: to_unix_ms(now) + ttl_ms, payer, nonce: rng.random() };
            let update = Update::sign(
                id,
                operation,
                &[],
                &derive_key(signer_count),
                self.ledger.eras.ledger_id(),
            );
            update.expect("the memo is empty").bytes().clone()
        })
    }

    /// All accounts that are opened after genesis share one key.
    fn get_key(&self, account: AccountId) -> &SecretKey {
        if let Some((_, key)) = self.rotated_keys.get(account.0 as usize) {
            return key;
        }
        self.ledger.get_account_key(AccountId(account.0.min(self.ledger.genesis.account_count)))
    }

    fn has_pending_burst(&self) -> bool {
        self.pending.iter().any(|batch| batch.updates.len() > self.load.max_batch_updates)
    }

    /// Returns an update that must not be saved, or not in addition to an earlier one.
    fn create_irregular_update(&self, rng: &mut ChaCha8Rng) -> Option<Bytes> {
        let (earlier, newest) = (self.created_updates.choose(rng)?, self.created_updates.last()?);
        let mut id = UpdateId { nonce: rng.random(), ..newest.id() };
        let (mut signer, mut ledger_id) = (id.payer, self.ledger.eras.ledger_id());
        match rng.random_range(0..6) {
            0 => return Some(earlier.bytes().clone()),
            1 => return Some(earlier.bytes().slice(..rng.random_range(0..earlier.bytes().len()))),
            2 => id = newest.id(),
            3 => id.expires_at_ms += 100 * self.ledger.genesis.parameters.max_ttl_ms,
            4 => signer = AccountId((id.payer == REGISTRAR).into()),
            _ => ledger_id = LedgerId::default(),
        }
        let (key, transfer) =
            (self.get_key(signer), draw_transfer(self.ledger.genesis.account_count, rng));
        Some(Update::sign(id, transfer, &[], key, ledger_id).ok()?.bytes().clone())
    }
}

/// Overdrafts, and payees that are not opened yet, make the outcomes depend on order.
fn draw_transfer(account_count: u64, rng: &mut ChaCha8Rng) -> Operation {
    let payee = rng.random_range(0..=account_count);
    Operation::Transfer { payee: AccountId(payee), amount: rng.random_range(1..INITIAL_BALANCE) }
}

//! Rotates one account's key again and again, once the rules allow it, and pays with both keys.

use std::sync::Arc;

use quorumsync_client::DEFAULT_TTL;
use quorumsync_types::{
    AccountId, Operation, ROTATION_RULES_VERSION, Update, UpdateId, read_unix_ms,
};

use super::Recorder;
use crate::record::{Defect, Inclusion, Receipt, Submission, SubmissionKind};

const INTERVAL_S: f64 = 1.0;
/// The limit of a new ledger.
const MAX_ROTATION_COUNT: u64 = 100;

pub async fn rotate_keys(recorder: Arc<Recorder>) {
    let Recorder { scenario, ledger, timeline, .. } = &*recorder;
    // No other client pays from the accounts of `flood_updates`.
    let payer = AccountId(ledger.genesis.account_count - 1);
    let transfer = Operation::Transfer { payee: AccountId(0), amount: 1 };
    let mut count = 0;
    while count < MAX_ROTATION_COUNT && timeline.read_time_s() + INTERVAL_S < scenario.duration_s {
        timeline.sleep_until(timeline.read_time_s() + INTERVAL_S).await;
        if ledger.eras.get_current().descriptor.rules_version < ROTATION_RULES_VERSION {
            continue;
        }
        let submit =
            |count, operation, kind| submit_update(&recorder, (payer, count), operation, kind);
        let key = ledger.derive_rotated_key(payer, count + 1).public_key();
        if !submit(count, Operation::RotateKey { key }, SubmissionKind::Original).await {
            return;
        }
        tokio::join!(
            submit(count, transfer, SubmissionKind::Invalid(Defect::WrongKey)),
            submit(count + 1, transfer, SubmissionKind::Original),
        );
        count += 1;
    }
}

/// Signs with the key of `payer` after `rotation_count` rotations. Returns whether a receipt arrived.
async fn submit_update(
    recorder: &Recorder,
    (payer, rotation_count): (AccountId, u64),
    operation: Operation,
    kind: SubmissionKind,
) -> bool {
    let (ledger, scheduled_s) = (&recorder.ledger, recorder.timeline.read_time_s());
    let ttl_ms = (ledger.eras.max_ttl_ms() * 2 / 3).min(DEFAULT_TTL.as_millis() as u64);
    let id = UpdateId { expires_at_ms: read_unix_ms() + ttl_ms, payer, nonce: rand::random() };
    let key = ledger.derive_rotated_key(payer, rotation_count);
    let update =
        Update::sign(id, operation, b"", &key, ledger.eras.ledger_id()).expect("the memo is empty");
    let index = {
        let submissions = &mut recorder.record.lock().submissions;
        submissions.push(Submission {
            id,
            digest: update.compute_digest(),
            kind,
            scheduled_s,
            receipt: None,
        });
        submissions.len() - 1
    };
    let Ok(receipt) = recorder.client.submit(&[update]).await.remove(0) else { return false };
    recorder.observe_checkpoint(receipt.checkpoint);
    let inclusion = Inclusion { checkpoint: receipt.checkpoint, outcome: receipt.outcome };
    if let Some(submission) = recorder.record.lock().submissions.get_mut(index) {
        submission.receipt =
            Some(Receipt { received_s: recorder.timeline.read_time_s(), inclusion });
    }
    true
}

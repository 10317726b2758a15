//! The check of commitments from peers, and the attribution of what fails it.

use std::{collections::BTreeSet, iter::once, sync::Arc};

use quorumsync_ledger::AdmissionView;
use quorumsync_types::{
    AuthorityIndex, CommitmentBatch, CutEntry, EraTable, Evidence, IncidentKind, InvalidData,
    Signable, SignatureCheck, SignedClaim, Update, UpdateDigest, UpdateView, VerifiedEvidence,
    verify_batch,
};

use super::{CheckedUpdate, check_admission};
use crate::Completion;

/// Larger batches gain little per signature.
const SIGNATURE_BATCH_SIZE: usize = 256;

/// A commitment from its owner's stream, or from a pull.
#[derive(Debug)]
pub(crate) struct ReceivedCommitment {
    pub sender: AuthorityIndex,
    pub entry: CutEntry,
    pub batch: Arc<CommitmentBatch>,
    /// Present exactly if the commitment was pulled.
    pub claim: Option<Box<SignedClaim>>,
    /// Whether an earlier commitment from `sender` failed its check.
    pub is_suspect: bool,
    /// Whether a quorum has verified the signatures of the updates that the commitment names.
    pub is_attested: bool,
}

/// What a failed check shows.
#[derive(Debug)]
pub(crate) enum Fault {
    Proven(VerifiedEvidence),
    /// The sender is at fault, but no signature shows it.
    Unproven(IncidentKind, InvalidData),
}

/// Commitments from peers whose bodies and signatures need checking.
#[derive(Debug)]
pub struct CommitmentCheck(pub(crate) Vec<ReceivedCommitment>);

/// A valid commitment comes with its admissible updates.
type Verdict = (ReceivedCommitment, Result<Vec<CheckedUpdate>, Fault>);

/// The verdicts of a [`CommitmentCheck`].
#[derive(Debug)]
pub struct CheckedCommitments(pub(crate) Vec<Verdict>);

impl CommitmentCheck {
    pub fn run(self, eras: &EraTable, admission: &AdmissionView) -> Completion {
        // One invalid signature makes its whole batch cost three times as much, so commitments
        // share batches only while their sender has never caused that.
        let (suspects, others): (Vec<_>, Vec<_>) =
            self.0.into_iter().partition(|received| received.is_suspect);
        let (mut verdicts, mut others) = (Vec::new(), others.into_iter());
        while others.len() > 0 {
            verdicts.extend(check_batch(&mut others, eras));
        }
        verdicts
            .extend(suspects.into_iter().flat_map(|received| check_batch(once(received), eras)));
        for updates in verdicts.iter_mut().filter_map(|(_, verdict)| verdict.as_mut().ok()) {
            let ids = Vec::from_iter(updates.iter().map(|checked| checked.update.id()));
            admission.prefetch_keys(&ids);
            updates.retain(|checked| check_admission(&checked.update, eras, admission) == Ok(true));
        }
        Completion::CommitmentsChecked(CheckedCommitments(verdicts))
    }
}

/// Checks as many of `commitments` as fill one signature batch.
fn check_batch(
    mut commitments: impl Iterator<Item = ReceivedCommitment>,
    eras: &EraTable,
) -> Vec<Verdict> {
    let (mut verdicts, mut checks) = (Vec::new(), Vec::new());
    while checks.len() < SIGNATURE_BATCH_SIZE
        && let Some(received) = commitments.next()
    {
        // A fault without a proof must not hide one that has a proof.
        let verdict = parse_commitment(&received, eras, &mut checks).map_err(|fault| {
            if let Fault::Unproven(..) = fault
                && let Err(proven @ Fault::Proven(_)) =
                    verify_signatures_singly(&received.batch, eras)
            {
                return proven;
            }
            fault
        });
        verdicts.push((received, verdict));
    }
    if verify_batch(&checks).is_err() {
        for (received, verdict) in verdicts.iter_mut().filter(|(_, verdict)| verdict.is_ok()) {
            if let Err(fault) = verify_signatures_singly(&received.batch, eras) {
                *verdict = Err(fault);
            }
        }
    }
    verdicts
}

/// Checks everything but the signatures, which it appends to `checks`.
fn parse_commitment(
    received: &ReceivedCommitment,
    eras: &EraTable,
    checks: &mut Vec<SignatureCheck>,
) -> Result<Vec<CheckedUpdate>, Fault> {
    check_bodies_match(received, eras)?;
    let CommitmentBatch { commitment, bodies } = &*received.batch;
    let to_invalid_message = |error| Fault::Unproven(IncidentKind::InvalidMessage, error);
    let parsed: Result<Vec<_>, _> = bodies.iter().cloned().map(Update::parse).collect();
    let updates = parsed.map_err(to_invalid_message)?;
    check_totals(&received.entry, &updates).map_err(to_invalid_message)?;
    // The owner may have left the committee since this check was issued.
    checks.push(SignatureCheck {
        key: eras.get_key(commitment.signer).map_err(to_invalid_message)?,
        digest: commitment.body.compute_signing_digest(eras.ledger_id()),
        signature: commitment.signature,
    });
    if !received.is_attested {
        let views = Vec::from_iter(updates.iter().map(Update::view));
        checks.extend(UpdateView::create_signature_checks(&views, eras.ledger_id()));
    }
    let digests = commitment.body.update_digests.iter();
    Ok(digests.zip(updates).map(|(&digest, update)| CheckedUpdate { digest, update }).collect())
}

fn check_bodies_match(received: &ReceivedCommitment, eras: &EraTable) -> Result<(), Fault> {
    let CommitmentBatch { commitment, bodies } = &*received.batch;
    if UpdateDigest::compute_all(bodies) == commitment.body.update_digests {
        return Ok(());
    }
    let evidence = received
        .claim
        .as_deref()
        .and_then(|&claim| Evidence::WrongUpdates { claim }.verify(eras).ok());
    Err(evidence.map_or_else(
        || {
            let detail = format!("they do not match commitment {}", received.entry.digest);
            Fault::Unproven(IncidentKind::UnsignedGarbage, InvalidData::malformed("bodies", detail))
        },
        Fault::Proven,
    ))
}

/// Allowances and caps are charged from these two fields, so they must be exact.
fn check_totals(entry: &CutEntry, updates: &[Update]) -> Result<(), InvalidData> {
    let byte_count: usize = updates.iter().map(|update| update.bytes().len()).sum();
    let latest_expiry = updates.iter().map(|update| update.id().expires_at_ms).max();
    if byte_count == entry.byte_count as usize && latest_expiry == Some(entry.expires_at_ms) {
        return Ok(());
    }
    let detail = format!(
        "byte_count {} and expires_at_ms {} differ from the bodies' {byte_count} and {latest_expiry:?}",
        entry.byte_count, entry.expires_at_ms
    );
    Err(InvalidData::malformed("commitment", detail))
}

/// Finds an invalid signature of the owner, or a committed body with an invalid encoding or signature.
fn verify_signatures_singly(batch: &CommitmentBatch, eras: &EraTable) -> Result<(), Fault> {
    let to_unsigned_garbage = |error| Fault::Unproven(IncidentKind::UnsignedGarbage, error);
    eras.verify_signature(&batch.commitment).map_err(to_unsigned_garbage)?;
    let digests = BTreeSet::from_iter(&batch.commitment.body.update_digests);
    let invalid_body = batch.bodies.iter().find(|body| {
        digests.contains(&UpdateDigest::compute(body))
            && UpdateView::parse(body)
                .and_then(|view| view.to_signature_check(eras.ledger_id()).verify())
                .is_err()
    });
    let Some(body) = invalid_body else { return Ok(()) };
    let evidence =
        Evidence::InvalidUpdate { commitment: batch.commitment.clone(), body: body.clone() };
    Err(evidence.verify(eras).map_or_else(to_unsigned_garbage, Fault::Proven))
}

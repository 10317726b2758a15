//! `swallow_updates` and `false_receipt`: false replies to clients.

use std::time::Duration;

use quorumsync_client::api::{Base64, SubmitReply, SubmitResult};
use quorumsync_types::{
    CheckpointHeader, CheckpointProof, ChunkSlice, Cut, InclusionProof, Manifest, Outcome, Update,
    compute_chunk_list_root, compute_outcomes_root, describe_chunks, pack_chunks,
};
use rand::prelude::*;

use super::forgery::forge_certificate;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, FalseReply};
use crate::byzantine::context::Context;

/// As long as an honest authority waits for a receipt. A prompt reply would let the client move on.
const ACCEPTANCE_DELAY: Duration = Duration::from_secs(10);
/// Just before the client resends, so that the false receipt is the first that it sees.
const RECEIPT_DELAY: Duration = Duration::from_millis(900);

pub fn accept_and_drop_updates(
    context: &mut Context,
    updates: &[Update],
    delay: Duration,
) -> FalseReply {
    context.count_actions(ActionKind::DroppedUpdates, updates.len());
    let reply = SubmitReply {
        ledger_id: context.ledger.eras.ledger_id(),
        results: updates.iter().map(|update| SubmitResult::Accepted { id: update.id() }).collect(),
        proofs: Vec::new(),
    };
    FalseReply { reply, delay }
}

pub struct FalseAcceptance;

impl Attack for FalseAcceptance {
    fn intercept_submission(
        &mut self,
        context: &mut Context,
        updates: &[Update],
    ) -> Option<FalseReply> {
        Some(accept_and_drop_updates(context, updates, ACCEPTANCE_DELAY))
    }
}

pub struct FalseReceipts;

impl Attack for FalseReceipts {
    fn intercept_submission(
        &mut self,
        context: &mut Context,
        updates: &[Update],
    ) -> Option<FalseReply> {
        let proof = forge_inclusion_proof(context, updates)?;
        let checkpoint = proof.checkpoint.certificate.header.number;
        let mut false_reply = accept_and_drop_updates(context, updates, RECEIPT_DELAY);
        false_reply.reply.proofs.push(Base64::from_value(&proof));
        false_reply.reply.results = (updates.iter().map(Update::id))
            .map(|id| SubmitResult::Saved { id, checkpoint, outcome: Outcome::Applied })
            .collect();
        Some(false_reply)
    }
}

/// Proves `updates` in an invented checkpoint. Exactly one link of the proof is false: the
/// certificate, or else the match between a real certificate and the content.
fn forge_inclusion_proof(context: &mut Context, updates: &[Update]) -> Option<InclusionProof> {
    let chunks = pack_chunks(updates);
    let (descriptors, outcomes) = (describe_chunks(&chunks), vec![Outcome::Applied; updates.len()]);
    let header = CheckpointHeader {
        number: context.stored_through.next(),
        timestamp_ms: context.now.unix_ms,
        update_count: updates.len() as u32,
        chunk_list_root: compute_chunk_list_root(&descriptors),
        outcomes_root: compute_outcomes_root(&outcomes),
        ..context.ledger.genesis.to_header()
    };
    let real_certificate = context.latest_window.as_ref().map(|window| window.certificate.clone());
    let (ancestors, certificate) = match (real_certificate, context.rng.random_range(0..3)) {
        (Some(certificate), 0) => (Vec::new(), certificate),
        (Some(certificate), 1) => (vec![header], certificate),
        _ => (Vec::new(), forge_certificate(context, header)),
    };
    let manifest = Manifest { header, chunks: descriptors, cut: Cut::default() };
    let slices = (manifest.verify_chunks(chunks).ok()?.iter())
        .map(|chunk| ChunkSlice::build(chunk, (0..chunk.update_count() as u32).collect()))
        .collect();
    let checkpoint = CheckpointProof { ancestors, certificate };
    Some(InclusionProof::build(checkpoint, &manifest.chunks, &outcomes, slices))
}

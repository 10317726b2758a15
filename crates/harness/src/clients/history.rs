//! Copies the certified history from the honest nodes while they produce it.
//!
//! A checkpoint that the cluster later loses or replaces is then already in the record.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use quorumsync_client::NodeClient;
use quorumsync_client::api::CheckpointReply;
use quorumsync_types::{
    CheckpointNumber, CheckpointProof, Chunk, ChunkPosition, EraNumber, Manifest, UpdateView,
};
use rand::seq::IteratorRandom;
use rayon::prelude::*;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::Recorder;
use super::recorder::await_reply;
use crate::record::{CertifiedCheckpoint, SavedUpdate};

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// How long to try for one checkpoint after the load, before concluding that no node serves it.
const FINAL_FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// One download takes several round trips, which may exceed the time between checkpoints.
const PARALLEL_FETCH_COUNT: usize = 6;

pub async fn follow_history(recorder: Arc<Recorder>) {
    let mut checkpoints = (stream::iter(1..).map(CheckpointNumber))
        .map(|number| fetch_checkpoint(recorder.clone(), number))
        .buffered(PARALLEL_FETCH_COUNT);
    while let Some(checkpoint) = checkpoints.next().await {
        recorder.history.lock().push(checkpoint);
    }
}

/// Waits until [`follow_history`] has reached `target`, or has stopped making progress.
pub async fn wait_for_history(recorder: &Recorder, target: CheckpointNumber) {
    let mut progress = (CheckpointNumber::GENESIS, Instant::now());
    while progress.0 < target && progress.1.elapsed() < FINAL_FETCH_TIMEOUT {
        tokio::time::sleep(RETRY_DELAY).await;
        let last = recorder.history.lock().len() as u64;
        if last > progress.0.0 {
            progress = (CheckpointNumber(last), Instant::now());
        }
    }
}

async fn fetch_checkpoint(
    recorder: Arc<Recorder>,
    number: CheckpointNumber,
) -> CertifiedCheckpoint {
    loop {
        let source = (recorder.latest_statuses.lock().iter())
            .filter(|(_, status)| status.stored_through >= number)
            .filter(|(_, status)| {
                status.sync.oldest_checkpoint.is_none_or(|oldest| oldest <= number)
            })
            .choose(&mut rand::rng())
            .map(|(node, _)| &recorder.nodes[node]);
        if let Some(source) = source
            && let Some((reply, chunks)) = download_checkpoint(source, number).await
            && (recorder.ledger.eras.get_current().number() == recorder.scenario.get_last_era()
                || await_reply(source.update_eras(&recorder.ledger.eras)).await.is_some())
        {
            let decoding = spawn_blocking(move || decode_checkpoint(&recorder, reply, chunks));
            return decoding.await.expect("decoding does not panic");
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn download_checkpoint(
    source: &NodeClient,
    checkpoint: CheckpointNumber,
) -> Option<(CheckpointReply, Vec<Bytes>)> {
    let reply = await_reply(source.get_checkpoint(checkpoint)).await?;
    let mut downloads = stream::iter(0..reply.chunks.len() as u32)
        .map(|index| await_reply(source.get_chunk(ChunkPosition { checkpoint, index })))
        .buffered(PARALLEL_FETCH_COUNT);
    let mut chunks = Vec::new();
    while let Some(chunk) = downloads.next().await {
        chunks.push(chunk?);
    }
    Some((reply, chunks))
}

/// The source is honest, so whatever fails to verify is recorded for the checker, not retried.
fn decode_checkpoint(
    recorder: &Recorder,
    reply: CheckpointReply,
    chunks: Vec<Bytes>,
) -> CertifiedCheckpoint {
    let (certifying_era, signer_count) = count_signers(&reply, recorder);
    let cut = reply.cut.decode_value().unwrap_or_default();
    let manifest = Manifest { header: reply.header, chunks: reply.chunks, cut };
    let chunks: Vec<_> = chunks.into_iter().flat_map(Chunk::parse).collect();
    let views: Vec<_> = chunks.iter().flat_map(Chunk::bodies).flat_map(UpdateView::parse).collect();
    CertifiedCheckpoint {
        header: manifest.header,
        certifying_era,
        signer_count,
        next_era: manifest.cut.closure.as_ref().map(|closure| closure.get_next().clone()),
        matches_roots: manifest.check_roots().is_ok()
            && manifest.verify_chunks(chunks.clone()).is_ok()
            && views.len() == manifest.header.update_count as usize,
        cut_entries: manifest.cut.entries,
        update_byte_count: views.iter().map(|view| view.as_bytes().len()).sum(),
        updates: views
            .par_iter()
            .with_min_len(256)
            .map(|view| decode_update(recorder, view))
            .collect(),
    }
}

/// Returns the certificate's era, and counts the signatures of the members that the scenario gives it.
/// The product's quorum rule is under test.
fn count_signers(reply: &CheckpointReply, recorder: &Recorder) -> (EraNumber, usize) {
    let Ok(CheckpointProof { ancestors: mut headers, certificate }) = reply.proof.decode_value()
    else {
        return Default::default();
    };
    headers.push(certificate.header);
    let is_linked = headers[0] == reply.header
        && headers.windows(2).all(|pair| pair[0].compute_digest() == pair[1].parent_digest);
    let (era, eras) = (certificate.header.era, &recorder.ledger.eras);
    let members = recorder.scenario.list_members(era);
    let votes = certificate.votes().filter(|vote| is_linked && members.contains(&vote.signer.0));
    let valid_votes = votes.filter(|vote| eras.verify_signature(vote).is_ok());
    (era, valid_votes.map(|vote| vote.signer).collect::<std::collections::BTreeSet<_>>().len())
}

fn decode_update(recorder: &Recorder, view: &UpdateView) -> SavedUpdate {
    let ledger = &recorder.ledger;
    let has_genesis_key = *view.signer == ledger.get_account_key(view.id.payer).public_key();
    SavedUpdate {
        later_signer: (!has_genesis_key).then(|| Box::new(*view.signer)),
        id: view.id,
        digest: view.compute_digest(),
        operation: view.operation,
        is_valid_flood: (recorder.scenario.load.accounts..ledger.genesis.account_count)
            .contains(&view.id.payer.0)
            && has_genesis_key
            && view.to_signature_check(ledger.eras.ledger_id()).verify().is_ok(),
    }
}

//! Constructors and accessors of messages that several attacks need.

use std::sync::Arc;

use bytes::Bytes;
use quorumsync_ordering::{VoteBody, sign_vote};
use quorumsync_types::{
    AccountId, AuthorityMessage, Certificate, CheckpointHeader, CheckpointNumber, Commitment,
    CommitmentBatch, Cut, DataRequest, Holdings, MIN_UPDATE_BYTES, Manifest, ManifestWindow,
    Message, Operation, PollReply, SyncMessage, UpdateDigest, UpdateId, UpdateView,
};
use rand::prelude::*;

use crate::byzantine::context::Context;

/// Short, so that a commitment that is never ordered soon stops counting against its owner's cap.
const TRANSFER_TTL_MS: u64 = 15_000;

/// A new, valid transfer of `size` bytes between two of the node's own accounts.
pub fn create_transfer(context: &mut Context, size: usize) -> Bytes {
    let Context { rng, flood_accounts, ledger, now, .. } = context;
    let [payer, payee] = [(); 2].map(|()| AccountId(rng.random_range(flood_accounts.clone())));
    let id = UpdateId { expires_at_ms: now.unix_ms + TRANSFER_TTL_MS, payer, nonce: rng.random() };
    let mut memo = vec![0; size - MIN_UPDATE_BYTES];
    rng.fill_bytes(&mut memo);
    ledger.sign_update(id, Operation::Transfer { payee, amount: 1 }, &memo).bytes().clone()
}

/// Signs a commitment to `bodies` at `(incarnation, sequence)`. `None` on a mirror.
pub fn create_commitment(
    context: &Context,
    (incarnation, sequence): (u64, u64),
    bodies: Vec<Bytes>,
) -> Option<Message> {
    let views = bodies.iter().flat_map(|body| UpdateView::parse(body));
    let commitment = Commitment {
        incarnation,
        sequence,
        update_digests: bodies.iter().map(|body| UpdateDigest::compute(body)).collect(),
        byte_count: bodies.iter().map(|body| body.len() as u32).sum(),
        expires_at_ms: views.map(|view| view.id.expires_at_ms).max()?,
    };
    let commitment = context.ledger.sign_as_authority(context.node.as_authority()?, commitment);
    let batch = Arc::new(CommitmentBatch { commitment, bodies });
    Some(Message::Authority(AuthorityMessage::Commitment(batch)))
}

pub fn create_vote(context: &Context, body: VoteBody) -> Option<Message> {
    sign_vote(context.ledger.eras.get_committee(), context.identity.key(), body)
        .map(Message::Consensus)
}

/// The colluders' signatures on `header`: alone, repeated up to the quorum, or padded to it with
/// signatures that are attributed to honest authorities.
pub fn forge_certificate(context: &mut Context, header: CheckpointHeader) -> Certificate {
    let (ledger, quorum) = (&context.ledger, context.ledger.eras.get_committee().quorum());
    let mut signatures: Vec<_> = (context.list_byzantine_authorities())
        .map(|signer| (signer, ledger.sign_as_authority(signer, header.to_vote()).signature))
        .collect();
    match context.rng.random_range(0..3) {
        0 => signatures = signatures.repeat(quorum),
        1 => {
            let signature = context.identity.sign(&header.to_vote());
            let signers = context.honest_authorities.iter().filter_map(|node| node.as_authority());
            signatures.extend(signers.map(|signer| (signer, signature)));
        }
        _ => {}
    }
    signatures.truncate(quorum);
    signatures.sort();
    Certificate { header, signatures }
}

/// An empty checkpoint `number` that is consistent in everything but its signatures.
pub fn forge_window(context: &mut Context, number: CheckpointNumber) -> Message {
    let parent = (context.latest_window.as_ref())
        .map_or_else(|| context.ledger.genesis.to_header(), |window| window.certificate.header);
    let (cut, empty) = (Cut { number, ..Cut::default() }, context.ledger.genesis.to_header());
    let header = CheckpointHeader {
        number,
        parent_digest: parent.compute_digest(),
        cut_digest: cut.compute_digest(),
        timestamp_ms: parent.timestamp_ms + 1,
        update_count: 0,
        chunk_list_root: empty.chunk_list_root,
        outcomes_root: empty.outcomes_root,
        ..parent
    };
    let manifests = vec![Manifest { header, chunks: Vec::new(), cut }];
    let certificate = forge_certificate(context, header);
    Message::Sync(SyncMessage::Window(Box::new(ManifestWindow { manifests, certificate })))
}

pub fn get_holdings_mut(message: &mut Message) -> Option<&mut Holdings> {
    match message {
        Message::Sync(
            SyncMessage::Holdings(holdings) | SyncMessage::PollReply(PollReply { holdings, .. }),
        ) => Some(holdings),
        _ => None,
    }
}

pub fn get_requested_checkpoint(request: &DataRequest) -> Option<CheckpointNumber> {
    match *request {
        DataRequest::Chunk(position) => Some(position.checkpoint),
        DataRequest::Window { first: checkpoint, .. }
        | DataRequest::Sketch { checkpoint, .. }
        | DataRequest::Updates { checkpoint, .. } => Some(checkpoint),
        _ => None,
    }
}

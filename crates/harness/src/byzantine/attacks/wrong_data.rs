//! `wrong_bytes`, `omit_updates` and `unsigned_garbage`.
//!
//! Altered data stays well-formed, so that only a check against the certified digest rejects it.

use std::sync::Arc;

use bytes::Bytes;
use quorumsync_types::{
    AuthorityMessage, Chunk, ChunkDigest, ChunkReply, Credential, DataClaim, DataRequest,
    FeedFrame, MIN_UPDATE_BYTES, ManifestWindow, Message, NodeId, Signed, SignedClaim, SyncMessage,
    Update, UpdateDigest, UpdatesReply, pack_chunks,
};
use rand::prelude::*;

use super::forgery::{create_commitment, create_transfer, forge_window};
use super::sketches::withhold_frame;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;
use crate::scenario::BehaviorWindow;

/// The offset of a transfer's amount in its encoding.
pub(super) const AMOUNT_OFFSET: usize = 65;

/// One invalid update makes a receiver verify the valid ones before it twice.
const INVALID_COMMITMENT_UPDATE_COUNT: u64 = 8;

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Alteration {
    SignedChange,
    SignedOmission,
    UnsignedChange,
}

pub struct WrongData {
    alteration: Alteration,
    /// A commitment to an invalid update gets the node banned everywhere, so the first waits until
    /// the node is proven faulty anyway, or until this time.
    window_midpoint_s: f64,
    next_invalid_commitment_s: f64,
}

impl WrongData {
    pub fn new(alteration: Alteration, window: &BehaviorWindow) -> Self {
        Self {
            alteration,
            window_midpoint_s: window.from_s.midpoint(window.until_s),
            next_invalid_commitment_s: window.from_s,
        }
    }

    fn is_signed(&self) -> bool {
        self.alteration != Alteration::UnsignedChange
    }

    /// Omits one update, or changes its amount.
    fn alter_bodies(&self, context: &mut Context, bodies: &mut Vec<Bytes>) -> Option<()> {
        let index = (0..bodies.len()).choose(&mut context.rng)?;
        let mut body = bodies.remove(index).to_vec();
        if self.alteration != Alteration::SignedOmission {
            *body.get_mut(AMOUNT_OFFSET)? ^= 1;
            bodies.insert(index, body.into());
        }
        Some(())
    }

    /// Signs `actual`. Unsigned data keeps the claim of the right data, or gets a claim that is
    /// attributed to an honest authority.
    fn replace_claim(&self, context: &mut Context, claim: &mut SignedClaim, actual: DataClaim) {
        let signed = SignedClaim::new(actual, &context.identity);
        if self.is_signed() {
            *claim = signed;
        } else if let Some(&NodeId::Authority(index)) =
            context.honest_authorities.choose(&mut context.rng)
            && context.rng.random()
        {
            *claim = SignedClaim { server: Credential::Authority(index), ..signed };
        }
    }

    fn alter_chunk(&self, context: &mut Context, reply: &mut ChunkReply) -> Option<ActionKind> {
        let chunk = Chunk::parse(context.codec.decode_unsized_chunk(&reply.bytes).ok()?).ok()?;
        let mut bodies = chunk.bodies().map(|body| chunk.bytes().slice_ref(body)).collect();
        self.alter_bodies(context, &mut bodies)?;
        let bytes = pack_chunks(&bodies).first().map(Chunk::bytes).cloned().unwrap_or_default();
        reply.bytes = context.codec.encode_chunk(&bytes);
        let claim = create_chunk_claim(reply, ChunkDigest::compute(&bytes));
        self.replace_claim(context, &mut reply.claim, claim);
        Some(ActionKind::AlteredChunks)
    }

    fn alter_claimed_bodies(
        &self,
        context: &mut Context,
        bodies: &mut Vec<Bytes>,
        claim: &mut SignedClaim,
    ) -> Option<ActionKind> {
        let digests: Vec<_> = bodies.iter().map(|body| UpdateDigest::compute(body)).collect();
        self.alter_bodies(context, bodies)?;
        self.replace_claim(context, claim, DataClaim::for_received_updates(&digests, bodies));
        Some(ActionKind::AlteredBodies)
    }

    /// Nobody asks a proven offender for data, so it replies without a request.
    fn push_incomplete_reply(&self, context: &mut Context) {
        let digests = [UpdateDigest(context.rng.random())];
        let claim = SignedClaim::new(
            DataClaim::for_received_updates(&digests, &[] as &[Bytes]),
            &context.identity,
        );
        let reply = UpdatesReply { checkpoint: context.stored_through, claim, bodies: Vec::new() };
        let recipients =
            Vec::from_iter(context.honest_peers.iter().copied().choose(&mut context.rng));
        context.count_actions(ActionKind::UnsolicitedReplies, recipients.len());
        context.inject_message(recipients, Message::Sync(SyncMessage::Updates(Box::new(reply))));
    }

    /// A relay cannot sign a frame, so in the signed variants it withholds frames instead.
    fn alter_frame(
        &self,
        context: &mut Context,
        frame: &mut Signed<FeedFrame>,
    ) -> Option<ActionKind> {
        let batch = frame.body.batches.choose_mut(&mut context.rng)?;
        let mut bodies = batch.updates.iter().map(|update| update.bytes().clone()).collect();
        self.alter_bodies(context, &mut bodies)?;
        batch.updates = bodies.into_iter().flat_map(Update::parse).collect();
        if self.is_signed() {
            frame.signature = context.identity.sign(&frame.body);
        }
        Some(ActionKind::AlteredFrames)
    }

    fn alter_message(&self, context: &mut Context, message: &mut Message) -> Option<ActionKind> {
        match message {
            Message::Sync(SyncMessage::Chunk(reply)) => self.alter_chunk(context, reply),
            Message::Sync(SyncMessage::Updates(reply)) => {
                self.alter_claimed_bodies(context, &mut reply.bodies, &mut reply.claim)
            }
            Message::Authority(AuthorityMessage::PulledCommitment { batch, claim }) => {
                self.alter_claimed_bodies(context, &mut Arc::make_mut(batch).bodies, claim)
            }
            Message::Sync(SyncMessage::Feed(frame)) => {
                self.alter_frame(context, Arc::make_mut(frame))
            }
            Message::Sync(SyncMessage::Frames { frames, .. })
                if context.node.is_authority() || !self.is_signed() =>
            {
                self.alter_frame(context, Arc::make_mut(frames.first_mut()?))
            }
            // The messages below carry no signature of their sender over the data.
            _ if self.is_signed() => None,
            Message::Authority(AuthorityMessage::Commitment(batch)) => {
                self.alter_bodies(context, &mut Arc::make_mut(batch).bodies)?;
                Some(ActionKind::AlteredBodies)
            }
            Message::Sync(SyncMessage::Window(window)) => alter_window(context, window),
            Message::Sync(SyncMessage::Refusal(DataRequest::Window { first, .. })) => {
                *message = forge_window(context, *first);
                Some(ActionKind::ForgedCertificates)
            }
            _ => None,
        }
    }
}

fn alter_window(context: &mut Context, window: &mut ManifestWindow) -> Option<ActionKind> {
    let manifest = window.manifests.choose_mut(&mut context.rng)?;
    match (manifest.chunks.first_mut(), context.rng.random_range(0..3)) {
        (Some(descriptor), 0) => descriptor.byte_count = u32::MAX,
        (_, 1) => manifest.cut.timestamp_ms += 1,
        _ => manifest.header.cumulative_byte_count = u64::MAX,
    }
    Some(ActionKind::AlteredWindows)
}

impl Attack for WrongData {
    fn forge_outbound(
        &mut self,
        context: &mut Context,
        outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        if self.is_signed()
            && !context.node.is_authority()
            && let Message::Sync(SyncMessage::Feed(_)) = outgoing.message
        {
            return withhold_frame(context);
        }
        let mut forgery = outgoing.clone();
        let kind = self.alter_message(context, &mut forgery.message)?;
        context.count_actions(kind, outgoing.recipients.len());
        forgery.is_provable_offence = self.is_signed();
        Some(vec![forgery])
    }

    fn inject_messages(&mut self, context: &mut Context, _: f64) {
        if self.alteration == Alteration::SignedOmission && context.is_proven_faulty {
            self.push_incomplete_reply(context);
        }
        if self.alteration != Alteration::SignedChange
            || !context.node.is_authority()
            || (!context.is_proven_faulty && context.time_s < self.window_midpoint_s)
            || context.time_s < self.next_invalid_commitment_s
        {
            return;
        }
        self.next_invalid_commitment_s = context.time_s + 1.0;
        let update_count =
            INVALID_COMMITMENT_UPDATE_COUNT.min(context.ledger.genesis.parameters.stream_rate);
        let mut bodies =
            (0..update_count).map(|_| create_transfer(context, MIN_UPDATE_BYTES)).collect();
        self.alter_bodies(context, &mut bodies);
        let position = context.rng.random();
        if let Some(message) = create_commitment(context, position, bodies) {
            context.count_actions(ActionKind::InvalidCommitments, 1);
            // It is no provable offence, since a receiver drops it unchecked at the owner's cap.
            context.inject_message(context.honest_authorities.clone(), message);
        }
    }
}

/// Returns the claim of `reply` with another `digest`.
pub(super) fn create_chunk_claim(reply: &ChunkReply, digest: ChunkDigest) -> DataClaim {
    match reply.claim.claim {
        DataClaim::ListedChunk { position, chunk_list_root, .. } => {
            DataClaim::ListedChunk { position, digest, chunk_list_root }
        }
        _ => DataClaim::Chunk { position: reply.position, digest },
    }
}

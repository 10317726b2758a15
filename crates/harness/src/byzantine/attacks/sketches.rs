//! `bad_sketch`: a lossy feed makes peers ask for sketches, and no sketch is right.
//! `junk_feed`: a root signs updates that their commitments do not list.
//! `junk_sketches`: a root's feed lacks a few updates, and its sketches differ by more than they can hold.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use quorumsync_iblt::{CellCount, HashKey, Sketch};
use quorumsync_sync::{RECENT_CHECKPOINT_COUNT, derive_sketch_key};
use quorumsync_types::{
    CheckpointNumber, CommitmentDigest, FeedFrame, MAX_UPDATE_BYTES, Message, NodeId, SyncMessage,
    Update, UpdateDigest, testing::create_feed_batch,
};
use rand::prelude::*;

use super::forgery::create_transfer;
use super::wrong_data::AMOUNT_OFFSET;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

/// Bounds the updates that are remembered from frames whose commitments are not ordered yet.
const MAX_TAGGED_UPDATES: usize = 1024;

/// Invalidates most of a child's guesses, yet delivers enough that the child keeps its parent.
pub fn withhold_frame(context: &mut Context) -> Option<Vec<Outgoing>> {
    context.rng.random_ratio(1, 5).then(|| {
        context.count_actions(ActionKind::DroppedMessages, 1);
        Vec::new()
    })
}

/// Holds the number of junk updates per real one.
pub struct JunkFeed(pub f64);

impl Attack for JunkFeed {
    fn forge_outbound(
        &mut self,
        context: &mut Context,
        outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        let Message::Sync(SyncMessage::Feed(frame)) = &outgoing.message else { return None };
        // A root gives colluders true data, so a colluding relay forges the frame with the root's key.
        let root = frame.signer;
        let mut frame = (!context.is_honest(root.into())).then(|| frame.body.clone())?;
        for batch in &mut frame.batches {
            let junk_count = (batch.updates.len() as f64 * self.0).ceil() as usize;
            let create_junk = |update: &Update| {
                let mut body = update.bytes().to_vec();
                context.rng.fill_bytes(&mut body[AMOUNT_OFFSET..][..size_of::<u64>()]);
                Update::parse(body.into())
            };
            batch.updates =
                batch.updates.iter().cycle().take(junk_count).flat_map(create_junk).collect();
        }
        let frame = context.ledger.sign_as_authority(root, frame);
        context.count_actions(ActionKind::AlteredFrames, outgoing.recipients.len());
        let forgery = outgoing.with_message(Message::Sync(SyncMessage::Feed(Arc::new(frame))));
        // A relay signs nothing itself, so a proof of its forgery names the root.
        Some(vec![Outgoing { is_provable_offence: context.node == root.into(), ..forgery }])
    }

    /// No mirror subscribes to a proven offender, so it pushes junk to those that did not.
    fn inject_messages(&mut self, context: &mut Context, _: f64) {
        let Some(root) = context.node.as_authority().filter(|_| context.is_proven_faulty) else {
            return;
        };
        let updates =
            Update::parse(create_transfer(context, MAX_UPDATE_BYTES)).into_iter().collect();
        let batches = vec![create_feed_batch(context.rng.random(), updates)];
        let frame = Arc::new(context.ledger.sign_as_authority(root, FeedFrame { batches }));
        let mirrors: Vec<_> =
            context.honest_peers.iter().copied().filter(|peer| !peer.is_authority()).collect();
        context.count_actions(ActionKind::UnsolicitedFrames, mirrors.len());
        context.inject_message(mirrors, Message::Sync(SyncMessage::Feed(frame)));
    }
}

/// An extra update and a missing one cancel in the certified count, so a mirror cannot see in advance
/// that its sketch is too small.
pub struct JunkSketches {
    /// The differences that each sketch gains, as a multiple of the largest sketch's 10,000.
    pub rate_multiple: f64,
}

impl Attack for JunkSketches {
    fn forge_outbound(
        &mut self,
        context: &mut Context,
        outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        let message = match outgoing.message {
            Message::Sync(SyncMessage::Feed(ref frame)) if context.node == frame.signer.into() => {
                let mut body = frame.body.clone();
                // A mirror whose guess is exact requests no sketch.
                let batch = body.batches.iter_mut().find(|batch| batch.updates.len() > 1)?;
                batch.omit_first_update();
                context.count_actions(ActionKind::AlteredFrames, outgoing.recipients.len());
                SyncMessage::Feed(Arc::new(context.ledger.sign_as_authority(frame.signer, body)))
            }
            Message::Sync(SyncMessage::Sketch { checkpoint, ref cells }) => {
                let mut sketch = Sketch::from_bytes(HashKey::default(), cells).ok()?;
                for _ in 0..(self.rate_multiple * 10_000.0 / 2.0) as usize {
                    sketch.insert(&context.rng.random());
                    sketch.remove(&context.rng.random());
                }
                context.count_actions(ActionKind::AlteredSketches, 1);
                SyncMessage::Sketch { checkpoint, cells: sketch.to_bytes().into() }
            }
            _ => return None,
        };
        Some(vec![outgoing.with_message(Message::Sync(message))])
    }
}

#[derive(Default)]
pub struct BadSketches {
    /// One update of each recent commitment in the feed, newest first.
    tagged_updates: VecDeque<(CommitmentDigest, UpdateDigest)>,
    /// For recent checkpoints: the hash key of their sketches, and one of their updates.
    checkpoints: BTreeMap<CheckpointNumber, (HashKey, UpdateDigest)>,
}

impl BadSketches {
    fn alter_sketch(
        &self,
        context: &mut Context,
        checkpoint: CheckpointNumber,
        cells: &[u8],
    ) -> Option<Bytes> {
        let rng = &mut context.rng;
        let (key, member) = self.checkpoints.get(&checkpoint).copied().unwrap_or_default();
        let mut sketch = Sketch::from_bytes(key, cells).ok()?;
        sketch.insert(&rng.random());
        let mut altered = cells.to_vec();
        match rng.random_range(0..5) {
            0 => altered.truncate(rng.random_range(0..cells.len())),
            1 => rng.fill_bytes(&mut altered),
            // An element in only half of its cells: peeling it fills the other half, endlessly.
            2 => altered[..cells.len() / 2].copy_from_slice(&sketch.to_bytes()[..cells.len() / 2]),
            // It decodes and matches the certified count, but names an update that does not exist.
            _ => {
                sketch.remove(&member.0);
                altered = sketch.to_bytes();
            }
        }
        Some(altered.into())
    }
}

impl Attack for BadSketches {
    fn observe_message(&mut self, _: &mut Context, _: NodeId, message: &Message) {
        match message {
            Message::Sync(SyncMessage::Feed(frame)) => {
                for batch in &frame.body.batches {
                    if let Some(update) = batch.updates.first() {
                        self.tagged_updates.push_front((batch.commitment, update.compute_digest()));
                    }
                }
                self.tagged_updates.truncate(MAX_TAGGED_UPDATES);
            }
            Message::Sync(SyncMessage::Window(window))
                if let Some(manifest) = window.manifests.last() =>
            {
                let member = (self.tagged_updates.iter())
                    .find(|(tag, _)| manifest.cut.entries.iter().any(|entry| entry.digest == *tag))
                    .map_or_else(UpdateDigest::default, |&(_, digest)| digest);
                let header = &manifest.header;
                self.checkpoints.insert(header.number, (derive_sketch_key(header), member));
                if self.checkpoints.len() > 2 * RECENT_CHECKPOINT_COUNT as usize {
                    self.checkpoints.pop_first();
                }
            }
            _ => {}
        }
    }

    fn forge_outbound(
        &mut self,
        context: &mut Context,
        outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        match outgoing.message {
            Message::Sync(SyncMessage::Feed(_)) => withhold_frame(context),
            Message::Sync(SyncMessage::Sketch { checkpoint, ref cells }) => {
                let cells = self.alter_sketch(context, checkpoint, cells)?;
                context.count_actions(ActionKind::AlteredSketches, 1);
                Some(vec![
                    outgoing.with_message(Message::Sync(SyncMessage::Sketch { checkpoint, cells })),
                ])
            }
            _ => None,
        }
    }

    /// Races the replies of the peers that were really asked.
    fn inject_messages(&mut self, context: &mut Context, _: f64) {
        let mirrors = context.honest_peers.iter().filter(|peer| !peer.is_authority());
        let (checkpoint, empty) = (context.stored_through, vec![0; CellCount::MIN.byte_count()]);
        if let Some(&mirror) = mirrors.choose(&mut context.rng)
            && let Some(cells) = self.alter_sketch(context, checkpoint, &empty)
        {
            context.count_actions(ActionKind::UnsolicitedSketches, 1);
            context.inject_message(
                vec![mirror],
                Message::Sync(SyncMessage::Sketch { checkpoint, cells }),
            );
        }
    }
}

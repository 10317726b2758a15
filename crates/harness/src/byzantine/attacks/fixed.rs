//! Alterations with fixed parameters and no randomness, for tests that assert exact counts and times.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use quorumsync_types::{
    CheckpointNumber, ChunkDigest, DataClaim, DataRequest, Identity, Message, PollReply,
    SignedClaim, SyncMessage, Update, UpdateDigest, testing::TestLedger,
};

use super::sketches::JunkSketches;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

/// Selects the fault that an adversary applies from now on. Clones share it.
#[derive(Clone, Default)]
pub struct FaultSwitch(Arc<Mutex<Option<Fault>>>);

impl FaultSwitch {
    pub fn set_fault(&self, fault: Option<Fault>) {
        *self.0.lock().expect("no holder of the lock panics") = fault;
    }
}

impl Attack for FaultSwitch {
    fn filter_outbound(
        &mut self,
        context: &mut Context,
        mut outgoing: Outgoing,
    ) -> Option<Outgoing> {
        if let Some(fault) = *self.0.lock().expect("no holder of the lock panics") {
            if fault == Fault::JunkSketches {
                let forgeries =
                    JunkSketches { rate_multiple: 2.2 }.forge_outbound(context, &outgoing);
                return forgeries.map_or(Some(outgoing), |mut forgeries| forgeries.pop());
            }
            outgoing.delay +=
                fault.alter_message(&mut outgoing.message, &context.identity, &context.ledger)?;
        }
        Some(outgoing)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Silent,
    /// Delays every data reply.
    Drip(Duration),
    /// Reports this height in its holdings and probe replies.
    FalseHeight(u64),
    RefuseChunks,
    DelayAcks(Duration),
    DelayPollReplies(Duration),
    /// Advertises every future checkpoint, answers no poll and no request, and sends no feed.
    AdvertiseAndWithhold,
    /// Like `WrongBytes`, and delays each chunk.
    LateWrongBytes(Duration),
    /// Halves the checkpoint numbers of its feed markers, which so show an ever longer queue.
    FalseMarkers,
    /// Alters chunks and pulled updates, and signs them.
    WrongBytes,
    /// Alters chunks and pulled updates after signing them.
    UnsignedGarbage,
    BadSketch,
    /// Alters snapshot parts and outcomes.
    WrongSnapshot,
    RefuseSnapshotParts,
    DropFeed,
    /// Delays feed frames, markers and windows.
    DelayFeed(Duration),
    DropPayloadReplies,
    DropSketchOffers,
    /// Advertises no room for feed children.
    OfferNoFeed,
    /// Tells its feed children with each marker that it has no root, but relays the feed.
    HideFeedRoot,
    /// Answers a request for a window with one manifest, just within the timeout.
    TrickleManifests,
    /// Answers a request for a long window with 16 manifests, after this long.
    ShortenWindows(Duration),
    /// Sets the number in each window's certificate to zero, and sends it just within the timeout.
    WrongCertificateNumber,
    /// Like `Drip`, but also drops the feed and advertises each checkpoint before it exists.
    AdvertiseEarlyAndDrip(Duration),
    /// Alters feed frames after their root has signed them.
    ForgeFeed,
    /// As a root, replaces each update of the feed with this many uncertified ones.
    JunkFeed(u8),
    /// The behavior `junk_sketches`, as `scenarios/reconciliation-blowup.toml` sets it.
    JunkSketches,
}

impl Fault {
    /// Returns the message's additional delay, or `None` to drop it.
    fn alter_message(
        self,
        message: &mut Message,
        identity: &Identity,
        ledger: &TestLedger,
    ) -> Option<Duration> {
        match (self, message) {
            (Self::Silent, _) => return None,
            (Self::FalseHeight(number), Message::ProbeReply { height, .. }) => height.0 = number,
            (_, Message::Sync(message)) => {
                return self.alter_sync_message(message, identity, ledger);
            }
            _ => {}
        }
        Some(Duration::ZERO)
    }

    fn alter_sync_message(
        self,
        message: &mut SyncMessage,
        identity: &Identity,
        ledger: &TestLedger,
    ) -> Option<Duration> {
        use SyncMessage::{Chunk, Feed, Frames, Holdings, Sketch, Updates, Window};
        match (self, &mut *message) {
            (Self::DropFeed, Feed(_) | Frames { .. })
            | (Self::DropPayloadReplies, Chunk(_) | Updates(_) | Frames { .. })
            | (Self::DropSketchOffers, SyncMessage::SketchOffer(_)) => {
                return None;
            }
            (
                Self::OfferNoFeed,
                Holdings(holdings) | SyncMessage::PollReply(PollReply { holdings, .. }),
            ) => holdings.feed_offer = None,
            (Self::HideFeedRoot, SyncMessage::FeedMarker { position, .. }) => {
                position.depth = u8::MAX
            }
            (Self::DelayPollReplies(delay), SyncMessage::PollReply(_)) => return Some(delay),
            (
                Self::AdvertiseAndWithhold,
                Chunk(_) | Window(_) | Feed(_) | Frames { .. } | SyncMessage::Refusal(_),
            ) => return None,
            (
                Self::AdvertiseAndWithhold,
                Holdings(holdings) | SyncMessage::PollReply(PollReply { holdings, .. }),
            ) => {
                *message = Holdings(holdings.clone());
                return Self::FalseHeight(1 << 60).alter_sync_message(message, identity, ledger);
            }
            (Self::LateWrongBytes(delay), Chunk(_)) => {
                Self::WrongBytes.alter_sync_message(message, identity, ledger);
                return Some(delay);
            }
            (
                Self::DelayFeed(delay),
                Feed(_) | Frames { .. } | Window(_) | SyncMessage::FeedMarker { .. },
            ) => return Some(delay),
            (Self::FalseMarkers, SyncMessage::FeedMarker { position, .. }) => position.end.0 /= 2,
            (Self::DelayAcks(delay), SyncMessage::Ack { .. }) => return Some(delay),
            (Self::DelayAcks(_), Holdings(_) | SyncMessage::PollReply(_)) => return None,
            (Self::JunkFeed(multiple), Feed(frame)) => {
                let frame = Arc::make_mut(frame);
                for batch in &mut frame.body.batches {
                    let junk = (1..=multiple).flat_map(|mask| {
                        batch.updates.iter().map(move |update| alter_update(update, mask))
                    });
                    batch.updates = junk.collect();
                }
                frame.signature = identity.sign(&frame.body);
            }
            (Self::ForgeFeed, Feed(frame)) => Arc::make_mut(frame).body.batches.clear(),
            (
                Self::Drip(delay) | Self::AdvertiseEarlyAndDrip(delay),
                Chunk(_)
                | Window(_)
                | Sketch { .. }
                | Frames { .. }
                | Updates(_)
                | SyncMessage::SnapshotPart { .. },
            ) => {
                return Some(delay);
            }
            (
                Self::FalseHeight(number),
                Holdings(holdings) | SyncMessage::PollReply(PollReply { holdings, .. }),
            ) => {
                holdings.stored_through = CheckpointNumber(number);
                holdings.manifests_through = CheckpointNumber(number);
            }
            (Self::RefuseChunks, Chunk(reply)) => {
                *message = SyncMessage::Refusal(DataRequest::Chunk(reply.position))
            }
            (Self::WrongSnapshot, SyncMessage::SnapshotPart { bytes, .. }) => flip_last_bit(bytes),
            (Self::WrongSnapshot, SyncMessage::Outcomes { outcomes, .. }) => outcomes.reverse(),
            (Self::TrickleManifests, Window(window)) => {
                window.manifests.truncate(1);
                window.certificate = ledger.certify(window.manifests[0].header);
                return Some(Duration::from_millis(280));
            }
            (Self::ShortenWindows(delay), Window(window)) if window.manifests.len() > 16 => {
                window.manifests.truncate(16);
                window.certificate = ledger.certify(window.manifests[15].header);
                return Some(delay);
            }
            (Self::WrongCertificateNumber, Window(window)) => {
                window.certificate.header.number = CheckpointNumber::GENESIS;
                return Some(Duration::from_millis(280));
            }
            (Self::AdvertiseEarlyAndDrip(_), Feed(_)) => return None,
            (
                Self::AdvertiseEarlyAndDrip(_),
                Holdings(holdings) | SyncMessage::PollReply(PollReply { holdings, .. }),
            ) => {
                holdings.stored_through = holdings.stored_through.next();
                holdings.manifests_through = holdings.stored_through;
            }
            (
                Self::RefuseSnapshotParts,
                &mut SyncMessage::SnapshotPart { checkpoint, part, .. },
            ) => *message = SyncMessage::Refusal(DataRequest::SnapshotPart { checkpoint, part }),
            (Self::BadSketch, Sketch { cells, .. }) => flip_last_bit(cells),
            (Self::UnsignedGarbage, Chunk(reply)) => flip_last_bit(&mut reply.bytes),
            (Self::UnsignedGarbage, Updates(reply)) => flip_last_bit(&mut reply.bodies[0]),
            (Self::WrongBytes, Chunk(reply)) => {
                flip_last_bit(&mut reply.bytes);
                let digest = ChunkDigest::compute(&reply.bytes);
                reply.claim = SignedClaim::new(
                    super::wrong_data::create_chunk_claim(reply, digest),
                    identity,
                );
            }
            (Self::WrongBytes, Updates(reply)) => {
                let digests: Vec<_> =
                    reply.bodies.iter().map(|body| UpdateDigest::compute(body)).collect();
                flip_last_bit(&mut reply.bodies[0]);
                reply.claim = SignedClaim::new(
                    DataClaim::for_received_updates(&digests, &reply.bodies),
                    identity,
                );
            }
            _ => {}
        }
        Some(Duration::ZERO)
    }
}

fn flip_last_bit(bytes: &mut Bytes) {
    let mut altered = bytes.to_vec();
    *altered.last_mut().unwrap() ^= 1;
    *bytes = altered.into();
}

fn alter_update(update: &Update, mask: u8) -> Update {
    let mut altered = update.bytes().to_vec();
    *altered.last_mut().unwrap() ^= mask;
    Update::parse(altered.into()).unwrap()
}

//! Turns messages into frames and back, in the encoding that each connection's peer can decode.
//!
//! A frame may omit signer keys that are in genesis. Only a peer that has announced on a connection
//! that it holds those keys gets such a frame there, so no other part of a node needs to know.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumsync_types::{FeedFrame, InvalidData, Message, Signed, SyncMessage, decode};
use quorumsync_wire::{Codec, PackedHeader, chunk_needs_genesis_keys};

use crate::frame::Frame;

/// A relay forwards a feed frame within milliseconds. A later replay packs it again.
const MAX_RECENT_FRAME_BYTES: usize = 8 << 20;
const MAX_RECENT_FRAME_COUNT: usize = 512;
const MAX_RECENT_FRAME_AGE: Duration = Duration::from_millis(300);

pub(crate) struct MessagePacker {
    pub codec: Codec,
    recent_frames: Mutex<RecentFrames>,
}

impl MessagePacker {
    pub fn new(codec: Codec) -> Self {
        Self { codec, recent_frames: Mutex::default() }
    }

    pub fn create_frame(&self, message: Message) -> Frame {
        let received = match &message {
            Message::Sync(SyncMessage::Feed(feed)) => self.recent_frames.lock().find_bytes(feed),
            _ => None,
        };
        encode_frame(&self.codec, message, received)
    }

    /// Returns a frame of `message` for a peer without the genesis keys.
    pub fn create_self_contained_frame(&self, message: &Message) -> Frame {
        let (codec, mut message) = (self.codec.without_genesis_keys(), message.clone());
        if let Message::Sync(SyncMessage::Chunk(reply)) = &mut message
            && let Ok(chunk) = self.codec.decode_unsized_chunk(&reply.bytes)
        {
            reply.bytes = codec.encode_chunk(&chunk);
        }
        encode_frame(&codec, message, None)
    }

    /// Fails if the plain encoding exceeds `max_byte_count`.
    pub fn unpack_message(
        &self,
        packed: Bytes,
        max_byte_count: usize,
    ) -> Result<Message, InvalidData> {
        let message = decode(&self.codec.unpack_message(&packed, max_byte_count)?)?;
        if let Message::Sync(SyncMessage::Feed(feed)) = &message {
            self.recent_frames.lock().add_frame(feed, packed);
        }
        Ok(message)
    }
}

/// `received` is the body of the frame in which `message` arrived.
fn encode_frame(codec: &Codec, message: Message, received: Option<Bytes>) -> Frame {
    let (frame, needs_genesis_keys) = if let Some(payload) = message.get_payload() {
        (Frame::encode_with_payload(&message, payload.clone()), chunk_needs_genesis_keys(payload))
    } else {
        let body = received.unwrap_or_else(|| codec.encode_message(&message).into());
        let header = PackedHeader::parse(&body);
        let byte_count = header.map_or(body.len(), |header| header.byte_count);
        (Frame::from_body(body, byte_count), header.is_some_and(|header| header.needs_genesis_keys))
    };
    Frame { source: needs_genesis_keys.then(|| Arc::new(message)), ..frame }
}

/// The packed bytes of the newest feed frames, so that a relay forwards them as they arrived. The weak
/// reference keeps a frame's address from being reused, and its content from being changed in place.
#[derive(Default)]
struct RecentFrames {
    frames: VecDeque<(Weak<Signed<FeedFrame>>, Bytes, Instant)>,
    byte_count: usize,
}

impl RecentFrames {
    fn add_frame(&mut self, frame: &Arc<Signed<FeedFrame>>, packed: Bytes) {
        self.byte_count += packed.len();
        let now = Instant::now();
        self.frames.push_front((Arc::downgrade(frame), packed, now + MAX_RECENT_FRAME_AGE));
        while (self.byte_count > MAX_RECENT_FRAME_BYTES
            || self.frames.len() > MAX_RECENT_FRAME_COUNT
            || self.frames.back().is_some_and(|&(_, _, expires_at)| expires_at <= now))
            && let Some((_, oldest, _)) = self.frames.pop_back()
        {
            self.byte_count -= oldest.len();
        }
    }

    fn find_bytes(&self, frame: &Arc<Signed<FeedFrame>>) -> Option<Bytes> {
        let mut frames = self.frames.iter();
        frames.find(|(other, ..)| other.as_ptr() == Arc::as_ptr(frame)).map(|entry| entry.1.clone())
    }
}

//! Attacks of mirrors that stay within the protocol, and adapt to what they observe on the wire.
//! They assume nothing about their victims' timeouts or scheduling.

mod false_lag;
mod feed_slots;
mod minimum_upload;
mod peer_reports;

pub use false_lag::FalseLag;
pub use feed_slots::FeedSlots;
pub use minimum_upload::MinimumUpload;
use quorumsync_types::{ChunkPosition, DataRequest, Message, SyncMessage};

fn get_requested_chunk(message: &Message) -> Option<ChunkPosition> {
    match message {
        Message::Sync(
            SyncMessage::ChunkRequest(position)
            | SyncMessage::Request(DataRequest::Chunk(position)),
        ) => Some(*position),
        _ => None,
    }
}

/// The request that `message` answers without data.
fn get_declined_request(message: &Message) -> Option<&DataRequest> {
    match message {
        Message::Sync(SyncMessage::Refusal(request) | SyncMessage::Busy(request)) => Some(request),
        _ => None,
    }
}

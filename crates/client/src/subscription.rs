//! A checkpoint stream that outlives its connections.

use std::{fmt::Display, sync::Arc, time::Duration};

use bytes::BytesMut;
use quorumsync_types::{Committee, InvalidData, require_match};
use reqwest::Response;
use tokio_util::codec::{Decoder, LinesCodec};

use crate::{
    ClientError, NodeClient,
    api::{CheckpointUpdates, StreamEvent, StreamQuery},
};

const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// Bounds the memory that a mirror can make its client use.
const MAX_LINE_BYTES: usize = 256 << 20;

/// Yields every checkpoint from a given one on, once and in order, across restarts of the mirror.
#[derive(Debug)]
pub struct Subscription {
    mirror: NodeClient,
    committee: Arc<Committee>,
    /// `from` is the next checkpoint to yield.
    query: StreamQuery,
    connection: Option<Connection>,
}

#[derive(Debug)]
struct Connection {
    response: Response,
    buffer: BytesMut,
    codec: LinesCodec,
}

impl Subscription {
    /// With `query.proof`, each checkpoint's updates are verified before they are yielded.
    pub fn new(mirror: NodeClient, committee: Arc<Committee>, query: StreamQuery) -> Self {
        Self { mirror, committee, query, connection: None }
    }

    /// Waits for the next checkpoint, and reconnects for as long as the mirror is unreachable or
    /// behind. Dropping the future loses nothing, so the caller can add a timeout.
    pub async fn receive_checkpoint(&mut self) -> Result<CheckpointUpdates, ClientError> {
        loop {
            match self.read_checkpoint().await {
                Ok(checkpoint) => {
                    self.query.from += 1;
                    return Ok(checkpoint);
                }
                Err(error) => {
                    self.connection = None;
                    if !error.is_transient() {
                        return Err(error);
                    }
                    tokio::time::sleep(RECONNECT_DELAY).await;
                }
            }
        }
    }

    /// A line that the end of the connection truncates is discarded.
    async fn read_event(&mut self) -> Result<StreamEvent, ClientError> {
        let Connection { response, buffer, codec } = match &mut self.connection {
            Some(connection) => connection,
            none => none.insert(Connection {
                response: self.mirror.open_stream(&self.query).await?,
                buffer: BytesMut::new(),
                codec: LinesCodec::new_with_max_length(MAX_LINE_BYTES),
            }),
        };
        loop {
            match codec.decode(buffer).map_err(reject_event)? {
                Some(line) => return serde_json::from_str(&line).map_err(reject_event),
                None => buffer
                    .extend_from_slice(&response.chunk().await?.ok_or(ClientError::StreamClosed)?),
            }
        }
    }

    async fn read_checkpoint(&mut self) -> Result<CheckpointUpdates, ClientError> {
        let checkpoint = match self.read_event().await? {
            StreamEvent::Checkpoint(checkpoint) => checkpoint,
            StreamEvent::Error(error) => return Err(error.into()),
        };
        let number = checkpoint.context.checkpoint;
        self.committee.check_ledger_id(checkpoint.context.ledger_id)?;
        require_match(number.0 == self.query.from, "the stream's position", number)?;
        if self.query.proof {
            checkpoint.verify(&self.committee)?;
        }
        Ok(checkpoint)
    }
}

fn reject_event(cause: impl Display) -> ClientError {
    InvalidData::malformed("stream event", cause).into()
}

//! A checkpoint stream that outlives its connections.

use std::{sync::Arc, time::Duration};

use quorumsync_types::{Committee, InvalidData, require_match};
use reqwest::Response;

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
    connection: Option<LineReader>,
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

    async fn read_checkpoint(&mut self) -> Result<CheckpointUpdates, ClientError> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            none => none.insert(LineReader::new(self.mirror.open_stream(&self.query).await?)),
        };
        let event = serde_json::from_slice(&connection.read_line().await?);
        let checkpoint =
            match event.map_err(|error| InvalidData::malformed("stream event", error))? {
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

#[derive(Debug)]
struct LineReader {
    response: Response,
    partial_line: Vec<u8>,
    unscanned: bytes::Bytes,
}

impl LineReader {
    fn new(response: Response) -> Self {
        Self { response, partial_line: Vec::new(), unscanned: bytes::Bytes::new() }
    }

    async fn read_line(&mut self) -> Result<Vec<u8>, ClientError> {
        while self.partial_line.len() <= MAX_LINE_BYTES {
            let newline = self.unscanned.iter().position(|&byte| byte == b'\n');
            let length = newline.map_or(self.unscanned.len(), |index| index + 1);
            self.partial_line.extend_from_slice(&self.unscanned.split_to(length));
            if newline.is_some() {
                return Ok(std::mem::take(&mut self.partial_line));
            }
            self.unscanned = self.response.chunk().await?.ok_or(ClientError::StreamClosed)?;
        }
        Err(InvalidData::malformed("stream event", format!("longer than {MAX_LINE_BYTES} bytes"))
            .into())
    }
}

//! A checkpoint stream that outlives its connections.

use std::{collections::HashSet, fmt, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use quorumsync_types::{CheckpointNumber, EraTable, InvalidData, require_match};
use reqwest::Response;
use tokio::time::Instant;
use tokio_util::codec::{AnyDelimiterCodec, Decoder};

use crate::{
    ClientError, NodeClient,
    api::{
        AccountList, CheckpointUpdates, OperationRecord, StreamEvent, StreamQuery, UpdateRecord,
    },
    reply::ReplyLimits,
};

const RECONNECT_DELAY: Duration = Duration::from_millis(250);

/// Yields every checkpoint from a given one on, once and in order, across restarts of the mirror.
pub struct Subscription {
    /// Owns the read in progress, so that it outlives a caller's future. The mutex only makes it `Sync`.
    checkpoints: Mutex<BoxStream<'static, Result<CheckpointUpdates, ClientError>>>,
}

struct CheckpointReader {
    mirror: NodeClient,
    eras: Arc<EraTable>,
    /// `from` is the next checkpoint to yield.
    query: StreamQuery,
    connection: Option<Connection>,
}

struct Connection {
    response: Response,
    buffer: BytesMut,
    codec: AnyDelimiterCodec,
    /// The next line, once it is complete.
    line: Option<Bytes>,
    /// What that line's checkpoint needs, if the line exceeds [`ReplyLimits::PAGE`].
    certified_limits: Option<ReplyLimits>,
}

impl Subscription {
    /// With `query.proof`, each checkpoint is verified before it is yielded. That it lists every
    /// update is verified only without `query.accounts`.
    pub fn new(mirror: NodeClient, eras: Arc<EraTable>, query: StreamQuery) -> Self {
        let reader = CheckpointReader { mirror, eras, query, connection: None };
        let checkpoints = futures::stream::unfold(reader, |mut reader| async move {
            Some((reader.retry_checkpoint().await, reader))
        });
        Self { checkpoints: Mutex::new(checkpoints.boxed()) }
    }

    /// Waits for the next checkpoint, and reconnects for as long as the mirror is unreachable or
    /// behind. Dropping the future loses nothing, so the caller can add a timeout.
    pub async fn receive_checkpoint(&mut self) -> Result<CheckpointUpdates, ClientError> {
        self.checkpoints.get_mut().next().await.expect("the stream has no end")
    }
}

impl fmt::Debug for Subscription {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Subscription").finish_non_exhaustive()
    }
}

impl CheckpointReader {
    async fn retry_checkpoint(&mut self) -> Result<CheckpointUpdates, ClientError> {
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
                    tracing::debug!(url = %self.mirror.url(), ?error, "reconnecting the stream");
                    tokio::time::sleep(RECONNECT_DELAY).await;
                }
            }
        }
    }

    /// A line that the end of the connection truncates is discarded.
    async fn read_event(&mut self) -> Result<StreamEvent, ClientError> {
        let Connection { response, buffer, codec, line, certified_limits } =
            match &mut self.connection {
                Some(connection) => connection,
                none => none.insert(Connection {
                    response: self.mirror.open_stream(&self.query).await?,
                    buffer: BytesMut::new(),
                    codec: AnyDelimiterCodec::new(b"\n".into(), Vec::new()),
                    line: None,
                    certified_limits: None,
                }),
            };
        let started_at = Instant::now();
        loop {
            if line.is_none() {
                *line =
                    codec.decode(buffer).map_err(|error| InvalidData::malformed("reply", error))?;
            }
            let limits = certified_limits.unwrap_or(ReplyLimits::PAGE);
            let size_check = match line {
                Some(line) => limits.check_json(line),
                None => limits.check_length(buffer.len()),
            };
            if size_check.is_err() && certified_limits.is_none() {
                let number = CheckpointNumber(self.query.from);
                let manifest = self.mirror.get_verified_manifest(number, &self.eras).await?;
                *certified_limits = Some(ReplyLimits::for_stream_line(&manifest));
                continue;
            }
            size_check?;
            if let Some(line) = line.take() {
                *certified_limits = None;
                return Ok(limits.decode_json(&line)?);
            }
            let bytes = limits.receive_bytes(response, started_at, buffer.len()).await?;
            buffer.extend_from_slice(&bytes.ok_or(ClientError::StreamClosed)?);
        }
    }

    async fn read_checkpoint(&mut self) -> Result<CheckpointUpdates, ClientError> {
        let checkpoint = match self.read_event().await? {
            StreamEvent::Checkpoint(checkpoint) => checkpoint,
            StreamEvent::Error(error) => return Err(error.into()),
        };
        let number = checkpoint.context.checkpoint;
        self.eras.check_ledger_id(checkpoint.context.ledger_id)?;
        require_match(number.0 == self.query.from, "the stream's position", number)?;
        if let Some(accounts) = &self.query.accounts {
            check_accounts(&checkpoint, accounts)?;
        }
        if self.query.proof {
            let header = checkpoint.verify(&self.eras)?;
            let is_whole = checkpoint.updates.len() == header.update_count as usize;
            require_match(is_whole || self.query.accounts.is_some(), "the update count", number)?;
        }
        Ok(checkpoint)
    }
}

fn check_accounts(
    checkpoint: &CheckpointUpdates,
    accounts: &AccountList,
) -> Result<(), InvalidData> {
    let accounts: HashSet<_> = accounts.0.iter().collect();
    let is_selected = |update: &UpdateRecord| {
        accounts.contains(&update.payer)
            || matches!(update.operation, OperationRecord::Transfer { payee, .. } if accounts.contains(&payee))
    };
    let number = checkpoint.context.checkpoint;
    require_match(checkpoint.updates.iter().all(is_selected), "the account filter", number)
}

//! Reads and checks the lines of one connection's checkpoint stream.

use std::{collections::HashSet, sync::Arc};

use bytes::{Bytes, BytesMut};
use quorumsync_types::{CheckpointNumber, EraTable, InvalidData, require_match};
use reqwest::Response;
use tokio::time::Instant;
use tokio_util::codec::{AnyDelimiterCodec, Decoder};

use crate::{
    ClientError, NodeClient,
    api::{
        AccountList, CheckpointUpdates, ConsistencyLabel, OperationRecord, StreamEvent,
        StreamQuery, UpdateRecord,
    },
    reply::ReplyLimits,
};

/// Must be dropped after an error.
pub(crate) struct CheckpointReader {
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

impl CheckpointReader {
    pub fn new(mirror: NodeClient, eras: Arc<EraTable>, query: StreamQuery) -> Self {
        Self { mirror, eras, query, connection: None }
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

    pub async fn read_checkpoint(&mut self) -> Result<CheckpointUpdates, ClientError> {
        let checkpoint = match self.read_event().await? {
            StreamEvent::Checkpoint(checkpoint) => checkpoint,
            StreamEvent::Error(error) => return Err(error.into()),
        };
        let number = checkpoint.context.checkpoint;
        self.eras.check_ledger_id(checkpoint.context.ledger_id)?;
        require_match(number.0 == self.query.from, "the stream's position", number)?;
        let is_as_of = checkpoint.context.consistency == ConsistencyLabel::AsOf;
        require_match(is_as_of, "the stream's consistency", number)?;
        if let Some(accounts) = &self.query.accounts {
            check_accounts(&checkpoint, accounts)?;
        }
        if self.query.proof {
            let verify_checkpoint = || checkpoint.verify(&self.eras);
            let header = self.mirror.verify_in_any_era(&self.eras, verify_checkpoint).await?;
            let is_whole = checkpoint.updates.len() == header.update_count as usize;
            require_match(is_whole || self.query.accounts.is_some(), "the update count", number)?;
        }
        self.query.from += 1;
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

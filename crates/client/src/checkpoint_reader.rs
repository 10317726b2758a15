//! Reads and checks the lines of one connection's checkpoint stream.

use std::{collections::HashSet, sync::Arc};

use bytes::{Bytes, BytesMut};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use quorumsync_types::{CheckpointHeader, CheckpointNumber, EraTable, InvalidData, require_match};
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

/// The checkpoints whose chunks are downloaded at once to prove that their lines are complete.
const MAX_PARALLEL_CHECKPOINTS: usize = 8;

pub(crate) type CheckpointStream = BoxStream<'static, Result<CheckpointUpdates, ClientError>>;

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

    /// The stream ends after its first error. `proves_completeness` needs a query with `proof`.
    pub fn into_stream(self, proves_completeness: bool) -> CheckpointStream {
        let (mirror, eras) = (self.mirror.clone(), self.eras.clone());
        let accounts = self.query.accounts.clone().filter(|_| proves_completeness);
        let lines = stream::try_unfold(self, |mut reader| async move {
            Ok(Some((reader.read_checkpoint().await?, reader)))
        });
        let Some(accounts) = accounts else { return lines.map_ok(|(line, _)| line).boxed() };
        let shared = Arc::new((mirror, eras, HashSet::from_iter(accounts.0)));
        let verify_line = move |result: Result<(CheckpointUpdates, Option<_>), _>| {
            let shared = shared.clone();
            async move {
                let ((line, header), (mirror, eras, accounts)) = (result?, &*shared);
                let header = header.expect("the query has `proof`");
                mirror.verify_completeness(&header, &line.updates, accounts, eras).await?;
                Ok(line)
            }
        };
        lines.map(verify_line).buffered(MAX_PARALLEL_CHECKPOINTS).boxed()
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

    /// Also returns the proven header, if the query has `proof`.
    async fn read_checkpoint(
        &mut self,
    ) -> Result<(CheckpointUpdates, Option<CheckpointHeader>), ClientError> {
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
        let verify_checkpoint =
            || self.query.proof.then(|| checkpoint.verify(&self.eras)).transpose();
        let header = self.mirror.verify_in_any_era(&self.eras, verify_checkpoint).await?;
        if let Some(header) = header {
            let is_whole = checkpoint.updates.len() == header.update_count as usize;
            require_match(is_whole || self.query.accounts.is_some(), "the update count", number)?;
        }
        self.query.from += 1;
        Ok((checkpoint, header))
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

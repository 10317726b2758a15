//! The checkpoint stream route.

use std::{
    collections::{BTreeSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use axum::{Extension, body::Body, http::header::CONTENT_TYPE, response::IntoResponse};
use bytes::Bytes;
use futures::{StreamExt, future, stream};
use quorumsync_client::api::{
    ApiError, Base64, CheckpointUpdates, Consistency, ConsistencyLabel, ErrorCode, ReadContext,
    StreamEvent, StreamQuery,
};
use quorumsync_types::{AccountId, CheckpointNumber};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::{
    caller::Caller,
    client_input::ClientInput,
    consistency::CONSISTENCY_TIMEOUT,
    error::{HttpError, HttpResult},
    extract::Query,
    fair_limit::Permit,
    proxy_headers::NO_BUFFERING,
    shared_lines::{Line, LineCache},
    updates::create_record,
};
use crate::archive::{History, HistoryResult};

/// If the next checkpoint is not stored and read within this time, the stream ends with `behind`.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A stream ends once it has lost this many checkpoints against the store, which is 10 s.
const MAX_LAG_GROWTH: u64 = 40;

/// Follow the ledger, one line of JSON per checkpoint.
///
/// The stream ends only after an error line or with its connection.
#[utoipa::path(
    get,
    path = "/v1/checkpoints/stream",
    params(StreamQuery),
    responses(
        (status = 200, content_type = "application/x-ndjson", body = StreamEvent),
        (status = "default", body = ApiError),
    ),
)]
pub(super) async fn stream_checkpoints(
    caller: Caller,
    Extension(input): Extension<ClientInput>,
    Query(query): Query<StreamQuery>,
) -> HttpResult<impl IntoResponse> {
    let first = CheckpointNumber(query.from);
    if first == CheckpointNumber::GENESIS {
        return Err(
            ApiError::invalid_field("from", "0 is genesis; the first checkpoint is 1").into()
        );
    }
    let source = Arc::new(EventSource {
        _permit: caller.acquire_stream_permit()?,
        cache: query.accounts.is_none().then(|| caller.shared_lines.subscribe()),
        caller,
        accounts: query.accounts.map(|list| list.0.into_iter().collect()),
        with_proof: query.proof,
    });
    // Read before the reply starts, so that a failure has its own status code.
    let first_line = source.read_line(first, Instant::now() + STALL_TIMEOUT).await?;
    let cursor =
        LineCursor { source, next: first.next(), read_ahead: VecDeque::new(), min_lag: u64::MAX };
    let later_lines = stream::unfold(Some(cursor), async |cursor| {
        let mut cursor = cursor?;
        let drain = cursor.source.caller.drain.started.clone();
        let line = drain.run_until_cancelled(cursor.take_line()).await.unwrap_or_else(|| {
            Err(HttpError::new(ErrorCode::Unavailable, "this node is stopping"))
        });
        Some(match line {
            Ok(line) => (line, Some(cursor)),
            Err(error) => (encode_line(&StreamEvent::Error(error.0)), None),
        })
    });
    let lines = stream::once(future::ready(first_line))
        .chain(later_lines.take_until(input.wait_for_close()));
    Ok((
        [(CONTENT_TYPE, "application/x-ndjson"), NO_BUFFERING],
        Body::from_stream(lines.map(Ok::<_, Infallible>)),
    ))
}

/// The position of a stream. While the client is behind, it prepares several lines in parallel.
struct LineCursor {
    source: Arc<EventSource>,
    next: CheckpointNumber,
    /// The lines from `next` on.
    read_ahead: VecDeque<PendingLine>,
    /// The fewest checkpoints by which the stream has been behind the store.
    min_lag: u64,
}

struct PendingLine {
    /// A task, so that it advances while an earlier line is being sent.
    task: AbortOnDropHandle<HttpResult<Bytes>>,
    _permit: Permit,
}

impl LineCursor {
    async fn take_line(&mut self) -> HttpResult<Bytes> {
        self.source.caller.check_token()?;
        self.check_lag()?;
        let (number, deadline) = (self.next, Instant::now() + STALL_TIMEOUT);
        self.next = number.next();
        let task = self.read_ahead.pop_front().map(|line| line.task);
        self.start_read_ahead(deadline);
        // The cause of an early failure may have passed, so that read is repeated.
        if let Some(task) = task {
            match task.await {
                Ok(Ok(line)) => return Ok(line),
                // Later lines may hold the reply buffers that this one needs.
                _ => self.read_ahead.clear(),
            }
        }
        // After a timeout, `read_line` reports the cause.
        let watermark = self.source.caller.sync.wait_for_watermark(number);
        let _ = timeout_at(deadline - CONSISTENCY_TIMEOUT, watermark).await;
        self.source.read_line(number, deadline).await
    }

    /// A stream that loses ground would otherwise deliver ever older lines without a sign of it.
    fn check_lag(&mut self) -> HttpResult<()> {
        let stored_through = self.source.caller.context.store.get_stored_through();
        let lag = stored_through.0.saturating_sub(self.next.0);
        self.min_lag = self.min_lag.min(lag);
        if lag - self.min_lag <= MAX_LAG_GROWTH {
            return Ok(());
        }
        let message = format!(
            "this stream does not keep up, and is {lag} checkpoints behind; resume with from={}",
            self.next
        );
        Err(HttpError::new(ErrorCode::RateLimited, message))
    }

    fn start_read_ahead(&mut self, deadline: Instant) {
        let caller = &self.source.caller;
        let first = self.next.0 + self.read_ahead.len() as u64;
        for number in (first..=caller.context.store.get_stored_through().0).map(CheckpointNumber) {
            let Some(permit) = caller.try_acquire_read_ahead_permit() else { break };
            let source = self.source.clone();
            let task = tokio::spawn(async move { source.read_line(number, deadline).await });
            self.read_ahead
                .push_back(PendingLine { task: AbortOnDropHandle::new(task), _permit: permit });
        }
    }
}

struct EventSource {
    caller: Caller,
    accounts: Option<BTreeSet<AccountId>>,
    with_proof: bool,
    /// Only an unfiltered stream has one.
    cache: Option<Arc<LineCache>>,
    _permit: Permit,
}

impl EventSource {
    async fn read_line(
        self: &Arc<Self>,
        number: CheckpointNumber,
        deadline: Instant,
    ) -> HttpResult<Bytes> {
        self.caller.wait_for_consistency(Consistency::AsOf(number)).await?;
        let key = (number, self.with_proof);
        let line = match self.cache.as_ref().and_then(|cache| cache.find_line(key)) {
            Some(line) => line,
            None => {
                let source = self.clone();
                let line =
                    self.caller.read_history(move |history| source.create_line(history, number));
                timeout_at(deadline, line).await.map_err(|_| {
                    self.caller.create_behind_error(format!(
                        "checkpoint {number} was not read within {STALL_TIMEOUT:?}"
                    ))
                })??
            }
        };
        if line.is_charged { Ok(line.bytes) } else { self.caller.charge_reply(line.bytes) }
    }

    fn create_line(&self, history: &History, number: CheckpointNumber) -> HistoryResult<Line> {
        let encode_event = || Ok(encode_line(&self.read_event(history, number)?));
        let Some(cache) = &self.cache else {
            return Ok(Line { bytes: encode_event()?, is_charged: false });
        };
        let stored_through = history.store.get_stored_through();
        cache.find_or_encode_line((number, self.with_proof), stored_through, encode_event)
    }

    fn read_event(
        &self,
        history: &History,
        number: CheckpointNumber,
    ) -> HistoryResult<StreamEvent> {
        let updates = history.read_updates(number, self.accounts.as_ref())?;
        let indexes: Vec<_> = updates.iter().map(|saved| saved.index).collect();
        let proof = self.with_proof.then(|| history.prove_inclusion(number, &indexes));
        Ok(StreamEvent::Checkpoint(CheckpointUpdates {
            context: ReadContext::new(&history.read_header(number)?, ConsistencyLabel::AsOf)
                .with_pruned_through(history.store.get_pruned_through()),
            updates: updates.iter().map(create_record).collect(),
            proof: proof.transpose()?.as_ref().map(Base64::from_value),
        }))
    }
}

fn encode_line(event: &StreamEvent) -> Bytes {
    let mut line = serde_json::to_vec(event).expect("every map in an event has string keys");
    line.push(b'\n');
    line.into_boxed_slice().into()
}

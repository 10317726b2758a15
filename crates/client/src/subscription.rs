//! A checkpoint stream that outlives its connections and its mirrors.

use std::{collections::VecDeque, fmt, sync::Arc, time::Duration};

use futures::{StreamExt, future::select_all, stream};
use parking_lot::Mutex;
use quorumsync_types::{CheckpointNumber, EraTable, read_unix_ms};
use tokio::time::{Instant, sleep_until};

use crate::{
    ClientError, MirrorClient, NodeClient,
    api::{AccountList, CheckpointUpdates, StreamQuery},
    checkpoint_reader::{CheckpointReader, CheckpointStream},
};

const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// The lag at which a second mirror's stream opens: two checkpoint intervals.
const MAX_LAG: Duration = Duration::from_millis(500);
/// The further lag at which each additional stream opens.
const LAG_PER_MIRROR: Duration = Duration::from_millis(100);
/// A checkpoint that is younger than this by the local clock shows that its mirror is live.
const MAX_LIVE_AGE_MS: u64 = 2_000;
/// While checkpoints are older, a mirror does not lag if it sends them in this fraction of the
/// certified time between them.
const CATCH_UP_TIME_FRACTION: f64 = 0.8;
/// For how long several streams may compete without a live checkpoint. They share the client's link.
const MAX_RACE_DURATION: Duration = Duration::from_secs(1);
/// The wait for one checkpoint from which a failure is logged as a warning. Each warning doubles it.
const WARNING_DELAY: Duration = Duration::from_secs(2);

/// Yields every checkpoint from a given one on, once and in order, across failures of its mirrors.
///
/// It follows one mirror. When that one fails, lies, or neither is live nor catches up, the streams
/// of others open beside it, and the fastest stays.
pub struct Subscription {
    /// Owns the read in progress, so that it outlives a caller's future. The mutex only makes it `Sync`.
    checkpoints: Mutex<CheckpointStream>,
}

impl Subscription {
    /// With `query.proof`, each checkpoint is verified before it is yielded. That it lists every
    /// update is verified only without `query.accounts`.
    pub fn new(mirrors: impl Into<MirrorClient>, eras: Arc<EraTable>, query: StreamQuery) -> Self {
        Self::from_merger(StreamMerger::new(mirrors.into(), eras, query))
    }

    /// Yields the verified updates in the histories of `accounts`, and also proves that none is
    /// missing. For that it downloads every update of the ledger, but decodes no other from JSON.
    pub fn with_complete_histories(
        mirrors: impl Into<MirrorClient>,
        eras: Arc<EraTable>,
        first: CheckpointNumber,
        accounts: AccountList,
    ) -> Self {
        let query = StreamQuery { from: first.0, accounts: Some(accounts), proof: true };
        let merger = StreamMerger::new(mirrors.into(), eras, query);
        Self::from_merger(StreamMerger { proves_completeness: true, ..merger })
    }

    fn from_merger(merger: StreamMerger) -> Self {
        let checkpoints = stream::unfold(merger, |mut merger| async move {
            Some((merger.receive_checkpoint().await, merger))
        });
        Self { checkpoints: Mutex::new(checkpoints.boxed()) }
    }

    /// Waits for the next checkpoint, and reconnects for as long as any mirror is merely unreachable
    /// or behind. Dropping the future loses nothing, so the caller can add a timeout.
    pub async fn receive_checkpoint(&mut self) -> Result<CheckpointUpdates, ClientError> {
        self.checkpoints.get_mut().next().await.expect("the stream has no end")
    }
}

impl fmt::Debug for Subscription {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Subscription").finish_non_exhaustive()
    }
}

struct OpenStream {
    mirror: NodeClient,
    checkpoints: CheckpointStream,
    opened_at: Instant,
}

/// Takes each checkpoint from the first stream that has it.
struct StreamMerger {
    client: MirrorClient,
    eras: Arc<EraTable>,
    /// `from` is the next checkpoint to yield.
    query: StreamQuery,
    proves_completeness: bool,
    /// Oldest first.
    open_streams: Vec<OpenStream>,
    /// The other mirrors, each with the earliest time to connect to it.
    idle_mirrors: VecDeque<(NodeClient, Instant)>,
    /// The time spent waiting, less what the checkpoints since the last live one made up for.
    lag: Duration,
    last_timestamp_ms: Option<u64>,
}

impl StreamMerger {
    fn new(client: MirrorClient, eras: Arc<EraTable>, query: StreamQuery) -> Self {
        let now = Instant::now();
        Self {
            idle_mirrors: client.list_mirrors().into_iter().map(|mirror| (mirror, now)).collect(),
            client,
            eras,
            query,
            proves_completeness: false,
            open_streams: Vec::new(),
            lag: Duration::ZERO,
            last_timestamp_ms: None,
        }
    }

    async fn receive_checkpoint(&mut self) -> Result<CheckpointUpdates, ClientError> {
        // A mirror with a lasting error gets no second attempt at the same checkpoint.
        let mut failed_mirrors = Vec::new();
        let result = self.race_streams(&mut failed_mirrors).await;
        self.idle_mirrors.extend(failed_mirrors.into_iter().map(|mirror| (mirror, Instant::now())));
        result
    }

    async fn race_streams(
        &mut self,
        failed_mirrors: &mut Vec<NodeClient>,
    ) -> Result<CheckpointUpdates, ClientError> {
        let (started_at, mut warning_delay) = (Instant::now(), WARNING_DELAY);
        loop {
            let open_at = self.find_open_time(started_at);
            let reads =
                Vec::from_iter(self.open_streams.iter_mut().map(|open| open.checkpoints.next()));
            let has_reads = !reads.is_empty();
            let (result, index) = tokio::select! {
                biased;
                () = wait_until(open_at.unwrap_or(started_at)), if open_at.is_some() => {
                    self.open_stream();
                    continue;
                }
                (result, index, _) = async { select_all(reads).await }, if has_reads => {
                    (result.expect("a stream is dropped at its first error"), index)
                }
            };
            match result {
                Ok(checkpoint) if checkpoint.context.checkpoint.0 < self.query.from => {}
                Ok(checkpoint) => {
                    self.record_checkpoint(&checkpoint, index, started_at.elapsed());
                    return Ok(checkpoint);
                }
                Err(error) => {
                    let mirror = self.open_streams.remove(index).mirror;
                    self.client.log_failure(&mirror, &error);
                    if error.is_transient() {
                        let wait = started_at.elapsed();
                        if wait >= warning_delay {
                            let (url, checkpoint) = (mirror.url(), self.query.from);
                            tracing::warn!(%url, checkpoint, ?wait, %error, "no mirror has sent the next checkpoint; retrying");
                            warning_delay = 2 * wait;
                        }
                        self.idle_mirrors.push_back((mirror, Instant::now() + RECONNECT_DELAY));
                        continue;
                    }
                    failed_mirrors.push(mirror);
                    if self.open_streams.is_empty() && self.idle_mirrors.is_empty() {
                        return Err(error);
                    }
                }
            }
        }
    }

    /// Returns when to open another stream if no checkpoint arrives after `started_at`.
    fn find_open_time(&self, started_at: Instant) -> Option<Instant> {
        let &(_, earliest) = self.idle_mirrors.front()?;
        let max_lag = match self.open_streams.len() as u32 {
            0 => Duration::ZERO,
            count => MAX_LAG + LAG_PER_MIRROR * (count - 1),
        };
        Some(earliest.max(started_at + max_lag.saturating_sub(self.lag)))
    }

    fn open_stream(&mut self) {
        let (mirror, _) = self.idle_mirrors.pop_front().expect("a mirror is idle");
        let reader = CheckpointReader::new(mirror.clone(), self.eras.clone(), self.query.clone());
        let (checkpoints, opened_at) =
            (reader.into_stream(self.proves_completeness), Instant::now());
        self.open_streams.push(OpenStream { mirror, checkpoints, opened_at });
    }

    fn record_checkpoint(&mut self, checkpoint: &CheckpointUpdates, index: usize, wait: Duration) {
        let timestamp_ms = checkpoint.context.timestamp_ms;
        let mirror = self.open_streams[index].mirror.url();
        self.client.record_answer(mirror, checkpoint.context.checkpoint, self.query.proof);
        self.query.from += 1;
        let previous_ms = self.last_timestamp_ms.replace(timestamp_ms).unwrap_or(0);
        let progress = Duration::from_millis(timestamp_ms.saturating_sub(previous_ms));
        self.lag = (self.lag + wait).saturating_sub(progress.mul_f64(CATCH_UP_TIME_FRACTION));
        let is_live = read_unix_ms().saturating_sub(timestamp_ms) < MAX_LIVE_AGE_MS;
        // The newest stream would never be old enough beside a mirror that keeps failing.
        let has_race_ended = (self.open_streams.get(1))
            .is_some_and(|second| second.opened_at.elapsed() > MAX_RACE_DURATION);
        if is_live || has_race_ended {
            self.lag = Duration::ZERO;
            self.open_streams.swap(0, index);
            let losers = self.open_streams.drain(1..);
            self.idle_mirrors.extend(losers.map(|loser| (loser.mirror, Instant::now())));
        }
    }
}

/// Unlike `sleep_until`, it is ready at once for a past `time`, and not at the timer's next tick.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

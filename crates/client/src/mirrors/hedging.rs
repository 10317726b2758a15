//! Runs one read on as many mirrors as it takes, and decides how long a refusal waits for the others.

use std::{future::pending, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use quorumsync_types::{AccountId, CheckpointNumber};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::MirrorClient;
use crate::{
    ClientError, NodeClient,
    api::{Consistency, ErrorCode},
};

/// How long a read waits before it also asks the second mirror. Each later one follows after half
/// the previous delay, so all are asked within twice this time.
pub(super) const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The age of a read at which a credible refusal ends it. All mirrors are asked by then.
const CREDIBLE_REFUSAL_DELAY: Duration = Duration::from_millis(700);
/// After one mirror has refused a request itself, another counts as hung if `/livez` takes this long.
const LIVENESS_TIMEOUT: Duration = Duration::from_millis(600);
/// The same for the cheapest read, which a mirror without a watermark refuses only after a second.
const READ_PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl MirrorClient {
    /// Returns the first successful result of `read`, which may run on several mirrors at once, and
    /// repeatedly on one. If all fail, a transient error takes precedence, since the caller may then repeat the read.
    ///
    /// A 400, 404 or 410 may be a lie, so the read still waits for each slow mirror, but not for a hung one.
    pub async fn read_any<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        self.read_hedged(HEDGE_DELAY, read).await
    }

    pub(crate) async fn read_hedged<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        first_delay: Duration,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        self.race_mirrors(first_delay, &[], read).await
    }

    /// A refusal with one of `credible_codes` is as trustworthy as an answer, so it waits for no slow mirror.
    pub(super) async fn race_mirrors<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        first_delay: Duration,
        credible_codes: &[ErrorCode],
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        let (order, started_at) = (self.state.lock().order.clone(), Instant::now());
        let (read, refused) = (&read, &CancellationToken::new());
        let (mut reads, mut errors) = (FuturesUnordered::new(), Vec::<ClientError>::new());
        let (mut pending_indexes, mut asked_count) = (Vec::new(), 0);
        let (mut hedge_at, mut delay) = (started_at, first_delay);
        let mut retries = FuturesUnordered::new();
        while asked_count < order.len() || !pending_indexes.is_empty() {
            if asked_count < order.len() && Instant::now() >= hedge_at {
                let (rank, mirror) = (asked_count, &self.mirrors[order[asked_count]]);
                let repeat_at = Instant::now() + first_delay;
                reads.push(async move {
                    tokio::select! {
                        result = read(mirror) => (rank, result.map_err(Some)),
                        result = repeat_read(|| read(mirror), repeat_at, refused) => {
                            (rank, result.map_err(Some))
                        }
                        () = wait_until_hung(mirror, refused) => (rank, Err(None)),
                    }
                });
                pending_indexes.push(order[rank]);
                (asked_count, hedge_at, delay) = (rank + 1, Instant::now() + delay, delay / 2);
            }
            let credible_index = (errors.iter())
                .position(|error| error.code().is_some_and(|code| credible_codes.contains(&code)));
            tokio::select! {
                Some((rank, result)) = reads.next() => match result {
                    Ok(value) => {
                        self.demote_mirrors(&order[..rank]);
                        return Ok(value);
                    }
                    Err(error) => {
                        pending_indexes.retain(|&index| index != order[rank]);
                        hedge_at = Instant::now();
                        let Some(error) = error else {
                            self.demote_mirrors(&[order[rank]]);
                            continue;
                        };
                        self.log_failure(&self.mirrors[order[rank]], &error);
                        if matches!(error.code().map(ErrorCode::http_status), Some(400 | 404 | 410)) {
                            refused.cancel();
                        }
                        if error.code() == Some(ErrorCode::Behind) {
                            let mirror = &self.mirrors[order[rank]];
                            retries.push(retry_while_behind(move || read(mirror), first_delay));
                        }
                        errors.push(error);
                    }
                },
                Some(value) = retries.next() => {
                    self.demote_mirrors(&pending_indexes);
                    return Ok(value);
                }
                () = sleep_until(hedge_at), if asked_count < order.len() => {}
                () = sleep_until(started_at + CREDIBLE_REFUSAL_DELAY), if credible_index.is_some() => {
                    self.demote_mirrors(&pending_indexes);
                    return Err(errors.swap_remove(credible_index.expect("the branch is enabled")));
                }
            }
        }
        let error = errors.into_iter().min_by_key(|error| !error.is_transient());
        Err(error.expect("the client has a mirror"))
    }
}

/// Calls `read` once `refused` is cancelled and `repeat_at` has passed, because only the first request or
/// its connection may hang. After a transient error it never completes, since that request may still succeed.
async fn repeat_read<T, F: Future<Output = Result<T, ClientError>>>(
    read: impl FnOnce() -> F,
    repeat_at: Instant,
    refused: &CancellationToken,
) -> Result<T, ClientError> {
    refused.cancelled().await;
    sleep_until(repeat_at).await;
    // Most reads are never repeated, and need no memory for a second future.
    match Box::pin(read()).await {
        Err(error) if error.is_transient() => pending().await,
        result => result,
    }
}

/// Calls `read` after each `interval`, because a mirror may catch up while another hangs. After any error
/// but `behind` it never completes.
async fn retry_while_behind<T, F: Future<Output = Result<T, ClientError>>>(
    read: impl Fn() -> F,
    interval: Duration,
) -> T {
    loop {
        sleep(interval).await;
        match read().await {
            Ok(value) => return value,
            Err(error) if error.code() == Some(ErrorCode::Behind) => {}
            Err(_) => pending().await,
        }
    }
}

/// Completes once `refused` is cancelled and `mirror` then leaves a liveness request or the cheapest
/// read unanswered. A proxy can answer the first by itself.
async fn wait_until_hung(mirror: &NodeClient, refused: &CancellationToken) {
    refused.cancelled().await;
    let any_checkpoint = Consistency::AtLeast(CheckpointNumber::GENESIS);
    while timeout(LIVENESS_TIMEOUT, mirror.check_liveness()).await.is_ok()
        && timeout(READ_PROBE_TIMEOUT, mirror.get_balance(AccountId(0), any_checkpoint))
            .await
            .is_ok()
    {
        sleep(LIVENESS_TIMEOUT).await;
    }
}

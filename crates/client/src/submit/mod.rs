//! Submission that trusts no single authority.

mod batch;
mod observations;
mod overload;
mod retry_budget;
mod schedule;
mod suspects;
mod window;

use std::{collections::HashSet, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use quorumsync_types::{EraTable, Genesis, Update};
use reqwest::Url;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::{
    batch::{Attempt, Batch},
    observations::Observations,
    retry_budget::RetryBudget,
    schedule::Schedule,
    window::{BatchWindow, split_batches},
};
use crate::{
    ClientError, NodeClient, Receipt, SubmitError,
    api::{ApiError, ErrorCode, SubmitReply, SubmitResult},
};

/// How far ahead a client sets an update's expiry by default.
pub const DEFAULT_TTL: Duration = Duration::from_secs(120);
/// A year. `Duration::MAX` would overflow an `Instant`.
const MAX_POLICY_DURATION: Duration = Duration::from_secs(365 * 86_400);

/// The index of an update in its submission, and its verified receipt or the reason why it has none.
pub type IndexedResult = (usize, Result<Receipt, SubmitError>);

/// The timing of [`Client::submit`].
#[derive(Clone, Copy, Debug)]
pub struct RetryPolicy {
    /// How long to wait for a receipt before the same bytes also go to another authority.
    /// It grows up to fourfold while the whole committee is slower than this.
    pub resend_after: Duration,
    /// How long to try in total.
    pub timeout: Duration,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self { resend_after: Duration::from_secs(1), timeout: DEFAULT_TTL }
    }
}

/// A client of a ledger's committee. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    eras: Arc<EraTable>,
    max_ttl_ms: u64,
    authorities: Arc<[NodeClient]>,
    policy: RetryPolicy,
    observations: Arc<Mutex<Observations>>,
    retry_budget: Arc<Mutex<RetryBudget>>,
}

impl Client {
    /// `authority_urls` should name more than f authorities, so that one of them is honest.
    pub fn new(genesis: &Genesis, authority_urls: Vec<Url>) -> Result<Self, ClientError> {
        Self::from_nodes(genesis, NodeClient::from_urls(authority_urls)?.into())
    }

    pub fn with_http_client(
        genesis: &Genesis,
        authority_urls: Vec<Url>,
        http: &reqwest::Client,
    ) -> Result<Self, ClientError> {
        let create_client = |url| NodeClient::with_http_client(url, http.clone());
        Self::from_nodes(genesis, authority_urls.into_iter().map(create_client).collect())
    }

    fn from_nodes(genesis: &Genesis, authorities: Arc<[NodeClient]>) -> Result<Self, ClientError> {
        if authorities.is_empty() {
            return Err(ApiError::invalid_field("authority_urls", "the list is empty").into());
        }
        // A rejection is final once enough URLs have sent it, so no authority may count twice.
        let mut distinct_urls = HashSet::new();
        if let Some(url) =
            authorities.iter().map(NodeClient::url).find(|&url| !distinct_urls.insert(url))
        {
            return Err(
                ApiError::invalid_field("authority_urls", format!("{url} occurs twice")).into()
            );
        }
        Ok(Self {
            eras: Arc::new(genesis.to_era_table()),
            max_ttl_ms: genesis.parameters.max_ttl_ms,
            observations: Arc::default(),
            retry_budget: Arc::default(),
            authorities,
            policy: RetryPolicy::default(),
        })
    }

    /// Verifies with `eras`, such as those of [`crate::open_era_file`], and appends to them.
    #[must_use]
    pub fn with_eras(self, eras: Arc<EraTable>) -> Self {
        Self { eras, ..self }
    }

    #[must_use]
    pub fn with_retry_policy(self, policy: RetryPolicy) -> Self {
        let [resend_after, timeout] =
            [policy.resend_after, policy.timeout].map(|duration| duration.min(MAX_POLICY_DURATION));
        Self { policy: RetryPolicy { resend_after, timeout }, ..self }
    }

    /// Returns, for each update in order, a verified receipt or the reason why there is none.
    ///
    /// After a refusal the updates go to another authority at once; after repeated ones, within a
    /// budget that all submissions share. When no receipt arrives in time they go to another as
    /// well. Resending is safe, as an update ID is saved at most once.
    ///
    /// Many updates are sent in batches, as fast as replies arrive. Pass them in one call, because
    /// concurrent calls do not wait for each other. This returns when the last has its result, and
    /// [`Self::submit_with_callback`] delivers each at once.
    pub async fn submit(&self, updates: &[Update]) -> Vec<Result<Receipt, SubmitError>> {
        self.submit_starting_at(rand::random_range(0..self.authorities.len()), updates).await
    }

    /// Like [`Self::submit`], but starts with the authority whose URL has index `first_index`,
    /// unless that one has recently timed out or refused updates.
    pub async fn submit_starting_at(
        &self,
        first_index: usize,
        updates: &[Update],
    ) -> Vec<Result<Receipt, SubmitError>> {
        let mut results = Vec::with_capacity(updates.len());
        self.submit_with_callback(Some(first_index), updates, |part| results.extend(part)).await;
        results.sort_unstable_by_key(|&(index, _)| index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Like [`Self::submit`], but passes the results of each reply to `handle_results` as it arrives.
    /// Every update gets one result. Authorities at their rate limit save a part of each request, so
    /// most receipts then exist long before the last. For `first_index`, see
    /// [`Self::submit_starting_at`]; `None` picks one at random.
    pub async fn submit_with_callback(
        &self,
        first_index: Option<usize>,
        updates: &[Update],
        handle_results: impl FnMut(Vec<IndexedResult>),
    ) {
        let first_index =
            first_index.unwrap_or_else(|| rand::random_range(0..self.authorities.len()));
        let resend_delay = self.compute_resend_delay();
        let carried_byte_count = self.observations.lock().count_saved_bytes(resend_delay);
        let window = BatchWindow::new(self.policy.resend_after, carried_byte_count);
        let deadline = Instant::now() + self.policy.timeout;
        let (window, handle_results, mut end) = (&window, &Mutex::new(handle_results), 0);
        let batches = split_batches(updates).zip(first_index..).map(|(batch, index)| {
            let start = end;
            end += batch.len();
            let report_results = move |mut results: Vec<IndexedResult>| {
                results.iter_mut().for_each(|(index, _)| *index += start);
                if !results.is_empty() {
                    handle_results.lock()(results);
                }
            };
            self.submit_batch(index, batch, window, deadline, report_results)
        });
        join_all(Vec::from_iter(batches)).await;
    }

    async fn submit_batch(
        &self,
        first_index: usize,
        updates: &[Update],
        window: &BatchWindow,
        deadline: Instant,
        report_results: impl Fn(Vec<IndexedResult>),
    ) {
        let mut batch = Batch::new(self, updates);
        let mut slot = timeout_at(deadline, window.acquire_slot()).await.ok();
        if Instant::now() >= deadline {
            batch.last_failure = "not sent, since earlier updates took all the time".to_owned();
            return report_results(batch.finish());
        }
        self.retry_budget.lock().record_new_batch();
        let mut schedule = Schedule::new(
            self.authorities.len(),
            first_index,
            self.eras.get_committee().max_faulty(),
            self.policy.resend_after,
            window.get_resend_delay(),
        );
        let send_attempt = |attempt: Attempt| async move {
            let bodies = attempt.indexes.iter().map(|&index| updates[index].bytes().clone());
            let authority = &self.authorities[attempt.authority];
            let reply = async {
                let reply = authority.post_updates(bodies.collect(), true).await?;
                authority.update_eras_for(&reply, &self.eras).await;
                Ok(reply)
            };
            let (sent_at, timeout) = (Instant::now(), self.compute_resend_delay());
            (sent_at, timeout, self.await_reply(attempt.authority, timeout, reply).await, attempt)
        };
        let mut attempts = FuturesUnordered::new();
        while let Some(resendable_at) =
            batch.pending.values().map(|update| update.resendable_at).min()
        {
            tokio::select! {
                Some((sent_at, timeout, reply, attempt)) = attempts.next() => {
                    let Attempt { authority, is_follow_up, .. } = attempt;
                    let has_reply = match &reply {
                        Ok(_) => true,
                        Err(ClientError::Api(error)) => !is_refusal(error.code),
                        Err(_) => false,
                    };
                    let latency = Instant::elapsed(&sent_at);
                    if !has_reply || reply.as_ref().is_ok_and(has_refusal) {
                        self.observations.lock().record_refusal(authority);
                    }
                    let follow_up = batch.handle_reply(&attempt, reply);
                    report_results(batch.take_results());
                    let is_any_pending = batch.is_any_pending(&attempt);
                    // A request that the authority could not take is uploaded again, so it keeps its slot.
                    if let Some(slot) = slot.take_if(|_| has_reply) {
                        window.record_reply(slot, latency, !is_any_pending);
                    }
                    if !is_follow_up {
                        schedule.handle_reply(authority, follow_up.is_some() || !is_any_pending);
                        // A failure just before the resend costs as much as no reply.
                        let is_late = (timeout / 2..timeout).contains(&latency);
                        if is_late && is_any_pending && follow_up.is_none() {
                            self.observations.lock().record_timeout(authority, sent_at);
                        }
                    } else if is_any_pending {
                        self.observations.lock().record_timeout(authority, sent_at);
                    }
                    if !is_any_pending {
                        let sizes = attempt.indexes.iter().map(|&index| updates[index].bytes().len());
                        self.observations.lock().record_success(authority, sent_at, timeout, sizes.sum());
                    }
                    if batch.pending.is_empty() {
                        self.retry_budget.lock().record_success();
                    }
                    attempts.extend(follow_up.map(send_attempt));
                }
                () = sleep_until(schedule.next_attempt_at.max(resendable_at)) => {
                    if batch.overload.needs_budget() && !self.retry_budget.lock().try_charge_retry() {
                        schedule.defer_attempt();
                        continue;
                    }
                    let authority = schedule.choose_authority(&mut self.observations.lock());
                    attempts.push(send_attempt(batch.create_attempt(authority)));
                }
                () = sleep_until(deadline) => break,
            }
        }
        report_results(batch.finish());
    }

    fn compute_resend_delay(&self) -> Duration {
        let max_faulty = self.eras.get_committee().max_faulty();
        self.observations.lock().compute_resend_delay(self.policy.resend_after, max_faulty)
    }

    /// Returns `reply`. The end of `timeout` counts against `authority` at once.
    async fn await_reply<T>(
        &self,
        authority: usize,
        timeout: Duration,
        reply: impl Future<Output = T>,
    ) -> T {
        let (mut reply, sent_at) = (std::pin::pin!(reply), Instant::now());
        if let Ok(reply) = timeout_at(sent_at + timeout, &mut reply).await {
            return reply;
        }
        self.observations.lock().record_timeout(authority, sent_at);
        reply.await
    }
}

/// Whether `code` says that the authority has no capacity, and nothing about the update.
fn is_refusal(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Unavailable | ErrorCode::RateLimited)
}

fn has_refusal(reply: &SubmitReply) -> bool {
    (reply.results.iter())
        .any(|result| matches!(result, SubmitResult::Rejected { error } if is_refusal(error.code)))
}

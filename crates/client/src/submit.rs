//! Submission that trusts no single authority.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use quorumsync_types::{Committee, Genesis, InvalidData, Update, UpdateId, read_unix_ms};
use rand::seq::SliceRandom;
use reqwest::Url;
use tokio::time::{Instant, sleep_until};

use crate::{
    ClientError, NodeClient, Receipt, SubmitError,
    api::{ApiError, ErrorCode, MAX_UPDATES_PER_REQUEST, SubmitReply, SubmitResult},
    create_http_builder,
};

/// How far ahead a client sets an update's expiry by default.
pub const DEFAULT_TTL: Duration = Duration::from_secs(120);

/// The first pause after every authority has refused. It doubles with each such round.
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(4);

/// The timing of [`Client::submit`].
#[derive(Clone, Copy, Debug)]
pub struct RetryPolicy {
    /// How long to wait for a receipt before the same bytes also go to another authority.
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
    committee: Arc<Committee>,
    max_ttl_ms: u64,
    authorities: Arc<[NodeClient]>,
    policy: RetryPolicy,
}

impl Client {
    /// `authority_urls` should name more than f authorities, so that one of them is honest.
    pub fn new(genesis: &Genesis, authority_urls: Vec<Url>) -> Result<Self, ClientError> {
        Self::with_http_client(genesis, authority_urls, &create_http_builder().build()?)
    }

    pub fn with_http_client(
        genesis: &Genesis,
        authority_urls: Vec<Url>,
        http: &reqwest::Client,
    ) -> Result<Self, ClientError> {
        if authority_urls.is_empty() {
            return Err(ApiError::invalid_field("authority_urls", "the list is empty").into());
        }
        Ok(Self {
            committee: Arc::new(genesis.to_committee()),
            max_ttl_ms: genesis.parameters.max_ttl_ms,
            authorities: authority_urls
                .into_iter()
                .map(|url| NodeClient::with_http_client(url, http.clone()))
                .collect(),
            policy: RetryPolicy::default(),
        })
    }

    #[must_use]
    pub fn with_retry_policy(self, policy: RetryPolicy) -> Self {
        Self { policy, ..self }
    }

    /// Returns, for each update in order, a verified receipt or the reason why there is none.
    ///
    /// After a refusal the updates go to another authority at once. When no receipt arrives in time
    /// they go to another as well. Resending is safe, as an update ID is saved at most once.
    pub async fn submit(&self, updates: &[Update]) -> Vec<Result<Receipt, SubmitError>> {
        self.submit_starting_at(rand::random_range(0..self.authorities.len()), updates).await
    }

    /// Like [`Self::submit`], but starts with the authority whose URL has index `first_index`.
    pub async fn submit_starting_at(
        &self,
        first_index: usize,
        updates: &[Update],
    ) -> Vec<Result<Receipt, SubmitError>> {
        let batches = updates.chunks(MAX_UPDATES_PER_REQUEST).zip(first_index..);
        let results = join_all(batches.map(|(batch, index)| self.submit_batch(index, batch))).await;
        results.into_iter().flatten().collect()
    }

    async fn submit_batch(
        &self,
        first_index: usize,
        updates: &[Update],
    ) -> Vec<Result<Receipt, SubmitError>> {
        let mut batch = Batch::new(self, updates);
        let mut schedule =
            Schedule::new(self.authorities.len(), first_index, self.policy.resend_after);
        let mut attempts = FuturesUnordered::new();
        let deadline = Instant::now() + self.policy.timeout;
        while !batch.pending.is_empty() && Instant::now() < deadline {
            if let Some(authority) = schedule.poll_authority() {
                let indexes: Vec<usize> = batch.pending.keys().map(|&(_, index)| index).collect();
                let bodies = indexes.iter().map(|&index| updates[index].bytes().clone()).collect();
                attempts.push(async move {
                    (
                        authority,
                        indexes,
                        self.authorities[authority].post_updates(bodies, true).await,
                    )
                });
            }
            tokio::select! {
                Some((authority, indexes, reply)) = attempts.next() => {
                    batch.handle_reply(authority, &indexes, reply);
                    schedule.handle_reply(authority);
                }
                () = sleep_until(schedule.next_attempt_at.min(deadline)) => {}
            }
        }
        batch.finish()
    }
}

/// Decides which authority to try next, and when.
struct Schedule {
    /// Random after the first, so that the clients of a failed authority spread over the others.
    order: Vec<usize>,
    attempt_count: usize,
    resend_after: Duration,
    next_attempt_at: Instant,
}

impl Schedule {
    fn new(authority_count: usize, first_index: usize, resend_after: Duration) -> Self {
        let mut order: Vec<usize> = (0..authority_count).collect();
        order.swap(0, first_index % authority_count);
        order[1..].shuffle(&mut rand::rng());
        Self { order, attempt_count: 0, resend_after, next_attempt_at: Instant::now() }
    }

    fn poll_authority(&mut self) -> Option<usize> {
        let now = Instant::now();
        (now >= self.next_attempt_at).then(|| {
            // Grows slowly: several faulty authorities in a row are likelier than a stalled ledger.
            let delay = self.resend_after.mul_f64(1.25_f64.powi(self.attempt_count.min(10) as i32));
            self.next_attempt_at = now + delay;
            self.attempt_count += 1;
            self.latest_authority()
        })
    }

    fn latest_authority(&self) -> usize {
        self.order[(self.attempt_count - 1) % self.order.len()]
    }

    /// Moves on once the latest attempt has ended: at once, except after a whole round.
    fn handle_reply(&mut self, authority: usize) {
        if authority != self.latest_authority() {
            return;
        }
        self.next_attempt_at = Instant::now();
        if self.attempt_count.is_multiple_of(self.order.len()) {
            let round_index = (self.attempt_count / self.order.len() - 1).min(10);
            let backoff = (INITIAL_BACKOFF * (1 << round_index)).min(MAX_BACKOFF);
            self.next_attempt_at += backoff.mul_f64(rand::random_range(0.5..1.0));
        }
    }
}

/// Collects the verdicts on one request's worth of updates.
struct Batch<'a> {
    client: &'a Client,
    updates: &'a [Update],
    /// For each undecided update, by ID and index: the authorities that found it invalid.
    pending: BTreeMap<(UpdateId, usize), BTreeSet<usize>>,
    results: Vec<Option<Result<Receipt, SubmitError>>>,
    last_failure: String,
}

impl<'a> Batch<'a> {
    fn new(client: &'a Client, updates: &'a [Update]) -> Self {
        let keys = updates.iter().map(Update::id).zip(0..);
        Self {
            client,
            updates,
            pending: keys.map(|key| (key, BTreeSet::new())).collect(),
            results: vec![None; updates.len()],
            last_failure: "no reply".to_owned(),
        }
    }

    fn handle_reply(
        &mut self,
        authority: usize,
        indexes: &[usize],
        reply: Result<SubmitReply, ClientError>,
    ) {
        match reply {
            Ok(reply) => {
                if let Err(error) = self.handle_proofs(&reply) {
                    self.last_failure = error.to_string();
                }
                for (&index, result) in indexes.iter().zip(&reply.results) {
                    if let SubmitResult::Rejected { error } = result {
                        self.handle_rejection(authority, index, error);
                    }
                }
            }
            Err(ClientError::Api(error)) => {
                indexes.iter().for_each(|&index| self.handle_rejection(authority, index, &error))
            }
            Err(error) => self.last_failure = error.to_string(),
        }
    }

    fn handle_proofs(&mut self, reply: &SubmitReply) -> Result<(), InvalidData> {
        for proof in &reply.proofs {
            for receipt in Receipt::from_proof(proof.decode_value()?, &self.client.committee)? {
                for ((_, index), _) in
                    self.pending.extract_if((receipt.id, 0)..=(receipt.id, usize::MAX), |_, _| true)
                {
                    let is_same_update = self.updates[index].compute_digest() == receipt.digest;
                    let receipt = receipt.clone();
                    self.results[index] = Some(if is_same_update {
                        Ok(receipt)
                    } else {
                        Err(SubmitError::Conflict(receipt))
                    });
                }
            }
        }
        Ok(())
    }

    fn handle_rejection(&mut self, authority: usize, index: usize, error: &ApiError) {
        self.last_failure.clone_from(&error.message);
        let id = self.updates[index].id();
        let is_permanent = match error.code {
            // Certified time lags after a stall, so the authority will accept this expiry later.
            ErrorCode::ExpiryTooLate => id.expires_at_ms > read_unix_ms() + self.client.max_ttl_ms,
            code => code.http_status() == 400,
        };
        let Some(rejecters) = self.pending.get_mut(&(id, index)).filter(|_| is_permanent) else {
            return;
        };
        rejecters.insert(authority);
        if rejecters.len() > self.client.committee.max_faulty()
            || rejecters.len() == self.client.authorities.len()
        {
            self.pending.remove(&(id, index));
            self.results[index] = Some(Err(SubmitError::Rejected(error.clone())));
        }
    }

    fn finish(self) -> Vec<Result<Receipt, SubmitError>> {
        let time_out = |update: &Update| {
            Err(SubmitError::TimedOut { id: update.id(), last_failure: self.last_failure.clone() })
        };
        self.results
            .into_iter()
            .zip(self.updates)
            .map(|(result, update)| result.unwrap_or_else(|| time_out(update)))
            .collect()
    }
}

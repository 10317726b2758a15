//! Reads that fail over between mirrors.

mod hedging;

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quorumsync_types::{AccountId, CheckpointNumber, EraTable, UpdateId, read_unix_ms};
use reqwest::Url;
use tokio::time::{Instant, sleep_until};

use self::hedging::HEDGE_DELAY;
use crate::{
    ClientError, NodeClient,
    api::{
        ApiError, BalancesReply, Consistency, ConsistencyLabel, ErrorCode, HistoryQuery,
        HistoryReply, MAX_ACCOUNTS_PER_REQUEST, ReadContext, UpdateReply, validate_update_id,
    },
    watermarks::Watermarks,
};

/// How long a read waits for a mirror that has reached another's unverified answer, before it accepts
/// a `current` answer below that. All mirrors are asked by then.
const CONTRADICTION_DELAY: Duration = Duration::from_millis(600);
/// An unverified read lacks genesis, so its checks allow the earliest one.
const UNKNOWN_GENESIS_MS: u64 = 0;
const MAX_PARALLEL_BATCHES: usize = 8;

/// A client of several mirrors of one ledger. Clones share their connections and their state.
///
/// A read goes to the mirror that answered last, at first the first one. When that fails, lies or
/// is slow, the read also goes to the next, and the first valid answer wins. It fails only if every
/// mirror does. Except with `as_of` and `at`, no answer is at an earlier checkpoint than one that this client
/// returned before the read began. For verified reads only verified answers count. An unverified
/// answer stops counting once another mirror's `current` answer is lower, and no mirror reaches it.
#[derive(Clone, Debug)]
pub struct MirrorClient {
    mirrors: Arc<[NodeClient]>,
    state: Arc<Mutex<FailoverState>>,
}

#[derive(Debug, Default)]
struct FailoverState {
    /// Indexes of `mirrors`, in the order in which a read asks them.
    order: Vec<usize>,
    watermarks: Watermarks,
}

impl From<NodeClient> for MirrorClient {
    fn from(mirror: NodeClient) -> Self {
        Self::from_nodes(vec![mirror])
    }
}

impl MirrorClient {
    pub fn new(mirror_urls: Vec<Url>) -> Result<Self, ClientError> {
        if mirror_urls.is_empty() {
            return Err(ApiError::invalid_field("mirror_urls", "the list is empty").into());
        }
        Ok(Self::from_nodes(NodeClient::from_urls(mirror_urls)?))
    }

    fn from_nodes(mirrors: Vec<NodeClient>) -> Self {
        let state = FailoverState { order: (0..mirrors.len()).collect(), ..Default::default() };
        Self { mirrors: mirrors.into(), state: Arc::new(Mutex::new(state)) }
    }

    /// Like [`NodeClient::get_balances`], for any number of accounts.
    pub async fn get_balances(
        &self,
        accounts: &[AccountId],
        consistency: Consistency,
    ) -> Result<BalancesReply, ClientError> {
        read_in_batches(accounts, consistency, |accounts, consistency| {
            let read = move |mirror, query| NodeClient::get_balances(mirror, accounts, query);
            let codes =
                list_credible_codes(consistency.validate(UNKNOWN_GENESIS_MS, read_unix_ms()));
            self.read_monotonically(consistency, false, codes, read, |reply| &reply.context)
        })
        .await
    }

    /// Like [`NodeClient::get_verified_balances`], for any number of accounts. Beyond those of one
    /// request, the result has no `proof`, since each request had its own.
    pub async fn get_verified_balances(
        &self,
        accounts: &[AccountId],
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<BalancesReply, ClientError> {
        read_in_batches(accounts, consistency, |accounts, consistency| {
            let read = move |mirror, consistency| {
                NodeClient::get_verified_balances(mirror, accounts, consistency, eras)
            };
            let validation =
                consistency.validate(eras.genesis_header().timestamp_ms, read_unix_ms());
            let codes = list_credible_codes(validation.and(consistency.validate_provable("as_of")));
            self.read_monotonically(consistency, true, codes, read, |reply| &reply.context)
        })
        .await
    }

    /// See [`NodeClient::get_update`].
    pub async fn get_update(
        &self,
        id: UpdateId,
        consistency: Consistency,
    ) -> Result<UpdateReply, ClientError> {
        let read = |mirror, consistency| NodeClient::get_update(mirror, id, consistency);
        let codes = list_credible_codes(consistency.validate(UNKNOWN_GENESIS_MS, read_unix_ms()));
        self.read_monotonically(consistency, false, codes, read, |reply| &reply.context).await
    }

    /// See [`NodeClient::get_verified_update`].
    pub async fn get_verified_update(
        &self,
        id: UpdateId,
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<UpdateReply, ClientError> {
        let read =
            |mirror, consistency| NodeClient::get_verified_update(mirror, id, consistency, eras);
        let genesis_ms = eras.genesis_header().timestamp_ms;
        let validation = consistency.validate(genesis_ms, read_unix_ms());
        let codes = list_credible_codes(validation.and(validate_update_id(id, genesis_ms)));
        self.read_monotonically(consistency, true, codes, read, |reply| &reply.context).await
    }

    /// See [`NodeClient::get_history`].
    pub async fn get_history(
        &self,
        account: AccountId,
        query: HistoryQuery,
    ) -> Result<HistoryReply, ClientError> {
        let read = |mirror, consistency| {
            NodeClient::get_history(mirror, account, query.with_consistency(consistency))
        };
        // A 404 is this read's answer for an unknown account, and is believed like any other.
        let codes = &[list_credible_codes(query.validate_limit()), &[ErrorCode::NotFound]].concat();
        self.read_monotonically(query.to_consistency()?, false, codes, read, |reply| &reply.context)
            .await
    }

    /// See [`NodeClient::get_verified_history`]. A mirror that proves that the account does not exist
    /// ends the read at once, with its `not_found`.
    pub async fn get_verified_history<'a>(
        &'a self,
        account: AccountId,
        query: HistoryQuery,
        eras: &EraTable,
    ) -> Result<HistoryReply, ClientError> {
        let read = |mirror: &'a NodeClient, consistency| async move {
            let query = query.with_consistency(consistency);
            let error = match mirror.get_verified_history(account, query, eras).await {
                Err(error) if error.code() == Some(ErrorCode::NotFound) => error,
                result => return result.map(|reply| (reply.context, Ok(reply))),
            };
            let reply = mirror.get_verified_balances(&[account], consistency, eras).await?;
            if reply.balances[0].balance.is_none() {
                return Ok((reply.context, Err(error)));
            }
            let message = format!("the mirror had no history of account {account}, which exists");
            Err(ApiError::new(ErrorCode::Behind, message).into())
        };
        let consistency = query.to_consistency()?;
        // Only a freshness proof covers the page's own checkpoint.
        let is_verified = consistency.label() == ConsistencyLabel::Current;
        let codes = list_credible_codes(query.validate_limit());
        self.read_monotonically(consistency, is_verified, codes, read, |(context, _)| context)
            .await?
            .1
    }

    async fn read_monotonically<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        consistency: Consistency,
        is_verified: bool,
        credible_codes: &[ErrorCode],
        read: impl Fn(&'a NodeClient, Consistency) -> F,
        get_context: fn(&T) -> &ReadContext,
    ) -> Result<T, ClientError> {
        let earlier = &match (consistency, &self.state.lock().watermarks) {
            (Consistency::AsOf(_) | Consistency::At(_), _) => Watermarks::default(),
            (_, watermarks) if is_verified => watermarks.without_claims(),
            (_, watermarks) => watermarks.clone(),
        };
        let consistency = match consistency {
            Consistency::AtLeast(number) => Consistency::AtLeast(number.max(earlier.verified)),
            other => other,
        };
        let (read, watermark, started_at) = (&read, earlier.get_highest(), Instant::now());
        let read_mirror = |mirror| async move {
            let mut reply = read(mirror, consistency).await?;
            // A mirror may meet the condition and still be behind another. No `current` answer is.
            if get_context(&reply).checkpoint < watermark
                && consistency.label() != ConsistencyLabel::Current
            {
                reply = read(mirror, Consistency::Current).await?;
            }
            let (number, minimum) =
                (get_context(&reply).checkpoint, earlier.get_minimum(mirror.url()));
            if number < minimum {
                let message = format!(
                    "the mirror is behind: it answered at checkpoint {number}, \
                     and an earlier answer was at {minimum}"
                );
                return Err(ApiError::new(ErrorCode::Behind, message).into());
            }
            // Either this answer or the earlier one is false. A refusal would not stop a mirror that
            // lies, since it can name any checkpoint, and would stop an honest one for ever.
            if number < watermark {
                sleep_until(started_at + CONTRADICTION_DELAY).await;
            }
            Ok((mirror, reply))
        };
        let (mirror, reply) = self.race_mirrors(HEDGE_DELAY, credible_codes, read_mirror).await?;
        let number = get_context(&reply).checkpoint;
        let watermarks = &mut self.state.lock().watermarks;
        watermarks.discard_contradicted_claims(earlier, number);
        watermarks.record_answer(mirror.url(), number, is_verified);
        Ok(reply)
    }

    pub(crate) fn record_answer(&self, mirror: &Url, number: CheckpointNumber, is_verified: bool) {
        self.state.lock().watermarks.record_answer(mirror, number, is_verified);
    }

    /// Returns the mirrors in the order in which a read would ask them.
    pub(crate) fn list_mirrors(&self) -> Vec<NodeClient> {
        self.state.lock().order.iter().map(|&index| self.mirrors[index].clone()).collect()
    }

    fn demote_mirrors(&self, indexes: &[usize]) {
        self.state.lock().order.sort_by_key(|index| indexes.contains(index));
    }

    /// Another mirror's answer would hide a false one from the caller.
    pub(crate) fn log_failure(&self, mirror: &NodeClient, error: &ClientError) {
        match error {
            ClientError::Verification(cause) if self.mirrors.len() > 1 => {
                tracing::warn!(url = %mirror.url(), %cause, "a mirror's reply failed verification");
            }
            _ => tracing::debug!(url = %mirror.url(), ?error, "a read from a mirror failed"),
        }
    }
}

/// Returns the refusals that a read believes: a 400, if the client's own `validation` fails too.
fn list_credible_codes<T>(validation: Result<T, ApiError>) -> &'static [ErrorCode] {
    if validation.is_err() { &[ErrorCode::InvalidRequest] } else { &[] }
}

/// Reads the first batch of `accounts` with `consistency`, and the others at that reply's checkpoint.
async fn read_in_batches<'a, F: Future<Output = Result<BalancesReply, ClientError>>>(
    accounts: &'a [AccountId],
    consistency: Consistency,
    read_batch: impl Fn(&'a [AccountId], Consistency) -> F,
) -> Result<BalancesReply, ClientError> {
    let mut batches = accounts.chunks(MAX_ACCOUNTS_PER_REQUEST);
    let mut reply = read_batch(batches.next().unwrap_or_default(), consistency).await?;
    let as_of = Consistency::AsOf(reply.context.checkpoint);
    let reads = Vec::from_iter(batches.map(|batch| read_batch(batch, as_of)));
    let mut later_replies = stream::iter(reads).buffered(MAX_PARALLEL_BATCHES);
    while let Some(later) = later_replies.try_next().await? {
        reply.balances.extend(later.balances);
        reply.proof = None;
    }
    Ok(reply)
}

//! What the replies so far prove about a batch of updates.

use std::{
    collections::{BTreeMap, BTreeSet},
    error::Error,
};

use quorumsync_types::{InvalidData, Update, UpdateId, read_unix_ms};
use tokio::time::Instant;

use super::{Client, IndexedResult, overload::OverloadState};
use crate::{
    ClientError, Receipt, SubmitError,
    api::{ApiError, ErrorCode, SubmitReply, SubmitResult},
};

/// One request to one authority.
pub(super) struct Attempt {
    pub authority: usize,
    /// The updates that the request carries.
    pub indexes: Vec<usize>,
    /// Asks for the receipts of updates that this authority has already accepted.
    pub is_follow_up: bool,
}

/// An update without a result.
pub(super) struct PendingUpdate {
    pub resendable_at: Instant,
    /// The authorities that found it invalid, with their reasons.
    rejections: BTreeMap<usize, ErrorCode>,
}

/// Collects the verdicts on one request's worth of updates.
pub(super) struct Batch<'a> {
    client: &'a Client,
    updates: &'a [Update],
    /// By ID and index.
    pub pending: BTreeMap<(UpdateId, usize), PendingUpdate>,
    /// The results that the caller has not received yet.
    results: Vec<IndexedResult>,
    pub overload: OverloadState,
    pub last_failure: String,
}

impl<'a> Batch<'a> {
    pub fn new(client: &'a Client, updates: &'a [Update]) -> Self {
        let resendable_at = Instant::now();
        let keys = updates.iter().map(Update::id).zip(0..);
        let pending = keys
            .map(|key| (key, PendingUpdate { resendable_at, rejections: BTreeMap::new() }))
            .collect();
        Self {
            client,
            updates,
            pending,
            results: Vec::new(),
            overload: OverloadState::default(),
            last_failure: "no reply".to_owned(),
        }
    }

    pub fn create_attempt(&self, authority: usize) -> Attempt {
        let now = Instant::now();
        let resendable = self.pending.iter().filter(|(_, update)| update.resendable_at <= now);
        let indexes = resendable.map(|(&(_, index), _)| index);
        Attempt {
            authority,
            indexes: indexes.take(self.overload.get_max_update_count()).collect(),
            is_follow_up: false,
        }
    }

    pub fn is_any_pending(&self, attempt: &Attempt) -> bool {
        attempt
            .indexes
            .iter()
            .any(|&index| self.pending.contains_key(&(self.updates[index].id(), index)))
    }

    /// Returns a follow-up if the authority accepted updates without saving them, as it does when
    /// its stream has room for only a part of the batch.
    pub fn handle_reply(
        &mut self,
        attempt: &Attempt,
        reply: Result<SubmitReply, ClientError>,
    ) -> Option<Attempt> {
        let results = match reply.and_then(|reply| Ok(self.handle_proofs(attempt, reply)?)) {
            Ok(results) => results,
            Err(ClientError::Api(error)) => {
                vec![SubmitResult::Rejected { error }; attempt.indexes.len()]
            }
            Err(error) => {
                self.record_failure(attempt.authority, describe_error(&error));
                return None;
            }
        };
        let is_rate_limited = |result: &SubmitResult| matches!(result, SubmitResult::Rejected { error } if error.code == ErrorCode::RateLimited);
        if !attempt.is_follow_up {
            let refused_count = results.iter().filter(|result| is_rate_limited(result)).count();
            self.overload.record_reply(attempt.indexes.len(), refused_count);
        }
        let resendable_at = Instant::now() + self.client.compute_resend_delay();
        let mut indexes = Vec::new();
        for (&index, result) in attempt.indexes.iter().zip(results) {
            match (result, self.pending.get_mut(&(self.updates[index].id(), index))) {
                (SubmitResult::Rejected { error }, _) => {
                    self.handle_rejection(attempt.authority, index, error)
                }
                (SubmitResult::Accepted { .. }, Some(update)) if !attempt.is_follow_up => {
                    update.resendable_at = resendable_at;
                    indexes.push(index);
                }
                _ => {}
            }
        }
        (!indexes.is_empty()).then_some(Attempt {
            authority: attempt.authority,
            indexes,
            is_follow_up: true,
        })
    }

    /// Settles the updates that the reply proves, and returns its unverified results.
    ///
    /// Stops at the first proof that reveals no further update of `attempt`, so that the request
    /// bounds the work.
    fn handle_proofs(
        &mut self,
        attempt: &Attempt,
        reply: SubmitReply,
    ) -> Result<Vec<SubmitResult>, InvalidData> {
        let mut unproven_ids: BTreeSet<_> =
            attempt.indexes.iter().map(|&index| self.updates[index].id()).collect();
        for proof in reply.proofs {
            let mut receipts = Receipt::from_proof(proof.decode_value()?, &self.client.eras)?;
            receipts.retain(|receipt| unproven_ids.remove(&receipt.id));
            if receipts.is_empty() {
                return Err(InvalidData::malformed(
                    "proofs",
                    "one is repeated, or reveals no update of the request",
                ));
            }
            for receipt in receipts {
                for ((_, index), _) in
                    self.pending.extract_if((receipt.id, 0)..=(receipt.id, usize::MAX), |_, _| true)
                {
                    let is_same_update = self.updates[index].compute_digest() == receipt.digest;
                    let receipt = receipt.clone();
                    let result = if is_same_update {
                        Ok(receipt)
                    } else {
                        Err(SubmitError::Conflict(receipt))
                    };
                    self.results.push((index, result));
                }
            }
        }
        Ok(reply.results)
    }

    fn handle_rejection(&mut self, authority: usize, index: usize, error: ApiError) {
        self.record_failure(authority, error.to_string());
        let id = self.updates[index].id();
        let Some(required_count) = self.count_required_rejections(id, error.code) else { return };
        let Some(PendingUpdate { rejections, .. }) = self.pending.get_mut(&(id, index)) else {
            return;
        };
        rejections.insert(authority, error.code);
        if rejections.values().filter(|&&code| code == error.code).count() >= required_count {
            self.pending.remove(&(id, index));
            self.results.push((index, Err(SubmitError::Rejected(error))));
        }
    }

    /// Returns how many authorities must answer `code` to end the attempts; `None` if no number does.
    fn count_required_rejections(&self, id: UpdateId, code: ErrorCode) -> Option<usize> {
        let Client { eras, authorities, max_ttl_ms, .. } = self.client;
        let one_honest_count = authorities.len().min(eras.get_committee().max_faulty() + 1);
        match code {
            // Any fewer may all lag or lie. A quorum has an honest signer of every certificate.
            ErrorCode::UnknownPayer => Some(eras.get_committee().quorum()),
            // A lagging authority may lack a rotation, or the era that allows one.
            ErrorCode::WrongKey | ErrorCode::InvalidRotation => {
                Some(authorities.len().min(eras.get_committee().quorum()))
            }
            // An authority's time may lag, so the client's own clock must agree.
            ErrorCode::ExpiryTooLate => {
                (id.expires_at_ms > read_unix_ms() + max_ttl_ms).then_some(one_honest_count)
            }
            // Each authority has its own tokens.
            ErrorCode::Unauthorized => Some(authorities.len()),
            code => (code.http_status() == 400).then_some(one_honest_count),
        }
    }

    fn record_failure(&mut self, authority: usize, failure: String) {
        if failure != self.last_failure {
            tracing::debug!(url = %self.client.authorities[authority].url(), ?failure, "attempt failed");
        }
        self.last_failure = failure;
    }

    pub fn take_results(&mut self) -> Vec<IndexedResult> {
        std::mem::take(&mut self.results)
    }

    /// Returns a timeout for each pending update.
    pub fn finish(self) -> Vec<IndexedResult> {
        let time_out = |(id, index)| {
            (index, Err(SubmitError::TimedOut { id, last_failure: self.last_failure.clone() }))
        };
        self.pending.into_keys().map(time_out).collect()
    }
}

fn describe_error(error: &dyn Error) -> String {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

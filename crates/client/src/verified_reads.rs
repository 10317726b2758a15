//! Reads that check a reply against its proofs and its request.

use std::time::Duration;

use quorumsync_types::{
    AbsenceCursor, AbsenceProof, AccountId, CheckpointHeader, CheckpointNumber, EraTable,
    InvalidData, Manifest, Nonce, UpdateId, read_unix_ms, require_match,
};

use crate::{
    ClientError, NodeClient,
    api::{
        ApiError, BalancesReply, Consistency, ErrorCode, FreshnessProof, HistoryQuery,
        HistoryReply, ReadContext, UpdateReply, UpdateStatus,
    },
    eras::{check_era, repeat_after_handover},
};

/// The age that the latest checkpoint may have by the client's clock: the 5 s after which nodes report
/// a stalled ledger, and the 5 s from which they report a skewed clock.
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(10);

impl NodeClient {
    /// Like [`Self::get_balances`], but verifies the proof, and that the reply is for `accounts` at a
    /// checkpoint that `consistency` allows.
    ///
    /// A `current` read carries a new nonce, and its freshness is proved too. No proof covers the age of a
    /// `bounded` one, which fails as `behind` if the local clock shows it to be over 10 s older than allowed.
    pub async fn get_verified_balances(
        &self,
        accounts: &[AccountId],
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<BalancesReply, ClientError> {
        repeat_after_handover(eras, || self.read_balances_once(accounts, consistency, eras)).await
    }

    async fn read_balances_once(
        &self,
        accounts: &[AccountId],
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<BalancesReply, ClientError> {
        let (sent_at_ms, consistency) = (read_unix_ms(), add_nonce(consistency));
        let reply = self.get_balances(accounts, consistency.with_proof()).await?;
        let verify_reply =
            || reply.verify_with(|checkpoint| self.proof_cache.verify_checkpoint(checkpoint, eras));
        let header = self.verify_in_any_era(eras, verify_reply).await?;
        self.verify_freshness(reply.freshness.as_ref(), &header, consistency, eras)?;
        let has_accounts = reply.balances.iter().map(|entry| &entry.account).eq(accounts);
        require_match(has_accounts, "the request", reply.context.checkpoint)?;
        self.verify_consistency(&reply.context, consistency, eras).await?;
        check_age(&reply.context, consistency, sent_at_ms)?;
        self.verify_anchor(&header, eras).await?;
        Ok(reply)
    }

    /// Like [`Self::get_update`], but verifies the reply's checkpoint and status: a saved update
    /// with its outcome and any opened account, and the absence of any other from every checkpoint that could admit it.
    /// That takes a few KiB for each checkpoint of the ledger's `max_ttl_ms`.
    ///
    /// `saved` and `expired` are final, and `not_found` is as fresh as a balance is.
    pub async fn get_verified_update(
        &self,
        id: UpdateId,
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<UpdateReply, ClientError> {
        repeat_after_handover(eras, || self.read_update_once(id, consistency, eras)).await
    }

    async fn read_update_once(
        &self,
        id: UpdateId,
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<UpdateReply, ClientError> {
        let (sent_at_ms, consistency) = (read_unix_ms(), add_nonce(consistency));
        let reply = self.get_update(id, consistency.with_proof()).await?;
        let context = &reply.context;
        eras.check_ledger_id(context.ledger_id)?;
        self.verify_consistency(context, consistency, eras).await?;
        let verify_checkpoint = async || {
            let header = self.verify_context(context, eras).await?;
            self.verify_freshness(reply.freshness.as_ref(), &header, consistency, eras)
        };
        if reply.status == UpdateStatus::Saved || reply.update.is_some() || reply.proof.is_some() {
            // Checked first, because another update's anchor could be a long download.
            let has_id = reply.update.as_ref().is_none_or(|update| update.id == id);
            require_match(has_id, "the request", context.checkpoint)?;
            let update = self.verify_in_any_era(eras, || reply.verify(eras)).await?;
            if update.checkpoint != context.checkpoint
                || matches!(consistency, Consistency::Fresh(_))
            {
                verify_checkpoint().await?;
            }
            let opened_account = match update.is_applied_opening() {
                true => Some(self.find_opened_account(id, update.checkpoint, eras).await?),
                false => None,
            };
            require_match(
                reply.opened_account == opened_account,
                "opened_account",
                update.checkpoint,
            )?;
            return Ok(reply);
        }
        require_match(reply.opened_account.is_none(), "opened_account", context.checkpoint)?;
        if id.expires_at_ms <= eras.genesis_header().timestamp_ms {
            let detail = format!("update {id} expired before this ledger began");
            return Err(InvalidData::malformed("status", detail).into());
        }
        let has_expired = id.expires_at_ms <= context.timestamp_ms;
        let is_status_right = has_expired == (reply.status == UpdateStatus::Expired);
        require_match(is_status_right, "the reply's status", context.checkpoint)?;
        verify_checkpoint().await?;
        if !has_expired {
            check_age(context, consistency, sent_at_ms)?;
        }
        self.verify_absence(id, context.checkpoint, eras).await?;
        Ok(reply)
    }

    /// Like [`Self::get_history`], with the checks of [`HistoryReply::verify`]. A `current` read carries a
    /// new nonce, and also proves that the page's checkpoint is certified and the latest.
    pub async fn get_verified_history(
        &self,
        account: AccountId,
        query: HistoryQuery,
        eras: &EraTable,
    ) -> Result<HistoryReply, ClientError> {
        let read_page = || async {
            let consistency = add_nonce(query.to_consistency()?);
            let query = HistoryQuery { proof: true, ..query.with_consistency(consistency) };
            let reply = self.get_history(account, query).await?;
            require_match(reply.account == account, "the request", reply.context.checkpoint)?;
            let verify_page = || reply.verify_certificates(query, eras);
            for header in self.verify_in_any_era(eras, verify_page).await? {
                self.verify_anchor(&header, eras).await?;
            }
            if let Consistency::Fresh(_) = consistency {
                let header = self.verify_context(&reply.context, eras).await?;
                self.verify_freshness(reply.freshness.as_ref(), &header, consistency, eras)?;
            }
            // Else a mirror could call a page `current` that has no freshness proof.
            self.verify_consistency(&reply.context, consistency, eras).await?;
            Ok(reply)
        };
        repeat_after_handover(eras, read_page).await
    }

    /// Like [`Self::get_checkpoint`], but verifies the reply, and that it is for `number`.
    pub async fn get_verified_manifest(
        &self,
        number: CheckpointNumber,
        eras: &EraTable,
    ) -> Result<Manifest, ClientError> {
        let reply = self.get_checkpoint(number).await?;
        require_match(reply.header.number == number, "the request", reply.header.number)?;
        self.verify_in_any_era(eras, || reply.verify(eras)).await
    }

    /// The caller verifies `context` itself.
    async fn verify_consistency(
        &self,
        context: &ReadContext,
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<(), ClientError> {
        check_era(context, consistency, eras)?;
        let is_in_range = match consistency {
            Consistency::Current | Consistency::Fresh(_) | Consistency::Bounded(_) => true,
            Consistency::AtLeast(number) => context.checkpoint >= number,
            Consistency::AsOf(number) => context.checkpoint == number,
            Consistency::At(time) => {
                let next = CheckpointNumber(context.checkpoint.0.saturating_add(1));
                let next_ms = self.get_verified_manifest(next, eras).await?.header.timestamp_ms;
                (context.timestamp_ms..next_ms).contains(&time.0)
            }
        };
        let is_valid = is_in_range && context.consistency == consistency.label();
        Ok(require_match(is_valid, "the requested consistency", context.checkpoint)?)
    }

    async fn verify_context(
        &self,
        context: &ReadContext,
        eras: &EraTable,
    ) -> Result<CheckpointHeader, ClientError> {
        let header = match context.checkpoint {
            CheckpointNumber::GENESIS => *eras.genesis_header(),
            number => self.get_verified_manifest(number, eras).await?.header,
        };
        context.check_header(&header)?;
        Ok(header)
    }

    /// Verifies that the certified `header` is current, if `consistency` has a nonce.
    fn verify_freshness(
        &self,
        proof: Option<&FreshnessProof>,
        header: &CheckpointHeader,
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<(), ClientError> {
        let Consistency::Fresh(nonce) = consistency else { return Ok(()) };
        let proof =
            proof.ok_or_else(|| InvalidData::malformed("freshness", "the reply has none"))?;
        Ok(self.proof_cache.verify_freshness(proof, nonce, eras)?.verify_current(header)?)
    }

    /// Verifies that no checkpoint up to and including `through` holds `id`.
    async fn verify_absence(
        &self,
        id: UpdateId,
        through: CheckpointNumber,
        eras: &EraTable,
    ) -> Result<(), ClientError> {
        let mut next = (through != CheckpointNumber::GENESIS).then(|| AbsenceCursor::from(through));
        while let Some(cursor) = next {
            let reply = self.get_absence(id, cursor.through).await.map_err(|error| match error
                .code()
            {
                Some(ErrorCode::NotFound) => {
                    let detail = format!("the mirror does not prove that {id} is absent: {error}");
                    InvalidData::malformed("status", detail).into()
                }
                _ => error,
            })?;
            let proof = reply.proof.decode_value::<AbsenceProof>()?;
            next = self.verify_in_any_era(eras, || proof.verify(eras, id, cursor)).await?;
        }
        Ok(())
    }
}

fn add_nonce(consistency: Consistency) -> Consistency {
    match consistency {
        Consistency::Current => Consistency::Fresh(Nonce::generate()),
        other => other,
    }
}

fn check_age(
    context: &ReadContext,
    consistency: Consistency,
    sent_at_ms: u64,
) -> Result<(), ApiError> {
    let Consistency::Bounded(max_staleness) = consistency else { return Ok(()) };
    let max_age = max_staleness.saturating_add(MAX_CHECKPOINT_AGE);
    let age = Duration::from_millis(sent_at_ms.saturating_sub(context.timestamp_ms));
    if age <= max_age {
        return Ok(());
    }
    let message = format!(
        "checkpoint {} is {age:?} old, expected at most {max_age:?}: the mirror is behind, \
         the ledger has stalled, or the local clock is ahead",
        context.checkpoint
    );
    Err(ApiError::new(ErrorCode::Behind, message))
}

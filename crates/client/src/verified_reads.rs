//! Reads that check a reply against its proof, its request and the client's clock.

use std::time::Duration;

use quorumsync_types::{
    AccountId, CheckpointNumber, EraTable, InvalidData, Manifest, UpdateId, read_unix_ms,
    require_match,
};

use crate::{
    ClientError, NodeClient,
    api::{
        ApiError, BalancesReply, Consistency, ErrorCode, ReadContext, UpdateReply, UpdateStatus,
    },
};

/// The age that the latest checkpoint may have by the client's clock: the 5 s after which nodes report
/// a stalled ledger, and the 5 s from which they report a skewed clock.
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(10);

impl NodeClient {
    /// Like [`Self::get_balances`], but verifies the proof, and that the reply is for `accounts` at a
    /// checkpoint that `consistency` allows.
    ///
    /// No proof covers freshness. A `current` or `bounded` read fails as `behind` if the local clock
    /// shows its checkpoint to be over 10 s older than it allows.
    pub async fn get_verified_balances(
        &self,
        accounts: &[AccountId],
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<BalancesReply, ClientError> {
        let sent_at_ms = read_unix_ms();
        let reply = self.get_balances(accounts, consistency.with_proof()).await?;
        reply.verify(eras)?;
        let has_accounts = reply.balances.iter().map(|entry| &entry.account).eq(accounts);
        require_match(has_accounts, "the request", reply.context.checkpoint)?;
        check_consistency(&reply.context, consistency)?;
        check_age(&reply.context, consistency, sent_at_ms)?;
        Ok(reply)
    }

    /// Like [`Self::get_update`], but verifies the proof of a saved update, and that certified time
    /// has reached the expiry of an expired one. No proof shows that an update is not saved.
    pub async fn get_verified_update(
        &self,
        id: UpdateId,
        consistency: Consistency,
        eras: &EraTable,
    ) -> Result<UpdateReply, ClientError> {
        let reply = self.get_update(id, consistency.with_proof()).await?;
        // A mirror of another ledger truthfully reports a saved update of this one as expired.
        eras.check_ledger_id(reply.context.ledger_id)?;
        check_consistency(&reply.context, consistency)?;
        if reply.status == UpdateStatus::Saved || reply.update.is_some() || reply.proof.is_some() {
            require_match(reply.verify(eras)?.id == id, "the request", reply.context.checkpoint)?;
        } else if reply.status == UpdateStatus::Expired {
            self.verify_expiry(id, &reply.context, eras).await?;
        }
        Ok(reply)
    }

    /// Like [`Self::get_checkpoint`], but verifies the reply, and that it is for `number`.
    pub async fn get_verified_manifest(
        &self,
        number: CheckpointNumber,
        eras: &EraTable,
    ) -> Result<Manifest, ClientError> {
        let manifest = self.get_checkpoint(number).await?.verify(eras)?;
        require_match(manifest.header.number == number, "the request", manifest.header.number)?;
        Ok(manifest)
    }

    async fn verify_expiry(
        &self,
        id: UpdateId,
        context: &ReadContext,
        eras: &EraTable,
    ) -> Result<(), ClientError> {
        // A mirror has no certificate of genesis, or of the checkpoint before its oldest.
        let oldest = context.oldest_checkpoint.unwrap_or(CheckpointNumber::GENESIS.next());
        let header = self.get_verified_manifest(context.checkpoint.max(oldest), eras).await?.header;
        if header.number == context.checkpoint {
            context.check_header(&header)?;
        }
        let timestamp_ms = header.timestamp_ms.min(context.timestamp_ms);
        if timestamp_ms < id.expires_at_ms {
            let detail = format!("update {id} has not expired at certified time {timestamp_ms}");
            return Err(InvalidData::malformed("status", detail).into());
        }
        Ok(())
    }
}

fn check_consistency(context: &ReadContext, consistency: Consistency) -> Result<(), InvalidData> {
    let is_in_range = match consistency {
        Consistency::Current | Consistency::Bounded(_) => true,
        Consistency::AtLeast(number) => context.checkpoint >= number,
        Consistency::AsOf(number) => context.checkpoint == number,
    };
    let has_label = context.consistency == consistency.label();
    require_match(is_in_range && has_label, "the requested consistency", context.checkpoint)
}

fn check_age(
    context: &ReadContext,
    consistency: Consistency,
    sent_at_ms: u64,
) -> Result<(), ApiError> {
    let max_age = match consistency {
        Consistency::Current => MAX_CHECKPOINT_AGE,
        Consistency::Bounded(max_staleness) => max_staleness.saturating_add(MAX_CHECKPOINT_AGE),
        Consistency::AtLeast(_) | Consistency::AsOf(_) => return Ok(()),
    };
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

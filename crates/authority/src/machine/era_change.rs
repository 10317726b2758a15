//! From an approved change to the closure that a leader proposes.
//!
//! Closing an era cannot be undone. So a closing cut needs recent statements by the next era's
//! members that they could vote at once. Nothing here is durable: peers repeat what a restart loses.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use quorumsync_types::{
    ApprovedEraChange, AuthorityIndex, AuthorityMessage, Committee, EraChangeStatus, EraClosure,
    EraDigest, EraReadiness, IncidentKind, InvalidData, Signed,
};
use rand::seq::IteratorRandom;

use super::{RETRY_INTERVAL, context::Context, recovery::Recovery, replica::Replica};

/// A statement also expires by cuts, but those may have stopped together with its signer.
const READINESS_LIFETIME: Duration = RETRY_INTERVAL.saturating_mul(3);

#[derive(Default)]
pub(super) struct EraChanges {
    pending: Option<PendingChange>,
    /// The last era for which this process has reported that it is ready.
    reported_era: Option<EraDigest>,
    /// Whether the store and the archive together have no gap, so that leavers need not keep theirs.
    pub holds_history: bool,
}

struct PendingChange {
    approved: Arc<ApprovedEraChange>,
    digest: EraDigest,
    committee: Committee,
    /// The newest verified statement of each member of `committee`, with its arrival time.
    statements: BTreeMap<AuthorityIndex, (Signed<EraReadiness>, Duration)>,
}

impl PendingChange {
    fn iter_statements(&self, now: Duration) -> impl Iterator<Item = Signed<EraReadiness>> {
        let recent =
            self.statements.values().filter(move |(_, time)| now < *time + READINESS_LIFETIME);
        recent.map(|&(statement, _)| statement)
    }
}

impl EraChanges {
    /// Makes `approved` the pending change, and passes it on. Repeating that one is no error.
    pub fn submit_change(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        approved: Arc<ApprovedEraChange>,
    ) -> Result<(), InvalidData> {
        if self.is_pending(&approved) {
            return Ok(());
        }
        self.check_relevance(context, replica, &approved)?;
        approved.verify(&context.eras)?;
        self.adopt_change(context, approved);
        Ok(())
    }

    pub fn receive_change(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        sender: AuthorityIndex,
        approved: Arc<ApprovedEraChange>,
    ) {
        if self.check_relevance(context, replica, &approved).is_ok() {
            match approved.verify(&context.eras) {
                Ok(()) => self.adopt_change(context, approved),
                Err(error) => context.report_incident(sender, IncidentKind::InvalidMessage, error),
            }
        }
    }

    fn is_pending(&self, approved: &ApprovedEraChange) -> bool {
        self.pending.as_ref().is_some_and(|pending| pending.approved.change == approved.change)
    }

    /// Checks what an honest sender can get wrong, because it depends on the time.
    fn check_relevance(
        &self,
        context: &Context,
        replica: &Replica,
        ApprovedEraChange { change, .. }: &ApprovedEraChange,
    ) -> Result<(), InvalidData> {
        let reject = |field, detail: String| Err(InvalidData::malformed(field, detail));
        let (number, era) = (change.next.number, context.era);
        if number != era.next() {
            return reject("number", format!("{number} does not follow the current era {era}"));
        }
        if !context.is_listed(context.index) {
            return reject("authority", format!("{} is not listed in era {era}", context.index));
        }
        change.check_time(get_ledger_time_ms(context, replica))?;
        match self.pending.as_ref().map(|pending| &pending.approved.change) {
            Some(pending)
                if (pending.created_at_ms, pending.to_approval().0)
                    >= (change.created_at_ms, change.to_approval().0) =>
            {
                let (actual, minimum) = (change.created_at_ms, pending.created_at_ms);
                reject(
                    "created_at_ms",
                    format!("{actual} is not after the pending change's {minimum}"),
                )
            }
            _ => Ok(()),
        }
    }

    fn adopt_change(&mut self, context: &mut Context, approved: Arc<ApprovedEraChange>) {
        let next = &approved.change.next;
        let (digest, committee) =
            (next.compute_digest(), next.to_committee(context.eras.ledger_id()));
        tracing::info!(era = %next.number, %digest, "an era change is pending");
        for recipient in context.list_other_authorities() {
            context.send_message(recipient, AuthorityMessage::EraChange(approved.clone()));
        }
        self.pending =
            Some(PendingChange { approved, digest, committee, statements: BTreeMap::new() });
    }

    /// Repeats the pending change to one peer, and this authority's readiness to the leaders.
    pub fn retry_change(&mut self, context: &mut Context, replica: &Replica, recovery: &Recovery) {
        let time_ms = get_ledger_time_ms(context, replica);
        self.pending.take_if(|pending| pending.approved.change.check_time(time_ms).is_err());
        let Some(pending) = &mut self.pending else { return };
        if let Some(recipient) =
            context.list_other_authorities().into_iter().choose(&mut context.rng)
        {
            context.send_message(recipient, AuthorityMessage::EraChange(pending.approved.clone()));
        }
        let is_reachable =
            |index: &AuthorityIndex| *index == context.index || replica.connected.contains(index);
        if pending.committee.contains(context.index)
            && pending.approved.change.next.is_supported()
            && pending.committee.indexes().filter(is_reachable).count()
                >= pending.committee.quorum()
            && self.holds_history
            && recovery.can_enter_era_at_once(context, replica)
            && replica.can_append_records(&context.limits)
        {
            let number = replica.heights.get_settled_through();
            let statement = context.sign(EraReadiness { next: pending.digest, number });
            pending.statements.insert(context.index, (statement, context.now.monotonic));
            self.reported_era = Some(pending.digest);
            context.broadcast_message(AuthorityMessage::EraReadiness(statement));
        }
    }

    pub fn receive_readiness(
        &mut self,
        context: &Context,
        sender: AuthorityIndex,
        statement: Signed<EraReadiness>,
    ) {
        if let Some(pending) = &mut self.pending
            && (statement.signer, statement.body.next) == (sender, pending.digest)
            && statement.verify(&pending.committee).is_ok()
        {
            pending.statements.insert(sender, (statement, context.now.monotonic));
        }
    }

    /// Returns the pending change with the statements for it, which may be too few or too old.
    pub fn create_closure(&self, now: Duration) -> Option<EraClosure> {
        let pending = self.pending.as_ref()?;
        let readiness = pending.iter_statements(now).collect();
        Some(EraClosure { approved: ApprovedEraChange::clone(&pending.approved), readiness })
    }

    /// Drops the pending change. Returns whether this process has reported its readiness for `era`.
    pub fn finish_change(&mut self, era: EraDigest) -> bool {
        self.pending = None;
        self.reported_era.take() == Some(era)
    }

    pub fn get_status(&self, now: Duration) -> Option<EraChangeStatus> {
        let pending = self.pending.as_ref()?;
        let change = &pending.approved.change;
        Some(EraChangeStatus {
            digest: pending.digest,
            expires_at_ms: change.expires_at_ms,
            required_ready_count: change.required_ready_count,
            ready_members: pending.iter_statements(now).map(|statement| statement.signer).collect(),
        })
    }
}

/// Until the first certificate, the ledger's time is that of genesis, which may be long past. The
/// local clock then predicts the first cut's time. The closing cut is checked against its own time.
fn get_ledger_time_ms(context: &Context, replica: &Replica) -> u64 {
    let time_ms = match replica.heights.certified_time_ms {
        0 => context.now.unix_ms,
        certified_time_ms => certified_time_ms,
    };
    time_ms.max(replica.chain.get_head().timestamp_ms)
}

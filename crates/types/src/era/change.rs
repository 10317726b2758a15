//! What a closing cut needs: a quorum's approval of the next era, and the readiness of its members.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AuthorityIndex, CheckpointNumber, Digest, Domain, Era, EraAuthority, EraDescriptor, EraDigest,
    EraTable, InvalidData, LedgerId, SecretKey, Signable, Signed,
};

/// Seven days. An approval cannot be withdrawn, so it must not stay usable for long.
pub const MAX_ERA_CHANGE_LIFETIME_MS: u64 = 7 * 24 * 3_600_000;
/// The most by which the clock that gave `created_at_ms` may be ahead of the ledger's time.
const MAX_CREATION_OFFSET_MS: u64 = 600_000;

/// A proposal to close the current era.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EraChange {
    pub next: EraDescriptor,
    /// Of two approved changes, authorities pursue the later one.
    pub created_at_ms: u64,
    pub expires_at_ms: u64,
    /// How many members of `next` must report that they are ready: from its quorum to all.
    pub required_ready_count: u16,
}

/// What an authority signs, offline, to approve the [`EraChange`] with this digest or to join by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EraApproval(pub Digest);

impl Signable for EraApproval {
    const DOMAIN: Domain = Domain::new("sign-era-approval");
}

impl EraChange {
    pub fn to_approval(&self) -> EraApproval {
        EraApproval(Digest(const { Domain::new("era-change") }.hash_value(self)))
    }

    pub fn sign(
        &self,
        signer: AuthorityIndex,
        key: &SecretKey,
        ledger_id: LedgerId,
    ) -> Signed<EraApproval> {
        Signed::new(self.to_approval(), signer, key, ledger_id)
    }

    /// Checks everything but the approvals and the time.
    pub fn validate(&self, eras: &EraTable) -> Result<(), InvalidData> {
        eras.check_successor(&self.next)?;
        let Self { created_at_ms, expires_at_ms, required_ready_count, .. } = *self;
        if !(1..=MAX_ERA_CHANGE_LIFETIME_MS).contains(&expires_at_ms.saturating_sub(created_at_ms))
        {
            let detail = format!(
                "{expires_at_ms} is not within {MAX_ERA_CHANGE_LIFETIME_MS} ms after \
                 created_at_ms {created_at_ms}"
            );
            return Err(InvalidData::malformed("expires_at_ms", detail));
        }
        let committee = self.next.to_committee(eras.ledger_id());
        let counts = committee.quorum()..=committee.size();
        if !counts.contains(&required_ready_count.into()) {
            let detail = format!("{required_ready_count} is outside {counts:?}");
            return Err(InvalidData::malformed("required_ready_count", detail));
        }
        Ok(())
    }

    /// Checks that a cut with the timestamp `time_ms` may hold this change.
    pub fn check_time(&self, time_ms: u64) -> Result<(), InvalidData> {
        let Self { created_at_ms, expires_at_ms, .. } = self;
        if time_ms >= *expires_at_ms {
            let detail = format!("{expires_at_ms} is not after the ledger's time {time_ms}");
            return Err(InvalidData::malformed("expires_at_ms", detail));
        }
        if created_at_ms.saturating_sub(time_ms) > MAX_CREATION_OFFSET_MS {
            let detail = format!(
                "{created_at_ms} is over {MAX_CREATION_OFFSET_MS} ms after the ledger's time {time_ms}"
            );
            return Err(InvalidData::malformed("created_at_ms", detail));
        }
        Ok(())
    }
}

/// A change with the signatures of a quorum of the current members, and of every key that it adds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovedEraChange {
    pub change: EraChange,
    /// Strictly ascending by signer.
    pub approvals: Vec<Signed<EraApproval>>,
}

impl ApprovedEraChange {
    /// Checks everything but the time. The era that the change closes need not be the newest.
    pub fn verify(&self, eras: &EraTable) -> Result<(), InvalidData> {
        let Self { change, approvals } = self;
        change.validate(eras)?;
        let reject = |detail: String| Err(InvalidData::malformed("approvals", detail));
        if !approvals.is_sorted_by(|left, right| left.signer < right.signer) {
            return reject("signers are not strictly ascending".into());
        }
        let parent = eras.get_parent(&change.next)?;
        let has_signed = |index| approvals.iter().any(|approval| approval.signer == index);
        if let Some(joiner) =
            self.iter_joiners(eras, parent).find(|joiner| !has_signed(joiner.index))
        {
            return reject(format!("the new authority {} has not signed", joiner.index));
        }
        let member_count = parent.committee.indexes().filter(|&index| has_signed(index)).count();
        let quorum = parent.committee.quorum();
        if member_count < quorum {
            return reject(format!(
                "{member_count} members have signed, but the quorum is {quorum}"
            ));
        }
        self.verify_signatures(eras)
    }

    /// Checks that each of `approvals` is a signature of this change, however few there are.
    pub fn verify_signatures(&self, eras: &EraTable) -> Result<(), InvalidData> {
        let Self { change, approvals } = self;
        let parent = eras.get_parent(&change.next)?;
        let expected = change.to_approval();
        let digest = expected.compute_signing_digest(eras.ledger_id());
        for Signed { signer, body, signature } in approvals {
            let joiner = self.iter_joiners(eras, parent).find(|joiner| joiner.index == *signer);
            let key =
                joiner.map_or_else(|| parent.committee.get_key(*signer), |new| Ok(new.key))?;
            if *body != expected || key.verify(digest, signature).is_err() {
                let detail = format!("authority {signer} has not signed this change");
                return Err(InvalidData::malformed("approvals", detail));
            }
        }
        Ok(())
    }

    fn iter_joiners(&self, eras: &EraTable, parent: &Era) -> impl Iterator<Item = &EraAuthority> {
        let first_new_index = eras.count_indexes(parent.number());
        self.change
            .next
            .iter_authorities()
            .filter(move |new| new.index.as_usize() >= first_new_index)
    }
}

/// A statement by a member of the era `next` that it could vote there at once: it implements the
/// rules, reaches a quorum of the members, and holds the history through checkpoint `number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EraReadiness {
    pub next: EraDigest,
    /// The statement expires by it.
    pub number: CheckpointNumber,
}

impl Signable for EraReadiness {
    const DOMAIN: Domain = Domain::new("sign-era-readiness");
}

/// The part of a cut that makes it the last of its era.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EraClosure {
    pub approved: ApprovedEraChange,
    /// Strictly ascending by signer.
    pub readiness: Vec<Signed<EraReadiness>>,
}

impl EraClosure {
    pub fn get_next(&self) -> &EraDescriptor {
        &self.approved.change.next
    }
}

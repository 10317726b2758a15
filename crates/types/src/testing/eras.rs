//! Chains of eras for a [`TestLedger`]. The key of each index derives from the ledger's seed.

use std::sync::Arc;

use super::TestLedger;
use crate::{
    ApprovedEraChange, AuthorityIndex, CheckpointHeader, CheckpointNumber, Cut, Era, EraAuthority,
    EraChange, EraClosure, EraDescriptor, EraTransition, MAX_ERA_CHANGE_LIFETIME_MS,
};

impl TestLedger {
    /// Returns the same ledger with a table of its own, which has only the era of genesis.
    pub fn with_own_table(&self) -> Self {
        Self { eras: Arc::new(self.genesis.to_era_table()), ..self.clone() }
    }

    /// Returns the successor of the newest era that has these ascending indexes.
    pub fn describe_era(&self, members: &[u16], standbys: &[u16]) -> EraDescriptor {
        let describe_authority = |&index: &u16| EraAuthority {
            index: AuthorityIndex(index),
            key: self.derive_authority_key(AuthorityIndex(index)).public_key(),
            address: format!("authority-{index}.invalid:7400"),
        };
        EraDescriptor {
            members: members.iter().map(describe_authority).collect(),
            standbys: standbys.iter().map(describe_authority).collect(),
            ..self.eras.get_current().create_successor()
        }
    }

    /// Returns a change to `next`, with the longest lifetime, that needs all its members to be ready.
    pub fn create_change(next: EraDescriptor, created_at_ms: u64) -> EraChange {
        let expires_at_ms = created_at_ms + MAX_ERA_CHANGE_LIFETIME_MS;
        let required_ready_count = next.members.len() as u16;
        EraChange { next, created_at_ms, expires_at_ms, required_ready_count }
    }

    /// Signs `change` with the first quorum of the newest era, and with each new key.
    pub fn approve_change(&self, change: EraChange) -> ApprovedEraChange {
        let committee = self.eras.get_committee();
        let listed = change.next.iter_authorities().map(|authority| authority.index);
        let joiners = listed.filter(|&index| self.eras.get_key(index).is_err());
        let mut signers =
            Vec::from_iter(committee.indexes().take(committee.quorum()).chain(joiners));
        signers.sort();
        let sign_change = |signer| self.sign_as_authority(signer, change.to_approval());
        ApprovedEraChange { approvals: signers.into_iter().map(sign_change).collect(), change }
    }

    /// Returns `cut` as the last of the newest era. It lacks the readiness that a voter requires.
    pub fn create_closing_cut(&self, cut: Cut, next: EraDescriptor) -> Cut {
        let approved = self.approve_change(Self::create_change(next, cut.timestamp_ms));
        let closure = Some(Box::new(EraClosure { approved, readiness: Vec::new() }));
        let epoch = cut.epoch.max(self.eras.get_current().number().to_first_epoch());
        Cut { closure, epoch, ends_epoch: true, ..cut }
    }

    /// Certifies `header` as the one that closes the newest era in favor of `next`.
    pub fn create_transition(
        &self,
        next: EraDescriptor,
        header: CheckpointHeader,
    ) -> EraTransition {
        let header = header.with_era(self.eras.get_current().number(), Some(next.compute_digest()));
        EraTransition { certificate: self.certify(header), next }
    }

    /// Closes the newest era at checkpoint `number`, with a header that is on no chain.
    pub fn append_era(&self, number: CheckpointNumber, members: &[u16]) -> &Era {
        let header = CheckpointHeader { number, ..self.genesis.to_header() };
        self.append_transition(self.create_transition(self.describe_era(members, &[]), header))
    }

    /// Panics if `transition` is invalid.
    pub fn append_transition(&self, transition: EraTransition) -> &Era {
        let verified = self.eras.verify_transition(transition);
        verified.and_then(|verified| self.eras.append(verified)).expect("the transition is valid");
        self.eras.get_current()
    }
}

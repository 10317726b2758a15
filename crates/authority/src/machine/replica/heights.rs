//! How far each stage has come.

use quorumsync_types::{CheckpointNumber, VerifiedCertificate};

/// A builder that is further behind the certified height is too stale for intake.
const MAX_BUILDER_LAG: u64 = 8;

#[derive(Default)]
pub(crate) struct Heights {
    pub is_builder_loaded: bool,
    pub built_through: CheckpointNumber,
    /// An upper bound on the signatures that have left this authority, in any incarnation.
    pub signed_through: CheckpointNumber,
    pub stored_through: CheckpointNumber,
    pub certified_time_ms: u64,
    pub newest_certificate: Option<VerifiedCertificate>,
    /// From twice [`MAX_BUILDER_LAG`] until the ledger is current. Peers then send no commitments.
    pub is_syncing: bool,
}

impl Heights {
    pub fn is_ledger_current(&self) -> bool {
        self.is_builder_loaded
            && self.built_through.0 + MAX_BUILDER_LAG >= self.get_certified_through().0
    }

    pub fn update_sync_state(&mut self) {
        let is_far = self.built_through.0 + 2 * MAX_BUILDER_LAG < self.get_certified_through().0;
        self.is_syncing = is_far || (self.is_syncing && !self.is_ledger_current());
    }

    pub fn get_certified_through(&self) -> CheckpointNumber {
        self.get_certificate_number().max(self.stored_through)
    }

    /// Covers every checkpoint that this authority knows to be certified, or remembers signing.
    pub fn get_reported_height(&self) -> CheckpointNumber {
        self.signed_through.max(self.get_certified_through())
    }

    /// The last checkpoint that both the store and the builder have reached.
    pub fn get_settled_through(&self) -> CheckpointNumber {
        self.stored_through.min(self.built_through)
    }

    pub fn get_certificate_number(&self) -> CheckpointNumber {
        self.newest_certificate
            .as_ref()
            .map(|certificate| certificate.header.number)
            .unwrap_or_default()
    }
}

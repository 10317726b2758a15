//! Freshness statements of a [`TestLedger`].

use super::TestLedger;
use crate::{CheckpointNumber, FreshnessStatement, FreshnessStatements, NonceDigest};

impl TestLedger {
    /// Signs `root` with the first members of the newest era, one for each of the ascending `heights`.
    pub fn sign_heights(&self, root: NonceDigest, heights: &[u64]) -> FreshnessStatements {
        let era = self.eras.get_current();
        let statements = era.committee.indexes().zip(heights).map(|(signer, &height)| {
            let (era, height) = (era.number(), CheckpointNumber(height));
            self.sign_as_authority(signer, FreshnessStatement { era, root, height })
        });
        FreshnessStatements::new(era.number(), &Vec::from_iter(statements))
    }

    /// Signs `root` with a quorum that has `height`.
    pub fn sign_freshness(&self, root: NonceDigest, height: u64) -> FreshnessStatements {
        self.sign_heights(root, &vec![height; self.eras.get_committee().quorum()])
    }
}

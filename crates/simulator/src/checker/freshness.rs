//! P4: a mirror never takes a stale checkpoint for current.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{AuthorityIndex, CheckpointNumber, NodeId};

use crate::{Violation, report::ensure};

/// A checkpoint counts as certified as soon as the faulty authorities could complete its
/// certificate in secret, which may be before any node holds one.
#[derive(Default)]
pub(super) struct FreshnessChecker {
    honest_signers: BTreeMap<CheckpointNumber, BTreeSet<AuthorityIndex>>,
    /// When each new highest checkpoint was certified, ascending.
    certifications: Vec<(Duration, CheckpointNumber)>,
}

impl FreshnessChecker {
    pub fn record_honest_vote(
        &mut self,
        now: Duration,
        signer: AuthorityIndex,
        number: CheckpointNumber,
        required_honest_votes: usize,
    ) {
        let signers = self.honest_signers.entry(number).or_default();
        signers.insert(signer);
        if signers.len() >= required_honest_votes {
            self.record_certified(now, number);
        }
    }

    pub fn record_certified(&mut self, now: Duration, number: CheckpointNumber) {
        if self.certifications.last().is_none_or(|&(_, highest)| number > highest) {
            self.certifications.push((now, number));
        }
    }

    pub fn forget_checkpoints_above(&mut self, last_kept: CheckpointNumber) {
        self.honest_signers.retain(|&number, _| number <= last_kept);
        self.certifications.retain(|&(_, number)| number <= last_kept);
    }

    /// `height` must cover every checkpoint that was certified before the nonce was chosen at `nonce_time`.
    pub fn check_proof(
        &self,
        nonce_time: Duration,
        height: CheckpointNumber,
    ) -> Result<(), Violation> {
        if let Some((time, number)) = self.find_certification_before(Some(nonce_time)) {
            ensure!(
                Freshness,
                height >= number,
                "a proof shows checkpoint {height} as current at {nonce_time:?}, \
                 but checkpoint {number} was certified at {time:?}"
            );
        }
        Ok(())
    }

    fn find_certification_before(
        &self,
        limit: Option<Duration>,
    ) -> Option<(Duration, CheckpointNumber)> {
        let count = self.certifications.partition_point(|&(time, _)| Some(time) < limit);
        self.certifications[..count].last().copied()
    }

    /// A mirror answers every read that arrived before `fresh_time` from `stored_through`.
    pub fn check_mirror(
        &self,
        node: NodeId,
        fresh_time: Option<Duration>,
        stored_through: CheckpointNumber,
    ) -> Result<(), Violation> {
        if let Some((time, number)) = self.find_certification_before(fresh_time) {
            ensure!(
                Freshness,
                stored_through >= number,
                "{node} takes checkpoint {stored_through} for current at {fresh_time:?}, \
                 but checkpoint {number} was certified at {time:?}"
            );
        }
        Ok(())
    }
}

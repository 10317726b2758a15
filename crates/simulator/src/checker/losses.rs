//! Decides from the disks, before `unfence` takes effect, what the faults have destroyed.

use std::collections::{BTreeMap, BTreeSet};

use quorumsync_types::{
    AuthorityIndex, CheckpointDigest, CheckpointNumber, CheckpointVote, CutDigest,
};

use super::{Checker, disks::LogContents};
use crate::{DataLoss, Host, Property, Violation, report::ensure};

#[derive(Default)]
pub(super) struct Losses {
    /// The cuts that could be built before the fault that is being applied.
    buildable_cuts: BTreeMap<CutDigest, CheckpointNumber>,
    /// The cuts that a fault made impossible to build. What the product deletes is not among them.
    destroyed_cuts: BTreeSet<CutDigest>,
    signers: BTreeMap<(CheckpointNumber, CheckpointDigest), BTreeSet<AuthorityIndex>>,
    /// The checkpoints that a quorum has signed.
    signed_numbers: BTreeSet<CheckpointNumber>,
    /// The newest of those at the last `unfence`, unless it is replaced.
    signed_before_unfence: CheckpointNumber,
    /// The first of those that no disk could rebuild and prove, until it is replaced.
    first_lost: Option<CheckpointNumber>,
    data_loss: Option<DataLoss>,
    needs_mirror: bool,
    has_journaled_lost_cut: bool,
}

impl Checker {
    pub fn get_data_loss(&self) -> Option<DataLoss> {
        self.losses.data_loss
    }

    pub fn needs_mirror(&self) -> bool {
        self.losses.needs_mirror
    }

    pub fn has_journaled_lost_cut(&self) -> bool {
        self.losses.has_journaled_lost_cut
    }

    pub fn observe_disks_before_loss(&mut self, hosts: &[Host]) {
        self.losses.buildable_cuts = self.inspect_disks(hosts).1;
    }

    pub fn observe_disks_after_loss(&mut self, hosts: &[Host]) {
        let newest = self.find_max_stored_through();
        let mut authorities = self.hosts.iter().flatten().filter(|host| host.node.is_authority());
        self.losses.needs_mirror = authorities.all(|host| host.max_stored_through < newest);
        let (_, buildable) = self.inspect_disks(hosts);
        let earlier = std::mem::take(&mut self.losses.buildable_cuts).into_keys();
        self.losses.destroyed_cuts.extend(earlier.filter(|cut| !buildable.contains_key(cut)));
    }

    pub fn observe_disks_before_unfence(&mut self, hosts: &[Host]) {
        let (logs, buildable) = self.inspect_disks(hosts);
        let certificates = self.hosts.iter().flatten().map(|host| host.manifests_through);
        let certified = certificates.max().unwrap_or_default();
        let certified_cut =
            self.history.get_checkpoint(certified).map(|known| known.header.cut_digest);
        let names_lost_cut = (logs.binding_cuts.iter().chain(&certified_cut))
            .any(|cut| self.losses.destroyed_cuts.contains(cut) && !buildable.contains_key(cut));
        let finalized = logs.finalized_cuts.iter().chain(&logs.binding_cuts);
        let kept = (finalized.filter_map(|cut| buildable.get(cut).copied()))
            .fold(self.find_max_buildable().max(certified), Ord::max);

        let losses = &mut self.losses;
        losses.has_journaled_lost_cut = (losses.destroyed_cuts.iter())
            .any(|cut| !buildable.contains_key(cut) && logs.is_in_journal(cut));
        losses.signed_before_unfence = losses.signed_numbers.last().copied().unwrap_or_default();
        if kept < losses.signed_before_unfence {
            losses.first_lost.get_or_insert(kept.next());
        }
        let unproven = losses.first_lost.map(|first| {
            let is_logged = buildable.values().any(|&number| number == first);
            if is_logged { DataLoss::Finality } else { DataLoss::SignedCut }
        });
        let earlier = losses.data_loss.filter(|&loss| loss != DataLoss::KnownCut);
        losses.data_loss = names_lost_cut.then_some(DataLoss::KnownCut).or(earlier).or(unproven);
    }

    /// Returns the logs of all honest authorities, and the cuts that those and any store can build.
    fn inspect_disks(
        &self,
        hosts: &[Host],
    ) -> (LogContents, BTreeMap<CutDigest, CheckpointNumber>) {
        let authorities = (self.hosts.iter().zip(hosts))
            .filter(|(honest, _)| honest.as_ref().is_some_and(|honest| honest.node.is_authority()));
        let disks = authorities.map(|(_, host)| &host.disk);
        let logs = LogContents::read_disks(disks, self.history.get_ledger_id());
        let stored = (0..=self.find_max_stored_through().0)
            .filter_map(|number| self.history.get_checkpoint(CheckpointNumber(number)))
            .map(|known| (known.header.cut_digest, known.header.number));
        let buildable = logs.collect_buildable_cuts(stored.collect());
        (logs, buildable)
    }

    /// Whether a quorum signed checkpoint `number` before `unfence`, no remaining store had its
    /// certificate, every signer had lost its cut, and no disk had a finalization to build it by.
    pub(super) fn is_unstored(&self, number: CheckpointNumber) -> bool {
        self.find_max_stored_through() < number
            && self.losses.first_lost.is_some_and(|first| first <= number)
            && number <= self.losses.signed_before_unfence
    }

    /// Notices the replacement of a checkpoint even if nobody has assembled its certificate. After
    /// that of an unstored one, the run continues on the new branch.
    pub(super) fn check_replacement(
        &mut self,
        signer: AuthorityIndex,
        CheckpointVote { number, digest }: CheckpointVote,
    ) -> Result<(), Violation> {
        let signers = self.losses.signers.entry((number, digest)).or_default();
        if !signers.insert(signer)
            || signers.len() != self.history.eras.find_era(number).required_honest_votes
            || self.losses.signed_numbers.insert(number)
            || number > self.losses.signed_before_unfence
        {
            return Ok(());
        }
        let detail = format!("a quorum signed two checkpoints {number}");
        ensure!(Durability, self.is_unstored(number), "{detail}");
        let property = Property::UnstoredCheckpoint;
        self.unstored_violation.get_or_insert(Violation { property, detail });
        self.losses.signed_numbers.retain(|&signed| signed <= number);
        (self.losses.signed_before_unfence, self.losses.first_lost) = (number.previous(), None);
        self.freshness.forget_checkpoints_above(number.previous());
        self.history.forget_checkpoints_above(number.previous())
    }
}

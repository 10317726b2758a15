//! Built checkpoints and the votes that certify them.

use std::collections::BTreeMap;

use quorumsync_ledger::BuiltCheckpoint;
use quorumsync_types::{
    AuthorityIndex, Certificate, CheckpointNumber, CheckpointVote, Committee, EraTable, Evidence,
    InvalidData, MAX_WINDOW_BYTES, Signed, VerifiedCertificate, VerifiedChunk, VerifiedWindow,
    encoded_len,
};

use crate::{authority_set::AuthoritySet, chain::MAX_UNSTORED_CUTS};

/// Votes outlive their checkpoint by this many, so that a late conflicting vote is still detected.
const RETAINED_TALLIES: u64 = 32;
/// A checkpoint's votes are compared with its certified header this many checkpoints later.
const AUDIT_DELAY: u64 = 2;

/// One vote of each authority at one number. Signatures are checked once they form a quorum.
#[derive(Default)]
struct Tally {
    /// The vote for the header that this authority built, until the audit.
    expected: Option<CheckpointVote>,
    votes: BTreeMap<AuthorityIndex, Signed<CheckpointVote>>,
    valid_signers: AuthoritySet,
    invalid_signers: AuthoritySet,
}

impl Tally {
    /// A badly signed vote gives way to a valid one, with which a third may then conflict.
    fn add_vote(&mut self, vote: Signed<CheckpointVote>, committee: &Committee) {
        let signer = vote.signer;
        let recorded = self.votes.entry(signer).or_insert(vote);
        if *recorded == vote || self.valid_signers.contains(signer) {
            return;
        }
        if !self.invalid_signers.contains(signer) && recorded.verify(committee).is_ok() {
            self.valid_signers.insert(signer);
        } else if vote.verify(committee).is_ok() {
            *recorded = vote;
            self.invalid_signers.remove(signer);
            self.valid_signers.insert(signer);
        } else {
            self.invalid_signers.insert(signer);
        }
    }

    /// A vote may have arrived before its signer left the committee.
    fn iter_supporting(
        &self,
        committee: &Committee,
    ) -> impl Iterator<Item = &Signed<CheckpointVote>> {
        self.votes.values().filter(|vote| {
            Some(vote.body) == self.expected
                && !self.invalid_signers.contains(vote.signer)
                && committee.contains(vote.signer)
        })
    }

    /// Verifies each vote alone, once, so that invalid signatures cannot fail a batch again.
    fn verify_singly(&mut self, committee: &Committee) {
        for (&signer, vote) in &self.votes {
            if !self.valid_signers.contains(signer) && !self.invalid_signers.contains(signer) {
                match vote.verify(committee) {
                    Ok(()) => self.valid_signers.insert(signer),
                    Err(_) => self.invalid_signers.insert(signer),
                }
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Certifier {
    stored_through: CheckpointNumber,
    /// The checkpoints that this authority built and that its store does not hold yet.
    unstored: BTreeMap<CheckpointNumber, BuiltCheckpoint>,
    tallies: BTreeMap<CheckpointNumber, Tally>,
}

impl Certifier {
    pub fn add_checkpoint(&mut self, checkpoint: BuiltCheckpoint) {
        let header = checkpoint.manifest.header;
        self.tallies.entry(header.number).or_default().expected = Some(header.to_vote());
        if header.number > self.stored_through {
            self.unstored.insert(header.number, checkpoint);
        }
    }

    /// Iterates over the votes for the built checkpoints after `after`, in order.
    pub fn iter_built(&self, after: CheckpointNumber) -> impl Iterator<Item = CheckpointVote> {
        self.unstored
            .range(after.next()..)
            .map(|(_, checkpoint)| checkpoint.manifest.header.to_vote())
    }

    /// Iterates over the recorded votes of `signer` after `after`.
    pub fn iter_votes(
        &self,
        signer: AuthorityIndex,
        after: CheckpointNumber,
    ) -> impl Iterator<Item = Signed<CheckpointVote>> {
        self.tallies
            .range(after.next()..)
            .filter_map(move |(_, tally)| tally.votes.get(&signer).copied())
    }

    /// Records a vote that came from its signer, unless its number is far from the store's.
    pub fn add_vote(&mut self, vote: Signed<CheckpointVote>, committee: &Committee) {
        let stored_through = self.stored_through.0;
        let numbers =
            stored_through.saturating_sub(RETAINED_TALLIES)..=stored_through + MAX_UNSTORED_CUTS;
        if numbers.contains(&vote.body.number.0) {
            self.tallies.entry(vote.body.number).or_default().add_vote(vote, committee);
        }
    }

    /// Returns unverified evidence if the signer of `vote` also voted for another header.
    pub fn find_conflict(&self, vote: &Signed<CheckpointVote>) -> Option<Evidence> {
        let recorded = self.tallies.get(&vote.body.number)?.votes.get(&vote.signer)?;
        (recorded.body != vote.body).then_some(Evidence::ConflictingHeaders([*recorded, *vote]))
    }

    /// Returns the certificate of the built checkpoint `number`, if a quorum has signed it.
    pub fn assemble_certificate(
        &mut self,
        number: CheckpointNumber,
        eras: &EraTable,
    ) -> Option<VerifiedCertificate> {
        let header = self.unstored.get(&number)?.manifest.header;
        let committee = &eras.get_era(header.era)?.committee;
        let tally = self.tallies.get_mut(&number)?;
        let assemble = |tally: &Tally| {
            let quorum = tally.iter_supporting(committee).take(committee.quorum());
            let signatures: Vec<_> = quorum.map(|vote| (vote.signer, vote.signature)).collect();
            (signatures.len() == committee.quorum())
                .then(|| Certificate { header, signatures }.verify(eras))
        };
        assemble(tally)?.ok().or_else(|| {
            tally.verify_singly(committee);
            assemble(tally)?.ok()
        })
    }

    /// Returns the last built checkpoint that fits in a window which starts after `after`.
    pub fn find_window_end(&self, after: CheckpointNumber) -> CheckpointNumber {
        let mut byte_count = 0;
        let fitting = self.unstored.range(after.next()..).take_while(|(_, checkpoint)| {
            byte_count += encoded_len(&checkpoint.manifest);
            byte_count <= MAX_WINDOW_BYTES
        });
        fitting.last().map_or(after, |(&number, _)| number)
    }

    /// Returns the built checkpoints after `after` through that of `certificate`. Fails if this
    /// authority built something other than what the quorum certified.
    pub fn create_window(
        &self,
        after: CheckpointNumber,
        certificate: VerifiedCertificate,
        eras: &EraTable,
    ) -> Result<(VerifiedWindow, Vec<VerifiedChunk>), InvalidData> {
        let (mut manifests, mut chunks) = (Vec::new(), Vec::new());
        for (_, checkpoint) in self.unstored.range(after.next()..=certificate.header.number) {
            chunks.extend(checkpoint.manifest.verify_chunks(checkpoint.chunks.clone())?);
            manifests.push(checkpoint.manifest.clone());
        }
        Ok((VerifiedWindow::new(manifests, certificate, eras)?, chunks))
    }

    /// Drops what the store now holds. Returns the unverified votes, of checkpoints that are due
    /// for their audit, for a header other than the certified one.
    pub fn prune(&mut self, stored_through: CheckpointNumber) -> Vec<Signed<CheckpointVote>> {
        self.stored_through = stored_through;
        self.unstored = self.unstored.split_off(&stored_through.next());
        self.tallies = self
            .tallies
            .split_off(&CheckpointNumber(stored_through.0.saturating_sub(RETAINED_TALLIES)));
        let mut dissenting_votes = Vec::new();
        for (_, tally) in self
            .tallies
            .range_mut(..=CheckpointNumber(stored_through.0.saturating_sub(AUDIT_DELAY)))
        {
            if let Some(expected) = tally.expected.take() {
                dissenting_votes.extend(tally.votes.values().filter(|vote| vote.body != expected));
            }
        }
        dissenting_votes
    }
}

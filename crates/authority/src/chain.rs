//! The finalized chain of cuts, and the cuts that may extend it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, CommitmentDigest, Cut, CutDigest, CutEntry, Genesis, Round,
};

/// The most finalized cuts that an authority holds beyond its store. One that falls further behind
/// stops ordering commitments, so its owners' caps bound its memory, and catches up through sync.
pub(crate) const MAX_UNSTORED_CUTS: u64 = 32;
/// Voting pauses while more finalized cuts than this lack a certificate, so that ordering cannot
/// outrun building.
pub(crate) const MAX_UNCERTIFIED_CUTS: u64 = 4;

/// A cut with its digest. Cloning is cheap.
#[derive(Clone, Debug)]
pub(crate) struct HashedCut {
    pub digest: CutDigest,
    pub cut: Arc<Cut>,
}

impl HashedCut {
    pub fn new(cut: Arc<Cut>) -> Self {
        Self { digest: cut.compute_digest(), cut }
    }
}

impl std::ops::Deref for HashedCut {
    type Target = Cut;

    fn deref(&self) -> &Cut {
        &self.cut
    }
}

/// The result of following a notarized cut's parents back to the finalized head.
pub(crate) enum Ancestry {
    /// The cuts after the head, oldest first.
    Complete(Vec<HashedCut>),
    Missing(CutDigest),
    /// The cut does not descend from the head.
    Obsolete,
}

pub(crate) struct CutChain {
    /// The newest finalized cut whose ancestors are all known.
    head: HashedCut,
    /// A suffix of the finalized chain.
    finalized: BTreeMap<CheckpointNumber, HashedCut>,
    /// The unexpired commitments of the finalized chain, by expiry and digest. An expired one needs
    /// no record, because no later cut can name it.
    ordered: BTreeMap<(u64, CommitmentDigest), CheckpointNumber>,
    /// Cuts that are notarized or that passed validation here: at most two per view.
    candidates: BTreeMap<CutDigest, HashedCut>,
    /// The last unvalidated cut from each authority.
    announced: BTreeMap<AuthorityIndex, HashedCut>,
}

impl CutChain {
    pub fn new(genesis: &Genesis) -> Self {
        let cut = Arc::new(Cut { timestamp_ms: genesis.timestamp_ms, ..Cut::default() });
        Self {
            head: HashedCut { digest: genesis.to_header().cut_digest, cut },
            finalized: BTreeMap::new(),
            ordered: BTreeMap::new(),
            candidates: BTreeMap::new(),
            announced: BTreeMap::new(),
        }
    }

    pub fn get_head(&self) -> &HashedCut {
        &self.head
    }

    pub fn get_finalized(&self, number: CheckpointNumber) -> Option<&HashedCut> {
        self.finalized.get(&number)
    }

    pub fn iter_finalized(&self, after: CheckpointNumber) -> impl Iterator<Item = &HashedCut> {
        self.finalized.range(after.next()..).map(|(_, cut)| cut)
    }

    pub fn find_cut(&self, digest: &CutDigest) -> Option<&HashedCut> {
        let mut others = self.announced.values().chain(self.finalized.values());
        self.candidates.get(digest).or_else(|| others.find(|cut| cut.digest == *digest))
    }

    /// Returns the digest of a finalized cut or candidate that was proposed in `round`.
    pub fn find_digest(&self, round: Round) -> Option<CutDigest> {
        let mut cuts = self.iter_unstored(CheckpointNumber::GENESIS);
        cuts.find(|cut| cut.get_round() == round).map(|cut| cut.digest)
    }

    /// Returns the checkpoint whose finalized cut names the commitment of `entry`.
    pub fn find_ordered(&self, entry: &CutEntry) -> Option<CheckpointNumber> {
        self.ordered.get(&(entry.expires_at_ms, entry.digest)).copied()
    }

    /// Iterates over the finalized cuts after `stored_through`, and over all candidates.
    pub fn iter_unstored(
        &self,
        stored_through: CheckpointNumber,
    ) -> impl Iterator<Item = &HashedCut> {
        self.iter_finalized(stored_through).chain(self.candidates.values())
    }

    pub fn collect_candidate_commitments(&self) -> BTreeSet<CommitmentDigest> {
        collect_commitments(self.candidates.values())
    }

    pub fn add_announced(&mut self, sender: AuthorityIndex, cut: HashedCut) {
        self.announced.insert(sender, cut);
    }

    pub fn add_candidate(&mut self, cut: HashedCut) {
        if cut.number > self.head.number {
            self.candidates.insert(cut.digest, cut);
        }
    }

    /// Follows the parents of the notarized cut `digest`, and keeps each cut found as a candidate.
    pub fn trace_ancestry(&mut self, mut digest: CutDigest) -> Ancestry {
        let mut cuts = Vec::new();
        while digest != self.head.digest {
            let Some(cut) = self.find_cut(&digest).cloned() else {
                return Ancestry::Missing(digest);
            };
            digest = cut.parent_digest;
            if cut.number <= self.head.number.next() && digest != self.head.digest {
                return Ancestry::Obsolete;
            }
            self.add_candidate(cut.clone());
            cuts.push(cut);
        }
        cuts.reverse();
        Ancestry::Complete(cuts)
    }

    /// Whether the finalized chain has another cut at the number of `cut`, or another parent for it.
    pub fn contradicts_cut(&self, cut: &HashedCut) -> bool {
        self.get_finalized(cut.number).is_some_and(|finalized| finalized.digest != cut.digest)
            || (cut.number == self.head.number.next() && cut.parent_digest != self.head.digest)
    }

    /// Makes `cut` the head. It may skip cuts only if all their commitments have expired.
    pub fn append_finalized(&mut self, cut: HashedCut) {
        self.ordered.extend(
            cut.entries.iter().map(|entry| ((entry.expires_at_ms, entry.digest), cut.number)),
        );
        self.candidates.retain(|_, candidate| {
            candidate.get_round() > cut.get_round() && candidate.number > cut.number
        });
        self.finalized.insert(cut.number, cut.clone());
        self.head = cut;
    }

    /// Drops the finalized cuts through `released_through`, and the records of commitments that
    /// have expired at `certified_time_ms`.
    pub fn prune_finalized(&mut self, released_through: CheckpointNumber, certified_time_ms: u64) {
        self.finalized = self.finalized.split_off(&released_through.next());
        self.ordered = self.ordered.split_off(&(certified_time_ms, CommitmentDigest::default()));
    }

    /// Drops the candidates that are so far behind `certified_through` that sync will supply them.
    pub fn prune_candidates(&mut self, certified_through: CheckpointNumber) {
        let oldest_kept = certified_through.0.saturating_sub(MAX_UNSTORED_CUTS);
        self.candidates.retain(|_, candidate| candidate.number.0 >= oldest_kept);
    }
}

pub(crate) fn collect_commitments<'a>(
    cuts: impl IntoIterator<Item = &'a HashedCut>,
) -> BTreeSet<CommitmentDigest> {
    cuts.into_iter().flat_map(|cut| &cut.entries).map(|entry| entry.digest).collect()
}

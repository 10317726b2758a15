//! The one certified history (P1, P2), recorded where checkpoints originate: at the authorities.

use std::collections::BTreeSet;

use quorumsync_types::{
    AccountId, CheckpointHeader, CheckpointNumber, CutDigest, LedgerId, Manifest, Parameters,
    Round, UpdateId, VerifiedChunk, VerifiedWindow, testing::TestLedger,
};

use super::{eras::EraChecker, fairness::FairnessChecker, validity::ValidityChecker};
use crate::{Property, Violation, report::ensure};

pub(crate) struct Checkpoint {
    pub header: CheckpointHeader,
    /// The round of its cut.
    pub round: Round,
    /// The model's balances.
    pub balances: Vec<u64>,
}

pub(crate) struct History {
    ledger: TestLedger,
    parameters: Parameters,
    /// Before the first checkpoint.
    initial_eras: EraChecker,
    pub eras: EraChecker,
    /// What each checkpoint was built from, if the history may have to be shortened.
    inputs: Option<Vec<(Manifest, Vec<VerifiedChunk>)>>,
    /// Indexed by number, from genesis.
    checkpoints: Vec<Checkpoint>,
    validity: ValidityChecker,
    fairness: FairnessChecker,
}

impl History {
    pub fn new(
        ledger: &TestLedger,
        parameters: &Parameters,
        eras: EraChecker,
        keeps_inputs: bool,
    ) -> Self {
        let genesis = Checkpoint {
            header: ledger.genesis.to_header(),
            round: Round::default(),
            balances: ledger.create_accounts().balances,
        };
        Self {
            ledger: ledger.clone(),
            parameters: parameters.clone(),
            initial_eras: eras.clone(),
            eras,
            inputs: keeps_inputs.then(Vec::new),
            checkpoints: vec![genesis],
            validity: ValidityChecker::new(ledger, parameters.max_ttl_ms),
            fairness: FairnessChecker::new(&ledger.genesis, parameters),
        }
    }

    pub fn forget_checkpoints_above(
        &mut self,
        last_kept: CheckpointNumber,
    ) -> Result<(), Violation> {
        let inputs = self.inputs.take().expect("the plan allows losses");
        *self = Self::new(&self.ledger, &self.parameters, self.initial_eras.clone(), true);
        let mut kept = inputs.iter().take(last_kept.0 as usize);
        kept.try_for_each(|(manifest, chunks)| self.append_checkpoint(manifest, chunks))
    }

    pub fn get_ledger_id(&self) -> LedgerId {
        self.ledger.eras.ledger_id()
    }

    pub fn get_checkpoint(&self, number: CheckpointNumber) -> Option<&Checkpoint> {
        self.checkpoints.get(number.0 as usize)
    }

    pub fn get_newest_checkpoint(&self) -> &Checkpoint {
        self.checkpoints.last().expect("genesis is never removed")
    }

    pub fn get_newest_header(&self) -> CheckpointHeader {
        self.get_newest_checkpoint().header
    }

    pub fn is_certified_cut(&self, round: Round, digest: CutDigest) -> bool {
        let mut checkpoints = self.checkpoints.iter();
        checkpoints.any(|known| (known.round, known.header.cut_digest) == (round, digest))
    }

    /// Returns the lowest number at which `window` differs from this history.
    fn find_first_conflict(&self, window: &VerifiedWindow) -> Option<CheckpointNumber> {
        let mut headers = window.manifests().iter().map(|manifest| manifest.header);
        let conflict = headers.find(|header| {
            self.get_checkpoint(header.number).is_some_and(|known| known.header != *header)
        });
        conflict.map(|header| header.number)
    }

    pub fn is_saved(&self, id: UpdateId) -> bool {
        self.validity.is_saved(id)
    }

    pub fn count_rotations(&self, account: AccountId) -> u64 {
        self.validity.count_rotations(account)
    }

    pub fn add_window(
        &mut self,
        window: &VerifiedWindow,
        chunks: &[VerifiedChunk],
    ) -> Result<(), Violation> {
        // The previous era's closing certificate precedes every signature of this one.
        let era = self.eras.find_era(window.last_number());
        let votes = window.certificate().votes().filter(|vote| {
            era.members.contains(&vote.signer) && self.ledger.eras.verify_signature(vote).is_ok()
        });
        let signer_count = votes.map(|vote| vote.signer).collect::<BTreeSet<_>>().len();
        let last = window.last_number();
        ensure!(
            Completeness,
            signer_count >= era.quorum,
            "checkpoint {last} has only {signer_count} signers"
        );
        if let Some(number) = self.find_first_conflict(window) {
            let detail = format!("two different checkpoints {number} are certified");
            return Err(Violation { property: Property::Durability, detail });
        }
        for manifest in window.manifests() {
            if self.get_checkpoint(manifest.header.number).is_none() {
                self.append_checkpoint(manifest, chunks)?;
            }
        }
        if let Some(transition) = window.find_transition() {
            self.ledger.append_transition(transition);
        }
        Ok(())
    }

    fn append_checkpoint(
        &mut self,
        manifest: &Manifest,
        chunks: &[VerifiedChunk],
    ) -> Result<(), Violation> {
        let (header, parent) = (manifest.header, self.get_newest_header());
        ensure!(
            Durability,
            header.number == parent.number.next()
                && header.parent_digest == parent.compute_digest()
                && header.timestamp_ms > parent.timestamp_ms,
            "checkpoint {} does not extend checkpoint {}",
            header.number,
            parent.number
        );
        tracing::debug!(
            view = manifest.cut.view,
            header.update_count,
            "checkpoint {} is certified",
            header.number
        );
        if let Some(inputs) = &mut self.inputs {
            inputs.push((manifest.clone(), chunks.to_vec()));
        }
        let chunks = chunks.iter().filter(|chunk| chunk.position().checkpoint == header.number);
        let balances =
            self.validity.execute_checkpoint(&header, chunks.flat_map(|chunk| chunk.bodies()))?;
        let excesses = self.fairness.charge_entries(&header, &manifest.cut.entries);
        ensure!(Fairness, excesses.is_empty(), "{}", excesses[0]);
        self.eras.append_checkpoint(manifest)?;
        if let Some(closure) = &manifest.cut.closure {
            self.fairness.enter_era(closure.get_next());
        }
        self.checkpoints.push(Checkpoint { header, round: manifest.cut.get_round(), balances });
        Ok(())
    }
}

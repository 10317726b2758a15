//! Turns finalized cuts into checkpoints.

use std::sync::Arc;

use parking_lot::RwLock;
use quorumsync_types::{
    CheckpointHeader, Chunk, ChunkDescriptor, Cut, DecodedUpdates, Digest, Genesis,
    GenesisAccounts, GenesisKeys, KeyColumns, Manifest, Outcome, PublicKey, Update, UpdateId,
    compute_chunk_list_root, compute_outcomes_root, describe_chunks, pack_chunks,
};

use crate::{
    AdmissionView, Effects, LedgerError, LedgerState, RootBatch,
    admission::{Admission, CutRules},
    list_decoded,
};

/// A checkpoint that awaits its certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuiltCheckpoint {
    pub manifest: Manifest,
    pub chunks: Vec<Chunk>,
    pub outcomes: Vec<Outcome>,
}

/// An authority's own copy of the ledger, which runs ahead of the certified one. Builders at the
/// same header produce identical checkpoints from the same cut.
pub struct CheckpointBuilder {
    header: CheckpointHeader,
    state: LedgerState,
    admission: Arc<RwLock<Admission>>,
    authority_count: usize,
}

impl CheckpointBuilder {
    /// Returns a builder at checkpoint 0.
    pub fn from_genesis(genesis: &Genesis, accounts: GenesisAccounts) -> Result<Self, LedgerError> {
        let header = genesis.to_header();
        let state =
            LedgerState::from_columns(genesis, &header, accounts.balances, KeyColumns::default())?;
        Ok(Self::from_state(genesis, accounts.keys, header, state))
    }

    /// Returns a builder at `header` with an empty duplicate filter. Before it builds, pass every
    /// chunk of the last `max_ttl_ms` of checkpoints to [`Self::restore_admitted_ids`].
    pub fn from_state(
        genesis: &Genesis,
        genesis_keys: impl Into<GenesisKeys>,
        header: CheckpointHeader,
        state: LedgerState,
    ) -> Self {
        let mut admission = Admission::new(genesis, header.timestamp_ms, genesis_keys.into());
        admission.keys.extend_to(state.get_keys());
        let authority_count = genesis.authority_keys.len();
        Self { header, state, admission: Arc::new(RwLock::new(admission)), authority_count }
    }

    /// Adds the updates of an already executed `chunk` to the duplicate filter.
    pub fn restore_admitted_ids(&mut self, chunk: &Chunk) -> Result<(), LedgerError> {
        self.record_admitted_ids(&chunk.get_decoded()?.ids);
        Ok(())
    }

    /// Adds the `ids` of already executed updates to the duplicate filter.
    pub fn record_admitted_ids(&mut self, ids: &[UpdateId]) {
        self.admission.write().record_ids(self.header.timestamp_ms, ids);
    }

    /// Returns the header of the last checkpoint that this builder built or advanced over.
    pub fn get_header(&self) -> &CheckpointHeader {
        &self.header
    }

    pub fn get_state(&self) -> &LedgerState {
        &self.state
    }

    pub fn get_admission_view(&self) -> AdmissionView {
        AdmissionView(self.admission.clone())
    }

    /// Builds the next checkpoint under the `rules_version` of its era. `candidates` are the bodies of
    /// `cut`'s commitments, in any order; the caller has verified their signatures.
    pub fn build(
        &mut self,
        cut: Cut,
        rules_version: u16,
        candidates: impl IntoIterator<Item = Update>,
    ) -> BuiltCheckpoint {
        let rules = CutRules { timestamp_ms: cut.timestamp_ms, rules_version };
        let updates = self.admission.read().select_updates(rules, candidates);
        let chunks = pack_chunks(&updates);
        let descriptors = describe_chunks(&chunks);
        self.build_from_chunks(cut, chunks, descriptors)
    }

    /// Returns how many updates of `chunks` the next checkpoint could admit at `timestamp_ms`.
    /// `signers` has one key per update. Updates that share an ID all count.
    pub fn count_admissible(
        &self,
        timestamp_ms: u64,
        rules_version: u16,
        chunks: &[Arc<DecodedUpdates>],
        signers: &[PublicKey],
    ) -> usize {
        self.admission.read().count_admissible(
            CutRules { timestamp_ms, rules_version },
            chunks,
            signers,
        )
    }

    /// The last step of [`Self::build`], for a caller that has done the others. The updates of
    /// `chunks` must be admissible and have ascending IDs.
    pub fn build_from_chunks(
        &mut self,
        cut: Cut,
        chunks: Vec<Chunk>,
        descriptors: Vec<ChunkDescriptor>,
    ) -> BuiltCheckpoint {
        let decoded = list_decoded(&chunks).expect("admitted updates parse");
        let effects =
            self.execute_admitted(&cut, &decoded, &descriptors, LedgerState::update_state_root);
        let manifest = Manifest { header: self.header, chunks: descriptors, cut };
        BuiltCheckpoint { manifest, chunks, outcomes: effects.outcomes }
    }

    /// Like [`Self::build_from_chunks`] with the cut and the `chunks` of `manifest`. It adopts the
    /// state root of `manifest`, and adds that to `roots`, which the caller must check. A legacy
    /// root is computed instead.
    pub fn rebuild_checkpoint(
        &mut self,
        manifest: &Manifest,
        chunks: &[Arc<DecodedUpdates>],
        roots: &mut RootBatch,
    ) {
        let (parent, state_root) = (self.header, manifest.header.state_root);
        let effects = self.execute_admitted(&manifest.cut, chunks, &manifest.chunks, |state| {
            if state.has_legacy_root { state.update_state_root() } else { state_root }
        });
        roots.add_checkpoint(&parent, state_root, &effects, &self.state);
    }

    /// Executes `chunks`, and advances to the header of their checkpoint.
    fn execute_admitted(
        &mut self,
        cut: &Cut,
        chunks: &[Arc<DecodedUpdates>],
        descriptors: &[ChunkDescriptor],
        get_state_root: impl FnOnce(&mut LedgerState) -> Digest,
    ) -> Effects {
        let byte_count: u64 = descriptors.iter().map(|chunk| u64::from(chunk.byte_count)).sum();
        let effects = self.state.execute_chunks(chunks).expect("admitted updates' payers exist");
        // An earlier release may have signed the header of a legacy cut, so it must not change.
        self.state.has_legacy_root &= cut.is_legacy(self.authority_count);
        let parent = self.header;
        let next_era = cut.closure.as_ref().map(|closure| closure.get_next().compute_digest());
        let header = CheckpointHeader {
            number: parent.number.next(),
            parent_digest: parent.compute_digest(),
            cut_digest: cut.compute_digest(),
            timestamp_ms: cut.timestamp_ms,
            update_count: effects.ids.len() as u32,
            cumulative_update_count: parent.cumulative_update_count + effects.ids.len() as u64,
            cumulative_byte_count: parent.cumulative_byte_count + byte_count,
            cumulative_chunk_count: parent.cumulative_chunk_count + chunks.len() as u64,
            chunk_list_root: compute_chunk_list_root(descriptors),
            outcomes_root: compute_outcomes_root(&effects.outcomes),
            account_count: self.state.balances.len() as u64,
            state_root: get_state_root(&mut self.state),
            rotation_count: self.state.get_keys().rotations.len() as u64,
            ..parent
        };
        self.record_checkpoint(header.with_era(cut.get_era(), next_era), &effects);
        effects
    }

    /// Executes the next checkpoint, which others built and certified. `chunks` are verified.
    pub fn advance(&mut self, manifest: &Manifest, chunks: &[Chunk]) -> Result<(), LedgerError> {
        let effects = self.state.execute_checkpoint(&self.header, &manifest.header, chunks)?;
        self.state.check_state_root(&manifest.header)?;
        self.record_checkpoint(manifest.header, &effects);
        Ok(())
    }

    fn record_checkpoint(&mut self, header: CheckpointHeader, effects: &Effects) {
        let mut admission = self.admission.write();
        admission.record_ids(header.timestamp_ms, &effects.ids);
        admission.keys.extend_to(self.state.get_keys());
        self.header = header;
    }
}

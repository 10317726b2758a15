//! Recomputes balances and outcomes from the nearest snapshot.

use anyhow::{Context, Result, ensure};
use quorumsync_ledger::LedgerState;
use quorumsync_types::{CheckpointHeader, CheckpointNumber, Outcome};

use super::certified_log::{CertifiedLog, Checkpoint, describe_damage};

/// The state at a certified checkpoint.
pub struct Replay<'a> {
    log: &'a CertifiedLog,
    header: CheckpointHeader,
    state: LedgerState,
}

impl<'a> Replay<'a> {
    /// Returns the state at checkpoint `number`.
    pub fn load(log: &'a CertifiedLog, number: CheckpointNumber) -> Result<Self> {
        let (header, state) = log.archive.load_snapshot(number)?;
        if header != log.genesis.to_header() {
            // A pruned store lacks the manifest of its base, so the child's vouches for it.
            let witness = header.number.next().min(log.archive.get_manifests_through());
            let certified = log.read_manifests(witness).next().transpose()?;
            let is_linked = |other: CheckpointHeader| {
                other == header || other.parent_digest == header.compute_digest()
            };
            ensure!(
                certified.is_some_and(|manifest| is_linked(manifest.header)),
                "the snapshot of checkpoint {} is not the certified state",
                header.number
            );
        }
        let mut replay = Self { log, header, state };
        replay.advance_through(number, |_, _| Ok(()))?;
        Ok(replay)
    }

    /// Executes the checkpoints through `last`, and passes each with its outcomes to `visit`.
    pub fn advance_through(
        &mut self,
        last: CheckpointNumber,
        mut visit: impl FnMut(&Checkpoint, &[Outcome]) -> Result<()>,
    ) -> Result<()> {
        self.log.scan_checkpoints(self.header.number.next(), last, Ok, |checkpoint| {
            let header = checkpoint.manifest.header;
            let effects = self
                .state
                .execute_checkpoint(&self.header, &header, &checkpoint.chunks)
                .with_context(|| describe_damage(header.number))?;
            self.header = header;
            visit(&checkpoint, &effects.outcomes)
        })?;
        Ok(self.state.check_state_root(&self.header)?)
    }

    pub fn get_balances(&self) -> &[u64] {
        self.state.get_balances()
    }
}

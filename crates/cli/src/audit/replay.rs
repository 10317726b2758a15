//! Recomputes balances and outcomes from the nearest snapshot.

use std::thread;

use anyhow::{Context, Result, ensure};
use pariter::IteratorExt;
use quorumsync_ledger::LedgerState;
use quorumsync_types::{CheckpointHeader, CheckpointNumber, Outcome};

use super::certified_log::{CertifiedLog, Checkpoint, describe_damage};

/// The checkpoints between two root checks, while no complete root has matched.
const CONFIRMATION_STEP_LENGTH: u64 = 1024;

/// The state at a certified checkpoint.
#[derive(Clone)]
pub struct Replay<'a> {
    log: &'a CertifiedLog,
    header: CheckpointHeader,
    state: LedgerState,
    /// Whether a complete root has matched this state or an earlier one. Outcomes are certified anyway.
    are_balances_confirmed: bool,
}

impl<'a> Replay<'a> {
    /// Returns the state at checkpoint `number`.
    pub fn load(log: &'a CertifiedLog, number: CheckpointNumber) -> Result<Self> {
        let (header, state) = log.history.load_state(number)?;
        if header != log.genesis.to_header() {
            // The child's manifest authenticates the snapshot if its own is pruned or damaged.
            let certified = match log.read_header(header.number) {
                Err(_) if header.number < log.history.get_manifests_through() => {
                    log.read_header(header.number.next())
                }
                result => result,
            }?;
            ensure!(
                certified == header || certified.parent_digest == header.compute_digest(),
                "the snapshot of checkpoint {} is not the certified state",
                header.number
            );
            // The snapshot's own header proves nothing: retired keys can certify a child of any era's.
            log.verify_anchor(&certified)?;
        }
        let mut replay =
            Self { log, header, are_balances_confirmed: !state.has_legacy_root(), state };
        replay.advance_through(number, |_, _| Ok(()), Ok)?;
        Ok(replay)
    }

    /// Executes the checkpoints through `last`. It passes each with its outcomes to `convert`, on
    /// all cores, and the results to `consume`, in order.
    pub fn advance_through<T: Send>(
        &mut self,
        last: CheckpointNumber,
        convert: impl Fn(&Checkpoint, &[Outcome]) -> Result<T> + Sync,
        mut consume: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        let (log, first) = (self.log, self.header.number.next());
        thread::scope(|scope| {
            log.scan_checkpoints(scope, [first, last], Ok)
                .map(|checkpoint| self.execute_checkpoint(checkpoint?))
                .parallel_map_scoped(scope, |executed| {
                    executed.and_then(|(checkpoint, outcomes)| convert(&checkpoint, &outcomes))
                })
                .try_for_each(|result| consume(result?))
        })?;
        self.state.check_state_root(&self.header)?;
        self.are_balances_confirmed |= !self.state.has_legacy_root();
        Ok(())
    }

    /// Returns the balances. If only legacy roots have matched so far, a copy of the state first
    /// advances to a complete root. Transfers only add and subtract, so that confirms this state too.
    pub fn confirm_balances(&self) -> Result<&[u64]> {
        if !self.are_balances_confirmed {
            let (mut later, last) = (self.clone(), self.log.history.get_committed_through());
            while !later.are_balances_confirmed {
                ensure!(
                    later.header.number < last,
                    "checkpoints {} to {last} have legacy roots, which omit the first 2,048 \
                     balances; let the node store a later checkpoint",
                    self.header.number
                );
                let step_last = CheckpointNumber(later.header.number.0 + CONFIRMATION_STEP_LENGTH);
                later.advance_through(step_last.min(last), |_, _| Ok(()), Ok)?;
            }
        }
        Ok(self.state.get_balances())
    }

    pub fn get_header(&self) -> &CheckpointHeader {
        &self.header
    }

    pub fn into_state(self) -> (CheckpointHeader, LedgerState) {
        (self.header, self.state)
    }

    /// After one error every later call fails too, because its parent is missing.
    fn execute_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(Checkpoint, Vec<Outcome>)> {
        let header = checkpoint.manifest.header;
        self.log.verify_anchor(&header)?;
        let effects = self.state.execute_checkpoint(&self.header, &header, &checkpoint.chunks);
        let outcomes = effects.with_context(|| describe_damage(header.number))?.outcomes;
        self.header = header;
        Ok((checkpoint, outcomes))
    }
}

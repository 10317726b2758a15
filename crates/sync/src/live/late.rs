//! Completes checkpoints from a feed that arrives after their certificate.

use std::collections::VecDeque;

use quorumsync_types::{CheckpointHeader, VerifiedChunk};

use super::{FeedPool, UpdateSet};
use crate::{progress::Mode, state::State, verification::CertifiedCheckpoint};

/// The unstored checkpoints whose guess was short, each with that guess. The feed races the other
/// paths for them: a feed that was only delayed delivers their bytes in any case.
#[derive(Debug, Default)]
pub(crate) struct IncompleteGuesses(VecDeque<(CertifiedCheckpoint, UpdateSet)>);

impl IncompleteGuesses {
    pub fn record_guess(
        &mut self,
        state: &State,
        checkpoint: &CertifiedCheckpoint,
        guess: &UpdateSet,
    ) {
        let header = &checkpoint.manifest().header;
        if guess.update_count() < header.update_count as usize
            && state.progress.mode != Mode::CatchingUp
        {
            self.0.push_back((checkpoint.clone(), guess.clone()));
        }
    }

    /// Returns a checkpoint for which `pool` now has the rest.
    pub fn poll_complete(
        &mut self,
        state: &State,
        pool: &mut FeedPool,
    ) -> Option<(Vec<VerifiedChunk>, CheckpointHeader)> {
        let stored_through = state.progress.stored.number;
        self.0.retain(|(checkpoint, _)| checkpoint.manifest().header.number > stored_through);
        let index = self.0.iter().position(|(checkpoint, guess)| {
            let manifest = checkpoint.manifest();
            guess.update_count() + pool.count_updates(&manifest.cut)
                >= manifest.header.update_count as usize
        })?;
        let (checkpoint, guess) = &mut self.0[index];
        pool.extend_guess(guess, &checkpoint.manifest().cut);
        // A replay may repeat batches that the guess already held.
        if guess.update_count() < checkpoint.manifest().header.update_count as usize {
            return self.poll_complete(state, pool);
        }
        let (checkpoint, guess) = self.0.remove(index)?;
        let manifest = checkpoint.manifest();
        Some((guess.pack_payload(manifest).ok()?, manifest.header))
    }
}

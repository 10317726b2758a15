//! Measures where a mirror's newest checkpoints wait, for its status.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    CheckpointHeader, CheckpointLatencies, CheckpointNumber, Percentiles, Samples,
};

use crate::{progress::Mode, state::State};

/// What a checkpoint waits for, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Manifest,
    Feed,
    Correction,
    Store,
}

#[derive(Debug, Default)]
pub(crate) struct StageTimer {
    /// The monotonic time at which each unstored checkpoint entered its stage.
    pending: BTreeMap<CheckpointNumber, (Stage, Duration)>,
    samples: [Samples<256>; 4],
}

impl StageTimer {
    pub fn record_manifest(&mut self, state: &State, header: &CheckpointHeader) {
        let reading = state.clock.reading;
        if header.number >= state.progress.target
            && !state.is_authority()
            && state.progress.mode != Mode::CatchingUp
        {
            let age = Duration::from_millis(reading.unix_ms.saturating_sub(header.timestamp_ms));
            self.samples[Stage::Manifest as usize].add_sample(age);
            self.pending.insert(header.number, (Stage::Feed, reading.monotonic));
        }
    }

    /// Notes that checkpoint `number` has entered `stage`.
    pub fn enter_stage(&mut self, state: &State, number: CheckpointNumber, stage: Stage) {
        let now = state.clock.reading.monotonic;
        if let Some(entry) = self.pending.get_mut(&number).filter(|entry| entry.0 != stage) {
            self.samples[entry.0 as usize].add_sample(now - entry.1);
            *entry = (stage, now);
        }
    }

    /// Ends the last stage of the stored checkpoints. For one that needed chunks, that is the correction.
    pub fn record_stored(&mut self, state: &State) {
        let stored = self.pending.extract_if(..=state.progress.stored.number, |_, _| true);
        for (_, (stage, entered_at)) in stored {
            self.samples[stage as usize].add_sample(state.clock.reading.monotonic - entered_at);
        }
    }

    pub fn compute_latencies(&self) -> CheckpointLatencies {
        let [manifest, feed, correction, store] = self.samples.each_ref().map(Percentiles::from);
        CheckpointLatencies { manifest, feed, correction, store }
    }
}

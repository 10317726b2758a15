//! Keeps one removed snapshot readable while peers download it.
//!
//! The file is unlinked as usual and read through an open descriptor, so a crash leaves nothing
//! behind. Time is counted in maintenance steps, of which there is about one per second.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use quorumsync_types::CheckpointNumber;

use super::SnapshotFile;
use crate::error::Result;

/// A download counts as ended this long after the last request for a part.
const IDLE_STEP_COUNT: u64 = 30;
/// The longest that requests can keep a removed snapshot.
const MAX_RETAINED_STEP_COUNT: u64 = 600;

#[derive(Default)]
pub(in crate::store) struct Downloads(Mutex<State>);

#[derive(Default)]
struct State {
    step: u64,
    /// The step of the last request, for each snapshot with a download in progress.
    request_steps: BTreeMap<CheckpointNumber, u64>,
    retained: Option<RetainedSnapshot>,
}

struct RetainedSnapshot {
    file: Arc<SnapshotFile>,
    removal_step: u64,
}

impl Drop for RetainedSnapshot {
    /// The scrub may still hold `file`.
    fn drop(&mut self) {
        self.file.close_descriptor();
    }
}

impl Downloads {
    pub(super) fn record_request(&self, number: CheckpointNumber) {
        let state = &mut *self.0.lock();
        state.request_steps.insert(number, state.step);
    }

    /// Call it before `file` is removed. A retained snapshot is never displaced, or a download that
    /// outlasts several snapshots would not complete.
    pub(super) fn retain_if_requested(&self, file: &Arc<SnapshotFile>) -> Result<()> {
        let state = &mut *self.0.lock();
        if state.retained.is_none()
            && state.request_steps.contains_key(&file.header.number)
            && !file.is_damaged()
        {
            file.open_descriptor()?;
            state.retained =
                Some(RetainedSnapshot { file: file.clone(), removal_step: state.step });
        }
        Ok(())
    }

    pub(super) fn find_retained(&self, number: CheckpointNumber) -> Option<Arc<SnapshotFile>> {
        let file = self.0.lock().retained.as_ref().map(|retained| retained.file.clone());
        file.filter(|file| file.header.number == number)
    }

    /// Frees the space of the retained snapshot.
    pub(in crate::store) fn release_retained(&self) {
        self.0.lock().retained = None;
    }

    pub(in crate::store) fn advance_step(&self) {
        let State { step, request_steps, retained } = &mut *self.0.lock();
        *step += 1;
        request_steps.retain(|_, request_step| *step - *request_step < IDLE_STEP_COUNT);
        retained.take_if(|RetainedSnapshot { file, removal_step }| {
            !request_steps.contains_key(&file.header.number)
                || *step - *removal_step >= MAX_RETAINED_STEP_COUNT
        });
    }
}

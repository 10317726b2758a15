//! Decides which requests of a feed child are live traffic.
//!
//! A child corrects each checkpoint once: with at most one window, one sketch and one digest list, and
//! with pulls in ascending order of digest. All children together pull at most twice a checkpoint that way.

use std::{collections::BTreeMap, mem};

use quorumsync_types::{CheckpointNumber, DataRequest, UpdateDigest};

use crate::progress::{Progress, is_recent};

/// What one child has requested of one checkpoint.
#[derive(Debug, Default)]
struct Correction {
    has_window: bool,
    has_sketch: bool,
    has_digest_list: bool,
    last_digest: Option<UpdateDigest>,
}

/// One child's corrections of the recent checkpoints.
#[derive(Debug, Default)]
pub(super) struct Corrections(BTreeMap<CheckpointNumber, Correction>);

impl Corrections {
    /// Returns whether `request` is part of the child's first correction of a recent checkpoint.
    pub fn record_request(&mut self, request: &DataRequest, progress: &Progress) -> bool {
        let (DataRequest::Window { first: checkpoint, .. }
        | DataRequest::Sketch { checkpoint, .. }
        | DataRequest::DigestList { checkpoint }
        | DataRequest::Updates { checkpoint, .. }) = *request
        else {
            return false;
        };
        if checkpoint > progress.verified.number || !is_recent(checkpoint, progress.target) {
            return false;
        }
        self.0.retain(|&number, _| is_recent(number, progress.target));
        let correction = self.0.entry(checkpoint).or_default();
        match request {
            DataRequest::Window { .. } => !mem::replace(&mut correction.has_window, true),
            DataRequest::Sketch { .. } => !mem::replace(&mut correction.has_sketch, true),
            DataRequest::DigestList { .. } => !mem::replace(&mut correction.has_digest_list, true),
            DataRequest::Updates { digests, .. } => {
                let previous = correction.last_digest;
                correction.last_digest = previous.max(digests.last().copied());
                previous < digests.first().copied()
                    && digests.is_sorted_by(|first, second| first < second)
            }
            _ => false,
        }
    }
}

/// The updates that all children have pulled of the recent checkpoints, as corrections.
#[derive(Debug, Default)]
pub(super) struct PullQuota(BTreeMap<CheckpointNumber, usize>);

impl PullQuota {
    /// Charges `request` if it is a pull. Returns whether it is within the quota.
    pub fn charge_request(&mut self, request: &DataRequest, progress: &Progress) -> bool {
        let DataRequest::Updates { checkpoint, digests } = request else { return true };
        self.0.retain(|&number, _| is_recent(number, progress.target));
        let pulled_count = self.0.entry(*checkpoint).or_default();
        *pulled_count += digests.len();
        // The newest checkpoint stands for the size of the recent ones.
        *pulled_count
            <= 2 * (progress.verified.update_count as usize).max(DataRequest::MAX_PULLED_UPDATES)
    }
}

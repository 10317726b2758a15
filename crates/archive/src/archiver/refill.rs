//! Closes gaps: from the store, or by verifying segments that were copied in from another archive.

use std::{ops::RangeInclusive, time::Instant};

use quorumsync_types::CheckpointNumber;

use super::{Context, Step, plan::find_sealed_segment};
use crate::{
    error::Result,
    layout::{ListedSegment, SEGMENT_DIRECTORY, SegmentName, get_group},
};

pub(super) struct Refill {
    next_attempt_at: Instant,
    /// The damaged object that was last read again.
    last_reread: Option<ListedSegment>,
}

impl Refill {
    pub fn new(now: Instant) -> Self {
        Self { next_attempt_at: now, last_reread: None }
    }

    /// Verifies or writes at most one segment.
    pub fn run_step(&mut self, step: &mut Step) -> Result<bool> {
        if step.now < self.next_attempt_at {
            return Ok(false);
        }
        let gaps = step.coverage.list_gaps();
        if gaps.is_empty() {
            return Ok(false);
        }
        // The delay also limits the writes to an archive that damages each of them.
        self.next_attempt_at = step.now + step.context.get_check_interval();
        for gap in &gaps {
            if step.refill_gap(gap)? {
                let has_shrunk = step.coverage.list_gaps() != gaps;
                if has_shrunk {
                    self.next_attempt_at = step.now;
                }
                return Ok(has_shrunk);
            }
        }
        self.reread_damaged_segment(step)
    }

    /// A listing does not show a repair that keeps the size and modification time, as `cp -p` does.
    fn reread_damaged_segment(&mut self, step: &mut Step) -> Result<bool> {
        self.last_reread = step.coverage.find_next_damaged(self.last_reread);
        let Some(listed) = self.last_reread else { return Ok(false) };
        match step.context.verify_segment(listed) {
            Err(error) if error.is_data_loss() => Ok(false),
            result => {
                step.record_verification(listed.name, Some(listed), result)?;
                self.next_attempt_at = step.now;
                Ok(true)
            }
        }
    }
}

impl Step<'_> {
    /// Returns whether it has verified or written a segment.
    fn refill_gap(&mut self, gap: &RangeInclusive<CheckpointNumber>) -> Result<bool> {
        let Context { objects, store, .. } = self.context;
        let (mut first, last) = (*gap.start(), store.get_stored_through().min(*gap.end()));
        let gap_groups = get_group(first)..=get_group(last);
        let groups = objects.list_groups(SEGMENT_DIRECTORY)?;
        for group in groups.into_iter().filter(|group| gap_groups.contains(group)) {
            for listed in objects.list_segments(group)? {
                let name = listed.name;
                if name.last < *gap.start() || name.first > last {
                    continue;
                }
                if self.write_missing_segment(first, name.first.previous())?
                    || self.restore_segment(listed)?
                {
                    return Ok(true);
                }
                first = first.max(name.last.next());
            }
        }
        self.write_missing_segment(first, last)
    }

    /// Writes the first segment of `first` through `last` that the store holds.
    fn write_missing_segment(
        &mut self,
        first: CheckpointNumber,
        last: CheckpointNumber,
    ) -> Result<bool> {
        let Context { store, options, .. } = self.context;
        let first = first.max(store.get_pruned_through().next());
        if first > last {
            return Ok(false);
        }
        let Some(name) = find_sealed_segment(store, options.interval, first)? else {
            return Ok(false);
        };
        self.write_and_verify(SegmentName { first, last: name.last.min(last) }, false)
    }

    fn restore_segment(&mut self, listed: ListedSegment) -> Result<bool> {
        let (store, name) = (&self.context.store, listed.name);
        if name.last > store.get_stored_through() {
            Ok(false)
        } else if !self.coverage.is_damaged(listed) {
            self.verify_segment(listed).map(|()| true)
        } else if name.first > store.get_pruned_through() {
            self.write_and_verify(name, true)
        } else {
            Ok(false)
        }
    }

    fn write_and_verify(&mut self, name: SegmentName, is_replacement: bool) -> Result<bool> {
        self.counters.record_segment(self.context.write_segment(name, is_replacement)?);
        let (listed, result) = self.context.verify_named_segment(name);
        self.record_verification(name, listed, result).map(|()| true)
    }
}

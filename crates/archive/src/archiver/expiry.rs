//! Checks the segments that the store is about to prune. Their verification can be a whole retention
//! period old, and the archive may have been restored or altered since.

use std::time::Instant;

use quorumsync_types::CheckpointNumber;

use super::{Context, Step};
use crate::{
    error::Result,
    layout::{get_group, get_group_range},
    reader::find_segment,
};

/// Lists the groups with expired checkpoints in repeated passes, at one check interval per group.
pub(super) struct Expiry {
    /// The end of the last group that the current pass has listed.
    listed_through: CheckpointNumber,
    /// `None` during a pass.
    next_pass_at: Option<Instant>,
    listed_group_count: u32,
}

impl Expiry {
    /// Starts a pass.
    pub fn new() -> Self {
        Self {
            listed_through: CheckpointNumber::GENESIS,
            next_pass_at: None,
            listed_group_count: 0,
        }
    }

    pub fn get_listed_through(&self) -> CheckpointNumber {
        self.listed_through
    }

    /// Lists at most one group, and verifies at most one segment.
    pub fn run_step(&mut self, step: &mut Step) -> Result<bool> {
        let (context, base) = (step.context, step.context.store.get_pruned_through());
        if context.options.retention_ms.is_none() {
            step.coverage.forget_objects_through(CheckpointNumber(u64::MAX));
            return Ok(false);
        }
        if self.next_pass_at.is_some_and(|time| step.now >= time) {
            step.coverage.forget_objects_through(base);
            *self = Self::new();
        }
        if self.next_pass_at.is_none() {
            let group = get_group(self.listed_through.max(base).next());
            step.coverage.apply_listing(group, &context.objects.list_segments(group)?);
            let last = CheckpointNumber(get_group_range(group).end - 1);
            (self.listed_through, self.listed_group_count) = (last, self.listed_group_count + 1);
            let delay = context.get_check_interval() * self.listed_group_count;
            self.next_pass_at = (!context.is_expired(last)?).then_some(step.now + delay);
        }
        Ok(step.verify_expired_segment()? || self.next_pass_at.is_none())
    }
}

impl Context {
    /// Tells whether the store holds checkpoint `number` although it has left the retention period.
    fn is_expired(&self, number: CheckpointNumber) -> Result<bool> {
        let Some(retention_ms) = self.options.retention_ms else { return Ok(false) };
        let stored = self.store.get_stored_header();
        Ok((self.store.get_pruned_through().next()..=stored.number).contains(&number)
            && self.store.read_header(number)?.timestamp_ms + retention_ms < stored.timestamp_ms)
    }
}

impl Step<'_> {
    /// Verifies the next segment that the store is to prune, unless this process has done so.
    fn verify_expired_segment(&mut self) -> Result<bool> {
        let Context { objects, store, .. } = self.context;
        let first = self.coverage.get_verified_through(self.context).next();
        if first > self.coverage.get_prunable_through(self.context)
            || !self.context.is_expired(first)?
        {
            return Ok(false);
        }
        let listing = objects.list_segments(get_group(first))?;
        self.coverage.apply_listing(get_group(first), &listing);
        let stored_through = store.get_stored_through();
        match find_segment(&listing, first).filter(|listed| listed.name.last <= stored_through) {
            Some(listed) => self.verify_segment(listed).map(|()| true),
            None => Ok(false),
        }
    }
}

//! Which checkpoints an archive holds, as far as one process knows.

use std::{
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
    thread,
};

use quorumsync_types::CheckpointNumber;
use rangemap::RangeSet;

use super::Context;
use crate::{
    Objects,
    error::Result,
    layout::{ListedSegment, SEGMENT_DIRECTORY, SegmentName, get_group_range},
};

/// A write waits while this many segments are unread.
const MAX_UNREAD_COUNT: usize = 2;
const MAX_LISTING_THREAD_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Coverage {
    /// Checkpoints in segments that some process has verified, and that are not known to be lost.
    held: RangeSet<u64>,
    /// The part of `held` that this process has verified.
    verified: RangeSet<u64>,
    /// The objects behind `verified`, as far as their checkpoints are still to be pruned.
    verified_objects: BTreeSet<ListedSegment>,
    /// Segments that await verification. They are neither held nor a gap.
    unread: BTreeSet<SegmentName>,
    /// Objects that failed verification. A replacement is another object.
    damaged: BTreeSet<ListedSegment>,
    /// The end of the newest segment, whether intact or not; at least the base of the store.
    written_through: CheckpointNumber,
    pub newest_timestamp_ms: Option<u64>,
}

impl Coverage {
    /// Lists every segment. Those that an earlier process may not have verified start as unread.
    pub fn load(Context { objects, store, options, .. }: &Context) -> Result<Self> {
        let mut coverage = Self { written_through: store.get_pruned_through(), ..Self::default() };
        let mut newest = Vec::new();
        let groups = objects.list_groups(SEGMENT_DIRECTORY)?;
        let parts = groups.chunks(groups.len().div_ceil(MAX_LISTING_THREAD_COUNT).max(1));
        let listings = thread::scope(|scope| {
            let threads =
                Vec::from_iter(parts.map(|part| scope.spawn(|| list_groups(objects, part))));
            Vec::from_iter(
                threads.into_iter().map(|thread| thread.join().expect("a listing does not panic")),
            )
        });
        for listing in listings {
            let (held, names) = listing?;
            coverage.held.extend(held);
            keep_newest(&mut newest, names);
        }
        let end = coverage.held.last().map_or(1, |range| range.end);
        coverage.written_through = coverage.written_through.max(CheckpointNumber(end - 1));
        coverage.newest_timestamp_ms = newest.is_empty().then_some(options.genesis.timestamp_ms);
        let mut noted = objects.list_damage_notes()?;
        noted.retain(|name| coverage.held.overlaps(&name.to_range()));
        newest.into_iter().chain(noted).for_each(|name| coverage.add_unread(name));
        Ok(coverage)
    }

    /// A store that starts from a snapshot gets its `base` after the listing. Whatever the archive lacks
    /// through `base` is a gap from then on.
    pub fn extend_to_base(&mut self, base: CheckpointNumber) {
        self.written_through = self.written_through.max(base);
    }

    pub fn get_written_through(&self) -> CheckpointNumber {
        self.written_through
    }

    pub fn get_archived_through(&self) -> CheckpointNumber {
        find_run_end(&self.held, CheckpointNumber::GENESIS)
    }

    /// Returns the last checkpoint that no gap keeps the store from pruning.
    pub fn get_prunable_through(&self, context: &Context) -> CheckpointNumber {
        match context.options.starts_from_snapshot {
            true => find_run_end(&self.held, context.store.get_pruned_through()),
            false => self.get_archived_through(),
        }
    }

    /// Returns the last prunable checkpoint through which this process has verified all that the
    /// store holds.
    pub fn get_verified_through(&self, context: &Context) -> CheckpointNumber {
        find_run_end(&self.verified, context.store.get_pruned_through())
            .min(self.get_prunable_through(context))
    }

    pub fn get_oldest_unread(&self) -> Option<SegmentName> {
        self.unread.first().copied()
    }

    pub fn may_write(&self) -> bool {
        self.unread.len() < MAX_UNREAD_COUNT
    }

    pub fn is_held(&self, number: CheckpointNumber) -> bool {
        self.held.contains(&number.0)
    }

    pub fn is_damaged(&self, listed: ListedSegment) -> bool {
        self.damaged.contains(&listed)
    }

    /// Returns the damaged object after `previous`, in cyclic order.
    pub fn find_next_damaged(&self, previous: Option<ListedSegment>) -> Option<ListedSegment> {
        let next = self.damaged.iter().find(|&&listed| Some(listed) > previous);
        next.or(self.damaged.first()).copied()
    }

    pub fn list_gaps(&self) -> Vec<RangeInclusive<CheckpointNumber>> {
        let mut covered = self.held.clone();
        covered.extend(self.unread.iter().map(|name| name.to_range()));
        let to_numbers =
            |gap: Range<u64>| CheckpointNumber(gap.start)..=CheckpointNumber(gap.end - 1);
        covered.gaps(&(1..self.written_through.next().0)).map(to_numbers).collect()
    }

    pub fn add_unread(&mut self, name: SegmentName) {
        self.remove_range(name.to_range());
        self.unread.insert(name);
        self.written_through = self.written_through.max(name.last);
    }

    pub fn add_verified(
        &mut self,
        name: SegmentName,
        listed: Option<ListedSegment>,
        timestamp_ms: u64,
    ) {
        self.verified_objects.extend(listed);
        self.unread.remove(&name);
        self.damaged.retain(|listed| listed.name != name);
        self.held.insert(name.to_range());
        self.verified.insert(name.to_range());
        self.newest_timestamp_ms = self.newest_timestamp_ms.max(Some(timestamp_ms));
    }

    /// Makes a gap of a segment that is missing, or whose object `listed` is damaged.
    pub fn remove_segment(&mut self, name: SegmentName, listed: Option<ListedSegment>) {
        self.unread.remove(&name);
        self.damaged.retain(|listed| listed.name != name);
        self.damaged.extend(listed);
        self.remove_range(name.to_range());
    }

    /// Makes a gap of every checkpoint of `group` that no segment of its `listing` holds, and
    /// revokes the verification of every object whose size or modification time has changed.
    pub fn apply_listing(&mut self, group: u64, listing: &[ListedSegment]) {
        let (range, to_range) =
            (get_group_range(group), |item: &ListedSegment| item.name.to_range());
        let listed = RangeSet::from_iter(listing.iter().map(to_range));
        listed.gaps(&range).for_each(|gap| self.remove_range(gap));
        let unchanged = listing.iter().filter(|item| self.verified_objects.contains(item));
        let unchanged = RangeSet::from_iter(unchanged.map(to_range));
        unchanged.gaps(&range).for_each(|gap| self.verified.remove(gap));
    }

    /// Frees the records of the verified objects that end at or before `number`.
    pub fn forget_objects_through(&mut self, number: CheckpointNumber) {
        self.verified_objects.retain(|listed| listed.name.last > number);
    }

    fn remove_range(&mut self, range: Range<u64>) {
        self.held.remove(range.clone());
        self.verified.remove(range);
    }
}

/// Returns the checkpoints of the segments of `groups`, and the newest of those segments.
fn list_groups(objects: &Objects, groups: &[u64]) -> Result<(RangeSet<u64>, Vec<SegmentName>)> {
    let (mut held, mut newest) = (RangeSet::new(), Vec::new());
    for &group in groups {
        let names = objects.list_segment_names(group)?;
        let runs = names.chunk_by(|left, right| left.last.next() == right.first);
        held.extend(runs.map(|run| run[0].first.0..run[run.len() - 1].last.next().0));
        keep_newest(&mut newest, names);
    }
    Ok((held, newest))
}

fn keep_newest(newest: &mut Vec<SegmentName>, later: Vec<SegmentName>) {
    newest.extend(later);
    newest.drain(..newest.len().saturating_sub(MAX_UNREAD_COUNT));
}

/// Returns the end of the consecutive checkpoints of `set` that follow `previous`.
fn find_run_end(set: &RangeSet<u64>, previous: CheckpointNumber) -> CheckpointNumber {
    set.get(&previous.next().0).map_or(previous, |run| CheckpointNumber(run.end - 1))
}

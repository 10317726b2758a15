//! Finds segments that were lost or damaged after their verification.

use std::time::{Duration, Instant};

use quorumsync_types::CheckpointNumber;

use super::{Step, coverage::Coverage};
use crate::{
    error::Result,
    layout::{get_group, get_group_range},
    reader::find_segment,
};

/// Limits the requests for small segments.
const MIN_READ_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the effect of a false size in a listing.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(3600);

pub(super) struct Scrub {
    /// Listings find a missing segment much sooner than reads would.
    next_group: u64,
    next_listing_at: Instant,
    next_number: CheckpointNumber,
    /// A pass ends here. It would never end at the newest segment if the ledger outpaces the reads.
    pass_end: CheckpointNumber,
    next_read_at: Instant,
}

impl Scrub {
    /// Starts anywhere, so that restarts do not keep it from the end of a long history.
    pub fn new(coverage: &Coverage, now: Instant) -> Self {
        let number =
            CheckpointNumber(rand::random_range(1..=coverage.get_written_through().0.max(1)));
        Self {
            next_group: get_group(number),
            next_listing_at: now,
            next_number: number,
            pass_end: coverage.get_written_through(),
            next_read_at: now,
        }
    }

    pub fn move_to(&mut self, number: CheckpointNumber) {
        (self.next_group, self.next_number) = (get_group(number), number);
        self.pass_end = self.pass_end.max(number);
    }

    /// Never has more work at once.
    pub fn run_step(&mut self, step: &mut Step) -> Result<bool> {
        let last = step.coverage.get_written_through().min(step.context.store.get_stored_through());
        if step.now >= self.next_listing_at {
            let group = if self.next_group > get_group(last) { 0 } else { self.next_group };
            self.next_group = group + 1;
            self.next_listing_at = step.now + step.context.get_check_interval();
            step.coverage.apply_listing(group, &step.context.objects.list_segments(group)?);
        }
        if step.now >= self.next_read_at && last != CheckpointNumber::GENESIS {
            if self.next_number > last.min(self.pass_end) {
                (self.next_number, self.pass_end) = (CheckpointNumber::GENESIS.next(), last);
            }
            self.read_next_segment(step, last)?;
        }
        Ok(false)
    }

    /// Advances before it reads, so that one unreadable object hides no other.
    fn read_next_segment(&mut self, step: &mut Step, last: CheckpointNumber) -> Result<()> {
        let (number, group) = (self.next_number, get_group(self.next_number));
        self.next_read_at = step.now + step.context.get_check_interval();
        let listing = step.context.objects.list_segments(group)?;
        let listed = find_segment(&listing, number)
            .or_else(|| listing.iter().copied().find(|listed| listed.name.first > number));
        self.next_number = listed
            .map_or(CheckpointNumber(get_group_range(group).end), |listed| listed.name.last.next());
        let Some(listed) = listed.filter(|listed| listed.name.last <= last) else { return Ok(()) };
        let rate = step.context.options.scrub_bytes_per_second;
        let delay = Duration::from_secs_f64(listed.byte_count as f64 / rate as f64);
        self.next_read_at = step.now + delay.clamp(MIN_READ_INTERVAL, MAX_READ_INTERVAL);
        step.verify_segment(listed)
    }
}

//! Spreads the copies of this authority's commitments over time.
//!
//! All copies of a large commitment at once would fill the uplink's queue for a tenth of a second,
//! ahead of every vote. See journal/committee-at-the-peak.md.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use quorumsync_types::{CommitmentBatch, CutEntry, NodeId};
use rand::{Rng, seq::SliceRandom};

use crate::Limits;

/// The update bytes that leave at once.
const GROUP_BYTES: usize = 1 << 20;
/// The least rate in update bytes, which after encoding leaves a sixth of 1 Gbit/s to other traffic.
const MIN_BYTES_PER_SECOND: f64 = 110e6;
/// The rate is also at least this multiple of what a full stream needs.
const MIN_STREAM_RATE_MULTIPLE: f64 = 1.1;
/// A late timer costs no rate up to this much.
const TIMER_SLACK: Duration = Duration::from_millis(5);

/// The copies of a commitment that leave together.
pub(crate) struct CopyGroup {
    pub send_time: Duration,
    pub recipients: Vec<NodeId>,
    pub batch: Arc<CommitmentBatch>,
}

/// Keeps each recipient's commitments in order. Intake bounds it by [`Self::get_backlog`].
#[derive(Default)]
pub(crate) struct FanOut {
    groups: VecDeque<CopyGroup>,
    /// When all copies so far have left.
    idle_time: Duration,
}

impl FanOut {
    pub fn add_commitment(
        &mut self,
        now: Duration,
        limits: &Limits,
        (batch, entry): (&Arc<CommitmentBatch>, &CutEntry),
        mut recipients: Vec<NodeId>,
        rng: &mut impl Rng,
    ) {
        let (byte_count, rate) = (f64::from(entry.byte_count), limits.stream_rate);
        let stream_s = (f64::from(entry.update_count) / rate.update_count as f64)
            .max(byte_count / rate.byte_count as f64);
        let copy_s = (byte_count / MIN_BYTES_PER_SECOND)
            .min(stream_s / MIN_STREAM_RATE_MULTIPLE / recipients.len() as f64);
        let group_length = GROUP_BYTES.div_ceil(entry.byte_count as usize);
        if recipients.len() > group_length {
            recipients.shuffle(rng);
        }
        self.idle_time = self.idle_time.max(now.saturating_sub(TIMER_SLACK));
        for group in recipients.chunks(group_length) {
            let (send_time, batch) = (self.idle_time, batch.clone());
            self.groups.push_back(CopyGroup { send_time, recipients: group.to_vec(), batch });
            self.idle_time += Duration::from_secs_f64(copy_s * group.len() as f64);
        }
    }

    /// Returns for how long a new commitment would wait.
    pub fn get_backlog(&self, now: Duration) -> Duration {
        self.idle_time.saturating_sub(now)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.groups.front().map(|group| group.send_time)
    }

    pub fn pop_due_group(&mut self, now: Duration) -> Option<CopyGroup> {
        self.groups.pop_front_if(|group| group.send_time <= now)
    }
}

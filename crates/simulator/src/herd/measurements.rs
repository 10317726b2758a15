//! What clients and links show of one replica.

use std::{collections::VecDeque, iter::Sum, ops::Add, time::Duration};

use foldhash::HashSet;
use quorumsync_types::{
    CheckpointNumber, ChunkPosition, DataRequest, Envelope, Message, NodeId, SnapshotPart,
    SyncMessage, UpdateView,
};

use super::{HERD_WARM_UP, chain::Chain};

/// Times and indexes by second count from the end of the warm-up.
#[derive(Clone, Debug, Default)]
pub struct ReplicaReport {
    /// Present on each honest mirror that returns or is overloaded, and keeps its power.
    pub catch_up: Option<CatchUp>,
    /// The arrival time of each `current` read, and whether it was answered.
    pub reads: Vec<(Duration, bool)>,
    /// The delays from certification to storage, in the second half of the warm-up.
    pub steady_lags: Vec<Duration>,
    /// The same afterwards, each with the time of storage.
    pub lags: Vec<(Duration, Duration)>,
    /// Of the second half of the warm-up.
    pub steady_traffic: Traffic,
    pub traffic_by_second: Vec<Traffic>,
    /// The incidents and proofs that this node saved against honest peers, after the warm-up.
    pub honest_penalty_count: u64,
    /// Withdrawals of requests, and repeated requests for a chunk, after the warm-up.
    pub retry_count: u64,
    /// At the end of the simulation.
    pub feed_parents: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CatchUp {
    pub started_at: Duration,
    /// What the store lacked then. With `start_from_snapshot`, the snapshot and the log after it.
    pub backlog_bytes: u64,
    /// The least time that the narrowest resource allows; `None` if it is below the live rate.
    pub floor: Option<Duration>,
    pub first_answered_at: Option<Duration>,
    /// When a read was first answered with none failing afterwards.
    pub current_at: Option<Duration>,
    /// How often a failed read followed an answered one.
    pub relapse_count: u64,
}

/// Byte counts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub sent: u64,
    /// Of `sent`, the replies to data requests.
    pub served: u64,
    /// Updates and snapshot parts, apart from audits. The fields below are parts of it.
    pub received: u64,
    /// What this node had received or stored before.
    pub duplicate: u64,
    pub from_authorities: u64,
    pub from_other_zones: u64,
}

impl Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            sent: self.sent + other.sent,
            served: self.served + other.served,
            received: self.received + other.received,
            duplicate: self.duplicate + other.duplicate,
            from_authorities: self.from_authorities + other.from_authorities,
            from_other_zones: self.from_other_zones + other.from_other_zones,
        }
    }
}

impl Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

/// Its methods take times from the beginning of the simulation.
#[derive(Default)]
pub(super) struct Measurements {
    pub report: ReplicaReport,
    /// `None` until the first start.
    pub stored_through: Option<CheckpointNumber>,
    pending_reads: VecDeque<Duration>,
    /// By update index.
    is_received: Vec<bool>,
    /// By the index of a chunk's first update.
    is_requested: Vec<bool>,
    /// The hash sets are never iterated, so their order has no effect.
    received_parts: HashSet<(CheckpointNumber, u32)>,
    audits: HashSet<(NodeId, ChunkPosition)>,
}

impl Measurements {
    /// `time` may lie ahead, but not before that of an earlier call.
    pub fn add_read(&mut self, time: Duration) {
        self.pending_reads.push_back(time);
    }

    /// Ends the reads that a probe sent at `fresh_time` satisfies, and those that have timed out.
    pub fn finish_reads(&mut self, now: Duration, fresh_time: Option<Duration>, timeout: Duration) {
        while let Some(arrival) = (self.pending_reads)
            .pop_front_if(|arrival| fresh_time > Some(*arrival) || *arrival + timeout <= now)
        {
            let (report, is_answered) = (&mut self.report, now < arrival + timeout);
            report.reads.extend(arrival.checked_sub(HERD_WARM_UP).map(|time| (time, is_answered)));
            let Some(catch_up) = &mut report.catch_up else { continue };
            if is_answered {
                catch_up.first_answered_at.get_or_insert(now - HERD_WARM_UP);
                catch_up.current_at.get_or_insert(now - HERD_WARM_UP);
            } else {
                catch_up.relapse_count += u64::from(catch_up.current_at.take().is_some());
            }
        }
    }

    pub fn record_stored(&mut self, now: Duration, number: CheckpointNumber, chain: &Chain) {
        let previous = self.stored_through.replace(number).unwrap_or(number);
        for number in previous.next().0..=number.0 {
            let lag = chain.compute_lag(now, CheckpointNumber(number));
            match now.checked_sub(HERD_WARM_UP) {
                Some(time) => self.report.lags.push((time, lag)),
                None if now >= HERD_WARM_UP / 2 => self.report.steady_lags.push(lag),
                None => {}
            }
        }
    }

    pub fn record_traffic(&mut self, now: Duration, traffic: Traffic) {
        let ReplicaReport { steady_traffic, traffic_by_second: seconds, .. } = &mut self.report;
        let total = match now.checked_sub(HERD_WARM_UP).map(|time| time.as_secs() as usize) {
            Some(second) => {
                seconds.resize(second + 1, Traffic::default());
                &mut seconds[second]
            }
            None if now >= HERD_WARM_UP / 2 => steady_traffic,
            None => return,
        };
        *total = *total + traffic;
    }

    pub fn observe_request(
        &mut self,
        now: Duration,
        peer: NodeId,
        message: &SyncMessage,
        chain: &Chain,
    ) {
        let is_retry = match *message {
            SyncMessage::Request(DataRequest::Chunk(position))
            | SyncMessage::ChunkRequest(position) => {
                // Only an audit requests a chunk that is stored.
                if Some(position.checkpoint) <= self.stored_through {
                    self.audits.insert((peer, position));
                    return;
                }
                self.is_requested.resize(chain.count_updates(), false);
                chain.list_updates(position).is_some_and(|indexes| {
                    std::mem::replace(&mut self.is_requested[indexes.start as usize], true)
                })
            }
            SyncMessage::Withdrawal(_) => true,
            _ => false,
        };
        self.report.retry_count += u64::from(is_retry && now >= HERD_WARM_UP);
    }

    /// Returns the bytes of data in `envelope`, and how many of them are duplicates.
    pub fn count_received_bytes(&mut self, envelope: &Envelope, chain: &Chain) -> (u64, u64) {
        let Envelope { sender, message: Message::Sync(message), .. } = envelope else {
            return (0, 0);
        };
        match message {
            SyncMessage::Chunk(reply) if self.audits.remove(&(*sender, reply.position)) => (0, 0),
            SyncMessage::Chunk(reply) => {
                self.count_updates(chain.list_updates(reply.position).unwrap_or_default(), chain)
            }
            SyncMessage::Feed(frame) => {
                let updates = frame.body.batches.iter().flat_map(|batch| &batch.updates);
                self.count_updates(updates.map(|update| update.id().nonce), chain)
            }
            SyncMessage::Frames { frames, .. } => {
                let batches = frames.iter().flat_map(|frame| &frame.body.batches);
                let updates = batches.flat_map(|batch| &batch.updates);
                self.count_updates(updates.map(|update| update.id().nonce), chain)
            }
            SyncMessage::Updates(reply) => {
                let updates = reply.bodies.iter().flat_map(|body| UpdateView::parse(body));
                self.count_updates(updates.map(|update| update.id.nonce), chain)
            }
            SyncMessage::SnapshotPart {
                checkpoint,
                part: SnapshotPart::Balances(index),
                bytes,
            } => {
                let is_duplicate = !self.received_parts.insert((*checkpoint, *index));
                (bytes.len() as u64, bytes.len() as u64 * u64::from(is_duplicate))
            }
            _ => (0, 0),
        }
    }

    fn count_updates(&mut self, indexes: impl Iterator<Item = u64>, chain: &Chain) -> (u64, u64) {
        let stored = chain.get_header(self.stored_through.unwrap_or_default());
        self.is_received.resize(chain.count_updates(), false);
        let (mut count, mut duplicate_count) = (0, 0);
        for index in indexes {
            // An attacker's update may have any nonce.
            let flag = self.is_received.get_mut(index as usize);
            let was_received = flag.is_some_and(|flag| std::mem::replace(flag, true));
            count += 1;
            duplicate_count += u64::from(was_received || index < stored.cumulative_update_count);
        }
        (count * chain.update_bytes as u64, duplicate_count * chain.update_bytes as u64)
    }
}

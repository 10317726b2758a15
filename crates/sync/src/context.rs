//! The state and the outputs that all parts of the machine share.

use std::{collections::VecDeque, time::Duration};

use quorumsync_types::{
    CheckpointHeader, Incident, IncidentKind, Message, NodeId, Now, SyncCounters, SyncMessage,
    VerifiedEvidence,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    Action, Job, SyncConfig,
    evidence::UnsavedRecords,
    peers::{Peer, PeerTable},
    progress::Progress,
    verification::WrongData,
};

/// The time of the current input, and the earliest time at which the machine has work to do.
#[derive(Debug)]
pub(crate) struct Clock {
    pub now: Duration,
    pub unix_ms: u64,
    pub deadline: Duration,
}

impl Clock {
    pub fn set_time(&mut self, now: Now) {
        (self.now, self.unix_ms) = (now.monotonic, now.unix_ms);
    }

    /// Tells whether `time` has come. If not, the machine is advanced again at that time.
    pub fn is_due(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.deadline = self.deadline.min(time);
        }
        time <= self.now
    }

    /// Returns the time `delay` from now, at which the machine is advanced again.
    pub fn schedule_after(&mut self, delay: Duration) -> Duration {
        self.deadline = self.deadline.min(self.now + delay);
        self.now + delay
    }

    pub fn measure_since(&self, start: Duration) -> Duration {
        self.now.saturating_sub(start)
    }
}

/// Paces a repeated task whose interval may change at any time. It is due at first use.
#[derive(Debug, Default)]
pub(crate) struct Timer {
    fired_at: Option<Duration>,
}

impl Timer {
    /// Restarts the timer and returns `true` if `interval` has passed since it last did so.
    pub fn try_fire(&mut self, clock: &mut Clock, interval: Duration) -> bool {
        let is_due = self.fired_at.is_none_or(|fired_at| clock.is_due(fired_at + interval));
        if is_due {
            self.fired_at = Some(clock.now);
            clock.schedule_after(interval);
        }
        is_due
    }
}

/// How update bytes reached this node.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DeliveryPath {
    Feed,
    Digest,
    Range,
    Audit,
}

pub(crate) struct Context {
    pub config: SyncConfig,
    pub clock: Clock,
    pub rng: ChaCha8Rng,
    pub peers: PeerTable,
    pub progress: Progress,
    pub counters: SyncCounters,
    pub unsaved: UnsavedRecords,
    pub actions: VecDeque<Action>,
}

impl Context {
    pub fn new(config: SyncConfig, stored: CheckpointHeader, now: Now) -> Self {
        Self {
            clock: Clock { now: now.monotonic, unix_ms: now.unix_ms, deadline: now.monotonic },
            rng: ChaCha8Rng::from_seed(config.seed),
            peers: PeerTable::default(),
            progress: Progress::new(stored, now.monotonic),
            counters: SyncCounters::default(),
            unsaved: UnsavedRecords::default(),
            actions: VecDeque::new(),
            config,
        }
    }

    pub fn node_id(&self) -> NodeId {
        self.config.identity.node_id()
    }

    pub fn is_authority(&self) -> bool {
        self.node_id().is_authority()
    }

    pub fn send_message(&mut self, peer: NodeId, message: SyncMessage) {
        self.actions.push_back(Action::Send(peer, Message::Sync(message)));
    }

    pub fn multicast_message(&mut self, peers: Vec<NodeId>, message: SyncMessage) {
        if !peers.is_empty() {
            self.actions.push_back(Action::Multicast(peers, Message::Sync(message)));
        }
    }

    pub fn start_job(&mut self, job: Job) {
        self.actions.push_back(Action::Execute(job));
    }

    /// Returns a random one of the best-ranked usable peers that pass `is_eligible`. Authorities
    /// rank first for a retry and on a starved mirror: only they are known to be mostly honest.
    pub fn choose_source(
        &mut self,
        is_retry: bool,
        is_eligible: impl Fn(&Peer) -> bool,
    ) -> Option<NodeId> {
        let now = self.clock.now;
        let candidates = self.peers.list_usable(now).filter(|peer| is_eligible(peer));
        let source = candidates.min_by_key(|peer| {
            let is_preferred = (is_retry || self.progress.is_starved)
                && peer.id.is_authority()
                && peer.is_reliable(now);
            (!is_preferred, peer.compute_rank(now), self.rng.next_u32())
        });
        source.map(|peer| peer.id)
    }

    /// Stops using `peer` for a while and records why. Faults during a back-off count as one.
    /// A node outside the peer table is not used anyway, and only its invalid messages are recorded.
    pub fn penalize_peer(&mut self, peer: NodeId, kind: IncidentKind, detail: impl ToString) {
        let is_recorded = match self.peers.get(peer) {
            Some(_) => self.peers.start_back_off(peer, kind, self.clock.now),
            None => matches!(kind, IncidentKind::UnsignedGarbage | IncidentKind::InvalidMessage),
        };
        if is_recorded {
            self.report_peer(peer, kind, detail);
        }
    }

    /// Records an incident without a penalty.
    pub fn report_peer(&mut self, peer: NodeId, kind: IncidentKind, detail: impl ToString) {
        let unix_ms = self.clock.unix_ms;
        self.record_incident(Incident { peer, kind, unix_ms, detail: detail.to_string() });
    }

    pub fn record_incident(&mut self, incident: Incident) {
        tracing::debug!(peer = %incident.peer, kind = ?incident.kind, "{}", incident.detail);
        self.counters.incidents += 1;
        self.unsaved.add_incident(incident);
    }

    /// Bans the offender at once, and queues the evidence for saving.
    pub fn record_evidence(&mut self, evidence: VerifiedEvidence) {
        if self.peers.ban_offender(&evidence) {
            let (offender, kind) = (evidence.offender(), evidence.kind());
            tracing::warn!(%offender, kind, "banning a peer that is proven faulty");
            self.unsaved.add_evidence(evidence);
        }
    }

    /// Handles wrong data that `peer` sent for `subject`.
    pub fn reject_data(&mut self, peer: NodeId, fault: WrongData, subject: impl ToString) {
        if let WrongData::Proven(evidence) = fault {
            self.record_evidence(evidence);
        }
        // The evidence may accuse another node, whose false claim `peer` passed on.
        if !self.peers.is_banned(peer) {
            self.penalize_peer(peer, IncidentKind::UnsignedGarbage, subject);
        }
    }

    pub fn count_update_bytes(&mut self, peer: NodeId, path: DeliveryPath, byte_count: usize) {
        let (counters, byte_count) = (&mut self.counters, byte_count as u64);
        counters.update_bytes += byte_count;
        *match path {
            DeliveryPath::Feed => &mut counters.update_bytes_by_feed,
            DeliveryPath::Digest => &mut counters.update_bytes_by_digest,
            DeliveryPath::Range => &mut counters.update_bytes_by_range,
            DeliveryPath::Audit => &mut counters.update_bytes_by_audit,
        } += byte_count;
        if peer.is_authority() {
            counters.update_bytes_from_authorities += byte_count;
        }
        if !self.peers.get(peer).is_some_and(|peer| peer.is_in_zone) {
            counters.update_bytes_from_other_zones += byte_count;
        }
    }
}

//! Lets an authority download from mirrors, which spares the uplinks that carry the streams, and
//! supplies what no other authority does.
//!
//! Any mirror may be faulty, so they are peers only during a catch-up or a stall. The authority dials
//! none: a mirror that it follows opens the lanes.

use std::time::Duration;

use quorumsync_types::{CheckpointNumber, ChunkPosition, Lane, NodeId};
use rand::Rng;

use super::SyncMachine;
use crate::{DamageList, events::Event, tuning::TUNING};

/// Longer than the time between two lists of damage.
const STALL_TIMEOUT: Duration = TUNING.short_period.saturating_add(Duration::from_secs(1));

/// The first damaged manifest, chunk and outcomes.
type OldestDamage = (Option<CheckpointNumber>, Option<ChunkPosition>, Option<CheckpointNumber>);

#[derive(Debug, Default)]
pub(super) struct MirrorSources {
    oldest_damage: OldestDamage,
    repair: StallDetector<OldestDamage>,
    /// Watches the stored checkpoint and the target, so that it fires only while the ledger is halted.
    catch_up: StallDetector<(CheckpointNumber, CheckpointNumber)>,
    /// While mirrors are peers, the checkpoint that the store must reach, and the time of the next sample.
    goal: Option<(CheckpointNumber, Duration)>,
}

#[derive(Debug, Default)]
struct StallDetector<T> {
    work: Option<T>,
    changed_at: Duration,
}

impl<T: PartialEq> StallDetector<T> {
    /// Returns whether the same `work` has been pending for [`STALL_TIMEOUT`].
    fn record_work(&mut self, work: Option<T>, now: Duration) -> bool {
        if self.work != work {
            (self.work, self.changed_at) = (work, now);
        }
        self.work.is_some() && self.changed_at + STALL_TIMEOUT <= now
    }
}

impl MirrorSources {
    pub fn record_damage(&mut self, damage: &DamageList) {
        let first_chunk = damage.chunks.first().map(|chunk| chunk.position());
        let first_outcomes = damage.outcomes.keys().next().copied();
        self.oldest_damage = (damage.first_manifest, first_chunk, first_outcomes);
    }
}

impl SyncMachine {
    /// Runs on an authority at each tick.
    pub(super) fn review_mirror_sources(&mut self) {
        let (now, sources) = (self.state.now(), &mut self.mirror_sources);
        let (stored, target) = (self.state.progress.stored.number, self.state.progress.target);
        let has_damage = self.repairer.damaged_item_count > 0;
        let awaits_peers =
            self.store_queue.find_bottleneck().is_none() && self.fork.get_forked_at().is_none();
        let repair = (awaits_peers && has_damage).then_some(sources.oldest_damage);
        let catch_up = (awaits_peers && stored < target).then_some((stored, target));
        let is_stalled =
            sources.repair.record_work(repair, now) | sources.catch_up.record_work(catch_up, now);
        if is_stalled || self.state.progress.is_lagging() {
            sources.goal.get_or_insert((target, now)).0 = target;
        }
        let Some((number, sample_time)) = sources.goal else { return };
        if !has_damage && stored >= number {
            sources.goal = None;
            self.replace_mirror_peers(&[]);
        } else if sample_time <= now {
            sources.goal = Some((number, now + TUNING.request_expiry));
            let mirrors = self.choose_mirror_peers();
            self.replace_mirror_peers(&mirrors);
        }
    }

    /// Returns a random sample, and the few peers that deliver most.
    fn choose_mirror_peers(&mut self) -> Vec<NodeId> {
        let now = self.state.now();
        let mirrors = self.state.peers.iter().filter(|peer| !peer.id.is_authority());
        let mut rates =
            Vec::from_iter(mirrors.map(|peer| (peer.received_bytes.get_sum(now) as u64, peer.id)));
        rates.retain(|&(byte_count, _)| byte_count > 0);
        rates.sort_unstable();
        let fastest = rates.into_iter().rev().take(TUNING.mirror_peer_count / 4).map(|(_, id)| id);
        let zone = Some(&*self.state.config.contact.zone);
        let sample = self.directory.sample_mirrors(now, self.state.node_id(), zone);
        fastest.chain(sample.into_iter().map(|(id, _)| id.into())).collect()
    }

    fn replace_mirror_peers(&mut self, mirrors: &[NodeId]) {
        let (now, peers) = (self.state.now(), &mut self.state.peers);
        for peer in peers.iter().filter(|peer| !peer.id.is_authority()) {
            if !mirrors.contains(&peer.id) {
                self.events.emit(Event::RemovePeer(peer.id));
            }
        }
        for &id in mirrors {
            if !peers.is_faulty(id, now) {
                peers.add_peer(id, true, self.rng.next_u32(), now);
                self.events.emit(Event::Poll { id, follow: true });
            }
        }
    }

    /// Runs on a mirror that the authority `peer` follows.
    pub(super) fn open_download_lanes(&mut self, peer: NodeId) {
        for lane in [Lane::Live, Lane::Bulk] {
            self.events.dial_lane(peer, lane);
        }
    }
}

//! The one picker: which chunk to request from which source, within one byte budget per class.
//!
//! A chunk that no cheaper class offers is an *import*. The mirrors that lack it shard the imports
//! among themselves, so each enters the zone about once. All other chunks are requested from the
//! source that is expected to deliver soonest: oldest first, or in a herd mostly at random.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use quorumsync_types::{ChunkPosition, Lane, NodeId};
use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;
use strum::EnumCount;

use super::{
    Key, MissingChunks,
    item::{RUN_BYTES, RUN_LENGTH, get_checkpoint, list_run},
    remote_credit::RemoteCredit,
    requests::RequestTable,
    source::{Class, REQUEST_UNIT_BYTES, Source, is_far},
};
use crate::{
    chunk_set::{ChunkSet, ChunkView, Tiles},
    events::Events,
    peers::Peer,
    progress::{Mode, is_recent},
    state::State,
    timers::find_next_deadline,
    tuning::TUNING,
};

/// This replica and those of its peers that would import the same chunks from one class.
#[derive(Clone, Copy, Debug)]
pub(super) struct Importers {
    pub count: u64,
    /// This replica's index among them, in ID order.
    pub rank: u64,
}

impl Importers {
    const ALONE: Self = Self { count: 1, rank: 0 };

    /// Returns how many steps this replica waits before it imports item `index`. The item's owner
    /// waits none, and the number of importers doubles with each step.
    pub fn count_steps(self, index: u64) -> u32 {
        let distance = (self.rank + self.count - index % self.count) % self.count;
        u64::BITS - distance.leading_zeros()
    }
}

#[derive(Debug)]
pub(super) struct Picker {
    pub rng: ChaCha8Rng,
    pub remote_credit: RemoteCredit,
    importers: [Importers; Class::COUNT],
    /// A herd's member looks for imports no earlier than this, since that scans every peer's holdings.
    next_import_at: Duration,
    /// Whether the last round ended at the link's limit while further sources had work.
    pub is_link_limited: bool,
}

/// One pass over the sources.
struct Round<'a> {
    state: &'a State,
    events: &'a mut Events,
    requests: &'a mut RequestTable,
    missing: &'a mut MissingChunks,
    /// The responsive peers.
    sources: Vec<(&'a Peer, Class)>,
    /// While imports are assigned, the chunks that no cheaper class offers.
    imports: Option<ChunkSet>,
}

impl Picker {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self {
            rng,
            remote_credit: RemoteCredit::default(),
            importers: [Importers::ALONE; Class::COUNT],
            next_import_at: Duration::ZERO,
            is_link_limited: false,
        }
    }

    /// Sends requests until a limit is reached or no source has an unrequested chunk. Returns when an
    /// import that has to wait may be due.
    pub fn send_requests(
        &mut self,
        state: &State,
        events: &mut Events,
        requests: &mut RequestTable,
        missing: &mut MissingChunks,
    ) -> Option<Duration> {
        let (now, has_capacity) = (state.now(), requests.has_link_capacity());
        if missing.unrequested().is_empty() || !has_capacity && !state.progress.has_deficit() {
            return None;
        }
        let mut sources: Vec<_> = (state.list_usable_peers())
            .filter(|peer| requests.get_source(peer.id, Lane::Bulk).is_responsive(now))
            .map(|peer| (peer, Class::new(peer, &state.progress)))
            .collect();
        if state.progress.is_lagging() {
            remove_slow_remote_sources(state, requests, missing, &mut sources);
        }
        self.update_link_limits(state, requests, &sources);
        let mut round = Round { state, events, requests, missing, sources, imports: None };
        if now < self.next_import_at {
            self.request_offered_chunks(&mut round);
            return Some(self.next_import_at);
        }
        let deadline = self.request_imports(&mut round, Class::Authority, |_| true);
        if round.requests.is_bulk_download(state) && self.is_in_herd(state) {
            self.spend_remote_credit(&mut round);
        }
        self.request_offered_chunks(&mut round);
        if state.progress.is_lagging() && round.requests.is_link_underused() {
            // Busy sources must not leave the link idle while a mirror of the next class could fill it.
            self.request_imports(&mut round, Class::Remote, Source::has_capacity);
        }
        if self.is_in_herd(state) {
            self.next_import_at = now + TUNING.timeout_margin / 10;
        }
        deadline
    }

    pub fn is_in_herd(&self, state: &State) -> bool {
        state.progress.mode == Mode::CatchingUp && self.importers[Class::Remote as usize].count > 1
    }

    /// Raises the link's limit above its measured depth.
    ///
    /// Busy uplinks are shared by open requests, so a pipeline that followed a falling rate would lower it
    /// further. A boost of twice the shortfall against the peak makes that feedback negative.
    fn update_link_limits(
        &self,
        state: &State,
        requests: &mut RequestTable,
        sources: &[(&Peer, Class)],
    ) {
        let are_sources_busy = self.is_in_herd(state) || state.progress.has_deficit();
        let boost_bytes = 2 * requests.measure_shortfall(state.now()) * u64::from(are_sources_busy);
        let depth = requests.link().compute_depth(TUNING.queue_time);
        requests.boosted_link_bytes = (depth + boost_bytes).min(TUNING.max_pipeline_bytes);
        // A first burst must keep pace with the ledger.
        let path_times = (sources.iter())
            .map(|(peer, _)| requests.get_source(peer.id, Lane::Bulk).estimate_path_time(peer));
        let burst_time = 2 * path_times.min().unwrap_or_default() + TUNING.queue_time;
        let burst_bytes = state.progress.get_ledger_rate() * burst_time.as_secs_f64();
        // The sources' own limits often keep a deep pipeline from using its boost, which is no lack of work.
        let boosted_bytes = requests.boosted_link_bytes.min(TUNING.derive_deep_pipeline_bytes());
        requests.min_link_bytes = boosted_bytes.max(burst_bytes as u64);
    }

    /// Asks the current mirrors of other zones for random chunks.
    fn spend_remote_credit(&mut self, round: &mut Round) {
        let target = round.state.progress.target;
        while round.requests.get_class_bytes(Class::Remote)
            < self.remote_credit.get_available_bytes()
        {
            let peers = round.sources.iter().filter_map(|&(peer, class)| {
                let has_capacity = round.requests.get_source(peer.id, Lane::Bulk).has_capacity();
                (class == Class::Remote && is_recent(peer.stored_through, target) && has_capacity)
                    .then_some(peer)
            });
            let Some(peer) = peers.min_by_key(|peer| round.estimate_latency(peer)) else { return };
            let position = round.choose_random_chunk(peer, &mut self.rng);
            if !position.is_some_and(|position| round.request_run(peer, position)) {
                return;
            }
        }
    }

    /// Asks each class through `last_class` for what no cheaper source that `is_counted` offers.
    fn request_imports(
        &mut self,
        round: &mut Round,
        last_class: Class,
        is_counted: fn(&Source) -> bool,
    ) -> Option<Duration> {
        let (now, mut deadline) = (round.state.now(), None);
        let mut imports = round.missing.unrequested().clone();
        let classes = [Class::Zone, Class::Seed, Class::Remote, Class::Archive, Class::Authority];
        for &[cheaper, class] in classes[..=last_class as usize].array_windows() {
            let importers = round.find_importers(class);
            self.importers[class as usize] = importers;
            for (peer, _) in round.sources.iter().filter(|source| source.1 == cheaper) {
                if is_counted(round.requests.get_source(peer.id, Lane::Bulk)) {
                    imports
                        .subtract(&peer.extra_chunks, (peer.pruned_through, peer.stored_through));
                }
            }
            if imports.is_empty() {
                continue;
            }
            round.imports = Some(imports);
            self.assign_chunks(
                round,
                |other| other == class,
                |picker, round, peer, _| {
                    let available = view_available(round.get_candidates(), peer);
                    let (position, due_at) =
                        round.choose_import(peer, available, importers, &mut picker.rng)?;
                    deadline = find_next_deadline(now, [deadline, Some(due_at)]);
                    (due_at <= now).then_some(position)
                },
            );
            imports = round.imports.take().unwrap_or_default();
        }
        deadline
    }

    /// A scarce source supplies what a cheaper one offers only if that one is too slow for waiting reads
    /// or for the required pace.
    fn request_offered_chunks(&mut self, round: &mut Round) {
        let progress = &round.state.progress;
        let is_urgent = !progress.is_lagging() || progress.has_deficit();
        self.assign_chunks(
            round,
            |class| class == Class::Zone || is_urgent,
            |picker, round, peer, class| {
                if class == Class::Zone && picker.is_in_herd(round.state) {
                    return round.choose_random_chunk(peer, &mut picker.rng);
                }
                let position = view_available(round.missing.unrequested(), peer).find_oldest()?;
                if class == Class::Zone {
                    return Some(position);
                }
                // An import stays sharded at any deficit, or a whole herd would queue for each new chunk.
                let cheaper_latency = round.estimate_cheaper_latency(position, class)?;
                // Mirrors that have not been asked yet look fast, and there may be any number of them.
                if class == Class::Authority && progress.is_deficit_at_cap() {
                    return Some(position);
                }
                let latency = round.estimate_latency(peer);
                let cost = if progress.has_deficit() { latency } else { class.to_cost(latency) };
                (cheaper_latency > cost + TUNING.timeout_margin).then_some(position)
            },
        );
    }

    /// Lets `choose_chunk` fill the pipelines of the sources of some classes, the cheapest first.
    fn assign_chunks(
        &mut self,
        round: &mut Round,
        is_included: impl Fn(Class) -> bool,
        mut choose_chunk: impl FnMut(&mut Self, &Round, &Peer, Class) -> Option<ChunkPosition>,
    ) {
        let indexes = (0..round.sources.len()).filter(|&index| is_included(round.sources[index].1));
        let mut queue = BinaryHeap::from_iter(indexes.filter_map(|index| {
            Some(Reverse((self.compute_cost(round, index)?, self.rng.next_u32(), index)))
        }));
        while let Some(Reverse((_, tiebreaker, index))) = queue.pop() {
            let (peer, class) = round.sources[index];
            if self.has_budget(round, peer, class)
                && let Some(position) = choose_chunk(self, round, peer, class)
                && round.request_run(peer, position)
            {
                let unrequested = round.missing.unrequested();
                let has_work = |entry: &Reverse<(_, _, usize)>| {
                    view_available(unrequested, round.sources[entry.0.2].0).find_oldest().is_some()
                };
                self.is_link_limited =
                    !round.requests.has_link_capacity() && queue.iter().any(has_work);
                queue.extend(
                    self.compute_cost(round, index).map(|cost| Reverse((cost, tiebreaker, index))),
                );
            }
        }
    }

    /// Ranks one more request to source `index`, or returns `None` if it is not to be asked.
    fn compute_cost(&self, round: &Round, index: usize) -> Option<Duration> {
        let (peer, class) = round.sources[index];
        (self.has_budget(round, peer, class)
            && round.requests.get_source(peer.id, Lane::Bulk).has_capacity())
        .then(|| {
            // A set-up is paid once, so it must not keep a source out of a long download.
            let set_up_time = round
                .requests
                .get_source(peer.id, Lane::Bulk)
                .estimate_set_up_time(peer, REQUEST_UNIT_BYTES);
            let is_long = round.state.progress.mode == Mode::CatchingUp;
            class.to_cost(round.estimate_latency(peer).saturating_sub(set_up_time * is_long.into()))
        })
    }

    /// Each importer may take its share of a class. Authorities alone are known to be mostly honest, so a deficit adds up to one request for each,
    /// whatever other peers hold of the link's limit.
    fn has_budget(&self, round: &Round, peer: &Peer, class: Class) -> bool {
        let (requests, state) = (&round.requests, round.state);
        if requests.is_link_overloaded() {
            return false;
        }
        let used_bytes = requests.get_class_bytes(class);
        let importer_count = self.importers[class as usize].count;
        // A herd needs slack in its imports. One that fills the peer set has it from members outside that set.
        let share_count = if importer_count > TUNING.mirror_peer_count as u64 { 1 } else { 2 };
        let share_bytes = share_count * requests.compute_link_limit() / importer_count;
        // Until enough chunks have entered the zone, its members have little to trade. Slow start and busy
        // sources would prolong that by many round trips, unless the link is too slow for a run.
        let fill_bytes =
            (requests.compute_link_limit() / 2).min(TUNING.derive_deep_pipeline_bytes());
        let may_fill_link = class == Class::Remote
            && fill_bytes > RUN_BYTES
            && is_recent(peer.stored_through, state.progress.target)
            && state.progress.mode == Mode::CatchingUp
            && requests.is_link_underused();
        let share_bytes = share_bytes.max(fill_bytes * u64::from(may_fill_link));
        let deficit_bytes = || {
            state.progress.measure_deficit()
                * (state.config.eras.get_committee().size() as u64 * REQUEST_UNIT_BYTES) as f64
        };
        requests.has_link_capacity() && used_bytes < share_bytes
            || class == Class::Authority && (used_bytes as f64) < deficit_bytes()
    }
}

impl Round<'_> {
    fn get_candidates(&self) -> &ChunkSet {
        self.imports.as_ref().unwrap_or(self.missing.unrequested())
    }

    /// Requests `position`, and in a bulk download the other candidates of its run. A run may exceed the
    /// limits, so that the next one waits until there is space for all of it. Returns whether it requested any.
    fn request_run(&mut self, peer: &Peer, position: ChunkPosition) -> bool {
        let is_run = self.requests.is_bulk_download(self.state);
        let mut has_requested = false;
        for position in list_run(position).filter(|&other| is_run || other == position) {
            if self.get_candidates().contains(position)
                && peer.has_chunk(position)
                && self.requests.get((Key::Chunk(position), peer.id)).is_none()
                && let Some(item) = self.missing.mark_requested(position)
            {
                self.imports.iter_mut().for_each(|imports| imports.remove(position));
                self.requests.send_request(self.state, self.events, peer, item);
                has_requested = true;
            }
        }
        has_requested
    }

    fn estimate_latency(&self, peer: &Peer) -> Duration {
        self.requests.get_source(peer.id, Lane::Bulk).estimate_latency(peer, self.state.now())
    }

    /// Returns how soon a class below `class` could deliver a chunk, or `None` if none offers it.
    fn estimate_cheaper_latency(&self, position: ChunkPosition, class: Class) -> Option<Duration> {
        let holders =
            self.sources.iter().filter(|(peer, other)| *other < class && peer.has_chunk(position));
        let estimate = |&(peer, _): &(&Peer, Class)| {
            let is_full = !self.requests.get_source(peer.id, Lane::Bulk).has_capacity();
            if is_full && self.state.progress.has_deficit() {
                Duration::MAX
            } else {
                self.estimate_latency(peer)
            }
        };
        holders.map(estimate).min()
    }

    fn find_importers(&self, class: Class) -> Importers {
        let progress = &self.state.progress;
        // Sharding leaves gaps among the oldest chunks, behind which the feed's checkpoints would pile up.
        // The order of a snapshot's parts does not matter.
        if class == Class::Seed
            && progress.mode == Mode::Recovering
            && !progress.has_deficit()
            && progress.snapshot.is_none()
        {
            return Importers::ALONE;
        }
        let newest = self.missing.get_newest().map(get_checkpoint).unwrap_or_default();
        let is_importer = |peer: &Peer| {
            // A peer that skips to a snapshot reports that as pruned.
            let lag = progress
                .get_advertised_height()
                .0
                .saturating_sub(peer.stored_through.max(peer.pruned_through).0);
            peer.stored_through < newest
                && match progress.mode {
                    Mode::Live => is_recent(peer.stored_through, progress.stored.number),
                    Mode::Recovering | Mode::CatchingUp => !is_far(lag, progress),
                }
        };
        let peers = self.sources.iter().filter(|(peer, other)| *other < class && is_importer(peer));
        count_importers(self.state.node_id(), peers.map(|(peer, _)| peer.id))
    }

    /// Mirrors that fetch in the same order have nothing to upload to each other. So this chooses at random
    /// within the first two pipelines of the chunks that `peer` offers. Some requests take the oldest
    /// instead, or one chunk would block the reorder window.
    fn choose_random_chunk(&self, peer: &Peer, rng: &mut ChaCha8Rng) -> Option<ChunkPosition> {
        let available = view_available(self.missing.unrequested(), peer);
        let chunk_bytes = self.state.progress.compute_mean_chunk_bytes().max(TUNING.min_cost_bytes);
        let range_length = (2 * self.requests.compute_link_limit() / chunk_bytes) as usize;
        let range_length = range_length.min(available.count_positions());
        if range_length <= 1 || rng.random_ratio(1, 4) {
            return available.find_oldest();
        }
        available.list_positions(rng.random_range(0..range_length)).next()
    }

    /// Chooses a chunk of `available` that few other importers will, and returns when it may be
    /// requested. In a herd that is larger than a peer set several mirrors share a rank, so the scan
    /// starts at a random chunk. A uniform start would leave gaps at the head of the window.
    fn choose_import(
        &self,
        peer: &Peer,
        available: ChunkView<impl Tiles>,
        importers: Importers,
        rng: &mut ChaCha8Rng,
    ) -> Option<(ChunkPosition, Duration)> {
        if importers.count == 1 {
            return Some((available.find_oldest()?, Duration::ZERO));
        }
        // All chunks of a run have one owner.
        let is_bulk = self.requests.is_bulk_download(self.state);
        let shard_length = if is_bulk { RUN_LENGTH } else { 1 };
        let scan_length = 4 * importers.count as usize * shard_length as usize;
        let start_count = available.count_positions().saturating_sub(scan_length);
        let start = (rng.random::<f64>().powi(2) * start_count as f64) as usize;
        // A step lets the previous importers obtain the chunk and advertise it.
        let margin = TUNING.timeout_margin / if self.state.progress.is_lagging() { 1 } else { 3 };
        let step = self.estimate_latency(peer) + margin;
        // A mirror usually obtains a new checkpoint from its feed a moment after an authority has it.
        let is_early = peer.id.is_authority() && !self.state.progress.is_lagging();
        let delay = TUNING.timeout_margin * 2 / 3 * u32::from(is_early);
        let (is_link_underused, step_bytes) =
            (self.requests.is_link_underused(), self.requests.compute_link_limit());
        let candidates = available.list_positions(start).take(scan_length).filter_map(|position| {
            // The prime exceeds any number of importers, so consecutive checkpoints reach every rank.
            let index = get_checkpoint(position).0 * 101 + u64::from(position.index / shard_length);
            let step_count = importers.count_steps(index);
            let distance = get_checkpoint(position)
                .0
                .saturating_sub(self.state.progress.get_download_base().0);
            // A chunk far ahead is left to its first importers while the link has other work.
            if step_count > 1 && !is_link_underused && is_far(2 * distance, &self.state.progress) {
                return None;
            }
            let due_at = self.missing.get(position)?.added_at + delay + step * step_count;
            // Ranks differ between peer sets, so a chunk may have no owner. A bulk download has later
            // chunks to import all the time, and must not leave that one until last.
            let distance_bytes = self.state.progress.estimate_bytes(distance) * u64::from(is_bulk);
            let order = distance_bytes.saturating_add(u64::from(step_count) * step_bytes);
            Some((due_at.max(self.state.now()), order, position))
        });
        candidates.min().map(|(due_at, _, position)| (position, due_at))
    }
}

/// Removes the sources in other zones that are too slow for the remaining backlog. The store could
/// otherwise never come closer to the head than their latency. The zone's authority may be faulty, so it
/// must offer the oldest missing chunk. At the deficit's cap no authority is removed, and no mirror either
/// while deliveries trail the ledger.
fn remove_slow_remote_sources(
    state: &State,
    requests: &RequestTable,
    missing: &MissingChunks,
    sources: &mut Vec<(&Peer, Class)>,
) {
    let progress = &state.progress;
    let measure_latency = |peer: &Peer| {
        requests.get_source(peer.id, Lane::Bulk).estimator.estimate_duration(REQUEST_UNIT_BYTES)
    };
    let Some(oldest) = missing.get_oldest() else { return };
    let authorities = (sources.iter())
        .filter(|(peer, _)| peer.id.is_authority() && peer.is_in_zone && peer.has_chunk(oldest));
    let Some(latency) = authorities.filter_map(|(peer, _)| measure_latency(peer)).min() else {
        return;
    };
    let byte_count = missing.count_chunks() as u64 * progress.compute_mean_chunk_bytes();
    let pace = progress.measure_pace(state.now());
    let rate = progress.get_ledger_rate() * pace.max(1.0);
    let max_latency_s = (latency + TUNING.short_period).as_secs_f64()
        + byte_count as f64 / rate.max(1.0) * TUNING.overhead_share;
    sources.retain(|(peer, _)| {
        peer.is_in_zone
            || progress.is_deficit_at_cap() && (peer.id.is_authority() || pace < 1.0)
            || measure_latency(peer).is_none_or(|latency| latency.as_secs_f64() <= max_latency_s)
    });
}

pub(super) fn count_importers(own_id: NodeId, peers: impl Iterator<Item = NodeId>) -> Importers {
    peers.fold(Importers::ALONE, |Importers { count, rank }, id| Importers {
        count: count + 1,
        rank: rank + u64::from(id < own_id),
    })
}

fn view_available<'a>(chunks: &'a ChunkSet, peer: &'a Peer) -> ChunkView<impl Tiles + 'a> {
    chunks.view_intersection(&peer.extra_chunks, (peer.pruned_through, peer.stored_through))
}

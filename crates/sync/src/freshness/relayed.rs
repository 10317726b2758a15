//! Probes that go through one authority, the relay, and return a quorum's signed statements.
//!
//! Such a probe costs two messages instead of two for each authority, and its result also convinces the
//! clients whose nonces it carries. A relay can only delay it. One that does is replaced, and the nonces
//! of clients are sent to other relays as well.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, Domain, Era, FreshnessMessage, FreshnessStatements,
    IncidentKind, InvalidData, MAX_TREE_LEAVES, Message, NodeId, Nonce, NoncePath, NonceTree, Now,
    RelayReply, TokenBucket, VerifiedFreshness, compute_relay_delay,
};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;

use super::Probe;
use crate::{
    Action,
    events::{Event, Events},
    peers::Peer,
    state::State,
    tuning::TUNING,
};

/// A relay is late this long after its reply is due.
const RELAY_TIMEOUT: Duration = Duration::from_millis(100);
/// A mirror chooses again after this time, so that an authority that returns gets its share of mirrors.
const RELAY_LIFETIME: Duration = Duration::from_secs(10);
/// Limits the requests to further relays, so that overloaded authorities get a quarter more at most.
const HEDGES_PER_SECOND: u64 = 5;
/// Bounds the signature checks that one relay can cause for one probe.
const MAX_REPLIES_PER_RELAY: u8 = 4;

/// Returns a value that does not follow from the memory of the process.
pub type NonceGenerator = Box<dyn FnMut() -> Nonce + Send>;

/// The freshness proof of the clients' nonces in one probe. The store has reached its height.
#[derive(Debug)]
pub struct ProvenNonces {
    pub nonces: Vec<Nonce>,
    pub statements: Arc<FreshnessStatements>,
    pub freshness: VerifiedFreshness,
    tree: NonceTree,
    relay_path: NoncePath,
}

impl ProvenNonces {
    /// Returns the path from `self.nonces[index]` to the signed root.
    pub fn create_path(&self, index: usize) -> NoncePath {
        self.tree.create_path(index).join(&self.relay_path)
    }
}

struct OpenProbe {
    probe: Probe,
    client_nonces: Vec<Nonce>,
    /// Of `client_nonces`, followed by a nonce of the mirror.
    tree: NonceTree,
    /// The relays that were asked, and how many replies each has sent.
    reply_counts: BTreeMap<NodeId, u8>,
    /// The relay that was asked first, until it is late.
    first_relay: Option<NodeId>,
    /// When the relays that were asked are late.
    deadline: Duration,
    /// The valid reply with the lowest height.
    answer: Option<(VerifiedFreshness, RelayReply)>,
}

/// All of its times are monotonic.
pub(super) struct RelayedProbes {
    /// A memory image must not repeat the nonces of its original, whose statements a relay could replay.
    pub generate_nonce: NonceGenerator,
    /// The send time of the newest probe that a quorum has answered.
    pub answered_at: Option<Duration>,
    pub satisfied_probe: Option<Probe>,
    /// The send time of the newest probe that was late.
    pub late_probe_time: Option<Duration>,
    rng: ChaCha8Rng,
    /// For the next probe.
    client_nonces: Vec<Nonce>,
    /// Oldest first.
    probes: VecDeque<OpenProbe>,
    /// With the time until which it is used.
    relay: Option<(NodeId, Duration)>,
    /// When each relay was last late.
    failure_times: BTreeMap<NodeId, Duration>,
    hedge_budget: TokenBucket,
}

impl RelayedProbes {
    pub fn new(era: &Era, mut rng: ChaCha8Rng) -> Self {
        let mut nonce_rng = ChaCha8Rng::from_rng(&mut rng);
        Self {
            generate_nonce: Box::new(move || Nonce(nonce_rng.random())),
            answered_at: None,
            satisfied_probe: None,
            late_probe_time: None,
            rng,
            client_nonces: Vec::new(),
            probes: VecDeque::new(),
            relay: None,
            failure_times: BTreeMap::new(),
            hedge_budget: TokenBucket::new(
                HEDGES_PER_SECOND,
                2 * era.committee.size().max(20) as u64,
            ),
        }
    }

    /// Drops the nonces that the next probe cannot hold.
    pub fn add_client_nonces(&mut self, nonces: Vec<Nonce>) {
        let free_count = MAX_TREE_LEAVES - 1 - self.client_nonces.len();
        self.client_nonces.extend(nonces.into_iter().take(free_count));
    }

    pub fn has_client_nonces(&self) -> bool {
        !self.client_nonces.is_empty()
    }

    pub fn discard_client_nonces(&mut self) {
        self.client_nonces = Vec::new();
    }

    /// Forgets the open probes and the relay. Their clients' nonces go into the next probe.
    pub fn void_probes(&mut self) {
        self.relay = None;
        for open in mem::take(&mut self.probes) {
            self.add_client_nonces(open.client_nonces);
        }
    }

    pub fn send_probe(&mut self, state: &State, events: &mut Events, era: &Era, probe: Probe) {
        // The clocks tell an image from its original even if the kernel's generator was copied too.
        let Now { monotonic: now, unix_ms } = state.clock.reading;
        let entropy = ((self.generate_nonce)(), now.as_nanos(), unix_ms);
        let own_nonce = Nonce(const { Domain::new("probe-nonce") }.hash_value(&entropy));
        let client_nonces = mem::take(&mut self.client_nonces);
        let leaves = client_nonces.iter().chain([&own_nonce]).map(|nonce| nonce.to_leaf());
        let reply_time =
            state.peers.get_max_round_trip() / 2 + compute_relay_delay(era.committee.size());
        let mut open = OpenProbe {
            probe,
            tree: NonceTree::new(leaves.collect()),
            client_nonces,
            reply_counts: BTreeMap::new(),
            first_relay: self.choose_relay(state, era),
            deadline: now + reply_time + RELAY_TIMEOUT,
            answer: None,
        };
        open.send_requests(events, Vec::from_iter(open.first_relay));
        self.probes.push_back(open);
        events.counters.probes_relayed += 1;
    }

    /// Returns whether the reply was expected.
    pub fn handle_reply(
        &mut self,
        events: &mut Events,
        era: &Era,
        relay: AuthorityIndex,
        reply: RelayReply,
    ) -> bool {
        let Some(open) = self.probes.iter_mut().rfind(|open| open.tree.get_root() == reply.leaf)
        else {
            return false;
        };
        match open.reply_counts.get_mut(&relay.into()) {
            Some(count) if *count < MAX_REPLIES_PER_RELAY => *count += 1,
            _ => return false,
        }
        if reply.statements.era != era.number() {
            return false;
        }
        let freshness = match verify_reply(&reply, era) {
            Ok(freshness) => freshness,
            Err(error) => {
                events.report_incident(relay.into(), IncidentKind::InvalidMessage, error);
                return false;
            }
        };
        self.answered_at = self.answered_at.max(Some(open.probe.sent_at));
        events.emit(Event::Target(freshness.get_honest_height()));
        // Only a quorum that has lost its disks states less than a known certificate.
        if freshness.get_height() >= open.probe.certified_through
            && open.get_height().is_none_or(|height| freshness.get_height() < height)
        {
            // The next choice could be faulty too, if all relays of the zone are, and use up the hedges.
            if open.first_relay.is_none() && !self.failure_times.contains_key(&relay.into()) {
                self.relay = Some((relay.into(), open.probe.sent_at + RELAY_LIFETIME));
            }
            open.answer = Some((freshness, reply));
        }
        true
    }

    pub fn advance(
        &mut self,
        state: &State,
        events: &mut Events,
        era: &Era,
        certified_through: CheckpointNumber,
    ) {
        let now = state.clock.reading.monotonic;
        // A relay could choose any higher height, with one faulty signer.
        let known_height = state.progress.target.max(certified_through);
        for mut open in mem::take(&mut self.probes) {
            if open.get_height().is_some_and(|height| height <= state.progress.stored.number) {
                self.satisfied_probe = self.satisfied_probe.max(Some(open.probe));
                events.actions.extend(open.into_proof().map(Action::DeliverProof));
            } else if now < open.probe.sent_at + 2 * TUNING.probe_timeout {
                if open.get_height().is_some_and(|height| height <= known_height) {
                    open.deadline = Duration::MAX;
                } else if open.deadline <= now {
                    self.handle_late_probe(state, events, era, &mut open);
                }
                self.probes.push_back(open);
            }
        }
    }

    /// Returns when the next probe is late.
    pub fn get_deadline(&self) -> Duration {
        self.probes.iter().map(|open| open.deadline).fold(Duration::MAX, Duration::min)
    }

    /// A direct probe serves the mirror itself. Clients need statements, so each timeout asks three
    /// times as many relays as before, of any zone.
    fn handle_late_probe(
        &mut self,
        state: &State,
        events: &mut Events,
        era: &Era,
        open: &mut OpenProbe,
    ) {
        let now = state.clock.reading.monotonic;
        self.late_probe_time = self.late_probe_time.max(Some(open.probe.sent_at));
        if let Some(relay) = open.first_relay.take() {
            self.failure_times.insert(relay, now);
            self.relay.take_if(|(current, _)| *current == relay);
            events.counters.relayed_probes_late += 1;
        }
        if open.client_nonces.is_empty() {
            open.deadline = Duration::MAX;
            return;
        }
        let unasked = list_relays(state, era).map(|peer| peer.id);
        let unasked = unasked.filter(|id| !open.reply_counts.contains_key(id));
        let mut relays = unasked.sample(&mut self.rng, 3 * open.reply_counts.len().max(1));
        relays.retain(|_| self.hedge_budget.try_charge(now, 1));
        open.deadline = now + RELAY_TIMEOUT;
        open.send_requests(events, relays);
    }

    /// Chooses among a quarter of the committee, so that a zone with few authorities cannot overload them.
    fn choose_relay(&mut self, state: &State, era: &Era) -> Option<NodeId> {
        let now = state.clock.reading.monotonic;
        let is_usable = |id| state.peers.get(id).is_some_and(|peer| peer.is_usable(state.now()));
        if !self.relay.is_some_and(|(id, end_time)| now < end_time && is_usable(id)) {
            self.failure_times.retain(|_, time| now < *time + TUNING.long_period);
            let mut relays = Vec::from_iter(list_relays(state, era));
            relays.sort_by_key(|peer| {
                (self.failure_times.get(&peer.id), !peer.is_in_zone, peer.tiebreaker)
            });
            relays.truncate(era.committee.size().div_ceil(4));
            self.relay = relays.choose(&mut self.rng).map(|peer| (peer.id, now + RELAY_LIFETIME));
        }
        self.relay.map(|(id, _)| id)
    }
}

impl OpenProbe {
    fn get_height(&self) -> Option<CheckpointNumber> {
        self.answer.as_ref().map(|(freshness, _)| freshness.get_height())
    }

    fn send_requests(&mut self, events: &mut Events, relays: Vec<NodeId>) {
        for relay in relays {
            self.reply_counts.insert(relay, 0);
            let request = FreshnessMessage::Request(self.tree.get_root());
            events.actions.push_back(Action::Send(relay, Message::Freshness(request)));
        }
    }

    fn into_proof(self) -> Option<ProvenNonces> {
        let (freshness, RelayReply { path, statements, .. }) = self.answer?;
        let (nonces, tree) = (self.client_nonces, self.tree);
        (!nonces.is_empty()).then_some(ProvenNonces {
            nonces,
            statements,
            freshness,
            tree,
            relay_path: path,
        })
    }
}

fn list_relays<'a>(state: &'a State, era: &'a Era) -> impl Iterator<Item = &'a Peer> {
    let is_member = |peer: &&Peer| peer.id.as_authority().is_some_and(|index| era.is_member(index));
    state.list_usable_peers().filter(is_member)
}

fn verify_reply(reply: &RelayReply, era: &Era) -> Result<VerifiedFreshness, InvalidData> {
    if !reply.path.is_within_one_tree() {
        return Err(InvalidData::malformed("freshness proof", "the relay's path is too long"));
    }
    reply.statements.verify(reply.path.compute_root(reply.leaf), era)
}

//! Engines joined by a network with one delay, whose application accepts every proposal.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use quorumsync_ordering::{Consensus, ConsensusConfig, VoteBody, decode_vote};
use quorumsync_storage::{DataDirectory, MemoryFileSystem};
use quorumsync_types::{
    AuthorityIndex, ConsensusCommand, ConsensusEvent, ConsensusFloor, ConsensusMessage, CutDigest,
    Domain, Finalization, JournalState, Round, testing::TestLedger,
};

pub const GENESIS: ConsensusFloor =
    ConsensusFloor::Genesis { epoch: 0, digest: CutDigest([0; 32]) };
const VIRTUAL_TIMEOUT: Duration = Duration::from_secs(600);

pub struct Node {
    pub disk: MemoryFileSystem,
    pub consensus: Option<Consensus>,
    pub journal_state: Option<JournalState>,
    pub finalized_round: Round,
    /// Every vote that the node has sent, across restarts.
    pub votes: BTreeSet<VoteBody>,
    pub sent_messages: Vec<ConsensusMessage>,
}

pub struct Cluster {
    pub ledger: TestLedger,
    pub nodes: Vec<Node>,
    pub leaders: Vec<AuthorityIndex>,
    pub now: Duration,
    pub delay: Duration,
    pub finalizations: BTreeMap<Round, Finalization>,
    pub offenders: BTreeSet<AuthorityIndex>,
    /// The views whose votes to finalize are lost.
    pub unfinalizable_views: Range<u64>,
    pub stalled_views: BTreeSet<u64>,
    /// By leader, the time to create its proposal, and again to verify it.
    pub processing_times: Vec<Duration>,
    /// The leader whose proposals are invalid.
    pub invalid_leader: Option<AuthorityIndex>,
    pub max_slowdown: u32,
    commands: BTreeMap<(Duration, u64), (usize, ConsensusCommand)>,
    command_count: u64,
}

impl Cluster {
    /// Starts four authorities.
    pub fn start(seed: u64) -> Self {
        Self::start_with_size(seed, 4)
    }

    pub fn start_with_size(seed: u64, size: u16) -> Self {
        let ledger = TestLedger::new(seed, size, 1);
        let create_node = |index| Node {
            disk: initialize_disk(&ledger, index as usize, seed + index),
            consensus: None,
            journal_state: None,
            finalized_round: Round::default(),
            votes: BTreeSet::new(),
            sent_messages: Vec::new(),
        };
        let mut cluster = Self {
            nodes: (0..size.into()).map(create_node).collect(),
            leaders: ledger.eras.get_committee().indexes().collect(),
            ledger,
            now: Duration::ZERO,
            delay: Duration::from_millis(20),
            finalizations: BTreeMap::new(),
            offenders: BTreeSet::new(),
            unfinalizable_views: 0..0,
            stalled_views: BTreeSet::new(),
            processing_times: vec![Duration::ZERO; size.into()],
            invalid_leader: None,
            max_slowdown: 1,
            commands: BTreeMap::new(),
            command_count: 0,
        };
        (0..size.into()).for_each(|index| cluster.restart_node(index));
        cluster
    }

    /// Cuts the node's power and opens its journal again, without starting an engine.
    pub fn reopen_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.disk.lose_power();
        node.finalized_round = Round::default();
        node.consensus = Some(open_consensus(&self.ledger, index, &node.disk));
        self.process_events(index);
    }

    pub fn restart_node(&mut self, index: usize) {
        self.reopen_node(index);
        self.start_engine(index, GENESIS, false);
    }

    pub fn start_engine(&mut self, index: usize, floor: ConsensusFloor, discard_journal: bool) {
        let command = self.create_start_command(floor, discard_journal);
        self.schedule_command(Duration::ZERO, index, command);
    }

    pub fn create_start_command(
        &self,
        floor: ConsensusFloor,
        discard_journal: bool,
    ) -> ConsensusCommand {
        let leaders = self.leaders.clone();
        ConsensusCommand::Start { floor, leaders, discard_journal }
    }

    pub fn get_consensus(&mut self, index: usize) -> &mut Consensus {
        self.nodes[index].consensus.as_mut().unwrap()
    }

    pub fn schedule_command(&mut self, delay: Duration, index: usize, command: ConsensusCommand) {
        self.command_count += 1;
        self.commands.insert((self.now + delay, self.command_count), (index, command));
    }

    pub fn get_newest_finalization(&self) -> Finalization {
        self.finalizations.values().next_back().unwrap().clone()
    }

    /// Runs until `count` more views are finalized and every running node knows it.
    pub fn finalize_views(&mut self, count: usize) {
        let expected_count = self.finalizations.len() + count;
        self.run_until(|cluster| cluster.finalizations.len() >= expected_count);
        let round = self.get_newest_finalization().round;
        let is_done = |node: &Node| node.consensus.is_none() || node.finalized_round >= round;
        self.run_until(|cluster| cluster.nodes.iter().all(is_done));
    }

    pub fn run_due_commands(&mut self) {
        self.run_until(|cluster| cluster.commands.keys().all(|&(time, _)| time > cluster.now));
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.run_until(|cluster| cluster.now >= end);
    }

    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + VIRTUAL_TIMEOUT;
        while !condition(self) {
            assert!(self.now < deadline, "the condition is false after {VIRTUAL_TIMEOUT:?}");
            self.run_step();
        }
    }

    fn run_step(&mut self) {
        let timer = (self.nodes.iter().enumerate())
            .filter_map(|(index, node)| Some((node.consensus.as_ref()?.get_deadline()?, index)))
            .min();
        let is_first = |time| timer.is_none_or(|(deadline, _)| time <= deadline);
        if let Some(entry) = self.commands.first_entry().filter(|entry| is_first(entry.key().0)) {
            let ((time, _), (index, command)) = entry.remove_entry();
            self.now = time;
            if let Some(consensus) = &mut self.nodes[index].consensus {
                consensus.handle_command(time, command).unwrap();
                self.process_events(index);
            }
        } else {
            let (time, index) = timer.expect("a running engine has a deadline");
            self.now = time;
            self.get_consensus(index).handle_timeout(time).unwrap();
            self.process_events(index);
        }
    }

    fn process_events(&mut self, index: usize) {
        match self.get_consensus(index).take_events() {
            Ok(events) => events.into_iter().for_each(|event| self.process_event(index, event)),
            Err(error) => {
                assert!(self.nodes[index].disk.has_crashed(), "{error}");
                self.nodes[index].consensus = None;
            }
        }
    }

    fn process_event(&mut self, index: usize, event: ConsensusEvent) {
        let (node, sender) = (&mut self.nodes[index], AuthorityIndex(index as u16));
        match event {
            ConsensusEvent::JournalOpened(state) => node.journal_state = Some(state),
            ConsensusEvent::Propose(context) => {
                // Differs at every request, so that a leader that forgot its vote equivocates.
                let digest = Some(CutDigest(Domain::CHUNK.hash_value(&self.command_count)));
                let command = ConsensusCommand::Proposed { round: context.round, digest };
                self.schedule_command(self.processing_times[index], index, command);
            }
            ConsensusEvent::Verify { context, digest } => {
                let valid = self.invalid_leader != Some(context.leader);
                let command = ConsensusCommand::Verified { round: context.round, digest, valid };
                let delay = self.processing_times[context.leader.as_usize()];
                self.schedule_command(delay, index, command);
            }
            ConsensusEvent::Finalized(finalization) => {
                assert!(finalization.round > node.finalized_round);
                node.finalized_round = finalization.round;
                let first =
                    self.finalizations.entry(finalization.round).or_insert(finalization.clone());
                assert_eq!(first.digest, finalization.digest);
            }
            ConsensusEvent::Send { recipient, message } => {
                node.sent_messages.push(message.clone());
                if let Some(vote) = decode_vote(&message) {
                    assert_eq!(node.votes.iter().find(|other| vote.conflicts_with(other)), None);
                    node.votes.insert(vote);
                    if matches!(vote, VoteBody::Finalize(_))
                        && self.unfinalizable_views.contains(&vote.get_round().view)
                    {
                        return;
                    }
                }
                for peer in self.ledger.eras.get_committee().indexes() {
                    if recipient.map_or(peer != sender, |recipient| recipient == peer) {
                        let command =
                            ConsensusCommand::Deliver { sender, message: message.clone() };
                        self.schedule_command(self.delay, peer.as_usize(), command);
                    }
                }
            }
            ConsensusEvent::SlowdownChanged(slowdown) => {
                self.max_slowdown = self.max_slowdown.max(slowdown)
            }
            ConsensusEvent::Stalled(round) => drop(self.stalled_views.insert(round.view)),
            ConsensusEvent::JournalDiscarded => {}
            ConsensusEvent::Misbehavior { offender } => drop(self.offenders.insert(offender)),
        }
    }
}

pub fn initialize_disk(ledger: &TestLedger, index: usize, seed: u64) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(seed);
    let directory = DataDirectory::create(Arc::new(disk.clone()), ledger.eras.ledger_id());
    Consensus::initialize(&directory.unwrap(), AuthorityIndex(index as u16)).unwrap();
    disk
}

pub fn open_consensus(ledger: &TestLedger, index: usize, disk: &MemoryFileSystem) -> Consensus {
    let directory = DataDirectory::open(Arc::new(disk.clone()), ledger.eras.ledger_id());
    let config = ConsensusConfig {
        committee: ledger.eras.get_committee().clone(),
        index: AuthorityIndex(index as u16),
        key: ledger.derive_identity(AuthorityIndex(index as u16)).key().clone(),
        seed: [index as u8; 32],
    };
    Consensus::open(&directory.unwrap(), config).unwrap()
}

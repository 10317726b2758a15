//! Drives one [`Authority`] and runs its jobs inline.

use std::{mem, net::Ipv4Addr, ops::Range, sync::Arc, time::Duration};

use quorumsync_authority::*;
use quorumsync_ledger::CheckpointBuilder;
use quorumsync_types::{testing::*, *};

use crate::peers::{FakeVerifier, Peers, START_MS};

/// The index of the authority under test.
pub const OWN: AuthorityIndex = AuthorityIndex(0);
pub const CORE_COUNT: usize = 4;

/// Collects `$value` from each authority message that `$node` has sent and `$pattern` matches.
macro_rules! collect_sent {
    ($node:expr, $pattern:pat => $value:expr) => {
        $node
            .iter_sent()
            .filter_map(|message| match message {
                $pattern => Some($value),
                _ => None,
            })
            .collect::<Vec<_>>()
    };
}
/// The same for any action.
macro_rules! collect_actions {
    ($node:expr, $pattern:pat => $value:expr) => {
        $node
            .actions
            .iter()
            .filter_map(|action| match action {
                $pattern => Some($value),
                _ => None,
            })
            .collect::<Vec<_>>()
    };
}
pub(crate) use {collect_actions, collect_sent};

#[derive(Clone, Copy, PartialEq)]
pub enum DiskMode {
    Working,
    /// Writes neither complete nor become durable.
    Stalled,
    Full,
}

/// What survives a power loss.
#[derive(Clone, Default)]
pub struct Disk {
    pub state: RecoveredState,
    pub store: Vec<(Manifest, Vec<Chunk>)>,
    /// The index of the first record of the newest generation.
    pub generation_start: usize,
    /// Applies from the next start.
    pub certificate_timeout: Duration,
}

pub struct Node {
    pub machine: Authority,
    pub peers: Peers,
    pub now: Now,
    pub disk: Disk,
    /// Every action but the jobs, oldest first.
    pub actions: Vec<Action>,
    /// While this is set, checks of submissions wait here for [`Self::complete_check`].
    pub held_checks: Option<Vec<SubmissionCheck>>,
    builder: CheckpointBuilder,
    disk_mode: DiskMode,
    stalled_write: Option<Arc<WriteBatch>>,
    next_submission_id: u64,
}

impl Node {
    /// Returns an active member of a committee of four that has stored checkpoint 1.
    pub fn new() -> Self {
        Self::with_peers(Peers::new(4))
    }

    pub fn with_peers(peers: Peers) -> Self {
        let state = RecoveredState {
            signing_state: Some(SigningState::new(FenceState::Clear)),
            ..RecoveredState::default()
        };
        let now = Now { monotonic: Duration::from_secs(100), unix_ms: START_MS };
        let mut node = Self::start(peers, Disk { state, ..Disk::default() }, now);
        node.pass_start_check();
        node.store_checkpoint(&[]);
        node.actions.clear();
        node
    }

    fn start(peers: Peers, disk: Disk, now: Now) -> Self {
        let TestLedger { genesis, .. } = &peers.ledger;
        let mut seed_count = 0_u64;
        let config = AuthorityConfig {
            genesis: genesis.clone(),
            eras: peers.ledger.eras.clone(),
            identity: Arc::new(peers.ledger.derive_identity(OWN)),
            verifier: Arc::new(FakeVerifier),
            generate_seed: Box::new(move || {
                seed_count += 1;
                Domain::new("test-seed").hash_value(&(now.monotonic.as_nanos(), seed_count))
            }),
            certificate_timeout: disk.certificate_timeout,
            core_count: CORE_COUNT.try_into().unwrap(),
            max_direct_probes_per_s: 1,
        };
        let mut node = Self {
            machine: Authority::new(config, disk.state.clone(), now),
            builder: CheckpointBuilder::from_genesis(genesis, peers.ledger.create_accounts())
                .unwrap(),
            actions: Vec::new(),
            held_checks: None,
            disk_mode: DiskMode::Working,
            stalled_write: None,
            next_submission_id: 0,
            peers,
            now,
            disk,
        };
        node.perform_actions();
        node
    }

    /// Starts a new process on `self.disk`. Its consensus journal is not open yet.
    pub fn restart(mut self) -> Self {
        self.now.monotonic += Duration::from_secs(1);
        Self::start(self.peers, self.disk, self.now)
    }

    pub fn open_intact_journal(&mut self) {
        self.report_event(ConsensusEvent::JournalOpened(JournalState::Intact {
            epoch: 0,
            newest_vote: None,
        }));
    }

    pub fn reply_to_start_check(&mut self, sender: u16, incarnation: FenceNonce, height: u64) {
        let mut nonces = collect_sent!(self, AuthorityMessage::StartCheck { nonce, .. } => *nonce);
        let (nonce, height) = (nonces.pop().unwrap(), CheckpointNumber(height));
        self.receive_from(sender, AuthorityMessage::StartCheckReply { nonce, incarnation, height });
    }

    /// Replies twice with each sender's height, because the first reply only names its process.
    pub fn answer_start_check(&mut self, heights: &[(u16, u64)]) {
        for (sender, height) in heights.repeat(2) {
            self.reply_to_start_check(sender, FenceNonce(sender.into()), height);
        }
    }

    pub fn pass_start_check(&mut self) {
        self.open_intact_journal();
        self.answer_start_check(&Vec::from_iter(self.list_quorum_peers().map(|peer| (peer, 0))));
    }

    /// Returns the first peers that form a quorum with this authority.
    fn list_quorum_peers(&self) -> Range<u16> {
        1..self.peers.ledger.eras.get_committee().quorum() as u16
    }

    pub fn set_disk_mode(&mut self, mode: DiskMode) {
        self.disk_mode = mode;
        if let Some(batch) = self.stalled_write.take() {
            self.execute_job(Job::Write(batch));
            self.perform_actions();
        }
    }

    pub fn complete_check(&mut self, index: usize) {
        let check = self.held_checks.as_mut().unwrap().remove(index);
        self.execute_job(Job::CheckSubmissions(check));
        self.perform_actions();
    }

    pub fn receive_message(&mut self, sender: impl Into<NodeId>, message: Message) {
        let (sender, byte_count) = (sender.into(), encoded_len(&message));
        let envelope = Envelope {
            sender,
            message,
            byte_count,
            link_byte_count: byte_count,
            lease: Lease::default(),
        };
        self.report_network_event(NetworkEvent::Received(envelope));
    }

    pub fn receive_from(&mut self, sender: u16, message: AuthorityMessage) {
        self.receive_message(AuthorityIndex(sender), Message::Authority(message));
    }

    /// Delivers `batch` from its owner, and waits for its check and its `Have`.
    pub fn receive_commitment(&mut self, batch: &Arc<CommitmentBatch>) {
        self.receive_from(batch.commitment.signer.0, AuthorityMessage::Commitment(batch.clone()));
        self.advance_ms(20);
    }

    pub fn receive_have(&mut self, sender: u16, batches: &[Arc<CommitmentBatch>]) {
        self.receive_from(sender, AuthorityMessage::Have(self.create_have(sender, batches)));
    }

    pub fn create_have(&self, sender: u16, batches: &[Arc<CommitmentBatch>]) -> Have {
        let reading = ClockReading { unix_ms: self.now.unix_ms, number: self.peers.head.number };
        let head = &self.peers.head;
        Have {
            digests: batches.iter().map(|batch| batch.commitment.compute_digest()).collect(),
            clock: self.peers.sign(sender, reading),
            progress: AuthorityProgress {
                is_syncing: false,
                finalized_round: head.get_round(),
                certified_through: head.number,
            },
        }
    }

    pub fn receive_vote(&mut self, sender: u16, vote: CheckpointVote) {
        self.receive_from(sender, AuthorityMessage::CheckpointVote(self.peers.sign(sender, vote)));
    }

    pub fn report_network_event(&mut self, event: NetworkEvent) {
        self.machine.handle_network_event(self.now, event);
        self.perform_actions();
    }

    pub fn report_event(&mut self, event: ConsensusEvent) {
        self.machine.handle_consensus_event(self.now, event);
        self.perform_actions();
    }

    pub fn submit_updates(&mut self, client: u8, updates: &[Update]) -> SubmissionId {
        self.next_submission_id += 1;
        let id = SubmissionId(self.next_submission_id);
        let client = ClientId::Address(Ipv4Addr::new(192, 0, 2, client).into());
        let bodies = updates.iter().map(|update| update.bytes().clone()).collect();
        self.machine.handle_submission(self.now, id, client, bodies);
        self.perform_actions();
        id
    }

    pub fn wait_for_results(&mut self, id: SubmissionId) -> SubmissionResults {
        self.advance_ms(200);
        let answers =
            collect_actions!(self, Action::AnswerSubmission(id, results) => (id, results));
        answers.into_iter().find(|(other, _)| **other == id).unwrap().1.clone()
    }

    /// Asks for a verdict on `cut` as the proposal of authority 1 in the next view.
    pub fn request_verdict(&mut self, cut: &Cut) {
        self.receive_from(1, AuthorityMessage::Cut(Arc::new(cut.clone())));
        let (context, digest) = (self.peers.create_context(0), cut.compute_digest());
        self.report_event(ConsensusEvent::Verify { context, digest });
    }

    pub fn finalize_cut(&mut self, cut: Cut) {
        self.receive_from(1, AuthorityMessage::Cut(Arc::new(cut.clone())));
        let finalization = self.peers.finalize_cut(cut);
        self.report_event(ConsensusEvent::Finalized(finalization));
    }

    pub fn create_cut(&self, batches: &[Arc<CommitmentBatch>]) -> Cut {
        let entries = batches.iter().map(|batch| batch.commitment.to_cut_entry()).collect();
        self.peers.create_cut(0, self.now.unix_ms, Vec::new(), entries)
    }

    /// Finalizes and certifies a cut of `batches`, which the authority must hold.
    pub fn store_checkpoint(&mut self, batches: &[Arc<CommitmentBatch>]) {
        self.finalize_cut(self.create_cut(batches));
        let vote = self.list_checkpoint_votes().pop().unwrap();
        self.list_quorum_peers().for_each(|sender| self.receive_vote(sender, vote));
        assert_eq!(self.disk.state.stored_through, self.peers.head.number);
    }

    /// Returns the height in the reply to a mirror's probe, if there is one.
    pub fn probe_height(&mut self) -> Option<u64> {
        let earlier_actions = mem::take(&mut self.actions);
        self.receive_message(MirrorId(0), Message::Probe { nonce: 1 });
        let height =
            collect_actions!(self, Action::Send(_, Message::ProbeReply { height, .. }) => height.0)
                .pop();
        self.actions.splice(..0, earlier_actions);
        height
    }

    pub fn advance_ms(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now.monotonic += Duration::from_millis(1);
            self.now.unix_ms += 1;
            if self.machine.get_deadline() <= self.now.monotonic {
                self.machine.handle_timeout(self.now);
                self.perform_actions();
            }
        }
    }

    pub fn get_status(&self) -> AuthorityStatus {
        self.machine.get_status()
    }

    pub fn iter_sent(&self) -> impl Iterator<Item = &AuthorityMessage> {
        self.actions.iter().filter_map(|action| match action {
            Action::Send(_, Message::Authority(message))
            | Action::Multicast(_, Message::Authority(message))
            | Action::Broadcast(Message::Authority(message)) => Some(message),
            _ => None,
        })
    }

    pub fn list_checkpoint_votes(&self) -> Vec<CheckpointVote> {
        collect_sent!(self, AuthorityMessage::CheckpointVote(vote) => vote.body)
    }

    pub fn list_verdicts(&self) -> Vec<bool> {
        collect_actions!(self, Action::Consensus(ConsensusCommand::Verified { valid, .. }) => *valid)
    }

    /// Returns the floor's round and `discard_journal` of each start of an engine.
    pub fn list_engine_starts(&self) -> Vec<(Round, bool)> {
        collect_actions!(
            self,
            Action::Consensus(ConsensusCommand::Start { floor, discard_journal, .. }) =>
                (floor.get_round(), *discard_journal)
        )
    }

    pub fn has_acknowledged(&self, batch: &CommitmentBatch) -> bool {
        let digest = batch.commitment.compute_digest();
        self.iter_sent().any(
            |message| matches!(message, AuthorityMessage::Have(have) if have.digests.contains(&digest)),
        )
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.machine.poll_action() {
            match action {
                Action::Execute(Job::CheckSubmissions(check))
                    if let Some(held) = &mut self.held_checks =>
                {
                    held.push(check)
                }
                Action::Execute(job) => self.execute_job(job),
                Action::StoreCheckpoints(window, chunks) => {
                    let mut chunks = chunks.into_iter().map(VerifiedChunk::into_chunk);
                    for manifest in window.manifests() {
                        let payload = chunks.by_ref().take(manifest.chunks.len()).collect();
                        self.append_to_store(manifest.clone(), payload);
                    }
                }
                action => self.actions.push(action),
            }
        }
    }

    pub fn append_to_store(&mut self, manifest: Manifest, chunks: Vec<Chunk>) {
        self.disk.state.stored_through = manifest.header.number;
        self.disk.store.push((manifest, chunks));
        self.machine.handle_stored_through(self.now, self.disk.state.stored_through);
        self.perform_actions();
    }

    fn execute_job(&mut self, job: Job) {
        let (eras, admission) = (&self.peers.ledger.eras, self.builder.get_admission_view());
        let completion = match (job, self.disk_mode) {
            (Job::CheckSubmissions(check), _) => check.run(eras, &admission),
            (Job::CheckCommitments(check), _) => check.run(eras, &admission),
            (Job::Build(build), _) => Completion::Built(build.run(&mut self.builder).into()),
            (Job::Replay, _) => {
                let unbuilt = &self.disk.store[self.builder.get_header().number.0 as usize..];
                let cuts = unbuilt.iter().map(|(manifest, chunks)| {
                    self.builder.advance(manifest, chunks).unwrap();
                    Arc::new(manifest.cut.clone())
                });
                Completion::Replayed { cuts: cuts.collect(), certificate: None }
            }
            (Job::Write(batch), DiskMode::Stalled) => {
                self.stalled_write = Some(batch);
                return;
            }
            (Job::Compact(records), _) => {
                self.disk.state.records.splice(..self.disk.generation_start, records);
                Completion::Compacted
            }
            (Job::Scrub, _) => Completion::Scrubbed { has_damaged_records: false },
            (Job::Write(_), DiskMode::Full) => Completion::DiskFull,
            (Job::Write(batch), DiskMode::Working) => {
                let state = &mut self.disk.state;
                if batch.starts_generation {
                    self.disk.generation_start = state.records.len();
                }
                state.records.extend_from_slice(&batch.records);
                state.signing_state = batch.signing_state.clone().or(state.signing_state.take());
                Completion::Written
            }
        };
        self.machine.handle_completion(self.now, completion);
    }
}

//! Runs [`Consensus`] on a thread of its own, so that its fsyncs block no asynchronous task.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quorumsync_types::{AuthorityIndex, ConsensusCommand, ConsensusEvent};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc as async_mpsc};

use crate::{Consensus, OrderingError};

const MAX_BACKLOG_BYTES_PER_SENDER: usize = 256 << 10;
/// Charged to the backlog for each message, which so has a limit in messages too.
const MESSAGE_OVERHEAD_BYTES: usize = 256;
/// How many commands may share one fsync.
const MAX_BATCH_COMMANDS: usize = 256;
/// When this many events are unread, the thread waits.
const MAX_QUEUED_EVENTS: usize = 1024;

type QueuedCommand = (ConsensusCommand, Option<OwnedSemaphorePermit>);
type EventResult = Result<ConsensusEvent, OrderingError>;

/// The channels to a consensus thread, which exits when the handle is dropped.
pub struct ConsensusHandle {
    commands: mpsc::Sender<QueuedCommand>,
    backlogs: Mutex<BTreeMap<AuthorityIndex, Arc<Semaphore>>>,
    events: async_mpsc::Receiver<EventResult>,
}

pub fn spawn_consensus_thread(consensus: Consensus) -> io::Result<ConsensusHandle> {
    let (commands, command_receiver) = mpsc::channel();
    let (event_sender, events) = async_mpsc::channel(MAX_QUEUED_EVENTS);
    std::thread::Builder::new().name("consensus".into()).spawn(move || {
        if let Err(error) = run_consensus(consensus, &command_receiver, &event_sender) {
            let _ = event_sender.blocking_send(Err(error));
        }
    })?;
    Ok(ConsensusHandle { commands, backlogs: Mutex::default(), events })
}

impl ConsensusHandle {
    /// Queues `command` without blocking. A message that exceeds its sender's backlog is dropped,
    /// which consensus tolerates. Other commands answer events, and so are bounded by them.
    pub fn send_command(&self, command: ConsensusCommand) {
        let mut permit = None;
        if let ConsensusCommand::Deliver { sender, message } = &command {
            permit = self.reserve_backlog(*sender, message.payload.len());
            if permit.is_none() {
                return;
            }
        }
        // If the thread has exited, `receive_event` reports the cause.
        let _ = self.commands.send((command, permit));
    }

    /// Waits for the next event. Cancellation loses none.
    pub async fn receive_event(&mut self) -> Result<ConsensusEvent, OrderingError> {
        self.events.recv().await.unwrap_or(Err(OrderingError::Stopped))
    }

    fn reserve_backlog(
        &self,
        sender: AuthorityIndex,
        payload_bytes: usize,
    ) -> Option<OwnedSemaphorePermit> {
        let create_backlog = || Arc::new(Semaphore::new(MAX_BACKLOG_BYTES_PER_SENDER));
        let backlog = self.backlogs.lock().entry(sender).or_insert_with(create_backlog).clone();
        let cost = u32::try_from(payload_bytes + MESSAGE_OVERHEAD_BYTES).ok()?;
        backlog.try_acquire_many_owned(cost).ok()
    }
}

fn run_consensus(
    mut consensus: Consensus,
    commands: &mpsc::Receiver<QueuedCommand>,
    events: &async_mpsc::Sender<EventResult>,
) -> Result<(), OrderingError> {
    let origin = Instant::now();
    loop {
        let commit_start = Instant::now();
        let new_events = consensus.take_events()?;
        if new_events.iter().any(is_vote) {
            consensus.record_commit_time(commit_start.elapsed());
        }
        for event in new_events.into_iter().chain(consensus.take_events()?) {
            if events.blocking_send(Ok(event)).is_err() {
                return Ok(());
            }
        }
        let deadline = consensus.get_deadline().unwrap_or(Duration::MAX);
        match commands.recv_timeout(deadline.saturating_sub(origin.elapsed())) {
            Ok(first) => {
                let batch = std::iter::once(first).chain(commands.try_iter());
                for (command, _permit) in batch.take(MAX_BATCH_COMMANDS) {
                    consensus.handle_command(origin.elapsed(), command)?;
                }
            }
            Err(RecvTimeoutError::Timeout) => consensus.handle_timeout(origin.elapsed())?,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}

fn is_vote(event: &ConsensusEvent) -> bool {
    matches!(event, ConsensusEvent::Send { message, .. } if message.get_vote_round().is_some())
}

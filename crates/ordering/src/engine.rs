//! One Simplex engine, for one epoch.

use std::{
    num::{NonZeroU16, NonZeroUsize},
    sync::mpsc,
};

use bytes::Bytes;
use commonware_consensus::{
    simplex::{self, Floor, ForwardPolicy, SkipPolicy},
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::certificate::Scheme;
use commonware_runtime::{Handle, buffer::paged::CacheRef};
use commonware_utils::NZDuration;
use futures::FutureExt;
use quorumsync_types::{AuthorityIndex, ConsensusChannel, ConsensusFloor, ConsensusMessage};

use crate::{
    OrderingError, VoteBody,
    application::{Application, LeaderSchedule, Output},
    network::{ChannelReceiver, ChannelSender, Inbox},
    runtime::Runtime,
    scheme::{VoteScheme, find_participant},
    timeouts,
    votes::{EngineDigest, decode_verified_finalization},
};

pub(crate) const MAILBOX_SIZE: NonZeroUsize = NonZeroUsize::new(64).unwrap();
/// The engine rewrites its last page at every sync, so a small page keeps the log short.
pub(crate) const PAGE_BYTES: NonZeroU16 = NonZeroU16::new(256).unwrap();
pub(crate) const CACHED_PAGE_COUNT: NonZeroUsize = NonZeroUsize::new(16).unwrap();
pub(crate) const BUFFER_BYTES: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// How many views below the newest finalization the engine keeps.
const RETAINED_VIEW_COUNT: u64 = 8;

pub(crate) struct Engine {
    pub runtime: Runtime,
    pub epoch: u64,
    main_task: Handle<()>,
    outputs: mpsc::Receiver<Output>,
    vote_inbox: Inbox,
    certificate_inbox: Inbox,
    resolver_inbox: Inbox,
}

impl Engine {
    pub fn new(
        runtime: Runtime,
        scheme: &VoteScheme,
        floor: &ConsensusFloor,
        leaders: Vec<AuthorityIndex>,
    ) -> Result<Self, OrderingError> {
        let committee = scheme.get_committee();
        let schedule: Option<Vec<_>> =
            leaders.iter().map(|&leader| find_participant(committee, leader)).collect();
        let Some(schedule) = schedule.filter(|schedule| !schedule.is_empty()) else {
            return Err(OrderingError::InvalidLeaders(leaders));
        };
        let epoch = floor.get_round().epoch;
        let (output_sender, outputs) = mpsc::channel();
        let application = Application::new(output_sender.clone());
        let config = simplex::Config {
            scheme: scheme.clone(),
            elector: LeaderSchedule(schedule),
            blocker: application.clone(),
            automaton: application.clone(),
            relay: application.clone(),
            reporter: application,
            track_historical_votes: false,
            strategy: commonware_parallel::Sequential,
            partition: "simplex".into(),
            mailbox_size: MAILBOX_SIZE,
            epoch: Epoch::new(epoch),
            floor: verify_floor(scheme, floor)?,
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: CacheRef::new(PAGE_BYTES, CACHED_PAGE_COUNT),
            leader_timeout: timeouts::LEADER_TIMEOUT,
            certification_timeout: timeouts::NOTARIZATION_TIMEOUT,
            timeout_retry: timeouts::NULLIFY_RETRY_INTERVAL,
            view_retention: ViewDelta::new(RETAINED_VIEW_COUNT),
            // A new engine would take every leader outside its first quorum of voters for inactive.
            // The leader schedule drops authorities that are down, and `Consensus` ends the view of a
            // rejected proposal.
            skip: SkipPolicy::Disabled,
            fetch_timeout: NZDuration!(timeouts::FETCH_TIMEOUT),
            fetch_retry_delay: timeouts::FETCH_RETRY_DELAY,
            forward: ForwardPolicy::Disabled,
        };

        let mut peers: Vec<_> = scheme.participants().iter().copied().collect();
        if let Some(membership) = scheme.me() {
            peers.remove(membership.index().into());
        }
        let create_channel = |classify_payload| {
            let (inbox, receiver) = futures::channel::mpsc::unbounded();
            let (outputs, peers) = (output_sender.clone(), peers.clone());
            let sender = ChannelSender { outputs, epoch, peers, classify_payload };
            (inbox, (sender, ChannelReceiver(receiver)))
        };
        let (vote_inbox, votes) = create_channel(classify_vote);
        let (certificate_inbox, certificates) = create_channel(|_| ConsensusChannel::Certificate);
        let (resolver_inbox, resolver) = create_channel(|_| ConsensusChannel::Resolver);
        let engine = simplex::Engine::new(runtime.get_context(), config);
        let main_task = engine.start(votes, certificates, resolver);
        Ok(Self {
            runtime,
            epoch,
            main_task,
            outputs,
            vote_inbox,
            certificate_inbox,
            resolver_inbox,
        })
    }

    /// Drops a message of another epoch, which the engine would take for misbehavior.
    pub fn deliver_message(&self, sender: AuthorityIndex, message: ConsensusMessage) {
        let inbox = match message.channel {
            ConsensusChannel::Vote { .. } => &self.vote_inbox,
            ConsensusChannel::Certificate => &self.certificate_inbox,
            ConsensusChannel::Resolver => &self.resolver_inbox,
        };
        if message.epoch == self.epoch {
            // The inbox closes only when the engine stops, which `run_until_idle` reports.
            let _ = inbox.unbounded_send((sender.into(), message.payload.into()));
        }
    }

    pub fn run_until_idle(&mut self) -> Result<Vec<Output>, OrderingError> {
        self.runtime.run_until_idle();
        if (&mut self.main_task).now_or_never().is_some() {
            return Err(OrderingError::Stopped);
        }
        Ok(self.outputs.try_iter().collect())
    }
}

/// The engine would panic on an invalid floor.
fn verify_floor(
    scheme: &VoteScheme,
    floor: &ConsensusFloor,
) -> Result<Floor<VoteScheme, EngineDigest>, OrderingError> {
    match floor {
        ConsensusFloor::Genesis { digest, .. } => Ok(Floor::Genesis(digest.0.into())),
        ConsensusFloor::Finalized(finalization) => {
            decode_verified_finalization(scheme, finalization)
                .map(Floor::Finalized)
                .ok_or(OrderingError::InvalidFloor(finalization.round))
        }
    }
}

fn classify_vote(payload: &Bytes) -> ConsensusChannel {
    let body = VoteBody::from_payload(payload).expect("the engine's own votes are well-formed");
    ConsensusChannel::Vote { view: body.get_round().view }
}

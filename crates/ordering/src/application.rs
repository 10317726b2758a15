//! The callbacks of the engine, each of which queues an [`Output`].

use std::{num::NonZeroUsize, sync::mpsc};

use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Plan,
        elector::{self, Elector, Scheduled, Terms},
        types::{Activity, Context},
    },
    types::Round as EngineRound,
};
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_utils::{
    Participant,
    channel::{oneshot, ring},
    ordered::Set,
};
use quorumsync_types::{ConsensusEvent, CutDigest, Finalization, ProposalContext};

use crate::{
    peer::Peer,
    scheme::VoteScheme,
    votes::{EngineDigest, encode_finalization, from_engine_round},
};

pub(crate) enum Output {
    Event(ConsensusEvent),
    Propose(ProposalContext, oneshot::Sender<EngineDigest>),
    Verify(ProposalContext, CutDigest, oneshot::Sender<bool>),
    /// A quorum notarized or nullified `view`. Views may repeat and be out of order.
    ViewEnded {
        view: u64,
        is_notarized: bool,
    },
    /// Finalizations may repeat and be out of order.
    Finalized(Finalization),
}

impl Output {
    pub fn send_to(self, outputs: &mpsc::Sender<Self>) -> Feedback {
        outputs.send(self).map_or(Feedback::Closed, |()| Feedback::Ok)
    }
}

#[derive(Clone)]
pub(crate) struct Application {
    outputs: mpsc::Sender<Output>,
    /// Keeps the subscriptions to the set of blocked peers open. That set stays empty.
    blocked_subscriptions: Vec<ring::Sender<Set<Peer>>>,
}

impl Application {
    pub fn new(outputs: mpsc::Sender<Output>) -> Self {
        Self { outputs, blocked_subscriptions: Vec::new() }
    }
}

impl Automaton for Application {
    type Context = Context<EngineDigest, Peer>;
    type Digest = EngineDigest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<EngineDigest> {
        let (reply, receiver) = oneshot::channel();
        Output::Propose(from_engine_context(context), reply).send_to(&self.outputs);
        receiver
    }

    async fn verify(
        &mut self,
        context: Self::Context,
        digest: EngineDigest,
    ) -> oneshot::Receiver<bool> {
        let (reply, receiver) = oneshot::channel();
        let context = from_engine_context(context);
        Output::Verify(context, CutDigest(digest.0), reply).send_to(&self.outputs);
        receiver
    }
}

/// A notarization already shows that f + 1 honest disks hold the cut, so it needs no second check.
impl CertifiableAutomaton for Application {}

impl Relay for Application {
    type Digest = EngineDigest;
    type PublicKey = Peer;
    type Plan = Plan<Peer>;

    /// The authority has broadcast its cut before it answers a request to propose.
    fn broadcast(&mut self, _digest: EngineDigest, _plan: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Application {
    type Activity = Activity<VoteScheme, EngineDigest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let view = activity.view().get();
        let output = match activity {
            Activity::Notarization(_) => Output::ViewEnded { view, is_notarized: true },
            Activity::Nullification(_) => Output::ViewEnded { view, is_notarized: false },
            Activity::Finalization(proof) => Output::Finalized(encode_finalization(&proof)),
            // Conflicting votes also reach `Blocker::block`.
            _ => return Feedback::Ok,
        };
        output.send_to(&self.outputs)
    }
}

/// Misbehavior is reported, and never stops a peer's valid votes from counting.
impl Blocker for Application {
    type PublicKey = Peer;

    fn block(&mut self, peer: Peer) -> Feedback {
        Output::Event(ConsensusEvent::Misbehavior { offender: peer.into() }).send_to(&self.outputs)
    }

    fn blocked(&mut self) -> BlockedSubscription<Peer> {
        let (sender, receiver) = ring::channel(NonZeroUsize::MIN);
        self.blocked_subscriptions.push(sender);
        receiver
    }
}

/// The leaders of consecutive views, repeated without end. Never empty.
#[derive(Clone)]
pub(crate) struct LeaderSchedule(pub Vec<Participant>);

impl elector::Config<VoteScheme> for LeaderSchedule {
    type Elector = Self;

    fn build(self, _participants: &Set<Peer>) -> Self {
        self
    }
}

impl Elector<VoteScheme> for LeaderSchedule {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: EngineRound, (): ()) -> Participant {
        let schedule_index = round.view().get() % self.0.len() as u64;
        self.0[schedule_index as usize]
    }
}

fn from_engine_context(context: Context<EngineDigest, Peer>) -> ProposalContext {
    let (parent_view, parent) = context.parent;
    ProposalContext {
        round: from_engine_round(context.round),
        leader: context.leader.into(),
        parent_view: parent_view.get(),
        parent: CutDigest(parent.0),
    }
}

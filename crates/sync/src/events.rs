//! What the parts of the machine return: actions for the driver, and changes for the machine to make.

use std::collections::VecDeque;

use quorumsync_types::{
    CheckpointNumber, IncidentKind, InvalidData, Lane, Message, NodeId, SyncCounters, SyncMessage,
    VerifiedEvidence,
};

use crate::{Action, Job, verification::WrongData};

/// A change to the [`crate::state::State`].
#[derive(Debug)]
pub(crate) enum Event {
    AddPeer {
        id: NodeId,
        address: String,
        is_inbound: bool,
    },
    RemovePeer(NodeId),
    /// Asks the peer for its holdings, and whether to push them from now on.
    Poll {
        id: NodeId,
        follow: bool,
    },
    ForgetFeedOffer(NodeId),
    /// The peer failed to deliver in time. It loses rank and weight, but is not at fault.
    Timeout(NodeId),
    /// Records an incident. One that shows invalid data also starts a back-off.
    Incident(NodeId, IncidentKind, String),
    /// The peer has sent data of an era that this replica lacks.
    UnknownEra(NodeId),
    Evidence(VerifiedEvidence),
    Received {
        id: NodeId,
        path: DeliveryPath,
        byte_count: usize,
    },
    /// An honest authority has signed or holds this checkpoint.
    Target(CheckpointNumber),
}

/// How update bytes reached this node.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DeliveryPath {
    Feed,
    Digest,
    Range,
    Audit,
}

/// The output of the parts, which only ever add to it.
#[derive(Debug, Default)]
pub(crate) struct Events {
    pub actions: VecDeque<Action>,
    pub changes: VecDeque<Event>,
    pub counters: SyncCounters,
}

impl Events {
    pub fn emit(&mut self, event: Event) {
        self.changes.push_back(event);
    }

    pub fn send_message(&mut self, peer: NodeId, message: SyncMessage) {
        self.actions.push_back(Action::Send(peer, Message::Sync(message)));
    }

    /// Makes the transport open `lane`, so that its handshakes overlap those of the control lane.
    pub fn dial_lane(&mut self, peer: NodeId, lane: Lane) {
        self.send_message(peer, SyncMessage::AckRequest { lane, nonce: 0 });
    }

    pub fn multicast_message(&mut self, peers: Vec<NodeId>, message: SyncMessage) {
        if !peers.is_empty() {
            self.actions.push_back(Action::Multicast(peers, Message::Sync(message)));
        }
    }

    pub fn start_job(&mut self, job: Job) {
        self.actions.push_back(Action::Execute(job));
    }

    pub fn report_incident(&mut self, peer: NodeId, kind: IncidentKind, detail: impl ToString) {
        self.emit(Event::Incident(peer, kind, detail.to_string()));
    }

    /// Blames `peer` for `error`, unless that may be due to an era that this replica lacks.
    pub fn report_invalid(&mut self, peer: NodeId, kind: IncidentKind, error: InvalidData) {
        match error {
            InvalidData::UnknownEra(_) => self.emit(Event::UnknownEra(peer)),
            error => self.report_incident(peer, kind, error),
        }
    }

    /// Reports wrong data that `peer` sent for `subject`.
    pub fn reject_data(&mut self, peer: NodeId, fault: WrongData, subject: impl ToString) {
        let mut offender = None;
        if let WrongData::Proven(evidence) = fault {
            offender = Some(evidence.offender());
            self.emit(Event::Evidence(evidence));
        }
        // The evidence may accuse another node, whose false claim `peer` passed on.
        if offender != Some(peer) {
            self.report_incident(peer, IncidentKind::UnsignedGarbage, subject);
        }
    }
}

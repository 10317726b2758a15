//! The engine's three network channels, as in-process queues.

use std::{io, num::NonZeroUsize, sync::mpsc, time::SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use futures::{StreamExt, channel::mpsc as inbox};
use quorumsync_types::{AuthorityIndex, ConsensusChannel, ConsensusEvent, ConsensusMessage};

use crate::{application::Output, engine::MAILBOX_SIZE, peer::Peer};

/// Needs no limit, because the engine runs until idle after each delivery.
pub(crate) type Inbox = inbox::UnboundedSender<Message<Peer>>;

#[derive(Debug)]
pub(crate) struct ChannelReceiver(pub inbox::UnboundedReceiver<Message<Peer>>);

impl Receiver for ChannelReceiver {
    type Error = io::Error;
    type PublicKey = Peer;

    async fn recv(&mut self) -> io::Result<Message<Peer>> {
        self.0.next().await.ok_or_else(|| io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        MAILBOX_SIZE
    }
}

#[derive(Clone)]
pub(crate) struct ChannelSender {
    pub outputs: mpsc::Sender<Output>,
    pub epoch: u64,
    /// Every authority but this one.
    pub peers: Vec<Peer>,
    pub classify_payload: fn(&Bytes) -> ConsensusChannel,
}

pub(crate) struct AddressedSender<'a> {
    channel: &'a ChannelSender,
    recipients: Recipients<Peer>,
}

impl LimitedSender for ChannelSender {
    type PublicKey = Peer;
    type Checked<'a> = AddressedSender<'a>;

    fn check(&mut self, recipients: Recipients<Peer>) -> Result<AddressedSender<'_>, SystemTime> {
        Ok(AddressedSender { channel: self, recipients })
    }
}

impl CheckedSender for AddressedSender<'_> {
    type PublicKey = Peer;

    fn recipients(&self) -> Vec<Peer> {
        match &self.recipients {
            Recipients::All => self.channel.peers.clone(),
            Recipients::Some(peers) => peers.clone(),
            Recipients::One(peer) => vec![*peer],
        }
    }

    fn send(self, payload: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let ChannelSender { outputs, epoch, classify_payload, .. } = self.channel;
        let payload = Bytes::from(payload.into().coalesce());
        let channel = classify_payload(&payload);
        let recipients = match self.recipients {
            Recipients::All => vec![None],
            _ => self.recipients().into_iter().map(AuthorityIndex::from).map(Some).collect(),
        };
        let mut feedback = Feedback::Ok;
        for recipient in recipients {
            let message = ConsensusMessage { epoch: *epoch, channel, payload: payload.clone() };
            feedback = Output::Event(ConsensusEvent::Send { recipient, message }).send_to(outputs);
        }
        Unreliable::new(feedback)
    }
}

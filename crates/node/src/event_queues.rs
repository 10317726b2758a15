//! A task's network events, in one queue per lane and one for probes, so that no backlog delays
//! another class. Leases bound the queues.
//!
//! A message about freshness never overtakes an event of its own connection: the task must know whether
//! that connection is new, since a memory image has no other.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    future::poll_fn,
    sync::Arc,
    task::Poll,
};

use parking_lot::Mutex;
use quorumsync_types::{Envelope, Lane, Message, NetworkEvent, NodeId};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::task::MAX_EVENT_BATCH;

const PROBE_QUEUE: usize = Lane::ALL.len();
const QUEUE_COUNT: usize = PROBE_QUEUE + 1;

/// By peer, the number of queued events that open or close its control connection. None is zero.
type QueuedChanges = Arc<Mutex<BTreeMap<NodeId, usize>>>;

pub struct EventSender(Vec<UnboundedSender<NetworkEvent>>, QueuedChanges);
pub struct EventReceiver(Vec<UnboundedReceiver<NetworkEvent>>, QueuedChanges);

pub fn create_event_queues() -> (EventSender, EventReceiver) {
    let (senders, receivers) = (0..QUEUE_COUNT).map(|_| unbounded_channel()).unzip();
    let changes = QueuedChanges::default();
    (EventSender(senders, changes.clone()), EventReceiver(receivers, changes))
}

/// Returns the peer whose control connection `event` opens or closes.
fn get_changed_peer(event: &NetworkEvent) -> Option<NodeId> {
    match *event {
        NetworkEvent::Connected { peer, lane: Lane::Control }
        | NetworkEvent::Disconnected { peer, lane: Lane::Control } => Some(peer),
        _ => None,
    }
}

impl EventSender {
    /// Tells whether the task has stopped, or this role lacks it.
    pub fn is_closed(&self) -> bool {
        self.0[0].is_closed()
    }

    /// Drops `event` if the task has stopped, or if this role lacks it.
    pub fn send_event(&self, event: NetworkEvent) {
        if let Some(peer) = get_changed_peer(&event) {
            *self.1.lock().entry(peer).or_default() += 1;
        }
        let index = match &event {
            NetworkEvent::Received(Envelope {
                sender,
                message: Message::Probe { .. } | Message::ProbeReply { .. } | Message::Freshness(_),
                ..
            }) if !self.1.lock().contains_key(sender) => PROBE_QUEUE,
            NetworkEvent::Received(envelope) => envelope.message.lane() as usize,
            NetworkEvent::Connected { lane, .. }
            | NetworkEvent::Disconnected { lane, .. }
            | NetworkEvent::Receiving { lane, .. } => *lane as usize,
        };
        let _ = self.0[index].send(event);
    }
}

impl EventReceiver {
    /// Waits for an event, and fills the empty `events` round robin. It is cancel safe.
    pub async fn receive_batch(&mut self, events: &mut Vec<NetworkEvent>) {
        poll_fn(|context| {
            for queue in &mut self.0 {
                if let Poll::Ready(event) = queue.poll_recv(context) {
                    events.extend(event);
                }
            }
            if events.is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
        let mut previous_count = 0;
        while events.len() > previous_count && events.len() + QUEUE_COUNT <= MAX_EVENT_BATCH {
            previous_count = events.len();
            events.extend(self.0.iter_mut().filter_map(|queue| queue.try_recv().ok()));
        }
        for peer in events.iter().filter_map(get_changed_peer) {
            if let Entry::Occupied(mut count) = self.1.lock().entry(peer) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::{
        AuthorityIndex, ConsensusChannel, ConsensusMessage, DataRequest, Lease, Stripe, SyncMessage,
    };

    use super::*;

    #[tokio::test]
    async fn no_class_waits_behind_the_backlog_of_another() {
        let channel = ConsensusChannel::Vote { view: 1 };
        let messages = [
            Message::Probe { nonce: 1 },
            Message::Consensus(ConsensusMessage { epoch: 0, channel, payload: Default::default() }),
            Message::Sync(SyncMessage::Unsubscribe(Stripe::FIRST)),
            Message::Sync(SyncMessage::Request(DataRequest::SnapshotOffer)),
        ];
        for last in &messages {
            let (sender, mut receiver) = create_event_queues();
            let backlog = messages.iter().filter(|message| *message != last).cycle().take(3_000);
            for message in backlog.chain([last]).cloned() {
                sender.send_event(create_received_event(AuthorityIndex(0).into(), message));
            }
            let mut events = Vec::new();
            receiver.receive_batch(&mut events).await;
            let is_last = |event: &NetworkEvent| matches!(event, NetworkEvent::Received(envelope) if envelope.message == *last);
            assert!(events.len() <= MAX_EVENT_BATCH && events.iter().any(is_last), "{last:?}");
        }
    }

    fn create_received_event(sender: NodeId, message: Message) -> NetworkEvent {
        NetworkEvent::Received(Envelope {
            sender,
            message,
            byte_count: 0,
            link_byte_count: 0,
            lease: Lease::default(),
        })
    }

    #[tokio::test]
    async fn probe_waits_only_for_a_connection_event_of_its_own_sender() {
        let [peer, other] = [0, 1].map(|index| NodeId::from(AuthorityIndex(index)));
        let reply =
            Message::ProbeReply { nonce: 1, height: Default::default(), direct_interval_ms: 0 };
        let (sender, mut receiver) = create_event_queues();
        for probe in [Message::Probe { nonce: 1 }, reply] {
            for is_reconnected in [true, false] {
                for _ in 0..3 {
                    let message = Message::Sync(SyncMessage::Poll { follow: false });
                    sender.send_event(create_received_event(other, message));
                }
                let connected_peer = if is_reconnected { peer } else { other };
                sender.send_event(NetworkEvent::Connected {
                    peer: connected_peer,
                    lane: Lane::Control,
                });
                sender.send_event(create_received_event(peer, probe.clone()));
                let mut events = Vec::new();
                receiver.receive_batch(&mut events).await;
                let is_probe_last = matches!(
                    &events[..],
                    [_, _, _, _, NetworkEvent::Received(envelope)] if envelope.message == probe
                );
                assert_eq!(is_probe_last, is_reconnected, "{events:?}");
            }
        }
    }
}

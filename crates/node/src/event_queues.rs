//! A task's network events, in one queue per lane and one for probes, so that no backlog delays
//! another class. Leases bound the queues.

use std::{future::poll_fn, task::Poll};

use quorumsync_types::{Envelope, Lane, Message, NetworkEvent};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::task::MAX_EVENT_BATCH;

const PROBE_QUEUE: usize = Lane::ALL.len();
const QUEUE_COUNT: usize = PROBE_QUEUE + 1;

pub struct EventSender(Vec<UnboundedSender<NetworkEvent>>);
pub struct EventReceiver(Vec<UnboundedReceiver<NetworkEvent>>);

pub fn create_event_queues() -> (EventSender, EventReceiver) {
    let (senders, receivers) = (0..QUEUE_COUNT).map(|_| unbounded_channel()).unzip();
    (EventSender(senders), EventReceiver(receivers))
}

impl EventSender {
    /// Tells whether the task has stopped, or this role lacks it.
    pub fn is_closed(&self) -> bool {
        self.0[0].is_closed()
    }

    /// Drops `event` if the task has stopped, or if this role lacks it.
    pub fn send_event(&self, event: NetworkEvent) {
        let index = match &event {
            NetworkEvent::Received(Envelope {
                message: Message::Probe { .. } | Message::ProbeReply { .. },
                ..
            }) => PROBE_QUEUE,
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
    }
}

#[cfg(test)]
mod tests {
    use quorumsync_types::{
        AuthorityIndex, ConsensusChannel, ConsensusMessage, DataRequest, Lease, SyncMessage,
    };

    use super::*;

    #[tokio::test]
    async fn no_class_waits_behind_the_backlog_of_another() {
        let channel = ConsensusChannel::Vote { view: 1 };
        let messages = [
            Message::Probe { nonce: 1 },
            Message::Consensus(ConsensusMessage { epoch: 0, channel, payload: Default::default() }),
            Message::Sync(SyncMessage::Unsubscribe),
            Message::Sync(SyncMessage::Request(DataRequest::SnapshotOffer)),
        ];
        for last in &messages {
            let (sender, mut receiver) = create_event_queues();
            let backlog = messages.iter().filter(|message| *message != last).cycle().take(3_000);
            for message in backlog.chain([last]).cloned() {
                let envelope = Envelope {
                    sender: AuthorityIndex(0).into(),
                    message,
                    byte_count: 0,
                    lease: Lease::default(),
                };
                sender.send_event(NetworkEvent::Received(envelope));
            }
            let mut events = Vec::new();
            receiver.receive_batch(&mut events).await;
            let is_last = |event: &NetworkEvent| matches!(event, NetworkEvent::Received(envelope) if envelope.message == *last);
            assert!(events.len() <= MAX_EVENT_BATCH && events.iter().any(is_last), "{last:?}");
        }
    }
}

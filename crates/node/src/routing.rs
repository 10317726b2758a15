//! Which task handles which network event.

use std::sync::Arc;

use quorumsync_transport::Inbound;
use quorumsync_types::{FreshnessMessage, Lease, Message, NetworkEvent};

use crate::event_queues::EventSender;

/// What each task receives of one network event.
pub struct RoutedEvent {
    pub sync: Option<NetworkEvent>,
    /// A mirror has no use for this part.
    pub authority: Option<NetworkEvent>,
}

/// Gives a message to the task of its protocol, and a connection event to both.
pub fn route_event(event: NetworkEvent) -> RoutedEvent {
    let (sync, authority) = match event {
        NetworkEvent::Connected { peer, lane } => {
            (Some(NetworkEvent::Connected { peer, lane }), Some(event))
        }
        NetworkEvent::Disconnected { peer, lane } => {
            (Some(NetworkEvent::Disconnected { peer, lane }), Some(event))
        }
        NetworkEvent::Receiving { peer, lane, byte_count, elapsed, lease } => {
            let shared_lease = Arc::new(lease);
            let create_event = || {
                let lease = Lease::new(shared_lease.clone());
                NetworkEvent::Receiving { peer, lane, byte_count, elapsed, lease }
            };
            (Some(create_event()), peer.is_authority().then(create_event))
        }
        NetworkEvent::Received(ref envelope) => match envelope.message {
            Message::Sync(_)
            | Message::ProbeReply { .. }
            | Message::Freshness(FreshnessMessage::Reply(_)) => (Some(event), None),
            Message::Consensus(_)
            | Message::Authority(_)
            | Message::Probe { .. }
            | Message::Freshness(_) => (None, Some(event)),
        },
    };
    RoutedEvent { sync, authority }
}

/// Passes events to the tasks. Leases bound the channels.
pub(crate) struct EventRouter {
    pub sync: EventSender,
    pub authority: EventSender,
}

impl Inbound for EventRouter {
    fn deliver(&self, event: NetworkEvent) {
        // A mirror has only the sync task, whose rate limit must see every message.
        if self.authority.is_closed() {
            return self.sync.send_event(event);
        }
        let routed = route_event(event);
        if let Some(event) = routed.sync {
            self.sync.send_event(event);
        }
        if let Some(event) = routed.authority {
            self.authority.send_event(event);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use quorumsync_types::{AuthorityIndex, Envelope, Lane, MirrorId};

    use super::*;
    use crate::event_queues::create_event_queues;

    #[test]
    fn probe_to_a_mirror_reaches_the_rate_limit_of_its_sync_task() {
        let (sync, mut receiver) = create_event_queues();
        let router = EventRouter { sync, authority: create_event_queues().0 };
        router.deliver(NetworkEvent::Received(Envelope {
            sender: MirrorId(1).into(),
            message: Message::Probe { nonce: 1 },
            byte_count: 9,
            link_byte_count: 9,
            lease: Lease::default(),
        }));
        let mut events = Vec::new();
        receiver.receive_batch(&mut events).now_or_never();
        assert_eq!(events.len(), 1);
    }

    #[test]
    fn arrival_report_reaches_both_tasks_under_one_lease() {
        let guard = Arc::new(());
        let routed = route_event(NetworkEvent::Receiving {
            peer: AuthorityIndex(1).into(),
            lane: Lane::Bulk,
            byte_count: 1,
            elapsed: std::time::Duration::ZERO,
            lease: Lease::new(guard.clone()),
        });
        drop(routed.sync.unwrap());
        assert_eq!(Arc::strong_count(&guard), 2);
        drop(routed.authority.unwrap());
        assert_eq!(Arc::strong_count(&guard), 1);
    }
}

//! Which task handles which network event.

use quorumsync_transport::Inbound;
use quorumsync_types::{Message, NetworkEvent};

use crate::event_queues::EventSender;

/// What each task receives of one network event.
pub struct RoutedEvent {
    pub sync: Option<NetworkEvent>,
    /// A mirror drops this part.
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
        NetworkEvent::Received(ref envelope) => match envelope.message {
            Message::Sync(_) | Message::ProbeReply { .. } => (Some(event), None),
            Message::Consensus(_) | Message::Authority(_) | Message::Probe { .. } => {
                (None, Some(event))
            }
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
        let routed = route_event(event);
        if let Some(event) = routed.sync {
            self.sync.send_event(event);
        }
        if let Some(event) = routed.authority {
            self.authority.send_event(event);
        }
    }
}

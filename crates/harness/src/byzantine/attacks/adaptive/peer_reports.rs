//! What honest peers say that they hold.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumsync_types::{Holdings, Message, NodeId, PollReply, SyncMessage};

use crate::byzantine::context::Context;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A peer that has not reported for this long counts as down.
const MAX_REPORT_AGE: Duration = Duration::from_secs(3);

pub struct PeerReport {
    pub received_at: Duration,
    /// Without `new_chunks`.
    pub holdings: Holdings,
}

#[derive(Default)]
pub struct PeerReports {
    reports: BTreeMap<NodeId, PeerReport>,
    next_poll_at: Duration,
}

impl PeerReports {
    pub fn observe_message(&mut self, context: &Context, sender: NodeId, message: &Message) {
        if let Message::Sync(
            SyncMessage::Holdings(holdings) | SyncMessage::PollReply(PollReply { holdings, .. }),
        ) = message
            && context.is_honest(sender)
        {
            let holdings = Holdings {
                new_chunks: Vec::new(),
                feed_offer: holdings.feed_offer.clone(),
                ..*holdings
            };
            self.reports
                .insert(sender, PeerReport { received_at: context.now.monotonic, holdings });
        }
    }

    /// Follows the honest peers that do not report by themselves, and forgets those that are down.
    pub fn poll_peers(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        self.reports.retain(|_, report| now < report.received_at + MAX_REPORT_AGE);
        if now < self.next_poll_at {
            return;
        }
        self.next_poll_at = now + POLL_INTERVAL;
        let is_due = |peer: &NodeId| {
            self.reports.get(peer).is_none_or(|report| now >= report.received_at + POLL_INTERVAL)
        };
        let recipients = context.honest_peers.iter().copied().filter(is_due).collect();
        context.inject_message(recipients, Message::Sync(SyncMessage::Poll { follow: true }));
    }

    pub fn get_holdings(&self, peer: NodeId) -> Option<&Holdings> {
        self.reports.get(&peer).map(|report| &report.holdings)
    }

    pub fn list_reports(&self) -> impl Iterator<Item = (NodeId, &PeerReport)> {
        self.reports.iter().map(|(&peer, report)| (peer, report))
    }
}

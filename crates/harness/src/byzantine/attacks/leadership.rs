//! `delay_proposals`, `censor_updates` and `empty_proposals`: leaders that propose and still do harm.

use std::time::Duration;

use quorumsync_authority::{INCLUSION_GRACE_PERIOD, OVERDUE_AGE};
use quorumsync_types::{AuthorityMessage, Message, NodeId, Round};

use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

/// With the leader's own pacing, this is about the deadline of a view across zones.
const PROPOSAL_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct DelayedProposals {
    /// The round of the node's latest proposal.
    own_round: Round,
}

impl Attack for DelayedProposals {
    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        context.proposal_delay = PROPOSAL_DELAY;
        match &outgoing.message {
            // A cut for one recipient answers a pull.
            Message::Authority(AuthorityMessage::Cut(cut)) if outgoing.recipients.len() > 1 => {
                self.own_round = cut.get_round();
            }
            Message::Consensus(vote) if vote.get_vote_round() == Some(self.own_round) => {}
            _ => return Some(outgoing),
        }
        context.count_actions(ActionKind::DelayedMessages, 1);
        Some(outgoing.with_delay(PROPOSAL_DELAY))
    }
}

/// Keeps acknowledgements from the node, whose cuts then lack commitments and have old timestamps.
pub enum Censorship {
    /// The node proposes each commitment just before voters would require it, and omits complaints.
    UntilOverdue,
    /// The node proposes empty cuts, and complains that the honest leaders are down.
    Permanent,
}

impl Attack for Censorship {
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        _sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        let Message::Authority(message) = message else { return Some(Duration::ZERO) };
        let delay = match (self, message) {
            (Self::UntilOverdue, AuthorityMessage::Have(_)) => {
                Some(OVERDUE_AGE + INCLUSION_GRACE_PERIOD - context.proposal_delay)
            }
            (Self::Permanent, AuthorityMessage::Have(have)) if !have.digests.is_empty() => None,
            (Self::UntilOverdue, AuthorityMessage::Complaint(_))
            | (_, AuthorityMessage::Overdue(_)) => None,
            _ => return Some(Duration::ZERO),
        };
        let kind = delay.map_or(ActionKind::DroppedMessages, |_| ActionKind::DelayedMessages);
        context.count_actions(kind, 1);
        delay
    }
}

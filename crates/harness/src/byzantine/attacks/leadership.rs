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

/// Delays acknowledgements to the node, which then proposes each commitment just before voters
/// would require it, with old timestamps. It also omits all complaints.
pub struct CensoredUpdates;

impl Attack for CensoredUpdates {
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        _sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        match message {
            Message::Authority(AuthorityMessage::Have(_)) => {
                context.count_actions(ActionKind::DelayedMessages, 1);
                Some(OVERDUE_AGE + INCLUSION_GRACE_PERIOD - context.proposal_delay)
            }
            Message::Authority(AuthorityMessage::Overdue(_) | AuthorityMessage::Complaint(_)) => {
                context.count_actions(ActionKind::DroppedMessages, 1);
                None
            }
            _ => Some(Duration::ZERO),
        }
    }
}

/// Keeps acknowledgements from the node. It then proposes empty cuts with old timestamps,
/// and complains that the honest leaders are down.
pub struct EmptyProposals;

impl Attack for EmptyProposals {
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        _sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        if matches!(message, Message::Authority(AuthorityMessage::Have(have)) if !have.digests.is_empty())
            || matches!(message, Message::Authority(AuthorityMessage::Overdue(_)))
        {
            context.count_actions(ActionKind::DroppedMessages, 1);
            return None;
        }
        Some(Duration::ZERO)
    }
}

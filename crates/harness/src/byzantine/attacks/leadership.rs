//! `delay_proposals` and `censor_updates`: leaders that do harm although their views succeed.

use std::time::Duration;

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

/// Keeps acknowledgements from the node. It then proposes valid, empty cuts with old timestamps,
/// and complains that the honest leaders are down.
pub struct CensoredUpdates;

impl Attack for CensoredUpdates {
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        _sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        if matches!(message, Message::Authority(AuthorityMessage::Have(have)) if !have.digests.is_empty())
        {
            context.count_actions(ActionKind::DroppedMessages, 1);
            return None;
        }
        Some(Duration::ZERO)
    }
}

//! `delay_proposals`, `censor_updates`, `evade_complaints` and `empty_proposals`: leaders that propose and still do harm.

use std::time::Duration;

use quorumsync_authority::{INCLUSION_GRACE_PERIOD, OMISSION_AGE};
use quorumsync_types::{AuthorityMessage, Message, NodeId, Round};

use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

/// The time from a report to the arrival of a proposal that holds its commitment, across zones.
const PULL_AND_PROPOSAL_TIME: Duration = Duration::from_millis(150);

pub struct DelayedProposals {
    delay: Duration,
    /// The round of the node's latest proposal.
    own_round: Round,
}

impl DelayedProposals {
    /// With the leader's own pacing, this is about the deadline of a view across zones.
    pub fn until_deadline() -> Self {
        Self { delay: Duration::from_millis(300), own_round: Round::default() }
    }

    /// Fits one more proposal into the grace period. With a longer delay, the omissions end sooner.
    pub fn without_complaints() -> Self {
        Self { delay: Duration::from_millis(40), own_round: Round::default() }
    }
}

impl Attack for DelayedProposals {
    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        context.proposal_delay = self.delay;
        match &outgoing.message {
            // A cut for one recipient answers a pull.
            Message::Authority(AuthorityMessage::Cut(cut)) if outgoing.recipients.len() > 1 => {
                self.own_round = cut.get_round();
            }
            Message::Consensus(vote) if vote.get_vote_round() == Some(self.own_round) => {}
            _ => return Some(outgoing),
        }
        context.count_actions(ActionKind::DelayedMessages, 1);
        Some(outgoing.with_delay(self.delay))
    }
}

/// Keeps acknowledgements from the node, whose cuts then lack commitments and have old timestamps.
pub enum Censorship {
    /// The node proposes each commitment just before voters would require it, and omits complaints.
    UntilOverdue,
    /// The same for too few streams to make a majority complain. The node gets their commitments only by pulls.
    Minority,
    /// The node proposes empty cuts, and complains that the honest leaders are down.
    Permanent,
}

impl Attack for Censorship {
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        let Message::Authority(message) = message else { return Some(Duration::ZERO) };
        let delay = match (self, message) {
            (Self::UntilOverdue, AuthorityMessage::Have(_)) => {
                Some(OMISSION_AGE + INCLUSION_GRACE_PERIOD - context.proposal_delay)
            }
            (Self::Minority, AuthorityMessage::Commitment(_))
                if is_in_minority(context, sender) =>
            {
                None
            }
            (Self::Minority, AuthorityMessage::Overdue(_)) => Some(
                INCLUSION_GRACE_PERIOD
                    .saturating_sub(PULL_AND_PROPOSAL_TIME + context.proposal_delay),
            ),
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

fn is_in_minority(context: &Context, owner: NodeId) -> bool {
    let max_count = context.ledger.eras.get_committee().majority() - 1;
    context.honest_authorities.iter().take(max_count).any(|&victim| victim == owner)
}

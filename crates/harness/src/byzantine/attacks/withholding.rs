//! `withhold_proposals`, `delay_notarizations` and `selective_send`.

use std::ops::Range;
use std::time::Duration;

use quorumsync_ordering::{VoteBody, decode_vote};
use quorumsync_types::{
    AuthorityMessage, ConsensusChannel, ConsensusMessage, Message, NodeId, Round, SyncMessage,
};
use rand::prelude::*;

use super::forgery::create_vote;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

/// Mostly within the leader timeout, so that peers wait for the cut until a longer timeout.
const PROPOSAL_DELAYS: Range<Duration> = Duration::ZERO..Duration::from_millis(400);

/// The first byte of a notarization in the encoding of the consensus engine.
const NOTARIZATION_TAG: u8 = 0;

/// How long `selective_send` keeps its victims.
const VICTIM_PERIOD_S: f64 = 5.0;

/// Consensus skips a leader that has not voted lately, or that gives up its own view. So this node
/// votes to nullify each view of another leader, and in its own proposes a cut that it never sends.
#[derive(Default)]
pub struct WithheldProposals {
    /// The round of the node's latest proposal.
    own_round: Round,
}

impl WithheldProposals {
    fn filter_vote(
        &self,
        context: &mut Context,
        outgoing: &Outgoing,
        vote: VoteBody,
    ) -> Option<Outgoing> {
        match vote {
            VoteBody::Notarize(proposal) if proposal.round == self.own_round => {
                context.count_actions(ActionKind::WithheldProposals, 1);
                Some(outgoing.with_delay(context.rng.random_range(PROPOSAL_DELAYS)))
            }
            VoteBody::Notarize(proposal) => {
                context.count_actions(ActionKind::WithheldVotes, 1);
                Some(
                    outgoing.with_message(create_vote(context, VoteBody::Nullify(proposal.round))?),
                )
            }
            VoteBody::Nullify(_) | VoteBody::Finalize(_) => {
                context.count_actions(ActionKind::WithheldVotes, 1);
                None
            }
        }
    }
}

impl Attack for WithheldProposals {
    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        match &outgoing.message {
            Message::Authority(AuthorityMessage::Cut(cut)) => {
                // A cut for one recipient answers a pull.
                if outgoing.recipients.len() > 1 {
                    self.own_round = Round { epoch: cut.epoch, view: cut.view };
                }
                None
            }
            Message::Authority(AuthorityMessage::CheckpointVote(_)) => {
                context.count_actions(ActionKind::WithheldVotes, 1);
                None
            }
            Message::Consensus(message) if let Some(vote) = decode_vote(message) => {
                self.filter_vote(context, &outgoing, vote)
            }
            _ => Some(outgoing),
        }
    }
}

/// A colluder's proposal goes to too few honest voters for a quorum, and colluders vote only among
/// themselves. They reveal the notarization when honest voters time out, so the view is neither
/// skipped nor finalized.
#[derive(Default)]
pub struct DelayedNotarizations {
    /// The round of the node's latest proposal.
    own_round: Round,
    /// The round of the node's latest vote to notarize.
    voted_round: Round,
    withheld: Option<(Round, ConsensusMessage)>,
    revealed: Option<ConsensusMessage>,
}

impl Attack for DelayedNotarizations {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        if let Message::Consensus(message) = message
            && context.is_honest(sender)
            && let Some(VoteBody::Nullify(round)) = decode_vote(message)
            && let Some((_, notarization)) = self.withheld.take_if(|(held, _)| *held == round)
        {
            context.count_actions(ActionKind::DelayedMessages, 1);
            let recipients = context.honest_authorities.clone();
            context.inject_message(recipients, Message::Consensus(notarization.clone()));
            self.revealed = Some(notarization);
        }
    }

    /// A node that finalized cuts in private would stop voting for lack of their certificates.
    fn intercept_inbound(
        &mut self,
        _context: &mut Context,
        _sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        let is_finalize = matches!(message, Message::Consensus(vote) if matches!(decode_vote(vote), Some(VoteBody::Finalize(_))));
        (!is_finalize).then_some(Duration::ZERO)
    }

    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        match &outgoing.message {
            // A cut for one recipient answers a pull.
            Message::Authority(AuthorityMessage::Cut(cut)) if outgoing.recipients.len() > 1 => {
                self.own_round = cut.get_round();
                return Some(outgoing);
            }
            Message::Consensus(message) if self.revealed.as_ref() != Some(message) => {
                if let Some(VoteBody::Notarize(proposal)) = decode_vote(message) {
                    self.voted_round = proposal.round;
                    if proposal.round == self.own_round {
                        let [_, sent] =
                            outgoing.split_recipients(|node| context.is_victim(node, 0));
                        return Some(sent);
                    }
                } else if message.channel == ConsensusChannel::Certificate
                    && message.payload.first() == Some(&NOTARIZATION_TAG)
                {
                    self.withheld = Some((self.voted_round, message.clone()));
                }
            }
            Message::Authority(AuthorityMessage::Finalization(_)) => {}
            _ => return Some(outgoing),
        }
        let [dropped, sent] = outgoing.split_recipients(|node| context.is_honest(node));
        context.count_actions(ActionKind::DroppedMessages, dropped.recipients.len());
        (!sent.recipients.is_empty()).then_some(sent)
    }
}

/// Leaves out as many honest peers as a quorum can do without. The node's commitments and
/// proposals are then ordered, and the victims must pull them while a vote waits.
pub struct SelectiveSend;

impl Attack for SelectiveSend {
    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        use SyncMessage::{Chunk, Feed, Frames, Refusal, Sketch, Updates, Window};
        let is_selective = matches!(
            outgoing.message,
            Message::Consensus(_)
                | Message::Authority(_)
                | Message::ProbeReply { .. }
                | Message::Sync(
                    Chunk(_)
                        | Feed(_)
                        | Frames { .. }
                        | Refusal(_)
                        | Sketch { .. }
                        | Updates(_)
                        | Window(_)
                )
        );
        if !is_selective {
            return Some(outgoing);
        }
        let position = context.get_period_index(VICTIM_PERIOD_S);
        let [dropped, sent] = outgoing.split_recipients(|node| context.is_victim(node, position));
        context.count_actions(ActionKind::DroppedMessages, dropped.recipients.len());
        (!sent.recipients.is_empty()).then_some(sent)
    }
}

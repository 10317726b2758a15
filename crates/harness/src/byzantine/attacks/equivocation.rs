//! `equivocate`: two signed versions of each commitment, proposal, vote and checkpoint.
//!
//! All colluders give the same second version to the same half of the honest authorities. That
//! half and the colluders are one vote short of a quorum.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use quorumsync_ordering::{VoteBody, decode_vote};
use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, CheckpointVote, Commitment, Cut, CutDigest, FenceNonce,
    MIN_UPDATE_BYTES, Message, NodeId, PullTarget,
};

use super::forgery::{create_commitment, create_transfer, create_vote};
use super::invalid_proposals::pop_entry;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

const MAX_FORKED_CUTS: usize = 64;

#[derive(Default)]
pub struct Equivocation {
    /// The second versions of the cuts that Byzantine authorities sent last.
    forked_cuts: VecDeque<ForkedCut>,
}

struct ForkedCut {
    original_digest: CutDigest,
    digest: CutDigest,
    cut: Arc<Cut>,
}

/// The second version of a message.
struct Fork {
    kind: ActionKind,
    /// Selects the victims.
    position: u64,
    message: Message,
}

impl Equivocation {
    fn find_fork(&self, original_digest: CutDigest) -> Option<&ForkedCut> {
        self.forked_cuts.iter().find(|fork| fork.original_digest == original_digest)
    }

    fn fork_proposal(&self, cut: &Cut) -> Option<Fork> {
        let forked = self.find_fork(cut.compute_digest())?.cut.clone();
        let message = Message::Authority(AuthorityMessage::Cut(forked));
        Some(Fork { kind: ActionKind::ForkedProposals, position: cut.view, message })
    }

    /// Supports a colluder's second cut, and opposes an honest leader's only one.
    fn fork_vote(&self, context: &Context, mut vote: VoteBody) -> Option<Fork> {
        let (VoteBody::Notarize(proposal) | VoteBody::Finalize(proposal)) = &mut vote else {
            return None;
        };
        let round = proposal.round;
        match self.find_fork(proposal.digest) {
            Some(fork) => proposal.digest = fork.digest,
            None => vote = VoteBody::Nullify(round),
        }
        let message = create_vote(context, vote)?;
        Some(Fork { kind: ActionKind::ForkedVotes, position: round.view, message })
    }
}

impl Attack for Equivocation {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        if let (Message::Authority(AuthorityMessage::Cut(cut)), NodeId::Authority(leader)) =
            (message, sender)
            && !context.is_honest(sender)
            && let original_digest = cut.compute_digest()
            && self.find_fork(original_digest).is_none()
        {
            let cut = Arc::new(fork_cut(context, leader, Cut::clone(cut)));
            self.forked_cuts.push_front(ForkedCut {
                original_digest,
                digest: cut.compute_digest(),
                cut,
            });
            self.forked_cuts.truncate(MAX_FORKED_CUTS);
        }
    }

    /// Answers pulls of the second cuts, which the node itself does not know.
    fn intercept_inbound(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        if let Message::Authority(AuthorityMessage::Pull(PullTarget::Cut(digest))) = message
            && let Some(fork) = self.forked_cuts.iter().find(|fork| fork.digest == *digest)
        {
            let reply = Message::Authority(AuthorityMessage::Cut(fork.cut.clone()));
            context.inject_message(vec![sender], reply);
        }
        Some(Duration::ZERO)
    }

    fn forge_outbound(
        &mut self,
        context: &mut Context,
        outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        let Fork { kind, position, message } = match &outgoing.message {
            Message::Consensus(message) => self.fork_vote(context, decode_vote(message)?)?,
            Message::Authority(AuthorityMessage::Cut(cut)) => self.fork_proposal(cut)?,
            Message::Authority(AuthorityMessage::Commitment(batch)) => {
                fork_commitment(context, &batch.commitment.body)?
            }
            Message::Authority(AuthorityMessage::CheckpointVote(vote))
                if context.node == vote.signer.into() =>
            {
                fork_checkpoint(context, vote.signer, vote.body)
            }
            _ => return None,
        };
        let [victims, others] = outgoing.split_recipients(|node| context.is_victim(node, position));
        context.count_actions(kind, victims.recipients.len());
        // Authorities relay dissenting checkpoint votes. They compare two commitments only if
        // one of them is ordered.
        let is_provable_offence =
            kind == ActionKind::ForkedCheckpoints && !others.recipients.is_empty();
        Some(vec![Outgoing { message, is_provable_offence, ..victims }, others])
    }
}

/// A valid cut for the same view that orders nothing. A fence makes it differ from an empty `cut`.
fn fork_cut(context: &Context, leader: AuthorityIndex, mut cut: Cut) -> Cut {
    while pop_entry(&mut cut).is_some() {}
    cut.fences = vec![context.ledger.sign_as_authority(leader, FenceNonce(cut.view.into()))];
    cut
}

fn fork_commitment(context: &mut Context, commitment: &Commitment) -> Option<Fork> {
    let Commitment { incarnation, sequence, .. } = *commitment;
    let bodies = vec![create_transfer(context, MIN_UPDATE_BYTES)];
    let message = create_commitment(context, (incarnation, sequence), bodies)?;
    Some(Fork { kind: ActionKind::ForkedCommitments, position: sequence, message })
}

fn fork_checkpoint(context: &Context, signer: AuthorityIndex, mut vote: CheckpointVote) -> Fork {
    vote.digest.0.reverse();
    let message = AuthorityMessage::CheckpointVote(context.ledger.sign_as_authority(signer, vote));
    Fork {
        kind: ActionKind::ForkedCheckpoints,
        position: vote.number.0,
        message: Message::Authority(message),
    }
}

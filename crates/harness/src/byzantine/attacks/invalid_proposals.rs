//! A flooding authority also uses its turns as leader to get around its stream's limits.

use std::sync::Arc;

use quorumsync_ordering::{VoteBody, decode_vote};
use quorumsync_types::{AuthorityMessage, Cut, CutDigest, CutEntry, Message, NodeId};
use rand::prelude::*;

use super::forgery::create_vote;
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

const TIMESTAMP_ADVANCE_MS: u64 = 10_000;

#[derive(Default)]
pub struct InvalidProposals {
    /// The digest of the last cut from another authority, and one of its entries.
    parent_entry: Option<(CutDigest, CutEntry)>,
    /// The digest of the node's last replaced proposal, and its replacement.
    replacement: Option<(CutDigest, Arc<Cut>)>,
}

impl InvalidProposals {
    /// Breaks exactly one rule. `None` if `cut` offers no occasion to break the drawn one.
    fn break_rule(&self, context: &mut Context, mut cut: Cut) -> Option<Cut> {
        match context.rng.random_range(0..6) {
            0 => {
                cut.allowances.get_mut(context.node.as_authority()?.as_usize())?.update_count +=
                    1000
            }
            1 => cut.timestamp_ms += TIMESTAMP_ADVANCE_MS,
            2 => {
                let (_, entry) =
                    self.parent_entry.filter(|(digest, _)| *digest == cut.parent_digest)?;
                push_entry(&mut cut, entry)?;
            }
            3 => {
                let entry = *cut.entries.last()?;
                push_entry(&mut cut, entry)?;
            }
            4 => {
                let entry = pop_entry(&mut cut)?;
                push_entry(&mut cut, CutEntry { update_count: 1, byte_count: 1, ..entry })?;
            }
            _ => {
                let entry = pop_entry(&mut cut)?;
                let mut owners =
                    context.honest_authorities.iter().filter_map(|node| node.as_authority());
                let owner = owners.find(|&owner| owner != entry.owner)?;
                push_entry(&mut cut, CutEntry { owner, ..entry })?;
            }
        }
        Some(cut)
    }

    fn find_replacement(&self, digest: CutDigest) -> Option<&Arc<Cut>> {
        self.replacement.as_ref().filter(|(original, _)| *original == digest).map(|(_, cut)| cut)
    }
}

/// Charges `entry` to its owner's allowance, unless that is too small.
fn push_entry(cut: &mut Cut, entry: CutEntry) -> Option<()> {
    let allowance = cut.allowances.get_mut(entry.owner.as_usize())?;
    allowance.update_count = allowance.update_count.checked_sub(entry.update_count.into())?;
    allowance.byte_count = allowance.byte_count.checked_sub(entry.byte_count.into())?;
    cut.entries.push(entry);
    Some(())
}

/// Removes the last entry, and refunds its owner.
pub fn pop_entry(cut: &mut Cut) -> Option<CutEntry> {
    let entry = cut.entries.pop()?;
    let allowance = cut.allowances.get_mut(entry.owner.as_usize())?;
    allowance.update_count += u64::from(entry.update_count);
    allowance.byte_count += u64::from(entry.byte_count);
    Some(entry)
}

impl Attack for InvalidProposals {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        if let Message::Authority(AuthorityMessage::Cut(cut)) = message
            && sender != context.node
        {
            self.parent_entry = cut.entries.last().map(|&entry| (cut.compute_digest(), entry));
        }
    }

    fn forge_outbound(
        &mut self,
        context: &mut Context,
        outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        let message = match &outgoing.message {
            Message::Authority(AuthorityMessage::Cut(cut)) if outgoing.recipients.len() > 1 => {
                let invalid = Arc::new(self.break_rule(context, Cut::clone(cut))?);
                self.replacement = Some((cut.compute_digest(), invalid.clone()));
                context.count_actions(ActionKind::InvalidProposals, 1);
                Message::Authority(AuthorityMessage::Cut(invalid))
            }
            Message::Consensus(message)
                if let Some(VoteBody::Notarize(mut proposal)) = decode_vote(message) =>
            {
                proposal.digest = self.find_replacement(proposal.digest)?.compute_digest();
                create_vote(context, VoteBody::Notarize(proposal))?
            }
            _ => return None,
        };
        Some(vec![outgoing.with_message(message)])
    }
}

//! Statements that a proof exists, of which f + 1 exclude a member from leading for good.
//!
//! A cut holds these instead of the proof, which can be as large as a chunk.

use std::collections::BTreeMap;

use quorumsync_types::{Accusation, AuthorityIndex, AuthorityMessage, Cut, NodeId, Signed};

use super::{context::Context, replica::Replica};
use crate::leaders::can_exclude;

#[derive(Default)]
pub(super) struct Accusations {
    /// The authorities against which this node holds a proof.
    offenders: Vec<AuthorityIndex>,
    /// The verified statements by offender and signer. Both are members.
    statements: BTreeMap<AuthorityIndex, BTreeMap<AuthorityIndex, Signed<Accusation>>>,
}

impl Accusations {
    pub fn set_offenders(&mut self, offenders: &[NodeId]) {
        self.offenders = offenders.iter().filter_map(|node| node.as_authority()).collect();
    }

    pub fn broadcast_accusations(&mut self, context: &mut Context, replica: &Replica) {
        let penalties = &replica.chain.get_head().penalties;
        for &offender in &self.offenders {
            if context.is_peer(offender) && can_exclude(&context.committee, penalties, offender) {
                let statement = context.sign(Accusation { offender });
                self.statements.entry(offender).or_default().insert(context.index, statement);
                context.broadcast_message(AuthorityMessage::Accusation(statement));
            }
        }
    }

    pub fn receive_accusation(
        &mut self,
        context: &Context,
        sender: AuthorityIndex,
        statement: Signed<Accusation>,
    ) {
        let offender = statement.body.offender;
        if statement.signer == sender && context.committee.contains(offender) {
            let statements = self.statements.entry(offender).or_default();
            if !statements.contains_key(&sender) && statement.verify(&context.committee).is_ok() {
                statements.insert(sender, statement);
            }
        }
    }

    /// Returns the statements that exclude one more member in the child of `parent`, or none.
    pub fn select_statements(&self, context: &Context, parent: &Cut) -> Vec<Signed<Accusation>> {
        let required_count = context.committee.max_faulty() + 1;
        let sufficient = self.statements.iter().find(|&(&offender, statements)| {
            statements.len() >= required_count
                && can_exclude(&context.committee, &parent.penalties, offender)
        });
        let statements = sufficient.into_iter().flat_map(|(_, statements)| statements.values());
        statements.take(required_count).copied().collect()
    }
}

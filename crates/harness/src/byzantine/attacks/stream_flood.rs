//! `replay_commitments` and `flood_updates`: the node's stream is always full.

use std::collections::VecDeque;

use bytes::Bytes;
use quorumsync_authority::Limits;
use quorumsync_types::{AuthorityMessage, MAX_UPDATE_BYTES, MIN_UPDATE_BYTES, Message, NodeId};
use rand::prelude::*;

use super::forgery::{create_commitment, create_transfer};
use crate::byzantine::ActionKind;
use crate::byzantine::attack::Attack;
use crate::byzantine::context::Context;

const MAX_REMEMBERED_UPDATES: usize = 32_768;

/// Half of one injection at the fair rate, so that busy clients cannot displace the whole flood.
const MAX_DEBT_S: f64 = 0.05;

/// Spends what the node's own commitments leave of the flood's rate.
#[derive(Default)]
struct StreamFiller {
    /// In seconds of the stream's rate. Negative after the node has sent more than the flood's rate.
    budget_s: f64,
}

impl StreamFiller {
    /// The stream has a rate in updates and one in bytes, and the scarcer one decides.
    fn charge_budget(&mut self, context: &Context, update_count: usize, byte_count: usize) {
        let parameters = &context.ledger.genesis.parameters;
        self.budget_s -= (update_count as f64 / parameters.stream_rate as f64)
            .max(byte_count as f64 / parameters.stream_byte_rate as f64);
    }

    fn charge_own_commitment(&mut self, context: &Context, sender: NodeId, message: &Message) {
        if let Message::Authority(AuthorityMessage::Commitment(batch)) = message
            && sender == context.node
            && self.budget_s > -MAX_DEBT_S
        {
            self.charge_budget(
                context,
                batch.bodies.len(),
                batch.commitment.body.byte_count as usize,
            );
            self.budget_s = self.budget_s.max(-MAX_DEBT_S);
        }
    }

    fn fill_stream(
        &mut self,
        context: &mut Context,
        budget_s: f64,
        mut draw_update: impl FnMut(&mut Context) -> Bytes,
    ) {
        let limits = Limits::new(&context.ledger.genesis);
        let (mut bodies, mut byte_count) = (Vec::new(), 0);
        self.budget_s += budget_s;
        while self.budget_s > 0.0 {
            let body = draw_update(context);
            self.charge_budget(context, 1, body.len());
            if bodies.len() as u64 == limits.max_commitment_updates
                || byte_count + body.len() as u64 > limits.max_commitment_bytes
            {
                broadcast_commitment(context, std::mem::take(&mut bodies));
                byte_count = 0;
            }
            byte_count += body.len() as u64;
            bodies.push(body);
        }
        broadcast_commitment(context, bodies);
    }
}

fn broadcast_commitment(context: &mut Context, bodies: Vec<Bytes>) {
    let (position, update_count) = (context.rng.random(), bodies.len());
    if let Some(message) = create_commitment(context, position, bodies) {
        let authorities = context.ledger.committee.indexes().map(NodeId::from);
        context.inject_message(authorities.filter(|&node| node != context.node).collect(), message);
        context.count_actions(ActionKind::CommittedUpdates, update_count);
    }
}

#[derive(Default)]
pub struct ReplayedUpdates {
    filler: StreamFiller,
    /// The updates of honest streams, newest first.
    updates: VecDeque<Bytes>,
}

impl Attack for ReplayedUpdates {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        self.filler.charge_own_commitment(context, sender, message);
        if let Message::Authority(AuthorityMessage::Commitment(batch)) = message
            && context.is_honest(sender)
        {
            batch.bodies.iter().for_each(|body| self.updates.push_front(body.clone()));
            self.updates.truncate(MAX_REMEMBERED_UPDATES);
        }
    }

    /// Ages are log-uniform: the newest updates race their originals into a cut, and the older
    /// ones must be found in the duplicate filter.
    fn inject_messages(&mut self, context: &mut Context, budget_s: f64) {
        let update_count = self.updates.len();
        if update_count > 0 {
            let mut index = (update_count as f64).powf(context.rng.random()) as usize - 1;
            self.filler.fill_stream(context, budget_s, |_| {
                index += 1;
                self.updates[(index - 1) % update_count].clone()
            });
        }
    }
}

#[derive(Default)]
pub struct NewUpdates {
    filler: StreamFiller,
}

impl Attack for NewUpdates {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        self.filler.charge_own_commitment(context, sender, message);
    }

    /// The size uses up the rate in updates and the rate in bytes together.
    fn inject_messages(&mut self, context: &mut Context, budget_s: f64) {
        let parameters = &context.ledger.genesis.parameters;
        let size = (parameters.stream_byte_rate / parameters.stream_rate) as usize;
        let size = size.clamp(MIN_UPDATE_BYTES, MAX_UPDATE_BYTES);
        if context.node.is_authority() {
            self.filler.fill_stream(context, budget_s, |context| create_transfer(context, size));
        }
    }
}

//! `replay_commitments`, `flood_updates` and `withhold_commitments`: the node fills its stream.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use quorumsync_authority::{Limits, compute_leader_schedule};
use quorumsync_types::{AuthorityMessage, MAX_UPDATE_BYTES, MIN_UPDATE_BYTES, Message, NodeId};
use rand::prelude::*;

use super::forgery::{create_commitment, create_transfer};
use crate::byzantine::ActionKind;
use crate::byzantine::attack::Attack;
use crate::byzantine::context::Context;

const MAX_REMEMBERED_UPDATES: usize = 32_768;

/// Half of one injection at the fair rate, so that busy clients cannot displace the whole flood.
const MAX_DEBT_S: f64 = 0.05;

/// A burst holds this many seconds of the stream's rate, which just fits a receiver's cap.
const BURST_S: f64 = 7.0;
const BURST_PERIOD_S: f64 = 12.0;

/// Spends what the node's own commitments leave of the flood's rate.
#[derive(Default)]
struct StreamFiller {
    /// In seconds of the stream's rate. Negative after the node has sent more than the flood's rate.
    budget_s: f64,
    /// The authorities that do not get the commitments.
    victims: Vec<NodeId>,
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
        let limits = Limits::new(context.ledger.eras.get_current());
        let (mut bodies, mut byte_count) = (Vec::new(), 0);
        self.budget_s += budget_s;
        while self.budget_s > 0.0 {
            let body = draw_update(context);
            self.charge_budget(context, 1, body.len());
            if bodies.len() as u64 == limits.max_commitment_updates
                || byte_count + body.len() as u64 > limits.max_commitment_bytes
            {
                self.send_commitment(context, std::mem::take(&mut bodies));
                byte_count = 0;
            }
            byte_count += body.len() as u64;
            bodies.push(body);
        }
        self.send_commitment(context, bodies);
    }

    fn send_commitment(&self, context: &mut Context, bodies: Vec<Bytes>) {
        let (position, update_count) = (context.rng.random(), bodies.len());
        if let Some(message) = create_commitment(context, position, bodies) {
            let authorities = context.ledger.eras.get_committee().indexes().map(NodeId::from);
            let recipients =
                authorities.filter(|node| *node != context.node && !self.victims.contains(node));
            context.inject_message(recipients.collect(), message);
            context.count_actions(ActionKind::CommittedUpdates, update_count);
        }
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

/// The commitments become overdue while their victims lead, who must pull them all at once.
#[derive(Default)]
pub struct WithheldBursts {
    filler: StreamFiller,
    last_period_index: Option<u64>,
}

impl Attack for WithheldBursts {
    fn observe_message(&mut self, context: &mut Context, _sender: NodeId, message: &Message) {
        if let Message::Authority(AuthorityMessage::Cut(cut)) = message {
            let eras = &context.ledger.eras;
            let mut leaders =
                compute_leader_schedule(eras.get_committee(), cut.epoch, &cut.penalties);
            let current_index = cut.view as usize % leaders.len();
            leaders.rotate_left(current_index + 1);
            let honest =
                leaders.into_iter().map(NodeId::from).filter(|&node| context.is_honest(node));
            // The node itself never acknowledges an injected commitment.
            self.filler.victims =
                honest.take(eras.get_committee().max_faulty().saturating_sub(1)).collect();
        }
    }

    fn intercept_inbound(
        &mut self,
        _context: &mut Context,
        _sender: NodeId,
        message: &Message,
    ) -> Option<Duration> {
        let is_pull = matches!(message, Message::Authority(AuthorityMessage::Pull(_)));
        (!is_pull).then_some(Duration::ZERO)
    }

    fn inject_messages(&mut self, context: &mut Context, _budget_s: f64) {
        let period_index = context.get_period_index(BURST_PERIOD_S);
        if context.node.is_authority()
            && self.last_period_index.replace(period_index) != Some(period_index)
        {
            let body = create_transfer(context, MAX_UPDATE_BYTES);
            self.filler.fill_stream(context, BURST_S, |_| body.clone());
        }
    }
}

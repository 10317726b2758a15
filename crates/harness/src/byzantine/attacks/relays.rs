//! `drop_probes`, `delay_probes`, `false_freshness` and `flood_probes`: attacks on relayed probes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, FreshnessBatch, FreshnessMessage, FreshnessStatement,
    FreshnessStatements, Message, NodeId, NonceDigest, NoncePath, RelayReply, RootTag, Signature,
    compute_freshness_batch_rate,
};
use rand::prelude::*;

use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

/// Just below the time after which a relay is late, a little above it, and beyond a read's timeout.
const DELAYS_MS: [u64; 3] = [90, 250, 1_200];
/// A mirror would not even need the signatures to refuse a much older reply.
const MAX_REMEMBERED_REPLIES: usize = 8;
const MAX_REMEMBERED_ROOTS: usize = 256;
const LIE_PERIOD_S: f64 = 4.0;
/// The pace of a constantly read mirror.
const FAIR_REQUEST_RATE: f64 = 20.0;

/// Its direct probe replies and its poll replies still arrive, so mirrors choose it as their relay.
pub struct DroppedProbes;

impl Attack for DroppedProbes {
    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        if let Message::Freshness(FreshnessMessage::Reply(_) | FreshnessMessage::Batch(_)) =
            outgoing.message
        {
            context.count_actions(ActionKind::DroppedMessages, outgoing.recipients.len());
            return None;
        }
        Some(outgoing)
    }
}

pub struct DelayedProbes;

impl Attack for DelayedProbes {
    fn filter_outbound(&mut self, context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        let Message::Freshness(FreshnessMessage::Reply(_) | FreshnessMessage::Batch(_)) =
            outgoing.message
        else {
            return Some(outgoing);
        };
        context.count_actions(ActionKind::DelayedMessages, outgoing.recipients.len());
        let delay_ms = DELAYS_MS[context.get_period_index(3.0) as usize % DELAYS_MS.len()];
        Some(outgoing.with_delay(Duration::from_millis(delay_ms)))
    }
}

#[derive(Default)]
pub struct FalseFreshness {
    /// Oldest first.
    replies: VecDeque<RelayReply>,
    /// Those of other relays.
    roots: VecDeque<NonceDigest>,
}

impl FalseFreshness {
    fn forge_reply(
        &self,
        context: &mut Context,
        own_index: AuthorityIndex,
        reply: &mut RelayReply,
    ) {
        let root = reply.path.compute_root(reply.leaf);
        let mut statements = FreshnessStatements::clone(&reply.statements);
        let height = statements.groups.last().map_or(0, |(height, _)| height.0);
        let old = self.replies.iter().choose(&mut context.rng).unwrap_or(reply).clone();
        // A mirror leaves its relay after the first lie that it notices, so a lie must last to do harm.
        let kind = context.get_period_index(LIE_PERIOD_S).wrapping_add(own_index.0.into()) % 6;
        match kind {
            0 => (reply.path, statements) = (old.path, FreshnessStatements::clone(&old.statements)),
            1 => statements
                .groups
                .iter_mut()
                .for_each(|(height, _)| height.0 = height.0.saturating_sub(1)),
            2 => reply.path = NoncePath::default(),
            // The colluders alone, and repeated.
            3 => {
                let sign_zero = |signer| (signer, sign_height(context, signer, root, 0));
                let signers = context.list_byzantine_authorities().cycle();
                let signatures = signers.take(context.ledger.eras.get_committee().quorum());
                statements.groups =
                    vec![(CheckpointNumber(0), signatures.map(sign_zero).collect())];
            }
            // A valid quorum that the mirror satisfies late, or never.
            _ => {
                let height = if kind == 4 { height + 2 } else { 1 << 60 };
                for (_, signatures) in &mut statements.groups {
                    signatures.retain(|&(signer, _)| signer != own_index);
                }
                let signature = sign_height(context, own_index, root, height);
                statements.groups.push((CheckpointNumber(height), vec![(own_index, signature)]));
            }
        }
        reply.statements = Arc::new(statements);
    }

    fn forge_batch(
        &self,
        context: &mut Context,
        own_index: AuthorityIndex,
        batch: &mut FreshnessBatch,
    ) {
        for (tag, height, signature) in &mut batch.statements {
            let kind = context.rng.random_range(0..8);
            height.0 = [0, height.0.saturating_add(1), 1 << 60][kind % 3];
            // One in eight keeps its old signature, which is then invalid.
            if let Some(&root) = self.roots.iter().rfind(|&&root| RootTag::from(root) == *tag)
                && kind > 0
            {
                *signature = sign_height(context, own_index, root, height.0);
            }
        }
    }
}

fn sign_height(
    context: &Context,
    signer: AuthorityIndex,
    root: NonceDigest,
    height: u64,
) -> Signature {
    let (era, height) = (context.ledger.eras.get_current().number(), CheckpointNumber(height));
    context.ledger.sign_as_authority(signer, FreshnessStatement { era, root, height }).signature
}

fn remember_value<T>(values: &mut VecDeque<T>, value: T, max_count: usize) {
    if values.len() == max_count {
        values.pop_front();
    }
    values.push_back(value);
}

impl Attack for FalseFreshness {
    fn observe_message(&mut self, _: &mut Context, _: NodeId, message: &Message) {
        match message {
            Message::Freshness(FreshnessMessage::Reply(reply)) => {
                remember_value(&mut self.replies, reply.clone(), MAX_REMEMBERED_REPLIES)
            }
            Message::Freshness(FreshnessMessage::Batch(FreshnessBatch {
                request: Some(root),
                ..
            })) => remember_value(&mut self.roots, *root, MAX_REMEMBERED_ROOTS),
            _ => {}
        }
    }

    fn forge_outbound(
        &mut self,
        context: &mut Context,
        outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        let (own_index, Message::Freshness(message)) =
            (context.node.as_authority()?, &outgoing.message)
        else {
            return None;
        };
        let mut message = message.clone();
        let kind = match &mut message {
            FreshnessMessage::Reply(reply) => {
                self.forge_reply(context, own_index, reply);
                ActionKind::ForgedCertificates
            }
            FreshnessMessage::Batch(batch) if !batch.statements.is_empty() => {
                self.forge_batch(context, own_index, batch);
                ActionKind::FalseHeights
            }
            _ => return None,
        };
        context.count_actions(kind, outgoing.recipients.len());
        Some(vec![outgoing.with_message(Message::Freshness(message))])
    }
}

/// A mirror uses every honest authority as its relay. An authority asks for signatures, and echoes roots
/// that do not exist.
#[derive(Default)]
pub struct ProbeFlood {
    /// Messages to each authority that are due and not sent yet; less than one between injections.
    due_count: f64,
}

impl Attack for ProbeFlood {
    fn inject_messages(&mut self, context: &mut Context, budget_s: f64) {
        let era = context.ledger.eras.get_current();
        let (era, authority_count) = (era.number(), era.committee.size());
        self.due_count += budget_s
            * match context.node {
                NodeId::Authority(_) => compute_freshness_batch_rate(authority_count) as f64,
                NodeId::Mirror(_) => FAIR_REQUEST_RATE,
            };
        while self.due_count >= 1.0 {
            self.due_count -= 1.0;
            let mut draw_root = || NonceDigest(context.rng.random());
            let message = match context.node {
                NodeId::Authority(_) => FreshnessMessage::Batch(FreshnessBatch {
                    era,
                    request: Some(draw_root()),
                    leaf_count: u32::MAX,
                    echoes: (0..authority_count).map(|_| draw_root().into()).collect(),
                    statements: Vec::new(),
                }),
                NodeId::Mirror(_) => FreshnessMessage::Request(draw_root()),
            };
            let recipients = context.honest_authorities.clone();
            context.count_actions(ActionKind::Requests, recipients.len());
            context.inject_message(recipients, Message::Freshness(message));
        }
    }
}

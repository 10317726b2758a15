//! Freshness statements. Every authority signs them, and relays them to the mirrors that chose it.
//!
//! Requests and echoes share one paced batch for each peer. So the messages between authorities do not
//! grow with the number of mirrors, and each mirror talks to one authority. A statement has a single
//! recipient, so it is sent at once, with the echoes that are pending for that peer.

mod demand;
mod relay;
mod signer;

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use quorumsync_types::{
    AuthorityIndex, FreshnessBatch, FreshnessMessage, FreshnessStatement, Message, NodeId, RootTag,
    TokenBucket, compute_freshness_batch_rate,
};
use rand::RngExt;

pub(super) use self::demand::ProbeDemand;
use self::{relay::Relay, signer::Signer};
use super::{context::Context, recovery::Recovery, replica::Replica};
use crate::Action;

/// How long the state of a root is kept: twice the time for which a read waits.
const ROOT_LIFETIME: Duration = Duration::from_secs(2);
/// Lets the request and the echoes of a lone root go out without delay.
const BATCH_BURST: u64 = 2;
/// The cost of a batch, in percent. One root starts the batches of all authorities at once, and while
/// they stay in phase, each of its steps waits for a whole interval.
const BATCH_COST: RangeInclusive<u64> = 70..=130;

pub(super) struct FreshnessService {
    relay: Relay,
    signer: Signer,
    batch_budget: TokenBucket,
    /// For the next batch.
    echoes: Vec<RootTag>,
    /// How many of `echoes` each peer has already received with a statement.
    sent_echo_counts: BTreeMap<AuthorityIndex, usize>,
}

impl FreshnessService {
    pub fn new(context: &Context) -> Self {
        let batch_rate = compute_freshness_batch_rate(context.committee.size());
        Self {
            relay: Relay::default(),
            signer: Signer::default(),
            batch_budget: TokenBucket::new(100 * batch_rate, BATCH_COST.end() * BATCH_BURST),
            echoes: Vec::new(),
            sent_echo_counts: BTreeMap::new(),
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        recovery: &Recovery,
        demand: &mut ProbeDemand,
        sender: NodeId,
        message: FreshnessMessage,
    ) {
        let is_member = |index| context.committee.get_key(index).is_ok();
        if !is_member(context.index) {
            return;
        }
        let (now, continuity) = (context.now.monotonic, recovery.get_continuity());
        match (message, sender) {
            (FreshnessMessage::Request(leaf), NodeId::Mirror(_)) => {
                demand.add_probes(now, 1);
                self.relay.add_request(sender, leaf);
            }
            (FreshnessMessage::Batch(batch), NodeId::Authority(peer))
                if is_member(peer) && batch.era == context.era =>
            {
                demand.add_probes(now, batch.leaf_count.into());
                if let Some(root) = batch.request {
                    self.signer.add_request(now, continuity, peer, root);
                    self.echoes.push(root.into());
                }
                let tags = batch.echoes.into_iter().chain(batch.request.map(RootTag::from));
                self.signer.record_echoes(now, continuity, peer, tags);
                for statement in batch.statements {
                    self.relay.add_statement(context, peer, statement);
                }
                self.sign_statements(context, replica, recovery);
            }
            _ => {}
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.get_batch_time().into_iter().chain(self.relay.get_deadline()).min()
    }

    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        recovery: &Recovery,
    ) {
        let now = context.now.monotonic;
        self.signer.remove_expired(now);
        self.relay.handle_timeout(context);
        if self.get_batch_time().is_some_and(|time| time <= now) {
            self.batch_budget.charge(now, context.rng.random_range(BATCH_COST));
            self.send_batches(context, replica, recovery);
        }
    }

    fn get_batch_time(&self) -> Option<Duration> {
        let has_content = self.relay.count_requests() > 0 || !self.echoes.is_empty();
        has_content.then(|| self.batch_budget.ready_at())
    }

    fn send_batches(&mut self, context: &mut Context, replica: &Replica, recovery: &Recovery) {
        let (now, own_index) = (context.now.monotonic, context.index);
        let leaf_count = self.relay.count_requests() as u32;
        let request = self.relay.start_round(now);
        if let Some(root) = request {
            self.signer.add_request(now, recovery.get_continuity(), own_index, root);
            self.sign_statements(context, replica, recovery);
        }
        for peer in context.committee.indexes().filter(|&index| index != own_index) {
            let batch = FreshnessBatch { request, leaf_count, ..self.create_batch(context, peer) };
            if request.is_some() || !batch.echoes.is_empty() {
                send_batch(context, peer, batch);
            }
        }
        self.echoes.clear();
        self.sent_echo_counts.clear();
    }

    /// Returns a batch with the echoes that `peer` lacks, and counts them as sent.
    fn create_batch(&mut self, context: &Context, peer: AuthorityIndex) -> FreshnessBatch {
        let sent_count = self.sent_echo_counts.insert(peer, self.echoes.len()).unwrap_or(0);
        FreshnessBatch {
            era: context.era,
            request: None,
            leaf_count: 0,
            echoes: self.echoes[sent_count..].to_vec(),
            statements: Vec::new(),
        }
    }

    /// Reads the height only now that the roots exist, and signs only if it would answer a probe.
    fn sign_statements(&mut self, context: &mut Context, replica: &Replica, recovery: &Recovery) {
        let requests = self.signer.take_confirmed_requests();
        let Some(height) = recovery.find_probe_height(replica) else { return };
        for (relay, root) in requests {
            let statement = context.sign(FreshnessStatement { era: context.era, root, height });
            let statement = relay::compact_statement(&statement);
            if relay == context.index {
                self.relay.add_statement(context, relay, statement);
            } else {
                let batch = self.create_batch(context, relay);
                send_batch(context, relay, FreshnessBatch { statements: vec![statement], ..batch });
            }
        }
    }
}

fn send_batch(context: &mut Context, peer: AuthorityIndex, batch: FreshnessBatch) {
    let message = Message::Freshness(FreshnessMessage::Batch(batch));
    context.push_action(Action::Send(peer.into(), message));
}

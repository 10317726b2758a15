//! Freshness statements. Every authority signs them, and relays them to the mirrors that chose it.
//!
//! Requests, echoes and statements share one paced batch for each peer. So the messages between
//! authorities do not grow with the number of mirrors, and each mirror talks to one authority.

mod demand;
mod relay;
mod signer;

use std::{collections::BTreeMap, mem, ops::RangeInclusive, time::Duration};

use quorumsync_types::{
    AuthorityIndex, FreshnessBatch, FreshnessMessage, FreshnessStatement, Message, NodeId, RootTag,
    Signed, TokenBucket, compute_freshness_batch_rate,
};
use rand::RngExt;

pub(super) use self::demand::ProbeDemand;
use self::{relay::Relay, signer::Signer};
use super::{context::Context, recovery::Recovery, replica::Replica};
use crate::Action;

/// How long the state of a root is kept: twice the time for which a read waits.
const ROOT_LIFETIME: Duration = Duration::from_secs(2);
/// Lets the request, the echoes and the statements of a lone root go out without delay.
const BATCH_BURST: u64 = 2;
/// The cost of a batch, in percent. One root starts the batches of all authorities at once, and while
/// they stay in phase, each of its three steps waits for a whole interval.
const BATCH_COST: RangeInclusive<u64> = 70..=130;

pub(super) struct FreshnessService {
    relay: Relay,
    signer: Signer,
    batch_budget: TokenBucket,
    /// For the next batch.
    echoes: Vec<RootTag>,
    statements: BTreeMap<AuthorityIndex, Vec<Signed<FreshnessStatement>>>,
}

impl FreshnessService {
    pub fn new(context: &Context) -> Self {
        let batch_rate = compute_freshness_batch_rate(context.committee.size());
        Self {
            relay: Relay::default(),
            signer: Signer::default(),
            batch_budget: TokenBucket::new(100 * batch_rate, BATCH_COST.end() * BATCH_BURST),
            echoes: Vec::new(),
            statements: BTreeMap::new(),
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
        let has_content = self.relay.count_requests() > 0
            || !self.echoes.is_empty()
            || !self.statements.is_empty();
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
        let (era, echoes) = (context.era, mem::take(&mut self.echoes));
        for peer in context.committee.indexes().filter(|&index| index != own_index) {
            let statements = self.statements.remove(&peer).unwrap_or_default();
            if request.is_some() || !echoes.is_empty() || !statements.is_empty() {
                let statements = statements.iter().map(relay::compact_statement).collect();
                let batch =
                    FreshnessBatch { era, request, leaf_count, echoes: echoes.clone(), statements };
                let message = Message::Freshness(FreshnessMessage::Batch(batch));
                context.push_action(Action::Send(peer.into(), message));
            }
        }
    }

    /// Reads the height only now that the roots exist, and signs only if it would answer a probe.
    fn sign_statements(&mut self, context: &mut Context, replica: &Replica, recovery: &Recovery) {
        let requests = self.signer.take_confirmed_requests();
        let Some(height) = recovery.find_probe_height(replica) else { return };
        for (relay, root) in requests {
            let statement = context.sign(FreshnessStatement { era: context.era, root, height });
            if relay == context.index {
                self.relay.add_statement(context, relay, relay::compact_statement(&statement));
            } else {
                self.statements.entry(relay).or_default().push(statement);
            }
        }
    }
}

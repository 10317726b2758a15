//! Passes a node's traffic through the attacks whose windows are open.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quorumsync_simulator::{
    ADVERSARY_ACCOUNTS, Interceptor, InterceptorContext, InterceptorOutput,
};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{AuthorityMessage, Cut, Lease, Message, NetworkEvent, NodeId, Now, Update};
use quorumsync_wire::Codec;
use rand::prelude::*;

use super::ActionCounts;
use super::attack::{Attack, FalseReply, Outgoing};
use super::attacks::{create_attacks, fixed::FaultSwitch};
use super::context::Context;
use super::turn::is_turn_next;
use crate::scenario::{Behavior, BehaviorWindow};

const INJECTION_INTERVAL: Duration = Duration::from_millis(100);

/// After a longer pause of the process, floods do not make up for all of the lost time.
const MAX_INJECTION_BUDGET: Duration = Duration::from_secs(1);

/// Beyond this count, a message that should be delayed is dropped.
const MAX_DELAYED_OUTPUTS: usize = 16_384;

pub struct AdversaryConfig {
    pub node: NodeId,
    pub ledger: TestLedger,
    pub windows: Vec<BehaviorWindow>,
    /// The other Byzantine nodes.
    pub colluders: Vec<NodeId>,
    /// Accounts that only this node uses. Must not be empty on an authority.
    pub flood_accounts: Range<u64>,
    /// Must differ at each restart, or floods would sign one position twice.
    pub seed: u64,
    /// That of the node.
    pub codec: Codec,
}

/// The Byzantine behaviors of one node. It changes nothing before [`Self::set_scenario_time`].
pub struct Adversary {
    context: Context,
    attacks: Vec<(BehaviorWindow, Box<dyn Attack>)>,
    /// The indexes of the attacks that have answered a submission.
    answered_indexes: BTreeSet<usize>,
    /// The scenario's time minus the monotonic clock.
    time_offset_s: f64,
    injected_at: Duration,
    /// By release time and sequence number.
    delayed: BTreeMap<(Duration, u64), InterceptorOutput>,
    next_sequence: u64,
    outputs: VecDeque<InterceptorOutput>,
}

impl Adversary {
    pub fn new(config: AdversaryConfig) -> Self {
        let attacks = (config.windows.iter())
            .flat_map(|&window| {
                create_attacks(&window).into_iter().map(move |attack| (window, attack))
            })
            .collect();
        Self {
            context: Context::new(config),
            attacks,
            answered_indexes: BTreeSet::new(),
            time_offset_s: f64::NEG_INFINITY,
            injected_at: Duration::ZERO,
            delayed: BTreeMap::new(),
            next_sequence: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Returns an adversary in a simulation, whose windows count from the beginning of that.
    pub fn for_simulation(
        context: InterceptorContext,
        windows: Vec<BehaviorWindow>,
        colluders: Vec<NodeId>,
    ) -> Self {
        let InterceptorContext { node, ledger, now, seed, .. } = context;
        let (ledger, flood_accounts) = (ledger.clone(), ADVERSARY_ACCOUNTS);
        let mut adversary = Self::new(AdversaryConfig {
            node,
            ledger,
            windows,
            colluders,
            flood_accounts,
            seed,
            codec: Codec::new_plain(),
        });
        adversary.set_scenario_time(now, now.monotonic.as_secs_f64());
        adversary
    }

    /// Returns an adversary that only applies the fault that `switch` selects.
    pub fn with_fixed_fault(context: InterceptorContext, switch: FaultSwitch) -> Self {
        // The behavior only labels action counts, of which a fixed fault has none.
        let window = BehaviorWindow::new(Behavior::Silent);
        let mut adversary = Self::for_simulation(context, Vec::new(), Vec::new());
        adversary.attacks.push((window, Box::new(switch)));
        adversary
    }

    /// States that `now` is `time_s` on the time axis of the behaviors' windows.
    pub fn set_scenario_time(&mut self, now: Now, time_s: f64) {
        self.time_offset_s = time_s - now.monotonic.as_secs_f64();
    }

    pub fn action_counts(&self) -> &ActionCounts {
        &self.context.counts
    }

    /// Returns the reply for a client whose `updates` are kept from the node.
    ///
    /// A client avoids the node after a few requests, too few for random draws to reach every
    /// attack. So each active attack answers once before the shares apply.
    pub fn intercept_submission(&mut self, now: Now, updates: &[Bytes]) -> Option<FalseReply> {
        self.set_time(now);
        let updates: Vec<_> = updates.iter().cloned().flat_map(Update::parse).collect();
        let unused_indexes = Vec::from_iter((0..self.attacks.len()).filter(|index| {
            let window = self.attacks[*index].0;
            window.contains(self.context.time_s)
                && window.share > 0.0
                && !self.answered_indexes.contains(index)
        }));
        unused_indexes.into_iter().chain(self.draw_attack_indexes()).find_map(|index| {
            let (attack, context) = self.select_attack(index);
            let reply = attack.intercept_submission(context, &updates)?;
            if !updates.is_empty() {
                self.answered_indexes.insert(index);
            }
            Some(reply)
        })
    }

    /// Returns whether a client's read with a nonce gets a false reply.
    pub fn intercept_read(&mut self, now: Now) -> bool {
        self.set_time(now);
        self.draw_attack_indexes().into_iter().any(|index| {
            let (attack, context) = self.select_attack(index);
            attack.intercept_read(context)
        })
    }

    fn set_time(&mut self, now: Now) {
        self.context.follow_era();
        self.context.now = now;
        self.context.time_s = self.time_offset_s + now.monotonic.as_secs_f64();
    }

    fn observe_message(&mut self, sender: NodeId, message: &Message) {
        self.context.observe_message(sender, message);
        for (_, attack) in &mut self.attacks {
            attack.observe_message(&mut self.context, sender, message);
        }
        if let Message::Authority(AuthorityMessage::Cut(cut)) = message
            && self.context.is_honest(sender)
        {
            self.open_awaiting_windows(cut);
        }
    }

    /// Compares `from_s` with the timestamp of `cut`, so that all colluders start at the same cut.
    fn open_awaiting_windows(&mut self, cut: &Cut) {
        let age_s = (self.context.now.unix_ms as f64 - cut.timestamp_ms as f64) / 1000.0;
        for (window, _) in &mut self.attacks {
            if window.await_turn && window.from_s <= self.context.time_s - age_s {
                window.await_turn = !is_turn_next(&self.context, cut);
            }
        }
    }

    /// The attacks that apply to one message, in random order.
    fn draw_attack_indexes(&mut self) -> Vec<usize> {
        let Context { rng, time_s, .. } = &mut self.context;
        let mut indexes: Vec<_> = (self.attacks.iter().enumerate())
            .filter(|(_, (window, _))| window.contains(*time_s) && rng.random_bool(window.share))
            .map(|(index, _)| index)
            .collect();
        indexes.shuffle(rng);
        indexes
    }

    fn select_attack(&mut self, index: usize) -> (&mut dyn Attack, &mut Context) {
        let (window, attack) = &mut self.attacks[index];
        self.context.behavior = window.behavior;
        (attack.as_mut(), &mut self.context)
    }

    /// Colluders get the true message.
    fn forge_message(&mut self, outgoing: Outgoing) -> Vec<Outgoing> {
        let [honest, byzantine] = outgoing.split_recipients(|node| self.context.is_honest(node));
        if honest.recipients.is_empty() {
            return vec![outgoing];
        }
        let forgeries = self.draw_attack_indexes().into_iter().find_map(|index| {
            let (attack, context) = self.select_attack(index);
            attack.forge_outbound(context, &honest)
        });
        forgeries.map_or_else(|| vec![outgoing], |forgeries| [forgeries, vec![byzantine]].concat())
    }

    /// Takes `lease` if the message leaves at once, for one recipient.
    fn send_message(&mut self, outgoing: Outgoing, lease: &mut Lease) {
        if outgoing.recipients.is_empty() {
            return;
        }
        let filtered =
            self.draw_attack_indexes().into_iter().try_fold(outgoing, |outgoing, index| {
                let (attack, context) = self.select_attack(index);
                attack.filter_outbound(context, outgoing)
            });
        let Some(Outgoing { recipients, message, delay, is_provable_offence }) = filtered else {
            return;
        };
        // A late reply may find its request withdrawn, and is then not examined.
        self.context.counts.provable_offence_count +=
            u64::from(is_provable_offence && delay.is_zero());
        let takes_lease = recipients.len() == 1 && delay.is_zero();
        let lease = if takes_lease { mem::take(lease) } else { Lease::default() };
        self.push_output(InterceptorOutput::Send { recipients, message, lease }, delay);
    }

    fn send_injected_messages(&mut self) {
        for outgoing in mem::take(&mut self.context.injected) {
            self.send_message(outgoing, &mut Lease::default());
        }
    }

    fn push_output(&mut self, output: InterceptorOutput, delay: Duration) {
        if delay.is_zero() {
            self.outputs.push_back(output);
        } else if self.delayed.len() < MAX_DELAYED_OUTPUTS {
            self.delayed.insert((self.context.now.monotonic + delay, self.next_sequence), output);
            self.next_sequence += 1;
        }
    }

    fn inject_messages(&mut self, elapsed: Duration) {
        for index in 0..self.attacks.len() {
            let window = self.attacks[index].0;
            let budget_s = elapsed.as_secs_f64() * window.share * window.rate_multiple;
            if window.contains(self.context.time_s) && budget_s > 0.0 {
                let (attack, context) = self.select_attack(index);
                attack.inject_messages(context, budget_s);
            }
        }
        self.send_injected_messages();
    }
}

impl Interceptor for Adversary {
    fn handle_inbound(&mut self, now: Now, event: NetworkEvent) {
        self.set_time(now);
        let mut delay = Some(Duration::ZERO);
        if let NetworkEvent::Received(envelope) = &event {
            self.observe_message(envelope.sender, &envelope.message);
            delay =
                self.draw_attack_indexes().into_iter().try_fold(Duration::ZERO, |delay, index| {
                    let (attack, context) = self.select_attack(index);
                    Some(delay.max(attack.intercept_inbound(
                        context,
                        envelope.sender,
                        &envelope.message,
                    )?))
                });
            self.send_injected_messages();
        }
        if let Some(delay) = delay {
            self.push_output(InterceptorOutput::Deliver(event), delay);
        }
    }

    fn handle_outbound(
        &mut self,
        now: Now,
        recipients: &[NodeId],
        message: Message,
        mut lease: Lease,
    ) {
        self.set_time(now);
        self.observe_message(self.context.node, &message);
        self.context.observe_subscription(recipients, &message);
        for outgoing in self.forge_message(Outgoing::new(recipients.to_vec(), message)) {
            self.send_message(outgoing, &mut lease);
        }
    }

    fn handle_submission(&mut self, now: Now, updates: &[Bytes]) -> bool {
        self.intercept_submission(now, updates).is_none()
    }

    fn handle_timeout(&mut self, now: Now) {
        self.set_time(now);
        let due = self.delayed.extract_if(..=(now.monotonic, u64::MAX), |_, _| true);
        self.outputs.extend(due.map(|(_, output)| output));
        let elapsed = now.monotonic.saturating_sub(self.injected_at);
        if elapsed >= INJECTION_INTERVAL {
            self.injected_at = now.monotonic;
            self.inject_messages(elapsed.min(MAX_INJECTION_BUDGET));
        }
    }

    fn get_deadline(&self) -> Duration {
        let next_release = self.delayed.keys().next().map_or(Duration::MAX, |&(time, _)| time);
        next_release.min(self.injected_at + INJECTION_INTERVAL)
    }

    fn poll_output(&mut self) -> Option<InterceptorOutput> {
        self.outputs.pop_front()
    }
}

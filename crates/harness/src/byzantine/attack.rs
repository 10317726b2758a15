//! The interface of one attack.

use std::time::Duration;

use quorumsync_client::api::SubmitReply;
use quorumsync_types::{Message, NodeId, Update};

use super::context::Context;

/// A message on its way from the adversary to the network.
#[derive(Clone, Debug)]
pub(super) struct Outgoing {
    pub recipients: Vec<NodeId>,
    pub message: Message,
    pub delay: Duration,
    /// Whether honest recipients must turn the message into evidence.
    pub is_provable_offence: bool,
}

impl Outgoing {
    pub fn new(recipients: Vec<NodeId>, message: Message) -> Self {
        Self { recipients, message, delay: Duration::ZERO, is_provable_offence: false }
    }

    pub fn with_message(&self, message: Message) -> Self {
        Self { recipients: self.recipients.clone(), message, ..*self }
    }

    pub fn with_delay(&self, delay: Duration) -> Self {
        Self { delay: self.delay + delay, ..self.clone() }
    }

    /// Returns a copy for the recipients that satisfy `predicate`, and one for the others.
    pub fn split_recipients(&self, predicate: impl Fn(NodeId) -> bool) -> [Self; 2] {
        let (selected, others) = self.recipients.iter().partition(|&&node| predicate(node));
        [selected, others].map(|recipients| Self { recipients, ..self.clone() })
    }
}

/// What a client gets instead of the node's reply to its submission.
#[derive(Debug)]
pub struct FalseReply {
    pub reply: SubmitReply,
    pub delay: Duration,
}

/// Apart from `observe_message`, methods are called only within the attack's window, and only for
/// its share of the messages.
pub(super) trait Attack: Send {
    /// Sees each message that the node receives, and each that it sends, before any change.
    fn observe_message(&mut self, _context: &mut Context, _sender: NodeId, _message: &Message) {}

    /// Returns how long the node waits for `message`, or `None` to keep it from the node.
    fn intercept_inbound(
        &mut self,
        _context: &mut Context,
        _sender: NodeId,
        _message: &Message,
    ) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    /// Returns forgeries that replace a message to honest peers. Attacks are asked in random order
    /// until one does, so that none undoes another's work.
    fn forge_outbound(
        &mut self,
        _context: &mut Context,
        _outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        None
    }

    /// Drops, delays or edits a message. Every attack filters every message, forgeries included.
    fn filter_outbound(&mut self, _context: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        Some(outgoing)
    }

    /// Injects messages, about ten times a second. A flood may use `budget_s` seconds' worth of
    /// its fair rate.
    fn inject_messages(&mut self, _context: &mut Context, _budget_s: f64) {}

    /// Returns whether a client's read with a nonce gets a false reply.
    fn intercept_read(&mut self, _context: &mut Context) -> bool {
        false
    }

    /// Returns a reply to keep a client's `updates` from the node.
    fn intercept_submission(
        &mut self,
        _context: &mut Context,
        _updates: &[Update],
    ) -> Option<FalseReply> {
        None
    }
}

//! Messages for an engine that has not started yet.
//!
//! Authorities enter an epoch at slightly different times. Without this buffer, the later ones
//! would miss its first proposal and let the view time out.

use std::collections::{BTreeMap, VecDeque};

use quorumsync_types::{AuthorityIndex, ConsensusMessage};

/// The votes and certificates of two views.
const MAX_MESSAGES_PER_SENDER: usize = 8;
/// Exceeds a certificate of the largest committee.
const MAX_PAYLOAD_BYTES: usize = 20 << 10;

#[derive(Default)]
pub(crate) struct EarlyMessages(BTreeMap<AuthorityIndex, VecDeque<ConsensusMessage>>);

impl EarlyMessages {
    /// Evicts the oldest message of `sender` if its queue is full.
    pub fn push_message(&mut self, sender: AuthorityIndex, message: ConsensusMessage) {
        if message.payload.len() > MAX_PAYLOAD_BYTES {
            return;
        }
        let queue = self.0.entry(sender).or_default();
        if queue.len() == MAX_MESSAGES_PER_SENDER {
            queue.pop_front();
        }
        queue.push_back(message);
    }

    pub fn iter_messages(&self) -> impl Iterator<Item = (AuthorityIndex, &ConsensusMessage)> {
        self.0
            .iter()
            .flat_map(|(&sender, queue)| queue.iter().map(move |message| (sender, message)))
    }

    pub fn take_messages(&mut self) -> impl Iterator<Item = (AuthorityIndex, ConsensusMessage)> {
        let queues = std::mem::take(&mut self.0).into_iter();
        queues.flat_map(|(sender, queue)| queue.into_iter().map(move |message| (sender, message)))
    }
}

//! `invalid_certificates`: bursts of consensus certificates whose signatures fail.

use quorumsync_ordering::create_invalid_certificate;
use quorumsync_types::{Message, NodeId, Round};

use crate::byzantine::ActionKind;
use crate::byzantine::attack::Attack;
use crate::byzantine::context::Context;

/// Longer than a victim ignores a sender's certificates.
const BURST_PERIOD_S: f64 = 7.0;
/// At 40 authorities, this fills one sender's share of the consensus thread's queue.
const BURST_CERTIFICATE_COUNT: usize = 92;
/// The victim must have no certificate of the named view, or it would not verify another.
const VIEW_OFFSET: u64 = 1000;

#[derive(Default)]
pub struct InvalidCertificates {
    /// The round of the node's latest vote.
    own_round: Round,
    last_period_index: Option<u64>,
}

impl Attack for InvalidCertificates {
    fn observe_message(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        if let Message::Consensus(message) = message
            && sender == context.node
        {
            self.own_round = message.get_vote_round().unwrap_or(self.own_round);
        }
    }

    fn inject_messages(&mut self, context: &mut Context, _budget_s: f64) {
        // All colluders attack the same victim, and each victim once per burst period.
        let victim_count = context.honest_authorities.len().max(1);
        let period_index = context.get_period_index(BURST_PERIOD_S / victim_count as f64);
        let round = Round { view: self.own_round.view + VIEW_OFFSET, ..self.own_round };
        if self.last_period_index.replace(period_index) != Some(period_index)
            && let Some(&victim) =
                context.honest_authorities.get(period_index as usize % victim_count)
            && let Some(certificate) = create_invalid_certificate(
                context.ledger.eras.get_committee(),
                context.identity.key(),
                round,
            )
        {
            for _ in 0..BURST_CERTIFICATE_COUNT {
                context.inject_message(vec![victim], Message::Consensus(certificate.clone()));
            }
            context.count_actions(ActionKind::ForgedCertificates, BURST_CERTIFICATE_COUNT);
        }
    }
}

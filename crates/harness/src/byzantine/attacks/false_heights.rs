//! `false_height`: every height, round and clock that the node reports is wrong.

use quorumsync_types::{
    AuthorityMessage, CheckpointNumber, ChunkPosition, ClockReading, DataRequest, Have, Message,
    SyncMessage,
};

use super::forgery::{forge_window, get_holdings_mut};
use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

/// All colluders report the same false value at the same time, to reach any threshold that they can.
const FALSIFIERS: [fn(u64) -> u64; 5] =
    [|_| 1 << 60, |_| 0, |value| value.saturating_add(1000), |_| u64::MAX, |value| value / 2];
const FALSIFIER_PERIOD_S: f64 = 2.0;

const ADVERTISED_CHUNK_COUNT: u32 = 64;

pub struct FalseHeights;

impl Attack for FalseHeights {
    fn forge_outbound(
        &mut self,
        context: &mut Context,
        outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        let falsify =
            FALSIFIERS[context.get_period_index(FALSIFIER_PERIOD_S) as usize % FALSIFIERS.len()];
        let (mut message, mut kind) = (outgoing.message.clone(), ActionKind::FalseHeights);
        match &mut message {
            Message::ProbeReply { height, .. }
            | Message::Authority(AuthorityMessage::StartCheckReply { height, .. }) => {
                height.0 = falsify(height.0)
            }
            Message::Authority(AuthorityMessage::Have(have)) => {
                falsify_have(context, have, falsify)
            }
            Message::Sync(SyncMessage::Refusal(DataRequest::Window { first, .. })) => {
                (message, kind) = (forge_window(context, *first), ActionKind::ForgedCertificates);
            }
            other => {
                let holdings = get_holdings_mut(other)?;
                let height = CheckpointNumber(falsify(holdings.stored_through.0));
                (holdings.stored_through, holdings.manifests_through) = (height, height);
                holdings.new_chunks = (0..ADVERTISED_CHUNK_COUNT)
                    .map(|index| ChunkPosition { checkpoint: height.next(), index })
                    .collect();
            }
        }
        context.count_actions(kind, outgoing.recipients.len());
        Some(vec![outgoing.with_message(message)])
    }
}

fn falsify_have(context: &Context, have: &mut Have, falsify: fn(u64) -> u64) {
    let progress = &mut have.progress;
    progress.certified_through.0 = falsify(progress.certified_through.0);
    progress.finalized_round.view = falsify(progress.finalized_round.view);
    let reading = ClockReading { unix_ms: falsify(have.clock.body.unix_ms), ..have.clock.body };
    have.clock = context.ledger.sign_as_authority(have.clock.signer, reading);
}

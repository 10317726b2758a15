//! `replay_old`: each reply, vote and report is replaced by an earlier message of its kind.

use quorumsync_types::{AuthorityMessage, Message, NodeId, SyncMessage};
use rand::prelude::*;

use crate::byzantine::ActionKind;
use crate::byzantine::attack::{Attack, Outgoing};
use crate::byzantine::context::Context;

const MAX_MESSAGES_PER_KIND: usize = 16;

#[derive(Default)]
pub struct Replay {
    /// One archive for each kind. Its first message is the oldest, and each later one is replaced
    /// twice as often as the one before it, so that all ages are represented.
    archives: Vec<Vec<Message>>,
}

impl Replay {
    fn find_archive(&mut self, message: &Message) -> Option<&mut Vec<Message>> {
        self.archives.iter_mut().find(|archive| is_same_kind(&archive[0], message))
    }
}

impl Attack for Replay {
    fn observe_message(&mut self, context: &mut Context, _: NodeId, message: &Message) {
        match self.find_archive(message) {
            Some(archive) => {
                let age_class = (context.rng.next_u32().trailing_zeros() as usize)
                    .min(MAX_MESSAGES_PER_KIND - 2);
                archive[MAX_MESSAGES_PER_KIND - 1 - age_class] = message.clone();
            }
            None if is_request(message) => {}
            None => self.archives.push(vec![message.clone(); MAX_MESSAGES_PER_KIND]),
        }
    }

    fn forge_outbound(
        &mut self,
        context: &mut Context,
        outgoing: &Outgoing,
    ) -> Option<Vec<Outgoing>> {
        let archive = self.find_archive(&outgoing.message)?;
        let candidates = archive.iter().filter(|&old| *old != outgoing.message);
        let mut old = candidates.choose(&mut context.rng)?.clone();
        if context.rng.random() {
            copy_request_reference(&outgoing.message, &mut old);
        }
        context.count_actions(ActionKind::ReplayedMessages, outgoing.recipients.len());
        Some(vec![outgoing.with_message(old)])
    }
}

fn is_same_kind(left: &Message, right: &Message) -> bool {
    use std::mem::discriminant;
    match (left, right) {
        (Message::Authority(left), Message::Authority(right)) => {
            discriminant(left) == discriminant(right)
        }
        (Message::Sync(left), Message::Sync(right)) => discriminant(left) == discriminant(right),
        _ => discriminant(left) == discriminant(right),
    }
}

/// Requests pass unchanged, so that the node keeps up and has new messages to replay.
fn is_request(message: &Message) -> bool {
    use SyncMessage::{
        ChunkRequest, PeersRequest, Poll, Register, Request, Subscribe, Unsubscribe,
    };
    matches!(
        message,
        Message::Probe { .. }
            | Message::Authority(AuthorityMessage::Pull(_) | AuthorityMessage::StartCheck { .. })
            | Message::Sync(
                Register(_)
                    | PeersRequest { .. }
                    | Poll { .. }
                    | Request(_)
                    | ChunkRequest(_)
                    | Subscribe(_)
                    | Unsubscribe(_)
            )
    )
}

/// Makes `old` pass for the reply to the current request. No signature covers these fields, so a
/// careless receiver would blame the honest signer of `old`.
fn copy_request_reference(current: &Message, old: &mut Message) {
    use AuthorityMessage::StartCheckReply;
    use Message::{Authority, ProbeReply, Sync};
    use SyncMessage::{Chunk, Sketch, Updates};
    match (current, old) {
        (ProbeReply { nonce: current, .. }, ProbeReply { nonce: old, .. })
        | (
            Authority(StartCheckReply { nonce: current, .. }),
            Authority(StartCheckReply { nonce: old, .. }),
        ) => *old = *current,
        (Sync(Chunk(current)), Sync(Chunk(old))) => old.position = current.position,
        (Sync(Updates(current)), Sync(Updates(old))) => old.checkpoint = current.checkpoint,
        (Sync(Sketch { checkpoint: current, .. }), Sync(Sketch { checkpoint: old, .. })) => {
            *old = *current
        }
        _ => {}
    }
}

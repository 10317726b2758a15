//! Requests for cuts and commitments by digest, and their replies.

use std::{collections::BTreeMap, time::Duration};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, CUT_INTERVAL, CheckpointNumber, Cut, DataClaim, PullTarget,
    SignedClaim, encoded_len,
};

use super::{context::Context, replica::Replica};
use crate::{
    budget::{Budget, Cost},
    pull::{MissingItem, Puller, create_reply_budget},
};

/// After this long without a finalization, the committee may be waiting for this authority's vote.
const VOTE_STALL_TIMEOUT: Duration = CUT_INTERVAL.saturating_mul(2);
/// After this long, sync may have no source for a certified checkpoint, and slow senders may be
/// holding the committee back.
const SYNC_STALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) type MissingData = Vec<MissingItem>;

/// Answers pulls, each peer's within its own budget.
pub(super) struct PullServer {
    budgets: BTreeMap<AuthorityIndex, Budget>,
}

impl PullServer {
    pub fn new(context: &Context) -> Self {
        let (rate, size) = (context.limits.compute_stream_cost(), context.committee.size() as u64);
        Self { budgets: context.create_peer_map(|| create_reply_budget(rate, size)) }
    }

    /// A request over the sender's budget is ignored, not delayed: its lease would hold back the
    /// sender's votes, and the sender asks elsewhere anyway.
    pub fn serve_pull(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        sender: AuthorityIndex,
        target: PullTarget,
    ) {
        let now = context.now.monotonic;
        if let Some(budget) = self.budgets.get_mut(&sender).filter(|budget| budget.is_ready(now))
            && let Some((cost, reply)) = create_pull_reply(context, replica, target)
        {
            budget.charge(now, cost);
            context.counters.pulls_served += 1;
            context.send_message(sender, reply);
        }
    }
}

fn create_pull_reply(
    context: &Context,
    replica: &Replica,
    target: PullTarget,
) -> Option<(Cost, AuthorityMessage)> {
    Some(match target {
        PullTarget::Cut(digest) => {
            let cut = replica.chain.find_cut(&digest)?.cut.clone();
            let cost =
                Cost { message_count: 1, digest_count: 0, byte_count: encoded_len(&cut) as u64 };
            (cost, AuthorityMessage::Cut(cut))
        }
        PullTarget::Commitment(digest) => {
            let held = replica.pool.get(&digest)?;
            let claim = DataClaim::for_verified_updates(&held.batch.commitment.body.update_digests);
            let claim = Box::new(SignedClaim::new(claim, &context.identity));
            (
                Cost::from_entry(&held.entry),
                AuthorityMessage::PulledCommitment { batch: held.batch.clone(), claim },
            )
        }
    })
}

/// `cut` must be finalized or valid. Pulling on any weaker grounds, such as `Have`s, would let
/// forked streams bypass their owners' limits.
pub(super) fn list_missing_commitments(
    context: &Context,
    replica: &Replica,
    cut: &Cut,
    leader: Option<AuthorityIndex>,
) -> MissingData {
    // No `Have` lists a commitment that voters pulled beyond its owner's cap. The signers of the
    // checkpoint hold it.
    let signers = replica.peers.iter().filter(|(_, peer)| peer.signed_through >= cut.number);
    let missing = cut.entries.iter().filter(|entry| replica.pool.get(&entry.digest).is_none());
    missing
        .map(|entry| {
            let mut holders = replica.pool.get_unmatched_holders(&entry.digest);
            if holders.len() <= context.committee.max_faulty() && leader.is_none() {
                signers.clone().for_each(|(&index, _)| holders.insert(index));
            }
            let max_attempt_count = compute_max_attempts(context, replica, cut.number);
            MissingItem { max_attempt_count, ..MissingItem::for_commitment(entry, holders, leader) }
        })
        .collect()
}

/// While the committee advances without this authority, its link is probably congested, with
/// the owner's copy and earlier replies still in flight. Sync supplies what it does not pull.
fn compute_max_attempts(context: &Context, replica: &Replica, number: CheckpointNumber) -> u32 {
    let certified_through = replica.heights.get_certified_through();
    let timeout = if number <= certified_through { SYNC_STALL_TIMEOUT } else { VOTE_STALL_TIMEOUT };
    if replica.heights.built_through < certified_through
        && replica.pacing.get_stall_duration(context.now.monotonic) < timeout
    {
        replica.heights.is_ledger_current().into()
    } else {
        u32::MAX
    }
}

/// Lists what the next two builds lack. Later cuts can wait, and sync may supply them first.
pub(super) fn list_missing_ordered_commitments(
    context: &Context,
    replica: &Replica,
) -> MissingData {
    let first = replica.heights.built_through.max(replica.heights.stored_through).next();
    let cuts =
        [first, first.next()].into_iter().filter_map(|number| replica.chain.get_finalized(number));
    cuts.flat_map(|cut| list_missing_commitments(context, replica, cut, None)).collect()
}

pub(super) fn send_due_pulls(context: &mut Context, replica: &Replica, puller: &mut Puller) {
    let now = context.now.monotonic;
    let responsive =
        replica.peers.iter().filter(|(_, peer)| peer.get_recent_progress(now).is_some());
    // With a full or hung disk the replies would be dropped.
    let peers: Vec<_> = responsive
        .map(|(&index, _)| index)
        .filter(|_| replica.can_append_records(&context.limits))
        .collect();
    // More than f slow senders include an honest one, so this authority's link is the likely cause.
    let is_stalled = replica.pacing.get_stall_duration(now) >= SYNC_STALL_TIMEOUT;
    let max_slow_sender_count =
        if is_stalled { usize::MAX } else { context.committee.max_faulty() };
    for (recipient, target) in
        puller.collect_due_requests(now, &peers, max_slow_sender_count, &mut context.rng)
    {
        context.counters.pulls_sent += 1;
        context.send_message(recipient, AuthorityMessage::Pull(target));
    }
}

//! Answers to consensus: this authority's own proposals, and its verdicts on those of others.

use std::{sync::Arc, time::Duration};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, CUT_INTERVAL, ConsensusCommand, CutDigest, CutEntry,
    IncidentKind, ProposalContext, PullTarget, Round,
};

use super::{
    accusations::Accusations,
    complaints::LeaderMonitor,
    context::Context,
    epochs::Engine,
    era_change::EraChanges,
    inclusion::Inclusion,
    pulls::{MissingData, list_missing_commitments},
    recovery::Recovery,
    replica::Replica,
};
use crate::{
    CutRules, InvalidCut, WriteId,
    chain::{Ancestry, HashedCut, MAX_UNCERTIFIED_CUTS, collect_commitments},
    pull::MissingItem,
    timings::Milestone,
};

/// Covers a leader's fsync and the path of its proposal to another zone.
const MAX_PROPOSAL_TRANSIT: Duration = Duration::from_millis(60);

#[derive(Default)]
pub(super) struct Proposals {
    /// The open request of consensus.
    proposal: Option<Proposal>,
    next_proposal_time: Duration,
}

/// The other parts from which a proposal or a verdict follows.
pub(super) struct ProposalSources<'a> {
    pub recovery: &'a Recovery,
    pub inclusion: &'a mut Inclusion,
    pub monitor: &'a mut LeaderMonitor,
    pub accusations: &'a Accusations,
    pub era_changes: &'a EraChanges,
}

struct Proposal {
    request: ProposalContext,
    /// Whether consensus asked for a proposal, not for a verdict.
    is_own: bool,
    open_time: Duration,
    stage: Stage,
    has_requested_parent: bool,
}

enum Stage {
    /// This authority leads, and the previous proposal was due less than [`CUT_INTERVAL`] ago.
    Pacing,
    /// This authority leads, and has no cut yet.
    Creating,
    /// The leader's cut is missing or not validated.
    Validating(CutDigest),
    /// The cut passes the validity rules, and some of its commitments are missing.
    Collecting(HashedCut),
    /// The cut follows all its commitments in the log.
    Persisting(CutDigest, WriteId),
}

/// The outcome of one attempt to advance a proposal.
enum Step {
    Continue(Stage),
    Wait(MissingData),
    Accept(CutDigest),
    Reject(CutDigest, InvalidCut),
}

/// Returns the parent if it is the last cut of the proposal's epoch. Leaders propose that cut again
/// until it is finalized, because only then can the next epoch start from it.
fn find_epoch_end(request: ProposalContext, ancestors: &[HashedCut]) -> Option<&HashedCut> {
    ancestors.last().filter(|parent| parent.get_child_epoch() > request.round.epoch)
}

impl Proposals {
    /// Replaces the open request: consensus has left its view. `digest` is `None` for the leader.
    pub fn open_proposal(
        &mut self,
        context: &Context,
        engine: &Engine,
        request: ProposalContext,
        digest: Option<CutDigest>,
    ) {
        if digest.is_some() {
            self.schedule_next_proposal(context.now.monotonic);
        }
        let stage = match digest {
            Some(digest) => Stage::Validating(digest),
            None if has_time_for_pacing(engine, request) => Stage::Pacing,
            None => Stage::Creating,
        };
        self.proposal = Some(Proposal {
            request,
            is_own: digest.is_none(),
            open_time: context.now.monotonic,
            stage,
            has_requested_parent: false,
        });
    }

    /// A proposal arrives some time after it was due, which must not add to every interval.
    fn schedule_next_proposal(&mut self, now: Duration) {
        let earliest_time = now.saturating_sub(MAX_PROPOSAL_TRANSIT);
        self.next_proposal_time = self.next_proposal_time.clamp(earliest_time, now) + CUT_INTERVAL;
    }

    pub fn cancel_proposal(&mut self) {
        self.proposal = None;
    }

    /// Returns the leader of the open proposal, if it waits for the cut `digest`.
    pub fn find_proposer(&self, digest: CutDigest) -> Option<AuthorityIndex> {
        let proposal = self.proposal.as_ref()?;
        matches!(proposal.stage, Stage::Validating(proposed) if proposed == digest)
            .then_some(proposal.request.leader)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let is_paced = matches!(self.proposal.as_ref()?.stage, Stage::Pacing);
        is_paced.then_some(self.next_proposal_time)
    }

    /// Returns the data for which the open proposal waits.
    pub fn advance_proposal(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sources: &mut ProposalSources,
    ) -> MissingData {
        while let Some(mut proposal) = self.proposal.take() {
            let (round, leader) = (proposal.request.round, proposal.request.leader);
            if round <= replica.log.get_finalized_round()
                || round.epoch < replica.chain.get_head().get_child_epoch()
            {
                break;
            }
            match self.run_stage(context, replica, sources, &proposal) {
                Step::Continue(stage) => self.proposal = Some(Proposal { stage, ..proposal }),
                Step::Wait(missing) => {
                    proposal.has_requested_parent = proposal.has_requested_parent
                        || request_missing_parent(context, replica, sources.recovery, &proposal);
                    self.proposal = Some(proposal);
                    return missing;
                }
                Step::Accept(digest) if proposal.is_own => {
                    context.counters.cuts_proposed += 1;
                    context.send_consensus_command(ConsensusCommand::Proposed {
                        round,
                        digest: Some(digest),
                    });
                }
                Step::Accept(digest) => {
                    context.send_consensus_command(ConsensusCommand::Verified {
                        round,
                        digest,
                        valid: true,
                    })
                }
                Step::Reject(digest, error) => {
                    context.counters.cuts_rejected += 1;
                    if !matches!(error, InvalidCut::OmittedCommitment(_)) {
                        context.report_incident(
                            leader,
                            IncidentKind::InvalidMessage,
                            format!("view {}: {error}", round.view),
                        );
                    }
                    context.send_consensus_command(ConsensusCommand::Verified {
                        round,
                        digest,
                        valid: false,
                    });
                }
            }
        }
        Vec::new()
    }

    fn run_stage(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sources: &mut ProposalSources,
        Proposal { request, open_time, stage, .. }: &Proposal,
    ) -> Step {
        match *stage {
            Stage::Pacing if context.now.monotonic < self.next_proposal_time => {
                Step::Wait(collect_ancestors(replica, *request).err().unwrap_or_default())
            }
            Stage::Pacing => Step::Continue(Stage::Creating),
            Stage::Creating | Stage::Validating(_)
                if is_voting_paused(replica, sources.recovery) =>
            {
                Step::Wait(Vec::new())
            }
            Stage::Creating => {
                self.create_proposal(context, replica, sources, *request).unwrap_or_else(Step::Wait)
            }
            Stage::Validating(digest) => {
                validate_proposal(context, replica, sources, *request, digest, *open_time)
                    .unwrap_or_else(Step::Wait)
            }
            Stage::Collecting(ref cut) => persist_cut(context, replica, request.leader, cut),
            Stage::Persisting(digest, write)
                if sources.recovery.is_confirmed_active()
                    && replica.log.writes.is_durable(write) =>
            {
                Step::Accept(digest)
            }
            Stage::Persisting(..) => Step::Wait(Vec::new()),
        }
    }

    fn create_proposal(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        sources: &mut ProposalSources,
        request: ProposalContext,
    ) -> Result<Step, MissingData> {
        let ancestors = collect_ancestors(replica, request)?;
        if let Some(parent) = find_epoch_end(request, &ancestors) {
            return Ok(Step::Continue(Stage::Collecting(parent.clone())));
        }
        let parent_number = ancestors.last().unwrap_or(replica.chain.get_head()).number;
        let clock_readings = replica
            .clock_readings
            .select_readings(&context.committee, parent_number)
            .ok_or_else(Vec::new)?;
        let fences = sources.recovery.list_fence_requests();
        let complaints = sources.monitor.collect_valid_complaints(context, parent_number);
        // The first owner rotates, so that a full cut does not always favor the same streams.
        let size = context.committee.size();
        let owners = context
            .committee
            .indexes()
            .cycle()
            .skip((request.round.view % size as u64) as usize)
            .take(size);
        let streams = owners.map(|owner| sources.inclusion.iter_proposable_entries(replica, owner));
        let cut = apply_rules(context, replica, request, &ancestors, |rules| {
            rules.extend_cut(
                rules.create_cut(clock_readings, fences, complaints, streams),
                sources.accusations.select_statements(context, rules.parent),
                sources.era_changes.create_closure(context.now.monotonic),
            )
        });
        let cut = HashedCut::new(Arc::new(cut));
        context.broadcast_message(AuthorityMessage::Cut(cut.cut.clone()));
        record_valid_proposal(context, replica, sources, &cut);
        self.schedule_next_proposal(context.now.monotonic);
        Ok(Step::Continue(Stage::Collecting(cut)))
    }
}

/// Whether the finalized chain and `unfinalized`, which extends it, reach the newest certified
/// cut. A child of any other chain would use a checkpoint number again.
fn covers_newest_certificate(replica: &Replica, unfinalized: &[HashedCut]) -> bool {
    replica.heights.newest_certificate.as_ref().is_none_or(|certificate| {
        certificate.header.number <= replica.chain.get_head().number
            || unfinalized.iter().any(|cut| cut.digest == certificate.header.cut_digest)
    })
}

/// Voters allow no time for pacing after a skipped view, or after two that are not finalized.
fn has_time_for_pacing(engine: &Engine, request: ProposalContext) -> bool {
    let finalized_round = engine.get_finalized_round().max(Round { view: 0, ..request.round });
    request.parent_view + 1 == request.round.view && request.parent_view <= finalized_round.view + 1
}

/// A faulty leader may show its cut to only f + 1 honest authorities, which random pulls can miss
/// until the next view has failed. So that view's leader asks every peer, and its voters ask that
/// leader. Returns whether a request was sent.
fn request_missing_parent(
    context: &mut Context,
    replica: &Replica,
    recovery: &Recovery,
    Proposal { request, is_own, .. }: &Proposal,
) -> bool {
    let is_missing = request.parent != replica.chain.get_head().digest
        && replica.chain.find_cut(&request.parent).is_none()
        && !is_voting_paused(replica, recovery);
    if is_missing {
        let pull = AuthorityMessage::Pull(PullTarget::Cut(request.parent));
        match is_own {
            true => context.broadcast_message(pull),
            false => context.send_message(request.leader, pull),
        }
    }
    is_missing
}

fn is_voting_paused(replica: &Replica, recovery: &Recovery) -> bool {
    // The engine keeps running during a repeated start check.
    !recovery.is_confirmed_active()
        || replica.chain.get_head().number.0
            > replica.heights.get_certified_through().0 + MAX_UNCERTIFIED_CUTS
}

fn validate_proposal(
    context: &mut Context,
    replica: &mut Replica,
    sources: &mut ProposalSources,
    request: ProposalContext,
    digest: CutDigest,
    open_time: Duration,
) -> Result<Step, MissingData> {
    let ancestors = collect_ancestors(replica, request);
    if let Ok(ancestors) = &ancestors
        && let Some(parent) = find_epoch_end(request, ancestors)
    {
        return Ok(if digest == parent.digest {
            Step::Continue(Stage::Collecting(parent.clone()))
        } else {
            Step::Reject(digest, InvalidCut::EpochEnded)
        });
    }
    let Some(cut) = replica.chain.find_cut(&digest).cloned() else {
        let mut missing = ancestors.err().unwrap_or_default();
        missing.push(MissingItem::for_cut(digest, Some(request.leader)));
        return Err(missing);
    };
    let ancestors = ancestors?;
    let verdict = apply_rules(context, replica, request, &ancestors, |rules| {
        rules.validate_cut(&cut)?;
        rules.check_inclusion(&cut, sources.inclusion.iter_required_entries(replica, open_time))
    });
    if let Err(error) = verdict {
        return Ok(Step::Reject(digest, error));
    }
    sources.monitor.check_censorship(context, replica, request.leader, &cut, &ancestors, open_time);
    let mut proposed_digests = collect_commitments(&ancestors);
    proposed_digests.extend(cut.entries.iter().map(|entry| entry.digest));
    sources.inclusion.report_omitted_commitments(context, replica, &proposed_digests);
    record_valid_proposal(context, replica, sources, &cut);
    Ok(Step::Continue(Stage::Collecting(cut)))
}

fn record_valid_proposal(
    context: &mut Context,
    replica: &mut Replica,
    sources: &mut ProposalSources,
    cut: &HashedCut,
) {
    context.record_milestone(cut, Milestone::Proposed);
    sources.monitor.record_proposal(context.now.monotonic, cut.digest);
    // The leader learns of a quorum of `Have`s before the others do.
    cut.entries.iter().for_each(|entry| replica.publish_to_feed(context, entry.digest));
    replica.chain.add_candidate(cut.clone());
}

fn persist_cut(
    context: &Context,
    replica: &mut Replica,
    leader: AuthorityIndex,
    cut: &HashedCut,
) -> Step {
    let is_wrong = |entry: &&CutEntry| {
        replica.pool.get(&entry.digest).is_some_and(|held| held.entry != **entry)
    };
    if let Some(entry) = cut.entries.iter().find(is_wrong) {
        return Step::Reject(cut.digest, InvalidCut::WrongEntry(entry.digest));
    }
    let missing = list_missing_commitments(context, replica, cut, Some(leader));
    if !missing.is_empty() || !replica.can_append_records(&context.limits) {
        return Step::Wait(missing);
    }
    Step::Continue(Stage::Persisting(cut.digest, replica.log.append_voted_cut(cut)))
}

/// Returns the cuts between the finalized head and the proposal, oldest first.
fn collect_ancestors(
    replica: &mut Replica,
    request: ProposalContext,
) -> Result<Vec<HashedCut>, MissingData> {
    // A proposal that skips the head can never be finalized.
    let parent_round = Round { view: request.parent_view, ..request.round };
    if parent_round < replica.chain.get_head().get_round() {
        return Err(Vec::new());
    }
    match replica.chain.trace_ancestry(request.parent) {
        Ancestry::Complete(cuts) if covers_newest_certificate(replica, &cuts) => Ok(cuts),
        Ancestry::Missing(digest) => Err(vec![MissingItem::for_cut(digest, None)]),
        Ancestry::Complete(_) | Ancestry::Obsolete => Err(Vec::new()),
    }
}

fn apply_rules<T>(
    context: &Context,
    replica: &Replica,
    request: ProposalContext,
    ancestors: &[HashedCut],
    apply: impl FnOnce(CutRules) -> T,
) -> T {
    let unfinalized = collect_commitments(ancestors);
    apply(CutRules {
        eras: &context.eras,
        committee: &context.committee,
        limits: &context.limits,
        context: request,
        parent: ancestors.last().unwrap_or(replica.chain.get_head()),
        is_in_ancestor: &|entry| {
            unfinalized.contains(&entry.digest) || replica.chain.find_ordered(entry).is_some()
        },
    })
}

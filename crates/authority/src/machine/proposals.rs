//! Answers to consensus: this authority's own proposals, and its verdicts on those of others.

use std::{sync::Arc, time::Duration};

use quorumsync_types::{
    AuthorityIndex, AuthorityMessage, CUT_INTERVAL, ConsensusCommand, CutDigest, CutEntry,
    IncidentKind, ProposalContext, PullTarget, Round,
};

use super::{Authority, pulls::MissingData};
use crate::{
    CutRules, InvalidCut, LogRecord, WriteId,
    chain::{Ancestry, HashedCut, collect_commitments},
    pull::MissingItem,
    timings::Milestone,
};

/// Voting pauses while more finalized cuts than this lack a certificate, so that ordering cannot
/// outrun building.
pub(super) const MAX_UNCERTIFIED_CUTS: u64 = 4;

pub(super) struct Proposal {
    context: ProposalContext,
    /// Whether consensus asked for a proposal, not for a verdict.
    is_own: bool,
    open_time: Duration,
    stage: Stage,
    has_requested_parent: bool,
}

enum Stage {
    /// This authority leads, and the previous proposal is less than [`CUT_INTERVAL`] old.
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
fn find_epoch_end(context: ProposalContext, ancestors: &[HashedCut]) -> Option<&HashedCut> {
    ancestors.last().filter(|parent| parent.get_child_epoch() > context.round.epoch)
}

impl Authority {
    /// Replaces the open request: consensus has left its view. `digest` is `None` for the leader.
    pub(super) fn open_proposal(&mut self, context: ProposalContext, digest: Option<CutDigest>) {
        if digest.is_some() {
            self.next_proposal_time = self.now.monotonic + CUT_INTERVAL;
        }
        let stage = match digest {
            Some(digest) => Stage::Validating(digest),
            None if self.has_time_for_pacing(context) => Stage::Pacing,
            None => Stage::Creating,
        };
        self.proposal = Some(Proposal {
            context,
            is_own: digest.is_none(),
            open_time: self.now.monotonic,
            stage,
            has_requested_parent: false,
        });
    }

    /// Voters allow no time for pacing after a skipped view, or after two that are not finalized.
    fn has_time_for_pacing(&self, context: ProposalContext) -> bool {
        let finalized_round = self.engine.finalized_round.max(Round { view: 0, ..context.round });
        context.parent_view + 1 == context.round.view
            && context.parent_view <= finalized_round.view + 1
    }

    /// Returns the leader of the open proposal, if it waits for the cut `digest`.
    pub(super) fn find_proposer(&self, digest: CutDigest) -> Option<AuthorityIndex> {
        let proposal = self.proposal.as_ref()?;
        matches!(proposal.stage, Stage::Validating(proposed) if proposed == digest)
            .then_some(proposal.context.leader)
    }

    pub(super) fn get_proposal_deadline(&self) -> Option<Duration> {
        let is_paced = matches!(self.proposal.as_ref()?.stage, Stage::Pacing);
        is_paced.then_some(self.next_proposal_time)
    }

    /// Returns the data for which the open proposal waits.
    pub(super) fn advance_proposal(&mut self) -> MissingData {
        while let Some(mut proposal) = self.proposal.take() {
            let (round, leader) = (proposal.context.round, proposal.context.leader);
            if round <= self.get_finalized_round()
                || round.epoch < self.chain.get_head().get_child_epoch()
            {
                break;
            }
            match self.run_stage(&proposal) {
                Step::Continue(stage) => self.proposal = Some(Proposal { stage, ..proposal }),
                Step::Wait(missing) => {
                    proposal.has_requested_parent =
                        proposal.has_requested_parent || self.request_missing_parent(&proposal);
                    self.proposal = Some(proposal);
                    return missing;
                }
                Step::Accept(digest) if proposal.is_own => {
                    self.counters.cuts_proposed += 1;
                    self.send_consensus_command(ConsensusCommand::Proposed {
                        round,
                        digest: Some(digest),
                    });
                }
                Step::Accept(digest) => self.send_consensus_command(ConsensusCommand::Verified {
                    round,
                    digest,
                    valid: true,
                }),
                Step::Reject(digest, error) => {
                    self.counters.cuts_rejected += 1;
                    if !matches!(error, InvalidCut::OmittedCommitment(_)) {
                        self.report_incident(
                            leader,
                            IncidentKind::InvalidMessage,
                            format!("view {}: {error}", round.view),
                        );
                    }
                    self.send_consensus_command(ConsensusCommand::Verified {
                        round,
                        digest,
                        valid: false,
                    });
                }
            }
        }
        Vec::new()
    }

    /// A faulty leader may show its cut to only f + 1 honest authorities, which random pulls can miss
    /// until the next view has failed. So that view's leader asks every peer, and its voters ask that
    /// leader. Returns whether a request was sent.
    fn request_missing_parent(&mut self, Proposal { context, is_own, .. }: &Proposal) -> bool {
        let is_missing = context.parent != self.chain.get_head().digest
            && self.chain.find_cut(&context.parent).is_none()
            && !self.is_voting_paused();
        if is_missing {
            let request = AuthorityMessage::Pull(PullTarget::Cut(context.parent));
            match is_own {
                true => self.broadcast_message(request),
                false => self.send_message(context.leader, request),
            }
        }
        is_missing
    }

    fn run_stage(&mut self, Proposal { context, open_time, stage, .. }: &Proposal) -> Step {
        match *stage {
            Stage::Pacing if self.now.monotonic < self.next_proposal_time => {
                Step::Wait(self.collect_ancestors(*context).err().unwrap_or_default())
            }
            Stage::Pacing => Step::Continue(Stage::Creating),
            Stage::Creating | Stage::Validating(_) if self.is_voting_paused() => {
                Step::Wait(Vec::new())
            }
            Stage::Creating => self.create_proposal(*context).unwrap_or_else(Step::Wait),
            Stage::Validating(digest) => {
                self.validate_proposal(*context, digest, *open_time).unwrap_or_else(Step::Wait)
            }
            Stage::Collecting(ref cut) => self.collect_commitments(context.leader, cut),
            Stage::Persisting(digest, write)
                if self.is_confirmed_active() && self.writes.is_durable(write) =>
            {
                Step::Accept(digest)
            }
            Stage::Persisting(..) => Step::Wait(Vec::new()),
        }
    }

    fn is_voting_paused(&self) -> bool {
        // The engine keeps running during a repeated start check.
        !self.is_confirmed_active()
            || self.chain.get_head().number.0
                > self.heights.get_certified_through().0 + MAX_UNCERTIFIED_CUTS
    }

    fn create_proposal(&mut self, context: ProposalContext) -> Result<Step, MissingData> {
        let ancestors = self.collect_ancestors(context)?;
        if let Some(parent) = find_epoch_end(context, &ancestors) {
            return Ok(Step::Continue(Stage::Collecting(parent.clone())));
        }
        let parent = ancestors.last().unwrap_or(self.chain.get_head());
        let clock_readings = self
            .clock_readings
            .select_readings(&self.committee, parent.number)
            .ok_or_else(Vec::new)?;
        let fences = self.fence_requests.values().copied().collect();
        let complaints = self.collect_valid_complaints(parent.number);
        // The first owner rotates, so that a full cut does not always favor the same streams.
        let size = self.committee.size();
        let owners = self
            .committee
            .indexes()
            .cycle()
            .skip((context.round.view % size as u64) as usize)
            .take(size);
        let streams = owners.map(|owner| self.iter_proposable_entries(owner));
        let cut = self.apply_rules(context, &ancestors, |rules| {
            rules.create_cut(clock_readings, fences, complaints, streams)
        });
        let cut = HashedCut::new(Arc::new(cut));
        self.broadcast_message(AuthorityMessage::Cut(cut.cut.clone()));
        self.record_valid_proposal(&cut);
        self.next_proposal_time = self.now.monotonic + CUT_INTERVAL;
        Ok(Step::Continue(Stage::Collecting(cut)))
    }

    fn validate_proposal(
        &mut self,
        context: ProposalContext,
        digest: CutDigest,
        open_time: Duration,
    ) -> Result<Step, MissingData> {
        let ancestors = self.collect_ancestors(context);
        if let Ok(ancestors) = &ancestors
            && let Some(parent) = find_epoch_end(context, ancestors)
        {
            return Ok(if digest == parent.digest {
                Step::Continue(Stage::Collecting(parent.clone()))
            } else {
                Step::Reject(digest, InvalidCut::EpochEnded)
            });
        }
        let Some(cut) = self.chain.find_cut(&digest).cloned() else {
            let mut missing = ancestors.err().unwrap_or_default();
            missing.push(MissingItem::for_cut(digest, Some(context.leader)));
            return Err(missing);
        };
        let ancestors = ancestors?;
        let verdict = self.apply_rules(context, &ancestors, |rules| {
            rules.validate_cut(&cut)?;
            rules.check_inclusion(&cut, self.iter_required_entries(open_time))
        });
        if let Err(error) = verdict {
            return Ok(Step::Reject(digest, error));
        }
        self.check_censorship(context.leader, &cut, &ancestors, open_time);
        self.record_valid_proposal(&cut);
        Ok(Step::Continue(Stage::Collecting(cut)))
    }

    fn record_valid_proposal(&mut self, cut: &HashedCut) {
        self.record_milestone(cut, Milestone::Proposed);
        self.monitor.record_proposal(self.now.monotonic, cut.digest);
        // The leader learns of a quorum of `Have`s before the others do.
        cut.entries.iter().for_each(|entry| self.publish_to_feed(entry.digest));
        self.chain.add_candidate(cut.clone());
    }

    fn collect_commitments(&mut self, leader: AuthorityIndex, cut: &HashedCut) -> Step {
        let is_wrong = |entry: &&CutEntry| {
            self.pool.get(&entry.digest).is_some_and(|held| held.entry != **entry)
        };
        if let Some(entry) = cut.entries.iter().find(is_wrong) {
            return Step::Reject(cut.digest, InvalidCut::WrongEntry(entry.digest));
        }
        let missing = self.list_missing_commitments(cut, Some(leader));
        if !missing.is_empty() || !self.can_append_records() {
            return Step::Wait(missing);
        }
        let write = self.writes.append_record(LogRecord::Cut(cut.cut.clone()));
        self.voted_cuts.truncate(MAX_UNCERTIFIED_CUTS as usize);
        self.voted_cuts.push_front(cut.digest);
        Step::Continue(Stage::Persisting(cut.digest, write))
    }

    /// Returns the cuts between the finalized head and the proposal, oldest first.
    fn collect_ancestors(
        &mut self,
        context: ProposalContext,
    ) -> Result<Vec<HashedCut>, MissingData> {
        // A proposal that skips the head can never be finalized.
        let parent_round = Round { view: context.parent_view, ..context.round };
        if parent_round < self.chain.get_head().get_round() {
            return Err(Vec::new());
        }
        match self.chain.trace_ancestry(context.parent) {
            Ancestry::Complete(cuts) if self.covers_newest_certificate(&cuts) => Ok(cuts),
            Ancestry::Missing(digest) => Err(vec![MissingItem::for_cut(digest, None)]),
            Ancestry::Complete(_) | Ancestry::Obsolete => Err(Vec::new()),
        }
    }

    fn apply_rules<T>(
        &self,
        context: ProposalContext,
        ancestors: &[HashedCut],
        apply: impl FnOnce(CutRules) -> T,
    ) -> T {
        let unfinalized = collect_commitments(ancestors);
        apply(CutRules {
            committee: &self.committee,
            limits: &self.limits,
            context,
            parent: ancestors.last().unwrap_or(self.chain.get_head()),
            is_in_ancestor: &|entry| {
                unfinalized.contains(&entry.digest) || self.chain.find_ordered(entry).is_some()
            },
        })
    }
}

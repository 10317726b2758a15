//! The chain of eras in the certified history. It takes nothing from a node's era table.

use std::collections::BTreeSet;

use quorumsync_types::{AuthorityIndex, CheckpointNumber, EraNumber, Manifest, Penalty};

use crate::{Plan, Role, Violation, report::ensure};

#[derive(Clone)]
pub(crate) struct EraRecord {
    pub first_checkpoint: CheckpointNumber,
    pub members: BTreeSet<AuthorityIndex>,
    /// Computed here, so that a wrong quorum in the product is a violation.
    pub quorum: usize,
    /// The honest signatures with which the faulty members could complete a certificate.
    pub required_honest_votes: usize,
}

#[derive(Clone)]
pub(crate) struct EraChecker {
    /// By number, for the planned eras too. Those begin at no checkpoint yet.
    eras: Vec<EraRecord>,
    current: EraNumber,
    faulty: BTreeSet<AuthorityIndex>,
    /// The leaders that the newest cut excludes.
    excluded: BTreeSet<AuthorityIndex>,
}

impl EraChecker {
    pub fn new(plan: &Plan) -> Self {
        let faulty_hosts = plan.hosts.iter().filter(|host| host.role != Role::Honest);
        let faulty = BTreeSet::from_iter(faulty_hosts.filter_map(|host| host.node.as_authority()));
        let create_record = |indexes: &[u16], first_checkpoint| {
            let members = BTreeSet::from_iter(indexes.iter().copied().map(AuthorityIndex));
            let quorum = members.len() - (members.len() - 1) / 3;
            let required_honest_votes = quorum.saturating_sub((&members & &faulty).len());
            EraRecord {
                first_checkpoint: CheckpointNumber(first_checkpoint),
                members,
                quorum,
                required_honest_votes,
            }
        };
        let genesis = create_record(&Vec::from_iter(0..plan.count_authorities()), 0);
        let planned = plan.eras.iter().map(|era| create_record(&era.members, u64::MAX));
        let eras = [genesis].into_iter().chain(planned).collect();
        Self { eras, current: EraNumber::GENESIS, faulty, excluded: BTreeSet::new() }
    }

    /// Returns the era `number`, if it has begun.
    pub fn get_era(&self, number: EraNumber) -> Option<&EraRecord> {
        self.eras.get(number.0 as usize).filter(|_| number <= self.current)
    }

    pub fn find_era(&self, number: CheckpointNumber) -> &EraRecord {
        self.eras.iter().rfind(|era| era.first_checkpoint <= number).expect("genesis has an era")
    }

    pub fn count_exclusions(&self) -> usize {
        self.excluded.len()
    }

    pub fn append_checkpoint(
        &mut self,
        Manifest { header, cut, .. }: &Manifest,
    ) -> Result<(), Violation> {
        let (number, current) = (header.number, self.current);
        ensure!(
            Handover,
            header.era == current,
            "checkpoint {number} names era {}, not {current}",
            header.era
        );
        let members = &self.eras[current.0 as usize].members;
        let has_only_members = cut.entries.iter().all(|entry| members.contains(&entry.owner));
        ensure!(
            Handover,
            has_only_members,
            "checkpoint {number} orders the stream of a non-member"
        );
        if let Some(closure) = &cut.closure {
            let (change, index) = (&closure.approved.change, current.0 as usize + 1);
            let members =
                BTreeSet::from_iter(change.next.members.iter().map(|member| member.index));
            let is_approved =
                self.eras.get(index).is_some_and(|planned| planned.members == members);
            ensure!(
                Handover,
                is_approved,
                "checkpoint {number} begins an era that nobody approved"
            );
            let signers =
                BTreeSet::from_iter(closure.readiness.iter().map(|statement| statement.signer));
            let ready_count = (&signers & &members).len();
            ensure!(
                Handover,
                ready_count >= self.eras[index].quorum.max(change.required_ready_count.into()),
                "checkpoint {number} closes era {current} with only {ready_count} ready members"
            );
            (self.current, self.eras[index].first_checkpoint) = (current.next(), number.next());
        }
        self.check_exclusions(number, &cut.penalties)
    }

    fn check_exclusions(
        &mut self,
        number: CheckpointNumber,
        penalties: &[Penalty],
    ) -> Result<(), Violation> {
        let exclusions =
            penalties.iter().filter(|penalty| penalty.is_exclusion() && penalty.is_suspended);
        let excluded = BTreeSet::from_iter(exclusions.map(|penalty| penalty.leader));
        ensure!(
            Evidence,
            excluded.is_subset(&self.faulty),
            "checkpoint {number} excludes an honest leader"
        );
        let era = &self.eras[self.current.0 as usize];
        let is_at_limit = excluded.len() == era.members.len() - era.quorum;
        let is_kept = (&self.excluded & &era.members).is_subset(&excluded);
        ensure!(
            Evidence,
            is_kept || is_at_limit,
            "checkpoint {number} lets a proven offender lead again"
        );
        self.excluded = excluded;
        Ok(())
    }
}

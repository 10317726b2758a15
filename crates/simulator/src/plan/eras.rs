//! Adds era changes to a plan, with faults that are timed by each handover.

use std::{collections::BTreeSet, time::Duration};

use quorumsync_storage::Fault;
use quorumsync_types::{AuthorityIndex, FIRST_RULES_VERSION, ROTATION_RULES_VERSION};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{FaultAction, HostAction, HostIndex, HostPlan, Plan, Role, random::choose_value};

/// Separates these draws from those of the rest of the plan.
const RNG_STREAM: u64 = 1;

/// One era after that of genesis.
#[derive(Clone, Debug)]
pub struct EraPlan {
    /// The operator submits the change from this time on, once the previous era has begun.
    pub start_time: Duration,
    /// Ascending, like `standbys`. Each index needs a host.
    pub members: Vec<u16>,
    pub standbys: Vec<u16>,
    pub stream_rate: u64,
    /// From version 2 on, clients rotate keys.
    pub rules_version: u16,
    /// By the time since the first proposal of the closing cut.
    pub handover_faults: Vec<(Duration, FaultAction)>,
}

impl Plan {
    /// Adds a host for the next unused authority index, and returns that index.
    pub fn add_joiner(&mut self, template: HostIndex) -> u16 {
        let index = self.count_authorities() + self.joiner_count;
        let node = AuthorityIndex(index).into();
        self.hosts.push(HostPlan { node, role: Role::Honest, ..self.hosts[template].clone() });
        self.joiner_count += 1;
        index
    }

    /// Draws up to four eras. In each, the faulty members stay within that era's f.
    #[must_use]
    pub fn with_random_eras(self) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(RNG_STREAM);
        let mut generator = EraGenerator::new(rng, self);
        let era_count = generator.rng.random_range(1..=4);
        let heal_time = generator.plan.heal_time;
        let mut start_times =
            Vec::from_iter((0..era_count).map(|_| heal_time.mul_f64(generator.rng.random())));
        start_times.sort();
        start_times.into_iter().for_each(|start_time| generator.add_era(start_time));
        let first_rotating_index = generator.rng.random_range(0..=era_count);
        for era in &mut generator.plan.eras[first_rotating_index..] {
            era.rules_version = ROTATION_RULES_VERSION;
        }
        generator.plan
    }

    /// Tells whether `host` stays down after healing.
    pub(crate) fn is_lost(&self, host: HostIndex) -> bool {
        self.faults.iter().any(|fault| {
            matches!(*fault, (time, FaultAction::Host(index, HostAction::Kill))
                if (time, index) == (self.heal_time, host))
        })
    }
}

struct EraGenerator {
    rng: ChaCha8Rng,
    plan: Plan,
    members: BTreeSet<u16>,
    /// The standbys that have never been members. Any other may be fenced, and so never ready.
    joiners: BTreeSet<u16>,
    /// The authorities that are Byzantine, have a twin, or stay down after healing.
    faulty: BTreeSet<u16>,
    min_member_count: usize,
    stream_rate: u64,
}

impl EraGenerator {
    fn new(rng: ChaCha8Rng, plan: Plan) -> Self {
        let members = BTreeSet::from_iter(0..plan.count_authorities());
        let is_faulty = |&index: &u16| {
            plan.hosts[usize::from(index)].role != Role::Honest || plan.is_lost(index.into())
        };
        // In a smaller committee, the wrong clocks could be a majority.
        let has_wrong_clocks = plan.faults.iter().any(|(_, action)| {
            matches!(action, FaultAction::Host(_, HostAction::SetClockOffset { milliseconds })
                if *milliseconds != 0)
        });
        let min_member_count =
            if has_wrong_clocks { members.len() } else { (members.len() - 1) / 3 * 3 + 1 };
        Self {
            faulty: members.iter().copied().filter(is_faulty).collect(),
            stream_rate: plan.parameters.stream_rate,
            joiners: BTreeSet::new(),
            rng,
            plan,
            members,
            min_member_count,
        }
    }

    fn add_era(&mut self, start_time: Duration) {
        let previous = self.members.clone();
        let promotion_share = choose_value(&mut self.rng, &[0.5, 1.0, 1.0]);
        self.members.extend(self.joiners.extract_if(.., |_| self.rng.random_bool(promotion_share)));
        // A key that was no standby cannot be ready, so it counts among the f until it has started.
        let max_faulty = (self.min_member_count - 1) / 3;
        if self.faulty.intersection(&self.members).count() < max_faulty && self.rng.random_bool(0.3)
        {
            self.members.insert(self.plan.add_joiner(0));
        }
        let max_leaver_count = (self.members.len() - self.min_member_count).min(previous.len());
        let leaver_count = choose_value(
            &mut self.rng,
            &[0, max_leaver_count / 2, max_leaver_count, max_leaver_count],
        );
        let mut leavers = previous.iter().copied().sample(&mut self.rng, leaver_count);
        leavers.iter().for_each(|leaver| _ = self.members.remove(leaver));
        leavers.retain(|_| self.rng.random_bool(0.2));
        if self.plan.joiner_count < self.plan.count_authorities() {
            for _ in 0..choose_value(&mut self.rng, &[0, 1, 1, 2, previous.len()]) {
                let template = self.rng.random_range(0..self.plan.count_authorities()).into();
                self.joiners.insert(self.plan.add_joiner(template));
            }
        }
        if self.rng.random_bool(0.4) {
            self.stream_rate = choose_value(&mut self.rng, &[20, 50, 100, 500]);
        }
        let standbys = BTreeSet::from_iter(self.joiners.iter().copied().chain(leavers));
        let handover_faults = self.draw_handover_faults(&(&previous | &self.members));
        self.plan.eras.push(EraPlan {
            start_time,
            members: self.members.iter().copied().collect(),
            standbys: standbys.into_iter().collect(),
            stream_rate: self.stream_rate,
            rules_version: FIRST_RULES_VERSION,
            handover_faults,
        });
    }

    /// Each fault ends within seconds, since the handover may follow the plan's healing.
    fn draw_handover_faults(&mut self, indexes: &BTreeSet<u16>) -> Vec<(Duration, FaultAction)> {
        use HostAction::{
            BackUpDisk, FailDisk, Kill, LosePower, RepairDisk, RestoreDisk, SetPaused, Start,
        };
        let is_eligible = |host: &HostPlan| {
            let index = host.node.as_authority().map(|index| index.0);
            index.is_none_or(|index| indexes.contains(&index) && !self.faulty.contains(&index))
        };
        let hosts = Vec::from_iter(
            (0..self.plan.hosts.len()).filter(|&host| is_eligible(&self.plan.hosts[host])),
        );
        let (rng, mut faults) = (&mut self.rng, Vec::new());
        for _ in 0..choose_value(rng, &[0, 1, 1, 2, 3]) {
            let max_start_ms = choose_value(rng, &[100, 400, 1_500]);
            let start = Duration::from_millis(rng.random_range(0..max_start_ms));
            let end = start + Duration::from_millis(rng.random_range(0..3_000));
            let crash =
                FailDisk { after_mutation_count: rng.random_range(0..20), fault: Fault::Crash };
            let schedules = [
                &[(start, Kill), (end, Start)][..],
                &[(start, LosePower), (end, Start)],
                &[(start, crash), (end, RepairDisk)],
                &[(start, SetPaused(true)), (end, SetPaused(false))],
                &[(Duration::ZERO, BackUpDisk), (end, RestoreDisk), (end, Start)],
            ];
            let schedule = choose_value(rng, &schedules);
            let share = choose_value(rng, &[0.15, 0.15, 0.5, 1.0]);
            for &host in hosts.iter().filter(|_| rng.random_bool(share)) {
                faults.extend(
                    schedule.iter().map(|&(time, action)| (time, FaultAction::Host(host, action))),
                );
            }
        }
        faults
    }
}

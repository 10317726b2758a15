//! Draws the schedules in which rollbacks of single disks come closest to forming a second quorum.
//!
//! A minority is cut off and lags. The other authorities are then rolled back one at a time and
//! moved to its side. The links among them were cut, so none holds another's forgotten votes.

use std::{ops::Range, time::Duration};

use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{FaultAction, HostAction, HostIndex, Plan, Role, random::choose_value};

struct RollbackSchedule<'a> {
    rng: &'a mut ChaCha8Rng,
    plan: &'a mut Plan,
    time: Duration,
    /// The authorities that are rolled back, in order.
    targets: Vec<HostIndex>,
}

/// Favors `signing/` and `consensus/`, alone and together, and the store alone.
pub fn draw_partial_restore(rng: &mut ChaCha8Rng) -> HostAction {
    let masks = [0b1, 0b10, 0b11, 0b10_0000, rng.random_range(1..=0b11_1111)];
    HostAction::RestoreDirectories { mask: choose_value(rng, &masks) }
}

/// Adds fewer than f faulty authorities, and rollbacks that are each one of `actions`.
pub(super) fn add_rollbacks(rng: &mut ChaCha8Rng, plan: &mut Plan, actions: &[HostAction]) {
    let authority_count = usize::from(plan.count_authorities());
    let max_faulty = (authority_count - 1) / 3;
    let mut authorities: Vec<_> = (0..authority_count).collect();
    authorities.shuffle(rng);
    let mut minority: Vec<_> = authorities.drain(..max_faulty).collect();
    minority.extend((authority_count..plan.hosts.len()).filter(|_| rng.random_bool(0.25)));
    let faulty_count = choose_value(rng, &[0, max_faulty - 1, max_faulty - 1]);
    let twin_probability = choose_value(rng, &[0.5, 1.0]);
    for host in authorities.drain(..faulty_count) {
        if rng.random_bool(twin_probability) {
            minority.push(plan.add_twin(host));
        } else {
            plan.hosts[host].role = Role::Byzantine;
        }
    }
    // With the minority and the faulty authorities, this many make a quorum.
    authorities.truncate(authority_count - 2 * max_faulty - faulty_count);
    plan.max_recovering_count = Some(1);
    // The wait would outlast the links that each step opens, and so hide a faulty start check.
    plan.waits_for_certificates = false;
    let mut schedule = RollbackSchedule { rng, plan, time: Duration::ZERO, targets: authorities };
    schedule.add_steps(&minority, actions);
}

impl RollbackSchedule<'_> {
    fn add_steps(&mut self, lagging_hosts: &[HostIndex], actions: &[HostAction]) {
        let (targets, mut minority) = (self.targets.clone(), lagging_hosts.to_vec());
        self.advance_time(1_000..3_000);
        self.split_network(&minority, &targets, &[]);
        self.advance_time(0..1_000);
        targets.iter().for_each(|&host| self.add_actions(host, &[HostAction::BackUpDisk]));
        // Few leaders reach a quorum now, so a checkpoint takes several seconds.
        self.advance_time(8_000..25_000);

        let rejoin_probability = choose_value(self.rng, &[0.0, 0.0, 0.5, 1.0]);
        let repeat_count = if rejoin_probability > 0.0 { 2 } else { 0 };
        for position in (0..targets.len()).cycle().take(targets.len() + repeat_count) {
            let (host, later_targets) = (targets[position], &targets[position + 1..]);
            let action = choose_value(self.rng, actions);
            self.add_actions(host, &[action, HostAction::Start]);
            minority.push(host);
            // The later targets restart too, and reach `host` about long enough for its start check.
            for &other in later_targets {
                self.add_actions(other, &[HostAction::Kill, HostAction::Start]);
            }
            let open_links: Vec<_> = later_targets.iter().map(|&other| [host, other]).collect();
            self.split_network(&minority, later_targets, &open_links);
            self.advance_time(300..1_000);
            self.split_network(&minority, later_targets, &[]);
            self.advance_time(500..3_000);
            // Only a quorum can make `host` ready, and so permit the next rollback.
            if self.rng.random_bool(rejoin_probability) {
                minority.truncate(lagging_hosts.len());
                self.split_network(&minority, &[], &[]);
                self.advance_time(2_000..6_000);
            }
        }
        self.advance_time(3_000..10_000);
        self.plan.heal_time = self.time;
    }

    /// Cuts the links between `minority` and the rest, and among `separated_hosts`, but no `open_links`.
    fn split_network(
        &mut self,
        minority: &[HostIndex],
        separated_hosts: &[HostIndex],
        open_links: &[[HostIndex; 2]],
    ) {
        let is_cut = |&[first, second]: &[HostIndex; 2]| {
            let is_open =
                open_links.iter().any(|link| link.contains(&first) && link.contains(&second));
            let is_separated =
                separated_hosts.contains(&first) && separated_hosts.contains(&second);
            !is_open && (is_separated || minority.contains(&first) != minority.contains(&second))
        };
        let cut_links = FaultAction::CutLinks(self.plan.iter_links().filter(is_cut).collect());
        let actions = [cut_links, FaultAction::RouteTwins(minority.to_vec())];
        self.plan.faults.extend(actions.map(|action| (self.time, action)));
    }

    fn add_actions(&mut self, host: HostIndex, actions: &[HostAction]) {
        let faults = actions.iter().map(|&action| (self.time, FaultAction::Host(host, action)));
        self.plan.faults.extend(faults);
    }

    fn advance_time(&mut self, milliseconds: Range<u64>) {
        self.time += Duration::from_millis(self.rng.random_range(milliseconds));
    }
}

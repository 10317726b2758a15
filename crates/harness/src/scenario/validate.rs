//! Checks of a scenario that its types cannot express. Each error names the field and the value.

use std::collections::BTreeSet;
use std::fmt::Display;

use quorumsync_types::EraNumber;

use super::{
    Action, ByzantineEntry, ClusterState, Expectation, Fault, FaultEvent, LinkEntry, Load,
    MachineEntry, ProcessState, RandomFaults, Scenario, ScenarioError, Selection, Slowdown,
    compute_quorum,
};

type Validation = Result<(), ScenarioError>;

const MAX_DURATION_S: f64 = 7.0 * 86_400.0;
const MAX_RATE: f64 = 10_000_000.0;

/// A table of the file, which prefixes the field names in errors.
struct Table<'a> {
    prefix: String,
    scenario: &'a Scenario,
}

pub(super) fn validate_fields(scenario: &Scenario) -> Validation {
    let open_table = |prefix: &str| Table { prefix: prefix.to_owned(), scenario };
    open_table("").validate_root()?;
    open_table("load.").validate_load(&scenario.load)?;
    for index in 0..scenario.zones.len() {
        open_table(&format!("zone[{index}].")).validate_zone(index)?;
    }
    for (index, link) in scenario.links.iter().enumerate() {
        open_table(&format!("link[{index}].")).validate_link(link)?;
    }
    for (index, machine) in scenario.machines.iter().enumerate() {
        open_table(&format!("machine[{index}].")).validate_machine(machine)?;
    }
    for (index, slowdown) in scenario.slowdowns.iter().enumerate() {
        open_table(&format!("slowdown[{index}].")).validate_slowdown(slowdown)?;
    }
    for (index, storage) in scenario.storage.iter().enumerate() {
        open_table(&format!("storage[{index}]."))
            .require_known_nodes(&storage.authorities, &storage.mirrors)?;
    }
    for index in 0..scenario.eras.len() {
        open_table(&format!("era[{index}].")).validate_era(index)?;
    }
    open_table("").validate_joiners()?;
    for (index, fault) in scenario.faults.iter().enumerate() {
        open_table(&format!("fault[{index}].")).validate_fault(fault)?;
    }
    if let Some(random_faults) = &scenario.random_faults {
        open_table("random_faults.").validate_random_faults(random_faults)?;
    }
    for (index, entry) in scenario.byzantine.iter().enumerate() {
        open_table(&format!("byzantine[{index}].")).validate_byzantine(entry)?;
    }
    for (index, expectation) in scenario.expectations.iter().enumerate() {
        open_table(&format!("expect[{index}].")).validate_expectation(expectation)?;
    }
    Ok(())
}

/// Checks that each disk action finds its node in the state that it needs.
pub(super) fn validate_schedule(schedule: &[FaultEvent]) -> Validation {
    let mut state = ClusterState::default();
    let mut backed_up_nodes = BTreeSet::new();
    for event in schedule {
        for &node in &event.nodes {
            let is_stopped = state.get_process_state(node) == ProcessState::Stopped;
            let problem = match event.action {
                Action::BackupDisk => {
                    backed_up_nodes.insert(node);
                    continue;
                }
                Action::WipeDisk | Action::RestoreDisk if !is_stopped => "is not stopped",
                Action::RestoreDisk if !backed_up_nodes.contains(&node) => {
                    "has no earlier backup_disk"
                }
                _ => continue,
            };
            return Err(ScenarioError::Invalid {
                field: format!("fault {} with at_s = {}", event.action, event.at_s),
                reason: format!("{node} {problem}"),
            });
        }
        state.apply_event(event);
    }
    Ok(())
}

impl Table<'_> {
    fn validate_root(&self) -> Validation {
        let Scenario { cluster, network, queries, .. } = self.scenario;
        self.require_duration("duration_s", self.scenario.duration_s)?;
        self.require_duration("drain_timeout_s", self.scenario.drain_timeout_s)?;
        self.require_duration("recovery_timeout_s", self.scenario.recovery_timeout_s)?;
        self.require_range(
            "cluster.authorities",
            f64::from(cluster.authorities),
            1.0,
            quorumsync_types::MAX_AUTHORITIES as f64,
        )?;
        let genesis_count = cluster.genesis_authorities.map(f64::from);
        self.require_range(
            "cluster.genesis_authorities",
            genesis_count,
            1.0,
            cluster.authorities.into(),
        )?;
        self.require_range("cluster.mirrors", f64::from(cluster.mirrors), 0.0, 10_000.0)?;
        self.require_range(
            "cluster.stream_rate",
            cluster.stream_rate.map(f64::from),
            1.0,
            MAX_RATE,
        )?;
        self.require_range("network.node_mbit_s", network.node_mbit_s, 0.001, MAX_RATE)?;
        self.require_range("network.zone_mbit_s", network.zone_mbit_s, 0.001, MAX_RATE)?;
        self.require_range("network.zone_rtt_ms", network.zone_rtt_ms, 0.0, 600_000.0)?;
        self.require_range("queries.rate_per_mirror", queries.rate_per_mirror, 0.0, MAX_RATE)?;
        self.require_weights("queries.mix", &queries.mix.to_weights())
    }

    fn validate_era(&self, index: usize) -> Validation {
        let (scenario, entry) = (self.scenario, &self.scenario.eras[index]);
        let previous_s = index.checked_sub(1).map_or(0.0, |previous| scenario.eras[previous].at_s);
        self.require_range("at_s", entry.at_s, previous_s, scenario.duration_s)?;
        self.require_range("stream_rate", entry.stream_rate.map(f64::from), 1.0, 1e6)?;
        for (field, selection) in
            [("members", Some(&entry.members)), ("standbys", entry.standbys.as_ref())]
        {
            let max_index = selection.and_then(Selection::get_max_index).map(f64::from);
            self.require_range(field, max_index, 0.0, (scenario.cluster.authorities - 1).into())?;
        }
        let list_authorities = |number: usize| {
            let era = EraNumber(number as u32);
            [scenario.list_members(era), scenario.list_standbys(era)].concat()
        };
        let (mut listed, previous) = (list_authorities(index + 1), list_authorities(index));
        listed.sort_unstable();
        self.require("standbys", listed.is_sorted_by(|a, b| a < b), "one is also a member")?;
        let first_new = (0..=index).flat_map(list_authorities).max().map_or(0, |last| last + 1);
        for (&actual, expected) in
            listed.iter().filter(|it| !previous.contains(it)).zip(first_new..)
        {
            let reason = format!("the next new authority is {expected}, not {actual}");
            self.require("members", actual == expected, reason)?;
        }
        let members = scenario.list_members(EraNumber(index as u32 + 1));
        let running_count = members.iter().filter(|member| previous.contains(member)).count();
        let ready_count = entry.ready_count.map_or(members.len() as f64, f64::from);
        self.require_range(
            "ready_count",
            ready_count,
            compute_quorum(members.len()) as f64,
            running_count as f64,
        )
    }

    fn validate_joiners(&self) -> Validation {
        let (scenario, last_era) = (self.scenario, self.scenario.get_last_era());
        let eras = (0..=last_era.0).map(EraNumber);
        let listed = eras.flat_map(|era| [scenario.list_members(era), scenario.list_standbys(era)]);
        let last_index = scenario.cluster.authorities - 1;
        let reason = format!("no era lists authority {last_index}");
        self.require("cluster.authorities", listed.flatten().any(|it| it == last_index), reason)?;
        let leak_s = scenario.leak_genesis_keys_at_s;
        self.require_range("leak_genesis_keys_at_s", leak_s, 0.0, scenario.duration_s)?;
        let mut leaked = scenario.cluster.list_nodes().filter(|&node| scenario.is_key_leaked(node));
        let is_retired = leaked.all(|node| !scenario.is_member(last_era, node));
        self.require("leak_genesis_keys_at_s", is_retired, "the last era keeps a member of genesis")
    }

    fn validate_link(&self, link: &LinkEntry) -> Validation {
        self.require_known_nodes(&link.authorities, &link.mirrors)?;
        let has_default = self.scenario.network.node_mbit_s.is_some();
        self.require("mbit_s", has_default, "needs network.node_mbit_s for the other nodes")?;
        self.require_range("mbit_s", link.mbit_s, 0.001, MAX_RATE)
    }

    fn validate_machine(&self, machine: &MachineEntry) -> Validation {
        self.require_selection(&machine.authorities, &machine.mirrors)?;
        self.require_known_nodes(&machine.authorities, &machine.mirrors)?;
        self.require_range("cores", f64::from(machine.cores), 1.0, 1024.0)
    }

    fn validate_slowdown(&self, slowdown: &Slowdown) -> Validation {
        let Slowdown { authorities, mirrors, from_s, stolen_share, .. } = slowdown;
        self.require_selection(authorities, mirrors)?;
        self.require_known_nodes(authorities, mirrors)?;
        self.require_window(*from_s, slowdown.until_s)?;
        let has_effect = stolen_share.is_some() || slowdown.affects_disk();
        self.require("stolen_share", has_effect, "set it, disk_mb_s or fsync_ms")?;
        self.require_range("stolen_share", *stolen_share, 0.01, 0.99)?;
        self.require_range("disk_mb_s", slowdown.disk_mb_s, 0.001, 1e6)?;
        self.require_range("fsync_ms", slowdown.fsync_ms, 0.0, 600_000.0)?;
        for node in self.scenario.cluster.select_nodes(authorities, mirrors) {
            let has_cores = stolen_share.is_none() || self.scenario.find_core_count(node).is_some();
            self.require("stolen_share", has_cores, format!("needs machine.cores for {node}"))?;
            let slowdowns = self.scenario.list_slowdowns(node).into_iter();
            let active_count = slowdowns
                .filter(|other| (other.from_s..other.get_end_s()).contains(from_s))
                .count();
            let reason = format!("{from_s} lies within another slowdown of {node}");
            self.require("from_s", active_count <= 1, reason)?;
        }
        Ok(())
    }

    fn validate_load(&self, load: &Load) -> Validation {
        for &(from_s, rate) in &load.rate {
            self.require_range("rate", from_s, 0.0, MAX_DURATION_S)?;
            self.require_range("rate", rate, 0.0, MAX_RATE)?;
        }
        let is_ascending = load.rate.is_sorted_by(|left, right| left.0 < right.0);
        self.require("rate", is_ascending, format!("from_s does not ascend in {:?}", load.rate))?;
        self.require_range("accounts", load.accounts as f64, 2.0, 1e9)?;
        self.require_range("zipf", load.zipf, 0.0, 100.0)?;
        self.require_range("authority_zipf", load.authority_zipf, 0.0, 100.0)?;
        self.require_duration("hot_set_shift_s", load.hot_set_shift_s)?;
        for &(size, _) in &load.sizes {
            self.require_range("sizes", size as f64, 256.0, 4096.0)?;
        }
        let size_shares: Vec<_> = load.sizes.iter().map(|&(_, share)| share).collect();
        self.require_weights("sizes", &size_shares)?;
        [
            ("hot_account_share", load.hot_account_share),
            ("duplicate_share", load.duplicate_share),
            ("conflict_share", load.conflict_share),
            ("overdraft_share", load.overdraft_share),
            ("invalid_share", load.invalid_share),
        ]
        .into_iter()
        .try_for_each(|(field, share)| self.require_range(field, share, 0.0, 1.0))
    }

    fn validate_zone(&self, index: usize) -> Validation {
        let Scenario { zones, cluster, .. } = self.scenario;
        let zone = &zones[index];
        let is_unique = zones[..index].iter().all(|other| other.name != zone.name);
        self.require("name", is_unique, format!("{:?} names two zones", zone.name))?;
        self.require_known_nodes(&zone.authorities, &zone.mirrors)?;
        let default_rtt_ms = self.scenario.network.zone_rtt_ms;
        let has_default = zone.rtt_ms.is_none() || default_rtt_ms > 0.0;
        self.require("rtt_ms", has_default, "needs network.zone_rtt_ms for the other zones")?;
        self.require_range("rtt_ms", zone.rtt_ms, 0.0, 600_000.0)?;
        for node in cluster.select_nodes(&zone.authorities, &zone.mirrors) {
            let reason =
                format!("{node} is already in zone {:?}", self.scenario.get_zone_name(node));
            let field = if super::is_mirror(&node) { "mirrors" } else { "authorities" };
            self.require(field, self.scenario.get_zone_index(node) == index, reason)?;
        }
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault) -> Validation {
        self.require_range("at_s", fault.at_s, 0.0, self.scenario.duration_s)?;
        self.require_range("spread_s", fault.spread_s, 0.0, self.scenario.duration_s - fault.at_s)?;
        self.require_known_nodes(&fault.authorities, &fault.mirrors)?;
        if fault.action != Action::Heal {
            self.require_selection(&fault.authorities, &fault.mirrors)?;
        }
        if fault.action.affects_archive() {
            let nodes = self.scenario.cluster.select_nodes(&fault.authorities, &fault.mirrors);
            let has_archive = |&node| self.scenario.get_archive_settings(node).is_some();
            let reason = "needs storage.archive_interval_s on every selected node";
            self.require("action", nodes.iter().all(has_archive), reason)?;
        }
        if !matches!(fault.action, Action::CorruptDisk | Action::CorruptArchive) {
            let reason = format!(
                "applies to corrupt_disk and corrupt_archive only, not to {}",
                fault.action
            );
            self.require("mode", fault.mode.is_none(), &reason)?;
            self.require("count", fault.count.is_none(), &reason)?;
        }
        self.require_range("count", fault.count.map(f64::from), 1.0, 1e6)
    }

    fn validate_random_faults(&self, faults: &RandomFaults) -> Validation {
        self.require_window(faults.from_s, faults.until_s)?;
        self.require_duration("mean_gap_s", faults.mean_gap_s)?;
        self.require_duration("max_outage_s", faults.max_outage_s)?;
        self.require_known_nodes(&faults.authorities, &faults.mirrors)?;
        self.require("actions", !faults.actions.is_empty(), "the list is empty")
    }

    fn validate_byzantine(&self, entry: &ByzantineEntry) -> Validation {
        self.require_selection(&entry.authorities, &entry.mirrors)?;
        self.require_known_nodes(&entry.authorities, &entry.mirrors)?;
        self.require_window(entry.from_s, entry.until_s)?;
        let is_mirror_awaiting = entry.await_turn && entry.mirrors.is_some();
        self.require("await_turn", !is_mirror_awaiting, "true excludes mirrors, which never lead")?;
        self.require_range("share", entry.share, 0.0, 1.0)?;
        self.require_range("rate_multiple", entry.rate_multiple, 0.0, 10_000.0)
    }

    fn validate_expectation(&self, expectation: &Expectation) -> Validation {
        self.require_known_nodes(&expectation.authorities, &expectation.mirrors)?;
        self.require_window(expectation.from_s, expectation.until_s)?;
        if let Some((from_s, until_s)) = expectation.relative_to_s {
            self.require_range("relative_to_s", from_s, 0.0, self.scenario.duration_s)?;
            self.require_range("relative_to_s", until_s, from_s, self.scenario.duration_s)?;
        }
        if let Some(multiple) = expectation.floor_multiple {
            let Expectation { metric, .. } = expectation;
            let reason = format!("applies to time_to_current_* only, not to {metric}");
            self.require("floor_multiple", metric.is_time_to_current(), reason)?;
            self.require_range("floor_multiple", multiple, 0.001, 1000.0)?;
        }
        let has_bound = expectation.min.is_some() || expectation.max.is_some();
        self.require("max", has_bound, "an expectation needs min, max or both")?;
        self.require_range("min", expectation.min, f64::NEG_INFINITY, f64::INFINITY)?;
        let min = expectation.min.unwrap_or(f64::NEG_INFINITY);
        self.require_range("max", expectation.max, min, f64::INFINITY)
    }

    fn require(&self, field: &str, condition: bool, reason: impl Display) -> Validation {
        if condition {
            return Ok(());
        }
        let field = format!("{}{field}", self.prefix);
        Err(ScenarioError::Invalid { field, reason: reason.to_string() })
    }

    /// An absent `value` is valid.
    fn require_range(
        &self,
        field: &str,
        value: impl Into<Option<f64>>,
        min: f64,
        max: f64,
    ) -> Validation {
        value.into().map_or(Ok(()), |value| {
            let reason = format!("{value} is outside the range {min} to {max}");
            self.require(field, (min..=max).contains(&value), reason)
        })
    }

    fn require_duration(&self, field: &str, seconds: impl Into<Option<f64>>) -> Validation {
        self.require_range(field, seconds, 0.1, MAX_DURATION_S)
    }

    fn require_weights(&self, field: &str, weights: &[f64]) -> Validation {
        weights.iter().try_for_each(|&weight| self.require_range(field, weight, 0.0, 1e6))?;
        self.require(field, weights.iter().any(|&weight| weight > 0.0), "no share is above 0")
    }

    fn require_window(&self, from_s: f64, until_s: Option<f64>) -> Validation {
        self.require_range("from_s", from_s, 0.0, self.scenario.duration_s)?;
        self.require_range("until_s", until_s, from_s, MAX_DURATION_S)
    }

    fn require_selection(
        &self,
        authorities: &Option<Selection>,
        mirrors: &Option<Selection>,
    ) -> Validation {
        let has_selection = authorities.is_some() || mirrors.is_some();
        self.require("mirrors", has_selection, "select authorities, mirrors or both")
    }

    fn require_known_nodes(
        &self,
        authorities: &Option<Selection>,
        mirrors: &Option<Selection>,
    ) -> Validation {
        let cluster = &self.scenario.cluster;
        let selections = [
            ("authorities", authorities, u32::from(cluster.authorities)),
            ("mirrors", mirrors, cluster.mirrors),
        ];
        for (field, selection, count) in selections {
            if let Some(index) = selection.as_ref().and_then(Selection::get_max_index) {
                let reason = format!("index {index} is out of range for cluster.{field} = {count}");
                self.require(field, index < count, reason)?;
            }
        }
        Ok(())
    }
}

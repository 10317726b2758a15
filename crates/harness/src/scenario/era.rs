//! The `[[era]]` table, and the committees that follow from it.

use quorumsync_types::{AuthorityIndex, EraNumber, NodeId};
use serde::Deserialize;

use super::{Scenario, Selection};

/// One change of the committee. The first entry defines era 1.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EraEntry {
    /// When the change is submitted, unless the previous era has not begun yet.
    pub at_s: f64,
    pub members: Selection,
    pub standbys: Option<Selection>,
    /// The members that must be ready; by default all.
    pub ready_count: Option<u16>,
    pub stream_rate: Option<u32>,
    /// From version 2 on, one account rotates its key about once a second.
    pub rules_version: Option<u16>,
}

/// n - f. The checker must not take it from the product that it checks.
pub fn compute_quorum(member_count: usize) -> usize {
    member_count - (member_count - 1) / 3
}

impl Scenario {
    pub fn get_last_era(&self) -> EraNumber {
        EraNumber(self.eras.len() as u32)
    }

    /// Ascending; empty for an era that the scenario lacks.
    pub fn list_members(&self, era: EraNumber) -> Vec<u16> {
        match era.0.checked_sub(1) {
            None => (0..self.cluster.count_genesis_authorities()).collect(),
            Some(index) => self.select_indexes(self.eras.get(index as usize).map(|it| &it.members)),
        }
    }

    pub fn list_standbys(&self, era: EraNumber) -> Vec<u16> {
        let entry = era.0.checked_sub(1).and_then(|index| self.eras.get(index as usize));
        self.select_indexes(entry.and_then(|entry| entry.standbys.as_ref()))
    }

    pub fn is_member(&self, era: EraNumber, node: NodeId) -> bool {
        node.as_authority().is_some_and(|index| self.list_members(era).contains(&index.0))
    }

    /// Tells whether `node` is an authority that genesis lacks. It starts once an era lists it.
    pub fn is_joiner(&self, node: NodeId) -> bool {
        node.as_authority() >= Some(AuthorityIndex(self.cluster.count_genesis_authorities()))
    }

    /// Tells whether the scenario signs false checkpoints with the key of `node`, once it is retired.
    pub fn is_key_leaked(&self, node: NodeId) -> bool {
        self.leak_genesis_keys_at_s.is_some() && self.is_member(EraNumber::GENESIS, node)
    }

    fn select_indexes(&self, selection: Option<&Selection>) -> Vec<u16> {
        let is_selected = |&index: &u16| selection.is_some_and(|it| it.contains(index.into()));
        (0..self.cluster.authorities).filter(is_selected).collect()
    }
}

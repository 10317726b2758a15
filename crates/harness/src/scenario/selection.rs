//! The cluster's size, and the selection of its nodes by index.

use std::ops::RangeInclusive;

use quorumsync_types::{AuthorityIndex, MirrorId, NodeId};
use serde::Deserialize;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub authorities: u16,
    /// The first so many of `authorities` are in genesis; by default all.
    pub genesis_authorities: Option<u16>,
    pub mirrors: u32,
    pub stream_rate: Option<u32>,
    pub max_ttl_ms: Option<u32>,
}

impl Cluster {
    pub fn count_genesis_authorities(&self) -> u16 {
        self.genesis_authorities.unwrap_or(self.authorities)
    }

    /// The f of genesis.
    pub fn get_fault_tolerance(&self) -> usize {
        (usize::from(self.count_genesis_authorities()) - 1) / 3
    }

    /// All authorities, then all mirrors.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let authorities = (0..self.authorities).map(AuthorityIndex).map(NodeId::Authority);
        authorities.chain((0..self.mirrors).map(MirrorId).map(NodeId::Mirror))
    }

    pub fn select_nodes(
        &self,
        authorities: &Option<Selection>,
        mirrors: &Option<Selection>,
    ) -> Vec<NodeId> {
        self.list_nodes().filter(|&node| is_selected(node, authorities, mirrors)).collect()
    }
}

pub fn is_authority(node: &NodeId) -> bool {
    matches!(node, NodeId::Authority(_))
}

pub fn is_mirror(node: &NodeId) -> bool {
    matches!(node, NodeId::Mirror(_))
}

pub(super) fn is_selected(
    node: NodeId,
    authorities: &Option<Selection>,
    mirrors: &Option<Selection>,
) -> bool {
    let (selection, index) = match node {
        NodeId::Authority(index) => (authorities, u32::from(index.0)),
        NodeId::Mirror(id) => (mirrors, id.0),
    };
    selection.as_ref().is_some_and(|selection| selection.contains(index))
}

/// A set of indexes, written `"0-12,20"` or `"all"`.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "String")]
pub enum Selection {
    All,
    Ranges(Vec<RangeInclusive<u32>>),
}

impl Selection {
    pub fn contains(&self, index: u32) -> bool {
        match self {
            Self::All => true,
            Self::Ranges(ranges) => ranges.iter().any(|range| range.contains(&index)),
        }
    }

    /// The highest index that is written out.
    pub fn get_max_index(&self) -> Option<u32> {
        match self {
            Self::All => None,
            Self::Ranges(ranges) => ranges.iter().map(|range| *range.end()).max(),
        }
    }
}

impl TryFrom<String> for Selection {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text.trim().eq_ignore_ascii_case("all") {
            return Ok(Self::All);
        }
        let ranges: Option<Vec<_>> = text.split(',').map(parse_range).collect();
        ranges.map(Self::Ranges).ok_or_else(|| {
            format!("invalid selection {text:?}, expected \"all\" or indexes such as \"0-12,20\"")
        })
    }
}

fn parse_range(text: &str) -> Option<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.trim().parse().ok()?..=last.trim().parse().ok()?;
    (!range.is_empty()).then_some(range)
}

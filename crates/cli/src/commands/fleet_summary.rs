//! The lines above the table of `status`: the quorum's margin, the zones and the versions.

use std::collections::{BTreeMap, BTreeSet};

use quorumsync_client::{
    api::{EraStatus, StatusReply},
    escape_node_text,
};
use quorumsync_types::NodeId;

/// `failure_count` is the number of URLs without a reply, any of which may be a member's.
pub fn summarize_fleet(statuses: &[&StatusReply], failure_count: usize) -> Vec<String> {
    let era = find_common_era(statuses);
    let is_member = |node: NodeId| {
        node.as_authority().is_some_and(|index| era.is_none_or(|era| era.members.contains(&index)))
    };
    let members = Vec::from_iter(statuses.iter().filter(|status| is_member(status.node)));
    let answering = BTreeSet::from_iter(members.iter().map(|status| status.node));
    let ready = BTreeSet::from_iter(members.iter().filter(|it| it.is_ready()).map(|it| it.node));
    let (mut lines, mut margin) = (Vec::new(), None);
    if let Some(EraStatus { number, members, standbys, quorum, .. }) = era {
        let (size, standby_count) = (members.len(), standbys.len());
        let mut line =
            format!("era {number}: members {size}, standbys {standby_count}, quorum {quorum}");
        if answering.len() + failure_count < size {
            lines.push(line + "; the margin needs every member's URL");
        } else {
            let value = *margin.insert(ready.len() as i64 - *quorum as i64);
            line += &format!(", ready {}, margin {value}", ready.len());
            lines.push(line);
            let silent =
                members.iter().map(|&index| index.into()).filter(|it| !answering.contains(it));
            lines.extend(list_nodes("members without a reply", silent));
            lines.extend(list_nodes("members not ready", answering.difference(&ready).copied()));
        }
    }
    let zones = group_statuses(statuses, |status| &status.zone);
    for (zone, statuses) in &zones {
        let count_ready = |is_selected: &dyn Fn(NodeId) -> bool| {
            let selected = statuses.iter().filter(|status| is_selected(status.node));
            (selected.clone().filter(|status| status.is_ready()).count(), selected.count())
        };
        let (ready_members, members) = count_ready(&is_member);
        let (ready_mirrors, mirrors) = count_ready(&|node| !node.is_authority());
        let is_critical = margin.is_some_and(|margin| (0..ready_members as i64).contains(&margin));
        lines.push(format!(
            "zone {}: {ready_members}/{members} members and {ready_mirrors}/{mirrors} mirrors ready{}",
            escape_node_text(zone),
            if is_critical && zones.len() > 1 { "; its loss would halt the ledger" } else { "" }
        ));
    }
    let versions = group_statuses(statuses, |status| &status.version);
    let counts = versions
        .iter()
        .map(|(name, nodes)| format!("{} ({})", escape_node_text(name), nodes.len()));
    lines.extend(
        (!versions.is_empty()).then(|| format!("versions: {}", Vec::from_iter(counts).join(", "))),
    );
    lines
}

/// Returns the era that most nodes report, since any one of them may lag or lie.
fn find_common_era<'a>(statuses: &[&'a StatusReply]) -> Option<&'a EraStatus> {
    let eras = statuses.iter().filter_map(|status| status.era.as_ref());
    eras.clone().max_by_key(|&era| (eras.clone().filter(|&other| other == era).count(), era.number))
}

fn group_statuses<'a>(
    statuses: &[&'a StatusReply],
    get_key: fn(&StatusReply) -> &String,
) -> BTreeMap<&'a str, Vec<&'a StatusReply>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for status in statuses {
        groups.entry(get_key(status).as_str()).or_default().push(*status);
    }
    groups
}

fn list_nodes(label: &str, nodes: impl Iterator<Item = NodeId>) -> Option<String> {
    let names = Vec::from_iter(nodes.map(|node| node.to_string()));
    (!names.is_empty()).then(|| format!("{label}: {}", names.join(", ")))
}

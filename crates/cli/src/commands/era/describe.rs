//! Eras and changes as text.

use std::{
    fmt::Display,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use quorumsync_client::escape_node_text;
use quorumsync_types::{
    ApprovedEraChange, AuthorityIndex, Era, EraAuthority, EraDescriptor, EraNumber, EraTable,
    InvalidData, PublicKey,
};

/// The last millisecond that RFC 3339 can express.
const MAX_TIME_MS: u64 = 253_402_300_799_999;

pub fn format_time(unix_ms: u64) -> impl Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms.min(MAX_TIME_MS)))
}

pub fn join_items(items: impl IntoIterator<Item = impl Display>) -> String {
    let items = Vec::from_iter(items.into_iter().map(|item| item.to_string()));
    if items.is_empty() { "none".to_owned() } else { items.join(", ") }
}

fn get_role(era: &EraDescriptor, index: AuthorityIndex) -> &'static str {
    if era.members.iter().any(|member| member.index == index) { "member" } else { "standby" }
}

fn describe_authority(era: &EraDescriptor, authority: &EraAuthority) -> String {
    let EraAuthority { index, key, address } = authority;
    let line = format!("{} {index} {key} {}", get_role(era, *index), escape_node_text(address));
    line.trim_end().to_owned()
}

pub fn describe_era(era: &Era) -> String {
    let Era { descriptor, digest, first_checkpoint, committee, .. } = era;
    let mut lines = vec![
        format!("era {} from checkpoint {first_checkpoint}, digest {digest}", era.number()),
        format!(
            "members: {}, f: {}, quorum: {}",
            committee.size(),
            committee.max_faulty(),
            committee.quorum()
        ),
    ];
    lines.extend(list_settings(descriptor).map(|(name, value)| format!("{name}: {value}")));
    let authorities = descriptor.iter_authorities();
    lines.extend(authorities.map(|authority| describe_authority(descriptor, authority)));
    lines.join("\n")
}

fn list_settings(era: &EraDescriptor) -> [(&'static str, String); 4] {
    [
        ("rules version", era.rules_version.to_string()),
        ("operator keys", join_items(&era.operator_keys)),
        ("stream rate", era.stream_rate.to_string()),
        ("stream byte rate", era.stream_byte_rate.to_string()),
    ]
}

/// Returns the era that `approved.change` closes, if the change and its signatures so far are valid.
pub fn find_parent<'a>(approved: &ApprovedEraChange, eras: &'a EraTable) -> Result<&'a Era> {
    match approved.change.validate(eras) {
        Err(error @ InvalidData::UnknownEra(_)) => {
            Err(error).context("eras.json is out of date; get it with `quorumsync era fetch`")?
        }
        result => result?,
    }
    // Otherwise a signer would take the listed signers for those of an altered change.
    approved.verify_signatures(eras)?;
    eras.get_era(EraNumber(approved.change.next.number.0 - 1)).context("the parent era is missing")
}

/// Lists everything in which the next era differs, so that a signer sees all that is approved.
pub fn describe_change(approved: &ApprovedEraChange, eras: &EraTable) -> Result<String> {
    let (change, parent) = (&approved.change, find_parent(approved, eras)?);
    let (old, new) = (&parent.descriptor, &change.next);
    let committee = new.to_committee(eras.ledger_id());
    let mut lines =
        vec![format!("era {} -> {}, digest {}", old.number, new.number, new.compute_digest())];
    for authority in old.iter_authorities().filter(|it| new.find_authority(it.index).is_none()) {
        lines.push(format!("  remove {}", describe_authority(old, authority)));
    }
    for authority @ &EraAuthority { index, .. } in new.iter_authorities() {
        let Some(previous) = old.find_authority(index) else {
            lines.push(format!("  add {}", describe_authority(new, authority)));
            continue;
        };
        let (old_role, role) = (get_role(old, index), get_role(new, index));
        if old_role != role {
            lines.push(format!("  make {old_role} {index} a {role}"));
        }
        if previous.address != authority.address {
            lines.push(format!("  {role} {index} is at {}", escape_node_text(&authority.address)));
        }
    }
    for ((name, old), (_, new)) in list_settings(old).into_iter().zip(list_settings(new)) {
        lines.extend((old != new).then(|| format!("  {name}: {old} -> {new}")));
    }
    let (old_faulty, new_faulty) = (parent.committee.max_faulty(), committee.max_faulty());
    lines.push(format!(
        "members: {} -> {}, f: {old_faulty} -> {new_faulty}, quorum: {} -> {}",
        parent.committee.size(),
        committee.size(),
        parent.committee.quorum(),
        committee.quorum()
    ));
    lines.push(format!(
        "begins once {} members are ready; expires at {}",
        change.required_ready_count,
        format_time(change.expires_at_ms)
    ));
    lines.push(describe_approvals(approved, parent, eras));
    if new_faulty < old_faulty {
        lines.push(format!(
            "warning: the ledger will tolerate {new_faulty} faulty authorities instead of {old_faulty}"
        ));
    }
    let is_dropped = |key: &PublicKey| !new.operator_keys.contains(key);
    for key in old.operator_keys.iter().filter(|key| is_dropped(key)) {
        lines.push(format!("warning: mirrors with a certificate from {key} will be disconnected"));
    }
    if !new.is_supported() {
        lines.push(format!("warning: this release lacks rules version {}", new.rules_version));
    }
    Ok(lines.join("\n"))
}

fn describe_approvals(approved: &ApprovedEraChange, parent: &Era, eras: &EraTable) -> String {
    let signers = join_items(approved.approvals.iter().map(|approval| approval.signer));
    let state = match approved.verify(eras) {
        Ok(()) if parent.number() < eras.get_current().number() => "its era is closed".to_owned(),
        Ok(()) => "ready to submit".to_owned(),
        Err(InvalidData::Malformed { detail, .. }) => detail,
        Err(error) => error.to_string(),
    };
    format!("signed by: {signers}; {state}")
}

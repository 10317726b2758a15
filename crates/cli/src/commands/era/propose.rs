//! `era propose`.

use std::{
    collections::HashSet, fmt::Display, hash::Hash, net::SocketAddr, path::PathBuf, str::FromStr,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use quorumsync_client::parse_public_key;
use quorumsync_node::{files::write_json, validate_address};
use quorumsync_types::{
    ApprovedEraChange, AuthorityIndex, EraAuthority, EraChange, EraDescriptor, EraNumber, EraTable,
    Parameters, PublicKey, read_unix_ms,
};

use super::{Ledger, describe::describe_change};

#[derive(clap::Args)]
pub struct Arguments {
    /// The change file, which must not exist
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// For the first change only: every authority's peer host:port, as in authority_addresses
    #[arg(long, value_delimiter = ',', value_parser = parse_address)]
    addresses: Vec<String>,
    /// List a new authority that follows the ledger without a vote
    #[arg(long, value_name = "KEY@HOST:PORT", value_parser = parse_joiner)]
    add_standby: Vec<(PublicKey, String)>,
    /// Make these standbys members
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    promote: Vec<AuthorityIndex>,
    /// Add a member that starts only after the change, and counts as faulty until it has caught up
    #[arg(long, value_name = "KEY@HOST:PORT", value_parser = parse_joiner)]
    add: Vec<(PublicKey, String)>,
    /// Retire these members or standbys for good
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    remove: Vec<AuthorityIndex>,
    /// Retire a member, and promote a standby
    #[arg(long, value_name = "MEMBER=STANDBY", value_parser = parse_replacement)]
    replace: Vec<(AuthorityIndex, AuthorityIndex)>,
    /// Retire a member, and add its new key at the same address, under a new index
    #[arg(long, value_name = "INDEX=KEY", value_parser = parse_rotation)]
    rotate_key: Vec<(AuthorityIndex, PublicKey)>,
    /// Change an authority's peer address
    #[arg(long = "move", value_name = "INDEX=HOST:PORT", value_parser = parse_move)]
    moves: Vec<(AuthorityIndex, String)>,
    /// The one or two keys that certify mirrors from now on
    #[arg(long, value_name = "KEYS", value_delimiter = ',', value_parser = parse_public_key)]
    operator_keys: Vec<PublicKey>,
    /// The updates per second that each authority may order
    #[arg(long, value_name = "RATE")]
    stream_rate: Option<u64>,
    /// The update bytes per second that each authority may order [default: in proportion to the rate]
    #[arg(long, value_name = "RATE")]
    stream_byte_rate: Option<u64>,
    /// The version of the rules, which the members' release must implement
    #[arg(long, value_name = "VERSION")]
    rules_version: Option<u16>,
    /// How many members of the next era must be ready [default: all that the newest era lists]
    #[arg(long, value_name = "COUNT")]
    ready_count: Option<u16>,
    /// The time after which the change and its approvals expire; at most 7 days
    #[arg(long, value_name = "DURATION", default_value = "1day", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    #[command(flatten)]
    ledger: Ledger,
}

fn parse_address(text: &str) -> Result<String> {
    let address = text.trim();
    validate_address("address", address)?;
    let is_wildcard = address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_unspecified());
    ensure!(
        !is_wildcard && !address.ends_with(":0"),
        "peers cannot dial {address:?}; give the host and port at which they reach this authority"
    );
    Ok(address.to_owned())
}

fn parse_joiner(text: &str) -> Result<(PublicKey, String)> {
    let (key, address) = text.split_once('@').context("the @ is missing")?;
    Ok((parse_public_key(key)?, parse_address(address)?))
}

fn parse_assignment<T>(text: &str, parse: fn(&str) -> Result<T>) -> Result<(AuthorityIndex, T)> {
    let (index, value) = text.split_once('=').context("the = is missing")?;
    Ok((AuthorityIndex::from_str(index.trim())?, parse(value)?))
}

fn parse_replacement(text: &str) -> Result<(AuthorityIndex, AuthorityIndex)> {
    parse_assignment(text, |index| Ok(index.trim().parse()?))
}

fn parse_rotation(text: &str) -> Result<(AuthorityIndex, PublicKey)> {
    parse_assignment(text, |key| Ok(parse_public_key(key)?))
}

fn parse_move(text: &str) -> Result<(AuthorityIndex, String)> {
    parse_assignment(text, parse_address)
}

fn take_authority(list: &mut Vec<EraAuthority>, index: AuthorityIndex) -> Option<EraAuthority> {
    list.extract_if(.., |authority| authority.index == index).next()
}

fn require_distinct<T: Copy + Display + Eq + Hash>(
    option: &str,
    mut values: impl Iterator<Item = T>,
) -> Result<()> {
    let mut seen = HashSet::new();
    match values.find(|&value| !seen.insert(value)) {
        Some(value) => bail!("{option}: {value} occurs twice"),
        None => Ok(()),
    }
}

impl Arguments {
    pub fn run(self) -> Result<String> {
        require_distinct("--move", self.moves.iter().map(|(index, _)| index))?;
        require_distinct("--remove", self.remove.iter())?;
        require_distinct("--operator-keys", self.operator_keys.iter())?;
        let eras = self.ledger.read_eras()?;
        let mut next = eras.get_current().create_successor();
        self.edit_addresses(&mut next)?;
        self.edit_authorities(&mut next, &eras)?;
        self.edit_settings(&mut next);
        eras.check_successor(&next)?;
        let created_at_ms = read_unix_ms();
        let lifetime_ms = self.valid_for.as_millis().try_into().unwrap_or(u64::MAX);
        let change = EraChange {
            required_ready_count: self.choose_ready_count(&next, &eras)?,
            created_at_ms,
            expires_at_ms: created_at_ms.saturating_add(lifetime_ms),
            next,
        };
        let approved = ApprovedEraChange { change, approvals: Vec::new() };
        let text = describe_change(&approved, &eras)?;
        write_json(&self.output, &approved)?;
        Ok(text)
    }

    fn edit_addresses(&self, next: &mut EraDescriptor) -> Result<()> {
        let (count, expected) = (self.addresses.len(), next.members.len());
        if next.number == EraNumber::GENESIS.next() {
            ensure!(
                count == expected,
                "--addresses has {count} entries, but genesis has {expected} authorities and no \
                 addresses; if the ledger has a later era, run `quorumsync era fetch` first"
            );
        } else {
            ensure!(count == 0, "--addresses is only for the first change; use --move");
        }
        for (member, address) in next.members.iter_mut().zip(&self.addresses) {
            member.address.clone_from(address);
        }
        for (index, address) in &self.moves {
            let mut listed = next.members.iter_mut().chain(&mut next.standbys);
            let authority = listed.find(|authority| authority.index == *index);
            let authority = authority.with_context(|| format!("--move: {index} is not listed"))?;
            authority.address.clone_from(address);
        }
        Ok(())
    }

    fn edit_authorities(&self, next: &mut EraDescriptor, eras: &EraTable) -> Result<()> {
        let EraDescriptor { members, standbys, .. } = next;
        for &index in &self.remove {
            let removed =
                take_authority(members, index).or_else(|| take_authority(standbys, index));
            removed
                .with_context(|| format!("--remove: {index} is neither a member nor a standby"))?;
        }
        let mut take_member = |option, index| {
            let member = take_authority(members, index);
            member.with_context(|| format!("{option}: {index} is not a member"))
        };
        for &(index, _) in &self.replace {
            take_member("--replace", index)?;
        }
        let mut new_members = self.add.clone();
        for &(index, key) in &self.rotate_key {
            new_members.push((key, take_member("--rotate-key", index)?.address));
        }
        for &index in self.promote.iter().chain(self.replace.iter().map(|(_, standby)| standby)) {
            let standby = take_authority(standbys, index);
            members.push(standby.with_context(|| format!("authority {index} is not a standby"))?);
        }
        members.sort_by_key(|member| member.index);
        let mut free_indexes =
            eras.get_next_index().into_iter().flat_map(|index| index.0..=u16::MAX);
        for (list, joiners) in [(members, &new_members), (standbys, &self.add_standby)] {
            for (key, address) in joiners.iter().cloned() {
                let index = free_indexes.next().context("every authority index is used")?;
                list.push(EraAuthority { index: AuthorityIndex(index), key, address });
            }
        }
        Ok(())
    }

    fn edit_settings(&self, next: &mut EraDescriptor) {
        if !self.operator_keys.is_empty() {
            next.operator_keys.clone_from(&self.operator_keys);
        }
        if let Some(rate) = self.stream_rate {
            let scaled_rate = next.stream_byte_rate.saturating_mul(rate) / next.stream_rate;
            let min_rate = Parameters::with_stream_rate(1).stream_byte_rate;
            (next.stream_rate, next.stream_byte_rate) = (rate, scaled_rate.max(min_rate));
        }
        next.stream_byte_rate = self.stream_byte_rate.unwrap_or(next.stream_byte_rate);
        next.rules_version = self.rules_version.unwrap_or(next.rules_version);
    }

    /// A key that no era lists cannot run yet, and so cannot be ready.
    fn choose_ready_count(&self, next: &EraDescriptor, eras: &EraTable) -> Result<u16> {
        let is_listed = |member: &&EraAuthority| eras.get_current().is_listed(member.index.into());
        let listed_count = next.members.iter().filter(is_listed).count();
        let quorum = next.to_committee(eras.ledger_id()).quorum();
        match self.ready_count {
            _ if listed_count < quorum => bail!(
                "only {listed_count} members of the next era can run before it begins, but its \
                 quorum is {quorum}; list the others with --add-standby, and then --promote them"
            ),
            Some(count) if !(quorum..=listed_count).contains(&count.into()) => {
                bail!("--ready-count {count} is outside {quorum} to {listed_count}")
            }
            count => Ok(count.unwrap_or(listed_count as u16)),
        }
    }
}

//! The committee's reports of commitments that are available and still not ordered.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{AuthorityIndex, Committee, CutEntry};

use crate::{Limits, MAX_CUT_ENTRIES, authority_set::AuthoritySet, pull::PULL_RATE_MULTIPLE};

/// Further reports of one sender are ignored until earlier ones are ordered or expire.
const MAX_REPORTS_PER_SENDER: usize = 2 * MAX_CUT_ENTRIES;

/// An entry is *confirmed* by f + 1 reports: an honest authority saw a quorum acknowledge it. A
/// quorum of reports includes f + 1 honest ones, which confirm the entry at every leader.
///
/// An owner can withhold seconds of its stream from a leader. So an entry is due later by the time
/// for pulling the rest of its stream's confirmed entries, and leaders pull the earliest due first.
pub(crate) struct OverdueReports {
    max_faulty: usize,
    quorum: usize,
    /// The rate at which a leader is expected to pull each stream.
    pull_bytes_per_second: u64,
    /// By owner, the bytes of the entries in `confirmed`.
    confirmed_bytes: BTreeMap<AuthorityIndex, u64>,
    reporters: BTreeMap<CutEntry, AuthoritySet>,
    /// By sender, the number of its reports in `reporters`.
    report_counts: BTreeMap<AuthorityIndex, usize>,
    /// The confirmed entries, each with its due time once a quorum has reported it.
    confirmed: BTreeMap<CutEntry, Option<Duration>>,
    /// The confirmed entries that the pool may lack, by due time.
    missing: BTreeSet<(Duration, CutEntry)>,
}

impl OverdueReports {
    pub fn new(limits: &Limits, committee: &Committee) -> Self {
        Self {
            max_faulty: committee.max_faulty(),
            quorum: committee.quorum(),
            pull_bytes_per_second: limits.stream_rate.byte_count * PULL_RATE_MULTIPLE,
            confirmed_bytes: BTreeMap::new(),
            reporters: BTreeMap::new(),
            report_counts: BTreeMap::new(),
            confirmed: BTreeMap::new(),
            missing: BTreeSet::new(),
        }
    }

    /// Returns `false` for a repeat, and for a report beyond the sender's limit.
    pub fn add_report(&mut self, now: Duration, sender: AuthorityIndex, entry: CutEntry) -> bool {
        let report_count = self.report_counts.entry(sender).or_default();
        if *report_count == MAX_REPORTS_PER_SENDER {
            return false;
        }
        let reporters = self.reporters.entry(entry).or_default();
        if reporters.contains(sender) {
            return false;
        }
        reporters.insert(sender);
        *report_count += 1;
        let reporter_count = reporters.len();
        if reporter_count == self.max_faulty + 1 {
            *self.confirmed_bytes.entry(entry.owner).or_default() += u64::from(entry.byte_count);
            self.confirmed.insert(entry, None);
            self.missing.insert((self.compute_due_time(now, &entry), entry));
        }
        if reporter_count == self.quorum {
            self.confirmed.insert(entry, Some(self.compute_due_time(now, &entry)));
        }
        true
    }

    fn compute_due_time(&self, now: Duration, confirmed: &CutEntry) -> Duration {
        let other_bytes = self.confirmed_bytes[&confirmed.owner] - u64::from(confirmed.byte_count);
        now + Duration::from_millis(other_bytes * 1000 / self.pull_bytes_per_second)
    }

    pub fn iter_confirmed(&self) -> impl Iterator<Item = CutEntry> {
        self.confirmed.keys().copied()
    }

    /// Iterates over the entries that have a quorum of reports and were due before `time`.
    pub fn iter_due_before(&self, time: Duration) -> impl Iterator<Item = CutEntry> {
        let entries = self
            .confirmed
            .iter()
            .filter(move |(_, due_time)| due_time.is_some_and(|due_time| due_time < time));
        entries.map(|(&entry, _)| entry)
    }

    /// Iterates over the confirmed entries that fail `is_held`, each with its reporters.
    pub fn iter_missing(
        &mut self,
        is_held: impl Fn(&CutEntry) -> bool,
    ) -> impl Iterator<Item = (&CutEntry, AuthoritySet)> {
        self.missing.retain(|(_, entry)| !is_held(entry));
        self.missing.iter().map(|(_, entry)| (entry, self.reporters[entry].clone()))
    }

    pub fn remove_entry(&mut self, entry: &CutEntry) {
        let Some(reporters) = self.reporters.remove(entry) else { return };
        for (&index, report_count) in &mut self.report_counts {
            *report_count -= usize::from(reporters.contains(index));
        }
        if self.confirmed.remove(entry).is_some() {
            *self.confirmed_bytes.entry(entry.owner).or_default() -= u64::from(entry.byte_count);
            self.missing.retain(|(_, missing)| missing != entry);
        }
    }

    pub fn remove_expired(&mut self, certified_time_ms: u64) {
        let expired =
            self.reporters.keys().filter(|entry| entry.expires_at_ms <= certified_time_ms);
        for entry in expired.copied().collect::<Vec<_>>() {
            self.remove_entry(&entry);
        }
    }
}

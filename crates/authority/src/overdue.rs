//! The committee's reports of commitments that are available and still not ordered.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumsync_types::{AuthorityIndex, Committee, CutEntry};

use crate::{MAX_CUT_ENTRIES, authority_set::AuthoritySet};

/// Further reports of one sender are ignored until earlier ones are ordered or expire.
const MAX_REPORTS_PER_SENDER: usize = 2 * MAX_CUT_ENTRIES;

/// An entry is *confirmed* by f + 1 reports: an honest authority saw a quorum acknowledge it. A
/// quorum of reports includes f + 1 honest ones, which confirm the entry at every leader.
pub(crate) struct OverdueReports {
    max_faulty: usize,
    quorum: usize,
    reporters: BTreeMap<CutEntry, AuthoritySet>,
    /// By sender, the number of its reports in `reporters`.
    report_counts: Vec<usize>,
    /// The confirmed entries, each with the time at which its reports became a quorum.
    confirmed: BTreeMap<CutEntry, Option<Duration>>,
    /// The confirmed entries that the pool may lack.
    missing: BTreeSet<CutEntry>,
}

impl OverdueReports {
    pub fn new(committee: &Committee) -> Self {
        Self {
            max_faulty: committee.max_faulty(),
            quorum: committee.quorum(),
            reporters: BTreeMap::new(),
            report_counts: vec![0; committee.size()],
            confirmed: BTreeMap::new(),
            missing: BTreeSet::new(),
        }
    }

    /// Returns `false` for a repeat, and for a report beyond the sender's limit.
    pub fn add_report(&mut self, now: Duration, sender: AuthorityIndex, entry: CutEntry) -> bool {
        let report_count = &mut self.report_counts[sender.as_usize()];
        if *report_count == MAX_REPORTS_PER_SENDER {
            return false;
        }
        let reporters = self.reporters.entry(entry).or_default();
        if reporters.contains(sender) {
            return false;
        }
        reporters.insert(sender);
        *report_count += 1;
        if reporters.len() == self.max_faulty + 1 {
            self.confirmed.insert(entry, None);
            self.missing.insert(entry);
        }
        if reporters.len() == self.quorum {
            self.confirmed.insert(entry, Some(now));
        }
        true
    }

    pub fn iter_confirmed(&self) -> impl Iterator<Item = CutEntry> {
        self.confirmed.keys().copied()
    }

    /// Iterates over the entries that had a quorum of reports before `time`.
    pub fn iter_with_quorum_before(&self, time: Duration) -> impl Iterator<Item = CutEntry> {
        let entries = self.confirmed.iter().filter(move |(_, quorum_time)| {
            quorum_time.is_some_and(|quorum_time| quorum_time < time)
        });
        entries.map(|(&entry, _)| entry)
    }

    /// Iterates over the confirmed entries that fail `is_held`, each with its reporters.
    pub fn iter_missing(
        &mut self,
        is_held: impl Fn(&CutEntry) -> bool,
    ) -> impl Iterator<Item = (&CutEntry, AuthoritySet)> {
        self.missing.retain(|entry| !is_held(entry));
        self.missing.iter().map(|entry| (entry, self.reporters[entry]))
    }

    pub fn remove_entry(&mut self, entry: &CutEntry) {
        let Some(reporters) = self.reporters.remove(entry) else { return };
        for (index, report_count) in (0..).zip(&mut self.report_counts) {
            *report_count -= usize::from(reporters.contains(AuthorityIndex(index)));
        }
        self.confirmed.remove(entry);
        self.missing.remove(entry);
    }

    pub fn remove_expired(&mut self, certified_time_ms: u64) {
        let expired =
            self.reporters.keys().filter(|entry| entry.expires_at_ms <= certified_time_ms);
        for entry in expired.copied().collect::<Vec<_>>() {
            self.remove_entry(&entry);
        }
    }
}

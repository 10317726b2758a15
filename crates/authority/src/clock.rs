//! The committee's latest signed clock readings.

use std::{cmp::Reverse, collections::BTreeMap};

use quorumsync_types::{
    AuthorityIndex, CheckpointNumber, ClockReading, Committee, Signed, verify_batch,
};

use crate::cut_rules::compute_supported_time;

/// Signatures are checked only when this authority proposes, and only for the readings that it uses.
#[derive(Default)]
pub(crate) struct ClockReadings {
    readings: BTreeMap<AuthorityIndex, Signed<ClockReading>>,
    /// The local wall clock minus each reading, at its arrival.
    offsets_ms: BTreeMap<AuthorityIndex, i64>,
}

impl ClockReadings {
    pub fn record_reading(&mut self, local_unix_ms: u64, reading: Signed<ClockReading>) {
        let offset_ms = local_unix_ms.checked_signed_diff(reading.body.unix_ms).unwrap_or(i64::MIN);
        self.offsets_ms.insert(reading.signer, offset_ms);
        self.readings.insert(reading.signer, reading);
    }

    /// Returns the highest valid readings that the child of cut `parent` needs, sorted by signer,
    /// if there are enough.
    pub fn select_readings(
        &mut self,
        committee: &Committee,
        parent: CheckpointNumber,
    ) -> Option<Vec<Signed<ClockReading>>> {
        let highest = self.collect_highest(committee, parent)?;
        let checks: Result<Vec<_>, _> =
            highest.iter().map(|reading| reading.to_signature_check(committee)).collect();
        if checks.and_then(|checks| verify_batch(&checks)).is_ok() {
            return Some(highest);
        }
        self.readings.retain(|_, reading| reading.verify(committee).is_ok());
        self.collect_highest(committee, parent)
    }

    fn collect_highest(
        &self,
        committee: &Committee,
        parent: CheckpointNumber,
    ) -> Option<Vec<Signed<ClockReading>>> {
        let mut readings: Vec<_> = self.readings.values().copied().collect();
        readings.sort_by_key(|reading| {
            Reverse(compute_supported_time(committee, reading.body, parent))
        });
        let mut highest = readings.get(..committee.majority())?.to_vec();
        highest.sort_by_key(|reading| reading.signer);
        Some(highest)
    }

    /// The local wall clock minus the committee's median, including one network delay.
    pub fn compute_offset_ms(&self) -> i64 {
        let mut offsets_ms: Vec<_> = self.offsets_ms.values().copied().collect();
        offsets_ms.sort_unstable();
        offsets_ms.get(offsets_ms.len() / 2).copied().unwrap_or(0)
    }
}

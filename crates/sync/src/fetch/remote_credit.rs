//! What a herd's member may request from other zones although its own zone offers it.
//!
//! A herd's rate is the mean of its members' uploads, and slow members upload little. The current mirrors
//! of other zones have idle uplinks, so they supply a fixed share of the bytes, the imports included.

use crate::tuning::TUNING;

#[derive(Debug, Default)]
pub(super) struct RemoteCredit {
    /// Imports need no credit, and so can make it negative.
    byte_count: f64,
}

impl RemoteCredit {
    /// Notes the arrival of `byte_count` missing bytes.
    pub fn record_delivery(&mut self, byte_count: u64, is_remote: bool) {
        let share = TUNING.overhead_share - f64::from(u8::from(is_remote));
        // A start imports far more than its share. Unused credit must not allow a burst.
        let (max_debt, max_credit) =
            (TUNING.max_pipeline_bytes, TUNING.derive_deep_pipeline_bytes());
        self.byte_count = (self.byte_count + share * byte_count as f64)
            .clamp(-(max_debt as f64), max_credit as f64);
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.byte_count as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_bytes_approach_their_share_after_any_start() {
        for import_count in [0, 300] {
            let mut credit = RemoteCredit::default();
            let remote_count = (0..20_000)
                .filter(|&index| {
                    let is_remote = index < import_count || credit.get_available_bytes() > 0;
                    credit.record_delivery(1 << 18, is_remote);
                    is_remote
                })
                .count();
            assert!((899..=901).contains(&remote_count), "{remote_count} after {import_count}");
        }
    }
}

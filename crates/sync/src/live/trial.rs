//! Decides whether refills from the authorities join the feed during a deficit.
//!
//! If this mirror's own link is the limit, or the authorities' uplinks are, refills only displace the
//! feed. No delay shows that reliably, so the mirror measures what it receives with them. It then does
//! without for as long as the feed alone delivers what the authorities could.

use std::time::Duration;

use quorumsync_types::STRIPE_COUNT;

use crate::{state::State, tuning::TUNING};

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    Idle,
    /// With the bytes of new frames from any source since the start, and the bytes of refills.
    Refilling { started_at: Duration, new_bytes: usize, refilled_bytes: usize },
    /// The frames since `started_at` would take until `covered_until` at `min_rate` bytes per second.
    FeedAlone { started_at: Duration, min_rate: f64, covered_until: Duration },
}

#[derive(Debug, Default)]
pub(super) struct RefillTrial {
    phase: Phase,
    /// How often the feed alone was found slower. Each time doubles the period of refills, and halves the
    /// feed's head start, so that all head starts together take less than a `deficit_threshold`.
    loss_count: u32,
}

impl RefillTrial {
    /// Counts a new frame from any source.
    pub fn record_frame(&mut self, byte_count: usize) {
        match &mut self.phase {
            Phase::Idle => {}
            Phase::Refilling { new_bytes, .. } => *new_bytes += byte_count,
            Phase::FeedAlone { min_rate, covered_until, .. } => {
                *covered_until += Duration::from_secs_f64(byte_count as f64 / *min_rate)
            }
        }
    }

    pub fn record_refill(&mut self, byte_count: usize) {
        if let Phase::Refilling { refilled_bytes, .. } = &mut self.phase {
            *refilled_bytes += byte_count;
        }
    }

    /// Returns whether to refill. That starts one `deficit_threshold` below the deficit's cap.
    pub fn decide(&mut self, state: &State) -> bool {
        let (now, progress) = (state.now(), &state.progress);
        let is_needed = progress.measure_deficit() >= 2.0 / 3.0;
        let factor = 1 << self.loss_count.min(16);
        let period = TUNING.short_period * factor + 4 * state.peers.get_max_round_trip();
        let refilling = Phase::Refilling { started_at: now, new_bytes: 0, refilled_bytes: 0 };
        self.phase = match self.phase {
            Phase::Idle if is_needed => refilling,
            Phase::Refilling { .. } if !is_needed => Phase::Idle,
            Phase::Refilling { started_at, new_bytes, refilled_bytes }
                if started_at + period <= now =>
            {
                // On a full link, the connections to the honest authorities get their equal shares.
                let quorum = state.config.eras.get_committee().quorum() as f64;
                let max_bytes = refilled_bytes as f64 * (quorum + STRIPE_COUNT as f64) / quorum;
                let rate = max_bytes.min(new_bytes as f64) / (now - started_at).as_secs_f64();
                // A feed that delivers next to nothing is never enough.
                let min_rate = rate.max(progress.get_ledger_rate() / STRIPE_COUNT as f64).max(1.0);
                let covered_until = now + TUNING.probe_timeout / 2 / factor;
                Phase::FeedAlone { started_at: now, min_rate, covered_until }
            }
            Phase::FeedAlone { started_at, .. } if started_at + TUNING.long_period <= now => {
                Phase::Idle
            }
            Phase::FeedAlone { covered_until, .. } if is_needed && covered_until < now => {
                self.loss_count += 1;
                refilling
            }
            phase => phase,
        };
        if !progress.has_deficit() {
            *self = Self::default();
        }
        matches!(self.phase, Phase::Refilling { .. })
    }
}

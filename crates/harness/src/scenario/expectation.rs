//! The `[[expect]]` table.

use serde::{Deserialize, Serialize};

use super::Selection;

/// `docs/scenarios.md` defines each metric.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
#[derive(Deserialize, Serialize, strum::Display, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Metric {
    TimeToCurrentMinS,
    TimeToCurrentMedianS,
    #[strum(serialize = "time_to_current_p90_s")]
    TimeToCurrentP90S,
    TimeToCurrentMaxS,
    SlowestToMedianRatio,
    RelapseCount,
    CatchUpFloorRatio,
    CurrentShare,
    WorstCurrentShare,
    SavedShare,
    VisibleP99Ms,
    VisibleMaxMs,
    CurrentReadP99Ms,
    CheckpointGapMaxMs,
    AuthorityByteShare,
    CrossZoneByteShare,
    AuthorityEgressMaxMbitS,
    ProvenPeerCount,
    MirrorRssMaxMib,
    AuthorityRssMaxMib,
    HostRestartCount,
    ActiveAuthorityCount,
    TimeToSignMaxS,
    SavedUpdatesPerS,
    ProgressGapMaxMs,
    LargestSketchFailureCount,
    AuthorityUnorderedMaxMib,
    AuthorityHeldCheckpointMaxCount,
    ArchiveLagMaxS,
    MirrorCpuMeanCores,
    AuthorityCpuMeanCores,
    MirrorEgressMeanMbitS,
    BehindMaxMs,
    LagMaxS,
    DuplicateByteShare,
    HonestPeerIncidentCount,
    LoadDelayMaxS,
    MirrorCpuUsPerUpdate,
    CatchUpCpuUsPerUpdate,
    LinkByteShare,
    HandoverPauseMaxMs,
    ArchiveByteShare,
}

impl Metric {
    pub fn is_time_to_current(self) -> bool {
        matches!(
            self,
            Self::TimeToCurrentMinS
                | Self::TimeToCurrentMedianS
                | Self::TimeToCurrentP90S
                | Self::TimeToCurrentMaxS
        )
    }

    /// Whether the metric depends on the moment at which a mirror becomes current.
    pub fn is_catch_up_time(self) -> bool {
        self.is_time_to_current()
            || matches!(self, Self::CatchUpFloorRatio | Self::SlowestToMedianRatio)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expectation {
    pub metric: Metric,
    pub authorities: Option<Selection>,
    pub mirrors: Option<Selection>,
    #[serde(default)]
    pub from_s: f64,
    pub until_s: Option<f64>,
    /// `[from_s, until_s]` of a second window. The bounds then apply to the metric divided by its
    /// value there.
    pub relative_to_s: Option<(f64, f64)>,
    /// Subtracts this multiple of its floor from each mirror's time to current, so that `max = b`
    /// means at most `floor_multiple` x floor + b seconds.
    pub floor_multiple: Option<f64>,
    pub min: Option<f64>,
    pub max: Option<f64>,
}

impl Expectation {
    /// A `value` of `None` means that the metric has no samples, which fails.
    pub fn is_met_by(&self, value: Option<f64>) -> bool {
        value.is_some_and(|value| {
            self.min.is_none_or(|min| value >= min) && self.max.is_none_or(|max| value <= max)
        })
    }
}

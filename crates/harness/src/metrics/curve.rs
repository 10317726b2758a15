//! A total that grows with time, interpolated between its samples.

/// Points of `(time_s, total)`, ascending in both.
pub(super) struct Curve(Vec<(f64, f64)>);

impl Curve {
    /// `increments` holds each sample's time, and the increase since the previous sample. If one of
    /// `start_times_s` lies between the two, all of the increase falls after it.
    pub fn from_increments(
        increments: impl Iterator<Item = (f64, f64)>,
        start_times_s: &[f64],
    ) -> Self {
        let mut points: Vec<(f64, f64)> = Vec::new();
        for (time_s, increment) in increments {
            let (previous_s, total) = points.last().copied().unwrap_or((f64::NEG_INFINITY, 0.0));
            let start_s = start_times_s.iter().rfind(|&&at_s| previous_s < at_s && at_s < time_s);
            points.extend(start_s.map(|&start_s| (start_s, total)));
            let total = if points.is_empty() { 0.0 } else { total + increment };
            points.push((time_s.max(previous_s), total));
        }
        Self(points)
    }

    /// From the values of a counter, which restarts at zero with its process or its host.
    pub fn from_counter(samples: impl Iterator<Item = (f64, f64)>, start_times_s: &[f64]) -> Self {
        let increments = samples.scan(0.0, |previous, (time_s, value)| {
            let earlier = std::mem::replace(previous, value);
            Some((time_s, if value >= earlier { value - earlier } else { value }))
        });
        Self::from_increments(increments, start_times_s)
    }

    /// The time for which a condition held, if each sample stands for the interval before it.
    pub fn from_flags(samples: impl Iterator<Item = (f64, bool)>) -> Self {
        let increments = samples.scan(0.0, |previous_s, (time_s, flag)| {
            let interval_s = time_s - std::mem::replace(previous_s, time_s);
            Some((time_s, f64::from(flag) * interval_s.max(0.0)))
        });
        Self::from_increments(increments, &[])
    }

    /// `None` if no samples cover any part of the period.
    pub fn compute_increase(&self, from_s: f64, until_s: f64) -> Option<f64> {
        let (from_s, until_s) = self.clamp_period(from_s, until_s)?;
        Some(self.interpolate_total(until_s) - self.interpolate_total(from_s))
    }

    /// The increase per second, in the part of the period that samples cover.
    pub fn compute_rate(&self, from_s: f64, until_s: f64) -> Option<f64> {
        let (from_s, until_s) = self.clamp_period(from_s, until_s)?;
        Some(self.compute_increase(from_s, until_s)? / (until_s - from_s))
    }

    fn clamp_period(&self, from_s: f64, until_s: f64) -> Option<(f64, f64)> {
        let (from_s, until_s) = (from_s.max(self.0.first()?.0), until_s.min(self.0.last()?.0));
        (from_s < until_s).then_some((from_s, until_s))
    }

    /// `time_s` must lie within the samples.
    fn interpolate_total(&self, time_s: f64) -> f64 {
        let index = self.0.partition_point(|point| point.0 < time_s);
        let (later_s, later) = self.0[index];
        let Some(&(earlier_s, earlier)) = self.0[..index].last() else { return later };
        earlier + (later - earlier) * (time_s - earlier_s) / (later_s - earlier_s)
    }
}

//! Summaries of samples. Each is `None` if there are no samples.

pub(crate) fn find_max(values: impl Iterator<Item = f64>) -> Option<f64> {
    values.reduce(f64::max)
}

pub(crate) fn compute_mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    compute_ratio(values.map(|value| (value, 1.0)))
}

/// The share of `flags` that are true.
pub(crate) fn compute_share(flags: impl Iterator<Item = bool>) -> Option<f64> {
    compute_ratio(flags.map(|flag| (f64::from(flag), 1.0)))
}

/// The sum of the numerators divided by the sum of the denominators.
pub(crate) fn compute_ratio(fractions: impl Iterator<Item = (f64, f64)>) -> Option<f64> {
    let (numerator, denominator) =
        fractions.fold((0.0, 0.0), |sum, fraction| (sum.0 + fraction.0, sum.1 + fraction.1));
    (denominator > 0.0).then(|| numerator / denominator)
}

/// The nearest-rank quantile, which is always one of `values`.
pub(crate) fn compute_quantile(
    values: impl IntoIterator<Item = f64>,
    quantile: f64,
) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let index = ((values.len() as f64 * quantile).ceil() as usize).saturating_sub(1);
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(index, f64::total_cmp).1)
}

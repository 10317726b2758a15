//! The report as plain text.

use std::fmt::{self, Display, Formatter};
use std::path::Path;

use super::{Report, Verdict};
use crate::scenario::Metric;

const MAX_TOLERATED_LOAD_DELAY_S: f64 = 0.2;

pub struct Summary<'a> {
    pub report: &'a Report,
    /// The `quorumsync` binary and the genesis file, for the command that verifies evidence.
    pub product_binary: &'a Path,
    pub genesis_path: &'a Path,
}

impl Display for Summary<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let report = self.report;
        writeln!(output, "Scenario {:?}, seed {}\n", report.name, report.seed)?;
        self.write_metrics(output)?;
        self.write_activity(output)?;
        self.write_expectations(output)?;
        self.write_totals(output)?;
        self.write_evidence(output)?;
        if report.max_load_delay_s > MAX_TOLERATED_LOAD_DELAY_S {
            let delay_s = report.max_load_delay_s;
            writeln!(
                output,
                "Warning: the load ran {delay_s:.2} s late; the machine is overloaded or the ledger stalled"
            )?;
        }
        for crash in &report.byzantine_crashes {
            writeln!(output, "Byzantine {} exited: {}", crash.node, crash.detail)?;
        }
        for check in &report.skipped_checks {
            writeln!(output, "SKIPPED check of {}: {}", check.promise, check.detail)?;
        }
        for violation in &report.violations {
            writeln!(output, "VIOLATION of {}: {}", violation.promise, violation.detail)?;
        }
        output.write_str(match report.get_verdict() {
            Verdict::Passed if !report.skipped_checks.is_empty() => {
                "\nPASSED: no check failed, but some were skipped, as the run ends without a quorum"
            }
            Verdict::Passed => "\nPASSED: promises P1 to P7 and all expectations hold",
            Verdict::ExpectationMissed => {
                "\nFAILED: no violation was found, but an expectation is missed"
            }
            Verdict::PromiseViolated => "\nFAILED: a promise is violated",
            Verdict::SetUpFailed => "\nFAILED: the set-up failed",
        })
    }
}

impl Summary<'_> {
    fn write_metrics(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(output, "Metrics of the whole run, outages included")?;
        for (metric, &value) in self.report.metrics.iter().filter(|(_, value)| value.is_some()) {
            writeln!(output, "  {metric:<28} {}", format_value(value))?;
        }
        writeln!(output)
    }

    fn write_activity(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Report { activity, herds, .. } = self.report;
        if herds.is_empty() && !activity.mirrors.is_empty() {
            writeln!(output, "During the load: {activity}")?;
        }
        self.report.list_main_herds().iter().try_for_each(|herd| writeln!(output, "{herd}"))
    }

    fn write_expectations(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let format_result = |passed| if passed { "ok    " } else { "MISSED" };
        writeln!(output, "Expectations")?;
        for result in &self.report.expectations {
            let (label, value) = (format_result(result.passed), format_value(result.value));
            write!(output, "  {label} {} = ", result.metric)?;
            result
                .floor_multiple
                .iter()
                .try_for_each(|multiple| write!(output, "{multiple} x floor + "))?;
            output.write_str(&value)?;
            if result.reference.is_some() {
                write!(output, " x {}", format_value(result.reference))?;
            }
            if result.from_s > 0.0 {
                write!(output, " from {} s", result.from_s)?;
            }
            result.min.iter().try_for_each(|min| write!(output, ", min {min}"))?;
            result.max.iter().try_for_each(|max| write!(output, ", max {max}"))?;
            writeln!(output)?;
        }
        for (behavior, actions) in &self.report.attacks {
            let counts: Vec<_> =
                actions.iter().map(|(kind, count)| format!("{kind} {count}")).collect();
            let text = if counts.is_empty() { "no action".to_owned() } else { counts.join(", ") };
            writeln!(output, "  {} attack {behavior}: {text}", format_result(!counts.is_empty()))?;
        }
        writeln!(output)
    }

    fn write_totals(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Report { checked_answers, checked_receipts, saved_updates, checkpoints, .. } =
            self.report;
        let metrics =
            [Metric::TimeToCurrentMinS, Metric::TimeToCurrentMedianS, Metric::TimeToCurrentMaxS];
        let [fastest, median, slowest] = metrics.map(|metric| match self.report.metrics[&metric] {
            Some(time_s) if time_s.is_finite() => format!("{time_s:.2} s"),
            Some(_) => "never".to_owned(),
            None => format_value(None),
        });
        writeln!(
            output,
            "Time to current:  fastest {fastest}, median {median}, slowest {slowest}"
        )?;
        writeln!(output, "Answers checked:  {checked_answers}, and {checked_receipts} receipts")?;
        writeln!(output, "Updates saved:    {saved_updates} in {checkpoints} checkpoints")
    }

    fn write_evidence(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let (binary, genesis) = (self.product_binary.display(), self.genesis_path.display());
        for evidence in &self.report.evidence {
            let path = evidence.path.display();
            writeln!(output, "Evidence against {} ({}): {path}", evidence.offender, evidence.kind)?;
            writeln!(output, "  Verify it: {binary} evidence verify --genesis {genesis} {path}")?;
        }
        Ok(())
    }
}

fn format_value(value: Option<f64>) -> String {
    value.map_or("no samples".to_owned(), |value| ((value * 1e4).round() / 1e4).to_string())
}

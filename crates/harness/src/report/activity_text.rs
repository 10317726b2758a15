//! The tables that show where the mirrors' time went, as plain text.

use std::fmt::{self, Display, Formatter};

use super::activity::{Gauges, Group, Herd, MirrorActivity, PhaseTimes};
use crate::metrics::{Gauge, Limit, Phase};

/// A short table lists its median mirror, and this many from its end.
const LAST_MIRROR_COUNT: usize = 5;

/// The heading, the gauge, its scale and the number of decimals.
const GAUGE_COLUMNS: [(&str, Gauge, f64, usize); 8] = [
    ("in Mbit/s", Gauge::ReceivedMbitS, 1.0, 0),
    ("out Mbit/s", Gauge::SentMbitS, 1.0, 0),
    ("cores", Gauge::CpuCores, 1.0, 2),
    ("run queue", Gauge::RunQueueThreads, 1.0, 2),
    ("stolen", Gauge::StolenCores, 1.0, 2),
    ("disk busy %", Gauge::DiskBusyShare, 100.0, 0),
    ("disk wait %", Gauge::DiskWaitShare, 100.0, 0),
    ("peer wait %", Gauge::PeerWaitShare, 100.0, 0),
];

/// One row for each mirror, with the value by which the rows are sorted.
pub struct MirrorTable<'a> {
    heading: &'static str,
    rows: Vec<(Option<f64>, &'a MirrorActivity)>,
}

impl<'a> MirrorTable<'a> {
    pub fn for_herd(herd: &'a Herd) -> Self {
        let rows = (herd.mirrors.iter())
            .map(|member| (Some(member.phases[&Phase::Current]), &member.activity));
        Self { heading: "current s", rows: rows.collect() }
    }

    pub fn for_group(group: &'a Group) -> Self {
        let rows = (group.mirrors.iter())
            .map(|mirror| (mirror.current_share.map(|share| share * 100.0), mirror));
        Self { heading: "answered %", rows: rows.collect() }
    }

    fn keep_median_and_last(self) -> Self {
        Self { rows: select_median_and_last(&self.rows).copied().collect(), ..self }
    }
}

pub(super) fn select_median_and_last<T>(rows: &[T]) -> impl Iterator<Item = &T> {
    let median_index = rows.len().saturating_sub(1) / 2;
    let tail_index = rows.len().saturating_sub(LAST_MIRROR_COUNT).max(median_index + 1);
    rows.get(median_index).into_iter().chain(rows.iter().skip(tail_index))
}

impl Display for MirrorTable<'_> {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write!(output, "  {:<12}host{:>11}", "mirror", self.heading)?;
        GAUGE_COLUMNS.iter().try_for_each(|(heading, ..)| write!(output, "  {heading}"))?;
        writeln!(output, "  us/update  peak MiB  status named")?;
        for &(key, mirror) in &self.rows {
            let host = format_number(mirror.host_index.map(|index| index as f64), 0);
            write!(
                output,
                "  {:<12}{host:>4}{:>11}",
                mirror.mirror.to_string(),
                format_number(key, 1)
            )?;
            for (heading, gauge, scale, decimal_count) in GAUGE_COLUMNS {
                let value = mirror.gauges.get(&gauge).map(|value| value * scale);
                write!(output, "  {:>1$}", format_number(value, decimal_count), heading.len())?;
            }
            let bottlenecks: Vec<_> = (mirror.bottlenecks.iter())
                .map(|(bottleneck, share)| format!("{bottleneck} {:.0}%", share * 100.0))
                .collect();
            let (cost, peak) =
                (format_number(mirror.cpu_us_per_update, 2), format_number(mirror.peak_rss_mib, 0));
            writeln!(output, "  {cost:>9}  {peak:>8}  {}", bottlenecks.join(", "))?;
        }
        Ok(())
    }
}

impl Display for Herd {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(output, "Return of {} mirrors at {:.1} s", self.mirrors.len(), self.from_s)?;
        writeln!(output, "  limit      {}", self.limit)?;
        writeln!(output, "  seconds until      half      90%     last  long tail")?;
        for (phase, &PhaseTimes { half_s, p90_s, last_s }) in &self.phases {
            let tail_s = if last_s.is_finite() { last_s - p90_s } else { last_s };
            let [half, p90, last, tail] =
                [half_s, p90_s, last_s, tail_s].map(|time_s| format_number(Some(time_s), 1));
            let name = phase.to_string();
            writeln!(output, "    {name:<12}{half:>9}{p90:>9}{last:>9}{tail:>11}")?;
        }
        writeln!(output, "  The mean mirror, up to the 90%")?;
        write_gauges(output, &self.gauges)?;
        writeln!(
            output,
            "    per update {} us of CPU, and {}% of its bytes on the link",
            format_number(self.cpu_us_per_update, 2),
            format_number(self.link_byte_share.map(|share| share * 100.0), 1),
        )?;
        writeln!(output, "  The median mirror and the last ones")?;
        MirrorTable::for_herd(self).keep_median_and_last().fmt(output)?;
        if !self.survivors.mirrors.is_empty() {
            write!(output, "\nSurvivors meanwhile: {}", self.survivors)?;
        }
        Ok(())
    }
}

impl Display for Group {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "{} mirrors answered {}% of current reads, in ms: median {}, p99 {}",
            self.mirrors.len(),
            format_number(self.current_share.map(|share| share * 100.0), 2),
            format_number(self.current_read_median_ms, 0),
            format_number(self.current_read_p99_ms, 0),
        )?;
        writeln!(output, "  The mean mirror")?;
        write_gauges(output, &self.gauges)?;
        writeln!(output, "  The median mirror and the worst ones")?;
        MirrorTable::for_group(self).keep_median_and_last().fmt(output)
    }
}

impl Display for Limit {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Self { missing_bytes, live_mbit_s, link_mbit_s, floor_s } = *self;
        let missing_mb = missing_bytes / 1e6;
        match link_mbit_s {
            None => write!(output, "unknown for {missing_mb:.1} MB, since the link has no rate"),
            Some(link_mbit_s) => write!(
                output,
                "{} s = {missing_mb:.1} MB of whole updates / ({link_mbit_s} Mbit/s of link - \
                 {live_mbit_s:.1} of live load)",
                format_number(floor_s, 1)
            ),
        }
    }
}

fn write_gauges(output: &mut Formatter<'_>, gauges: &Gauges) -> fmt::Result {
    let format_value = |gauge, decimals| format_number(gauges.get(&gauge).copied(), decimals);
    let format_share = |gauge| match gauges.get(&gauge) {
        Some(share) => format!("{:3.0}%", share * 100.0),
        None => "   -".to_owned(),
    };
    let cpu = format!(
        "{} cores, of {} in use on its machine; {} stolen",
        format_value(Gauge::CpuCores, 2),
        format_value(Gauge::MachineCpuCores, 2),
        format_value(Gauge::StolenCores, 2)
    );
    let queue = format!("{} of its threads", format_value(Gauge::RunQueueThreads, 2));
    for (label, gauge, detail) in [
        ("computing", Gauge::ComputingShare, cpu),
        ("receiving", Gauge::ReceivingShare, format_value(Gauge::ReceivedMbitS, 1) + " Mbit/s"),
        ("sending", Gauge::SendingShare, format_value(Gauge::SentMbitS, 1) + " Mbit/s"),
        ("on disk", Gauge::DiskBusyShare, format_value(Gauge::DiskWriteMbS, 1) + " MB/s written"),
        ("waiting", Gauge::CoreWaitShare, format!("for a core, on its machine; {queue}")),
        ("", Gauge::DiskWaitShare, "for the disk".to_owned()),
        ("", Gauge::PeerWaitShare, "for peers or the link, with every thread asleep".to_owned()),
    ] {
        writeln!(output, "    {label:<10}{}  {detail}", format_share(gauge))?;
    }
    Ok(())
}

fn format_number(value: Option<f64>, decimal_count: usize) -> String {
    match value {
        None => "-".to_owned(),
        Some(f64::INFINITY) => "never".to_owned(),
        Some(value) => format!("{value:.decimal_count$}"),
    }
}

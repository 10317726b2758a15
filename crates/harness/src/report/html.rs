//! The report as one HTML page with inline SVG charts and no scripts or external resources.

use std::fmt::Write;
use std::ops::Range;

use html_escape::encode_text;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use super::Summary;
use super::activity::Herd;
use super::activity_text::MirrorTable;
use super::charts::{Chart, create_herd_charts};
use crate::scenario::FaultEvent;

const CHART_SIZE: (u32, u32) = (1100, 280);

/// Beyond these counts, labels would cover the plot.
const MAX_LEGEND_ENTRIES: usize = 8;
const MAX_FAULT_LABELS: usize = 24;

type Plot<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

pub fn render_html(summary: &Summary, charts: &[Chart], duration_s: f64) -> anyhow::Result<String> {
    let faults = &summary.report.faults;
    let name = encode_text(&summary.report.name);
    let mut page = format!(
        "<!DOCTYPE html>\n<html lang=\"en\"><meta charset=\"utf-8\"><title>{name}</title>\n\
         <style>body {{ font-family: sans-serif; max-width: 1100px; margin: 2em auto }} \
         h2 {{ font-size: 1.1em }} pre {{ overflow-x: auto }} td {{ padding-right: 1em }}</style>\n\
         <h1>{name}</h1>\n<pre>{}</pre>\n",
        encode_text(&summary.to_string())
    );
    for herd in summary.report.list_main_herds() {
        write_herd(&mut page, herd)?;
    }
    writeln!(page, "<h1>The whole run</h1>")?;
    write_table(&mut page, "Every mirror", &MirrorTable::for_group(&summary.report.activity))?;
    for chart in charts {
        let svg = render_chart(chart, faults, 0.0..duration_s)?;
        writeln!(page, "<h2>{}</h2>\n{svg}", chart.title)?;
    }
    writeln!(page, "<h2>Faults (the vertical lines)</h2>\n<table>")?;
    for FaultEvent { at_s, action, nodes, .. } in faults {
        let nodes: Vec<_> = nodes.iter().map(ToString::to_string).collect();
        writeln!(page, "<tr><td>{at_s:.1}&nbsp;s<td>{action}<td>{}", nodes.join(", "))?;
    }
    Ok(page + "</table></html>\n")
}

fn write_herd(page: &mut String, herd: &Herd) -> anyhow::Result<()> {
    writeln!(page, "<h1>Return at {:.1} s: the median mirror and the last ones</h1>", herd.from_s)?;
    write_table(page, "Every returning mirror", &MirrorTable::for_herd(herd))?;
    write_table(page, "Every survivor", &MirrorTable::for_group(&herd.survivors))?;
    let end_times_s = herd.mirrors.iter().map(|member| member.activity.until_s);
    let until_s = end_times_s.fold(herd.from_s, f64::max) + 1.0;
    for chart in create_herd_charts(herd) {
        let svg = render_chart(&chart, &[], herd.from_s..until_s)?;
        writeln!(page, "<h2>{}</h2>\n{svg}", chart.title)?;
    }
    Ok(())
}

fn write_table(page: &mut String, title: &str, table: &MirrorTable) -> std::fmt::Result {
    let text = table.to_string();
    writeln!(page, "<details><summary>{title}</summary><pre>{}</pre></details>", encode_text(&text))
}

fn render_chart(
    chart: &Chart,
    faults: &[FaultEvent],
    period: Range<f64>,
) -> anyhow::Result<String> {
    let values = chart.series.iter().flat_map(|(_, points)| points).map(|&(_, value)| value);
    let max_value = values.filter(|&value| value > 0.0).reduce(f64::max).unwrap_or(1.0) * 1.15;
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, CHART_SIZE).into_drawing_area();
        let mut plot = ChartBuilder::on(&area)
            .margin(12)
            .x_label_area_size(36)
            .y_label_area_size(56)
            .build_cartesian_2d(period, 0.0..max_value)?;
        plot.configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .y_labels(6)
            .x_desc("seconds")
            .draw()?;
        draw_faults(&mut plot, faults, max_value)?;
        draw_series(&mut plot, chart)?;
        area.present()?;
    }
    Ok(svg)
}

fn draw_faults(plot: &mut Plot, faults: &[FaultEvent], max_value: f64) -> anyhow::Result<()> {
    plot.draw_series(faults.iter().map(|fault| {
        PathElement::new([(fault.at_s, 0.0), (fault.at_s, max_value)], BLACK.mix(0.25))
    }))?;
    if faults.len() <= MAX_FAULT_LABELS {
        let heights = [1.0, 0.94, 0.88].into_iter().cycle();
        plot.draw_series(faults.iter().zip(heights).map(|(fault, height)| {
            Text::new(
                fault.action.to_string(),
                (fault.at_s, max_value * height),
                ("sans-serif", 14),
            )
        }))?;
    }
    Ok(())
}

fn draw_series<'a, 'b: 'a>(plot: &mut Plot<'a, 'b>, chart: &Chart) -> anyhow::Result<()> {
    for (index, (name, points)) in chart.series.iter().enumerate() {
        let color = Palette99::pick(index).to_rgba();
        let segments =
            points.chunk_by(|earlier, later| later.0 - earlier.0 < 1.5 * chart.interval_s);
        plot.draw_series(segments.map(|segment| PathElement::new(segment, color)))?
            .label(name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color));
    }
    if (1..=MAX_LEGEND_ENTRIES).contains(&chart.series.len()) {
        plot.configure_series_labels()
            .position(SeriesLabelPosition::UpperLeft)
            .background_style(WHITE.mix(0.8))
            .draw()?;
    }
    Ok(())
}

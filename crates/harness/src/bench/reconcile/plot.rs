//! Time and bytes against the size of the gap, on logarithmic axes.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::{GapKind, Measurement, Method, ResultRow};

const SERIES: [(GapKind, Method, &str, RGBColor); 3] = [
    (GapKind::Lost, Method::Chunks, "lost updates: chunks", RGBColor(130, 130, 130)),
    (
        GapKind::Lost,
        Method::Product,
        "lost updates: product (IBLT where filled)",
        RGBColor(0, 114, 178),
    ),
    (GapKind::Missing, Method::Product, "missing checkpoints: product", RGBColor(0, 158, 115)),
];

pub(super) fn render_plot(rows: &[ResultRow]) -> Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (1100, 420)).into_drawing_area();
        area.fill(&WHITE)?;
        let (left, right) = area.split_horizontally(550);
        draw_panel(&left, rows, "milliseconds", |run| run.elapsed_ms)?;
        draw_panel(&right, rows, "kilobytes", |run| run.byte_count as f64 / 1e3)?;
        area.present()?;
    }
    Ok(svg)
}

fn draw_panel(
    area: &DrawingArea<SVGBackend, Shift>,
    rows: &[ResultRow],
    unit: &str,
    get_value: fn(&Measurement) -> f64,
) -> Result<()> {
    let to_point = |run: &Measurement| (run.gap.max(1) as f64, get_value(run).max(1.0));
    let points = rows.iter().map(|row| to_point(&row.median));
    let (max_gap, max_value) =
        points.fold((1.0, 1.0), |max, point| (point.0.max(max.0), point.1.max(max.1)));
    let mut chart = ChartBuilder::on(area)
        .margin(14)
        .x_label_area_size(40)
        .y_label_area_size(70)
        .build_cartesian_2d(
        (1.0..2.0 * max_gap).log_scale(),
        (1.0..2.0 * max_value).log_scale(),
    )?;
    let format_label = |value: &f64| format!("{value:.0}");
    chart
        .configure_mesh()
        .max_light_lines(0)
        .x_label_formatter(&format_label)
        .y_label_formatter(&format_label)
        .x_desc("gap in updates (0 is drawn at 1)")
        .y_desc(unit)
        .draw()?;
    for (kind, method, label, color) in SERIES {
        let runs = rows
            .iter()
            .map(|row| &row.median)
            .filter(|run| (run.kind, run.method) == (kind, method));
        chart
            .draw_series([PathElement::new(Vec::from_iter(runs.clone().map(to_point)), color)])?
            .label(label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color));
        chart.draw_series(runs.map(|run| {
            Circle::new(
                to_point(run),
                3,
                ShapeStyle { filled: run.sketches_decoded > 0, ..color.into() },
            )
        }))?;
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperLeft)
        .background_style(WHITE)
        .draw()?;
    Ok(())
}

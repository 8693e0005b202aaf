//! The plot of wait against load: one line a system, both axes logarithmic.

use std::path::Path;

use plotters::prelude::*;

use super::{
    System,
    point::{Point, WAIT_MAX_MS},
    report::Report,
};

/// A wait beyond this, or one that never ended, is drawn at it.
const CEILING_MS: f64 = 5000.0;

pub fn draw(report: &Report, title: &str, path: &Path) -> anyhow::Result<()> {
    let places = || report.measured().flat_map(|(_, curve)| curve.points.iter().map(place));
    let least_rate = places().map(|(rate, _)| rate).fold(f64::MAX, f64::min) / 1.3;
    let most_rate = places().map(|(rate, _)| rate).fold(1.0, f64::max) * 1.3;
    // With room for the legend below every line.
    let least_ms = places().map(|(_, wait_ms)| wait_ms).fold(20.0, f64::min) / 8.0;

    let page = SVGBackend::new(path, (900, 540)).into_drawing_area();
    page.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&page)
        .caption(format!("Wait against load: {title}"), ("sans-serif", 24))
        .margin(18)
        .x_label_area_size(48)
        .y_label_area_size(64)
        .build_cartesian_2d(
            (least_rate..most_rate).log_scale().with_key_points(round(least_rate, most_rate)),
            (least_ms..CEILING_MS * 1.3).log_scale().with_key_points(round(least_ms, CEILING_MS)),
        )?;
    chart
        .configure_mesh()
        .x_desc("Offered rate, syncs a second (a hollow point failed)")
        .y_desc("Wait of the slowest 1%, ms")
        .x_label_formatter(&|rate| format!("{rate}"))
        .y_label_formatter(&|&ms| format!("{ms}{}", if ms < CEILING_MS { "" } else { "+" }))
        .label_style(("sans-serif", 16))
        .light_line_style(TRANSPARENT)
        .bold_line_style(BLACK.mix(0.1))
        .draw()?;
    let limit = [(least_rate, WAIT_MAX_MS), (most_rate, WAIT_MAX_MS)];
    chart.draw_series(DashedLineSeries::new(limit, 6, 5, BLACK.mix(0.6).into()))?;

    for (system, curve) in report.measured() {
        let line = colour(system).stroke_width(2);
        let figure = curve.syncs_per_cpu_s.map(|figure| format!(": {figure:.0} per CPU-s"));
        chart
            .draw_series(LineSeries::new(curve.points.iter().map(place), line))?
            .label(format!("{system}{}", figure.unwrap_or_default()))
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], line));
        let dot = |point: &Point| {
            Circle::new(place(point), 4, if point.is_met() { line.filled() } else { line })
        };
        chart.draw_series(curve.points.iter().map(dot))?;
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerRight)
        .label_font(("sans-serif", 16))
        .background_style(WHITE.mix(0.85))
        .draw()?;
    Ok(page.present()?)
}

fn place(point: &Point) -> (f64, f64) {
    (point.offered_rate.max(0.1), point.wait_p99_ms.unwrap_or(CEILING_MS).clamp(0.1, CEILING_MS))
}

/// The numbers in a range that are 1, 2 or 5 times a power of ten.
fn round(least: f64, most: f64) -> Vec<f64> {
    let all = (0..8).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10_f64.powi(power)));
    all.filter(|number| (least..=most).contains(number)).collect()
}

/// Colours that stay apart for the colour-blind.
fn colour(system: System) -> RGBColor {
    match system {
        System::Driftwood => RGBColor(0, 114, 178),
        System::Floor => RGBColor(90, 90, 90),
        System::Redis => RGBColor(213, 94, 0),
        System::Postgres => RGBColor(0, 158, 115),
    }
}

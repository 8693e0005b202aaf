//! The search for the top rate.
//!
//! Cost: each point is a run, so there are few. Until one fails, the busiest core says how far to
//! jump. Then the gap between the best that was met and the least that failed is halved.

use super::point::Point;

/// The search ends when a rate this much above the top has failed.
const PRECISION: f64 = 1.08;
const POINTS_MAX: usize = 8;
/// A jump aims to keep the busiest core this busy.
const BUSY_SHARE: f64 = 0.95;
const JUMP_MIN: f64 = 1.25;
const JUMP_MAX: f64 = 5.0;

/// The rate to try after `points`, or `None` if the search is over.
pub fn next_rate(points: &[Point], first_rate: f64) -> Option<f64> {
    if points.len() >= POINTS_MAX {
        return None;
    }
    match bounds(points) {
        (None, None) => Some(first_rate),
        (Some(met), None) => {
            let jump = BUSY_SHARE / met.reading.busiest_core_share;
            Some(met.offered_rate * jump.clamp(JUMP_MIN, JUMP_MAX))
        }
        (None, Some(failed)) => Some(failed.offered_rate / 2.0).filter(|&rate| rate > 0.0),
        (Some(met), Some(failed)) => {
            let gap = failed.offered_rate / met.offered_rate;
            (gap > PRECISION).then(|| met.offered_rate * gap.sqrt())
        }
    }
}

/// The point with the highest rate that was met, and the next above it, which failed.
pub fn bounds(points: &[Point]) -> (Option<&Point>, Option<&Point>) {
    let by_rate = |a: &&Point, b: &&Point| a.offered_rate.total_cmp(&b.offered_rate);
    let top = points.iter().filter(|point| point.is_met()).max_by(by_rate);
    let is_above = |point: &&Point| top.is_none_or(|top| point.offered_rate >= top.offered_rate);
    (top, points.iter().filter(|point| !point.is_met()).filter(is_above).min_by(by_rate))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::servers::{gauge::Reading, point::Verdict};

    /// Searches a system that meets any rate up to `top`, where its core is `busy_share` full.
    fn search(top: f64, busy_share: f64) -> Vec<Point> {
        let mut points = Vec::new();
        while let Some(offered_rate) = next_rate(&points, 500.0) {
            let busiest_core_share = (busy_share * offered_rate / top).min(1.0);
            let reading = Reading { busiest_core_share, ..Reading::default() };
            let verdict = if offered_rate <= top { Verdict::Met } else { Verdict::ServerSlow };
            points.push(Point { offered_rate, reading, verdict, ..Point::default() });
        }
        points
    }

    #[test]
    fn the_top_rate_is_found_from_far_below_and_from_far_above() {
        for top in [70.0, 480.0, 1500.0, 20_000.0] {
            for busy_share in [0.5, 0.9, 1.0] {
                let found = bounds(&search(top, busy_share)).0.unwrap().offered_rate;
                assert!(found <= top && top < found * PRECISION, "{found} for {top}");
            }
        }
    }

    #[test]
    fn a_system_that_meets_no_rate_has_no_top() {
        assert!(bounds(&search(1e-3, 1.0)).0.is_none());
    }
}

//! A route's latency on each side, as cumulative distributions on a logarithmic axis.

use std::time::Duration;

use maud::{Markup, html};
use shadowtee_verdict::{LatencyHistogram, RouteCost, RouteSummary};

const LEFT: f64 = 30.0;
const TOP: f64 = 6.0;
const WIDTH: f64 = 290.0;
const HEIGHT: f64 = 90.0;

/// Leaves out the cold latencies of `cost`, unless a side has no others.
pub fn render_latency(route: &str, summary: &RouteSummary, cost: Option<&RouteCost>) -> Markup {
    let [cold_candidate, cold_control] =
        cost.map(|it| it.cold_latencies.clone()).unwrap_or_default();
    let sides = [
        ("production", &summary.production.latency),
        ("control", &summary.control.get_warm_latencies(&cold_control)),
        ("candidate", &summary.candidate.get_warm_latencies(&cold_candidate)),
    ];
    let exponents = || {
        sides
            .iter()
            .flat_map(|(_, histogram)| histogram.iter())
            .map(|(latency, _)| get_exponent(latency))
    };
    let min_exponent = exponents().reduce(f64::min).unwrap_or(0.0).floor();
    let max_exponent = exponents().fold(min_exponent + 1.0, f64::max).ceil();
    let to_x =
        |exponent: f64| LEFT + (exponent - min_exponent) / (max_exponent - min_exponent) * WIDTH;
    let to_y = |share: f64| TOP + (1.0 - share) * HEIGHT;
    let list_points = |histogram: &LatencyHistogram| {
        let (total, mut cumulative_count) = (histogram.count() as f64, 0);
        let points = histogram.iter().map(|(latency, count)| {
            cumulative_count += count;
            format!(
                "{:.1},{:.1} ",
                to_x(get_exponent(latency)),
                to_y(cumulative_count as f64 / total)
            )
        });
        points.collect::<String>()
    };
    html! {
        figure {
            figcaption { (route) }
            svg viewBox="0 0 340 114" role="img" aria-label={ "Latency of " (route) } {
                @for share in [0.0, 0.5, 1.0] {
                    line x1=(LEFT) x2=(LEFT + WIDTH) y1=(to_y(share)) y2=(to_y(share)) {}
                    text x=(LEFT - 2.0) y=(to_y(share) + 4.0) text-anchor="end" { "p" (share * 100.0) }
                }
                @for exponent in min_exponent as u32..=max_exponent as u32 {
                    @let x = to_x(exponent.into());
                    line x1=(x) x2=(x) y1=(TOP) y2=(TOP + HEIGHT) {}
                    text x=(x) y="111" text-anchor="middle" { (format!("{:?}", Duration::from_micros(10_u64.pow(exponent)))) }
                }
                @for (name, histogram) in sides { polyline class=(name) points=(list_points(histogram)) {} }
            }
        }
    }
}

/// Returns the decimal logarithm of `latency` in microseconds, at least 0.
fn get_exponent(latency: Duration) -> f64 {
    (latency.as_micros().max(1) as f64).log10()
}

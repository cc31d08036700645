//! Verdicts over time, as stacked columns.

use maud::{Markup, html};
use shadowtee_report::format_count;
use shadowtee_verdict::Timeline;

use super::{list_verdict_series, render_legend};

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 150.0;
const LABEL_HEIGHT: f64 = 16.0;
/// A rare verdict stays visible.
const MIN_PART_HEIGHT: f64 = 2.0;

pub fn render_timeline(timeline: &Timeline) -> Markup {
    let buckets: Vec<_> = timeline.iter().collect();
    let (Some(&(start, _)), Some(&(last, _))) = (buckets.first(), buckets.last()) else {
        return html! { p.muted { "No verdict yet." } };
    };
    let bucket_width = timeline.bucket_width();
    let end = last + bucket_width;
    let pixels_per_second = WIDTH / end.duration_since(start).as_secs_f64();
    let max_count = buckets.iter().map(|(_, counts)| counts.total()).max().unwrap_or(1);
    let mut columns = Vec::new();
    for &(time, counts) in &buckets {
        let mut top = LABEL_HEIGHT + HEIGHT;
        for (name, count) in list_verdict_series(counts).into_iter().filter(|part| part.1 > 0) {
            let height = (count as f64 / max_count as f64 * HEIGHT).max(MIN_PART_HEIGHT);
            top -= height;
            columns.push(html! {
                rect class=(name) x=(time.duration_since(start).as_secs_f64() * pixels_per_second) y=(top)
                    width=(bucket_width.as_secs_f64() * pixels_per_second * 0.9) height=(height) {
                    title { (time) ": " (format_count(count)) " " (name) }
                }
            });
        }
    }
    let bottom = HEIGHT + 2.0 * LABEL_HEIGHT;
    html! {
        svg viewBox={ "0 0 " (WIDTH) " " (bottom) } role="img" aria-label="Verdicts over time" {
            line x1="0" x2=(WIDTH) y1=(LABEL_HEIGHT) y2=(LABEL_HEIGHT) {}
            text y="11" { (format_count(max_count)) " in " (bucket_width.as_secs()) " s" }
            @for column in columns { (column) }
            text y=(bottom - 2.0) { (start) }
            text x=(WIDTH) y=(bottom - 2.0) text-anchor="end" { (end) }
        }
        (render_legend(&["match", "mismatch", "inconclusive"]))
    }
}

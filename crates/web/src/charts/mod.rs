//! Charts as inline SVG and CSS. A series' name is also its CSS class.

mod latency;
mod timeline;

use maud::{Markup, html};
use shadowtee_verdict::VerdictCounts;

pub use self::latency::render_latency;
pub use self::timeline::render_timeline;

pub fn list_verdict_series(counts: VerdictCounts) -> [(&'static str, u64); 3] {
    [
        ("mismatch", counts.mismatches),
        ("inconclusive", counts.inconclusive),
        ("match", counts.matches),
    ]
}

pub fn render_legend(names: &[&str]) -> Markup {
    html! { p.legend { @for name in names { span class=(name) { (name) } } } }
}

/// Returns a horizontal bar that starts at `offset` on a scale from 0 to `total`.
pub fn render_bar(parts: &[(&str, u64)], offset: u64, total: u64) -> Markup {
    let to_percent = |count: u64| count as f64 * 100.0 / total.max(1) as f64;
    html! {
        div.bar style={ "padding-left:" (format!("{:.2}%", to_percent(offset))) } {
            @for &(name, count) in parts.iter().filter(|part| part.1 > 0) {
                span class=(name) style={ "flex:" (count) } title={ (count) " " (name) } {}
            }
            i style={ "flex:" (total.saturating_sub(offset + parts.iter().map(|part| part.1).sum::<u64>())) } {}
        }
    }
}

pub fn render_verdict_bar(counts: VerdictCounts) -> Markup {
    render_bar(&list_verdict_series(counts), 0, counts.total())
}

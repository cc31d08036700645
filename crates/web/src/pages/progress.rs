//! How far a running run is.

use maud::{Markup, html};
use shadowtee_cluster::RunProgress;
use shadowtee_report::{describe_progress, format_delay};

pub fn render_progress_bar(progress: &RunProgress) -> Markup {
    html! { progress max=(progress.saved_count.max(1)) value=(progress.settled_count) aria-label="Settled requests" {} }
}

pub fn render_progress(progress: &RunProgress) -> Markup {
    html! {
        section.progress {
            (render_progress_bar(progress))
            p { strong { (describe_progress(progress)) } }
            p {
                "Waiting for " (progress.waiting_for) "."
                @if let Some(delay) = progress.verdict_delay { " Recent verdict delay: " (format_delay(delay)) "." }
            }
        }
    }
}

//! The sign-off report: one HTML file without scripts or outside assets.
//!
//! Its first page is a summary in plain words, and the next ones have one example of each finding.
//! Everything else is in an appendix, which is printed only if the reader has opened it.

mod examples;
mod scope;
mod sentences;
mod summary;

use maud::html;

pub use self::sentences::explain_group;
use crate::Report;
use crate::blocks::Block;
use crate::format::format_time;
use crate::html::{render_block, render_document};
use crate::masked_values::render_masking_note;
use crate::sections::{build_gate, build_noise, build_sections};

/// Returns the report as a complete HTML document.
pub fn render_html(report: &Report) -> String {
    let title = format!("Sign-off report: {}, run {}", report.run.candidate.name, report.run.id);
    let mut blocks = build_gate(report);
    blocks.extend(build_sections(report, usize::MAX));
    blocks.extend(build_noise(report));
    blocks
        .extend([Block::Heading("Masking policy".into()), Block::Code(report.run.policy.clone())]);
    let head = html! {
        meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
    };
    let body = html! {
        main.sign-off {
            h1 { (title) }
            p.note { "Issued " time datetime=(report.created_at) { (format_time(&report.created_at)) } }
            (summary::render_summary(report))
            (examples::render_examples(report))
        }
        details.appendix {
            summary { "Technical appendix: every difference with its requests, the routes and the settings" }
            (render_masking_note())
            @for block in &blocks { (render_block(report, block)) }
        }
    };
    render_document(&title, head, body)
}

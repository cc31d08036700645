//! The pages after the summary: one example of each finding and accepted difference, and the versions.

use maud::{Markup, html};

use super::explain_group;
use crate::format::format_time;
use crate::html::render_block;
use crate::masked_values::{MaskedValues, render_masking_note};
use crate::sections::build_identity;
use crate::{Group, Report, format_count, list_values};

const MAX_RELATED_COUNT: usize = 4;
const MAX_TEXT_LENGTH: usize = 300;

pub(super) fn render_examples(report: &Report) -> Markup {
    let (findings, accepted) = (report.list_findings(), &report.accepted_differences);
    let has_examples = !findings.is_empty() || !accepted.is_empty();
    html! {
        section.examples[has_examples] {
            @if !findings.is_empty() { h2 { "Findings" } (render_masking_note()) }
            @for finding in &findings {
                @let related = Vec::from_iter(finding.groups().skip(1));
                article {
                    h3 { (finding.number) ". " (explain_group(report, finding.main_group())) }
                    (render_example(report, finding.main_group()))
                    @if !related.is_empty() {
                        p { "Probably with the same cause:" }
                        ul {
                            @for group in related.iter().take(MAX_RELATED_COUNT) { li { (explain_group(report, group)) } }
                            @if related.len() > MAX_RELATED_COUNT {
                                li { "The appendix has " (format_count((related.len() - MAX_RELATED_COUNT) as u64)) " more." }
                            }
                        }
                    }
                }
            }
            @if !accepted.is_empty() {
                h2 { "Accepted as intended" }
                @if findings.is_empty() { (render_masking_note()) }
            }
            @for accepted in accepted {
                @let approval = &accepted.approval;
                article {
                    h3 { (explain_group(report, &accepted.group)) }
                    p.approval {
                        "Accepted by " (approval.approver.as_deref().unwrap_or("a rule"))
                        @if let Some(time) = &approval.accepted_at { " on " (format_time(time)) }
                        ": " q { (approval.reason) }
                    }
                    (render_example(report, &accepted.group))
                }
            }
            section.versions { h2 { "Versions" } (render_block(report, &build_identity(report))) }
        }
    }
}

fn render_example(report: &Report, group: &Group) -> Markup {
    let Some(example) = group.examples.first() else { return html! {} };
    let masked_values = MaskedValues::from_evidence(&report.policy, example.evidence.as_deref());
    let render_text = |text: &str| masked_values.render_excerpt(text, MAX_TEXT_LENGTH);
    let (run, values) = (&report.run, list_values(example));
    let get_heading = |side| match (side, &run.control) {
        ("candidate", _) => format!("New version ({})", run.candidate.name),
        ("control", Some(control)) => format!("Current version ({})", control.name),
        _ => "Production".into(),
    };
    html! {
        p { "For example, in the request of " (format_time(&example.timestamp.to_string())) ":" }
        @if let Some(evidence) = &example.evidence {
            pre { (render_text(&format!("{} {}", evidence.request.start_line, evidence.request.body))) }
        }
        table.values {
            tr { @for (side, _) in &values { th { (get_heading(side)) } } }
            tr {
                @for &(side, value) in &values {
                    td data-label=(side) { code { @if side == "candidate" { mark { (render_text(value)) } } @else { (render_text(value)) } } }
                }
            }
        }
    }
}

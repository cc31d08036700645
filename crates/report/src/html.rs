//! The sign-off report: one HTML file without scripts or outside assets.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use shadowtee_verdict::{Channel, Evidence, Example};

use crate::request::{format_channels, format_message};
use crate::sections::{
    Block, Table, build_gate, build_noise, build_sections, describe_group, format_count,
    list_values,
};
use crate::{Group, Report};

/// Returns a complete document with the report's style sheet. `head` follows that style sheet.
pub fn render_document(title: &str, head: Markup, body: Markup) -> String {
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                style { (PreEscaped(include_str!("report.css"))) }
                (head)
            }
            body { (body) }
        }
    };
    document.into_string()
}

/// Returns the report as a complete HTML document.
pub fn render_html(report: &Report) -> String {
    let title = format!("Sign-off report: {}, run {}", report.run.candidate.name, report.run.id);
    let mut blocks = build_sections(report, usize::MAX);
    blocks.extend(build_noise(report));
    blocks
        .extend([Block::Heading("Masking policy".into()), Block::Code(report.run.policy.clone())]);
    let head = html! {
        meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
    };
    let body = html! {
        h1 { (title) }
        section.gate.passed[report.gate.passed] {
            @for block in &build_gate(report) { (render_block(block)) }
        }
        @for block in &blocks { (render_block(block)) }
    };
    render_document(&title, head, body)
}

/// Returns the sections of the report that have one of `titles`, for use in another page.
pub fn render_sections(report: &Report, titles: &[&str]) -> Markup {
    let mut blocks = build_sections(report, usize::MAX);
    let mut is_selected = false;
    blocks.retain(|block| {
        if let Block::Heading(title) = block {
            is_selected = titles.contains(&title.as_str());
        }
        is_selected
    });
    html! { @for block in &blocks { (render_block(block)) } }
}

fn render_block(block: &Block) -> Markup {
    match block {
        Block::Heading(text) => html! { h2 { (text) } },
        Block::Paragraph(text) => html! { p { (text) } },
        Block::List(items) => html! { ul { @for item in items { li { (item) } } } },
        Block::Code(text) => html! { pre { (text) } },
        Block::Table(table) => render_table(table),
        Block::Group(number, group, follow_on) => html! {
            article {
                h3 { (number) ". " (group.location.route) " " code { (describe_group(group)) } }
                (render_occurrences(group))
                @for group in *follow_on {
                    details {
                        summary {
                            "Leads to " (group.location.route) " " code { (describe_group(group)) }
                            " (" (format_count(group.count)) ")"
                        }
                        (render_occurrences(group))
                    }
                }
            }
        },
    }
}

fn render_table(table: &Table) -> Markup {
    let column_count = table.rows.first().map_or(0, Vec::len);
    let is_numeric: Vec<_> = (0..column_count).map(|index| table.is_numeric(index)).collect();
    html! {
        table {
            tr { @for (header, &is_numeric) in table.headers.iter().zip(&is_numeric) { th.figure[is_numeric] { (header) } } }
            @for row in &table.rows {
                tr { @for (cell, &is_numeric) in row.iter().zip(&is_numeric) { td.figure[is_numeric] { (cell) } } }
            }
        }
    }
}

fn render_occurrences(group: &Group) -> Markup {
    html! {
        p { (format_count(group.count)) " requests, " (group.first_time) " to " (group.last_time) }
        @for example in &group.examples { (render_example(example)) }
    }
}

fn render_example(example: &Example) -> Markup {
    html! {
        details {
            summary {
                @for (side, value) in list_values(example) { span.value.(side) { (side) " " code { (value) } } }
            }
            p { "Capture " (example.capture_id) " in session " (example.session) " at " (example.timestamp) }
            @if let Some(evidence) = &example.evidence { (render_evidence(evidence)) }
        }
    }
}

/// Returns one request on every side and channel.
pub fn render_evidence(evidence: &Evidence) -> Markup {
    let sides = [
        ("production", Some(&evidence.production)),
        ("control", evidence.control.as_ref()),
        ("candidate", Some(&evidence.candidate)),
    ];
    let sides: Vec<_> =
        sides.into_iter().filter_map(|(name, side)| Some((name, format_channels(side?)))).collect();
    html! {
        pre { (format_message(&evidence.request)) }
        table.sides {
            tr { th {} @for (name, _) in &sides { th { (name) } } }
            @for (index, channel) in Channel::ALL.iter().enumerate() {
                tr { th { (channel) } @for (_, texts) in &sides { td { pre { (texts[index]) } } } }
            }
        }
    }
}

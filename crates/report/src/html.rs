//! The sign-off report: one HTML file without scripts or outside assets.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use shadowtee_verdict::Example;

use crate::blocks::{Block, Table};
use crate::sections::{build_gate, build_noise, build_sections};
use crate::{Group, Report, describe_group, format_count, list_values, render_evidence};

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
        (render_gate_html(report))
        @for block in &blocks { (render_block(block)) }
    };
    render_document(&title, head, body)
}

/// Returns the result of the release gate, with every reason for a failure.
pub fn render_gate_html(report: &Report) -> Markup {
    html! {
        section.gate.passed[report.gate.passed] {
            @for block in &build_gate(report) { (render_block(block)) }
        }
    }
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
        Block::Group(number, group, related) => html! {
            article {
                h3 { (number) ". " (group.location.route) " " code { (describe_group(group)) } }
                (render_occurrences(group, true))
                @for (label, group) in related {
                    details {
                        summary {
                            (label) " " (group.location.route) " " code { (describe_group(group)) }
                            " (" (format_count(group.count)) ")"
                        }
                        (render_occurrences(group, false))
                    }
                }
            }
        },
    }
}

/// On a narrow screen, a table with headers shows each row as a list of labelled cells.
fn render_table(table: &Table) -> Markup {
    let column_count = table.rows.first().map_or(0, Vec::len);
    let is_numeric: Vec<_> = (0..column_count).map(|index| table.is_numeric(index)).collect();
    html! {
        table.records[!table.headers.is_empty()] {
            tr { @for (header, &is_numeric) in table.headers.iter().zip(&is_numeric) { th.figure[is_numeric] { (header) } } }
            @for row in &table.rows {
                tr {
                    @for (index, cell) in row.iter().enumerate() {
                        td.figure[is_numeric[index]] data-label=[table.headers.get(index)] { (cell) }
                    }
                }
            }
        }
    }
}

/// With `is_expanded`, the first example shows its evidence without a click, and so in print.
fn render_occurrences(group: &Group, is_expanded: bool) -> Markup {
    html! {
        p { (format_count(group.count)) " requests, " (group.first_time) " to " (group.last_time) }
        @for (index, example) in group.examples.iter().enumerate() {
            details open[is_expanded && index == 0] {
                summary { (render_values(example)) }
                p { "Capture " (example.capture_id) " in session " (example.session) " at " (example.timestamp) }
                (render_evidence(&group.location, example))
            }
        }
    }
}

/// Returns the value of each side.
pub fn render_values(example: &Example) -> Markup {
    html! { @for (side, value) in list_values(example) { span.value.(side) { (side) " " code { (value) } } " " } }
}

//! The sections of a report as HTML, for the sign-off report and the web UI.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use shadowtee_verdict::Example;

use crate::blocks::{Block, Table};
use crate::sections::{build_gate, build_sections};
use crate::{
    Group, Report, describe_group, format_count, format_quantity, list_values, render_evidence,
};

const MAX_EXCERPT_ROW_COUNT: usize = 25;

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

/// Returns the result of the release gate, with the first reasons for a failure.
pub fn render_gate_html(report: &Report) -> Markup {
    html! {
        section.gate.(report.gate.status.get_class()) {
            @for block in build_gate(report) {
                @match block {
                    Block::Code(text) => details { summary { "Show the rules" } pre { (text) } },
                    block => (render_excerpt(report, block)),
                }
            }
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
    html! { @for block in blocks { (render_excerpt(report, block)) } }
}

/// Renders at most `MAX_EXCERPT_ROW_COUNT` rows of a list or table.
fn render_excerpt(report: &Report, mut block: Block) -> Markup {
    fn truncate_rows<T>(rows: &mut Vec<T>) -> usize {
        rows.drain(rows.len().min(MAX_EXCERPT_ROW_COUNT)..).len()
    }
    let omitted_count = match &mut block {
        Block::List(items) => truncate_rows(items),
        Block::Table(table) => truncate_rows(&mut table.rows),
        _ => 0,
    };
    html! {
        (render_block(report, &block))
        @if omitted_count > 0 {
            p.note {
                code { "shadowtee report --run " (report.run.id) @if let Some(baseline) = &report.baseline { " --baseline " (baseline.run) } " --check" }
                " lists " (format_count(omitted_count as u64)) " more."
            }
        }
    }
}

pub(crate) fn render_block(report: &Report, block: &Block) -> Markup {
    match block {
        Block::Heading(text) => html! { h2 { (text) } },
        Block::Paragraph(text) => html! { p { (text) } },
        Block::List(items) => html! { ul { @for item in items { li { (item) } } } },
        Block::Code(text) => html! { pre { (text) } },
        Block::Table(table) => render_table(table),
        Block::Group(number, group, related) => html! {
            article {
                h3 { (number) ". " (group.location.route) " " code { (describe_group(group)) } }
                (render_occurrences(report, group, true))
                @for (label, group) in related {
                    details {
                        summary {
                            (label) " " (group.location.route) " " code { (describe_group(group)) }
                            " (" (format_count(group.count)) ")"
                        }
                        (render_occurrences(report, group, false))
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
fn render_occurrences(report: &Report, group: &Group, is_expanded: bool) -> Markup {
    html! {
        p { (format_quantity(group.count, "request")) ", " (group.first_time) " to " (group.last_time) }
        @for (index, example) in group.examples.iter().enumerate() {
            details open[is_expanded && index == 0] {
                summary { (render_values(example)) }
                p { "Capture " (example.capture_id) " in session " (example.session) " at " (example.timestamp) }
                (render_evidence(report, &group.location, example))
            }
        }
    }
}

/// Returns the value of each side.
pub fn render_values(example: &Example) -> Markup {
    html! { @for (side, value) in list_values(example) { span.value.(side) { (side) " " code { (value) } } " " } }
}

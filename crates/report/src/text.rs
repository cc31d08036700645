//! The text format.

use crate::blocks::{Block, Table};
use crate::sections::{build_calibration, build_gate, build_noise, build_sections};
use crate::{Group, Report, describe_group, format_count, format_quantity, list_values};

/// The text format lists this many unattributed groups, and related groups of each finding.
const MAX_BRIEF_ROW_COUNT: usize = 10;

/// Returns the report for a terminal.
pub fn render_text(report: &Report) -> String {
    render_blocks(&build_sections(report, MAX_BRIEF_ROW_COUNT))
}

/// Returns the result of the release gate, with every reason for a failure.
pub fn render_gate(report: &Report) -> String {
    render_blocks(&build_gate(report))
}

/// Returns the fields that spoil verdicts with proposed changes, and the generated fields.
pub fn render_calibration(report: &Report) -> String {
    let mut blocks = build_calibration(report);
    blocks.extend(build_noise(report));
    render_blocks(&blocks)
}

/// Lines of output. Control characters are escaped, so captured text cannot act on a terminal.
#[derive(Default)]
pub(crate) struct Lines(pub(crate) String);

impl Lines {
    pub(crate) fn add(&mut self, indentation: usize, line: &str) {
        self.0.extend(std::iter::repeat_n(' ', indentation));
        self.0.push_str(&escape_control_characters(line.trim_end()));
        self.0.push('\n');
    }

    pub(crate) fn add_heading(&mut self, heading: &str) {
        if !self.0.is_empty() {
            self.0.push('\n');
        }
        self.add(0, heading);
    }

    fn add_table(&mut self, table: &Table) {
        let headers: Vec<_> = table.headers.iter().map(|&header| String::from(header)).collect();
        let rows = || [&headers].into_iter().filter(|row| !row.is_empty()).chain(&table.rows);
        let column_count = rows().map(Vec::len).max().unwrap_or(0);
        let get_width =
            |index: usize| rows().map(|row| row[index].chars().count()).max().unwrap_or(0);
        let columns: Vec<_> =
            (0..column_count).map(|index| (get_width(index), table.is_numeric(index))).collect();
        for row in rows() {
            let cells = row.iter().zip(&columns).map(|(cell, &(width, is_numeric))| {
                if is_numeric { format!("{cell:>width$}") } else { format!("{cell:width$}") }
            });
            self.add(2, &cells.collect::<Vec<_>>().join("  "));
        }
    }

    fn add_group(&mut self, number: usize, group: &Group, related: &[(&str, &Group)]) {
        if number > 1 {
            self.0.push('\n');
        }
        self.add(2, &format!("{number}. {}  {}", group.location.route, describe_group(group)));
        self.add(
            5,
            &format!(
                "{}, {} to {}",
                format_quantity(group.count, "request"),
                group.first_time,
                group.last_time
            ),
        );
        if let Some(example) = group.examples.first() {
            self.add(
                5,
                &format!(
                    "for example capture {} in session {}",
                    example.capture_id, example.session
                ),
            );
            for (side, value) in list_values(example) {
                self.add(7, &format!("{side:10}  {value}"));
            }
        }
        for (label, group) in related.iter().take(MAX_BRIEF_ROW_COUNT) {
            let (label, count) = (label.to_lowercase(), format_count(group.count));
            self.add(
                5,
                &format!("{label} {}  {} ({count})", group.location.route, describe_group(group)),
            );
        }
        if let omitted_count @ 1.. = related.len().saturating_sub(MAX_BRIEF_ROW_COUNT) {
            self.add(5, &format!("and {omitted_count} more, which the other formats list"));
        }
    }
}

/// Escapes control characters, and the characters that reorder text or that XML forbids.
pub(crate) fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\0'..='\x1f'
            | '\x7f'..='\u{9f}'
            | '\u{202a}'..='\u{202e}'
            | '\u{2066}'..='\u{2069}'
            | '\u{fffe}'
            | '\u{ffff}' => {
                escaped.extend(character.escape_default());
            }
            _ => escaped.push(character),
        }
    }
    escaped
}

fn render_blocks(blocks: &[Block]) -> String {
    let mut lines = Lines::default();
    for block in blocks {
        match block {
            Block::Heading(heading) => lines.add_heading(heading),
            Block::Paragraph(text) => lines.add(2, text),
            Block::List(items) => items.iter().for_each(|item| lines.add(2, &format!("- {item}"))),
            Block::Code(text) => text.lines().for_each(|line| lines.add(6, line)),
            Block::Table(table) => lines.add_table(table),
            Block::Group(number, group, related) => lines.add_group(*number, group, related),
        }
    }
    lines.0
}

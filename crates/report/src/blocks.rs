//! The parts of a report that the text and HTML formats both render.

use crate::{Finding, Group};

pub(crate) enum Block<'a> {
    Heading(String),
    Paragraph(String),
    List(Vec<String>),
    /// Text whose lines and spaces are kept.
    Code(String),
    Table(Table),
    /// A numbered group with its examples, and related groups, each with the words that introduce it.
    Group(usize, &'a Group, Vec<(&'static str, &'a Group)>),
}

impl<'a> From<Finding<'a>> for Block<'a> {
    fn from(finding: Finding<'a>) -> Self {
        let groups = finding.causes.iter().flat_map(|cause| {
            let follow_on = cause.follow_on.iter().map(|group| ("Leads to", group));
            [("Also", &cause.group)].into_iter().chain(follow_on)
        });
        Self::Group(finding.number, finding.main_group(), groups.skip(1).collect())
    }
}

pub(crate) struct Table {
    /// Empty for a table of names and values.
    pub(crate) headers: Vec<&'static str>,
    pub(crate) rows: Vec<Vec<String>>,
}

impl Table {
    /// Whether every cell of the column is a figure, so that it is aligned to the right.
    pub(crate) fn is_numeric(&self, column_index: usize) -> bool {
        let is_figure =
            |cell: &str| cell.chars().all(|character| "0123456789,.%/- ".contains(character));
        self.rows.iter().all(|row| is_figure(&row[column_index]))
    }
}

pub(crate) fn build_table<'a>(
    headers: &[&'static str],
    rows: impl IntoIterator<Item = Vec<String>>,
) -> Block<'a> {
    Block::Table(Table { headers: headers.into(), rows: rows.into_iter().collect() })
}

/// Appends a section without its empty lists and tables, unless nothing else is left.
pub(crate) fn add_section<'a>(
    blocks: &mut Vec<Block<'a>>,
    title: &str,
    mut content: Vec<Block<'a>>,
) {
    content.retain(|block| match block {
        Block::List(items) => !items.is_empty(),
        Block::Table(table) => !table.rows.is_empty(),
        _ => true,
    });
    if !content.is_empty() {
        blocks.push(Block::Heading(title.into()));
        blocks.extend(content);
    }
}

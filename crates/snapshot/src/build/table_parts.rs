//! Splits a dump's `CREATE TABLE` into the parts that a migration changes separately. It does no I/O.

use std::collections::BTreeMap;

use crate::quote_identifier;
use crate::schema::{Column, ConstraintKind, Table};

/// A check, a default or a `NOT NULL`.
pub(super) struct TablePart {
    pub(super) description: String,
    pub(super) create_statement: String,
    pub(super) drop_statement: String,
    /// As in `drop_statements.sql`. That of a check is its OID.
    pub(super) restriction_id: Option<u32>,
}

/// A column's line in `CREATE TABLE`.
pub(crate) struct ColumnLine {
    pub(super) text: String,
    /// Its name and type, unless it has a clause that is no [`TablePart`].
    pub(crate) head: Option<String>,
}

pub(super) struct SplitTable {
    /// By name. An inherited column has none.
    pub(super) column_lines: BTreeMap<String, ColumnLine>,
    /// The entry's lines without the columns and the checks.
    pub(super) other_lines: Vec<String>,
    pub(super) parts: Vec<TablePart>,
}

fn starts_with_name(text: &str, name: &str) -> bool {
    let starts_with =
        |name: &str| text.strip_prefix(name).is_some_and(|rest| rest.starts_with(' '));
    starts_with(name) || starts_with(&quote_identifier(name))
}

/// Whether `text` is not just the first line of an expression.
fn is_complete(text: &str) -> bool {
    let count = |character| text.matches(character).count();
    count('\'') % 2 == 0 && count('(') == count(')')
}

/// Splits the `line` of a column of `table` into its name and type, its default, and whether it is `NOT NULL`.
/// Returns `None` for a column with any other clause after its type, or with computed values.
fn split_column_line<'a>(table: &Table, line: &'a str) -> Option<(&'a str, Option<&'a str>, bool)> {
    let (mut line, is_required) =
        line.strip_suffix(" NOT NULL").map_or((line, false), |rest| (rest, true));
    // From release 18, a partition names the constraint that it inherits.
    if is_required && table.is_partition() {
        line = line.rsplit_once(" CONSTRAINT ").map_or(line, |parts| parts.0);
    }
    let (head, default) =
        line.split_once(" DEFAULT ").map_or((line, None), |(head, rest)| (head, Some(rest)));
    let has_other_clause =
        [" GENERATED ", " CONSTRAINT ", " NOT NULL"].iter().any(|it| line.contains(it))
            || default.is_some_and(|default| default.contains(" COLLATE "));
    (!has_other_clause && is_complete(line)).then_some((head, default, is_required))
}

/// Whether PostgreSQL refuses to drop the `NOT NULL` of `column`.
fn is_always_required(table: &Table, column: &Column) -> bool {
    let mut primary_keys =
        table.constraints.iter().filter(|it| it.kind == ConstraintKind::PrimaryKey);
    column.is_replica_identity
        || column.is_identity
        || primary_keys.any(|key| key.columns.contains(&column.name))
}

impl SplitTable {
    /// `lines` are those of the entry of `table`. A partition lacks the restrictions that it inherits from `root`.
    pub(super) fn new(table: &Table, root: Option<&Table>, lines: Vec<String>) -> Self {
        let mut split =
            Self { column_lines: BTreeMap::new(), other_lines: Vec::new(), parts: Vec::new() };
        for line in &lines {
            let line = line.trim_end_matches(',');
            let text = line.strip_prefix("    ").unwrap_or_default();
            if let Some(column) = table.columns.iter().find(|it| starts_with_name(text, &it.name)) {
                split.add_column(table, root, column, text);
            } else if !split.add_check(table, root, text) {
                split.other_lines.push(line.into());
            }
        }
        split
    }

    fn add_column(&mut self, table: &Table, root: Option<&Table>, column: &Column, text: &str) {
        let clauses = split_column_line(table, text);
        let (head, default, is_required) = clauses.unwrap_or_default();
        let (table_name, name) = (table.name.quote(), quote_identifier(&column.name));
        // A partition inherits a restriction, and has its own default.
        let mut add_part = |clause: &str, value: &str, restriction_id: Option<u32>| {
            let scope = if restriction_id.is_some() { "" } else { "ONLY " };
            let alter = format!("ALTER TABLE {scope}{table_name} ALTER {name}");
            self.parts.push(TablePart {
                description: format!("{clause} {table_name} {name}"),
                create_statement: format!("{alter} SET {clause} {value};"),
                drop_statement: format!("{alter} DROP {clause};"),
                restriction_id,
            });
        };
        default.inspect(|default| add_part("DEFAULT", default, None));
        let mut root_columns = root.iter().flat_map(|root| &root.columns);
        if is_required
            && !is_always_required(table, column)
            && !root_columns.any(|it| it.name == column.name && it.is_required)
        {
            add_part("NOT NULL", "", Some(0));
        }
        let line = ColumnLine { text: text.into(), head: clauses.map(|_| head.into()) };
        self.column_lines.insert(column.name.clone(), line);
    }

    /// Returns false unless `text` is a whole check of `table`.
    fn add_check(&mut self, table: &Table, root: Option<&Table>, text: &str) -> bool {
        let Some(clause) = text.strip_prefix("CONSTRAINT ").filter(|it| is_complete(it)) else {
            return false;
        };
        let Some(check) = table.constraints.iter().find(|it| starts_with_name(clause, &it.name))
        else {
            return false;
        };
        if root.iter().flat_map(|root| &root.constraints).all(|it| it.name != check.name) {
            let (table_name, name) = (table.name.quote(), quote_identifier(&check.name));
            self.parts.push(TablePart {
                description: format!("CHECK {table_name} {name}"),
                create_statement: format!("ALTER TABLE {table_name} ADD {text};"),
                drop_statement: format!(
                    "ALTER TABLE {table_name} DROP CONSTRAINT IF EXISTS {name};"
                ),
                restriction_id: Some(check.oid),
            });
        }
        true
    }
}

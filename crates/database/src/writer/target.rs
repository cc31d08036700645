//! What the catalog says about the table that a change is written to.

use std::sync::Arc;

use shadowtee_capture::TableSchema;
use tokio_postgres::{Client, Row};

use super::StatementError;
use crate::quote_identifier;

/// A table of this database, matched with the columns that changes supply.
pub(super) struct Target {
    pub(super) supplied: Arc<TableSchema>,
    pub(super) quoted_name: String,
    pub(super) is_partitioned: bool,
    /// `ON CONFLICT` fails on such a table.
    pub(super) has_deferrable_index: bool,
    /// One for each supplied column. `None` if the table lacks it.
    pub(super) columns: Vec<Option<TargetColumn>>,
    /// The quoted names of all columns that are not computed.
    pub(super) stored_names: Vec<String>,
    /// Whether the table has a stored column that is not supplied.
    pub(super) has_added_column: bool,
    /// Whether such a column has a default that is no constant, and may read the clock.
    pub(super) has_variable_default: bool,
    /// The quoted name and an SQL expression for each column that is not supplied, and that an insert must set.
    pub(super) placeholders: Vec<(String, String)>,
    /// The indexes of the columns by which a row is looked up.
    pub(super) key: Vec<usize>,
    /// Otherwise a row is identified by all of its supplied values.
    pub(super) is_key_unique: bool,
}

pub(super) struct TargetColumn {
    pub(super) quoted_name: String,
    pub(super) declared_type: String,
    /// Without domains and modifiers, since an explicit cast to those would truncate a value.
    pub(super) base_type: String,
    /// `GENERATED ALWAYS AS (...)`
    pub(super) is_computed: bool,
    pub(super) is_always_identity: bool,
    /// Whether its cast to `text` differs from its text form, as for `inet`.
    pub(super) has_text_cast: bool,
    pub(super) equality_operator: String,
}

impl Target {
    /// With `has_only_key`, the old values of changes are only those of the `is_key` columns, if
    /// there are any. `logged_names` are the columns that production's table had in this generation, if known.
    pub(super) async fn read(
        client: &Client,
        supplied: &Arc<TableSchema>,
        has_only_key: bool,
        logged_names: &[String],
    ) -> Result<Self, StatementError> {
        let TableSchema { schema, name, columns, .. } = &**supplied;
        let column_rows = client.query(include_str!("columns.sql"), &[schema, name]).await?;
        let key_rows = client.query(include_str!("keys.sql"), &[schema, name]).await?;
        let Some(first_row) = column_rows.first() else {
            return Err(StatementError::Incompatible(format!("there is no table {schema}.{name}")));
        };
        let find_row = |name: &str| {
            column_rows.iter().find(|row| row.get::<_, Option<&str>>("name") == Some(name))
        };
        let find_index = |name: &&str| columns.iter().position(|column| column.name == *name);
        let declared_key: Vec<_> =
            (0..columns.len()).filter(|&index| columns[index].is_key).collect();
        let unique_key = match has_only_key {
            true => Some(declared_key.clone()).filter(|key| !key.is_empty()),
            false => key_rows
                .iter()
                .find_map(|row| row.get::<_, Vec<&str>>(0).iter().map(find_index).collect()),
        };
        let target = Self {
            supplied: supplied.clone(),
            quoted_name: format!("{}.{}", quote_identifier(schema), quote_identifier(name)),
            is_partitioned: first_row.get("is_partitioned"),
            has_deferrable_index: first_row.get("has_deferrable_index"),
            columns: (columns.iter())
                .map(|column| find_row(&column.name).map(TargetColumn::from_row))
                .collect(),
            stored_names: Vec::from_iter(column_rows.iter().filter_map(|row| {
                let name = row.get::<_, Option<&str>>("name")?;
                (!row.get::<_, bool>("is_computed")).then(|| quote_identifier(name))
            })),
            has_added_column: column_rows.iter().any(|row| {
                let name = row.get::<_, Option<&str>>("name");
                name.is_some_and(|name| {
                    find_index(&name).is_none() && !row.get::<_, bool>("is_computed")
                })
            }),
            has_variable_default: column_rows.iter().any(|row| {
                row.get::<_, Option<bool>>("has_variable_default") == Some(true)
                    && find_index(&row.get("name")).is_none()
            }),
            placeholders: Vec::from_iter(column_rows.iter().filter_map(|row| {
                let name =
                    row.get::<_, Option<&str>>("name").filter(|it| find_index(it).is_none())?;
                let (literal, base_type) =
                    (row.get::<_, Option<&str>>("placeholder")?, row.get::<_, &str>("base_type"));
                Some((quote_identifier(name), format!("{literal}::{base_type}")))
            })),
            is_key_unique: unique_key.is_some(),
            key: unique_key.unwrap_or(declared_key),
        };
        Ok(target.add_dropped_columns(&column_rows, logged_names))
    }

    /// Makes an insert copy a stored row's value into each required column that is among `logged_names` and is not
    /// supplied. Production has dropped such a column, so the value only has to satisfy its type and checks.
    fn add_dropped_columns(mut self, column_rows: &[Row], logged_names: &[String]) -> Self {
        for row in
            column_rows.iter().filter(|row| row.get::<_, Option<bool>>("is_required") == Some(true))
        {
            let name: String = row.get("name");
            if logged_names.contains(&name)
                && self.supplied.columns.iter().all(|it| it.name != name)
            {
                let name = quote_identifier(&name);
                let mut value = format!("(SELECT {name} FROM {} LIMIT 1)", self.format_rows());
                if let Some((_, fallback)) =
                    self.placeholders.extract_if(.., |it| it.0 == name).next()
                {
                    value = format!("coalesce({value}, {fallback})");
                }
                self.placeholders.push((name, value));
            }
        }
        self
    }

    /// Names the table's rows, without those of tables that inherit from it.
    pub(super) fn format_rows(&self) -> String {
        format!("{}{}", if self.is_partitioned { "" } else { "ONLY " }, self.quoted_name)
    }

    pub(super) fn get_column(&self, index: usize) -> Result<&TargetColumn, StatementError> {
        self.columns[index].as_ref().ok_or_else(|| {
            let name = &self.supplied.columns[index].name;
            StatementError::Incompatible(format!("{} has no column {name:?}", self.quoted_name))
        })
    }

    /// Whether the column at `index` exists and has `property`.
    pub(super) fn has_column_that(
        &self,
        index: usize,
        property: fn(&TargetColumn) -> bool,
    ) -> bool {
        self.columns[index].as_ref().is_some_and(property)
    }
}

impl TargetColumn {
    fn from_row(row: &Row) -> Self {
        Self {
            quoted_name: quote_identifier(row.get("name")),
            declared_type: row.get("declared_type"),
            base_type: row.get("base_type"),
            is_computed: row.get("is_computed"),
            is_always_identity: row.get("is_always_identity"),
            has_text_cast: row.get("has_text_cast"),
            equality_operator: row.get::<_, Option<_>>("equality_operator").unwrap_or("=".into()),
        }
    }

    /// Returns the condition that this column of `alias` equals `value`, an expression of type `text`.
    pub(super) fn format_equality(&self, alias: &str, value: &str, is_key: bool) -> String {
        let Self { quoted_name: name, declared_type, base_type, equality_operator, .. } = self;
        match is_key {
            true => format!("{alias}.{name} {equality_operator} {value}::{base_type}"),
            // Not every type has an equality operator.
            false => {
                format!("{alias}.{name}::text IS NOT DISTINCT FROM {value}::{declared_type}::text")
            }
        }
    }

    /// Returns an expression for the text form that logical decoding gives `value`.
    pub(super) fn format_as_text(&self, value: &str) -> String {
        match self.has_text_cast {
            true => format!("CASE WHEN {value} IS NOT NULL THEN format('%s', {value}) END"),
            false => format!("{value}::text"),
        }
    }
}

//! Turns production's decoded changes into masked statements.

use std::collections::HashMap;
use std::fmt::Write;

use shadowtee_capture::RowOperation;
use shadowtee_database::decoding::{Field, RowMessage, TableName, Value};
use shadowtee_database::{LiveTable, MaskedStatement, TextParameter};
use shadowtee_masking::Masker;

use crate::masking::ValueMasker;
use crate::schema::{Column, DatabaseSchema, Table, quote_identifier};

struct FollowedTable {
    table: Table,
    /// One for each column, or `None` if the table's rows are not copied.
    maskers: Option<Vec<ValueMasker>>,
    is_live: bool,
}

/// Its errors say why the follower no longer matches production, and contain no value.
pub(super) struct StatementBuilder {
    tables: HashMap<TableName<'static>, FollowedTable>,
}

impl StatementBuilder {
    pub(super) fn new(
        schema: &DatabaseSchema,
        copied_tables: &[&Table],
        live_tables: &[LiveTable],
        masker: &Masker,
    ) -> Self {
        let follow = |table: &Table, is_copied: bool| {
            let name = TableName {
                schema: table.name.schema.clone().into(),
                name: table.name.name.clone().into(),
            };
            let maskers =
                table.columns.iter().map(|column| ValueMasker::new(masker, table, column));
            (
                name,
                FollowedTable {
                    table: table.clone(),
                    maskers: is_copied.then(|| maskers.collect()),
                    is_live: live_tables.iter().any(|live| {
                        live.schema == table.root_name.schema && live.name == table.root_name.name
                    }),
                },
            )
        };
        let all_tables = schema.tables.iter().map(|table| follow(table, false));
        Self {
            tables: all_tables
                .chain(copied_tables.iter().map(|table| follow(table, true)))
                .collect(),
        }
    }

    /// Whether `name` is one of the live tables, or a partition of one.
    pub(super) fn is_live(&self, name: &TableName<'_>) -> bool {
        let tables: &HashMap<TableName<'_>, FollowedTable> = &self.tables;
        tables.get(name).is_some_and(|table| table.is_live)
    }

    /// Ignores a relation that the follower does not have. If it is a new table and not a
    /// materialized view or an extension's, the next schema check finds it.
    pub(super) fn convert_row(
        &mut self,
        row: &RowMessage<'_>,
    ) -> Result<Option<MaskedStatement>, String> {
        let Some(FollowedTable { table, maskers: Some(maskers), .. }) =
            self.tables.get_mut(&row.table.to_static())
        else {
            return Ok(None);
        };
        let new_names = row.new_fields.iter().map(|field| &*field.name);
        if row.operation != RowOperation::Delete
            && !new_names.eq(table.columns.iter().map(|column| &*column.name))
        {
            return Err(format!("the columns of {} changed", table.name));
        }
        let mut writer = Writer {
            table,
            maskers,
            statement: MaskedStatement { changes_one_row: true, ..Default::default() },
        };
        let has_effect = match row.operation {
            RowOperation::Insert => writer.write_insert(row).map(|()| true),
            RowOperation::Update => writer.write_update(row),
            _ => writer.write_delete(row).map(|()| true),
        };
        Ok(has_effect?.then_some(writer.statement))
    }

    /// Also returns the object IDs of the truncated tables.
    pub(super) fn convert_truncation(
        &self,
        names: &[TableName<'_>],
    ) -> Result<(Option<MaskedStatement>, Vec<u32>), String> {
        let tables = names.iter().filter_map(|name| self.tables.get(&name.to_static()));
        let tables: Vec<_> = tables.map(|followed| &followed.table).collect();
        // Masking can have moved a partition's rows to another one.
        if let Some(table) =
            tables.iter().find(|table| !tables.iter().any(|other| other.name == table.root_name))
        {
            return Err(format!("the partition {} was truncated", table.name));
        }
        let roots: Vec<_> = tables
            .iter()
            .filter(|table| !table.is_partition())
            .map(|table| format_target(table))
            .collect();
        let statement = (!roots.is_empty()).then(|| MaskedStatement {
            text: format!("TRUNCATE {}", roots.join(", ")),
            ..Default::default()
        });
        Ok((statement, tables.iter().map(|table| table.oid).collect()))
    }
}

/// Names the rows of `table`, without those of tables that inherit from it.
fn format_target(table: &Table) -> String {
    let keyword = if table.is_partition() || !table.has_storage { "" } else { "ONLY " };
    format!("{keyword}{}", table.root_name.quote())
}

fn find_value<'a>(fields: &'a [Field<'a>], column: &Column) -> &'a Value<'a> {
    fields.iter().find(|field| field.name == column.name).map_or(&Value::Null, |field| &field.value)
}

struct Writer<'a> {
    table: &'a Table,
    maskers: &'a mut [ValueMasker],
    statement: MaskedStatement,
}

impl<'a> Writer<'a> {
    fn list_stored_columns(&self) -> impl Iterator<Item = (usize, &'a Column)> + use<'a> {
        self.table.columns.iter().enumerate().filter(|(_, column)| !column.is_generated)
    }

    /// Masks `value` as the column with `index`, and returns its placeholder.
    fn add_parameter(&mut self, index: usize, value: &Value<'_>) -> Result<String, String> {
        let masked = match value {
            Value::Null => None,
            Value::Unchanged => {
                return Err(format!("a change of {} lacks a value", self.table.name));
            }
            Value::Text(text) => {
                let mut masked = String::with_capacity(text.len());
                self.maskers[index].mask_value(text, &mut masked)?;
                Some(masked)
            }
        };
        self.statement.parameters.push(TextParameter(masked));
        Ok(format!("${}", self.statement.parameters.len()))
    }

    fn write_insert(&mut self, row: &RowMessage<'_>) -> Result<(), String> {
        let (mut names, mut placeholders) = (Vec::new(), Vec::new());
        for (index, column) in self.list_stored_columns() {
            names.push(quote_identifier(&column.name));
            placeholders.push(self.add_parameter(index, &row.new_fields[index].value)?);
        }
        let values = match names.is_empty() {
            true => "DEFAULT VALUES".into(),
            false => format!(
                "({}) OVERRIDING SYSTEM VALUE VALUES ({})",
                names.join(", "),
                placeholders.join(", ")
            ),
        };
        self.statement.text = format!("INSERT INTO {} {values}", self.table.root_name.quote());
        Ok(())
    }

    /// Returns false if no column needs to be set.
    fn write_update(&mut self, row: &RowMessage<'_>) -> Result<bool, String> {
        let old_fields = row.old_fields.as_deref().unwrap_or(&row.new_fields);
        let mut assignments = Vec::new();
        for (index, column) in self.list_stored_columns() {
            let (old_value, new_value) =
                (find_value(old_fields, column), &row.new_fields[index].value);
            // Such a column refuses even its own value.
            let is_fixed =
                column.is_always_identity && (old_value == new_value || *old_value == Value::Null);
            if *new_value != Value::Unchanged && !is_fixed {
                assignments.push(format!(
                    "{} = {}",
                    quote_identifier(&column.name),
                    self.add_parameter(index, new_value)?
                ));
            }
        }
        self.statement.text =
            format!("UPDATE {} SET {}", format_target(self.table), assignments.join(", "));
        self.write_condition(old_fields)?;
        Ok(!assignments.is_empty())
    }

    fn write_delete(&mut self, row: &RowMessage<'_>) -> Result<(), String> {
        self.statement.text = format!("DELETE FROM {}", format_target(self.table));
        self.write_condition(row.old_fields.as_deref().unwrap_or_default())
    }

    /// Selects the row by its key, or without one, any one row that has all of its values.
    fn write_condition(&mut self, old_fields: &[Field<'_>]) -> Result<(), String> {
        let has_key = self.table.columns.iter().any(|column| column.is_replica_identity);
        let mut condition = String::from("true");
        for (index, column) in
            self.list_stored_columns().filter(|(_, column)| column.is_replica_identity || !has_key)
        {
            let (name, value) = (
                quote_identifier(&column.name),
                self.add_parameter(index, find_value(old_fields, column))?,
            );
            let _ = match has_key {
                true => write!(condition, " AND {name} = {value}"),
                // Not every type has an equality operator.
                false => write!(
                    condition,
                    " AND {name}::text IS NOT DISTINCT FROM {value}::{}::text",
                    column.type_name
                ),
            };
        }
        let _ = match has_key {
            true => write!(self.statement.text, " WHERE {condition}"),
            false => write!(
                self.statement.text,
                " WHERE (tableoid, ctid) = (SELECT tableoid, ctid FROM {} WHERE {condition} LIMIT 1)",
                format_target(self.table)
            ),
        };
        Ok(())
    }
}

//! Writes the SQL of a [`Migration`].

use std::collections::BTreeMap;

use shadowtee_database::SqlContext;
use shadowtee_masking::ColumnType;

use super::DatabaseStream;
use super::migrate::{NewSchema, to_divergence};
use crate::build::{EntryDigest, SchemaObjects, select_tables};
use crate::error::Result;
use crate::follower::history::SchemaHistory;
use crate::follower::migration::Migration;
use crate::masking::ValueMasker;
use crate::schema::{Column, Table, ValueType};
use crate::{list_follow_problems, quote_identifier};

/// The kinds of entries that a new column can depend on.
const TYPE_KINDS: [&str; 3] = ["SCHEMA ", "TYPE ", "DOMAIN "];
const ATTACHMENT_KINDS: [&str; 2] = ["TABLE ATTACH ", "INDEX ATTACH "];
/// The value of each column in the rows that precede it, in the table `$1` or its partitions.
const MISSING_VALUES_QUERY: &str = "SELECT attname::text, (attmissingval::text::text[])[1] FROM pg_attribute \
    WHERE atthasmissing AND $1::oid IN (attrelid, pg_partition_root(attrelid))";

fn quote_literal(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

/// Whether the stream cannot tell the rows of `table` that precede a column with `value` from those with a null.
/// The old row of a deletion omits both.
fn is_value_ambiguous(table: &Table, value: &Option<String>) -> bool {
    value.is_some() && table.has_storage && !table.columns.iter().any(|it| it.is_replica_identity)
}

/// Returns the statements that give the enum `name` the labels of `new` that `old` lacks.
fn format_added_labels(name: &str, old: &EntryDigest, new: &EntryDigest) -> String {
    let added_labels = new.labels.iter().enumerate().rev().filter(|it| !old.labels.contains(it.1));
    let format_statement = |(index, label): (usize, &String)| {
        let position = new.labels.get(index + 1).map(|next| format!(" BEFORE {next}"));
        format!(
            "ALTER TYPE {name} ADD VALUE IF NOT EXISTS {label}{};\n",
            position.unwrap_or_default()
        )
    };
    added_labels.map(format_statement).collect()
}

impl DatabaseStream {
    /// Returns the SQL of `migration`, which leads from `old` to `objects`, and adds its columns to `history`.
    pub(super) async fn format_script(
        &self,
        new: &NewSchema,
        (old, objects): (&SchemaObjects, &SchemaObjects),
        migration: &Migration,
        history: &mut SchemaHistory,
    ) -> Result<String> {
        let problems = list_follow_problems(&self.builder.config, &self.builder.masker).await?;
        problems.first().map_or(Ok(()), |problem| Err(to_divergence(problem)))?;
        let definition = &new.definition;
        let has_kind = |it: &str, kinds: &[&str]| kinds.iter().any(|kind| it.starts_with(kind));
        let format_entries = async |is_selected: &(dyn Fn(&str) -> bool + Sync)| {
            let is_added = |it: &str| migration.added_entries.contains(it) && is_selected(it);
            definition.format_script(&self.programs, is_added).await
        };
        let mut script = self.format_enums(new, old, migration).await?;
        script += &definition.format_added_roles(old).unwrap_or_default();
        script.extend(migration.early_drops.iter().map(|it| format!("{}\n", it.1)));
        script.extend(
            (migration.dropped_tables.values())
                .map(|it| format!("DROP TABLE IF EXISTS {} CASCADE;\n", it.quote_name())),
        );
        // A statement on a parent also alters its children.
        let tables = new.tables.schema.tables.iter().filter(|table| !table.is_partition());
        let mut parents_first = Vec::from_iter(tables);
        parents_first.sort_by_key(|table| table.ancestors.len());
        let mut dropped_columns = Vec::from_iter(&migration.dropped_columns);
        dropped_columns.sort_by_key(|(oid, _)| parents_first.iter().position(|it| it.oid == *oid));
        for (oid, name) in dropped_columns {
            history.dropped_columns.entry(*oid).or_default().insert(name.clone());
            if !objects.tables[oid].is_partition() {
                let (table, name) = (objects.tables[oid].quote_name(), quote_identifier(name));
                script += &format!("ALTER TABLE {table} DROP COLUMN IF EXISTS {name};\n");
            }
        }
        script.extend(migration.late_drops.iter().map(|it| format!("{}\n", it.1)));
        script += &format_entries(&|it| has_kind(it, &TYPE_KINDS)).await?;
        for table in parents_first {
            for column in &table.columns {
                let key = (table.oid, column.name.clone());
                // An inherited column has no line, and gets its value together with the parent's.
                let added_columns = history.transition.added_columns.get(&table.oid);
                let is_inherited = !definition.column_lines.contains_key(&key)
                    && added_columns.is_some_and(|it| it.contains_key(&key.1));
                if migration.added_columns.contains(&key) && !is_inherited {
                    script +=
                        &self.format_added_column(new, table, column, migration, history).await?;
                }
            }
        }
        let is_other = |it: &str| !has_kind(it, &TYPE_KINDS) && !has_kind(it, &ATTACHMENT_KINDS);
        script += &format_entries(&is_other)
            .await?
            .replace("--\n\nCREATE FUNCTION ", "--\n\nCREATE OR REPLACE FUNCTION ")
            .replace("--\n\nCREATE PROCEDURE ", "--\n\nCREATE OR REPLACE PROCEDURE ");
        // A partition that is attached before it has its indexes would get others.
        script += &format_entries(&|it| has_kind(it, &ATTACHMENT_KINDS)).await?;
        for (description, statement) in &definition.own_statements {
            let owner = definition.part_owners.get(description);
            // `CREATE TABLE` has every part, also one that is deferred.
            let statement = match owner.is_some_and(|it| migration.added_oids.contains(it)) {
                true if objects.entries.contains_key(description) => None,
                true => definition.objects.entries[description].drop_statement.as_ref(),
                false => migration.added_entries.contains(description).then_some(statement),
            };
            script.extend(statement.map(|statement| format!("{statement}\n")));
        }
        Ok(script)
    }

    /// Returns the SQL that extends the enums of `migration`. It commits, since only a later transaction can use
    /// a new label.
    async fn format_enums(
        &self,
        new: &NewSchema,
        old: &SchemaObjects,
        migration: &Migration,
    ) -> Result<String> {
        let mut script = String::new();
        for description in &migration.extended_enums {
            let entry = &new.definition.objects.entries[description];
            let query = "SELECT $1::oid::regtype::text, \
                ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = $1 ORDER BY enumsortorder)";
            let row = new.view.client.query_one(query, &[&entry.oid]).await;
            let row = row.describe_sql("read production's enums")?;
            let value_type = ValueType::Scalar(ColumnType::Enum(row.get(1)));
            for table in select_tables(&self.builder.config, &new.tables.schema) {
                // The token of a label depends on all of them.
                if let Some(column) = table.columns.iter().find(|column| {
                    column.value_type.contains(&|it| *it == value_type)
                        && !ValueMasker::new(&self.builder.masker, table, column).is_identity()
                }) {
                    let (table, column) = (&table.name, &column.name);
                    return Err(to_divergence(format_args!(
                        "the masked column {table}.{column} has further labels"
                    )));
                }
            }
            script += &format_added_labels(row.get(0), &old.entries[description], entry);
        }
        Ok(if script.is_empty() { script } else { format!("BEGIN;\n{script}COMMIT;\n") })
    }

    /// Returns the statements that add `column` to `table`, its partitions and its children, with a masked value in their rows.
    async fn format_added_column(
        &self,
        new: &NewSchema,
        table: &Table,
        column: &Column,
        migration: &Migration,
        history: &mut SchemaHistory,
    ) -> Result<String> {
        let create_error = || {
            to_divergence(format_args!(
                "the new column {:?} of {} is not a plain one",
                column.name, table.name
            ))
        };
        let line = new.definition.column_lines.get(&(table.oid, column.name.clone()));
        let head = line.and_then(|line| line.head.as_ref()).ok_or_else(create_error)?;
        let values = read_missing_values(new, table).await?;
        let mask_for = |it| self.mask_missing_value(it, column, &values).ok_or_else(create_error);
        let value = mask_for(table)?;
        let is_member = |it: &&Table| {
            it.root_name == table.name
                || it.ancestors.contains(&table.name)
                    && migration.added_columns.contains(&(it.oid, column.name.clone()))
        };
        for member in new.tables.schema.tables.iter().filter(is_member) {
            // A child can have a rule of its own.
            if mask_for(member)? != value || is_value_ambiguous(member, &value) {
                return Err(create_error());
            }
            let columns = history.transition.added_columns.entry(member.oid).or_default();
            columns.insert(column.name.clone(), value.clone());
        }
        let literal = value.as_deref().map_or("NULL".into(), quote_literal);
        let (alter, name) =
            (format!("ALTER TABLE {}", table.name.quote()), quote_identifier(&column.name));
        Ok(format!("{alter} ADD {head} DEFAULT {literal};\n{alter} ALTER {name} DROP DEFAULT;\n"))
    }

    /// Records in `history` that the first rows of the new `table` can precede any of its columns.
    pub(super) async fn record_first_rows(
        &self,
        new: &NewSchema,
        table: &Table,
        history: &mut SchemaHistory,
    ) -> Result<()> {
        let values = read_missing_values(new, table).await?;
        let columns = table.columns.iter().filter_map(|column| {
            let value = self.mask_missing_value(table, column, &values)?;
            (!is_value_ambiguous(table, &value)).then(|| (column.name.clone(), value))
        });
        history.transition.added_columns.insert(table.oid, columns.collect());
        Ok(())
    }

    /// Returns the masked value of `column` among `values`, unless it cannot be masked.
    fn mask_missing_value(
        &self,
        table: &Table,
        column: &Column,
        values: &BTreeMap<String, Option<String>>,
    ) -> Option<Option<String>> {
        let value = values.get(&column.name).cloned().flatten();
        crate::mask_column_values(&self.builder.masker, table, column, &[value]).ok()?.pop()
    }
}

/// Returns, by name, the value of each column of `table` in the rows that precede it.
async fn read_missing_values(
    new: &NewSchema,
    table: &Table,
) -> Result<BTreeMap<String, Option<String>>> {
    let rows = new.view.client.query(MISSING_VALUES_QUERY, &[&table.oid]).await;
    let rows = rows.describe_sql("read the values of new columns")?;
    Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
}

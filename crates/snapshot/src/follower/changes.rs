//! Masks production's decoded changes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema};
use shadowtee_database::LoggedChange;
use shadowtee_database::decoding::{Field, RowMessage, TableName, Value};
use shadowtee_masking::Masker;

use super::history::SchemaHistory;
use crate::error::{Result, SchemaConflict, SnapshotError};
use crate::masking::ValueMasker;
use crate::schema::{Column, DatabaseSchema, Table};

struct FollowedTable {
    table: Table,
    /// Where its rows are written, and by which key.
    target: Arc<TableSchema>,
    /// One for each column, or `None` if the table's rows are not copied.
    maskers: Option<Vec<ValueMasker>>,
    /// These are as in [`SchemaHistory`].
    added_columns: BTreeMap<String, Option<String>>,
    dropped_columns: BTreeSet<String>,
    doubtful_columns: BTreeSet<String>,
    creator_id: Option<u32>,
}

/// What the changes of a batch have written.
#[derive(Default)]
pub(super) struct WriteSummary {
    pub(super) transaction_ids: Vec<u32>,
    pub(super) table_oids: BTreeSet<u32>,
    /// Whether it has skipped a change of an ignored name, which a followed table may have had.
    pub(super) has_ignored_change: bool,
    /// The OID of a table, and the ID of a transaction that has inserted into it and not truncated it.
    /// The value is the ID of the last transaction that has truncated the table before.
    pub(super) appends: BTreeMap<(u32, u32), Option<u32>>,
    /// The same key for a transaction that has inserted into it after its last truncation of it.
    pub(super) reloads: BTreeSet<(u32, u32)>,
}

/// The transaction whose changes are being masked.
#[derive(Default)]
struct OpenTransaction {
    id: u32,
    truncated_oids: BTreeSet<u32>,
    /// The tables that it has inserted into, and not truncated since.
    filled_oids: BTreeSet<u32>,
}

/// Its errors contain no value.
#[derive(Default)]
pub(super) struct ChangeMasker {
    ignored_names: BTreeSet<(String, String)>,
    /// By schema and name.
    tables: HashMap<String, HashMap<String, FollowedTable>>,
    transaction: OpenTransaction,
    /// By a table's OID, the ID of the last transaction that has truncated it.
    truncation_ids: HashMap<u32, u32>,
    summary: WriteSummary,
}

impl ChangeMasker {
    pub(super) fn load_tables(
        &mut self,
        schema: &DatabaseSchema,
        copied_tables: &[&Table],
        masker: &Masker,
        history: &SchemaHistory,
    ) {
        let mut tables = HashMap::<_, HashMap<_, _>>::new();
        let all_tables = schema
            .tables
            .iter()
            .filter(|table| !history.detached_oids.contains(&table.oid))
            .map(|table| (table, false));
        for (table, is_copied) in all_tables.chain(copied_tables.iter().map(|&table| (table, true)))
        {
            // Masking can move a row to another partition, so rows go through the root if they can.
            let name = if table.has_partition_local_key() { &table.name } else { &table.root_name };
            let columns = table.columns.iter().map(|column| ColumnSchema {
                name: column.name.clone(),
                is_key: column.is_replica_identity,
                ..ColumnSchema::default()
            });
            let (schema, name) = (name.schema.clone(), name.name.clone());
            let maskers =
                table.columns.iter().map(|column| ValueMasker::new(masker, table, column));
            let followed = FollowedTable {
                table: table.clone(),
                target: Arc::new(TableSchema {
                    schema,
                    name,
                    columns: columns.collect(),
                    partition_name: None,
                    has_unenforced_constraint: false,
                }),
                maskers: is_copied.then(|| maskers.collect()),
                added_columns: history
                    .transition
                    .added_columns
                    .get(&table.oid)
                    .cloned()
                    .unwrap_or_default(),
                dropped_columns: history
                    .dropped_columns
                    .get(&table.oid)
                    .cloned()
                    .unwrap_or_default(),
                doubtful_columns: history
                    .transition
                    .doubtful_columns
                    .get(&table.oid)
                    .cloned()
                    .unwrap_or_default(),
                creator_id: history.transition.creator_ids.get(&table.oid).copied(),
            };
            tables
                .entry(table.name.schema.clone())
                .or_default()
                .insert(table.name.name.clone(), followed);
        }
        (self.tables, self.ignored_names) = (tables, history.ignored_names.clone());
        // The renamed table may have had any of them.
        self.ignored_names.retain(|_| !history.transition.has_renamed_table);
        self.summary = WriteSummary::default();
    }

    pub(super) fn begin_transaction(&mut self, id: u32) {
        self.transaction = OpenTransaction { id, ..OpenTransaction::default() };
        self.summary.transaction_ids.push(id);
    }

    pub(super) fn end_transaction(&mut self) {
        let OpenTransaction { id, truncated_oids, filled_oids } =
            std::mem::take(&mut self.transaction);
        for oid in filled_oids {
            let WriteSummary { table_oids, appends, reloads, .. } = &mut self.summary;
            table_oids.insert(oid);
            if truncated_oids.contains(&oid) {
                reloads.insert((oid, id));
            } else {
                appends.insert((oid, id), self.truncation_ids.get(&oid).copied());
            }
        }
        self.truncation_ids.extend(truncated_oids.into_iter().map(|oid| (oid, id)));
    }

    /// Describes the changes since the last call.
    pub(super) fn take_summary(&mut self) -> WriteSummary {
        std::mem::take(&mut self.summary)
    }

    /// Fails unless the changes of `name`, which is no followed table's, are ignored.
    fn skip_relation(&mut self, name: &TableName<'_>) -> Result<()> {
        let name = (name.schema.to_string(), name.name.to_string());
        self.summary.has_ignored_change = true;
        match self.ignored_names.contains(&name) {
            true => Ok(()),
            false => Err(SnapshotError::SchemaChanged(SchemaConflict::Relation(name))),
        }
    }

    /// Returns `None` for a relation whose rows are not copied.
    pub(super) fn mask_row(&mut self, mut row: RowMessage<'_>) -> Result<Option<LoggedChange>> {
        let tables = self.tables.get_mut(&*row.table.schema);
        let Some(followed) = tables.and_then(|tables| tables.get_mut(&*row.table.name)) else {
            return self.skip_relation(&row.table).map(|()| None);
        };
        let FollowedTable {
            table,
            target,
            maskers: Some(maskers),
            added_columns,
            dropped_columns,
            doubtful_columns,
            creator_id,
        } = followed
        else {
            return Ok(None);
        };
        if creator_id.is_some_and(|id| (self.transaction.id.wrapping_sub(id) as i32) < 0) {
            return Err(SnapshotError::Diverged(format!(
                "an earlier table may have had the name {}",
                table.name
            )));
        }
        for fields in row.old_fields.iter_mut().chain([&mut row.new_fields]) {
            fields.retain(|field| !dropped_columns.contains(&*field.name));
        }
        if !has_columns_of(&row, table, added_columns) {
            return Err(SnapshotError::SchemaChanged(describe_conflict(&row, table)));
        }
        self.summary.table_oids.insert(table.oid);
        if row.operation == RowOperation::Insert {
            self.transaction.filled_oids.insert(table.oid);
        }
        let has_key = table.columns.iter().any(|column| column.is_replica_identity);
        let old_fields = row.old_fields.as_deref().unwrap_or(&row.new_fields);
        let (mut old_values, mut new_values) =
            (Vec::new(), Vec::with_capacity(row.new_fields.len()));
        let mut unchanged_columns = Vec::new();
        for (index, (column, masker)) in table.columns.iter().zip(maskers).enumerate() {
            let mut mask = |value: &Value<'_>| match value {
                // The follower computes it from the masked columns.
                _ if column.is_generated => Ok(None),
                Value::Null => Ok(None),
                Value::Unchanged => Err(SnapshotError::Diverged(format!(
                    "a change of {} lacks a value",
                    table.name
                ))),
                Value::Text(text) => {
                    let mut output = String::with_capacity(text.len());
                    masker.mask_value(text, &mut output).map(|()| Some(output)).map_err(|cause| {
                        let reason = format!("cannot mask {}.{}: {cause}", table.name, column.name);
                        SnapshotError::SchemaChanged(SchemaConflict::Mismatch(reason))
                    })
                }
            };
            let is_identifying = column.is_replica_identity || !has_key;
            if row.operation != RowOperation::Insert {
                let is_needed = is_identifying || column.is_always_identity;
                old_values.push(if is_needed {
                    mask(find_value(old_fields, column))?
                } else {
                    None
                });
            }
            match row.new_fields.get(index).map(|field| &field.value) {
                Some(Value::Unchanged) if row.operation == RowOperation::Update => {
                    // An overlay finds the row by the identifying columns, so the log needs those.
                    new_values.push(old_values[index].clone());
                    unchanged_columns.extend((!is_identifying).then_some(index as u16));
                }
                Some(value) => new_values.push(mask(value)?),
                None if row.operation == RowOperation::Delete => {}
                None => new_values.push(added_columns[&column.name].clone()),
            }
        }
        // The value of the rows that precede a column is right in either case.
        if let Some((column, _)) = table.columns.iter().zip(&new_values).find(|&(column, value)| {
            doubtful_columns.contains(&column.name)
                && added_columns.get(&column.name) != Some(value)
        }) {
            let reason =
                format!("a dropped column of {} may have been {:?}", table.name, column.name);
            return Err(SnapshotError::SchemaChanged(SchemaConflict::DoubtfulValue(reason)));
        }
        let row =
            RowChange { table: target.clone(), operation: row.operation, old_values, new_values };
        Ok(Some(LoggedChange { row, unchanged_columns }))
    }

    /// Also returns the object IDs of the truncated tables.
    pub(super) fn convert_truncation(
        &mut self,
        names: &[TableName<'_>],
    ) -> Result<(Vec<LoggedChange>, Vec<u32>)> {
        for name in names {
            if self.tables.get(&*name.schema).is_none_or(|it| !it.contains_key(&*name.name)) {
                self.skip_relation(name)?;
            }
        }
        let find = |name: &TableName<'_>| self.tables.get(&*name.schema)?.get(&*name.name);
        let tables: Vec<_> = names.iter().filter_map(find).collect();
        let has_root =
            |table: &Table| tables.iter().any(|other| other.table.name == table.root_name);
        // Masking can have moved a partition's rows to another one.
        if let Some(followed) = tables.iter().find(|followed| !has_root(&followed.table)) {
            let reason = format!("the partition {} was truncated", followed.table.name);
            return Err(SnapshotError::Diverged(reason));
        }
        let roots = tables.iter().filter(|followed| !followed.table.is_partition());
        let changes = roots.map(|root| LoggedChange {
            row: RowChange::without_values(root.target.clone(), RowOperation::Truncate),
            unchanged_columns: Vec::new(),
        });
        let oids: Vec<_> = tables.iter().map(|followed| followed.table.oid).collect();
        self.transaction.truncated_oids.extend(&oids);
        self.transaction.filled_oids.retain(|oid| !oids.contains(oid));
        Ok((changes.collect(), oids))
    }
}

/// Whether the fields of `row` have the names and types that the maskers of `table` expect. They can lack
/// last columns that are among `added_columns`.
fn has_columns_of(
    row: &RowMessage<'_>,
    table: &Table,
    added_columns: &BTreeMap<String, Option<String>>,
) -> bool {
    let columns = table.columns.iter().map(|column| (&*column.name, &*column.decoded_type_name));
    let new_fields = row.new_fields.iter().map(|field| (&*field.name, field.type_name));
    let has_new_fields = new_fields.eq(columns.clone().take(row.new_fields.len()))
        && columns
            .clone()
            .skip(row.new_fields.len())
            .all(|(name, _)| added_columns.contains_key(name));
    // The old fields are a subsequence of the columns.
    let (mut old_fields, mut remaining_columns) =
        (row.old_fields.iter().flatten(), columns.clone());
    (row.operation == RowOperation::Delete || has_new_fields)
        && old_fields
            .all(|field| remaining_columns.any(|column| column == (&*field.name, field.type_name)))
}

/// Returns how the fields of `row` differ from the columns of `table`.
fn describe_conflict(row: &RowMessage<'_>, table: &Table) -> SchemaConflict {
    let fields = row.old_fields.iter().flatten().chain(&row.new_fields);
    let unknown_fields =
        fields.filter(|field| table.columns.iter().all(|it| it.name != field.name));
    let missing_columns = table.columns.iter().filter(|column| {
        row.operation != RowOperation::Delete
            && row.new_fields.iter().all(|it| it.name != column.name)
    });
    SchemaConflict::Columns {
        oid: table.oid,
        unknown_names: unknown_fields.map(|field| field.name.to_string()).collect(),
        missing_names: missing_columns.map(|column| column.name.clone()).collect(),
    }
}

fn find_value<'a>(fields: &'a [Field<'a>], column: &Column) -> &'a Value<'a> {
    fields.iter().find(|field| field.name == column.name).map_or(&Value::Null, |field| &field.value)
}

//! Masks production's decoded changes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema};
use shadowtee_database::LoggedChange;
use shadowtee_database::decoding::{Field, RowMessage, TableName, Value};
use shadowtee_masking::Masker;

use crate::masking::ValueMasker;
use crate::schema::{Column, DatabaseSchema, Table};

struct FollowedTable {
    table: Table,
    /// Where its rows are written, and by which key.
    target: Arc<TableSchema>,
    /// One for each column, or `None` if the table's rows are not copied.
    maskers: Option<Vec<ValueMasker>>,
}

/// What the changes of a batch have written.
#[derive(Default)]
pub(super) struct WriteSummary {
    pub(super) transaction_ids: Vec<u32>,
    pub(super) table_oids: BTreeSet<u32>,
    /// The OID of a table, and the ID of a transaction that has inserted into it and not truncated it.
    pub(super) appends: BTreeSet<(u32, u32)>,
}

/// The transaction whose changes are being masked.
#[derive(Default)]
struct OpenTransaction {
    id: u32,
    /// For each table that it has inserted into or truncated, whether it has truncated it.
    truncations: BTreeMap<u32, bool>,
}

/// Its errors say why the follower no longer matches production, and contain no value.
pub(super) struct ChangeMasker {
    /// By schema and name.
    tables: HashMap<String, HashMap<String, FollowedTable>>,
    transaction: OpenTransaction,
    summary: WriteSummary,
}

impl ChangeMasker {
    pub(super) fn new(schema: &DatabaseSchema, copied_tables: &[&Table], masker: &Masker) -> Self {
        let mut tables = HashMap::<_, HashMap<_, _>>::new();
        let all_tables = schema.tables.iter().map(|table| (table, false));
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
            };
            tables
                .entry(table.name.schema.clone())
                .or_default()
                .insert(table.name.name.clone(), followed);
        }
        Self { tables, transaction: OpenTransaction::default(), summary: WriteSummary::default() }
    }

    pub(super) fn begin_transaction(&mut self, id: u32) {
        self.transaction = OpenTransaction { id, ..OpenTransaction::default() };
        self.summary.transaction_ids.push(id);
    }

    pub(super) fn end_transaction(&mut self) {
        let OpenTransaction { id, truncations } = std::mem::take(&mut self.transaction);
        for (oid, _) in truncations.into_iter().filter(|&(_, is_truncated)| !is_truncated) {
            self.summary.table_oids.insert(oid);
            self.summary.appends.insert((oid, id));
        }
    }

    /// Describes the changes since the last call.
    pub(super) fn take_summary(&mut self) -> WriteSummary {
        std::mem::take(&mut self.summary)
    }

    /// Ignores a relation that the follower does not have. The check of the batch finds a new
    /// partition, and the next schema check any other new table.
    pub(super) fn mask_row(
        &mut self,
        row: &RowMessage<'_>,
    ) -> Result<Option<LoggedChange>, String> {
        let tables = self.tables.get_mut(&*row.table.schema);
        let Some(FollowedTable { table, target, maskers: Some(maskers) }) =
            tables.and_then(|tables| tables.get_mut(&*row.table.name))
        else {
            return Ok(None);
        };
        if !has_columns_of(row, table) {
            return Err(format!("the columns of {} changed", table.name));
        }
        self.summary.table_oids.insert(table.oid);
        if row.operation == RowOperation::Insert {
            self.transaction.truncations.entry(table.oid).or_default();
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
                Value::Unchanged => Err(format!("a change of {} lacks a value", table.name)),
                Value::Text(text) => {
                    let mut output = String::with_capacity(text.len());
                    masker.mask_value(text, &mut output).map(|()| Some(output)).map_err(|cause| {
                        format!("cannot mask {}.{}: {cause}", table.name, column.name)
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
                None => {}
            }
        }
        let row =
            RowChange { table: target.clone(), operation: row.operation, old_values, new_values };
        Ok(Some(LoggedChange { row, unchanged_columns }))
    }

    /// Also returns the object IDs of the truncated tables.
    pub(super) fn convert_truncation(
        &mut self,
        names: &[TableName<'_>],
    ) -> Result<(Vec<LoggedChange>, Vec<u32>), String> {
        let find = |name: &TableName<'_>| self.tables.get(&*name.schema)?.get(&*name.name);
        let tables: Vec<_> = names.iter().filter_map(find).collect();
        let has_root =
            |table: &Table| tables.iter().any(|other| other.table.name == table.root_name);
        // Masking can have moved a partition's rows to another one.
        if let Some(followed) = tables.iter().find(|followed| !has_root(&followed.table)) {
            return Err(format!("the partition {} was truncated", followed.table.name));
        }
        let roots = tables.iter().filter(|followed| !followed.table.is_partition());
        let changes = roots.map(|root| LoggedChange {
            row: RowChange::without_values(root.target.clone(), RowOperation::Truncate),
            unchanged_columns: Vec::new(),
        });
        let oids: Vec<_> = tables.iter().map(|followed| followed.table.oid).collect();
        self.transaction.truncations.extend(oids.iter().map(|&oid| (oid, true)));
        Ok((changes.collect(), oids))
    }
}

/// Whether the fields of `row` have the names and types that the maskers of `table` expect.
fn has_columns_of(row: &RowMessage<'_>, table: &Table) -> bool {
    let columns = table.columns.iter().map(|column| (&*column.name, &*column.decoded_type_name));
    let new_fields = row.new_fields.iter().map(|field| (&*field.name, field.type_name));
    // The old fields are a subsequence of the columns.
    let (mut old_fields, mut remaining_columns) =
        (row.old_fields.iter().flatten(), columns.clone());
    (row.operation == RowOperation::Delete || new_fields.eq(columns))
        && old_fields
            .all(|field| remaining_columns.any(|column| column == (&*field.name, field.type_name)))
}

fn find_value<'a>(fields: &'a [Field<'a>], column: &Column) -> &'a Value<'a> {
    fields.iter().find(|field| field.name == column.name).map_or(&Value::Null, |field| &field.value)
}

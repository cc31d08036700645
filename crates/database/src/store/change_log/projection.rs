//! Removes from a change what production has added to its schema since the reader's generation.

use std::sync::Arc;

use super::*;

/// A logged table, as a generation has it.
#[derive(Clone)]
pub(super) struct ProjectedTable {
    table: Arc<TableSchema>,
    /// The indexes of the logged columns that the generation has, unless it has all.
    kept_indexes: Option<Vec<usize>>,
}

impl ProjectedTable {
    /// Returns `None` if the generation of `description` lacks `table`.
    pub(super) fn new(
        mut table: TableSchema,
        description: Option<&ChangeLogDescription>,
        schema_prefix: &str,
    ) -> Option<Self> {
        let mut kept_indexes = None;
        if let Some(ChangeLogDescription { tables, columns, .. }) = description {
            let index =
                tables.iter().position(|it| (&it.0, &it.1) == (&table.schema, &table.name))?;
            let is_kept =
                |name: &String| columns.get(index).is_none_or(|names| names.contains(name));
            let indexes = (0..table.columns.len()).filter(|&it| is_kept(&table.columns[it].name));
            kept_indexes =
                Some(Vec::from_iter(indexes)).filter(|it| it.len() < table.columns.len());
            table.columns.retain(|column| is_kept(&column.name));
        }
        table.schema.insert_str(0, schema_prefix);
        Some(Self { table: Arc::new(table), kept_indexes })
    }

    pub(super) fn convert_change(&self, change: StoredChange) -> LoggedChange {
        let StoredChange {
            operation, mut old_values, mut new_values, mut unchanged_columns, ..
        } = change;
        if let Some(indexes) = &self.kept_indexes {
            for values in [&mut old_values, &mut new_values] {
                *values =
                    indexes.iter().filter_map(|&it| values.get_mut(it).map(Option::take)).collect();
            }
            let find_index = |old: &u16| indexes.iter().position(|&it| it == usize::from(*old));
            unchanged_columns =
                unchanged_columns.iter().filter_map(find_index).map(|it| it as u16).collect();
        }
        let row = RowChange { table: self.table.clone(), operation, old_values, new_values };
        LoggedChange { row, unchanged_columns }
    }
}

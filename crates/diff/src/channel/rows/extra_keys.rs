//! The keys of the rows that only the candidate has inserted, in the terms of production's rows.
//!
//! A sequence returns production's keys first. So an extra row that precedes the control's has production's key, which
//! a patch needs for the paired row. The two rows exchange their keys.

use shadowtee_capture::{ColumnSchema, RowOperation, TableSchema};

use super::fold::Row;
use super::{RowPair, list_common_columns};
use crate::pair::MIN_DISTINCTIVE_LENGTH;

/// The name of a table, and a key as the candidate has drawn it.
type DrawnKey<'r> = (&'r str, &'r str);

/// The key that each extra row has in a patch.
pub(super) struct ExtraKeys<'r> {
    by_drawn_key: foldhash::HashMap<DrawnKey<'r>, &'r str>,
    /// The exchanged keys that equal no other value by chance.
    distinctive_keys: foldhash::HashMap<&'r str, &'r str>,
}

impl<'r> ExtraKeys<'r> {
    pub(super) fn new(pairs: &[RowPair<'r>], extra_rows: impl Iterator<Item = Row<'r>>) -> Self {
        let (mut by_drawn_key, mut extra_rows) =
            (foldhash::HashMap::default(), extra_rows.peekable());
        let mut candidate_keys = foldhash::HashMap::<DrawnKey, &str>::default();
        let has_extra_row = extra_rows.peek().is_some();
        for (control, candidate) in pairs.iter().filter(|_| has_extra_row) {
            for (column, left, right) in list_common_columns(control.table, candidate.table) {
                if let Some((left, right)) = control.get_value(left).zip(candidate.get_value(right))
                    && column.is_sequence_value
                {
                    candidate_keys.insert((&control.table.name, left), right);
                }
            }
        }
        for row in extra_rows.filter(|row| row.operation == RowOperation::Insert) {
            let columns = row.table.columns.iter().enumerate().filter(|it| it.1.is_sequence_value);
            for drawn_key in columns.filter_map(|(index, _)| row.get_value(index)) {
                let (table, mut key) = (&*row.table.name, drawn_key);
                while let Some(vacated_key) = candidate_keys.remove(&(table, key)) {
                    key = vacated_key;
                }
                by_drawn_key.insert((table, drawn_key), key);
            }
        }
        let keys = by_drawn_key.iter().map(|(&(_, drawn_key), &key)| (drawn_key, key));
        let keys = keys.filter(|it| it.0 != it.1 && it.0.len() >= MIN_DISTINCTIVE_LENGTH);
        Self { distinctive_keys: keys.collect(), by_drawn_key }
    }

    /// Returns the key in a patch of the extra row that `value` identifies or refers to, in `column` of `table`.
    pub(super) fn find_key(
        &self,
        table: &TableSchema,
        column: &ColumnSchema,
        value: &str,
    ) -> Option<&'r str> {
        match column.referenced_table.as_ref().or(column.is_generated.then_some(&table.name)) {
            Some(name) => self.by_drawn_key.get(&(name, value)).copied(),
            None => self.distinctive_keys.get(value).copied(),
        }
    }
}

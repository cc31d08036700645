//! Finds the rows whose serial keys the sides drew in different orders.
//!
//! Keys are mapped in any order, but a later request may sort by them. Swapping production's keys would give other
//! sessions' references to the wrong rows of the candidate alone. So both sides get unused keys, which break such a
//! reference for the control too.

use foldhash::HashMap;
use shadowtee_capture::{ColumnSchema, RowOperation};

use super::fold::Row;
use super::own_rows::{OwnColumn, OwnRow, RowTriple};

/// Moves a key of type `integer` above those that production has drawn.
const KEY_OFFSET: i64 = 1_000_000_000;

fn parse_value(row: &Row, column: &ColumnSchema) -> Option<i64> {
    let index = row.table.columns.iter().position(|other| other.name == column.name)?;
    row.get_value(index)?.parse().ok()
}

/// Returns the integer in `column` as production, the control and the candidate have it.
fn parse_values(
    (logged, control, candidate): &RowTriple,
    column: &ColumnSchema,
) -> Option<[i64; 3]> {
    let rows = [logged, control, candidate.as_ref()?];
    let [production, control, candidate] = rows.map(|row| parse_value(row, column));
    Some([production?, control?, candidate?])
}

fn is_new_key(row: &Row, column: &ColumnSchema) -> bool {
    row.operation == RowOperation::Insert && column.is_key && column.is_generated
}

pub(super) fn list_reordered_rows(triples: &[RowTriple]) -> Vec<OwnRow> {
    let mut tables = HashMap::<_, Vec<[i64; 3]>>::default();
    for triple @ (logged, ..) in triples {
        let column = logged.table.columns.iter().find(|column| is_new_key(logged, column));
        if let Some(keys) = column.and_then(|column| parse_values(triple, column)) {
            tables.entry(logged.get_group()).or_default().push(keys);
        }
    }
    // By all three keys of a row: production's key that has the rank of the candidate's.
    let mut ranked_keys = HashMap::default();
    tables.retain(|_, keys| {
        keys.sort_unstable_by_key(|it| it[1]);
        if keys.is_sorted_by_key(|it| it[2]) || !keys.is_sorted_by_key(|it| it[0]) {
            return false;
        }
        let production_keys = Vec::from_iter(keys.iter().map(|it| it[0]));
        keys.sort_unstable_by_key(|it| it[2]);
        ranked_keys.extend(keys.iter().copied().zip(production_keys));
        true
    });
    let rows = triples.iter().filter(|_| !tables.is_empty()).filter_map(|triple @ (logged, ..)| {
        let columns = logged.table.columns.iter().enumerate().filter(|(_, column)| {
            column.is_foreign_key
                || is_new_key(logged, column) && tables.contains_key(&logged.get_group())
        });
        let columns = columns.filter_map(|(index, column)| {
            let keys = parse_values(triple, column)?;
            let values = [*ranked_keys.get(&keys)?, keys[0]];
            let values = values.map(|key| Some(Some(key.saturating_add(KEY_OFFSET).to_string())));
            Some(OwnColumn { index, values, is_key: true })
        });
        OwnRow::new(logged, columns.collect())
    });
    rows.collect()
}

//! Removes from the candidate's differences what a migration's triggers also do for production's transaction.
//!
//! The candidate's server fires those triggers as it applies that transaction, so a patch must not repeat their effect.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema};
use shadowtee_diff::RowDifference;

use super::{RowId, get_change, get_row_values, has_key, identify_row, identify_table};

/// One of production's transactions on the candidate's server.
pub(in crate::engine) struct AppliedTransaction {
    pub logged_rows: Vec<RowChange>,
    /// What applying those has written, with the effects of the triggers.
    pub written_rows: Vec<RowChange>,
}

/// Whether two executions of a trigger write the same value to `column`.
fn is_repeatable(column: &ColumnSchema) -> bool {
    !column.is_generated && !column.type_name.starts_with("time")
}

fn has_equal_values(left: &RowChange, right: &RowChange) -> bool {
    left.table.columns.iter().enumerate().filter(|it| is_repeatable(it.1)).all(|(index, _)| {
        let [left, right] =
            [left, right].map(|row| (row.old_values.get(index), row.new_values.get(index)));
        left == right
    })
}

/// Whether only its values identify the row of `change` on another server.
fn is_anonymous(change: &RowChange) -> bool {
    let mut columns = change.table.columns.iter();
    change.operation == RowOperation::Insert
        && (!has_key(&change.table) || columns.any(|it| it.is_key && !is_repeatable(it)))
}

/// Returns the insert `change` with only its repeatable columns, and without a key.
fn remove_generated_values(change: &RowChange) -> RowChange {
    let values = change.table.columns.iter().zip(get_row_values(change));
    let (columns, new_values) = (values.filter(|it| is_repeatable(it.0)))
        .map(|(column, value)| (ColumnSchema { is_key: false, ..column.clone() }, value.clone()))
        .unzip();
    let table = Arc::new(TableSchema { columns, ..(*change.table).clone() });
    RowChange { new_values, ..RowChange::without_values(table, RowOperation::Insert) }
}

/// Returns the net change of each row.
fn fold_updates<'a>(changes: impl Iterator<Item = &'a RowChange>) -> Vec<RowChange> {
    let (mut rows, mut indexes) = (Vec::<RowChange>::new(), HashMap::<RowId, usize>::default());
    for change in changes {
        let is_update = change.operation == RowOperation::Update && has_key(&change.table);
        match indexes.get(&identify_row(change)).filter(|_| is_update) {
            Some(&index) => rows[index].new_values.clone_from(&change.new_values),
            None => {
                indexes.insert(identify_row(change), rows.len());
                rows.push(change.clone());
            }
        }
    }
    rows
}

/// Removes from `difference` the added columns that `written` changes alike, and undoes those in `written`.
fn remove_equal_columns(difference: &mut RowDifference, written: &mut RowChange) {
    let RowDifference::Columns { candidate, indexes, .. } = difference else { return };
    indexes.retain(|&(control_index, index)| {
        let [own, other] = [&*candidate, &*written]
            .map(|row| (row.old_values.get(index), row.new_values.get(index)));
        let is_equal = control_index.is_none() && own == other;
        if is_equal && written.operation == RowOperation::Update {
            written.new_values[index].clone_from(&written.old_values[index]);
        }
        !is_equal
    });
}

/// Undoes in the update `written` its changes of the columns of `logged_table`.
fn remove_logged_columns(written: &mut RowChange, logged_table: &TableSchema) {
    for (index, column) in written.table.columns.iter().enumerate() {
        if logged_table.columns.iter().any(|other| other.name == column.name) {
            written.old_values[index].clone_from(&written.new_values[index]);
        }
    }
}

/// Returns `differences` relative to the rows after `transactions`, which are the counterparts of their writes.
pub(in crate::engine) fn subtract_trigger_effects(
    differences: Vec<RowDifference>,
    transactions: &[&AppliedTransaction],
) -> Vec<RowDifference> {
    let logged_rows = transactions.iter().flat_map(|it| &it.logged_rows);
    let logged_tables = HashSet::from_iter(logged_rows.clone().map(|it| identify_table(&it.table)));
    let logged_rows = HashMap::from_iter(logged_rows.map(|it| (identify_row(it), &*it.table)));
    // The triggers have then got equal rows. They may still store the time, the role or a random value.
    let are_inputs_equal = differences.iter().all(|difference| match difference {
        RowDifference::Columns { indexes, .. } => indexes.iter().all(|pair| pair.0.is_none()),
        _ => !logged_tables.contains(&identify_table(&get_change(difference).table)),
    });
    let mut differences = Vec::from_iter(differences.into_iter().map(Some));
    let (mut indexes, mut anonymous) = (HashMap::default(), HashMap::<_, Vec<usize>>::default());
    for (index, difference) in differences.iter().flatten().enumerate() {
        match difference {
            RowDifference::Extra(change) if is_anonymous(change) => {
                anonymous.entry(identify_table(&change.table)).or_default().push(index)
            }
            _ => _ = indexes.insert(identify_row(get_change(difference)), index),
        }
    }
    let mut unpaired_inserts = Vec::new();
    for mut written in fold_updates(transactions.iter().flat_map(|it| &it.written_rows)) {
        let (table, id) = (identify_table(&written.table), identify_row(&written));
        let logged_table = logged_rows.get(&id);
        if !has_key(&written.table) && logged_tables.contains(&table) {
            continue;
        } else if logged_table.is_none() && is_anonymous(&written) {
            let candidates = anonymous.entry(table).or_default();
            let is_equal = |&index: &usize| {
                differences[index].iter().any(|it| has_equal_values(get_change(it), &written))
            };
            match candidates.iter().position(is_equal) {
                Some(offset) => differences[candidates.remove(offset)] = None,
                None => unpaired_inserts.push(written),
            }
            continue;
        }
        if let Some(own) = indexes.get(&id).map(|&index| &mut differences[index]) {
            let is_equal = |it: &mut _| matches!(it, RowDifference::Extra(own) if has_equal_values(own, &written));
            if let Some(RowDifference::Extra(candidate)) = own.take_if(is_equal) {
                // That ends the row's earlier differences.
                let is_deleted = written.operation == RowOperation::Delete;
                let (control, indexes) = (written, Vec::new());
                *own = is_deleted.then_some(RowDifference::Columns { control, candidate, indexes });
                continue;
            }
            own.iter_mut().for_each(|own| remove_equal_columns(own, &mut written));
        }
        match logged_table {
            Some(table) if written.operation == RowOperation::Update => {
                remove_logged_columns(&mut written, table)
            }
            Some(_) => continue,
            None => {}
        }
        let is_changed = written.old_values != written.new_values;
        differences.extend(is_changed.then_some(Some(RowDifference::Missing(written))));
    }
    for written in unpaired_inserts {
        let candidates = anonymous.entry(identify_table(&written.table)).or_default();
        match candidates.pop_if(|_| are_inputs_equal) {
            Some(index) => differences[index] = None,
            None => {
                differences.push(Some(RowDifference::Missing(remove_generated_values(&written))))
            }
        }
    }
    differences.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::fixtures::{create_change, create_table};

    /// Returns a change of the table `name`. That of `history` has a generated key.
    fn create_row(name: &str, old_row: &str, new_row: &str) -> RowChange {
        let mut table = TableSchema { name: name.into(), ..(*create_table()).clone() };
        table.columns[0].is_generated = name == "history";
        RowChange { table: table.into(), ..create_change(old_row, new_row) }
    }

    fn create_transaction() -> AppliedTransaction {
        let insert = create_change("", "7 5 new");
        let written_rows = vec![
            insert.clone(),
            create_row("history", "", "900 5 new"),
            create_row("totals", "1 0 open", "1 2 open"),
            create_row("totals", "1 2 open", "1 5 open"),
        ];
        AppliedTransaction { logged_rows: vec![insert], written_rows }
    }

    #[test]
    fn the_effects_of_a_trigger_on_equal_rows_are_no_difference() {
        for history_row in ["1 5 new", "1 5 random"] {
            let rows = [
                create_row("history", "", history_row),
                create_row("totals", "1 0 open", "1 5 open"),
                create_row("totals", "2 0 open", "2 1 open"),
            ];
            let differences = Vec::from(rows.map(RowDifference::Extra));
            let actual = subtract_trigger_effects(differences.clone(), &[&create_transaction()]);
            assert_eq!(actual, differences[2..]);
        }
    }

    #[test]
    fn the_effects_of_a_trigger_on_another_row_replace_those_on_productions() {
        let (control, candidate) = (create_change("", "7 5 new"), create_change("", "7 6 new"));
        let differences = vec![
            RowDifference::Columns { control, candidate, indexes: vec![(Some(1), 1)] },
            RowDifference::Extra(create_row("history", "", "1 6 new")),
            RowDifference::Extra(create_row("totals", "1 0 open", "1 6 open")),
        ];
        let actual = subtract_trigger_effects(differences.clone(), &[&create_transaction()]);
        let undone = [
            create_row("totals", "1 0 open", "1 5 open"),
            remove_generated_values(&create_row("history", "", "900 5 new")),
        ];
        assert_eq!(actual, [&differences[..], &undone.map(RowDifference::Missing)].concat());
    }
}

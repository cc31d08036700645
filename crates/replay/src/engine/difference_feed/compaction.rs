//! Replaces the shared differences of each row by at most two. It does no I/O.

use foldhash::HashMap;
use shadowtee_capture::RowOperation;
use shadowtee_diff::RowDifference;

use crate::engine::differences::references::visit_values;
use crate::engine::differences::{Attachment, DatedDifference, generates_key};
use crate::engine::patch::{RowId, RowPatch, TableId, get_change, identify_row, identify_table};
use crate::engine::shared_rows::MAX_TABLE_ROW_COUNT;

fn is_insert(dated: &DatedDifference) -> bool {
    matches!(&dated.difference, RowDifference::Extra(change) if change.operation == RowOperation::Insert)
}

/// Returns the last of the `differences` of one row with the fold of the others, and the first.
fn fold_row(mut differences: Vec<(usize, DatedDifference)>) -> Vec<(usize, DatedDifference)> {
    // Each engine resolves a reference, or a key that two sessions have drawn, for itself.
    let is_conflict =
        |dated: &DatedDifference| is_insert(dated) && generates_key(get_change(&dated.difference));
    if differences
        .iter()
        .enumerate()
        .any(|(index, it)| !it.1.references.is_empty() || index > 0 && is_conflict(&it.1))
    {
        return differences;
    }
    let add_difference = |row: RowPatch, (_, dated): &(usize, DatedDifference)| {
        dated.base.clone().unwrap_or(row).add_difference(&dated.difference)
    };
    let Some(mut last) = differences.pop() else { return differences };
    let base = differences.iter().fold(RowPatch::Equal, add_difference);
    if matches!(add_difference(base.clone(), &last), RowPatch::Equal) {
        return Vec::new();
    }
    last.1.base = last.1.base.or((!differences.is_empty()).then_some(base));
    // A migration may have its own version of an inserted row, and of the values that the fold is relative to.
    differences.truncate(1);
    differences.push(last);
    differences
}

/// Compacts `attachment`, which has only shared differences. A table that has too many loses the oldest.
pub(in crate::engine) fn compact_attachment(attachment: &mut Attachment) {
    let keys = HashMap::from_iter(attachment.resolved_keys.drain(..));
    let mut differences = std::mem::take(&mut attachment.differences);
    differences.sort_by_key(|dated| dated.date.get_commit_order());
    let mut tables = HashMap::<TableId, HashMap<RowId, Vec<_>>>::default();
    for (index, mut dated) in differences.into_iter().enumerate() {
        if dated.references.iter().all(|it| keys.contains_key(&it.id)) {
            for reference in std::mem::take(&mut dated.references) {
                visit_values(&mut dated.difference, |it| {
                    reference.replace_alias(it, &keys[&reference.id])
                });
            }
        }
        let known =
            dated.references.iter().filter_map(|it| Some((it.id, keys.get(&it.id)?.clone())));
        attachment.resolved_keys.extend(known);
        let change = get_change(&dated.difference);
        let rows = tables.entry(identify_table(&change.table)).or_default();
        if change.operation == RowOperation::Truncate {
            rows.clear();
        } else {
            rows.entry(identify_row(change)).or_default().push((index, dated));
        }
    }
    let mut differences = Vec::new();
    for rows in tables.into_values() {
        let mut rows = Vec::from_iter(rows.into_values().flat_map(fold_row));
        rows.sort_unstable_by_key(|it| it.0);
        let excess_count = rows.len().saturating_sub(2 * MAX_TABLE_ROW_COUNT);
        attachment.is_incomplete |= excess_count > 0;
        differences.extend(rows.drain(excess_count..));
    }
    differences.sort_unstable_by_key(|it| it.0);
    attachment.differences = differences.into_iter().map(|it| it.1).collect();
    attachment.diverged_tables.sort_by_key(|it| (it.0, identify_table(&it.1)));
    attachment.diverged_tables.dedup();
}

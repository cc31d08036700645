//! Finds the differences that the order of concurrent requests can explain.
//!
//! Each side runs such requests in an order of its own, and the control's may be production's by
//! chance.

use std::collections::{BTreeSet, HashMap, HashSet};

use shadowtee_capture::{RowChange, RowOperation};
use shadowtee_verdict::{Channel, DifferenceKind, Disposition};

use super::fold::{format_table_name, hash_key};
use crate::cause::Signature;
use crate::findings::Finding;
use crate::value::Decimal;

/// Whether `concurrent_rows`, which other requests wrote on either side, can explain a regression
/// among the `findings` of a request that wrote `own_rows`.
///
/// They do if one column of one row has had both the control's and the candidate's value. They also
/// explain a status if the request competed with them for a row, as for the last item in stock.
pub(crate) fn is_write_race<'a, 'b>(
    findings: &[Finding],
    own_rows: impl Iterator<Item = &'a RowChange>,
    concurrent_rows: impl Iterator<Item = &'b RowChange>,
) -> bool {
    let regressions: Vec<_> = (findings.iter())
        .filter(|Finding { difference, .. }| {
            (difference.kind, &difference.disposition)
                == (DifferenceKind::Changed, &Disposition::Regression)
        })
        .collect();
    if regressions.is_empty() {
        return false;
    }
    let own_keys: HashSet<_> = own_rows.filter_map(hash_updated_key).collect();
    list_column_values(concurrent_rows).iter().any(|((key, field), values)| {
        regressions.iter().any(|finding| match finding.difference.channel {
            Channel::Response if finding.difference.field == "status" => own_keys.contains(key),
            // A counter is compared by its increment, which the order does not change.
            Channel::Rows if finding.difference.field == *field && is_counter(values) => false,
            // Small numbers in unrelated rows often coincide.
            Channel::Rows => own_keys.contains(key) && has_both_values(finding, values),
            _ => has_both_values(finding, values),
        })
    })
}

fn is_counter(values: &BTreeSet<&str>) -> bool {
    values.iter().all(|value| Decimal::parse(value).is_some())
}

fn hash_updated_key(row: &RowChange) -> Option<u64> {
    (row.operation == RowOperation::Update).then(|| hash_key(&row.table, &row.old_values))
}

/// Returns the old and new values of each updated column, by its row's key and its field.
fn list_column_values<'a>(
    rows: impl Iterator<Item = &'a RowChange>,
) -> HashMap<(u64, String), BTreeSet<&'a str>> {
    let mut column_values = HashMap::<_, BTreeSet<_>>::new();
    for (key, row) in rows.filter_map(|row| Some((hash_updated_key(row)?, row))) {
        let changes = row.table.columns.iter().zip(row.old_values.iter().zip(&row.new_values));
        for (column, (old_value, new_value)) in changes.filter(|(_, (old, new))| old != new) {
            let values = [old_value, new_value].into_iter().flatten().map(String::as_str);
            let field = format!("{}.{}", format_table_name(&row.table), column.name);
            column_values.entry((key, field)).or_default().extend(values);
        }
    }
    column_values
}

/// Whether `values` has both sides' whole values, or the first term in which they differ.
fn has_both_values(Finding { difference, signature }: &Finding, values: &BTreeSet<&str>) -> bool {
    let is_known =
        |value: &Option<String>| value.as_deref().is_some_and(|text| values.contains(text));
    let mut pairs = values.iter().flat_map(|&left| values.iter().map(move |&right| (left, right)));
    (is_known(&difference.control) && is_known(&difference.candidate))
        || pairs.any(|pair| pair.0 != pair.1 && signature.has_pair(Signature::new(Some(pair))))
}

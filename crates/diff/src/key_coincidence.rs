//! Tells a constant that equals a generated key by chance from a reference to the wrong row.

use foldhash::HashSet;
use shadowtee_capture::RowOperation;

use crate::deviation::Deviation;
use crate::round::{Round, RoundResult};
use crate::scope::Scope;

fn list_inserted_keys(round: &Round) -> HashSet<&str> {
    let rows = round.control.list_rows().filter(|row| row.operation == RowOperation::Insert);
    let values = rows.flat_map(|row| row.table.columns.iter().zip(&row.new_values));
    values.filter(|it| it.0.is_key).filter_map(|it| it.1.as_deref()).collect()
}

fn are_fields_nested(left: &Deviation, right: &Deviation) -> bool {
    left.channel == right.channel
        && (left.field.starts_with(&right.field) || right.field.starts_with(&left.field))
}

/// Whether `found` in `round` is a value of both sides that the control also has in `other`, where it is no key.
fn is_constant(scope: &Scope, found: &Deviation, [round, other]: [&Round; 2]) -> bool {
    let Some(value) = found.get_unmoved_value() else { return false };
    let keys = list_inserted_keys(other);
    !value.split(|it: char| !it.is_alphanumeric()).any(|term| keys.contains(term))
        && !other.compare_repetition(scope, round).iter().any(|it| are_fields_nested(it, found))
}

/// Removes from `results` each wrong reference in a message that a round without deviations shows to be a constant.
pub(crate) fn remove_key_coincidences(
    scope: &Scope,
    rounds: &[Round],
    results: &mut [RoundResult],
) {
    let clean =
        rounds.iter().zip(&*results).filter(|it| it.1.is_reproduced() && it.1.candidate.is_empty());
    let clean_rounds = Vec::from_iter(clean.map(|it| it.0));
    for (round, result) in rounds.iter().zip(results) {
        result.candidate.retain(|found| {
            !found.channel.is_captured()
                || !clean_rounds.iter().any(|other| is_constant(scope, found, [round, other]))
        });
    }
}

//! The identifiers that the sides generate and that production's rows lack. It does no I/O.
//!
//! Production's rows give a later request most identifiers. The others live in a process's memory or in a signed
//! cookie, or are stored as a hash, so a later request needs each side's own value.

mod cookies;

use foldhash::HashSet;
use shadowtee_capture::{ColumnValue, Outcome, RowChange, RowOperation};
use shadowtee_diff::{Comparator, Round, SessionIdentifiers};
use shadowtee_state::{Assignment, ChangeHistory, PatchOperation};
use shadowtee_verdict::Side;

use self::cookies::list_stored_cookies;
use super::commits::Counterparts;
use super::words::list_texts;

/// A shorter identifier is a part of other values by chance.
const MIN_SUBSTRING_LENGTH: usize = 8;

/// The values that the sides derived from their own identifiers, in the rows that one request wrote.
#[derive(Clone, Default)]
pub(super) struct DerivedValues {
    /// Production's form of those identifiers.
    pub identifiers: Vec<String>,
    /// Indexed by side. They put the side's values into production's rows.
    pub operations: [Vec<PatchOperation>; 2],
    /// The keys among the values, as production and the control have them.
    pub keys: Vec<(String, String)>,
}

/// One column of `row`, which is production's.
struct DerivedColumn<'a> {
    row: &'a RowChange,
    index: usize,
    /// Indexed by side.
    values: [&'a ColumnValue; 2],
}

impl DerivedColumn<'_> {
    fn is_key(&self) -> bool {
        self.row.table.columns[self.index].is_key
    }
}

/// Whether the control's response has only production's values, which spares most requests a comparison.
fn has_equal_response(round: &Round) -> bool {
    let production = round.production.capture.exchange.outcome.response();
    production.zip(round.control.outcome.response()).is_none_or(|(production, control)| {
        let has_header = |header| control.headers.iter().any(|other| other == header);
        production.body == control.body
            && production.headers.iter().all(|header| header.0 == "date" || has_header(header))
    })
}

fn find_value<'a>(
    values: &'a [ColumnValue],
    row: &RowChange,
    name: &str,
) -> Option<&'a ColumnValue> {
    values.get(row.table.columns.iter().position(|column| column.name == name)?)
}

fn has_same_target(left: &RowChange, right: &RowChange) -> bool {
    (&left.table.schema, &left.table.name, left.operation)
        == (&right.table.schema, &right.table.name, right.operation)
}

/// Lists the written columns of `logged` in which production, `control` and `candidate` all differ.
fn list_random_columns<'a>(
    logged: &'a RowChange,
    [candidate, control]: [&'a RowChange; 2],
) -> impl Iterator<Item = DerivedColumn<'a>> {
    logged.table.columns.iter().enumerate().filter_map(move |(index, column)| {
        let [candidate, control] =
            [candidate, control].map(|row| find_value(&row.new_values, row, &column.name));
        let (value, values) = (&logged.new_values[index], [candidate?, control?]);
        let is_random = logged.old_values.get(index) != Some(value)
            && value != values[1]
            && values[0] != values[1];
        (is_random && !column.is_foreign_key && !column.type_name.starts_with("time"))
            .then_some(DerivedColumn { row: logged, index, values })
    })
}

/// Lists the rows of production's counterparts of the control's transactions.
fn list_logged_rows<'a>(
    history: &'a ChangeHistory,
    counterparts: &Counterparts,
) -> Vec<&'a RowChange> {
    let transactions = counterparts.pairs.iter().filter_map(|pair| history.get_transaction(pair.1));
    transactions.flat_map(|it| &it.changes).map(|change| &change.row).collect()
}

/// Returns the values that the candidate generated for production's rows, each with production's.
pub(super) fn list_generated_values(
    history: &ChangeHistory,
    round: &Round,
    counterparts: &Counterparts,
) -> Vec<(String, String)> {
    let columns =
        pair_random_columns(round, &list_logged_rows(history, counterparts), &counterparts.keys);
    let pairs = columns
        .iter()
        .filter_map(|it| it.values[0].clone().zip(it.row.new_values[it.index].clone()));
    pairs.filter(|pair| pair.0.len() >= MIN_SUBSTRING_LENGTH).collect()
}

fn pair_random_columns<'a>(
    round: &'a Round,
    logged_rows: &[&'a RowChange],
    keys: &[(String, String)],
) -> Vec<DerivedColumn<'a>> {
    let (mut columns, mut paired_rows) = (Vec::new(), Vec::<&RowChange>::new());
    for control in round.control.list_rows().filter(|it| it.operation != RowOperation::Delete) {
        let has_same_key = |logged: &&&RowChange| {
            let values = logged.table.columns.iter().zip(&logged.new_values);
            values.filter(|(column, _)| column.is_key).all(|(column, value)| {
                let own = find_value(&control.new_values, control, &column.name);
                let pair = value.clone().zip(own.cloned().flatten());
                own == Some(value) || pair.is_some_and(|pair| keys.contains(&pair))
            })
        };
        let logged =
            logged_rows.iter().filter(|it| has_same_target(it, control)).find(has_same_key);
        let ordinal = paired_rows.iter().filter(|it| has_same_target(it, control)).count();
        let candidate =
            round.candidate.list_rows().filter(|it| has_same_target(it, control)).nth(ordinal);
        paired_rows.push(control);
        if let Some((logged, candidate)) = logged.zip(candidate) {
            columns.extend(list_random_columns(logged, [candidate, control]));
        }
    }
    columns
}

/// Other rows may refer to a key. So while any other of `columns` can be the derived value, a key is replaced only
/// if its row has no such column, and no other table among `logged_rows` has its value.
fn remove_unreplaceable_keys(columns: &mut Vec<DerivedColumn>, logged_rows: &[&RowChange]) {
    let other_rows = Vec::from_iter(columns.iter().filter(|it| !it.is_key()).map(|it| it.row));
    let is_referenced = |column: &DerivedColumn| {
        let mut rows = logged_rows.iter().filter(|row| row.table != column.row.table);
        rows.any(|row| row.new_values.contains(&column.row.new_values[column.index]))
    };
    columns.retain(|column| {
        !column.is_key()
            || other_rows.is_empty()
            || !is_referenced(column)
                && !other_rows.iter().any(|&row| std::ptr::eq(row, column.row))
    });
}

fn find_derived_values(
    round: &Round,
    logged_rows: &[&RowChange],
    keys: &[(String, String)],
) -> DerivedValues {
    let (texts, mut columns) =
        (list_texts(&round.production), pair_random_columns(round, logged_rows, keys));
    // The client knows these values, and returns production's.
    columns.retain(|DerivedColumn { row, index, .. }| {
        let value = row.new_values[*index].as_deref();
        value.is_some_and(|value| !texts.iter().any(|text| text.contains(value)))
    });
    remove_unreplaceable_keys(&mut columns, logged_rows);
    let mut derived = DerivedValues::default();
    for column @ DerivedColumn { row, index, values } in &columns {
        let expected = &row.new_values[*index];
        derived.keys.extend(expected.clone().zip(values[1].clone()).filter(|_| column.is_key()));
        for (operations, &value) in derived.operations.iter_mut().zip(values) {
            let assignment =
                Assignment::Replace { expected: expected.clone(), value: value.clone() };
            operations.push(PatchOperation::Update {
                table: row.table.clone(),
                old_values: row.new_values.clone(),
                assignments: vec![(*index, assignment)],
            });
        }
    }
    derived
}

/// Returns a test of whether `rows` have an identifier in the first of `outcomes`, or what its cookie encodes. The
/// second is another execution of that request.
fn create_storage_test<'a>(
    rows: &'a [&'a RowChange],
    outcomes: [&'a Outcome; 2],
) -> impl Fn(&str) -> bool {
    let is_in_rows = move |identifier: &str| {
        rows.iter().flat_map(|row| &row.new_values).flatten().any(|value| {
            value == identifier
                || (identifier.len() >= MIN_SUBSTRING_LENGTH && value.contains(identifier))
        })
    };
    let [own, other] = outcomes.map(|outcome| Some(&outcome.response()?.headers));
    let cookies = own.zip(other).map(|it| list_stored_cookies(it.into(), is_in_rows));
    // A mapping can be of one term of a cookie.
    move |identifier| {
        is_in_rows(identifier)
            || cookies.iter().flatten().any(|cookie| cookie.contains(identifier))
                && !identifier.bytes().all(|byte| byte.is_ascii_digit())
    }
}

/// Returns the session's identifiers after `round`, whose commits are no longer in `history`. Production's rows have
/// those that the control has stored.
pub(super) fn learn_unstored_identifiers(
    comparator: &Comparator,
    history: &ChangeHistory,
    round: &Round,
) -> SessionIdentifiers {
    let rows = Vec::from_iter(round.control.list_rows().filter(|it| history.is_logged(&it.table)));
    let known = HashSet::from_iter(round.identifiers.messages.list_production_values());
    let outcomes = [&round.control.outcome, &round.production.capture.exchange.outcome];
    let is_stored = create_storage_test(&rows, outcomes);
    let mut learned = comparator.learn_identifiers(round);
    let values = learned.messages.list_values(Side::Control);
    let stored = values.filter(|it| !known.contains(it.0) && is_stored(it.1));
    let stored = HashSet::from_iter(stored.map(|it| it.0.to_owned()));
    learned.messages.retain_mappings(|identifier| !stored.contains(identifier));
    learned
}

/// Returns the session's identifiers after `round`, whose control has reproduced production, or `None` if
/// production's rows have every new one.
pub(super) fn learn_own_identifiers(
    comparator: &Comparator,
    history: &ChangeHistory,
    round: &Round,
    counterparts: &Counterparts,
) -> Option<(SessionIdentifiers, DerivedValues)> {
    if has_equal_response(round) {
        return None;
    }
    let rows = list_logged_rows(history, counterparts);
    let outcomes = [&round.production.capture.exchange.outcome, &round.control.outcome];
    let is_stored = create_storage_test(&rows, outcomes);
    let known = HashSet::from_iter(round.identifiers.messages.list_production_values());
    let (mut learned, mut identifiers) = (comparator.learn_identifiers(round), Vec::new());
    learned.messages.retain_mappings(|identifier| {
        let is_new =
            !known.contains(identifier) && !identifier.is_empty() && !is_stored(identifier);
        identifiers.extend(is_new.then(|| identifier.to_owned()));
        is_new || known.contains(identifier)
    });
    (!identifiers.is_empty()).then(|| {
        (
            learned,
            DerivedValues { identifiers, ..find_derived_values(round, &rows, &counterparts.keys) },
        )
    })
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::TableSchema;

    use super::*;
    use crate::engine::fixtures::{create_change, create_table};

    /// Each of `rows` is a table's name and an inserted row whose first value is its key. The sides generate
    /// their own version of each value that starts with `?`. Returns production's values that are replaced.
    fn list_replaced_values(rows: &[(&str, &str)]) -> Vec<String> {
        let versions = Vec::from_iter(rows.iter().map(|&(name, row)| {
            ["", "candidate_", "control_"].map(|prefix| RowChange {
                table: TableSchema { name: name.into(), ..(*create_table()).clone() }.into(),
                ..create_change("", &row.replace('?', prefix))
            })
        }));
        let columns = versions.iter().flat_map(|[logged, candidate, control]| {
            list_random_columns(logged, [candidate, control])
        });
        let mut columns = Vec::from_iter(columns);
        remove_unreplaceable_keys(&mut columns, &Vec::from_iter(versions.iter().map(|it| &it[0])));
        columns.iter().filter_map(|it| it.row.new_values[it.index].clone()).collect()
    }

    #[test]
    fn a_random_key_is_replaced_if_nothing_else_is_random() {
        assert_eq!(list_replaced_values(&[("tokens", "?key 0 new")]), ["key"]);
        let rows = [("tokens", "?key 0 new"), ("visits", "7 0 key")];
        assert_eq!(list_replaced_values(&rows), ["key"]);
    }

    #[test]
    fn a_random_key_stays_if_its_row_has_another_random_value() {
        assert_eq!(list_replaced_values(&[("tokens", "?key 0 ?hash")]), ["hash"]);
    }

    #[test]
    fn beside_a_random_value_of_another_row_only_an_unreferenced_key_is_replaced() {
        let (token, user) = (("tokens", "?key 0 new"), ("users", "7 0 ?salt"));
        assert_eq!(list_replaced_values(&[token, user]), ["key", "salt"]);
        assert_eq!(list_replaced_values(&[token, user, ("visits", "8 0 key")]), ["salt"]);
    }
}

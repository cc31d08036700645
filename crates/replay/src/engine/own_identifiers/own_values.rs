//! The values that a session's sides wrote where production's rows have others. It does no I/O.
//!
//! Only that session reads them. See `journal/own-values.md`.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use shadowtee_capture::{ColumnValue, RowChange, Timestamp};
use shadowtee_diff::{OwnColumn, OwnRow, SessionState};
use shadowtee_state::{Assignment, PatchOperation};
use shadowtee_verdict::Side;

use super::{MAX_ROW_COUNT, MIN_SUBSTRING_LENGTH, contains_identifier};
use crate::engine::patch::{TableId, has_key, identify_table};

/// Like [`MAX_ROW_COUNT`], for the values.
const MAX_BYTE_COUNT: usize = 16 << 20;
/// The newest write of a column may follow its response, so the next request can still see the previous one.
const VERSION_COUNT: usize = 2;

/// Whose values an execution reads where its session's differ from production's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::engine) enum ValueSource {
    #[default]
    Sides,
    Production,
    /// The sides', also with their own order of serial keys.
    SidesInKeyOrder,
}

/// The random keys that an own token may need. Other sessions' rows refer to production's, so a session gets its
/// own only with a request that sends the token.
#[derive(Clone, Copy)]
pub(in crate::engine) enum KeyChoice {
    /// A part of the token, as in `ID.SIGNATURE`.
    Contained,
    /// Unknown to the client, as is the hash of the token.
    Hidden,
}

/// What one request has left.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::engine) struct OwnWrite {
    /// These three are the fields of [`shadowtee_diff::OwnRows`].
    pub rows: Vec<OwnRow>,
    pub mappings: Vec<[String; 3]>,
    pub reordered_rows: Vec<OwnRow>,
    /// Production's form of the identifiers that the sides have issued, and that no row has in that form.
    pub tokens: Vec<String>,
    /// Production's keys, indexed by [`KeyChoice`].
    pub keys: [Vec<String>; 2],
}

#[derive(Clone, Default)]
pub(in crate::engine) struct OwnValues {
    /// Oldest first.
    writes: VecDeque<Rc<OwnWrite>>,
    /// The keys in which the sides differ from production, like [`OwnWrite::mappings`].
    used_keys: Vec<[String; 3]>,
    /// The writes that are not in the log yet, each with the end of its request.
    unsaved: Vec<(Timestamp, Rc<OwnWrite>)>,
}

/// Returns the value of `column` as production, the control and the candidate have it.
fn get_versions<'a>(row: &'a OwnRow, column: &'a OwnColumn) -> Option<[&'a str; 3]> {
    let [candidate, control] = column.values.each_ref().map(|it| it.as_ref()?.as_deref());
    Some([row.values[column.index].as_deref()?, control?, candidate.or(control)?])
}

fn identify_own_row(row: &OwnRow) -> (TableId, Vec<ColumnValue>) {
    let (values, has_key) = (row.table.columns.iter().zip(&row.values), has_key(&row.table));
    let key = values.filter(|it| it.0.is_key || !has_key).map(|it| it.1.clone());
    (identify_table(&row.table), key.collect())
}

/// Returns the update that gives `row` the values of `side` in the columns that `is_selected` accepts.
fn build_update(
    row: &OwnRow,
    side: Side,
    is_selected: impl Fn(&OwnRow, &OwnColumn) -> bool,
) -> Option<PatchOperation> {
    let columns = row.columns.iter().filter(|column| is_selected(row, column));
    let assignments = Vec::from_iter(columns.filter_map(|column| {
        let expected = row.values[column.index].clone();
        let value = column.values[side as usize].clone().filter(|value| *value != expected)?;
        Some((column.index, Assignment::Replace { expected, value }))
    }));
    let (table, old_values) = (row.table.clone(), row.values.clone());
    (!assignments.is_empty()).then_some(PatchOperation::Update { table, old_values, assignments })
}

impl OwnWrite {
    fn list_columns(&self) -> impl Iterator<Item = (&OwnRow, &OwnColumn)> {
        self.rows.iter().flat_map(|row| row.columns.iter().map(move |column| (row, column)))
    }

    /// Iterates over the values that all three have drawn, like [`Self::mappings`].
    pub fn list_random_values(&self) -> impl Iterator<Item = [&str; 3]> {
        let values = self.list_columns().filter(|it| !it.1.is_key);
        values.filter_map(|(row, column)| get_versions(row, column)).filter(|values| {
            values[0] != values[1]
                && values[1] != values[2]
                && values[2].len() >= MIN_SUBSTRING_LENGTH
        })
    }

    fn count_bytes(&self) -> usize {
        let values = self.list_columns().filter_map(|(row, column)| get_versions(row, column));
        values.flatten().map(str::len).sum()
    }

    fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.reordered_rows.is_empty()
    }

    /// Finds the keys that its tokens may need. `list_texts` returns those of its request's messages.
    pub(super) fn classify_keys<'a>(&mut self, list_texts: impl FnOnce() -> Vec<Cow<'a, str>>) {
        let mut row_counts = HashMap::<String, usize>::default();
        for (row, column) in self.list_columns().filter(|it| it.1.is_key) {
            *row_counts.entry(row.values[column.index].clone().unwrap_or_default()).or_default() +=
                1;
        }
        if self.tokens.is_empty() || row_counts.is_empty() {
            return;
        }
        let texts = list_texts();
        let is_delimiter = |it: char| it.is_whitespace() || "\"',;<>".contains(it);
        let words = texts.iter().flat_map(|text| text.split(is_delimiter));
        let words = words.filter(|word| self.tokens.iter().any(|it| contains_identifier(word, it)));
        let tokens = Vec::from_iter(words.chain(self.tokens.iter().map(String::as_str)));
        let (contained, mut hidden) = (row_counts.keys().cloned())
            .partition::<Vec<_>, _>(|key| tokens.iter().any(|token| token.contains(&**key)));
        hidden.retain(|key| !texts.iter().any(|text| text.contains(&**key)));
        // A key that the request's other rows refer to is more likely that of a user than a hash.
        if hidden.iter().any(|key| row_counts[key] == 1) {
            hidden.retain(|key| row_counts[key] == 1);
        }
        self.keys = [contained, hidden];
    }
}

impl OwnValues {
    fn is_used_key(&self, key: &str) -> bool {
        self.used_keys.iter().any(|values| values[0] == key)
    }

    fn is_visible(&self, row: &OwnRow, column: &OwnColumn) -> bool {
        !column.is_key || row.values[column.index].as_ref().is_some_and(|it| self.is_used_key(it))
    }

    /// Adds `write` of the request that ended at `time`, and its identifiers to `identifiers`.
    pub fn add_write(
        &mut self,
        (mut write, time): (OwnWrite, Timestamp),
        identifiers: &mut SessionState,
    ) {
        for row in &mut write.rows {
            let is_needed = |key: &String| {
                self.is_used_key(key) || write.keys.iter().flatten().any(|other| other == key)
            };
            let values = &row.values;
            row.columns.retain(|it| !it.is_key || values[it.index].as_ref().is_some_and(is_needed));
        }
        write.rows.retain(|row| !row.columns.is_empty());
        if !write.is_empty() {
            let write = Rc::new(write);
            self.unsaved.push((time, write.clone()));
            self.apply_write(write, identifiers);
        }
    }

    /// Returns the writes through `time` that are not in the log yet.
    pub fn take_unsaved(&mut self, time: Timestamp) -> Vec<OwnWrite> {
        let writes = self.unsaved.extract_if(.., |entry| entry.0 <= time);
        writes.map(|entry| Rc::unwrap_or_clone(entry.1)).collect()
    }

    /// Adds a result of [`Self::take_unsaved`], unless it has that already.
    pub fn restore_write(&mut self, write: OwnWrite, identifiers: &mut SessionState) {
        if self.writes.iter().all(|known| **known != write) {
            self.apply_write(Rc::new(write), identifiers);
        }
    }

    fn apply_write(&mut self, write: Rc<OwnWrite>, identifiers: &mut SessionState) {
        // A mapping from a message has the terms that its client returns.
        let known = HashSet::from_iter(identifiers.list_values(Side::Control));
        let is_new = |it: &&[String; 3]| !known.contains(&(&*it[0], &*it[1]));
        for values in Vec::from_iter(write.mappings.iter().filter(is_new)) {
            identifiers.add_values(values);
        }
        self.writes.push_back(write);
        self.remove_old_versions();
        let (mut byte_count, mut row_count) = (0, 0);
        let excess_index = self.writes.iter().rposition(|write| {
            byte_count += write.count_bytes();
            row_count += write.rows.len() + write.reordered_rows.len();
            byte_count > MAX_BYTE_COUNT || row_count > MAX_ROW_COUNT
        });
        let excess_count = excess_index.map_or(0, |index| (index + 1).min(self.writes.len() - 1));
        for write in self.writes.drain(..excess_count) {
            identifiers.retain_mappings(|it, _| write.mappings.iter().all(|old| old[0] != it));
        }
    }

    fn remove_old_versions(&mut self) {
        let mut counts = HashMap::<_, usize>::default();
        for write in self.writes.iter_mut().rev() {
            let mut obsolete = Vec::new();
            for (row_index, row) in write.rows.iter().enumerate() {
                for column in &row.columns {
                    let count = counts.entry((identify_own_row(row), column.index)).or_default();
                    *count += 1;
                    obsolete.extend((*count > VERSION_COUNT).then_some((row_index, column.index)));
                }
            }
            for &(row_index, index) in &obsolete {
                Rc::make_mut(write).rows[row_index].columns.retain(|it| it.index != index);
            }
            if !obsolete.is_empty() {
                Rc::make_mut(write).rows.retain(|row| !row.columns.is_empty());
            }
        }
        self.writes.retain(|write| !write.is_empty());
    }

    /// Gives the sides their own keys of `choice` for the tokens that `is_sent` accepts, also in `identifiers`.
    /// Returns whether there were any.
    pub fn use_keys(
        &mut self,
        choice: KeyChoice,
        is_sent: impl Fn(&str) -> bool,
        identifiers: &mut SessionState,
    ) -> bool {
        let old_count = self.used_keys.len();
        for write in &self.writes {
            let keys = &write.keys[choice as usize];
            if keys.is_empty() || !write.tokens.iter().any(|token| is_sent(token)) {
                continue;
            }
            for values in write.list_columns().filter_map(|(row, it)| get_versions(row, it)) {
                let values = values.map(String::from);
                if keys.contains(&values[0]) && !self.used_keys.contains(&values) {
                    identifiers.add_values(&values);
                    self.used_keys.push(values);
                }
            }
        }
        self.used_keys.len() > old_count
    }

    /// Returns each key that differs, as production and a side have it.
    pub fn list_own_keys(&self) -> Vec<(String, String)> {
        let pairs = self.used_keys.iter().flat_map(|it| [(&it[0], &it[1]), (&it[0], &it[2])]);
        pairs.map(|(production, side)| (production.clone(), side.clone())).collect()
    }

    /// Whether a side has a value of its own in one of `tables`.
    pub fn has_table(&self, tables: &[TableId]) -> bool {
        let mut columns = self.writes.iter().flat_map(|write| write.list_columns());
        columns.any(|(row, column)| {
            self.is_visible(row, column) && tables.contains(&identify_table(&row.table))
        })
    }

    fn list_reordered_rows(&self) -> impl Iterator<Item = &OwnRow> {
        self.writes.iter().flat_map(|write| &write.reordered_rows)
    }

    /// Whether the sides drew keys of one of `tables` in different orders.
    pub fn has_reordered_table(&self, tables: &[TableId]) -> bool {
        self.list_reordered_rows().any(|row| tables.contains(&identify_table(&row.table)))
    }

    /// Adds the keys of [`ValueSource::SidesInKeyOrder`] to `identifiers`.
    pub fn map_reordered_keys(&self, identifiers: &mut SessionState) {
        for row in self.list_reordered_rows() {
            let keys = row.columns.iter().filter(|it| !row.table.columns[it.index].is_foreign_key);
            for values in keys.filter_map(|column| get_versions(row, column)) {
                identifiers.add_key(&row.table.name, values);
            }
        }
    }

    /// Whether the sides' rows have their own values in place of production's `identifier`.
    pub fn has_identifier(&self, identifier: &str) -> bool {
        self.used_keys.iter().any(|key| identifier.contains(&key[0]))
            || self.writes.iter().any(|write| {
                let columns = write.list_columns().filter(|it| !it.1.is_key);
                let mut values = columns.filter_map(|(row, it)| row.values[it.index].as_deref());
                write.mappings.iter().any(|it| contains_identifier(identifier, &it[0]))
                    || values.any(|value| contains_identifier(value, identifier))
            })
    }

    /// Whether a side issued its version of production's `identifier` together with one of its writes.
    pub fn has_token(&self, identifier: &str) -> bool {
        self.writes.iter().flat_map(|write| &write.tokens).any(|token| token == identifier)
    }

    /// Iterates over the random values, as production and the candidate have them.
    fn list_candidate_values(&self) -> impl Iterator<Item = (&str, &str)> {
        let values = self.writes.iter().flat_map(|write| write.list_random_values());
        let keys = self.used_keys.iter().map(|it| it.each_ref().map(String::as_str));
        values.chain(keys).map(|[production, _, candidate]| (production, candidate))
    }

    /// Gives production's values to a `change` that only the candidate has made. It may refer to another row by a
    /// value that is not that row's key, and other sessions have production's version of that row.
    pub fn translate_change(&self, change: &mut RowChange) {
        for value in change.old_values.iter_mut().chain(&mut change.new_values).flatten() {
            if let Some(pair) = self.list_candidate_values().find(|pair| pair.1 == value) {
                *value = pair.0.into();
            }
        }
    }

    /// Undoes [`Self::translate_change`] in the candidate's `operations`.
    fn restore_references(&self, operations: &mut [PatchOperation]) {
        let own_values = HashMap::from_iter(self.list_candidate_values());
        let restore = |value: &mut ColumnValue| {
            if let Some(&own) = value.as_deref().and_then(|value| own_values.get(value)) {
                *value = Some(own.into());
            }
        };
        for operation in operations {
            match operation {
                PatchOperation::Upsert { values, .. } => values.iter_mut().for_each(restore),
                PatchOperation::Update { assignments, .. } => {
                    for (_, assignment) in assignments {
                        if let Assignment::Value(value) | Assignment::Replace { value, .. } =
                            assignment
                        {
                            restore(value);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    /// Extends `operations`, the patch of `side`, by the values of `source`.
    pub fn extend_patch(
        &self,
        side: Side,
        source: ValueSource,
        operations: &mut Vec<PatchOperation>,
    ) {
        if source == ValueSource::Production {
            return;
        }
        if side == Side::Candidate && !operations.is_empty() {
            self.restore_references(operations);
        }
        // Masking can give two versions one value, which the newest must replace. Each update finds its row by
        // production's key, so the keys come last.
        for is_key in [false, true] {
            let is_selected =
                |row: &_, it: &OwnColumn| it.is_key == is_key && self.is_visible(row, it);
            let rows = self.writes.iter().rev().flat_map(|write| &write.rows);
            operations.extend(rows.filter_map(|row| build_update(row, side, is_selected)));
        }
        let rows = self.list_reordered_rows().filter(|_| source == ValueSource::SidesInKeyOrder);
        operations.extend(rows.filter_map(|row| build_update(row, side, |_, _| true)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::fixtures::create_table;

    /// Production wrote `status` to the row `id`, and each side that text after its own name.
    fn create_write(id: usize, status: &str) -> OwnWrite {
        let values = ["candidate", "control"].map(|side| Some(Some(format!("{side}-{status}"))));
        let row = OwnRow {
            table: create_table(),
            values: vec![Some(id.to_string()), None, Some(status.into())],
            columns: vec![OwnColumn { index: 2, values, is_key: false }],
        };
        OwnWrite { rows: vec![row], ..OwnWrite::default() }
    }

    fn add_writes(writes: impl IntoIterator<Item = OwnWrite>) -> OwnValues {
        let mut values = OwnValues::default();
        for write in writes {
            values.add_write((write, Timestamp(1)), &mut SessionState::default());
        }
        values
    }

    fn list_assigned_values(values: &OwnValues, side: Side, source: ValueSource) -> Vec<String> {
        let mut operations = Vec::new();
        values.extend_patch(side, source, &mut operations);
        let get_value = |operation| match operation {
            PatchOperation::Update { assignments, .. } => match &assignments[..] {
                [(2, Assignment::Replace { value: Some(value), .. })] => value.clone(),
                other => panic!("unexpected assignments {other:?}"),
            },
            other => panic!("unexpected operation {other:?}"),
        };
        operations.into_iter().map(get_value).collect()
    }

    /// Each of `rows` has a value that the sides have drawn, and whether that is a key or a copy of one. The response
    /// has `token`. Returns production's values that the control replaces: at first, and after each [`KeyChoice`].
    fn list_replaced_values(rows: &[(&str, bool)], token: &str) -> [Vec<String>; 3] {
        let mut write = OwnWrite { tokens: vec![token.into()], ..OwnWrite::default() };
        for (id, &(value, is_key)) in rows.iter().enumerate() {
            write.rows.extend(create_write(id, value).rows);
            write.rows[id].columns[0].is_key = is_key;
        }
        write.classify_keys(|| vec![token.into()]);
        let mut values = add_writes([write]);
        [None, Some(KeyChoice::Contained), Some(KeyChoice::Hidden)].map(|choice| {
            if let Some(choice) = choice {
                assert!(!values.use_keys(choice, |_| false, &mut SessionState::default()));
                values.use_keys(choice, |it| it == token, &mut SessionState::default());
            }
            let assigned = list_assigned_values(&values, Side::Control, ValueSource::Sides);
            assigned.iter().map(|value| value.replace("control-", "")).collect()
        })
    }

    #[test]
    fn a_random_key_is_replaced_with_its_references_once_its_token_is_sent() {
        let rows = [("key", true), ("key", true)];
        let replaced = list_replaced_values(&rows, "key.signature");
        assert_eq!(replaced, [&[][..], &["key", "key"], &["key", "key"]]);
        assert_eq!(list_replaced_values(&rows, "secret"), [&[][..], &[], &["key", "key"]]);
    }

    #[test]
    fn a_random_key_stays_while_another_random_value_can_be_its_tokens_hash() {
        let replaced = list_replaced_values(&[("key", true), ("hash", false)], "secret");
        assert_eq!(replaced, [&["hash"][..], &["hash"], &["hash", "key"]]);
    }

    #[test]
    fn of_two_hidden_keys_only_the_unreferenced_one_is_replaced() {
        let rows = [("key", true), ("user", true), ("user", true), ("salt", false)];
        assert_eq!(
            list_replaced_values(&rows, "secret"),
            [&["salt"][..], &["salt"], &["salt", "key"]]
        );
    }

    #[test]
    fn a_side_gets_the_two_newest_versions_of_a_column_newest_first() {
        let values = add_writes(["a", "b", "c"].map(|status| create_write(7, status)));
        let list_values = |side, source| list_assigned_values(&values, side, source);
        assert_eq!(list_values(Side::Control, ValueSource::Sides), ["control-c", "control-b"]);
        assert_eq!(list_values(Side::Candidate, ValueSource::Sides)[0], "candidate-c");
        assert_eq!(list_values(Side::Candidate, ValueSource::Production), [""; 0]);
    }

    #[test]
    fn one_row_beyond_the_limit_evicts_only_the_oldest() {
        let values = add_writes((0..=MAX_ROW_COUNT).map(|id| create_write(id, &id.to_string())));
        let assigned = list_assigned_values(&values, Side::Control, ValueSource::Sides);
        assert_eq!((assigned.len(), &*assigned[MAX_ROW_COUNT - 1]), (MAX_ROW_COUNT, "control-1"));
    }

    #[test]
    fn a_restored_session_has_the_same_patch_even_if_it_gets_each_write_twice() {
        let mut values =
            add_writes([(7, "a"), (8, "b"), (7, "c")].map(|it| create_write(it.0, it.1)));
        let mut restored = OwnValues::default();
        let writes = values.take_unsaved(Timestamp(1));
        for write in writes.iter().chain(&writes) {
            restored.restore_write(write.clone(), &mut SessionState::default());
        }
        let [expected, actual] = [&values, &restored]
            .map(|values| list_assigned_values(values, Side::Candidate, ValueSource::Sides));
        assert_eq!((expected.len(), actual), (3, expected));
    }
}

//! Finds the control's transactions among production's. It does no I/O.

mod contradictions;

use std::cell::RefCell;
use std::ops::Range;

use foldhash::HashSet;
use shadowtee_capture::{RowChange, RowOperation};
use shadowtee_diff::{Comparator, Round, RowAgreement};
use shadowtee_masking::Masker;
use shadowtee_state::{ChangeHistory, GeneratedKey, State};

pub(super) use self::contradictions::UpdatedColumns;
use super::patch::identify_table;
use super::search::{CommitMatch, SkippedDraw, View};

/// How many of production's transactions are compared with one of the control's: this many of those that
/// share the most values with it, and as many of the next ones on its table.
const MAX_COUNTERPART_COUNT: usize = 8;

/// Production's counterparts of what the control committed.
#[derive(Clone, Debug, Default)]
pub(super) struct Counterparts {
    /// Those of the request's own transactions.
    pub own: CommitMatch,
    /// The index in the control's effects and in the history of every pair of transactions.
    pub pairs: Vec<(usize, State)>,
    /// The generated keys, as production and the control have them.
    pub keys: Vec<(String, String)>,
}

/// Where the counterparts of one round can be.
pub(super) struct CommitSearch<'a> {
    pub comparator: &'a Comparator,
    pub masker: &'a Masker,
    pub columns: RefCell<&'a mut UpdatedColumns>,
    pub history: &'a ChangeHistory,
    pub round: &'a Round,
    /// The transactions that the round's state lacks, until the end of the request's call window.
    pub indexes: Range<State>,
    /// Those that belong to other requests of the session.
    pub claimed_indexes: &'a [State],
    /// Those that are probably the request's.
    pub likely_indexes: &'a [State],
    /// Whether a counterpart must update the same rows, since nothing else says that production committed any.
    pub needs_equal_keys: bool,
    /// The keys that differ between production's rows and the control's already.
    pub own_keys: Vec<(String, String)>,
}

impl CommitSearch<'_> {
    /// The control's effects whose indexes `is_own` rejects may be a background job's. Production's job may
    /// have found other work, so those transactions need no counterpart.
    pub fn find_counterparts(&self, is_own: impl Fn(usize) -> bool) -> Counterparts {
        let mut found = Counterparts { keys: self.own_keys.clone(), ..Counterparts::default() };
        for (effect_index, effect) in self.round.control.effects.iter().enumerate() {
            let is_visible = |row: &&RowChange| {
                self.history.is_logged(&row.table)
                    && (row.operation != RowOperation::Update || row.old_values != row.new_values)
            };
            let rows = Vec::from_iter(effect.as_rows().iter().filter(is_visible));
            if rows.is_empty() {
                continue;
            }
            let is_own = is_own(effect_index);
            // It cannot be compared, and a state on which the service skips it must not rank higher.
            if rows.iter().any(|row| row.operation == RowOperation::Omitted)
                && let Some(index) =
                    (self.history.list_transactions_on(&rows[0].table, self.indexes.clone()))
                        .find(|index| !self.claimed_indexes.contains(index))
            {
                found.own.indexes.extend(is_own.then_some(index));
                continue;
            }
            let Some((indexes, agreement)) = self.find_counterpart(&rows, &found) else {
                found.own.has_unmatched_write |= is_own;
                continue;
            };
            found.pairs.push((effect_index, indexes.start));
            found.keys.extend(agreement.keys);
            // A contradicting transaction is another writer's, and production's request has seen it.
            let logged_rows = Vec::from_iter(self.list_logged_rows(indexes.clone()));
            found.own.has_unmatched_write |=
                is_own && self.is_insert_contradicted(&rows, &logged_rows);
            let has_difference = !agreement.differing_fields.is_empty();
            found.own.has_unmatched_write |= self.are_updates_contradicted(
                (&rows, is_own),
                (&logged_rows, has_difference),
                &found.keys,
            );
            if is_own {
                found.own.indexes.extend(indexes);
                found.own.differing_fields.extend(agreement.differing_fields);
            }
        }
        found.own.indexes.sort_unstable();
        found
    }

    fn list_logged_rows(&self, indexes: Range<State>) -> impl Iterator<Item = &RowChange> {
        let transactions = indexes.filter_map(|index| self.history.get_transaction(index));
        transactions.flat_map(|it| &it.changes).map(|it| &it.row)
    }

    /// Returns the indexes of all parts of the counterpart of `rows`.
    fn find_counterpart(
        &self,
        rows: &[&RowChange],
        found: &Counterparts,
    ) -> Option<(Range<State>, RowAgreement)> {
        let paired =
            found.pairs.iter().map(|pair| pair.1).chain(self.claimed_indexes.iter().copied());
        let paired = HashSet::from_iter(paired);
        let is_unpaired = |index: &State| !paired.contains(index);
        let list_similar = || {
            let values = rows.iter().flat_map(|row| row.old_values.iter().chain(&row.new_values));
            let values = values.flatten().chain(found.keys.iter().map(|pair| &pair.0));
            let (values, indexes) = (Vec::from_iter(values.map(String::as_str)), &self.indexes);
            let limit = MAX_COUNTERPART_COUNT + paired.len();
            let ranking = self.history.rank_transactions(indexes.clone(), &values, limit);
            let ranking = ranking.into_iter().map(|entry| entry.0).filter(is_unpaired);
            let next = self.history.list_transactions_on(&rows[0].table, indexes.clone());
            (ranking.take(MAX_COUNTERPART_COUNT))
                .chain(next.filter(is_unpaired).take(MAX_COUNTERPART_COUNT))
        };
        let similar = std::iter::once_with(list_similar).flatten();
        let mut visited = paired.clone();
        // Another request's insert may differ only in a key that the clients chose.
        let rank =
            |agreement: &RowAgreement| (agreement.differing_fields.len(), agreement.keys.len());
        let has_other_key = |agreement: &RowAgreement| {
            let mut updates = rows.iter().filter(|row| row.operation != RowOperation::Insert);
            updates.any(|RowChange { table, .. }| {
                let keys = table.columns.iter().filter(|column| column.is_key);
                keys.map(|column| format!("{}.{}", table.name, column.name))
                    .any(|key| agreement.differing_fields.iter().any(|it| it.ends_with(&key)))
            })
        };
        let compare = |indexes: Range<State>| {
            let (logged_rows, rows) =
                (self.list_logged_rows(indexes.clone()), rows.iter().copied());
            let agreement = self.comparator.compare_with_logged_rows(
                self.round,
                logged_rows,
                rows,
                &found.keys,
            );
            Some((indexes, agreement.filter(|it| !self.needs_equal_keys || !has_other_key(it))?))
        };
        let mut best = None::<(Range<State>, RowAgreement)>;
        for index in self.likely_indexes.iter().copied().chain(similar) {
            if !visited.insert(index) {
                continue;
            }
            let parts = Some(self.history.find_parts(index))
                .filter(|it| it.len() > 1 && is_unpaired(&it.start));
            match compare(index..index + 1).or_else(|| compare(parts?)) {
                Some(found) if rank(&found.1) == (0, 0) => return Some(found),
                Some(found) if best.as_ref().is_none_or(|it| rank(&found.1) < rank(&it.1)) => {
                    best = Some(found)
                }
                _ => {}
            }
        }
        best
    }
}

/// Returns the integers that the database generated for the rows which the key sources of `view` inserted.
pub(super) fn list_generated_keys(history: &ChangeHistory, view: &View) -> Vec<GeneratedKey> {
    let mut keys = Vec::<GeneratedKey>::new();
    let transactions = view.key_sources.iter().filter_map(|&index| history.get_transaction(index));
    let rows = transactions.flat_map(|it| &it.changes).map(|change| &change.row);
    for RowChange { table, new_values, .. } in
        rows.filter(|it| it.operation == RowOperation::Insert)
    {
        for (column, _) in table.columns.iter().enumerate().filter(|it| it.1.is_generated) {
            let Some(Ok(value)) = new_values[column].as_deref().map(str::parse) else { continue };
            match keys.iter_mut().find(|key| key.column == column && key.table == *table) {
                Some(key) => key.values.push(value),
                None => {
                    keys.push(GeneratedKey { table: table.clone(), column, values: vec![value] })
                }
            }
        }
    }
    for draw in &view.skipped_draws {
        let is_drawn = |key: &&mut GeneratedKey| {
            (identify_table(&key.table), key.column) == (draw.table, draw.column)
        };
        keys.iter_mut().filter(is_drawn).for_each(|key| key.skip_draw(draw.position));
    }
    keys
}

/// Lists the draws in `drawn_keys` whose values no row of the control in `round` has, before the last one that a row has.
/// Production has skipped those too, and its log does not show them.
pub(super) fn list_skipped_draws(round: &Round, drawn_keys: &[GeneratedKey]) -> Vec<SkippedDraw> {
    let mut draws = Vec::new();
    for GeneratedKey { table, column, values } in drawn_keys {
        let (name, table) = (&table.columns[*column].name, identify_table(table));
        let rows = round.control.list_rows().filter(|row| identify_table(&row.table) == table);
        let stored_values = HashSet::<i64>::from_iter(rows.filter_map(|row| {
            let index = row.table.columns.iter().position(|it| it.name == *name)?;
            row.new_values.get(index)?.as_ref()?.parse().ok()
        }));
        let end = values.iter().rposition(|value| stored_values.contains(value)).unwrap_or(0);
        let positions = (0..end).filter(|&position| !stored_values.contains(&values[position]));
        draws.extend(positions.map(|position| SkippedDraw { table, column: *column, position }));
    }
    draws
}

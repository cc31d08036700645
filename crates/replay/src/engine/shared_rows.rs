//! The rows that a run's sessions have patched, for other sessions to read. It does no I/O.
//!
//! An execution cannot load them all. It gets those of small tables, and those whose keys or rare values it mentions.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use shadowtee_capture::{ColumnSchema, RowChange, Timestamp};
use shadowtee_diff::{Production, RowDifference};
use shadowtee_verdict::Side;

use super::differences::{generates_key, is_expressible};
use super::patch::{
    Backfill, Patch, Position, RowId, RowPatch, TableId, get_change, get_row_values, identify_row,
    identify_table,
};
use super::words::{list_request_texts, list_texts};

/// A table with more rows loses the older half.
pub(super) const MAX_TABLE_ROW_COUNT: usize = 1 << 15;
/// A table with this many rows is loaded whole.
const SMALL_TABLE_ROW_COUNT: usize = 16;
/// The most rows of one table that an execution gets for their keys, and for each key.
const MAX_RELATED_ROW_COUNT: usize = 256;
const MAX_TERM_ROW_COUNT: usize = 32;
/// A value in another column selects its rows only if at most this many have it.
const MAX_VALUE_ROW_COUNT: usize = 8;
/// How many words of such a value are indexed.
const MAX_VALUE_TERM_COUNT: usize = 3;
/// How many of a table's newest rows are loaded to explain a difference.
const MAX_RECENT_ROW_COUNT: usize = 1024;
const FOLD_INTERVAL: Duration = Duration::from_secs(5);

/// A hash of a word.
type Term = u64;

/// Which rows of a table an execution gets. Each includes the previous one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Selection {
    Related,
    Recent,
    All,
}

#[derive(Default)]
struct TableRows {
    /// Oldest first.
    order: VecDeque<RowId>,
    ids: HashSet<RowId>,
    /// By the terms in their keys and foreign keys, oldest first.
    by_term: HashMap<Term, Vec<RowId>>,
    /// By the terms in their other values. A list ends once it exceeds `MAX_VALUE_ROW_COUNT`.
    by_value: HashMap<Term, Vec<RowId>>,
}

#[derive(Default)]
pub(super) struct SharedRows {
    /// Indexed by side.
    pub patches: [Patch; 2],
    /// Indexed by side. The rows that sessions have updated after `log_end`, for the sessions that run on the rows of
    /// that time. Once the change log continues, production's rows have those updates.
    unlogged_patches: [Patch; 2],
    log_end: Option<Timestamp>,
    tables: HashMap<TableId, TableRows>,
    /// How many values of each sequence's reserved range its rows may hold.
    pub sequence_offset: u64,
    /// Whether it gets the differences of the run's other engines, and has those that were logged before its start.
    pub has_imported_log: bool,
    /// Whether it lacks a row that a session has shared.
    pub is_incomplete: bool,
    /// The rows whose generated key another engine has drawn for a different row.
    conflicts: HashSet<RowId>,
    /// How many differences were added since they were last folded.
    unfolded_count: usize,
    /// The time of the horizon at which they were.
    folded_through: Timestamp,
}

/// Iterates over the words of `text`. A UUID is one word.
pub(super) fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '-' && it != '_')
        .filter(|word| !word.is_empty())
}

fn list_terms(text: &str) -> impl Iterator<Item = Term> {
    split_words(text).map(|word| FixedState::default().hash_one(word))
}

/// Whether a request can look up a row by a word in `column`.
fn is_lookup_column(column: &ColumnSchema) -> bool {
    !["time", "date", "bool", "json"].iter().any(|prefix| column.type_name.starts_with(prefix))
}

impl TableRows {
    fn add_row(&mut self, id: RowId, change: &RowChange) {
        if !self.ids.insert(id) {
            return;
        }
        self.order.push_back(id);
        let values = change.table.columns.iter().zip(get_row_values(change));
        for (column, value) in values.filter_map(|it| Some((it.0, it.1.as_deref()?))) {
            if column.is_key || column.is_foreign_key {
                list_terms(value).for_each(|term| self.by_term.entry(term).or_default().push(id));
            } else if is_lookup_column(column) {
                for term in list_terms(value).take(MAX_VALUE_TERM_COUNT) {
                    let ids = self.by_value.entry(term).or_default();
                    ids.extend((ids.len() <= MAX_VALUE_ROW_COUNT).then_some(id));
                }
            }
        }
    }

    fn retain_rows(&mut self, is_retained: impl Fn(RowId) -> bool) {
        self.order.retain(|&id| is_retained(id));
        if self.order.len() < self.ids.len() {
            self.ids.retain(|&id| is_retained(id));
            for index in [&mut self.by_term, &mut self.by_value] {
                index.retain(|_, ids| {
                    ids.retain(|&id| is_retained(id));
                    !ids.is_empty()
                });
            }
        }
    }
}

impl SharedRows {
    /// Whether it has the shared differences of every session, wherever that was executed.
    pub fn has_all_sessions(&self) -> bool {
        self.has_imported_log && !self.is_incomplete
    }

    /// Adds the row `id` to `patches`, for a session with `log_end`. Returns whether the candidate has a version of it.
    pub fn copy_row(
        &self,
        patches: &mut [Patch; 2],
        id: RowId,
        log_end: Option<Timestamp>,
    ) -> bool {
        for (side, patch) in patches.iter_mut().enumerate() {
            let unlogged = &self.unlogged_patches[side];
            let has_update = log_end == self.log_end && unlogged.has_row(id);
            patch.copy_row(if has_update { unlogged } else { &self.patches[side] }, id);
        }
        patches[Side::Candidate as usize].has_row(id)
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn is_conflict(&self, id: RowId) -> bool {
        self.conflicts.contains(&id)
    }

    /// Adds a difference of the candidate from another engine.
    pub fn import_difference(
        &mut self,
        position: Position,
        difference: &RowDifference,
        backfill: Backfill,
    ) {
        let (change, patch) = (get_change(difference), &self.patches[Side::Candidate as usize]);
        let id = identify_row(change);
        if matches!(difference, RowDifference::Extra(_)) && generates_key(change) {
            self.conflicts.extend(patch.has_row(id).then_some(id));
        }
        if self.is_conflict(id) || !is_expressible(difference) {
            self.is_incomplete = true;
        } else if self.patches[Side::Candidate as usize]
            .add_logged_difference(position, difference, backfill)
        {
            self.index_row(change);
        }
    }

    /// Replaces the candidate's differences of the row of `change` with their fold `base`.
    pub fn import_base(&mut self, change: &RowChange, base: RowPatch) {
        self.patches[Side::Candidate as usize].set_row(identify_row(change), base);
    }

    pub fn has_table(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    /// Whether `Selection::Related` can omit rows of `table`.
    pub fn is_large_table(&self, table: TableId) -> bool {
        self.tables.get(&table).is_some_and(|rows| rows.order.len() > SMALL_TABLE_ROW_COUNT)
    }

    /// Adds a result of `split_difference`. Returns false if it leaves equal rows equal.
    pub fn add_difference(
        &mut self,
        side: Side,
        position: Position,
        difference: &RowDifference,
    ) -> bool {
        let is_added = self.patches[side as usize].add_difference(position, difference);
        if is_added {
            self.index_row(get_change(difference));
        }
        is_added
    }

    /// Like [`Self::add_difference`], for a write of `side` that production's rows of `log_end` lack.
    pub fn add_unlogged_write(
        &mut self,
        side: Side,
        (position, log_end): (Position, Option<Timestamp>),
        difference: &RowDifference,
    ) {
        if log_end > self.log_end {
            (self.unlogged_patches, self.log_end) = (Default::default(), log_end);
        }
        let (patch, id) =
            (&mut self.unlogged_patches[side as usize], identify_row(get_change(difference)));
        if log_end == self.log_end && is_expressible(difference) {
            if !patch.has_row(id) {
                patch.copy_row(&self.patches[side as usize], id);
            }
            patch.add_difference(position, difference);
            self.index_row(get_change(difference));
        }
    }

    fn index_row(&mut self, change: &RowChange) {
        let table = self.tables.entry(identify_table(&change.table)).or_default();
        table.add_row(identify_row(change), change);
        self.unfolded_count += 1;
    }

    /// Folds the differences before `horizon` and evicts old rows, if enough have been added to pay for that.
    pub fn remove_obsolete(&mut self, horizon: Position) {
        let row_count = self.tables.values().map(|table| table.order.len()).sum::<usize>();
        // A fold also visits each later difference.
        if self.unfolded_count <= row_count / 4
            || horizon.time < self.folded_through + FOLD_INTERVAL
                && row_count <= MAX_TABLE_ROW_COUNT
        {
            return;
        }
        (self.unfolded_count, self.folded_through) = (0, horizon.time);
        let mut patches = Vec::from_iter(self.patches.iter_mut().chain(&mut self.unlogged_patches));
        patches.iter_mut().for_each(|patch| patch.remove_obsolete(horizon));
        for table in self.tables.values_mut() {
            if table.order.len() > MAX_TABLE_ROW_COUNT {
                self.is_incomplete = true;
                for &id in table.order.range(..table.order.len() / 2) {
                    patches.iter_mut().for_each(|patch| patch.remove_row(id));
                }
            }
            table.retain_rows(|id| patches.iter().any(|patch| patch.has_row(id)));
        }
        self.conflicts.retain(|&id| self.patches[Side::Candidate as usize].has_row(id));
    }

    /// Lists the rows of `tables` that the request of `production` probably reads.
    pub fn select_rows(
        &self,
        tables: &[TableId],
        production: &Production,
        selection: Selection,
    ) -> Vec<RowId> {
        if !tables.iter().any(|&table| self.has_table(table)) {
            return Vec::new();
        }
        let terms = [list_texts(production), list_request_texts(production)].map(|texts| {
            let mut terms = Vec::from_iter(texts.iter().flat_map(|text| list_terms(text)));
            terms.sort_unstable();
            terms.dedup();
            terms
        });
        self.select_by_terms(tables, [&terms[0], &terms[1]], selection)
    }

    /// `terms` are those of all messages, and select by key. Only `request_terms` select by value, since the
    /// numbers of a response equal those of many rows by chance.
    fn select_by_terms(
        &self,
        tables: &[TableId],
        [terms, request_terms]: [&[Term]; 2],
        selection: Selection,
    ) -> Vec<RowId> {
        let mut ids = Vec::new();
        for table in tables.iter().filter_map(|table| self.tables.get(table)) {
            let recent_count = match (selection, table.order.len()) {
                (Selection::Related, count) if count > SMALL_TABLE_ROW_COUNT => 0,
                (Selection::Recent, count) => count.min(MAX_RECENT_ROW_COUNT),
                (_, count) => count,
            };
            ids.extend(table.order.range(table.order.len() - recent_count..));
            // A term that few rows have is likelier to be a key than to equal one by chance.
            let mut related = Vec::from_iter(terms.iter().filter_map(|it| table.by_term.get(it)));
            let by_value = request_terms.iter().filter_map(|it| table.by_value.get(it));
            related.extend(by_value.filter(|ids| ids.len() <= MAX_VALUE_ROW_COUNT));
            related.sort_by_key(|ids| ids.len());
            let related =
                related.iter().flat_map(|it| &it[it.len().saturating_sub(MAX_TERM_ROW_COUNT)..]);
            ids.extend(related.take(MAX_RELATED_ROW_COUNT));
        }
        ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::fixtures::{create_change, create_table};

    #[test]
    fn a_large_table_yields_the_mentioned_rows_and_loses_its_oldest() {
        let (mut rows, tables) = (SharedRows::default(), [identify_table(&create_table())]);
        let create_insert = |id: usize| create_change("", &format!("{id} 0 new"));
        let add_rows = |rows: &mut SharedRows, ids: std::ops::Range<usize>| {
            for difference in ids.map(create_insert).map(RowDifference::Extra) {
                assert!(rows.add_difference(Side::Candidate, Position::default(), &difference));
            }
            rows.remove_obsolete(Position::default());
        };
        let terms = Vec::from_iter(list_terms("/items/7?stock=x"));
        add_rows(&mut rows, 0..SMALL_TABLE_ROW_COUNT);
        assert_eq!(
            rows.select_by_terms(&tables, [&[]; 2], Selection::Related).len(),
            SMALL_TABLE_ROW_COUNT
        );
        add_rows(&mut rows, SMALL_TABLE_ROW_COUNT..100);
        assert_eq!(
            rows.select_by_terms(&tables, [&terms; 2], Selection::Related),
            [identify_row(&create_insert(7))]
        );
        assert_eq!(rows.select_by_terms(&tables, [&[]; 2], Selection::Recent).len(), 100);
        assert!(!rows.is_incomplete);
        add_rows(&mut rows, 100..MAX_TABLE_ROW_COUNT + 1);
        assert!(
            rows.is_incomplete
                && rows.select_by_terms(&tables, [&terms; 2], Selection::Related).is_empty()
        );
    }

    #[test]
    fn a_rare_value_in_the_request_selects_its_rows() {
        let (mut rows, tables) = (SharedRows::default(), [identify_table(&create_table())]);
        let create_insert = |id: usize| create_change("", &format!("{id} 850 code{id}@shop.test"));
        for difference in (0..100).map(create_insert).map(RowDifference::Extra) {
            rows.add_difference(Side::Candidate, Position::default(), &difference);
        }
        let terms = Vec::from_iter(list_terms("/items?code=code27@shop.test&stock=850"));
        let select_rows = |terms| rows.select_by_terms(&tables, terms, Selection::Related);
        assert_eq!(select_rows([&terms, &terms]), [identify_row(&create_insert(27))]);
        assert!(select_rows([&terms, &[]]).is_empty());
    }

    #[test]
    fn an_import_does_not_replace_a_row_with_the_same_generated_key() {
        let mut table = (*create_table()).clone();
        table.columns[0].is_generated = true;
        let create_difference = |old, new| {
            RowDifference::Extra(RowChange {
                table: table.clone().into(),
                ..create_change(old, new)
            })
        };
        let (mut rows, position) = (SharedRows::default(), Position::default());
        let list_operations = |rows: &SharedRows| {
            rows.patches[Side::Candidate as usize].list_operations(&Patch::default(), position)
        };
        rows.import_difference(position, &create_difference("", "1 0 first"), Backfill::None);
        let expected = list_operations(&rows);
        assert_eq!((expected.len(), rows.is_incomplete), (1, false));
        rows.import_difference(position, &create_difference("", "1 0 second"), Backfill::None);
        rows.import_difference(
            position,
            &create_difference("1 0 second", "1 5 second"),
            Backfill::None,
        );
        assert_eq!(list_operations(&rows), expected);
        assert!(rows.is_incomplete);
    }
}

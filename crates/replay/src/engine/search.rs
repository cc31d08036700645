//! Chooses the states on which a request is executed, and the attempt that counts. It does no I/O.
//!
//! An equal response does not prove a state. Once a request's own commit is applied, an idempotent
//! service returns the stored response and skips its logic. So the control's transactions must also be
//! among those that production had yet to commit.

mod claims;
mod doubts;
mod splits;
mod support;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{RowChange, RowOperation, TableSchema, Timestamp};
use shadowtee_state::{ChangeHistory, GeneratedKey, State};

pub(super) use self::claims::{CommitClaims, has_committed_by};
use self::doubts::Doubt;
use super::patch::{TableId, identify_table};

/// The most attempts for one request.
const MAX_ATTEMPT_COUNT: usize = 32;
/// How many transactions are considered as a request's own, or as the source of a differing value.
const MAX_RANKED_COUNT: usize = 8;
/// A transaction is taken as a request's own if it has this share of the highest score.
const MIN_SCORE_RATIO: f32 = 0.5;
/// The score of a transaction with a value of the request that no other nearby one has.
const UNIQUE_VALUE_SCORE: f32 = 1.0;
/// A request rarely repeats a transaction that writes this many tables.
const MIN_UNREPEATED_TABLE_COUNT: usize = 3;
/// The origin of this many rows of a transaction is looked up.
const MAX_TRACED_ROW_COUNT: usize = 32;
/// A commit's timestamp precedes its flush and its replication, so a read can miss it for this long.
const MAX_VISIBILITY_DELAY: Duration = Duration::from_millis(250);

/// What an execution sees of production.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct View {
    pub state: State,
    /// An earlier state, and how many of the first statements see it instead.
    pub early_view: Option<(State, u32)>,
    pub time: Timestamp,
    /// The transactions whose generated keys the sequences return.
    pub key_sources: Vec<State>,
    /// The draws that return none of those keys.
    pub skipped_draws: Vec<SkippedDraw>,
}

/// A value of a sequence that no committed row has got, as for a conflicting row of an upsert.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SkippedDraw {
    pub table: TableId,
    pub column: usize,
    /// How many of the execution's draws from that sequence precede it.
    pub position: usize,
}

/// How the control's transactions relate to those that production had yet to commit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct CommitMatch {
    /// Production's counterparts, in commit order.
    pub indexes: Vec<State>,
    /// The field of each written value that is not production's.
    pub differing_fields: Vec<String>,
    /// Whether one of the request's own transactions has no counterpart.
    pub has_unmatched_write: bool,
    /// In the order of their positions in each sequence.
    pub skipped_draws: Vec<SkippedDraw>,
}

/// What the control did on one view.
#[derive(Clone, Debug, Default)]
pub(super) struct Attempt {
    pub view: View,
    /// How far the response and the calls are from production's.
    pub distance: usize,
    /// Production's and the control's value wherever they differ.
    pub changed_values: Vec<(String, String)>,
    /// A hash of the control's values in each field in which they differ.
    pub unreproduced_fields: BTreeMap<String, u64>,
    /// The fields in which the candidate differs from the control. They are omitted if that reproduces production.
    pub regressions: Vec<String>,
    pub commits: CommitMatch,
    pub reads: Reads,
}

/// What an execution has read from the databases.
#[derive(Clone, Debug, Default)]
pub(super) struct Reads {
    pub tables: Vec<Arc<TableSchema>>,
    /// The states in which the rows that it found are the same.
    pub unchanged_states: Option<RangeInclusive<State>>,
    pub statement_count: u32,
    /// What the sequences of production's keys have returned.
    pub drawn_keys: Vec<GeneratedKey>,
}

/// What is known about a request before it is executed.
pub(super) struct SearchRequest<'a> {
    /// When it was in flight.
    pub interval: Range<Timestamp>,
    pub clock_error: Duration,
    /// The first state that has the commits of its session's earlier requests.
    pub min_state: State,
    /// The transactions from `min_state` on that belong to other requests of its session.
    pub claimed_indexes: Vec<State>,
    pub has_safe_method: bool,
    pub has_succeeded: bool,
    /// The words of the request, the response and the calls.
    pub values: &'a [&'a str],
}

#[derive(Clone)]
pub(super) struct StateSearch {
    interval: Range<Timestamp>,
    /// The request saw the states before `earliest` only if commits became visible late.
    oldest: State,
    earliest: State,
    latest: State,
    claimed_indexes: Vec<State>,
    has_safe_method: bool,
    /// Whether production's response says that the request may have written.
    may_have_written: bool,
    /// The transactions in flight that share values with the request, likeliest first.
    ranking: Vec<(State, f32)>,
    /// Those that follow the first [`MAX_RANKED_COUNT`], which are in `ranking`.
    lower_ranking: Vec<(State, f32)>,
    first_view: View,
    attempts: Vec<Attempt>,
    /// Those that it pursues.
    doubts: Vec<Doubt>,
}

impl View {
    fn has_rows_of(&self, other: &Self) -> bool {
        (self.state, self.early_view) == (other.state, other.early_view)
    }
}

impl Attempt {
    fn is_read_only(&self) -> bool {
        self.commits.indexes.is_empty() && !self.commits.has_unmatched_write
    }

    /// Whether the control did what production did. What still differs in the rows just before
    /// production's commit is masked or generated.
    pub fn is_reproduced(&self) -> bool {
        let CommitMatch { indexes, differing_fields, has_unmatched_write, .. } = &self.commits;
        self.distance == 0
            && !has_unmatched_write
            && (differing_fields.is_empty() || indexes.first() == Some(&self.view.state))
    }

    /// Whether the control would do the same on `state`, because no table that it read differs there.
    fn covers_state(&self, history: &ChangeHistory, state: State) -> bool {
        let between = state.min(self.view.state)..state.max(self.view.state);
        let has_change = |table: &Arc<TableSchema>| {
            history.list_transactions_on(table, between.clone()).next().is_some()
        };
        !self.reads.tables.iter().any(has_change)
    }
}

/// Lists the transactions from `earliest` on that inserted a row which the one at `index` updates, and those that
/// updated it in between. They are likely the same request's, although they may share no value with its messages.
fn list_creations(history: &ChangeHistory, earliest: State, index: State) -> Vec<State> {
    let list_rows = |index| {
        history.get_transaction(index).into_iter().flat_map(|it| &it.changes).map(|it| &it.row)
    };
    let list_key = |row: &RowChange| {
        let values = row.table.columns.iter().zip(&row.new_values);
        Vec::from_iter(values.filter(|(column, _)| column.is_key).map(|(_, value)| value.clone()))
    };
    let updates = list_rows(index).filter(|row| row.operation == RowOperation::Update);
    let chains = updates.take(MAX_TRACED_ROW_COUNT).filter_map(|row| {
        let key = list_key(row);
        let chain = history.find_row_changes(&row.table, &key, earliest..index);
        let is_insert = |other: &RowChange| {
            other.operation == RowOperation::Insert
                && other.table == row.table
                && list_key(other) == key
        };
        list_rows(*chain.first()?).any(is_insert).then_some(chain)
    });
    chains.flatten().collect()
}

fn list_tables(history: &ChangeHistory, index: State) -> BTreeSet<TableId> {
    let changes = history.get_transaction(index).into_iter().flat_map(|it| &it.changes);
    BTreeSet::from_iter(changes.map(|change| identify_table(&change.row.table)))
}

/// Whether `entry` of `ranking` is probably a concurrent request's version of a transaction with a higher score.
fn is_concurrent_version(
    history: &ChangeHistory,
    ranking: &[(State, f32)],
    entry: (State, f32),
) -> bool {
    let mut higher = ranking.iter().filter(|other| other.1 > entry.1);
    higher.any(|other| {
        let tables = list_tables(history, other.0);
        tables.len() >= MIN_UNREPEATED_TABLE_COUNT && tables == list_tables(history, entry.0)
    })
}

impl StateSearch {
    pub fn new(history: &ChangeHistory, request: &SearchRequest) -> Self {
        let Range { start, end } = request.interval;
        let nominal = history.find_state(start);
        let nearby =
            (nominal.saturating_sub(1)..=nominal).filter_map(|it| history.get_transaction(it));
        let error = request.clock_error + nearby.map(|it| it.time_error).max().unwrap_or_default();
        let latest = history.find_state(end + error);
        let min_state = request.min_state.min(latest);
        let earliest = history.find_state(start - error).max(min_state);
        let mut ranking = match request.has_safe_method {
            true => Vec::new(),
            false => history.rank_transactions(earliest..latest, request.values, usize::MAX),
        };
        let is_unclaimed = |index: &State| !request.claimed_indexes.contains(index);
        ranking.retain(|entry| is_unclaimed(&entry.0));
        let lower_ranking = ranking.split_off(ranking.len().min(MAX_RANKED_COUNT));
        let min_score = ranking.first().map_or(0.0, |best| best.1 * MIN_SCORE_RATIO);
        let (mut key_sources, mut first_commit) = (Vec::new(), None);
        let unique_entries = lower_ranking.iter().take_while(|entry| entry.1 >= UNIQUE_VALUE_SCORE);
        for &entry in ranking.iter().chain(unique_entries).filter(|entry| entry.1 >= min_score) {
            let mut commits = list_creations(history, earliest, entry.0);
            commits.retain(is_unclaimed);
            commits.push(entry.0);
            first_commit = commits.iter().copied().chain(first_commit).min();
            // A service may cache a wrong key, which would mislead all of the session's later requests.
            if !is_concurrent_version(history, &ranking, entry) {
                key_sources.extend(commits);
            }
        }
        key_sources.sort_unstable();
        key_sources.dedup();
        let may_have_written = !request.has_safe_method && request.has_succeeded;
        let state = match first_commit {
            Some(index) => index,
            None if may_have_written => earliest,
            None => history.find_state(start + end.duration_since(start) / 2).max(earliest),
        };
        let mut search = Self {
            interval: start..end,
            oldest: history.find_state(start - error - MAX_VISIBILITY_DELAY).max(min_state),
            earliest,
            latest,
            claimed_indexes: request.claimed_indexes.clone(),
            has_safe_method: request.has_safe_method,
            may_have_written,
            ranking,
            lower_ranking,
            first_view: View::default(),
            attempts: Vec::new(),
            doubts: Vec::new(),
        };
        search.first_view = search.create_view(history, state, &key_sources);
        search
    }

    /// The likeliest view.
    pub fn first_view(&self) -> &View {
        &self.first_view
    }

    pub fn attempt_count(&self) -> usize {
        self.attempts.len()
    }

    fn create_view(&self, history: &ChangeHistory, state: State, key_sources: &[State]) -> View {
        let state = history.find_parts(state).start;
        // The clock is never behind a row that the request sees.
        let newest = state.checked_sub(1).and_then(|index| history.get_transaction(index));
        let time = newest.map_or(self.interval.start, |transaction| transaction.timestamp);
        View {
            state,
            early_view: None,
            time: time.clamp(self.interval.start, self.interval.end),
            key_sources: key_sources.iter().copied().filter(|&index| index >= state).collect(),
            skipped_draws: Vec::new(),
        }
    }

    /// Returns the view just before `commits`, or the latest one, with their keys.
    fn create_view_before(&self, history: &ChangeHistory, commits: &CommitMatch) -> View {
        let state = commits.indexes.first().map_or(self.latest, |&index| index.min(self.latest));
        let view = self.create_view(history, state, &commits.indexes);
        View { skipped_draws: commits.skipped_draws.clone(), ..view }
    }

    /// Returns whether `attempt` is the best so far.
    pub fn add_attempt(&mut self, attempt: Attempt) -> bool {
        let rank = self.rank_attempt(&attempt);
        let is_best = self.attempts.iter().all(|other| rank < self.rank_attempt(other));
        self.attempts.push(attempt);
        is_best
    }

    /// A lesser rank is better. A transaction that is only similar to the control's, and shares no value
    /// with the request, is probably another's.
    fn rank_attempt(&self, attempt: &Attempt) -> (usize, u8, bool, Reverse<usize>, usize, usize) {
        let CommitMatch { indexes, differing_fields, has_unmatched_write, .. } = &attempt.commits;
        let is_ranked = self.ranking.iter().any(|entry| indexes.contains(&entry.0));
        let class = match () {
            () if *has_unmatched_write => 3,
            () if indexes.is_empty() => 1,
            () if differing_fields.is_empty() || is_ranked => 0,
            () => 2,
        };
        // Of two states that reproduce production, the later one has some of the request's commits.
        let commit_count = if attempt.is_reproduced() { indexes.len() } else { 0 };
        (
            attempt.distance,
            class,
            !attempt.is_reproduced(),
            Reverse(commit_count),
            differing_fields.len(),
            // An equal transaction after the response is likelier a later request's.
            indexes.iter().filter(|&&index| index >= self.latest).count(),
        )
    }

    fn get_best(&self) -> &Attempt {
        let best = self.attempts.iter().min_by_key(|attempt| self.rank_attempt(attempt));
        best.expect("the first view has been attempted")
    }

    /// Whether the best attempt reproduces production's response, calls and transactions.
    pub fn is_reproduced(&self) -> bool {
        self.get_best().is_reproduced()
    }

    /// Whether the best attempt took production's path through the service's writes.
    pub fn are_writes_verified(&self, history: &ChangeHistory) -> bool {
        let best = self.get_best();
        !best.commits.has_unmatched_write && self.find_writing_view(history, best).is_none()
    }

    /// Returns the next view to attempt, or `None` if none can be better than the best so far.
    pub fn propose_view(&self, history: &ChangeHistory) -> Option<View> {
        let best = self.get_best();
        if self.attempts.len() >= MAX_ATTEMPT_COUNT {
            return None;
        }
        if !best.is_reproduced() {
            return self.find_untested_view(history, |_| true);
        }
        self.find_writing_view(history, best)
            .or_else(|| self.has_doubted_field(best).then(|| self.find_other_state(history))?)
    }

    /// Returns the likeliest untested view that has other rows than the best attempt's.
    fn find_other_state(&self, history: &ChangeHistory) -> Option<View> {
        let best = self.get_best();
        self.find_untested_view(history, |view| !view.has_rows_of(&best.view))
    }

    /// Returns the likeliest view that `is_eligible` accepts, and on which the control may differ from every attempt.
    fn find_untested_view(
        &self,
        history: &ChangeHistory,
        is_eligible: impl Fn(&View) -> bool,
    ) -> Option<View> {
        let (best, last) = (self.get_best(), self.attempts.last()?);
        let own_commits = [&best.commits, &last.commits]
            .into_iter()
            .filter(|commits| commits.indexes.first().is_some_and(|&index| index <= self.latest))
            .map(|commits| self.create_view_before(history, commits));
        let create_view = |state| View {
            skipped_draws: best.view.skipped_draws.clone(),
            ..self.create_view(history, state, &best.view.key_sources)
        };
        // A value from a worse attempt may lead ever further into the past of a busy row.
        let list_sources =
            |attempt| self.find_value_sources(history, attempt).into_iter().map(create_view);
        let sources = [best, last]
            .into_iter()
            .filter(|it| it.distance <= best.distance)
            .flat_map(list_sources);
        let at_time = |time| View { time, ..best.view.clone() };
        // A request that finds some of its own commits applied takes another path.
        let before_own_commits = best.commits.has_unmatched_write.then_some(self.earliest);
        // On a busy table, most commits change no row that an attempt has found. Their states come last, since they
        // can differ only in further rows.
        let has_other_rows = |state: &State| {
            let attempts = self.attempts.iter().filter(|it| it.view.early_view.is_none());
            let mut ranges = attempts.filter_map(|it| it.reads.unchanged_states.as_ref());
            !ranges.any(|range| range.contains(state))
        };
        let list_nearby_states =
            || std::iter::once_with(|| self.list_nearby_states(history, best)).flatten();
        let mut views = (before_own_commits.into_iter().map(create_view))
            .chain(own_commits)
            .chain(self.list_combined_views())
            .chain(sources)
            .chain(self.list_likely_states(best).map(create_view))
            .chain([self.interval.end, self.interval.start].map(at_time))
            .chain(list_nearby_states().filter(has_other_rows).map(create_view))
            .chain(self.list_split_views(history, best))
            .chain([last].into_iter().flat_map(list_sources))
            .chain(list_nearby_states().map(create_view));
        views.find(|view| is_eligible(view) && !self.is_covered(history, view))
    }

    /// If `best` wrote less than production may have, returns a likely view that is untested.
    fn find_writing_view(&self, history: &ChangeHistory, best: &Attempt) -> Option<View> {
        if !best.is_read_only() || !self.may_have_written {
            return self.find_view_before_own_commits(history, best);
        }
        let states = self.list_likely_states(best);
        let mut views =
            states.map(|state| self.create_view(history, state, &best.view.key_sources));
        views.find(|view| !self.attempts.iter().any(|it| it.covers_state(history, view.state)))
    }

    fn is_covered(&self, history: &ChangeHistory, view: &View) -> bool {
        self.attempts.iter().any(|attempt| {
            let View { state, early_view, time, key_sources, skipped_draws } = &attempt.view;
            let is_at_own_commit = view.key_sources.first() == Some(&view.state);
            (early_view, key_sources, skipped_draws)
                == (&view.early_view, &view.key_sources, &view.skipped_draws)
                && match *state == view.state {
                    true => *time == view.time,
                    false => !is_at_own_commit && attempt.covers_state(history, view.state),
                }
        })
    }

    /// Lists the states before the ranked transactions, the nearest in which a row of `attempt` differs,
    /// and those at both ends of the request.
    fn list_likely_states(&self, attempt: &Attempt) -> impl Iterator<Item = State> {
        let unchanged = attempt.reads.unchanged_states.clone().map(RangeInclusive::into_inner);
        let neighbors = unchanged.map(|(first, last)| [last.checked_add(1), first.checked_sub(1)]);
        (self.ranking.iter().map(|entry| entry.0))
            .chain(neighbors.into_iter().flatten().flatten())
            .chain([self.earliest, self.latest])
            .filter(|state| (self.earliest..=self.latest).contains(state))
    }

    /// Lists each state in which a table of `attempt` differs from the next nearer state.
    fn list_nearby_states(
        &self,
        history: &ChangeHistory,
        attempt: &Attempt,
    ) -> impl Iterator<Item = State> {
        let (origin, tables) = (attempt.view.state, attempt.reads.tables.iter());
        let middle = origin.clamp(self.oldest.min(self.latest), self.latest);
        let indexes = tables.flat_map(|table| {
            let earlier = history.list_transactions_on(table, self.oldest..middle).rev();
            let later = history.list_transactions_on(table, middle..self.latest);
            earlier.take(MAX_ATTEMPT_COUNT).chain(later.take(MAX_ATTEMPT_COUNT))
        });
        let mut states = Vec::from_iter(indexes.map(|index| index + usize::from(index >= origin)));
        states.sort_unstable_by_key(|&state| (state < self.earliest, state.abs_diff(origin)));
        states.into_iter()
    }

    /// Returns the state after the updates that wrote production's values, and the state before those that
    /// wrote the control's. That can precede the request, if production read a cache or a replica.
    fn find_value_sources(&self, history: &ChangeHistory, attempt: &Attempt) -> Vec<State> {
        let state = attempt.view.state;
        let writes_value = |index: State, value: &String| {
            let changes = history.get_transaction(index).into_iter().flat_map(|it| &it.changes);
            let mut values =
                changes.flat_map(|it| it.row.old_values.iter().zip(&it.row.new_values));
            values.any(|(old, new)| new.as_ref() == Some(value) && old != new)
        };
        let list_updates = |indexes: Range<State>, value: &String| {
            let ranking = history.rank_transactions(indexes, &[value], usize::MAX);
            Vec::from_iter(ranking.into_iter().map(|it| it.0).filter(|&it| writes_value(it, value)))
        };
        // Other rows may have got the same values, so the changes of the rows that were read come first.
        let unchanged = attempt.reads.unchanged_states.clone().unwrap_or(state..=state);
        let (first_unchanged, last_unchanged) = unchanged.into_inner();
        let values = || attempt.changed_values.iter().take(MAX_RANKED_COUNT);
        let later = values().filter_map(|(expected, _)| {
            let next =
                Some(last_unchanged).filter(|&it| it < self.latest && writes_value(it, expected));
            next.or_else(|| list_updates(state..self.latest, expected).into_iter().min())
        });
        let is_read = attempt.is_read_only() && !self.may_have_written;
        let first = if is_read { history.first_state() } else { self.oldest };
        let indexes = first..first_unchanged.min(state);
        let earlier = values().filter_map(|(_, actual)| {
            let find_last = |indexes| list_updates(indexes, actual).into_iter().max();
            let previous = indexes.clone().next_back().filter(|&it| writes_value(it, actual));
            // The control may have taken the value from a cache.
            previous.or_else(|| find_last(indexes.clone())).or_else(|| find_last(first..state))
        });
        later.max().map(|index| index + 1).into_iter().chain(earlier.min()).collect()
    }
}

//! The candidate's differences from production's rows.
//!
//! They are committed with the verdict of their request, so a partition's next owner can restore them,
//! and other partitions can read the shared ones.

mod attachment;
pub(super) mod delays;
mod fetch;
mod logged_times;
pub(super) mod references;
mod shared_read;

use std::cell::LazyCell;
use std::iter::repeat;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{RowChange, RowOperation, TableSchema, Timestamp};
use shadowtee_diff::{Comparator, EffectSelection, RowDifference};
use shadowtee_state::{ChangeHistory, State};
use shadowtee_verdict::Side;

pub(crate) use self::attachment::Attachment;
pub(super) use self::attachment::SessionFlags;
pub(super) use self::fetch::precedes_differences;
use self::logged_times::LoggedRows;
use self::references::RowReference;
pub(crate) use self::shared_read::SharedRead;
use super::commits::Counterparts;
use super::own_identifiers::Writes;
use super::pair::Execution;
use super::patch::{
    Backfill, Position, RowPatch, get_change, list_counter_columns, split_difference,
};

/// More late transactions of one request take effect together.
const MAX_LATE_PART_COUNT: usize = 16;

/// When a difference took effect, in terms that do not depend on a generation.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Date {
    /// With production's transaction that has this timestamp.
    Commit(Timestamp),
    /// With the response at `response`, on production's state of the time `state`.
    Request { state: Timestamp, response: Timestamp },
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DatedDifference {
    pub date: Date,
    /// It concerns one row.
    pub difference: RowDifference,
    /// Whether other sessions see it.
    pub is_shared: bool,
    /// False if production's row has a generated key that is not known.
    pub is_keyed: bool,
    /// Identifies a shared difference to the partition that has made it.
    pub origin: u64,
    /// The fold that it continues, in place of the row's earlier differences: the shared row for a row's first private
    /// difference, and those that a checkpoint has compacted.
    pub base: Option<RowPatch>,
    /// The values in `difference` that another engine must look up.
    pub references: Vec<RowReference>,
    /// The columns whose write is an increment. `None` stands for all integer columns.
    pub counter_columns: Option<Vec<String>>,
    /// Each engine sets this for its generation.
    #[serde(skip)]
    pub backfill: Backfill,
    /// The first difference in `base`, if that precedes the engine's generation, until it is resolved.
    #[serde(skip)]
    pub first_difference: Option<Box<RowDifference>>,
}

impl DatedDifference {
    pub fn new(date: Date, difference: RowDifference, is_shared: bool) -> Self {
        Self {
            counter_columns: Some(list_counter_columns(&difference)),
            date,
            difference,
            is_shared,
            is_keyed: true,
            origin: 0,
            base: None,
            references: Vec::new(),
            backfill: Backfill::None,
            first_difference: None,
        }
    }
}

impl Date {
    /// Dates a write without a counterpart in production, of a request that was in flight during `interval` and ran on
    /// `state`. The latest time of that state orders it after its session's writes that the change log lacked.
    pub fn for_state(history: &ChangeHistory, state: State, interval: Range<Timestamp>) -> Self {
        let last = state.checked_sub(1).and_then(|index| history.get_transaction(index));
        let last = last.filter(|_| history.find_state(interval.start) != state);
        Self::Request {
            state: last.map_or(interval.start, |it| it.timestamp),
            response: interval.end,
        }
    }

    /// Dates a write of a request that was in flight during `interval`, if the change log lacks it after `log_end`.
    pub fn for_unlogged_write(log_end: Timestamp, interval: Range<Timestamp>) -> Self {
        let response = interval.end.max(log_end + Duration::from_nanos(1));
        Self::Request { state: interval.start.max(log_end), response }
    }

    /// Returns the time from which requests see the difference.
    pub fn get_time(self) -> Timestamp {
        let (Self::Commit(time) | Self::Request { response: time, .. }) = self;
        time
    }

    /// Orders the dates as production's commits are ordered, whatever the errors of the clocks.
    pub fn get_commit_order(self) -> (Timestamp, Timestamp) {
        match self {
            Self::Commit(timestamp) => (timestamp, Timestamp::default()),
            Self::Request { state, response } => (state, response),
        }
    }
}

/// Returns the first position at which a write of the request that ended at `response` on `state` is visible. That
/// request itself does not see it when it is executed again.
pub(super) fn get_position_after(state: State, response: Timestamp) -> Position {
    Position { state, time: response + Duration::from_nanos(1) }
}

/// Sorts logged `differences` into commit order, and gives each its position in `history`.
pub(super) fn place_differences(
    history: &ChangeHistory,
    mut differences: Vec<DatedDifference>,
) -> impl Iterator<Item = (Position, DatedDifference)> {
    differences.sort_by_key(|dated| dated.date.get_commit_order());
    let mut previous = Position::default();
    differences.into_iter().map(move |dated| {
        let state = history.find_state(dated.date.get_commit_order().0);
        let position = match dated.date {
            Date::Commit(_) if state > history.first_state() => {
                Position { state, ..Position::default() }
            }
            // All dates before the history have its first state, so only the time orders them.
            Date::Commit(time) => Position { state, time },
            Date::Request { response, .. } => get_position_after(state, response),
        };
        previous = previous.max(position);
        (previous, dated)
    })
}

/// Splits the `effects` of `execution` into those before the response's first timer, and each later transaction.
fn split_effects(execution: &Execution, effects: &EffectSelection) -> Vec<EffectSelection> {
    let [candidate, control] = [Side::Candidate, Side::Control].map(|side| {
        let all = execution.round.get_observation(side).effects.iter().enumerate();
        let transactions =
            all.filter(|it| effects.contains(side, it.0) && !it.1.as_rows().is_empty());
        transactions
            .map(|it| it.0)
            .partition::<Vec<_>, _>(|&index| execution.is_late_effect(side, index))
    });
    let (late, prompt) = ([candidate.0, control.0], [candidate.1, control.1]);
    let mut parts = vec![prompt];
    match late[0].len() == late[1].len() && late[0].len() <= MAX_LATE_PART_COUNT {
        true => parts.extend(late[0].iter().zip(&late[1]).map(|it| [vec![*it.0], vec![*it.1]])),
        false => parts.push(late),
    }
    parts.into_iter().map(EffectSelection::Indexes).collect()
}

/// Returns the differences of each part of `effects` that later requests can see without the further ones.
fn compare_parts(
    comparator: &Comparator,
    (execution, effects): (&Execution, &EffectSelection),
    keys: &[(String, String)],
) -> Vec<(EffectSelection, Vec<RowDifference>)> {
    let compare = |part| {
        let differences = comparator.list_row_differences(&execution.round, &part, keys);
        (part, differences)
    };
    let whole = vec![compare(effects.clone())];
    let parts = if whole[0].1.is_empty() { Vec::new() } else { split_effects(execution, effects) };
    if parts.len() < 2 {
        return whole;
    }
    let parts = Vec::from_iter(parts.into_iter().map(compare));
    // A write that the candidate makes in another part than the control is no difference.
    let [missing_in_parts, missing_in_whole] = [&parts, &whole].map(|parts| {
        let differences = parts.iter().flat_map(|part| &part.1);
        differences.filter(|it| matches!(it, RowDifference::Missing(_))).count()
    });
    if missing_in_parts > missing_in_whole { whole } else { parts }
}

/// Returns production's transaction with which a difference of `table` in the `effects` of `execution` takes effect.
fn find_commit(
    (execution, effects): (&Execution, &EffectSelection),
    table: &TableSchema,
    counterparts: &Counterparts,
) -> Option<State> {
    let writes_table = |pair: &&(usize, State)| {
        let mut rows = execution.round.control.effects[pair.0].as_rows().iter();
        effects.contains(Side::Control, pair.0) && rows.any(|row| row.table.name == table.name)
    };
    counterparts.pairs.iter().find(writes_table).map(|pair| pair.1).or_else(|| match effects {
        // It must not precede the differences of earlier effects.
        EffectSelection::Indexes([candidate, control])
            if candidate.iter().all(|&index| execution.is_late_effect(Side::Candidate, index))
                && control.iter().all(|&index| execution.is_late_effect(Side::Control, index)) =>
        {
            let pairs = counterparts.pairs.iter();
            pairs.filter(|it| control.last().is_none_or(|&last| it.0 <= last)).map(|it| it.1).max()
        }
        _ => counterparts.own.indexes.first().copied(),
    })
}

/// Returns what the candidate wrote differently from the control in the `effects` of `execution`, which ran on `state`.
/// Other sessions see a column that the candidate has added, and the rest only if the request `has_passed`.
/// `complete` returns what a patch needs for the differences of some of those effects.
pub(super) fn list_differences(
    comparator: &Comparator,
    history: &ChangeHistory,
    (execution, effects, state): (&Execution, &EffectSelection, State),
    counterparts: &Counterparts,
    has_passed: bool,
    complete: impl Fn(&EffectSelection, Vec<RowDifference>) -> Vec<RowDifference>,
) -> Vec<(Position, DatedDifference)> {
    let round = &execution.round;
    let (capture, mut differences) = (&round.production.capture, Vec::new());
    let response = capture.header.timestamp;
    let get_timestamp = |index| Some(history.get_transaction(index)?.timestamp);
    let writes =
        Writes { comparator, history, round, effects: &EffectSelection::All, counterparts };
    let own_write = LazyCell::new(|| writes.find_own_write());
    let logged_rows = LazyCell::new(|| LoggedRows::new(writes.list_logged_rows()));
    let mut parts = compare_parts(comparator, (execution, effects), &counterparts.keys);
    for (effects, mut difference) in parts.iter_mut().flat_map(|(effects, found)| {
        repeat(&*effects).zip(complete(effects, std::mem::take(found)))
    }) {
        // The candidate's own row may refer to another by a value that is not that row's key.
        if let RowDifference::Extra(change) = &mut difference {
            for value in change.new_values.iter_mut().flatten() {
                if let Some(values) = own_write.list_random_values().find(|it| it[2] == value) {
                    *value = values[0].into();
                }
            }
        }
        if let RowDifference::Columns { control, candidate, indexes } = &mut difference {
            let is_time = |value: &str| comparator.is_time(round, value);
            logged_rows.copy_times((control, candidate), indexes, is_time);
        }
        let index = find_commit((execution, effects), &get_change(&difference).table, counterparts);
        let (position, date) = match index.zip(index.and_then(get_timestamp)) {
            Some((index, timestamp)) => {
                (Position { state: index + 1, ..Position::default() }, Date::Commit(timestamp))
            }
            None => {
                let date = Date::for_state(history, state, response - capture.latency..response);
                (get_position_after(state, response), date)
            }
        };
        for difference in split_difference(difference) {
            let is_shared = has_passed
                || matches!(&difference, RowDifference::Columns { indexes, .. }
                    if indexes.iter().all(|pair| pair.0.is_none()));
            let is_keyed = index.is_some()
                || matches!(difference, RowDifference::Extra(_))
                || !generates_key(get_change(&difference));
            let dated =
                DatedDifference { is_keyed, ..DatedDifference::new(date, difference, is_shared) };
            differences.push((position, dated));
        }
    }
    differences
}

pub(super) fn generates_key(change: &RowChange) -> bool {
    change.operation == RowOperation::Insert
        && change.table.columns.iter().any(|column| column.is_key && column.is_generated)
}

/// Whether a patch can express the change in `difference`.
pub(super) fn is_expressible(difference: &RowDifference) -> bool {
    !matches!(get_change(difference).operation, RowOperation::Truncate | RowOperation::Omitted)
}

//! Finds what a write that only the candidate delays does to its session's next writes.
//!
//! Each request is executed after the late work of the earlier ones. A delayed write can overwrite a later one, but
//! it can also add to it, be guarded, or be cancelled. So if a request writes a row or a Redis key with such a write
//! pending, the session's requests since then are executed as one sequence, with production's gaps between them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{RowChange, RowOperation, Timestamp};
use shadowtee_diff::{Effect, EffectSelection, Round, RowDifference};
use shadowtee_verdict::Side;

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::SessionMemory;
use crate::engine::differences::delays::DelayedWrite;
use crate::engine::differences::{Date, DatedDifference, get_position_after};
use crate::engine::executor::Executor;
use crate::engine::keys::{KeyActivity, KeyView, StoreKey, list_delayed_keys};
use crate::engine::pair::{Execution, PairInput};
use crate::engine::patch::{Position, RowId, get_change, has_key, identify_row, split_update};
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::timeline::Timeline;
use crate::engine::window::WindowPlan;
use crate::instance::OpenRequest;
use crate::profile::attribute_to;
use crate::subject::Subject;

/// A longer sequence is not executed, since each of its writes would repeat all earlier ones.
const MAX_SEQUENCE_LENGTH: usize = 32;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Target {
    Row(RowId),
    Key(StoreKey),
}

/// A request with writes that only the candidate has delayed.
pub(in crate::engine) struct DelayedRequest {
    end: Timestamp,
    view: View,
    keys: KeyView,
    /// Each with the time of its write.
    targets: Vec<(Target, Timestamp)>,
}

/// A change of the candidate's row that follows the request's own, and its time.
pub(super) type Overwrite = (Timestamp, RowChange);

/// What one side has done in a sequence.
struct SequenceResult {
    statuses: Vec<Option<u16>>,
    effects: Vec<Effect>,
    keys: KeyActivity,
    duration: Duration,
}

/// Returns the last change of each row that has a key.
fn index_last_changes(effects: &[Effect]) -> HashMap<RowId, &RowChange> {
    let rows = effects.iter().flat_map(Effect::as_rows).filter(|row| has_key(&row.table));
    let rows =
        rows.filter(|row| !matches!(row.operation, RowOperation::Truncate | RowOperation::Omitted));
    rows.map(|row| (identify_row(row), row)).collect()
}

/// Returns the change from the candidate's row after the `expected` changes to that after the `actual` ones. Both are
/// indexed by side. A column counts only if `is_different` accepts its name, and the control has left the same in it.
fn compare_last_changes(
    expected: [&RowChange; 2],
    actual: [&RowChange; 2],
    is_different: impl Fn(&str) -> bool,
) -> Option<RowChange> {
    let ([old, control], [new, other_control]) = (expected, actual);
    let is_deleted = |change: &RowChange| change.operation == RowOperation::Delete;
    if is_deleted(control) != is_deleted(other_control) {
        return None;
    }
    let mut change = RowChange {
        operation: RowOperation::Update,
        old_values: old.new_values.clone(),
        ..new.clone()
    };
    if is_deleted(old) != is_deleted(new) {
        let [delete, insert] = split_update(change);
        return Some(if is_deleted(new) { delete } else { insert });
    }
    let values = change.new_values.iter_mut().zip(&change.old_values);
    for (column, (value, old_value)) in new.table.columns.iter().zip(values) {
        let index = control.table.columns.iter().position(|it| it.name == column.name);
        if !is_different(&column.name)
            || index.is_none_or(|it| control.new_values.get(it) != other_control.new_values.get(it))
        {
            value.clone_from(old_value);
        }
    }
    (change.old_values != change.new_values).then_some(change)
}

/// Whether the sides differ in the column `name` of the row in `difference`.
fn has_different_column(difference: &RowDifference, name: &str) -> bool {
    let change = get_change(difference);
    change.table.columns.iter().position(|it| it.name == name).is_some_and(|index| match difference
    {
        RowDifference::Columns { indexes, .. } => indexes.iter().any(|pair| pair.1 == index),
        _ => change.old_values.get(index) != change.new_values.get(index),
    })
}

impl Executor {
    /// Sends the requests of `inputs` on the stores of the first one. Returns `None` if a branch lacks those rows.
    async fn execute_sequence(
        &self,
        inputs: &[PairInput<'_>],
    ) -> Result<Option<SequenceResult>, ReplayError> {
        let (instance, settings) = (&self.instance, &self.context.run.spec.replay);
        let (side, first) = (instance.side as usize, &inputs[0]);
        let mut has_state =
            self.prepare_stores(first.branches[side].clone(), first.time).await?.is_none();
        self.keys.load_view(instance, first.keys).await?;
        let (mut time, mut statuses, mut effects) = (first.time, Vec::new(), Vec::new());
        for (index, PairInput { subject, prepared, identifiers, .. }) in inputs.iter().enumerate() {
            let (capture, calls) = (&subject.production.capture, subject.production.calls.clone());
            let (id, identifiers) = (capture.header.id, RefCell::new(identifiers.messages.clone()));
            instance.recorder.open_request(
                id,
                OpenRequest::new(capture, calls, identifiers.into()),
                true,
            );
            let mut timeline = Timeline::start(self, id, time);
            let timeout = timeline.run_until_timeout(settings.request_timeout);
            let observation = instance.send_request_until(&prepared.sides[side].1, timeout).await?;
            statuses.push(observation.outcome.response().map(|response| response.status));
            instance.recorder.record_response(id);
            let length = inputs.get(index + 1).map_or(settings.call_window, |next| {
                next.subject.get_start().duration_since(subject.get_end())
            });
            timeline.run_window(WindowPlan::create_exact(length), settings.call_window).await?;
            time = time + timeline.elapsed;
            has_state &=
                timeline.report.view_error.is_none() && timeline.report.unsupported.is_none();
            effects.extend(timeline.effects);
        }
        for input in inputs {
            instance.recorder.close_request(input.subject.production.capture.header.id);
        }
        self.take_unowned_effects();
        let (keys, duration) =
            (self.keys.take_activity(instance)?, time.duration_since(first.time));
        // A request that has not ended may keep its thread and its locks.
        if instance.take_crash().is_some() || statuses.contains(&None) || !has_state {
            instance.restart();
            return Ok(None);
        }
        Ok(Some(SequenceResult { statuses, effects, keys, duration }))
    }
}

impl RequestReplay<'_> {
    /// Lets `session` remember the Redis writes that only the candidate has delayed in `outcome`, and those `writes` of rows.
    pub(super) fn record_delayed_request(
        &self,
        session: &mut SessionMemory,
        outcome: &Outcome,
        writes: &[DelayedWrite],
    ) {
        let end = self.subject.get_end();
        let keys = list_delayed_keys(&outcome.execution.keys);
        let keys = keys.map(|(key, delay)| (Target::Key(key), end + delay));
        let rows = writes.iter().map(|write| (Target::Row(write.row_id), write.interval.end));
        let (targets, requests) = (Vec::from_iter(rows.chain(keys)), &mut session.delayed_requests);
        requests.retain(|request| request.targets.iter().any(|target| target.1 > end));
        if !targets.is_empty() {
            let (view, keys) = (outcome.view.clone(), self.keys.clone());
            requests.push(Rc::new(DelayedRequest { end, view, keys, targets }));
        }
    }

    /// Returns the session's first request with a pending write of what `execution` writes, and the time of the last
    /// pending write of each such target.
    fn find_pending_writes(
        &self,
        execution: &Execution,
    ) -> Option<(Rc<DelayedRequest>, HashMap<Target, Timestamp>)> {
        let (session, start) = (self.session.borrow(), self.subject.get_start());
        session.delayed_requests.first()?;
        // A statement takes no virtual time, so only a write after the response is certain to follow the request's.
        let end = self.subject.get_end();
        let rows = execution.round.candidate.list_rows().map(|row| Target::Row(identify_row(row)));
        let keys = execution.keys[Side::Candidate as usize].list_changes();
        let written = HashSet::from_iter(rows.chain(keys.map(|it| Target::Key(it.0))));
        let (mut first, mut times) = (None, HashMap::default());
        for request in session.delayed_requests.iter().filter(|it| it.end <= start) {
            for (target, time) in
                request.targets.iter().filter(|it| it.1 > end && written.contains(&it.0))
            {
                first.get_or_insert_with(|| request.clone());
                times
                    .entry(target.clone())
                    .and_modify(|it: &mut Timestamp| *it = (*it).max(*time))
                    .or_insert(*time);
            }
        }
        Some((first?, times))
    }

    /// Executes the session's requests from `first` through this one. Returns the result of each side, unless the control
    /// lacks production's statuses, or the candidate needs still earlier requests.
    async fn execute_since(
        &self,
        first: &DelayedRequest,
        view: &View,
    ) -> Result<Option<[SequenceResult; 2]>, ReplayError> {
        let (engine, mut subjects, mut replays) = (self.engine, Vec::new(), Vec::new());
        let mut requests = engine.fetch_earlier_requests(self.subject).await?;
        requests.retain(|request| request.timestamp() >= first.end);
        if !(1..MAX_SEQUENCE_LENGTH).contains(&requests.len()) {
            return Ok(None);
        }
        for request in &requests {
            subjects
                .extend(Subject::load(&engine.context, &engine.context.get_log(), request).await?);
        }
        for subject in &subjects {
            let replay = Box::pin(RequestReplay::prepare(engine, subject, self.session)).await?;
            replays.extend(replay.map(|it| RequestReplay { key_writer: None, ..it }));
        }
        if replays.len() < requests.len() {
            return Ok(None);
        }
        replays[0].keys = first.keys.clone();
        let inputs = replays.iter().map(|replay| replay.build_input(&first.view, 0));
        let inputs = Vec::from_iter(inputs.chain([self.build_input(view, 0)]));
        let lease = engine
            .pool
            .lease_spare_pair(&engine.production, AllowedHistory::Any, self.subject)
            .await?;
        let [candidate, control] =
            lease.pair.executors.each_ref().map(|it| Box::pin(it.execute_sequence(&inputs)));
        let (candidate, control) = futures::try_join!(candidate, control)?;
        let outcomes = inputs.iter().map(|it| &it.subject.production.capture.exchange.outcome);
        let statuses = Vec::from_iter(outcomes.map(|it| it.response().map(|it| it.status)));
        let sides = candidate.zip(control).map(<[_; 2]>::from);
        Ok(sides.filter(|it| it[0].statuses[0] == statuses[0] && it[1].statuses == statuses))
    }

    /// Adds to `best` what the session's pending writes make of the rows and keys that it writes.
    pub(super) async fn apply_overwrites(&self, best: &mut Outcome) -> Result<(), ReplayError> {
        let Some((first, times)) = self.find_pending_writes(&best.execution) else { return Ok(()) };
        let execute = attribute_to("overwrites", self.execute_since(&first, &best.view));
        let Some([candidate, control]) = Box::pin(execute).await? else { return Ok(()) };
        let Execution { round, keys, write_details, .. } = &mut best.execution;
        let mut sequence = Round {
            is_clock_exact: false,
            virtual_duration: round
                .virtual_duration
                .and(Some(candidate.duration.max(control.duration))),
            ..round.clone()
        };
        (sequence.candidate.effects, sequence.control.effects) =
            (candidate.effects, control.effects);
        let comparator = &self.engine.context.comparator;
        let differences = comparator.list_row_differences(&sequence, &EffectSelection::All, &[]);
        let changes = [&*round, &sequence].map(|round| {
            [&round.candidate, &round.control].map(|it| index_last_changes(&it.effects))
        });
        let find_overwrite = |id: RowId| {
            let [expected, actual] =
                changes.each_ref().map(|[left, right]| Some([*left.get(&id)?, *right.get(&id)?]));
            compare_last_changes(expected?, actual?, |name| {
                let mut own = differences.iter().filter(|it| identify_row(get_change(it)) == id);
                own.any(|difference| has_different_column(difference, name))
            })
        };
        let (actual_keys, mut overwrites) = ([candidate.keys, control.keys], Vec::new());
        for (target, time) in times {
            match target {
                Target::Row(id) => overwrites.extend(find_overwrite(id).map(|it| (time, it))),
                Target::Key(key) => {
                    let delay = time.duration_since(self.subject.get_end());
                    KeyActivity::add_overwrite(keys, &actual_keys, &key, delay);
                }
            }
        }
        write_details.overwrites = overwrites;
        Ok(())
    }

    /// Returns the overwrites of `outcome` as differences, which follow the request's own.
    pub(super) fn list_overwrites(&self, outcome: &Outcome) -> Vec<(Position, DatedDifference)> {
        let last_commit = outcome.counterparts.pairs.iter().map(|pair| pair.1).max();
        self.engine.production.read_history(|history| {
            let commit_time =
                last_commit.and_then(|it| Some(history.get_transaction(it)?.timestamp));
            let earliest_time = commit_time.unwrap_or_default().max(self.subject.get_end());
            let overwrites =
                outcome.execution.write_details.overwrites.iter().map(|(time, change)| {
                    let time = earliest_time.max(*time);
                    let date = Date::Request { state: time, response: time };
                    let dated =
                        DatedDifference::new(date, RowDifference::Extra(change.clone()), false);
                    (get_position_after(history.find_state(time), time), dated)
                });
            overwrites.collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::fixtures::create_change;

    #[test]
    fn an_overwrite_has_the_columns_that_the_sequence_changes_for_the_candidate_alone() {
        let compare_rows = |expected: [&str; 2], actual: [&str; 2]| {
            let [expected, actual] =
                [expected, actual].map(|rows| rows.map(|row| create_change("1 0 old", row)));
            compare_last_changes(expected.each_ref(), actual.each_ref(), |_| true)
        };
        let (row, other) = ("1 9 new", "1 5 paid");
        assert_eq!(compare_rows([row, row], [row, row]), None);
        assert_eq!(compare_rows([row, row], [other, row]), Some(create_change(row, other)));
        // Another session has changed the stock between the sequence's requests.
        assert_eq!(
            compare_rows([row, row], [other, "1 7 new"]),
            Some(create_change(row, "1 9 paid"))
        );
        assert_eq!(compare_rows([row, row], ["", row]), Some(create_change(row, "")));
        assert_eq!(compare_rows(["", ""], [other, ""]), Some(create_change("", other)));
        assert_eq!(compare_rows(["", ""], [other, other]), None);
    }
}

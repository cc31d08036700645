//! Hides a write from its session for as long as the candidate has delayed it.
//!
//! Production's rows have a write that the control makes before its response. If the candidate makes it after a timer,
//! its session's next request can miss it. Other sessions cannot rely on the order, so they keep production's rows.

use foldhash::HashSet;
use shadowtee_capture::{RowChange, RowOperation};
use shadowtee_diff::{Comparator, EffectSelection, RowDifference};
use shadowtee_state::{ChangeHistory, State};
use shadowtee_verdict::Side;

use super::{Date, DatedDifference, get_position_after};
use crate::engine::commits::Counterparts;
use crate::engine::pair::Execution;
use crate::engine::patch::{Position, get_change, identify_row, split_difference};

fn reverse_change(change: &RowChange) -> RowChange {
    let RowChange { table, operation, old_values, new_values } = change.clone();
    let operation = match operation {
        RowOperation::Insert => RowOperation::Delete,
        RowOperation::Delete => RowOperation::Insert,
        other => other,
    };
    RowChange { table, operation, old_values: new_values, new_values: old_values }
}

/// Returns differences that undo each such write in the `effects` of `execution` at the response, and repeat it at its time.
pub(super) fn list_delays(
    comparator: &Comparator,
    history: &ChangeHistory,
    (execution, effects): (&Execution, &EffectSelection),
    counterparts: &Counterparts,
) -> Vec<(Position, DatedDifference)> {
    let late_effects = execution.timer_effects[Side::Candidate as usize].iter();
    let late_effects = Vec::from_iter(late_effects.filter_map(|effect| {
        let (_, delay) = execution.candidate_write_delays.iter().find(|it| it.0 == effect.shape)?;
        (effect.is_late && effects.contains(Side::Candidate, effect.index))
            .then_some((effect.index, *delay))
    }));
    let Some(&last_index) = counterparts.own.indexes.last().filter(|_| !late_effects.is_empty())
    else {
        return Vec::new();
    };
    let round = &execution.round;
    let list_changes = |indexes| {
        let differences = comparator.list_row_differences(
            round,
            &EffectSelection::Indexes(indexes),
            &counterparts.keys,
        );
        let differences =
            differences.into_iter().filter(super::is_expressible).flat_map(split_difference);
        Vec::from_iter(differences.map(|it| get_change(&it).clone()))
    };
    let [prompt_rows, late_rows] =
        [0..execution.own_effect_count, execution.own_effect_count..round.control.effects.len()]
            .map(|indexes| {
                HashSet::from_iter(
                    list_changes([Vec::new(), indexes.collect()]).iter().map(identify_row),
                )
            });
    let (delayed_rows, response) =
        (&prompt_rows - &late_rows, round.production.capture.header.timestamp);
    let commit_time = history.get_transaction(last_index).map_or(response, |it| it.timestamp);
    let create_difference = |change, (state, state_time): (State, _), time| {
        let date = Date::Request { state: state_time, response: time };
        (
            get_position_after(state, time),
            DatedDifference::new(date, RowDifference::Extra(change), false),
        )
    };
    let (mut reversals, mut repetitions) = (Vec::new(), Vec::new());
    for (index, delay) in late_effects.into_iter().filter(|_| !delayed_rows.is_empty()) {
        let time = (response + delay).max(commit_time);
        for change in list_changes([vec![index], Vec::new()]) {
            if delayed_rows.contains(&identify_row(&change)) {
                reversals.push(create_difference(
                    reverse_change(&change),
                    (last_index + 1, commit_time),
                    response,
                ));
                repetitions.push(create_difference(change, (history.find_state(time), time), time));
            }
        }
    }
    reversals.into_iter().rev().chain(repetitions).collect()
}

//! Hides a write from its session for as long as the candidate has delayed it.
//!
//! Production's rows have a write that the control makes before its response. If the candidate makes it after a timer,
//! its session's next read can miss it. Other sessions cannot rely on the order, so they keep production's rows. So do
//! the session's writes, because a patch lasts for a whole execution and their own timers fire after that one.

use std::ops::Range;

use foldhash::HashSet;
use shadowtee_capture::{RowChange, RowOperation, Timestamp};
use shadowtee_diff::{Comparator, EffectSelection, RowDifference};
use shadowtee_state::PatchOperation;
use shadowtee_verdict::Side;

use crate::engine::commits::Counterparts;
use crate::engine::pair::Execution;
use crate::engine::patch::{RowId, RowPatch, get_change, identify_row, split_difference};

#[derive(Clone)]
pub(in crate::engine) struct DelayedWrite {
    /// From its request's response to its commit.
    pub interval: Range<Timestamp>,
    pub row_id: RowId,
    /// What undoes it.
    pub operations: Vec<PatchOperation>,
}

fn reverse_change(change: &RowChange) -> RowChange {
    let RowChange { table, operation, old_values, new_values } = change.clone();
    let operation = match operation {
        RowOperation::Insert => RowOperation::Delete,
        RowOperation::Delete => RowOperation::Insert,
        other => other,
    };
    RowChange { table, operation, old_values: new_values, new_values: old_values }
}

/// Lists those writes in the `effects` of `execution`, in their order.
pub(in crate::engine) fn list_delayed_writes(
    comparator: &Comparator,
    (execution, effects): (&Execution, &EffectSelection),
    counterparts: &Counterparts,
) -> Vec<DelayedWrite> {
    let late_effects = execution.timer_effects[Side::Candidate as usize].iter();
    let late_effects = Vec::from_iter(late_effects.filter_map(|effect| {
        let (_, delay) = execution.candidate_write_delays.iter().find(|it| it.0 == effect.shape)?;
        (effect.is_late && effects.contains(Side::Candidate, effect.index))
            .then_some((effect.index, *delay))
    }));
    if late_effects.is_empty() || counterparts.own.indexes.is_empty() {
        return Vec::new();
    }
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
    let mut writes = Vec::new();
    for (index, delay) in late_effects.into_iter().filter(|_| !delayed_rows.is_empty()) {
        let changes = list_changes([vec![index], Vec::new()]).into_iter();
        writes.extend(changes.filter(|it| delayed_rows.contains(&identify_row(it))).map(
            |change| {
                let reversal = RowDifference::Extra(reverse_change(&change));
                let operations = RowPatch::Equal.add_difference(&reversal).list_operations();
                DelayedWrite {
                    interval: response..response + delay,
                    row_id: identify_row(&change),
                    operations,
                }
            },
        ));
    }
    writes
}

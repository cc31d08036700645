//! The effects that follow a timer and name no request, so that a job or an earlier request may have them.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{RowChange, Timestamp};
use shadowtee_diff::{CallAnswer, Comparator, Effect, KeyMap};

use crate::routes::hash_value;
use crate::routes::list_targets;

/// A hash of what an effect does, without its values.
pub(super) type Shape = u64;

#[derive(Clone, Copy, Debug)]
pub(super) struct TimerEffect {
    /// In its side's effects.
    pub index: usize,
    pub shape: Shape,
    /// Whether the other side has an equal one.
    pub is_paired: bool,
    /// Whether it or its counterpart followed a timer after the response.
    pub is_late: bool,
}

pub(super) fn compute_shape(effect: &Effect) -> Shape {
    let hash_row = |row: &RowChange| {
        let values = row.old_values.iter().zip(&row.new_values);
        let changed = row.table.columns.iter().zip(values).filter(|(_, (old, new))| old != new);
        hash_value((&row.table.name, row.operation, Vec::from_iter(changed.map(|it| &it.0.name))))
    };
    let rows = BTreeSet::from_iter(effect.as_rows().iter().map(hash_row));
    hash_value((list_targets(effect), rows))
}

/// Lists those of `effects` from `first_index` on. The ones from `late_index` on are late.
pub(super) fn list_timer_effects(
    effects: &[Effect],
    first_index: usize,
    late_index: usize,
) -> Vec<TimerEffect> {
    let has_no_owner = |effect: &Effect| match effect {
        Effect::Call(call) => call.answer == CallAnswer::StubbedWrite,
        Effect::Refusal(_) => true,
        Effect::Transaction(_) | Effect::Write(_) => !effect.is_crash(),
    };
    let found = effects.iter().enumerate().skip(first_index).filter(|it| has_no_owner(it.1));
    found
        .map(|(index, effect)| TimerEffect {
            index,
            shape: compute_shape(effect),
            is_paired: false,
            is_late: index >= late_index,
        })
        .collect()
}

/// Sets `is_paired` in `timer_effects`, which refer to `effects`. Both are indexed by side.
pub(super) fn pair_timer_effects(
    comparator: &Comparator,
    effects: [&[Effect]; 2],
    [candidate, control]: &mut [Vec<TimerEffect>; 2],
    time: Timestamp,
) {
    let mut keys = KeyMap::default();
    for own in candidate.iter_mut().filter(|it| !it.is_paired) {
        let (shape, effect) = (own.shape, &effects[0][own.index]);
        let counterpart = control.iter_mut().find(|other| {
            let pair = [effect, &effects[1][other.index]];
            !other.is_paired
                && other.shape == shape
                && comparator.pair_effects(&mut keys, pair, time)
        });
        if let Some(other) = counterpart {
            (own.is_paired, other.is_paired) = (true, true);
            // The sides' jobs are not in phase, so one of them may have run before the response.
            let is_late = own.is_late || other.is_late;
            (own.is_late, other.is_late) = (is_late, is_late);
        }
    }
    // A job may commit the same rows in other batches.
    let shapes =
        BTreeSet::from_iter(candidate.iter().filter(|it| !it.is_paired).map(|it| it.shape));
    for shape in shapes.into_iter().map(Some).chain([None]) {
        let groups = [(&mut *candidate, effects[0]), (&mut *control, effects[1])];
        let groups = groups.map(|(timer_effects, effects)| {
            Vec::from_iter(timer_effects.iter_mut().filter(|it| {
                !it.is_paired
                    && shape.is_none_or(|shape| it.shape == shape)
                    && !effects[it.index].as_rows().is_empty()
            }))
        });
        let sides = [0, 1].map(|side| groups[side].iter().map(move |it| &effects[side][it.index]));
        if groups.iter().any(|group| group.len() > 1)
            && comparator.pair_transactions(&mut keys, sides, time)
        {
            let is_late = groups.iter().flatten().any(|it| it.is_late);
            groups
                .into_iter()
                .flatten()
                .for_each(|it| (it.is_paired, it.is_late) = (true, is_late));
        }
    }
}

/// Returns the shapes of which a side has fewer effects than the other. Both are indexed by side.
pub(super) fn list_missing_shapes(shapes: [Vec<Shape>; 2]) -> [HashSet<Shape>; 2] {
    let mut counts = HashMap::<Shape, [usize; 2]>::default();
    for (side, shapes) in shapes.into_iter().enumerate() {
        shapes.into_iter().for_each(|shape| counts.entry(shape).or_default()[side] += 1);
    }
    [0, 1].map(|side| {
        counts.iter().filter(|(_, it)| it[side] < it[1 - side]).map(|(&shape, _)| shape).collect()
    })
}

//! Compares the effects that belong to no request: those of a start, and calls after a call window.

use shadowtee_capture::Timestamp;
use shadowtee_diff::{Effect, KeyMap};
use shadowtee_verdict::Side;

use crate::context::RunContext;
use crate::routes::{get_uncompared_kind, list_targets};

/// Removes each of the sides' effects that has an equal on the other side. Returns whether any remains.
pub(super) fn remove_equal_effects(
    context: &RunContext,
    [candidate, control]: &mut [Vec<Effect>; 2],
    time: Timestamp,
) -> bool {
    let mut keys = KeyMap::default();
    candidate.retain(|effect| {
        let is_equal =
            |other: &Effect| context.comparator.pair_effects(&mut keys, [effect, other], time);
        control.iter().position(is_equal).map(|index| control.remove(index)).is_none()
    });
    remove_equal_transactions(context, &mut keys, [candidate, control], time);
    !(candidate.is_empty() && control.is_empty())
}

/// Removes all transactions of both `sides` if their net changes are equal.
pub(super) fn remove_equal_transactions(
    context: &RunContext,
    keys: &mut KeyMap,
    sides: [&mut Vec<Effect>; 2],
    time: Timestamp,
) {
    if context.comparator.pair_transactions(keys, sides.each_ref().map(|it| it.iter()), time) {
        sides.into_iter().for_each(|effects| effects.retain(|it| it.as_rows().is_empty()));
    }
}

/// Counts each of the sides' `effects` that has no equal on the other side as uncompared. Returns whether
/// there is any.
pub(super) fn compare_unowned_effects(
    context: &RunContext,
    mut effects: [Vec<Effect>; 2],
    time: Timestamp,
) -> bool {
    let has_difference = remove_equal_effects(context, &mut effects, time);
    for (&side, effects) in Side::ALL.iter().zip(&effects) {
        effects.iter().for_each(|effect| count_uncompared_effect(context, side, effect));
    }
    has_difference
}

pub(super) fn count_uncompared_effect(context: &RunContext, side: Side, effect: &Effect) {
    for target in list_targets(effect) {
        match get_uncompared_kind(effect) {
            Some(kind) => {
                context.summary.borrow_mut().add_uncompared_effect(side, kind, &target, 1)
            }
            None => context.count_refusals(side, &target, 1),
        }
    }
}

//! Compares the sides on one state of a Redis key, where the states that they have decide nothing.
//!
//! Each side keeps the random value that it has drawn, and production's is unknown. A key that both copies lack does
//! not show what a side does if it exists. See `journal/own-version.md`.

use shadowtee_diff::{Effect, OTHER_PATH_DISTANCE, StoreWrite};

use super::late_rows::Fields;
use super::own_values::DRAW_COUNT;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::keys::KeyActivity;
use crate::engine::pair::Execution;

/// A choice between two values is constant in each of this many tests once in 32,768 times.
const MAX_DRAW_TEST_COUNT: usize = 3;

pub(super) fn list_writes(effects: &[Effect]) -> impl Iterator<Item = &StoreWrite> {
    effects.iter().filter_map(Effect::as_write)
}

/// Whether `field` is `write` or one of its parts.
fn is_part_of(field: &str, write: &StoreWrite) -> bool {
    field.strip_prefix(&write.format_label()).is_some_and(|it| it.is_empty() || it.starts_with(' '))
}

impl RequestReplay<'_> {
    /// Returns an execution in which both sides have the control's draws, if that lacks differences of `best` which all
    /// follow from draws. A wrong value that the candidate has written remains, since the control's draws never give it.
    pub(super) async fn try_common_draws(
        &mut self,
        best: &Outcome,
    ) -> Result<Option<Execution>, ReplayError> {
        let (view, execution) = (&best.view, &best.execution);
        if !self.keys.has_own_key(&execution.keys) {
            return Ok(None);
        }
        self.learn_results_of_draws(best).await?;
        let Some(keys) = self.keys.share_control_states(&execution.keys) else { return Ok(None) };
        let fields = self.list_side_differences(execution);
        if fields.iter().all(|field| self.get_draw_dependence(field) == Some(false)) {
            return Ok(None);
        }
        let baseline = self.execute_on_keys(view, &keys).await?;
        let baseline_fields = self.list_side_differences(&baseline);
        let suspects = &fields - &baseline_fields;
        if suspects.is_empty() || !baseline_fields.is_subset(&fields) {
            return Ok(None);
        }
        for _ in 0..MAX_DRAW_TEST_COUNT {
            if self.find_drawn_fields(view, execution, suspects.clone(), false).await? != suspects {
                break;
            }
            // A difference that a repeated session merely lacks, as that of a delayed write, follows from no draw.
            if suspects.iter().all(|field| self.get_draw_dependence(field) == Some(true)) {
                self.keys = keys;
                return Ok(Some(baseline));
            }
        }
        Ok(None)
    }

    /// Learns which of the fields in which `best` differs from production change with the session's draws. Those are
    /// then compared between the sides alone, and exactly.
    async fn learn_results_of_draws(&self, best: &Outcome) -> Result<(), ReplayError> {
        let context = &self.engine.context;
        let measure_distance = || context.comparator.measure_distance(&best.execution.round);
        if !(1..OTHER_PATH_DISTANCE).contains(&best.distance)
            || !context.measurements.session_dependence.lock().has_random_key
        {
            return Ok(());
        }
        let _guard = self.lock_draws().await;
        let distance = measure_distance();
        if distance == 0 || !self.use_route(|route| route.draw_checks.try_acquire()) {
            return Ok(());
        }
        let fields = context.comparator.hash_unreproduced_fields(&best.execution.round);
        let fields = Fields::from_iter(fields.into_keys());
        let first = self.execute_with_new_draws(&best.view, 0).await?;
        for _ in 1..DRAW_COUNT {
            let other = self.execute_with_new_draws(&best.view, 0).await?;
            context.comparator.learn_derived_fields(&other.round, &first.round, &fields);
            if measure_distance() == 0 {
                break;
            }
        }
        let is_useful = measure_distance() < distance;
        self.use_route(|route| route.draw_checks.record_attempt(is_useful));
        Ok(())
    }

    /// Records whether the sides of `execution` have written different values to Redis by chance.
    pub(super) fn record_random_key(&self, execution: &Execution) {
        let context = &self.engine.context;
        let dependence = &context.measurements.session_dependence;
        if execution.keys.iter().any(KeyActivity::has_changes)
            && !dependence.lock().has_random_key
            && context.comparator.has_random_write(&execution.round)
        {
            dependence.lock().has_random_key = true;
        }
    }

    /// Returns the fields of `best` in which one side alone has a write that found no key, if the other side has
    /// looked for that key, and both write it alike once it exists. `GETDEL` then equals `GET` and a conditional `DEL`.
    pub(super) async fn find_conditional_writes(
        &self,
        best: &Outcome,
    ) -> Result<Fields, ReplayError> {
        let (execution, round) = (&best.execution, &best.execution.round);
        let sides = [&round.candidate.effects, &round.control.effects];
        let has_key =
            |effects, write: &StoreWrite| list_writes(effects).any(|it| it.key == write.key);
        let mut writes = Vec::from_iter((0..2).flat_map(|index| {
            list_writes(sides[index])
                .filter(move |it| it.is_no_op && !has_key(sides[1 - index], it))
        }));
        let names = Vec::from_iter(writes.iter().filter_map(|write| write.key.as_ref()));
        let Some(keys) = self.keys.add_placeholders(&execution.keys, &names) else {
            return Ok(Fields::new());
        };
        let mut fields = self.list_side_differences(execution);
        fields.retain(|field| writes.iter().any(|write| is_part_of(field, write)));
        if fields.is_empty() {
            return Ok(fields);
        }
        let other = self.execute_on_keys(&best.view, &keys).await?;
        let other_fields = self.list_side_differences(&other);
        // These remain differences, and so does each field that they share with another write.
        writes.retain(|write| {
            let is_applied = |it: &StoreWrite| it.key == write.key && !it.is_no_op;
            !other.round.list_observations().all(|side| list_writes(&side.effects).any(is_applied))
                || other_fields.iter().any(|field| is_part_of(field, write))
        });
        fields.retain(|field| !writes.iter().any(|write| is_part_of(field, write)));
        Ok(fields)
    }
}

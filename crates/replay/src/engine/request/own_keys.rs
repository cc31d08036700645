//! Compares the sides on one state of a Redis key, where the states that they have decide nothing.
//!
//! Each side keeps the random value that it has drawn, and production's is unknown. See `journal/own-version.md`.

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
}

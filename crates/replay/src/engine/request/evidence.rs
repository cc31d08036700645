//! Keeps each execution of a request whose sides differ, so that choosing another one discards no difference.

use foldhash::HashSet;
use shadowtee_diff::{
    Caveat, Effect, Reexecution, ReplacedExecution, Round, SessionIdentifiers, format_table_name,
};
use shadowtee_verdict::Side;

use super::session_rows::LoadedRows;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::keys::KeyView;
use crate::engine::own_identifiers::ValueSource;
use crate::engine::pair::Execution;
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::window::WindowPlan;
use crate::profile::attribute_to;
use crate::request::PreparedRequest;
use crate::routes::list_targets;

/// What an execution gets from its [`RequestReplay`], beside its view.
#[derive(Clone)]
struct Inputs {
    identifiers: SessionIdentifiers,
    value_source: ValueSource,
    prepared: PreparedRequest,
    keys: KeyView,
    rows: LoadedRows,
    needs_history: Option<bool>,
    window: WindowPlan,
}

/// An execution whose sides differ.
#[derive(Clone)]
pub(super) struct DifferingExecution {
    execution: ReplacedExecution,
    view: View,
    inputs: Inputs,
    /// Those in which its sides differ.
    fields: super::late_rows::Fields,
}

/// Removes the effects of `round` whose targets have late effects in `whole`, which is an execution of its request with a
/// whole window. One side of `round` may not have had those yet.
pub(super) fn remove_unfinished_effects(round: &mut Round, whole: &Execution) {
    let mut targets = HashSet::default();
    for &side in Side::ALL {
        let [effects, whole_effects] =
            [&*round, &whole.round].map(|it| &it.get_observation(side).effects);
        let [count, whole_count] =
            [effects, whole_effects].map(|it| it.iter().filter_map(Effect::as_call).count());
        let late_effects = whole_effects.iter().enumerate().filter(|&(index, effect)| {
            whole.is_late_effect(side, index) || effect.as_call().is_some() && count != whole_count
        });
        targets.extend(late_effects.flat_map(|it| list_targets(it.1)));
    }
    for side in [&mut round.candidate, &mut round.control] {
        side.effects.retain_mut(|effect| match effect {
            Effect::Transaction(rows) => {
                rows.retain(|row| !targets.contains(&*format_table_name(&row.table)));
                !rows.is_empty()
            }
            effect => !list_targets(effect).iter().any(|target| targets.contains(target)),
        });
    }
}

impl DifferingExecution {
    /// Returns it without the effects that are incomplete, if its request has those of `whole` too.
    pub(super) fn without_unfinished_effects(mut self, whole: &Execution) -> Self {
        remove_unfinished_effects(&mut self.execution.round, whole);
        self
    }
}

impl RequestReplay<'_> {
    /// Returns the kept executions of the serving pair. A revision of the verdict must get them, since no spare pair
    /// has what that remembers.
    pub(super) fn list_serving_differences(&self) -> Vec<DifferingExecution> {
        let executions = self.differing_executions.borrow();
        executions.iter().filter(|it| it.execution.is_serving).cloned().collect()
    }

    /// Keeps `execution`, which has the request's present inputs and `view`, if its sides differ in other fields than
    /// those of the earlier ones.
    pub(super) fn keep_difference(&self, view: &View, execution: &Execution, is_serving: bool) {
        let (comparator, round) = (&self.engine.context.comparator, &execution.round);
        let has_equal_inputs = !execution.caveats.iter().any(|it| matches!(it, Caveat::Unequal(_)));
        // On a split view, statements in other positions can see different states.
        let [candidate, control] = &execution.costs;
        let has_equal_states =
            view.early_view.is_none() || candidate.has_statement_positions_of(control);
        if !has_equal_inputs || !has_equal_states || !comparator.do_sides_differ(round) {
            return;
        }
        let fields = comparator.list_side_differences(round);
        let mut executions = self.differing_executions.borrow_mut();
        if !is_serving && executions.iter().any(|known| known.fields == fields) {
            return;
        }
        executions.push(DifferingExecution {
            execution: ReplacedExecution::new(round.clone(), is_serving),
            view: view.clone(),
            inputs: Inputs {
                identifiers: self.identifiers.clone(),
                value_source: self.value_source,
                prepared: self.prepared.clone(),
                keys: self.keys.clone(),
                rows: self.rows.clone(),
                needs_history: self.needs_history.get(),
                window: self.window.get(),
            },
            fields,
        });
    }

    fn swap_inputs(&mut self, inputs: &mut Inputs) {
        std::mem::swap(&mut self.identifiers, &mut inputs.identifiers);
        std::mem::swap(&mut self.value_source, &mut inputs.value_source);
        std::mem::swap(&mut self.prepared, &mut inputs.prepared);
        std::mem::swap(&mut self.keys, &mut inputs.keys);
        std::mem::swap(&mut self.rows, &mut inputs.rows);
        std::mem::swap(self.needs_history.get_mut(), &mut inputs.needs_history);
        std::mem::swap(self.window.get_mut(), &mut inputs.window);
    }

    /// Adds the kept executions to `rounds`, which are those of `best`. One with a further difference is repeated on
    /// its own inputs, which shows whether those are the cause. Then compares a random path, if that is due.
    pub(super) async fn add_kept_differences(
        &mut self,
        rounds: &mut Reexecution,
        best: &Outcome,
    ) -> Result<(), ReplayError> {
        let comparator = &self.engine.context.comparator;
        let executions = self.differing_executions.replace(self.list_serving_differences());
        for DifferingExecution { mut execution, view, mut inputs, .. } in executions {
            // A restart or a move has left its processes without the session, which the rounds have.
            let lacked_session = self.session.borrow().placement.is_incomplete
                && self.needs_history.get() == Some(true)
                && inputs.needs_history != Some(true);
            if lacked_session || !rounds.lacks_difference_of(comparator, &execution) {
                continue;
            }
            self.swap_inputs(&mut inputs);
            let repetition =
                self.execute_again(&view, execution.round.input_id, AllowedHistory::Any).await;
            self.swap_inputs(&mut inputs);
            execution.repetition = Some(repetition?.round);
            rounds.add_replaced_execution(comparator, execution);
            tracing::debug!("added an execution on {view:?} to {rounds}");
        }
        if rounds.get_repetition().is_some() {
            Box::pin(self.repeat_rounds(rounds, best)).await?;
        }
        let Some(mut samples) = rounds.sample_path(comparator) else { return Ok(()) };
        while samples.needs_round() {
            let execution = self.execute_on_spare_pair(&best.view, 0, AllowedHistory::Any);
            samples.add_round(comparator, attribute_to("path_samples", execution).await?.round);
        }
        rounds.add_path_samples(comparator, samples);
        Box::pin(self.repeat_rounds(rounds, best)).await
    }
}

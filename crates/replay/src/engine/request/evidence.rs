//! Keeps each execution of a request whose sides differ, so that choosing another one discards no difference.

use shadowtee_diff::{Caveat, Reexecution, ReplacedExecution, SessionIdentifiers};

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

/// What an execution gets from its [`RequestReplay`], beside its view.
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
pub(super) struct DifferingExecution {
    execution: ReplacedExecution,
    view: View,
    inputs: Inputs,
    /// Those in which its sides differ.
    fields: super::late_rows::Fields,
}

impl RequestReplay<'_> {
    /// Keeps `execution`, which has the request's present inputs and `view`, if its sides differ in other fields than
    /// those of the earlier ones.
    pub(super) fn keep_difference(&self, view: &View, execution: &Execution, is_serving: bool) {
        let (comparator, round) = (&self.engine.context.comparator, &execution.round);
        let has_equal_inputs = !execution.caveats.iter().any(|it| matches!(it, Caveat::Unequal(_)));
        // On a split view, the sides' statements can see different states.
        if !has_equal_inputs || view.early_view.is_some() || !comparator.do_sides_differ(round) {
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
    /// its own inputs, which shows whether those are the cause. Then compares the values on a rare path, if that is due.
    pub(super) async fn add_kept_differences(
        &mut self,
        rounds: &mut Reexecution,
        best: &Outcome,
    ) -> Result<(), ReplayError> {
        let comparator = &self.engine.context.comparator;
        for DifferingExecution { mut execution, view, mut inputs, .. } in
            self.differing_executions.take()
        {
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

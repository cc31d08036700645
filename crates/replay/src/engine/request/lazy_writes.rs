//! Finds the write of a request with a safe method, such as a `GET` that creates a missing row.
//!
//! After its own commit, such a request finds the row and writes nothing, on both sides.

use shadowtee_diff::is_safe_method;

use super::RequestReplay;
use crate::ReplayError;
use crate::engine::pair::Execution;
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::words::list_request_texts;

impl RequestReplay<'_> {
    /// Returns the state before the transaction in flight that shares the most values with the request, if that
    /// changes a table which `execution` on `view` has read.
    fn find_state_before_write(&self, view: &View, execution: &Execution) -> Option<View> {
        let subject = self.subject;
        self.engine.production.read_history(|history| {
            let indexes = history.find_state(subject.get_start())..view.state;
            let tables = execution.reads.tables.iter();
            let list_changes =
                || tables.clone().flat_map(|it| history.list_transactions_on(it, indexes.clone()));
            list_changes().next()?;
            let texts = list_request_texts(&subject.production);
            let values = Vec::from_iter(texts.iter().map(|text| &**text));
            let (state, _) = *history.rank_transactions(indexes.clone(), &values, 1).first()?;
            let earlier = View {
                state,
                key_sources: vec![state],
                time: subject.get_start(),
                ..View::default()
            };
            list_changes().any(|index| index == state).then_some(earlier)
        })
    }

    /// Replaces `view` with an earlier one if the control makes one of production's transactions only there.
    pub(super) async fn try_state_before_write(
        &self,
        view: &mut View,
        execution: Execution,
    ) -> Result<Execution, ReplayError> {
        let method = &self.subject.production.capture.exchange.request.method;
        let is_read =
            self.has_states && is_safe_method(method) && !execution.round.has_control_rows();
        let earlier = is_read.then(|| self.find_state_before_write(view, &execution)).flatten();
        let Some(earlier) = earlier else { return Ok(execution) };
        let other = self.execute_again(&earlier, 0, AllowedHistory::Any).await?;
        let (attempt, outcome) = self.assess_execution(earlier, other);
        if attempt.commits.indexes != [outcome.view.state]
            || attempt.distance > self.engine.context.comparator.measure_distance(&execution.round)
        {
            return Ok(execution);
        }
        *view = outcome.view;
        Ok(outcome.execution)
    }
}

//! Measures whether a match in a session replay needs what the candidate wrote differently.
//!
//! A lane can lack those rows, and a session replay lacks other writers' rows. If the candidate also
//! matches on the control's writes, that match does not explain the lane's mismatch.

use shadowtee_diff::{Reexecution, SessionIdentifiers};

use super::Subject;
use super::executor::{Executor, RoundOptions, SuspendedWrites};
use crate::ReplayError;
use crate::context::RunContext;

/// The control's state before a request, for both sides.
pub(super) struct OwnRowTrial {
    writes: SuspendedWrites,
    identifiers: SessionIdentifiers,
    options: RoundOptions,
}

impl OwnRowTrial {
    /// Call it before `executor` executes the request with `identifiers` and `options`.
    pub fn new(
        executor: &Executor,
        identifiers: &SessionIdentifiers,
        options: RoundOptions,
    ) -> Self {
        let mut messages = identifiers.messages.clone();
        messages.copy_control_values();
        let identifiers = SessionIdentifiers { messages, keys: Default::default() };
        Self { writes: executor.save_control_writes(), identifiers, options }
    }

    /// Returns whether the candidate also matches here, as it does in `result`. Afterwards `executor`
    /// has the state of no session.
    pub async fn repeat_match(
        self,
        context: &RunContext,
        executor: &mut Executor,
        subject: &Subject,
        result: &Reexecution,
    ) -> Result<bool, ReplayError> {
        executor.undo_writes().await?;
        // The candidate may have cached its own rows.
        executor.restart_services().await?;
        executor.resume_writes(self.writes).await?;
        let execution = executor.execute_round(subject, self.identifiers, self.options).await?;
        Ok(execution.is_some_and(|execution| {
            let round = &execution.round;
            context.comparator.measure_distance(round) == 0
                && round.has_reference_rows() == result.get_deciding_round().has_reference_rows()
                && !result.is_changed_in(&context.comparator, round)
        }))
    }
}

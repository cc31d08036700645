//! Decides which of other sessions' Redis writes a request sees.

use std::cell::RefCell;
use std::time::Duration;

use shadowtee_diff::{Effect, EffectSelection, Reexecution};
use shadowtee_verdict::{Side, VerdictKind};

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::keys::{KeyActivity, KeyView};
use crate::engine::pair::{Execution, PairInput};
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::{Engine, SessionMemory};

/// How long a request that has used Redis waits for the writes of earlier requests.
const WRITER_TIMEOUT: Duration = Duration::from_secs(10);

impl RequestReplay<'_> {
    /// Returns the first `execution`, or a repetition on the keys that production more likely had.
    pub(super) async fn choose_keys(
        &mut self,
        view: &View,
        mut execution: Execution,
    ) -> Result<Execution, ReplayError> {
        if !execution.keys.iter().any(KeyActivity::has_changes) {
            self.key_writer = None;
        }
        if !execution.keys.iter().any(KeyActivity::has_access) {
            return Ok(execution);
        }
        let comparator = &self.engine.context.comparator;
        let mut distance = comparator.measure_distance(&execution.round);
        let updated = self.keys.wait_for_update(WRITER_TIMEOUT).await;
        // A hit takes another path than a miss. Repeating a request for each new value of a counter
        // would execute all requests in series.
        let differences = self.keys.list_differences(&updated, &execution.keys);
        if differences.iter().any(|[old, new]| distance > 0 || old.is_some() != new.is_some()) {
            let repetition = self.execute_on_keys(view, &updated).await?;
            let other_distance = comparator.measure_distance(&repetition.round);
            if other_distance <= distance {
                (self.keys, execution, distance) = (updated, repetition, other_distance);
            }
        }
        if distance == 0 {
            return Ok(execution);
        }
        // Another partition or service may have invalidated what a session has cached.
        let private = self.keys.hide_shared_versions(&execution.keys, |_| true);
        if !self.keys.list_differences(&private, &execution.keys).is_empty() {
            let repetition = self.execute_on_keys(view, &private).await?;
            if comparator.measure_distance(&repetition.round) < distance {
                (self.keys, execution) = (private, repetition);
            }
        }
        Ok(execution)
    }

    /// Makes the Redis writes of `execution` visible to later requests.
    pub(super) fn publish_keys(&mut self, execution: &Execution) {
        if execution.keys.iter().any(KeyActivity::has_changes) {
            let keys = self.keys.add_changes(&execution.keys, self.subject.get_end());
            self.session.borrow_mut().keys = keys;
        }
        self.key_writer = None;
    }

    /// Like [`Self::publish_keys`], for the keys that the `effects` of `execution` write. `session` has the others.
    pub(super) fn publish_late_keys(
        &self,
        session: &RefCell<SessionMemory>,
        execution: &Execution,
        effects: &EffectSelection,
    ) {
        let activities = [Side::Candidate, Side::Control].map(|side| {
            let writes = effects.list_effects(&execution.round, side).filter_map(Effect::as_write);
            let names = Vec::from_iter(writes.filter_map(|write| write.key.as_ref()));
            execution.keys[side as usize].select_changes(|key| names.contains(&&key.name))
        });
        let (keys, end) = (&mut session.borrow_mut().keys, self.subject.get_end());
        // It has the versions of the request's first execution, which the new ones succeed.
        *keys = self.engine.keys.create_view(keys, end).add_changes(&activities, end);
    }

    /// A mismatch proves nothing if it needs a key that other sessions have written differently on the two
    /// sides. The candidate's next write of that key may be in another partition.
    pub(super) async fn check_unequal_keys(
        &self,
        rounds: &mut Reexecution,
        Outcome { view, execution, .. }: &Outcome,
    ) -> Result<(), ReplayError> {
        let comparator = &self.engine.context.comparator;
        if rounds.get_verdict(comparator) != VerdictKind::Mismatch {
            return Ok(());
        }
        let equal = self.keys.hide_shared_versions(&execution.keys, |[own, other]| own != other);
        if !self.keys.list_differences(&equal, &execution.keys).is_empty()
            && rounds.is_changed_in(comparator, &self.execute_on_keys(view, &equal).await?.round)
        {
            rounds.record_unequal_state(comparator);
        }
        Ok(())
    }

    async fn execute_on_keys(&self, view: &View, keys: &KeyView) -> Result<Execution, ReplayError> {
        let (Engine { pool, production, .. }, input) =
            (self.engine, PairInput { keys, ..self.build_input(view, 0) });
        let mut execution =
            Box::pin(pool.execute_on_spare_pair(production, AllowedHistory::Any, input)).await?;
        Box::pin(self.remove_job_effects(view, &mut execution)).await?;
        Ok(execution)
    }
}

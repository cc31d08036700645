//! Decides which of other sessions' Redis writes a request sees.

use std::cell::RefCell;
use std::time::Duration;

use shadowtee_capture::{SlotRange, Timestamp};
use shadowtee_diff::{Effect, EffectSelection, Reexecution};
use shadowtee_verdict::{InconclusiveReason, Side, VerdictKind};

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::keys::{KeyActivity, KeyView};
use crate::engine::pair::{Execution, PairInput};
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::{Engine, SessionMemory};

/// How long a request waits for the writes of the requests that overlap it, which may be waiting for it.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(10);
/// A request that fills a cache has read its value at most this long before its response.
const MAX_FILL_DELAY: Duration = Duration::from_secs(1);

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
        self.engine.wait_for_writes(self.subject, self.keys.wait_for_writers()).await;
        let updated = self.keys.include_new_versions();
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
        let timely = self.keys.hide_delayed_writes(&execution.keys);
        if !self.keys.list_differences(&timely, &execution.keys).is_empty() {
            let repetition = self.execute_on_keys(view, &timely).await?;
            let other_distance = comparator.measure_distance(&repetition.round);
            if other_distance <= distance {
                (self.keys, execution, distance) = (timely, repetition, other_distance);
            }
        }
        // Production's late work may have been as far as the control's, or slower.
        for deadline in [self.subject.get_start(), Timestamp::default()] {
            let earlier = self.keys.hide_late_writes(&execution.keys, deadline);
            if distance > 0 && !self.keys.list_differences(&earlier, &execution.keys).is_empty() {
                let repetition = self.execute_on_keys(view, &earlier).await?;
                let other_distance = comparator.measure_distance(&repetition.round);
                if other_distance < distance {
                    (self.keys, execution, distance) = (earlier, repetition, other_distance);
                }
            }
        }
        // A session that was not repeated may have deleted what a repetition has written again.
        if distance > 0
            && let Some(original) = self.keys.hide_repeated_versions(&execution.keys)
        {
            let repetition = self.execute_on_keys(view, &original).await?;
            let other_distance = comparator.measure_distance(&repetition.round);
            if other_distance < distance {
                (self.keys, execution, distance) = (original, repetition, other_distance);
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
            execution.keys[side as usize].select_changes(|_, it| names.contains(&&it.key.name))
        });
        let (keys, end) = (&mut session.borrow_mut().keys, self.subject.get_end());
        // It has the versions of the request's first execution, which the new ones succeed.
        *keys = self.engine.keys.create_view(keys, end).add_changes(&activities, end);
    }

    /// A mismatch proves nothing if it needs a key that other sessions have written differently on the two sides,
    /// or one of the candidate alone whose next write the request may lack.
    pub(super) async fn check_unequal_keys(
        &self,
        rounds: &mut Reexecution,
        best: &Outcome,
    ) -> Result<(), ReplayError> {
        let (comparator, activities) = (&self.engine.context.comparator, &best.execution.keys);
        if rounds.get_verdict(comparator) != VerdictKind::Mismatch || rounds.is_accepted(comparator)
        {
            return Ok(());
        }
        let is_needed = async |keys: &KeyView| {
            Ok::<_, ReplayError>(
                !self.keys.list_differences(keys, activities).is_empty()
                    && rounds.is_changed_in(
                        comparator,
                        &self.execute_on_keys(&best.view, keys).await?.round,
                    ),
            )
        };
        let [equal, with_added] = [false, true].map(|keeps_added_keys| {
            self.keys.hide_shared_versions(activities, |[candidate, control]| {
                candidate != control && (control.is_some() || !keeps_added_keys)
            })
        });
        let has_added_key = !equal.list_differences(&with_added, activities).is_empty();
        let hides_added_keys =
            has_added_key && Box::pin(self.may_lack_invalidation(best, &equal)).await?;
        if is_needed(if hides_added_keys { &equal } else { &with_added }).await? {
            rounds.withhold_verdict(InconclusiveReason::State);
        }
        Ok(())
    }

    /// Whether a value that `equal` hides from the candidate can have been right when it was written, and the
    /// request that has replaced it since may be another partition's, or have overlapped this one.
    async fn may_lack_invalidation(
        &self,
        best: &Outcome,
        equal: &KeyView,
    ) -> Result<bool, ReplayError> {
        let (Engine { context, production, keys, .. }, execution) = (self.engine, &best.execution);
        // No earlier state shows what a provider or another key would have given.
        let has_other_source = execution.round.control.list_calls().next().is_some()
            || execution.keys[Side::Control as usize].has_access();
        if execution.reads.tables.is_empty() && !has_other_source {
            return Ok(false);
        }
        let call_window = context.run.spec.replay.call_window;
        if context.slots.get() == Some(SlotRange::ALL) {
            let later =
                keys.create_view(&self.session.borrow().keys, self.subject.get_end() + call_window);
            _ = tokio::time::timeout(OVERLAP_TIMEOUT, later.wait_for_writers()).await;
            if self.keys.list_differences(&later, &execution.keys).is_empty() {
                return Ok(false);
            }
        }
        let write_time = self.keys.find_hidden_write_time(equal, &execution.keys);
        let read_time = write_time.map(|time| time - MAX_FILL_DELAY);
        let Some(time) = read_time.filter(|&time| {
            self.has_states && !has_other_source && time >= production.get_horizon()
        }) else {
            return Ok(true);
        };
        let state = production.describe_branch(time).state;
        let view = View { state, time: best.view.time, ..View::default() };
        let earlier = self.execute_on_keys(&view, equal).await?;
        Ok(!context.comparator.is_control_repeated(&earlier.round, &execution.round))
    }

    pub(super) async fn execute_on_keys(
        &self,
        view: &View,
        keys: &KeyView,
    ) -> Result<Execution, ReplayError> {
        let (Engine { pool, production, .. }, input) =
            (self.engine, PairInput { keys, ..self.build_input(view, 0) });
        let mut execution =
            Box::pin(pool.execute_on_spare_pair(production, AllowedHistory::Any, input)).await?;
        Box::pin(self.remove_job_effects(view, &mut execution)).await?;
        Ok(execution)
    }
}

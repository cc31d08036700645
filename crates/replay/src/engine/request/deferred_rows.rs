//! Lets a request's session continue before the earlier requests have left their differences, and holds its verdict
//! until they have. It is executed again only if they have changed its rows.

use std::cell::{OnceCell, RefCell};
use std::hash::Hash;

use foldhash::HashSet;
use shadowtee_capture::{RowChange, RowOperation};
use shadowtee_diff::{Effect, EffectSelection, Reexecution, Round, is_safe_method};
use shadowtee_verdict::InconclusiveReason;

use super::evidence::DifferingExecution;
use super::late_rows::Fields;
use super::late_writes::{LateShapes, Revision};
use super::repetition::Rating;
use super::session_rows::LoadedRows;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::execution_reads::ExecutionReads;
use crate::engine::pair::Execution;
use crate::engine::patch::{Position, TableId, identify_row, identify_table};
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::shared_rows::Selection;
use crate::engine::window::WindowPlan;
use crate::engine::{Engine, PendingGuard, SessionMemory};
use crate::routes::hash_value;
use crate::subject::Subject;

/// The differences for which a request has not waited.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Deferrals {
    /// Those of its own partition's earlier requests.
    pub own_partition: bool,
    pub other_partitions: bool,
    /// The late writes of its session's requests in another partition.
    pub moved_session: bool,
}

/// Lets a request's session continue.
pub(super) struct Continuation<'a> {
    release: &'a dyn Fn(),
    /// The session as the request found it, once it has continued before the request's rounds.
    earlier_session: OnceCell<RefCell<SessionMemory>>,
}

/// What is kept of a decided request with `deferrals`.
pub(super) struct DeferredCheck {
    deferrals: Deferrals,
    /// As the request found it.
    session: RefCell<SessionMemory>,
    rows: LoadedRows,
    view: View,
    window: WindowPlan,
    needs_history: Option<bool>,
    tables: Vec<TableId>,
    /// Those of its execution on `rows`.
    reads: ExecutionReads,
    rating: Rating,
    fields: Fields,
    added_value_hash: u64,
    /// Whether the differences of a further execution can replace those that it has left.
    is_replaceable: bool,
    /// Present if it has such differences. The checks of its session's later requests wait for it.
    _write_guard: Option<PendingGuard>,
    late_shapes: LateShapes,
    discontinuity: Option<InconclusiveReason>,
    /// Whether the check has added differences, which the other partitions get only with the verdict's attachment.
    has_further_differences: bool,
    serving_differences: Vec<DifferingExecution>,
    /// Present if other rows have changed the fields in which the sides differ.
    pub revised_rounds: Option<Reexecution>,
}

/// Iterates over the indexes of the columns that the candidate's `row` has and the control's table lacks. Returns
/// `None` if the control has not written that table.
pub(super) fn list_added_columns(
    round: &Round,
    row: &RowChange,
) -> Option<impl Iterator<Item = usize>> {
    let id = identify_table(&row.table);
    let original = round.control.list_rows().find(|it| identify_table(&it.table) == id)?;
    let is_added = |&index: &usize| {
        original.table.columns.iter().all(|it| it.name != row.table.columns[index].name)
    };
    Some((0..row.table.columns.len()).filter(is_added))
}

/// Iterates over the values that the candidate has given to added columns.
fn list_added_values(round: &Round) -> impl Iterator<Item = (&RowChange, impl Hash)> {
    round.candidate.list_rows().flat_map(move |row| {
        let indexes = list_added_columns(round, row).into_iter().flatten();
        let values = indexes.filter_map(|index| Some((index, row.new_values.get(index)?)));
        values.filter(|it| row.old_values.get(it.0) != Some(it.1)).map(move |value| (row, value))
    })
}

fn hash_added_values(round: &Round) -> u64 {
    hash_value(Vec::from_iter(list_added_values(round).map(|it| it.1)))
}

/// Whether the candidate has written no added table, and added columns only in rows that it has inserted. The
/// differences of a further execution then replace those of `round`.
fn has_replaceable_differences(round: &Round) -> bool {
    let inserts = round.candidate.list_rows().filter(|it| it.operation == RowOperation::Insert);
    let inserted_ids = HashSet::from_iter(inserts.map(identify_row));
    round.candidate.list_rows().all(|row| list_added_columns(round, row).is_some())
        && list_added_values(round).all(|(row, _)| inserted_ids.contains(&identify_row(row)))
}

impl<'a> Continuation<'a> {
    pub fn new(release: &'a dyn Fn()) -> Self {
        Self { release, earlier_session: OnceCell::new() }
    }
}

impl<'a> RequestReplay<'a> {
    pub(super) fn allow_continuation(&mut self, continuation: Option<&'a Continuation<'a>>) {
        self.continuation = continuation;
        self.deferrals.moved_session = self.session.borrow().list_early_results().next().is_some();
    }

    /// Whether the control has reproduced production in `execution`, and no side has written to a store.
    fn is_read_only(&self, Execution { round, .. }: &Execution) -> bool {
        let is_write =
            |effect: &Effect| matches!(effect, Effect::Write(_)) || !effect.as_rows().is_empty();
        is_safe_method(&round.production.capture.exchange.request.method)
            && !round.list_observations().flat_map(|side| &side.effects).any(is_write)
            && self.engine.context.comparator.measure_distance(round) == 0
    }

    /// Lets later requests stop waiting for this one, if `execution` shows that it leaves no rows.
    pub(super) fn release_readers(&self, execution: &Execution) {
        if self.is_read_only(execution) {
            let header = &self.subject.request.record.header;
            self.subject.phases.writing.remove_request(header);
            self.engine.first_requests.remove_request(header);
        }
    }

    /// Whether the request's verdict can wait for other requests' rows after its session has continued.
    pub(super) fn may_defer(&self, execution: &Execution) -> bool {
        let (comparator, round) = (&self.engine.context.comparator, &execution.round);
        self.continuation.is_some()
            && self.has_states
            && match round.list_observations().any(|side| side.list_rows().next().is_some()) {
                false => comparator.count_regressions(round) == 0,
                true => {
                    comparator.list_side_differences(round).is_empty()
                        && has_replaceable_differences(round)
                        && !self.use_dependence(|it| it.has_dependence())
                }
            }
    }

    /// Whether the request's session can continue before the rounds of `execution`.
    pub(super) fn may_continue(&self, execution: &Execution) -> bool {
        // The partition has reserved memory for bodies of production's size.
        let max_byte_count = self.subject.request.get_decoded_size() * 2;
        let mut responses = execution.round.list_observations().map(|side| side.outcome.response());
        self.continuation.is_some()
            && self.has_states
            && execution.caveats.is_empty()
            && responses.all(|it| it.is_some_and(|response| response.body.len() <= max_byte_count))
            && self.is_read_only(execution)
    }

    /// A difference needs rounds, and all of the partition's earlier rows before those. A read lets its session
    /// continue first. Returns whether the request must now call [`Self::load_deferred_rows`].
    pub(super) fn prepare_rounds(&mut self, best: &Outcome) -> bool {
        let Some(continuation) = self.continuation else { return false };
        self.release_readers(&best.execution);
        if self.may_defer(&best.execution) {
            return false;
        }
        if continuation.earlier_session.get().is_none() && self.may_continue(&best.execution) {
            let earlier_session = continuation.earlier_session.get_or_init(|| self.session.clone());
            self.record_own_writes(best);
            (self.session, self.key_writer) = (earlier_session, None);
            (continuation.release)();
        }
        self.deferrals.own_partition
    }

    /// Waits for the partition's earlier requests, if the request has deferred that. Returns an execution on their
    /// rows, if `best` lacks any.
    pub(super) async fn load_deferred_rows(
        &mut self,
        best: &Outcome,
    ) -> Result<Option<Execution>, ReplayError> {
        if !std::mem::take(&mut self.deferrals.own_partition)
            || !self.engine.wait_for_writers(self.subject, &best.execution.list_read_tables()).await
        {
            return Ok(None);
        }
        let Some(rows) = self.select_further_rows(best, Selection::Related) else {
            return Ok(None);
        };
        self.try_rows(&best.view, (self.rate_outcome(best), &best.execution), rows).await
    }

    /// Call it before the writes of `best` are recorded.
    pub(super) fn create_deferred_check(
        &self,
        best: &Outcome,
        discontinuity: Option<InconclusiveReason>,
    ) -> Option<Box<DeferredCheck>> {
        let deferrals =
            self.continuation.map(|_| self.deferrals).filter(|&it| it != Deferrals::default())?;
        let round = &best.execution.round;
        let fields = self.engine.context.comparator.list_side_differences(round);
        let is_replaceable = fields.is_empty() && has_replaceable_differences(round);
        let write_guard =
            (is_replaceable && round.candidate.list_rows().next().is_some()).then(|| {
                self.session.borrow().unchecked.add_request(&self.subject.request.record.header)
            });
        Some(Box::new(DeferredCheck {
            deferrals,
            session: self.session.clone(),
            rows: self.rows.clone(),
            view: best.view.clone(),
            window: self.window.get(),
            needs_history: self.needs_history.get(),
            tables: best.execution.list_read_tables(),
            reads: best.execution.list_reads(),
            rating: self.rate_outcome(best),
            is_replaceable,
            _write_guard: write_guard,
            fields,
            added_value_hash: hash_added_values(round),
            late_shapes: best.execution.list_late_shapes(),
            discontinuity,
            has_further_differences: false,
            serving_differences: self.list_serving_differences(),
            revised_rounds: None,
        }))
    }
}

impl Engine {
    /// Completes the rows of `check` with the differences of this partition's earlier requests. Later requests wait
    /// for that.
    pub(super) async fn check_own_partition(
        &self,
        (subject, session): (&Subject, &RefCell<SessionMemory>),
        check: Option<&mut DeferredCheck>,
    ) -> Result<(), ReplayError> {
        if let Some(check) = check.filter(|it| it.deferrals.own_partition) {
            if self.wait_for_writers(subject, &check.tables).await {
                Box::pin(self.check_further_rows((subject, session), check)).await?;
            }
            if check.has_further_differences {
                return Ok(());
            }
        }
        subject.phases.writing.remove_request(&subject.request.record.header);
        Ok(())
    }

    /// Completes the rows of `check` with the differences of other partitions. Call it once the request's window has
    /// passed. No partition waits for this check, so waits form no chain.
    pub(super) async fn check_other_partitions(
        &self,
        (subject, session): (&Subject, &RefCell<SessionMemory>),
        check: &mut DeferredCheck,
    ) -> Result<(), ReplayError> {
        if !check.has_further_differences {
            subject.phases.unfinished.remove_request(&subject.request.record.header);
        }
        let mut has_further_rows = false;
        if check.deferrals.moved_session {
            has_further_rows = self.complete_restoration(session, &check.session).await;
        }
        if let Some(feed) =
            self.difference_feed.as_ref().filter(|_| check.deferrals.other_partitions)
        {
            if !feed.wait_until_finished(subject.get_start()).await {
                subject.has_missed_writes.set(true);
            }
            let unchecked = check.session.borrow().unchecked.clone();
            self.wait_for_writes(subject, unchecked.wait_for_earlier(subject.get_end())).await;
            self.check_diverged_ids(check.tables.iter().copied())?;
            has_further_rows = true;
        }
        if has_further_rows {
            Box::pin(self.check_further_rows((subject, session), check)).await?;
        }
        Ok(())
    }

    /// Executes the request of `check` again if it now gets other rows. `session` has continued since.
    async fn check_further_rows(
        &self,
        (subject, session): (&Subject, &RefCell<SessionMemory>),
        check: &mut DeferredCheck,
    ) -> Result<(), ReplayError> {
        let (comparator, view) = (&self.context.comparator, check.view.clone());
        self.resolve_shared_differences().await?;
        let mut rows =
            LoadedRows::select(self, subject, &check.session.borrow(), Selection::Related);
        rows.keep_rows_of(&check.rows, &self.shared_rows.borrow());
        let position = Position { state: view.state, time: subject.get_end() };
        let patches = [&check.rows.patches, &rows.patches];
        if check.session.borrow().are_rows_equal(patches, position, &check.reads) {
            return Ok(());
        }
        let revision = Revision { session, recorded_shapes: check.late_shapes.clone() };
        let Some(replay) = RequestReplay::prepare(self, subject, &check.session).await? else {
            return Ok(());
        };
        // Its keys would otherwise collide with those that the first verdict's rows hold.
        rows.sequence_offset = check.rows.sequence_offset;
        let mut replay = RequestReplay {
            key_writer: None,
            revision: Some(&revision),
            rows: check.rows.clone(),
            window: check.window.into(),
            needs_history: check.needs_history.into(),
            ..replay
        };
        let Some(other) = replay.execute_on_rows(&view, check.rating, rows).await? else {
            return Ok(());
        };
        (check.rows, check.reads) = (replay.rows.clone(), other.list_reads());
        let (fields, added_value_hash) =
            (comparator.list_side_differences(&other.round), hash_added_values(&other.round));
        let has_other_fields = replay.record_dependent_fields([&check.fields, &fields]);
        let has_other_values = added_value_hash != check.added_value_hash;
        if check.is_replaceable
            && (has_other_fields || has_other_values)
            && other.round.candidate.list_rows().next().is_some()
        {
            let has_passed = comparator.count_regressions(&other.round) == 0;
            let outcome = replay.assess_execution(view, other).1;
            replay.record_differences(session, &outcome, &EffectSelection::All, has_passed);
            check.is_replaceable = !has_other_fields;
            (check.added_value_hash, check.has_further_differences) = (added_value_hash, true);
        }
        if has_other_fields {
            replay.differing_executions.borrow_mut().extend(check.serving_differences.clone());
            let search = replay.create_search();
            let execution =
                replay.execute_again(search.first_view(), 0, AllowedHistory::Any).await?;
            let decision = Box::pin(replay.decide(search, execution, false, check.discontinuity));
            (check.revised_rounds, check.fields) = (Some(decision.await?.rounds), fields);
        }
        Ok(())
    }
}

//! Tells a wrong value that the candidate has written or issued from the effect of a valid random one.
//!
//! Each side reads the values that it has drawn. A result that follows from those differs between the sides, and
//! every repetition of the request alone has that difference. See `journal/own-values.md`.

use std::cell::LazyCell;
use std::time::Duration;

use shadowtee_diff::{
    EffectSelection, OTHER_PATH_DISTANCE, OTHER_STATUS_DISTANCE, SessionIdentifiers,
};

use super::late_rows::Fields;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::SessionMemory;
use crate::engine::keys::KeyActivity;
use crate::engine::own_identifiers::{KeyChoice, ValueSource, Writes};
use crate::engine::pair::Execution;
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::words::list_request_texts;
use crate::routes::hash_value;
use crate::subject::Subject;

/// A field does not depend on the draws if this many new ones leave it unchanged. A choice between two values passes
/// that by chance once in 4,096 times.
pub(super) const DRAW_COUNT: usize = 6;
/// A field that does gets this many, to measure its format.
const MAX_DRAW_COUNT: usize = 24;
/// A route's further fields are tested for each request.
const MAX_FIELD_COUNT: usize = 256;
/// The ID of a stream entry is a time, which each Valkey reads with an error of up to a millisecond.
const STREAM_CLOCK_SKEW: Duration = Duration::from_millis(2);

/// Returns a test of whether the request of `subject` has an identifier.
fn create_request_test(subject: &Subject) -> impl Fn(&str) -> bool {
    let texts = LazyCell::new(|| list_request_texts(&subject.production));
    move |value| !value.is_empty() && texts.iter().any(|text| text.contains(value))
}

impl SessionMemory {
    /// Gives the sides their own keys of `choice` for the tokens that `subject` sends. Returns whether there were any.
    pub(super) fn use_own_keys(&mut self, subject: &Subject, choice: KeyChoice) -> bool {
        let is_sent = create_request_test(subject);
        self.own_values.use_keys(choice, is_sent, &mut self.identifiers.messages)
    }

    /// Returns the identifiers of an execution that reads the values of `source`.
    pub(super) fn select_identifiers(&self, source: ValueSource) -> SessionIdentifiers {
        let mut identifiers = self.identifiers.clone();
        let (messages, values) = (&mut identifiers.messages, &self.own_values);
        match source {
            ValueSource::Sides => {}
            ValueSource::Production => messages.retain_mappings(|it, _| !values.has_identifier(it)),
            ValueSource::SidesInKeyOrder => values.map_reordered_keys(messages),
        }
        identifiers
    }
}

impl RequestReplay<'_> {
    fn measure_distance(&self, execution: &Execution) -> usize {
        let distance = self.engine.context.comparator.measure_distance(&execution.round);
        distance + usize::from(execution.has_refused_patch) * OTHER_STATUS_DISTANCE
    }

    /// Whether `other`, which has other identifiers, is nearer to production than `distance`. One wrong status is no
    /// nearer than another: a refused credential has few deviations, whatever the state.
    fn is_nearer(&self, other: &Execution, distance: usize) -> bool {
        self.measure_distance(other) < distance.min(OTHER_STATUS_DISTANCE)
    }

    pub(super) fn list_side_differences(&self, execution: &Execution) -> Fields {
        self.engine.context.comparator.list_side_differences(&execution.round)
    }

    /// Whether `field` of the request's route depends on the session's random values, if that is known.
    pub(super) fn get_draw_dependence(&self, field: &str) -> Option<bool> {
        self.use_route(|route| route.draw_dependences.get(field).copied())
    }

    fn record_draw_dependence<'f>(&self, fields: impl Iterator<Item = &'f String>, depends: bool) {
        self.use_route(|route| {
            let free_count = MAX_FIELD_COUNT.saturating_sub(route.draw_dependences.len());
            route.draw_dependences.extend(fields.take(free_count).map(|it| (it.clone(), depends)));
        });
    }

    /// Makes the next executions read the values of `source`, with `identifiers`. Returns the previous inputs, or
    /// `None` if the request cannot be sent with these.
    fn replace_values(
        &mut self,
        (source, mut identifiers): (ValueSource, SessionIdentifiers),
    ) -> Option<(ValueSource, SessionIdentifiers)> {
        let (context, capture) = (&self.engine.context, &self.subject.production.capture);
        let signature = self.prepared.signature;
        self.prepared = context.prepare_request(capture, &mut identifiers.messages, signature)?;
        let source = std::mem::replace(&mut self.value_source, source);
        Some((source, std::mem::replace(&mut self.identifiers, identifiers)))
    }

    /// Executes the request on `values`, without keeping those.
    async fn execute_on_values(
        &mut self,
        view: &View,
        values: &(ValueSource, SessionIdentifiers),
    ) -> Result<Option<Execution>, ReplayError> {
        let Some(original) = self.replace_values(values.clone()) else { return Ok(None) };
        let execution = self.execute_on_spare_pair(view, 0, AllowedHistory::Any).await;
        self.replace_values(original);
        execution.map(Some)
    }

    /// Returns an execution that replaces `execution`, if the session's own values alone make that differ.
    pub(super) async fn choose_values(
        &mut self,
        view: &View,
        execution: &Execution,
    ) -> Result<Option<Execution>, ReplayError> {
        let is_sent = create_request_test(self.subject);
        let (has_own_rows, has_identifier, has_random_token) = {
            let (session, messages) = (self.session.borrow(), &self.identifiers.messages);
            let sent = Vec::from_iter(messages.list_production_values().filter(|it| is_sent(it)));
            let has_own_rows = self.value_source == ValueSource::Sides
                && (session.own_values.has_table(&execution.list_read_tables())
                    || sent.iter().any(|it| session.own_values.has_identifier(it)));
            let mut values = messages.list_unique_values();
            (
                has_own_rows,
                !sent.is_empty(),
                values.any(|it| it[1] != it[2] && sent.contains(&it[0])),
            )
        };
        let has_random_write = self.session.borrow().has_random_write && !self.has_states;
        if !has_own_rows && !has_identifier && !has_random_write {
            return Ok(None);
        }
        let mut best = self.try_hidden_keys(view, execution).await?;
        if has_own_rows || has_random_token || has_random_write {
            let current = best.as_ref().unwrap_or(execution);
            best = self.rule_out_draws(view, current, has_own_rows).await?.or(best);
        }
        let current = best.as_ref().unwrap_or(execution);
        Ok(self.try_recorded_identifiers(view, current).await?.or(best))
    }

    /// Like [`Self::choose_values`], after a search from `first_view` has found `best`.
    pub(super) async fn choose_values_on_state(
        &mut self,
        first_view: &View,
        best: &Outcome,
    ) -> Result<Option<Execution>, ReplayError> {
        if best.view != *first_view
            && let Some(other) = self.choose_values(&best.view, &best.execution).await?
        {
            return Ok(Some(other));
        }
        if let Some(other) = Box::pin(self.try_common_draws(best)).await? {
            return Ok(Some(other));
        }
        self.try_key_order(best).await
    }

    /// Returns an execution of a read that differs only because the sides drew serial keys in different orders.
    async fn try_key_order(&mut self, best: &Outcome) -> Result<Option<Execution>, ReplayError> {
        let has_rows = |it: &Execution| {
            it.round.list_observations().any(|side| side.list_rows().next().is_some())
        };
        if self.value_source != ValueSource::Sides
            || best.distance > 0
            || has_rows(&best.execution)
            || !self
                .session
                .borrow()
                .own_values
                .has_reordered_table(&best.execution.list_read_tables())
        {
            return Ok(None);
        }
        let source = ValueSource::SidesInKeyOrder;
        let values = (source, self.session.borrow().select_identifiers(source));
        let fields = self.list_side_differences(&best.execution);
        let other = self.execute_on_values(&best.view, &values).await?.filter(|other| {
            let other_fields = self.list_side_differences(other);
            self.measure_distance(other) == 0
                && !has_rows(other)
                && other_fields.len() > fields.len()
                && other_fields.is_superset(&fields)
        });
        Ok(other.inspect(|_| _ = self.replace_values(values)))
    }

    /// A service may store only the hash of a token, as the key of a row.
    async fn try_hidden_keys(
        &mut self,
        view: &View,
        execution: &Execution,
    ) -> Result<Option<Execution>, ReplayError> {
        let distance = self.measure_distance(execution);
        if distance == 0 || self.value_source != ValueSource::Sides {
            return Ok(None);
        }
        let original = {
            let session = self.session.borrow();
            (session.own_values.clone(), session.identifiers.clone())
        };
        if !self.session.borrow_mut().use_own_keys(self.subject, KeyChoice::Hidden) {
            return Ok(None);
        }
        let values = (ValueSource::Sides, self.session.borrow().identifiers.clone());
        let other = self.execute_on_values(view, &values).await?;
        let other = other.filter(|other| self.is_nearer(other, distance));
        if other.is_some() {
            self.replace_values(values);
        } else {
            let session = &mut *self.session.borrow_mut();
            (session.own_values, session.identifiers) = original;
        }
        Ok(other)
    }

    /// The rows may have an identifier of the request in an encoding that hides it. The session then keeps
    /// production's.
    async fn try_recorded_identifiers(
        &mut self,
        view: &View,
        execution: &Execution,
    ) -> Result<Option<Execution>, ReplayError> {
        let (distance, is_sent) =
            (self.measure_distance(execution), create_request_test(self.subject));
        let is_retained = |value: &str, _: &str| !is_sent(value);
        if !self.has_states
            || distance == 0
            || !self.identifiers.messages.list_production_values().any(&is_sent)
        {
            return Ok(None);
        }
        let has_own_rows =
            self.session.borrow().own_values.has_table(&execution.list_read_tables());
        let sources = [self.value_source, ValueSource::Production];
        for &source in &sources[..=usize::from(has_own_rows && sources[0] != sources[1])] {
            let mut values = (source, self.session.borrow().select_identifiers(source));
            values.1.messages.retain_mappings(is_retained);
            let other = self.execute_on_values(view, &values).await?;
            if other.as_ref().is_some_and(|other| self.is_nearer(other, distance)) {
                // Its own rows still need its own identifiers.
                if source == ValueSource::Sides {
                    self.session.borrow_mut().identifiers = values.1.clone();
                }
                self.replace_values(values);
                return Ok(other);
            }
        }
        Ok(None)
    }

    /// Returns an execution on production's values if that lacks differences of `execution` which all follow from
    /// random values. If the control cannot use production's values, the fields of such differences become noise.
    async fn rule_out_draws(
        &mut self,
        view: &View,
        execution: &Execution,
        has_own_rows: bool,
    ) -> Result<Option<Execution>, ReplayError> {
        let comparator = &self.engine.context.comparator;
        let (distance, fields) =
            (self.measure_distance(execution), self.list_side_differences(execution));
        let is_independent = |field: &String| self.get_draw_dependence(field) == Some(false);
        // Where a result follows from a drawn value, a wrong one can equal production's by chance.
        let may_be_chance = has_own_rows && self.use_route(|route| route.reads_drawn_values);
        if distance == 0 && !may_be_chance && fields.iter().all(is_independent) {
            return Ok(None);
        }
        let source = ValueSource::Production;
        let values = (source, self.session.borrow().select_identifiers(source));
        let baseline = match has_own_rows {
            true => self.execute_on_values(view, &values).await?,
            false => None,
        };
        let Some(baseline) = baseline.filter(|it| self.measure_distance(it) <= distance) else {
            if distance < OTHER_STATUS_DISTANCE {
                self.find_drawn_fields(view, execution, fields, true).await?;
            }
            return Ok(None);
        };
        let baseline_fields = self.list_side_differences(&baseline);
        // The control's own values have changed these fields.
        let explained = comparator.list_control_differences(&baseline.round, &execution.round);
        let is_nearer = self.measure_distance(&baseline) < distance;
        if is_nearer {
            self.use_route(|route| route.reads_drawn_values = true);
        } else if distance == 0 {
            let common_fields = &(&fields & &baseline_fields) - &explained;
            self.record_draw_dependence(common_fields.iter(), false);
        }
        let suspects = &(&fields - &baseline_fields) - &explained;
        if !is_nearer && fields == baseline_fields
            || self.find_drawn_fields(view, execution, suspects.clone(), false).await? != suspects
        {
            return Ok(None);
        }
        self.replace_values(values);
        Ok(Some(baseline))
    }

    /// Returns those of `fields`, in which the sides of `execution` differ, that follow from random values.
    /// `needs_noise` makes them noise.
    pub(super) async fn find_drawn_fields(
        &self,
        view: &View,
        execution: &Execution,
        mut fields: Fields,
        needs_noise: bool,
    ) -> Result<Fields, ReplayError> {
        let context = &self.engine.context;
        fields.retain(|field| self.get_draw_dependence(field) != Some(false));
        if fields.is_empty() {
            return Ok(fields);
        }
        // A difference that a spare pair lacks comes from the serving process, or from the request's own draws.
        let plain = self.execute_on_spare_pair(view, 0, AllowedHistory::Any).await?;
        let mut drawn =
            &context.comparator.list_control_differences(&plain.round, &execution.round) & &fields;
        let _guard = self.lock_draws().await;
        fields = &(&fields & &self.list_side_differences(&plain)) - &drawn;
        fields.retain(|field| match self.get_draw_dependence(field) {
            Some(true) if !needs_noise => !drawn.insert(field.clone()),
            dependence => dependence != Some(false),
        });
        if !fields.is_empty() {
            drawn.extend(self.repeat_draws(view, execution, &fields, needs_noise).await?);
        }
        Ok(drawn)
    }

    /// Waits until no other request of the route repeats its session for new draws.
    pub(super) async fn lock_draws(&self) -> impl Sized {
        self.engine.context.measurements.lock_kind(hash_value(("draws", self.subject.route))).await
    }

    /// Like [`Self::find_drawn_fields`], by repeating the session's earlier requests, which draw new values.
    async fn repeat_draws(
        &self,
        view: &View,
        execution: &Execution,
        fields: &Fields,
        needs_noise: bool,
    ) -> Result<Fields, ReplayError> {
        let comparator = &self.engine.context.comparator;
        let (mut varying, mut persistent) = (Fields::new(), fields.clone());
        let mut previous = None::<Execution>;
        for draw_count in 0..MAX_DRAW_COUNT {
            let is_measured =
                !needs_noise || varying.is_disjoint(&self.list_side_differences(execution));
            if is_measured && (draw_count >= DRAW_COUNT || varying == *fields) {
                break;
            }
            let other = self.execute_with_new_draws(view, 0).await?;
            // An old request may take another path on newer rows, and then draws nothing.
            if self.measure_distance(&other)
                >= self.measure_distance(execution) + OTHER_PATH_DISTANCE
                && !self.list_side_differences(&other).iter().any(|it| fields.contains(it))
            {
                continue;
            }
            persistent = &persistent & &self.list_side_differences(&other);
            if let Some(previous) = &previous {
                let found = comparator.list_control_differences(&other.round, &previous.round);
                varying.extend(&found & fields);
                if needs_noise {
                    comparator.learn_drawn_fields(&other.round, &previous.round, fields);
                }
            }
            previous = Some(other);
        }
        self.record_draw_dependence(varying.iter(), true);
        self.record_draw_dependence(persistent.difference(&varying), false);
        let drawn = &(fields - &persistent) | &varying;
        // No format describes such a field, so each further round needs its own draws.
        self.needs_new_draws
            .set(needs_noise && !drawn.is_disjoint(&self.list_side_differences(execution)));
        Ok(drawn)
    }

    /// Executes the request after its session's earlier ones, which all keep their rows.
    pub(super) async fn execute_with_new_draws(
        &self,
        view: &View,
        input_id: u64,
    ) -> Result<Execution, ReplayError> {
        let original =
            std::mem::replace(&mut self.session.borrow_mut().keeps_repeated_writes, true);
        self.session.borrow_mut().keeps_repeated_keys = true;
        let executions =
            Box::pin(self.repeat_with_history((view, input_id), AllowedHistory::Any, 1)).await;
        self.session.borrow_mut().keeps_repeated_writes = original;
        self.session.borrow_mut().keeps_repeated_keys = false;
        Ok(executions?.remove(0))
    }

    /// Records in `session` what can make its sides differ later, although they are equal in `execution`.
    pub(super) fn record_draws(
        &self,
        session: &mut SessionMemory,
        execution @ Execution { round, keys, .. }: &Execution,
    ) {
        self.record_random_key(execution);
        let has_stream = keys.iter().any(KeyActivity::has_changed_stream);
        let min_skew = if has_stream { STREAM_CLOCK_SKEW } else { Duration::ZERO };
        session.identifiers.clock_skew = round.get_next_clock_skew().max(min_skew);
        session.has_random_write = session.has_random_write
            || !self.has_states
                && round.has_control_rows()
                && self.engine.context.comparator.has_random_write(round);
    }

    /// Adds to `session` the values in the `effects` of `outcome` that production's rows lack, and with all effects
    /// its identifiers.
    pub(super) fn record_own_values(
        &self,
        session: &mut SessionMemory,
        Outcome { execution, counterparts, distance, .. }: &Outcome,
        effects: &EffectSelection,
    ) {
        if !self.has_states && counterparts.pairs.is_empty()
            || *distance >= OTHER_PATH_DISTANCE
            || counterparts.own.has_unmatched_write
        {
            return;
        }
        let (comparator, round) = (&self.engine.context.comparator, &execution.round);
        let write = self.engine.production.read_history(|history| {
            let writes = Writes { comparator, history, round, effects, counterparts };
            let mut write = writes.find_own_write();
            if matches!(effects, EffectSelection::All) {
                // The request's own copy has recorded which of them it has used.
                let is_complete = self.value_source == ValueSource::Sides;
                let known = if is_complete { &self.identifiers } else { &session.identifiers };
                let learned = writes.learn_own_identifiers(known, &mut write, *distance == 0);
                if let Some(learned) =
                    learned.or_else(|| write.mappings.first().map(|_| known.clone()))
                {
                    session.identifiers = learned;
                }
            }
            write
        });
        session
            .own_values
            .add_write((write, self.subject.get_end()), &mut session.identifiers.messages);
    }
}

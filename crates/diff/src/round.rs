//! One execution of a request alone on both sides, and its three comparisons.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shadowtee_capture::{RowChange, RowOperation};
use shadowtee_verdict::{Channel, Side};

use crate::channel::RowDifference;
use crate::comparator::Comparator;
use crate::deviation::Deviation;
use crate::identifier::{KeyMap, SessionState, learn_identifiers, mark_coincidences};
use crate::input::{
    CallAnswer, Effect, Observation, Production, format_route, get_status, is_safe_method,
};
use crate::pair::{Findings, Pair, Relation, TimeTolerance};
use crate::profile::{Inputs, Noise, ReuseCheck};
use crate::scope::{Notes, Scope};
use crate::timestamp::{ClockSpan, to_unix_seconds};

/// A lesser distance comes from changed values alone.
pub const OTHER_PATH_DISTANCE: usize = 1 << 10;
/// The least distance of a response with another status.
pub const OTHER_STATUS_DISTANCE: usize = 1 << 20;
/// A shorter value occurs in a request by chance.
const MIN_INPUT_LENGTH: usize = 4;

/// What the earlier requests of a session generated on the sandboxes that execute a request.
#[derive(Clone, Debug, Default)]
pub struct SessionIdentifiers {
    /// The identifiers in responses and calls.
    pub messages: SessionState,
    /// The keys of rows.
    pub keys: KeyMap,
    /// How far apart the times can be that the sides read in those requests.
    pub clock_skew: Duration,
}

/// One execution of a request on both sides, with nothing else in flight.
#[derive(Clone, Debug)]
pub struct Round {
    /// What production did. Its calls include those without context that the sides used.
    pub production: Production,
    /// What was known before the execution.
    pub identifiers: SessionIdentifiers,
    /// What the candidate did.
    pub candidate: Observation,
    /// What the control did.
    pub control: Observation,
    /// Rounds with equal numbers started with the same sequence values, at the same time.
    pub input_id: u64,
    /// Whether both services were started for this round.
    pub has_new_processes: bool,
    /// Whether both sides saw one instant throughout.
    pub is_clock_exact: bool,
    /// How far the control's and the candidate's virtual time advanced until the response. `None` if real time passed.
    pub virtual_latencies: Option<[Duration; 2]>,
    /// How far the virtual time of either side advanced until its last effect. `None` if real time passed.
    pub virtual_duration: Option<Duration>,
    /// Whether the clock ran from the start.
    pub has_running_clock: bool,
}

/// Some or all of the effects of a [`Round`].
#[derive(Clone, Debug)]
pub enum EffectSelection {
    /// Every effect of both sides.
    All,
    /// The effects with these indexes, indexed by side.
    Indexes([Vec<usize>; 2]),
}

impl EffectSelection {
    /// Whether it has the effect of `side` at `index`.
    pub fn contains(&self, side: Side, index: usize) -> bool {
        match self {
            Self::All => true,
            Self::Indexes(indexes) => indexes[side as usize].contains(&index),
        }
    }

    /// Iterates over the selected effects of `side` in `round`.
    pub fn list_effects<'r>(
        &self,
        round: &'r Round,
        side: Side,
    ) -> impl Iterator<Item = &'r Effect> {
        let effects = round.get_observation(side).effects.iter().enumerate();
        effects.filter(move |it| self.contains(side, it.0)).map(|it| it.1)
    }

    /// Iterates over their row changes, in commit order.
    pub fn list_rows<'r>(
        &self,
        round: &'r Round,
        side: Side,
    ) -> impl Iterator<Item = &'r RowChange> {
        self.list_effects(round, side).flat_map(Effect::as_rows)
    }
}

/// The deviations of a round that the profile does not explain.
#[derive(Debug, Default)]
pub(crate) struct RoundResult {
    /// Between production and the control.
    pub(crate) reference: Vec<Deviation>,
    /// Between the control and the candidate, except where the candidate has production's value.
    pub(crate) candidate: Vec<Deviation>,
    /// How many of those, at their end, are noise that only all rounds together show to be wrong.
    pub(crate) restored_count: usize,
    /// As in [`Findings`].
    pub(crate) noise: Vec<Noise>,
    /// Between production and the candidate. `None` if they are those of `reference`.
    pub(crate) production: Option<Vec<Deviation>>,
    /// Whether the control took production's path, so that it is a reference for the candidate.
    pub(crate) is_control_usable: bool,
    /// Between the control and the candidate, where only the candidate has production's value.
    pub(crate) control_only: Vec<Deviation>,
    /// The fields of `candidate` in which the control has a value of the request.
    pub(crate) input_fields: Vec<String>,
    /// Whether it is of a spare pair's execution that is none of the request's rounds.
    pub(crate) is_replaced_repetition: bool,
    /// Whether the samples of a random path have shown that `candidate` is no chance.
    pub(crate) is_from_path_samples: bool,
    /// The fields in which the sides of a replaced execution differ again on its inputs.
    pub(crate) repeated_fields: Vec<String>,
    /// Whether it makes no difference to the rows and messages which path the control took.
    pub(crate) is_read_only: bool,
    /// Whether the control made a call that has no recording, so that production may have made it too.
    pub(crate) has_unanswered_call: bool,
    /// As in [`Findings`].
    pub(crate) needs_second_draw: bool,
    pub(crate) input_id: u64,
    pub(crate) has_new_processes: bool,
    pub(crate) has_running_clock: bool,
    pub(crate) notes: Notes,
}

/// How the control's transaction relates to one of production's.
#[derive(Debug)]
pub struct RowAgreement {
    /// The field of each written value that is not production's.
    pub differing_fields: Vec<String>,
    /// The keys of inserted rows, as production and the control have them.
    pub keys: Vec<(String, String)>,
}

impl Round {
    /// Iterates over what the sides did.
    pub fn list_observations(&self) -> impl Iterator<Item = &Observation> {
        [&self.candidate, &self.control].into_iter()
    }

    /// Returns what `side` did.
    pub fn get_observation(&self, side: Side) -> &Observation {
        match side {
            Side::Candidate => &self.candidate,
            Side::Control => &self.control,
        }
    }

    /// Whether the control wrote a row.
    pub fn has_control_rows(&self) -> bool {
        self.control.list_rows().next().is_some()
    }

    /// Whether production had a server error that the control did not have. Its cause, such as an
    /// outage, is not recorded.
    pub fn has_unreproduced_error(&self) -> bool {
        let outcomes = [&self.production.capture.exchange.outcome, &self.control.outcome];
        let [production, reference] = outcomes.map(get_status);
        production >= Some(500) && reference.is_some_and(|status| status < 500)
    }

    /// Whether the control has a term of `deviation` from the request, or from an answer to its calls.
    pub(crate) fn has_input_term(&self, deviation: &Deviation) -> bool {
        deviation.terms.iter().any(|term| {
            term.reference.len() >= MIN_INPUT_LENGTH && self.production.has_input(&term.reference)
        })
    }

    pub(crate) fn has_omitted_rows(&self) -> bool {
        let mut rows = self.list_observations().flat_map(Observation::list_rows);
        rows.any(|row| row.operation == RowOperation::Omitted)
    }

    /// Returns the tolerance for times that the sides have read within `virtual_duration` of the round's start.
    fn get_time_tolerance(&self, virtual_duration: Option<Duration>) -> TimeTolerance {
        let waiting_time = Duration::from_secs(self.production.count_waiting_seconds());
        let clock_skew = self.identifiers.clock_skew;
        let duration = match virtual_duration {
            _ if self.is_clock_exact && waiting_time.is_zero() && clock_skew.is_zero() => {
                return TimeTolerance::Nowhere;
            }
            None if !self.is_clock_exact => return TimeTolerance::Everywhere,
            None => waiting_time,
            Some(duration) if self.is_clock_exact => duration.min(waiting_time),
            Some(duration) => duration,
        };
        self.get_span_tolerance(duration)
    }

    /// Returns the tolerance for a time of this round and one of `other`, whose starts are at most `offset` apart.
    fn get_common_tolerance(&self, other: &Self, offset: Duration) -> TimeTolerance {
        let durations = self.virtual_duration.zip(other.virtual_duration);
        durations.map_or(TimeTolerance::Everywhere, |(own, other)| {
            self.get_span_tolerance(own.max(other) + offset)
        })
    }

    fn get_span_tolerance(&self, duration: Duration) -> TimeTolerance {
        let clock_skew = self.identifiers.clock_skew;
        // A round starts while production's request was in flight.
        let capture = &self.production.capture;
        let end = capture.header.timestamp;
        let [first_minute, last_minute] =
            [end - capture.latency, end + duration].map(|time| to_unix_seconds(time) / 60);
        let crosses_minute = first_minute != last_minute || !clock_skew.is_zero();
        TimeTolerance::Within(ClockSpan { duration: duration.max(clock_skew), crosses_minute })
    }

    /// Returns [`SessionIdentifiers::clock_skew`] after this round. Sides that have waited equally long add none.
    pub fn get_next_clock_skew(&self) -> Duration {
        let latencies = self.virtual_latencies.filter(|[left, right]| left != right);
        latencies.into_iter().flatten().fold(self.identifiers.clock_skew, Duration::max)
    }

    pub(crate) fn create_pair<'a>(&'a self, scope: &'a Scope, relation: Relation<'a>) -> Pair<'a> {
        let mut pair = Pair::new(scope, relation, &self.identifiers.messages);
        pair.time_tolerance = self.get_time_tolerance(self.virtual_duration);
        pair.is_alone = true;
        pair.round = matches!(relation, Relation::Sides).then_some(self);
        pair.known_keys = matches!(relation, Relation::Sides).then_some(&self.identifiers.keys);
        pair
    }

    fn compare_with_production(&self, scope: &Scope, side: Side) -> Findings {
        let (production, actual) = (&self.production, self.get_observation(side));
        let mut pair = self.create_pair(scope, Relation::Production(production, side));
        pair.compare_responses(&production.capture.exchange.outcome, &actual.outcome);
        pair.compare_calls(production.get_calls(), production.get_calls_of(&actual.effects));
        pair.findings
    }

    /// The rows come first, because their keys explain values in the messages.
    pub(crate) fn compare_sides(&self, scope: &Scope) -> Findings {
        let latency = self.virtual_latencies.map(|[left, right]| left.max(right));
        let tolerances = [latency, self.virtual_duration].map(|it| self.get_time_tolerance(it));
        self.compare_with_control(scope, self, tolerances)
    }

    /// Compares the candidate with the control of the round `other`.
    fn compare_with_control(
        &self,
        scope: &Scope,
        other: &Self,
        [response_tolerance, effect_tolerance]: [TimeTolerance; 2],
    ) -> Findings {
        let (control, candidate) = (&other.control, &self.candidate);
        let mut pair = self.create_pair(scope, Relation::Sides);
        pair.time_tolerance = effect_tolerance;
        pair.compare_rows(control.list_rows(), candidate.list_rows());
        pair.time_tolerance = response_tolerance;
        pair.compare_responses(&control.outcome, &candidate.outcome);
        pair.time_tolerance = effect_tolerance;
        pair.compare_calls(
            other.production.get_calls_of(&control.effects),
            self.production.get_calls_of(&candidate.effects),
        );
        pair.compare_writes(&control.effects, &candidate.effects);
        pair.findings
    }

    /// Returns where the candidate differs from the control of the round `other`, which has equal inputs, except by noise.
    pub(crate) fn compare_across(&self, scope: &Scope, other: &Self) -> Vec<Deviation> {
        let tolerance = self.get_common_tolerance(other, Duration::ZERO);
        let mut findings = self.compare_with_control(scope, other, [tolerance; 2]);
        scope.remove_side_noise(&mut findings, Inputs::Equal, None, ReuseCheck::Skipped);
        findings.deviations
    }

    /// Returns where the control differs from its execution in the `earlier` round.
    pub(crate) fn compare_repetition(&self, scope: &Scope, earlier: &Self) -> Vec<Deviation> {
        self.compare_side(scope, Side::Control, earlier)
    }

    /// Returns where `side` differs from its execution in the `earlier` round.
    pub(crate) fn compare_side(&self, scope: &Scope, side: Side, earlier: &Self) -> Vec<Deviation> {
        let (left, right) = (earlier.get_observation(side), self.get_observation(side));
        let mut pair = self.create_pair(scope, Relation::Repetitions);
        if !self.is_clock_exact || !earlier.is_clock_exact || earlier.input_id != self.input_id {
            pair.time_tolerance = TimeTolerance::Everywhere;
        }
        // The messages come first, so that a key in them is seen to vary.
        pair.compare_responses(&left.outcome, &right.outcome);
        pair.compare_calls(
            earlier.production.get_calls_of(&left.effects),
            self.production.get_calls_of(&right.effects),
        );
        pair.compare_writes(&left.effects, &right.effects);
        pair.compare_rows(left.list_rows(), right.list_rows());
        pair.findings.deviations
    }

    /// Returns what this round's control would be blamed for as the candidate of the `earlier` round.
    pub(crate) fn compare_as_candidate(&self, scope: &Scope, earlier: &Self) -> Vec<Deviation> {
        let mut reference = earlier.compare_with_production(scope, Side::Control);
        scope.remove_production_noise(&mut reference);
        // The candidate must have each element that the control shares with production, and random samples share some.
        let (elements, others): (Vec<_>, _) = (self.compare_repetition(scope, earlier).into_iter())
            .partition(|found| found.field.contains("[]"));
        let remove_noise = |(deviations, reference)| {
            let mut findings = Findings { deviations, ..Findings::default() };
            scope.remove_side_noise(&mut findings, Inputs::Equal, reference, ReuseCheck::Skipped);
            findings.deviations
        };
        [(elements, Some(&reference)), (others, None)].into_iter().flat_map(remove_noise).collect()
    }

    /// Whether the candidate wrote the rows and the stores as the control did in the round `other`.
    pub(crate) fn has_rows_of(&self, scope: &Scope, other: &Self) -> bool {
        let mut pair = self.create_pair(scope, Relation::Sides);
        pair.time_tolerance = self.get_common_tolerance(other, self.production.capture.latency);
        pair.compare_rows(other.control.list_rows(), self.candidate.list_rows());
        pair.compare_writes(&other.control.effects, &self.candidate.effects);
        scope.remove_side_noise(&mut pair.findings, Inputs::Different, None, ReuseCheck::Skipped);
        pair.findings.deviations.is_empty()
    }

    pub(crate) fn assess(&self, scope: &Scope) -> RoundResult {
        let capture = &self.production.capture;
        let mut reference = self.compare_with_production(scope, Side::Control);
        let control_deviations = reference.deviations.clone();
        scope.remove_production_noise(&mut reference);
        let (mut candidate, mut production) = (self.compare_sides(scope), None);
        scope.remove_side_noise(&mut candidate, Inputs::Equal, Some(&reference), ReuseCheck::Full);
        let mut control_only = Vec::new();
        if !candidate.deviations.is_empty() {
            let mut findings = self.compare_with_production(scope, Side::Candidate);
            let own_deviations: Vec<_> = (findings.deviations)
                .extract_if(.., |found| has_own_term(found, &control_deviations))
                .collect();
            let all_deviations = findings.deviations.clone();
            scope.remove_production_noise(&mut findings);
            findings.deviations.extend(own_deviations);
            let is_at =
                |list: &[Deviation], at: &Deviation| list.iter().any(|other| other.is_at(at));
            let excused = candidate.deviations.extract_if(.., |deviation| {
                deviation.channel.is_captured()
                    && !is_at(&findings.deviations, deviation)
                    && is_at(&reference.deviations, deviation)
            });
            let excused = excused.inspect(|it| control_only.push(it.clone()));
            // The candidate's value is production's only up to noise.
            let noise = excused.filter(|deviation| is_at(&all_deviations, deviation));
            candidate.noise.extend(noise.map(Noise::from));
            // Any value passes for production's in a noisy field, but this one is not the control's.
            for deviation in &candidate.deviations {
                if deviation.channel.is_captured()
                    && !deviation.terms.is_empty()
                    && !is_at(&findings.deviations, deviation)
                {
                    let own = all_deviations.iter().find(|other| other.is_at(deviation));
                    findings.deviations.push(own.unwrap_or(deviation).clone());
                }
            }
            production = Some(findings.deviations);
        }
        let is_read = is_safe_method(&capture.exchange.request.method);
        let has_unanswered_call =
            self.control.list_calls().any(|call| call.answer == CallAnswer::Unanswered);
        let with_inputs = candidate.deviations.iter().filter(|found| self.has_input_term(found));
        RoundResult {
            input_fields: with_inputs.map(|found| found.field.clone()).collect(),
            has_unanswered_call,
            needs_second_draw: candidate.needs_second_draw,
            reference: reference.deviations,
            candidate: candidate.deviations,
            restored_count: 0,
            control_only,
            is_replaced_repetition: false,
            is_from_path_samples: false,
            repeated_fields: Vec::new(),
            noise: candidate.noise,
            production,
            is_control_usable: get_status(&self.control.outcome)
                == get_status(&capture.exchange.outcome)
                && !has_unanswered_call,
            is_read_only: is_read
                || !(scope.settings.has_database || scope.settings.has_message_sink),
            input_id: self.input_id,
            has_new_processes: self.has_new_processes,
            has_running_clock: self.has_running_clock,
            notes: scope.notes.take(),
        }
    }
}

/// Whether the candidate's `deviation` from production is in a term of a text where the control has
/// production's. Such a term is no noise, whatever its format.
fn has_own_term(deviation: &Deviation, control_deviations: &[Deviation]) -> bool {
    let at_field = control_deviations.iter().filter(|other| other.is_at(deviation));
    let control_terms = at_field.flat_map(|other| &other.terms);
    control_terms.clone().next().is_some()
        && deviation.terms.iter().filter(|term| !term.is_whole).any(|term| {
            !control_terms.clone().any(|other| other.reference.contains(&term.reference))
        })
}

impl Comparator {
    pub(crate) fn use_scope<T>(&self, round: &Round, action: impl FnOnce(&Scope) -> T) -> T {
        let capture = &round.production.capture;
        action(&Scope::new(&self.settings, &format_route(capture), capture.header.timestamp))
    }

    /// Returns the identifiers of the session after `round`.
    pub fn learn_identifiers(&self, round: &Round) -> SessionIdentifiers {
        self.extend_identifiers(round.identifiers.clone(), round)
    }

    /// Returns `known` with the identifiers that `round` has generated.
    pub fn extend_identifiers(
        &self,
        known: SessionIdentifiers,
        round: &Round,
    ) -> SessionIdentifiers {
        self.use_scope(round, |scope| {
            let reference = round.compare_with_production(scope, Side::Control);
            let candidate = round.compare_sides(scope);
            let SessionIdentifiers { mut messages, mut keys, clock_skew } = known;
            messages.take_new_serials();
            learn_identifiers(scope, &mut messages, &round.production, &reference, &candidate);
            let serials = messages.take_new_serials();
            mark_coincidences(&mut messages, &round.production.capture.exchange.request, &serials);
            keys.extend(&candidate.new_keys);
            SessionIdentifiers { messages, keys, clock_skew }
        })
    }

    /// Returns how far the control's response and calls are from production's. It is 0 if
    /// they are reproduced, and at least [`OTHER_PATH_DISTANCE`] for another status or other calls.
    pub fn measure_distance(&self, round: &Round) -> usize {
        self.use_scope(round, |scope| {
            let mut findings = round.compare_with_production(scope, Side::Control);
            scope.remove_production_noise(&mut findings);
            let weigh = |deviation: &Deviation| match deviation.channel {
                _ if deviation.field == "status" => OTHER_STATUS_DISTANCE,
                Channel::Calls if deviation.is_structural() => OTHER_PATH_DISTANCE,
                _ => 1,
            };
            findings.deviations.iter().map(weigh).sum()
        })
    }

    /// Whether the control did the same in `round` as in the `earlier` one, apart from known noise.
    pub fn is_control_repeated(&self, round: &Round, earlier: &Round) -> bool {
        self.use_scope(round, |scope| {
            let deviations = round.compare_repetition(scope, earlier);
            let profile = scope.profile();
            deviations.iter().all(|it| profile.get_variation(scope.route, &it.field).is_some())
        })
    }

    /// Learns the generated values in which the controls of both `rounds` differ from that of an `earlier` one
    /// with equal inputs.
    pub fn learn_random_values(&self, rounds: [&Round; 2], earlier: &Round) {
        self.use_scope(earlier, |scope| {
            let [mut deviations, others] = rounds.map(|it| it.compare_repetition(scope, earlier));
            deviations.retain(|deviation| others.iter().any(|other| other.is_at(deviation)));
            scope.learn_variations(&deviations, Inputs::Equal, false);
        });
    }

    /// Whether the candidate differs from the control in `round`, beyond the noise that is known.
    pub fn do_sides_differ(&self, round: &Round) -> bool {
        self.use_scope(round, |scope| {
            let mut findings = round.compare_sides(scope);
            scope.remove_side_noise(&mut findings, Inputs::Equal, None, ReuseCheck::Skipped);
            !findings.deviations.is_empty()
        })
    }

    /// Returns the fields in which the candidate differs from the control in `round`, except by noise.
    pub fn list_side_differences(&self, round: &Round) -> BTreeSet<String> {
        let deviations = self.use_scope(round, |scope| round.assess(scope).candidate);
        deviations.into_iter().map(|deviation| deviation.field).collect()
    }

    /// Whether a rule covers a difference between the sides' store writes in `round`.
    pub fn has_ruled_write(&self, round: &Round) -> bool {
        if self.settings.rules.list_fields().next().is_none() {
            return false;
        }
        let mut writes = round.clone();
        writes.candidate.outcome = writes.control.outcome.clone();
        for side in [&mut writes.candidate, &mut writes.control] {
            side.effects.retain(|effect| effect.as_write().is_some());
        }
        self.use_scope(round, |scope| {
            writes.compare_sides(scope);
            !scope.notes.take().used_rules.is_empty()
        })
    }

    /// Returns production's and the control's value wherever they differ in `round`.
    pub fn list_changed_values(&self, round: &Round) -> Vec<(String, String)> {
        self.use_scope(round, |scope| {
            let mut findings = round.compare_with_production(scope, Side::Control);
            scope.remove_production_noise(&mut findings);
            let terms = findings.deviations.into_iter().flat_map(|found| found.terms);
            terms.map(|term| (term.reference, term.actual)).collect()
        })
    }

    /// Returns a hash of the control's values for each field in which it differs from production in `round`.
    pub fn hash_unreproduced_fields(&self, round: &Round) -> BTreeMap<String, u64> {
        self.use_scope(round, |scope| {
            let mut findings = round.compare_with_production(scope, Side::Control);
            scope.remove_production_noise(&mut findings);
            let mut hashes = BTreeMap::<_, u64>::new();
            for Deviation { field, actual, .. } in findings.deviations {
                let hash = hashes.entry(field).or_default();
                *hash = hash.wrapping_add(actual.map_or(1, |value| value.hash));
            }
            hashes
        })
    }

    /// Compares a transaction of the control in `round` with one of production's. Returns
    /// `None` if production's lacks one of its rows.
    pub fn compare_with_logged_rows<'r>(
        &self,
        round: &Round,
        logged_rows: impl Iterator<Item = &'r RowChange>,
        rows: impl Iterator<Item = &'r RowChange>,
        known_keys: &[(String, String)],
    ) -> Option<RowAgreement> {
        self.use_scope(round, |scope| {
            let relation = Relation::Production(&round.production, Side::Control);
            let mut pair = round.create_pair(scope, relation);
            pair.new_keys.extend(known_keys);
            pair.compare_rows(logged_rows, rows);
            let mut findings = pair.findings;
            scope.remove_production_noise(&mut findings);
            let is_whole_row = |deviation: &Deviation| deviation.field.contains(' ');
            (!findings.deviations.iter().any(is_whole_row)).then(|| RowAgreement {
                differing_fields: findings.deviations.into_iter().map(|it| it.field).collect(),
                keys: findings.new_keys,
            })
        })
    }

    /// Returns the rows that the candidate left differently from the control in the `effects` of `round`. `keys` are
    /// those of [`RowAgreement::keys`].
    pub fn list_row_differences(
        &self,
        round: &Round,
        effects: &EffectSelection,
        keys: &[(String, String)],
    ) -> Vec<RowDifference> {
        self.use_scope(round, |scope| {
            let mut pair = round.create_pair(scope, Relation::Sides);
            // The selected effects may refer to the keys that the others have generated.
            if !matches!(effects, EffectSelection::All) {
                pair.compare_rows(round.control.list_rows(), round.candidate.list_rows());
            }
            let [control, candidate] =
                [Side::Control, Side::Candidate].map(|side| effects.list_rows(round, side));
            pair.list_row_differences(control, candidate, keys)
        })
    }
}

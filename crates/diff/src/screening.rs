//! The comparison of a request that ran among others. It can show a match, and nothing else.

use shadowtee_capture::{Capture, Request, RowChange, RowOperation};
use shadowtee_verdict::{
    Channel, Comparison, DifferenceKind, InconclusiveReason, Measurement, Side, Suspect,
    VerdictKind,
};

use crate::channel::{Calls, SHARED_CALL_SUFFIX};
use crate::comparator::{Comparator, build_comparison};
use crate::deviation::Deviation;
use crate::differences::ThreeWay;
use crate::identifier::{KeyMap, SessionState, learn_identifiers, mark_coincidences};
use crate::input::{
    CallAnswer, Effect, Observation, ObservedCall, Production, format_route, measure_outcome,
};
use crate::pair::{Findings, Pair, Relation, TimeTolerance};
use crate::profile::{Inputs, ReuseCheck, Variation};
use crate::scope::{Notes, Scope};

/// A shorter value occurs in a call by chance.
const MIN_SEARCHED_TERM_LENGTH: usize = 4;
/// A request with more deviations is executed again, whatever is learned about them.
const MAX_DEVIATION_COUNT: usize = 64;

/// What remains unexplained about a request. It holds no body of the request or the responses.
#[derive(Debug)]
pub struct Screening {
    production: Production,
    route: String,
    /// Production's, the candidate's and the control's.
    measurements: [Option<Measurement>; 3],
    /// Between production and the control, or the candidate in a run without a control.
    reference: Findings,
    /// Between the control and the candidate.
    candidate: Findings,
    /// Between production and the candidate, if the sides have differed.
    candidate_from_production: Option<Findings>,
    is_truncated: bool,
    has_derived_value: bool,
    profile_version: u64,
    notes: Notes,
}

impl Screening {
    /// `METHOD template`.
    pub fn route(&self) -> &str {
        &self.route
    }

    /// Whether the candidate has a value that can be checked only when both sides have equal inputs.
    pub fn has_derived_value(&self) -> bool {
        self.has_derived_value
    }

    /// Whether production gave a complete response.
    pub fn is_comparable(&self) -> bool {
        self.production.capture.exchange.outcome.response().is_some()
    }

    /// Returns the only side that differs from production in a field in which the other does not,
    /// except in the deviations that `is_explained` accepts. It must treat both sides alike.
    pub(crate) fn find_lone_side(&self, is_explained: impl Fn(&Deviation) -> bool) -> Option<Side> {
        let (candidate, control) = (self.candidate_from_production.as_ref()?, &self.reference);
        if self.candidate.deviations.iter().all(&is_explained) {
            return None;
        }
        let deviates_alone = |own: &Findings, other: &Findings| {
            own.deviations.iter().filter(|found| !is_explained(found)).any(|found| {
                !other
                    .deviations
                    .iter()
                    .any(|it| it.is_at(found) || it.field == "status" && !is_explained(it))
            })
        };
        match (deviates_alone(candidate, control), deviates_alone(control, candidate)) {
            (true, false) => Some(Side::Candidate),
            (false, true) => Some(Side::Control),
            _ => None,
        }
    }

    /// Whether the candidate's response or calls differ from the control's.
    pub fn do_sides_differ(&self) -> bool {
        !self.candidate.deviations.is_empty()
    }

    /// Whether the reference side had production's response and calls.
    pub fn is_reproduced(&self) -> bool {
        self.reference.deviations.is_empty()
    }

    /// Whether the reference side had another status than production, or other calls.
    pub fn has_other_path(&self) -> bool {
        self.reference.deviations.iter().any(|found| {
            found.field == "status" || found.channel == Channel::Calls && found.is_structural()
        })
    }

    /// Returns the only side that sent a stub a value which the `control` does not send when it is executed
    /// alone. Production has no such call.
    pub(crate) fn find_side_with_other_call(
        &self,
        control: &Observation,
        is_explained: impl Fn(&Deviation) -> bool,
    ) -> Option<Side> {
        let is_sent = |value: &String| {
            control.list_calls().any(|ObservedCall { request, .. }| {
                request.target.contains(value)
                    || String::from_utf8_lossy(&request.body).contains(value)
            })
        };
        let deviations = (self.candidate.deviations.iter())
            .filter(|found| found.field.contains(SHARED_CALL_SUFFIX) && !is_explained(found));
        let terms = (deviations.flat_map(|found| &found.terms))
            .filter(|term| term.actual.len().min(term.reference.len()) >= MIN_SEARCHED_TERM_LENGTH);
        let mut sides =
            terms.filter_map(|term| match [&term.actual, &term.reference].map(is_sent) {
                [false, true] => Some(Side::Candidate),
                [true, false] => Some(Side::Control),
                _ => None,
            });
        sides.next().filter(|&first| sides.all(|side| side == first))
    }

    /// Returns the only side that lacks one of production's calls.
    pub fn find_side_without_call(&self) -> Option<Side> {
        let lacks_call = |findings: &Findings| {
            let mut deviations = findings.deviations.iter();
            deviations.any(|it| it.channel == Channel::Calls && it.kind == DifferenceKind::Missing)
        };
        match [self.candidate_from_production.as_ref()?, &self.reference].map(lacks_call) {
            [true, false] => Some(Side::Candidate),
            [false, true] => Some(Side::Control),
            _ => None,
        }
    }

    /// Whether a side's calls differ from production's or from the other side's.
    pub fn has_call_deviation(&self) -> bool {
        let mut deviations = self.reference.deviations.iter().chain(&self.candidate.deviations);
        deviations.any(|found| found.channel == Channel::Calls)
    }

    /// Returns the fields in which the candidate differed while the control had production's values.
    pub fn list_candidate_fields(&self) -> Vec<String> {
        let deviations = self.candidate.deviations.iter().filter(|found| {
            let is_at = |other: &Deviation| {
                other.is_at(found) || other.is_structural() || other.field == "status"
            };
            !self.reference.deviations.iter().any(is_at)
        });
        deviations.map(|found| found.field.clone()).collect()
    }

    /// An estimate of the memory that the value holds.
    pub fn estimate_size(&self) -> usize {
        let findings = [&self.reference, &self.candidate];
        let findings = findings.into_iter().chain(&self.candidate_from_production);
        size_of::<Self>()
            + self.production.calls.iter().map(Capture::estimate_size).sum::<usize>()
            + (findings.flat_map(|findings| &findings.deviations))
                .map(Deviation::estimate_size)
                .sum::<usize>()
    }

    fn get_reference_side(&self) -> Side {
        if self.measurements[2].is_some() { Side::Control } else { Side::Candidate }
    }

    /// Copies the latencies and errors into `comparison`, since they are those under the run's load.
    pub fn copy_measurements(&self, comparison: &mut Comparison) {
        [comparison.production, comparison.candidate, comparison.control] = self.measurements;
    }
}

/// The route, and the fields that deviate from production and between the sides. It has no values.
impl std::fmt::Display for Screening {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [reference, candidate] = [&self.reference, &self.candidate]
            .map(|findings| Vec::from_iter(findings.deviations.iter().map(|found| &found.field)));
        write!(formatter, "{}: {reference:?}/{candidate:?}", self.route)
    }
}

/// Only such a deviation between the sides is worth a third comparison.
fn has_nonrandom_deviation(scope: &Scope, findings: &Findings) -> bool {
    let profile = scope.profile();
    let mut fields = findings.deviations.iter().map(|deviation| &deviation.field);
    fields.any(|field| profile.get_variation(scope.route, field) != Some(Variation::Random))
}

impl Comparator {
    /// Compares the responses and the calls so far, and adds their identifiers to `session`.
    pub fn screen_request(
        &self,
        session: &mut SessionState,
        mut production: Production,
        candidate: &Observation,
        control: Option<&Observation>,
    ) -> Screening {
        let (route, capture) = (format_route(&production.capture), &production.capture);
        let scope = Scope::new(&self.settings, &route, capture.header.timestamp);
        let compare_with_production = |session: &SessionState, side, observation: &Observation| {
            let mut pair = Pair::new(&scope, Relation::Production(&production, side), session);
            pair.lacks_control = control.is_none();
            if capture.exchange.outcome.response().is_some() {
                pair.compare_responses(&capture.exchange.outcome, &observation.outcome);
                pair.compare_calls(
                    production.get_calls(),
                    production.get_calls_of(&observation.effects),
                );
            }
            pair.findings
        };
        let mut reference = match control {
            Some(control) => compare_with_production(session, Side::Control, control),
            None => compare_with_production(session, Side::Candidate, candidate),
        };
        let between_sides = control.map(|control| {
            let mut pair = Pair::new(&scope, Relation::Sides, session);
            pair.time_tolerance = TimeTolerance::Fields(&reference.generated_fields);
            pair.compare_responses(&control.outcome, &candidate.outcome);
            pair.compare_calls(
                production.get_calls_of(&control.effects),
                production.get_calls_of(&candidate.effects),
            );
            pair.findings
        });
        let candidate_from_production = (between_sides.as_ref())
            .is_some_and(|findings| has_nonrandom_deviation(&scope, findings))
            .then(|| compare_with_production(session, Side::Candidate, candidate));

        session.take_new_serials();
        learn_identifiers(&scope, session, &production, &reference, between_sides.as_ref());
        let serials = session.take_new_serials();
        mark_coincidences(session, &capture.exchange.request, &serials);
        reference.credentials = Vec::new();

        let notes = scope.notes.take();
        let measurement = measure_outcome(&capture.exchange.outcome, capture.latency);
        production.release_messages();
        let mut screening = Screening {
            production,
            route,
            measurements: [
                Some(measurement),
                Some(candidate.measure()),
                control.map(Observation::measure),
            ],
            reference,
            candidate: between_sides.unwrap_or_default(),
            candidate_from_production,
            is_truncated: false,
            has_derived_value: false,
            profile_version: 0,
            notes,
        };
        self.remove_noise(&mut screening);
        screening
    }

    /// Compares the calls again, after a side has made one since [`Self::screen_request`].
    pub fn screen_late_calls(
        &self,
        session: &mut SessionState,
        screening: &mut Screening,
        candidate: &[Effect],
        control: Option<&[Effect]>,
    ) {
        let (production, side) = (&screening.production, screening.get_reference_side());
        let scope =
            Scope::new(&self.settings, &screening.route, production.capture.header.timestamp);
        scope.notes.replace(std::mem::take(&mut screening.notes));
        let compare_with_production = |side, effects| {
            let mut pair = Pair::new(&scope, Relation::Production(production, side), session);
            pair.lacks_control = control.is_none();
            pair.compare_calls(production.get_calls(), production.get_calls_of(effects));
            pair.findings
        };
        let reference = compare_with_production(side, control.unwrap_or(candidate));
        let between_sides = control.map(|control| {
            let mut pair = Pair::new(&scope, Relation::Sides, session);
            pair.time_tolerance = TimeTolerance::Fields(&reference.generated_fields);
            pair.compare_calls(
                production.get_calls_of(control),
                production.get_calls_of(candidate),
            );
            pair.findings
        });
        let candidate_from_production = (screening.candidate_from_production.is_some()
            || between_sides.as_ref().is_some_and(|found| has_nonrandom_deviation(&scope, found)))
        .then(|| compare_with_production(Side::Candidate, candidate));
        learn_identifiers(&scope, session, production, &reference, between_sides.as_ref());
        screening.notes = scope.notes.take();
        let replace_calls = |findings: &mut Findings, new: Findings| {
            // An earlier changed value may have become a known identifier, so it stays.
            let is_outdated =
                |old: &Deviation| old.channel == Channel::Calls && old.is_structural();
            findings.deviations.retain(|old| !is_outdated(old));
            findings.deviations.extend(new.deviations);
            findings.generated_fields.extend(new.generated_fields);
            findings.has_tolerated_time |= new.has_tolerated_time;
        };
        if let Some(new) = candidate_from_production {
            // Until now, the candidate had the control's deviations.
            let findings = screening.candidate_from_production.get_or_insert_with(|| Findings {
                deviations: screening.reference.deviations.clone(),
                ..Findings::default()
            });
            replace_calls(findings, new);
        }
        replace_calls(&mut screening.reference, reference);
        replace_calls(&mut screening.candidate, between_sides.unwrap_or_default());
        self.remove_noise(screening);
    }

    fn remove_noise(&self, screening: &mut Screening) {
        screening.profile_version = self.profile_version();
        let Screening { reference, candidate, candidate_from_production, .. } = screening;
        screening.has_derived_value |= candidate.has_tolerated_time;
        if reference.deviations.is_empty() && candidate.deviations.is_empty() {
            return;
        }
        let timestamp = screening.production.capture.header.timestamp;
        let scope = Scope::new(&self.settings, &screening.route, timestamp);
        scope.notes.replace(std::mem::take(&mut screening.notes));
        scope.remove_production_noise(reference);
        screening.has_derived_value |= scope.remove_side_noise(
            candidate,
            Inputs::Different,
            Some(reference),
            ReuseCheck::Full,
        );
        if let Some(findings) = candidate_from_production {
            scope.remove_production_noise(findings);
        }
        for findings in [reference, candidate].into_iter().chain(candidate_from_production) {
            screening.is_truncated |= findings.deviations.len() > MAX_DEVIATION_COUNT;
            findings.deviations.truncate(MAX_DEVIATION_COUNT);
            findings.deviations.shrink_to_fit();
        }
        screening.notes = scope.notes.take();
    }

    /// Removes the deviations that have been found to be noise since the last call.
    pub fn update_screening(&self, screening: &mut Screening) {
        if screening.profile_version != self.profile_version() {
            self.remove_noise(screening);
        }
    }

    /// Whether the request's response and calls match, by all that has been learned so far. An
    /// accepted difference counts once an execution alone has shown that it is the candidate's.
    pub fn is_screened_match(&self, screening: &mut Screening) -> bool {
        self.update_screening(screening);
        let scope = Scope::new(&self.settings, &screening.route, Default::default());
        let is_accepted = |deviation: &Deviation| {
            scope.profile().is_regression(scope.route, &deviation.field)
                && scope.find_acceptance(deviation).is_some()
        };
        let has_control = screening.get_reference_side() == Side::Control;
        !screening.is_truncated
            && (screening.reference.deviations.iter())
                .all(|found| !has_control && is_accepted(found))
            && screening.candidate.deviations.iter().all(is_accepted)
    }

    /// Returns the comparison of a request that is not executed again: a match if `reason` is `None`.
    pub fn conclude_screening(
        &self,
        screening: Screening,
        reason: Option<InconclusiveReason>,
    ) -> Comparison {
        let sides = ThreeWay {
            reference_side: screening.get_reference_side(),
            reference: &screening.reference.deviations,
            candidate: &screening.candidate.deviations,
            production: screening
                .candidate_from_production
                .as_ref()
                .map_or(&[], |found| &found.deviations),
        };
        let header = &screening.production.capture.header;
        let mut scope = Scope::new(&self.settings, &screening.route, header.timestamp);
        if !sides.reference.is_empty() || !sides.candidate.is_empty() {
            scope.masked_texts = screening.production.list_masked_texts();
        }
        scope.notes.replace(screening.notes);
        let findings = scope.list_differences(sides, |_| reason.is_none(), Suspect::Replay);
        let differences = findings.into_iter().map(|finding| finding.difference).collect();
        let (kind, notes) =
            (reason.map_or(VerdictKind::Match, VerdictKind::Inconclusive), scope.notes.take());
        let [production, candidate, control] = screening.measurements;
        let comparison = build_comparison(header, screening.route, kind, differences, notes);
        Comparison { production, candidate, control, ..comparison }
    }

    /// Learns which values vary between the transactions of two starts of the control. Returns whether any does.
    pub fn learn_from_startups(
        &self,
        startups: [&[Effect]; 2],
        timestamp: shadowtee_capture::Timestamp,
    ) -> bool {
        let (scope, session) = (Scope::new(&self.settings, "", timestamp), SessionState::default());
        let mut pair = Pair::new(&scope, Relation::Repetitions, &session);
        pair.time_tolerance = TimeTolerance::Everywhere;
        let [left, right] = startups.map(|effects| effects.iter().flat_map(Effect::as_rows));
        pair.compare_writes(startups[0], startups[1]);
        pair.compare_rows(left, right);
        scope.learn_variations(&pair.findings.deviations, Inputs::Equal, true);
        !pair.findings.deviations.is_empty()
    }

    /// Whether two transactions of one side make the same changes, in the sense of [`Self::pair_effects`].
    /// It learns nothing from them.
    pub fn are_transactions_equal(
        &self,
        [left, right]: [&[RowChange]; 2],
        timestamp: shadowtee_capture::Timestamp,
    ) -> bool {
        let (scope, session) = (Scope::new(&self.settings, "", timestamp), SessionState::default());
        let mut pair = Pair::new(&scope, Relation::Sides, &session);
        pair.time_tolerance = TimeTolerance::Everywhere;
        pair.compare_rows(left.iter(), right.iter());
        scope.remove_side_noise(&mut pair.findings, Inputs::Different, None, ReuseCheck::Skipped);
        pair.findings.deviations.is_empty()
    }

    /// Whether two effects whose requests are unknown are equal. If so, `keys` gets the keys that
    /// they generated. `recording` is the one that answered both, if they are calls.
    pub fn pair_effects(
        &self,
        keys: &mut KeyMap,
        [candidate, control]: [&Effect; 2],
        recording: Option<&Capture>,
        timestamp: shadowtee_capture::Timestamp,
    ) -> Option<EffectPairing> {
        let (scope, session) = (Scope::new(&self.settings, "", timestamp), SessionState::default());
        let mut pair = Pair::new(&scope, Relation::Sides, &session);
        (pair.known_keys, pair.time_tolerance) = (Some(&*keys), TimeTolerance::Everywhere);
        match (control, candidate) {
            (Effect::Transaction(left), Effect::Transaction(right)) => {
                // The changes past the size limit are unknown, so they may differ.
                if left.iter().chain(right).any(|row| row.operation == RowOperation::Omitted) {
                    return None;
                }
                pair.compare_rows(left.iter(), right.iter());
            }
            (Effect::Write(_), Effect::Write(_)) => {
                pair.compare_writes(std::slice::from_ref(control), std::slice::from_ref(candidate));
            }
            (Effect::Call(left), Effect::Call(right)) => {
                let to_effects = |request: &Request| {
                    [Effect::Call(ObservedCall {
                        request: request.clone(),
                        answer: recording
                            .map_or(CallAnswer::Unanswered, |_| CallAnswer::Recording(0)),
                    })]
                };
                let [left, right] = [&left.request, &right.request].map(to_effects);
                let recordings = recording.map_or(&[][..], std::slice::from_ref);
                let [left, right] =
                    [&left, &right].map(|effects| Calls { recordings, effects: Some(effects) });
                pair.compare_calls(left, right);
            }
            _ => return None,
        }
        let mut findings = pair.findings;
        let mut trial = Findings { deviations: findings.deviations.clone(), ..Findings::default() };
        scope.remove_side_noise(&mut trial, Inputs::Different, None, ReuseCheck::Skipped);
        if !trial.deviations.is_empty() {
            return None;
        }
        let has_derived_value =
            scope.remove_side_noise(&mut findings, Inputs::Different, None, ReuseCheck::Tentative)
                || findings.has_tolerated_time
                || findings.needs_second_draw;
        findings.deviations.is_empty().then(|| {
            keys.extend(&findings.new_keys);
            let Notes { schema_changes, used_rules, .. } = scope.notes.take();
            let has_added_value = findings.has_added_value;
            EffectPairing { schema_changes, has_added_value, used_rules, has_derived_value }
        })
    }
}

/// What the comparison of two equal effects noted.
#[derive(Debug)]
pub struct EffectPairing {
    /// The columns that only one side has.
    pub schema_changes: Vec<String>,
    /// Whether the candidate gave one of its own a value that production's write would not leave there.
    pub has_added_value: bool,
    /// The names of the rules that applied.
    pub used_rules: Vec<std::sync::Arc<str>>,
    /// Whether they differ in a value that can be checked only when both sides have equal inputs.
    pub has_derived_value: bool,
}

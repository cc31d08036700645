//! Decides whether two overlapped requests did what one of their serial orders does. Each side is compared
//! only with itself.

use std::collections::BTreeSet;
use std::time::Duration;

use shadowtee_capture::Outcome;
use shadowtee_verdict::{Channel, DifferenceKind, Race};

use crate::channel::SHARED_CALL_SUFFIX;
use crate::comparator::Comparator;
use crate::deviation::{Deviation, ValueSummary};
use crate::differences::scrub_and_truncate;
use crate::identifier::SessionState;
use crate::input::{CallAnswer, Effect, ObservedCall, Production, format_route};
use crate::pair::{Pair, Relation, TimeTolerance};
use crate::profile::is_changed_duration;
use crate::scope::{MAX_FIELD_BYTES, Scope};

/// One execution of two requests on one side.
#[derive(Clone, Debug)]
pub struct Trial {
    /// The response to each request.
    pub outcomes: [Outcome; 2],
    /// The calls of each request. Those without context are the first one's.
    pub calls: [Vec<Effect>; 2],
    /// The rows and store writes of both.
    pub writes: Vec<Effect>,
    /// The virtual time from each request to its response.
    pub latencies: [Duration; 2],
}

/// The fields that show no race of the candidate: they vary without an overlap, or the control races there too.
#[derive(Clone, Debug, Default)]
pub struct ExcusedFields(BTreeSet<(Channel, String)>);

/// Compares the trials of two requests.
pub struct RaceAnalysis<'a> {
    /// It has the rules and the noise profile.
    pub comparator: &'a Comparator,
    /// Each request, with the recordings that answer its calls in a trial.
    pub productions: [&'a Production; 2],
    /// It grows with the trials.
    pub excused: &'a mut ExcusedFields,
}

/// A deviation, with the index of the request that has it.
type Anomaly = (usize, Deviation);

/// Returns the calls of `trials`, with a stub's answer for each destination that has had one in either. A job's call
/// gets a recording only while a response is awaited, and an overlap changes how long that is.
fn unify_answers(trials: [&Trial; 2]) -> [[Vec<Effect>; 2]; 2] {
    fn get_destination(ObservedCall { request, .. }: &ObservedCall) -> [&str; 3] {
        [&request.method, &request.authority, request.path()]
    }
    let calls = trials.iter().flat_map(|it| it.calls.iter().flatten()).filter_map(Effect::as_call);
    let stubbed_calls = calls.filter(|call| call.answer == CallAnswer::StubbedWrite);
    let destinations = BTreeSet::from_iter(stubbed_calls.map(get_destination));
    let mut calls = trials.map(|trial| trial.calls.clone());
    for effect in calls.iter_mut().flatten().flatten() {
        if let Effect::Call(call) = effect
            && destinations.iter().any(|it| *it == get_destination(call))
        {
            call.answer = CallAnswer::StubbedWrite;
        }
    }
    calls
}

impl RaceAnalysis<'_> {
    /// Whether two trials differ in no field that can show a race.
    pub fn are_equal(&self, left: &Trial, right: &Trial) -> bool {
        self.compare_trials(left, right).is_empty()
    }

    /// Excuses the fields that differ between two trials of one order.
    pub fn excuse_variations(&mut self, left: &Trial, right: &Trial) {
        self.excuse(self.compare_trials(left, right));
    }

    /// Excuses the fields in which the control's `overlapped` trial differs from its `serial` ones, unless it
    /// equals one of them. Returns whether there were any.
    pub fn excuse_anomalies(&mut self, serial: &[Trial; 2], overlapped: &Trial) -> bool {
        let anomalies = serial.each_ref().map(|order| self.compare_trials(order, overlapped));
        let has_anomaly = !anomalies.iter().any(Vec::is_empty);
        self.excuse(anomalies.into_iter().flatten().filter(|_| has_anomaly));
        has_anomaly
    }

    /// Returns how `overlapped` differs from the nearest of the two `serial` orders, each with the index of
    /// its request. It is empty if one order has the same result.
    pub fn list_races(&self, serial: &[Trial; 2], overlapped: &Trial) -> Vec<(usize, Race)> {
        let anomalies = serial.iter().map(|order| self.compare_trials(order, overlapped));
        let nearest = anomalies.min_by_key(Vec::len).into_iter().flatten();
        nearest.map(|(index, deviation)| (index, self.describe_race(index, &deviation))).collect()
    }

    fn excuse(&mut self, anomalies: impl IntoIterator<Item = Anomaly>) {
        self.excused.0.extend(anomalies.into_iter().map(|(_, it)| (it.channel, it.field)));
    }

    fn use_scope<T>(&self, index: usize, action: impl FnOnce(&Scope) -> T) -> T {
        let capture = &self.productions[index].capture;
        let route = format_route(capture);
        action(&Scope::new(&self.comparator.settings, &route, capture.header.timestamp))
    }

    fn describe_race(&self, index: usize, deviation: &Deviation) -> Race {
        let captures = [index, 1 - index].map(|index| &self.productions[index].capture);
        self.use_scope(index, |scope| {
            let render = |value: &Option<ValueSummary>| Some(value.as_ref()?.render_text(scope));
            Race {
                channel: deviation.channel,
                field: scrub_and_truncate(scope.masker(), &[], &deviation.field, MAX_FIELD_BYTES),
                kind: deviation.kind,
                serial_value: render(&deviation.reference),
                overlapped_value: render(&deviation.actual),
                request_ids: captures.map(|capture| capture.header.id),
                other_route: format_route(captures[1]),
            }
        })
    }

    fn compare_trials(&self, reference: &Trial, actual: &Trial) -> Vec<Anomaly> {
        let deviations = [0, 1].map(|index| {
            self.use_scope(index, |scope| self.compare_request(scope, index, [reference, actual]))
        });
        // A rule or the noise of either route explains a write, whose owner is unknown.
        let is_unexplained = |(index, deviation): &(usize, &Deviation)| {
            deviation.channel.is_captured()
                || deviations[1 - index].iter().any(|other| other.is_at(deviation))
        };
        let anomalies =
            (0..2).flat_map(|index| deviations[index].iter().map(move |it| (index, it)));
        anomalies.filter(is_unexplained).map(|(index, it)| (index, it.clone())).collect()
    }

    fn compare_request(&self, scope: &Scope, index: usize, trials: [&Trial; 2]) -> Vec<Deviation> {
        let ([reference, actual], session) = (trials, SessionState::default());
        let calls = unify_answers(trials);
        let [reference_calls, actual_calls] = calls
            .each_ref()
            .map(|calls| [0, 1].map(|it| self.productions[it].get_calls_of(&calls[it])));
        let create_pair = || {
            let mut pair = Pair::new(scope, Relation::Sides, &session);
            pair.time_tolerance = TimeTolerance::Everywhere;
            pair
        };
        let mut pair = create_pair();
        let [reference_rows, actual_rows] =
            trials.map(|trial| trial.writes.iter().flat_map(Effect::as_rows));
        pair.compare_rows(reference_rows, actual_rows);
        pair.compare_responses(&reference.outcomes[index], &actual.outcomes[index]);
        pair.compare_calls(reference_calls[index], actual_calls[index]);
        pair.compare_writes(&reference.writes, &actual.writes);
        // A stub also gets gauges and durations, which an overlap rightly changes.
        let is_stub_value =
            |it: &Deviation| it.field.contains(SHARED_CALL_SUFFIX) && !it.terms.is_empty();
        let is_other_requests_value = |deviation: &Deviation| {
            let mut pair = create_pair();
            pair.compare_calls(reference_calls[index], reference_calls[1 - index]);
            let others = pair.findings.deviations.iter().filter(|it| it.is_at(deviation));
            let mut other_terms = others.flat_map(|other| &other.terms);
            other_terms.any(|other| deviation.terms.iter().any(|it| it.actual == other.actual))
        };
        let is_noise = |it: &Deviation| {
            !it.terms.is_empty() && scope.profile().get_variation(scope.route, &it.field).is_some()
        };
        // A lock rightly lengthens the duration that the waiting request measures.
        let is_duration = |deviation: &Deviation| {
            let mut owners = (0..2).filter(|&it| it == index || !deviation.channel.is_captured());
            owners.any(|owner| is_changed_duration(deviation, trials.map(|it| it.latencies[owner])))
        };
        let mut deviations = pair.findings.deviations;
        deviations.retain(|it| {
            !(self.excused.0.contains(&(it.channel, it.field.clone()))
                || (it.kind == DifferenceKind::Reordered && it.channel == Channel::Writes)
                || is_noise(it)
                || is_duration(it)
                || scope.find_acceptance(it).is_some()
                || (is_stub_value(it) && !is_other_requests_value(it)))
        });
        deviations
    }
}

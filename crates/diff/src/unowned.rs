//! Compares and learns from effects that belong to no request: those of a start or of a background job.

use foldhash::HashSet;
use shadowtee_capture::{RowOperation, Timestamp};
use shadowtee_verdict::Channel;

use crate::channel::Calls;
use crate::clearing::ControlChanges;
use crate::comparator::Comparator;
use crate::deviation::Deviation;
use crate::identifier::{KeyMap, SessionState};
use crate::input::{CallAnswer, Effect, ObservedCall};
use crate::pair::{Findings, Pair, Relation, TimeTolerance};
use crate::profile::{Inputs, ReuseCheck};
use crate::scope::Scope;

/// With fewer runs of a job, a number can change in each by chance.
const MIN_COUNTED_RUN_COUNT: usize = 3;

/// Compares the calls among `effects`, whatever has answered them.
fn compare_unowned_calls(pair: &mut Pair, effects: [&[Effect]; 2]) {
    let calls = effects.map(|effects| {
        Vec::from_iter(effects.iter().filter_map(Effect::as_call).map(|call| {
            let (request, answer) = (call.request.clone(), CallAnswer::Unanswered);
            Effect::Call(ObservedCall { request, answer })
        }))
    });
    let [left, right] = calls.each_ref().map(|it| Calls { recordings: &[], effects: Some(it) });
    pair.compare_calls(left, right);
}

/// Returns where the `effects` of two starts, or of two runs of a job, differ.
fn compare_runs(scope: &Scope, effects: [&[Effect]; 2]) -> Vec<Deviation> {
    let session = SessionState::default();
    let mut pair = Pair::new(scope, Relation::Repetitions, &session);
    pair.time_tolerance = TimeTolerance::Everywhere;
    let [left, right] = effects.map(|effects| effects.iter().flat_map(Effect::as_rows));
    compare_unowned_calls(&mut pair, effects);
    pair.compare_writes(effects[0], effects[1]);
    pair.compare_rows(left, right);
    pair.findings.deviations
}

/// Returns by how much the value of `deviation` has grown, if that is an integer and no time.
fn compute_step(scope: &Scope, deviation: &Deviation) -> Option<i64> {
    let [term] = &deviation.terms[..] else { return None };
    let step = term.actual.parse::<i64>().ok()?.checked_sub(term.reference.parse().ok()?);
    step.filter(|_| term.is_whole && scope.compare_times("", &term.reference).is_none())
}

impl Comparator {
    /// Learns the integers that grow by one step with each of the `runs` of a job, through a range that both sides
    /// have. Those must be new processes. [`Self::pair_effects`] then accepts any integer there.
    pub fn learn_run_counters(&self, runs: [&[Effect]; 2], timestamp: Timestamp) {
        let (scope, [candidate, control]) = (Scope::new(&self.settings, "", timestamp), runs);
        if candidate.len().min(control.len()) < MIN_COUNTED_RUN_COUNT {
            return;
        }
        let compare = |runs: [&Effect; 2]| compare_runs(&scope, runs.map(std::slice::from_ref));
        let mut counters = compare([&control[0], &control[1]]);
        for [earlier, later] in runs.into_iter().flat_map(<[Effect]>::array_windows) {
            let changes = compare([earlier, later]);
            counters.retain(|counter| {
                let step = compute_step(&scope, counter);
                step.is_some()
                    && changes
                        .iter()
                        .any(|it| it.is_at(counter) && compute_step(&scope, it) == step)
            });
        }
        counters.retain(|counter| {
            let has_first_value = |runs: &[Effect], others: &[Effect]| {
                others.iter().any(|it| !compare([&runs[0], it]).iter().any(|it| it.is_at(counter)))
            };
            has_first_value(candidate, control) || has_first_value(control, candidate)
        });
        let mut profile = self.settings.profile.write();
        counters.iter().for_each(|counter| profile.record_run_counter(&counter.field));
    }

    /// Learns the values of a job that are generated identifiers on both `sides`.
    pub fn learn_generated_values(&self, sides: [&Effect; 2], timestamp: Timestamp) {
        self.learn_from_effects(sides.map(std::slice::from_ref), timestamp, false);
    }

    /// Learns which values vary between the effects of two starts of the control. Returns whether any does.
    pub fn learn_from_startups(&self, startups: [&[Effect]; 2], timestamp: Timestamp) -> bool {
        self.learn_from_effects(startups, timestamp, true)
    }

    fn learn_from_effects(
        &self,
        effects: [&[Effect]; 2],
        timestamp: Timestamp,
        learns_any_value: bool,
    ) -> bool {
        let scope = Scope::new(&self.settings, "", timestamp);
        let mut deviations = compare_runs(&scope, effects);
        // A cache decides how many calls there are, and that says nothing about the values of the other effects.
        deviations.retain(|it| it.channel != Channel::Calls || !it.is_structural());
        // A process that repeats its own random value would make that look like a choice from a small set.
        let mut seen_terms = HashSet::default();
        deviations.retain(|deviation| {
            let terms = deviation.terms.iter().map(|it| [it.reference.clone(), it.actual.clone()]);
            deviation.terms.is_empty()
                || seen_terms.insert((deviation.field.clone(), Vec::from_iter(terms)))
        });
        scope.learn_variations(&deviations, Inputs::Equal, learns_any_value);
        !deviations.is_empty()
    }

    /// Whether `effect` differs from one of `runs` only by noise, and in values that vary among `control_runs`. All
    /// of them have one shape.
    pub fn is_run_of_job<'a>(
        &self,
        effect: &Effect,
        mut runs: impl Iterator<Item = &'a Effect>,
        control_runs: &[&Effect],
        timestamp: Timestamp,
    ) -> bool {
        let scope = Scope::new(&self.settings, "", timestamp);
        let compare = |runs: [&Effect; 2]| compare_runs(&scope, runs.map(std::slice::from_ref));
        let mut changes = ControlChanges::default();
        for pair in control_runs.windows(2) {
            changes.add_deviations(&compare([pair[0], pair[1]]), Inputs::Equal, None);
        }
        runs.any(|run| {
            let mut findings =
                Findings { deviations: compare([run, effect]), ..Findings::default() };
            scope.remove_side_noise(&mut findings, Inputs::Different, None, ReuseCheck::Skipped);
            findings.deviations.iter().all(|found| changes.has_variation(found, true))
        })
    }

    /// Like [`Self::pair_effects`], for the net change of each side's transactions. Each side must have one.
    pub fn pair_transactions<'a>(
        &self,
        keys: &mut KeyMap,
        sides: [impl Iterator<Item = &'a Effect>; 2],
        timestamp: Timestamp,
    ) -> bool {
        let sides = sides.map(|it| Vec::from_iter(it.flat_map(Effect::as_rows)));
        if sides.iter().any(Vec::is_empty) {
            return false;
        }
        let merged = sides.map(|rows| Effect::Transaction(rows.into_iter().cloned().collect()));
        self.pair_effects(keys, merged.each_ref(), timestamp)
    }

    /// Whether two effects whose requests are unknown are equal. If so, `keys` gets the keys that
    /// they generated.
    pub fn pair_effects(
        &self,
        keys: &mut KeyMap,
        [candidate, control]: [&Effect; 2],
        timestamp: Timestamp,
    ) -> bool {
        let (scope, session) = (Scope::new(&self.settings, "", timestamp), SessionState::default());
        let mut pair = Pair::new(&scope, Relation::Sides, &session);
        (pair.known_keys, pair.time_tolerance) = (Some(&*keys), TimeTolerance::Everywhere);
        match (control, candidate) {
            (Effect::Transaction(left), Effect::Transaction(right)) => {
                // The changes past the size limit are unknown, so they may differ.
                if left.iter().chain(right).any(|row| row.operation == RowOperation::Omitted) {
                    return false;
                }
                pair.compare_rows(left.iter(), right.iter());
            }
            (Effect::Write(_), Effect::Write(_)) => {
                pair.compare_writes(std::slice::from_ref(control), std::slice::from_ref(candidate));
            }
            (Effect::Call(_), Effect::Call(_)) => {
                compare_unowned_calls(&mut pair, [control, candidate].map(std::slice::from_ref));
            }
            _ => return false,
        }
        let mut findings = pair.findings;
        (findings.deviations).retain(|it| {
            !(scope.profile().is_run_counter(&it.field) && compute_step(&scope, it).is_some())
        });
        let mut trial = Findings { deviations: findings.deviations.clone(), ..Findings::default() };
        scope.remove_side_noise(&mut trial, Inputs::Different, None, ReuseCheck::Skipped);
        if !trial.deviations.is_empty() {
            return false;
        }
        scope.remove_side_noise(&mut findings, Inputs::Different, None, ReuseCheck::Tentative);
        if findings.deviations.is_empty() {
            keys.extend(&findings.new_keys);
        }
        findings.deviations.is_empty()
    }
}

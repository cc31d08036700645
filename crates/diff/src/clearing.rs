//! Decides which differences between the sides are no evidence against the candidate. Nothing else clears one.

use shadowtee_verdict::{Channel, DifferenceKind, Side};

use crate::channel::is_sequence_marker;
use crate::decision::Conditions;
use crate::deviation::{ChangedTerm, Deviation, ValueSummary};
use crate::profile::{Inputs, Variation};
use crate::round::RoundResult;
use crate::value::is_digits;

/// A control that has varied in a field on other requests gets this many rounds to do so before any restart.
pub(crate) const VARIATION_ROUND_COUNT: usize = 16;
/// A path that the candidate takes in more rounds of one request, and the control in none, is not rare.
const MAX_RARE_ROUND_COUNT: usize = 4;

/// Why a difference between the sides does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clearance {
    /// The control varies in the same term on this request.
    ControlVariation,
    /// A rule accepts it.
    Acceptance,
    /// It repeats on the inputs that it first had, and those were corrected.
    CorrectedInput,
    /// The control failed, a side lacked an input, or the engine stalled or reset the state under a process.
    RecordedCause,
    /// The control alone has it in other requests of the route, and not significantly less often.
    RarePath,
}

/// Where the control's consecutive executions of one request have differed.
#[derive(Debug, Default)]
pub(crate) struct ControlChanges(Vec<ControlChange>);

#[derive(Debug)]
struct ControlChange {
    deviation: Deviation,
    inputs: Inputs,
    /// That of the later execution, or `None` if that repeats a replaced one.
    round_index: Option<usize>,
}

/// Whether the two values of `term` may differ only because those of `change` do.
fn is_within_change(term: &ChangedTerm, change: &ChangedTerm) -> bool {
    // Other terms of varying length shift an offset from one end of the value.
    let overlaps = [0, 1].into_iter().any(|end| {
        let [left, right] = [term, change].map(|it| it.margins[end]);
        left <= right + change.reference.len() && right <= left + term.reference.len()
    });
    let is_contained = [0, 1].into_iter().all(|end| change.margins[end] <= term.margins[end]);
    is_contained || overlaps && (term.is_aligned() || !change.is_aligned())
}

/// Whether the control's terms in `found` are in the member, call or row that `path` adds, removes or redraws.
fn is_part_of_path(found: &Deviation, path: &Deviation) -> bool {
    let has_terms =
        |value: &ValueSummary| found.terms.iter().all(|it| value.contains_text(&it.reference));
    // The next round may have the path too, with another draw. A number may follow from the inputs instead.
    let is_redrawn = path.is_at(found) && !found.terms.iter().any(|it| is_digits(&it.reference));
    path.channel == found.channel
        && (path.is_structural()
            || is_redrawn
                && path
                    .terms
                    .iter()
                    .any(|it| found.terms.iter().any(|term| term.reference == it.reference)))
        && !found.terms.is_empty()
        && path.reference.iter().chain(&path.actual).any(has_terms)
}

impl ControlChanges {
    pub(crate) fn add_deviations(
        &mut self,
        deviations: &[Deviation],
        inputs: Inputs,
        round_index: Option<usize>,
    ) {
        let deviations = deviations.iter().cloned();
        self.0.extend(deviations.map(|deviation| ControlChange { deviation, inputs, round_index }));
    }

    fn list_changes<'a>(
        &'a self,
        at: &'a Deviation,
    ) -> impl Iterator<Item = &'a ControlChange> + Clone {
        self.0.iter().filter(|change| change.deviation.is_at(at))
    }

    /// Whether the control has changed in the field of `at` just before or after the round at `round_index`, or
    /// without an index, after a replaced execution.
    pub(crate) fn has_change_near(&self, at: &Deviation, round_index: Option<usize>) -> bool {
        let indexes = [round_index, round_index.map(|index| index + 1)];
        self.list_changes(at).any(|change| indexes.contains(&change.round_index))
    }

    /// Whether the control has had the path or the terms that the candidate has in `found`.
    fn has_candidate_value(&self, found: &Deviation) -> bool {
        let mut changes = self.list_changes(found).map(|change| &change.deviation);
        if found.terms.is_empty() {
            return changes.any(|change| change.terms.is_empty());
        }
        found.terms.iter().all(|term| {
            let mut changed_terms = changes.clone().flat_map(|change| &change.terms);
            changed_terms.any(|it| it.reference == term.actual || it.actual == term.actual)
        })
    }

    /// Whether the control varies in each term of `found`. Unless the field `is_random`, a change between different
    /// inputs may follow from those, and counts only with the candidate's value.
    pub(crate) fn has_variation(&self, found: &Deviation, is_random: bool) -> bool {
        let mut changes = (self.list_changes(found))
            .filter(|change| is_random || change.inputs == Inputs::Equal)
            .map(|change| &change.deviation);
        let is_varying = |term: &ChangedTerm| {
            changes.clone().flat_map(|it| &it.terms).any(|change| is_within_change(term, change))
        };
        // A value that the control has in only some rounds has no two samples, so its shape must show a draw.
        let is_optional = self.0.iter().any(|it| is_part_of_path(found, &it.deviation));
        is_optional && found.terms.iter().all(|term| found.is_generated(term))
            || self.has_candidate_value(found)
            || match found.terms.is_empty() {
                // Random elements or words can pair up as changed ones in one round, and as surplus ones in another.
                true => is_random && changes.any(|_| found.field.contains("[]")),
                false => found.terms.iter().all(is_varying),
            }
    }
}

fn does_control_vary(found: &Deviation, conditions: Conditions) -> bool {
    let Conditions { profile, route, control_changes, .. } = conditions;
    let is_random = profile.get_variation(route, &found.field) == Some(Variation::Random);
    // A backoff can be constant for one request in one process.
    let has_unstable_sequence =
        is_sequence_marker(&found.field) && profile.does_control_vary(route, &found.field);
    has_unstable_sequence
        || profile.is_uncheckable(route, found)
        || control_changes.has_variation(found, is_random)
}

/// Whether `found` in `result` can be a rare path. A value in a random field is compared with the field's format
/// instead, and one that the control has from the request is compared exactly.
pub(crate) fn may_be_rare_path(
    result: &RoundResult,
    found: &Deviation,
    results: &[RoundResult],
    conditions: Conditions,
) -> bool {
    let variation = conditions.profile.get_variation(conditions.route, &found.field);
    let rounds = results.iter().filter(|it| it.candidate.iter().any(|other| other.is_at(found)));
    (found.terms.is_empty() || variation != Some(Variation::Random))
        && !result.is_from_path_samples
        && !result.input_fields.contains(&found.field)
        && rounds.count() <= MAX_RARE_ROUND_COUNT
}

/// Whether the control of `result` is a reference for the candidate in `found`.
fn has_reference(result: &RoundResult, found: &Deviation, results: &[RoundResult]) -> bool {
    // No noise is measured on a path that the control takes instead of production's in only some rounds.
    let has_other_path = result.reference.iter().any(Deviation::is_structural)
        && results.iter().any(|it| std::ptr::eq(it, result))
        && results.iter().any(RoundResult::is_reproduced);
    let is_own_error = found.is_server_error() && found.has_reference_below_500();
    result.is_reproduced()
        || result.control_only.is_empty()
            && !has_other_path
            && (result.is_control_usable || !result.has_unanswered_call && is_own_error)
}

/// Returns why the candidate's deviation `found` in `result` does not count, or `None` if it is evidence.
pub(crate) fn find_clearance(
    result: &RoundResult,
    found: &Deviation,
    results: &[RoundResult],
    conditions: Conditions,
) -> Option<Clearance> {
    if (conditions.is_accepted)(found) {
        return Some(Clearance::Acceptance);
    }
    let mut others = results.iter().chain(conditions.replaced_results);
    // A stalled sandbox looks like a service that fails once. The engine counts a serving process's failure itself.
    let is_single_failure = found.kind == DifferenceKind::Failed
        && !others.any(|other| {
            !std::ptr::eq(other, result) && other.candidate.iter().any(|it| it.is_at(found))
        });
    if !conditions.can_blame || !has_reference(result, found, results) || is_single_failure {
        return Some(Clearance::RecordedCause);
    }
    if result.is_from_path_samples {
        return None;
    }
    if result.repeated_fields.contains(&found.field) {
        return Some(Clearance::CorrectedInput);
    }
    // Resetting rows leaves a correct cache out of date, which explains a response that only repetitions show.
    let is_fresh = |it: &RoundResult| it.has_new_processes && it.is_clean(conditions);
    if !is_shown_first(found, conditions)
        && !std::ptr::eq(result, &results[0])
        && (result.is_replaced_repetition && found.field != "status"
            || results.iter().any(is_fresh))
    {
        return Some(Clearance::RecordedCause);
    }
    // The values on one path are not alternatives of those on another.
    let paths = (result.candidate.iter()).filter(|it| {
        it.is_structural() && conditions.profile.is_unstable(conditions.route, &it.field)
    });
    // A value depends on the path only if the control's has changed too.
    let may_depend_on_path =
        found.terms.is_empty() || conditions.control_changes.list_changes(found).next().is_some();
    if does_control_vary(found, conditions)
        || may_depend_on_path && paths.clone().any(|it| does_control_vary(it, conditions))
    {
        return Some(Clearance::ControlVariation);
    }
    let is_rare_path = |it: &Deviation| {
        conditions.profile.is_rare_path(conditions.route, &it.to_rare_path(Side::Candidate))
            && may_be_rare_path(result, it, results, conditions)
    };
    let has_rare_path = match may_be_rare_path(result, found, results, conditions) {
        true => is_rare_path(found) || found.terms.is_empty() && paths.clone().any(is_rare_path),
        false => paths.clone().any(is_rare_path),
    };
    (results.len() >= VARIATION_ROUND_COUNT && has_rare_path).then_some(Clearance::RarePath)
}

/// Whether `found` is an effect, or a part of the response in which the request's first execution has differed.
pub(crate) fn is_shown_first(found: &Deviation, conditions: Conditions) -> bool {
    found.channel != Channel::Response || conditions.shown_fields.contains(&found.field)
}

/// Iterates over the candidate's deviations in `results` and in the replaced executions, each with the index of its
/// round, that round's result and its clearance. The replaced executions follow the rounds.
pub(crate) fn list_clearances<'a>(
    results: &'a [RoundResult],
    conditions: Conditions<'a>,
) -> impl Iterator<Item = (usize, &'a RoundResult, &'a Deviation, Option<Clearance>)> {
    let entries = results.iter().chain(conditions.replaced_results).enumerate();
    entries.flat_map(move |(index, result)| {
        let deviations = result.candidate.iter();
        deviations
            .map(move |it| (index, result, it, find_clearance(result, it, results, conditions)))
    })
}

/// Iterates over those of [`list_clearances`] that nothing clears.
pub(crate) fn list_unexplained<'a>(
    results: &'a [RoundResult],
    conditions: Conditions<'a>,
) -> impl Iterator<Item = (usize, &'a Deviation)> {
    let clearances = list_clearances(results, conditions);
    clearances
        .filter_map(|(index, _, found, clearance)| clearance.is_none().then_some((index, found)))
}

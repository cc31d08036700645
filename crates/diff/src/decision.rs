//! Decides a verdict from the rounds of one request. It is a pure function of its arguments.

use shadowtee_verdict::{Channel, DifferenceKind, InconclusiveReason, Side};

use crate::clearing::{ControlChanges, VARIATION_ROUND_COUNT, is_shown_first, list_unexplained};
use crate::deviation::Deviation;
use crate::pair::contains_field;
use crate::profile::{Profile, Variation};
use crate::round::RoundResult;

/// After this many rounds, the verdict is final, unless a mismatch is being confirmed.
pub(crate) const MAX_ROUND_COUNT: usize = 64;
/// Where the path is a random choice of two, only a quarter of the rounds can confirm a mismatch.
const MAX_CONFIRMATION_ROUND_COUNT: usize = 2 * MAX_ROUND_COUNT;
/// A mismatch is shown at least this often. One round suffices for a known one that the control never has.
const MIN_MISMATCH_ROUND_COUNT: usize = 2;
/// The first mismatch in a field is shown in this many. A choice between two paths that each request
/// makes passes that by chance once in 65,000 times.
const FIRST_MISMATCH_ROUND_COUNT: usize = 8;
/// It is also shown by this many new processes of each side. A choice between
/// two values that each process makes once passes that by chance once in 4,096 times.
const FIRST_MISMATCH_PROCESS_COUNT: usize = 5;
/// The same where the control varies, so that its values are sampled well enough to exclude one.
const NOISY_MISMATCH_PROCESS_COUNT: usize = 12;
/// Where the control's own path varies, it must reproduce production this often while the candidate
/// never does. That happens by chance once in a million times.
const UNSTABLE_MISMATCH_ROUND_COUNT: usize = 20;
/// How many new processes may show that a field which the control does not reproduce is noise.
const MEASUREMENT_PROCESS_COUNT: usize = 5;
/// A candidate that differs in another way each time is given up after this many rounds.
const MAX_INCONSISTENT_ROUND_COUNT: usize = 8;
/// A control that varies among few values in a field gets this many rounds to reproduce production.
const MAX_CHANCE_ROUND_COUNT: usize = 12;
/// The rounds before any restart. The last two have equal inputs.
const WARM_ROUND_COUNT: usize = 3;

/// What the next round must provide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Repetition {
    /// Both services start again, so that they remember nothing.
    pub needs_new_processes: bool,
    /// It belongs to a measurement that ends with new processes, and whose result is kept in the profile. So other
    /// requests of the route may get their verdict by waiting for it.
    pub is_measurement: bool,
    /// That measurement confirms a difference of the candidate which every round with production's result has.
    pub is_confirmation: bool,
    /// The clock does not stand still.
    pub needs_running_clock: bool,
}

/// What is known besides the rounds.
#[derive(Clone, Copy)]
pub(crate) struct Conditions<'a> {
    pub(crate) profile: &'a Profile,
    pub(crate) route: &'a str,
    /// Whether a deviation that persists is the candidate's fault.
    pub(crate) can_blame: bool,
    /// Whether to spend restarts on a control that does not reproduce production.
    pub(crate) is_measuring: bool,
    /// The fields in which the first round, or the serving pair, has shown a difference of the candidate alone.
    pub(crate) shown_fields: &'a [String],
    pub(crate) control_changes: &'a ControlChanges,
    /// Those of the request's other executions in which the sides have differed.
    pub(crate) replaced_results: &'a [RoundResult],
    /// Whether neither production nor the first round's control has answered.
    pub(crate) has_production_failed: bool,
    /// Whether one round does not show that the first round's noise is random.
    pub(crate) needs_second_draw: bool,
    /// The cause that the engine has found for the confirmed deviations.
    pub(crate) recorded_cause: Option<InconclusiveReason>,
    /// A round in which the candidate did what the control did in another.
    pub(crate) match_across_rounds: Option<usize>,
    pub(crate) is_accepted: &'a dyn Fn(&Deviation) -> bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Repeat(Repetition),
    /// Each of the others has the index of the round that shows it.
    Match(usize),
    /// The candidate deviates in the first fields in every round. It alone deviates in the second in only some.
    Mismatch(usize, Vec<(Channel, String)>, Vec<(Channel, String)>),
    /// The control did not reproduce production, and the candidate cannot be blamed.
    Unreproduced(usize),
    /// The rounds disagree with each other.
    Inconsistent(usize),
    /// The control differs from itself as the sides do, in a way that cannot be checked.
    Uncheckable(usize),
    /// The candidate alone deviates in this round or replaced execution, and nothing clears that.
    Unexplained(usize),
    /// The candidate is not blamed, for a cause that the engine has recorded.
    Withheld(usize, InconclusiveReason),
}

impl Decision {
    /// Returns what remains of a mismatch once its confirmed deviations are known to have the cause `reason`.
    pub(crate) fn apply_cause(self, reason: Option<InconclusiveReason>) -> Self {
        match (self, reason) {
            (Self::Mismatch(index, _, intermittent_fields), Some(reason)) => {
                let is_explained = intermittent_fields.is_empty();
                let reason = if is_explained { reason } else { InconclusiveReason::NotReproduced };
                Self::Withheld(index, reason)
            }
            (decision, _) => decision,
        }
    }
}

impl RoundResult {
    pub(crate) fn is_reproduced(&self) -> bool {
        self.reference.is_empty()
    }

    /// Whether the candidate has production's response and calls, although the control has not. An order
    /// does not count, since the reverse of an order by tokens can be production's.
    pub(crate) fn is_candidate_reproduced(&self) -> bool {
        !self.is_reproduced()
            && self.restored_count == 0
            && self.production.as_ref().is_some_and(Vec::is_empty)
            && self.reference.iter().all(|found| found.kind != DifferenceKind::Reordered)
    }

    /// Whether [`Self::is_candidate_reproduced`] may hold only for the round's sequence values and time, as
    /// when the control's number is one below production's and the candidate adds one.
    pub(crate) fn may_be_coincidence(&self, profile: &Profile, route: &str) -> bool {
        self.is_candidate_reproduced()
            && !self.reference.iter().any(Deviation::is_structural)
            && !self.reference.iter().all(|it| profile.is_candidate_constant(route, &it.field))
    }

    /// Whether it is a match, apart from the deviations that `conditions` accept.
    pub(crate) fn is_clean(&self, conditions: Conditions) -> bool {
        self.is_match(conditions)
            || self.is_reproduced() && self.candidate.iter().all(conditions.is_accepted)
    }

    fn is_match(&self, Conditions { profile, route, .. }: Conditions) -> bool {
        self.candidate.is_empty()
            && (self.is_reproduced()
                || (self.is_candidate_reproduced()
                    && !self.may_be_coincidence(profile, route)
                    && (self.is_control_usable || self.is_read_only && !self.has_unanswered_call)))
    }
}

/// `results` has one entry for each round so far, and is not empty.
pub(crate) fn decide_verdict(results: &[RoundResult], conditions: Conditions) -> Decision {
    if conditions.has_production_failed {
        return Decision::Withheld(0, InconclusiveReason::ProductionFailed);
    }
    match decide_from_rounds(results, conditions) {
        decision @ Decision::Repeat(_) => decision,
        Decision::Match(_) | Decision::Mismatch(..)
            if results.len() == 1 && conditions.needs_second_draw =>
        {
            Decision::Repeat(Repetition::default())
        }
        Decision::Mismatch(index, fields, _) => {
            decide_after_confirmation(results, index, fields, conditions)
                .apply_cause(conditions.recorded_cause)
        }
        decision => check_evidence(results, conditions).unwrap_or(decision),
    }
}

/// Returns the decision that holds if every deviation which only some executions have is cleared.
fn decide_from_rounds(results: &[RoundResult], conditions: Conditions) -> Decision {
    let Conditions { profile, route, .. } = conditions;
    let clean_index = (conditions.match_across_rounds)
        .or_else(|| results.iter().position(|result| result.is_match(conditions)));
    if let Some(index) = clean_index {
        return Decision::Match(index);
    }
    let last_index = results.len() - 1;
    let (indexes, regressions) = find_regressions(results, conditions);
    let max_round_count = match regressions.is_empty() || indexes.len() * 2 > results.len() {
        true => MAX_ROUND_COUNT,
        false => MAX_CONFIRMATION_ROUND_COUNT,
    };
    let repeat_after = |warm_round_count: usize, is_measurement: bool| {
        if results.len() >= max_round_count {
            return Decision::Inconsistent(last_index);
        }
        Decision::Repeat(Repetition {
            needs_new_processes: is_measurement && results.len() >= warm_round_count,
            is_measurement,
            ..Default::default()
        })
    };
    let repeat = |is_measurement| repeat_after(WARM_ROUND_COUNT, is_measurement);
    if results.iter().all(|result| result.input_id == results[0].input_id)
        && results.iter().any(|result| result.may_be_coincidence(profile, route))
    {
        return repeat(false);
    }
    let is_unstable = |deviation: &Deviation| profile.is_unstable(route, &deviation.field);
    let is_ever_reproduced = results.iter().any(RoundResult::is_reproduced);

    if let Some(&index) = indexes.last().filter(|_| !regressions.is_empty()) {
        let rounds = || indexes.iter().map(|&index| &results[index]);
        let is_accounted_for = |(index, result): (usize, &RoundResult)| {
            indexes.contains(&index)
                || has_other_path(&result.reference, conditions)
                || has_other_path(&result.candidate, conditions)
        };
        let is_known = results.iter().enumerate().all(is_accounted_for)
            && regressions.iter().all(|found| profile.is_regression(route, &found.field));
        // Each of these rounds lasts for `request_timeout`, and ends with a restart.
        let is_timeout =
            regressions.iter().any(|found| found.get_actual_status() == Some("\"timeout\""));
        // A restart hides a value that each process of the candidate draws only once.
        let is_reused = regressions.iter().all(|found| is_reused_in_all(found, rounds()));
        let is_shown = |found: &&Deviation| {
            conditions.shown_fields.contains(&found.field)
                && profile.get_variation(route, &found.field).is_none()
                && !profile.does_control_vary(route, &found.field)
        };
        let mut captured =
            regressions.iter().filter(|found| found.channel.is_captured()).peekable();
        let is_shown = !is_timeout && captured.peek().is_some() && captured.all(is_shown);
        // The control has varied there, although not yet on new processes. That may be chance as well as memory.
        let is_unmeasured = regressions.iter().all(|found| {
            profile.does_control_vary(route, &found.field)
                && profile.get_variation(route, &found.field).is_none()
        });
        let is_path_random = regressions.iter().all(|found| is_unstable(found));
        // A value outside the control's few samples is no rare event.
        let is_drawn = regressions.iter().all(|found| {
            !found.terms.is_empty()
                && profile.get_variation(route, &found.field) == Some(Variation::Random)
        });
        let min_round_count = match is_path_random {
            true => UNSTABLE_MISMATCH_ROUND_COUNT,
            false if is_unmeasured && !is_timeout && is_known => FIRST_MISMATCH_ROUND_COUNT,
            false if is_unmeasured && !is_timeout => UNSTABLE_MISMATCH_ROUND_COUNT,
            false if is_drawn && !is_timeout => FIRST_MISMATCH_ROUND_COUNT,
            false if is_known && is_shown => MIN_MISMATCH_ROUND_COUNT - 1,
            false if is_known || is_timeout => MIN_MISMATCH_ROUND_COUNT,
            false => FIRST_MISMATCH_ROUND_COUNT,
        };
        let is_sampled = |found: &&Deviation| match found.kind {
            // Each process may have its own order, and any two of its elements can be the ones that differ.
            DifferenceKind::Reordered => {
                profile.is_unordered(route, found.field.strip_suffix("[]").unwrap_or(&found.field))
            }
            _ => {
                !found.terms.is_empty()
                    && profile.get_variation(route, &found.field) > Some(Variation::Digest)
            }
        };
        let min_process_count = match regressions.iter().any(is_sampled) {
            true => NOISY_MISMATCH_PROCESS_COUNT,
            false => FIRST_MISMATCH_PROCESS_COUNT,
        };
        let needs_new_processes = !is_known
            && !is_timeout
            && !is_reused
            && rounds().filter(|round| round.has_new_processes).count() < min_process_count;
        // A service may fail only because no time passes, as when it divides by a duration.
        // Where each pass has new processes, a frozen one must first rule out their memory as the cause.
        if !is_known
            && indexes.len() > if results[index].has_new_processes { WARM_ROUND_COUNT } else { 1 }
            && regressions.iter().any(|found| found.is_server_error())
            && !results.iter().any(|result| result.has_running_clock)
        {
            return Decision::Repeat(Repetition {
                needs_running_clock: true,
                is_measurement: true,
                ..Default::default()
            });
        }
        if indexes.len() < min_round_count || needs_new_processes {
            // The rounds that need no restart come first, since they are far cheaper.
            let warm_round_count = match is_path_random {
                true => min_round_count - min_process_count,
                false => WARM_ROUND_COUNT,
            };
            let mut decision = repeat_after(warm_round_count, needs_new_processes);
            if let Decision::Repeat(repetition) = &mut decision {
                repetition.is_confirmation = needs_new_processes && is_ever_reproduced;
            }
            return decision;
        }
        let fields = regressions.iter().map(|found| (found.channel, found.field.clone()));
        return Decision::Mismatch(index, fields.collect(), Vec::new());
    }

    let last = &results[last_index];
    let is_uncheckable = |found: &Deviation| profile.is_uncheckable(route, found);
    if results.len() >= WARM_ROUND_COUNT
        && last.reference.iter().chain(&last.candidate).any(is_uncheckable)
    {
        return Decision::Uncheckable(last_index);
    }
    if results.iter().any(|result| result.reference.iter().any(is_unstable)) {
        return repeat(false);
    }
    if is_ever_reproduced && conditions.can_blame {
        // A control that takes several paths needs new processes to show that they are a random choice.
        let mut deviations = results.iter().flat_map(|result| &result.candidate);
        let has_other_paths = results.iter().any(|result| !result.is_reproduced())
            || deviations.any(|found| last.candidate.iter().any(|it| it.is_reverse_of(found)));
        // Nor do a few rounds show all values of a random field.
        let is_random = |found: &Deviation| {
            profile.get_variation(route, &found.field) == Some(Variation::Random)
        };
        let max_round_count = match has_other_paths || last.candidate.iter().all(is_random) {
            true => MAX_ROUND_COUNT / 2,
            false => MAX_INCONSISTENT_ROUND_COUNT,
        };
        return match results.len() < max_round_count {
            true => repeat(true),
            false => Decision::Inconsistent(last_index),
        };
    }
    let new_process_count = results.iter().filter(|result| result.has_new_processes).count();
    if conditions.is_measuring && new_process_count < MEASUREMENT_PROCESS_COUNT {
        return repeat(true);
    }
    // Whatever has made the control vary there may also give production's value.
    let is_chance = |found: &Deviation| {
        (found.channel == Channel::Calls || !found.is_structural())
            && profile.may_be_choice(route, &found.field)
    };
    if results.len() < MAX_CHANCE_ROUND_COUNT
        && !last.reference.is_empty()
        && last.reference.iter().all(is_chance)
    {
        return repeat(false);
    }
    // A value outside its field's format may only extend that format.
    let is_noisy = |found: &Deviation| profile.get_variation(route, &found.field).is_some();
    if results.len() < WARM_ROUND_COUNT && last.reference.iter().any(is_noisy) {
        return repeat(false);
    }
    Decision::Unreproduced(last_index)
}

/// Decides the candidate's other deviations as if it lacked those in the confirmed `fields` of the round at `index`.
/// A rule or a report may accept those, which must change nothing about the others.
fn decide_after_confirmation(
    results: &[RoundResult],
    index: usize,
    fields: Vec<(Channel, String)>,
    conditions: Conditions,
) -> Decision {
    let is_confirmed = |found: &Deviation| contains_field(&fields, found.channel, &found.field);
    let is_excluded = |found: &Deviation| is_confirmed(found) || (conditions.is_accepted)(found);
    let remaining = Conditions { is_accepted: &is_excluded, ..conditions };
    let is_accepted =
        results[index].candidate.iter().filter(|it| is_confirmed(it)).all(conditions.is_accepted);
    let intermittent_fields = match check_evidence(results, remaining) {
        Some(decision) if is_accepted || matches!(decision, Decision::Repeat(_)) => {
            return decision;
        }
        Some(Decision::Unexplained(_)) => list_unexplained(results, remaining)
            .map(|(_, found)| (found.channel, found.field.clone()))
            .collect(),
        _ => Vec::new(),
    };
    Decision::Mismatch(index, fields, intermittent_fields)
}

/// Returns `None` if every deviation of the candidate is cleared. A clean round alone clears none, since it may
/// merely have lacked their cause, as a new process lacks what earlier requests left.
fn check_evidence(results: &[RoundResult], conditions: Conditions) -> Option<Decision> {
    let Conditions { profile, route, .. } = conditions;
    let unexplained = Vec::from_iter(list_unexplained(results, conditions));
    let &(first_index, _) = unexplained.first()?;
    let first_clean = results.iter().find(|result| result.is_clean(conditions));
    if first_clean.is_some_and(|result| result.has_running_clock) {
        return Some(Decision::Withheld(first_index, InconclusiveReason::Clock));
    }
    let mut deviations = unexplained.iter().map(|&(_, found)| found);
    // An effect that the control has never had may still be one that it has for a random share of the requests.
    let may_vary = |found: &Deviation| {
        profile.does_control_vary(route, &found.field)
            || found.is_structural() && found.channel != Channel::Response
    };
    let is_known = deviations.clone().any(|found| is_shown_first(found, conditions))
        && deviations.clone().all(|found| profile.is_intermittent(route, &found.field));
    // A path of 10% is too frequent to be rare, and the control omits it in 28 rounds once in 20 times.
    let is_control_path = |found| profile.has_other_side(route, found, Side::Candidate);
    let warm_round_count = match deviations.clone().any(may_vary) {
        true if !is_known && deviations.all(is_control_path) => {
            MAX_ROUND_COUNT - NOISY_MISMATCH_PROCESS_COUNT
        }
        true => VARIATION_ROUND_COUNT,
        false => 0,
    };
    let new_process_count = results.iter().filter(|result| result.has_new_processes).count();
    let is_measured = results.len() >= warm_round_count
        && (is_known || new_process_count >= NOISY_MISMATCH_PROCESS_COUNT);
    if is_measured || results.len() >= MAX_ROUND_COUNT {
        return Some(Decision::Unexplained(first_index));
    }
    let needs_new_processes = results.len() >= warm_round_count.max(WARM_ROUND_COUNT);
    Some(Decision::Repeat(Repetition { needs_new_processes, ..Default::default() }))
}

/// Whether the candidate reuses a value at `deviation`, while the control has another in each of `rounds`.
fn is_reused_in_all<'a>(
    deviation: &Deviation,
    mut rounds: impl Iterator<Item = &'a RoundResult>,
) -> bool {
    let mut control_values = foldhash::HashSet::default();
    deviation.kind == DifferenceKind::Reused
        && rounds.all(|round| {
            let found = round.candidate.iter().find(|found| found.is_at(deviation));
            control_values.insert(found.map(|found| &found.reference))
        })
}

/// Whether `deviations` include a path that the control takes in only some of its executions.
fn has_other_path(deviations: &[Deviation], Conditions { profile, route, .. }: Conditions) -> bool {
    deviations.iter().any(|found| found.is_structural() && profile.is_unstable(route, &found.field))
}

/// Returns the indexes of the rounds in which the candidate can be judged, and its deviations in the
/// last of them that it has in all of them.
fn find_regressions<'a>(
    results: &'a [RoundResult],
    conditions: Conditions,
) -> (Vec<usize>, Vec<&'a Deviation>) {
    let is_ever_reproduced = results.iter().any(RoundResult::is_reproduced);
    let is_usable = |&index: &usize| match is_ever_reproduced {
        _ if !conditions.can_blame => false,
        true => results[index].is_reproduced(),
        false => results[index].is_control_usable,
    };
    let mut indexes: Vec<_> = (0..results.len()).filter(is_usable).collect();
    let get_deviations = |&index: &usize| &results[index].candidate;
    // Where the path is a random choice, values are comparable only if both sides took the same.
    let has_same_path = |index: &usize| !has_other_path(get_deviations(index), conditions);
    if indexes.iter().any(has_same_path) {
        indexes.retain(has_same_path);
    }
    let is_persistent = |deviation: &&Deviation| {
        let confirms =
            |other: &Deviation| other.is_at(deviation) && !other.is_reverse_of(deviation);
        indexes.iter().all(|index| get_deviations(index).iter().any(confirms))
            && !conditions.profile.is_uncheckable(conditions.route, deviation)
    };
    let regressions =
        indexes.last().into_iter().flat_map(get_deviations).filter(is_persistent).collect();
    (indexes, regressions)
}

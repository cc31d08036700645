//! Collects the rounds of one request until they decide its verdict.

mod path_samples;
mod rare_paths;
mod replaced;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shadowtee_capture::RowChange;
use shadowtee_verdict::{
    Comparison, DifferenceKind, Disposition, InconclusiveReason, RarePath, Suspect, VerdictKind,
};

pub use self::path_samples::PathSamples;
pub use self::replaced::ReplacedExecution;
use crate::cause::assign_causes;
use crate::clearing::{ControlChanges, list_unexplained};
use crate::comparator::{Comparator, build_comparison};
use crate::decision::{Conditions, Decision, MAX_ROUND_COUNT, Repetition, decide_verdict};
use crate::deviation::Deviation;
use crate::differences::ThreeWay;
use crate::evidence::EvidenceBuilder;
use crate::identifier::SessionState;
use crate::input::{CallAnswer, format_route, get_status, measure_outcome};
use crate::key_coincidence::remove_key_coincidences;
use crate::pair::contains_field;
use crate::profile::{Inputs, Variation};
use crate::round::{Round, RoundResult};
use crate::scope::Scope;
use crate::selector::is_field_kept;

/// What is imperfect about the execution of a request, with the reason that a verdict then gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caveat {
    /// It can make both sides differ from production. The control shows whether it did.
    Shared(InconclusiveReason),
    /// It can make the sides differ from each other too.
    Unequal(InconclusiveReason),
    /// Equal results do not show that the candidate did what production did.
    Unverified(InconclusiveReason),
}

/// Whether to spend restarts on finding out why the control does not reproduce production.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measuring {
    /// If few requests have failed in one of the fields so far.
    IfDue,
    /// No.
    Never,
}

/// The rounds of one request on one state.
#[derive(Debug)]
pub struct Reexecution {
    route: String,
    rounds: Vec<Round>,
    results: Vec<RoundResult>,
    /// In order of precedence.
    pub caveats: Vec<Caveat>,
    measuring: Measuring,
    /// As in [`Conditions`].
    shown_fields: Vec<String>,
    /// Those in which the sides have had unequal inputs.
    ignored_fields: BTreeSet<String>,
    control_changes: ControlChanges,
    replaced_executions: Vec<ReplacedExecution>,
    replaced_results: Vec<RoundResult>,
    recorded_cause: Option<InconclusiveReason>,
    /// The rare paths that the control has taken in further executions.
    control_paths: Vec<RarePath>,
    /// Whether production has a value too that the first round took for a random one of the control.
    has_production_draw: bool,
    /// Whether the last round was to have new processes.
    has_requested_processes: bool,
    is_measuring: bool,
    /// The profile's version when `results` were computed.
    profile_version: u64,
    decision: Decision,
}

impl Reexecution {
    /// Starts with `round`. No later round clears a
    /// difference that the candidate alone has in it, unless the control varies there too.
    pub fn from_first_execution(
        comparator: &Comparator,
        round: Round,
        caveats: Vec<Caveat>,
        measuring: Measuring,
    ) -> Self {
        let mut rounds = Self {
            route: format_route(&round.production.capture),
            rounds: Vec::new(),
            results: Vec::new(),
            caveats,
            measuring,
            shown_fields: Vec::new(),
            ignored_fields: BTreeSet::new(),
            control_changes: ControlChanges::default(),
            replaced_executions: Vec::new(),
            replaced_results: Vec::new(),
            recorded_cause: None,
            control_paths: Vec::new(),
            has_production_draw: false,
            has_requested_processes: false,
            is_measuring: false,
            profile_version: comparator.profile_version(),
            decision: Decision::Repeat(Repetition::default()),
        };
        rounds.add_round(comparator, round);
        let deviations = rounds.results[0].candidate.iter();
        rounds.shown_fields = deviations.map(|found| found.field.clone()).collect();
        if !rounds.shown_fields.is_empty() {
            rounds.update_decision(comparator);
        }
        rounds
    }

    /// Continues after another search has chosen the same execution. `caveats` replace those of the first search.
    pub fn resume(mut self, comparator: &Comparator, caveats: Vec<Caveat>) -> Self {
        let mut earlier_caveats = std::mem::replace(&mut self.caveats, caveats);
        if !earlier_caveats.contains(&Caveat::Unequal(InconclusiveReason::State)) {
            earlier_caveats.retain(|&it| it != Caveat::Unverified(InconclusiveReason::State));
        }
        self.add_caveats(earlier_caveats);
        self.update_decision(comparator);
        self
    }

    /// What the next round must provide, or `None` if the verdict is decided.
    pub fn get_repetition(&self) -> Option<Repetition> {
        if let Decision::Repeat(repetition) = self.decision { Some(repetition) } else { None }
    }

    /// Returns how many rounds it has.
    pub fn count_rounds(&self) -> u64 {
        self.rounds.len() as u64
    }

    /// The round that shows the verdict, or else the last one.
    pub fn get_deciding_round(&self) -> &Round {
        self.get_execution(self.get_deciding_index()).0
    }

    /// The replaced executions follow the rounds.
    fn get_execution(&self, index: usize) -> (&Round, &RoundResult) {
        match index.checked_sub(self.rounds.len()) {
            Some(index) => (&self.replaced_executions[index].round, &self.replaced_results[index]),
            None => (&self.rounds[index], &self.results[index]),
        }
    }

    /// Whether the control had production's response and calls in some round.
    pub fn is_reproduced(&self) -> bool {
        self.results.iter().any(RoundResult::is_reproduced)
    }

    /// Whether no round reproduces production, and the last one differs from it in a number that the control has
    /// never varied in. That may be a duration, which is constant in virtual time.
    pub fn has_constant_wrong_number(&self, comparator: &Comparator) -> bool {
        let profile = comparator.settings.profile.read();
        let mut deviations = self.results.last().into_iter().flat_map(|result| &result.reference);
        !self.is_reproduced()
            && deviations.any(|found| {
                found.terms.iter().any(|term| term.actual.bytes().any(|it| it.is_ascii_digit()))
                    && !profile.does_control_vary(&self.route, &found.field)
            })
    }

    /// Whether the candidate has done all that the control did in some round.
    pub fn are_sides_equal(&self) -> bool {
        self.results.iter().any(|result| result.candidate.is_empty())
    }

    /// Returns a hash of the first field in which the first round deviates, apart from confirmed regressions. Further
    /// rounds of one request often decide the others of its route that have the same hash.
    pub fn hash_unconfirmed_field(&self, comparator: &Comparator) -> u64 {
        let (profile, first) = (comparator.settings.profile.read(), &self.results[0]);
        let regressions =
            first.candidate.iter().filter(|it| !profile.is_regression(&self.route, &it.field));
        let field = first.reference.iter().chain(regressions).map(|found| &found.field).next();
        field.map_or(0, |field| xxhash_rust::xxh3::xxh3_64(field.as_bytes()))
    }

    fn create_scope<'a>(&'a self, comparator: &'a Comparator) -> Scope<'a> {
        let timestamp = self.rounds[0].production.capture.header.timestamp;
        Scope::new(&comparator.settings, &self.route, timestamp)
    }

    fn get_deciding_index(&self) -> usize {
        match self.decision {
            Decision::Repeat(_) => self.rounds.len() - 1,
            Decision::Match(index)
            | Decision::Mismatch(index, ..)
            | Decision::Unreproduced(index)
            | Decision::Inconsistent(index)
            | Decision::Uncheckable(index)
            | Decision::Unexplained(index)
            | Decision::Withheld(index, _) => index,
        }
    }

    /// Adds a round, learns from how it differs from the previous one, and decides again.
    pub fn add_round(&mut self, comparator: &Comparator, round: Round) {
        let route = self.route.clone();
        let scope =
            Scope::new(&comparator.settings, &route, round.production.capture.header.timestamp);
        let mut is_repeated_exactly = false;
        let requests_processes = self.get_repetition().is_some_and(|it| it.needs_new_processes);
        if let Some(previous) = self.rounds.last() {
            is_repeated_exactly = previous.input_id == round.input_id;
            // A value is no noise if it follows from the time, and one of the two times gives production's.
            let has_found_inputs = !is_repeated_exactly
                && !self.is_reproduced()
                && round.assess(&scope).is_reproduced();
            if !has_found_inputs {
                let deviations = round.compare_repetition(&scope, previous);
                let inputs = if is_repeated_exactly { Inputs::Equal } else { Inputs::Different };
                // A restart may have erased what the control's rows depend on, and that is no variation.
                if previous.has_new_processes == round.has_new_processes {
                    self.record_control_differences(comparator, &deviations);
                    self.control_changes.add_deviations(
                        &deviations,
                        inputs,
                        Some(self.rounds.len()),
                    );
                } else if self.has_requested_processes
                    && requests_processes
                    && deviations.iter().any(Deviation::is_structural)
                {
                    // The engine takes no process for a new one whose control has just taken another path.
                    let index = Some(self.rounds.len());
                    self.control_changes.add_deviations(&deviations, inputs, index);
                }
                scope.learn_variations(
                    &deviations,
                    inputs,
                    // Later rounds may wait longer for the session's earlier requests than the first two.
                    previous.has_new_processes && round.has_new_processes && self.rounds.len() != 2,
                );
            }
        }
        self.has_requested_processes = requests_processes;
        scope.notes.take();
        let result = self.assess_round(&scope, &round);
        if is_repeated_exactly && !self.is_reproduced() && result.is_control_usable {
            scope.learn_digests(&round, &result.reference);
        }
        let has_other_inputs = |earlier: &RoundResult| {
            earlier.input_id != result.input_id && earlier.is_candidate_reproduced()
        };
        if result.is_candidate_reproduced() && self.results.iter().any(has_other_inputs) {
            let mut profile = comparator.settings.profile.write();
            for deviation in &result.reference {
                profile.record_constant_candidate(&route, &deviation.field);
            }
        }
        scope.count_choices(&result);
        self.rounds.push(round);
        self.results.push(result);
        self.update_decision(comparator);
    }

    fn assess_round(&self, scope: &Scope, round: &Round) -> RoundResult {
        let mut result = round.assess(scope);
        result.candidate.retain(|found| !self.ignored_fields.contains(&found.field));
        result
    }

    /// Omits the candidate's deviations in `fields` from all rounds, because the sides have unequal inputs there, and
    /// are equal on equal ones.
    pub fn ignore_fields(&mut self, comparator: &Comparator, fields: BTreeSet<String>) {
        self.shown_fields.retain(|field| !fields.contains(field));
        self.ignored_fields = fields;
        let timestamp = self.rounds[0].production.capture.header.timestamp;
        let scope = Scope::new(&comparator.settings, &self.route, timestamp);
        self.results = self.rounds.iter().map(|round| self.assess_round(&scope, round)).collect();
        self.update_decision(comparator);
    }

    fn record_control_differences<'a>(
        &self,
        comparator: &Comparator,
        deviations: impl IntoIterator<Item = &'a Deviation>,
    ) {
        let mut profile = comparator.settings.profile.write();
        for deviation in deviations {
            profile.record_control_difference(&self.route, &deviation.field);
        }
    }

    /// Asks for a second round if the only one has noise in a value of the control that production has too, in its
    /// messages or in the `logged_rows` that it wrote. The control has then not drawn that value.
    pub fn check_production_values<'a>(
        &mut self,
        comparator: &Comparator,
        logged_rows: impl Iterator<Item = &'a RowChange> + Clone,
    ) {
        let ([round], [result]) = (&self.rounds[..], &self.results[..]) else { return };
        let effects = result.noise.iter().filter(|it| !it.deviation.channel.is_captured());
        let mut terms = effects.flat_map(|it| &it.deviation.terms);
        self.has_production_draw = terms.any(|term| {
            let mut values = logged_rows.clone().flat_map(|row| row.new_values.iter().flatten());
            let finder = memchr::memmem::Finder::new(&term.reference);
            values.any(|value| finder.find(value.as_bytes()).is_some())
                || round.production.list_masked_texts().iter().any(|it| finder.find(it).is_some())
        });
        if self.has_production_draw {
            self.update_decision(comparator);
        }
    }

    /// Adds the `caveats` of a later round.
    pub fn add_caveats(&mut self, caveats: Vec<Caveat>) {
        for caveat in caveats {
            if !self.caveats.contains(&caveat) {
                self.caveats.push(caveat);
            }
        }
    }

    /// Records that the confirmed differences of a mismatch have the cause `reason`, which is not the candidate.
    pub fn withhold_verdict(&mut self, reason: InconclusiveReason) {
        self.recorded_cause = Some(reason);
        self.decision = self.decision.clone().apply_cause(self.recorded_cause);
    }

    /// Whether `round` lacks one of the deciding round's deviations in each field in which the candidate
    /// is blamed. If there is none, whether it has a deviation, in a field of the first round's if that had any.
    pub fn is_changed_in(&self, comparator: &Comparator, round: &Round) -> bool {
        let timestamp = round.production.capture.header.timestamp;
        let scope = Scope::new(&comparator.settings, &self.route, timestamp);
        let deviations = round.assess(&scope).candidate;
        let blamed = (self.get_execution(self.get_deciding_index()).1.candidate.iter())
            .filter(|found| self.is_blamed(found) && scope.find_acceptance(found).is_none());
        let mut changes = BTreeMap::<_, bool>::new();
        for old in blamed {
            *changes.entry(&old.field).or_default() |= !deviations.iter().any(|new| {
                new.is_at(old) && (&new.reference, &new.actual) == (&old.reference, &old.actual)
            });
        }
        match changes.is_empty() {
            true if self.shown_fields.is_empty() => !deviations.is_empty(),
            true => deviations.iter().any(|found| self.shown_fields.contains(&found.field)),
            false => changes.into_values().all(|is_changed| is_changed),
        }
    }

    fn is_blamed(&self, deviation: &Deviation) -> bool {
        let Decision::Mismatch(_, fields, _) = &self.decision else { return false };
        fields.iter().any(|found| found.0 == deviation.channel && found.1 == deviation.field)
    }

    /// Decides again, with what other requests have added to the profile.
    pub fn update_decision(&mut self, comparator: &Comparator) {
        let route = self.route.clone();
        let timestamp = self.rounds[0].production.capture.header.timestamp;
        let scope = Scope::new(&comparator.settings, &route, timestamp);
        scope.learn_durations(&self.rounds, &self.results);
        let profile_version = comparator.profile_version();
        if std::mem::replace(&mut self.profile_version, profile_version) != profile_version {
            // A reused value shows only once all rounds have been seen.
            for _ in 0..2 {
                self.results =
                    self.rounds.iter().map(|round| self.assess_round(&scope, round)).collect();
            }
            self.replaced_results =
                self.replaced_executions.iter().map(|it| it.assess(&scope)).collect();
        }
        let is_due = |found: &Deviation| scope.profile().is_measurement_due(&route, &found.field);
        self.is_measuring = match self.measuring {
            Measuring::IfDue if self.rounds.len() > 2 && self.is_measuring => true,
            Measuring::IfDue => {
                self.results.iter().flat_map(|result| &result.reference).any(is_due)
            }
            Measuring::Never => false,
        };
        if self.is_reproduced() && self.results.len() > 1 {
            let deviations = self.results.iter().flat_map(|result| &result.reference);
            self.record_control_differences(comparator, deviations);
        }
        remove_key_coincidences(&scope, &self.rounds, &mut self.results);
        let mut undecided_fields =
            scope.check_invariants(&self.rounds, &mut self.results, &self.control_changes);
        self.decision = self.decide(&scope);
        let blamed = self.list_blame_on_control(&scope);
        let is_random = |found: &Deviation| {
            scope.profile().get_variation(&route, &found.field) == Some(Variation::Random)
        };
        // No pair of rounds teaches a value if the control also differs in its path there.
        let unlearned = Vec::from_iter(
            blamed.iter().filter(|found| !found.terms.is_empty() && !is_random(found)).cloned(),
        );
        scope.learn_variations(&unlearned, Inputs::Equal, true);
        if unlearned.iter().any(is_random) {
            return self.update_decision(comparator);
        }
        if !blamed.is_empty() {
            let mut profile = comparator.settings.profile.write();
            blamed.iter().for_each(|found| profile.record_uncheckable(&route, found));
            drop(profile);
            self.decision = self.decide(&scope);
        }
        // A report may accept the blamed fields, so the others are tested as in a match.
        if let Decision::Mismatch(_, fields, _) = &self.decision {
            undecided_fields.retain(|undecided| fields.iter().all(|it| it.1 != undecided.0));
        }
        if !undecided_fields.is_empty()
            && self.rounds.len() < MAX_ROUND_COUNT
            && matches!(self.decision, Decision::Match(_) | Decision::Mismatch(..))
        {
            let needs_new_processes = undecided_fields.iter().any(|it| it.1);
            self.decision =
                Decision::Repeat(Repetition { needs_new_processes, ..Default::default() });
        }
        if let Decision::Mismatch(_, fields, intermittent_fields) = &self.decision {
            let mut profile = comparator.settings.profile.write();
            fields.iter().for_each(|(_, field)| profile.record_regression(&route, field));
            for (_, field) in intermittent_fields {
                profile.record_intermittence(&route, field);
            }
        }
    }

    /// Returns the deviations for which the decision would blame a second control too.
    fn list_blame_on_control(&self, scope: &Scope) -> Vec<Deviation> {
        if !matches!(self.decision, Decision::Mismatch(..)) {
            return Vec::new();
        }
        let rounds = Vec::from_iter(self.rounds.iter().zip(&self.results));
        let pairs = rounds.windows(2).filter(|pair| {
            pair[0].0.input_id == pair[1].0.input_id
                && pair
                    .iter()
                    .all(|(round, result)| round.has_new_processes && result.is_control_usable)
                && pair[0].1.is_reproduced() == pair[1].1.is_reproduced()
        });
        let lists =
            Vec::from_iter(pairs.map(|pair| pair[1].0.compare_as_candidate(scope, pair[0].0)));
        // What a second control is blamed for only now and then does not outlast all rounds by chance.
        let is_usual = |found: &Deviation| {
            let has_it = |list: &&Vec<Deviation>| list.iter().any(|other| other.is_at(found));
            lists.iter().filter(has_it).count() * 2 >= lists.len()
        };
        let mut blamed = Vec::<Deviation>::new();
        for found in lists.iter().flatten() {
            // A path that the control takes only sometimes has a test of its own.
            let is_path = matches!(
                found.kind,
                DifferenceKind::Missing | DifferenceKind::Extra | DifferenceKind::Failed
            );
            if self.is_blamed(found)
                && !is_path
                && !blamed.iter().any(|known| known.is_at(found) && known.kind == found.kind)
                && !scope.profile().is_regression(scope.route, &found.field)
                && is_usual(found)
            {
                blamed.push(found.clone());
            }
        }
        blamed
    }

    fn use_conditions<T>(&self, scope: &Scope, action: impl FnOnce(Conditions) -> T) -> T {
        let (match_across_rounds, first) = (self.find_match_across_rounds(scope), &self.rounds[0]);
        let outcomes = [&first.production.capture.exchange.outcome, &first.control.outcome];
        action(Conditions {
            profile: &scope.profile(),
            route: scope.route,
            can_blame: !self.caveats.iter().any(|caveat| matches!(caveat, Caveat::Unequal(_))),
            is_measuring: self.is_measuring,
            shown_fields: &self.shown_fields,
            control_changes: &self.control_changes,
            replaced_results: &self.replaced_results,
            has_production_failed: outcomes.iter().all(|outcome| outcome.response().is_none()),
            recorded_cause: self.recorded_cause,
            needs_second_draw: self.has_production_draw || self.results[0].needs_second_draw,
            match_across_rounds,
            is_accepted: &|found| scope.find_acceptance(found).is_some(),
        })
    }

    fn decide(&self, scope: &Scope) -> Decision {
        let decision = self.use_conditions(scope, |it| decide_verdict(&self.results, it));
        if let Decision::Unexplained(_) = decision {
            let fields = self.use_conditions(scope, |conditions| {
                let deviations = list_unexplained(&self.results, conditions);
                Vec::from_iter(deviations.map(|(_, found)| found.field.clone()))
            });
            let mut profile = scope.settings.profile.write();
            fields.iter().for_each(|field| profile.record_intermittence(scope.route, field));
        }
        decision
    }

    /// A service that chooses its path at random may take production's in a different round on each side.
    fn find_match_across_rounds(&self, scope: &Scope) -> Option<usize> {
        let control_index = self.results.iter().rposition(RoundResult::is_reproduced)?;
        let index = self.results.iter().rposition(|result| {
            result.is_candidate_reproduced()
                && (result.input_id == self.results[control_index].input_id
                    || !result.may_be_coincidence(&scope.profile(), scope.route))
        })?;
        (self.rounds[index].has_rows_of(scope, &self.rounds[control_index])).then_some(index)
    }

    fn find_reason(
        &self,
        scope: &Scope,
        round: &Round,
        result: &RoundResult,
    ) -> InconclusiveReason {
        let find_caveat = |is_unequal: bool| {
            self.caveats.iter().find_map(|caveat| match *caveat {
                Caveat::Unequal(reason) => Some(reason),
                Caveat::Shared(reason) if !is_unequal => Some(reason),
                _ => None,
            })
        };
        let is_time = |deviation: &Deviation| {
            let mut terms = deviation.terms.iter();
            terms.any(|term| scope.compare_times(&term.reference, &term.actual).is_some())
        };
        let is_masked = |deviation: &Deviation| match deviation.kind {
            DifferenceKind::Reordered => true,
            _ if deviation.field == "status" => {
                matches!(get_status(&round.control.outcome), Some(400 | 422))
            }
            _ => {
                !deviation.terms.is_empty()
                    && !is_field_kept(
                        scope.masker(),
                        &round.production,
                        deviation.channel,
                        &deviation.field,
                    )
            }
        };
        let own_reasons = [
            (round.control.outcome.response().is_none(), InconclusiveReason::ControlFailed),
            (
                result.is_candidate_reproduced() && !round.has_unrecorded_call(),
                InconclusiveReason::UnverifiedRows,
            ),
            (round.has_unrecorded_call(), InconclusiveReason::IncompleteRecording),
        ];
        let causes = [
            (result.reference.iter().all(is_time), InconclusiveReason::Clock),
            (result.reference.iter().any(is_masked), InconclusiveReason::Masking),
        ];
        let find_first = |reasons: &[(bool, InconclusiveReason)]| {
            reasons.iter().find(|(applies, _)| *applies).map(|(_, reason)| *reason)
        };
        if round.has_unreproduced_error()
            || round.production.capture.exchange.outcome.response().is_none()
        {
            return InconclusiveReason::ProductionFailed;
        }
        (find_caveat(true).or(find_first(&own_reasons[..2])))
            .or(find_caveat(false).filter(|&reason| reason != InconclusiveReason::State))
            .or(find_first(&own_reasons[2..]))
            .or(find_first(&causes))
            .unwrap_or(InconclusiveReason::State)
    }

    /// Returns the verdict so far. A mismatch whose differences are all accepted becomes a match in
    /// [`Self::finish`].
    pub fn get_verdict(&self, comparator: &Comparator) -> VerdictKind {
        let (round, result) = self.get_execution(self.get_deciding_index());
        let timestamp = round.production.capture.header.timestamp;
        let scope = Scope::new(&comparator.settings, &self.route, timestamp);
        VerdictKind::Inconclusive(match self.decision {
            Decision::Mismatch(..) => return VerdictKind::Mismatch,
            Decision::Match(_) => return self.get_matching_verdict(round),
            Decision::Unreproduced(_) => self.find_reason(&scope, round, result),
            Decision::Inconsistent(_) if self.results.iter().all(RoundResult::is_reproduced) => {
                InconclusiveReason::NotReproduced
            }
            Decision::Inconsistent(_) | Decision::Uncheckable(_) => {
                InconclusiveReason::Nondeterministic
            }
            Decision::Withheld(_, reason) => reason,
            Decision::Unexplained(_) | Decision::Repeat(_) => InconclusiveReason::NotReproduced,
        })
    }

    /// Whether the verdict is a mismatch all of whose differences a rule accepts.
    pub fn is_accepted(&self, comparator: &Comparator) -> bool {
        let Decision::Mismatch(index, fields, _) = &self.decision else { return false };
        let (scope, result) = (
            Scope::new(&comparator.settings, &self.route, Default::default()),
            &self.results[*index],
        );
        let deviations = result.candidate.iter().chain(&result.reference);
        let mut regressions =
            deviations.filter(|found| fields.iter().any(|(_, field)| *field == found.field));
        regressions.all(|found| scope.find_acceptance(found).is_some())
    }

    fn get_matching_verdict(&self, round: &Round) -> VerdictKind {
        let reason = self.caveats.iter().find_map(|caveat| match *caveat {
            Caveat::Unverified(reason) => Some(reason),
            _ => None,
        });
        (reason.or(round.has_omitted_rows().then_some(InconclusiveReason::UnverifiedRows)))
            .map_or(VerdictKind::Match, VerdictKind::Inconclusive)
    }

    /// Records that no state lets the control reproduce the request, so that later requests spend
    /// fewer restarts on the same fields.
    pub fn record_failure(&self, comparator: &Comparator) {
        if let Decision::Unreproduced(index) = self.decision {
            let deviations = self.results[index].reference.iter();
            let fields: BTreeSet<_> = deviations.map(|found| &found.field).collect();
            let mut profile = comparator.settings.profile.write();
            fields
                .into_iter()
                .for_each(|field| profile.record_failure(&self.route, field, self.is_measuring));
        }
    }

    /// Returns the comparison. `session` remembers first causes, so call it in the session's order.
    pub fn finish(mut self, comparator: &Comparator, session: &mut SessionState) -> Comparison {
        let (mut kind, index) = (self.get_verdict(comparator), self.get_deciding_index());
        let (rare_paths, has_only_rare_paths) = self.record_rare_paths(comparator);
        self.rounds.extend(self.replaced_executions.drain(..).map(|it| it.round));
        self.results.append(&mut self.replaced_results);
        let (round, mut result) = (&self.rounds[index], self.results.remove(index));
        let (regressions, intermittent_fields): (&[_], &[_]) = match &self.decision {
            Decision::Mismatch(_, fields, intermittent_fields) => (fields, intermittent_fields),
            _ => (&[], &[]),
        };
        // They must still fail the gate if a report accepts the confirmed differences.
        for found in self.results.iter().flat_map(|other| &other.candidate) {
            if contains_field(intermittent_fields, found.channel, &found.field)
                && !result.candidate.iter().any(|other| other.is_at(found))
            {
                result.candidate.push(found.clone());
            }
        }
        let capture = &round.production.capture;
        let mut scope = Scope::new(&comparator.settings, &self.route, capture.header.timestamp);
        scope.masked_texts = round.production.list_masked_texts();
        scope.notes.replace(result.notes);
        let sides = ThreeWay {
            reference: &result.reference,
            candidate: &result.candidate,
            production: result.production.as_deref().unwrap_or_default(),
        };
        let is_regression = |found: &Deviation| {
            [regressions, intermittent_fields]
                .iter()
                .any(|fields| contains_field(fields, found.channel, &found.field))
        };
        let suspect = match kind {
            VerdictKind::Inconclusive(InconclusiveReason::Masking) => Suspect::Masking,
            VerdictKind::Inconclusive(InconclusiveReason::State | InconclusiveReason::Clock)
            | VerdictKind::Mismatch => Suspect::State,
            _ => Suspect::Replay,
        };
        let mut findings = match self.decision {
            Decision::Match(_) => Vec::new(),
            _ => scope.list_differences(sides, is_regression, suspect),
        };
        let mut dispositions = findings.iter().map(|finding| &finding.difference.disposition);
        if kind == VerdictKind::Mismatch
            && !dispositions.clone().any(|found| *found == Disposition::Regression)
        {
            kind = match dispositions.all(|found| matches!(found, Disposition::Accepted(_))) {
                true => self.get_matching_verdict(round),
                false => VerdictKind::Inconclusive(InconclusiveReason::State),
            };
        }
        assign_causes(session, &self.route, &mut findings);
        let differences: Vec<_> = findings.into_iter().map(|found| found.difference).collect();
        let evidence = comparator
            .needs_evidence(&self.route, capture.header.timestamp, &differences)
            .then(|| Arc::new(EvidenceBuilder(&scope).build(round)));
        let notes = scope.notes.take();
        Comparison {
            production: Some(measure_outcome(&capture.exchange.outcome, capture.latency)),
            candidate: Some(round.candidate.measure()),
            control: Some(round.control.measure()),
            evidence,
            rare_paths,
            has_only_rare_paths,
            ..build_comparison(&capture.header, self.route, kind, differences, notes)
        }
    }
}

/// The fields that deviate in each round, from production and between the sides. It has no values.
impl std::fmt::Display for Reexecution {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} rounds of {}:", self.rounds.len(), self.route)?;
        for result in &self.results {
            let [reference, candidate] = [&result.reference, &result.candidate].map(|deviations| {
                let fields =
                    deviations.iter().map(|found| format!("{} {}", found.field, found.kind));
                fields.collect::<BTreeSet<_>>()
            });
            write!(formatter, " {reference:?}/{candidate:?}")?;
        }
        Ok(())
    }
}

impl Round {
    /// Whether the control made a call that production may have made too, and whose recording
    /// was dropped. The exact repeat of a call that had succeeded is none.
    pub fn has_unrecorded_call(&self) -> bool {
        let calls = self.control.list_calls();
        calls.clone().filter(|call| call.answer == CallAnswer::Unanswered).any(|call| {
            !calls.clone().any(|earlier| {
                let CallAnswer::Recording(index) = earlier.answer else { return false };
                (&earlier.request.target, &earlier.request.body)
                    == (&call.request.target, &call.request.body)
                    && get_status(&self.production.calls[index].exchange.outcome)
                        .is_some_and(|status| status < 400)
            })
        })
    }
}

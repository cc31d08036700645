//! Adds the executions that the engine has replaced with others to a request's evidence.

use super::Reexecution;
use crate::clearing::find_clearance;
use crate::comparator::Comparator;
use crate::decision::Conditions;
use crate::deviation::Deviation;
use crate::profile::Inputs;
use crate::round::{Round, RoundResult};
use crate::scope::Scope;

/// An execution of a request that may be none of its rounds, for example because it was on another state.
#[derive(Clone, Debug)]
pub struct ReplacedExecution {
    /// What the sides did.
    pub round: Round,
    /// Whether its processes had served the earlier requests, and had not executed this one.
    pub is_serving: bool,
    /// A further execution on its inputs.
    pub repetition: Option<Round>,
    /// Present if it is an example of what the samples of a random path have shown.
    path_deviations: Option<Vec<Deviation>>,
}

impl ReplacedExecution {
    /// Returns it without a repetition.
    pub fn new(round: Round, is_serving: bool) -> Self {
        Self { round, is_serving, repetition: None, path_deviations: None }
    }

    pub(super) fn from_path_samples(round: Round, deviations: Vec<Deviation>) -> Self {
        Self { path_deviations: Some(deviations), ..Self::new(round, true) }
    }

    pub(super) fn assess(&self, scope: &Scope) -> RoundResult {
        if let Some(candidate) = self.path_deviations.clone() {
            return RoundResult { candidate, is_from_path_samples: true, ..Default::default() };
        }
        let repeated = self.repetition.iter().flat_map(|round| round.assess(scope).candidate);
        let repeated_fields = repeated.map(|found| found.field).collect();
        RoundResult {
            is_replaced_repetition: !self.is_serving,
            repeated_fields,
            ..self.round.assess(scope)
        }
    }
}

impl Reexecution {
    /// Whether `execution` has a difference that nothing clears, and that the evidence lacks so far.
    pub fn lacks_difference_of(
        &self,
        comparator: &Comparator,
        execution: &ReplacedExecution,
    ) -> bool {
        let scope = self.create_scope(comparator);
        let result = execution.assess(&scope);
        let known = self.results.iter().chain(&self.replaced_results).flat_map(|it| &it.candidate);
        let mut deviations = result.candidate.iter().filter(|found| match execution.is_serving {
            true => !self.shown_fields.contains(&found.field) && !self.is_blamed(found),
            false => !known.clone().any(|other| other.is_at(found)),
        });
        let shown_fields = self.list_shown_fields(execution, &result);
        self.use_conditions(&scope, |conditions| {
            let conditions = Conditions { shown_fields: &shown_fields, ..conditions };
            deviations.any(|it| find_clearance(&result, it, &self.results, conditions).is_none())
        })
    }

    /// Returns the request's `shown_fields` with those of `execution`, whose deviations are in `result`.
    fn list_shown_fields(
        &self,
        execution: &ReplacedExecution,
        result: &RoundResult,
    ) -> Vec<String> {
        let fields = result.candidate.iter().map(|found| &found.field);
        let fields =
            fields.filter(|it| execution.is_serving && !result.repeated_fields.contains(it));
        self.shown_fields.iter().chain(fields).cloned().collect()
    }

    /// Adds `execution` to the evidence, and decides again.
    pub fn add_replaced_execution(
        &mut self,
        comparator: &Comparator,
        execution: ReplacedExecution,
    ) {
        let scope = self.create_scope(comparator);
        let result = execution.assess(&scope);
        let changes =
            execution.repetition.as_ref().map(|it| it.compare_repetition(&scope, &execution.round));
        let changes = changes.unwrap_or_default();
        self.record_control_differences(comparator, &changes);
        // The two pairs remember different requests.
        self.control_changes.add_deviations(&changes, Inputs::Different, None);
        self.shown_fields = self.list_shown_fields(&execution, &result);
        self.replaced_results.push(result);
        self.replaced_executions.push(execution);
        self.update_decision(comparator);
    }
}

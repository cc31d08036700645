//! Which differences are intended, and who said so.

use serde::Serialize;
use shadowtee_cluster::{Acceptance, Run};
use shadowtee_config::{CompareConfig, CompareRule, RuleAction};
use shadowtee_diff::{matches_pattern, rule_applies};
use shadowtee_verdict::{DifferenceKind, Location};

/// Why a difference is accepted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Approval {
    /// Why it is intended.
    pub reason: String,
    /// Who accepted it in the UI. Absent if a rule accepts it.
    pub approver: Option<String>,
    /// When it was accepted in the UI, in RFC 3339.
    pub accepted_at: Option<String>,
}

impl Approval {
    pub(crate) fn from_rule(reason: &str) -> Self {
        Self { reason: reason.into(), approver: None, accepted_at: None }
    }
}

/// Whether `rule` accepts a difference of `kind` at `location`.
pub(crate) fn rule_accepts(rule: &CompareRule, location: &Location, kind: DifferenceKind) -> bool {
    let Location { route, field, .. } = location;
    match rule.kind {
        _ if rule.action != RuleAction::Accept => false,
        None => rule_applies(rule, route, field),
        Some(accepted_kind) => {
            accepted_kind == kind
                && matches_pattern(&rule.field, field)
                && rule.route.iter().all(|pattern| matches_pattern(pattern, route))
        }
    }
}

/// Everything that accepts differences of one run.
pub(crate) struct Acceptances<'a> {
    acceptances: &'a [Acceptance],
    pub(crate) rules: Vec<&'a CompareRule>,
}

impl<'a> Acceptances<'a> {
    pub(crate) fn new(run: &'a Run, compare: &'a CompareConfig) -> Self {
        let rules = compare.rules.iter().chain(&run.accepted_rules).chain(&run.spec.compare.rules);
        let rules = rules.filter(|rule| rule.action == RuleAction::Accept).collect();
        Self { acceptances: &run.acceptances, rules }
    }

    pub(crate) fn find_approval(
        &self,
        location: &Location,
        kind: DifferenceKind,
    ) -> Option<Approval> {
        if let Some(found) = self.acceptances.iter().find(|found| found.covers(location, kind)) {
            return Some(Approval {
                reason: found.reason.clone(),
                approver: Some(found.approver.clone()),
                accepted_at: Some(found.time.to_string()),
            });
        }
        let rule = self.rules.iter().find(|rule| rule_accepts(rule, location, kind))?;
        rule.reason.as_deref().map(Approval::from_rule)
    }
}

/// Returns the rule that accepts `kind` at `location` in every run, without its reason.
pub fn format_accept_rule(location: &Location, kind: DifferenceKind) -> String {
    let [route, field] = [&location.route, &location.field].map(|text| format_toml_string(text));
    format!(
        "[[compare.rule]]\naction = \"accept\"\nroute = {route}\nfield = {field}\n\
         kind = \"{kind}\"\nreason = \"\"  # why this difference is intended\n"
    )
}

pub(crate) fn format_toml_string(text: &str) -> String {
    toml::Value::from(text).to_string()
}

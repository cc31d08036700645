//! Which differences are intended, and who said so.

use serde::Serialize;
use shadowtee_cluster::{Acceptance, Run};
use shadowtee_config::{CompareConfig, CompareRule, RuleAction};
use shadowtee_diff::{escape_pattern, matches_pattern, rule_applies};
use shadowtee_verdict::{DifferenceKind, Location, OVERFLOW_KEY};

use crate::Group;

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

/// Whether `rule` accepts a difference of `kind` at `location`. A rule names one `status_change` as
/// the field `status 200 to 201`.
pub(crate) fn rule_accepts(
    rule: &CompareRule,
    location: &Location,
    kind: DifferenceKind,
    status_change: Option<&str>,
) -> bool {
    let Location { route, field, .. } = location;
    // It stands for differences of any field and kind.
    let is_overflow = field == OVERFLOW_KEY;
    if rule.action != RuleAction::Accept
        || (is_overflow && (rule.kind.is_some() || rule.field != "*"))
    {
        return false;
    }
    let accepts_field = |field: &str| match rule.kind {
        None => rule_applies(rule, route, field),
        Some(accepted_kind) => {
            accepted_kind == kind
                && matches_pattern(&rule.field, field)
                && rule.route.iter().all(|pattern| matches_pattern(pattern, route))
        }
    };
    // A pattern for other fields, such as `*reset`, must not match the name of a status.
    let names_status_change = rule.field.starts_with("status ");
    accepts_field(field)
        || (names_status_change && accepts_field(&format_rule_field(field, status_change)))
}

fn format_rule_field(field: &str, status_change: Option<&str>) -> String {
    status_change.map_or_else(|| field.into(), |change| format!("{field} {change}"))
}

/// Everything that accepts differences of one run.
pub(crate) struct Acceptances<'a> {
    acceptances: &'a [Acceptance],
    pub(crate) rules: Vec<&'a CompareRule>,
}

impl<'a> Acceptances<'a> {
    pub(crate) fn new(run: &'a Run, compare: &'a CompareConfig) -> Self {
        // Workers apply no rule with a `kind`, so the run's copy of one has no effect.
        let applied_rules = run.spec.compare.rules.iter().filter(|rule| rule.kind.is_none());
        let rules = compare.rules.iter().chain(&run.accepted_rules).chain(applied_rules);
        let rules = rules.filter(|rule| rule.action == RuleAction::Accept).collect();
        Self { acceptances: &run.acceptances, rules }
    }

    pub(crate) fn find_approval(
        &self,
        location: &Location,
        kind: DifferenceKind,
        status_change: Option<&str>,
    ) -> Option<Approval> {
        let mut acceptances = self.acceptances.iter();
        if let Some(found) = acceptances.find(|it| it.covers(location, kind, status_change)) {
            return Some(Approval {
                reason: found.reason.clone(),
                approver: Some(found.approver.clone()),
                accepted_at: Some(found.time.to_string()),
            });
        }
        let rule =
            self.rules.iter().find(|rule| rule_accepts(rule, location, kind, status_change))?;
        rule.reason.as_deref().map(Approval::from_rule)
    }
}

/// Returns the rule that accepts only `group`, in every run, without its reason.
pub fn format_accept_rule(group: &Group) -> String {
    let Group { location, kind, status_change, .. } = group;
    let field = format_rule_field(&location.field, status_change.as_deref());
    let [route, field] = [&location.route, &field].map(|text| format_toml_pattern(text));
    format!(
        "[[compare.rule]]\naction = \"accept\"\nroute = {route}\nfield = {field}\n\
         kind = \"{kind}\"\nreason = \"\"  # why this difference is intended\n"
    )
}

/// Returns the TOML string of the pattern that matches only `text`.
pub(crate) fn format_toml_pattern(text: &str) -> String {
    toml::Value::from(escape_pattern(text)).to_string()
}

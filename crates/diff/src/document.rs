//! Compares bodies that are not part of a run.

use shadowtee_config::CompareConfig;
use shadowtee_verdict::{Channel, Difference, Suspect};

use crate::body::{DecodeError, Format, decode};
use crate::deviation::Deviation;
use crate::differences::ThreeWay;
use crate::identifier::{Generated, SessionState};
use crate::pair::{Pair, Relation};
use crate::scope::{Scope, Settings};
use crate::value::Value;

/// A decoded body.
pub struct Document<'a>(Value<'a>);

impl<'a> Document<'a> {
    /// Decodes `body`, which must be valid in `format`.
    pub fn decode(format: Format, body: &'a [u8]) -> Result<Self, DecodeError> {
        decode(format, body).map(Self)
    }
}

/// Compares response bodies with the rules of `route`, and returns the differences.
///
/// Nothing can be executed again here. So a value counts as generated if the control's differs from
/// production's and has the shape of an identifier or a time. Without `control`, none does.
pub fn compare_documents(
    config: &CompareConfig,
    route: &str,
    production: &Document,
    candidate: &Document,
    control: Option<&Document>,
) -> Vec<Difference> {
    let (settings, session) = (Settings::without_masking(config), SessionState::default());
    let scope = Scope::new(&settings, route, Default::default());
    let compare = |reference: &Document, actual: &Document| {
        let mut pair = Pair::new(&scope, Relation::Repetitions, &session);
        pair.walk(Channel::Response, |walker| {
            walker.descend(&["body"], |walker| walker.compare(&reference.0, &actual.0));
        });
        pair.findings.deviations
    };
    let control = control.unwrap_or(production);
    let from_production = compare(production, candidate);
    let (mut reference, mut between_sides) =
        (compare(production, control), compare(control, candidate));
    let is_at = |list: &[Deviation], at: &Deviation| list.iter().any(|other| other.is_at(at));
    reference.retain(|deviation| is_at(&from_production, deviation));
    between_sides.retain(|deviation| is_at(&from_production, deviation));

    let mut generated_values = foldhash::HashMap::default();
    reference.retain(|deviation| {
        if scope.use_rule(shadowtee_config::RuleAction::UseControl, &deviation.field).is_some() {
            return false;
        }
        let mut is_generated = !deviation.terms.is_empty();
        for term in &deviation.terms {
            let kind = Generated::classify(deviation.get_name(term), &term.reference, &term.actual);
            is_generated &= kind.is_some();
            generated_values.extend(kind.map(|kind| (term.actual.clone(), kind)));
        }
        !is_generated
    });
    between_sides.retain(|deviation| {
        deviation.terms.is_empty()
            || !deviation.terms.iter().all(|term| {
                generated_values.get(&term.reference).is_some_and(|kind| {
                    kind.accepts(&term.reference, &term.actual, settings.tolerance_seconds)
                })
            })
    });
    let sides =
        ThreeWay { reference: &reference, candidate: &between_sides, production: &from_production };
    let findings = scope.list_differences(sides, |found| !is_at(&reference, found), Suspect::State);
    findings.into_iter().map(|finding| finding.difference).collect()
}

//! Changes a draft until its masked sample satisfies the database's constraints.

use std::collections::BTreeMap;

use shadowtee_masking::{Action, Key, Masker, Policy};

use super::classify::{CONSTRAINED, NEUTRAL, Suggestion};
use super::draft::{Draft, Field};
use super::render::render_policy;
use super::tables::build_field;
use crate::check::{Requirement, Violation, list_violations};
use crate::{AuditError, DatabaseSample};

/// Each round tries one more constant for each column.
const MAX_ROUND_COUNT: usize = 6;
const CONSTANT: Suggestion =
    Suggestion(Action::Redact, "tokens violate its constraint: keep it if it is not personal");

pub async fn repair_constraints(
    database: &DatabaseSample,
    draft: &mut Draft,
) -> Result<(), AuditError> {
    // The suggestion that each column had before its first constant, and the constants tried.
    let mut attempts = BTreeMap::<Field, (Suggestion, usize)>::new();
    for round in 0..=MAX_ROUND_COUNT {
        let Ok(policy) = Policy::parse(&render_policy(draft, &[])) else { break };
        let violations = list_violations(&Masker::new(&Key::generate(), &policy), database).await?;
        let mut has_changed = false;
        for violation in violations.iter().filter(|_| round < MAX_ROUND_COUNT) {
            has_changed |= repair_violation(violation, draft, &mut attempts);
        }
        if has_changed {
            draft.unify_joined_fields();
            continue;
        }
        for violation in violations.into_iter().filter(|violation| violation.kind.is_error()) {
            for field in list_columns(&violation) {
                if let Some((original, _)) = attempts.remove(&field) {
                    draft.constants.remove(&field);
                    draft.suggestions.insert(field, original);
                }
            }
            let note = format!("The snapshot needs an edit here: {}.", violation.message);
            draft.add_note(&build_field(&violation.table, "").section, note);
        }
        break;
    }
    Ok(())
}

fn list_columns(violation: &Violation) -> impl Iterator<Item = Field> {
    violation.columns.iter().map(|name| build_field(&violation.table, name))
}

/// Returns whether it changed a suggestion.
fn repair_violation(
    violation: &Violation,
    draft: &mut Draft,
    attempts: &mut BTreeMap<Field, (Suggestion, usize)>,
) -> bool {
    let mut has_changed = false;
    for field in list_columns(violation) {
        let Some(&current) = draft.suggestions.get(&field) else { continue };
        let repaired = match (&violation.requirement, current.0) {
            (_, Action::Keep) => continue,
            (Requirement::Distinct, Action::Redact | Action::Generalize) => {
                draft.constants.remove(&field);
                Suggestion(Action::Tokenize, "its values must stay distinct")
            }
            _ if current == NEUTRAL => CONSTRAINED,
            (Requirement::Expression(expression), _) if violation.columns.len() == 1 => {
                let (_, tried_count) = attempts.entry(field.clone()).or_insert((current, 0));
                let Some(constant) = list_literals(expression).into_iter().nth(*tried_count) else {
                    continue;
                };
                *tried_count += 1;
                draft.constants.insert(field.clone(), constant);
                CONSTANT
            }
            _ => continue,
        };
        draft.suggestions.insert(field, repaired);
        has_changed = true;
    }
    has_changed
}

/// Lists the strings and numbers in a constraint's `expression`. They are schema, not data.
fn list_literals(expression: &str) -> Vec<String> {
    let pieces = expression.split('\'');
    let strings = pieces.clone().skip(1).step_by(2).map(String::from);
    let is_separator = |symbol: char| !symbol.is_alphanumeric() && !"._".contains(symbol);
    let words = pieces.step_by(2).flat_map(|piece| piece.split(is_separator));
    let numbers = words.filter_map(|word| word.parse::<f64>().ok());
    // A bound may be exclusive.
    let numbers = numbers.flat_map(|number| [number, number + 1.0].map(|it| it.to_string()));
    strings.chain(numbers).collect()
}

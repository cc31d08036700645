//! Learns which of a side's values stand for production's, so that later requests can be rewritten.
//!
//! The session's next request cannot wait for a measurement, so the shape of a value counts here. A
//! wrong mapping makes a later request differ from production. It never excuses the request from
//! which it was learned, whose deviations were found before.

use foldhash::HashMap;
use shadowtee_verdict::Side;

use super::{FieldName, Generated, Namespace, NewMapping, SessionState, are_independent};
use crate::deviation::{ChangedTerm, Deviation};
use crate::input::Production;
use crate::pair::{Findings, MIN_DISTINCTIVE_LENGTH};
use crate::scope::Scope;
use crate::text::is_separator;
use crate::value::is_digits;

/// A shorter value is mapped only as a serial, which has a namespace.
const MIN_TOKEN_LENGTH: usize = 4;

/// Adds to `session` the identifiers in `reference`, the findings between production and the
/// control. `candidate` has those between the control and the candidate.
pub(crate) fn learn_identifiers(
    scope: &Scope,
    session: &mut SessionState,
    production: &Production,
    reference: &Findings,
    candidate: &Findings,
) {
    // Where the control has production's value, the client returns that, or its token.
    for (control, own) in &candidate.declared_values {
        if reference.declared_values.iter().all(|other| other.1 != *control) {
            for production in [control, &scope.masker().mask_text(control)] {
                session.learn(NewMapping::without_namespace(production, control, own));
            }
        }
    }
    if reference.deviations.is_empty() && reference.credentials.is_empty() {
        return;
    }
    let mut counterparts = HashMap::<&str, &str>::default();
    let terms = candidate.deviations.iter().flat_map(|deviation| &deviation.terms);
    counterparts.extend(terms.map(|term| (&*term.reference, &*term.actual)));
    let values = candidate.credentials.iter().chain(&candidate.new_keys);
    counterparts.extend(values.map(|(control, candidate)| (&**control, &**candidate)));
    // The sides do not deviate in a value that is equal, or whose counterpart is known already.
    let find_known = |session: &SessionState, control: &str| {
        let known = session
            .find_by_side(Side::Control, control)
            .map(|known| known.get_shadow_value(Side::Candidate));
        let mut values = counterparts.get(control).copied().into_iter().chain(known);
        values.find(|value| !value.is_empty()).map(String::from)
    };
    // Nor do they in a value whose differing terms all have known counterparts, as a URL with a new key.
    let find_counterpart = |session: &SessionState, control: &str| {
        let translate_piece = |piece: &str| {
            let (term, separator) = piece.split_at(piece.trim_end_matches(is_separator).len());
            let known = (term.len() >= MIN_DISTINCTIVE_LENGTH).then(|| find_known(session, term));
            known.flatten().unwrap_or_else(|| term.into()) + separator
        };
        find_known(session, control)
            .unwrap_or_else(|| control.split_inclusive(is_separator).map(translate_piece).collect())
    };
    // A value in a field of its own has a better name than the same value in a sentence.
    for is_whole in [true, false] {
        for deviation in &reference.deviations {
            for term in deviation.terms.iter().filter(|term| term.is_whole == is_whole) {
                // In a masked text, a known serial has other digits, which may be a later row's key.
                if !is_whole
                    && is_digits(&term.reference)
                    && session.find_by_side(Side::Control, &term.actual).next().is_some()
                {
                    continue;
                }
                let candidate = find_counterpart(session, &term.actual);
                if let Some(mapping) = build_mapping(scope, production, deviation, term, &candidate)
                {
                    session.learn(mapping);
                }
            }
        }
    }
    // The client returns production's form of a credential, in which even constant terms are masked.
    for (production, control) in &reference.credentials {
        let candidate = find_counterpart(session, control);
        session.learn(NewMapping::without_namespace(production, control, &candidate));
    }
}

fn build_mapping<'a>(
    scope: &Scope,
    production: &Production,
    deviation: &Deviation,
    term: &'a ChangedTerm,
    candidate: &'a str,
) -> Option<NewMapping<'a>> {
    let (name, reference, control) = (deviation.get_name(term), &*term.reference, &*term.actual);
    let shape = Generated::classify(name, reference, control);
    let is_serial = is_digits(reference)
        && is_digits(control)
        && (shape == Some(Generated::Serial) || names_new_resource(scope, name));
    let is_token = || {
        reference.len() >= MIN_TOKEN_LENGTH
            && !name.is_quantity()
            && (!is_digits(control) || control.len() >= MIN_DISTINCTIVE_LENGTH || name.is_secret())
            && (shape.is_some_and(Generated::is_identifier)
                || (reference.len() == control.len() && are_independent(control, candidate))
                || scope.profile().is_identifier(scope.route, &deviation.field))
            && !production.has_input(control)
    };
    if !is_serial && !is_token() {
        return None;
    }
    let mut mapping = NewMapping::without_namespace(reference, control, candidate);
    if is_serial || (is_digits(reference) && name.is_identifier()) {
        let segment = get_route_segment(scope.route).unwrap_or_default();
        mapping.namespace = name.get_namespace().or_else(|| Some(Namespace::from_name(segment)));
        mapping.is_namespace_inferred =
            !name.is_identifier() || (name.get_namespace().is_none() && !segment.ends_with('s'));
    }
    Some(mapping)
}

/// Whether `name` is the identifier of what a writing request creates. Such a value is generated
/// even if its sequence is not in the database.
pub(crate) fn names_new_resource(scope: &Scope, name: FieldName) -> bool {
    let is_in_route = |namespace| {
        get_route_segment(scope.route).is_some_and(|last| Namespace::from_name(last) == namespace)
    };
    name.is_identifier()
        && (scope.route.starts_with("POST ") || scope.route.starts_with("PUT "))
        && (!scope.settings.has_database || name.get_namespace().is_none_or(is_in_route))
}

/// The route's last segment that is not a parameter.
fn get_route_segment(route: &str) -> Option<&str> {
    route.rsplit('/').find(|segment| !segment.is_empty() && !segment.starts_with('{'))
}

//! Decides which of the control's differences from production are generated, and learns them.

use shadowtee_config::RuleAction;
use shadowtee_verdict::{DifferenceKind, Disposition, Side};

use super::{Control, Judge, Variation, find_delta, get_name};
use crate::findings::Judgement;
use crate::identifier::{
    FieldName, Generated, Namespace, NewMapping, SessionState, are_independent, is_opaque,
};
use crate::text::Term;
use crate::timestamp::{Time, to_unix_seconds};
use crate::value::{Value, is_digits};
use crate::walk::{Delta, Operand};

/// Fields that measure the execution itself.
const TIMING_NAMES: &[&str] =
    &["elapsed", "elapsed_ms", "processing_time_ms", "response_time_ms", "took", "took_ms"];
/// A shorter cookie is a setting, not a credential.
pub(super) const MIN_CREDENTIAL_LENGTH: usize = 12;

impl<'a> Judge<'a> {
    /// Classifies the terms of `witness`. If only its whole value is recognizably generated, the
    /// candidate's terms are replaced by its whole value too.
    pub(super) fn find_variations(
        &self,
        session: &SessionState,
        delta_index: usize,
        witness: &'a Delta<'a>,
        candidate: Option<(&'a Delta<'a>, &mut Vec<Term<'a>>)>,
    ) -> Vec<Variation<'a>> {
        let Some((reference, actual)) = witness.as_texts() else {
            return Vec::new();
        };
        let candidate_text = candidate.as_ref().and_then(|(delta, _)| Some(delta.as_texts()?.1));
        let candidate_terms = candidate.as_ref().map_or(&[][..], |(_, terms)| terms);
        let build_variation = |term: Term<'a>, candidate| {
            let is_whole = term.range.len() == reference.len();
            let generated = self.classify(witness, &term, is_whole, candidate);
            Variation { delta_index, term, is_whole, candidate, generated, is_conforming: false }
        };
        let terms = match self.control {
            Control::Deltas(_) => self.resolve(session, witness, Side::Control, false),
            _ => candidate_terms.to_vec(),
        };
        let variations: Vec<_> = terms
            .into_iter()
            .map(|term| {
                let index = candidate_terms
                    .binary_search_by_key(&term.range.start, |other| other.range.start);
                let counterpart = index.ok().map(|index| &candidate_terms[index]);
                let counterpart = counterpart.filter(|other| other.range == term.range);
                build_variation(term, counterpart.map(|other| other.actual))
            })
            .collect();

        let is_split = variations.iter().any(|found| !found.is_whole);
        let is_candidate_split =
            candidate_terms.iter().any(|term| term.range.len() < reference.len());
        let needs_whole = if is_split {
            variations.iter().any(|found| found.generated.is_none())
                || (!is_candidate_split
                    && candidate_text.is_some_and(|text| are_independent(actual, text)))
                || self.is_declared_generated(witness)
        } else {
            is_candidate_split && !variations.is_empty()
        };
        if needs_whole {
            let whole = build_variation(Term::from_whole(reference, actual), candidate_text);
            if whole.generated.is_some() {
                if let Some(((_, terms), text)) = candidate.zip(candidate_text) {
                    *terms = vec![Term::from_whole(reference, text)];
                }
                return vec![whole];
            }
        }
        variations
    }

    /// Whether a rule or the field's role says that its value is generated.
    fn is_declared_generated(&self, delta: &Delta) -> bool {
        is_long_cookie(delta) || self.is_always_generated(delta)
    }

    /// Whether the value is generated even where the control happens to agree with production.
    pub(super) fn is_always_generated(&self, delta: &Delta) -> bool {
        let is_timing =
            || TIMING_NAMES.contains(&delta.field.rsplit('.').next().unwrap_or_default());
        // An entity tag digests the body's formatting too.
        delta.field == "headers.etag"
            || (self.production.is_some() && is_timing())
            || self.findings.use_rule(RuleAction::Generated, &delta.field).is_some()
    }

    fn classify(
        &self,
        delta: &Delta,
        term: &Term,
        is_whole: bool,
        candidate: Option<&str>,
    ) -> Option<Generated> {
        let name = get_name(delta, term, is_whole);
        let has_control = matches!(self.control, Control::Deltas(_));
        let is_input =
            || self.production.is_some_and(|production| production.has_input(term.actual));
        let by_shape =
            Generated::classify(name, term.reference, term.actual).filter(|kind| match kind {
                Generated::Uuid | Generated::Token => !is_input(),
                Generated::Time if !has_control => self.may_be_replay_time(term),
                _ => true,
            });
        if is_whole && self.is_declared_generated(delta) {
            return Some(Generated::Unchecked);
        }
        if by_shape.is_some_and(|kind| self.is_other_value(delta, term, kind, candidate)) {
            return None;
        }
        by_shape.or_else(|| {
            if is_digits(term.reference) && is_digits(term.actual) && self.names_new_resource(name)
            {
                return Some(Generated::Serial);
            }
            let is_random = has_control
                && term.reference.len() == term.actual.len()
                && candidate.is_some_and(|candidate| are_independent(term.actual, candidate))
                && (name.is_secret()
                    || [term.reference, term.actual, candidate.unwrap_or_default()]
                        .iter()
                        .any(|text| text.contains(char::is_alphabetic)));
            // Production's value is unknown, so the candidate must have the control's.
            let is_redacted =
                self.findings.masker.is_redacted(term.reference) && candidate == Some(term.actual);
            (is_random || is_redacted).then_some(Generated::Token)
        })
    }

    /// Whether `term` has only the shape of `kind`, and shows that its side did something other than
    /// production did.
    fn is_other_value(
        &self,
        delta: &Delta,
        term: &Term,
        kind: Generated,
        candidate: Option<&str>,
    ) -> bool {
        let parse_seconds = |text: &str| match kind {
            Generated::UnixTime(unit_count) => {
                Some((text.parse::<f64>().ok()? / unit_count as f64) as i64)
            }
            _ => Time::parse(text)?.get_unix_seconds(),
        };
        let is_other_deadline = || {
            let captured_at = to_unix_seconds(self.production?.capture.header.timestamp);
            let (reference, actual) = (parse_seconds(term.reference)?, parse_seconds(term.actual)?);
            Some(self.findings.replay_delays?.is_other_deadline(captured_at, reference, actual))
        };
        match kind {
            Generated::Time | Generated::UnixTime(_) => {
                is_other_deadline() == Some(true) && self.is_kept(delta)
            }
            // Two sides never draw the same UUID, so both read it from another entity's row.
            Generated::Uuid => {
                matches!(self.control, Control::Deltas(_))
                    && candidate == Some(term.actual)
                    && !is_name_based_uuid(term.actual)
                    && self.findings.masker.mask_text(term.reference) != term.actual
            }
            _ => false,
        }
    }

    /// Whether the actual time is one that a replay, which happens after production, can generate.
    fn may_be_replay_time(&self, term: &Term) -> bool {
        let captured_at = self.production.map(|production| production.capture.header.timestamp);
        Time::parse(term.actual)
            .zip(captured_at)
            .is_some_and(|(time, captured_at)| time.is_recent_at(captured_at))
    }

    /// Whether `name` is the identifier of what a writing request creates. Such a value is
    /// generated even if its sequence is not in the database.
    fn names_new_resource(&self, name: FieldName) -> bool {
        let route = self.findings.route;
        let is_in_route = |namespace| {
            self.get_route_segment()
                .is_some_and(|segment| Namespace::from_name(segment) == namespace)
        };
        name.is_identifier()
            && (route.starts_with("POST ") || route.starts_with("PUT "))
            && (!self.findings.has_shadow_sequences || name.get_namespace().is_none_or(is_in_route))
    }

    /// The route's last segment that is not a parameter.
    fn get_route_segment(&self) -> Option<&'a str> {
        let mut segments = self.findings.route.rsplit('/');
        segments.find(|segment| !segment.is_empty() && !segment.starts_with('{'))
    }

    pub(super) fn learn(
        &self,
        session: &mut SessionState,
        delta: &Delta,
        variation: &mut Variation,
    ) {
        let Variation { term, is_whole, candidate, generated: Some(generated), .. } = variation
        else {
            return;
        };
        self.findings.add_noise(self.channel, &delta.field);
        let tolerance = self.findings.tolerance_seconds;
        variation.is_conforming = candidate.is_some_and(|candidate| {
            generated.accepts(term.actual, candidate, tolerance) && keeps_prefix(term, candidate)
        });
        // A token that both sides compute is usually a digest of masked data.
        if matches!(generated, Generated::Token | Generated::Uuid)
            && matches!(self.control, Control::Deltas(_))
            && *candidate == Some(term.actual)
        {
            self.findings.add_unconfirmed_field(self.channel, &delta.field);
        }
        let name = get_name(delta, term, *is_whole);
        let is_short_measurement =
            *generated == Generated::Unchecked && term.reference.len() < 4 && !name.is_identifier();
        if matches!(generated, Generated::Time | Generated::UnixTime(_))
            || is_short_measurement
            || self.findings.masker.is_redacted(term.reference)
        {
            return;
        }
        let is_serial =
            is_digits(term.reference) && (*generated == Generated::Serial || name.is_identifier());
        let segment = self.get_route_segment().unwrap_or_default();
        let mut mapping = NewMapping {
            production: term.reference,
            control: term.actual,
            candidate: candidate.filter(|_| variation.is_conforming).unwrap_or_default(),
            namespace: is_serial
                .then(|| name.get_namespace().unwrap_or_else(|| Namespace::from_name(segment))),
            is_namespace_inferred: !name.is_identifier()
                || (name.get_namespace().is_none() && !segment.ends_with('s')),
        };
        mapping.is_namespace_inferred &= is_serial;
        if self.is_mapped(session, term, self.get_witness_side()) {
            // The identifier was learned from another field, so the candidate must repeat its own.
            let candidate_term = Term { actual: mapping.candidate, ..term.clone() };
            variation.is_conforming &= self.is_mapped(session, &candidate_term, Side::Candidate);
            return;
        }
        if *generated != Generated::Unchecked
            && variation.is_conforming
            && session.conflicts_with(&mapping)
        {
            (variation.is_conforming, mapping.candidate) = (false, "");
        }
        if variation.is_conforming && (generated.is_identifier() || is_long_cookie(delta)) {
            self.report_reuse(delta, &mapping);
        }
        session.learn(mapping);
    }

    /// Reports the candidate's value of a new `mapping` if other requests got it too. Without a
    /// control, production's values may only be those of many hosts.
    fn report_reuse(&self, witness: &Delta, mapping: &NewMapping) {
        let values = [mapping.production, mapping.control, mapping.candidate];
        if matches!(self.control, Control::Deltas(_))
            && self.findings.check_reuse(&witness.field, values)
        {
            let actual = Some(Operand::Owned(Value::String(mapping.candidate.into())));
            let judgement = Judgement {
                delta: &Delta { kind: DifferenceKind::Reused, actual, ..witness.clone() },
                disposition: Disposition::Regression,
                production: witness.reference.as_deref(),
                control: witness.actual.as_deref(),
                terms: None,
            };
            self.findings.add(self.channel, judgement);
        }
    }

    /// Learns the whole of each cookie, and of each credential that consists of several terms, such
    /// as a JWT. The client returns production's form, in which the constant terms are masked.
    pub(super) fn learn_compound_values(
        &self,
        session: &mut SessionState,
        deltas: &[Delta],
        witnesses: &[Delta],
        variations: &[Variation],
    ) {
        let is_part = |found: &&Variation| {
            !found.is_whole && found.is_conforming && found.generated == Some(Generated::Token)
        };
        let compounds =
            variations.iter().filter(is_part).map(|found| &witnesses[found.delta_index]);
        for witness in compounds.chain(witnesses.iter().filter(|witness| is_long_cookie(witness))) {
            let candidate =
                find_delta(deltas, &witness.position).and_then(|index| deltas[index].as_texts());
            if let Some(((production, control), (_, candidate))) = witness.as_texts().zip(candidate)
                && (is_opaque(control) || is_long_cookie(witness))
            {
                session.learn(NewMapping::without_namespace(production, control, candidate));
            }
        }
    }
}

/// Whether `uuid` has version 3 or 5, which is a digest of a name.
fn is_name_based_uuid(uuid: &str) -> bool {
    matches!(uuid.as_bytes()[14], b'3' | b'5')
}

pub(super) fn is_long_cookie(delta: &Delta) -> bool {
    delta.field.starts_with("cookies.")
        && delta.field.ends_with(".value")
        && delta.as_texts().is_some_and(|(reference, actual)| {
            reference.len().min(actual.len()) >= MIN_CREDENTIAL_LENGTH
        })
}

/// Whether `candidate` has the type prefix, such as `ord_`, that production and the control have.
fn keeps_prefix(term: &Term, candidate: &str) -> bool {
    let get_length = |text: &str| {
        let length = text.bytes().take_while(u8::is_ascii_lowercase).count();
        let suffix = text[length..].strip_prefix('_')?;
        (length >= 3 && suffix.bytes().all(|byte| byte.is_ascii_alphanumeric()))
            .then_some(length + 1)
    };
    let shared_length =
        get_length(term.actual).filter(|&length| get_length(term.reference) == Some(length));
    shared_length.is_none_or(|length| candidate.starts_with(&term.actual[..length]))
}

//! The three-way judgement: which of the candidate's deltas from production are its own.

mod literals;
mod variation;

use std::cell::{LazyCell, OnceCell};

use percent_encoding::percent_decode_str;
use shadowtee_config::RuleAction;
use shadowtee_verdict::{Channel, DifferenceKind, Disposition, Side, Suspect};

pub(crate) use self::literals::remove_masked_literals;
use self::variation::MIN_CREDENTIAL_LENGTH;
use crate::findings::{Findings, Judgement};
use crate::identifier::{FieldName, Generated, NewMapping, SessionState};
use crate::input::Production;
use crate::selector::is_field_kept;
use crate::text::{Term, align_terms};
use crate::timestamp::Time;
use crate::value::Decimal;
use crate::walk::Delta;

/// What the control says about one channel.
#[derive(Clone, Copy)]
pub(crate) enum Control<'a> {
    /// The run has no control.
    Absent,
    /// The control failed, or its status differs from production's.
    Unusable,
    /// The control's deltas from production, sorted by position.
    Deltas(&'a [Delta<'a>]),
}

/// A term in which the control differs from production. Without a usable control, the candidate
/// takes its place, and only the term's shape can show that it is generated.
struct Variation<'a> {
    delta_index: usize,
    term: Term<'a>,
    is_whole: bool,
    /// The candidate's term, if it differs from production too.
    candidate: Option<&'a str>,
    generated: Option<Generated>,
    /// Whether the candidate's term is the same kind of generated value.
    is_conforming: bool,
}

pub(crate) struct Judge<'a> {
    pub(crate) findings: &'a Findings<'a>,
    /// `None` when documents are compared.
    pub(crate) production: Option<&'a Production>,
    pub(crate) channel: Channel,
    pub(crate) control: Control<'a>,
}

/// Like [`find_delta`]. The sides usually differ at the same positions, so `hint` is tried first.
fn find_delta_near(deltas: &[Delta], position: &[u64], hint: usize) -> Option<usize> {
    let is_at_hint = deltas.get(hint).is_some_and(|delta| delta.position == position);
    if is_at_hint { Some(hint) } else { find_delta(deltas, position) }
}

fn find_delta(deltas: &[Delta], position: &[u64]) -> Option<usize> {
    deltas.binary_search_by(|delta| delta.position.as_slice().cmp(position)).ok()
}

impl<'a> Judge<'a> {
    /// Learns generated identifiers, and records the differences among the candidate's `deltas`.
    /// Returns whether the control has a difference from production that the candidate lacks.
    pub(crate) fn judge(&self, session: &mut SessionState, deltas: &'a [Delta<'a>]) -> bool {
        let witnesses = if let Control::Deltas(control) = self.control { control } else { deltas };
        let witness_indexes: Vec<_> = (deltas.iter().enumerate())
            .map(|(index, delta)| find_delta_near(witnesses, &delta.position, index))
            .collect();
        let mut terms: Vec<_> = (deltas.iter().zip(&witness_indexes))
            .map(|(delta, witness_index)| {
                let is_confirmed = witness_index.is_none() && self.is_confirmed_by_control(delta);
                self.resolve(session, delta, Side::Candidate, is_confirmed)
            })
            .collect();
        let mut variations = Vec::new();
        for (delta_index, witness) in witnesses.iter().enumerate() {
            let counterpart = find_delta_near(deltas, &witness.position, delta_index);
            if counterpart.is_none() {
                self.report_token_collision(witness);
            }
            let candidate = counterpart.map(|index| (&deltas[index], &mut terms[index]));
            variations.extend(self.find_variations(session, delta_index, witness, candidate));
        }
        // A value in a field of its own has a better name than the same value in a sentence.
        for is_whole in [true, false] {
            for variation in variations.iter_mut().filter(|found| found.is_whole == is_whole) {
                self.learn(session, &witnesses[variation.delta_index], variation);
            }
        }
        variations.retain(|found| {
            found.generated.is_some()
                || !self.is_mapped(session, &found.term, self.get_witness_side())
        });
        self.learn_compound_values(session, deltas, witnesses, &variations);
        for ((delta, terms), witness_index) in deltas.iter().zip(&terms).zip(witness_indexes) {
            self.judge_delta(session, delta, terms, witness_index, &variations);
        }

        let is_shared = |witness: &Delta| {
            find_delta(deltas, &witness.position)
                .is_some_and(|index| deltas[index].actual.as_deref() == witness.actual.as_deref())
        };
        let unexplained_values = variations.iter().filter(|found| found.generated.is_none());
        unexplained_values.clone().any(|found| found.candidate != Some(found.term.actual))
            || witnesses.iter().any(|witness| witness.as_texts().is_none() && !is_shared(witness))
    }

    /// The candidate has production's value at the control's `witness`. If that is the token of the
    /// control's number, the candidate either copied masked data or computed a wrong number.
    fn report_token_collision(&self, witness: &Delta) {
        let Some((reference, actual)) = witness.as_texts() else { return };
        if Decimal::parse(actual).is_some()
            && self.findings.masker.mask_text(actual) == reference
            && !self.is_kept(witness)
        {
            let delta = &Delta { actual: witness.reference.clone(), ..witness.clone() };
            let judgement = Judgement {
                delta,
                disposition: Disposition::Unattributed(Suspect::Masking),
                production: witness.reference.as_deref(),
                control: witness.actual.as_deref(),
                terms: None,
            };
            self.findings.add(self.channel, judgement);
        }
    }

    fn get_witness_side(&self) -> Side {
        if matches!(self.control, Control::Deltas(_)) { Side::Control } else { Side::Candidate }
    }

    /// Whether `term` is a known identifier. Production's may be masked in only one of two places.
    fn is_mapped(&self, session: &SessionState, term: &Term, side: Side) -> bool {
        let known_values =
            || session.find_by_side(side, term.actual).map(|known| known.production());
        let mask = |text| self.findings.masker.mask_text(text);
        known_values().any(|known| known == term.reference)
            || known_values().any(|known| {
                known.len() == term.reference.len()
                    && (mask(known) == term.reference || mask(term.reference) == known)
            })
    }

    /// Whether the control has exactly production's value at the position of `delta`.
    fn is_confirmed_by_control(&self, delta: &Delta) -> bool {
        let Control::Deltas(deltas) = self.control else { return false };
        (0..=delta.position.len())
            .all(|length| find_delta(deltas, &delta.position[..length]).is_none())
    }

    /// Whether production's value at `delta` has no tokens other than those of the detectors.
    fn is_kept(&self, delta: &Delta) -> bool {
        self.production.is_none_or(|production| {
            is_field_kept(self.findings.masker, production, self.channel, &delta.field)
        })
    }

    /// Returns the terms of `delta` that are neither masked nor mapped forms of production's.
    fn resolve(
        &self,
        session: &SessionState,
        delta: &'a Delta<'a>,
        side: Side,
        is_confirmed_by_control: bool,
    ) -> Vec<Term<'a>> {
        let Some((reference, actual)) = delta.as_texts() else {
            return Vec::new();
        };
        let whole = Term::from_whole(reference, actual);
        if self.is_mapped(session, &whole, side) {
            return Vec::new();
        }
        // The control produced production's text itself, so it is not a masked literal. A wrong
        // four-digit amount has production's as its token once in 9,000 times.
        if is_confirmed_by_control {
            let mut is_mapped = |term: &Term| self.is_mapped(session, term, side);
            return align_terms(reference, actual, &mut is_mapped).unwrap_or_else(|| vec![whole]);
        }
        let (is_kept, masked) = (LazyCell::new(|| self.is_kept(delta)), OnceCell::new());
        let mask = |text: &str| match *is_kept {
            true => self.findings.masker.scrub_text(text),
            false => self.findings.masker.mask_text(text),
        };
        let get_masked = || masked.get_or_init(|| mask(actual));
        let mut is_equivalent = |term: &Term| {
            if self.is_mapped(session, term, side) {
                return true;
            }
            if term.reference.chars().count() != term.actual.chars().count()
                || Time::parse(term.reference).is_some_and(|time| time.length > 10)
            {
                return false;
            }
            // Detectors claim values that span terms, so the whole text is masked at once.
            let range = term.actual_start..term.actual_start + term.actual.len();
            match get_masked() {
                masked if masked.len() == actual.len() => masked.get(range) == Some(term.reference),
                _ => mask(term.actual) == term.reference,
            }
        };
        let terms = align_terms(reference, actual, &mut is_equivalent);
        // A detector may have claimed several terms at once, and changed their lengths.
        let is_time = |term: &Term| Time::parse(term.actual).is_some();
        let is_unresolved = terms.as_ref().is_none_or(|terms| !terms.iter().all(is_time));
        // The masker removes percent-encoding from the text of a body.
        let matches_decoded = || mask(&percent_decode_str(actual).decode_utf8_lossy()) == reference;
        if is_unresolved
            && (get_masked() == reference || (actual.contains('%') && matches_decoded()))
        {
            return Vec::new();
        }
        terms.unwrap_or_else(|| vec![whole])
    }

    fn judge_delta(
        &self,
        session: &mut SessionState,
        delta: &Delta,
        terms: &[Term],
        witness_index: Option<usize>,
        variations: &[Variation],
    ) {
        let start = variations.partition_point(|found| Some(found.delta_index) < witness_index);
        let end = variations.partition_point(|found| Some(found.delta_index) <= witness_index);
        // The first term that is wrong, and whether the control is wrong there too.
        let mut wrong_term: Option<(&Term, bool)> = None;
        let mut remaining = &variations[start..end];
        for term in terms {
            let passed_count =
                remaining.partition_point(|found| found.term.range.end < term.range.start);
            remaining = &remaining[passed_count..];
            let nearby =
                remaining.iter().take_while(|found| found.term.range.start <= term.range.end);
            let mut overlapping = nearby.filter(|found| found.term.overlaps(term));
            let is_noise = overlapping
                .clone()
                .any(|found| found.term.range == term.range && found.is_conforming);
            if !is_noise && !self.is_mapped(session, term, Side::Candidate) {
                let is_shared = overlapping.any(|found| found.generated.is_none());
                if wrong_term.is_none_or(|(_, was_shared)| was_shared && !is_shared) {
                    wrong_term = Some((term, is_shared));
                }
            }
        }
        if let Some((production, candidate)) = delta.as_texts() {
            if wrong_term.is_none() {
                return;
            }
            if self.is_always_generated(delta) {
                if production.len() >= MIN_CREDENTIAL_LENGTH {
                    session.learn(NewMapping::without_namespace(production, "", candidate));
                }
                return self.findings.add_noise(self.channel, &delta.field);
            }
        }
        self.report(session, delta, wrong_term);
    }

    fn report(&self, session: &SessionState, delta: &Delta, wrong_term: Option<(&Term, bool)>) {
        let (mut is_shared, control) = match self.control {
            Control::Absent => (false, None),
            Control::Unusable => (true, None),
            Control::Deltas(deltas) => {
                let find_at = |length| {
                    find_delta(deltas, &delta.position[..length]).map(|index| &deltas[index])
                };
                let mut enclosing = (0..=delta.position.len()).filter_map(find_at);
                let is_structural = enclosing.any(|enclosing| enclosing.as_texts().is_none());
                let control = match find_at(delta.position.len()) {
                    Some(control) => control.actual.as_deref(),
                    None if is_structural => None,
                    None => delta.reference.as_deref(),
                };
                (is_structural || wrong_term.is_some_and(|(_, is_shared)| is_shared), control)
            }
        };
        if is_shared
            && matches!(self.control, Control::Deltas(_))
            && self.findings.use_rule(RuleAction::UseControl, &delta.field).is_some()
        {
            let texts = control.and_then(|value| value.as_text()).zip(delta.as_texts());
            if control == delta.actual.as_deref()
                || texts.is_some_and(|(control, (_, candidate))| {
                    session.is_shadow_pair(control, candidate)
                })
            {
                return self.findings.add_unconfirmed_field(self.channel, &delta.field);
            }
            is_shared = delta.kind == DifferenceKind::Changed && control.is_none();
        }
        let disposition = if is_shared {
            Disposition::Unattributed(Suspect::State)
        } else {
            Disposition::Regression
        };
        // Production's term may be masked, so the control's is the better record of what is right.
        let terms = wrong_term.map(|(term, _)| {
            if is_shared {
                return (term.reference, term.actual);
            }
            let control_text = control.and_then(|value| value.as_text()).unwrap_or(term.reference);
            let differing = align_terms(
                control_text,
                delta.as_texts().map_or("", |texts| texts.1),
                &mut |_| false,
            );
            let counterpart = differing
                .into_iter()
                .flatten()
                .find(|other| other.actual_start == term.actual_start);
            (counterpart.map_or(term.reference, |other| other.reference), term.actual)
        });
        let production = delta.reference.as_deref();
        self.findings
            .add(self.channel, Judgement { delta, disposition, production, control, terms });
    }
}

/// Returns the field's name for a whole value, and the previous word for a term inside one.
pub(crate) fn get_name<'n>(delta: &'n Delta, term: &Term<'n>, is_whole: bool) -> FieldName<'n> {
    if is_whole || term.previous_word.is_empty() {
        FieldName::from_field(&delta.field)
    } else {
        FieldName::from_word(term.previous_word)
    }
}

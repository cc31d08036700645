//! Applies the profile to the findings of a pair, and extends it from repeated executions.

use shadowtee_verdict::DifferenceKind;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::duration::parse_quantities;
use super::reuse::{Occurrence, ReuseCheck};
use super::{FieldProfile, Inputs, Noise, Profile, Variation, hash_field};
use crate::deviation::{ChangedTerm, Deviation, ValueSummary};
use crate::identifier::{Generated, ValueRelations, looks_random, names_new_resource};
use crate::pair::{Findings, contains_field, has_production_value, is_cookie_value};
use crate::round::Round;
use crate::scope::Scope;
use crate::text::list_value_pairs;
use crate::timestamp::Time;
use crate::value::is_digits;

/// Two draws of a shorter value are equal too often to show that the candidate reuses one.
const MIN_UNIQUE_LENGTH: usize = 4;
/// Among the elements of an array, that holds for a value that is shorter than this.
const MIN_UNIQUE_ELEMENT_LENGTH: usize = 8;
/// Until a field has had this many random values, one execution does not show that a value is random.
pub(super) const MIN_DRAW_COUNT: u32 = 1024;
/// A candidate has too few values if it repeats this many, and so many more for each that the control does.
const MIN_SURPLUS_REPEAT_COUNT: u32 = 16;
const REPEAT_FACTOR: u32 = 6;

/// Hashes a `term` of the control's `value`. One pair may split a value that the other takes whole,
/// so the second hash is of the value together with `is_whole`.
fn hash_control_value(value: &Option<ValueSummary>, term: &str, is_whole: bool) -> [u64; 2] {
    let value_hash = value.as_ref().map_or(0, |value| value.hash).to_le_bytes();
    [xxh3_64(term.as_bytes()), xxh3_64_with_seed(&value_hash, 1 + u64::from(is_whole))]
}

/// Hashes the control's `term` with the field of `deviation`, if that is in an array.
fn hash_element(deviation: &Deviation, term: &str) -> Option<u64> {
    deviation.field.contains("[]").then(|| hash_field(term, &deviation.field))
}

/// Returns the control's elements that differ from the candidate's in `deviations` more often than from
/// production's in `reference`. A random element can equal a constant one by chance.
fn find_surplus_elements(deviations: &[Deviation], reference: &Findings) -> foldhash::HashSet<u64> {
    let mut counts = reference.element_counts.clone();
    let hashes = deviations.iter().flat_map(|deviation| {
        deviation.terms.iter().filter_map(|term| hash_element(deviation, &term.reference))
    });
    let is_surplus = |hash: &u64| {
        counts
            .get_mut(hash)
            .is_some_and(|count| std::mem::replace(count, count.saturating_sub(1)) == 0)
    };
    hashes.filter(is_surplus).collect()
}

impl Scope<'_> {
    /// Removes the deviations from production in which the control is known to vary.
    pub(crate) fn remove_production_noise(&self, findings: &mut Findings) {
        let Findings { deviations, generated_terms, element_counts, .. } = findings;
        let profile = self.profile();
        let mut add_generated_term = |deviation: &Deviation, term: &ChangedTerm| {
            let hashes = hash_control_value(&deviation.actual, &term.actual, term.is_whole);
            generated_terms.extend(hashes);
            if let Some(hash) = hash_element(deviation, &term.actual) {
                *element_counts.entry(hash).or_default() += 1;
            }
        };
        deviations.retain_mut(|deviation| {
            let Some(field) = profile.get_field(self.route, &deviation.field) else { return true };
            // Masking gives production's value other separators, so a token may not be split alike.
            let is_described = |term: &ChangedTerm| {
                field.formats.iter().any(|format| format.describes(&term.actual, term.is_whole))
                    || field.formats.iter().any(|format| format.describes("", true))
                    || (!field.formats.is_empty() && looks_random(&term.actual))
                    || (field.has_unaligned_text && term.is_whole)
            };
            if deviation.terms.is_empty() || !deviation.terms.iter().all(is_described) {
                // The control has drawn its random terms, although another term is not production's.
                let terms = deviation.terms.iter().filter(|term| is_described(term));
                for term in terms.filter(|_| field.variation == Some(Variation::Random)) {
                    add_generated_term(deviation, term);
                }
                return true;
            }
            deviation.terms.iter().for_each(|term| add_generated_term(deviation, term));
            self.add_noise(deviation.channel, &deviation.field);
            if field.variation == Some(Variation::Digest) {
                self.add_unconfirmed_field(deviation.channel, &deviation.field);
            }
            false
        });
    }

    /// Removes the deviations between the sides in which the candidate has a value that the control
    /// could have had. `reference` has the findings between production and the control.
    pub(crate) fn remove_side_noise(
        &self,
        findings: &mut Findings,
        inputs: Inputs,
        reference: Option<&Findings>,
        reuse_check: ReuseCheck,
    ) {
        if findings.deviations.is_empty() {
            return;
        }
        let mut profile = self.settings.profile.write();
        let Profile { fields, seen_values, version, .. } = &mut *profile;
        let mut relations = ValueRelations::default();
        let surplus_elements =
            reference.map(|it| find_surplus_elements(&findings.deviations, it)).unwrap_or_default();
        findings.deviations.retain_mut(|deviation| {
            let hash = hash_field(self.route, &deviation.field);
            let Some(field) = fields.get_mut(&hash) else { return true };
            let is_random = field.variation == Some(Variation::Random);
            // Once the candidate has derived a wrong value here, only equal inputs show a right one.
            let is_exact = !is_random && (inputs == Inputs::Equal || field.is_regression);
            // Rows have no value of production's that shows which terms of a text vary.
            let has_further_term = !deviation.channel.is_captured()
                && deviation.terms.len() > field.max_term_counts[inputs as usize];
            let has_surplus_element = !surplus_elements.is_empty()
                && !field.formats.iter().any(|format| format.is_choice())
                && (deviation.terms.iter().filter_map(|it| hash_element(deviation, &it.reference)))
                    .any(|hash| surplus_elements.contains(&hash));
            if deviation.terms.is_empty() || is_exact || has_further_term || has_surplus_element {
                return true;
            }
            if field.is_duration && parse_quantities(deviation).is_some() {
                self.add_noise(deviation.channel, &deviation.field);
                return false;
            }
            let min_length = match deviation.field.contains("[]") {
                true => MIN_UNIQUE_ELEMENT_LENGTH,
                false => MIN_UNIQUE_LENGTH,
            };
            let is_choice = field.formats.iter().any(|format| format.is_choice());
            let unique_terms = (deviation.terms.iter())
                .filter(|term| term.reference.len() >= min_length && !is_choice);
            let mut value_pairs =
                unique_terms.clone().flat_map(|it| list_value_pairs([&it.reference, &it.actual]));
            if !value_pairs.all(|values| relations.add_values(values)) {
                return true;
            }
            if !deviation.terms.iter().all(|it| self.is_conforming(field, deviation, it, reference))
            {
                return true;
            }
            let mut has_known_term = false;
            for term in unique_terms {
                if !is_random || reuse_check == ReuseCheck::Skipped {
                    continue;
                }
                let [control, candidate] =
                    seen_values.add_values(hash, [&term.reference, &term.actual], reuse_check);
                field.has_repeated_value |= control >= Occurrence::Second;
                has_known_term |= control.max(candidate) >= Occurrence::Second;
                // The digits of a measurement are not drawn from a set.
                if reuse_check == ReuseCheck::Full && !term.reference.contains('.') {
                    for (count, found) in field.repeat_counts.iter_mut().zip([control, candidate]) {
                        *count = count.saturating_add((found == Occurrence::Second).into());
                    }
                    if control == Occurrence::First
                        && self.compare_times(&term.actual, &term.reference).is_none()
                    {
                        let had_padding = field.edges.has_padding();
                        field.edges.add_draws(term);
                        *version += u64::from(field.edges.has_padding() != had_padding);
                    }
                }
                let [control_count, candidate_count] = field.repeat_counts;
                if candidate_count.saturating_sub(MIN_SURPLUS_REPEAT_COUNT) / REPEAT_FACTOR
                    > control_count
                    || field.edges.has_padding()
                {
                    deviation.kind = DifferenceKind::Reused;
                    return true;
                }
                field.draw_count =
                    field.draw_count.saturating_add((candidate == Occurrence::First).into());
                if field.has_repeated_value {
                    continue;
                }
                findings.needs_second_draw |=
                    !field.is_inherited && field.draw_count < MIN_DRAW_COUNT;
                if candidate >= Occurrence::Second {
                    *version += u64::from(candidate == Occurrence::Second);
                    deviation.kind = DifferenceKind::Reused;
                    return true;
                }
            }
            if inputs == Inputs::Equal && !field.is_inherited {
                findings.noise.push(Noise { has_known_term, ..deviation.clone().into() });
            }
            self.add_noise(deviation.channel, &deviation.field);
            false
        });
    }

    /// A control that has production's very value did not draw it, except from a small set.
    fn has_control_varied(
        &self,
        deviation: &Deviation,
        term: &ChangedTerm,
        reference: Option<&Findings>,
    ) -> bool {
        reference.is_none_or(|reference| {
            let hashes = hash_control_value(&deviation.reference, &term.reference, !term.is_whole);
            // Production has no such value if it has another status, or lacks what contains the value.
            let is_uncompared = |other: &Deviation| {
                other.channel == deviation.channel
                    && (other.field == "status"
                        || (other.is_structural() && deviation.field.starts_with(&other.field)))
            };
            !has_production_value(deviation.channel, &deviation.field)
                || reference.deviations.iter().any(is_uncompared)
                || hashes.iter().any(|hash| reference.generated_terms.contains(hash))
                || (self.compare_times("", &term.reference).is_some()
                    && contains_field(
                        &reference.generated_fields,
                        deviation.channel,
                        &deviation.field,
                    ))
        })
    }

    fn is_conforming(
        &self,
        field: &FieldProfile,
        deviation: &Deviation,
        term: &ChangedTerm,
        reference: Option<&Findings>,
    ) -> bool {
        let has_varied = self.has_control_varied(deviation, term, reference);
        let is_random = field.variation == Some(Variation::Random);
        // A time within the tolerance needs no measured distance, and only a random one may be beyond it.
        let is_near = self.compare_times(&term.actual, &term.reference);
        let checks_distance =
            is_random && (is_near != Some(true) || Time::parse(&term.reference).is_none());
        // The first values of a choice can have been taken for identifiers.
        (!term.has_other_counterpart || field.formats.iter().any(|format| format.is_choice()))
            && (is_random || is_near != Some(false))
            && field.formats.iter().any(|format| {
                (has_varied || format.is_choice())
                    && format.describes(&term.reference, term.is_whole)
                    && format.accepts(&term.reference, &term.actual, checks_distance)
            })
    }

    /// Learns from the `deviations` between two executions of the control on one state.
    ///
    /// A process that has run before can differ by what it remembers, such as a cached price. So
    /// unless `are_processes_new`, only values that no cache or counter would hold are learned.
    pub(crate) fn learn_variations(
        &self,
        deviations: &[Deviation],
        inputs: Inputs,
        are_processes_new: bool,
    ) {
        let mut profile = self.settings.profile.write();
        // The values on another path are not alternatives of those on the first.
        if deviations.iter().any(Deviation::is_structural) {
            for deviation in
                deviations.iter().filter(|_| are_processes_new && inputs == Inputs::Equal)
            {
                profile.record_instability(self.route, &deviation.field);
            }
            return;
        }
        let variation = match inputs {
            Inputs::Equal => Variation::Random,
            Inputs::Different => Variation::Derived,
        };
        for deviation in deviations {
            let is_generated = |term| deviation.is_generated(term);
            if are_processes_new
                || profile.get_variation(self.route, &deviation.field) >= Some(variation)
                || (!deviation.terms.is_empty() && deviation.terms.iter().all(is_generated))
            {
                profile.record_variation(self.route, deviation, variation);
            }
        }
    }

    /// Learns the `deviations` from production that the control repeats, and that cannot be expected
    /// to equal production's. The candidate must still equal the control there.
    pub(crate) fn learn_digests(&self, round: &Round, deviations: &[Deviation]) {
        for deviation in deviations {
            let is_digest = |term: &ChangedTerm| {
                let name = deviation.get_name(term);
                match Generated::classify(name, &term.reference, &term.actual) {
                    Some(Generated::Serial) => true,
                    Some(Generated::Token) => !round.production.has_input(&term.actual),
                    // A random UUID that the control repeats was read from another entity's row.
                    Some(Generated::Uuid) => matches!(term.actual.as_bytes()[14], b'3' | b'5'),
                    _ if is_digits(&term.actual) => names_new_resource(self, name),
                    _ => {
                        is_cookie_value(&deviation.field)
                            && term.actual.len() >= MIN_UNIQUE_ELEMENT_LENGTH
                    }
                }
            };
            // Tokens do not sort as their values do.
            if deviation.kind == DifferenceKind::Reordered
                || (!deviation.terms.is_empty() && deviation.terms.iter().all(is_digest))
            {
                let mut profile = self.settings.profile.write();
                profile.record_variation(self.route, deviation, Variation::Digest);
            }
        }
    }
}

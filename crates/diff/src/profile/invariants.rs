//! Finds what is constant within the noise of one request.
//!
//! A format accepts a value by its field, and cannot say which parts of this value are random. The
//! rounds of the request can: a difference between the sides that recurs in all of them is no chance.

use foldhash::{HashMap, HashSet};
use shadowtee_masking::is_uuid;
use shadowtee_verdict::DifferenceKind;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::FieldProfile;
use super::duration::parse_quantity;
use super::format::ValueFormat;
use super::noise::MIN_DRAW_COUNT;
use crate::clearing::ControlChanges;
use crate::deviation::{ChangedTerm, Deviation};
use crate::round::{Round, RoundResult};
use crate::scope::Scope;
use crate::timestamp::Time;

/// A random bit differs in one way in this many rounds once in 134 million times.
const CONSTANT_ROUND_COUNT: usize = 14;
/// Of two choices, the candidate has the same one in this many differing rounds once in 32,000 times.
const FIXED_CHOICE_ROUND_COUNT: usize = 16;
/// After this many equal rounds in a row, a request cannot show whether the candidate's choice varies.
const MAX_EQUAL_ROUND_COUNT: usize = 10;
/// After this many such requests, the control's other choices are too rare for the test.
const MAX_CHOICE_TEST_COUNT: u8 = 3;
/// A control that has a value of the request in this many rounds has not drawn it.
const MAX_INPUT_ROUND_COUNT: usize = 32;
/// A longer number may be a code, whose digits are independent.
const MAX_QUANTITY: f64 = 1e12;
/// Two random values rarely have this many equal characters in a row.
const MIN_SHARED_RUN_LENGTH: usize = 6;
/// The digit of a UUID that says how the others were generated (RFC 9562, section 4.2).
const UUID_VERSION_INDEX: usize = 14;
/// A constant of this many bytes is found wherever it is in a term of at most `MAX_SEARCHED_LENGTH`.
const RUN_LENGTH: usize = 4;
const MAX_SEARCHED_LENGTH: usize = 256;

/// A difference between the sides that was accepted as noise.
#[derive(Clone, Debug)]
pub(crate) struct Noise {
    pub(crate) deviation: Deviation,
    /// For an array, hashes of pairs of elements that the sides have in opposite orders.
    pub(crate) inversions: Vec<u64>,
    /// Whether a side has had one of its random terms before.
    pub(crate) has_known_term: bool,
}

impl From<Deviation> for Noise {
    fn from(deviation: Deviation) -> Self {
        Self { deviation, inversions: Vec::new(), has_known_term: false }
    }
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// Whether the characters of `text` are no values of their own.
fn is_atomic(text: &str) -> bool {
    is_uuid(text)
        || Time::parse(text).is_some()
        || parse_quantity(text).is_some_and(|number| number < MAX_QUANTITY)
}

/// Whether two values that the control drew have a part in common.
fn have_shared_part(left: &str, right: &str) -> bool {
    let has_run = |pairs: &mut dyn Iterator<Item = (u8, u8)>| {
        let mut lengths = pairs.scan(0, |length, (left, right)| {
            *length = if left == right { *length + 1 } else { 0 };
            Some(*length)
        });
        lengths.any(|length| length >= MIN_SHARED_RUN_LENGTH)
    };
    let words = HashSet::from_iter(split_words(left));
    !is_atomic(left)
        && (split_words(right).any(|word| words.contains(word))
            || has_run(&mut left.bytes().zip(right.bytes()))
            || has_run(&mut left.bytes().rev().zip(right.bytes().rev())))
}

/// One way in which the sides differ in a value.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Feature<'a> {
    Whole(&'a str, &'a str),
    /// A word, and whether the control is the side that has it more often.
    Word(&'a str, bool),
    /// An index, how it is counted, and the two sides' bytes.
    Byte((usize, Origin, (u8, u8))),
    /// Consecutive bytes, and whether the control is the only side that has them.
    Run(&'a [u8], bool),
    Inversion(u64),
}

/// Random parts of varying length shift an index from one end, and random separators one in a term.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Origin {
    is_from_end: bool,
    is_in_term: bool,
}

/// Iterates over the bytes in which the two values of `term` differ, with each of their indexes.
fn list_changed_bytes(term: &ChangedTerm) -> impl Iterator<Item = (usize, Origin, (u8, u8))> {
    let (left, right) = (term.reference.bytes(), term.actual.bytes());
    let from_start = left.clone().zip(right.clone()).enumerate().map(|it| (false, it));
    let from_end = left.rev().zip(right.rev()).enumerate().map(|it| (true, it));
    let changes = from_start.chain(from_end).filter(|(_, (_, bytes))| bytes.0 != bytes.1);
    changes.flat_map(|(is_from_end, (index, bytes))| {
        [(true, 0), (false, term.margins[usize::from(is_from_end)])]
            .map(|(is_in_term, offset)| (offset + index, Origin { is_from_end, is_in_term }, bytes))
    })
}

/// Lists the runs of bytes that only one value of `term` has. Parts of varying length on both sides of a constant shift
/// each of its indexes.
fn list_own_runs(term: &ChangedTerm) -> Vec<Feature<'_>> {
    if term.reference.len().max(term.actual.len()) > MAX_SEARCHED_LENGTH {
        return Vec::new();
    }
    let [left, right] = [&term.reference, &term.actual]
        .map(|it| HashSet::from_iter(it.as_bytes().windows(RUN_LENGTH)));
    left.symmetric_difference(&right).map(|&run| Feature::Run(run, left.contains(run))).collect()
}

/// Returns the length of the reference's value with each of the two forms of `term`.
fn measure_values(term: &ChangedTerm) -> [usize; 2] {
    [&term.reference, &term.actual].map(|text| text.len() + term.margins[0] + term.margins[1])
}

/// Lists the features of the changed `terms` of one value.
fn list_features(terms: &[ChangedTerm]) -> Vec<Feature<'_>> {
    let (mut features, mut surplus_counts) = (Vec::new(), HashMap::<&str, isize>::default());
    for term in terms.iter().filter(|term| !term.is_in_jwt) {
        features.push(Feature::Whole(&term.reference, &term.actual));
        for (text, step) in [(&term.reference, 1), (&term.actual, -1)] {
            for word in text.split_whitespace() {
                let parts = split_words(word).filter(|part| *part != word && !is_atomic(word));
                parts.chain([word]).for_each(|it| *surplus_counts.entry(it).or_default() += step);
            }
        }
        if !is_atomic(&term.reference) {
            features.extend(list_changed_bytes(term).map(Feature::Byte));
            features.extend(list_own_runs(term));
        } else if is_uuid(&term.reference) {
            let version = list_changed_bytes(term).filter(|(index, origin, _)| {
                origin.is_in_term && !origin.is_from_end && *index == UUID_VERSION_INDEX
            });
            features.extend(version.map(Feature::Byte));
        }
    }
    let surplus_words = surplus_counts.into_iter().filter(|(_, count)| *count != 0);
    features.extend(surplus_words.map(|(word, count)| Feature::Word(word, count > 0)));
    features
}

impl RoundResult {
    /// Iterates over all differences between the sides in the field of `at`, and their inversions.
    fn list_differences<'a>(
        &'a self,
        at: &Deviation,
    ) -> impl Iterator<Item = (&'a Deviation, &'a [u64])> {
        let noise = self.noise.iter().map(|noise| (&noise.deviation, &*noise.inversions));
        let deviations = self.candidate.iter().map(|deviation| (deviation, &[][..]));
        noise.chain(deviations).filter(|(deviation, _)| deviation.is_at(at))
    }
}

/// What the rounds so far show about one field.
enum Finding {
    Chance,
    Undecided {
        needs_new_processes: bool,
    },
    Regression(DifferenceKind),
    /// The noise is a deviation in the rounds that have it.
    Deviation,
}

impl FieldProfile {
    /// Learns from a `term` in which two executions of the control differ although their inputs are equal.
    pub(super) fn record_random_term(&mut self, term: &ChangedTerm) {
        self.has_constant_part |= have_shared_part(&term.reference, &term.actual);
        for length in measure_values(term) {
            let [min, max] = self.value_lengths.unwrap_or([length; 2]);
            self.value_lengths = Some([min.min(length), max.max(length)]);
        }
        for (index, origin, _) in list_changed_bytes(term).filter(|it| !it.1.is_in_term) {
            self.varying_bytes[usize::from(origin.is_from_end)] |=
                1_u128.unbounded_shl(index as u32);
        }
    }

    /// Whether the control has always had the same byte at `index` in the executions of one request.
    fn is_constant_byte(&self, index: usize, origin: Origin) -> bool {
        let constant_bytes = !self.varying_bytes[usize::from(origin.is_from_end)];
        !origin.is_in_term && constant_bytes.unbounded_shr(index as u32) & 1 == 1
    }

    /// Whether all values have one length, and the sides differ in `term` only in bytes that the control draws.
    fn has_only_random_bytes(&self, term: &ChangedTerm) -> bool {
        let lengths = measure_values(term);
        lengths[0] == lengths[1]
            && self.value_lengths == Some(lengths)
            && lengths[0] <= u128::BITS as usize
            && !list_changed_bytes(term)
                .any(|(index, origin, _)| self.is_constant_byte(index, origin))
    }

    /// Whether earlier requests have shown all that a second round could about the differences in `result`.
    fn is_known_as_random(&self, at: &Deviation, (round, result): (&Round, &RoundResult)) -> bool {
        let is_random = |noise: &Noise| {
            !noise.has_known_term
                && !round.has_input_term(&noise.deviation)
                && (!self.has_constant_part
                    || noise.deviation.terms.iter().all(|term| self.has_only_random_bytes(term)))
        };
        self.draw_count >= MIN_DRAW_COUNT
            && !self.is_regression
            && result.noise.iter().filter(|noise| noise.deviation.is_at(at)).all(is_random)
    }

    /// Returns each feature of one round, with the index of its value among those in the field of `at`.
    fn collect_features<'a>(
        &self,
        at: &Deviation,
        (round, result): (&Round, &'a RoundResult),
    ) -> HashSet<(usize, Feature<'a>)> {
        // Only restarts show whether a process has drawn a difference, and they are expensive.
        let avoids_restarts = self.has_process_part && !self.is_regression;
        let mut features = HashSet::default();
        for (index, (deviation, inversions)) in result.list_differences(at).enumerate() {
            if !avoids_restarts {
                let of_terms = list_features(&deviation.terms);
                features.extend(of_terms.into_iter().map(|feature| (index, feature)));
                features.extend(inversions.iter().map(|&hash| (0, Feature::Inversion(hash))));
            } else if round.is_clock_exact {
                let bytes = deviation.terms.iter().flat_map(list_changed_bytes);
                let bytes =
                    bytes.filter(|&(index, origin, _)| self.is_constant_byte(index, origin));
                features.extend(bytes.map(|byte| (index, Feature::Byte(byte))));
            }
        }
        features
    }

    /// Looks for a part of the value that is constant on each side, and differs between them.
    fn check_constants(&mut self, at: &Deviation, samples: &[(&Round, &RoundResult)]) -> Finding {
        if samples.is_empty() || (samples.len() == 1 && self.is_known_as_random(at, samples[0])) {
            return Finding::Chance;
        }
        let mut features: Option<HashSet<_>> = None;
        for (index, &sample) in samples.iter().enumerate() {
            let mut found = self.collect_features(at, sample);
            found.retain(|feature| features.as_ref().is_none_or(|known| known.contains(feature)));
            if found.is_empty() {
                self.has_process_part |= index >= CONSTANT_ROUND_COUNT;
                return Finding::Chance;
            }
            features = Some(found);
        }
        if samples.len() < CONSTANT_ROUND_COUNT {
            return Finding::Undecided { needs_new_processes: self.has_process_part };
        }
        // A term may start with a time, whose digits differ systematically while the clock runs.
        let has_exact_clock = samples.iter().any(|(round, _)| round.is_clock_exact);
        let mut features = features.into_iter().flatten();
        if features.any(|(_, feature)| {
            has_exact_clock || !matches!(feature, Feature::Byte(_) | Feature::Run(..))
        }) {
            return Finding::Regression(at.kind);
        }
        self.has_process_part = true;
        Finding::Chance
    }

    /// Tests whether the control has one value on this request, while the candidate has others. `is_constant` selects
    /// the deviations in whose terms the control has not varied.
    fn check_fixed_control(
        &mut self,
        at: &Deviation,
        samples: &[(&Round, &RoundResult)],
        is_constant: impl Fn(&Deviation) -> bool,
    ) -> Finding {
        let is_suspect = |it: &Deviation| it.is_at(at) && !it.terms.is_empty() && is_constant(it);
        let suspects = Vec::from_iter(samples.iter().map(|(round, result)| {
            let found = result.noise.iter().map(|it| &it.deviation).find(|it| is_suspect(it))?;
            Some(round.has_input_term(found))
        }));
        let is_input = suspects.contains(&Some(true));
        let count = suspects.iter().flatten().count();
        // `check_constants` asks for a second round, unless the value is known as random or as its process's.
        let is_known = !is_input
            && (samples.len() == 1 || self.has_process_part)
            && !self.formats.iter().any(ValueFormat::is_choice);
        if count == 0 || self.is_duration || is_known {
            return Finding::Chance;
        }
        if count >= FIXED_CHOICE_ROUND_COUNT {
            return Finding::Regression(at.kind);
        }
        let equal_count = suspects.iter().rev().take_while(|it| it.is_none()).count();
        match is_input {
            true if samples.len() >= MAX_INPUT_ROUND_COUNT
                && equal_count >= MAX_EQUAL_ROUND_COUNT =>
            {
                Finding::Deviation
            }
            false if self.fixed_control_test_count >= MAX_CHOICE_TEST_COUNT => Finding::Chance,
            false if equal_count >= MAX_EQUAL_ROUND_COUNT => {
                self.fixed_control_test_count += u8::from(equal_count == MAX_EQUAL_ROUND_COUNT);
                Finding::Chance
            }
            _ => Finding::Undecided { needs_new_processes: false },
        }
    }

    /// Tests whether the candidate has one value while the control has several. Once a field has passed,
    /// that is done only for a value that the candidate has too often.
    fn check_choice(&mut self, at: &Deviation, samples: &[(&Round, &RoundResult)]) -> Finding {
        let has_passed = self.choice_test_count >= MAX_CHOICE_TEST_COUNT;
        let is_retest = has_passed
            && !self.has_process_part
            && at.actual.as_ref().is_some_and(|value| self.choices.is_test_due(value.hash));
        if (has_passed && !is_retest) || at.terms.is_empty() {
            return Finding::Chance;
        }
        let has_new_processes = samples.iter().any(|(round, _)| round.has_new_processes);
        let hash_values = |result: &RoundResult| {
            let values = result.list_differences(at).filter_map(|(it, _)| it.actual.as_ref());
            values.fold(None, |seed: Option<u64>, value| {
                Some(xxh3_64_with_seed(&value.hash.to_le_bytes(), seed.unwrap_or_default()))
            })
        };
        let hashes = Vec::from_iter(samples.iter().map(|(_, result)| hash_values(result)));
        // The rest of a value can follow from the round's inputs, as a serial does.
        let choices = samples.iter().map(|(_, result)| {
            let terms = result.list_differences(at).flat_map(|(deviation, _)| &deviation.terms);
            Vec::from_iter(terms.map(|term| &term.actual))
        });
        if HashSet::from_iter(hashes.iter().flatten()).len() > 1
            && HashSet::from_iter(choices.filter(|terms| !terms.is_empty())).len() != 1
        {
            if is_retest {
                self.choices.record_pass(has_new_processes);
            } else if !self.has_fixed_choice {
                self.choice_test_count = MAX_CHOICE_TEST_COUNT;
            }
            return Finding::Chance;
        }
        // A process may choose only once.
        let independent_count = (samples.iter().zip(&hashes))
            .filter(|((round, _), hash)| {
                hash.is_some() && (round.has_new_processes || self.has_fixed_choice)
            })
            .count();
        if independent_count >= FIXED_CHOICE_ROUND_COUNT {
            (self.has_fixed_choice, self.choice_test_count) = (true, 0);
            return Finding::Regression(DifferenceKind::Reused);
        }
        let equal_count = hashes.iter().rev().take_while(|hash| hash.is_none()).count();
        if equal_count >= MAX_EQUAL_ROUND_COUNT && !self.has_fixed_choice {
            match is_retest {
                true => self.choices.record_pass(true),
                false => self.choice_test_count += 1,
            }
            return Finding::Chance;
        }
        let needs_new_processes = !self.has_fixed_choice
            && hashes.iter().flatten().count() >= FIXED_CHOICE_ROUND_COUNT / 2;
        Finding::Undecided { needs_new_processes }
    }
}

impl Scope<'_> {
    /// Counts the choices in which the sides of a new round differ.
    pub(crate) fn count_choices(&self, result: &RoundResult) {
        for Noise { deviation, .. } in result.noise.iter().filter(|it| it.inversions.is_empty()) {
            if let (Some(control), Some(candidate)) = (&deviation.reference, &deviation.actual) {
                self.settings.profile.write().update_field(self.route, &deviation.field, |field| {
                    if field.formats.iter().any(ValueFormat::is_choice) {
                        field.choices.add_difference([control.hash, candidate.hash]);
                    }
                });
            }
        }
    }

    /// Makes the noise in `results` a deviation of the candidate wherever all of `rounds` show that it
    /// is no chance. Returns each field in which only further rounds can show that, and whether they need new
    /// processes. The empty field stands for the route.
    pub(crate) fn check_invariants(
        &self,
        rounds: &[Round],
        results: &mut [RoundResult],
        control_changes: &ControlChanges,
    ) -> Vec<(String, bool)> {
        for result in &mut *results {
            let length = result.candidate.len() - std::mem::take(&mut result.restored_count);
            result.candidate.truncate(length);
        }
        self.accept_drawn_elements(rounds, results);
        let profile = self.profile();
        // A round in which the control varies toward the candidate's value clears the others.
        let is_cleared = |found: &&Deviation| {
            !found.terms.is_empty()
                && profile.does_control_vary(self.route, &found.field)
                && results.iter().any(|result| result.list_differences(found).next().is_none())
        };
        let mut fields = Vec::<Deviation>::new();
        for result in &*results {
            let noise = result.noise.iter().map(|noise| &noise.deviation);
            for deviation in noise.chain(result.candidate.iter().filter(is_cleared)) {
                if !fields.iter().any(|known| known.is_at(deviation)) {
                    fields.push(deviation.clone());
                }
            }
        }
        // Values are comparable only if both sides took the same path.
        let has_same_path = |result: &RoundResult| {
            !(result.candidate.iter())
                .any(|it| it.is_structural() && profile.is_unstable(self.route, &it.field))
        };
        let indexes = Vec::from_iter((0..results.len()).filter(|&it| has_same_path(&results[it])));
        // Equal values in a few rounds do not show that the candidate has a choice.
        let has_fixed_choice =
            profile.get_field(self.route, "").is_some_and(|it| it.has_fixed_choice);
        let is_undecided = has_fixed_choice && results.len() < MAX_EQUAL_ROUND_COUNT;
        let mut undecided_fields = Vec::from_iter(is_undecided.then(Default::default));
        drop(profile);
        // The virtual clock stands still, so the control's time varies only between requests.
        let is_constant = |found: &Deviation| {
            let is_time =
                |it: &ChangedTerm| self.compare_times(&it.reference, &it.actual).is_some();
            !control_changes.has_variation(found, true) && !found.terms.iter().any(is_time)
        };
        for at in fields {
            let mut profile = self.settings.profile.write();
            let samples =
                Vec::from_iter(indexes.iter().map(|&index| (&rounds[index], &results[index])));
            let mut outcome = Finding::Chance;
            profile.update_field(self.route, &at.field, |field| {
                let mut finding = match field.check_constants(&at, &samples) {
                    Finding::Chance => field.check_choice(&at, &samples),
                    finding => finding,
                };
                if !matches!(
                    finding,
                    Finding::Regression(_) | Finding::Undecided { needs_new_processes: true }
                ) {
                    finding = match field.check_fixed_control(&at, &samples, is_constant) {
                        Finding::Chance => finding,
                        finding => finding,
                    };
                }
                if matches!(finding, Finding::Chance) && field.edges.request_draw() {
                    finding = Finding::Undecided { needs_new_processes: false };
                }
                outcome = finding;
            });
            match outcome {
                Finding::Chance => {}
                Finding::Undecided { needs_new_processes } => {
                    undecided_fields.push((at.field, needs_new_processes));
                }
                Finding::Deviation => {
                    for result in &mut *results {
                        let noise = result.noise.iter().map(|noise| &noise.deviation);
                        let found = noise.into_iter().find(|it| it.is_at(&at) && is_constant(it));
                        result.restored_count += usize::from(found.is_some());
                        result.candidate.extend(found.cloned());
                    }
                }
                Finding::Regression(kind) => {
                    if kind == DifferenceKind::Reused {
                        profile.update_field(self.route, "", |it| it.has_fixed_choice = true);
                    }
                    for &index in &indexes {
                        let result = &mut results[index];
                        let found = result.list_differences(&at).next().map_or(&at, |it| it.0);
                        let deviation = Deviation { kind, ..found.clone() };
                        result.candidate.push(deviation);
                        result.restored_count += 1;
                    }
                }
            }
        }
        undecided_fields
    }
}

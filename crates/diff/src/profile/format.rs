//! What the control's values in a varying field have in common.

use xxhash_rust::xxh3::xxh3_64;

use crate::text::get_common_length;
use crate::timestamp::Time;

/// A field with more distinct values is not a choice from a set.
pub(super) const MAX_CHOICE_COUNT: usize = 8;
const MAX_WORD_COUNT: usize = 4;
const MIN_FIXED_LENGTH: usize = 16;
/// A set counts as complete once there are this many samples for each of its values.
const SAMPLES_PER_CHOICE: usize = 4;
/// Numbers whose ratio stays below this in each request are that request's base value with a jitter.
const MAX_JITTER_RATIO: f64 = 1.5;
/// The candidate's number has another base value if its ratio to the control's is above this.
const MAX_SIDE_RATIO: f64 = 3.0;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct ValueFormat {
    /// Whether the values are whole fields, and not terms in a text.
    is_whole: bool,
    min_length: usize,
    max_length: usize,
    /// A bit for each class of characters that has occurred.
    character_classes: u128,
    /// What all values start with, up to a separator, as in `ord_`.
    prefix: String,
    /// The greatest distance between two values of one request, if all were numbers or times.
    max_distance: Option<f64>,
    /// Whether all values of one request were numbers within [`MAX_JITTER_RATIO`]. Requests with a large base
    /// value then set `max_distance`, which is too much for the others.
    has_only_jitter: bool,
    /// The hashes of the first distinct values, one more than [`MAX_CHOICE_COUNT`] at most.
    values: Vec<u64>,
    sample_count: usize,
}

fn classify_characters(text: &str) -> u128 {
    text.bytes().fold(0, |classes, byte| {
        let representative = match byte {
            b'0'..=b'9' => b'0',
            b'a'..=b'f' => b'a',
            b'g'..=b'z' => b'g',
            b'A'..=b'F' => b'A',
            b'G'..=b'Z' => b'G',
            _ => byte.min(127),
        };
        classes | 1 << representative
    })
}

fn compute_distance(left: &str, right: &str) -> Option<f64> {
    let parse = |text: &str| text.parse::<f64>().ok().filter(|number| number.is_finite());
    match Time::parse(left).zip(Time::parse(right)) {
        Some((left, right)) => Some(left.compute_distance(right)? as f64),
        None => Some((parse(left)? - parse(right)?).abs()),
    }
}

/// Returns the greater of two positive numbers divided by the lesser.
fn compute_ratio(left: &str, right: &str) -> Option<f64> {
    let [left, right] = [left, right].map(|text| text.parse::<f64>().ok().filter(|&it| it > 0.0));
    Some(left?.max(right?) / left?.min(right?))
}

impl ValueFormat {
    pub fn new(value: &str, is_whole: bool) -> Self {
        Self {
            is_whole,
            min_length: value.len(),
            max_length: value.len(),
            character_classes: 0,
            prefix: value.into(),
            max_distance: Some(0.0),
            has_only_jitter: true,
            values: Vec::new(),
            sample_count: 0,
        }
    }

    /// Adds the values of two executions of one request. Returns whether that has changed the format.
    pub fn add_samples(&mut self, left: &str, right: &str) -> bool {
        let before = self.clone();
        let distances = self.max_distance.zip(compute_distance(left, right));
        self.max_distance = distances.map(|(known, distance)| known.max(distance));
        self.has_only_jitter &= compute_ratio(left, right).is_some_and(|it| it <= MAX_JITTER_RATIO);
        for value in [left, right] {
            self.min_length = self.min_length.min(value.len());
            self.max_length = self.max_length.max(value.len());
            self.character_classes |= classify_characters(value);
            let common_length = get_common_length(self.prefix.as_bytes(), value.as_bytes());
            let separator = self.prefix.as_bytes()[..common_length]
                .iter()
                .rposition(|byte| byte.is_ascii_punctuation() && self.max_distance.is_none());
            self.prefix.truncate(separator.map_or(0, |index| index + 1));
            let hash = xxh3_64(value.as_bytes());
            if self.has_few_values() && !self.values.contains(&hash) {
                self.values.push(hash);
            }
            self.sample_count += 1;
        }
        before.is_choice() != self.is_choice()
            || *self != Self { sample_count: self.sample_count, ..before }
    }

    /// Whether the values come from a small set, all of which has been seen.
    pub fn is_choice(&self) -> bool {
        self.has_few_values() && self.sample_count >= SAMPLES_PER_CHOICE * self.values.len()
    }

    /// Whether the values are a choice, or a few words, which are more likely all the choices than the first
    /// samples of a random code.
    pub fn may_be_set(&self) -> bool {
        let has_only_words = self.character_classes & classify_characters("0") == 0;
        self.is_choice() || has_only_words && self.values.len() <= MAX_WORD_COUNT
    }

    pub fn has_few_values(&self) -> bool {
        self.values.len() <= MAX_CHOICE_COUNT
    }

    /// Whether the control's `value` is one of the values that this format describes. A text can
    /// have varying terms of several formats, and others that do not vary.
    pub fn describes(&self, value: &str, is_whole: bool) -> bool {
        // A long value of a fixed length would leave room for a further term.
        let is_fixed = self.min_length == self.max_length && self.min_length >= MIN_FIXED_LENGTH;
        let [below, above] =
            [self.min_length, self.max_length].map(|length| if is_fixed { 0 } else { length / 4 });
        let lengths = self.min_length - below..=self.max_length + above;
        // Nor is a further word one of them, or an amount among random words.
        let is_prose = self.character_classes & classify_characters(" ") != 0;
        let foreign_classes = classify_characters(if is_prose { "0" } else { " " });
        let has_foreign_term =
            classify_characters(value) & foreign_classes & !self.character_classes != 0;
        self.is_whole == is_whole
            && (is_whole
                || (lengths.contains(&value.len())
                    && !has_foreign_term
                    && classify_characters(value) & self.character_classes != 0
                    && (self.max_distance.is_none() || compute_distance(value, value).is_some())))
    }

    /// Whether the control could have produced `candidate` where it produced `control`. Values that
    /// follow a sequence can be any distance apart, so the distance counts only if `is_random`.
    pub fn accepts(&self, control: &str, candidate: &str, is_random: bool) -> bool {
        if is_random && self.may_be_set() {
            return self.values.contains(&xxh3_64(candidate.as_bytes()));
        }
        let length_slack = self.max_length - self.min_length;
        let is_near = |max_distance: f64| {
            compute_distance(control, candidate)
                .is_some_and(|distance| !is_random || distance <= max_distance)
        };
        let has_other_base = is_random
            && self.has_only_jitter
            && compute_ratio(control, candidate).is_some_and(|it| it > MAX_SIDE_RATIO);
        control.len().abs_diff(candidate.len()) <= length_slack
            && !has_other_base
            && classify_characters(candidate)
                & !(self.character_classes | classify_characters(control))
                == 0
            && candidate.starts_with(&self.prefix) == control.starts_with(&self.prefix)
            && self.max_distance.is_none_or(is_near)
    }
}

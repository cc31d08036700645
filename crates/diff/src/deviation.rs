//! A place where one execution differs from another, before anything is concluded from it.

use shadowtee_verdict::{Channel, DifferenceKind, RarePath, Side};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::differences::scrub_and_truncate;
use crate::identifier::{FieldName, Generated, are_independent};
use crate::pair::MIN_DISTINCTIVE_LENGTH;
use crate::scope::Scope;
use crate::text::is_separator;
use crate::timestamp::Time;
use crate::value::{Value, is_digits};
use crate::walk::MOVED_KEY_LABEL;

/// A verdict shows this much of a value.
const MAX_SHOWN_BYTES: usize = 240;
/// This much of a value is kept, which covers what a verdict shows and scrubs.
const MAX_PREFIX_BYTES: usize = 2560;

/// A term of a number or a string that neither masking nor a known identifier explains.
#[derive(Clone, Debug)]
pub(crate) struct ChangedTerm {
    pub(crate) reference: String,
    pub(crate) actual: String,
    /// The word before it, which often names it.
    pub(crate) previous_word: String,
    pub(crate) is_whole: bool,
    /// The bytes before and after it in the reference.
    pub(crate) margins: [usize; 2],
    /// Whether it is a part of a JSON Web Token, whose claims are fields of their own.
    pub(crate) is_in_jwt: bool,
    /// Whether either value is an identifier that is known with another counterpart.
    pub(crate) has_other_counterpart: bool,
}

impl ChangedTerm {
    /// Whether its two values have the same separators.
    pub(crate) fn is_aligned(&self) -> bool {
        self.reference.matches(is_separator).eq(self.actual.matches(is_separator))
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Deviation {
    pub(crate) channel: Channel,
    pub(crate) field: String,
    pub(crate) kind: DifferenceKind,
    pub(crate) reference: Option<ValueSummary>,
    pub(crate) actual: Option<ValueSummary>,
    /// Empty unless a number or a string has changed.
    pub(crate) terms: Vec<ChangedTerm>,
}

impl Deviation {
    pub(crate) fn get_name<'a>(&'a self, term: &'a ChangedTerm) -> FieldName<'a> {
        FieldName::from_term(&self.field, &term.previous_word, term.is_whole)
    }

    pub(crate) fn is_at(&self, other: &Self) -> bool {
        self.channel == other.channel && self.field == other.field
    }

    /// Whether the other side has the surplus in `other`.
    pub(crate) fn is_reverse_of(&self, other: &Self) -> bool {
        let sides = self.get_surplus_side().zip(other.get_surplus_side());
        self.is_at(other) && sides.is_some_and(|(own, other)| own != other)
    }

    /// Returns the side that alone has a row, a write, a call or a member, if that is what deviates.
    pub(crate) fn get_surplus_side(&self) -> Option<Side> {
        match self.kind {
            DifferenceKind::Extra | DifferenceKind::Repeated => Some(Side::Candidate),
            DifferenceKind::Missing => Some(Side::Control),
            _ => None,
        }
    }

    /// Whether the executions took different paths, rather than produced different values.
    pub(crate) fn is_structural(&self) -> bool {
        self.terms.is_empty() && self.kind != DifferenceKind::Reordered
    }

    /// Whether a request's noise here excuses a job's value too. A job may pass on what a request has generated.
    /// It has no reason to share a request's short random number or word, and its own are measured.
    pub(crate) fn may_be_passed_on(&self) -> bool {
        self.terms.iter().all(|term| self.is_generated(term) || Time::parse(&term.actual).is_some())
    }

    /// Whether `term` has a value that no cache or counter would hold.
    pub(crate) fn is_generated(&self, term: &ChangedTerm) -> bool {
        match is_digits(&term.actual) {
            true => term.actual.len() >= MIN_DISTINCTIVE_LENGTH,
            false => {
                Generated::classify(self.get_name(term), &term.reference, &term.actual).is_some()
                    || (term.actual.contains(char::is_alphabetic)
                        && are_independent(&term.reference, &term.actual))
            }
        }
    }

    /// Returns it as a path that `side` alone has taken. It must be between the control and the candidate.
    pub(crate) fn to_rare_path(&self, side: Side) -> RarePath {
        let direction = self.get_surplus_side().map_or(0, |it| if it == side { 1 } else { 2 });
        RarePath {
            channel: self.channel,
            hash: xxh3_64_with_seed(self.field.as_bytes(), direction),
            side,
        }
    }

    /// The value as JSON, if both sides have it, and it deviates only as the key of another row.
    pub(crate) fn get_unmoved_value(&self) -> Option<&str> {
        let actual = self.actual.as_ref().filter(|actual| actual.is_moved_key)?;
        let value = &*self.reference.as_ref()?.prefix;
        (actual.prefix == format!(r#"{{"{MOVED_KEY_LABEL}":{value}}}"#)).then_some(value)
    }

    /// Whether the actual status is 5xx.
    pub(crate) fn is_server_error(&self) -> bool {
        self.get_actual_status().is_some_and(|status| status.starts_with('5'))
    }

    /// Whether the reference's status is below 500, if the status is what deviates.
    pub(crate) fn has_reference_below_500(&self) -> bool {
        self.reference.as_ref().is_some_and(|it| it.prefix.starts_with(['1', '2', '3', '4']))
    }

    /// The actual status or failure as JSON, if that is what deviates.
    pub(crate) fn get_actual_status(&self) -> Option<&str> {
        self.actual.as_ref().filter(|_| self.field == "status").map(|status| &*status.prefix)
    }
}

/// A value in bounded memory. Comparisons use a hash of all of it, and its prefix is only displayed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ValueSummary {
    pub(crate) hash: u64,
    /// Whether it is the result of `describe_moved_key`.
    pub(crate) is_moved_key: bool,
    /// The start of the value as JSON. It is not scrubbed.
    prefix: String,
}

impl ValueSummary {
    pub(crate) fn new(value: &Value) -> Self {
        let json = value.to_string();
        let prefix = json[..json.floor_char_boundary(MAX_PREFIX_BYTES)].into();
        let is_moved_key = matches!(value, Value::Object(members) if members.first().is_some_and(|it| it.0 == MOVED_KEY_LABEL));
        Self { hash: xxh3_64(json.as_bytes()), is_moved_key, prefix }
    }

    /// Whether the start of the value has `text`.
    pub(crate) fn contains_text(&self, text: &str) -> bool {
        self.prefix.contains(text)
    }

    /// Returns the scrubbed text that a verdict shows.
    pub(crate) fn render_text(&self, scope: &Scope) -> String {
        scrub_and_truncate(scope.masker(), &scope.masked_texts, &self.prefix, MAX_SHOWN_BYTES)
    }
}

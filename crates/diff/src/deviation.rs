//! A place where one execution differs from another, before anything is concluded from it.

use std::fmt::Write;

use shadowtee_verdict::{Channel, DifferenceKind};

use crate::identifier::FieldName;
use crate::value::Value;

/// A value is kept up to this length, which covers what a verdict shows and scrubs.
const MAX_VALUE_BYTES: usize = 2560;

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
    /// Whether it is a time that can be compared only with a token, in a run without a control.
    pub(crate) is_masked_time: bool,
    /// Whether either value is an identifier that is known with another counterpart.
    pub(crate) has_other_counterpart: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Deviation {
    pub(crate) channel: Channel,
    pub(crate) field: String,
    pub(crate) kind: DifferenceKind,
    /// The values as JSON. They are not scrubbed.
    pub(crate) reference: Option<String>,
    pub(crate) actual: Option<String>,
    /// Empty unless a number or a string has changed.
    pub(crate) terms: Vec<ChangedTerm>,
    /// Whether masking may have cleared production's boolean, in a run without a control.
    pub(crate) is_cleared_boolean: bool,
    /// Whether it may be a correct digest of masked data, in a run without a control.
    pub(crate) is_unverified_digest: bool,
}

impl Deviation {
    pub(crate) fn get_name<'a>(&'a self, term: &'a ChangedTerm) -> FieldName<'a> {
        FieldName::from_term(&self.field, &term.previous_word, term.is_whole)
    }

    pub(crate) fn is_at(&self, other: &Self) -> bool {
        self.channel == other.channel && self.field == other.field
    }

    /// Whether the executions took different paths, rather than produced different values.
    pub(crate) fn is_structural(&self) -> bool {
        self.terms.is_empty() && self.kind != DifferenceKind::Reordered
    }

    /// Whether a correct candidate has it too, if it computes with a tokenized time.
    pub(crate) fn is_masked_time(&self) -> bool {
        !self.terms.is_empty() && self.terms.iter().all(|term| term.is_masked_time)
    }

    pub(crate) fn estimate_size(&self) -> usize {
        let values = self.reference.iter().chain(&self.actual).chain([&self.field]);
        let terms = self.terms.iter().map(|term| term.reference.len() + term.actual.len());
        size_of::<Self>()
            + values.map(String::len).sum::<usize>()
            + terms.map(|length| size_of::<ChangedTerm>() + length).sum::<usize>()
    }
}

/// A writer that fails once it is full, which ends the formatting of a large value.
struct LimitedWriter(String);

impl Write for LimitedWriter {
    fn write_str(&mut self, text: &str) -> std::fmt::Result {
        self.0.push_str(&text[..text.floor_char_boundary(MAX_VALUE_BYTES)]);
        if self.0.len() >= MAX_VALUE_BYTES { Err(std::fmt::Error) } else { Ok(()) }
    }
}

pub(crate) fn render_value(value: &Value) -> String {
    let mut writer = LimitedWriter(String::new());
    // An error means only that the value is longer than what is kept.
    let _ = write!(writer, "{value}");
    writer.0
}

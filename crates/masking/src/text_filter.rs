//! Lets a caller observe or replace what a masker makes of a service's text.

use std::sync::Arc;

use crate::Masker;

/// One call of [`Masker::tokenize_text`] or [`Masker::scrub_text`].
pub struct MaskedText<'a> {
    /// The argument.
    pub input: &'a str,
    /// The masker's own result.
    pub output: &'a str,
    /// Whether only what the detectors find was masked.
    pub is_kept: bool,
}

/// Returns the result of the call, or `None` for the masker's own.
pub type TextFilter = Arc<dyn Fn(&MaskedText) -> Option<String> + Send + Sync>;

impl Masker {
    /// Sets the filter of this masker and its later clones. No capture or column passes through it.
    pub fn with_text_filter(mut self, filter: Option<TextFilter>) -> Self {
        self.text_filter = filter;
        self
    }

    pub(crate) fn apply_text_filter(&self, input: &str, output: String, is_kept: bool) -> String {
        let text = MaskedText { input, output: &output, is_kept };
        self.text_filter.as_ref().and_then(|filter| filter(&text)).unwrap_or(output)
    }
}

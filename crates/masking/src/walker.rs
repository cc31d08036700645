//! Applies the policy to the leaves of a document. The `format` modules add the decoders.

use std::ops::Range;

use shadowtee_capture::DropReason;
use shadowtee_grpc::Call;

use crate::budget::count_step;
use crate::cache::Caches;
use crate::detect::{
    decode_character_escapes, find_sensitive_spans, has_sensitive_value, may_be_sensitive,
};
use crate::error::Result;
use crate::fields::{DATA_KEY_MARKER, FieldLog, KEY_SEPARATOR};
use crate::flags::{clear_booleans, is_boolean_text};
use crate::format::misdecoded;
use crate::format::percent::{self, Dialect};
use crate::policy::{Cursor, KeyKind, Step, Version};
use crate::token::{
    MIN_CARD_LENGTH, SpanKind, TokenBatch, Tokenizer, WordKey, split_email, split_plain_words,
    split_spans,
};
use crate::{Action, Direction, MAX_BODY_BYTES, MaskError, Policy, redact_text};

/// The most levels of objects, arrays, elements, parts and embedded documents.
pub const MAX_DEPTH: usize = 256;
/// Spans this short have few distinct values, so they are cached rather than batched.
const MAX_FREQUENT_SPAN_LENGTH: usize = 2;
/// The most cleared booleans that are listed for one exchange or row.
const MAX_CLEARED_PATH_COUNT: usize = 1024;

/// A shorter span, such as a CVC, can occur in `Walker::masked_texts` by chance, so it must occur with
/// the text before or after it.
const MIN_KNOWN_SPAN_BYTES: usize = 8;

/// The state of one pass over an exchange or a value.
///
/// A `mask_` method that returns a `bool` appends to `output` only if it returns true; false means
/// that the input stays as it is. A `write_` method always appends.
pub struct Walker<'a> {
    pub tokenizer: &'a Tokenizer,
    pub policy: &'a Policy,
    pub log: Option<&'a mut FieldLog>,
    pub caches: Option<&'a mut Caches>,
    /// The keys of the current field, each after a [`KEY_SEPARATOR`].
    pub path: String,
    /// Whether `log` collects samples.
    pub is_sampling: bool,
    /// The direction and authority of the exchange, to which a relative URL belongs.
    pub base: (Direction, &'a str),
    /// The GraphQL operation of the request. Empty if its name is missing or tokenized.
    pub operation_name: Option<String>,
    /// The unary Connect call whose message is in the query string that is being masked.
    pub query_call: Option<Call>,
    /// Masked text. A detected span that occurs in it is a token already, and is left as it is.
    pub masked_texts: &'a [&'a [u8]],
    depth: usize,
    /// How many bytes may be decoded from nested encodings, or added to values by masking.
    pub max_nested_bytes: usize,
    nested_bytes: usize,
}

impl<'a> Walker<'a> {
    pub fn new(
        tokenizer: &'a Tokenizer,
        policy: &'a Policy,
        log: Option<&'a mut FieldLog>,
    ) -> Self {
        Self {
            tokenizer,
            policy,
            is_sampling: log.as_ref().is_some_and(|log| log.samples.is_some()),
            base: (Direction::Inbound, ""),
            log,
            caches: None,
            path: String::new(),
            operation_name: None,
            query_call: None,
            masked_texts: &[],
            depth: 0,
            max_nested_bytes: MAX_BODY_BYTES,
            nested_bytes: 0,
        }
    }

    pub fn with_caches(self, caches: &'a mut Caches) -> Self {
        Self { caches: Some(caches), ..self }
    }

    /// Runs `visit` one level deeper, and then restores the path.
    #[inline]
    pub fn descend<T>(&mut self, visit: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(create_depth_error());
        }
        count_step(0)?;
        let path_length = self.path.len();
        self.depth += 1;
        let result = visit(self);
        self.depth -= 1;
        self.path.truncate(path_length);
        result
    }

    /// Counts a part, embedded document or escaped text of `byte_count` bytes. Each level of nesting
    /// holds its own copy, so the limit on depth alone would allow gigabytes.
    pub fn count_nested_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.nested_bytes = self.nested_bytes.saturating_add(byte_count);
        self.check_nested_bytes().and_then(|()| count_step(byte_count))
    }

    /// Fails once the nested bytes have exceeded their limit.
    pub fn check_nested_bytes(&self) -> Result<()> {
        let limit = self.max_nested_bytes;
        match self.nested_bytes > limit {
            true => Err(MaskError::over_limit(format!("nested encodings exceed {limit} bytes"))),
            false => Ok(()),
        }
    }

    /// Runs `mask`, and counts the bytes by which its output is longer than `text`. Each level of
    /// nesting escapes the output of the next one again, which can double its size.
    #[inline]
    pub fn count_growth<T>(
        &mut self,
        text: &str,
        output: &mut String,
        mask: impl FnOnce(&mut Self, &mut String) -> Result<T>,
    ) -> Result<T> {
        let expected_length = output.len() + text.len();
        let result = mask(self, output)?;
        if output.len() > expected_length {
            self.count_nested_bytes(output.len() - expected_length)?;
        }
        Ok(result)
    }

    #[inline(always)]
    pub fn get_step(&mut self, parent: &Cursor<'a>, key: &str) -> Step {
        match &mut self.caches {
            Some(caches) => caches.get_step(parent, key),
            None => parent.compute_step(key),
        }
    }

    /// Returns how `key`, in the object at `parent`, is masked.
    pub fn get_key_kind(&mut self, parent: Cursor<'a>, key: &str) -> KeyKind {
        self.get_step(&parent, key).key_kind
    }

    /// Appends `key`, which led to `step`, to the path.
    #[inline(always)]
    pub fn extend_path(&mut self, step: Step, key: &str) {
        self.path.push(KEY_SEPARATOR);
        if self.is_sampling {
            return self.extend_sampled_path(step, key);
        }
        self.path.push_str(if step.key_kind == KeyKind::Data { "*" } else { key });
    }

    #[cold]
    fn extend_sampled_path(&mut self, step: Step, key: &str) {
        self.path.extend((step.key_kind == KeyKind::Data).then_some(DATA_KEY_MARKER));
        self.path.push_str(key);
        if let Some(log) = &mut self.log {
            log.record_key_path(&self.path);
        }
    }

    /// Appends `key` to the path, and returns the cursor of that field and the kind of `key`.
    #[inline(always)]
    pub fn enter_key(&mut self, parent: Cursor<'a>, key: &str) -> (Cursor<'a>, KeyKind) {
        let step = self.get_step(&parent, key);
        self.extend_path(step, key);
        (parent.apply_step(step), step.key_kind)
    }

    /// Appends `key` to the path, and returns the cursor of that field.
    pub fn enter_field(&mut self, parent: Cursor<'a>, key: &str) -> Cursor<'a> {
        self.enter_key(parent, key).0
    }

    /// Makes `root`, such as `query`, the whole path.
    pub fn enter_root(&mut self, cursor: Cursor<'a>, root: &str) -> Cursor<'a> {
        self.path.clear();
        let step = self.get_step(&cursor, root).into_root(root);
        self.extend_path(step, root);
        cursor.apply_step(step)
    }

    /// Returns the action on the leaf `value` at `cursor`, and records the leaf.
    #[inline(always)]
    pub fn choose_action(&mut self, cursor: Cursor<'a>, value: &str) -> Action {
        let action = cursor.get_action();
        if let Some(log) = &mut self.log {
            match &mut log.cleared_paths {
                None => log.record(&self.path, value, action, cursor.is_classified()),
                Some(paths) if paths.len() < MAX_CLEARED_PATH_COUNT => {
                    paths.extend(cursor.may_have_cleared(value).then(|| self.path.clone()))
                }
                Some(_) => {}
            }
        }
        action
    }

    #[inline]
    pub fn mask_key(&mut self, kind: KeyKind, key: &str, output: &mut String) -> Result<bool> {
        match kind {
            KeyKind::Plain => Ok(false),
            _ => self.mask_text(key, kind == KeyKind::Suspect, output),
        }
    }

    pub fn write_key(&mut self, kind: KeyKind, key: &str, output: &mut String) -> Result<()> {
        if !self.mask_key(kind, key, output)? {
            output.push_str(key);
        }
        Ok(())
    }

    /// Masks the text leaf at `cursor`, which may hold a JSON document.
    pub fn mask_value(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<bool> {
        self.count_growth(text, output, |walker, output| walker.apply_action(cursor, text, output))
    }

    fn apply_action(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<bool> {
        if may_be_json(text) && !self.is_redacted(cursor) {
            self.count_nested_bytes(text.len())?;
            let start = output.len();
            match self.write_json(cursor, text, output) {
                Err(error) if error.reason == DropReason::Undecodable => output.truncate(start),
                // A user's text can be nested too deeply. It may have fields that no rule keeps.
                Err(_) => {
                    output.truncate(start);
                    self.count_nested_bytes(0)?;
                    return self.mask_text(text, false, output);
                }
                Ok(()) => return Ok(true),
            }
        }
        match self.choose_action(cursor, text) {
            Action::Redact => {
                output.push_str(get_constant(cursor).unwrap_or(redact_text(text)));
                Ok(true)
            }
            _ if self.write_typed_value(cursor, text, output) => Ok(true),
            Action::Keep => self.mask_text(text, cursor.admits_text(text), output),
            Action::Generalize
                if cursor.get_grid().is_some_and(|grid| grid.write_coordinates(text, output)) =>
            {
                Ok(true)
            }
            Action::MaskAsUrl => self.write_nested_url(text, output).map(|()| true),
            _ if cursor.clears_number(text) => {
                output.push('0');
                Ok(true)
            }
            _ if has_cleared_boolean(cursor, text) => {
                self.write_text(&clear_booleans(text), false, output).map(|()| true)
            }
            _ => self.mask_text(text, false, output),
        }
    }

    /// Like [`Self::mask_value`], but leaves tokens to `batch`. Returns `None`, and does nothing,
    /// unless the leaf is tokenized as plain text. The result adds no punctuation to `text`.
    #[inline(always)]
    pub fn try_queue_value(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        batch: &mut TokenBatch,
        output: &mut String,
    ) -> Result<Option<bool>> {
        if cursor.get_action() != Action::Tokenize
            || cursor.get_value_type().is_some()
            || cursor.clears_number(text)
            || has_cleared_boolean(cursor, text)
            || self.is_misdecoded(text)
            || may_be_json(text)
            || text.as_bytes().contains(&b'%')
        {
            return Ok(None);
        }
        self.choose_action(cursor, text);
        self.queue_text(text, batch, output).map(Some)
    }

    pub fn write_value(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<()> {
        if !self.mask_value(cursor, text, output)? {
            output.push_str(text);
        }
        Ok(())
    }

    /// Like [`Self::write_value`], for a store, which cannot drop a value. Each word of one that exceeds a
    /// limit is tokenized.
    pub fn write_stored_value(&mut self, cursor: Cursor<'a>, text: &str, output: &mut String) {
        let (start, nested_bytes) = (output.len(), self.nested_bytes);
        if self.write_value(cursor, text, output).is_err() {
            output.truncate(start);
            self.nested_bytes = nested_bytes;
            self.tokenizer.write_words(text, output);
        }
    }

    pub fn is_redacted(&self, cursor: Cursor<'a>) -> bool {
        cursor.get_action() == Action::Redact
    }

    /// Masks the number `literal` at `cursor`. The result is a number literal too.
    pub fn mask_number(&mut self, cursor: Cursor<'a>, literal: &str, output: &mut String) -> bool {
        let is_card = || matches!(split_spans(literal).next(), Some((_, SpanKind::Card)));
        match self.choose_action(cursor, literal) {
            _ if self.write_typed_value(cursor, literal, output) => {}
            Action::Keep
                if (literal.len() < MIN_CARD_LENGTH || !is_card())
                    && cursor.admits_number(literal) =>
            {
                return false;
            }
            Action::Generalize
                if !is_card()
                    && cursor.get_grid().is_some_and(|grid| grid.write_number(literal, output)) => {
            }
            Action::Redact => {
                let constant = get_constant(cursor).unwrap_or(redact_text(literal));
                output.push_str(if constant.parse::<serde_json::Number>().is_ok() {
                    constant
                } else {
                    "0"
                });
            }
            _ if cursor.clears_number(literal) => output.push('0'),
            _ => self.tokenizer.write_number(literal, output),
        }
        true
    }

    /// Tokenizes every span of `text`, or only the sensitive ones if `is_kept`.
    #[inline]
    pub fn mask_text(&mut self, text: &str, is_kept: bool, output: &mut String) -> Result<bool> {
        if is_kept && self.is_known_clean(text) {
            return Ok(false);
        }
        count_step(text.len())?;
        let is_replaced = self.count_growth(text, output, |walker, output| {
            walker.mask_suspect_text(text, is_kept, output)
        })?;
        if let (Some(caches), false, true) = (&mut self.caches, is_replaced, is_kept) {
            caches.clean_texts.insert(text);
        }
        Ok(is_replaced)
    }

    /// A quick test that is true only if the detectors find nothing in `text`.
    #[inline]
    pub fn is_known_clean(&self, text: &str) -> bool {
        !may_be_sensitive(text)
            || self.caches.as_ref().is_some_and(|all| all.clean_texts.contains(text))
    }

    /// Whether `text` is masked as the UTF-8 that a program misread it from.
    #[inline]
    pub fn is_misdecoded(&self, text: &str) -> bool {
        misdecoded::is_misdecoded(text) && self.tokenizer.version >= Version::V5
    }

    fn mask_suspect_text(
        &mut self,
        text: &str,
        is_kept: bool,
        output: &mut String,
    ) -> Result<bool> {
        // If the decoded text has nothing to mask, an escape may have been the start of a card.
        let has_escapes = percent::has_escapes(text, is_kept);
        if has_escapes
            && self.descend(|walker| {
                walker.count_nested_bytes(text.len())?;
                percent::mask_encoded(text, Dialect::PATH, output, |decoded, output| {
                    walker.mask_text(decoded, is_kept, output)
                })
            })?
        {
            return Ok(true);
        }
        if self.is_misdecoded(text) {
            return self.descend(|walker| {
                walker.count_nested_bytes(text.len())?;
                let (original, mut masked) = (misdecoded::restore_original(text), String::new());
                let is_replaced = walker.mask_text(&original, is_kept, &mut masked)?;
                misdecoded::write_misdecoded(&masked, text, output);
                Ok(is_replaced)
            });
        }
        if !is_kept && !has_escapes {
            let mut batch = TokenBatch::default();
            let is_replaced = self.queue_text(text, &mut batch, output)?;
            self.flush_batch(&mut batch, output);
            return Ok(is_replaced);
        }
        let decoded = decode_character_escapes(text).filter(|text| has_sensitive_value(text));
        let text = decoded.as_deref().unwrap_or(text);
        let (masked_texts, tokenizer) = (self.masked_texts, self.tokenizer);
        let spans = find_sensitive_spans(text, self.tokenizer.version).filter(|(range, kind)| {
            if *kind == SpanKind::Card && !masked_texts.is_empty() {
                let digits = text[range.clone()].replace(|it: char| !it.is_ascii_digit(), "");
                if tokenizer.is_card_token(&digits) {
                    return false;
                }
            }
            let length = range.len().max(MIN_KNOWN_SPAN_BYTES);
            let starts = [range.end.checked_sub(length), Some(range.start)].into_iter().flatten();
            let mut contexts =
                starts.filter_map(|start| text.as_bytes().get(start..start + length));
            !contexts.any(|context| {
                masked_texts.iter().any(|masked| memchr::memmem::find(masked, context).is_some())
            })
        });
        self.mask_spans(text, spans, output)
    }

    pub fn write_text(&mut self, text: &str, is_kept: bool, output: &mut String) -> Result<()> {
        if !self.mask_text(text, is_kept, output)? {
            output.push_str(text);
        }
        Ok(())
    }

    /// Appends `text` with `spans` replaced, if there are any.
    pub fn mask_spans(
        &mut self,
        text: &str,
        spans: impl Iterator<Item = (Range<usize>, SpanKind)>,
        output: &mut String,
    ) -> Result<bool> {
        let (mut batch, mut copied_length) = (TokenBatch::default(), 0);
        for (range, kind) in spans {
            output.push_str(&text[copied_length..range.start]);
            copied_length = range.end;
            self.queue_any_span(&text[range], kind, &mut batch, output)?;
        }
        self.flush_batch(&mut batch, output);
        Ok(write_rest(text, copied_length, output))
    }

    /// Appends `text` with every span replaced, if it has any. Some tokens are left to `batch`.
    fn queue_text(
        &mut self,
        text: &str,
        batch: &mut TokenBatch,
        output: &mut String,
    ) -> Result<bool> {
        let (mut spans, mut copied_length) = (self.tokenizer.split_spans(text), 0);
        loop {
            if let (Some(caches), false) = (&mut self.caches, spans.has_at_sign)
                && caches.words.is_active()
            {
                let end = caches.words.write_words(text, copied_length, output);
                if end > copied_length {
                    caches.words.count_hit();
                    spans.skip_until(end);
                    copied_length = end;
                }
            }
            let Some((range, kind)) = spans.next() else {
                return Ok(write_rest(text, copied_length, output));
            };
            output.push_str(&text[copied_length..range.start]);
            copied_length = range.end;
            self.queue_any_span(&text[range], kind, batch, output)?;
        }
    }

    /// Like [`Self::queue_span`], but also for the spans that consist of others.
    #[inline]
    fn queue_any_span(
        &mut self,
        span: &str,
        kind: SpanKind,
        batch: &mut TokenBatch,
        output: &mut String,
    ) -> Result<()> {
        count_step(span.len())?;
        if kind == SpanKind::Email {
            let (name, top_level_domain) = split_email(span);
            for (word, kind, separator) in split_plain_words(name) {
                self.queue_span(word, kind, batch, output);
                output.push_str(separator);
            }
            self.tokenizer.write_top_level_domain(top_level_domain, output);
        } else if kind != SpanKind::Jwt || !self.mask_jwt(span, output)? {
            self.queue_span(span, kind, batch, output);
        }
        Ok(())
    }

    /// Appends the token of `span`, or a placeholder that `batch` replaces.
    pub fn queue_span(
        &mut self,
        span: &str,
        kind: SpanKind,
        batch: &mut TokenBatch,
        output: &mut String,
    ) {
        let mut key = WordKey::default();
        if let (Some(caches), SpanKind::Word) = (&mut self.caches, kind) {
            if caches.words.is_active() {
                key = WordKey::from_word(span);
                if caches.words.write_token(key, span, output) {
                    return caches.words.count_hit();
                }
            }
            caches.words.count_miss();
        }
        if batch.is_full() {
            self.flush_batch(batch, output);
        }
        let is_frequent = span.len() <= MAX_FREQUENT_SPAN_LENGTH && key == WordKey::default();
        if !is_frequent && batch.try_push(self.tokenizer.version, span, kind, key, output) {
            return;
        }
        match &mut self.caches {
            Some(caches) => caches.tokens.write_span(self.tokenizer, span, kind, output),
            None => self.tokenizer.write_span(span, kind, output),
        }
    }

    /// Replaces the placeholders of `batch` in `output` with their tokens.
    #[inline]
    pub fn flush_batch(&mut self, batch: &mut TokenBatch, output: &mut String) {
        batch.flush(self.tokenizer, self.caches.as_mut().map(|caches| &mut caches.words), output);
    }
}

/// Appends `text[copied_length..]` and returns true, unless nothing of `text` was copied.
#[inline]
fn write_rest(text: &str, copied_length: usize, output: &mut String) -> bool {
    if copied_length > 0 {
        output.push_str(&text[copied_length..]);
    }
    copied_length > 0
}

/// Whether the tokenized `text` at `cursor` may have a word `true` that must be cleared.
#[inline(always)]
fn has_cleared_boolean(cursor: Cursor, text: &str) -> bool {
    cursor.is_special_category() || (cursor.clears_booleans() && is_boolean_text(text))
}

/// Whether `text` starts like a JSON object or array.
#[inline]
pub fn may_be_json(text: &str) -> bool {
    matches!(text.as_bytes().trim_ascii_start(), [b'{' | b'[', ..])
}

/// Returns the replacement that `redact_as` gives to the field at `cursor`.
pub fn get_constant(cursor: Cursor<'_>) -> Option<&str> {
    cursor.get_decision()?.constant.as_deref()
}

#[cold]
pub fn create_depth_error() -> Box<MaskError> {
    MaskError::over_limit(format!("nesting exceeds {MAX_DEPTH} levels"))
}

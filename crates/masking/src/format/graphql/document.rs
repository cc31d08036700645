//! The names and literals of a GraphQL document.

use std::borrow::Cow;

use shadowtee_codec::CodecError;
use shadowtee_codec::graphql::{Document, Role, decode_string};

use crate::Action;
use crate::budget::count_step;
use crate::error::Result;
use crate::format::Rewriter;
use crate::policy::Cursor;
use crate::safe_values::{fits_kind, identifies_person};
use crate::sensitivity::{SafeKind, find_safe_kind, is_label};
use crate::token::{MIN_CARD_LENGTH, TokenBatch};
use crate::walker::{Walker, may_be_json};

/// The state of one pass over a document.
struct Pass<'d, 't> {
    items: std::slice::Iter<'d, (Role, std::ops::Range<usize>)>,
    rewriter: Rewriter<'t>,
    /// Has placeholders in the rewriter's output.
    batch: TokenBatch,
    /// The fields and arguments above the current item.
    keys: Vec<&'t str>,
    /// Whether a `keep` rule selects the whole document.
    is_kept: bool,
}

impl<'a> Walker<'a> {
    /// Appends the masked form of `document`, which was parsed from `text`. A literal's selector
    /// continues `cursor` with the names of the fields and arguments above it.
    pub(super) fn write_document(
        &mut self,
        cursor: Cursor<'a>,
        document: &Document,
        text: &str,
        output: &mut String,
    ) -> Result<()> {
        if cursor.is_classified() {
            self.choose_action(cursor, "");
        }
        if let Some(log) = &mut self.log {
            log.record_document(&self.path);
        }
        let mut pass = Pass {
            items: document.items.iter(),
            rewriter: Rewriter::new(text, output),
            batch: TokenBatch::default(),
            keys: Vec::new(),
            is_kept: cursor.get_action() == Action::Keep,
        };
        self.visit_items(cursor, cursor, &mut pass)?;
        self.flush_batch(&mut pass.batch, pass.rewriter.output);
        pass.rewriter.finish();
        Ok(())
    }

    /// Appends the name of an operation, fragment, type or alias of the document at `root`.
    pub(super) fn write_document_name(
        &mut self,
        root: Cursor<'a>,
        name: &str,
        output: &mut String,
    ) -> Result<()> {
        match root.get_action() {
            Action::Keep => self.write_text(name, true, output),
            _ => self.write_name(root, name, output),
        }
    }

    /// Visits the items below the field at `cursor`.
    fn visit_items(&mut self, root: Cursor<'a>, cursor: Cursor<'a>, pass: &mut Pass) -> Result<()> {
        while let Some((role, range)) = pass.items.next() {
            let text = &pass.rewriter.source[range.clone()];
            pass.rewriter.copy_until(range.start);
            pass.rewriter.skip_until(range.end);
            let output = &mut *pass.rewriter.output;
            match role {
                Role::End => break,
                Role::Name => self.write_document_name(root, text, output)?,
                Role::Comment => self.write_text(text, false, output)?,
                Role::Field => self.descend(|walker| {
                    let (field, key_kind) = walker.enter_key(cursor, text);
                    match pass.is_kept {
                        true => walker.write_text(text, true, pass.rewriter.output)?,
                        false => walker.write_key(key_kind, text, pass.rewriter.output)?,
                    }
                    pass.keys.push(text);
                    walker.visit_items(root, field, pass)?;
                    pass.keys.pop();
                    Ok(())
                })?,
                _ => self.write_literal(cursor, *role, text, pass)?,
            }
        }
        Ok(())
    }

    fn write_literal(
        &mut self,
        cursor: Cursor<'a>,
        role: Role,
        literal: &str,
        pass: &mut Pass,
    ) -> Result<()> {
        count_step(literal.len() + self.path.len())?;
        let output = &mut *pass.rewriter.output;
        let value = match role {
            Role::String => decode_string(literal).ok_or(CodecError::Invalid("GraphQL string"))?,
            _ => literal.into(),
        };
        if pass.is_kept
            && !cursor.is_classified()
            && is_label(&value)
            && self.is_safe_literal(&pass.keys, role, &value)
            && !crate::has_sensitive_value(&value)
        {
            if let Some(log) = &mut self.log {
                log.record(&self.path, &value, Action::Keep, true);
            }
            output.push_str(literal);
            return Ok(());
        }
        let is_unchanged = || match role {
            Role::Number => literal.len() < MIN_CARD_LENGTH,
            _ => !may_be_json(&value) && self.is_known_clean(&value),
        };
        if cursor.get_action() == Action::Keep && !self.is_sampling && is_unchanged() {
            output.push_str(literal);
            return Ok(());
        }
        if matches!(role, Role::Number | Role::Boolean) {
            return self.write_json(cursor, literal, output);
        }
        // Tokens of text without escapes need none, so the output does not move under the batch.
        if let (Role::String, Cow::Borrowed(text)) = (role, &value) {
            output.push('"');
            match self.try_queue_value(cursor, text, &mut pass.batch, output)? {
                Some(is_replaced) => {
                    output.extend([if is_replaced { "" } else { text }, "\""]);
                    return Ok(());
                }
                None => _ = output.pop(),
            }
        }
        let mut masked = String::new();
        match (self.mask_value(cursor, &value, &mut masked)?, role) {
            (false, _) => output.push_str(literal),
            (true, Role::String) => output.push_str(&serde_json::Value::from(masked).to_string()),
            (true, _) => output.push_str(&masked.replace(|it: char| !it.is_alphanumeric(), "_")),
        }
        Ok(())
    }

    /// Whether the names on the path `keys` promise a key, an amount, a label or a time, and the
    /// literal `value` is one.
    fn is_safe_literal(&mut self, keys: &[&str], role: Role, value: &str) -> bool {
        let kind = match &mut self.caches {
            Some(caches) => caches.get_argument_kind(keys),
            None => find_safe_kind(keys, |_| false),
        };
        let (Some(kind), Some(name)) = (kind, keys.last()) else { return false };
        match (role, kind) {
            // The schema lists these values.
            (Role::Enum | Role::Boolean, _) => true,
            (Role::String, SafeKind::EnumOrText | SafeKind::Other) => false,
            (Role::String, SafeKind::Identifier) if identifies_person(keys) => {
                value.contains(|symbol: char| symbol.is_ascii_digit())
            }
            _ => fits_kind(kind, name, value),
        }
    }
}

//! XML. Text, references and CDATA sections that adjoin are one value.

use std::ops::Range;

use quick_xml::Reader;
use quick_xml::escape::{escape, partial_escape, unescape};
use quick_xml::events::{BytesStart, Event};

use super::Rewriter;
use crate::MaskError;
use crate::budget::count_step;
use crate::error::Result;
use crate::policy::{Cursor, KeyKind};
use crate::token::TokenBatch;
use crate::walker::{MAX_DEPTH, Walker, create_depth_error};

fn create_syntax_error(index: usize) -> Box<MaskError> {
    MaskError::undecodable(format!("invalid XML, or an entity declaration, at byte {index}"))
}

/// Returns the range of `part`, which is a slice of `source`.
fn get_range(source: &str, part: &str) -> Range<usize> {
    let start = part.as_ptr().addr() - source.as_ptr().addr();
    start..start + part.len()
}

/// An element's text or an attribute's value, decoded from `range` of the source.
struct Leaf<'t> {
    range: Range<usize>,
    text: &'t str,
    is_attribute: bool,
}

impl<'a> Walker<'a> {
    pub(crate) fn write_xml(
        &mut self,
        root: Cursor<'a>,
        source: &str,
        output: &mut String,
    ) -> Result<()> {
        // The reader would skip a byte order mark without counting it.
        if source.starts_with('\u{feff}') {
            return Err(create_syntax_error(0));
        }
        let mut reader = Reader::from_str(source);
        let mut rewriter = Rewriter::new(source, output);
        // The cursor and path length outside each open element.
        let mut parents = Vec::new();
        let mut batch = TokenBatch::default();
        let (mut cursor, mut text, mut text_start) = (root, String::new(), 0);
        loop {
            let start = reader.buffer_position() as usize;
            let event = reader.read_event().map_err(|_| create_syntax_error(start))?;
            let end = reader.buffer_position() as usize;
            count_step(end - start)?;
            match &event {
                Event::Text(content) => text.push_str(content),
                Event::CData(content) => text.push_str(content),
                Event::GeneralRef(_) => {
                    text.push_str(
                        &unescape(&source[start..end]).map_err(|_| create_syntax_error(start))?,
                    );
                }
                _ => {
                    if !text.trim_ascii().is_empty() {
                        let leaf =
                            Leaf { range: text_start..start, text: &text, is_attribute: false };
                        self.rewrite_xml_value(&mut rewriter, &mut batch, cursor, leaf)?;
                    }
                    text.clear();
                    text_start = end;
                }
            }
            match event {
                Event::Start(_) if parents.len() == MAX_DEPTH => return Err(create_depth_error()),
                Event::Start(tag) => {
                    parents.push((cursor, self.path.len()));
                    cursor = self.visit_tag(cursor, &tag, start, &mut rewriter, &mut batch)?;
                }
                Event::Empty(tag) => {
                    _ = self.descend(|walker| {
                        walker.visit_tag(cursor, &tag, start, &mut rewriter, &mut batch)
                    })?
                }
                Event::End(tag) => {
                    let (parent, path_length) =
                        parents.pop().ok_or_else(|| create_syntax_error(start))?;
                    self.path.truncate(path_length);
                    cursor = parent;
                    let key_kind = self.get_key_kind(cursor, tag.local_name().into_inner());
                    self.rewrite_xml_text(
                        &mut rewriter,
                        start + 2..start + 2 + tag.len(),
                        key_kind != KeyKind::Data,
                    )?;
                }
                Event::DocType(content) if content.contains('[') => {
                    return Err(create_syntax_error(start));
                }
                Event::Decl(_) | Event::DocType(_) => {
                    self.rewrite_xml_text(&mut rewriter, start..end, true)?
                }
                Event::Comment(_) | Event::PI(_) => {
                    self.rewrite_xml_text(&mut rewriter, start..end, false)?
                }
                Event::Eof if !parents.is_empty() => return Err(create_syntax_error(start)),
                Event::Eof => break,
                Event::Text(_) | Event::CData(_) | Event::GeneralRef(_) => {}
            }
        }
        self.flush_batch(&mut batch, rewriter.output);
        rewriter.finish();
        Ok(())
    }

    /// Masks the name and attributes of the `tag` at byte `start`, and enters its element.
    fn visit_tag(
        &mut self,
        parent: Cursor<'a>,
        tag: &BytesStart,
        start: usize,
        rewriter: &mut Rewriter,
        batch: &mut TokenBatch,
    ) -> Result<Cursor<'a>> {
        let source = rewriter.source;
        let (element, key_kind) = self.enter_key(parent, tag.local_name().into_inner());
        self.rewrite_xml_text(
            rewriter,
            get_range(source, tag.name().0),
            key_kind != KeyKind::Data,
        )?;
        // The check for repeated attributes takes quadratic time.
        for attribute in tag.attributes().with_checks(false) {
            let attribute = attribute.map_err(|_| create_syntax_error(start))?;
            let (name, range) = (attribute.key.0, get_range(source, &attribute.value));
            let value = unescape(&attribute.value).map_err(|_| create_syntax_error(start))?;
            if name == "xmlns"
                || ["xmlns:", "xsi:", "xml:"].iter().any(|prefix| name.starts_with(prefix))
            {
                self.rewrite_xml_text(rewriter, get_range(source, name), true)?;
                self.rewrite_xml(rewriter, range, true, |walker, output| {
                    walker.mask_text(&value, true, output)
                })?;
                continue;
            }
            self.descend(|walker| {
                let key = ["@", attribute.key.local_name().into_inner()].concat();
                let (field, key_kind) = walker.enter_key(element, &key);
                walker.rewrite_xml_text(
                    rewriter,
                    get_range(source, name),
                    key_kind != KeyKind::Data,
                )?;
                let leaf = Leaf { range, text: &value, is_attribute: true };
                walker.rewrite_xml_value(rewriter, batch, field, leaf)
            })?;
        }
        Ok(element)
    }

    fn rewrite_xml_value(
        &mut self,
        rewriter: &mut Rewriter,
        batch: &mut TokenBatch,
        cursor: Cursor<'a>,
        Leaf { range, text, is_attribute }: Leaf,
    ) -> Result<()> {
        let needs_no_escape =
            |byte: u8| (byte >= b' ') & !matches!(byte, b'<' | b'>' | b'&' | b'\'' | b'"');
        if text.bytes().fold(true, |all, byte| all & needs_no_escape(byte))
            && let Some(is_replaced) =
                self.try_queue_value(cursor, text, batch, rewriter.copy_until(range.start))?
        {
            if is_replaced {
                rewriter.skip_until(range.end);
            }
            return Ok(());
        }
        self.rewrite_xml(rewriter, range, is_attribute, |walker, output| {
            walker.mask_value(cursor, text, output)
        })
    }

    /// Replaces `range` with the escaped output of `mask`, if that returns true.
    fn rewrite_xml(
        &mut self,
        rewriter: &mut Rewriter,
        range: Range<usize>,
        is_attribute: bool,
        mask: impl FnOnce(&mut Self, &mut String) -> Result<bool>,
    ) -> Result<()> {
        let mut masked = String::new();
        if mask(self, &mut masked)? {
            let escaped = if is_attribute { escape(&masked) } else { partial_escape(&masked) };
            self.count_nested_bytes(escaped.len().saturating_sub(range.len().max(masked.len())))?;
            rewriter.copy_until(range.start).push_str(&escaped);
            rewriter.skip_until(range.end);
        }
        Ok(())
    }

    /// Masks the markup in `range` as text. Tokens add no punctuation, so it needs no escaping.
    fn rewrite_xml_text(
        &mut self,
        rewriter: &mut Rewriter,
        range: Range<usize>,
        is_kept: bool,
    ) -> Result<()> {
        let text = &rewriter.source[range.clone()];
        if self.mask_text(text, is_kept, rewriter.copy_until(range.start))? {
            rewriter.skip_until(range.end);
        }
        Ok(())
    }
}

//! XML as a tree of objects.
//!
//! An element with only text is a string. Any other element is an object: `@NAME` for each
//! attribute, `#text` for each run of text, and each child under its name. Prefixes are resolved
//! and the namespace is the member `@xmlns`, or `@NAME.(xmlns)` for an attribute. Comments,
//! declarations and whitespace around elements are dropped.

use quick_xml::events::{BytesStart, Event};
use quick_xml::name::{NamespaceResolver, ResolveResult};
use quick_xml::{NsReader, XmlVersion};

use super::{DecodeError, MAX_DEPTH};
use crate::value::{Member, ORDERED_KEY, Value};

#[derive(Default)]
struct Element {
    name: String,
    namespace: String,
    members: Vec<Member<'static>>,
    text: String,
    has_children: bool,
}

impl Element {
    fn open(
        start: &BytesStart,
        resolver: &NamespaceResolver,
        parent: &Self,
    ) -> Result<Self, DecodeError> {
        let namespace = format_namespace(resolver.resolve_element(start.name()).0);
        let mut members = Vec::new();
        if namespace != parent.namespace {
            members.push(("@xmlns".into(), Value::String(namespace.clone().into())));
        }
        for attribute in start.attributes() {
            let attribute = attribute.map_err(to_error)?;
            if attribute.key.as_namespace_binding().is_none() {
                let value =
                    attribute.normalized_value(XmlVersion::Implicit1_0).map_err(to_error)?;
                let key = format!("@{}", attribute.key.local_name().as_ref());
                let namespace = format_namespace(resolver.resolve_attribute(attribute.key).0);
                if !namespace.is_empty() {
                    members
                        .push((format!("{key}.(xmlns)").into(), Value::String(namespace.into())));
                }
                members.push((key.into(), Value::String(value.into_owned().into())));
            }
        }
        Ok(Self { name: start.local_name().as_ref().into(), namespace, members, ..Self::default() })
    }

    /// Ends a run of text in mixed content.
    fn flush_text(&mut self) {
        let text = std::mem::take(&mut self.text);
        if !text.trim().is_empty() {
            let key = if self.has_children { "#text-after" } else { "#text" };
            self.members.push((key.into(), Value::String(text.trim().to_owned().into())));
        }
    }

    fn close(mut self) -> Member<'static> {
        if self.members.is_empty() {
            return (self.name.into(), Value::String(self.text.into()));
        }
        self.flush_text();
        self.members.insert(0, (ORDERED_KEY.into(), Value::Null));
        (self.name.into(), Value::Object(self.members))
    }
}

fn format_namespace(result: ResolveResult) -> String {
    match result {
        ResolveResult::Bound(namespace) => namespace.as_ref().into(),
        ResolveResult::Unknown(prefix) => prefix,
        ResolveResult::Unbound => String::new(),
    }
}

fn to_error(error: impl ToString) -> DecodeError {
    DecodeError::Xml(error.to_string())
}

pub(super) fn parse_xml(text: &str) -> Result<Value<'static>, DecodeError> {
    let mut reader = NsReader::from_str(text);
    reader.config_mut().expand_empty_elements = true;
    let mut ancestors = Vec::new();
    let mut current = Element::default();
    loop {
        match reader.read_event().map_err(to_error)? {
            Event::Start(_) if ancestors.len() == MAX_DEPTH => {
                return Err(DecodeError::TooDeep);
            }
            Event::Start(start) => {
                let child = Element::open(&start, reader.resolver(), &current)?;
                current.flush_text();
                current.has_children = true;
                ancestors.push(std::mem::replace(&mut current, child));
            }
            Event::End(_) => {
                let parent = ancestors.pop().ok_or_else(|| to_error("unexpected end tag"))?;
                let member = std::mem::replace(&mut current, parent).close();
                current.members.push(member);
            }
            Event::Text(content) => current.text += &content.xml10_content(),
            Event::CData(content) => current.text += &content.xml10_content(),
            Event::GeneralRef(reference) => {
                let escaped = format!("&{};", &*reference);
                current.text += &quick_xml::escape::unescape(&escaped).map_err(to_error)?;
            }
            Event::Eof if ancestors.is_empty() && current.has_children => {
                return Ok(current.close().1);
            }
            Event::Eof => return Err(to_error("the root element is missing or not closed")),
            _ => {}
        }
    }
}

//! Replaces production's generated identifiers with one side's.
//!
//! The rewriter scans bytes instead of decoding them, so it treats paths, headers, JSON, forms, XML
//! and multipart alike and changes nothing else. A UUID or token is replaced wherever it occurs. An
//! integer may equally be a quantity or another table's key, so the word before it must name its
//! namespace or a known alias.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use shadowtee_capture::{Headers, Request, Response};
use shadowtee_verdict::Side;

use super::{FieldName, Generated, Namespace, NewMapping, SessionState};
use crate::body::EditableBody;
use crate::channel::list_changed_terms;
use crate::input::Sides;
use crate::value::is_digits;

const UUID_LENGTH: usize = 36;
/// An integer with this many digits is unlikely to equal another entity's key by chance.
const DISTINCTIVE_DIGIT_COUNT: usize = 6;
/// Each identifier that is not one term needs a search of its own, so only a few get one.
const MAX_SEPARATED_COUNT: usize = 32;
const ALIAS_BUCKET_COUNT: usize = 4096;
const SKIPPED_HEADER_PREFIXES: &[&str] =
    &["accept", "baggage", "content-", "sec-", "trace", "user-agent", "x-forwarded-"];

pub(super) fn is_term_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-' | 0x80..)
}

/// Learns which names refer to which namespaces, as `author_id` refers to users.
///
/// For each name and namespace it counts how often the name's value was, and was not, an identifier
/// that the session had generated in that namespace. Coincidences are a small minority.
pub(crate) struct AliasStatistics(Box<[[AtomicU32; 2]]>);

impl Default for AliasStatistics {
    fn default() -> Self {
        Self((0..ALIAS_BUCKET_COUNT).map(|_| Default::default()).collect())
    }
}

impl AliasStatistics {
    /// Counts one observation. Returns by how much hits now outnumber misses.
    fn observe(&self, name: Namespace, namespace: Namespace, is_hit: bool) -> i64 {
        let hash = (name.0.rotate_left(13) ^ namespace.0).wrapping_mul(0x9e37_79b1) >> 16;
        let [misses, hits] = &self.0[hash as usize % ALIAS_BUCKET_COUNT];
        let counter = if is_hit { hits } else { misses };
        if counter.fetch_add(1, Relaxed) > 1 << 20 {
            [misses, hits].iter().for_each(|count| count.store(count.load(Relaxed) / 2, Relaxed));
        }
        i64::from(hits.load(Relaxed)) - i64::from(misses.load(Relaxed))
    }
}

/// One occurrence of a mapped identifier.
struct Edit {
    range: Range<usize>,
    mapping_index: usize,
    is_percent_encoded: bool,
}

pub(crate) struct Rewriter<'a> {
    session: &'a SessionState,
    aliases: Option<&'a AliasStatistics>,
    /// Bit `n % 64` is set if an identifier has `n` bytes.
    length_mask: u64,
    /// The namespaces of the newest mappings.
    namespaces: &'a [Namespace],
    /// The indexes of the mappings that have separators.
    separated_indexes: Vec<usize>,
    /// The indexes of the mappings that were applied.
    pub(crate) used_indexes: Vec<usize>,
}

fn is_skipped_header(name: &str) -> bool {
    SKIPPED_HEADER_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

fn percent_encode(text: &str) -> String {
    form_urlencoded::byte_serialize(text.as_bytes()).collect()
}

impl<'a> Rewriter<'a> {
    /// Without `aliases`, the result depends on the session alone.
    pub(crate) fn new(session: &'a SessionState, aliases: Option<&'a AliasStatistics>) -> Self {
        Self {
            session,
            aliases,
            length_mask: session.data().map_or(0, |data| data.length_mask),
            namespaces: session.data().map_or(&[], |data| &data.namespaces),
            separated_indexes: session.list_separated_indexes(MAX_SEPARATED_COUNT).collect(),
            used_indexes: Vec::new(),
        }
    }

    pub(crate) fn rewrite_request(&mut self, request: &Request) -> Sides<Request> {
        let path_length = request.path().len();
        let target_edits = self.find_edits(request.target.as_bytes(), "", path_length);
        let header_edits = self.find_header_edits(&request.headers);
        let body = EditableBody::new(&request.headers, &request.body);
        let body_edits = self.find_edits(body.as_bytes(), "", 0);
        let build = |side| {
            let mut request = request.clone();
            if let Some(target) = self.apply(request.target.as_bytes(), &target_edits, side) {
                request.target = String::from_utf8_lossy(&target).into_owned();
            }
            self.apply_to_headers(&mut request.headers, &header_edits, side);
            if let Some(edited) = self.apply(body.as_bytes(), &body_edits, side) {
                request.body = body.encode(edited);
            }
            request
        };
        Sides { candidate: build(Side::Candidate), control: build(Side::Control) }
    }

    pub(crate) fn rewrite_response(&mut self, response: &mut Response, side: Side) {
        let header_edits = self.find_header_edits(&response.headers);
        self.apply_to_headers(&mut response.headers, &header_edits, side);
        let body = EditableBody::new(&response.headers, &response.body);
        let body_edits = self.find_edits(body.as_bytes(), "", 0);
        if let Some(edited) = self.apply(body.as_bytes(), &body_edits, side) {
            response.body = body.encode(edited);
        }
    }

    /// Returns the index and edits of each header that has any.
    fn find_header_edits(&mut self, headers: &Headers) -> Vec<(usize, Vec<Edit>)> {
        let fields = headers.iter().enumerate().filter(|(_, (name, _))| !is_skipped_header(name));
        let edits = fields.map(|(index, (name, value))| (index, self.find_edits(value, name, 0)));
        edits.filter(|(_, edits)| !edits.is_empty()).collect()
    }

    fn apply_to_headers(&self, headers: &mut Headers, edits: &[(usize, Vec<Edit>)], side: Side) {
        if edits.is_empty() {
            return;
        }
        let mut rewritten = Headers::with_capacity(headers.as_bytes().len() + 32);
        for (index, (name, value)) in headers.iter().enumerate() {
            let edits = edits.iter().find(|entry| entry.0 == index);
            let new_value = edits.and_then(|entry| self.apply(value, &entry.1, side));
            rewritten.push(name, new_value.as_deref().unwrap_or(value));
        }
        *headers = rewritten;
    }

    /// Returns `text` with `edits` applied, or `None` if there are none.
    fn apply(&self, text: &[u8], edits: &[Edit], side: Side) -> Option<Vec<u8>> {
        edits.first()?;
        let mut output = Vec::with_capacity(text.len() + 16 * edits.len());
        let mut copied_length = 0;
        for edit in edits {
            let value = self.session.mappings()[edit.mapping_index].get_shadow_value(side);
            if edit.range.start < copied_length || value.is_empty() {
                continue;
            }
            output.extend(&text[copied_length..edit.range.start]);
            match edit.is_percent_encoded {
                true => output.extend(percent_encode(value).as_bytes()),
                false => output.extend(value.as_bytes()),
            }
            copied_length = edit.range.end;
        }
        output.extend(&text[copied_length..]);
        Some(output)
    }

    /// Finds the identifiers in `text`. `name` names a value at its start. Every integer in the
    /// first `path_length` bytes is an identifier.
    fn find_edits(&mut self, text: &[u8], name: &str, path_length: usize) -> Vec<Edit> {
        let mut edits = self.find_separated_identifiers(text);
        for (range, site) in list_sites(text, name, path_length) {
            let term = &text[range.clone()];
            if let Some(mapping_index) = self.find_mapping(term, site) {
                edits.push(Edit { range, mapping_index, is_percent_encoded: false });
            } else if memchr::memchr2(b'-', b'_', term).is_some_and(|index| index > 0) {
                self.find_word_edits(term, range.start, &mut edits);
            }
        }
        edits.sort_by_key(|edit| (edit.range.start, std::cmp::Reverse(edit.range.end)));
        self.used_indexes.extend(edits.iter().map(|edit| edit.mapping_index));
        edits
    }

    /// Finds the identifiers among the words of a compound `term`, such as `order-1001`.
    fn find_word_edits(&self, term: &[u8], term_start: usize, edits: &mut Vec<Edit>) {
        let (mut start, mut name) = (0, &b""[..]);
        for word in term.split(|byte| matches!(byte, b'-' | b'_')) {
            let site = Site { name, parent: b"", is_in_path: false };
            for value in term.get(start..start + UUID_LENGTH).into_iter().chain([word]) {
                if let Some(mapping_index) = self.find_mapping(value, site) {
                    let range = term_start + start..term_start + start + value.len();
                    edits.push(Edit { range, mapping_index, is_percent_encoded: false });
                }
            }
            (start, name) = (start + word.len() + 1, word);
        }
    }

    fn find_separated_identifiers(&self, text: &[u8]) -> Vec<Edit> {
        let mut edits = Vec::new();
        for &mapping_index in &self.separated_indexes {
            let value = self.session.mappings()[mapping_index].production();
            let encoded = text.contains(&b'%').then(|| percent_encode(value));
            let spellings = [(Some(value), false), (encoded.as_deref(), true)];
            for (spelling, is_percent_encoded) in spellings {
                let Some(spelling) = spelling else { continue };
                edits.extend(memchr::memmem::find_iter(text, spelling).map(|start| Edit {
                    range: start..start + spelling.len(),
                    mapping_index,
                    is_percent_encoded,
                }));
            }
        }
        edits
    }

    fn find_mapping(&self, term: &[u8], site: Site) -> Option<usize> {
        // The alias statistics also count the integers that are not mapped.
        let may_be_counted = || {
            term.iter().all(u8::is_ascii_digit)
                && (site.is_in_path || is_identifier_name(site.name))
        };
        let has_known_length = self.length_mask & 1 << (term.len() % 64) != 0;
        if !has_known_length && !may_be_counted() {
            return None;
        }
        let term = std::str::from_utf8(term).ok()?;
        let find_mappings = || self.session.find_by_production(term);
        if !is_digits(term) || (find_mappings().next().is_none() && !may_be_counted()) {
            return find_mappings().next().map(|(index, _)| index);
        }
        let (name, namespace) = site.parse_name()?;
        let named = find_mappings().find(|(_, mapping)| match mapping.namespace {
            Some(mapping_namespace) => mapping_namespace == namespace,
            None => !name.is_quantity(),
        });
        if named.is_some() || !(site.is_in_path || name.is_identifier()) {
            return named.map(|(index, _)| index);
        }
        let alias = get_alias(name, namespace);
        let find_mappings = || find_mappings().filter(|(_, known)| !known.is_coincident(alias));
        if term.len() >= DISTINCTIVE_DIGIT_COUNT {
            return find_mappings().next().map(|(index, _)| index);
        }
        let aliases = self.aliases?;
        let mut best_index = None;
        for &other in self.namespaces.iter().filter(|&&other| other != namespace) {
            let hit = find_mappings().find(|(_, mapping)| mapping.namespace == Some(other));
            let lead = aliases.observe(alias, other, hit.is_some());
            if let Some((index, mapping)) = hit
                && lead > if mapping.is_namespace_inferred { 0 } else { 2 }
            {
                best_index = best_index.or(Some(index));
            }
        }
        best_index
    }
}

/// The context of a term.
#[derive(Clone, Copy)]
struct Site<'a> {
    /// The word before it.
    name: &'a [u8],
    /// The word before that one.
    parent: &'a [u8],
    is_in_path: bool,
}

impl<'a> Site<'a> {
    /// Returns the name of the term, and the namespace that it names.
    fn parse_name(self) -> Option<(FieldName<'a>, Namespace)> {
        let name = FieldName::from_word(std::str::from_utf8(self.name).ok()?);
        let word = if name.is_bare_identifier() { self.parent } else { self.name };
        Some((name, Namespace::from_name(std::str::from_utf8(word).ok()?)))
    }
}

fn is_identifier_name(word: &[u8]) -> bool {
    std::str::from_utf8(word).is_ok_and(|word| FieldName::from_word(word).is_identifier())
}

/// The word before a bare `id` may be any value, so all bare ones count as one name.
fn get_alias(name: FieldName, namespace: Namespace) -> Namespace {
    if name.is_bare_identifier() { Namespace::default() } else { namespace }
}

/// Iterates over the terms of `text` with their contexts. `name` names a value at its start.
fn list_sites<'a>(
    text: &'a [u8],
    name: &'a str,
    path_length: usize,
) -> impl Iterator<Item = (Range<usize>, Site<'a>)> {
    let (mut name, mut parent) = (name.as_bytes(), &b""[..]);
    split_terms(text).map(move |range| {
        // A link in a body has a path too.
        let follows_segment = matches!(text[..range.start], [.., b'a'..=b'z', b'/']);
        let site = Site { name, parent, is_in_path: range.start < path_length || follows_segment };
        if text[range.start].is_ascii_alphabetic() {
            (name, parent) = (&text[range.clone()], name);
        }
        (range, site)
    })
}

/// Records the names under which `request` has one of the `serials` that it generated. The value
/// preceded the serial, so it identifies another entity, however often the session repeats it.
pub(crate) fn mark_coincidences(session: &mut SessionState, request: &Request, serials: &[u64]) {
    if serials.is_empty() {
        return;
    }
    let headers = request.headers.iter().filter(|(name, _)| !is_skipped_header(name));
    let texts = [(request.target.as_bytes(), "", request.path().len()), (&request.body, "", 0)];
    for (text, name, path_length) in headers.map(|(name, text)| (text, name, 0)).chain(texts) {
        for (range, site) in list_sites(text, name, path_length) {
            if text[range.start].is_ascii_digit()
                && let Ok(term) = std::str::from_utf8(&text[range])
                && term.parse().is_ok_and(|value| serials.contains(&value))
                && let Some((name, namespace)) = site.parse_name()
                && (site.is_in_path || name.is_identifier())
            {
                session.mark_coincident(term, get_alias(name, namespace));
            }
        }
    }
}

/// Iterates over the terms of `text`. Percent and backslash escapes are separators.
fn split_terms(text: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut index = 0;
    let is_at = |index: usize, test: fn(&u8) -> bool| text.get(index).is_some_and(test);
    std::iter::from_fn(move || {
        while !is_term_byte(*text.get(index)?) {
            index += match text[index] {
                b'%' if (1..=2).all(|offset| is_at(index + offset, u8::is_ascii_hexdigit)) => 3,
                b'\\' if text.get(index + 1) == Some(&b'u') => 6,
                b'\\' => 2,
                _ => 1,
            };
        }
        let start = index;
        while text.get(index).is_some_and(|&byte| {
            is_term_byte(byte)
                || (byte == b'.'
                    && is_at(index - 1, u8::is_ascii_digit)
                    && is_at(index + 1, u8::is_ascii_digit))
        }) {
            index += 1;
        }
        Some(start..index)
    })
}

/// Makes a recorded `response` echo the identifiers of the `shadow` call where it echoes those of
/// the `recorded` call. It needs no session, so it covers identifiers that the request in progress
/// generated. `Content-Length` is not updated.
pub fn echo_generated_values(recorded: &Request, shadow: &Request, response: &mut Response) {
    let mut session = SessionState::default();
    list_changed_terms(recorded, shadow, |name, term| {
        let generated = Generated::classify(name, term.reference, term.actual);
        if generated.is_some_and(Generated::is_identifier) {
            session.learn(NewMapping {
                production: term.reference,
                control: term.actual,
                candidate: term.actual,
                namespace: (generated == Some(Generated::Serial))
                    .then(|| name.get_namespace().unwrap_or_default()),
                is_namespace_inferred: false,
            });
        }
    });
    if session.mapping_count() > 0 {
        Rewriter::new(&session, None).rewrite_response(response, Side::Candidate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_identifier_in_a_binary_body_is_replaced_with_its_length() {
        let mut session = SessionState::default();
        session.learn(NewMapping::without_namespace("ord_a1", "", "ord_b22"));
        let headers = Headers::from_iter([("content-type", "application/msgpack")]);
        let mut response =
            Response { headers, body: b"\x91\xa6ord_a1"[..].into(), ..Response::default() };
        Rewriter::new(&session, None).rewrite_response(&mut response, Side::Candidate);
        assert_eq!(response.body, b"\x91\xa7ord_b22"[..]);
    }
}

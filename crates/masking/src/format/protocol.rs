//! The headers that only the `http` preset keeps. A client can put anything in them, so they keep
//! their protocol's vocabulary, and other words are tokenized.

use std::ops::Range;

use crate::detect::find_sensitive_spans;
use crate::error::Result;
use crate::format::percent::has_escapes;
use crate::names::{has_proper_name, is_plain_name};
use crate::policy::Version;
use crate::sensitivity::is_listed;
use crate::token::{SpanKind, is_hex_word, is_uuid};
use crate::vocabulary::{NEUTRAL, PROTOCOL, split_name_words};
use crate::walker::Walker;

const MEDIA_TYPES: &[&str] =
    &["application", "audio", "font", "image", "message", "model", "multipart", "text", "video"];
/// The headers whose usual values are times, numbers or identifiers, and so have no token.
const VERBATIM_HEADERS: &[&str] = &[
    "access-control-max-age",
    "age",
    "cache-control",
    "content-range",
    "date",
    "expires",
    "if-modified-since",
    "if-unmodified-since",
    "last-modified",
    "range",
    "retry-after",
    "strict-transport-security",
    "traceparent",
    "x-envoy-expected-rq-timeout-ms",
    "x-request-id",
];

/// What a header's value may have besides the vocabulary.
#[derive(Clone, Copy, PartialEq)]
pub enum Grammar {
    Words,
    /// Language tags, such as `fil-PH`.
    Languages,
    /// Product names, such as `Shop/1.2.0.4`.
    Products,
    /// Media types, such as `application/vnd.shop+json`.
    MediaTypes,
    /// The hexadecimal identifiers of a trace.
    TraceContext,
}

/// Whether the `http` preset leaves a usual value of the header `name` as it is.
pub fn is_verbatim_header(name: &str) -> bool {
    VERBATIM_HEADERS.contains(&name)
}

impl Walker<'_> {
    /// Masks the `value` of the header `name`.
    pub(crate) fn mask_protocol_header(
        &mut self,
        name: &str,
        value: &str,
        output: &mut String,
    ) -> Result<bool> {
        let is_header_name =
            |item: &str| is_plain_name(item.trim()) && !item.contains(char::is_uppercase);
        let grammar = match name {
            "origin" | "access-control-allow-origin" | "x-forwarded-host" => {
                return self.write_origins(value, output).map(|()| true);
            }
            "x-request-id" if is_request_id(value) => {
                let is_kept = self.tokenizer.version < Version::V5 || !has_proper_name(value);
                return self.mask_text(value, is_kept, output);
            }
            "access-control-request-headers" if value.split(',').all(is_header_name) => {
                return self.mask_text(value, true, output);
            }
            "accept" | "accept-patch" => Grammar::MediaTypes,
            "accept-language" | "content-language" => Grammar::Languages,
            "user-agent" | "server" | "x-powered-by" => Grammar::Products,
            "traceparent" => Grammar::TraceContext,
            _ => Grammar::Words,
        };
        self.mask_protocol_text(grammar, value, output)
    }

    pub(crate) fn mask_protocol_text(
        &mut self,
        grammar: Grammar,
        text: &str,
        output: &mut String,
    ) -> Result<bool> {
        if self
            .caches
            .as_ref()
            .is_some_and(|all| all.clean_headers[grammar as usize].contains(text))
        {
            return Ok(false);
        }
        if has_escapes(text, true)
            || text.contains("&#")
            || text.contains("\\u")
            || self.is_misdecoded(text)
        {
            return self.mask_text(text, false, output);
        }
        let version = self.tokenizer.version;
        let mut sensitive_spans = find_sensitive_spans(text, version).peekable();
        let spans = self.tokenizer.split_spans(text).filter(|span| {
            sensitive_spans.next_if_eq(span).is_some() || !grammar.allows_span(text, span, version)
        });
        let is_replaced = self.mask_spans(text, spans, output)?;
        if let (Some(caches), false) = (&mut self.caches, is_replaced) {
            caches.clean_headers[grammar as usize].insert(text);
        }
        Ok(is_replaced)
    }

    /// Appends a list of `[SCHEME://]HOST[:PORT]`.
    fn write_origins(&mut self, text: &str, output: &mut String) -> Result<()> {
        for item in text.split_inclusive([',', ' ']) {
            let (scheme, rest) = item.split_at(item.find("://").map_or(0, |index| index + 3));
            let is_member = |symbol: char| symbol.is_alphanumeric() || ".-_:[]@".contains(symbol);
            let length = rest.find(|symbol| !is_member(symbol)).unwrap_or(rest.len());
            // A bare word, such as `null`, is more likely a value than a host.
            let is_host = !scheme.is_empty() || rest[..length].contains(['.', ':']);
            let (host, rest) = rest.split_at(if is_host { length } else { 0 });
            self.write_protocol_words(scheme, output)?;
            self.write_authority(host, output)?;
            self.write_protocol_words(rest, output)?;
        }
        Ok(())
    }

    pub(crate) fn write_protocol_words(&mut self, text: &str, output: &mut String) -> Result<()> {
        if !self.mask_protocol_text(Grammar::Words, text, output)? {
            output.push_str(text);
        }
        Ok(())
    }
}

/// Whether `value` is like a generated ID or a test's label. Reports are joined with logs by it.
fn is_request_id(value: &str) -> bool {
    let is_member = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:/+=|#".contains(&byte);
    is_uuid(value)
        || (value.bytes().all(is_member) && value.contains(|it: char| it.is_ascii_digit()))
}

/// Whether the digits of `word` can identify a device or an account, unlike those of `Win64`.
fn is_identifier(word: &str) -> bool {
    const MAX_MIXED_LENGTH: usize = 7;
    const MAX_DIGIT_COUNT: usize = 6;
    let numbers = word.split(|symbol: char| !symbol.is_ascii_digit()).filter(|it| !it.is_empty());
    numbers.clone().map(str::len).sum::<usize>() > MAX_DIGIT_COUNT
        || (word.len() > MAX_MIXED_LENGTH && numbers.count() > 1)
}

/// Whether the integer `word` is a date of this century, as in `Gecko/20100101`.
fn is_build_date(word: &str) -> bool {
    word.len() == 8 && word.starts_with("20") && &word[4..6] <= "12" && &word[6..] <= "31"
}

/// Whether the integer `word` is the build number of the first product, which is the client itself.
fn is_app_build(before: &str, word: &str) -> bool {
    const MAX_BUILD_LENGTH: usize = 12;
    word.len() <= MAX_BUILD_LENGTH
        && before.bytes().rev().skip(1).all(|byte| !b" /(;".contains(&byte))
}

/// Whether `before` ends with a coordinate and a slash, as in `37.77493/122.41942`.
fn follows_coordinate(before: &str) -> bool {
    let mut numbers =
        before.trim_end_matches('/').rsplit(|it: char| !it.is_ascii_digit() && it != '.');
    numbers.next().is_some_and(is_coordinate)
}

/// Whether the last word of `before` names an address or a coordinate, and so no product.
fn follows_location_label(before: &str) -> bool {
    const LABELS: &str =
        "addr address geo gps host ip lat latitude lng location lon long longitude";
    let name = before.trim_end_matches('/').rsplit(|it: char| !it.is_ascii_alphanumeric()).next();
    let name = name.unwrap_or_default().trim_end_matches("v4");
    split_name_words(name).last().is_some_and(|word| is_listed(LABELS, word))
}

/// Whether the byte of `text` at `index` starts a group of a MAC address with hyphens or dots.
fn is_in_mac_address(text: &str, index: usize, version: Version) -> bool {
    let has_shape = |shape: &[u8], stride: usize| {
        let offsets = (0..shape.len()).step_by(stride);
        offsets.filter_map(|offset| index.checked_sub(offset)).any(|start| {
            text.as_bytes().get(start..start + shape.len()).is_some_and(|bytes| {
                bytes.iter().zip(shape).all(|(byte, expected)| match expected {
                    b'0' => byte.is_ascii_hexdigit(),
                    _ => byte == expected,
                })
            })
        })
    };
    has_shape(b"00-00-00-00-00-00", 3)
        || (version >= Version::V5 && has_shape(b"0000.0000.0000", 5))
}

/// Whether the decimal `word` has the range and the precision of a latitude or a longitude.
fn is_coordinate(word: &str) -> bool {
    word.split_once('.')
        .is_some_and(|(degrees, fraction)| degrees.len() <= 3 && fraction.len() >= 4)
}

impl Grammar {
    pub const COUNT: usize = 5;

    fn allows_span(
        self,
        text: &str,
        (range, kind): &(Range<usize>, SpanKind),
        version: Version,
    ) -> bool {
        let word = &text[range.clone()];
        let (before, after) = (&text[..range.start], &text[range.end..]);
        let is_version = self == Self::Products
            && before.ends_with('/')
            && !follows_coordinate(before)
            && (version < Version::V5 || !follows_location_label(before));
        match kind {
            SpanKind::Word if self == Self::TraceContext => is_hex_word(word),
            // Part of a MAC address, which can also read as a time.
            SpanKind::Word | SpanKind::Integer | SpanKind::DateTime
                if self == Self::Products
                    && (word.len() == 2 || *kind == SpanKind::DateTime)
                    && (before.ends_with(':') || after.starts_with(':'))
                    && word != "rv" =>
            {
                false
            }
            SpanKind::IntegerGroups if self == Self::Products && word.contains(':') => false,
            _ if self == Self::Products && is_in_mac_address(text, range.start, version) => false,
            SpanKind::Integer if self == Self::Products => {
                !is_identifier(word)
                    || (is_version && (is_build_date(word) || is_app_build(before, word)))
            }
            SpanKind::Decimal if self == Self::Products => {
                is_version
                    || before.ends_with('.')
                    || after
                        .strip_prefix('.')
                        .is_some_and(|it| it.starts_with(char::is_alphanumeric))
                    || !is_coordinate(word)
            }
            SpanKind::Integer
            | SpanKind::IntegerGroups
            | SpanKind::Decimal
            | SpanKind::DateTime
            | SpanKind::LocalDate => true,
            SpanKind::Ipv4 => is_version,
            SpanKind::Word if word.is_ascii() => {
                let max_length = if self == Self::Languages { 3 } else { 2 };
                let is_known = |letters: &str| {
                    letters.len() <= max_length
                        || PROTOCOL.contains(letters)
                        || NEUTRAL.contains(letters)
                };
                (!is_identifier(word)
                    && word.split(|symbol: char| symbol.is_ascii_digit()).all(is_known))
                    || self.is_in_name(text, range)
            }
            _ => false,
        }
    }

    /// Whether the word at `range` is in the name of a product or of a media type.
    fn is_in_name(self, text: &str, range: &Range<usize>) -> bool {
        const MAX_NAME_LENGTH: usize = 128;
        let count_name_bytes = |bytes: &mut dyn Iterator<Item = u8>| {
            let is_member = |byte: &u8| byte.is_ascii_alphanumeric() || b".+-_".contains(byte);
            bytes.take(MAX_NAME_LENGTH).take_while(is_member).count()
        };
        let (before, after) = (&text[..range.start], &text[range.end..]);
        match self {
            Self::Products => {
                let rest = &after.as_bytes()[count_name_bytes(&mut after.bytes())..];
                matches!(rest, [b'/', b'0'..=b'9', ..] | [b'/', b'v', b'0'..=b'9', ..])
            }
            Self::MediaTypes => {
                let start = before.len() - count_name_bytes(&mut before.bytes().rev());
                let main_type = before[..start].strip_suffix('/').unwrap_or_default();
                MEDIA_TYPES.iter().any(|name| {
                    main_type.ends_with(name)
                        || (*name == &text[range.clone()] && after.starts_with('/'))
                })
            }
            Self::Words | Self::Languages | Self::TraceContext => false,
        }
    }
}

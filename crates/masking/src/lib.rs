//! Masks captures and database values: the same key and policy give the same tokens everywhere.
#![allow(unused_variables)]

mod key;

use std::ops::Range;
use std::path::Path;

use shadowtee_capture::{
    DropReason, Exchange, Fingerprint, RawCapture, Record, Request, SessionHash, SessionId,
    Timestamp,
};
use shadowtee_config::ConfigError;

pub use key::{Key, KeyError};

/// What `redact` writes in place of text.
pub const REDACTED_TEXT: &str = "Redacted-0000";

/// Returns the constant that `redact` writes in place of `value`.
pub fn redact_text(value: &str) -> &'static str {
    todo!()
}

/// What happens to a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Action {
    /// Unchanged, except for what the detectors find.
    Keep,
    /// Replaced by a token.
    Tokenize,
    /// Replaced by a constant.
    Redact,
}

/// Which way a request travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    /// From a user to the service.
    Inbound,
    /// From the service to a dependency.
    Outbound,
}

/// A compiled policy. Cloning is cheap. The default has the `http` preset and no route.
#[derive(Clone, Debug, Default)]
pub struct Policy {}

impl Policy {
    /// Compiles the text of a policy file.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        todo!()
    }
    /// Reads and compiles the policy file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        todo!()
    }
    /// The text that the policy was compiled from.
    pub fn text(&self) -> &str {
        todo!()
    }
    /// Returns the template that `Capture::route` has for `request`: the declared one, or `/{}/{}`.
    pub fn get_route_template(&self, direction: Direction, request: &Request) -> String {
        todo!()
    }
    /// Whether a route matches `request`.
    pub fn is_declared(&self, direction: Direction, request: &Request) -> bool {
        todo!()
    }
}

/// A record that has passed the masker. Only this crate can construct one.
#[derive(Clone, Debug)]
pub struct MaskedCapture {}

impl MaskedCapture {
    /// The encoded record.
    pub fn record(&self) -> &Record {
        todo!()
    }
    /// Unwraps the encoded record.
    pub fn into_record(self) -> Record {
        todo!()
    }
    /// The fingerprint of the masker that built the record.
    pub fn fingerprint(&self) -> Fingerprint {
        todo!()
    }
    /// Whether the policy declares the route. False only for an outbound call.
    pub fn is_route_declared(&self) -> bool {
        todo!()
    }
}

/// Why a capture cannot be masked. It contains no value from the capture.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{reason}: {detail}")]
pub struct MaskError {
    /// `Undecodable`, `MaskingLimit` or `UndeclaredRoute`.
    pub reason: DropReason,
    /// `METHOD template`. Empty for a body or column that is masked alone.
    pub route: String,
    /// What failed.
    pub detail: String,
}

/// A field that no rule selects.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct UnclassifiedField {
    /// `METHOD template`.
    pub route: String,
    /// A selector for the field, with `*` in place of each key that looks like data.
    pub selector: String,
    /// How many values the field had.
    pub value_count: u64,
}

/// Masks with one key and policy. Use one per thread; cloning is cheap.
#[derive(Clone)]
pub struct Masker {}

impl Masker {
    /// Derives the ciphers from `key`.
    pub fn new(key: &Key, policy: &Policy) -> Self {
        todo!()
    }
    /// The policy.
    pub fn policy(&self) -> &Policy {
        todo!()
    }
    /// A digest of the key, the policy's rules and the algorithm's version.
    pub fn fingerprint(&self) -> Fingerprint {
        todo!()
    }
    /// Derives the stored identifier of a session.
    pub fn derive_session_id(&self, session: SessionHash) -> SessionId {
        todo!()
    }
    /// Masks and encodes `capture`. `timestamp` is its `responded_at` in cluster time. An inbound
    /// request on an undeclared route is an error.
    pub fn mask_capture(
        &mut self,
        capture: &RawCapture,
        timestamp: Timestamp,
    ) -> Result<MaskedCapture, MaskError> {
        todo!()
    }
    /// Masks `exchange` as `mask_capture` would, on a declared route or not.
    pub fn mask_exchange(
        &mut self,
        direction: Direction,
        exchange: &Exchange,
    ) -> Result<Exchange, MaskError> {
        todo!()
    }
    /// The unclassified fields seen so far, at most 1,024. Counts are cumulative.
    pub fn get_unclassified_fields(&self) -> Vec<UnclassifiedField> {
        todo!()
    }
    /// Returns the token of one word or of a whole value, as the action `tokenize` does.
    pub fn tokenize_text(&self, text: &str) -> String {
        todo!()
    }
    /// Tokenizes only what the detectors find, as the action `keep` does. Use it on the
    /// candidate's output and logs.
    pub fn scrub_text(&self, text: &str) -> String {
        todo!()
    }
    /// Returns the masker of one column. For a partition, pass the name of its root table.
    pub fn create_column_masker(
        &self,
        schema: &str,
        table: &str,
        column: &str,
        column_type: ColumnType,
    ) -> ColumnMasker {
        todo!()
    }
}

/// Returns the byte ranges of the units that are tokenized independently: words, and whole cards,
/// phones, emails, UUIDs, dates and decimals. The text between them is never changed.
pub fn split_words(text: &str) -> impl Iterator<Item = Range<usize>> {
    std::iter::empty()
}

/// The class of a PostgreSQL type. A domain has the class of its base type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ColumnType {
    /// `text`, `varchar(n)`, `char(n)`, `citext`, `name`.
    Text {
        /// The `n` of `varchar(n)` or `char(n)`.
        max_length: Option<usize>,
    },
    /// `int2`, `int4`, `int8`, `oid`.
    Integer,
    /// `numeric`, `float4`, `float8`, `money` (with `lc_monetary=C`).
    Numeric,
    /// `uuid`.
    Uuid,
    /// `date`, `time`, `timetz`, `timestamp`, `timestamptz`, with `DateStyle=ISO`.
    DateTime,
    /// `bool`.
    Boolean,
    /// `json`, `jsonb`.
    Json,
    /// `xml`.
    Xml,
    /// `bytea`, in hex format.
    Bytea,
    /// `inet`, `cidr`.
    Inet,
    /// An enum with these labels.
    Enum(Vec<String>),
    /// An array of any number of dimensions.
    Array(Box<ColumnType>),
    /// A range or multirange of this element type.
    Range(Box<ColumnType>),
    /// A composite type with these attributes.
    Composite(Vec<(String, ColumnType)>),
    /// Any other type, by its `pg_type.typname`, such as `interval`, `hstore` or `tsvector`.
    Other(String),
}

/// Masks the values of one column, in PostgreSQL's text format without `COPY` escapes.
#[derive(Clone)]
pub struct ColumnMasker {}

impl ColumnMasker {
    /// The action on the column itself.
    pub fn action(&self) -> Action {
        todo!()
    }
    /// Whether a rule selects the column or a field in it.
    pub fn is_classified(&self) -> bool {
        todo!()
    }
    /// Whether every value passes unchanged, so that the caller may skip `mask_value`.
    pub fn is_identity(&self) -> bool {
        todo!()
    }
    /// Appends the masked form of the non-null `value` to `output`.
    pub fn mask_value(&mut self, value: &str, output: &mut String) -> Result<(), MaskError> {
        todo!()
    }
}

/// Finds JWTs in text.
pub mod jwt {
    /// Returns the byte ranges of the JWTs in `text`. A masked JWT keeps `alg`, `typ`, `kid`,
    /// `exp`, `iat` and `nbf`, and every character of its signature is `A`.
    pub fn find_jwts(text: &str) -> impl Iterator<Item = std::ops::Range<usize>> {
        std::iter::empty()
    }
}

//! Masks database values, in PostgreSQL's text format.

use std::net::IpAddr;
use std::sync::Arc;

use crate::error::Result;
use crate::fields::KEY_SEPARATOR;
use crate::flags::clear_booleans;
use crate::format::hstore::has_field_rule;
use crate::policy::{ANY_TABLE, Automaton, Cursor, Segment, Step, Version};
use crate::token::WordCache;
use crate::walker::{Walker, get_constant};
use crate::{Action, MaskError, Masker, Policy, REDACTED_TEXT};

/// Each column has its own cache, of at most 64 KiB.
const MAX_CACHED_WORD_COUNT: usize = 4096;

/// The class of a PostgreSQL type. A domain has the class of its base type. The caller splits
/// arrays, ranges and composites into their elements.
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
    /// Any other type, by its `pg_type.typname`, such as `interval`, `hstore` or `tsvector`.
    Other(String),
}

/// Masks the values of one column, in PostgreSQL's text format without `COPY` escapes.
#[derive(Clone)]
pub struct ColumnMasker {
    pub(crate) masker: Masker,
    /// The key of the table's section in the policy.
    table: String,
    column: String,
    /// The rules of every table and of this one, and the step from their start to the column.
    automata: [Arc<Automaton>; 2],
    step: Step,
    /// The walker's path at the column. It is kept so that a value needs no allocation.
    path: String,
    column_type: ColumnType,
    action: Action,
    is_classified: bool,
}

/// Returns the name of a table in the policy: `schema.table`, or `table` in the schema `public`.
pub fn format_table_name(schema: &str, table: &str) -> String {
    if schema == "public" { table.into() } else { format!("{schema}.{table}") }
}

/// Returns the name that policies and reports have for `schema` of `[database.postgresql.NAME]`.
pub fn qualify_schema(name: &str, schema: &str) -> String {
    format!("{name}:{schema}")
}

impl Policy {
    /// Returns the rules of every table, and those of `table`.
    pub(crate) fn get_table_automata(&self, table: &str) -> [&Arc<Automaton>; 2] {
        [ANY_TABLE, table].map(|name| {
            self.0.tables.get(name).map_or(&self.0.undeclared, |rules| &rules.automaton)
        })
    }
}

impl ColumnMasker {
    pub(crate) fn new(
        mut masker: Masker,
        schema: &str,
        table: &str,
        column: &str,
        column_type: ColumnType,
    ) -> Self {
        masker.caches.words = WordCache::with_max_word_count(MAX_CACHED_WORD_COUNT);
        let table = format_table_name(schema, table);
        let policy = masker.policy();
        let automata = policy.get_table_automata(&table).map(Arc::clone);
        let root = Cursor::new(&automata[0], &automata[1]);
        let step = root.compute_step(column).with_stored_name(column);
        let cursor = root.apply_step(step);
        let decision = cursor.get_decision();
        let action = match decision {
            _ if column_type != ColumnType::Boolean => cursor.get_action(),
            _ if cursor.clears_booleans() => Action::Redact,
            None => Action::Tokenize,
            _ => cursor.get_action(),
        };
        let is_classified = decision.is_some()
            || [ANY_TABLE, &table]
                .iter()
                .filter_map(|name| policy.0.tables.get(*name))
                .flat_map(|set| &set.rules)
                .any(|rule| matches!(&rule.patterns[0][0], Segment::Key(key) if key == column));
        let path = format!("{KEY_SEPARATOR}{column}");
        Self {
            masker,
            table,
            column: column.into(),
            automata,
            step,
            path,
            column_type,
            action,
            is_classified,
        }
    }

    /// The action on the column itself.
    pub fn action(&self) -> Action {
        self.action
    }

    /// Whether a rule selects the column or a field in it.
    pub fn is_classified(&self) -> bool {
        self.is_classified
    }

    /// Whether the column is a boolean whose values all become false.
    pub fn clears_booleans(&self) -> bool {
        self.column_type == ColumnType::Boolean && self.action == Action::Redact
    }

    /// Whether the column is an `interval` whose values become tokens.
    pub fn tokenizes_intervals(&self) -> bool {
        matches!(&self.column_type, ColumnType::Other(name) if name == "interval")
            && self.action == Action::Tokenize
            && self.masker.tokenizer.version >= Version::V5
    }

    /// Whether every value passes unchanged, so that the caller may skip `mask_value`.
    pub fn is_identity(&self) -> bool {
        use ColumnType::*;
        matches!(
            (self.action, &self.column_type),
            (Action::Keep, Uuid | DateTime | Boolean | Inet | Enum(_))
                | (Action::Tokenize, Boolean)
        )
    }

    /// Appends the masked form of the non-null `value` to `output`.
    pub fn mask_value(
        &mut self,
        value: &str,
        output: &mut String,
    ) -> std::result::Result<(), MaskError> {
        let policy = &self.masker.policy;
        let log = self.masker.log.samples.is_some().then_some(&mut self.masker.log);
        let mut walker =
            Walker::new(&self.masker.tokenizer, policy, log).with_caches(&mut self.masker.caches);
        // A value can be far larger than any body, and a snapshot cannot drop it.
        walker.max_nested_bytes += 4 * value.len();
        walker.path = std::mem::take(&mut self.path);
        let cursor = Cursor::new(&self.automata[0], &self.automata[1]).apply_step(self.step);
        let column = Column { column_type: &self.column_type, action: self.action, cursor };
        let result = walker.descend(|walker| column.write_value(walker, value, output));
        self.path = walker.path;
        result.map_err(|error| MaskError {
            detail: format!("column {}.{}: {}", self.table, self.column, error.detail),
            ..*error
        })
    }
}

struct Column<'a> {
    column_type: &'a ColumnType,
    action: Action,
    cursor: Cursor<'a>,
}

impl<'a> Column<'a> {
    fn write_value(&self, walker: &mut Walker<'a>, value: &str, output: &mut String) -> Result<()> {
        use ColumnType::*;
        let (cursor, start) = (self.cursor, output.len());
        match (self.column_type, self.action) {
            (Text { max_length }, _) => {
                walker.write_stored_value(cursor, value, output);
                // Only a constant, an address or a JWT can be longer than its value.
                if let Some(limit) = max_length.filter(|&limit| output.len() - start > limit)
                    && let Some((index, _)) = output[start..].char_indices().nth(limit)
                {
                    output.truncate(start + index);
                }
            }
            (_, Action::Redact) if get_constant(cursor).is_some() => {
                output.extend(get_constant(cursor))
            }
            (Json | Xml, _) => self.write_document(walker, value, output),
            (Numeric, Action::Tokenize) if value.contains('$') => {
                walker.tokenizer.write_number(&value.replace(',', ""), output);
            }
            (Integer | Numeric, _) => {
                if !walker.mask_number(cursor, value, output) {
                    output.push_str(value);
                }
            }
            (_, Action::Redact) => output.push_str(self.get_redacted_value(value)),
            (Bytea, _) => self.write_bytes(walker, value, output)?,
            (Boolean, _) | (Uuid | DateTime | Inet | Enum(_), Action::Keep) => {
                output.push_str(value)
            }
            (Other(_), Action::Generalize) => self.write_generalized(value, output)?,
            (Other(name), action)
                if name == "hstore"
                    && walker.tokenizer.version >= Version::V7
                    && (action != Action::Keep
                        || has_field_rule(cursor, value, walker.tokenizer.version)) =>
            {
                walker.write_hstore(self.cursor, value, output)?
            }
            (Other(_), Action::Keep) => write_stored_text(walker, value, true, output),
            (Uuid, _) => walker.write_text(value, false, output)?,
            // The suffix of ` BC` and the word `infinity` are syntax.
            (DateTime, _) => match crate::token::split_spans(value).next() {
                Some((range, kind @ crate::token::SpanKind::DateTime))
                    if !value.ends_with("BC") =>
                {
                    walker.tokenizer.write_span(&value[range.clone()], kind, output);
                    output.push_str(&value[range.end..]);
                }
                _ => output.push_str(value),
            },
            (Inet, _) => write_network(walker, value, output)?,
            (Enum(labels), _) => {
                let index = labels.iter().position(|label| label == value);
                let index = index
                    .ok_or_else(|| MaskError::undecodable("a value is not a label of the enum"))?;
                output.push_str(&labels[walker.tokenizer.permute_index(index, labels.len())]);
            }
            (Other(type_name), _) => self.write_other(walker, type_name, value, output)?,
        }
        Ok(())
    }

    /// Masks a JSON or XML document. One that the decoder refuses, for its depth or its entity declarations,
    /// becomes a document with one tokenized text.
    fn write_document(&self, walker: &mut Walker<'a>, value: &str, output: &mut String) {
        let (start, is_json) = (output.len(), *self.column_type == ColumnType::Json);
        let result = match is_json {
            true => walker.write_json(self.cursor, value, output),
            false => walker.write_xml(self.cursor, value, output),
        };
        if result.is_err() {
            output.truncate(start);
            let mut text = String::new();
            match self.action {
                Action::Redact => text.push_str(REDACTED_TEXT),
                _ => walker.tokenizer.write_words(&clear_booleans(value), &mut text),
            }
            match is_json {
                true => output.push_str(&serde_json::Value::String(text).to_string()),
                false => {
                    output.extend(["<text>", &quick_xml::escape::partial_escape(text), "</text>"])
                }
            }
        }
    }

    fn write_generalized(&self, value: &str, output: &mut String) -> Result<()> {
        let type_name = match self.column_type {
            ColumnType::Other(name) => name.as_str(),
            _ => "",
        };
        let is_binary = type_name.starts_with("geo");
        let is_written = self.cursor.get_grid().is_some_and(|grid| match is_binary {
            true => grid.write_geometry(value, output),
            false => grid.write_coordinates(value, output),
        });
        match is_written {
            true => {}
            // Such a type also has values without a grid, such as `(NaN,NaN)` and curves.
            false if is_binary || type_name == "point" => {
                output.push_str(self.get_redacted_value(value))
            }
            false => {
                let detail = "`generalize` selects it, but a value is not coordinates";
                return Err(MaskError::undecodable(detail));
            }
        }
        Ok(())
    }

    fn get_redacted_value(&self, value: &str) -> &'a str {
        match self.column_type {
            ColumnType::Uuid => "00000000-0000-0000-0000-000000000000",
            ColumnType::DateTime if value.get(2..3) == Some(":") => "00:00:00",
            ColumnType::DateTime => "1970-01-01 00:00:00+00",
            ColumnType::Boolean => "f",
            ColumnType::Bytea => "\\x",
            ColumnType::Inet => "0.0.0.0",
            ColumnType::Enum(labels) => labels.first().map_or("", String::as_str),
            ColumnType::Other(type_name) => match type_name.as_str() {
                "tsvector" | "hstore" | "ltree" | "varbit" => "",
                "interval" => "0",
                "point" => "(0,0)",
                "macaddr" | "macaddr8" => "00:00:00:00:00:00",
                "geometry" | "geography" => "POINT(0 0)",
                _ => REDACTED_TEXT,
            },
            _ => REDACTED_TEXT,
        }
    }

    /// Masks bytes that are UTF-8 text as that text. Other bytes become a hash, unless kept.
    fn write_bytes(&self, walker: &mut Walker<'a>, value: &str, output: &mut String) -> Result<()> {
        let bytes = value.strip_prefix("\\x").and_then(|digits| hex::decode(digits).ok());
        let mut bytes =
            bytes.ok_or_else(|| MaskError::undecodable("bytea is not in hex format"))?;
        if let Some(text) = crate::redis::to_text(&bytes) {
            let mut masked = String::new();
            walker.write_stored_value(self.cursor, text, &mut masked);
            bytes = masked.into();
        } else if self.action != Action::Keep {
            walker.tokenizer.hash_in_place(&mut bytes);
        }
        output.extend(["\\x", &hex::encode(bytes)]);
        Ok(())
    }

    fn write_other(
        &self,
        walker: &mut Walker<'a>,
        type_name: &str,
        value: &str,
        output: &mut String,
    ) -> Result<()> {
        let is_current = walker.tokenizer.version >= Version::V5;
        match type_name {
            "interval" if is_current => {
                let result = walker.tokenizer.write_interval(value, output);
                result.ok_or_else(|| MaskError::undecodable("a value is not an interval"))?
            }
            "interval" => output.push_str(value),
            "hstore" | "ltree" | "macaddr" | "macaddr8" if is_current => {
                write_stored_text(walker, value, false, output)
            }
            "hstore" | "ltree" | "macaddr" | "macaddr8" => {
                walker.tokenizer.write_words(value, output)
            }
            // Quoted lexemes alternate with their positions.
            "tsvector" => {
                for (index, piece) in value.split_inclusive('\'').enumerate() {
                    write_stored_text(walker, piece, index % 2 == 0, output);
                }
            }
            "point" | "line" | "lseg" | "box" | "path" | "polygon" | "circle" | "vector"
            | "cube" => {
                for literal in value.split_inclusive([',', ')']) {
                    walker.tokenizer.write_number(literal, output);
                }
            }
            "bit" | "varbit" => {
                let mut bytes = value.as_bytes().to_vec();
                walker.tokenizer.hash_in_place(&mut bytes);
                output.extend(bytes.iter().map(|byte| char::from(b'0' + byte % 2)));
            }
            _ => {
                return Err(MaskError::undecodable(format!(
                    "the type {type_name} has no tokens; list the column under `keep`, `generalize` or `redact_as`"
                )));
            }
        }
        Ok(())
    }
}

/// Like [`Walker::write_text`], but tokenizes each word of a `text` that exceeds a limit.
fn write_stored_text(walker: &mut Walker, text: &str, is_kept: bool, output: &mut String) {
    let start = output.len();
    if walker.write_text(text, is_kept, output).is_err() {
        output.truncate(start);
        walker.tokenizer.write_words(text, output);
    }
}

/// Tokenizes an address. A network keeps its prefix length, and no host bits.
fn write_network(walker: &mut Walker, value: &str, output: &mut String) -> Result<()> {
    let (address, suffix) = value.split_at(value.find('/').unwrap_or(value.len()));
    let mut token = String::new();
    walker.write_text(address, false, &mut token)?;
    let prefix_length: u32 = suffix.trim_start_matches('/').parse().unwrap_or(128);
    let to_network = |address: IpAddr| match address {
        IpAddr::V4(address) => {
            IpAddr::V4((address.to_bits() & !u32::MAX.unbounded_shr(prefix_length)).into())
        }
        IpAddr::V6(address) => {
            IpAddr::V6((address.to_bits() & !u128::MAX.unbounded_shr(prefix_length)).into())
        }
    };
    if let (Ok(original), Ok(masked)) = (address.parse(), token.parse())
        && to_network(original) == original
        && prefix_length < 128
    {
        token = to_network(masked).to_string();
    }
    output.extend([&token, suffix]);
    Ok(())
}

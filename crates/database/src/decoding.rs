//! Parses the output of PostgreSQL's `test_decoding` plugin.

use std::borrow::Cow;
use std::time::SystemTime;

use shadowtee_capture::RowOperation;

use crate::error::{DatabaseError, Result};

/// One message of the plugin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message<'a> {
    /// The start of a committed transaction.
    Begin {
        /// The transaction ID.
        id: u32,
    },
    /// The end of a committed transaction.
    Commit {
        /// The transaction ID.
        id: u32,
        /// The server's wall clock at the commit.
        time: SystemTime,
    },
    /// An insert, update or delete.
    Row(RowMessage<'a>),
    /// A truncation of these tables, and whether it has restarted their sequences.
    Truncate(Vec<TableName<'a>>, bool),
    /// A call of `pg_logical_emit_message`.
    Marker {
        /// Its prefix.
        prefix: &'a str,
        /// Its content.
        content: &'a str,
    },
}

/// The unquoted name of a table or partition.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableName<'a> {
    /// The schema.
    pub schema: Cow<'a, str>,
    /// The table.
    pub name: Cow<'a, str>,
}

impl TableName<'_> {
    /// Returns a copy that borrows nothing.
    pub fn to_static(&self) -> TableName<'static> {
        TableName { schema: self.schema.to_string().into(), name: self.name.to_string().into() }
    }
}

/// A change of one row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowMessage<'a> {
    /// The table.
    pub table: TableName<'a>,
    /// Never `Truncate`.
    pub operation: RowOperation,
    /// The non-null columns of the replica identity. Absent for an insert, for an update that kept
    /// its key unless the identity is `FULL`, and for a table without an identity.
    pub old_fields: Option<Vec<Field<'a>>>,
    /// Every column. Empty for a delete.
    pub new_fields: Vec<Field<'a>>,
}

/// One column of a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    /// The unquoted name.
    pub name: Cow<'a, str>,
    /// The SQL name of the type, without modifiers.
    pub type_name: &'a str,
    /// The value.
    pub value: Value<'a>,
}

/// The value of a [`Field`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    /// NULL.
    Null,
    /// A large value that an update did not change, and that the WAL does not repeat.
    Unchanged,
    /// The text form. `boolean` is `true` or `false`.
    Text(Cow<'a, str>),
}

/// Parses one message. The error does not quote it, since it can hold unmasked values.
pub fn parse_message(text: &str) -> Result<Message<'_>> {
    let mut parser = Parser(text);
    parser.parse_message().ok_or_else(|| {
        let offset = text.len() - parser.0.len();
        DatabaseError::Replication(format!("malformed test_decoding output at byte {offset}"))
    })
}

/// The remaining input.
struct Parser<'a>(&'a str);

impl<'a> Parser<'a> {
    fn parse_message(&mut self) -> Option<Message<'a>> {
        if self.skip("table ") {
            self.parse_change()
        } else if self.skip("BEGIN ") {
            Some(Message::Begin { id: self.0.parse().ok()? })
        } else if self.skip("COMMIT ") {
            let id = self.take_through(" (at ")?.parse().ok()?;
            let time = humantime::parse_rfc3339_weak(self.take_through("+00)")?).ok()?;
            Some(Message::Commit { id, time })
        } else {
            self.expect("message: transactional: ")?;
            self.take_through(" prefix: ")?;
            let prefix = self.take_through(", sz: ")?;
            self.take_through(" content:")?;
            Some(Message::Marker { prefix, content: self.0 })
        }
    }

    fn parse_change(&mut self) -> Option<Message<'a>> {
        let table = self.parse_table_name()?;
        let (operation, old_fields) = if self.skip(": INSERT:") {
            (RowOperation::Insert, None)
        } else if self.skip(": UPDATE: old-key:") {
            let old_fields = self.parse_fields()?;
            self.expect(" new-tuple:")?;
            (RowOperation::Update, Some(old_fields))
        } else if self.skip(": UPDATE:") {
            (RowOperation::Update, None)
        } else if self.skip(": DELETE: (no-tuple-data)") {
            (RowOperation::Delete, None)
        } else if self.skip(": DELETE:") {
            (RowOperation::Delete, Some(self.parse_fields()?))
        } else {
            let mut tables = vec![table];
            while self.skip(", ") {
                tables.push(self.parse_table_name()?);
            }
            self.expect(": TRUNCATE:")?;
            return Some(Message::Truncate(tables, self.skip(" restart_seqs")));
        };
        let new_fields = self.parse_fields()?;
        let row = RowMessage { table, operation, old_fields, new_fields };
        self.0.is_empty().then_some(Message::Row(row))
    }

    fn parse_table_name(&mut self) -> Option<TableName<'a>> {
        let schema = self.parse_identifier()?;
        self.expect(".")?;
        Some(TableName { schema, name: self.parse_identifier()? })
    }

    fn parse_fields(&mut self) -> Option<Vec<Field<'a>>> {
        let mut fields = Vec::new();
        while !self.0.starts_with(" new-tuple:") && self.skip(" ") {
            let name = self.parse_identifier()?;
            self.expect("[")?;
            let type_name = self.parse_type_name()?;
            fields.push(Field { name, type_name, value: self.parse_value()? });
        }
        Some(fields)
    }

    /// Parses up to the first `]:` outside double quotes.
    fn parse_type_name(&mut self) -> Option<&'a str> {
        let mut is_quoted = false;
        let length = self.0.as_bytes().windows(2).position(|pair| {
            is_quoted ^= pair[0] == b'"';
            !is_quoted && pair == b"]:"
        })?;
        let type_name = self.take(length);
        self.expect("]:").map(|()| type_name)
    }

    fn parse_value(&mut self) -> Option<Value<'a>> {
        if self.skip("'") || self.skip("B'") {
            return self.parse_quoted('\'').map(Value::Text);
        }
        Some(match self.take(self.0.find(' ').unwrap_or(self.0.len())) {
            "" => return None,
            "null" => Value::Null,
            "unchanged-toast-datum" => Value::Unchanged,
            literal => Value::Text(literal.into()),
        })
    }

    fn parse_identifier(&mut self) -> Option<Cow<'a, str>> {
        if self.skip("\"") {
            return self.parse_quoted('"');
        }
        let is_delimiter = |byte: u8| !byte.is_ascii_alphanumeric() && byte != b'_';
        let length = self.0.bytes().position(is_delimiter).filter(|&length| length > 0)?;
        Some(self.take(length).into())
    }

    /// Parses the rest of a string in which `quote` is doubled.
    fn parse_quoted(&mut self, quote: char) -> Option<Cow<'a, str>> {
        let mut text = Cow::Borrowed(self.take(self.0.find(quote)?));
        self.take(1);
        while let Some(rest) = self.0.strip_prefix(quote) {
            text.to_mut().push_str(self.take(1 + rest.find(quote)?));
            self.take(1);
        }
        Some(text)
    }

    fn take(&mut self, length: usize) -> &'a str {
        let (taken, rest) = self.0.split_at(length);
        self.0 = rest;
        taken
    }

    fn take_through(&mut self, delimiter: &str) -> Option<&'a str> {
        let (taken, rest) = self.0.split_once(delimiter)?;
        self.0 = rest;
        Some(taken)
    }

    fn skip(&mut self, prefix: &str) -> bool {
        self.expect(prefix).is_some()
    }

    fn expect(&mut self, prefix: &str) -> Option<()> {
        self.0 = self.0.strip_prefix(prefix)?;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// Text made of the format's own syntax.
    const AWKWARD_TEXT: &str = "(\"|'|\\]:|\\[| |\\.|: UPDATE:| new-tuple:|null|é|\n|a){0,6}";

    fn format_fields(fields: &[(String, Option<String>)]) -> String {
        let format_field = |(name, value): &(String, Option<String>)| {
            let name = name.replace('"', "\"\"");
            let value = value
                .as_ref()
                .map_or("null".into(), |text| format!("'{}'", text.replace('\'', "''")));
            format!(" \"{name}\"[\"{name}\"[]]:{value}")
        };
        fields.iter().map(format_field).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
        })]

        #[test]
        fn parses_any_names_and_values_and_survives_damage(
            fields in prop::collection::vec((AWKWARD_TEXT, prop::option::of(AWKWARD_TEXT)), 0..4),
            damage in (any::<prop::sample::Index>(), AWKWARD_TEXT),
        ) {
            let text = format!("table s.\"t\"\"\": UPDATE: old-key:{0} new-tuple:{0}", format_fields(&fields));
            let Ok(Message::Row(row)) = parse_message(&text) else { panic!("{text}") };
            prop_assert_eq!((&*row.table.name, row.old_fields.as_ref()), ("t\"", Some(&row.new_fields)));
            let parsed_fields = row.new_fields.into_iter().map(|field| match field.value {
                Value::Text(text) => (field.name.into(), Some(text.into())),
                _ => (field.name.into(), None),
            });
            prop_assert_eq!(parsed_fields.collect::<Vec<_>>(), fields);

            let (head, tail) = text.split_at(text.floor_char_boundary(damage.0.index(text.len())));
            for damaged_text in [head.to_owned(), format!("{head}{}{tail}", damage.1)] {
                if let Err(error) = parse_message(&damaged_text) {
                    prop_assert!(error.to_string().contains("malformed test_decoding output at byte"));
                }
            }
        }
    }
}

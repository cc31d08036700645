//! Masks the rows of a table in `COPY` text format.

mod literals;
mod value;

use shadowtee_masking::{ColumnMasker, ColumnType, Masker};

pub(crate) use self::literals::LiteralMasker;
pub(crate) use self::value::ValueMasker;
use crate::schema::{Column, QualifiedName, Table};

const NULL_FIELD: &str = "\\N";
/// Each character that `COPY TO` escapes, and the letter that follows the backslash.
const ESCAPES: [(char, char); 7] = [
    ('\\', '\\'),
    ('\n', 'n'),
    ('\r', 'r'),
    ('\t', 't'),
    ('\x08', 'b'),
    ('\x0c', 'f'),
    ('\x0b', 'v'),
];

impl Table {
    /// Returns the masker of the scalars of `column`, by the rules of this table or of the one that it inherits.
    pub fn create_column_masker(
        &self,
        masker: &Masker,
        column: &str,
        column_type: ColumnType,
    ) -> ColumnMasker {
        let (schema, name) = self.find_rule_table(masker, column);
        masker.create_column_masker(schema, name, column, column_type)
    }

    /// Returns the schema and the name of the table whose rules apply to `column`.
    pub fn find_rule_table(&self, masker: &Masker, column: &str) -> (&str, &str) {
        fn split_name(name: &QualifiedName) -> (&str, &str) {
            (&name.schema, &name.name)
        }
        let ancestors = self.ancestors.iter().map(split_name);
        masker.find_rule_table(split_name(&self.root_name), ancestors, column)
    }
}

/// Masks `values` of `column` as a snapshot would. The error contains no value.
pub fn mask_column_values(
    masker: &Masker,
    table: &Table,
    column: &Column,
    values: &[Option<String>],
) -> Result<Vec<Option<String>>, String> {
    let mut masker = ValueMasker::new(masker, table, column);
    let mut mask_value = |value: &String| {
        let mut output = String::new();
        masker.mask_value(value, &mut output).map(|()| output)
    };
    values.iter().map(|value| value.as_ref().map(&mut mask_value).transpose()).collect()
}

/// Masks the stored columns of one table. Its errors contain no value.
pub(crate) struct RowMasker {
    columns: Vec<ValueMasker>,
    unescaped_value: String,
}

impl RowMasker {
    pub(crate) fn new(masker: &Masker, table: &Table) -> Self {
        let columns =
            table.list_stored_columns().map(|column| ValueMasker::new(masker, table, column));
        Self { columns: columns.collect(), unescaped_value: String::new() }
    }

    /// Appends the masked form of `row`, which ends with a newline, to `output`.
    pub(crate) fn mask_row(&mut self, row: &[u8], output: &mut String) -> Result<(), String> {
        let row = str::from_utf8(row).ok().and_then(|row| row.strip_suffix('\n'));
        let row = row.ok_or("a row is not one line of UTF-8")?;
        let mut field_ends = memchr::memchr_iter(b'\t', row.as_bytes()).chain([row.len()]);
        let mut start = 0;
        for column in &mut self.columns {
            let end = field_ends.next().ok_or("a row has too few columns")?;
            if start > 0 {
                output.push('\t');
            }
            mask_field(column, &row[start..end], &mut self.unescaped_value, output)?;
            start = end + 1;
        }
        output.push('\n');
        if start < row.len() { Err("a row has too many columns".into()) } else { Ok(()) }
    }

    /// Like [`mask_row`](Self::mask_row), for an `SQL_ASCII` database. A value that is not UTF-8 is
    /// masked as Latin-1, so a kept one has the same bytes.
    pub(crate) fn mask_byte_row(&mut self, row: &[u8], output: &mut Vec<u8>) -> Result<(), String> {
        let row = row.strip_suffix(b"\n").ok_or("a row is not one line")?;
        let (mut fields, mut masked) = (row.split(|&byte| byte == b'\t'), String::new());
        for (index, column) in self.columns.iter_mut().enumerate() {
            let field = fields.next().ok_or("a row has too few columns")?;
            let text = str::from_utf8(field)
                .map_err(|_| String::from_iter(field.iter().copied().map(char::from)));
            masked.clear();
            let value = text.as_deref().unwrap_or_else(|latin1| latin1);
            mask_field(column, value, &mut self.unescaped_value, &mut masked)?;
            let encode_latin1 = |_| masked.chars().map(|it| u8::try_from(it).ok()).collect();
            let latin1: Option<Vec<u8>> = text.err().and_then(encode_latin1);
            output.extend((index > 0).then_some(b'\t'));
            output.extend(latin1.as_deref().unwrap_or(masked.as_bytes()));
        }
        output.push(b'\n');
        match fields.next().filter(|_| !row.is_empty()) {
            Some(_) => Err("a row has too many columns".into()),
            None => Ok(()),
        }
    }
}

fn mask_field(
    column: &mut ValueMasker,
    field: &str,
    scratch: &mut String,
    output: &mut String,
) -> Result<(), String> {
    if column.is_identity() || field == NULL_FIELD {
        output.push_str(field);
        return Ok(());
    }
    let start = output.len();
    if field.as_bytes().contains(&b'\\') {
        scratch.clear();
        unescape_field(field, scratch);
        column.mask_value(scratch, output)?;
    } else {
        column.mask_value(field, output)?;
    }
    // Without a branch per byte, this loop is vectorized.
    let bytes = output.as_bytes()[start..].iter();
    if bytes.fold(false, |needs_escape, &byte| needs_escape | (byte < b' ') | (byte == b'\\')) {
        scratch.clear();
        scratch.push_str(&output[start..]);
        output.truncate(start);
        escape_field(scratch, output);
    }
    Ok(())
}

fn unescape_field(mut field: &str, output: &mut String) {
    while let Some((plain, escaped)) = field.split_once('\\') {
        output.push_str(plain);
        let mut characters = escaped.chars();
        output.extend(characters.next().map(|letter| {
            ESCAPES.iter().find(|escape| escape.1 == letter).map_or(letter, |escape| escape.0)
        }));
        field = characters.as_str();
    }
    output.push_str(field);
}

fn escape_field(value: &str, output: &mut String) {
    for character in value.chars() {
        match ESCAPES.iter().find(|escape| escape.0 == character) {
            Some(escape) => output.extend(['\\', escape.1]),
            None => output.push(character),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use shadowtee_masking::{Key, Policy};

    use super::*;
    use crate::schema::ValueType;

    const SECRET: &str = "Zebediah";
    /// The secret among the syntax of `COPY`, arrays, ranges and composite values.
    const AWKWARD_TEXT: &str = r#"( Zebediah |NULL|empty|é|\\N|\\\\|\\t|[\t"{}()\[\],=]){0,12}"#;

    fn create_row_masker(value_type: &ValueType) -> RowMasker {
        let masker = Masker::new(&Key::from_bytes([1; 32]), &Policy::default());
        let create_scalar = |column_type| masker.create_column_masker("s", "t", "c", column_type);
        let columns = vec![ValueMasker::from_type(value_type, &create_scalar)];
        RowMasker { columns, unescaped_value: String::new() }
    }

    fn generate_type() -> impl Strategy<Value = ValueType> {
        Just(ValueType::Scalar(ColumnType::Text { max_length: None })).prop_recursive(
            2,
            4,
            2,
            |inner| {
                prop_oneof![
                    inner.clone().prop_map(|element| ValueType::Array {
                        element: element.into(),
                        delimiter: b','
                    }),
                    inner.clone().prop_map(|bound| ValueType::Range(bound.into())),
                    prop::collection::vec(inner, 1..3).prop_map(ValueType::Composite),
                ]
            },
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 5000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
        })]

        #[test]
        fn malformed_values_never_leak_or_break_the_row(
            value_type in generate_type(),
            (opening, closing) in prop::sample::select(&[("{", "}"), ("(", ")"), ("[", ")"), ("", "")][..]),
            text in AWKWARD_TEXT,
        ) {
            let mut output = String::new();
            let row = format!("{opening}{text}{closing}\n");
            match create_row_masker(&value_type).mask_row(row.as_bytes(), &mut output) {
                Ok(()) => prop_assert_eq!(output.find(['\t', '\n']), Some(output.len() - 1)),
                Err(error) => output = error,
            }
            prop_assert!(!output.contains(SECRET), "{row:?} became {output:?}");
        }

        #[test]
        fn escaping_is_reversible(value in "[\\x00-\\x20\\\\a-zé]{0,12}") {
            let (mut escaped, mut unescaped) = (String::new(), String::new());
            escape_field(&value, &mut escaped);
            unescape_field(&escaped, &mut unescaped);
            prop_assert_eq!(unescaped, value);
        }
    }
}

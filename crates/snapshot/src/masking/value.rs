//! Splits arrays, ranges and composite values, so that the masker sees their scalars.

use std::borrow::Cow;

use shadowtee_masking::{ColumnMasker, ColumnType, Masker};

use crate::schema::{Column, NumberType, Table, ValueType};

/// At least 8% of the tokens of a number fit its type, so only a constant exhausts these.
const MAX_TOKEN_ATTEMPT_COUNT: usize = 1000;

/// Masks one value in PostgreSQL's text form. Its errors contain no value.
pub(crate) enum ValueMasker {
    Identity,
    Scalar(Box<ColumnMasker>),
    BoundedNumber(Box<ValueMasker>, NumberType),
    Array { element: Box<ValueMasker>, delimiter: char },
    Range(Box<ValueMasker>),
    Composite(Vec<ValueMasker>),
}

impl ValueMasker {
    pub(crate) fn new(masker: &Masker, table: &Table, column: &Column) -> Self {
        Self::from_type(&column.value_type, &|column_type| {
            table.create_column_masker(masker, &column.name, column_type)
        })
    }

    pub(super) fn from_type(
        value_type: &ValueType,
        create_scalar: &impl Fn(ColumnType) -> ColumnMasker,
    ) -> Self {
        let create = |value_type| Self::from_type(value_type, create_scalar);
        let masker = match value_type {
            ValueType::Scalar(column_type) => {
                Self::Scalar(Box::new(create_scalar(column_type.clone())))
            }
            ValueType::BoundedNumber(number_type) => {
                let scalar = create(&ValueType::Scalar(ColumnType::Numeric));
                Self::BoundedNumber(Box::new(scalar), *number_type)
            }
            ValueType::Array { element, delimiter } => Self::Array {
                element: Box::new(create(element)),
                delimiter: char::from(*delimiter),
            },
            ValueType::Range(bound) => Self::Range(Box::new(create(bound))),
            ValueType::Composite(attributes) => {
                Self::Composite(attributes.iter().map(create).collect())
            }
        };
        let is_identity = match &masker {
            Self::Identity => true,
            Self::Scalar(scalar) => scalar.is_identity(),
            Self::BoundedNumber(inner, _)
            | Self::Array { element: inner, .. }
            | Self::Range(inner) => inner.is_identity(),
            Self::Composite(attributes) => attributes.iter().all(Self::is_identity),
        };
        if is_identity { Self::Identity } else { masker }
    }

    pub(crate) fn is_identity(&self) -> bool {
        matches!(self, Self::Identity)
    }

    /// Appends the masked form of the non-null `value` to `output`.
    pub(crate) fn mask_value(&mut self, value: &str, output: &mut String) -> Result<(), String> {
        let mut input = Literal(value);
        match self {
            Self::Identity => output.push_str(value),
            Self::Scalar(scalar) => {
                scalar.mask_value(value, output).map_err(|error| error.detail)?
            }
            Self::BoundedNumber(scalar, number_type) => {
                mask_bounded_number(scalar, *number_type, value, output)?
            }
            Self::Array { element, delimiter } => mask_array(element, *delimiter, input, output)?,
            Self::Range(_) if value == "empty" => output.push_str(value),
            Self::Range(bound) if value.starts_with('{') => {
                while let Some(separator) = input.take_one_of(&['{', ',', '}']) {
                    output.push(separator);
                    if input.0.starts_with(['[', '(']) {
                        mask_range(bound, &mut input, output)?;
                    }
                }
            }
            Self::Range(bound) => mask_range(bound, &mut input, output)?,
            Self::Composite(attributes) => {
                for attribute in attributes {
                    output.push(input.expect_one_of(&['(', ','])?);
                    write_quoted(attribute.mask_item(input.take_item(&[',', ')'])?)?, output);
                }
                output.push(input.expect_one_of(&[')'])?);
            }
        }
        Ok(())
    }

    fn mask_item(&mut self, item: Option<Cow<'_, str>>) -> Result<Option<String>, String> {
        let Some(item) = item else { return Ok(None) };
        let mut masked = String::with_capacity(item.len());
        self.mask_value(&item, &mut masked).map(|()| Some(masked))
    }
}

/// Cycle walking: a token outside the range of `number_type` is masked again, so tokens stay distinct.
fn mask_bounded_number(
    scalar: &mut ValueMasker,
    number_type: NumberType,
    value: &str,
    output: &mut String,
) -> Result<(), String> {
    let start = output.len();
    scalar.mask_value(value, output)?;
    for _ in 0..MAX_TOKEN_ATTEMPT_COUNT {
        if !number_type.is_out_of_range(&output[start..]) {
            return Ok(());
        }
        scalar.mask_value(&output.split_off(start), output)?;
    }
    Err("a masked number is outside the range of its type".into())
}

fn mask_array(
    element: &mut ValueMasker,
    delimiter: char,
    mut input: Literal<'_>,
    output: &mut String,
) -> Result<(), String> {
    // Dimensions such as `[0:2]=` can precede the first brace.
    let elements = input.0.trim_start_matches(|character| "[-0123456789:]=".contains(character));
    if !elements.starts_with('{') {
        return Err(MALFORMED_VALUE.into());
    }
    output.push_str(&input.0[..input.0.len() - elements.len()]);
    input.0 = elements;
    while !input.0.is_empty() {
        if let Some(separator) = input.take_one_of(&['{', '}', delimiter]) {
            output.push(separator);
            continue;
        }
        let is_quoted = input.0.starts_with('"');
        match input.take_item(&[delimiter, '}'])? {
            Some(item) if !is_quoted && item == "NULL" => output.push_str("NULL"),
            item => write_quoted(element.mask_item(item)?, output),
        }
    }
    Ok(())
}

fn mask_range(
    bound: &mut ValueMasker,
    input: &mut Literal<'_>,
    output: &mut String,
) -> Result<(), String> {
    output.push(input.expect_one_of(&['[', '('])?);
    let mut lower = bound.mask_item(input.take_item(&[','])?)?;
    input.expect_one_of(&[','])?;
    let mut upper = bound.mask_item(input.take_item(&[']', ')'])?)?;
    // Tokens do not keep their values' order, and PostgreSQL refuses an inverted range.
    if let (Some(lower), Some(upper)) = (&mut lower, &mut upper)
        && is_greater(lower, upper)
    {
        std::mem::swap(lower, upper);
    }
    write_quoted(lower, output);
    output.push(',');
    write_quoted(upper, output);
    output.push(input.expect_one_of(&[']', ')'])?);
    Ok(())
}

/// Compares numbers by value, and ISO times as text.
fn is_greater(left: &str, right: &str) -> bool {
    match (left.parse::<f64>(), right.parse::<f64>()) {
        (Ok(left), Ok(right)) => left > right,
        _ => left > right,
    }
}

/// Quotes `item` in the way that arrays, ranges and composite values all accept.
fn write_quoted(item: Option<String>, output: &mut String) {
    let Some(item) = item else { return };
    output.push('"');
    for character in item.chars() {
        if matches!(character, '"' | '\\') {
            output.push('\\');
        }
        output.push(character);
    }
    output.push('"');
}

const MALFORMED_VALUE: &str = "an array, range or composite value is malformed";

/// The rest of an array, range or composite value.
struct Literal<'a>(&'a str);

impl<'a> Literal<'a> {
    fn take_one_of(&mut self, expected: &[char]) -> Option<char> {
        let character = self.0.chars().next().filter(|character| expected.contains(character))?;
        self.0 = &self.0[character.len_utf8()..];
        Some(character)
    }

    fn expect_one_of(&mut self, expected: &[char]) -> Result<char, &'static str> {
        self.take_one_of(expected).ok_or(MALFORMED_VALUE)
    }

    /// Takes an element, attribute or bound, without its quotes. An empty unquoted one is `None`.
    fn take_item(&mut self, terminators: &[char]) -> Result<Option<Cow<'a, str>>, &'static str> {
        if self.take_one_of(&['"']).is_none() {
            let (item, rest) = self.0.split_at(self.0.find(terminators).ok_or(MALFORMED_VALUE)?);
            self.0 = rest;
            return Ok((!item.is_empty()).then_some(item.into()));
        }
        let mut item = String::new();
        let mut characters = self.0.chars();
        loop {
            match characters.next().ok_or(MALFORMED_VALUE)? {
                '"' if !characters.as_str().starts_with('"') => break,
                '"' | '\\' => item.extend(characters.next()),
                character => item.push(character),
            }
        }
        self.0 = characters.as_str();
        Ok(Some(item.into()))
    }
}

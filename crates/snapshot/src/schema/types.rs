//! Reduces PostgreSQL's types to the structure that masking needs.

use std::collections::HashMap;

use shadowtee_masking::ColumnType;
use tokio_postgres::Row;

/// `varchar(n)` has the type modifier `n + 4`.
const LENGTH_HEADER_BYTES: i32 = 4;

/// The structure of a value. A domain has the structure of its base type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ValueType {
    /// A value that the masker handles whole.
    Scalar(ColumnType),
    /// A scalar of the class [`ColumnType::Numeric`] whose token can be outside its type's range.
    BoundedNumber(NumberType),
    /// An array of any number of dimensions.
    Array {
        /// The type of its elements.
        element: Box<ValueType>,
        /// The character between elements.
        delimiter: u8,
    },
    /// A range or multirange of this type.
    Range(Box<ValueType>),
    /// A composite value with attributes of these types.
    Composite(Vec<ValueType>),
}

impl ValueType {
    /// Whether it or the type of one of its parts is `is_selected`.
    pub(crate) fn contains(&self, is_selected: &impl Fn(&Self) -> bool) -> bool {
        is_selected(self)
            || match self {
                Self::Scalar(_) | Self::BoundedNumber(_) => false,
                Self::Array { element, .. } | Self::Range(element) => element.contains(is_selected),
                Self::Composite(attributes) => attributes.iter().any(|it| it.contains(is_selected)),
            }
    }
}

/// A numeric type whose limits are not powers of ten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NumberType {
    /// `float4`.
    Real,
    /// `float8`.
    Double,
    /// `money`, with `lc_monetary=C`.
    Money,
}

impl NumberType {
    /// Whether `literal` is a number that overflows or underflows this type.
    pub(crate) fn is_out_of_range(self, literal: &str) -> bool {
        let number = match self {
            Self::Real => literal.parse::<f32>().map(f64::from),
            Self::Double => literal.parse::<f64>(),
            Self::Money => {
                let cents = literal.replace(['$', ',', '.'], "").parse::<i128>();
                return cents.is_ok_and(|cents| i64::try_from(cents).is_err());
            }
        };
        // PostgreSQL writes zero and infinity without an exponent.
        literal.contains('e') && number.is_ok_and(|number| number.is_infinite() || number == 0.0)
    }
}

pub(super) struct TypeCatalog<'a> {
    types: HashMap<u32, &'a Row>,
    columns: &'a HashMap<u32, Vec<&'a Row>>,
}

impl<'a> TypeCatalog<'a> {
    pub(super) fn new(type_rows: &'a [Row], columns: &'a HashMap<u32, Vec<&'a Row>>) -> Self {
        Self { types: type_rows.iter().map(|row| (row.get("oid"), row)).collect(), columns }
    }

    pub(super) fn resolve_column(&self, column: &Row) -> ValueType {
        self.resolve_type(column.get("type_oid"), column.get("type_modifier"))
    }

    fn resolve_type(&self, oid: u32, modifier: i32) -> ValueType {
        let row = self.types[&oid];
        let inner_oid = row.get("inner_oid");
        match (row.get("kind"), self.columns.get(&inner_oid)) {
            ("d", _) => self.resolve_type(inner_oid, row.get("inner_modifier")),
            ("a", _) => ValueType::Array {
                element: Box::new(self.resolve_type(inner_oid, modifier)),
                delimiter: row.get::<_, i8>("delimiter") as u8,
            },
            ("r" | "m", _) => ValueType::Range(Box::new(self.resolve_type(inner_oid, -1))),
            ("c", Some(attributes)) => ValueType::Composite(
                attributes.iter().map(|row| self.resolve_column(row)).collect(),
            ),
            ("e", _) => ValueType::Scalar(ColumnType::Enum(row.get("labels"))),
            _ => match row.get("name") {
                "float4" => ValueType::BoundedNumber(NumberType::Real),
                "float8" => ValueType::BoundedNumber(NumberType::Double),
                "money" => ValueType::BoundedNumber(NumberType::Money),
                name => ValueType::Scalar(classify_scalar(name, modifier)),
            },
        }
    }
}

fn classify_scalar(name: &str, modifier: i32) -> ColumnType {
    match name {
        "text" | "citext" | "name" => ColumnType::Text { max_length: None },
        "varchar" | "bpchar" => {
            ColumnType::Text { max_length: (modifier - LENGTH_HEADER_BYTES).try_into().ok() }
        }
        "int2" | "int4" | "int8" | "oid" => ColumnType::Integer,
        "numeric" => ColumnType::Numeric,
        "uuid" => ColumnType::Uuid,
        "date" | "time" | "timetz" | "timestamp" | "timestamptz" => ColumnType::DateTime,
        "bool" => ColumnType::Boolean,
        "json" | "jsonb" => ColumnType::Json,
        "xml" => ColumnType::Xml,
        "bytea" => ColumnType::Bytea,
        "inet" | "cidr" => ColumnType::Inet,
        _ => ColumnType::Other(name.into()),
    }
}

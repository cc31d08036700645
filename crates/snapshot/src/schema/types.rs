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
            _ => ValueType::Scalar(classify_scalar(row.get("name"), modifier)),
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
        "numeric" | "float4" | "float8" | "money" => ColumnType::Numeric,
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

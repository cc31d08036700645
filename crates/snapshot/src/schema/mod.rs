//! What production's catalog says about its tables.

mod types;
mod unenforced;

use std::collections::HashMap;
use std::fmt;

use shadowtee_config::DatabaseConfig;
use shadowtee_database::{FOREIGN_ANCESTORS_QUERY, SqlContext, quote_identifier};
use tokio_postgres::{Client, Row};

use self::types::TypeCatalog;
pub use self::types::{NumberType, ValueType};
pub(crate) use self::unenforced::list_placeholders;
pub use self::unenforced::{UnenforcedConstraint, list_unenforced_constraints};
use crate::Source;
use crate::error::{Result, SnapshotError};

const MIN_MAJOR_VERSION: u32 = 12;

/// The unquoted name of a table or sequence. It displays as `schema.name`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QualifiedName {
    /// The schema.
    pub schema: String,
    /// The name within the schema.
    pub name: String,
}

impl QualifiedName {
    pub(crate) fn from_row(row: &Row, schema_column: &str, name_column: &str) -> Option<Self> {
        let schema = row.get::<_, Option<String>>(schema_column)?;
        Some(Self { schema, name: row.get(name_column) })
    }

    /// Returns the name as SQL.
    pub fn quote(&self) -> String {
        format!("{}.{}", quote_identifier(&self.schema), quote_identifier(&self.name))
    }

    /// Whether `pattern` is this name, `SCHEMA.*`, or the bare name of something in `public`.
    pub(crate) fn matches(&self, pattern: &str) -> bool {
        let name = pattern.strip_prefix(&self.schema).and_then(|rest| rest.strip_prefix('.'));
        let name = name.or((self.schema == "public").then_some(pattern));
        name.is_some_and(|name| name == "*" || name == self.name)
    }
}

impl fmt::Display for QualifiedName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.schema, self.name)
    }
}

/// The tables of a database, except those of the system and of extensions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatabaseSchema {
    /// The server's major version.
    pub major_version: u32,
    /// Tables, partitioned tables and partitions, in order of name.
    pub tables: Vec<Table>,
}

/// A table, a partitioned table or a partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    /// Its own name.
    pub name: QualifiedName,
    /// The name under which the policy knows it: for a partition, that of its root table.
    pub root_name: QualifiedName,
    /// The tables that it `INHERITS` from, the nearest first.
    pub ancestors: Vec<QualifiedName>,
    /// False for a partitioned table, whose rows are in its partitions.
    pub has_storage: bool,
    /// The columns, in order.
    pub columns: Vec<Column>,
    /// The primary key, unique, foreign key and check constraints, and the unique indexes.
    pub constraints: Vec<Constraint>,
    pub(crate) oid: u32,
    /// Changes when the table is truncated or rewritten.
    pub(crate) file_node: u32,
    /// How many columns it has ever had.
    pub(crate) attribute_count: u32,
    /// The last transaction that has written its row type, as a rename does.
    pub(crate) name_writer_id: u32,
    /// If a foreign table is among its partitions or inherits from it: itself and its other descendants, as SQL.
    local_relations: Option<Vec<String>>,
    pub(crate) is_unlogged: bool,
    /// Whether the WAL identifies the row that an update or delete changes.
    pub(crate) has_replica_identity: bool,
    /// Whether a trigger or rule also fires under `session_replication_role = replica`.
    pub(crate) has_replica_trigger: bool,
}

impl Table {
    /// Whether it is a partition of another table.
    pub fn is_partition(&self) -> bool {
        self.name != self.root_name
    }

    /// Whether it is a partition whose key can repeat in another partition.
    pub(crate) fn has_partition_local_key(&self) -> bool {
        let mut columns = self.columns.iter();
        columns.clone().any(|column| column.is_replica_identity)
            && columns.any(|column| column.selects_partition && !column.is_replica_identity)
    }

    /// Returns a `FROM` item without an alias for its rows and those of its descendants. It omits foreign tables,
    /// since reading one would make production connect to another server.
    pub fn format_local_rows(&self) -> String {
        let Some(relations) = &self.local_relations else { return self.name.quote() };
        let names =
            Vec::from_iter(self.columns.iter().map(|it| quote_identifier(&it.name))).join(", ");
        let queries =
            relations.iter().map(|relation| format!("SELECT {names} FROM ONLY {relation}"));
        format!("({})", Vec::from_iter(queries).join(" UNION ALL "))
    }

    /// Iterates over the columns that `COPY` carries.
    pub fn list_stored_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().filter(|column| !column.is_generated)
    }
}

/// A column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// The unquoted name.
    pub name: String,
    /// The declared type as SQL, such as `character varying(20)`.
    pub type_name: String,
    /// How its values are masked.
    pub value_type: ValueType,
    /// Whether it is `GENERATED ALWAYS AS`. The snapshot computes it from the masked columns.
    pub is_generated: bool,
    /// Whether it is an identity column or its default calls a sequence.
    pub is_serial: bool,
    /// Whether it is part of the table's partition key.
    pub is_partition_key: bool,
    /// Whether it is part of the partition key of one of the table's ancestors.
    pub(crate) selects_partition: bool,
    /// The type as logical decoding names it.
    pub(crate) decoded_type_name: String,
    pub(crate) is_required: bool,
    pub(crate) is_identity: bool,
    pub(crate) is_always_identity: bool,
    pub(crate) is_replica_identity: bool,
}

/// A constraint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Constraint {
    /// In production. That of its index, if it has no other.
    pub oid: u32,
    /// The unquoted name.
    pub name: String,
    /// The columns that it constrains.
    pub columns: Vec<String>,
    /// What it requires.
    pub kind: ConstraintKind,
}

/// What a constraint requires.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConstraintKind {
    /// The primary key.
    PrimaryKey,
    /// A unique constraint or index.
    Unique,
    /// A foreign key.
    ForeignKey {
        /// The referenced table.
        table: QualifiedName,
        /// The referenced columns, in the order of the constraint's own.
        columns: Vec<String>,
    },
    /// A check constraint.
    Check {
        /// A boolean SQL expression over the table's columns.
        expression: String,
    },
}

/// Reads the schema of the database at `database.source_url`. It reads no row.
pub async fn read_schema(config: &DatabaseConfig) -> Result<DatabaseSchema> {
    let client = Source::new(config)?.connect().await?;
    let result = client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    result.describe_sql("start a transaction in production")?;
    DatabaseSchema::read(&client).await
}

/// Returns the server's major version, unless it is too old.
pub(crate) async fn read_major_version(client: &Client) -> Result<u32> {
    let query = "SELECT current_setting('server_version_num')::int / 10000";
    let row = client.query_one(query, &[]).await.describe_sql("read production's version")?;
    match row.get::<_, i32>(0) as u32 {
        version @ MIN_MAJOR_VERSION.. => Ok(version),
        version => Err(SnapshotError::Refused(format!(
            "production runs PostgreSQL {version}, and snapshots need {MIN_MAJOR_VERSION} or newer"
        ))),
    }
}

impl DatabaseSchema {
    /// `client` must be in a repeatable read transaction.
    pub(crate) async fn read(client: &Client) -> Result<Self> {
        let major_version = read_major_version(client).await?;
        let (type_rows, column_rows, constraint_rows, table_rows, ancestor_rows) =
            tokio::try_join!(
                client.query(include_str!("types.sql"), &[]),
                client.query(include_str!("columns.sql"), &[]),
                client.query(include_str!("constraints.sql"), &[]),
                client.query(include_str!("tables.sql"), &[]),
                client.query(FOREIGN_ANCESTORS_QUERY, &[]),
            )
            .describe_sql("read production's schema")?;
        let (columns, constraints) =
            (group_by_table(&column_rows), group_by_table(&constraint_rows));
        let types = TypeCatalog::new(&type_rows, &columns);
        let mut local_relations = HashMap::<u32, Vec<String>>::from_iter(
            ancestor_rows.iter().map(|row| (row.get("oid"), row.get("local_relations"))),
        );
        let tables = table_rows.iter().filter_map(|row| {
            let oid = row.get("oid");
            let columns = columns.get(&oid).into_iter().flatten();
            let constraints = constraints.get(&oid).into_iter().flatten();
            Some(Table {
                name: QualifiedName::from_row(row, "schema", "name")?,
                root_name: QualifiedName::from_row(row, "root_schema", "root_name")?,
                ancestors: (row.get::<_, Vec<String>>("ancestor_schemas").into_iter())
                    .zip(row.get::<_, Vec<String>>("ancestor_names"))
                    .map(|(schema, name)| QualifiedName { schema, name })
                    .collect(),
                has_storage: row.get("has_storage"),
                columns: columns.map(|row| convert_column(row, &types)).collect(),
                constraints: constraints.map(|row| convert_constraint(row)).collect(),
                oid,
                file_node: row.get("file_node"),
                attribute_count: row.get("attribute_count"),
                name_writer_id: row.get("name_writer_id"),
                local_relations: local_relations.remove(&oid),
                is_unlogged: row.get("is_unlogged"),
                has_replica_identity: row.get("has_replica_identity"),
                has_replica_trigger: row.get("has_replica_trigger"),
            })
        });
        Ok(Self { major_version, tables: tables.collect() })
    }
}

fn group_by_table(rows: &[Row]) -> HashMap<u32, Vec<&Row>> {
    let mut groups = HashMap::<_, Vec<_>>::new();
    for row in rows {
        groups.entry(row.get("table_oid")).or_default().push(row);
    }
    groups
}

fn convert_column(row: &Row, types: &TypeCatalog<'_>) -> Column {
    Column {
        name: row.get("name"),
        type_name: row.get("type_name"),
        decoded_type_name: row.get("decoded_type_name"),
        value_type: types.resolve_column(row),
        is_generated: row.get("is_generated"),
        is_serial: row.get("is_serial"),
        is_partition_key: row.get("is_partition_key"),
        selects_partition: row.get("selects_partition"),
        is_required: row.get("is_required"),
        is_identity: row.get("is_identity"),
        is_always_identity: row.get("is_always_identity"),
        is_replica_identity: row.get("is_replica_identity"),
    }
}

fn convert_constraint(row: &Row) -> Constraint {
    let referenced_table = QualifiedName::from_row(row, "referenced_schema", "referenced_name");
    let kind = match (row.get("kind"), referenced_table) {
        (_, Some(table)) => {
            ConstraintKind::ForeignKey { table, columns: row.get("referenced_columns") }
        }
        ("c", _) => ConstraintKind::Check { expression: row.get("expression") },
        ("p", _) => ConstraintKind::PrimaryKey,
        _ => ConstraintKind::Unique,
    };
    Constraint { oid: row.get("oid"), name: row.get("name"), columns: row.get("columns"), kind }
}

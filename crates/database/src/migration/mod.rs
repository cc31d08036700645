//! What a migration does to schema and data.
//!
//! The catalog is compared before and after, and the rows are counted in the migration's WAL, so the
//! cost does not depend on the size of the tables that it leaves alone.
//! See `journal/uncompared-effects.md`.

mod catalog;
mod sequences;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures::TryStreamExt;
use shadowtee_capture::escape_invalid_utf8;
use tokio_postgres::Client;

use self::catalog::Catalog;
use self::sequences::{SequencePosition, read_positions, restore_positions};
use crate::decoding::{Message, RowMessage, TableName, Value, parse_message};
use crate::error::{Result, SqlContext};
use crate::{LogicalDatabase, ShadowDatabase};

const CREATE_SLOT: &str = "SELECT pg_create_logical_replication_slot('shadowtee_migration_' || pg_backend_pid(), 'test_decoding', true)";
/// The commit flushes the WAL, even if the migration turned `synchronous_commit` off.
const FLUSH_WAL: &str = "SELECT pg_logical_emit_message(true, 'shadowtee_migration', text '')";
const READ_CHANGES: &str = "
    SELECT CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN data
           ELSE convert(data, getdatabaseencoding(), 'UTF8') END
    FROM pg_logical_slot_get_binary_changes('shadowtee_migration_' || pg_backend_pid(), NULL, NULL)
    WHERE substring(data FOR 6) = 'table '
       OR substring(data FOR 50) = 'message: transactional: 1 prefix: shadowtee_table,'";
const DROP_TRIGGER: &str = "DROP FUNCTION pg_catalog.shadowtee_report_table_changes() CASCADE";
const DROP_SLOT: &str =
    "SELECT pg_drop_replication_slot('shadowtee_migration_' || pg_backend_pid())";
/// A query of a table also returns the rows of those that inherit from it, as partitions do.
const FIND_PARTITION_ROOT: &str = "
    WITH RECURSIVE ancestor (id, depth) AS (
        SELECT to_regclass(format('%I.%I', $1::text, $2::text))::oid, 0
        UNION ALL
        SELECT inhparent, depth + 1 FROM ancestor JOIN pg_inherits ON inhrelid = id AND inhseqno = 1
    )
    SELECT nspname::text, relname::text
    FROM ancestor JOIN pg_class ON pg_class.oid = id JOIN pg_namespace ON pg_namespace.oid = relnamespace
    ORDER BY depth DESC LIMIT 1";

/// The tables in which migration tools record what they have applied. Every migration writes one.
const HISTORY_TABLES: [&str; 22] = [
    "__diesel_schema_migrations",
    "__drizzle_migrations",
    "__EFMigrationsHistory",
    "_prisma_migrations",
    "_sqlx_migrations",
    "alembic_version",
    "ar_internal_metadata",
    "atlas_schema_revisions",
    "databasechangelog",
    "databasechangeloglock",
    "django_migrations",
    "doctrine_migration_versions",
    "flyway_schema_history",
    "goose_db_version",
    "knex_migrations",
    "knex_migrations_lock",
    "migrations",
    "mikro_orm_migrations",
    "pgmigrations",
    "refinery_schema_history",
    "schema_migrations",
    "SequelizeMeta",
];

/// One thing that a migration did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MigrationEffect {
    /// A change that leaves existing data and valid writes alone, such as `added table coupons`.
    Addition(String),
    /// Any other change of the schema, such as `dropped column orders.tip`.
    SchemaChange(String),
    /// Inserts, updates and deletes in a table that existed.
    DataChange {
        /// The table, with its schema unless that is `public`.
        table: String,
        /// The number of row changes. An update that changes no value does not count.
        row_count: u64,
    },
}

/// The state of a shadow database before its migration.
pub struct MigrationObserver(Vec<DatabaseObserver>);

impl MigrationObserver {
    /// Starts observing `server`. It holds no snapshot or lock for which the migration could wait.
    pub async fn start(server: &ShadowDatabase) -> Result<Self> {
        let mut observers = Vec::new();
        for database in server.list_databases() {
            observers.push(DatabaseObserver::start(database).await?);
        }
        Ok(Self(observers))
    }

    /// Returns what has been committed since [`start`](Self::start), and then moves the sequences that
    /// have left their ranges.
    pub(crate) async fn finish(self) -> Result<Vec<MigrationEffect>> {
        let mut effects = Vec::new();
        for observer in self.0 {
            for mut effect in observer.list_effects().await? {
                let (MigrationEffect::Addition(text)
                | MigrationEffect::SchemaChange(text)
                | MigrationEffect::DataChange { table: text, .. }) = &mut effect;
                text.extend(observer.name.iter().flat_map(|name| [" in ", name]));
                effects.push(effect);
            }
            let result = restore_positions(&observer.client, &observer.sequences).await;
            result.describe_sql("move the migration's sequences")?;
        }
        Ok(effects)
    }
}

/// What a migration's WAL shows.
#[derive(Default)]
struct LoggedChanges {
    /// The number of row changes by schema and table.
    row_counts: BTreeMap<(String, String), u64>,
    /// What `watch_tables.sql` has reported, such as `replica identity of table orders`.
    table_properties: BTreeSet<String>,
}

struct DatabaseObserver {
    /// The configured name of the database.
    name: Option<String>,
    client: Client,
    catalog: Catalog,
    sequences: Vec<SequencePosition>,
}

impl DatabaseObserver {
    async fn start(database: LogicalDatabase<'_>) -> Result<Self> {
        let client = database.connect_as_admin().await?;
        // The catalog query is too complex for its compilation to pay off.
        let settings = "SET jit = off; SET idle_session_timeout = 0";
        client.batch_execute(settings).await.describe_sql("configure the migration's observer")?;
        let result = client.batch_execute(include_str!("watch_tables.sql")).await;
        result.describe_sql("create the migration's event trigger")?;
        client.batch_execute(CREATE_SLOT).await.describe_sql("create the migration's slot")?;
        let name = database.name.map(String::from);
        let sequences = read_positions(&client).await.describe_sql("read the sequences")?;
        Ok(Self { name, catalog: Catalog::read(&client).await?, sequences, client })
    }

    async fn list_effects(&self) -> Result<Vec<MigrationEffect>> {
        let catalog = Catalog::read(&self.client).await?;
        let mut effects = self.catalog.list_changes(&catalog);
        self.client
            .batch_execute(DROP_TRIGGER)
            .await
            .describe_sql("drop the migration's event trigger")?;
        let changes = self.read_changes().await?;
        for property in changes.table_properties {
            if property.split_once(" of ").is_some_and(|(_, table)| self.catalog.contains(table)) {
                effects.push(MigrationEffect::SchemaChange(format!("changed the {property}")));
            }
        }
        let mut row_counts = BTreeMap::<_, u64>::new();
        for (name, row_count) in changes.row_counts {
            *row_counts.entry(self.find_partition_root(name).await?).or_default() += row_count;
        }
        for ((schema, name), row_count) in row_counts {
            let is_history = HISTORY_TABLES.contains(&name.as_str());
            let table = if schema == "public" { name } else { format!("{schema}.{name}") };
            let object = format!("table {table}");
            effects.push(if is_history {
                MigrationEffect::Addition(format!("recorded its history in {object}"))
            } else if catalog.contains(&object) && !self.catalog.contains(&object) {
                MigrationEffect::Addition(format!("wrote rows to the new {object}"))
            } else {
                MigrationEffect::DataChange { table, row_count }
            });
        }
        // Logical decoding omits large objects. A snapshot has none, so the migration has created them all.
        let row = self.client.query_one("SELECT count(*) FROM pg_largeobject_metadata", &[]).await;
        let row_count = row.describe_sql("count the large objects")?.get::<_, i64>(0) as u64;
        if row_count > 0 {
            effects.push(MigrationEffect::DataChange { table: "pg_largeobject".into(), row_count });
        }
        Ok(effects)
    }

    async fn read_changes(&self) -> Result<LoggedChanges> {
        let action = "decode the migration's changes";
        self.client.batch_execute(FLUSH_WAL).await.describe_sql(action)?;
        let rows = self.client.query_raw(READ_CHANGES, [0; 0]).await.describe_sql(action)?;
        let (mut rows, mut changes) = (pin!(rows), LoggedChanges::default());
        while let Some(row) = rows.try_next().await.describe_sql(action)? {
            let line = escape_invalid_utf8(row.get(0));
            if let Some((_, content)) =
                line.strip_prefix("message: ").and_then(|it| it.split_once("content:"))
            {
                changes.table_properties.insert(content.into());
            // The catalog shows a truncation.
            } else if let Message::Row(change) = parse_message(&line)?
                && !is_redundant_update(&change)
            {
                let TableName { schema, name } = change.table;
                *changes.row_counts.entry((schema.into(), name.into())).or_default() += 1;
            }
        }
        self.client.batch_execute(DROP_SLOT).await.describe_sql(action)?;
        Ok(changes)
    }

    /// Returns the schema and name of the topmost table that `table` inherits from, or of itself.
    async fn find_partition_root(&self, table: (String, String)) -> Result<(String, String)> {
        let result = self.client.query_opt(FIND_PARTITION_ROOT, &[&table.0, &table.1]).await;
        let row = result.describe_sql(format_args!("find the partition root of {}", table.1))?;
        Ok(row.map_or(table, |row| (row.get(0), row.get(1))))
    }
}

/// Whether `change` leaves every value as it was, as a repeated upsert of seed data does.
fn is_redundant_update(change: &RowMessage) -> bool {
    let Some(old_fields) = &change.old_fields else { return false };
    let new_fields: Vec<_> =
        change.new_fields.iter().filter(|field| field.value != Value::Null).collect();
    !change.new_fields.is_empty()
        && old_fields.len() == new_fields.len()
        && old_fields.iter().zip(new_fields).all(|(old, new)| {
            old.name == new.name && (old.value == new.value || new.value == Value::Unchanged)
        })
}

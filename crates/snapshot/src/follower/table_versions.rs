//! Checks production's catalog before each batch is stored, for the changes that would make the batch
//! wrong although its rows fit the follower's tables.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_database::{DatabaseError, SqlContext};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row, SimpleQueryMessage, Statement};

use super::batch::Batch;
use super::changes::WriteSummary;
use super::definitions::DefinitionChecker;
use super::state::State;
use crate::error::{Result, SchemaConflict, SnapshotError};
use crate::schema::{DatabaseSchema, Table};

const VERSIONS_QUERY: &str = include_str!("table_versions.sql");
/// Finds a relation that has the schema `$2` and the name `$3` of the followed table `$1`, and another OID, or that
/// is unlogged, or has children and is not among the parents `$4`. With false, it finds one that has had more than `$5` columns, or
/// that another transaction than `$6` has named.
const REPLACEMENT_QUERY: &str = "SELECT format('%I.%I', nspname, relname), is_replaced \
    FROM unnest($1::oid[], $2::name[], $3::name[], $5::oid[], $6::oid[]) \
        AS followed (oid, nspname, relname, attribute_count, writer_id) \
    JOIN pg_namespace USING (nspname) JOIN pg_class USING (relname), \
    LATERAL (SELECT pg_class.oid <> followed.oid OR relpersistence = 'u' OR relhassubclass AND followed.oid <> ALL ($4) AS is_replaced) it \
    WHERE relnamespace = pg_namespace.oid AND (is_replaced OR relnatts > attribute_count::int \
        OR writer_id <> (SELECT xmin::text::oid FROM pg_type WHERE oid = reltype)) \
    ORDER BY is_replaced DESC LIMIT 1";
/// The queries cost production index lookups for each table and definition, so their interval grows with those.
const CHECK_INTERVAL_PER_OBJECT: Duration = Duration::from_millis(1);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A transaction is decoded before it is visible, while it waits for a synchronous standby.
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(10);
const VISIBILITY_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TableVersion {
    /// Attaching, detaching or dropping a partition changes the table's rows without a row change.
    children: Option<String>,
    /// The structure of its user-defined types. A change has only their names, and a value must not
    /// reach the masker of another type.
    types: Option<String>,
    /// Present for a table without a key, in which the rows of a rewrite cause no duplicate key. A
    /// rewrite changes it, unless it is 0, and a truncation does not.
    keyless_toast_oid: Option<u32>,
}

/// By OID, for the tables that have any part of one.
pub(super) type TableVersions = BTreeMap<u32, TableVersion>;

impl TableVersion {
    /// Whether `next` differs only by added or dropped columns, if `has_new_columns`, and by partitions, if
    /// `has_new_partitions`.
    pub(super) fn can_become(
        &self,
        next: &Self,
        has_new_columns: bool,
        has_new_partitions: bool,
    ) -> bool {
        let [old_types, new_types] = [self, next].map(|version| {
            BTreeSet::from_iter(version.types.iter().flat_map(|types| types.split_terminator(')')))
        });
        let has_same_types = old_types == new_types
            || has_new_columns
                && (old_types.is_subset(&new_types) || new_types.is_subset(&old_types));
        let gains_toast_table = has_new_columns
            && self.keyless_toast_oid == Some(0)
            && next.keyless_toast_oid.is_some();
        has_same_types
            && (self.children == next.children || has_new_partitions)
            && (self.keyless_toast_oid == next.keyless_toast_oid || gains_toast_table)
    }

    fn from_row(row: &Row) -> Self {
        Self {
            children: row.get("children"),
            types: row.get("types"),
            keyless_toast_oid: row.get("keyless_toast_oid"),
        }
    }
}

/// Reads the versions of `copied_tables` and of their ancestors in `schema`.
pub(super) async fn read_table_versions(
    client: &Client,
    schema: &DatabaseSchema,
    copied_tables: &[&Table],
) -> Result<TableVersions> {
    let root_names: BTreeSet<_> = copied_tables.iter().map(|table| &table.root_name).collect();
    let tables = schema.tables.iter().filter(|table| root_names.contains(&table.root_name));
    let oids: Vec<_> = tables.map(|table| table.oid).collect();
    let rows = client.query(VERSIONS_QUERY, &[&oids, &Vec::<u32>::new()]).await;
    let rows = rows.describe_sql("read production's tables")?;
    let versions = rows.iter().map(|row| (row.get("oid"), TableVersion::from_row(row)));
    Ok(versions.filter(|(_, version)| *version != TableVersion::default()).collect())
}

pub(super) struct VersionChecker {
    client: Client,
    statement: Statement,
    expected_versions: TableVersions,
    /// By OID, as of the last schema check.
    file_nodes: BTreeMap<u32, u32>,
    parent_oids: BTreeSet<u32>,
    definitions: DefinitionChecker,
    replacement_statement: Statement,
    /// These two are its parameters.
    table_names: (Vec<u32>, (Vec<String>, Vec<String>)),
    table_histories: (Vec<u32>, Vec<Option<u32>>),
    next_replacement_check: Mutex<Instant>,
}

impl VersionChecker {
    pub(super) async fn create(client: Client, state: &State) -> Result<Self> {
        let State { table_versions: versions, file_nodes, objects, .. } = state;
        let tables = objects.iter().flat_map(|objects| &objects.tables);
        // Only the copied tables have a file node, and a table of `empty_tables` has no rows to lose.
        let copied_tables = tables.clone().filter(|(oid, _)| file_nodes.contains_key(oid));
        let root_names = BTreeSet::from_iter(copied_tables.map(|(_, table)| &table.root_name));
        let tables = tables.filter(|(oid, table)| {
            file_nodes.contains_key(oid)
                || !table.has_storage && root_names.contains(&table.root_name)
        });
        let settings =
            "SET plan_cache_mode = force_generic_plan; SET jit = off; SET lock_timeout = '1s'";
        let ((), statement, replacement_statement) = tokio::try_join!(
            client.batch_execute(settings),
            client.prepare(VERSIONS_QUERY),
            client.prepare(REPLACEMENT_QUERY)
        )
        .describe_sql("read production's tables")?;
        let parents = versions.iter().filter(|(_, version)| version.children.is_some());
        let parent_oids = parents.map(|(&oid, _)| oid).collect();
        Ok(Self {
            definitions: DefinitionChecker::create(&client, objects.as_ref()).await?,
            client,
            statement,
            expected_versions: versions.clone(),
            file_nodes: file_nodes.clone(),
            parent_oids,
            replacement_statement,
            table_histories: tables
                .clone()
                .map(|it| (it.1.attribute_count, it.1.name_writer_id))
                .unzip(),
            table_names: tables.map(|(&oid, table)| (oid, table.name.clone())).unzip(),
            next_replacement_check: Mutex::new(Instant::now()),
        })
    }

    /// Returns `batch`, whose changes have made `writes`, unless production's catalog shows that it may be wrong.
    pub(super) async fn check_batch(
        &self,
        mut batch: Batch,
        writes: &WriteSummary,
    ) -> Result<Batch> {
        if writes.has_ignored_change || *self.next_replacement_check.lock() <= Instant::now() {
            self.check_replacements().await?;
        } else if let Some((_, complete_through)) = &mut batch.end {
            // A table can have been replaced since the last check.
            *complete_through = Timestamp(0);
        }
        self.check_writes(writes).await.map(|()| batch)
    }

    /// Fails if another relation has taken a followed table's name or become its first child, which changes that
    /// name's rows without a row change. It also fails if a table has had another name or a further column.
    async fn check_replacements(&self) -> Result<()> {
        let (oids, (schemas, names)) = &self.table_names;
        let (attribute_counts, writer_ids) = &self.table_histories;
        let parent_oids = Vec::from_iter(&self.parent_oids);
        let parameters: [&(dyn ToSql + Sync); 6] =
            [oids, schemas, names, &parent_oids, attribute_counts, writer_ids];
        let row = self.client.query_opt(&self.replacement_statement, &parameters).await;
        if let Some(row) = row.describe_sql("read production's tables")? {
            let reason = format!(
                "production has replaced {}, made it unlogged or given it a child",
                row.get::<_, &str>(0)
            );
            let conflict = match row.get("is_replaced") {
                true => SchemaConflict::Mismatch(reason),
                false => SchemaConflict::Catalog,
            };
            return Err(SnapshotError::SchemaChanged(conflict));
        }
        self.definitions.check_stamp(&self.client).await?;
        let object_count = oids.len() + self.definitions.count_objects();
        let interval = (CHECK_INTERVAL_PER_OBJECT * object_count as u32).min(MAX_CHECK_INTERVAL);
        *self.next_replacement_check.lock() = Instant::now() + interval;
        Ok(())
    }

    /// Fails if a table of `writes` or a partitioned table has changed, up to a moment after them.
    async fn check_writes(&self, writes: &WriteSummary) -> Result<()> {
        let oids = self.parent_oids.union(&writes.table_oids);
        let oids: Vec<_> = oids.filter(|oid| self.expected_versions.contains_key(oid)).collect();
        if oids.is_empty() {
            return Ok(());
        }
        for row in self.read_current_rows(&oids, &writes.transaction_ids).await? {
            let (oid, version) = (row.get("oid"), TableVersion::from_row(&row));
            if version != self.expected_versions[&oid] {
                return Err(SnapshotError::SchemaChanged(SchemaConflict::Mismatch(format!(
                    "production has rewritten the table with the OID {oid}, or changed its types or \
                     partitions"
                ))));
            }
            // A rewrite updates the table's row of the catalog, and is decoded as inserts.
            let writer_id = row.get::<_, Option<u32>>("writer_id");
            if version.keyless_toast_oid.is_some()
                && writer_id.is_some_and(|id| writes.appends.contains_key(&(oid, id)))
            {
                return Err(SnapshotError::Diverged("production has rewritten a table".into()));
            }
            // Without a TOAST table, the catalog is the same after a truncation and after a rewrite.
            if version.keyless_toast_oid == Some(0) && !self.excludes_rewrite(&row, writes).await? {
                return Err(SnapshotError::Diverged(format!(
                    "production may have rewritten the table with the OID {oid}, which has no key"
                )));
            }
        }
        Ok(())
    }

    /// Whether none of the inserts of `writes` into the table of `row` can be part of a rewrite.
    async fn excludes_rewrite(&self, row: &Row, writes: &WriteSummary) -> Result<bool> {
        let (oid, writer_id) = (row.get("oid"), row.get::<_, Option<u32>>("writer_id"));
        let keys = (oid, 0)..=(oid, u32::MAX);
        // A later truncation has replaced the file and the catalog's row, which would show a rewrite.
        if row.get::<_, Option<u32>>("file_node") != self.file_nodes.get(&oid).copied()
            && writes.appends.range(keys.clone()).any(|(_, &id)| id != writer_id)
        {
            return Ok(false);
        }
        for &(_, id) in writes.reloads.range(keys) {
            if !self.is_plain_reload(oid, row.get("quoted_name"), id).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the transaction `id` wrote the table's first row after it gave the table its current
    /// file. A rewrite writes the rows first. False if a later transaction has removed that evidence.
    async fn is_plain_reload(&self, oid: u32, quoted_name: &str, id: u32) -> Result<bool> {
        // A simple query, so that production releases its lock without waiting for this process.
        let query = format!(
            "SELECT FROM ONLY {quoted_name} AS first_row, pg_catalog.pg_class AS class \
             WHERE first_row.ctid = '(0,1)' AND class.oid = {oid} \
               AND first_row.xmin = '{id}' AND class.xmin = '{id}' \
               AND first_row.cmin::text::int8 > class.cmin::text::int8"
        );
        let messages = self.client.simple_query(&query).await;
        let messages = messages.describe_sql("check a table that production has reloaded")?;
        Ok(messages.iter().any(|message| matches!(message, SimpleQueryMessage::Row(_))))
    }

    /// Waits until a query sees the transactions with `transaction_ids`.
    async fn read_current_rows(&self, oids: &[&u32], transaction_ids: &[u32]) -> Result<Vec<Row>> {
        let deadline = Instant::now() + VISIBILITY_TIMEOUT;
        while Instant::now() < deadline {
            let rows = self.client.query(&self.statement, &[&oids, &transaction_ids]).await;
            let rows = rows.describe_sql("read production's tables")?;
            if rows.iter().all(|row| row.get("is_current")) {
                return Ok(rows);
            }
            tokio::time::sleep(VISIBILITY_POLL_INTERVAL).await;
        }
        let reason = format!("a decoded transaction is not visible after {VISIBILITY_TIMEOUT:?}");
        Err(DatabaseError::Replication(reason).into())
    }
}

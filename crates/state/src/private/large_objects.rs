//! Reports and restores the content of a private database's large objects, which logical decoding omits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema};
use shadowtee_database::{DatabaseEvent, PatchOperation, SqlContext};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::error::Result;

const DIGESTS_QUERY: &str =
    "SELECT oid, encode(sha256(lo_get(oid)), 'hex') FROM pg_largeobject_metadata";
const TABLE_NAME: &str = "pg_largeobject";
/// An object with more bytes is reported as [`RowOperation::Omitted`].
const MAX_OBJECT_BYTES: i32 = 16 << 20;
/// The owner and the content of the object $1. The latter is NULL if it has more than $2 bytes.
const OBJECT_QUERY: &str = "SELECT lomowner::regrole::text, \
        CASE WHEN length(content) <= $2 THEN encode(content, 'base64') END \
    FROM pg_largeobject_metadata, lo_get(oid, 0, $2 + 1) AS content WHERE oid = $1";
const REMOVE_STATEMENT: &str =
    "SELECT lo_unlink(oid) FROM pg_largeobject_metadata WHERE oid = $1::oid";
const CREATE_STATEMENT: &str = "SELECT lo_from_bytea($1::oid, decode($3, 'base64'))";
/// `ALTER LARGE OBJECT` would count as a change of the schema.
const SET_OWNER_STATEMENT: &str =
    "UPDATE pg_largeobject_metadata SET lomowner = $2::regrole WHERE oid = $1::oid";

/// The SHA-256 of each object by its OID.
type Digests = BTreeMap<u32, String>;

#[derive(Default)]
pub(super) struct LargeObjects {
    baseline: Digests,
    current: Digests,
    /// The objects in the results of `read_changes` since the last call of `take_rows`.
    pub changed_ids: BTreeSet<u32>,
}

/// Whether the rows of `table` are those of [`BranchCommits::large_objects`](crate::BranchCommits::large_objects).
pub(crate) fn is_large_object_table(table: &TableSchema) -> bool {
    table.name == TABLE_NAME && table.schema.ends_with("pg_catalog")
}

fn create_table(schema_prefix: &str) -> Arc<TableSchema> {
    let columns = ["oid", "owner", "content"].map(|name| ColumnSchema {
        name: name.into(),
        is_key: name == "oid",
        ..ColumnSchema::default()
    });
    let (schema, name) = (format!("{schema_prefix}pg_catalog"), TABLE_NAME.into());
    Arc::new(TableSchema { schema, name, columns: columns.into(), ..TableSchema::default() })
}

/// Applies `operation`, whose table has large objects.
pub(super) async fn load_object(client: &Client, operation: &PatchOperation) -> Result<()> {
    let (statements, values) = match operation {
        PatchOperation::Upsert { values, .. } => {
            (&[REMOVE_STATEMENT, CREATE_STATEMENT, SET_OWNER_STATEMENT][..], values)
        }
        PatchOperation::Delete { old_values, .. } => (&[REMOVE_STATEMENT][..], old_values),
        PatchOperation::Update { .. } => return Ok(()),
    };
    let parameters = Vec::from_iter(values.iter().map(|value| (value as _, Type::TEXT)));
    for statement in statements {
        client.query_typed(statement, &parameters).await.describe_sql("restore a large object")?;
    }
    Ok(())
}

impl LargeObjects {
    /// Returns an event for each object that has been written or removed since the last call. An event has
    /// no OID, since the server chooses those.
    pub async fn read_changes(&mut self, client: &Client) -> Result<Vec<DatabaseEvent>> {
        let rows = client.query_typed(DIGESTS_QUERY, &[]).await;
        let rows = rows.describe_sql("read the large objects")?;
        let digests = rows.iter().map(|row| (row.get(0), row.get(1))).collect();
        let (previous, current) = (std::mem::replace(&mut self.current, digests), &self.current);
        let removed = previous.iter().filter(|(id, _)| !current.contains_key(id));
        let written = current.iter().filter(|(id, digest)| previous.get(id) != Some(digest));
        self.changed_ids.extend(removed.clone().chain(written.clone()).map(|it| it.0));
        let changes = removed.map(|it| ("unlink", it.1)).chain(written.map(|it| ("write", it.1)));
        let to_event = |(operation, digest): (_, &String)| DatabaseEvent {
            operation,
            target: TABLE_NAME.into(),
            payload: Some(digest.clone()),
        };
        Ok(changes.map(to_event).collect())
    }

    /// Returns an insert or a delete for each of `changed_ids`, and clears those.
    pub async fn take_rows(
        &mut self,
        client: &Client,
        schema_prefix: &str,
    ) -> Result<Vec<RowChange>> {
        let mut rows = Vec::new();
        for id in std::mem::take(&mut self.changed_ids) {
            let parameters = [(&id as _, Type::OID), (&MAX_OBJECT_BYTES as _, Type::INT4)];
            let row = client.query_typed_opt(OBJECT_QUERY, &parameters).await;
            let row = row.describe_sql("read a large object")?;
            let [owner, content] = [0, 1].map(|index| row.as_ref()?.get(index));
            let create_change = |it| RowChange::without_values(create_table(schema_prefix), it);
            let values = vec![Some(id.to_string()), owner, content];
            rows.push(match values[..] {
                [_, None, _] => {
                    RowChange { old_values: values, ..create_change(RowOperation::Delete) }
                }
                [.., None] => create_change(RowOperation::Omitted),
                _ => RowChange { new_values: values, ..create_change(RowOperation::Insert) },
            });
        }
        Ok(rows)
    }

    pub fn set_baseline(&mut self) {
        self.baseline.clone_from(&self.current);
    }

    /// Whether every object of the baseline is unchanged.
    pub fn can_undo_changes(&self) -> bool {
        self.baseline.iter().all(|(id, digest)| self.current.get(id) == Some(digest))
    }

    /// Removes the objects that the baseline lacks.
    pub async fn undo_changes(&mut self, client: &Client) -> Result<()> {
        let added = self.current.extract_if(.., |id, _| !self.baseline.contains_key(id));
        let ids = Vec::from_iter(added.map(|(id, _)| id));
        if !ids.is_empty() {
            let statement = "SELECT lo_unlink(id) FROM unnest($1) AS id";
            let result = client.query_typed(statement, &[(&ids, Type::OID_ARRAY)]).await;
            result.describe_sql("remove the service's large objects")?;
        }
        Ok(())
    }
}

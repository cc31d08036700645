//! Reports the content of a private database's large objects, which logical decoding omits.

use std::collections::BTreeMap;

use shadowtee_database::{DatabaseEvent, SqlContext};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::error::Result;

const DIGESTS_QUERY: &str =
    "SELECT oid, encode(sha256(lo_get(oid)), 'hex') FROM pg_largeobject_metadata";

/// The SHA-256 of each object by its OID.
type Digests = BTreeMap<u32, String>;

#[derive(Default)]
pub(super) struct LargeObjects {
    baseline: Digests,
    current: Digests,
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
        let changes = removed.map(|it| ("unlink", it.1)).chain(written.map(|it| ("write", it.1)));
        let to_event = |(operation, digest): (_, &String)| DatabaseEvent {
            operation,
            target: "pg_largeobject".into(),
            payload: Some(digest.clone()),
        };
        Ok(changes.map(to_event).collect())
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

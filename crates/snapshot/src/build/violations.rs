//! Remembers the constraints that masked rows have violated under a policy that already has a snapshot.
//!
//! Such a policy cannot have rules for what production has added since, and replacing it ends the live run. The
//! record is the file `.violations[_NAME]` in the snapshot store.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shadowtee_capture::Fingerprint;
use shadowtee_database::Snapshot;
use tokio_postgres::Client;

use crate::SnapshotBuilder;
use crate::error::Result;
use crate::schema::{DatabaseSchema, UnenforcedConstraint, list_placeholders};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct ViolationRecord {
    format_version: u32,
    fingerprint: Fingerprint,
    constraint_names: BTreeSet<String>,
}

/// Returns the name of the check or foreign key whose violation the error `message` of PostgreSQL reports.
fn find_violated_name(message: &str) -> Option<&str> {
    let prefixes = ["check constraint \"", "violates foreign key constraint \""];
    let (_, rest) = prefixes.iter().find_map(|prefix| message.split_once(prefix))?;
    Some(rest.split_once('"')?.0).filter(|_| message.contains(" violate"))
}

impl SnapshotBuilder {
    fn read_violations(&self) -> BTreeSet<String> {
        let encoded = std::fs::read(self.store.get_violations_path()).unwrap_or_default();
        let record = serde_json::from_slice(&encoded).ok().filter(|it: &ViolationRecord| {
            (it.format_version, it.fingerprint) == (FORMAT_VERSION, self.masker.fingerprint())
        });
        record.map(|record| record.constraint_names).unwrap_or_default()
    }

    /// Whether the store has a snapshot with the fingerprint of its masker.
    fn has_snapshot(&self) -> bool {
        let entries = std::fs::read_dir(self.store.directory()).into_iter().flatten().flatten();
        let mut snapshots = entries.filter_map(|entry| Snapshot::open(&entry.path()).ok());
        snapshots.any(|it| it.manifest().description.fingerprint == self.masker.fingerprint())
    }

    /// Records the constraint that the error `message` names. Returns whether another attempt can get further.
    pub(crate) fn record_violation(&self, message: &str) -> bool {
        let Some(name) = find_violated_name(message) else { return false };
        let mut constraint_names = self.read_violations();
        if !constraint_names.insert(name.into()) || !self.has_snapshot() {
            return false;
        }
        tracing::warn!(
            "masked rows violate {name}, which is enforced only if all its columns have rules"
        );
        let (path, fingerprint) = (self.store.get_violations_path(), self.masker.fingerprint());
        let record =
            ViolationRecord { format_version: FORMAT_VERSION, fingerprint, constraint_names };
        let result =
            std::fs::write(&path, serde_json::to_vec(&record).expect("a record is valid JSON"));
        result
            .inspect_err(|error| tracing::warn!("cannot write {}: {error}", path.display()))
            .is_ok()
    }

    /// Lists the constraints of `schema` that get a placeholder. `client` is a session in production.
    pub(crate) async fn list_placeholders(
        &self,
        client: &Client,
        schema: &DatabaseSchema,
    ) -> Result<Vec<UnenforcedConstraint>> {
        let (tables, names) = (Vec::from_iter(&schema.tables), self.read_violations());
        list_placeholders(client, &tables, &self.masker, &names).await
    }
}

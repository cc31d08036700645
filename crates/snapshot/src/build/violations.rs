//! Remembers the constraints that masked rows have violated under a policy with which a load has succeeded.
//!
//! Such a policy cannot have rules for what production has added since, and replacing it ends the live run. The
//! record is the file `.violations[_NAME]` in the snapshot store.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shadowtee_capture::Fingerprint;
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
    /// Returns `None` unless a load has succeeded with the fingerprint of its masker.
    fn read_violations(&self) -> Option<BTreeSet<String>> {
        let encoded = std::fs::read(self.store.get_violations_path()).ok()?;
        let record: ViolationRecord = serde_json::from_slice(&encoded).ok()?;
        ((record.format_version, record.fingerprint) == (FORMAT_VERSION, self.masker.fingerprint()))
            .then_some(record.constraint_names)
    }

    /// Returns whether it has succeeded. Without the record, a violation fails as in a first load.
    fn write_violations(&self, constraint_names: BTreeSet<String>) -> bool {
        let (path, fingerprint) = (self.store.get_violations_path(), self.masker.fingerprint());
        let record =
            ViolationRecord { format_version: FORMAT_VERSION, fingerprint, constraint_names };
        let result =
            std::fs::write(&path, serde_json::to_vec(&record).expect("a record is valid JSON"));
        result
            .inspect_err(|error| tracing::warn!("cannot write {}: {error}", path.display()))
            .is_ok()
    }

    /// Records that the database has been loaded with its masker.
    pub(crate) fn record_load(&self) {
        if self.read_violations().is_none() {
            self.write_violations(BTreeSet::new());
        }
    }

    /// Records the constraint that the error `message` names. Returns whether another attempt can get further.
    pub(crate) fn record_violation(&self, message: &str) -> bool {
        let (Some(name), Some(mut names)) = (find_violated_name(message), self.read_violations())
        else {
            return false;
        };
        let is_new = names.insert(name.into()) && self.write_violations(names);
        if is_new {
            tracing::warn!(
                "masked rows violate {name}. It is no longer enforced if a column of it has no rule"
            );
        }
        is_new
    }

    /// Lists the constraints of `schema` that get a placeholder. `client` is a session in production.
    pub(crate) async fn list_placeholders(
        &self,
        client: &Client,
        schema: &DatabaseSchema,
    ) -> Result<Vec<UnenforcedConstraint>> {
        let (tables, names) = (Vec::from_iter(&schema.tables), self.read_violations());
        list_placeholders(client, &tables, &self.masker, &names.unwrap_or_default()).await
    }
}

//! The objects of a database's schema, and the differences between two states of them.

use std::collections::BTreeMap;

use tokio_postgres::Client;

use super::MigrationEffect;
use crate::error::{Result, SqlContext};

/// Objects by their kind and name, such as `column orders.total`.
pub(super) struct Catalog(BTreeMap<String, CatalogObject>);

struct CatalogObject {
    /// The object whose creation or removal includes this one's.
    parent: Option<String>,
    definition: String,
    /// Changes if an object that holds data is dropped and created again.
    identity: Option<String>,
    /// Changes if a table is rewritten or truncated, or a sequence is restarted.
    storage: Option<String>,
    /// Present if the object can refuse or change a write that was valid without it. If it lists
    /// columns, that concerns only them.
    restricted_columns: Option<Vec<String>>,
    /// Rises as a sequence is used.
    sequence_position: Option<i64>,
}

impl Catalog {
    pub(super) async fn read(client: &Client) -> Result<Self> {
        let result = client.query(include_str!("catalog.sql"), &[]).await;
        let objects = result.describe_sql("read the catalog")?.into_iter().map(|row| {
            let object = CatalogObject {
                parent: row.get("parent"),
                definition: row.get("definition"),
                identity: row.get("identity"),
                storage: row.get("storage"),
                restricted_columns: row.get("restricted_columns"),
                sequence_position: row.get("sequence_position"),
            };
            (row.get("name"), object)
        });
        Ok(Self(objects.collect()))
    }

    pub(super) fn contains(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// Iterates over the objects that `other` lacks, except those whose parent it lacks too.
    fn subtract<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (&'a String, &'a CatalogObject)> {
        self.0.iter().filter(|(name, object)| {
            !other.contains(name) && object.parent.iter().all(|parent| other.contains(parent))
        })
    }

    /// Returns what turns this catalog into `after`.
    pub(super) fn list_changes(&self, after: &Self) -> Vec<MigrationEffect> {
        let dropped = self.subtract(after).map(|(name, _)| format!("dropped {name}"));
        let changed =
            self.0.iter().filter_map(|(name, old)| describe_change(name, old, after.0.get(name)?));
        let added = after.subtract(self).map(|(name, object)| {
            let is_additive = object.restricted_columns.as_ref().is_none_or(|columns| {
                !columns.is_empty() && !columns.iter().any(|column| self.contains(column))
            });
            let description = format!("added {name}");
            if is_additive {
                MigrationEffect::Addition(description)
            } else {
                MigrationEffect::SchemaChange(description)
            }
        });
        dropped.chain(changed).map(MigrationEffect::SchemaChange).chain(added).collect()
    }
}

fn describe_change(name: &str, old: &CatalogObject, new: &CatalogObject) -> Option<String> {
    if old.identity != new.identity {
        Some(format!("replaced {name}"))
    } else if old.definition != new.definition && name.starts_with("column ") {
        Some(format!("changed {name} from {} to {}", old.definition, new.definition))
    } else if old.definition != new.definition {
        Some(format!("changed {name}"))
    } else if new.sequence_position < old.sequence_position {
        Some(format!("set back {name}"))
    } else {
        (old.storage != new.storage).then(|| format!("rewrote {name}"))
    }
}

//! Relates a `false` that the control sent to a store or a stub to the snapshot's cleared booleans.
//!
//! No rule of the policy selects a field of a message, so the report names the field's source.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use shadowtee_capture::{RowChange, TableSchema};
use shadowtee_diff::split_name;

use crate::routes::RouteKey;

/// How many of a route's requests are executed again with each column that they read.
const CHECK_COUNT: usize = 3;

/// The cleared booleans of a run's snapshots.
#[derive(Default)]
pub(crate) struct ClearedBooleans {
    /// By normalized field name.
    paths: HashMap<String, BTreeSet<String>>,
    /// Each with the number of its checks on each route.
    columns: Vec<(ClearedColumn, HashMap<RouteKey, usize>)>,
}

/// A cleared boolean that is a whole column.
#[derive(Clone)]
pub(crate) struct ClearedColumn {
    pub path: String,
    /// Has only that column.
    pub table: Arc<TableSchema>,
}

/// Returns the last descriptive key of `path` in lower case, without separators and the word `is`.
fn normalize_field_name(path: &str) -> String {
    let is_descriptive = |key: &&str| *key != "value" && !key.starts_with(['{', '(', '*']);
    let name = path.rsplit(['.', ':']).find(is_descriptive).unwrap_or_default();
    let mut words = Vec::from_iter(split_name(name).map(str::to_lowercase));
    words.retain(|word| word != "is");
    words.reverse();
    words.concat()
}

impl ClearedBooleans {
    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    pub fn add_path(&mut self, path: String) {
        self.paths.entry(normalize_field_name(&path)).or_default().insert(path);
    }

    /// Adds the boolean at `path`, which is in the only column of `sample`.
    pub fn add_column(&mut self, path: String, sample: &RowChange) {
        let type_name = &*sample.table.columns[0].type_name;
        if matches!(type_name, "boolean" | "smallint" | "integer" | "bigint" | "numeric")
            && self.columns.iter().all(|(column, _)| column.path != path)
        {
            let column = ClearedColumn { path: path.clone(), table: sample.table.clone() };
            self.columns.push((column, HashMap::default()));
        }
        self.add_path(path);
    }

    /// Returns the columns of `read_tables` that `route` has to check, and counts those checks.
    pub fn take_due_columns(
        &mut self,
        route: RouteKey,
        read_tables: &[Arc<TableSchema>],
    ) -> Vec<ClearedColumn> {
        let mut due_columns = Vec::new();
        for (column, check_counts) in &mut self.columns {
            let TableSchema { schema, name, .. } = &*column.table;
            if read_tables.iter().any(|table| table.name == *name && table.schema == *schema) {
                let check_count = check_counts.entry(route).or_default();
                due_columns.extend((*check_count < CHECK_COUNT).then(|| column.clone()));
                *check_count = CHECK_COUNT.min(*check_count + 1);
            }
        }
        due_columns
    }

    /// Lists the cleared booleans that have the name of one of `false_paths`.
    pub fn list_sources(&self, false_paths: &BTreeSet<String>) -> Vec<String> {
        let sources =
            false_paths.iter().filter_map(|path| self.paths.get(&normalize_field_name(path)));
        BTreeSet::from_iter(sources.flatten()).into_iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_diff::StoreWrite;

    use super::*;

    fn list_sources(target: &str, content: &'static str) -> Vec<String> {
        let mut booleans = ClearedBooleans::default();
        booleans.add_path("products.is_refrigerated".into());
        booleans.add_path("dish:vegan:{id}.value".into());
        let parts = vec![("value".into(), bytes::Bytes::from(content).into())];
        let write = StoreWrite { target: target.into(), parts, ..StoreWrite::from_crash() };
        booleans.list_sources(&write.list_false_fields())
    }

    #[test]
    fn a_false_field_has_the_cleared_booleans_with_its_name_as_sources() {
        for (target, content) in [
            ("shipments", r#"{"items":[{"isRefrigerated":false}]}"#),
            ("shipments", r#"{"refrigerated":0,"is_refrigerated":"f"}"#),
            ("product:{id}:refrigerated", "False"),
        ] {
            assert_eq!(list_sources(target, content), ["products.is_refrigerated"], "{content}");
        }
        assert_eq!(list_sources("dishes", r#"{"vegan":false}"#), ["dish:vegan:{id}.value"]);
        for content in [r#"{"is_refrigerated":true,"dry_run":false}"#, "0"] {
            assert_eq!(list_sources("shipments", content), [""; 0], "{content}");
        }
    }
}

//! Tells a pattern of `empty_tables` whose table production has dropped from one that is misspelled or outdated.
//!
//! The file `.empty_tables[_NAME]` in the snapshot store has the OIDs of the tables that each pattern last matched.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shadowtee_config::DatabaseConfig;
use shadowtee_overlay::PathContext;

use crate::SnapshotBuilder;
use crate::error::{Result, SnapshotError};
use crate::schema::{DatabaseSchema, QualifiedName};

const FORMAT_VERSION: u32 = 1;

type Matches = BTreeMap<String, BTreeSet<u32>>;

#[derive(Serialize, Deserialize)]
struct MatchRecord {
    format_version: u32,
    matches: Matches,
}

/// Returns the OIDs for each pattern of `config`. Fails if one matches no table of `schema`, unless all of its
/// `former_matches` are dropped. A table would otherwise be copied against the operator's intent.
pub(crate) fn match_empty_tables(
    config: &DatabaseConfig,
    schema: &DatabaseSchema,
    mut former_matches: Matches,
) -> Result<Matches> {
    let is_dropped = |oids: &BTreeSet<u32>| schema.tables.iter().all(|it| !oids.contains(&it.oid));
    let match_pattern = |pattern: &String| {
        let tables = schema.tables.iter().filter(|table| table.name.matches(pattern));
        let oids = Some(BTreeSet::from_iter(tables.map(|it| it.oid))).filter(|it| !it.is_empty());
        let oids = oids.or_else(|| former_matches.remove(pattern).filter(is_dropped));
        oids.map(|oids| (pattern.clone(), oids)).ok_or_else(|| {
            let key = config.format_key("snapshot.empty_tables");
            SnapshotError::Refused(format!("{key} has {pattern:?}, which matches no table"))
        })
    };
    BTreeSet::from_iter(&config.snapshot.empty_tables).into_iter().map(match_pattern).collect()
}

impl SnapshotBuilder {
    pub(super) fn read_matches(&self) -> Matches {
        let encoded = std::fs::read(self.store.get_empty_tables_path()).unwrap_or_default();
        let record = serde_json::from_slice::<MatchRecord>(&encoded).ok();
        record
            .filter(|it| it.format_version == FORMAT_VERSION)
            .map(|it| it.matches)
            .unwrap_or_default()
    }

    /// Like [`match_empty_tables`], with the store's matches, which it updates. `former_names` are the tables
    /// that a saved follower has had, which stay unrecorded.
    pub(crate) fn check_empty_tables(
        &self,
        schema: &DatabaseSchema,
        former_names: &[QualifiedName],
    ) -> Result<()> {
        let (path, recorded_matches) = (self.store.get_empty_tables_path(), self.read_matches());
        let mut config = self.config.clone();
        let result = match_empty_tables(&config, schema, recorded_matches.clone());
        let Ok(matches) = result else {
            // A renamed table makes the follower diverge, and its next load is refused.
            let patterns = &mut config.snapshot.empty_tables;
            patterns.retain(|pattern| !former_names.iter().any(|name| name.matches(pattern)));
            return match_empty_tables(&config, schema, recorded_matches).map(drop);
        };
        if matches == recorded_matches {
            return Ok(());
        }
        let record = MatchRecord { format_version: FORMAT_VERSION, matches };
        let encoded = serde_json::to_vec(&record).expect("a record is valid JSON");
        Ok(std::fs::write(&path, encoded).describe_path("write", &path)?)
    }
}

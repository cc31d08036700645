//! What the follower must remember of production's earlier schemas, for the changes that it has yet to read.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_database::replication::Lsn;

/// The names of more relations than this are not worth remembering.
const MAX_IGNORED_COUNT: usize = 10_000;

/// An unquoted schema and name.
pub(super) type TableName = (String, String);

/// A part of a migration that is wrong for the changes which preceded it in production.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Step {
    /// By OID.
    DropTable(u32),
    DropColumn(u32, String),
    /// By description.
    DropEntry(String),
    /// Also has the entry's `hash` and `restriction_id`.
    AddEntry(String, u64, Option<u32>),
}

/// Follows every commit that a read of production's catalog has seen.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct CatalogPoint {
    pub(super) position: Lsn,
    /// The WAL can stay unflushed before `position`.
    pub(super) timestamp: Timestamp,
}

/// What holds until the stream has passed `catalog_point`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Transition {
    /// That of the last migration.
    pub(super) catalog_point: Option<CatalogPoint>,
    pub(super) deferred_steps: BTreeSet<Step>,
    /// By a table's OID: the masked value of each added column in the rows that precede it.
    pub(super) added_columns: BTreeMap<u32, BTreeMap<String, Option<String>>>,
    /// By OID, the ID of the transaction that has created each added table.
    pub(super) creator_ids: BTreeMap<u32, u32>,
    /// The OIDs of the tables that have had a column which no read of the catalog has seen.
    pub(super) unseen_column_oids: BTreeSet<u32>,
    /// By a table's OID, the added columns whose names such a column may have had.
    pub(super) doubtful_columns: BTreeMap<u32, BTreeSet<String>>,
    /// Whether a table that the follower had has been renamed, and has its name again.
    pub(super) has_renamed_table: bool,
    /// Whether a partition is among the added tables.
    pub(super) has_new_partition: bool,
}

impl Transition {
    pub(super) fn list_deferred_drops(&self) -> BTreeSet<Step> {
        self.deferred_steps.iter().filter(|it| !matches!(it, Step::AddEntry(..))).cloned().collect()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.deferred_steps.is_empty()
            && self.added_columns.is_empty()
            && self.creator_ids.is_empty()
            && self.unseen_column_oids.is_empty()
            && !self.has_renamed_table
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct SchemaHistory {
    /// The relations whose changes are skipped. Nobody could tell a new table of such a name from the old one.
    pub(super) ignored_names: BTreeSet<TableName>,
    /// Former partitions that production still has, and the follower does not.
    pub(super) detached_oids: BTreeSet<u32>,
    /// By a table's OID, the fields that are skipped.
    pub(super) dropped_columns: BTreeMap<u32, BTreeSet<String>>,
    pub(super) transition: Transition,
    /// Why a new table or column may have other values than production's. No generation has it, so the log
    /// continues until the next cut.
    pub(super) reload_reason: Option<String>,
    /// Whether the newest generation lacks more than partitions.
    pub(super) is_generation_outdated: bool,
    /// Whether it has a definition that can refuse a later change, or that gives a request another result.
    pub(super) is_generation_incompatible: bool,
}

impl SchemaHistory {
    /// Skips the changes of `name`, which the stream has and production's tables do not include. If
    /// `is_present`, another kind of relation has that name, as a materialized view or an extension's table.
    pub(super) fn ignore_relation(
        &mut self,
        name: TableName,
        is_present: bool,
    ) -> Result<(), String> {
        // A generation has the table that those changes may belong to.
        if self.transition.has_renamed_table || self.transition.has_new_partition && !is_present {
            return Err(format!("a followed table may have had the name {}.{}", name.0, name.1));
        }
        if !self.transition.creator_ids.is_empty() && !is_present {
            self.require_reload(format!("a new table may have had the name {}.{}", name.0, name.1));
        }
        self.ignored_names.insert(name);
        match self.ignored_names.len() > MAX_IGNORED_COUNT {
            true => Err(format!("production has dropped over {MAX_IGNORED_COUNT} tables")),
            false => Ok(()),
        }
    }

    pub(super) fn require_reload(&mut self, reason: String) {
        self.reload_reason.get_or_insert(reason);
        self.is_generation_outdated = true;
    }
}

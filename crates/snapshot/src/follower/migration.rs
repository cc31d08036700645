//! Decides whether the follower can repeat a change of production's schema, and how. It does no I/O.
//!
//! It can add any object, drop tables, indexes and foreign keys, add and drop columns, and replace a table's grants. The catalog is read later than
//! the stream's position, so each step must also be right for the changes that preceded it in production.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shadowtee_database::replication::Lsn;

use crate::build::{EntryDigest, InlineCheck, SchemaObjects, TableDigest};

/// Entries that a snapshot omits or replaces, or whose effects are not in the stream.
const UNSUPPORTED_KINDS: [&str; 4] = ["EXTENSION ", "SERVER ", "FOREIGN ", "EVENT TRIGGER "];
/// The names of more relations than this are not worth remembering.
const MAX_IGNORED_COUNT: usize = 10_000;

/// An unquoted schema and name.
pub(super) type TableName = (String, String);

/// What the follower must remember of production's earlier schemas.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct SchemaHistory {
    /// The relations whose changes are skipped. Nobody could tell a new table of such a name from the old one.
    pub(super) ignored_names: BTreeSet<TableName>,
    /// Former partitions that production still has, and the follower does not.
    pub(super) detached_oids: BTreeSet<u32>,
    /// By a table's OID: the masked value of each added column in the rows that precede it.
    pub(super) added_columns: BTreeMap<u32, BTreeMap<String, Option<String>>>,
    pub(super) dropped_columns: BTreeMap<u32, BTreeSet<String>>,
    /// A table's OID and an added column that is `NOT NULL` in production, and not yet in the follower. The stream
    /// can have its backfill.
    pub(super) required_columns: BTreeSet<(u32, String)>,
    /// By OID, the ID of the transaction that has created each table which was added at `adoption_position`
    /// or before, until the stream passes that.
    pub(super) creator_ids: BTreeMap<u32, u32>,
    pub(super) adoption_position: Lsn,
    /// Whether the newest generation lacks more than partitions.
    pub(super) is_generation_outdated: bool,
}

impl SchemaHistory {
    /// Skips the changes of `name`, which the stream has and production's tables do not include.
    pub(super) fn ignore_relation(&mut self, name: TableName) -> Result<(), String> {
        if !self.creator_ids.is_empty() {
            return Err(format!("a new table may have been renamed from {}.{}", name.0, name.1));
        }
        self.ignored_names.insert(name);
        match self.ignored_names.len() > MAX_IGNORED_COUNT {
            true => Err(format!("production has dropped over {MAX_IGNORED_COUNT} tables")),
            false => Ok(()),
        }
    }
}

/// The difference between two versions of a schema.
#[derive(Default)]
pub(super) struct Migration {
    pub(super) added_oids: BTreeSet<u32>,
    pub(super) dropped_tables: BTreeMap<u32, TableDigest>,
    /// The quoted names.
    pub(super) dropped_indexes: Vec<String>,
    /// The descriptions of their entries.
    pub(super) dropped_foreign_keys: Vec<String>,
    /// A table's OID, and the name of a column.
    pub(super) added_columns: BTreeSet<(u32, String)>,
    pub(super) dropped_columns: BTreeSet<(u32, String)>,
    /// The new checks of existing tables, by the tables' OIDs.
    pub(super) added_checks: BTreeMap<u32, Vec<InlineCheck>>,
    /// The OIDs of the tables whose grants are replaced.
    pub(super) regranted_oids: BTreeSet<u32>,
    /// The descriptions of the archive's new entries, and of those grants.
    pub(super) added_entries: BTreeSet<String>,
    /// Whether it changes anything besides partitions.
    pub(super) has_other_changes: bool,
}

impl Migration {
    /// The error says which difference the follower cannot repeat. It removes the columns that neither version
    /// has from the attribute counts of `new`. `empty_names` are the tables of `empty_tables`, which have no rows to
    /// confuse with those of a namesake.
    pub(super) fn plan(
        mut old: SchemaObjects,
        new: &mut SchemaObjects,
        history: &SchemaHistory,
        empty_names: &BTreeSet<TableName>,
    ) -> Result<Self, String> {
        if old.global_digest != new.global_digest {
            return Err("its roles or parameters differ".into());
        }
        // A recreated one is compared with its predecessor.
        for (&oid, table) in new.tables.iter().filter(|it| empty_names.contains(&it.1.name)) {
            let is_replaced = |it: &(&u32, &TableDigest)| {
                it.1.name == table.name && !new.tables.contains_key(it.0)
            };
            if !old.tables.contains_key(&oid)
                && let Some((&old_oid, _)) = old.tables.iter().find(is_replaced)
                && let Some(old_table) = old.tables.remove(&old_oid)
            {
                old.tables.insert(oid, old_table);
            }
        }
        let mut migration = Self::default();
        for (&oid, table) in &mut new.tables {
            match old.tables.get(&oid) {
                Some(old_table) => migration.compare_tables(oid, old_table, table, history)?,
                None if history.ignored_names.contains(&table.name)
                    && !empty_names.contains(&table.name)
                    || old.tables.values().any(|other| other.name == table.name) =>
                {
                    return Err(format!("{} replaces another relation", table.quote_name()));
                }
                None => _ = migration.added_oids.insert(oid),
            }
        }
        let dropped = old.tables.iter().filter(|(oid, _)| !new.tables.contains_key(oid));
        migration.dropped_tables = dropped.map(|(&oid, table)| (oid, table.clone())).collect();
        migration.compare_entries(&old, new)?;
        let added_tables = migration.added_oids.iter().map(|oid| &new.tables[oid]);
        migration.has_other_changes |= !migration.added_columns.is_empty()
            || !migration.dropped_columns.is_empty()
            || added_tables.chain(migration.dropped_tables.values()).any(|it| !it.is_partition());
        Ok(migration)
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.has_other_changes && self.added_oids.is_empty() && self.dropped_tables.is_empty()
    }

    fn compare_tables(
        &mut self,
        oid: u32,
        old: &TableDigest,
        new: &mut TableDigest,
        history: &SchemaHistory,
    ) -> Result<(), String> {
        let name = old.quote_name();
        if (&old.name, &old.root_name, &old.key) != (&new.name, &new.root_name, &new.key) {
            return Err(format!("{name} has another name, parent or key"));
        }
        let last_number = old.columns.values().map(|column| column.number).max().unwrap_or(0);
        let added_count = new.columns.keys().filter(|it| !old.columns.contains_key(*it)).count();
        // A column with a higher number follows one that was added and dropped meanwhile. That one may have had
        // its name, and the stream has its values.
        let known_count = old.attribute_count.max(last_number) + added_count as u32;
        new.attribute_count = new.attribute_count.min(known_count);
        for (column_name, column) in &new.columns {
            let was_dropped =
                || history.dropped_columns.get(&oid).is_some_and(|it| it.contains(column_name));
            match old.columns.get(column_name) {
                Some(old_column) if old_column == column => {}
                // A renamed column keeps its number.
                None if !(1..=last_number).contains(&column.number)
                    && column.number <= known_count
                    && !was_dropped() =>
                {
                    self.added_columns.insert((oid, column_name.clone()));
                }
                _ => {
                    return Err(format!(
                        "the column {column_name:?} of {name} is altered or replaced"
                    ));
                }
            }
        }
        let dropped_names = old.columns.keys().filter(|name| !new.columns.contains_key(*name));
        self.dropped_columns.extend(dropped_names.map(|name| (oid, name.clone())));
        Ok(())
    }

    /// Returns false unless the entry with `description` has got other grants or further checks.
    fn add_entry_change(
        &mut self,
        description: &str,
        old: &EntryDigest,
        new: &EntryDigest,
    ) -> bool {
        if let Some(oid) = new.granted_oid {
            self.regranted_oids.insert(oid);
            self.added_entries.insert(description.into());
        } else if let Some(index) = new.checks.iter().position(|it| it.previous_hash == old.hash) {
            self.added_checks.insert(new.oid, new.checks[..=index].into());
        } else {
            return false;
        }
        self.has_other_changes = true;
        true
    }

    fn compare_entries(&mut self, old: &SchemaObjects, new: &SchemaObjects) -> Result<(), String> {
        let dropped_parts = old.list_dependents(&self.dropped_tables.keys().copied().collect());
        for (description, entry) in &old.entries {
            match (new.entries.get(description), &entry.index_name) {
                (Some(new_entry), _)
                    if new_entry.hash == entry.hash && !dropped_parts.contains(description) => {}
                (Some(new_entry), _)
                    if !dropped_parts.contains(description)
                        && self.add_entry_change(description, entry, new_entry) => {}
                (None, _)
                    if dropped_parts.contains(description)
                        || description.starts_with("INDEX ATTACH ") => {}
                (None, Some(name)) => self.dropped_indexes.push(name.clone()),
                (None, None) if description.starts_with("FK CONSTRAINT ") => {
                    self.dropped_foreign_keys.push(description.clone())
                }
                _ => return Err(format!("{description} is altered or removed")),
            }
        }
        let added_parts = new.list_dependents(&self.added_oids);
        for description in new.entries.keys().filter(|it| !old.entries.contains_key(*it)) {
            if UNSUPPORTED_KINDS.iter().any(|kind| description.starts_with(kind)) {
                return Err(format!("{description} is new"));
            }
            self.has_other_changes |= !added_parts.contains(description);
            self.added_entries.insert(description.clone());
        }
        self.has_other_changes |=
            !self.dropped_indexes.is_empty() || !self.dropped_foreign_keys.is_empty();
        Ok(())
    }
}

/// Splits the `line` of a column in `CREATE TABLE` into its name and type, its default, and whether it is `NOT
/// NULL`. Returns `None` for a column with any other clause after its default, or with computed values.
pub(super) fn split_column_line(line: &str) -> Option<(&str, Option<&str>, bool)> {
    let (line, is_required) =
        line.strip_suffix(" NOT NULL").map_or((line, false), |rest| (rest, true));
    let (head, default) =
        line.split_once(" DEFAULT ").map_or((line, None), |(head, rest)| (head, Some(rest)));
    let has_other_clause =
        [" GENERATED ", " CONSTRAINT ", " NOT NULL"].iter().any(|it| line.contains(it))
            || default.is_some_and(|default| default.contains(" COLLATE "));
    (!has_other_clause).then_some((head, default, is_required))
}
